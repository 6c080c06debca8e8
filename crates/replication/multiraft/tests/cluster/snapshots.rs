//! Checkpoints, WAL truncation, snapshots and the repair of damaged replicas.

use raftsearch_multiraft::{GroupId, Pressure, Tuning};
use raftsearch_simulation::DiskOperation;

use crate::harness::{Cluster, GROUP, milliseconds, run_cluster, run_group};

/// Several times the retained size of [`Tuning::create_for_small_logs`], and far below what the tests write.
const MAX_WAL_BYTES: u64 = 160 << 10;

fn create_throttled_tuning() -> Tuning {
    Tuning { snapshot_bytes_per_second: 40 << 10, ..Tuning::create_for_small_logs() }
}

async fn wait_for_received_bytes(cluster: &Cluster, node: u64, byte_count: u64) {
    cluster
        .wait_until("a snapshot is partly received", || cluster.count_file_bytes(node, "incoming") >= byte_count)
        .await;
}

#[test]
fn idle_groups_and_dead_followers_do_not_pin_the_wal() {
    run_group(Tuning::create_for_small_logs(), async |cluster| {
        let (idle, leaderless, destroyed) = (GroupId(2), GroupId(3), GroupId(4));
        cluster.create_group(idle, &[1, 2, 3], 1);
        cluster.create_group(leaderless, &[1, 3], 1);
        cluster.create_group(destroyed, &[1], 1);
        for group in [idle, leaderless, destroyed] {
            cluster.write_many(group, 3).await;
        }
        cluster.find_node(1).unwrap().destroy_group(destroyed);
        cluster.get_host(3).cut_power();
        let uncommitted = cluster.propose(1, leaderless, 8);
        cluster.write_many(GROUP, 3000).await;
        assert!(cluster.count_file_bytes(1, "wal") < MAX_WAL_BYTES, "{:?}", cluster.list_files(1, "wal"));
        assert!(uncommitted.await.is_err());
        cluster.get_host(1).cut_power();
        cluster.start(1);
        cluster.start(3);
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
        cluster.wait_until_converged(idle, &[1, 2, 3]).await;
        cluster.wait_until_converged(leaderless, &[1, 3]).await;
        assert_eq!(cluster.get_commands(3, leaderless).len(), 4);
        assert!(cluster.find_replica(1, destroyed).is_none());
        assert_eq!(cluster.list_files(1, "groups/4"), []);
    });
}

#[test]
fn a_burst_of_writes_is_checkpointed_once_it_is_over() {
    run_group(Tuning { checkpoint_wal_bytes: 1 << 20, ..Tuning::default() }, async |cluster| {
        cluster.write_many(GROUP, 1500).await;
        assert_eq!(cluster.list_files(1, "groups/1"), []);
        cluster.wait_until("a checkpoint exists", || !cluster.list_files(1, "groups/1").is_empty()).await;
    });
}

/// <https://github.com/typesense/typesense/issues/2859>
#[test]
fn one_slow_snapshot_suffices_while_the_log_grows() {
    run_group(create_throttled_tuning(), async |cluster| {
        cluster.get_host(3).kill();
        cluster.write_many(GROUP, 1000).await;
        cluster.start(3);
        wait_for_received_bytes(cluster, 3, 1).await;
        let mut handles = vec![cluster.get_replica(3, GROUP)];
        let mut write_count = 0;
        while !cluster.get_replica(3, GROUP).is_ready() {
            cluster.write_many(GROUP, 1).await;
            write_count += 1;
            if handles.last().unwrap().is_closed() {
                handles.push(cluster.get_replica(3, GROUP));
            }
        }
        assert!(write_count > 500, "the transfer must span several compactions");
        assert_eq!(handles.len(), 2);
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
        cluster.write_many(GROUP, 500).await;
        assert!(cluster.list_nodes().all(|node| cluster.count_file_bytes(node, "wal") < MAX_WAL_BYTES));
    });
}

/// <https://github.com/qdrant/qdrant/issues/4072>
#[test]
fn a_snapshot_that_meets_a_full_disk_completes_once_space_returns() {
    for full_nodes in [&[3][..], &[1, 2, 3]] {
        run_group(create_throttled_tuning(), async |cluster| {
            let set_available_bytes = |bytes| {
                full_nodes.iter().for_each(|&node| cluster.get_host(node).get_disk().set_available_bytes(bytes));
            };
            cluster.get_host(3).kill();
            cluster.write_many(GROUP, 1000).await;
            cluster.start(3);
            wait_for_received_bytes(cluster, 3, 50 << 10).await;
            set_available_bytes(Some(0));
            cluster.sleep(10_000).await;
            assert!(cluster.list_nodes().all(|node| cluster.get_replica(node, GROUP).is_ready() == (node != 3)));
            set_available_bytes(None);
            cluster.write_many(GROUP, 5).await;
            cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
        });
    }
}

#[test]
fn a_snapshot_resumes_and_skips_the_files_that_exist() {
    run_group(create_throttled_tuning(), async |cluster| {
        cluster.write_many(GROUP, 2000).await;
        cluster.get_host(3).kill();
        cluster.write_many(GROUP, 1000).await;
        cluster.start(3);
        wait_for_received_bytes(cluster, 3, 150 << 10).await;
        cluster.get_host(3).kill();
        cluster.start(3);
        let start = cluster.simulation.get_elapsed();
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
        // At this rate, the whole state takes 15 s, and the files that node 3 lacked 5 s.
        assert!((cluster.simulation.get_elapsed() - start).as_secs() < 3);
        assert_eq!(cluster.list_files(3, "incoming"), []);
    });
}

