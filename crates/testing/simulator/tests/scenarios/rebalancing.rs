//! Replacements, drains and changes of the replica count beside nodes that have failed.

use std::time::Duration;

use raftsearch_metadata::MetadataReader;
use raftsearch_model::{Consistency, NodeId};
use raftsearch_node::{Node, Tuning};
use raftsearch_runtime::Pool;
use raftsearch_simulation::{Exit, Simulation};
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::forced_recovery::recover_groups;
use crate::harness::*;

const TIMEOUT: Duration = Duration::from_secs(40);

fn create_cluster(node_count: u64, delay_seconds: u64) -> impl Fn(Simulation) -> Cluster {
    let replacement_delay = Duration::from_secs(delay_seconds);
    move |simulation| {
        let tuning = Tuning { replacement_delay, max_incoming_replicas: 1, ..Tuning::create_for_simulation() };
        Cluster::new(simulation, node_count, 0, tuning)
    }
}

impl Harness<'_> {
    /// Returns whether a shard that has a leader has a voter on one of `nodes`.
    pub fn has_shard_voter(&self, nodes: &[NodeId]) -> bool {
        let members = self.cluster.list_members();
        let replicas = members.iter().flat_map(|member| self.list_shard_replicas(member));
        let mut leaders = replicas.filter(|replica| replica.is_leader());
        leaders.any(|leader| leader.get_configuration().iter_voters().any(|voter| nodes.contains(&voter.node)))
    }

    async fn wait_for_exit(&self, member: &SimulatedNode) {
        assert!(self.cluster.simulation.wait_until(TIMEOUT, || !member.host.is_running()).await);
        assert!(matches!(member.host.get_exit(), Some(Exit::Aborted(reason)) if reason.contains("left the cluster")));
    }
}

#[test]
fn shards_without_a_majority_do_not_block_the_replacement_of_other_replicas() {
    run_scenario_on(0..2, create_cluster(5, 3), (20, 3), async |harness| {
        let [first, second] = [4, 5].map(|id| harness.cluster.get_member(id));
        let replacement = async {
            harness.sleep_millis(2000).await;
            harness.cluster.simulation.wait_until(TIMEOUT, || !harness.has_shard_voter(&[4, 5])).await
        };
        assert!(harness.kill_during([&first, &second], replacement).await);
    });
}

#[test]
fn drain_of_a_down_node_redirects_the_moves_to_it() {
    run_scenario_on(0..2, create_cluster(3, 600), (8, 3), async |harness| {
        let (cluster, joined) = (harness.cluster, harness.cluster.join_node());
        assert!(cluster.simulation.wait_until(TIMEOUT, || !harness.list_shard_replicas(&joined).is_empty()).await);
        joined.host.kill();
        let drain = async {
            cluster.wait_until(TIMEOUT, async || cluster.drain_member(&joined).await).await.unwrap();
            let metadata = get_metadata_replica(&cluster.get_member(1));
            cluster.simulation.wait_until(TIMEOUT, || metadata.get_configuration().iter_members().count() == 3).await
        };
        assert!(cluster.keep_stopped(&joined, drain).await);
    });
}

#[test]
fn moves_to_a_down_node_do_not_block_the_repair_of_a_replaced_disk() {
    for replica_count in [2, 3] {
        run_scenario_on(0..2, create_cluster(3, 600), (8, replica_count), async |harness| {
            let (cluster, joined) = (harness.cluster, harness.cluster.join_node());
            // The slow log keeps the first move from finishing before the kill.
            joined.host.set_pool_latency(Pool::Log, Duration::from_millis(80)..=Duration::from_millis(80));
            assert!(cluster.simulation.wait_until(TIMEOUT, || !harness.list_shard_replicas(&joined).is_empty()).await);
            joined.host.kill();
            joined.host.set_pool_latency(Pool::Log, Duration::ZERO..=Duration::ZERO);
            let replacements = async {
                for id in 1..=3 {
                    let emptied = cluster.get_member(id);
                    emptied.host.kill();
                    emptied.host.get_disk().wipe();
                    harness.sleep_millis(10_000).await;
                    assert!(emptied.is_ready(), "node {id} is not ready with {replica_count} replicas");
                    let ids = (id as usize - 1) * 40..id as usize * 40;
                    harness.commit(&emptied, ids.map(|id| create_put(id, "open"))).await;
                }
            };
            cluster.keep_stopped(&joined, replacements).await;
        });
    }
}

#[test]
fn dead_metadata_learner_does_not_block_the_drain_of_a_voter() {
    run_scenario_on(0..2, create_cluster(4, 3), (1, 1), async |harness| {
        let (cluster, [drained, dead]) = (harness.cluster, [3, 4].map(|id| harness.cluster.get_member(id)));
        dead.host.kill();
        let drain = async {
            harness.sleep_millis(5000).await;
            cluster.wait_until(TIMEOUT, async || cluster.drain_member(&drained).await).await.unwrap();
            harness.wait_for_exit(&drained).await;
        };
        cluster.keep_stopped(&dead, drain).await;
    });
}

