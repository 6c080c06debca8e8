//! A data directory of format version 1, which every later release must open.

use std::path::{Path, PathBuf};

use serde_json::{Value, json};

use crate::harness::*;

const COLLECTION: &str = "tickets";

fn get_fixture_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/format-1")
}

fn collect_answers(collection: &Resource) -> Value {
    let search = |tenant| {
        let filter = json!({"priority": {"$ne": 1}});
        let request = json!({"tenant": tenant, "text": "refund 返金 7", "vector": [1, 4], "filter": filter, "limit": 50, "include_vector": true});
        wait_for_success(|| collection.search(request.clone()))["hits"].take()
    };
    json!({"acme": search("acme"), "globex": search("globex"), "document_count": collection.get("").expect_success()["document_count"]})
}

/// Removes the scores that version 4 changes from every list of hits in `value`, and sorts it by id.
pub fn remove_ranks(mut value: Value) -> Value {
    for hits in value.as_object_mut().into_iter().flatten().filter_map(|(_, hits)| hits.as_array_mut()) {
        for hit in hits.iter_mut().filter_map(Value::as_object_mut) {
            hit.retain(|name, _| !matches!(name.as_str(), "score" | "keyword_score"));
        }
        hits.sort_by_cached_key(|hit| hit["id"].to_string());
    }
    value
}

#[test]
fn directory_of_format_version_1_gives_its_recorded_answers() {
    // Version 4 has other scores.
    let mut cluster =
        TestCluster::start_with(1, |config| config.node_arguments.push("--hold-cluster-version=3".into()));
    cluster.kill_node(1).unwrap();
    cluster.wipe_node(1).unwrap();
    copy_directory(&get_fixture_directory().join("node"), &cluster.get_data_directory(1));
    cluster.start_all().unwrap();
    let expected: Value =
        serde_json::from_slice(&std::fs::read(get_fixture_directory().join("answers.json")).unwrap()).unwrap();
    let collection = cluster.open_collection(1, COLLECTION);
    assert_eq!(collect_answers(&collection), expected);
    cluster.connect(1).post("/v1/cluster/upgrade", json!({})).expect_success();
    assert_eq!(remove_ranks(collect_answers(&collection)), remove_ranks(expected));
    let tokens = collection.load([json!({"tenant": "acme", "id": "new", "text": "upgrade"})]);
    assert_eq!(collection.search_ids(json!({"tenant": "acme", "text": "upgrade", "tokens": tokens})), ["new"]);
}
