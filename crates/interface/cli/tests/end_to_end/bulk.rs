//! Bulk writes.

use std::collections::{BTreeMap, BTreeSet};

use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;

#[test]
fn lines_apply_in_order_and_fail_alone() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 3}))[0];
    let lines = [
        (r#"{"id": "1", "text": "first", "metadata": {"a": 1}}"#, "created"),
        (r#"{"id": "2", "text": "#, "invalid_request"),
        (r#"{"op": "patch", "id": "1", "metadata": {"b": 2}}"#, "updated"),
        (r#"{"op": "put", "id": "1", "if_version": 0}"#, "version_conflict"),
        (r#"{"id": "3", "vector": [1, 2, 3]}"#, "invalid_request"),
        (r#"{"id": "3", "tenant": "acme"}"#, "invalid_request"),
        (r#"{"op": "upsert", "id": "3"}"#, "invalid_request"),
        (r#"{"op": "patch", "id": "3", "metadata": {}}"#, "not_found"),
        (r#"{"id": "4", "if_version": 0}"#, "created"),
        (r#"{"op": "delete", "id": "4"}"#, "deleted"),
    ];
    let body = format!("\u{feff}{}", lines.map(|(line, _)| line).join("\r\n\r\n"));
    let response = collection.send_raw(Method::POST, "/bulk", body).expect_success();
    let items = response["items"].as_array().unwrap();
    let outcomes: Vec<_> = items.iter().map(|item| item.get("result").unwrap_or(&item["error"]["code"])).collect();
    assert_eq!(outcomes, lines.map(|(_, outcome)| outcome));
    assert_eq!(response["errors"], true);
    let document = collection.get("/documents/1").expect_success();
    assert_eq!((&document["metadata"], &document["version"]), (&json!({"a": 1, "b": 2}), &items[2]["version"]));
    assert_eq!(collection.get("").expect_success()["document_count"], 1);
}

#[test]
fn tokens_are_the_newest_of_each_written_shard() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 5}))[0];
    let response = collection.send_raw(Method::POST, "/bulk", format_lines(generate_tickets(50))).expect_success();
    let items = response["items"].as_array().unwrap().iter();
    let newest: BTreeMap<_, _> = items.map(|item| (item["shard"].as_u64(), item["token"].as_str())).collect();
    let tokens: BTreeSet<_> = response["tokens"].as_array().unwrap().iter().map(Value::as_str).collect();
    assert_eq!((tokens.len(), tokens), (5, newest.into_values().collect()));
    let empty = collection.send_raw(Method::POST, "/bulk", "\n").expect_success();
    assert_eq!(empty, json!({"errors": false, "items": [], "tokens": []}));
}

#[test]
fn retried_bulk_request_is_not_applied_again() {
    let cluster = TestCluster::get_shared();
    let collections = cluster.create_collection(json!({"dimensions": 2, "shards": 2}));
    let body = format_lines(generate_tickets(20));
    let first = collections[0].send_with_key(Method::POST, "/bulk", "key", &body).expect_success();
    collections[0].delete("/documents/000").expect_success();
    assert_eq!(collections[1].send_with_key(Method::POST, "/bulk", "key", &body).expect_success(), first);
    let other_body = body.replace("ticket", "other");
    collections[2].send_with_key(Method::POST, "/bulk", "key", other_body).expect_error(409, "idempotency_conflict");
    collections[2].get("/documents/000").expect_error(404, "not_found");
}
