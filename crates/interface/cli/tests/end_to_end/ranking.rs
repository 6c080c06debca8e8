//! Results equal the oracle's, whatever the shard count, the node and the restarts.

use std::collections::BTreeMap;

use raftsearch_model::json::{self, CollectionJson};
use raftsearch_model::{Change, Document, DocumentKey, ErrorCode, Operation, SearchRequest, ShardId, Token};
use raftsearch_oracle::{Case, Oracle};
use raftsearch_workload::{Corpus, CorpusKind, CorpusSpec};
use reqwest::Method;
use serde_json::json;

use crate::harness::{Resource, TIMEOUT, TestCluster, reindex};

const DOCUMENT_COUNT: u64 = 20_000;
const WRITES_PER_ROUND: u64 = 3000;
const BATCH_SIZE: usize = 1000;
const SEARCH_COUNT: u64 = 20;
const FILTERS: [&str; 3] = [
    r#"{"priority": {"$gte": 3}, "status": {"$ne": "closed"}}"#,
    r#"{"$or": [{"created_at": {"$lt": 1601000000}}, {"status": {"$in": ["pending"]}}]}"#,
    r#"{"missing": {"$exists": false}, "priority": 2.0}"#,
];

/// A collection, and the documents that its acknowledged writes must have produced.
struct Fixture {
    corpus: Corpus,
    oracle: Oracle,
    nodes: Vec<Resource>,
    documents: BTreeMap<DocumentKey, Document>,
    tokens: BTreeMap<(u64, ShardId), Token>,
}

impl Fixture {
    fn create(cluster: &TestCluster, shard_count: u32, metric: &str) -> Self {
        let settings = json!({"dimensions": 64, "metric": metric, "shards": shard_count, "multi_tenant": true});
        let nodes = cluster.create_collection(settings);
        let collection: CollectionJson = serde_json::from_value(nodes[0].get("").expect_success()).unwrap();
        Self {
            corpus: Corpus::new(CorpusSpec {
                tenant_count: 50,
                ..CorpusSpec::new(CorpusKind::Helpdesk, DOCUMENT_COUNT)
            }),
            oracle: Oracle::new(&collection.settings).unwrap(),
            nodes,
            documents: BTreeMap::new(),
            tokens: BTreeMap::new(),
        }
    }

    fn load_corpus(&mut self) {
        let indexes = (0..DOCUMENT_COUNT).map(|position| self.corpus.get_load_index(position));
        let puts = indexes.map(|index| {
            let mut content = self.corpus.generate_content(index);
            content.text.take_if(|_| index % 23 == 0);
            content.vector.take_if(|_| index % 29 == 0);
            Operation { key: self.corpus.get_key(index), change: Change::Put(content), if_version: None }
        });
        self.write(puts.collect());
    }

    fn write_round(&mut self, round: u64) {
        let indexes = round * WRITES_PER_ROUND..(round + 1) * WRITES_PER_ROUND;
        self.write(indexes.map(|index| self.corpus.generate_operation(&self.corpus.generate_write(index))).collect());
    }

    fn write(&mut self, operations: Vec<Operation>) {
        for (number, batch) in operations.chunks(BATCH_SIZE).enumerate() {
            let mut body = Vec::new();
            batch.iter().for_each(|operation| json::encode_bulk_line(operation, &mut body));
            let path = format!("/bulk?timeout_ms={}", TIMEOUT.as_millis());
            let response = self.nodes[number % self.nodes.len()].send_raw(Method::POST, &path, body).expect_success();
            let items = json::decode_bulk_response(&json::encode(&response)).unwrap();
            assert_eq!(items.len(), batch.len());
            for (operation, item) in batch.iter().zip(items) {
                if matches!(operation.change, Change::Patch(_)) && !self.documents.contains_key(&operation.key) {
                    assert_eq!(item.unwrap_err().code, ErrorCode::NotFound);
                } else {
                    self.apply(operation.clone(), item.unwrap().token);
                }
            }
        }
    }

    fn apply(&mut self, Operation { key, change, .. }: Operation, token: Token) {
        self.tokens.insert((token.get_collection_tag(), token.shard), token);
        let content = match (change, self.documents.remove(&key)) {
            (Change::Put(content), _) => content,
            (Change::Patch(patch), Some(Document { mut content, .. })) => {
                content.metadata = content.metadata.merge_patch(&patch.metadata);
                content
            }
            _ => return,
        };
        self.documents.insert(key.clone(), Document { key, version: token.index, content });
    }

