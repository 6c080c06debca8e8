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

#[test]
fn directory_of_format_version_1_gives_its_recorded_answers() {
    let mut cluster = TestCluster::start(1);
    cluster.kill_node(1).unwrap();
    cluster.wipe_node(1).unwrap();
    copy_directory(&get_fixture_directory().join("node"), &cluster.get_data_directory(1));
    cluster.start_all().unwrap();
    let expected: Value =
        serde_json::from_slice(&std::fs::read(get_fixture_directory().join("answers.json")).unwrap()).unwrap();
    let collection = cluster.open_collection(1, COLLECTION);
    assert_eq!(collect_answers(&collection), expected);
    let tokens = collection.load([json!({"tenant": "acme", "id": "new", "text": "upgrade"})]);
    assert_eq!(collection.search_ids(json!({"tenant": "acme", "text": "upgrade", "tokens": tokens})), ["new"]);
}
