//! Requests for the features of cluster version 2. They follow a round's other steps, and change none of those.

use std::collections::BTreeSet;
use std::fmt::Write;

use raftsearch_model::limits::*;
use rand::prelude::*;
use reqwest::Method;
use serde_json::{Value, json};

use crate::requests::{Generator, ROW_BYTES, Request, SEARCH_TIMEOUT_MS, SHARD_BYTES, WRITE_TIMEOUT_MS};
use crate::values::{choose, sample_count, sample_filter, sample_text, sample_vector};

const LANGUAGES: [&str; 6] = ["en", "de", "fr", "ru", "tr", "zh"];
/// These lines fit the smallest `--body-mib`.
const GROUPED_APPEND_COUNT: usize = 10_000;

impl Generator {
    /// Returns requests of one kind, which are sent at once.
    pub fn sample_feature_step(&mut self) -> Vec<Request> {
        let kind = self.random.random_range(0..14);
        let request_count = choose(&mut self.random, &[1, 1, 2, 8]);
        let sample_request = |_| match kind {
            0..2 => self.sample_edits("append"),
            2..4 => self.sample_edits("tags"),
            4 => self.sample_edits("language"),
            5..7 => self.sample_edits("external"),
            7 => self.sample_changes(),
            8 => self.sample_synonyms(),
            _ => self.sample_ranked_search(),
        };
        (0..request_count).map(sample_request).collect()
    }

    pub fn sample_reindex(&mut self) -> Request {
        let shard_count = choose(&mut self.random, &[1, 3, 12, 64]);
        let analyzer = choose(&mut self.random, &["multilingual", "multilingual", "german"]);
        let request = self.create_request(
            "reindex",
            Method::POST,
            "/reindex",
            json!({"shards": shard_count, "analyzer": analyzer}),
        );
        Request { implied_bytes: shard_count * SHARD_BYTES, ..request }
    }

