//! Writes as applications send them: patches of text fields, nulls, integer ids, truncated emoji and compressed bodies.

use std::io::Write;

use flate2::Compression;
use flate2::write::GzEncoder;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;

#[test]
fn a_patch_merges_text_fields_and_null_removes_one() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2}))[0];
    let get_text = |id| collection.get(&format!("/documents/{id}")).expect_success()["text"].take();
    collection.load([
        json!({"id": "1", "text": {"subject": "printer", "body": "jam", "notes": null}}),
        json!({"id": "plain", "text": "scanner"}),
        json!({"id": "embedded", "text": {"subject": "toner", "body": "empty"}, "vector": [1, 2]}),
    ]);
    collection.patch("/documents/1", json!({"text": {"comments": "fixed"}})).expect_success();
    assert_eq!(get_text("1"), json!({"subject": "printer", "body": "jam", "comments": "fixed"}));
    let tokens = collection.load([json!({"op": "patch", "id": "1", "text": {"body": null, "absent": null}})]);
    assert_eq!(get_text("1"), json!({"subject": "printer", "comments": "fixed"}));
    for (word, hit_count) in [("printer", 1), ("fixed", 1), ("jam", 0)] {
        assert_eq!(collection.search_ids(json!({"text": word, "tokens": tokens})).len(), hit_count, "{word}");
    }

    collection.patch("/documents/plain", json!({"text": {"comments": "fixed"}})).expect_invalid("would erase");
    collection.patch("/documents/embedded", json!({"text": {"body": null}})).expect_invalid("`vector`");
    let version = &collection.get("/documents/embedded").expect_success()["version"];
    let path = format!("/documents/embedded?if_version={version}");
    collection.patch(&path, json!({"text": {"body": null}, "vector": [2, 1]})).expect_success();
    assert_eq!([get_text("plain"), get_text("embedded")], [json!("scanner"), json!({"subject": "toner"})]);

    let many_fields = Value::from_iter((0..63).map(|number| (number.to_string(), "a")));
    for text in [many_fields, json!({"log": " ".repeat((4 << 20) - 1)})] {
        collection.patch("/documents/1", json!({"text": text, "metadata": {"a": 1}})).expect_error(413, "too_large");
    }
    let document = collection.get("/documents/1").expect_success();
    assert_eq!((document["text"].as_object().unwrap().len(), &document["metadata"]), (2, &json!({})));
}

#[test]
fn an_integer_stands_for_its_digits_as_an_id_or_a_tenant() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2, "multi_tenant": true}))[0];
    let lines = r#"{"id": 17, "tenant": 7, "text": "jam", "vector": [1, 1]}
        {"id": 89014103211118510721, "tenant": "7", "text": "jam", "vector": [1, 2]}
        {"id": 17.5, "tenant": 7}"#;
    let response = collection.send_raw(Method::POST, "/bulk", lines).expect_success();
    assert!(response["items"][2]["error"]["message"].as_str().unwrap().contains("`id`"), "{response}");
    assert_eq!(collection.get("/documents/17?tenant=7").expect_success()["id"], "17");
    let search = json!({"tenant": 7, "similar_to": 17, "tokens": response["tokens"]});
    assert_eq!(collection.search_ids(search), ["89014103211118510721"]);
    assert_eq!(
        collection.post("/mget", json!({"tenant": 7, "ids": [17]})).expect_success()["documents"][0]["id"],
        "17"
    );
    assert_eq!(collection.post("/count", json!({"tenant": 7})).expect_success()["count"], 2);
    assert_eq!(collection.post("/delete_by_query", json!({"tenant": 7, "text": "jam"})).expect_success()["deleted"], 2);
}

#[test]
fn half_of_a_surrogate_pair_is_replaced_except_in_an_identifier() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2}))[0];
    let content = r#""text": "Thanks \ud83d\ud83d\ude00\ude00 \\ud83d \ud83d", "metadata": {"preview": "\uD83D"}"#;
    collection.send_raw(Method::PUT, "/documents/1", format!("{{{content}}}")).expect_success();
    let lines = format!("{{\"id\": \"2\", {content}}}\n{{\"id\": \"\\ud83d\"}}");
    let response = collection.send_raw(Method::POST, "/bulk", lines).expect_success();
    assert!(response["items"][1]["error"]["message"].as_str().unwrap().contains("surrogate"), "{response}");
    for path in ["/documents/1", "/documents/2"] {
        assert_eq!(collection.get(path).expect_success()["text"], "Thanks \u{fffd}😀\u{fffd} \\ud83d \u{fffd}");
    }
    let query = r#"{"text": "thanks \ud83d", "filter": {"preview": "\ud83d"}}"#;
    assert_eq!(collection.send_raw(Method::POST, "/count", query).expect_success()["count"], 2);
}

#[test]
fn a_gzipped_body_is_decoded_within_the_size_limit() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2}))[0];
    let compress = |text: &str| {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
        encoder.write_all(text.as_bytes()).unwrap();
        encoder.finish().unwrap()
    };
    let post = |path, encoding, body: &[u8]| {
        send(collection.build_request(Method::POST, path).header("Content-Encoding", encoding).body(body.to_vec()))
    };
    let lines = compress(&format_lines(generate_tickets(3)));
    post("/bulk", "br", &lines).expect_invalid("`Content-Encoding` is \"br\"");
    post("/bulk", "identity", &lines).expect_invalid("`Content-Encoding: gzip` is missing");
    post("/bulk", "gzip", &lines[..lines.len() - 1]).expect_invalid("gzip");
    post("/bulk", "gzip", &compress(&" ".repeat(1 << 20)).repeat(33)).expect_error(413, "too_large");
    assert_eq!(collection.post("/count", json!({})).expect_success()["count"], 0);

    let tokens = post("/bulk", "GZIP", &lines).expect_success()["tokens"].take();
    let search = json!({"text": "ticket", "tokens": tokens, "timeout_ms": TIMEOUT.as_millis()});
    assert_eq!(get_ids(&post("/search", "gzip", &compress(&search.to_string())).expect_success()).len(), 3);
}
