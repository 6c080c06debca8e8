//! Settings, logs, and the limits on connections and slow clients.

use std::io::{Read, Write, read_to_string};
use std::net::TcpStream;

use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;

fn open_connection(cluster: &TestCluster, first_bytes: &str) -> TcpStream {
    let mut stream = TcpStream::connect(cluster.get_http_address(1)).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all(first_bytes.as_bytes()).unwrap();
    stream
}

#[test]
fn flags_override_the_environment_which_overrides_the_file() {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    write!(file, "id = 9\nzone = \"file\"\nlog-format = \"json\"\nslow_search_ms = 0\n").unwrap();
    let cluster = TestCluster::start_with(1, |config| {
        config.node_arguments = vec![format!("--config={}", file.path().display())];
        config.environment =
            vec![("RAFTSEARCH_ZONE".into(), "environment".into()), ("RAFTSEARCH_ID".into(), "8".into())];
    });
    let node = &cluster.connect(1).get("/v1/cluster").expect_success()["nodes"][0];
    assert_eq!((&node["id"], &node["zone"]), (&json!(1), &json!("environment")));

    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1, "multi_tenant": true}))[0];
    let search = collection.build_request(Method::POST, "/search").body(r#"{"tenant": "acme", "text": "private"}"#);
    assert_eq!(send(search.header("X-Request-Id", "trace-7")).headers["x-request-id"], "trace-7");
    assert_ne!(collection.get("").headers["x-request-id"], collection.get("").headers["x-request-id"]);
    let log = wait_for("the log line", || Some(cluster.read_log_tail(1)).filter(|log| log.contains("slow search")));
    let entry: Value = log.lines().find(|line| line.contains("slow search")).expect(&log).parse().unwrap();
    assert_eq!((&entry["request_id"], &entry["tenant"]), (&json!("trace-7"), &json!("acme")));
    assert!(!log.contains("private"), "{log}");
}

#[test]
fn settings_file_is_checked_like_flags() {
    for (settings, fragment) in [
        ("id = 1\ndata-dir = \"unused\"\ninitial-cluster = [\"2=localhost:0\", \"3=localhost:0\"]", "no node 1"),
        ("id = 1\ndata-dir = \"unused\"\nmax-connections = 0", "--max-connections"),
        ("data-directory = \"unused\"", "`data-directory`"),
    ] {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, settings).unwrap();
        let error = run_command(&["node", "--config", file.path().to_str().unwrap()]).unwrap_err();
        assert!(error.contains(fragment), "{error}");
    }
}

#[test]
fn slow_clients_are_disconnected_and_idle_ones_are_not() {
    let cluster = TestCluster::start_with(1, |config| config.node_arguments = vec!["--client-timeout=2".into()]);
    let mut idle = open_connection(&cluster, "GET /health HTTP/1.1\r\n\r\n");
    let slow_headers = open_connection(&cluster, "GET /health HTTP/1.1\r\nHost: loc");
    let slow_body = open_connection(&cluster, "POST /v1/collections/c/search HTTP/1.1\r\nContent-Length: 9\r\n\r\n{");
    let mut slow_reader = open_connection(&cluster, "");
    slow_reader.set_write_timeout(Some(TIMEOUT)).unwrap();
    let error =
        std::iter::repeat_with(|| slow_reader.write_all(b"GET /console HTTP/1.1\r\n\r\n")).find_map(Result::err);
    assert_ne!(error.unwrap().kind(), std::io::ErrorKind::WouldBlock, "a client that never reads is still connected");

    assert_eq!(read_to_string(slow_headers).unwrap(), "");
    assert!(read_to_string(slow_body).unwrap().contains("the request body is incomplete after 1 bytes"));
    idle.write_all(b"GET /health HTTP/1.1\r\nConnection: close\r\n\r\n").unwrap();
    assert_eq!(read_to_string(idle).unwrap().matches("200 OK").count(), 2);
}

/// Starts a node with a limit of three connections, and opens three that it has answered once.
fn fill_connection_limit(request: &str) -> (TestCluster, [TcpStream; 3]) {
    let arguments = ["--max-connections=3", "--client-timeout=600"].map(Into::into);
    let cluster = TestCluster::start_with(1, |config| config.node_arguments = arguments.into());
    let open_served_connection = || {
        let (mut stream, mut status_line) = (open_connection(&cluster, request), [0; 12]);
        stream.read_exact(&mut status_line).unwrap();
        (!status_line.ends_with(b"429")).then_some(stream)
    };
    let connections = [(); 3].map(|()| wait_for("a free connection", open_served_connection));
    (cluster, connections)
}

#[test]
fn connections_past_the_limit_are_refused_with_retry_after_except_for_probes() {
    // The node answers with 100 Continue, and then waits for the body.
    let request = "PUT /v1/collections/c HTTP/1.1\r\nContent-Length: 9\r\nExpect: 100-continue\r\n\r\n";
    let (cluster, connections) = fill_connection_limit(request);
    let refusal = cluster.connect(1).get("/v1/collections");
    assert_eq!(refusal.headers["retry-after"], "1");
    refusal.expect_error(429, "overloaded");
    for path in ["/health", "/ready", "/metrics"] {
        assert_eq!(cluster.connect(1).get(path).status, 200, "{path}");
    }
    drop(connections);
    wait_for_success(|| cluster.connect(1).get("/v1/collections"));
}

#[test]
fn idle_connection_is_closed_for_a_new_one_at_the_limit() {
    let (cluster, [oldest, _second, _third]) = fill_connection_limit("GET /v1/collections HTTP/1.1\r\n\r\n");
    wait_for_success(|| cluster.connect(1).get("/v1/collections"));
    assert!(read_to_string(oldest).unwrap().ends_with(r#"{"collections":[]}"#));
}

#[cfg(target_os = "linux")]
#[test]
fn memory_holder_keeps_no_socket_and_ends_with_its_node() {
    use std::fs;

    let mut cluster = TestCluster::start(1);
    let node = cluster.get_process_id(1).unwrap();
    let read_status = |process: &str| fs::read_to_string(format!("/proc/{process}/status")).unwrap_or_default();
    let is_holder = |process: &String| {
        let status = read_status(process);
        status.starts_with("Name:\tmemory-holder\n") && status.contains(&format!("\nPPid:\t{node}\n"))
    };
    let holder = wait_for("the memory holder has closed its files", || {
        let mut processes =
            fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().into_string().ok());
        processes.find(is_holder).filter(|holder| fs::read_dir(format!("/proc/{holder}/fd")).unwrap().count() == 1)
    });
    cluster.kill_node(1).unwrap();
    // A zombie has no memory.
    wait_for("the memory holder exits", || (!read_status(&holder).contains("VmRSS")).then_some(()));
}
