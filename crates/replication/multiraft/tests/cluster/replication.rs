//! Proposals, reads, restarts and back pressure. All durations are simulated time.

use bytes::Bytes;
use futures::future::join_all;
use raftsearch_multiraft::{GroupId, Pressure, ProposeError, ReadError, Tuning};

use crate::harness::{GROUP, milliseconds, run_cluster, run_group};

#[test]
fn one_node_commits_and_restarts() {
    run_cluster(1, 1, Tuning::create_for_small_logs(), async |cluster| {
        cluster.create_group(GROUP, &[1], 1);
        cluster.write_many(GROUP, 400).await;
        cluster.get_host(1).cut_power();
        cluster.start(1);
        cluster.wait_until_converged(GROUP, &[1]).await;
        assert_eq!(cluster.get_commands(1, GROUP).len(), 400);
        assert!(cluster.get_replica(1, GROUP).read_index().await.unwrap() >= cluster.get_last_committed_index(GROUP));
    });
}

#[test]
fn followers_refuse_and_name_the_leader() {
    run_group(Tuning::default(), async |cluster| {
        assert_eq!(cluster.propose(2, GROUP, 8).await, Err(ProposeError::NotLeader { hint: Some(1) }));
        assert_eq!(cluster.get_replica(3, GROUP).read_index().await, Err(ReadError::NotLeader { hint: Some(1) }));
        assert_eq!(cluster.get_replica(1, GROUP).propose(Bytes::new()).await, Err(ProposeError::InvalidSize));
    });
}

#[test]
fn followers_learn_a_commit_without_a_heartbeat() {
    run_group(Tuning { heartbeat_interval: milliseconds(200), ..Tuning::default() }, async |cluster| {
        for _ in 0..20 {
            let index = cluster.propose(1, GROUP, 8).await.unwrap();
            let start = cluster.simulation.get_elapsed();
            cluster.get_replica(3, GROUP).wait_until_applied(index).await.unwrap();
            assert!(cluster.simulation.get_elapsed() - start < milliseconds(20));
        }
    });
}

#[test]
fn concurrent_proposals_of_many_groups_share_syncs() {
    run_cluster(1, 3, Tuning::default(), async |cluster| {
        let groups = || (1..=64).map(GroupId);
        groups().for_each(|group| cluster.create_group(group, &[1, 2, 3], 1));
        join_all(groups().map(|group| cluster.wait_until_converged(group, &[1, 2, 3]))).await;
        let sync_count = cluster.get_host(2).get_disk().get_sync_count();
        let results = join_all(groups().flat_map(|group| [(); 4].map(|()| cluster.propose(1, group, 100)))).await;
        assert!(results.iter().all(Result::is_ok));
        assert!(cluster.get_host(2).get_disk().get_sync_count() - sync_count <= 4);
    });
}

#[test]
fn large_entries_replicate() {
    run_group(Tuning::default(), async |cluster| {
        cluster.propose(1, GROUP, raftsearch_multiraft::MAX_ENTRY_BYTES).await.unwrap();
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
    });
}

#[test]
fn acknowledged_entries_survive_a_power_loss_of_all_nodes() {
    run_group(Tuning::create_for_small_logs(), async |cluster| {
        for _ in 0..4 {
            cluster.write_many(GROUP, 130).await;
            cluster.list_nodes().for_each(|node| cluster.get_host(node).cut_power());
            cluster.list_nodes().for_each(|node| cluster.start(node));
            cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
        }
    });
}

#[test]
fn a_restarted_replica_is_not_ready_until_it_has_caught_up() {
    run_group(Tuning { entry_cache_bytes: 0, max_append_bytes: 1000, ..Tuning::default() }, async |cluster| {
        cluster.get_host(3).kill();
        cluster.write_many(GROUP, 200).await;
        cluster.start(3);
        cluster
            .wait_until("node 3 is ready", || cluster.find_replica(3, GROUP).is_some_and(|replica| replica.is_ready()))
            .await;
        assert_eq!(cluster.get_commands(3, GROUP).len(), 200);
    });
}

#[test]
fn a_minority_refuses_within_two_seconds_and_its_entry_is_replaced() {
    run_group(Tuning::default(), async |cluster| {
        cluster.isolate(1);
        let (proposal, read) = (cluster.propose(1, GROUP, 8), cluster.get_replica(1, GROUP).read_index());
        cluster.sleep(2000).await;
        assert_eq!(cluster.propose(1, GROUP, 8).await, Err(ProposeError::NoQuorum));
        assert_eq!(proposal.await, Err(ProposeError::Unknown));
        assert!(read.await.is_err());
        cluster.write_through(&[2, 3], GROUP, 8).await;
        cluster.heal();
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
        assert_eq!(cluster.get_commands(1, GROUP).len(), 1);
    });
}

#[test]
fn a_deposed_leader_reports_its_replaced_entry_as_dropped() {
    run_group(Tuning::default(), async |cluster| {
        cluster.get_host(1).pause();
        let proposal = cluster.propose(1, GROUP, 8);
        cluster.write_through(&[2, 3], GROUP, 8).await;
        cluster.get_host(1).resume();
        assert!(matches!(proposal.await, Err(ProposeError::Dropped | ProposeError::NotLeader { .. })));
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
    });
}

