//! Random filters and sort orders against the oracle, on segments of both versions, memtables and patches.

use std::collections::BTreeMap;

use raftsearch_model::Metadata;
use raftsearch_model::json::{decode_metadata, decode_search_request, decode_search_response, encode_search_request};
use raftsearch_oracle::{SortedDocument, compare_documents, matches_filter};
use rand::prelude::*;
use reqwest::Method;
use serde_json::json;

use crate::harness::{Resource, TestCluster};

const SCALARS: [&str; 10] = [
    "null",
    "true",
    "1",
    "2.5",
    "3",
    r#""open""#,
    r#""opened""#,
    r#""1""#,
    r#""2024-03-15-a""#,
    "8.901410321111851e19",
];
const WIDE_INTEGERS: [&str; 2] = ["89014103211118510720", "89014103211118510721"];

/// Generates JSON as text, because `serde_json::Value` rounds wide integers.
struct Fixture {
    random: StdRng,
    nodes: Vec<Resource>,
    id_count: usize,
    has_wide_integers: bool,
    /// The documents of the searched tenant.
    documents: BTreeMap<String, Metadata>,
}

impl Fixture {
    fn new(cluster: &TestCluster, shard_count: u64, id_count: usize) -> Self {
        let nodes = cluster.create_collection(json!({"dimensions": 1, "shards": shard_count, "multi_tenant": true}));
        let random = StdRng::seed_from_u64(shard_count);
        Self { random, nodes, id_count, has_wide_integers: true, documents: BTreeMap::new() }
    }

