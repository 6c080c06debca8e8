//! Membership changes, lost disks, divergence and forced recovery.

use raftsearch_model::EPOCH_SHIFT;
use raftsearch_multiraft::{ForcedRecoveryError, ProposeError, Tuning};
use raftsearch_runtime::Pool;

use crate::harness::{Cluster, GROUP, milliseconds, run_cluster, run_group};

async fn force_recovery(cluster: &Cluster, node: u64, epoch: u64) -> Result<u64, ForcedRecoveryError> {
    cluster.find_node(node).unwrap().force_recovery(GROUP, epoch.into()).await
}

#[test]
fn a_group_moves_through_every_kind_of_change() {
    run_cluster(1, 6, Tuning::create_for_small_logs(), async |cluster| {
        cluster.create_group(GROUP, &[1, 2, 3], 1);
        let steps: [(&[u64], &[u64]); 6] = [
            (&[1, 2, 4], &[]),
            (&[3, 5, 6], &[1]),
            (&[1, 2, 3, 4, 5], &[6]),
            (&[6], &[]),
            (&[2], &[6]),
            (&[4, 2, 6], &[]),
        ];
        for (voters, learners) in steps {
            cluster.set_target(GROUP, voters, learners);
            cluster.write_many(GROUP, 200).await;
            cluster.wait_until_placed(GROUP, voters, learners).await;
            cluster.wait_until("the preferred leader leads", || cluster.list_leaders(GROUP) == voters[..1]).await;
            assert!(learners.iter().all(|&node| cluster.get_replica(node, GROUP).inspect_tail(0, |_, _| {}).is_none()));
        }
        cluster.sleep(100).await;
        assert_eq!(cluster.list_files(1, "groups"), []);
    });
}

#[test]
fn a_replica_that_was_removed_while_down_deletes_itself() {
    run_cluster(1, 4, Tuning::default(), async |cluster| {
        cluster.create_group(GROUP, &[1, 2, 3], 1);
        cluster.write_many(GROUP, 10).await;
        cluster.get_host(3).kill();
        cluster.set_target(GROUP, &[1, 2, 4], &[]);
        cluster.wait_until_placed(GROUP, &[1, 2, 4], &[]).await;
        cluster.start(3);
        cluster.wait_until("node 3 starts", || cluster.find_replica(3, GROUP).is_some()).await;
        cluster.wait_until_placed(GROUP, &[1, 2, 4], &[]).await;
        cluster.get_host(3).kill();
        cluster.start(3);
        cluster.sleep(3000).await;
        assert!(cluster.find_replica(3, GROUP).is_none());
    });
}

#[test]
fn an_empty_or_old_disk_returns_as_a_new_replica() {
    for is_wiped in [true, false] {
        run_group(Tuning::create_for_small_logs(), async |cluster| {
            cluster.write_many(GROUP, 100).await;
            let (host, image) = (cluster.get_host(1), cluster.get_host(1).get_disk().create_image());
            cluster.write_many(GROUP, 200).await;
            host.kill();
            if is_wiped {
                host.get_disk().wipe()
            } else {
                host.get_disk().restore_image(&image)
            }
            cluster.start(1);
            cluster.wait_until_placed(GROUP, &[1, 2, 3], &[]).await;
            assert_eq!(cluster.get_replica(1, GROUP).get_replica_id(), 4);
        });
    }
}

#[test]
fn an_empty_disk_forms_no_majority_with_a_lagging_replica() {
    run_group(Tuning::default(), async |cluster| {
        cluster.get_host(3).kill();
        cluster.write_many(GROUP, 10).await;
        cluster.get_host(1).kill();
        cluster.get_host(2).kill();
        cluster.get_host(2).get_disk().wipe();
        cluster.start(2);
        cluster.start(3);
        cluster.sleep(10_000).await;
        assert_eq!(cluster.propose(3, GROUP, 8).await, Err(ProposeError::NoQuorum));
        cluster.start(1);
        cluster.wait_until_placed(GROUP, &[1, 2, 3], &[]).await;
    });
}

