//! Replicas that answer heartbeats, but do not replicate, store or apply entries.

use raftsearch_multiraft::{Pressure, ProposeError, Tuning};
use raftsearch_runtime::Pool;
use raftsearch_simulation::{DiskOperation, LinkConditions};

use crate::harness::{Cluster, GROUP, milliseconds, run_group};

const MAX_FRAME_BYTES: usize = 1_400;

fn drop_large_frames(cluster: &Cluster, follower: u64) {
    let conditions = LinkConditions { max_frame_bytes: Some(MAX_FRAME_BYTES), ..Default::default() };
    cluster.simulation.get_network().set_link_conditions(cluster.get_host(1), cluster.get_host(follower), conditions);
}

#[test]
fn a_leader_that_cannot_commit_refuses_proposals_and_serves_reads() {
    for is_disk_hanging in [true, false] {
        run_group(Tuning::default(), async |cluster| {
            cluster.get_host(3).kill();
            let set_log_latency = |latency| cluster.get_host(2).set_pool_latency(Pool::Log, latency..=latency);
            if is_disk_hanging {
                set_log_latency(milliseconds(10_000))
            } else {
                drop_large_frames(cluster, 2)
            }
            drop(cluster.propose(1, GROUP, MAX_FRAME_BYTES));
            cluster.sleep(2_000).await;
            for _ in 0..10 {
                assert_eq!(cluster.propose(1, GROUP, 8).await, Err(ProposeError::NoQuorum));
                cluster.get_replica(1, GROUP).read_index().await.unwrap();
                cluster.sleep(500).await;
            }
            cluster.heal();
            set_log_latency(milliseconds(1));
            cluster.write_many(GROUP, 1).await;
            cluster.wait_until_converged(GROUP, &[1, 2]).await;
        });
    }
}

#[test]
fn followers_whose_writes_fail_are_no_storing_majority() {
    run_group(Tuning::default(), async |cluster| {
        let set_failure =
            |operation| [2, 3].map(|node| cluster.get_host(node).get_disk().set_failing_operation(operation));
        set_failure(Some(DiskOperation::Write));
        drop(cluster.propose(1, GROUP, 8));
        cluster.sleep(2_000).await;
        for _ in 0..50 {
            assert!(cluster.get_replica(1, GROUP).lacks_storing_majority());
            cluster.sleep(100).await;
        }
        set_failure(None);
        cluster.write_many(GROUP, 1).await;
    });
}

#[test]
fn a_leader_whose_entries_reach_no_follower_is_replaced() {
    run_group(Tuning::default(), async |cluster| {
        [2, 3].into_iter().for_each(|follower| drop_large_frames(cluster, follower));
        drop(cluster.propose(1, GROUP, MAX_FRAME_BYTES));
        let start_time = cluster.simulation.get_elapsed();
        cluster.write_through(&[2, 3], GROUP, MAX_FRAME_BYTES).await;
        assert!(cluster.simulation.get_elapsed() - start_time < milliseconds(2_000));
        cluster.sleep(5_000).await;
        assert!(!cluster.get_replica(1, GROUP).is_leader());
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
    });
}

#[test]
fn a_large_entry_on_a_slow_network_commits_without_an_election() {
    for bytes_per_second in [2 << 20, 100 << 10] {
        run_group(Tuning::default(), async |cluster| {
            let conditions = LinkConditions { bytes_per_second: Some(bytes_per_second), ..Default::default() };
            cluster.simulation.get_network().set_conditions(conditions);
            cluster.propose(1, GROUP, 8 << 20).await.unwrap();
            assert_eq!(
                raftsearch_multiraft::get_election_number(cluster.get_replica(1, GROUP).get_durable_vote().0),
                1
            );
        });
    }
}

#[test]
fn a_leader_that_applies_nothing_hands_over_only_to_a_follower_that_applies() {
    for (stalled_nodes, expected_leader) in [(&[1, 2][..], 3), (&[1, 2, 3], 1)] {
        run_group(Tuning::default(), async |cluster| {
            for &node in stalled_nodes {
                *cluster.find_reader(node, GROUP).unwrap().pressure.lock() = Pressure::PauseApply;
            }
            drop(cluster.propose(1, GROUP, 8));
            cluster.sleep(1_500).await;
            for _ in 0..100 {
                assert_eq!(cluster.list_leaders(GROUP), [expected_leader]);
                cluster.sleep(50).await;
            }
        });
    }
}

#[test]
fn an_election_waits_for_one_sync_of_a_slow_voter() {
    for slow_node in [2, 3] {
        run_group(Tuning::default(), async |cluster| {
            cluster.get_host(slow_node).set_pool_latency(Pool::Log, milliseconds(3_000)..=milliseconds(3_000));
            cluster.get_host(1).kill();
            let has_leader = || !cluster.list_leaders(GROUP).is_empty();
            assert!(cluster.simulation.wait_until(milliseconds(6_500), has_leader).await);
            assert!(!cluster.simulation.wait_until(milliseconds(20_000), || !has_leader()).await);
        });
    }
}

#[test]
fn the_durable_commit_index_advances_while_a_slow_log_always_has_a_batch_in_flight() {
    run_group(Tuning::default(), async |cluster| {
        let index = cluster.write_through(&[1], GROUP, 8).await;
        cluster.get_host(2).set_pool_latency(Pool::Log, milliseconds(1_000)..=milliseconds(1_000));
        let mut is_durable = false;
        for _ in 0..100 {
            cluster.write_through(&[1], GROUP, 8).await;
            let (runtime, replica) = (cluster.simulation.get_runtime(), cluster.get_replica(2, GROUP));
            let persist = replica.persist_commit_index(index + 1);
            is_durable = runtime.timeout_at(runtime.now() + milliseconds(50), persist).await.is_ok();
            cluster.sleep(50).await;
        }
        assert!(is_durable);
    });
}
