//! Forced recoveries while healthy shards move.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{join, join_all};
use raftsearch_model::{NodeId, SettingsUpdate};
use raftsearch_node::Tuning;
use raftsearch_simulation::LinkConditions;
use raftsearch_simulator::Cluster;

use crate::forced_recovery::recover_groups;
use crate::harness::*;
use crate::loading::call_node;

fn create_slow_link(latency_ms: u64) -> LinkConditions {
    let latency = Duration::from_millis(latency_ms);
    LinkConditions { latency: latency..=latency, ..LinkConditions::default() }
}

#[test]
fn recovery_leaves_moving_shards_alone_if_one_node_replies_late() {
    let create_cluster = |simulation| Cluster::new(simulation, 4, 0, Tuning::create_for_simulation());
    run_scenario_on(0..2, create_cluster, (8, 1), async |harness| {
        let (coordinator, is_finished) = (harness.cluster.get_member(4), Cell::new(false));
        let network = harness.cluster.simulation.get_network();
        // A sudden rise would make the node seem to have failed.
        for latency_ms in (100..=800).step_by(100) {
            network.set_link_conditions(
                &coordinator.host,
                &harness.cluster.get_member(1).host,
                create_slow_link(latency_ms),
            );
            harness.sleep_millis(500).await;
        }
        let move_shards = async {
            for (id, replica_count) in [3, 1, 3, 1].into_iter().enumerate() {
                let update = SettingsUpdate { replicas: Some(replica_count), ..SettingsUpdate::default() };
                call_node(harness, async move |node| node.update_settings("main", update).await).await.unwrap();
                harness.commit(&coordinator, [create_put(id, "open")]).await;
                harness.sleep_millis(4_000).await;
            }
            is_finished.set(true);
        };
        let recover = async |index: NodeId| {
            harness.sleep_millis(index * 200).await;
            while !is_finished.get() {
                let report = recover_groups(&coordinator, &[], index.is_multiple_of(2)).await.unwrap();
                assert!(report.groups.is_empty() && report.skipped.is_empty(), "{report:?}");
            }
        };
        join(move_shards, join_all((0..12).map(recover))).await;
        network.heal();
        harness.converge().await;
        harness.assert_tickets(0..4).await;
    });
}

#[test]
fn delayed_step_leaves_a_shard_alone_that_has_resumed() {
    let create_cluster = |simulation| Cluster::new(simulation, 3, 0, Tuning::create_for_simulation());
    run_scenario_on(0..2, create_cluster, (1, 2), async |harness| {
        let shards = call_node(harness, async |node| node.get_shards("main", false).await).await.unwrap();
        let [kept, lost] = [0, 1].map(|index| harness.cluster.get_member(shards[0].replicas[index].node));
        let coordinator = harness.cluster.get_member(6 - kept.id - lost.id);
        harness.commit(&kept, [create_put(0, "open")]).await;
        let network = harness.cluster.simulation.get_network();
        network.set_link_conditions(&coordinator.host, &kept.host, create_slow_link(100));
        lost.host.cut_power();
        lost.host.get_disk().wipe();
        let hold_step = async {
            while kept.host.get_disk().list_files().iter().all(|(path, _)| !path.ends_with("recovery-record")) {
                harness.sleep_millis(1).await;
            }
            // The three calls of the second plan have then been answered, and the step is in flight.
            harness.sleep_millis(350).await;
            network.block_link(&coordinator.host, &kept.host);
            harness.sleep_millis(100).await;
        };
        let recover = async {
            harness.sleep_millis(5_000).await;
            recover_groups(&coordinator, &[lost.id], true).await.unwrap()
        };
        let repair = async {
            harness.cluster.keep_stopped(&lost, hold_step).await;
            lost.start();
            harness.sleep_millis(1_500).await;
            network.heal();
        };
        assert_eq!(join(recover, repair).await.0.groups, []);
        harness.assert_tickets(0..1).await;
    });
}
