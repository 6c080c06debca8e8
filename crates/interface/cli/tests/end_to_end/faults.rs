//! What clients see while nodes stop, fail and return.

use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;

/// Waits until a linearizable search covers every shard, and returns its hit count.
pub fn count_tickets(collection: &Resource) -> usize {
    let search = json!({"text": "ticket", "limit": 1000, "consistency": "linearizable"});
    get_ids(&wait_for_success(|| collection.search(search.clone()))).len()
}

fn list_shard_numbers(count: usize) -> Value {
    (0..count).collect()
}

#[test]
fn one_node_cluster_keeps_its_data_across_stops_and_kills() {
    let mut cluster = TestCluster::start(1);
    let collection = &cluster.create_collection(json!({"dimensions": 2}))[0];
    let info = collection.get("").expect_success();
    assert_eq!((&info["shards"], &info["replicas"]), (&json!(4), &json!(1)));
    collection.load(generate_tickets(10));
    cluster.stop_node(1).unwrap();
    cluster.start_all().unwrap();
    assert_eq!(count_tickets(collection), 10);
    let tokens = collection.load(generate_tickets(20));
    cluster.kill_node(1).unwrap();
    cluster.start_all().unwrap();
    assert_eq!(collection.search_ids(json!({"text": "ticket", "limit": 50, "tokens": tokens})).len(), 20);
}

#[test]
fn writes_and_idempotency_keys_survive_a_failover() {
    let mut cluster = TestCluster::start(3);
    let collections = cluster.create_collection(json!({"dimensions": 2, "shards": 3}));
    collections[0].load(generate_tickets(30));
    let put = |collection: &Resource| collection.send_with_key(Method::PUT, "/documents/1", "key", json!({}));
    let write = put(&collections[0]).expect_success();
    let shard = write["shard"].as_u64().unwrap() as usize;
    let leader = collections[0].wait_until_converged(3)[shard]["leader"].as_u64().unwrap();
    let survivor = &collections[leader as usize % 3];

    cluster.kill_node(leader).unwrap();
    assert_eq!(survivor.search_ids(json!({"text": "ticket", "limit": 50, "tokens": [write["token"]]})).len(), 30);
    assert_eq!(wait_for_success(|| put(survivor)), write);
    survivor.load([json!({"op": "delete", "id": "000"})]);
    wait_for("the killed node to be reported as down", || {
        let node = &cluster.connect(leader % 3 + 1).get("/v1/cluster").body["nodes"][leader as usize - 1];
        let shards = survivor.get_shards();
        let replica = shards[shard]["replicas"].as_array()?.iter().find(|replica| replica["node"] == leader)?;
        (node["state"] == "down" && replica["state"] == "down").then_some(())
    });

    cluster.start_all().unwrap();
    let first_hit = &collections[leader as usize - 1].search_ids(json!({"text": "ticket"}))[0];
    assert_eq!(first_hit, "001");
    survivor.wait_until_converged(3);
}

#[test]
fn lost_majority_refuses_writes_and_names_its_shards() {
    let mut cluster = TestCluster::start(3);
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 3}))[0];
    let tokens = collection.load(generate_tickets(30));
    collection.wait_until_converged(3);
    [2, 3].into_iter().for_each(|id| cluster.kill_node(id).unwrap());

    let search = |allow_partial| {
        collection.search(json!({"text": "ticket", "allow_partial": allow_partial, "timeout_ms": 1000}))
    };
    wait_for("the loss of the majority to be detected", || {
        let reply = collection.put("/documents/probe?timeout_ms=500", json!({}));
        assert!(matches!(reply.status, 503 | 504), "{reply:?}");
        (reply.status == 503 && search(false).body["error"]["unreachable_shards"] == list_shard_numbers(3))
            .then_some(())
    });
    collection.put("/documents/refused", json!({"text": "ticket"})).expect_error(503, "no_quorum");
    let bulk = collection.post("/bulk", json!({"id": "refused", "text": "ticket"})).expect_success();
    assert_eq!(bulk["items"][0]["error"]["code"], "no_quorum");
    let error = collection.get("/documents/000?timeout_ms=500").expect_error(503, "shards_unreachable");
    assert_eq!(error["unreachable_shards"].as_array().unwrap().len(), 1);
    search(false).expect_error(503, "shards_unreachable");
    let partial = search(true).expect_success();
    assert_eq!((&partial["hits"], &partial["unreachable_shards"]), (&json!([]), &list_shard_numbers(3)));
    let local = json!({"text": "ticket", "limit": 50, "consistency": "local", "tokens": tokens});
    assert_eq!(collection.search_ids(local).len(), 30);

    cluster.start_all().unwrap();
    assert_eq!(count_tickets(collection), 30);
}

