//! The subcommands of the binary.

use std::io::{BufRead, BufReader};
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};

use serde_json::{Value, json};

use crate::harness::*;

/// Kills its process if a test fails.
pub struct ChildGuard(pub Child);

impl ChildGuard {
    /// Sends SIGTERM and checks that the process exits with status 0.
    pub fn terminate(&mut self) {
        assert!(Command::new("kill").arg(self.0.id().to_string()).status().unwrap().success());
        assert!(self.0.wait().unwrap().success());
    }
}

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Returns the first of `count` consecutive free ports, outside the ranges of the launcher and of ephemeral ports.
pub fn find_free_ports(first_candidate: u16, count: u16) -> u16 {
    let is_free = |port| TcpListener::bind(("127.0.0.1", port)).is_ok();
    let start = first_candidate + (std::process::id() % 90) as u16 * 10;
    (start..10_000).find(|&first| (first..first + count).all(is_free)).unwrap()
}

#[test]
fn demo_succeeds() {
    let output = run_command(&["demo"]).unwrap();
    assert_eq!(output.matches("Refund not received two weeks").count(), 1, "{output}");
    assert!(output.contains("The hits and their scores are the same."), "{output}");
}

#[test]
fn local_cluster_stops_its_nodes() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(8000, 4);
    let mut command = Command::new(BINARY);
    command.args(["local-cluster", "--nodes", "2", "--data-dir"]).arg(directory.path());
    command.args(["--http-port", &port.to_string(), "--peer-port", &(port + 2).to_string()]);
    let mut child = ChildGuard(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(child.0.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("The cluster is ready")));
    Resource { url: format!("http://127.0.0.1:{}", port + 1) }.get("/ready").expect_success();
    child.terminate();
    assert!((port..port + 4).all(|port| TcpStream::connect(("127.0.0.1", port)).is_err()));
}

#[test]
fn node_without_its_peers_is_healthy_but_not_ready() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(9000, 2);
    let silent_peer = TcpListener::bind("127.0.0.1:0").unwrap();
    let [http_address, peer_address] = [port, port + 1].map(|port| format!("localhost:{port}"));
    let members = format!("1={peer_address},2={}", silent_peer.local_addr().unwrap());
    let mut command = Command::new(BINARY);
    command.args(["node", "--id", "1", "--http-addr", &http_address, "--peer-addr", &peer_address]);
    command.args(["--initial-cluster", &members, "--data-dir"]).arg(directory.path()).stderr(Stdio::null());
    let mut child = ChildGuard(command.spawn().unwrap());
    wait_for("the node to listen", || TcpStream::connect(&http_address).ok());
    let node = Resource { url: format!("http://{http_address}") };
    node.get("/health").expect_success();
    node.get("/ready").expect_error(503, "no_quorum");
    child.terminate();
}

#[test]
fn node_refuses_unsafe_or_inconsistent_arguments() {
    let directory = tempfile::tempdir().unwrap();
    for (arguments, fragment) in [
        ("--http-addr 0.0.0.0:0 --peer-addr 127.0.0.1:0 --initial-cluster 1=127.0.0.1:0", "--insecure"),
        ("--http-addr 127.0.0.1:0 --peer-addr [::]:0 --initial-cluster 1=127.0.0.1:0", "--insecure"),
        ("--initial-cluster 2=127.0.0.1:0", "no node 1"),
        ("--initial-cluster 1=127.0.0.1:0,1=127.0.0.1:0", "twice"),
        ("--initial-cluster 127.0.0.1:0", "ID=HOST:PORT"),
    ] {
        let mut command = vec!["node", "--id", "1", "--data-dir", directory.path().to_str().unwrap()];
        command.extend(arguments.split(' '));
        let error = run_command(&command).unwrap_err();
        assert!(error.contains(fragment), "{error}");
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn status_and_search_print_tables_and_json() {
    let cluster = TestCluster::start(1);
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 2}))[0];
    collection.load(generate_tickets(3));
    let (name, url) = (collection.get_name(), cluster.get_url(1));
    let run = |arguments: &[&str]| run_command(&[arguments, &["--url", &url]].concat());

    let status = run(&["status"]).unwrap();
    assert!(status.lines().any(|line| line.split_whitespace().eq([name, "3", "2", "0", "2", "0", "0"])), "{status}");
    let status: Value = serde_json::from_str(&run(&["status", "--json"]).unwrap()).unwrap();
    assert_eq!(status["collections"][0]["document_count"], 3);

    let table = run(&["search", name, "ticket", "--limit", "2"]).unwrap();
    assert!(table.contains("001") && !table.contains("002 ") && table.contains("2 hits"), "{table}");
    let response = run(&["search", name, "--vector", "[0, 1]", "--request", r#"{"exact": true}"#, "--json"]).unwrap();
    assert_eq!(get_ids(&serde_json::from_str(&response).unwrap()), ["002", "001", "000"]);
    assert!(run(&["search", "missing", "ticket"]).unwrap_err().contains("collection_not_found"));
}
