//! The memory budget, and requests whose cost once far exceeded their size.
#![cfg(target_os = "linux")]

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use clap::Parser;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;

fn start_node(arguments: &[&str]) -> TestCluster {
    let arguments = arguments.iter().chain(&["--cores=2"]).map(ToString::to_string).collect();
    TestCluster::start_with(1, |config| config.node_arguments = arguments)
}

fn restart_node(cluster: &mut TestCluster) {
    cluster.kill_node(1).unwrap();
    cluster.start_all().unwrap();
}

#[track_caller]
fn assert_peak_memory(cluster: &TestCluster, max_mib: u64) {
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.get_process_id(1).unwrap())).unwrap();
    let peak_kib: u64 = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse().unwrap();
    assert!(peak_kib >> 10 <= max_mib, "the node has used {} MiB", peak_kib >> 10);
}

fn read_metric(cluster: &TestCluster, name: &str) -> f64 {
    let metrics = cluster.connect(1).get("/metrics").expect_success();
    metrics.as_str().unwrap().lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap_or(0.0)
}

#[test]
fn small_lines_with_large_targets_are_applied_and_replayed_in_little_memory() {
    let mut cluster = start_node(&["--memory-limit=512MiB"]);
    let collection = &cluster.create_collection(json!({"dimensions": 3072, "shards": 1}))[0];
    let many_keys = Value::from_iter((0..80_000).map(|key| (format!("k{key}"), 1)));
    collection.load([
        json!({"id": "long", "metadata": {"notes": "x".repeat(1_000_000)}}),
        json!({"id": "wide", "metadata": many_keys}),
    ]);
    collection.load((0..10_000).map(|views| json!({"op": "patch", "id": "long", "metadata": {"views": views}})));
    collection.load((0..10_000).map(|number| json!({"op": "patch", "id": "wide", "text": format!("a{number}")})));
    assert_peak_memory(&cluster, 256);
    restart_node(&mut cluster);
    assert_eq!(wait_for_success(|| collection.get("/documents/long"))["metadata"]["views"], 9999);
    let document = collection.get("/documents/wide").expect_success();
    assert!(document["text"] == "a9999" && document["metadata"] == many_keys);
    assert_peak_memory(&cluster, 256);
}

#[test]
fn patches_of_many_large_documents_span_entries_and_apply_once() {
    let cluster = start_node(&[]);
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    collection.load((0..20).map(|id| json!({"id": id, "metadata": {"notes": "x".repeat(1_000_000)}})));
    let patches = format_lines((0..20).map(|id| json!({"op": "patch", "id": id, "metadata": {"status": "closed"}})));
    let path = format!("/bulk?timeout_ms={}", TIMEOUT.as_millis());
    let response = collection.send_with_key(Method::POST, &path, "key", &patches).expect_success();
    let mut versions: Vec<_> =
        response["items"].as_array().unwrap().iter().map(|item| item["version"].as_u64().unwrap()).collect();
    versions.dedup();
    assert!(versions.len() == 3 && versions.is_sorted(), "{versions:?}");
    assert_eq!(collection.send_with_key(Method::POST, &path, "key", &patches).expect_success(), response);
    assert_eq!(collection.post("/count", json!({"filter": {"status": "closed"}})).expect_success()["count"], 20);
}

#[test]
fn an_entry_patches_a_bounded_number_of_documents() {
    let (cluster, document_count) = (start_node(&[]), 2049);
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    collection.load((0..document_count).map(|id| json!({"id": id})));
    let patches = format_lines((0..document_count).map(|id| json!({"op": "patch", "id": id, "text": "edit"})));
    let path = format!("/bulk?timeout_ms={}", TIMEOUT.as_millis());
    let response = collection.send_with_key(Method::POST, &path, "key", &patches).expect_success();
    assert_eq!(response["errors"], false);
    assert_ne!(response["items"][0]["version"], response["items"][document_count - 1]["version"]);
    assert_eq!(collection.send_with_key(Method::POST, &path, "key", &patches).expect_success(), response);
}

