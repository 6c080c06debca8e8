//! The time, the threads and the memory that searches and exports can take from a node.

use std::io::Write;
use std::net::TcpStream;

use serde_json::{Value, json};

use crate::harness::{Resource, TestCluster, wait_for};

const HOUR_MS: u64 = 3_600_000;

fn start_cluster(node_count: usize, extra_arguments: &[&str]) -> TestCluster {
    let arguments = ["--cores=2"].iter().chain(extra_arguments).map(ToString::to_string).collect();
    TestCluster::start_with(node_count, |config| config.node_arguments = arguments)
}

/// Returns the sum over all nodes of the metric `raftsearch_{series}`.
fn sum_metric(cluster: &TestCluster, series: &str) -> f64 {
    let prefix = format!("raftsearch_{series} ");
    let read_value = |id| {
        let metrics = cluster.connect(id).get("/metrics").expect_success();
        metrics.as_str()?.lines().find_map(|line| line.strip_prefix(&prefix)?.parse::<f64>().ok())
    };
    cluster.list_nodes().into_iter().filter_map(read_value).sum()
}

fn wait_for_interruptions(cluster: &TestCluster, cause: &str, count: u32) {
    let series = format!("search_interruptions_total{{cause=\"{cause}\"}}");
    wait_for(&format!("{count} of {series}"), || (sum_metric(cluster, &series) >= count.into()).then_some(()));
}

/// Writes a document of the tenant `acme`, and returns a phrase search that takes minutes.
fn prepare_costly_phrase(collection: &Resource) -> Value {
    collection.load([json!({"id": "log", "tenant": "acme", "text": format!("error 1 {}", "0 ".repeat(1_000_000))})]);
    json!({"tenant": "acme", "syntax": "simple", "text": format!("\"{}error\"", "0 ".repeat(4000))})
}

/// Writes documents of the tenant `acme`, and returns a search whose filter compares 2 billion values.
fn prepare_costly_filter(collection: &Resource) -> Value {
    let numbers: Vec<_> = (0..20_000).collect();
    collection.load((0..200).map(|id| json!({"id": id.to_string(), "tenant": "acme", "metadata": {"v": numbers}})));
    let create_condition = |bound: i32| json!({"$and": [{"v": {"$gte": bound}}, {"v": {"$lt": -bound}}]});
    json!({"tenant": "acme", "filter": {"$or": Vec::from_iter((1..=500).map(create_condition))}})
}

fn set_timeout(search: &Value, timeout_ms: u64) -> Value {
    let mut search = search.clone();
    search["timeout_ms"] = json!(timeout_ms);
    search
}

/// Sends `search` with a timeout of an hour, and returns its connection.
fn start_search(collection: &Resource, search: &Value) -> TcpStream {
    let (address, path) = collection.url.trim_start_matches("http://").split_once('/').unwrap();
    let (mut stream, body) = (TcpStream::connect(address).unwrap(), set_timeout(search, HOUR_MS).to_string());
    write!(stream, "POST /{path}/search HTTP/1.1\r\nHost: {address}\r\nContent-Length: {}\r\n\r\n{body}", body.len())
        .unwrap();
    stream
}

#[test]
fn costly_requests_stop_at_their_deadlines() {
    let cluster = start_cluster(1, &[]);
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 2, "multi_tenant": true}))[0];
    let mut request_count = 0;
    let mut expect_interruption = |route, search: &Value| {
        let error = collection.post(route, set_timeout(search, 500)).expect_error(503, "shards_unreachable");
        assert!(route == "/delete_by_query" || error["reason"] == "search_timeout", "{route}: {error}");
        request_count += 1;
        wait_for_interruptions(&cluster, "deadline", request_count);
    };
    let [phrase, filter] = [prepare_costly_phrase(collection), prepare_costly_filter(collection)];
    expect_interruption("/search", &phrase);
    expect_interruption("/count", &filter);
    expect_interruption("/scroll", &phrase);
    expect_interruption("/delete_by_query", &filter);
}

