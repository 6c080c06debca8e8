//! Linearizable searches on a node that has missed a change of the synonyms, and cannot reach the metadata group.

use std::time::Duration;

use raftsearch_model::{Consistency, ErrorCode, SearchRequest, SearchResponse};
use raftsearch_node::Tuning;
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