#[test]
fn late_evidence_of_a_rollback_halts_a_diverged_group_until_a_forced_recovery() {
    run_group(Tuning::default(), async |cluster| {
        cluster.sleep(500).await;
        cluster.get_host(3).kill();
        let image = cluster.get_host(2).get_disk().create_image();
        cluster.write_many(GROUP, 10).await;
        cluster.sleep(500).await;
        let last_index = cluster.get_last_committed_index(GROUP);
        cluster.get_host(1).kill();
        cluster.get_host(2).kill();
        cluster.get_host(2).get_disk().restore_image(&image);
        cluster.start(2);
        cluster.start(3);
        cluster
            .wait_until("the two elect a leader", || {
                cluster.find_replica(3, GROUP).is_some_and(|replica| replica.is_ready())
            })
            .await;
        cluster.start(1);
        let is_halted = |node| cluster.find_replica(node, GROUP).is_some_and(|replica| replica.is_halted());
        cluster.wait_until("the group halts", || is_halted(1) && is_halted(3)).await;
        for node in cluster.list_nodes() {
            cluster.sleep(200).await;
            cluster.get_host(node).kill();
            cluster.start(node);
        }
        cluster.sleep(5000).await;
        assert!(is_halted(1) && !cluster.get_replica(1, GROUP).is_ready());
        assert_eq!(cluster.propose(3, GROUP, 8).await, Err(ProposeError::NoQuorum));
        assert_eq!(force_recovery(cluster, 1, 1).await, Ok(last_index));
        cluster.wait_until_placed(GROUP, &[1, 2, 3], &[]).await;
    });
}

#[test]
fn a_forced_recovery_keeps_the_log_of_the_survivor_and_starts_an_epoch() {
    run_group(Tuning::create_for_small_logs(), async |cluster| {
        cluster.write_many(GROUP, 300).await;
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
        let surviving_index = cluster.get_last_committed_index(GROUP);
        cluster.get_host(3).kill();
        cluster.write_many(GROUP, 5).await;
        cluster.forget_commits_above(GROUP, surviving_index);
        for node in [1, 2] {
            cluster.get_host(node).kill();
            cluster.get_host(node).get_disk().wipe();
        }
        cluster.list_nodes().for_each(|node| cluster.start(node));
        cluster.sleep(5000).await;
        assert_eq!(force_recovery(cluster, 1, 1).await, Err(ForcedRecoveryError::NoReplica));
        assert_eq!(
            force_recovery(cluster, 3, 0).await,
            Err(ForcedRecoveryError::InvalidEpoch { epoch: 0, current_epoch: 0 })
        );
        assert_eq!(force_recovery(cluster, 3, 1).await, Ok(surviving_index));
        assert!(cluster.write_through(&[1, 2, 3], GROUP, 8).await > 1 << EPOCH_SHIFT);
        cluster.wait_until_placed(GROUP, &[1, 2, 3], &[]).await;
        cluster.list_nodes().for_each(|node| cluster.get_host(node).cut_power());
        cluster.list_nodes().for_each(|node| cluster.start(node));
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
    });
}

#[test]
fn a_majority_that_returns_after_a_forced_recovery_is_replaced() {
    run_group(Tuning::default(), async |cluster| {
        cluster.write_many(GROUP, 10).await;
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
        cluster.isolate(3);
        cluster.get_host(3).reset_connections();
        force_recovery(cluster, 3, 1).await.unwrap();
        cluster.write_through(&[3], GROUP, 8).await;
        // The halt messages must not reach the old majority.
        cluster.get_host(3).reset_connections();
        cluster.heal();
        cluster
            .wait_until("the old leader is replaced", || {
                cluster.find_replica(1, GROUP).is_some_and(|replica| replica.get_replica_id() != 1)
            })
            .await;
        cluster.wait_until_placed(GROUP, &[1, 2, 3], &[]).await;
    });
}

#[test]
fn a_group_below_its_target_gains_the_voters_that_are_available() {
    run_cluster(1, 3, Tuning::default(), async |cluster| {
        cluster.create_group(GROUP, &[1], 1);
        cluster.get_host(3).kill();
        cluster.set_target(GROUP, &[1, 2, 3], &[]);
        cluster.wait_until_placed(GROUP, &[1, 2], &[]).await;
    });
}

