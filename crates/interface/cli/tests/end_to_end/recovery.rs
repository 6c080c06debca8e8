//! Forced recovery after the permanent loss of a majority.

use serde_json::json;

use crate::harness::*;

#[test]
fn forced_recovery_keeps_the_surviving_replicas_and_invalidates_old_tokens() {
    let mut cluster = TestCluster::start(3);
    let replicated = cluster.create_collection(json!({"dimensions": 2, "shards": 4}));
    let unreplicated = cluster.create_collection(json!({"dimensions": 2, "shards": 3, "replicas": 1}));
    let old_tokens = replicated[0].load(generate_tickets(100));
    unreplicated[0].load(generate_tickets(100));
    replicated[0].wait_until_converged(3);
    let (node, url) = (cluster.connect(1), cluster.connect(1).url);
    let recover = |arguments: &[&str]| run_command(&[&["recover", "--url", &url], arguments].concat());
    assert!(recover(&["--accept-data-loss"]).unwrap().contains("No group needs"));

    for id in [2, 3] {
        cluster.kill_node(id).unwrap();
        cluster.wipe_node(id).unwrap();
    }
    let request = |body| node.post("/v1/cluster/recovery", body);
    request(json!({"lost_nodes": [2], "accept_data_loss": true})).expect_invalid("[3]");
    request(json!({"lost_nodes": [2, 3, 9]})).expect_invalid("9");
    let plan = request(json!({"lost_nodes": [2, 3]})).expect_success();
    let count_groups =
        |cause| plan["groups"].as_array().unwrap().iter().filter(|group| group["cause"] == cause).count();
    assert_eq!((count_groups("majority_lost"), count_groups("all_replicas_lost")), (5, 2));
    assert_eq!(plan["executed"], false);
    assert_ne!(replicated[0].put("/documents/refused", json!({"text": "other"})).status, 200);

    let output = recover(&["--lost-nodes", "2,3", "--accept-data-loss"]).unwrap();
    assert!(output.contains("(metadata)") && output.contains("all documents"), "{output}");
    let written = wait_for_success(|| replicated[0].put("/documents/new", json!({"text": "ticket"})));
    assert!(written["version"].as_u64().unwrap() > 1 << raftsearch_model::EPOCH_SHIFT);
    let search = json!({"text": "ticket", "limit": 200, "tokens": [written["token"]]});
    assert_eq!(get_ids(&wait_for_success(|| replicated[0].search(search.clone()))).len(), 101);
    replicated[0].search(json!({"text": "ticket", "tokens": old_tokens})).expect_error(400, "invalid_token");
    let remaining = wait_for_success(|| unreplicated[0].search(json!({"text": "ticket", "limit": 200})));
    assert!((1..100).contains(&get_ids(&remaining).len()));

    cluster.start_all().unwrap();
    replicated[0].wait_until_converged(3);
    assert_eq!(replicated[2].search_ids(search).len(), 101);
    cluster.create_collection(json!({"dimensions": 2}));
}

#[test]
fn old_copy_beside_an_empty_disk_serves_nothing_in_a_cluster_of_two() {
    let mut cluster = TestCluster::start(2);
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1, "replicas": 2}))[1];
    let directory = cluster.get_data_directory(2);
    let old_copy = directory.with_extension("old");
    collection.load(generate_tickets(10));
    cluster.stop_node(2).unwrap();
    copy_directory(&directory, &old_copy);
    cluster.start_all().unwrap();
    collection.load(generate_tickets(20));
    for id in [1, 2] {
        cluster.kill_node(id).unwrap();
        cluster.wipe_node(id).unwrap();
    }
    copy_directory(&old_copy, &directory);
    cluster.start_node(1).unwrap();
    // The second start shows that the node remembers the doubt.
    for _ in 0..2 {
        cluster.start_node(2).unwrap();
        for _ in 0..20 {
            std::thread::sleep(std::time::Duration::from_millis(200));
            let request =
                || collection.build_request(reqwest::Method::GET, "/documents/019?timeout_ms=100").send().ok();
            assert_eq!(wait_for("the node to answer", request).status(), 503);
        }
        cluster.kill_node(2).unwrap();
    }
}
