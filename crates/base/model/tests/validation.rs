//! The checks of requests against a collection's settings.

use raftsearch_model::ErrorCode::{InvalidRequest, TooLarge};
use raftsearch_model::json::{decode, decode_bulk_line, decode_search_request};
use raftsearch_model::*;
use serde_json::{Value, json};

fn create_settings(metric: Metric, multi_tenant: bool) -> CollectionSettings {
    let analyzer = "standard".to_owned();
    CollectionSettings {
        dimensions: 2,
        vector_type: Default::default(),
        metric,
        shards: 1,
        replicas: 1,
        multi_tenant,
        routing: Default::default(),
        analyzer,
        analyzer_version: 1,
        max_shard_documents: None,
        field_weights: Default::default(),
    }
}

fn get_code(result: Result<()>) -> Option<ErrorCode> {
    result.err().map(|error| error.code)
}

fn check_line(settings: &CollectionSettings, line: Value) -> Option<ErrorCode> {
    get_code(settings.check_operation(&decode_bulk_line(line.to_string().as_bytes()).unwrap()))
}

#[test]
fn tenant_is_required_exactly_in_multi_tenant_collections() {
    for multi_tenant in [false, true] {
        let settings = create_settings(Metric::Cosine, multi_tenant);
        assert_eq!(check_line(&settings, json!({"id": "1"})), multi_tenant.then_some(InvalidRequest));
        assert_eq!(check_line(&settings, json!({"id": "1", "tenant": "a"})), (!multi_tenant).then_some(InvalidRequest));
    }
}

#[test]
fn operations_must_fit_the_collection() {
    let settings = create_settings(Metric::Cosine, false);
    let cases = [
        (json!({"id": "1", "text": "x".repeat(1 << 20), "vector": [0, 1]}), None),
        (json!({"id": ""}), Some(InvalidRequest)),
        (json!({"id": "x".repeat(limits::MAX_ID_BYTES + 1)}), Some(TooLarge)),
        (json!({"id": "1", "vector": [1]}), Some(InvalidRequest)),
        (json!({"id": "1", "op": "patch", "vector": [0, -0.0]}), Some(InvalidRequest)),
        (json!({"id": "1", "text": {"a": "x".repeat(limits::MAX_TEXT_BYTES), "b": "x"}}), Some(TooLarge)),
    ];
    for (index, (line, expected)) in cases.into_iter().enumerate() {
        assert_eq!(check_line(&settings, line), expected, "case {index}");
    }
    assert_eq!(check_line(&create_settings(Metric::L2, false), json!({"id": "1", "vector": [0, 0]})), None);
}

#[test]
fn searches_must_fit_their_windows() {
    let settings = create_settings(Metric::Cosine, false);
    let cases = [
        (json!({"text": "", "vector": [1, 0], "limit": 1000}), None),
        (json!({"text": "a", "vector": [1, 0], "rank_window": 0}), Some(InvalidRequest)),
        (json!({"text": "a", "vector": [1, 0], "offset": 41}), None),
        (json!({"text": "a", "offset": 41}), None),
        (json!({"text": "a", "offset": u64::MAX}), Some(TooLarge)),
        (json!({"text": "a", "limit": limits::MAX_RESULT_WINDOW + 1}), Some(TooLarge)),
        (json!({"text": "a", "fusion": {"k": -1}}), Some(InvalidRequest)),
        (json!({}), Some(InvalidRequest)),
    ];
    for (body, expected) in cases {
        let request = decode_search_request(body.to_string().as_bytes()).unwrap();
        assert_eq!(get_code(settings.check_search(&request)), expected, "{body}");
    }
    let request = SearchRequest { vector: Some(vec![1.0, f32::NAN].into()), ..SearchRequest::default() };
    assert_eq!(get_code(settings.check_search(&request)), Some(InvalidRequest));
}

#[test]
fn collection_requests_have_defaults_and_limits() {
    assert_eq!(decode::<CollectionRequest>(br#"{"dimensions": 4096}"#).unwrap(), CollectionRequest::new(4096));
    for (dimensions, expected) in [(0, Some(InvalidRequest)), (4096, None), (4097, Some(TooLarge))] {
        assert_eq!(get_code(CollectionRequest::new(dimensions).check()), expected);
    }
    assert_eq!(get_code(check_collection_name("Tickets_v2.en-US")), None);
    for name in ["", "..", "a/b", "-a", "é"] {
        assert_eq!(get_code(check_collection_name(name)), Some(InvalidRequest), "{name}");
    }
}
