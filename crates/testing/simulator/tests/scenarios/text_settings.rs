//! Linearizable searches on a node that has missed a change of the synonyms or field weights, and cannot reach the metadata group.

use std::time::Duration;

use raftsearch_model::json::{decode_content, decode_deletion_request};
use raftsearch_model::{
    Change, Chunk, CollectionRequest, Consistency, Content, ErrorCode, Operation, SearchRequest, SearchResponse,
};
use raftsearch_node::{Node, Tuning};
use raftsearch_simulation::LinkConditions;
use raftsearch_simulator::{Cluster, SimulatedNode};
use serde_json::json;

use crate::harness::*;

const TIMEOUT: Duration = Duration::from_secs(60);

async fn set_synonyms(member: &SimulatedNode) {
    let set = serde_json::from_value(json!({"rules": [{"terms": ["issue", "ticket"]}]})).unwrap();
    member.call(TIMEOUT, async |node| node.set_synonyms("main", "", set).await).await.unwrap().unwrap();
}

async fn count_synonym_hits(member: &SimulatedNode) -> Result<usize, ErrorCode> {
    search_synonym(member, false).await.map(|response| response.hits.len())
}

async fn search_synonym(member: &SimulatedNode, allow_partial: bool) -> Result<SearchResponse, ErrorCode> {
    let (text, timeout) = (Some("issue".into()), Duration::from_secs(20));
    let request = SearchRequest { text, timeout, allow_partial, ..create_search(Consistency::Linearizable) };
    let result = member.call(TIMEOUT, async |node| node.search("main", request).await).await.unwrap();
    result.map_err(|error| error.code)
}

#[test]
fn search_that_outlasts_a_pause_of_the_only_replica_uses_no_replaced_synonyms() {
    let create_cluster = |simulation| Cluster::new(simulation, 5, 0, Tuning::create_for_simulation());
    for has_changed in [false, true] {
        run_scenario_on(0..2, create_cluster, (1, 1), async |harness| {
            let (cluster, network) = (harness.cluster, harness.cluster.simulation.get_network());
            let replica_node = harness.get_shards(&cluster.get_member(1)).await.unwrap()[0].leader.unwrap();
            let members = [0, 1, 2, 3, 4].map(|offset| cluster.get_member((replica_node + offset - 1) % 5 + 1));
            let ([replica, coordinator, ..], hosts) = (&members, members.each_ref().map(|it| it.host.clone()));
            harness.commit(replica, [create_put(0, "open")]).await;
            cluster.isolate_member(coordinator);
            harness.sleep_millis(5000).await;
            if has_changed {
                set_synonyms(replica).await;
            }
            // A replica that leads the metadata group steps down, and so does not send the change to the coordinator.
            cluster.isolate_member(replica);
            harness.sleep_millis(5000).await;
            network.heal();
            network.partition(&hosts[..2], &hosts[2..]);
            harness.sleep_millis(10_000).await;
            replica.host.pause();
            let resume = async {
                harness.sleep_millis(700).await;
                replica.host.resume();
            };
            let (count, ()) = futures::join!(count_synonym_hits(coordinator), resume);
            assert_eq!(count, if has_changed { Err(ErrorCode::Overloaded) } else { Ok(0) });
            network.heal();
        });
    }
}

#[test]
fn only_replica_keeps_synonyms_through_a_power_loss() {
    run_scenario(0..4, (1, 1), async |harness| {
        let [replica, coordinator, _] = harness.list_roles().await;
        harness.commit(&replica, [create_put(0, "open")]).await;
        set_synonyms(&coordinator).await;
        harness.cluster.isolate_member(&replica);
        replica.host.cut_power();
        replica.start();
        harness.sleep_millis(10_000).await;
        assert_eq!(count_synonym_hits(&replica).await, Ok(1));
        harness.cluster.simulation.get_network().heal();
    });
}

#[test]
fn partial_search_uses_no_replaced_synonyms() {
    let create_cluster = |simulation| Cluster::new(simulation, 5, 0, Tuning::create_for_simulation());
    run_scenario_on(0..2, create_cluster, (2, 1), async |harness| {
        let cluster = harness.cluster;
        let shards = harness.get_shards(&cluster.get_member(1)).await.unwrap();
        let replica_nodes = [0, 1].map(|shard| shards[shard].leader.unwrap());
        let [isolated, connected] = replica_nodes.map(|node| cluster.get_member(node));
        let without_replica = cluster.get_member((1..=5).find(|node| !replica_nodes.contains(node)).unwrap());
        harness.commit(&connected, (0..20).map(|id| create_put(id, "open"))).await;
        cluster.isolate_member(&isolated);
        cluster.isolate_member(&without_replica);
        harness.sleep_millis(5000).await;
        set_synonyms(&connected).await;
        let describe_search = async |member| {
            let response = search_synonym(member, true).await?;
            Ok((!response.hits.is_empty(), response.unreachable_shards))
        };
        assert_eq!(describe_search(&isolated).await, Err(ErrorCode::NoQuorum));
        assert_eq!(describe_search(&connected).await, Ok((true, vec![0])));
        assert_eq!(describe_search(&without_replica).await, Ok((false, vec![0, 1])));
        cluster.simulation.get_network().heal();
    });
}

async fn set_note_weight_to_zero(member: &SimulatedNode, name: &'static str) -> Result<(), ErrorCode> {
    let update = serde_json::from_value(json!({"field_weights": {"note": 0}})).unwrap();
    let result = member.call(TIMEOUT, async move |node| node.update_settings(name, update).await).await.unwrap();
    result.map(drop).map_err(|error| error.code)
}

