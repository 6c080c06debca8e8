//! A data directory of format version 1, which every later release must open.

use std::path::{Path, PathBuf};

use reqwest::Method;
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

#[test]
#[ignore = "replaces the fixture, which is right only while format version 1 is unreleased"]
fn create_fixture() {
    let mut cluster = TestCluster::start(1);
    let collection = cluster.open_collection(1, COLLECTION);
    collection.put("", json!({"dimensions": 2, "shards": 2, "multi_tenant": true})).expect_success();
    let create_ticket = |number: usize| {
        let text = json!({"subject": format!("Refund {number}"), "body": "返金の依頼 ".repeat(number % 3)});
        let tenant = ["acme", "globex"][number % 2];
        json!({"tenant": tenant, "id": number.to_string(), "text": text, "vector": [1, number], "metadata": {"priority": number % 4}})
    };
    collection.load((0..30).map(create_ticket));
    collection.load((0..4).map(|number| json!({"op": "delete", "tenant": "acme", "id": (2 * number).to_string()})));
    let keyed = json!({"text": "refund sent", "vector": [3, 1]});
    collection.send_with_key(Method::PUT, "/documents/keyed?tenant=acme", "key", keyed).expect_success();
    // The purge leaves segments and checkpoints, and the later writes stay in the log.
    collection.post("/purge", json!({})).expect_success();
    collection.load((25..35).map(create_ticket));
    collection.load([
        json!({"op": "delete", "tenant": "acme", "id": "10"}),
        json!({"op": "patch", "tenant": "globex", "id": "1", "metadata": {"priority": 9}}),
    ]);
    let answers = serde_json::to_string_pretty(&collect_answers(&collection)).unwrap();
    cluster.stop_node(1).unwrap();
    let directory = get_fixture_directory();
    std::fs::remove_dir_all(&directory).ok();
    std::fs::create_dir_all(&directory).unwrap();
    copy_directory(&cluster.get_data_directory(1), &directory.join("node"));
    std::fs::write(directory.join("answers.json"), answers + "\n").unwrap();
}