#[test]
fn the_tail_holds_acknowledged_entries_until_they_are_published() {
    run_group(Tuning::default(), async |cluster| {
        cluster.get_host(3).kill();
        *cluster.find_reader(2, GROUP).unwrap().pressure.lock() = Pressure::PauseApply;
        let index = cluster.propose(1, GROUP, 8).await.unwrap();
        cluster.sleep(100).await;
        let list_tail = || {
            let mut indexes = Vec::new();
            let summary = cluster.get_replica(2, GROUP).inspect_tail(0, |index, _| indexes.push(index)).unwrap();
            (indexes, summary.last_index)
        };
        assert_eq!(list_tail(), (vec![index], index));
        *cluster.find_reader(2, GROUP).unwrap().pressure.lock() = Pressure::Normal;
        cluster.wait_until_converged(GROUP, &[1, 2]).await;
        assert_eq!(list_tail(), (vec![], index));
    });
}

#[test]
fn a_stalled_follower_bounds_its_tail_and_catches_up() {
    run_group(Tuning { max_group_unapplied_bytes: 4000, ..Tuning::default() }, async |cluster| {
        *cluster.find_reader(3, GROUP).unwrap().pressure.lock() = Pressure::PauseApply;
        cluster.write_many(GROUP, 200).await;
        let mut tail_bytes = 0;
        cluster.get_replica(3, GROUP).inspect_tail(0, |_, data| tail_bytes += data.len());
        assert!(tail_bytes <= 9000, "the tail has {tail_bytes} bytes");
        *cluster.find_reader(3, GROUP).unwrap().pressure.lock() = Pressure::Normal;
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
    });
}

#[test]
fn pressure_refuses_proposals_until_it_ends() {
    run_group(Tuning::default(), async |cluster| {
        *cluster.find_reader(1, GROUP).unwrap().pressure.lock() = Pressure::RefuseProposals;
        cluster.propose(1, GROUP, 8).await.unwrap();
        cluster.sleep(1).await;
        assert_eq!(cluster.propose(1, GROUP, 8).await, Err(ProposeError::Overloaded));
        *cluster.find_reader(1, GROUP).unwrap().pressure.lock() = Pressure::Normal;
        cluster.write_many(GROUP, 1).await;
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
    });
}

#[test]
fn a_leaderless_group_reports_its_full_disks() {
    run_group(Tuning::default(), async |cluster| {
        for node in [2, 3] {
            cluster.get_host(node).get_disk().set_available_bytes(Some(0));
        }
        cluster.sleep(1000).await;
        cluster.get_host(1).kill();
        cluster.sleep(5).await;
        assert_eq!(cluster.propose(2, GROUP, 8).await, Err(ProposeError::DiskFull));
    });
}

/// <https://github.com/qdrant/qdrant/issues/4072>
#[test]
fn full_disks_refuse_proposals_until_space_returns() {
    run_group(Tuning::create_for_small_logs(), async |cluster| {
        cluster.write_many(GROUP, 50).await;
        cluster.list_nodes().for_each(|node| cluster.get_host(node).get_disk().set_available_bytes(Some(0)));
        let mut pending = Vec::new();
        for _ in 0..300 {
            pending.push(cluster.propose(cluster.list_leaders(GROUP)[0], GROUP, 200));
            cluster.sleep(10).await;
        }
        assert_eq!(cluster.propose(cluster.list_leaders(GROUP)[0], GROUP, 8).await, Err(ProposeError::DiskFull));
        assert!(cluster.list_nodes().all(|node| cluster.get_replica(node, GROUP).is_ready()));
        cluster.list_nodes().for_each(|node| cluster.get_host(node).get_disk().set_available_bytes(None));
        join_all(pending).await;
        cluster.write_many(GROUP, 200).await;
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
    });
}

#[test]
fn frequent_writes_share_rounds_while_reads_compete() {
    let count_syncs = |has_reads: bool| {
        let mut sync_count = 0;
        run_group(Tuning::default(), async |cluster| {
            let mut proposals = Vec::new();
            for step in 0..8000 {
                if step == 4000 {
                    sync_count = cluster.get_host(2).get_disk().get_sync_count();
                }
                proposals.push(cluster.propose(1, GROUP, 8));
                cluster
                    .list_nodes()
                    .filter(|_| has_reads)
                    .for_each(|node| cluster.find_node(node).unwrap().record_read());
                cluster.simulation.sleep(milliseconds(1) / 4).await;
            }
            sync_count = cluster.get_host(2).get_disk().get_sync_count() - sync_count;
            cluster.get_host(3).cut_power();
            assert!(join_all(proposals).await.iter().all(Result::is_ok));
            cluster.start(3);
            cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
        });
        sync_count
    };
    // The measured second has 500 rounds.
    let (with_reads, without_reads) = (count_syncs(true), count_syncs(false));
    assert!(with_reads <= 510 && without_reads > 1000, "{with_reads} syncs with reads, {without_reads} without");
}
