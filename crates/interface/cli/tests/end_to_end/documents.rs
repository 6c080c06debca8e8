//! Single writes and reads.

use reqwest::Method;
use serde_json::json;

use crate::harness::*;

#[test]
fn put_replaces_the_whole_document() {
    let cluster = TestCluster::get_shared();
    let collections = cluster.create_collection(json!({"dimensions": 3, "shards": 2}));
    let (text, vector) = (json!({"subject": "返金 \"now\"", "body": "a\n\u{0}b"}), json!([0.1, -2.5, 30000.0]));
    let metadata = json!({"max": u64::MAX, "min": i64::MIN, "tags": ["a", null], "nested": {"ratio": 0.1}});
    let path = "/documents/a%2Fb%20%C3%A9%3F";
    let first =
        collections[0].put(path, json!({"text": text, "vector": vector, "metadata": metadata})).expect_success();
    assert!(first["token"].is_string() && first["shard"].as_u64().unwrap() < 2);
    assert_eq!(
        collections[1].get(path).expect_success(),
        json!({"id": "a/b é?", "version": first["version"], "text": text, "vector": vector, "metadata": metadata})
    );
    let second = collections[1].put(path, json!({})).expect_success();
    assert!(second["version"].as_u64() > first["version"].as_u64());
    assert_eq!(
        collections[2].get(&format!("{path}?timeout_ms=60000")).expect_success(),
        json!({"id": "a/b é?", "version": second["version"], "text": null, "vector": null, "metadata": {}})
    );
}

#[test]
fn delete_reports_whether_the_document_existed() {
    let cluster = TestCluster::get_shared();
    let collections = cluster.create_collection(json!({"dimensions": 2, "shards": 1}));
    collections[0].put("/documents/1", json!({"text": "a"})).expect_success();
    assert_eq!(collections[1].delete("/documents/1").expect_success()["result"], "deleted");
    collections[2].get("/documents/1").expect_error(404, "not_found");
    let repeated = collections[2].delete("/documents/1").expect_success();
    assert!(repeated["result"] == "not_found" && repeated["token"].is_string(), "{repeated}");
}

#[test]
fn patch_merges_metadata_and_keeps_text_and_vector_together() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    let path = "/documents/1";
    collection.patch(path, json!({"metadata": {"a": 1}})).expect_error(404, "not_found");
    collection.put(path, json!({"text": "old", "metadata": {"a": 1, "b": 2}})).expect_success();
    collection.patch(path, json!({"text": "without a vector"})).expect_success();
    collection.patch(path, json!({"vector": [1, 0]})).expect_invalid("if_version");
    let version = &collection.get(path).expect_success()["version"];
    collection.patch(&format!("{path}?if_version={version}"), json!({"vector": [1, 0]})).expect_success();
    collection.patch(path, json!({"text": "new"})).expect_invalid("vector");
    collection.patch(path, json!({"text": "new", "vector": [0, 1]})).expect_success();
    let last = collection.patch(path, json!({"metadata": {"a": null, "c": [3]}})).expect_success();
    assert_eq!(
        collection.get(path).expect_success(),
        json!({"id": "1", "version": last["version"], "text": "new", "vector": [0.0, 1.0], "metadata": {"b": 2, "c": [3]}})
    );
}

#[test]
fn exactly_one_of_concurrent_conditional_writes_succeeds() {
    let cluster = TestCluster::get_shared();
    let collections = cluster.create_collection(json!({"dimensions": 2, "shards": 1}));
    let mut version = json!(0);
    for _ in 0..3 {
        let path = format!("/documents/1?if_version={version}");
        let replies: Vec<Reply> = std::thread::scope(|scope| {
            let threads: Vec<_> = collections.iter().map(|node| scope.spawn(|| node.put(&path, json!({})))).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        let (successes, failures): (Vec<_>, Vec<_>) = replies.into_iter().partition(|reply| reply.status == 200);
        assert_eq!(successes.len(), 1);
        failures.into_iter().for_each(|reply| drop(reply.expect_error(409, "version_conflict")));
        version = successes[0].body["version"].clone();
    }
    collections[0].delete("/documents/1?if_version=1").expect_error(409, "version_conflict");
    collections[0].delete(&format!("/documents/1?if_version={version}")).expect_success();
    collections[0].put("/documents/1?if_version=0", json!({})).expect_success();
}

#[test]
fn idempotency_key_returns_the_first_result() {
    let cluster = TestCluster::get_shared();
    let collections = cluster.create_collection(json!({"dimensions": 2, "shards": 1}));
    let put =
        |node: usize, path, text| collections[node].send_with_key(Method::PUT, path, "key", json!({"text": text}));
    let first = put(0, "/documents/1", "first").expect_success();
    collections[0].put("/documents/1", json!({"text": "later"})).expect_success();
    assert_eq!(put(1, "/documents/1", "first").expect_success(), first);
    put(2, "/documents/1", "other").expect_error(409, "idempotency_conflict");
    assert_eq!(collections[0].get("/documents/1").expect_success()["text"], "later");
    assert_ne!(put(2, "/documents/2", "other").expect_success()["version"], first["version"]);
}

#[test]
fn tenants_are_separate_and_required() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 2, "multi_tenant": true}))[0];
    let tokens = ["acme", "a%26b"].map(|tenant| {
        let body = json!({"text": format!("ticket {tenant}"), "vector": [1, 0]});
        collection.put(&format!("/documents/1?tenant={tenant}"), body).expect_success()["token"].clone()
    });
    assert_eq!(collection.get("/documents/1?tenant=a%26b").expect_success()["tenant"], "a&b");
    collection.get("/documents/1?tenant=other").expect_error(404, "not_found");
    let search = |tenant| json!({"tenant": tenant, "text": "ticket", "vector": [1, 0], "tokens": tokens});
    let hits = &collection.search(search("acme")).expect_success()["hits"];
    assert_eq!(
        (hits.as_array().unwrap().len(), &hits[0]["tenant"], &hits[0]["text"]),
        (1, &json!("acme"), &json!("ticket acme"))
    );
    assert!(collection.search_ids(search("other")).is_empty());

    let single_tenant = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    for (collection, path, search) in [
        (collection, "/documents/1", json!({"text": "a"})),
        (collection, "/documents/1?tenant=", json!({"text": "a", "tenant": ""})),
        (single_tenant, "/documents/1?tenant=acme", json!({"text": "a", "tenant": "acme"})),
        (single_tenant, "/documents/1?tenant=", json!({"text": "a", "tenant": ""})),
    ] {
        collection.put(path, json!({})).expect_invalid("tenant");
        collection.patch(path, json!({})).expect_invalid("tenant");
        collection.get(path).expect_invalid("tenant");
        collection.delete(path).expect_invalid("tenant");
        collection.search(search).expect_invalid("tenant");
    }
}
