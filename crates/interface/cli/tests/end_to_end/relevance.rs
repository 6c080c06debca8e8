//! Keyword ranking quality on real text.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;

use serde_json::{Value, json};

use crate::harness::TestCluster;

/// Names a directory that holds `{scifact,xquad}/{documents.jsonl,queries.jsonl,qrels.tsv}`.
const DATA_VARIABLE: &str = "RAFTSEARCH_TEST_DATA";

fn compute_ndcg(ids: &[String], relevant_ids: &HashSet<&str>) -> f64 {
    let compute_gain = |index: usize| 1.0 / (index as f64 + 2.0).log2();
    let gain: f64 = (0..ids.len()).filter(|&index| relevant_ids.contains(ids[index].as_str())).map(compute_gain).sum();
    gain / (0..relevant_ids.len().min(10)).map(compute_gain).sum::<f64>()
}

/// Returns the mean nDCG@10 of the queries of `data_set` in `language`.
fn measure_ndcg(data_set: &str, language: Option<&str>, analyzer: &str, shard_count: u32) -> f64 {
    let directory = PathBuf::from(std::env::var_os(DATA_VARIABLE).expect(DATA_VARIABLE)).join(data_set);
    let read_file = |name| std::fs::read_to_string(directory.join(name)).unwrap();
    let read_lines = |name| {
        let is_selected = |line: &Value| language.is_none_or(|language| line["metadata"]["language"] == language);
        read_file(name).lines().map(|line| serde_json::from_str(line).unwrap()).filter(is_selected).collect::<Vec<_>>()
    };
    let judgments = read_file("qrels.tsv");
    let mut relevant_ids = HashMap::<&str, HashSet<&str>>::new();
    for line in judgments.lines().skip(1) {
        let fields: Vec<_> = line.split('\t').collect();
        if fields[2] != "0" {
            relevant_ids.entry(fields[0]).or_default().insert(fields[1]);
        }
    }

    let cluster = TestCluster::get_shared();
    let nodes = cluster.create_collection(json!({"dimensions": 1, "shards": shard_count, "analyzer": analyzer}));
    let documents = read_lines("documents.jsonl").into_iter();
    let tokens = nodes[0].load(documents.map(|document| json!({"id": document["id"], "text": document["text"]})));
    let queries = read_lines("queries.jsonl");
    let scores = queries.iter().map(|query| {
        let ids = nodes[1].search_ids(json!({"text": query["text"], "tokens": tokens}));
        compute_ndcg(&ids, &relevant_ids[query["id"].as_str().unwrap()])
    });
    let ndcg = scores.sum::<f64>() / queries.len() as f64;
    nodes[0].delete("").expect_success();
    println!("nDCG@10 on {data_set} {}, `{analyzer}`, {shard_count} shards: {ndcg:.4}", language.unwrap_or(""));
    ndcg
}

#[test]
#[ignore = "needs the data sets in RAFTSEARCH_TEST_DATA"]
fn keyword_ndcg_reaches_the_reference_figures_with_any_shard_count() {
    for (data_set, language, analyzer, minimum) in [
        ("scifact", None, "standard", 0.655),
        ("scifact", None, "english", 0.68),
        ("xquad", Some("en"), "standard", 0.95),
        ("xquad", Some("zh"), "standard", 0.95),
        ("xquad", Some("th"), "standard", 0.93),
    ] {
        let ndcg = measure_ndcg(data_set, language, analyzer, 1);
        assert!(ndcg >= minimum, "nDCG@10 on {data_set} {language:?} is {ndcg}");
        assert_eq!(measure_ndcg(data_set, language, analyzer, 512), ndcg);
    }
}
