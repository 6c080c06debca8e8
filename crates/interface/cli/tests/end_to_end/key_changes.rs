//! Requests across the revocation, the replacement or the upgrade of their API key.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use raftsearch_model::Token;
use reqwest::Method;
use serde_json::json;

use crate::access::{SecureCluster, TICKETS};
use crate::harness::*;

fn revoke_key(cluster: &SecureCluster, secret: &str) {
    cluster.send_as_admin(Method::DELETE, &format!("/v1/keys/{}", secret.split('_').nth(1).unwrap()), "");
}

/// Sends the headers of a request, and returns once the node has accepted them and waits for the body.
fn open_request(cluster: &SecureCluster, secret: &str, target: &str, body: &str) -> TcpStream {
    let mut stream = TcpStream::connect(cluster.cluster.get_http_address(1)).unwrap();
    let headers = format!("Authorization: Bearer {secret}\r\nExpect: 100-continue\r\nContent-Length: {}", body.len());
    write!(stream, "{target} HTTP/1.1\r\nHost: localhost\r\n{headers}\r\n\r\n").unwrap();
    assert_eq!(read_status(&stream), "100");
    stream
}

fn read_status(stream: &TcpStream) -> String {
    BufReader::new(stream)
        .lines()
        .find_map(|line| Some(line.unwrap().strip_prefix("HTTP/1.1 ")?[..3].to_owned()))
        .unwrap()
}

#[test]
fn open_request_ends_with_the_revocation_of_its_key() {
    let cluster = SecureCluster::start_with_arguments(1, &["--allow-plain-http"]);
    let secret = cluster.create_key(json!({"actions": ["search", "write", "admin"]}));
    let path = format!("{TICKETS}/documents/1?tenant=acme");
    let write_document = || cluster.send_as_admin(Method::PUT, &path, json!({"text": "ticket"}));
    let token: Token = write_document()["token"].as_str().unwrap().parse().unwrap();
    let later_token = Token { index: token.index + 1, ..token }.to_string();
    let search = json!({"tenant": "acme", "text": "ticket", "tokens": [later_token], "timeout_ms": 60_000}).to_string();
    let waiting_streams = ["search", "scroll"].map(|route| {
        let mut stream = open_request(&cluster, &secret, &format!("POST {TICKETS}/{route}"), &search);
        stream.write_all(search.as_bytes()).unwrap();
        stream
    });
    let requests = [
        (format!("PUT {path}"), "{}"),
        (format!("POST {TICKETS}/bulk"), r#"{"tenant": "acme", "id": "2"}"#),
        ("POST /v1/keys".to_owned(), r#"{"actions": ["admin"]}"#),
    ];
    let requests = requests.map(|(target, body)| (open_request(&cluster, &secret, &target, body), body));
    revoke_key(&cluster, &secret);
    write_document();
    let statuses = requests.map(|(mut stream, body)| {
        stream.write_all(body.as_bytes()).unwrap();
        read_status(&stream)
    });
    assert_eq!([&statuses[..], &waiting_streams.each_ref().map(read_status)].concat(), ["401"; 5]);
}

#[test]
fn bulk_retry_applies_once_across_an_upgrade_and_a_renewed_key() {
    let Some(binary) = find_release_binary(2) else { return };
    let mut cluster = SecureCluster::start_binary(binary, 1, &[]);
    let write_line = |cluster: &SecureCluster, secret: &str, id: &str| {
        cluster
            .send(secret, Method::POST, &format!("{TICKETS}/bulk"), json!({"tenant": "acme", "id": id}))
            .expect_success()
    };
    let create_key = |cluster: &SecureCluster, tenants: &[&str]| {
        cluster.create_key(json!({"actions": ["write"], "tenants": tenants}))
    };
    let old_secret = create_key(&cluster, &["acme"]);
    let first_result = write_line(&cluster, &old_secret, "1");
    cluster.cluster.upgrade_all_nodes();
    assert_eq!(write_line(&cluster, &old_secret, "1"), first_result);
    let first_result = write_line(&cluster, &create_key(&cluster, &["acme"]), "2");
    assert_eq!(first_result["items"][0]["result"], "created");
    assert_eq!(write_line(&cluster, &create_key(&cluster, &["acme", "globex"]), "2"), first_result);
}

#[test]
fn upgrade_does_not_change_the_documents_of_a_key() {
    let values = [json!(null), json!("2024-01-15"), json!("2024-01-15T10:00:00Z"), json!("2024/01"), json!("soon")];
    let filters = [
        json!({"k": null}),
        json!({"k": {"$ne": null}}),
        json!({"k": "2024-01-15"}),
        json!({"k": {"$lte": "2024-01-15"}}),
        json!({"k": {"$lte": "2024-01"}}),
        json!({"k": {"$gt": "2024-01-01T00:00:00Z"}}),
    ];
    for version in [1, 2] {
        let Some(binary) = find_release_binary(version) else { continue };
        let mut cluster = SecureCluster::start_binary(binary, 1, &[]);
        let metadata = values.iter().map(|value| json!({"k": value})).chain([json!({})]);
        let lines =
            metadata.enumerate().map(|(id, it)| json!({"tenant": "acme", "id": id.to_string(), "metadata": it}));
        cluster.send_as_admin(Method::POST, &format!("{TICKETS}/bulk"), format_lines(lines));
        let secrets =
            filters.each_ref().map(|filter| cluster.create_key(json!({"actions": ["search"], "filter": filter})));
        let read_documents = |cluster: &SecureCluster| {
            let reads = [
                ("scroll", json!({"tenant": "acme"})),
                ("mget", json!({"tenant": "acme", "ids": ["0", "1", "2", "3", "4", "5"]})),
            ];
            reads.map(|(route, body)| {
                let path = format!("{TICKETS}/{route}");
                secrets.each_ref().map(|secret| {
                    wait_for_success(|| cluster.send(secret, Method::POST, &path, &body))["documents"].take()
                })
            })
        };
        let expected = read_documents(&cluster);
        cluster.cluster.upgrade_all_nodes();
        assert_eq!(read_documents(&cluster), expected, "version {version}");
        // It writes segments and a checkpoint of the metadata.
        cluster.send_as_admin(Method::POST, &format!("{TICKETS}/purge"), "");
        cluster.cluster.stop_all().unwrap();
        cluster.cluster.start_all().unwrap();
        assert_eq!(read_documents(&cluster), expected, "version {version}");
    }
}
