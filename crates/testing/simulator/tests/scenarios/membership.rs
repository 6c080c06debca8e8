//! Replicas move, and directories are prepared, while disks misbehave.

use std::time::Duration;

use raftsearch_model::{Consistency, NodeState};
use raftsearch_multiraft::GroupId;
use raftsearch_node::Tuning;
use raftsearch_runtime::Pool;
use raftsearch_simulation::{DiskOperation, Host};
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::harness::*;

fn count_replicas(member: &SimulatedNode) -> usize {
    member.get_node().and_then(|node| node.get_multiraft()).map_or(0, |multiraft| multiraft.list_groups().len())
}

/// The receiving node must durably know that it is the only voter before the drained node gives up its replica.
#[test]
fn shard_survives_a_power_loss_just_after_its_previous_replica_is_gone() {
    for log_latency in [30, 300, 900, 3000].map(Duration::from_millis) {
        run_scenario(0..6, (1, 1), async |harness| {
            let [owner, receiver, other] = harness.list_roles().await;
            harness.commit(&owner, (0..10).map(|id| create_put(id, "open"))).await;
            harness.cluster.drain_member(&owner).await.unwrap();
            receiver.host.set_pool_latency(Pool::Log, log_latency..=log_latency);
            let is_gone = harness.cluster.simulation.wait_until(Duration::from_secs(60), || count_replicas(&owner) < 2);
            assert!(is_gone.await);
            assert_eq!((count_replicas(&receiver), count_replicas(&other)), (2, 1));
            receiver.host.cut_power();
            receiver.host.set_pool_latency(Pool::Log, Duration::ZERO..=Duration::ZERO);
            harness.assert_tickets(0..10).await;
        });
    }
}

/// The receiver is not needed by the metadata group here, so its stalled disk does not delay the drained node's removal.
#[test]
fn shard_survives_a_stalled_log_at_any_step_of_a_move_and_a_power_loss_after_the_drain() {
    let (step, stall) = (Duration::from_millis(20), Duration::from_secs(4));
    for step_count in 0..25 {
        run_scenario(0..1, (1, 1), async |harness| {
            let (cluster, [owner, receiver, _]) = (harness.cluster, harness.list_roles().await);
            cluster.join_node();
            cluster.join_node();
            harness.commit(&owner, (0..10).map(|id| create_put(id, "open"))).await;
            harness.converge().await;
            receiver.host.set_pool_latency(Pool::Log, step..=step);
            cluster.drain_member(&owner).await.unwrap();
            assert!(cluster.simulation.wait_until(stall, || count_replicas(&receiver) == 2).await);
            cluster.simulation.sleep(step * step_count).await;
            receiver.host.set_pool_latency(Pool::Log, stall..=stall);
            let _ = cluster.simulation.wait_until(stall, || count_replicas(&owner) < 2).await;
            receiver.host.cut_power();
            receiver.host.set_pool_latency(Pool::Log, Duration::ZERO..=Duration::ZERO);
            harness.assert_tickets(0..10).await;
        });
    }
}

/// A purge removes the files of an older checkpoint, even while one of them is being read for a new replica.
#[test]
fn purge_during_a_snapshot_transfer_does_not_count_as_damage() {
    run_scenario(0..20, (1, 1), async |harness| {
        let [owner, ..] = harness.list_roles().await;
        harness.commit(&owner, (0..600).map(|id| create_put(id, "open"))).await;
        owner.host.set_pool_latency(Pool::Disk, Duration::ZERO..=Duration::from_millis(100));
        harness.cluster.drain_member(&owner).await.unwrap();
        harness.sleep_millis(300).await;
        for id in 597..600 {
            harness.commit(&harness.cluster.get_member(2), [create_delete(id)]).await;
            // It fails if the drained node exits meanwhile.
            drop(harness.cluster.purge_collection(&harness.cluster.get_member(2)).await);
        }
        harness.assert_tickets(0..597).await;
        assert_eq!(harness.get_counter("raftsearch_raft_damaged_replicas_total"), 0);
    });
}

#[test]
fn only_replica_survives_a_write_error_while_it_is_opened() {
    run_scenario(0..3, (1, 1), async |harness| {
        let [owner, ..] = harness.list_roles().await;
        harness.commit(&owner, (0..10).map(|id| create_put(id, "open"))).await;
        harness.converge().await;
        owner.host.kill();
        owner.host.get_disk().set_failing_paths("/groups/1");
        owner.host.get_disk().set_failing_operation(Some(DiskOperation::Write));
        harness.sleep_millis(2000).await;
        assert!(harness.search(&owner, create_search(Consistency::Local)).await.unwrap().is_err());
        owner.host.get_disk().set_failing_operation(None);
        harness.assert_tickets(0..10).await;
    });
}

