//! The cluster's health, and whether a node can stop.

use serde_json::{Value, json};

use crate::harness::*;

fn list_codes(body: &Value) -> Vec<&str> {
    let mut codes: Vec<_> =
        body["reasons"].as_array().unwrap().iter().map(|reason| reason["code"].as_str().unwrap()).collect();
    codes.dedup();
    codes
}

fn wait_for_health(node: &Resource, status: &str, codes: &[&str]) -> Value {
    wait_for(&format!("the status {status} with the reasons {codes:?}"), || {
        Some(node.get("/v1/cluster/health").body).filter(|body| body["status"] == status && list_codes(body) == codes)
    })
}

fn get_safety(node: &Resource, id: u64) -> Value {
    node.get(&format!("/v1/cluster/nodes/{id}/safe_to_stop")).expect_success()
}

#[test]
fn health_follows_the_loss_and_return_of_nodes() {
    let mut cluster = TestCluster::start(3);
    cluster.create_collection(json!({"dimensions": 2, "shards": 3}));
    let node = cluster.connect(1);
    wait_for_health(&node, "green", &[]);
    node.get("/v1/cluster/nodes/9/safe_to_stop").expect_error(404, "not_found");

    cluster.kill_node(3).unwrap();
    let health = wait_for_health(&node, "yellow", &["reduced_redundancy", "node_down"]);
    assert!(health.to_string().contains("the nodes [3] do not answer"), "{health}");
    assert_eq!(get_safety(&node, 2)["safe_to_stop"], false);
    wait_for("node 3 to be dispensable", || (get_safety(&node, 3)["safe_to_stop"] == true).then_some(()));

    cluster.kill_node(2).unwrap();
    wait_for_health(&node, "red", &["no_leader", "node_down"]);
    assert_eq!(list_codes(&get_safety(&node, 1)), ["no_leader"]);
    cluster.start_all().unwrap();
    wait_for_health(&node, "green", &[]);
}

#[test]
fn replacing_every_disk_as_soon_as_it_is_safe_loses_nothing() {
    let mut cluster = TestCluster::start(3);
    let collections = cluster.create_collection(json!({"dimensions": 2, "shards": 6}));
    collections[0].load(generate_tickets(50));
    for id in [1, 2, 3] {
        let node = cluster.connect(id);
        wait_for("the node to be safe to stop", || (get_safety(&node, id)["safe_to_stop"] == true).then_some(()));
        cluster.kill_node(id).unwrap();
        cluster.wipe_node(id).unwrap();
        cluster.start_node(id).unwrap();
    }
    wait_for_health(&cluster.connect(1), "green", &[]);
    assert_eq!(crate::faults::count_tickets(&collections[2]), 50);
}

#[test]
fn only_replica_of_a_shard_is_never_safe_to_stop() {
    let cluster = TestCluster::start(3);
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1, "replicas": 1}))[0];
    let (node, holder) = (cluster.connect(1), collection.get_shards()[0]["leader"].as_u64().unwrap());
    wait_for("only the holder to be needed", || {
        let is_expected =
            |id| list_codes(&get_safety(&node, id)) == if id == holder { &["needed_for_majority"][..] } else { &[] };
        (1..=3).all(is_expected).then_some(())
    });
}

#[test]
fn each_problem_has_a_gauge_and_an_alert() {
    let cluster = TestCluster::get_shared();
    let alerts = include_str!("../../../../../deploy/alerts.yaml");
    for name in [
        "disk_full",
        "raft_stalled_replicas",
        "raft_failing_checkpoints",
        "wal_growing",
        "raft_unrepaired_replicas",
        "disputed_replicas",
        "unready_replicas",
        "incomplete_shards",
        "relayed_peers",
        "blocked_snapshots",
        "unfinished_drops",
        "unfinished_recovery",
        "unfinished_restores",
        "upgrade_required",
    ] {
        assert!(alerts.contains(&format!("expr: raftsearch_{name} > 0\n")), "{name} has no alert");
        wait_for(&format!("the gauge {name} to be 0"), || {
            let metrics = cluster.connect(1).get("/metrics").expect_success();
            metrics.as_str().unwrap().contains(&format!("\nraftsearch_{name} 0\n")).then_some(())
        });
    }
}
