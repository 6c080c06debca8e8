//! Cluster versions and rolling upgrades.

use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;

const UPGRADE_PATH: &str = "/v1/cluster/upgrade";
pub const PREVIOUS_VERSION: u8 = LATEST_VERSION - 1;

fn wait_until_upgraded(cluster: &TestCluster) {
    let expected = json!({"supported_version": LATEST_VERSION, "disk_version": LATEST_VERSION, "outdated_replicas": 0});
    wait_for("the end of the upgrade", || {
        let status = cluster.connect(1).get(UPGRADE_PATH).body;
        let is_current =
            |node: &Value| expected.as_object().unwrap().iter().all(|(key, value)| node["versions"][key] == *value);
        (status["cluster_version"] == LATEST_VERSION && status["nodes"].as_array()?.iter().all(is_current))
            .then_some(())
    });
}

#[test]
fn new_cluster_is_founded_at_the_latest_version() {
    let mut cluster = TestCluster::start(3);
    cluster.kill_node(3).unwrap();
    let status = cluster.connect(1).get(UPGRADE_PATH).expect_success();
    assert_eq!((&status["cluster_version"], &status["nodes"][2]["versions"]), (&json!(LATEST_VERSION), &Value::Null));
    assert!(!std::fs::read_to_string(cluster.get_log_path(1)).unwrap().contains("the cluster is at version 1"));
}

#[test]
fn held_version_rises_on_request_once_every_node_answers() {
    let mut cluster =
        TestCluster::start_with(3, |config| config.node_arguments = vec!["--hold-cluster-version=3".into()]);
    let collections = cluster.create_collection(json!({"dimensions": 2, "shards": 3}));
    assert_eq!(collections[0].get("").expect_success()["analyzer_version"], 3);
    assert_eq!(collections[0].get("").expect_success().get("reindex_recommendation"), None);
    collections[0].load(generate_tickets(50));
    let tokens = collections[0].load(generate_tickets(50));
    collections[0].post("/purge", json!({})).expect_success();
    let write = |collection: &Resource| {
        wait_for_success(|| collection.send_with_key(Method::PUT, "/documents/a", "key", json!({"text": "refund"})))
    };
    let first_response = write(&collections[0]);
    let search = json!({"text": "ticket", "limit": 100, "tokens": tokens});
    let expected_hits = collections[1].search(search.clone()).expect_success()["hits"].take();

    cluster.stop_node(3).unwrap();
    let error = wait_for("a metadata leader", || {
        let error = cluster.connect(1).post(UPGRADE_PATH, json!({})).expect_error(503, "no_quorum");
        error["message"].as_str().filter(|message| message.contains("cannot rise")).map(str::to_owned)
    });
    assert!(error.contains("node 3 does not answer"), "{error}");
    cluster.start_all().unwrap();
    let status = cluster.connect(2).get(UPGRADE_PATH).expect_success();
    let versions =
        json!({"supported_version": LATEST_VERSION, "disk_version": 3, "held_version": 3, "outdated_replicas": 0});
    assert_eq!((&status["cluster_version"], &status["nodes"][1]["versions"]), (&json!(3), &versions));

    let output = run_command(&["upgrade", "--finish", "--url", &cluster.get_url(2)]).unwrap();
    assert!(output.contains(&format!("The cluster is at version {LATEST_VERSION}.")), "{output}");
    wait_until_upgraded(&cluster);
    cluster.stop_all().unwrap();
    cluster.start_all().unwrap();
    wait_until_upgraded(&cluster);
    assert_eq!(write(&collections[2]), first_response);
    assert_eq!(collections[1].search(search).expect_success()["hits"], expected_hits);
    collections[0].wait_until_converged(3);
}

#[test]
#[ignore = "needs the binary of the previous release in RAFTSEARCH_VERSION_3_BINARY"]
fn cluster_of_the_previous_release_rises_by_itself_and_then_refuses_that_release() {
    let previous_binary = find_release_binary(PREVIOUS_VERSION).unwrap();
    let mut cluster = TestCluster::start_with(3, |config| config.binary = previous_binary);
    let collections = cluster.create_collection(json!({"dimensions": 2, "shards": 3}));
    let tokens = collections[0].load(generate_tickets(50));
    for node in cluster.list_nodes() {
        if node == 3 {
            cluster.connect(1).post(UPGRADE_PATH, json!({})).expect_invalid("node 3 runs an earlier release");
        }
        cluster.stop_node(node).unwrap();
        cluster.set_binary(node, Some(BINARY.as_ref()));
        cluster.start_all().unwrap();
    }
    wait_until_upgraded(&cluster);
    assert_eq!(collections[2].search_ids(json!({"text": "ticket", "limit": 100, "tokens": tokens})).len(), 50);

    let joiner = cluster.add_node().unwrap();
    let reason = &format!(
        "the cluster is at version {LATEST_VERSION}, but the release of node 4 supports versions up to {PREVIOUS_VERSION}"
    );
    wait_for("the refusal in the log of the old node", || cluster.read_log_tail(joiner).contains(reason).then_some(()));
    assert_eq!(cluster.connect(1).get("/v1/cluster").expect_success()["nodes"].as_array().unwrap().len(), 3);
}