    /// Returns search `index` as a keyword, a vector and a hybrid search, exact and approximate, with several pages.
    fn list_variants(&self, index: u64) -> Vec<SearchRequest> {
        let mut hybrid = self.corpus.generate_search(index).request;
        (hybrid.tokens, hybrid.timeout) = (self.tokens.values().copied().collect(), TIMEOUT);
        if let Some(filter) = FILTERS.get(index as usize % 6) {
            hybrid.filter = Some(json::decode_filter(filter).unwrap());
        }
        let keyword = SearchRequest { vector: None, ..hybrid.clone() };
        let vector = SearchRequest { text: None, ..hybrid.clone() };
        vec![
            SearchRequest { limit: 100, offset: 5, ..keyword.clone() },
            SearchRequest { exact: true, include_vector: true, ..vector.clone() },
            SearchRequest { exact: true, ..hybrid.clone() },
            SearchRequest { exact: true, offset: 10, limit: 20, rank_window: 30, ..hybrid.clone() },
            SearchRequest { exact: true, offset: 3, limit: 30, rank_window: 3, ..hybrid.clone() },
            keyword,
            vector,
            hybrid,
        ]
    }

    fn check_searches(&self) {
        let requests: Vec<_> = (0..SEARCH_COUNT).flat_map(|index| self.list_variants(index)).collect();
        for node in &self.nodes {
            let search = |request| {
                let body =
                    node.send_raw(Method::POST, "/search", json::encode_search_request(request)).expect_success();
                json::decode_search_response(&json::encode(&body)).unwrap().hits
            };
            let hits: Vec<_> = requests.iter().map(search).collect();
            let cases: Vec<_> = requests.iter().zip(&hits).map(|(request, hits)| Case { request, hits }).collect();
            let evaluations = self.oracle.evaluate_batch(&cases, &Vec::from_iter(self.documents.values()));
            let mut vector_recall = 0.0;
            for (index, (request, evaluation)) in requests.iter().zip(evaluations).enumerate() {
                let recall =
                    evaluation.check().unwrap_or_else(|mismatch| panic!("{}, search {index}: {mismatch}", node.url));
                if request.text.is_none() && !request.exact {
                    vector_recall += recall / SEARCH_COUNT as f64;
                }
            }
            assert!(vector_recall >= 0.95, "the recall is {vector_recall}");
            assert_eq!(node.get("").expect_success()["document_count"], self.documents.len());
        }
    }
}

fn check_ranking(shard_count: u32, metric: &str) {
    let mut cluster = TestCluster::start(3);
    let mut fixture = Fixture::create(&cluster, shard_count, metric);
    fixture.load_corpus();
    fixture.write_round(0);
    fixture.check_searches();
    fixture.nodes[0].wait_until_converged(3);

    // One node stops cleanly and two crash, so replicas that recover in different ways are compared.
    cluster.kill_node(1).unwrap();
    cluster.kill_node(2).unwrap();
    cluster.stop_node(3).unwrap();
    cluster.start_all().unwrap();
    fixture.nodes[1].wait_until_converged(3);
    fixture.check_searches();

    fixture.write_round(1);
    fixture.check_searches();
    fixture.nodes[2].wait_until_converged(3);
}

#[test]
fn results_equal_the_oracle_after_reindexes_to_512_shards_and_to_1() {
    let cluster = TestCluster::start(3);
    let mut fixture = Fixture::create(&cluster, 3, "cosine");
    fixture.load_corpus();
    for (round, request) in (0..).zip([json!({"shards": 512}), json!({"shards": 1, "analyzer": "english"})]) {
        fixture.nodes[0].post("/reindex", request.clone()).expect_success();
        fixture.write_round(round);
        let collection: CollectionJson = serde_json::from_value(reindex(&fixture.nodes[1], request)).unwrap();
        fixture.oracle = Oracle::new(&collection.settings).unwrap();
        fixture.check_searches();
    }
    fixture.nodes[2].wait_until_converged(3);
}

#[test]
fn results_equal_the_oracle_with_1_shard() {
    check_ranking(1, "l2");
}

#[test]
fn results_equal_the_oracle_with_12_shards() {
    check_ranking(12, "cosine");
}

#[test]
fn results_equal_the_oracle_with_512_shards() {
    check_ranking(512, "dot");
}
