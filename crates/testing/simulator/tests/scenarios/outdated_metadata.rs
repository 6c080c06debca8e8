//! Requests that meet a node whose metadata is behind.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::json::decode_content;
use raftsearch_model::{
    Change, CollectionRequest, Consistency, ErrorCode, Operation, ReindexRequest, Result, SearchRequest, WriteOptions,
    WriteResult,
};
use raftsearch_node::{Node, SlotMode, Tuning};
use raftsearch_simulation::LinkConditions;
use raftsearch_simulator::{Cluster, SimulatedNode};
use serde_json::json;

use crate::harness::*;

const TIMEOUT: Duration = Duration::from_secs(60);

async fn create_other_collection(member: &SimulatedNode, dimensions: u32) {
    let create = async move |node: Node| node.create_collection("other", CollectionRequest::new(dimensions)).await;
    member.call(TIMEOUT, create).await.unwrap().unwrap();
}

async fn drop_other_collection(member: &SimulatedNode) {
    member.call(TIMEOUT, async |node| node.drop_collection("other").await).await.unwrap().unwrap();
}

#[test]
fn isolated_node_refuses_nothing_by_the_settings_of_a_dropped_collection() {
    run_scenario(0..1, (1, 3), async |harness| {
        let [first, _, isolated] = harness.list_roles().await;
        create_other_collection(&isolated, 3).await;
        harness.cluster.isolate_member(&isolated);
        harness.sleep_millis(3000).await;
        drop_other_collection(&first).await;
        create_other_collection(&first, 2).await;
        let send_requests = async |node: Node| {
            let search = SearchRequest { vector: Some(vec![1.0, 0.0].into()), ..SearchRequest::default() };
            let errors = [
                node.write("other", create_put(0, "open"), Default::default()).await.err(),
                node.write_bulk("other", vec![create_put(0, "open"), create_delete(1)], Default::default()).await.err(),
                node.search("other", search.clone()).await.err(),
                node.search("unknown", search).await.err(),
            ];
            errors.map(|error| error.map(|error| error.code))
        };
        assert_eq!(isolated.call(TIMEOUT, send_requests).await, Some([Some(ErrorCode::NoQuorum); 4]));
        harness.cluster.simulation.get_network().heal();
    });
}

#[test]
fn lagging_node_rejects_no_bulk_line_by_the_settings_of_a_dropped_collection() {
    for idempotency_key in [None, Some("key")] {
        run_scenario(0..2, (1, 3), async |harness| {
            let [leader, first, lagging] = harness.list_metadata_roles();
            create_other_collection(&lagging, 3).await;
            lagging.host.pause();
            harness.sleep_millis(1000).await;
            drop_other_collection(&first).await;
            create_other_collection(&leader, 2).await;
            lagging.host.resume();
            let options = WriteOptions { idempotency_key: idempotency_key.map(Into::into), timeout: TIMEOUT };
            let lines = vec![create_put(0, "open"), create_delete(1)];
            let write = async |node: Node| node.write_bulk("other", lines, options).await;
            let results = lagging.call(TIMEOUT, write).await.unwrap().unwrap();
            assert!(results[0].is_ok(), "{results:?}");
        });
    }
}

