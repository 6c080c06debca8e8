//! The known hazards of `raft-rs` 0.7, each provoked in a whole cluster.

use std::time::Duration;

use futures::future::{join, join_all};
use raftsearch_multiraft::{Pressure, ProposeError, ReadError, Tuning};
use raftsearch_simulation::LinkConditions;
use raftsearch_transport::Lane;
use rand::Rng;

use crate::harness::{Cluster, GROUP, milliseconds, run_cluster, run_group};

/// Runs `test` on four nodes with [`GROUP`] on the first three, which node 1 leads.
fn run_with_spare_node(seed: u64, tuning: Tuning, test: impl AsyncFnOnce(&Cluster)) {
    run_cluster(seed, 4, tuning, async |cluster| {
        cluster.create_group(GROUP, &[1, 2, 3], 1);
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
        test(cluster).await;
    });
}

fn create_reordering(max_reorder_delay: Duration) -> LinkConditions {
    LinkConditions { reorder_probability: 0.3, duplication_probability: 0.2, max_reorder_delay, ..Default::default() }
}

fn set_follower_pressure(cluster: &Cluster, pressure: Pressure) {
    for node in [2, 3] {
        *cluster.find_reader(node, GROUP).unwrap().pressure.lock() = pressure;
    }
}

/// `raft-rs` panics on a heartbeat whose commit index is past the end of the log, as on a replica that lost its disk.
#[test]
fn an_emptied_replica_survives_heartbeats_and_read_probes() {
    run_group(Tuning::default(), async |cluster| {
        cluster.write_many(GROUP, 20).await;
        let old_replica = cluster.get_replica(3, GROUP).get_replica_id();
        cluster.get_host(3).kill();
        cluster.get_host(3).get_disk().wipe();
        cluster.start(3);
        for _ in 0..500 {
            assert!(
                cluster.get_replica(1, GROUP).read_index().await.unwrap() >= cluster.get_last_committed_index(GROUP)
            );
            assert!(cluster.find_replica(3, GROUP).is_none_or(|replica| replica.get_replica_id() != old_replica));
            cluster.sleep(2).await;
        }
        cluster.wait_until_placed(GROUP, &[1, 2, 3], &[]).await;
    });
}

/// Messages for the replica of the empty disk must not make the intact disk delete its own replica.
#[test]
fn an_intact_disk_that_returns_after_an_empty_one_is_a_voter_in_the_end() {
    for seed in 0..60 {
        run_with_spare_node(seed, Tuning::default(), async |cluster| {
            cluster.write_many(GROUP, 5).await;
            cluster.get_host(3).kill();
            let disk = cluster.get_host(3).get_disk();
            let image = disk.create_image();
            disk.wipe();
            cluster.start(3);
            let has_learner = || !cluster.get_replica(1, GROUP).get_configuration().learners.is_empty();
            cluster.wait_until("the empty disk is a learner", has_learner).await;
            cluster.get_host(3).kill();
            disk.restore_image(&image);
            let latency = milliseconds(1)..=milliseconds(30);
            cluster.simulation.get_network().set_conditions(LinkConditions { latency, ..Default::default() });
            cluster.sleep(seed).await;
            cluster.start(3);
            cluster.wait_until_placed(GROUP, &[1, 2, 3], &[]).await;
        });
    }
}

/// `raft-rs` counts a late response for an earlier read with the same context, as in
/// <https://github.com/etcd-io/etcd/issues/20418>.
#[test]
fn late_responses_never_let_a_deposed_leader_serve_a_stale_read() {
    // The deposed leader keeps believing in its leadership for long.
    let tuning = Tuning { quorum_timeout: milliseconds(5_000), ..Tuning::default() };
    run_group(tuning, async |cluster| {
        let (network, leader) = (cluster.simulation.get_network(), cluster.get_replica(1, GROUP));
        let set_response_conditions = |conditions: LinkConditions| {
            for node in [2, 3] {
                network.set_link_conditions(cluster.get_host(node), cluster.get_host(1), conditions.clone());
            }
        };
        // The leader repeats its probe until the first response arrives, so many more are then in flight.
        set_response_conditions(LinkConditions {
            latency: milliseconds(1_500)..=milliseconds(1_500),
            ..Default::default()
        });
        let first_read = leader.read_index();
        cluster.sleep(1_400).await;
        set_response_conditions(LinkConditions { loss_probability: 1.0, ..Default::default() });
        [2, 3].into_iter().for_each(|node| network.block_link(cluster.get_host(1), cluster.get_host(node)));
        assert!(first_read.await.is_ok());
        cluster.write_through(&[2, 3], GROUP, 8).await;
        assert!(leader.is_leader());
        assert!(leader.read_index().await.is_err());
    });
}

/// `raft-rs` does not campaign while a configuration entry is unapplied, and scans all unapplied entries to find out.
#[test]
fn stalled_state_machines_with_a_long_tail_and_a_configuration_change_elect_a_leader() {
    run_with_spare_node(1, Tuning::default(), async |cluster| {
        set_follower_pressure(cluster, Pressure::PauseApply);
        let applied_index = cluster.get_replica(2, GROUP).get_applied_index();
        assert!(join_all((0..5_000).map(|_| cluster.propose(1, GROUP, 8))).await.iter().all(Result::is_ok));
        cluster.set_target(GROUP, &[1, 2, 3], &[4]);
        let knows_learner = |node| cluster.get_replica(node, GROUP).get_configuration().learners.len() == 1;
        cluster.wait_until("the followers know the learner", || knows_learner(2) && knows_learner(3)).await;
        cluster.get_host(1).kill();
        cluster.wait_until("a follower leads", || !cluster.list_leaders(GROUP).is_empty()).await;
        let leader = cluster.get_replica(cluster.list_leaders(GROUP)[0], GROUP);
        assert!(leader.read_index().await.unwrap() > cluster.get_last_committed_index(GROUP));
        assert_eq!(leader.get_applied_index(), applied_index);
        set_follower_pressure(cluster, Pressure::Normal);
        cluster.wait_until_converged(GROUP, &[2, 3, 4]).await;
    });
}

