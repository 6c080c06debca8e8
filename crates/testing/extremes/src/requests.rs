//! Requests within the documented limits. They are a function of the seed alone.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use raftsearch_model::ErrorCode;
use raftsearch_model::limits::*;
use rand::prelude::*;
use reqwest::Method;
use serde_json::{Value, json};

use crate::values::{choose, sample_count, sample_filter, sample_metadata, sample_text, sample_vector};

/// The deadline of searches, which bounds their work.
pub(crate) const SEARCH_TIMEOUT_MS: u64 = 1000;
pub(crate) const WRITE_TIMEOUT_MS: u64 = 20_000;
/// What a row and a shard count as, in input bytes.
pub(crate) const ROW_BYTES: usize = 32;
pub(crate) const SHARD_BYTES: usize = 8 << 10;

/// One HTTP request.
pub(crate) struct Request {
    pub kind: &'static str,
    pub method: Method,
    pub path: String,
    pub body: String,
    /// The input besides the body: each patched document once, a vector's space for each row, and the created shards.
    pub implied_bytes: usize,
    /// Each bulk line's part of `implied_bytes`. If it is empty, the lines count whether or not they are applied.
    pub implied_bytes_by_line: Vec<usize>,
}

impl Request {
    /// Returns the input that accounts for CPU time, given the `items` of a bulk response.
    pub fn count_input_bytes(&self, items: &[Value]) -> usize {
        let count_unused_bytes = |((line, &implied_bytes), item): ((&str, &usize), &Value)| {
            match serde_json::from_value::<Option<ErrorCode>>(item["error"]["code"].clone()) {
                Ok(Some(ErrorCode::OutcomeUnknown)) => 0,
                // The line was only parsed and forwarded.
                Ok(Some(code)) if matches!(code.get_http_status(), 429 | 503 | 504) => {
                    implied_bytes + line.len() * 7 / 8
                }
                _ => 0,
            }
        };
        let lines = self.body.lines().zip(&self.implied_bytes_by_line).zip(items);
        self.body.len() + self.implied_bytes - lines.map(count_unused_bytes).sum::<usize>()
    }
}

/// The requests to one collection.
pub(crate) struct Generator {
    pub random: StdRng,
    pub path: String,
    pub dimensions: usize,
    shard_count: usize,
    pub max_body_bytes: usize,
    /// The length to which ids and tenants are padded.
    key_width: usize,
    /// An upper bound of the size of each document above 1 KiB.
    pub large_documents: BTreeMap<usize, usize>,
}