#[test]
fn a_group_below_its_target_gains_voters_beside_one_that_is_to_leave() {
    run_cluster(1, 4, Tuning::default(), async |cluster| {
        cluster.create_group(GROUP, &[1], 1);
        cluster.get_host(4).kill();
        cluster.set_target(GROUP, &[2, 3, 4], &[]);
        cluster.wait_until_placed(GROUP, &[1, 2, 3], &[]).await;
        cluster.start(4);
        cluster.wait_until_placed(GROUP, &[2, 3, 4], &[]).await;
    });
}

#[test]
fn a_damaged_replica_is_repaired_before_it_becomes_the_only_one() {
    for node in [1, 2] {
        run_group(Tuning::create_for_small_logs(), async |cluster| {
            cluster.write_many(GROUP, 300).await;
            cluster.sleep(500).await;
            let (path, _) = cluster.list_files(node, "groups").into_iter().max_by_key(|(_, length)| *length).unwrap();
            cluster.get_host(node).get_disk().modify_file(&path, |content| content[5] ^= 1).unwrap();
            cluster.set_target(GROUP, &[node], &[]);
            cluster.wait_until_placed(GROUP, &[node], &[]).await;
            cluster.get_host(node).kill();
            cluster.start(node);
            cluster.wait_until_converged(GROUP, &[node]).await;
        });
    }
}

#[test]
fn a_new_replica_votes_beside_the_others_before_it_becomes_the_only_one() {
    run_cluster(1, 3, Tuning::default(), async |cluster| {
        cluster.create_group(GROUP, &[1, 2], 1);
        cluster.write_many(GROUP, 10).await;
        cluster.get_host(3).set_pool_latency(Pool::Background, milliseconds(1000)..=milliseconds(1000));
        cluster.set_target(GROUP, &[3], &[]);
        cluster.wait_until_placed(GROUP, &[1, 2, 3], &[]).await;
        cluster.wait_until_placed(GROUP, &[3], &[]).await;
    });
}

#[test]
fn a_cancelled_change_to_one_replica_is_logged() {
    run_group(Tuning::default(), async |cluster| {
        cluster.write_many(GROUP, 10).await;
        cluster.get_host(2).set_pool_latency(Pool::Background, milliseconds(5000)..=milliseconds(5000));
        for voters in [&[2][..], &[1, 2, 3]] {
            cluster.set_target(GROUP, voters, &[]);
            cluster.sleep(1000).await;
            let configuration = cluster.get_replica(2, GROUP).get_configuration();
            assert_eq!((&configuration.target.voters[..], configuration.voters.len()), (voters, 3));
        }
    });
}

#[test]
fn a_replica_on_a_full_disk_becomes_the_only_one_once_its_redundancy_fits() {
    run_group(Tuning::default(), async |cluster| {
        cluster.write_many(GROUP, 10).await;
        cluster.get_host(2).get_disk().set_available_bytes(Some(0));
        cluster.sleep(3000).await;
        cluster.set_target(GROUP, &[2], &[]);
        cluster.sleep(10_000).await;
        assert_eq!(cluster.get_replica(1, GROUP).get_configuration().voters.len(), 3);
        cluster.get_host(2).get_disk().set_available_bytes(None);
        cluster.wait_until_placed(GROUP, &[2], &[]).await;
    });
}

#[test]
fn a_replica_on_a_slow_disk_can_become_the_only_one() {
    for slow_nodes in [&[1, 2, 3][..], &[2]] {
        run_group(Tuning::default(), async |cluster| {
            for &node in slow_nodes {
                cluster.get_host(node).set_pool_latency(Pool::Log, milliseconds(300)..=milliseconds(300));
            }
            for step in 0..150 {
                if step == 50 {
                    assert!(cluster.find_node(1).unwrap().list_degraded_nodes().contains(&2));
                    cluster.set_target(GROUP, &[2], &[]);
                }
                if let Some(&leader) = cluster.list_leaders(GROUP).first() {
                    cluster.propose(leader, GROUP, 8).await.ok();
                }
                // The interval lets the slow follower catch up.
                cluster.sleep(1500).await;
            }
            let replica_count = cluster.get_replica(2, GROUP).get_configuration().iter_members().count();
            assert_eq!(replica_count, 1, "replicas remain with slow_nodes {slow_nodes:?}");
        });
    }
}