    /// Returns the members of a bulk line of `kind`, each after a comma.
    fn sample_edit(&mut self, kind: &str, line: usize, max_bytes: usize, is_variant: bool) -> String {
        let random = &mut self.random;
        match kind {
            "append" => {
                let text = sample_text(random, max_bytes.min(MAX_TEXT_BYTES), u32::MAX);
                let text = if is_variant { json!({format!("f{}", line % MAX_TEXT_FIELDS): text}) } else { text.into() };
                format!(r#","op":"patch","remove_vector":true,"append":{text}"#)
            }
            "tags" => {
                let first_value = choose(random, &[0, line, line << 20]);
                let values: Value = (first_value..=first_value + (max_bytes / 16).min(40_000)).collect();
                let field = if is_variant && line % 2 == 1 { "remove" } else { "add" };
                format!(r#","op":"patch","{field}":{{"k":{values}}}"#)
            }
            "language" => format!(r#","op":"patch","metadata":{{"language":"{}"}}"#, choose(random, &LANGUAGES)),
            _ if is_variant => format!(r#","op":"delete","external_version":{}"#, random.random::<u64>()),
            _ => format!(r#","external_version":{line}{}"#, self.sample_content(max_bytes, [true, true, false])),
        }
    }

    fn sample_edits(&mut self, kind: &'static str) -> Request {
        let row_bytes = ROW_BYTES + self.dimensions;
        let line_count = sample_count(&mut self.random, MAX_BULK_LINES.min(self.max_body_bytes / row_bytes));
        let content_bytes = sample_count(&mut self.random, self.max_body_bytes * 7 / 8 / line_count);
        let (id_count, is_variant) = (sample_count(&mut self.random, line_count), self.random.random());
        let first_number = if kind == "external" { self.random.random_range(0..4) << 20 } else { 0 };
        let (mut body, mut numbers, mut implied_bytes_by_line) = (String::new(), BTreeSet::new(), Vec::new());
        for line in 0..line_count {
            let number = first_number + line % id_count;
            let (id, tenant) = (self.format_key(number), self.format_key(0));
            let members = self.sample_edit(kind, line, content_bytes, is_variant);
            if body.len() + id.len() + tenant.len() + members.len() + 64 > self.max_body_bytes {
                break;
            }
            writeln!(body, r#"{{"id":"{id}","tenant":"{tenant}"{members}}}"#).expect("a string accepts every write");
            self.record_write(number, members.len(), kind != "external");
            let document_bytes =
                if numbers.insert(number) { *self.large_documents.get(&number).unwrap_or(&256) } else { 0 };
            implied_bytes_by_line.push(row_bytes + document_bytes);
        }
        let mut request = self.create_edits(kind, body, implied_bytes_by_line);
        // The allowance for the open bugs in journal/bugs/interleaved-appends-reindex.md.
        let is_interleaved = kind != "external" && id_count > 1 && request.implied_bytes_by_line.len() > id_count;
        if is_interleaved || kind == "tags" {
            request.implied_bytes_by_line.clear();
        }
        request
    }

    fn create_edits(&self, kind: &'static str, body: String, implied_bytes_by_line: Vec<usize>) -> Request {
        let (path, implied_bytes) =
            (format!("/bulk?timeout_ms={WRITE_TIMEOUT_MS}"), implied_bytes_by_line.iter().sum());
        Request { implied_bytes, implied_bytes_by_line, ..self.create_request(kind, Method::POST, &path, body) }
    }

    /// Returns the put of a large text and many short appends to it, which sampled steps rarely combine.
    pub fn create_grouped_appends(&self) -> [Request; 2] {
        let put = json!({"id": "log", "tenant": "t", "text": "refund ".repeat(120_000)}).to_string();
        let line = format!("{}\n", json!({"op": "patch", "id": "log", "tenant": "t", "append": "a"}));
        let mut implied_bytes_by_line = vec![0; GROUPED_APPEND_COUNT];
        implied_bytes_by_line[0] = put.len();
        [
            self.create_edits("put", put, Vec::new()),
            self.create_edits("grouped appends", line.repeat(GROUPED_APPEND_COUNT), implied_bytes_by_line),
        ]
    }

    fn sample_changes(&mut self) -> Request {
        let tenant = choose(&mut self.random, &[None, Some(0), Some(1)]).map(|number| self.format_key(number));
        let limit = sample_count(&mut self.random, MAX_RESULT_WINDOW);
        let body = json!({"tenant": tenant, "limit": limit, "include_vector": self.random.random::<bool>()});
        self.create_request("changes", Method::POST, "/changes", body)
    }

    /// Returns rules whose entries include the words of the searches.
    fn sample_synonyms(&mut self) -> Request {
        let tenant = choose(&mut self.random, &[0, 0, 0, 1, 2, 3]);
        let path = format!("/synonyms?tenant={}", self.format_key(tenant));
        let random = &mut self.random;
        let entry_bytes = sample_count(random, MAX_SYNONYM_BYTES - 16);
        let entry_count = sample_count(random, MAX_SYNONYM_SET_BYTES / (entry_bytes + 40) / 2);
        let rule_size = sample_count(random, entry_count);
        let create_rule = |rule: usize| {
            let typed_word = choose(random, &["a", "refund", "a b"]).to_owned();
            let create_entry = |index| format!("w{index:x} {}", sample_text(random, entry_bytes, 1000));
            let entries = (rule * rule_size..(rule + 1) * rule_size).map(create_entry).chain([typed_word]);
            json!({"terms": entries.collect::<Value>()})
        };
        let rules: Value = (0..entry_count / rule_size).map(create_rule).collect();
        self.create_request("synonyms", Method::PUT, &path, json!({"rules": rules}))
    }

    fn sample_ranked_search(&mut self) -> Request {
        let mut search = json!({"tenant": self.format_key(0), "timeout_ms": SEARCH_TIMEOUT_MS});
        let (shared_tenant, random) = (self.format_key(1), &mut self.random);
        search["limit"] = sample_count(random, MAX_RESULT_WINDOW).into();
        search["text"] = "a b refund \u{fdfa} ".repeat(sample_count(random, 100)).into();
        let kind = choose(random, &["boosts", "groups", "histograms", "ranges", "search"]);
        match kind {
            "boosts" => {
                let filter = sample_filter(random);
                let filter_count =
                    sample_count(random, MAX_BOOSTS - 1).min(MAX_FILTER_BYTES / filter.to_string().len());
                let boosts = std::iter::repeat_n(json!({"filter": filter}), filter_count);
                search["boosts"] = boosts.chain([json!({"recency": "k", "half_life": "30d"})]).collect();
            }
            "groups" => search["group_by"] = choose(random, &["k", "0", "language"]).into(),
            "histograms" | "ranges" => {
                let interval = choose(random, &["minute", "day", "year"]);
                let ranges: Value =
                    (0..sample_count(random, MAX_FACET_RANGES)).map(|from| json!({"from": from})).collect();
                let create_facet = |name: usize| match kind {
                    "ranges" => json!({"key": "k", "name": name.to_string(), "ranges": ranges}),
                    _ => {
                        json!({"key": "k", "name": name.to_string(), "interval": interval, "time_zone": "Europe/Berlin"})
                    }
                };
                search["facets"] = (0..sample_count(random, MAX_FACETS)).map(create_facet).collect();
            }
            _ => search["operator"] = choose(random, &["and", "or"]).into(),
        }
        // Large rules exceed the limit on terms, and would otherwise have every later search refused.
        search["synonyms"] = (kind == "search" || random.random_bool(0.2)).into();
        if random.random_bool(0.5) {
            search["vector"] = sample_vector(random, self.dimensions);
        }
        if random.random_bool(0.3) {
            search["shared_tenant"] = shared_tenant.into();
        }
        if random.random_bool(0.1) {
            search["language"] = choose(random, &LANGUAGES).into();
        }
        self.create_request(kind, Method::POST, "/search", search)
    }
}
