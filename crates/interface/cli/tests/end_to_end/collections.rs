//! Creating, describing and dropping collections.

use serde_json::json;

use crate::harness::*;

#[test]
fn defaults_depend_on_the_node_count() {
    let cluster = TestCluster::get_shared();
    let collections = cluster.create_collection(json!({"dimensions": 2}));
    let tokens = collections[1].load(generate_tickets(30));
    assert_eq!(collections[2].search_ids(json!({"text": "ticket", "limit": 50, "tokens": tokens})).len(), 30);
    let expected = json!({
        "dimensions": 2, "metric": "cosine", "shards": 12, "replicas": 3, "multi_tenant": false,
        "analyzer": "standard", "document_count": 30,
    });
    for collection in &collections {
        let info = collection.get("").expect_success();
        expected.as_object().unwrap().iter().for_each(|(field, value)| assert_eq!(&info[field], value, "{field}"));
    }
}

#[test]
fn creation_can_be_repeated_only_with_equal_settings() {
    let cluster = TestCluster::get_shared();
    let collections = cluster.create_collection(json!({"dimensions": 2, "shards": 2}));
    collections[1].put("", json!({"dimensions": 2, "shards": 2})).expect_success();
    collections[1].put("", json!({"dimensions": 2, "shards": 2, "metric": "cosine", "replicas": 3})).expect_success();
    collections[2].put("", json!({"dimensions": 3, "shards": 2})).expect_error(409, "already_exists");
}

#[test]
fn invalid_settings_create_nothing() {
    let cluster = TestCluster::get_shared();
    let collection = cluster.open_collection(1, &generate_name());
    for (settings, fragment) in [
        (json!({}), "dimensions"),
        (json!({"dimensions": 0}), "dimensions"),
        (json!({"dimensions": 2, "shards": 0}), "shards"),
        (json!({"dimensions": 2, "replicas": 4}), "replicas"),
        (json!({"dimensions": 2, "metric": "manhattan"}), "manhattan"),
        (json!({"dimensions": 2, "analyzer": "klingon"}), "klingon"),
        (json!({"dimensions": 2, "shard": 1}), "shard"),
    ] {
        collection.put("", settings).expect_invalid(fragment);
    }
    collection.put("", json!({"dimensions": 100_000})).expect_error(413, "too_large");
    collection.get("").expect_error(404, "collection_not_found");
    cluster.open_collection(1, "a%20b").put("", json!({"dimensions": 2})).expect_invalid("a b");
}

#[test]
fn no_node_serves_a_dropped_collection_or_accepts_its_tokens() {
    let cluster = TestCluster::get_shared();
    let settings = json!({"dimensions": 2, "shards": 3});
    let collections = cluster.create_collection(settings.clone());
    let tokens = collections[0].load(generate_tickets(5));
    collections[1].delete("").expect_success();
    for collection in &collections {
        for reply in [
            collection.search(json!({"text": "ticket"})),
            collection.get("/documents/000"),
            collection.put("/documents/000", json!({})),
            collection.post("/bulk", json!({"id": "000"})),
            collection.get(""),
            collection.get("/shards"),
            collection.delete(""),
        ] {
            reply.expect_error(404, "collection_not_found");
        }
    }
    collections[2].put("", settings).expect_success();
    for collection in &collections {
        assert!(collection.search_ids(json!({"text": "ticket"})).is_empty());
        collection.search(json!({"text": "ticket", "tokens": tokens})).expect_error(400, "invalid_token");
    }
}

#[test]
fn shards_report_their_replicas_and_digests() {
    let cluster = TestCluster::get_shared();
    let collections = cluster.create_collection(json!({"dimensions": 2, "shards": 3}));
    let before = collections[0].wait_until_converged(3);
    let write = collections[0].put("/documents/1", json!({"text": "ticket"})).expect_success();
    for (number, shard) in collections[1].wait_until_converged(3).iter().enumerate() {
        assert_eq!(shard["shard"], number);
        let is_changed = shard["replicas"][0]["digest"] != before[number]["replicas"][0]["digest"];
        assert_eq!(is_changed, write["shard"] == number);
    }
    let replica = &collections[2].get("/shards").expect_success()["shards"][0]["replicas"][0];
    assert!(replica["node"].is_u64() && replica.get("digest").is_none(), "{replica}");
}

#[test]
fn node_without_a_replica_serves_every_request() {
    let cluster = TestCluster::get_shared();
    let collections = cluster.create_collection(json!({"dimensions": 2, "shards": 1, "replicas": 1}));
    for (number, collection) in collections.iter().enumerate() {
        let path = format!("/documents/{number}");
        let write = collection.put(&path, json!({"text": "ticket"})).expect_success();
        assert_eq!(collection.get(&path).expect_success()["version"], write["version"]);
        assert_eq!(collection.search_ids(json!({"text": "ticket", "tokens": [write["token"]]})).len(), number + 1);
    }
}
