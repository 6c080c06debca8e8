//! Keyword ranking quality on real text.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;

use serde_json::{Value, json};

use crate::harness::TestCluster;

/// Names a directory that holds `{banking77,scifact,tweetsumm,xquad}/{documents.jsonl,queries.jsonl,qrels.tsv}`.
/// Banking77 has no `qrels.tsv`: the documents with a query's `metadata.category` are relevant.
const DATA_VARIABLE: &str = "RAFTSEARCH_TEST_DATA";

fn compute_ndcg(ids: &[String], relevant_ids: &HashSet<&str>) -> f64 {
    let compute_gain = |index: usize| 1.0 / (index as f64 + 2.0).log2();
    let gain: f64 = (0..ids.len()).filter(|&index| relevant_ids.contains(ids[index].as_str())).map(compute_gain).sum();
    gain / (0..relevant_ids.len().min(10)).map(compute_gain).sum::<f64>()
}

/// Returns the mean nDCG@10 of the queries of `data_set` in `language`.
fn measure_ndcg(
    cluster: &TestCluster,
    data_set: &str,
    language: Option<&str>,
    analyzer: &str,
    shard_count: u32,
) -> f64 {
    let directory = PathBuf::from(std::env::var_os(DATA_VARIABLE).expect(DATA_VARIABLE)).join(data_set);
    let read_file = |name| std::fs::read_to_string(directory.join(name)).unwrap();
    let read_lines = |name| {
        let is_selected = |line: &Value| language.is_none_or(|language| line["metadata"]["language"] == language);
        read_file(name).lines().map(|line| serde_json::from_str(line).unwrap()).filter(is_selected).collect::<Vec<_>>()
    };
    let judgments = if data_set == "banking77" { String::new() } else { read_file("qrels.tsv") };
    let mut relevant_ids = HashMap::<&str, HashSet<&str>>::new();
    for line in judgments.lines().skip(1) {
        let fields: Vec<_> = line.split('\t').collect();
        if fields[2] != "0" {
            relevant_ids.entry(fields[0]).or_default().insert(fields[1]);
        }
    }
    let documents = read_lines("documents.jsonl");
    for document in &documents {
        if let Some(category) = document["metadata"]["category"].as_str() {
            relevant_ids.entry(category).or_default().insert(document["id"].as_str().unwrap());
        }
    }

    let nodes = cluster.create_collection(json!({"dimensions": 1, "shards": shard_count, "analyzer": analyzer}));
    let tokens =
        nodes[0].load(documents.iter().map(|document| json!({"id": document["id"], "text": document["text"]})));
    let queries = read_lines("queries.jsonl");
    let scores = queries.iter().map(|query| {
        let ids = nodes[nodes.len() / 2].search_ids(json!({"text": query["text"], "tokens": tokens}));
        compute_ndcg(&ids, &relevant_ids[query["metadata"]["category"].as_str().or(query["id"].as_str()).unwrap()])
    });
    let ndcg = scores.sum::<f64>() / queries.len() as f64;
    let version = nodes[0].get("").expect_success()["analyzer_version"].take();
    nodes[0].delete("").expect_success();
    println!(
        "nDCG@10 on {data_set} {}, `{analyzer}` {version}, {shard_count} shards: {ndcg:.4}",
        language.unwrap_or("")
    );
    ndcg
}

#[test]
#[ignore = "needs the data sets in RAFTSEARCH_TEST_DATA"]
fn keyword_ndcg_reaches_the_reference_figures_with_any_shard_count() {
    let cluster = TestCluster::get_shared();
    for (data_set, language, analyzer, minimum) in [
        ("scifact", None, "standard", 0.655),
        ("scifact", None, "english", 0.68),
        ("xquad", Some("en"), "standard", 0.95),
        ("xquad", Some("zh"), "standard", 0.95),
        ("xquad", Some("th"), "standard", 0.93),
    ] {
        let ndcg = measure_ndcg(&cluster, data_set, language, analyzer, 1);
        assert!(ndcg >= minimum, "nDCG@10 on {data_set} {language:?} is {ndcg}");
        assert_eq!(measure_ndcg(&cluster, data_set, language, analyzer, 512), ndcg);
    }
}

#[test]
#[ignore = "needs the data sets in RAFTSEARCH_TEST_DATA"]
fn analyzer_version_2_ranks_as_well_as_version_1() {
    /// In a set of 1,100 queries, one query whose hit moves from rank 1 to rank 2 costs 0.0003.
    const TOLERANCE: f64 = 0.0003;
    let Some(first_release) = TestCluster::start_release(1) else { return };
    let clusters = [first_release, TestCluster::start(1)];
    let xquad_parts = "ar:arabic de:german el:greek en:english es:spanish hi:hindi ro:romanian ru:russian th:standard \
                       tr:turkish vi:standard zh:standard";
    let xquad_parts = xquad_parts.split(' ').filter_map(|part| part.split_once(':'));
    let xquad_parts: Vec<_> = xquad_parts.map(|(language, analyzer)| (Some(language), analyzer)).collect();
    let compare_versions = |data_set: &str, is_stemmed: bool| {
        let parts = if data_set == "xquad" { &xquad_parts[..] } else { &[(None, "english")] };
        let [old, new] = clusters.each_ref().map(|cluster| {
            let scores = parts.iter().map(|&(language, analyzer)| {
                measure_ndcg(cluster, data_set, language, if is_stemmed { analyzer } else { "standard" }, 1)
            });
            scores.sum::<f64>() / parts.len() as f64
        });
        println!("mean nDCG@10 on {data_set}, stemmed {is_stemmed}: version 1 {old:.4}, version 2 {new:.4}");
        assert!(new > old - TOLERANCE);
    };
    std::thread::scope(|scope| {
        for data_set in ["banking77", "scifact", "tweetsumm", "xquad"] {
            for is_stemmed in [false, true] {
                scope.spawn(move || compare_versions(data_set, is_stemmed));
            }
        }
    });
}