#[test]
fn a_damaged_replica_is_repaired_from_its_peers() {
    for (node, restarts) in [(1, false), (2, false), (3, true)] {
        run_group(Tuning::create_for_small_logs(), async |cluster| {
            cluster.write_many(GROUP, 300).await;
            cluster.sleep(500).await;
            // A full file is part of every later checkpoint, on every node.
            let (path, _) = cluster.list_files(node, "groups").into_iter().max_by_key(|(_, length)| *length).unwrap();
            cluster.get_host(node).get_disk().modify_file(&path, |content| content[5] ^= 1).unwrap();
            if restarts {
                cluster.get_host(node).kill();
                cluster.start(node);
            } else {
                cluster.get_replica(node, GROUP).report_corruption();
                assert!(!cluster.get_replica(node, GROUP).is_ready());
                assert_eq!(cluster.get_replica(node, GROUP).inspect_tail(0, |_, _| {}), None);
            }
            cluster.write_many(GROUP, 5).await;
            cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
            assert_eq!(cluster.get_replica(node, GROUP).get_replica_id(), node);
            let read_file = |node| cluster.get_host(node).get_disk().read_file(&path).unwrap();
            assert_eq!(read_file(node), read_file(node % 3 + 1));
        });
    }
}

#[test]
fn a_damaged_replica_without_a_peer_does_not_pin_the_wal() {
    run_group(Tuning::create_for_small_logs(), async |cluster| {
        let damaged = GroupId(2);
        cluster.create_group(damaged, &[1], 1);
        cluster.write_many(damaged, 10).await;
        cluster.sleep(500).await;
        cluster.get_replica(1, damaged).report_corruption();
        cluster.write_many(GROUP, 3000).await;
        assert!(cluster.count_file_bytes(1, "wal") < MAX_WAL_BYTES);
        cluster.get_host(1).cut_power();
        cluster.start(1);
        cluster.wait_until_converged(damaged, &[1]).await;
    });
}

#[test]
fn a_damaged_source_is_not_copied_and_gets_repaired() {
    run_group(Tuning::create_for_small_logs(), async |cluster| {
        cluster.get_host(3).kill();
        cluster.write_many(GROUP, 500).await;
        cluster.sleep(500).await;
        let damaged_replica = cluster.get_replica(2, GROUP);
        for (path, _) in cluster.list_files(2, "groups") {
            cluster.get_host(2).get_disk().modify_file(&path, |content| content[5] ^= 1).unwrap();
        }
        cluster.start(3);
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
        assert!(damaged_replica.is_closed());
    });
}

#[test]
fn a_file_whose_sync_failed_is_durable_before_the_only_other_replica_is_removed() {
    for seed in 0..8 {
        run_cluster(seed, 2, Tuning::create_for_small_logs(), async |cluster| {
            cluster.create_group(GROUP, &[1], 1);
            cluster.write_many(GROUP, 300).await;
            let host = cluster.get_host(2);
            host.get_disk().set_failing_paths(".partial");
            host.get_disk().set_failing_operation(Some(DiskOperation::Sync));
            cluster.set_target(GROUP, &[2], &[]);
            cluster.wait_until("a file is created", || !cluster.list_files(2, ".partial").is_empty()).await;
            cluster.sleep(50).await;
            host.get_disk().set_failing_operation(None);
            cluster.wait_until_placed(GROUP, &[2], &[]).await;
            host.cut_power();
            cluster.start(2);
            cluster.wait_until_converged(GROUP, &[2]).await;
        });
    }
}

#[test]
fn a_paused_state_machine_applies_entries_once_its_disk_is_full() {
    run_group(Tuning::default(), async |cluster| {
        *cluster.find_reader(2, GROUP).unwrap().pressure.lock() = Pressure::PauseApply;
        let index = cluster.write_through(&[1], GROUP, 8).await;
        cluster.sleep(500).await;
        assert!(cluster.get_replica(2, GROUP).get_applied_index() < index);
        cluster.get_host(2).get_disk().set_available_bytes(Some(0));
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
    });
}

#[test]
fn the_reserve_file_covers_a_write_as_large_as_the_data() {
    run_cluster(1, 1, Tuning::default(), async |cluster| {
        cluster.create_group(GROUP, &[1], 1);
        cluster.write_through(&[1], GROUP, 2 << 20).await;
        cluster.sleep(2000).await;
        cluster.get_host(1).get_disk().set_available_bytes(Some(0));
        let _proposal = cluster.propose(1, GROUP, 2 << 20);
        cluster.wait_until("the write is applied", || cluster.get_commands(1, GROUP).len() == 2).await;
    });
}

#[test]
fn retries_of_failed_checkpoints_do_not_keep_a_disk_from_counting_as_full() {
    run_group(Tuning::create_for_small_logs(), async |cluster| {
        let host = cluster.get_host(3);
        host.get_disk().set_failing_paths("temporary");
        host.get_disk().set_failing_operation(Some(DiskOperation::Write));
        host.set_pool_latency(raftsearch_runtime::Pool::Disk, milliseconds(100)..=milliseconds(100));
        cluster.write_many(GROUP, 300).await;
        // The headroom is just below zero, and a checkpoint would free more than that.
        host.get_disk().set_available_bytes(Some((192 << 20) - 1000));
        let log = cluster.find_node(3).unwrap().get_identity().get_log().clone();
        cluster.wait_until("the disk is full", || log.is_disk_full()).await;
    });
}