#[test]
fn shards_keep_serving_without_a_metadata_majority() {
    let mut cluster = TestCluster::start(3);
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 3, "replicas": 1}))[0];
    let items =
        collection.send_raw(Method::POST, "/bulk", format_lines(generate_tickets(30))).expect_success()["items"].take();
    let (local_shards, lost_shards): (Vec<_>, Vec<_>) =
        collection.wait_until_converged(1).into_iter().partition(|shard| shard["leader"] == 1);
    let get_numbers = |shards: &[Value]| shards.iter().map(|shard| shard["shard"].clone()).collect::<Vec<_>>();
    let (local_items, lost_items): (Vec<_>, Vec<_>) = items
        .as_array()
        .unwrap()
        .iter()
        .enumerate()
        .partition(|(_, item)| get_numbers(&local_shards).contains(&item["shard"]));
    [2, 3].into_iter().for_each(|id| cluster.kill_node(id).unwrap());

    let write = collection
        .patch(&format!("/documents/{:03}", local_items[0].0), json!({"metadata": {"a": 1}}))
        .expect_success();
    let search =
        |token| json!({"text": "ticket", "limit": 50, "allow_partial": true, "tokens": [token], "timeout_ms": 2000});
    let partial = collection.search(search(&write["token"])).expect_success();
    assert_eq!(
        (get_ids(&partial).len(), &partial["unreachable_shards"]),
        (local_items.len(), &json!(get_numbers(&lost_shards)))
    );
    let required = collection.search(search(&lost_items[0].1["token"]));
    assert!(matches!(required.status, 503 | 504), "{required:?}");
    assert!(required.body["error"]["unreachable_shards"].as_array().unwrap().contains(&lost_items[0].1["shard"]));
}

#[test]
fn paused_node_costs_no_answer() {
    let cluster = TestCluster::start(3);
    let collections = cluster.create_collection(json!({"dimensions": 2, "shards": 3}));
    collections[0].load(generate_tickets(10));
    cluster.pause_node(3).unwrap();
    collections[0].load((0..9).map(|number| json!({"op": "delete", "id": format!("{number:03}")})));
    assert_eq!(collections[1].search_ids(json!({"text": "ticket"})), ["009"]);
    cluster.resume_node(3).unwrap();
    assert_eq!(get_ids(&wait_for_success(|| collections[2].search(json!({"text": "ticket"})))), ["009"]);
}

#[test]
fn node_recovers_from_an_old_or_empty_directory() {
    let mut cluster = TestCluster::start(3);
    let collections = cluster.create_collection(json!({"dimensions": 2, "shards": 3}));
    let directory = cluster.get_data_directory(3);
    let old_copy = directory.with_extension("old");
    collections[0].load(generate_tickets(10));
    cluster.stop_node(3).unwrap();
    copy_directory(&directory, &old_copy);
    cluster.start_all().unwrap();

    for (ticket_count, uses_old_copy) in [(20, true), (30, false)] {
        collections[0].load(generate_tickets(ticket_count));
        collections[0].wait_until_converged(3);
        cluster.kill_node(3).unwrap();
        cluster.wipe_node(3).unwrap();
        if uses_old_copy {
            copy_directory(&old_copy, &directory);
        }
        cluster.start_all().unwrap();
        assert_eq!(count_tickets(&collections[2]), ticket_count);
        collections[2].wait_until_converged(3);
    }
    cluster.kill_node(1).unwrap();
    collections[2].load(generate_tickets(40));
    assert_eq!(count_tickets(&collections[2]), 40);
}
