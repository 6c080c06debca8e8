//! A node that reaches a majority of a shard, but not its leader.

use std::time::Duration;

use raftsearch_model::{Consistency, HealthCode};
use raftsearch_node::Tuning;
use raftsearch_simulation::Simulation;
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::harness::*;
use crate::health::is_safe_to_stop;
use crate::reindex::request_shards;

fn create_cluster(simulation: Simulation) -> Cluster {
    Cluster::new(simulation, 3, 0, Tuning { uses_relays: true, ..Tuning::create_for_simulation() })
}

impl Harness<'_> {
    async fn cut_link_and_wait(&self, left: &SimulatedNode, right: &SimulatedNode) {
        self.cluster
            .simulation
            .get_network()
            .partition(std::slice::from_ref(&left.host), std::slice::from_ref(&right.host));
        self.sleep_millis(2000).await;
    }
}

#[test]
fn follower_relays_writes_and_read_indexes_around_a_cut_link() {
    run_scenario(0..3, (1, 3), async |harness| {
        let [leader, member, _] = harness.list_roles().await;
        let network = harness.cluster.simulation.get_network();
        network.block_link(&member.host, &leader.host);
        network.block_link(&leader.host, &member.host);
        harness.sleep_millis(3000).await;
        harness.commit(&member, (0..5).map(|id| create_put(id, "open"))).await;
        let hits = harness.find_hits(&member, create_search(Consistency::Linearizable)).await;
        assert_eq!(list_ids(&hits), Vec::from_iter(0..5));
        network.heal();
    });
}

#[test]
fn node_follows_the_metadata_and_restarts_through_a_relay_until_its_link_is_repaired() {
    run_scenario_on(0..4, create_cluster, (2, 3), async |harness| {
        let [leader, member, relay] = harness.list_metadata_roles();
        harness.cut_link_and_wait(&leader, &member).await;
        assert_eq!(get_metadata_replica(&member).get_leader(), Some(leader.id));
        member.host.kill();
        harness.reindex(&request_shards(3)).await;
        assert!(harness.cluster.simulation.wait_until(Duration::from_secs(10), || member.is_ready()).await);
        harness.commit(&member, (0..5).map(|id| create_put(id, "open"))).await;
        harness.sleep_millis(5000).await;
        harness.wait_for_health(&[HealthCode::ReducedRedundancy]).await;
        assert!(!is_safe_to_stop(&relay).await && is_safe_to_stop(&member).await);
        harness.cluster.simulation.get_network().heal();
        harness.wait_for_health(&[]).await;
    });
}

/// The same holds for a leader whose followers are cold.
#[test]
fn search_reaches_the_only_serving_replica_through_a_relay() {
    run_scenario_on(0..4, create_cluster, (1, 1), async |harness| {
        let [leader, member, _] = harness.list_roles().await;
        harness.commit(&member, [create_put(0, "open")]).await;
        harness.cut_link_and_wait(&leader, &member).await;
        assert_eq!(list_ids(&harness.find_hits(&member, create_search(Consistency::Validated)).await), [0]);
        harness.cluster.simulation.get_network().heal();
    });
}