/// The metadata must know of the receiver before the move ends, or the drain removes the only replica.
#[test]
fn drain_keeps_the_receiver_of_a_move_that_was_cut_off_from_the_metadata() {
    let create_cluster = |simulation| Cluster::new(simulation, 5, 0, Tuning::create_for_simulation());
    run_scenario_on(0..2, create_cluster, (1, 1), async |harness| {
        let cluster = harness.cluster;
        let owner = cluster.list_members().into_iter().find(|member| count_replicas(member) == 2).unwrap();
        harness.commit(&owner, (0..10).map(|id| create_put(id, "open"))).await;
        let replica = cluster.get_multiraft(owner.id).unwrap().get_replica(GroupId(1)).unwrap();
        cluster.drain_member(&owner).await.unwrap();
        let has_learner = || !replica.get_configuration().learners.is_empty();
        assert!(cluster.simulation.wait_until(Duration::from_secs(10), has_learner).await);
        let receiver = cluster.get_member(replica.get_configuration().learners[0].node);
        let is_cut_off =
            |host: &Host| [&owner, &receiver].iter().any(|member| member.host.get_name() == host.get_name());
        let (minority, majority): (Vec<_>, Vec<_>) = cluster.list_hosts().into_iter().partition(is_cut_off);
        cluster.simulation.get_network().partition(&minority, &majority);
        cluster.wait_until(Duration::from_secs(300), async || cluster.drain_member(&receiver).await).await.unwrap();
        harness.sleep_millis(20_000).await;
        cluster.simulation.get_network().heal();
        harness.assert_tickets(0..10).await;
    });
}

/// Only the metadata introduces them to each other.
#[test]
fn drained_initial_members_that_join_at_once_on_empty_directories_reach_each_other() {
    run_scenario(0..3, (1, 1), async |harness| {
        let (cluster, initial_members) = (harness.cluster, harness.cluster.list_members());
        let member = cluster.join_node();
        harness.converge().await;
        harness.commit(&member, [create_put(0, "open")]).await;
        let drain_initial_members = async || {
            for initial_member in &initial_members {
                cluster
                    .wait_until(Duration::from_secs(20), async || cluster.drain_member(initial_member).await)
                    .await
                    .unwrap();
                assert!(
                    cluster.simulation.wait_until(Duration::from_secs(40), || !initial_member.host.is_running()).await
                );
            }
        };
        drain_initial_members().await;
        harness.sleep_millis(10_000).await;
        for initial_member in &initial_members {
            initial_member.host.get_disk().wipe();
            initial_member.start();
        }
        harness.sleep_millis(20_000).await;
        // The member could relay their frames.
        cluster.simulation.get_network().partition(
            std::slice::from_ref(&member.host),
            &Vec::from_iter(initial_members.iter().map(|initial_member| initial_member.host.clone())),
        );
        harness.sleep_millis(3000).await;
        for initial_member in &initial_members {
            let nodes = initial_member
                .call(Duration::from_secs(5), async |node| node.get_nodes().await)
                .await
                .unwrap()
                .unwrap();
            let up_nodes = nodes.iter().filter(|node| node.state == NodeState::Up).map(|node| node.id);
            assert_eq!(Vec::from_iter(up_nodes), [1, 2, 3], "node {}", initial_member.id);
        }
        cluster.simulation.get_network().heal();
        drain_initial_members().await;
        harness.assert_tickets(0..1).await;
    });
}

#[test]
fn move_leaves_a_destination_whose_disk_hangs() {
    run_scenario(0..2, (1, 1), async |harness| {
        let [owner, receiver, other] = harness.list_roles().await;
        harness.commit(&owner, (0..10).map(|id| create_put(id, "open"))).await;
        harness.cluster.drain_member(&owner).await.unwrap();
        let hang_duration = Duration::from_secs(30);
        receiver.host.set_pool_latency(Pool::Log, hang_duration..=hang_duration);
        assert!(harness.cluster.simulation.wait_until(hang_duration, || count_replicas(&owner) < 2).await);
        assert_eq!(count_replicas(&other), 2);
        receiver.host.set_pool_latency(Pool::Log, Duration::ZERO..=Duration::ZERO);
    });
}
