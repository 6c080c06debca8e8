//! Requests across the revocation, the replacement or the upgrade of their API key.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use raftsearch_model::Token;
use reqwest::Method;
use serde_json::json;

use crate::access::{SecureCluster, TICKETS};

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
