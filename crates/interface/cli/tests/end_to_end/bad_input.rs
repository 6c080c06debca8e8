//! Bad input gets its documented error and never reaches a log. Input within the limits is accepted.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use raftsearch_model::Token;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;

const MIB: usize = 1 << 20;

#[test]
fn bad_writes_never_reach_the_log() {
    // One node has no elections, so only writes advance the log.
    let cluster = TestCluster::start(1);
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    let version = collection.put("/documents/1", json!({})).expect_success()["version"].as_u64().unwrap();
    let deep_value = format!("{}{}", "[".repeat(100_000), "]".repeat(100_000));
    for (fields, status, code, fragment) in [
        (r#""text": "a"#.to_owned(), 400, "invalid_request", "malformed JSON"),
        (r#""text": 5"#.to_owned(), 400, "invalid_request", "`text`"),
        (r#""vector": [1, 2, 3]"#.to_owned(), 400, "invalid_request", "`vector` has 3 dimensions"),
        (r#""vector": [1, NaN]"#.to_owned(), 400, "invalid_request", "NaN"),
        (r#""vector": [1, 1e39]"#.to_owned(), 400, "invalid_request", "1e39"),
        (r#""vector": [1, null]"#.to_owned(), 400, "invalid_request", "vector[1]"),
        (r#""vector": [0, 0]"#.to_owned(), 400, "invalid_request", "zero vector"),
        (r#""metadata": {"a": 1e999}"#.to_owned(), 400, "invalid_request", "metadata.a"),
        (r#""metadata": [1]"#.to_owned(), 400, "invalid_request", "`metadata`"),
        (r#""txet": "a""#.to_owned(), 400, "invalid_request", "txet"),
        (format!(r#""vector": {deep_value}"#), 400, "invalid_request", "vector"),
        (format!(r#""metadata": {{"a": {deep_value}}}"#), 413, "too_large", "nesting depth"),
        (format!(r#""text": "{}""#, "a".repeat(5 * MIB)), 413, "too_large", "`text`"),
    ] {
        let send_single = |method| collection.send_raw(method, "/documents/1", format!("{{{fields}}}"));
        let errors = [Method::PUT, Method::PATCH].map(|method| send_single(method).expect_error(status, code));
        let bulk = collection.send_raw(Method::POST, "/bulk", format!(r#"{{"id": "1", {fields}}}"#)).expect_success();
        for error in errors.iter().chain([&bulk["items"][0]["error"]]) {
            assert!(error["code"] == code && error["message"].as_str().unwrap().contains(fragment), "{error}");
        }
    }
    for body in [&b""[..], b"[]", b"null", b"{}{}", b"{\"text\": \"\xff\"}"] {
        collection.send_raw(Method::PUT, "/documents/1", body).expect_error(400, "invalid_request");
    }
    for (query, fragment) in
        [("if_version=-1", "if_version"), ("timeout_ms=soon", "soon"), ("if-version=1", "if-version")]
    {
        collection.put(&format!("/documents/1?{query}"), json!({})).expect_invalid(fragment);
    }
    collection.put("/documents/%FF", json!({})).expect_invalid("%FF");
    collection.put(&format!("/documents/{}", "a".repeat(2000)), json!({})).expect_error(413, "too_large");
    assert_eq!(collection.put("/documents/1", json!({})).expect_success()["version"], version + 1);
}

#[test]
fn bad_searches_name_the_field() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    for (search, fragment) in [
        (json!({}), "text"),
        (json!({"vector": [1]}), "`vector` has 1 dimensions"),
        (json!({"vector": [0, 0]}), "zero vector"),
        (json!({"text": "a", "top_k": 3}), "top_k"),
        (json!({"text": "a", "limit": -1}), "limit"),
        (json!({"text": "a", "consistency": "strong"}), "strong"),
        (json!({"text": "a", "filter": {"a": {"$like": "b"}}}), "$like"),
        (json!({"text": "a", "timeout_ms": 0}), "timeout_ms"),
    ] {
        collection.search(search).expect_invalid(fragment);
    }
    let deep_filter = (0..50).fold(json!({"a": 1}), |filter, _| json!({"$and": [filter]}));
    let many_terms: String = (0..100_000).map(|number| format!("t{number} ")).collect();
    for search in [
        json!({"text": "a", "filter": deep_filter}),
        json!({"text": "a", "limit": 1_000_000}),
        json!({"text": many_terms}),
    ] {
        collection.search(search).expect_error(413, "too_large");
    }
}

#[test]
fn tenant_that_is_not_utf8_is_refused() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1, "multi_tenant": true}))[0];
    collection.put("/documents/1?tenant=m%EF%BF%BDller", json!({})).expect_success();
    collection.put("/documents/1?tenant=m%FCller", json!({})).expect_invalid("tenant=m%FCller");
    collection.get("/documents/1?tenant=m%F6ller").expect_invalid("tenant=m%F6ller");
}

#[test]
fn forged_tokens_are_refused() {
    let cluster = TestCluster::get_shared();
    let [collection, other] =
        [(); 2].map(|()| cluster.create_collection(json!({"dimensions": 2, "shards": 1})).remove(0));
    let write = |collection: &Resource| collection.load(generate_tickets(1))[0].as_str().unwrap().to_owned();
    let text = write(&collection);
    let token: Token = text.parse().unwrap();
    let next_epoch = Token { index: token.index + (1 << raftsearch_model::EPOCH_SHIFT), ..token };
    let forgeries = ["", "garbage", &text[1..], &text.to_lowercase()].map(str::to_owned);
    for forgery in
        [write(&other), Token { shard: 1, ..token }.to_string(), next_epoch.to_string()].iter().chain(&forgeries)
    {
        collection.search(json!({"text": "a", "tokens": [forgery]})).expect_error(400, "invalid_token");
    }
    let future = Token { index: token.index + 1000, ..token }.to_string();
    for allow_partial in [false, true] {
        let search = json!({"text": "a", "tokens": [future], "timeout_ms": 500, "allow_partial": allow_partial});
        assert_eq!(collection.search(search).expect_error(504, "token_not_reached")["unreachable_shards"], json!([0]));
    }
}

#[test]
fn oversized_bodies_are_refused_however_they_are_sent() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    let head = format!("POST /v1/collections/{}/bulk HTTP/1.1\r\nHost: localhost\r\n", collection.get_name());
    let (with_length, chunked) = (
        format!("Content-Length: {}\r\n\r\n", 300 * MIB),
        format!("Transfer-Encoding: chunked\r\n\r\n{:x}\r\n", 300 * MIB),
    );
    // The first client waits after its headers. The others send the whole body before they read.
    for (framing, sent_mebibytes) in [(&with_length, 0), (&with_length, 300), (&chunked, 300)] {
        let mut stream = TcpStream::connect(cluster.get_http_address(1)).unwrap();
        write!(stream, "{head}{framing}").unwrap();
        (0..sent_mebibytes).for_each(|_| stream.write_all(&vec![b' '; MIB]).unwrap());
        let response = std::io::read_to_string(stream).unwrap();
        assert!(response.starts_with("HTTP/1.1 413") && response.contains("\"too_large\""), "{response}");
    }
}

#[test]
fn response_announces_the_close_only_if_the_body_is_unread() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    let (unsent, complete) = ("Content-Length: 2\r\n\r\n", "Content-Length: 2\r\n\r\n[]");
    for (method, path, framing, expects_close) in [
        ("PUT", "documents/1?tenant=", unsent, true),
        ("PUT", "documents/1?unknown=1", unsent, true),
        ("PUT", "unknown", unsent, true),
        ("DELETE", "documents/1", unsent, true),
        ("PUT", "documents/1", complete, false),
        ("PUT", "documents/1", "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n", false),
        ("GET", "unknown", "\r\n", false),
    ] {
        let mut stream = TcpStream::connect(cluster.get_http_address(1)).unwrap();
        let name = collection.get_name();
        write!(stream, "{method} /v1/collections/{name}/{path} HTTP/1.1\r\nHost: localhost\r\n{framing}").unwrap();
        let lines = BufReader::new(stream).lines().map(Result::unwrap);
        let headers: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        let has_close = headers.iter().any(|header| header == "connection: close");
        assert_eq!(has_close, expects_close, "{method} {path}: {headers:?}");
    }
}

#[test]
fn input_at_the_promised_sizes_is_accepted() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 4096, "shards": 2}))[0];
    let (text, vector) = ("refunds ".repeat(MIB / 8), vec![0.5; 4096]);
    let tokens =
        collection.load((0..16).map(|number| json!({"id": number.to_string(), "text": text, "vector": vector})));
    let tokens: Vec<&Value> = tokens.as_array().unwrap().iter().cycle().take(1024).collect();
    let terms: String = (1..1024).map(|number| format!("t{number} ")).chain(["refunds".to_owned()]).collect();
    let search = json!({"text": terms, "vector": vector, "tokens": tokens, "limit": 1000});
    let response = collection.search(search).expect_success();
    assert_eq!(get_ids(&response).len(), 16);
    assert!(response["hits"][0]["text"] == text && response["hits"][0]["keyword_score"].is_number());
    collection.delete("").expect_success();
}

#[test]
fn small_requests_cannot_demand_unbounded_memory() {
    let cluster = TestCluster::start(1);
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    collection.search(json!({"text": "a", "include_fields": vec!["text"; 1_000_000]})).expect_error(413, "too_large");
    collection.send_raw(Method::POST, "/bulk", "x\n".repeat(1_000_001)).expect_error(413, "too_large");
    let text = format!("large{}", ",".repeat(4 * MIB - 5));
    (0..33).for_each(|number| drop(collection.load([json!({"id": number.to_string(), "text": text})])));
    collection.search(json!({"text": "large", "limit": 33})).expect_error(413, "too_large");
    collection.post("/mget", json!({"ids": vec!["0"; 10_000], "timeout_ms": 60_000})).expect_error(413, "too_large");
    assert_eq!(collection.search_ids(json!({"text": "large", "limit": 1})), ["0"]);
}

#[test]
fn content_type_is_ignored() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    for content_type in ["application/json; charset=utf-8", "application/x-www-form-urlencoded", "text/plain"] {
        let request = collection.build_request(Method::PUT, "/documents/1").header("Content-Type", content_type);
        send(request.body("\u{feff}{\"text\": \"a\"}\r\n")).expect_success();
    }
}