impl Generator {
    pub fn new(seed: u64, max_body_bytes: usize) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        Self {
            path: format!("/v1/collections/seed-{seed}"),
            dimensions: sample_count(&mut random, MAX_DIMENSIONS),
            shard_count: choose(&mut random, &[1, 1, 2, 4, 12, 12, 64, max_body_bytes >> 17]).max(1),
            key_width: choose(&mut random, &[1, 1, 1, MAX_TENANT_BYTES]),
            random,
            max_body_bytes,
            large_documents: BTreeMap::new(),
        }
    }

    pub fn create_request(&self, kind: &'static str, method: Method, path: &str, body: impl ToString) -> Request {
        let (path, body) = (format!("{}{path}", self.path), body.to_string());
        Request { kind, method, path, body, implied_bytes: 0, implied_bytes_by_line: Vec::new() }
    }

    pub fn create_collection(&mut self) -> Request {
        let (metric, analyzer) =
            (choose(&mut self.random, &["cosine", "dot", "l2"]), choose(&mut self.random, &["standard", "english"]));
        let settings = json!({"dimensions": self.dimensions, "shards": self.shard_count, "multi_tenant": true,
            "metric": metric, "analyzer": analyzer});
        Request {
            implied_bytes: self.shard_count * SHARD_BYTES,
            ..self.create_request("collection", Method::PUT, "", settings)
        }
    }

    /// Returns requests of one kind, which are sent at once.
    pub fn sample_step(&mut self) -> Vec<Request> {
        let kind = self.random.random_range(0..20);
        let request_count = choose(&mut self.random, &[1, 1, 2, 8]) * if kind == 19 { 8 } else { 1 };
        let sample_request = |_| match kind {
            0..3 => self.sample_write(),
            3..7 => self.sample_bulk("put"),
            7..10 => self.sample_bulk("patch"),
            10 => self.sample_bulk("delete"),
            11..16 => self.sample_search(),
            16..19 => self.sample_scan(),
            _ => self.sample_key(),
        };
        (0..request_count).map(sample_request).collect()
    }

    pub fn format_key(&self, number: usize) -> String {
        format!("{number:0width$}", width = self.key_width)
    }

    /// Returns the members of a document's JSON object, each after a comma, of about `max_bytes` bytes.
    pub fn sample_content(&mut self, max_bytes: usize, [has_text, has_metadata, has_vector]: [bool; 3]) -> String {
        let (random, mut json) = (&mut self.random, String::new());
        let metadata_bytes =
            if has_metadata { (max_bytes / (1 + usize::from(has_text))).min(MAX_METADATA_BYTES - 64) } else { 0 };
        let text_bytes = (max_bytes - metadata_bytes).min(MAX_TEXT_BYTES);
        if has_text && text_bytes > 1000 && random.random_bool(0.3) {
            let field_count = sample_count(random, MAX_TEXT_FIELDS);
            let fields = (0..field_count)
                .map(|field| (format!("f{field}"), sample_text(random, text_bytes / field_count, u32::MAX)));
            json += &format!(r#","text":{}"#, Value::from_iter(fields));
        } else if has_text {
            json += &format!(r#","text":"{}""#, sample_text(random, text_bytes, u32::MAX));
        }
        if has_metadata {
            json += &format!(r#","metadata":{}"#, sample_metadata(random, metadata_bytes));
        }
        if has_vector {
            json += &format!(r#","vector":{}"#, sample_vector(random, self.dimensions));
        }
        json
    }

    fn sample_parts(&mut self) -> [bool; 3] {
        [0.6, 0.6, 0.3].map(|probability| self.random.random_bool(probability))
    }

    /// A put may be refused, so it leaves the greater of both sizes.
    pub fn record_write(&mut self, number: usize, byte_count: usize, is_patch: bool) {
        if byte_count > 1024 || self.large_documents.contains_key(&number) {
            let size = self.large_documents.entry(number).or_default();
            let new_size = if is_patch { *size + byte_count } else { byte_count.max(*size) };
            *size = new_size.min(MAX_TEXT_BYTES + MAX_METADATA_BYTES);
        }
    }

    fn sample_write(&mut self) -> Request {
        let (number, parts) = (self.random.random_range(0..16), self.sample_parts());
        let byte_count = sample_count(&mut self.random, self.max_body_bytes);
        let content = self.sample_content(byte_count, parts);
        let path = format!(
            "/documents/{}?tenant={}&timeout_ms={WRITE_TIMEOUT_MS}",
            self.format_key(number),
            self.format_key(0)
        );
        let method = choose(&mut self.random, &[Method::PUT, Method::PUT, Method::PATCH]);
        self.record_write(number, content.len(), method == Method::PATCH);
        let request = self.create_request("write", method, &path, format!("{{{}}}", content.trim_start_matches(',')));
        Request { implied_bytes: self.large_documents.get(&number).copied().unwrap_or(0), ..request }
    }

    fn sample_bulk(&mut self, kind: &'static str) -> Request {
        let row_bytes = ROW_BYTES + self.dimensions;
        let line_count = sample_count(&mut self.random, MAX_BULK_LINES.min(self.max_body_bytes / row_bytes));
        let content_bytes = sample_count(&mut self.random, self.max_body_bytes * 7 / 8 / line_count);
        let (id_count, tenant_count) =
            (sample_count(&mut self.random, line_count), choose(&mut self.random, &[1, 1, 1, usize::MAX]));
        let first_number =
            if kind == "put" && self.random.random_bool(0.3) { self.random.random_range(0..1 << 20) } else { 0 };
        let parts = if kind == "delete" { [false; 3] } else { self.sample_parts() };
        let (mut body, mut numbers, mut implied_bytes) = (String::new(), BTreeSet::new(), 0);
        for number in (0..line_count).map(|line| first_number + line % id_count) {
            let (id, tenant) = (self.format_key(number), self.format_key(number % tenant_count));
            let content = self.sample_content(content_bytes, parts);
            if body.len() + id.len() + tenant.len() + content.len() + 64 > self.max_body_bytes {
                break;
            }
            writeln!(body, r#"{{"op":"{kind}","id":"{id}","tenant":"{tenant}"{content}}}"#)
                .expect("a string accepts every write");
            self.record_write(number, content.len(), kind == "patch");
            implied_bytes += row_bytes;
            if kind == "patch" && numbers.insert(number) {
                implied_bytes += self.large_documents.get(&number).unwrap_or(&256);
            }
        }
        let path = format!("/bulk?timeout_ms={WRITE_TIMEOUT_MS}");
        Request { implied_bytes, ..self.create_request(kind, Method::POST, &path, body) }
    }

    fn sample_search(&mut self) -> Request {
        let mut search = json!({"tenant": self.format_key(0), "timeout_ms": SEARCH_TIMEOUT_MS});
        let random = &mut self.random;
        let kind = choose(random, &["search", "filter", "highlight", "facets"]);
        search["limit"] = sample_count(random, MAX_RESULT_WINDOW).into();
        if kind == "highlight" {
            let tag = "x".repeat(sample_count(random, MAX_HIGHLIGHT_TAG_BYTES));
            search["text"] = "a b refund \u{fdfa}".into();
            search["highlight"] = json!({"pre_tag": tag, "post_tag": tag,
                "fragment_size": choose(random, &[0, 1, 150]), "max_fragments": sample_count(random, 100)});
        } else if kind == "search" {
            let (byte_count, term_count) =
                (sample_count(random, self.max_body_bytes / 8 - 512), sample_count(random, MAX_QUERY_TERMS));
            let text = sample_text(random, byte_count, term_count as u32);
            let (option, value) = choose(
                random,
                &[
                    ("syntax", json!("simple")),
                    ("prefix", json!(true)),
                    ("fuzziness", json!(2)),
                    ("operator", json!("and")),
                ],
            );
            search[option] = value;
            search["text"] = choose(random, &[format!("\"{text}\""), format!("f0:\"{text}\""), text]).into();
        }
        if kind == "facets" {
            search["facets"] =
                (1..sample_count(random, MAX_FACETS)).map(|key| format!("{key:x}")).chain(["k".into()]).collect();
        }
        if kind == "filter" || random.random_bool(0.2) {
            search["filter"] = sample_filter(random);
        }
        match random.random_range(0..4) {
            0 => search["vector"] = sample_vector(random, self.dimensions),
            1 => search["sort"] = json!([{"k": "desc"}]),
            _ => {}
        }
        self.create_request(kind, Method::POST, "/search", search)
    }

    /// Returns a request that may read all stored data.
    fn sample_scan(&mut self) -> Request {
        let (tenant, count) = (self.format_key(0), sample_count(&mut self.random, MAX_RESULT_WINDOW));
        let (id_count, shard) = (sample_count(&mut self.random, count), self.random.random_range(0..self.shard_count));
        match self.random.random_range(0..4) {
            0 => self.create_request("export", Method::GET, &format!("/shards/{shard}/export"), ""),
            1 => self.create_request("scroll", Method::POST, "/scroll", json!({"tenant": tenant, "limit": count})),
            2 => self.create_request("digest", Method::GET, "/shards?digest=true", ""),
            _ => {
                let ids: Value = (0..count).map(|index| self.format_key(index % id_count)).collect();
                self.create_request("mget", Method::POST, "/mget", json!({"tenant": tenant, "ids": ids}))
            }
        }
    }

    fn sample_key(&mut self) -> Request {
        let operands = vec![true; sample_count(&mut self.random, MAX_KEY_BYTES / 2 - 64)];
        let grant = json!({"actions": ["search"], "filter": {"k": {"$in": operands}}});
        Request { path: "/v1/keys".to_owned(), ..self.create_request("key", Method::POST, "", grant) }
    }
}