/// In `raft-rs`, learners grant votes, and a leader without a majority accepts proposals.
#[test]
fn a_voter_and_a_learner_neither_commit_nor_read_nor_elect() {
    run_with_spare_node(1, Tuning::default(), async |cluster| {
        cluster.set_target(GROUP, &[1, 2, 3], &[4]);
        cluster.wait_until_placed(GROUP, &[1, 2, 3], &[4]).await;
        let replica = cluster.get_replica(1, GROUP);
        let commit_index = replica.get_commit_index();
        [2, 3].into_iter().for_each(|node| cluster.isolate(node));
        let (proposal, read) = join(cluster.propose(1, GROUP, 8), replica.read_index()).await;
        assert_eq!(proposal, Err(ProposeError::Unknown));
        assert!(read.is_err());
        for _ in 0..100 {
            assert_eq!(cluster.propose(1, GROUP, 8).await, Err(ProposeError::NoQuorum));
            assert_eq!(replica.read_index().await, Err(ReadError::NoQuorum));
            assert_eq!((cluster.list_leaders(GROUP), replica.get_commit_index()), (vec![], commit_index));
            cluster.sleep(50).await;
        }
        cluster.heal();
        cluster.wait_until_converged(GROUP, &[1, 2, 3, 4]).await;
    });
}

/// In `raft-rs`, a follower forwards proposals, so one that was reported as refused could commit.
#[test]
fn followers_and_learners_never_forward_a_proposal() {
    run_with_spare_node(1, Tuning::default(), async |cluster| {
        cluster.set_target(GROUP, &[1, 2, 3], &[4]);
        cluster.wait_until_placed(GROUP, &[1, 2, 3], &[4]).await;
        for node in 2..=4 {
            assert_eq!(cluster.propose(node, GROUP, 8).await, Err(ProposeError::NotLeader { hint: Some(1) }));
        }
        cluster.sleep(1_000).await;
        assert_eq!(cluster.get_commands(1, GROUP), []);
    });
}

/// `raft-rs` draws its election timeouts from a generator that no seed controls.
#[test]
fn elections_replay_from_the_seed() {
    let compute_trace_hash = |seed| {
        let mut trace_hash = 0;
        run_with_spare_node(seed, Tuning::default(), async |cluster| {
            cluster.simulation.get_network().set_conditions(create_reordering(milliseconds(30)));
            for node in [1, 2, 3, 1] {
                cluster.isolate(node);
                cluster.write_many(GROUP, 5).await;
                cluster.heal();
            }
            cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
            trace_hash = cluster.simulation.get_trace_hash();
        });
        trace_hash
    };
    let first_hash = compute_trace_hash(1);
    assert!((0..10).all(|_| compute_trace_hash(1) == first_hash));
    assert_ne!(compute_trace_hash(2), first_hash);
}

/// In `raft-rs`, a late rejection can move a follower's next index below its matched index, and so behind the log.
#[test]
fn late_rejections_do_not_stall_a_follower() {
    for seed in 0..10 {
        run_with_spare_node(seed, Tuning::create_for_small_logs(), async |cluster| {
            let (network, leader, follower) =
                (cluster.simulation.get_network(), cluster.get_host(1), cluster.get_host(3));
            network.set_link_conditions(
                leader,
                follower,
                LinkConditions { loss_probability: 0.2, ..Default::default() },
            );
            network.set_link_conditions(follower, leader, create_reordering(milliseconds(300)));
            cluster.write_many(GROUP, 400).await;
            // Node 3 is now needed for every commit.
            cluster.get_host(2).kill();
            cluster.write_many(GROUP, 20).await;
            cluster.wait_until_converged(GROUP, &[1, 3]).await;
        });
    }
}

/// The protobuf parser of `raft-rs` recurses without a limit (RUSTSEC-2024-0437), so peers' bytes must not reach it.
#[test]
fn malformed_frames_are_dropped() {
    const FRAME_SERVICE: u8 = 1;
    const SNAPSHOT_SERVICE: u8 = 2;
    const START_GROUP_TAG: u8 = 0x7b;
    /// `Removed` and `Halt` have no fields, so random bytes can form these valid messages, which stop a replica.
    const STOPPING_VARIANTS: [u8; 2] = [12, 13];
    run_with_spare_node(1, Tuning::default(), async |cluster| {
        let (sender, mut generator) = (cluster.find_node(4).unwrap(), cluster.simulation.create_generator());
        for round in 0..2_000 {
            let mut body: Vec<u8> = match round {
                0 => vec![START_GROUP_TAG; 1 << 20],
                _ => (0..generator.random_range(0..60)).map(|_| generator.random::<u8>() >> (round % 8)).collect(),
            };
            body.retain(|byte| !STOPPING_VARIANTS.contains(byte));
            let watermark = sender.get_identity().create_watermark(1).unwrap();
            let frame = [&watermark[..], &[1, 0], &body].concat();
            sender.get_transport().send(1, Lane::Replication, FRAME_SERVICE, &frame).unwrap();
            sender.get_transport().send(1, Lane::Bulk, SNAPSHOT_SERVICE, &[&[1], &body[..]].concat()).unwrap();
        }
        cluster.write_many(GROUP, 5).await;
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
    });
}