    fn choose_text(&mut self, choices: &[&'static str]) -> &'static str {
        choices.choose(&mut self.random).unwrap()
    }

    fn generate_list(&mut self, generate: impl Fn(&mut Self) -> String) -> String {
        format!("[{}]", Vec::from_iter((0..self.random.random_range(1..4)).map(|_| generate(self))).join(","))
    }

    fn generate_id(&mut self) -> String {
        let number = self.random.random_range(0..self.id_count);
        format!("\"{number}{}\"", ["", "-with-a-long-suffix"][number % 2])
    }

    fn generate_scalar(&mut self) -> String {
        match self.random.random_range(0..10) {
            0 if self.has_wide_integers => self.choose_text(&WIDE_INTEGERS).into(),
            0..5 => self.choose_text(&SCALARS).into(),
            _ => {
                let times =
                    ["", "T00:00:00Z", " 00:00", "T22:00:00-02:00", " 03:30:00 +0530", " 23:59:59.999", "T22:00"];
                format!("\"2024-03-{}{}\"", self.random.random_range(14..18), self.choose_text(&times))
            }
        }
    }

    fn generate_metadata(&mut self, depth: u32) -> String {
        let mut entries = vec![format!(r#""a":{}"#, self.generate_scalar())];
        entries.push(format!(r#""b":{}"#, self.generate_list(Self::generate_scalar)));
        entries.extend((depth > 0).then(|| format!(r#""f":{}"#, self.generate_list(|this| this.generate_metadata(0)))));
        entries.retain(|_| self.random.random_bool(0.7));
        format!("{{{}}}", entries.join(","))
    }

    fn generate_operator(&mut self, generate_operand: fn(&mut Self) -> String) -> String {
        let operator = self.choose_text(&["$eq", "$ne", "$gt", "$gte", "$lt", "$lte", "$in", "$nin", "$prefix"]);
        let operand = match operator {
            "$in" | "$nin" => self.generate_list(generate_operand),
            "$prefix" => format!("\"{}\"", self.choose_text(&["", "1", "open", "2024-03-15"])),
            _ => generate_operand(self),
        };
        format!(r#"{{"{operator}":{operand}}}"#)
    }

    fn generate_filter(&mut self, depth: u32, is_element: bool) -> String {
        let key = self.choose_text(if is_element { &["a", "b"] } else { &["a", "a", "b", "f.a", "f.b"] });
        let generate_child = |this: &mut Self| this.generate_filter(depth - 1, is_element);
        let (key, value) = match self.random.random_range(0..12) {
            0..4 if depth > 0 => (self.choose_text(&["$and", "$or"]), self.generate_list(generate_child)),
            4 if depth > 0 => ("$not", generate_child(self)),
            5 if !is_element => ("$id", self.generate_operator(Self::generate_id)),
            6 if !is_element => ("f", format!(r#"{{"$elemMatch":{}}}"#, self.generate_filter(1, true))),
            7 => (key, format!(r#"{{"$elemMatch":{}}}"#, self.generate_operator(Self::generate_scalar))),
            8 => (key, format!(r#"{{"$exists":{}}}"#, self.random.random_bool(0.5))),
            _ => (key, self.generate_operator(Self::generate_scalar)),
        };
        format!(r#"{{"{key}":{value}}}"#)
    }

    fn write_randomly(&mut self, count: usize) {
        let mut body = String::new();
        for _ in 0..count {
            let (quoted_id, json) = (self.generate_id(), self.generate_metadata(1));
            let (id, metadata) = (quoted_id.trim_matches('"'), decode_metadata(&json).unwrap());
            let content = format!(r#""text":"{}","vector":[1],"metadata":{json}"#, "a ".repeat(json.len() % 3 + 1));
            let fields = match (self.documents.get_mut(id), self.random.random_range(0..10)) {
                (_, 0) => format!(r#""tenant":"other",{content}"#),
                (_, 1) => {
                    self.documents.remove(id).map_or(r#""tenant":"other""#, |_| r#""tenant":"acme""#).to_owned()
                        + r#","op":"delete""#
                }
                (Some(old), 2..8) => {
                    *old = old.merge_patch(&metadata);
                    format!(r#""tenant":"acme","op":"patch","metadata":{json}"#)
                }
                _ => {
                    self.documents.insert(id.into(), metadata);
                    format!(r#""tenant":"acme",{content}"#)
                }
            };
            body += &format!("{{\"id\":{quoted_id},{fields}}}\n");
        }
        assert_eq!(
            self.nodes[0].send_raw(Method::POST, "/bulk?timeout_ms=60000", body).expect_success()["errors"],
            false
        );
        self.nodes[0].wait_until_converged(self.nodes.len());
    }

    /// Checks the total, and the ids and the metadata of two pages.
    fn check_random_searches(&mut self, count: usize) {
        let trees: Vec<_> = self.documents.iter().map(|(id, metadata)| (id.clone(), metadata.to_tree())).collect();
        for _ in 0..count {
            let sort = self.generate_list(|this| {
                json!({this.choose_text(&["a", "a", "b", "f.a", "id", "$id"]): this.choose_text(&["asc", "desc"])})
                    .to_string()
            });
            // All vectors are equal, so their ranking is in order of id.
            let is_ranked = self.random.random_bool(0.2);
            let order =
                if is_ranked { r#""vector":[1],"exact":true"#.into() } else { format!(r#""text":"a","sort":{sort}"#) };
            let filter = self.generate_filter(2, false);
            let body =
                format!(r#"{{"tenant":"acme","filter":{filter},{order},"track_total_hits":true,"timeout_ms":60000}}"#);
            let mut request = decode_search_request(body.as_bytes()).unwrap();
            let mut expected: Vec<_> = (trees.iter().map(|(id, metadata)| SortedDocument { id, score: 0.0, metadata }))
                .filter(|document| matches_filter(request.filter.as_ref().unwrap(), document.id, document.metadata))
                .collect();
            expected
                .sort_by(|&left, &right| compare_documents(request.sort.as_deref().unwrap_or_default(), left, right));
            expected.truncate(if is_ranked { request.rank_window } else { usize::MAX });
            for page in expected.chunks(request.limit).chain([&[][..]]).take(if is_ranked { 1 } else { 2 }) {
                let node = self.nodes.choose(&mut self.random).unwrap();
                let reply = node.build_request(Method::POST, "/search").body(encode_search_request(&request)).send();
                let text = reply.unwrap().text().unwrap();
                let response = decode_search_response(text.as_bytes()).expect(&text);
                assert_eq!(response.total_hits, Some(expected.len() as u64), "{body}");
                let hits =
                    response.hits.iter().map(|hit| (hit.document.key.id.as_str(), &hit.document.content.metadata));
                let expected_hits = page.iter().map(|document| (document.id, &self.documents[document.id]));
                assert_eq!(Vec::from_iter(hits), Vec::from_iter(expected_hits), "{body}");
                request.search_after = response.hits.last().and_then(|hit| hit.cursor.clone());
            }
        }
    }
}

#[test]
fn few_and_many_shards_agree_with_the_oracle() {
    let cluster = TestCluster::get_shared();
    for shard_count in [3, 64] {
        let mut fixture = Fixture::new(&cluster, shard_count, 600);
        fixture.write_randomly(1200);
        fixture.check_random_searches(150);
        fixture.nodes[0].post("/purge", json!({})).expect_success();
        fixture.write_randomly(100);
        fixture.check_random_searches(150);
    }
}

#[test]
fn documents_of_version_1_agree_with_the_oracle_after_an_upgrade() {
    let Some(mut cluster) = TestCluster::start_release(1) else { return };
    let mut fixture = Fixture { has_wide_integers: false, ..Fixture::new(&cluster, 1, 6000) };
    fixture.write_randomly(8000);
    let collection = &fixture.nodes[0];
    collection.post("/purge", json!({})).expect_success();
    cluster.upgrade_all_nodes();
    fixture.check_random_searches(80);
    fixture.write_randomly(200);
    fixture.check_random_searches(80);
    fixture.nodes[0].post("/purge", json!({})).expect_success();
    fixture.check_random_searches(80);
}
