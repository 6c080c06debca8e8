//! The removal of applied entries from the WAL's files.

use raftsearch_multiraft::{GroupId, Tuning};
use raftsearch_runtime::Pool;

use crate::harness::{Cluster, GROUP, milliseconds, run_cluster, run_group};

const SECRET: &[u8] = b"text that must be purged";

fn is_secret_in_wal(cluster: &Cluster, node: u64) -> bool {
    cluster.list_files(node, "wal").iter().any(|(path, _)| {
        let content = cluster.get_host(node).get_disk().read_file(path).unwrap();
        content.windows(SECRET.len()).any(|window| window == SECRET)
    })
}

#[test]
fn a_purge_leaves_no_applied_entry_in_any_wal_file_and_loses_nothing() {
    for (tuning, is_busy) in
        [(Tuning::default(), false), (Tuning::default(), true), (Tuning::create_for_small_logs(), true)]
    {
        run_group(tuning, async |cluster| {
            let (idle, leaderless) = (GroupId(2), GroupId(3));
            cluster.create_group(idle, &[1, 2, 3], 1);
            cluster.create_group(leaderless, &[1, 3], 1);
            cluster.write_many(idle, 1).await;
            cluster.write_many(leaderless, 1).await;
            let write_secrets = async |first_round: u32| {
                for round in first_round..first_round + 300 {
                    let command = [SECRET, &[round as u8, (round >> 8) as u8], &[0; 200]].concat();
                    cluster.get_replica(1, GROUP).propose(command.into()).await.unwrap();
                    cluster.sleep(2).await;
                }
            };
            write_secrets(0).await;
            cluster.get_host(3).kill();
            drop(cluster.propose(1, leaderless, 8));
            for node in [1, 2] {
                // The writes during the first purge may have overwritten the second node's small WAL.
                if node == 2 {
                    cluster.wait_until("node 1 leads again", || cluster.list_leaders(GROUP) == [1]).await;
                    write_secrets(300).await;
                }
                assert!(is_secret_in_wal(cluster, node), "node {node} has nothing to purge");
                let multi_raft = cluster.find_node(node).unwrap();
                let purge = async move {
                    multi_raft.purge_log(GROUP..GROUP).await.unwrap();
                    multi_raft.purge_log(GROUP..GROUP).await.unwrap();
                };
                tokio::select! {
                    biased;
                    result = cluster.get_host(node).run(purge) => result.unwrap(),
                    () = cluster.write_many(GROUP, 10_000), if is_busy => panic!("the purge does not finish"),
                }
                cluster.get_host(node).cut_power();
                assert!(!is_secret_in_wal(cluster, node));
                cluster.start(node);
                cluster.wait_until_converged(GROUP, &[1, 2]).await;
            }
            cluster.start(3);
            for (group, nodes) in [(GROUP, &[1, 2, 3][..]), (idle, &[1, 2, 3]), (leaderless, &[1, 3])] {
                cluster.wait_until_converged(group, nodes).await;
            }
            assert_eq!(cluster.get_commands(3, GROUP).iter().filter(|(_, data)| data.starts_with(SECRET)).count(), 600);
        });
    }
}

#[test]
fn a_purge_covers_entries_that_were_applied_before_they_were_durable() {
    run_group(Tuning::default(), async |cluster| {
        cluster.get_host(2).set_pool_latency(Pool::Log, milliseconds(90)..=milliseconds(90));
        cluster.write_many(GROUP, 1).await;
        let index = cluster.get_replica(1, GROUP).propose(SECRET.into()).await.unwrap().index;
        cluster.wait_until("node 2 applies", || cluster.get_replica(2, GROUP).get_applied_index() >= index).await;
        assert!(!is_secret_in_wal(cluster, 2));
        let multi_raft = cluster.find_node(2).unwrap();
        cluster.get_host(2).run(async move { multi_raft.purge_log(GROUP..GROUP).await }).await.unwrap().unwrap();
        cluster.sleep(500).await;
        assert!(!is_secret_in_wal(cluster, 2));
    });
}

/// Purges on node 1, and returns whether that ended within 10 s.
async fn purge_within_timeout(cluster: &Cluster) -> bool {
    let multi_raft = cluster.find_node(1).unwrap();
    tokio::select! {
        biased;
        result = cluster.get_host(1).run(async move { multi_raft.purge_log(GROUP..GroupId(2)).await }) => result.unwrap().is_ok(),
        () = cluster.sleep(10_000) => false,
    }
}

#[test]
fn a_damaged_replica_of_another_group_blocks_neither_a_purge_nor_the_wal() {
    run_group(Tuning::create_for_small_logs(), async |cluster| {
        let damaged = GroupId(2);
        cluster.create_group(damaged, &[1], 1);
        cluster.write_many(damaged, 1).await;
        cluster.get_replica(1, damaged).discard_state();
        assert!(purge_within_timeout(cluster).await);
        cluster.write_many(GROUP, 1000).await;
        assert!(cluster.count_file_bytes(1, "wal") < 160 << 10);
    });
}

#[test]
fn a_full_follower_of_another_group_does_not_block_a_purge() {
    run_cluster(1, 3, Tuning::default(), async |cluster| {
        let lagging = GroupId(2);
        cluster.create_group(GROUP, &[1, 2], 1);
        cluster.create_group(lagging, &[1, 2, 3], 1);
        cluster.wait_until_converged(lagging, &[1, 2, 3]).await;
        cluster.get_host(3).get_disk().set_available_bytes(Some(0));
        for _ in 0..10 {
            cluster.write_through(&[1], lagging, 100 << 10).await;
        }
        assert!(purge_within_timeout(cluster).await);
        cluster.get_host(3).get_disk().set_available_bytes(None);
        cluster.wait_until_converged(lagging, &[1, 2, 3]).await;
    });
}

#[test]
fn a_quarantine_of_another_or_an_unknown_cluster_is_never_removed() {
    run_cluster(1, 1, Tuning::default(), async |cluster| {
        let disk = cluster.get_host(1).start().disk;
        for directory in ["/data/quarantine-1-1", "/data/quarantine-1-1-cluster-0000000000000001"] {
            disk.create_directory(directory.as_ref()).unwrap();
            disk.create_file(format!("{directory}/file").as_ref()).unwrap();
        }
        cluster.start(1);
        cluster.wait_until("the node starts", || cluster.find_node(1).is_some()).await;
        cluster.find_node(1).unwrap().remove_quarantined_files(None).await.unwrap();
        assert_eq!(cluster.list_files(1, "quarantine-").len(), 2);
    });
}
