//! Joining and draining nodes.

use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;

use serde_json::{Value, json};

use crate::commands::{ChildGuard, find_free_ports};
use crate::harness::*;

fn count_ready_replicas(shards: &[Value], node: u64) -> usize {
    let replicas = shards.iter().flat_map(|shard| shard["replicas"].as_array().unwrap());
    replicas.filter(|replica| replica["node"] == node && replica["state"] == "ready").count()
}

/// Forwards each connection of `listener` to `target`, and reports it on the returned channel.
fn start_proxy(listener: TcpListener, target: SocketAddr) -> mpsc::Receiver<()> {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(target) else { continue };
            for (mut source, mut sink) in [(client.try_clone().unwrap(), server.try_clone().unwrap()), (server, client)]
            {
                thread::spawn(move || std::io::copy(&mut source, &mut sink).and(sink.shutdown(Shutdown::Both)));
            }
            let _ = sender.send(());
        }
    });
    receiver
}

#[test]
fn peers_dial_the_advertised_address() {
    let cluster = TestCluster::start(2);
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(5000, 2);
    let [http_address, peer_address] = [port, port + 1].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut command = Command::new(BINARY);
    command.args(["node", "--id=3", &format!("--http-addr={http_address}"), &format!("--peer-addr={peer_address}")]);
    command.arg(format!("--advertise-addr=localhost:{}", listener.local_addr().unwrap().port()));
    command.arg(format!("--join={}", cluster.get_peer_address(1))).arg("--data-dir").arg(directory.path());
    let proxied_connections = start_proxy(listener, peer_address);
    let mut child = ChildGuard(command.stderr(Stdio::null()).spawn().unwrap());

    wait_for("the node to listen", || TcpStream::connect(http_address).ok());
    wait_for_success(|| Resource { url: format!("http://{http_address}") }.get("/ready"));
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 2}))[0];
    collection.load(generate_tickets(10));
    collection.wait_until_converged(3);
    proxied_connections.try_recv().expect("a founder has dialed the proxy");
    child.terminate();
}

#[test]
fn joined_node_receives_replicas_and_drained_node_exits() {
    let mut cluster = TestCluster::start(3);
    let collections = cluster.create_collection(json!({"dimensions": 2, "shards": 4}));
    let tokens = collections[0].load(generate_tickets(100));

    let id = cluster.add_node().unwrap();
    cluster.wait_until_ready(id).unwrap();
    let collection = cluster.open_collection(id, collections[0].get_name());
    let search = json!({"text": "ticket", "limit": 200, "tokens": tokens});
    assert_eq!(collection.search_ids(search.clone()).len(), 100);
    wait_for("the new node to hold a replica", || {
        (count_ready_replicas(&collection.get_shards(), id) > 0).then_some(())
    });

    cluster.connect(2).delete("/v1/cluster/nodes/1").expect_success();
    cluster.wait_until_exited(1).unwrap();
    wait_for("the drained node to leave the cluster", || {
        let nodes = cluster.connect(id).get("/v1/cluster").expect_success()["nodes"].take();
        nodes.as_array()?.iter().map(|node| &node["id"]).eq(&[json!(2), json!(3), json!(4)]).then_some(())
    });
    assert_eq!(count_ready_replicas(&collection.wait_until_converged(3), id), 4);
    assert_eq!(collection.search_ids(search).len(), 100);
}
