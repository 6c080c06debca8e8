//! Health, metrics, the OpenAPI document and unknown routes.

use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;

#[test]
fn every_node_is_ready_and_lists_the_cluster() {
    let cluster = TestCluster::get_shared();
    let nodes: Vec<_> =
        (1..).zip(["a", "b", "c"]).map(|(id, zone)| json!({"id": id, "zone": zone, "state": "up"})).collect();
    for node in [1, 2, 3].map(|id| cluster.connect(id)) {
        node.get("/health").expect_success();
        node.get("/ready").expect_success();
        wait_for("three nodes to be up", || (node.get("/v1/cluster").body == json!({"nodes": nodes})).then_some(()));
    }
}

#[test]
fn metrics_count_requests() {
    let cluster = TestCluster::get_shared();
    cluster.open_collection(1, "missing").search(json!({"text": "a"})).expect_error(404, "collection_not_found");
    let metrics = cluster.connect(1).get("/metrics").expect_success();
    for series in [
        r#"raftsearch_http_requests_total{operation="search",status="404"}"#,
        r#"raftsearch_http_request_duration_seconds_bucket{operation="search",le="+Inf"}"#,
        "process_cpu_seconds_total",
    ] {
        let value = metrics.as_str().unwrap().lines().find_map(|line| line.strip_prefix(series));
        assert!(value.expect(series).trim().parse::<f64>().unwrap() > 0.0, "{series}");
    }
}

#[test]
fn openapi_document_has_the_routes_and_resolves_every_reference() {
    fn check_references(value: &Value, document: &Value) {
        if let Some(reference) = value["$ref"].as_str() {
            assert!(document.pointer(&reference[1..]).is_some(), "{reference} is undefined");
        }
        let children =
            value.as_array().into_iter().flatten().chain(value.as_object().into_iter().flat_map(|map| map.values()));
        children.for_each(|child| check_references(child, document));
    }
    let document = TestCluster::get_shared().connect(1).get("/openapi.json").expect_success();
    assert!(document["openapi"].as_str().unwrap().starts_with("3."));
    check_references(&document, &document);
    for method in ["get", "put", "patch", "delete"] {
        assert!(document["paths"]["/v1/collections/{collection}/documents/{id}"][method].is_object(), "{method}");
    }
    assert!(document["components"]["schemas"]["SearchRequest"]["properties"]["rank_window"].is_object());
}

#[test]
fn unknown_routes_give_json_errors() {
    let cluster = TestCluster::get_shared();
    let node = cluster.connect(1);
    node.get("/v2/cluster").expect_error(404, "not_found");
    node.send_raw(Method::POST, "/v1/cluster", "{}").expect_error(405, "invalid_request");
    node.delete("/v1/cluster/nodes/one").expect_invalid("one");
    node.delete("/v1/cluster/nodes/99").expect_error(404, "not_found");
}