#[test]
fn lower_replica_count_removes_the_replicas_on_a_hung_disk() {
    run_scenario(0..2, (6, 3), async |harness| {
        let [member, hung, _] = harness.list_metadata_roles();
        hung.host.set_pool_latency(Pool::Log, TIMEOUT..=TIMEOUT);
        harness.sleep_millis(10_000).await;
        harness.set_replica_count(2).await.unwrap();
        harness.sleep_millis(10_000).await;
        assert!(!harness.has_shard_voter(&[hung.id]));
        harness.commit(&member, (0..60).map(|id| create_put(id, "open"))).await;
        hung.host.set_pool_latency(Pool::Log, Duration::ZERO..=Duration::ZERO);
        hung.host.kill();
    });
}

#[test]
fn lower_replica_count_keeps_a_majority_beside_a_disk_that_hung_while_idle() {
    run_scenario(0..2, (6, 3), async |harness| {
        let [member, hung, _] = harness.list_metadata_roles();
        // Without an append in flight, the node does not know that its disk hangs.
        harness.sleep_millis(10_000).await;
        hung.host.set_pool_latency(Pool::Log, TIMEOUT..=TIMEOUT);
        harness.set_replica_count(2).await.unwrap();
        harness.sleep_millis(10_000).await;
        assert!(!harness.has_shard_voter(&[hung.id]));
        harness.commit(&member, (0..60).map(|id| create_put(id, "open"))).await;
        hung.host.set_pool_latency(Pool::Log, Duration::ZERO..=Duration::ZERO);
        hung.host.kill();
    });
}

/// Kills all nodes once a drained one has applied its removal, and recovers with that node and one member.
fn recover_beside_removed_node(is_member_behind: bool) {
    run_scenario_on(0..2, create_cluster(4, 600), (1, 3), async |harness| {
        let cluster = harness.cluster;
        let [leader, survivor, follower, removed] = [1, 2, 3, 4].map(|id| cluster.get_member(id));
        let has_applied_removal = |member: &SimulatedNode| {
            let replica = get_metadata_replica(member);
            let state = replica.get_reader().unwrap().downcast_ref::<MetadataReader>().unwrap().get_state();
            state.removed_nodes.contains_key(&removed.id)
        };
        cluster.drain_member(&removed).await.unwrap();
        if is_member_behind {
            survivor.host.set_pool_latency(Pool::Log, TIMEOUT..=TIMEOUT);
        }
        let get_log_end = |member: &SimulatedNode| get_metadata_replica(member).get_last_term_and_index();
        while !has_applied_removal(&removed) || (!is_member_behind && get_log_end(&survivor) != get_log_end(&removed)) {
            cluster.simulation.sleep(Duration::from_micros(50)).await;
        }
        let recover = async {
            harness.sleep_millis(100).await;
            survivor.host.set_pool_latency(Pool::Log, Duration::ZERO..=Duration::ZERO);
            [&survivor, &removed].iter().for_each(|member| member.start());
            harness.sleep_millis(5_000).await;
            let report = recover_groups(&survivor, &[leader.id, follower.id], true).await.unwrap();
            assert_eq!(report.groups[0].node, if is_member_behind { removed.id } else { survivor.id });
            harness.sleep_millis(5_000).await;
            let list_keys = |node: Node| async move { node.list_keys().await };
            survivor.call(TIMEOUT, list_keys).await.unwrap().expect("the metadata group has a majority");
            [&leader, &follower].iter().for_each(|member| member.host.get_disk().wipe());
        };
        harness.kill_during([&leader, &follower], recover).await;
        harness.wait_for_exit(&removed).await;
    });
}

#[test]
fn recovery_prefers_a_member_to_a_removed_node_with_the_same_log() {
    recover_beside_removed_node(false);
}

#[test]
fn removed_node_stays_while_it_has_the_recovered_metadata() {
    recover_beside_removed_node(true);
}

#[test]
fn drained_node_exits_at_a_restart_without_asking_a_peer() {
    run_scenario(0..2, (1, 1), async |harness| {
        let drained = harness.cluster.get_member(3);
        harness.cluster.drain_member(&drained).await.unwrap();
        harness.wait_for_exit(&drained).await;
        harness.sleep_millis(1000).await;
        harness.cluster.isolate_member(&drained);
        drained.host.cut_power();
        drained.start();
        harness.wait_for_exit(&drained).await;
        harness.cluster.simulation.get_network().heal();
    });
}

#[test]
fn drain_from_six_nodes_adds_no_calls_to_searches_in_the_other_placement_groups() {
    run_scenario_on(0..2, create_cluster(6, 600), (40, 3), async |harness| {
        let (cluster, drained) = (harness.cluster, harness.cluster.get_member(6));
        cluster.drain_member(&drained).await.unwrap();
        harness.wait_for_exit(&drained).await;
        harness.sleep_millis(10_000).await;
        let count_messages = || harness.get_counter("raftsearch_transport_sent_messages_total{request}");
        for id in [1, 2, 4, 5] {
            let previous_count = count_messages();
            harness.find_hits(&cluster.get_member(id), create_search(Consistency::Local)).await;
            assert_eq!(count_messages() - previous_count, 2, "node {id} must need one call and its response");
        }
    });
}
