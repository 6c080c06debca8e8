//! The removal of applied entries from the WAL's files.

use raftsearch_multiraft::{GroupId, Tuning};
use raftsearch_runtime::Pool;

use crate::harness::{Cluster, GROUP, milliseconds, run_group};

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