#[test]
fn costly_searches_block_no_other_tenant_and_stop_when_their_clients_disconnect() {
    // The only shard is local to one node and remote to the other.
    let cluster = start_cluster(2, &[]);
    let nodes = cluster.create_collection(json!({"dimensions": 2, "shards": 1, "replicas": 1, "multi_tenant": true}));
    let search = prepare_costly_phrase(&nodes[0]);
    for (collection, search_count) in nodes.iter().zip([3, 6]) {
        // One tenant gets a thread per core, and one of the reserve.
        let connections = [0; 3].map(|_| start_search(collection, &search));
        wait_for_interruptions(&cluster, "time_slice", search_count);
        wait_for("three running searches", || (sum_metric(&cluster, "search_pins") == 3.0).then_some(()));
        for (id, node) in (1..).zip(&nodes) {
            cluster.connect(id).get("/health").expect_success();
            node.put("/documents/1?tenant=other", json!({"text": "refund"})).expect_success();
            // A prefix search runs on the same threads as the costly ones.
            for search in [
                json!({"tenant": "other", "text": "refund"}),
                json!({"tenant": "other", "text": "ref", "prefix": true}),
            ] {
                assert_eq!(node.search_ids(set_timeout(&search, 5000)), ["1"]);
            }
        }
        drop(connections);
        wait_for_interruptions(&cluster, "cancellation", search_count);
        wait_for("the release of all views", || (sum_metric(&cluster, "search_pins") == 0.0).then_some(()));
    }
}

#[test]
fn finished_searches_release_their_views_before_their_deadlines() {
    let cluster = start_cluster(3, &[]);
    let nodes = cluster.create_collection(json!({"dimensions": 2, "shards": 6, "replicas": 1}));
    for round in 0..100 {
        nodes[0].load((0..12).map(|id| json!({"id": id.to_string(), "text": format!("ticket {round}")})));
        assert_eq!(nodes[round % 3].search_ids(json!({"text": "ticket", "timeout_ms": HOUR_MS})).len(), 10);
    }
    // The gauge is updated once a second.
    std::thread::sleep(std::time::Duration::from_secs(2));
    wait_for("the release of all views", || (sum_metric(&cluster, "search_pins") == 0.0).then_some(()));
    nodes[0].send_raw(reqwest::Method::POST, "/purge?timeout_ms=60000", "").expect_success();
}

/// Writes 3,000 documents with about 4 MB of text that depends on `round`.
fn load_pages(collection: &Resource, round: usize) {
    collection
        .load((0..3000).map(|id| json!({"id": id.to_string(), "text": format!("page {id} {round} ").repeat(120)})));
}

/// Reads the first page of an export, and returns the path of the second.
fn start_export(collection: &Resource) -> String {
    format!("/shards/0/export?cursor={}", collection.get("/shards/0/export").expect_success()["next"].as_str().unwrap())
}

#[test]
fn an_abandoned_export_delays_no_purge() {
    let cluster = start_cluster(1, &[]);
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    (0..4).for_each(|round| load_pages(collection, round));
    // The compaction of an idle shard leaves a segment that no checkpoint has named.
    std::thread::sleep(std::time::Duration::from_secs(3));
    start_export(collection);
    collection.delete("/documents/1").expect_success();
    collection.send_raw(reqwest::Method::POST, "/purge?timeout_ms=60000", "").expect_success();
}

#[test]
fn exports_that_retain_too_many_replaced_memtables_are_ended() {
    let cluster = start_cluster(1, &["--memory-limit=512MiB"]);
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    let start_round = |round: usize| {
        collection.load(
            (0..8).map(|id| json!({"id": id.to_string(), "metadata": {"note": round.to_string().repeat(900_000)}})),
        );
        let second_page = start_export(collection);
        collection.delete("/documents/0").expect_success();
        collection.send_raw(reqwest::Method::POST, "/purge?timeout_ms=60000", "").expect_success();
        second_page
    };
    let second_pages: Vec<_> = (0..8).map(start_round).collect();
    wait_for("an export to end", || second_pages.iter().find(|path| collection.get(path).status == 404));
    assert!(second_pages.iter().any(|path| collection.get(path).status == 200));
}

#[test]
fn a_search_beyond_the_memory_budget_is_refused() {
    let cluster = start_cluster(1, &["--memory-limit=512MiB"]);
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    collection.load((0..10_000).map(|id| json!({"id": id.to_string(), "text": "0"})));
    // Each of 10,000 candidates has 4,000 term frequencies of 4 bytes.
    let text: String = (0..4000).map(|word| format!("{word} x ")).collect();
    let error = collection.search(json!({"text": text, "limit": 10_000})).expect_error(413, "too_large");
    assert!(error["message"].as_str().unwrap().contains("--memory-limit"), "{error}");
    assert_eq!(collection.search_ids(json!({"text": text, "limit": 100})).len(), 100);
}