#[test]
fn replaced_replicas_confirm_no_outdated_settings() {
    let create_cluster = |simulation| Cluster::new(simulation, 5, 0, Tuning::create_for_simulation());
    run_scenario_on(0..2, create_cluster, (1, 3), async |harness| {
        let (cluster, network) = (harness.cluster, harness.cluster.simulation.get_network());
        let list_replica_nodes = async |member: &SimulatedNode| {
            let replicas = harness.get_shards(member).await.unwrap().remove(0).replicas;
            Vec::from_iter(replicas.into_iter().map(|replica| replica.node))
        };
        let nodes = list_replica_nodes(&cluster.get_member(1)).await;
        let [connected, follower, replaced] = [0, 1, 2].map(|index| cluster.get_member(nodes[index]));
        let change = Change::Put(decode_content(br#"{"text": {"body": "ticket", "note": "spam"}}"#).unwrap());
        harness.commit(&connected, [Operation { change, ..create_put(0, "open") }]).await;
        cluster.isolate_member(&replaced);
        harness.sleep_millis(20_000).await;
        assert!(!list_replica_nodes(&connected).await.contains(&replaced.id));
        // A follower that leads the metadata group steps down, and so does not update the catalog of the replaced node.
        cluster.isolate_member(&follower);
        harness.sleep_millis(2500).await;
        network.heal();
        let minority = [replaced.host.clone(), follower.host.clone()];
        let majority = cluster.list_members().into_iter().filter(|it| ![replaced.id, follower.id].contains(&it.id));
        network.partition(&minority, &Vec::from_iter(majority.map(|member| member.host.clone())));
        set_note_weight_to_zero(&connected, "main").await.unwrap();
        set_synonyms(&connected).await;
        harness.sleep_millis(5000).await;
        let request = decode_deletion_request(br#"{"text": "spam", "dry_run": true, "timeout_ms": 20000}"#).unwrap();
        let deletion = replaced.call(TIMEOUT, async |node| node.delete_by_query("main", request).await);
        let heal = async {
            harness.sleep_millis(300).await;
            network.heal();
        };
        let (deletion, hit_count, ()) = futures::join!(deletion, count_synonym_hits(&replaced), heal);
        let deleted_count = deletion.unwrap().map(|deletion| deletion.deleted_count).map_err(|error| error.code);
        assert_eq!((deleted_count, hit_count), (Ok(0), Ok(1)));
    });
}

/// Returns how many documents a partial linearizable search finds by the vector of a chunk of the field `note`.
async fn count_chunk_hits(member: &SimulatedNode) -> Result<usize, ErrorCode> {
    let (vector, consistency) = (Some(vec![1.0, 0.0].into()), Consistency::Linearizable);
    let request = SearchRequest { vector, consistency, allow_partial: true, ..SearchRequest::default() };
    let result = member.call(TIMEOUT, async |node| node.search("notes", request).await).await.unwrap();
    result.map(|response| response.hits.len()).map_err(|error| error.code)
}

/// Creates the collection `notes`, with three shards, and documents whose only vector is that of a chunk.
async fn create_notes(member: &SimulatedNode, replica_count: u32) {
    let create = async move |node: Node| {
        let request = CollectionRequest { shards: Some(3), replicas: Some(replica_count), ..CollectionRequest::new(2) };
        node.create_collection("notes", request).await.unwrap();
        let chunk = Chunk { field: "note".into(), ..Chunk::new("first", None, Some(vec![1.0, 0.0].into())) };
        let change = Change::Put(Content { chunks: vec![chunk], ..Content::default() });
        let lines = (0..20).map(|id| Operation { change: change.clone(), ..create_delete(id) }).collect();
        node.write_bulk("notes", lines, Default::default()).await.unwrap()
    };
    assert!(member.call(TIMEOUT, create).await.unwrap().iter().all(Result::is_ok));
}

#[test]
fn vector_search_follows_returned_field_weights_without_the_metadata_group() {
    run_scenario(0..2, (1, 3), async |harness| {
        let ([leader, _, lagging], network) = (harness.list_metadata_roles(), harness.cluster.simulation.get_network());
        create_notes(&leader, 1).await;
        harness.sleep_millis(1000).await;
        harness.cluster.isolate_member(&lagging);
        harness.sleep_millis(2000).await;
        assert!(count_chunk_hits(&lagging).await.unwrap() > 0);
        // The isolated node would go on matching the chunks of its shard.
        assert_eq!(set_note_weight_to_zero(&leader, "notes").await, Err(ErrorCode::OutcomeUnknown));
        network.heal();
        assert_eq!(set_note_weight_to_zero(&leader, "notes").await, Ok(()));
        harness.cluster.isolate_member(&lagging);
        assert_eq!(count_chunk_hits(&lagging).await, Ok(0));
        network.heal();
    });
}

#[test]
fn vector_search_on_a_lagging_node_uses_no_replaced_field_weights() {
    run_scenario(0..2, (1, 3), async |harness| {
        let ([leader, first, lagging], network) =
            (harness.list_metadata_roles(), harness.cluster.simulation.get_network());
        create_notes(&leader, 3).await;
        harness.sleep_millis(1000).await;
        let latency = Duration::from_millis(100);
        let link = LinkConditions { latency: latency..=latency, ..LinkConditions::default() };
        network.set_link_conditions(&leader.host, &lagging.host, link);
        set_note_weight_to_zero(&first, "notes").await.unwrap();
        assert_eq!(count_chunk_hits(&lagging).await, Ok(0));
        network.heal();
    });
}