/// Replaces a collection with `dimensions` by one with 2, after two of its three shards have evaluated their `lines`.
/// Returns each line's result, and whether the new collection has its document.
async fn write_across_drop(
    harness: &Harness<'_>,
    dimensions: u32,
    lines: Vec<Operation>,
    idempotency_key: Option<String>,
) -> Vec<(Result<WriteResult>, bool)> {
    let [leader, coordinator, distant] = harness.list_metadata_roles();
    let create_collection = async |dimensions| {
        let request = CollectionRequest { shards: Some(3), replicas: Some(1), ..CollectionRequest::new(dimensions) };
        leader.call(TIMEOUT, async |node| node.create_collection("other", request).await).await.unwrap().unwrap();
    };
    create_collection(dimensions).await;
    harness.sleep_millis(1000).await;
    let latency = Duration::from_millis(200);
    let conditions = LinkConditions { latency: latency..=latency, ..LinkConditions::default() };
    harness.cluster.simulation.get_network().set_link_conditions(&coordinator.host, &distant.host, conditions);
    if dimensions == 2 {
        let write = async |node: Node| {
            node.write_bulk("other", (0..20).map(|id| create_put(id, "open")).collect(), Default::default()).await
        };
        leader.call(TIMEOUT, write).await.unwrap().unwrap();
    }
    let replace_collection = async {
        harness.sleep_millis(20).await;
        drop_other_collection(&leader).await;
        create_collection(2).await;
    };
    let keys = Vec::from_iter(lines.iter().map(|line| line.key.clone()));
    let options = WriteOptions { idempotency_key, timeout: TIMEOUT };
    let write = coordinator.call(TIMEOUT, async |node| node.write_bulk("other", lines, options).await);
    let (results, ()) = futures::join!(write, replace_collection);
    harness.cluster.simulation.get_network().heal();
    let read = async |node: Node| join_all(keys.into_iter().map(|key| node.get_document("other", key, TIMEOUT))).await;
    let documents = leader.call(TIMEOUT, read).await.unwrap();
    results.unwrap().unwrap().into_iter().zip(documents.iter().map(Result::is_ok)).collect()
}

#[test]
fn keyed_bulk_request_reports_the_lines_that_it_applied_after_a_drop() {
    run_scenario(0..2, (1, 3), async |harness| {
        let lines = (0..20).map(|id| Operation { if_version: Some(0.into()), ..create_put(id, "open") }).collect();
        for (result, is_stored) in write_across_drop(harness, 2, lines, Some("key".into())).await {
            assert_eq!(is_stored, result.is_ok(), "{result:?}");
        }
    });
}

#[test]
fn rejected_bulk_line_does_not_pass_a_later_line_that_a_dropped_collection_applied() {
    run_scenario(0..2, (1, 3), async |harness| {
        let lines = (0..20).flat_map(|id| [create_put(id, "open"), create_delete(id)]).collect();
        for (result, is_stored) in write_across_drop(harness, 3, lines, None).await {
            assert!(!is_stored, "{result:?}");
        }
    });
}