#[test]
fn the_vocabulary_of_a_prefix_search_counts_toward_the_memtables() {
    let cluster = start_node(&[]);
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    collection
        .load([json!({"id": 1, "text": Vec::from_iter((0..50_000).map(|number| format!("w{number}"))).join(" ")})]);
    let read_bytes = || read_metric(&cluster, r#"raftsearch_memory_reserved_bytes{use="memtables"}"#);
    let earlier_bytes = read_bytes();
    wait_for_success(|| collection.post("/search", json!({"text": "w4999", "prefix": true})));
    assert!(read_bytes() > earlier_bytes + 1e6);
}

#[test]
fn collections_are_refused_past_their_share_of_memory() {
    let mut cluster = start_node(&["--memory-limit=256MiB"]);
    let create_collection = |number: &usize| {
        let collection = cluster.open_collection(1, &format!("c{number}"));
        let reply = collection.put("", json!({"dimensions": 64, "shards": 12}));
        if reply.status == 200 {
            collection.load((0..30).map(|id| json!({"id": id, "text": "hello", "vector": vec![1; 64]})));
        }
        reply
    };
    let count = (0..100).take_while(|number| create_collection(number).status == 200).count();
    let error = create_collection(&count).expect_error(413, "too_large");
    assert!(count >= 30 && error["message"].as_str().unwrap().contains("--memory-limit"), "{count}: {error}");
    cluster.open_collection(1, "c0").delete("").expect_success();
    create_collection(&count).expect_success();
    assert_peak_memory(&cluster, 256);
    restart_node(&mut cluster);
    assert_eq!(wait_for_success(|| cluster.open_collection(1, "c1").post("/count", json!({})))["count"], 30);
}

#[test]
fn memtables_are_sealed_when_they_fill_their_share_of_memory() {
    let cluster = start_node(&["--memory-limit=256MiB"]);
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 12}))[0];
    let document = json!({"text": format!("log{}", " ".repeat(1 << 20))});
    for id in 0..60 {
        wait_for_success(|| collection.put(&format!("/documents/{id}"), document.clone()));
    }
    let [used, share] =
        ["reserved", "share"].map(|kind| format!("raftsearch_memory_{kind}_bytes{{use=\"memtables\"}}"));
    assert_eq!(read_metric(&cluster, &share), f64::from(32 << 20));
    wait_for("the memtables to fit", || (read_metric(&cluster, &used) < read_metric(&cluster, &share)).then_some(()));
    assert!(read_metric(&cluster, "raftsearch_memory_reclaims_total") > 0.0);
    assert_eq!(collection.post("/count", json!({"text": "log"})).expect_success()["count"], 60);
}

#[test]
fn requests_at_the_limits_stay_within_their_memory_and_work() {
    let arguments = ["extremes", "--binary", BINARY, "--nodes=1", "--rounds=3", "--steps=15", "--body-mib=1"];
    let report = raftsearch_extremes::run(&raftsearch_extremes::Options::parse_from(arguments)).unwrap();
    let successful_kinds = report.response_counts.values().filter(|counts| counts.contains_key(&200));
    assert!(successful_kinds.count() >= 10, "{report:?}");
}

#[test]
fn stalled_connections_stay_within_their_share_of_memory() {
    let cluster = start_node(&["--memory-limit=256MiB", "--client-timeout=600"]);
    let node = cluster.connect(1);
    let used = "raftsearch_memory_reserved_bytes{use=\"connections\"}";
    let stalled_body = format!("POST /v1/collections/c/search HTTP/1.1\r\nContent-Length: 65536\r\n\r\n{:65000}", "");
    let stalled_headers = format!("GET /health HTTP/1.1\r\nCookie: {}", "x".repeat(120_000));
    // The node reads or refuses each request. Unaccounted, they would take 250 MiB.
    let send_request = |request: &String| {
        let mut stream = TcpStream::connect(cluster.get_http_address(1)).unwrap();
        stream.write_all(request.as_bytes()).ok();
        stream
    };
    let streams: Vec<_> = [stalled_body, stalled_headers].iter().cycle().take(900).map(send_request).collect();
    let is_refused = |mut stream: &TcpStream| {
        stream.set_nonblocking(true).unwrap();
        !stream.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    };
    let mut open_streams: Vec<_> = streams.iter().collect();
    wait_for("all but 8 MiB of the connections to be refused", || {
        open_streams.retain(|stream| !is_refused(stream));
        (open_streams.len() <= 8 * 1024 / 128).then_some(())
    });
    assert_peak_memory(&cluster, 160);
    drop(streams);
    wait_for_success(|| node.get("/health"));
    wait_for("the memory to be released", || (read_metric(&cluster, used) < 1e6).then_some(()));
}

/// Starts a node whose allocations fail beyond `limit_mib`, from which it also derives its budget.
fn start_capped_node(limit_mib: u64) -> (TestCluster, tempfile::TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let script = format!("ulimit -d {}\nexec '{BINARY}' \"$@\"", limit_mib << 10);
    let binary = write_shell_script(&directory.path().join("raftsearch"), &script);
    let cluster = TestCluster::start_with(1, |config| {
        (config.binary, config.node_arguments) = (binary, vec!["--cores=2".into()]);
    });
    (cluster, directory)
}

/// At 160 bytes for each of these 8 million distinct terms, one merge of them all would exceed the cap.
#[test]
fn hex_dumps_are_merged_under_a_memory_cap() {
    let (mut cluster, _directory) = start_capped_node(1024);
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    let format_word = |number: u32| format!("{:08x} ", number.wrapping_mul(0x9e37_79b9));
    for id in 0..80 {
        let document = json!({"text": (id * 100_000..(id + 1) * 100_000).map(format_word).collect::<String>()});
        wait_for_success(|| collection.put(&format!("/documents/{id}?timeout_ms=60000"), document.clone()));
    }
    collection.delete("/documents/0").expect_success();
    collection.send_raw(Method::POST, &format!("/purge?timeout_ms={}", TIMEOUT.as_millis()), "").expect_success();
    restart_node(&mut cluster);
    let search = json!({"text": format_word(7) + &format_word(4_200_007)});
    assert_eq!(get_ids(&wait_for_success(|| collection.search(search.clone()))), ["42"]);
}
