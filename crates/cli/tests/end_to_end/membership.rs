//! Joining and draining nodes.

use serde_json::{Value, json};

use crate::harness::*;

fn count_ready_replicas(shards: &[Value], node: u64) -> usize {
    let replicas = shards.iter().flat_map(|shard| shard["replicas"].as_array().unwrap());
    replicas.filter(|replica| replica["node"] == node && replica["state"] == "ready").count()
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