#[test]
fn lagging_node_uses_no_replaced_synonyms_or_settings() {
    let tuning = || Tuning { slot_mode: SlotMode::Always, ..Tuning::default() };
    run_scenario_on(
        0..1,
        |simulation| Cluster::new(simulation, 3, 0, tuning()),
        (3, 3),
        async |harness| {
            let [leader, first, lagging] = harness.list_metadata_roles();
            create_other_collection(&first, 2).await;
            let mut ticket = create_put(0, "open");
            ticket.change =
                Change::Put(decode_content(br#"{"text": {"subject": "ticket", "body": "invoice"}}"#).unwrap());
            first
                .call(TIMEOUT, async |node| node.write("other", ticket, Default::default()).await)
                .await
                .unwrap()
                .unwrap();
            harness.sleep_millis(1000).await;
            harness.cluster.simulation.get_network().block_link(&leader.host, &lagging.host);
            let change_and_search = async |node: Node| {
                let synonyms = serde_json::from_value(json!({"rules": [{"terms": ["bill", "invoice"]}]})).unwrap();
                node.set_synonyms("other", "", synonyms).await.unwrap();
                let update = serde_json::from_value(json!({"field_weights": {"subject": 0}})).unwrap();
                node.update_settings("other", update).await.unwrap();
                for (text, use_synonyms, expected) in [("bill", true, 1), ("ticket", false, 0)].repeat(20) {
                    let search =
                        SearchRequest { text: Some(text.into()), use_synonyms, ..create_search(Consistency::Local) };
                    assert_eq!(node.search("other", search).await.unwrap().hits.len(), expected, "{text}");
                    node.get_runtime().sleep(Duration::from_millis(1)).await;
                }
            };
            first.call(TIMEOUT, change_and_search).await.unwrap();
            let description = lagging.call(TIMEOUT, async |node| node.get_collection("other").await).await.unwrap();
            assert!(!description.is_ok_and(|info| info.settings.field_weights.is_empty()));
            harness.cluster.simulation.get_network().heal();
        },
    );
}

#[test]
fn repeated_creation_succeeds_during_switches() {
    run_scenario(0..2, (1, 3), async |harness| {
        let ([first, second, _], is_finished) = (harness.list_metadata_roles(), Cell::new(false));
        create_other_collection(&first, 2).await;
        // The second node learns of each switch after the old shards have retired.
        let latency = Duration::from_millis(30);
        let link = LinkConditions { latency: latency..=latency, ..LinkConditions::default() };
        harness.cluster.simulation.get_network().set_link_conditions(&first.host, &second.host, link);
        let reindex = async |node: Node| {
            for shard_count in 1..6 {
                let request = ReindexRequest {
                    shards: Some(shard_count),
                    routing: None,
                    analyzer: None,
                    vector_type: None,
                    max_documents_per_second: None,
                };
                node.begin_reindex("other", request).await.unwrap();
                while node.get_collection("other").await.unwrap().reindex.is_some() {
                    node.get_runtime().sleep(Duration::from_millis(10)).await;
                }
            }
        };
        futures::join!(async { is_finished.set(first.call(TIMEOUT, reindex).await.is_some()) }, async {
            while !is_finished.get() {
                create_other_collection(&second, 2).await;
            }
        });
    });
}

#[test]
fn drop_succeeds_while_one_node_pauses() {
    run_scenario(0..20, (1, 3), async |harness| {
        let [first, paused] = [2, 3].map(|node| harness.cluster.get_member(node));
        create_other_collection(&first, 2).await;
        paused.host.pause();
        drop_other_collection(&first).await;
        paused.host.resume();
    });
}

async fn count_bills(member: &SimulatedNode) -> Result<usize, ErrorCode> {
    let request = SearchRequest { text: Some("bill".into()), ..create_search(Consistency::Linearizable) };
    let result = member.call(TIMEOUT, async |node| node.search("main", request).await).await.unwrap();
    result.map(|response| response.hits.len()).map_err(|error| error.code)
}

#[test]
fn linearizable_search_uses_no_replaced_synonyms() {
    run_scenario(0..8, (1, 3), async |harness| {
        let [leader, first, lagging] = harness.list_metadata_roles();
        let change = Change::Put(decode_content(br#"{"text": "invoice"}"#).unwrap());
        harness.commit(&first, [Operation { change, ..create_put(0, "open") }]).await;
        let network = harness.cluster.simulation.get_network();
        let set_rules = async |rules| {
            let set = serde_json::from_value(json!({"rules": rules})).unwrap();
            first.call(TIMEOUT, async |node| node.set_synonyms("main", "", set).await).await.unwrap().unwrap();
        };

        let latency = Duration::from_millis(100);
        let link = LinkConditions { latency: latency..=latency, ..LinkConditions::default() };
        network.set_link_conditions(&leader.host, &lagging.host, link);
        set_rules(json!([{"terms": ["bill", "invoice"]}])).await;
        assert_eq!(count_bills(&lagging).await, Ok(1));

        network.block_link(&leader.host, &lagging.host);
        set_rules(json!([])).await;
        let count = count_bills(&lagging).await;
        assert!(count.is_err() || count == Ok(0), "{count:?}");
        network.heal();
    });
}

#[test]
fn isolated_node_answers_no_empty_read_of_a_dropped_collection() {
    run_scenario(0..1, (1, 3), async |harness| {
        let [first, _, isolated] = harness.list_roles().await;
        create_other_collection(&isolated, 2).await;
        let read = async |node: Node| node.get_documents("other", Vec::new(), |_| true, Duration::from_secs(2)).await;
        assert_eq!(isolated.call(TIMEOUT, read).await.unwrap().unwrap(), []);
        harness.cluster.isolate_member(&isolated);
        harness.sleep_millis(3000).await;
        drop_other_collection(&first).await;
        assert_eq!(isolated.call(TIMEOUT, read).await.unwrap().unwrap_err().code, ErrorCode::NoQuorum);
        harness.cluster.simulation.get_network().heal();
    });
}
