//! Rollbacks that the former leader cannot notice, because it was stopped or paused during the lost writes.

use raftsearch_multiraft::{Tuning, get_election_number};
use raftsearch_runtime::Pool;
use raftsearch_simulation::LinkConditions;

use crate::harness::{Cluster, GROUP, milliseconds, run_group};

/// Nodes 2 and 3 commit 10 entries. Node 2 is rolled back, and commits `later_count` others with node 1. Both branches have
/// had one election. Node 3 then returns, and must halt without becoming ready.
async fn assert_diverged_logs_halt(cluster: &Cluster, later_count: usize) {
    cluster.sleep(500).await;
    cluster.get_host(1).kill();
    let image = cluster.get_host(2).get_disk().create_image();
    cluster.write_many(GROUP, 10).await;
    cluster.sleep(500).await;
    let get_election = |node| get_election_number(cluster.get_replica(node, GROUP).get_durable_vote().0);
    let lost_election = get_election(3);
    [2, 3].into_iter().for_each(|node| cluster.get_host(node).kill());
    cluster.forget_commits_above(GROUP, 0);
    cluster.get_host(2).get_disk().restore_image(&image);
    [1, 2].into_iter().for_each(|node| cluster.start(node));
    cluster.write_many(GROUP, 1).await;
    assert!(get_election(1) == lost_election || cluster.get_last_committed_index(GROUP) > 1 << 32);
    cluster.write_many(GROUP, later_count - 1).await;
    cluster.sleep(2_000).await;
    cluster.start(3);
    let is_halted = |node| cluster.find_replica(node, GROUP).is_some_and(|replica| replica.is_halted());
    let have_both_halted = || {
        assert!(!cluster.find_replica(3, GROUP).is_some_and(|replica| replica.is_ready()));
        is_halted(1) && is_halted(3)
    };
    cluster.wait_until("the group halts", have_both_halted).await;
}

#[test]
fn logs_that_diverge_in_one_election_halt() {
    for later_count in [5, 10, 20] {
        run_group(Tuning::default(), async |cluster| assert_diverged_logs_halt(cluster, later_count).await);
    }
}

#[test]
fn a_diverged_log_halts_although_the_other_branch_is_compacted() {
    run_group(Tuning::create_for_small_logs(), async |cluster| {
        cluster.raise_to_latest_version().await;
        assert_diverged_logs_halt(cluster, 1_000).await;
    });
}

#[test]
fn a_diverged_log_halts_although_the_other_branch_has_jumped() {
    run_group(Tuning::default(), async |cluster| {
        cluster.raise_to_latest_version().await;
        // The rolled-back disk still has the record of this start on copied files.
        cluster.get_host(2).kill();
        let disk = cluster.get_host(2).get_disk();
        disk.restore_files(&disk.create_image());
        cluster.start(2);
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
        assert_diverged_logs_halt(cluster, 5).await;
        assert!(cluster.get_last_committed_index(GROUP) > 1 << 32);
    });
}

#[test]
fn a_paused_leader_forms_no_majority_with_a_rolled_back_voter() {
    run_group(Tuning::default(), async |cluster| {
        let network = cluster.simulation.get_network();
        let limit_frames_of_node_3 = || {
            let conditions = LinkConditions { max_frame_bytes: Some(20), ..LinkConditions::default() };
            for node in [1, 2] {
                network.set_link_conditions(cluster.get_host(3), cluster.get_host(node), conditions.clone());
            }
        };
        cluster.sleep(500).await;
        cluster.get_host(1).pause();
        // A partition would hold the frames, whose term would later depose the leader.
        for node in [2, 3] {
            let conditions = LinkConditions { loss_probability: 1.0, ..LinkConditions::default() };
            network.set_link_conditions(cluster.get_host(node), cluster.get_host(1), conditions);
        }
        let image = cluster.get_host(2).get_disk().create_image();
        cluster.write_through(&[2, 3], GROUP, 8).await;
        [2, 3].into_iter().for_each(|node| cluster.get_host(node).cut_power());
        cluster.get_host(2).get_disk().restore_image(&image);
        limit_frames_of_node_3();
        [2, 3].into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(5_000).await;
        cluster.heal();
        limit_frames_of_node_3();
        cluster.get_host(1).resume();
        for _ in 0..500 {
            assert!(cluster.get_replica(1, GROUP).read_index().await.is_err());
            assert!(!cluster.get_replica(2, GROUP).is_ready());
            cluster.sleep(10).await;
        }
        assert!(cluster.find_node(1).unwrap().is_node_alive(2));
        cluster.heal();
        // Node 3 then exposes the rollback, and node 2 stops.
        cluster.wait_until_converged(GROUP, &[1, 3]).await;
    });
}

#[test]
fn a_restart_of_each_follower_in_turn_causes_no_election() {
    run_group(Tuning::default(), async |cluster| {
        let vote = cluster.get_replica(1, GROUP).get_durable_vote();
        for node in [2, 3, 2] {
            cluster.start(node);
            cluster.write_many(GROUP, 10).await;
            cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
        }
        assert_eq!(cluster.get_replica(1, GROUP).get_durable_vote(), vote);
    });
}

#[test]
fn a_rolled_back_voter_does_not_outvote_a_node_that_still_reads_its_log() {
    run_group(Tuning::default(), async |cluster| {
        cluster.get_host(3).kill();
        cluster.sleep(2_000).await;
        let image = cluster.get_host(2).get_disk().create_image();
        cluster.write_through(&[1], GROUP, 8).await;
        [1, 2].into_iter().for_each(|node| cluster.get_host(node).kill());
        cluster.get_host(2).get_disk().restore_image(&image);
        cluster.list_nodes().for_each(|node| cluster.start(node));
        // The first job, which locks the directory, is already scheduled. The second reads the log.
        cluster.get_host(1).set_pool_latency(Pool::Log, milliseconds(10)..=milliseconds(10));
        cluster.sleep(1).await;
        cluster.get_host(1).set_pool_latency(Pool::Log, milliseconds(12_000)..=milliseconds(12_000));
        cluster.sleep(1_000).await;
        cluster.get_host(1).set_pool_latency(Pool::Log, milliseconds(1)..=milliseconds(1));
        cluster.wait_until_placed(GROUP, &[1, 2, 3], &[]).await;
    });
}
