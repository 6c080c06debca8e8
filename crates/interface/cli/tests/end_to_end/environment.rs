//! Failing log output, file modes, readiness and the container image.

use std::fs::{self, File, Permissions};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde_json::json;
use walkdir::WalkDir;

use crate::commands::{ChildGuard, find_free_ports};
use crate::harness::*;

#[test]
fn failing_log_output_drops_lines_and_stops_nothing() {
    let (_stalled_reader, stalled_pipe) = std::io::pipe().unwrap();
    let mut outputs = vec![Stdio::from(stalled_pipe), std::io::pipe().unwrap().1.into()];
    if cfg!(target_os = "linux") {
        outputs.push(File::options().write(true).open("/dev/full").unwrap().into());
    }
    for output in outputs {
        let (directory, port) = (tempfile::tempdir().unwrap(), find_free_ports(6000, 2));
        let [http_address, peer_address] = [port, port + 1].map(|port| format!("127.0.0.1:{port}"));
        let mut command = Command::new(BINARY);
        command.args(["node", "--id=1", "--cores=2", "--http-addr", &http_address, "--peer-addr", &peer_address]);
        command.arg(format!("--initial-cluster=1={peer_address}")).arg("--data-dir").arg(directory.path());
        let mut child =
            ChildGuard(command.env("RUST_LOG", "info,raftsearch_server=debug").stderr(output).spawn().unwrap());
        wait_for("the node to listen", || TcpStream::connect(&http_address).ok());
        let node = Resource { url: format!("http://{http_address}") };
        wait_for_success(|| node.get("/ready"));
        wait_for("a dropped log line", || {
            (0..200).for_each(|_| drop(node.get(&format!("/{}", "x".repeat(2000)))));
            let metrics = node.get("/metrics").expect_success();
            let mut lines = metrics.as_str().unwrap().lines();
            (lines.find_map(|line| line.strip_prefix("raftsearch_log_dropped_lines_total ")).unwrap() != "0")
                .then_some(())
        });
        let collection = node.join("/v1/collections/tickets");
        collection.put("", json!({"dimensions": 2, "shards": 1})).expect_success();
        let tokens = collection.load(generate_tickets(1));
        assert_eq!(collection.search_ids(json!({"text": "ticket", "tokens": tokens})), ["000"]);
        child.terminate();
    }
}

fn list_modes(directory: &Path) -> Vec<(PathBuf, u32)> {
    let entries = WalkDir::new(directory).into_iter().map(Result::unwrap);
    entries.map(|entry| (entry.path().to_owned(), entry.metadata().unwrap().permissions().mode())).collect()
}

#[test]
fn new_and_existing_data_directories_are_private() {
    let mut cluster = TestCluster::start(1);
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    collection.load(generate_tickets(3000));
    cluster.stop_node(1).unwrap();
    let directory = cluster.get_data_directory(1);
    let list_public_paths = || -> Vec<_> {
        list_modes(&directory).into_iter().filter(|(_, mode)| mode & 0o077 != 0).map(|(path, _)| path).collect()
    };
    assert_eq!(list_public_paths(), [] as [PathBuf; 0]);

    let foreign_file = directory.join("notes.txt");
    fs::write(&foreign_file, "").unwrap();
    for (path, mode) in list_modes(&directory) {
        fs::set_permissions(path, Permissions::from_mode(mode | 0o044)).unwrap();
    }
    cluster.start_all().unwrap();
    cluster.stop_node(1).unwrap();
    assert_eq!(list_public_paths(), [foreign_file]);
}

#[test]
fn image_has_certificate_authorities_and_listens_on_ipv6() {
    let final_stage = include_str!("../../../../../deploy/Dockerfile").rsplit("\nFROM ").next().unwrap();
    assert!(final_stage.lines().any(|line| line.starts_with("RUN") && line.contains(" ca-certificates ")));
    let addresses = final_stage.split_whitespace().filter_map(|word| Some(word.split_once("_ADDR=")?.1));
    assert_eq!(Vec::from_iter(addresses), ["[::]:7701", "[::]:7801"]);
}
