//! Failure detection and the placement of leaders. All durations are simulated time.

use futures::future::join_all;
use raftsearch_multiraft::{GroupId, Tuning};
use raftsearch_runtime::Pool;
use raftsearch_simulation::LinkConditions;

use crate::harness::{Cluster, GROUP, TIMEOUT, milliseconds, run_cluster, run_group};

fn list_groups(count: u64) -> impl Iterator<Item = GroupId> {
    (1..=count).map(GroupId)
}

fn get_preferred_leader(group: GroupId) -> u64 {
    group.0 % 3 + 1
}

async fn wait_until_balanced(cluster: &Cluster, group_count: u64) {
    let is_led = |group| {
        let is_ready = |node| cluster.find_replica(node, group).is_some_and(|replica| replica.is_ready());
        cluster.list_leaders(group) == [get_preferred_leader(group)] && cluster.list_nodes().all(is_ready)
    };
    cluster.wait_until("every preferred leader leads", || list_groups(group_count).all(is_led)).await;
}

async fn create_groups(cluster: &Cluster, group_count: u64) {
    list_groups(group_count).for_each(|group| cluster.create_group(group, &[1, 2, 3], get_preferred_leader(group)));
    wait_until_balanced(cluster, group_count).await;
}

/// Checks that every group commits a write without node 1 within `limit_ms` after `fail`.
fn check_failover(limit_ms: u64, fail: impl Fn(&Cluster)) {
    for seed in 0..10 {
        run_cluster(seed, 3, Tuning::default(), async |cluster| {
            create_groups(cluster, 24).await;
            cluster.sleep(200 + seed * 7).await;
            let writes: Vec<_> = list_groups(24).map(|group| cluster.propose(1, group, 100)).collect();
            cluster.simulation.sleep(milliseconds(seed) / 10).await;
            fail(cluster);
            let start = cluster.simulation.get_elapsed();
            join_all(list_groups(24).map(|group| cluster.write_through(&[2, 3], group, 100))).await;
            let stall = cluster.simulation.get_elapsed() - start;
            assert!(stall <= milliseconds(limit_ms), "seed {seed}: writes stalled for {stall:?}");
            drop(writes);
        });
    }
}

#[test]
fn writes_resume_within_100_ms_after_a_kill() {
    check_failover(100, |cluster| cluster.get_host(1).kill());
}

#[test]
fn writes_resume_within_500_ms_after_a_pause() {
    check_failover(500, |cluster| cluster.get_host(1).pause());
}

#[test]
fn followers_that_time_out_at_different_times_do_not_split_the_vote() {
    for seed in 0..10 {
        run_cluster(seed, 3, Tuning::default(), async |cluster| {
            create_groups(cluster, 96).await;
            let latency = milliseconds(2)..=milliseconds(4);
            cluster.simulation.get_network().set_conditions(LinkConditions { latency, ..LinkConditions::default() });
            // This shifts the ticks of node 2 against those of node 3.
            cluster.get_host(2).pause();
            cluster.sleep(60 + seed * 5).await;
            cluster.get_host(2).resume();
            cluster.sleep(200).await;
            cluster.get_host(1).pause();
            let start = cluster.simulation.get_elapsed();
            join_all(list_groups(96).map(|group| cluster.write_through(&[2, 3], group, 100))).await;
            let stall = cluster.simulation.get_elapsed() - start;
            assert!(stall <= milliseconds(500), "seed {seed}: writes stalled for {stall:?}");
        });
    }
}

#[test]
fn writes_resume_within_500_ms_after_a_partition() {
    check_failover(500, |cluster| cluster.isolate(1));
}

#[test]
fn writes_resume_within_500_ms_after_a_one_way_partition() {
    for is_inbound in [true, false] {
        check_failover(500, |cluster| {
            for (failed, other) in [2, 3].map(|node| (cluster.get_host(1), cluster.get_host(node))) {
                let (source, target) = if is_inbound { (other, failed) } else { (failed, other) };
                cluster.simulation.get_network().block_link(source, target);
            }
        });
    }
}

#[test]
fn an_election_does_not_wait_for_a_disconnected_process_that_has_not_restarted() {
    check_failover(100, |cluster| {
        // The handshakes with node 1 fail only at their timeout, so it still counts as running.
        for node in [2, 3] {
            let conditions = LinkConditions { max_frame_bytes: Some(0), ..LinkConditions::default() };
            cluster.simulation.get_network().set_link_conditions(
                cluster.get_host(1),
                cluster.get_host(node),
                conditions,
            );
        }
        cluster.get_host(1).reset_connections();
    });
}

#[test]
fn a_flapping_node_receives_no_leadership_until_it_is_stable() {
    for resets_connections in [false, true] {
        run_group(Tuning::default(), async |cluster| {
            for outage_index in 0..8 {
                cluster.isolate(1);
                if resets_connections {
                    cluster.get_host(1).reset_connections();
                }
                cluster.sleep(1_200).await;
                cluster.heal();
                cluster.sleep(2_000).await;
                assert_eq!(cluster.list_leaders(GROUP) == [1], outage_index == 0, "after outage {outage_index}");
            }
            cluster.sleep(5_000).await;
            assert_eq!(cluster.list_leaders(GROUP), [1]);
        });
    }
}

#[test]
fn a_distant_preferred_leader_causes_no_election_and_leads_once_it_is_near() {
    run_group(Tuning::default(), async |cluster| {
        cluster.get_host(1).kill();
        cluster.write_through(&[2, 3], GROUP, 8).await;
        let set_latency = |latency| {
            for (from, to) in [(1, 2), (2, 1), (1, 3), (3, 1)] {
                let conditions = LinkConditions { latency: latency..=latency, ..Default::default() };
                let (from, to) = (cluster.get_host(from), cluster.get_host(to));
                cluster.simulation.get_network().set_link_conditions(from, to, conditions);
            }
        };
        set_latency(milliseconds(125));
        let get_term = || cluster.get_replica(2, GROUP).get_durable_vote().0;
        let term = get_term();
        cluster.start(1);
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
        cluster.sleep(20_000).await;
        assert_eq!(get_term(), term);
        set_latency(milliseconds(1));
        let duration = cluster.wait_until("node 1 leads", || cluster.list_leaders(GROUP) == [1]).await;
        assert!(duration < milliseconds(2_000), "{duration:?}");
    });
}

#[test]
fn a_leader_with_repeated_growing_stalls_is_not_deposed() {
    run_group(Tuning::default(), async |cluster| {
        let commit_index = cluster.get_replica(1, GROUP).get_commit_index();
        for stall_ms in [100, 230, 360, 100, 550, 700, 50, 600].into_iter().flat_map(|stall_ms| [stall_ms; 4]) {
            cluster.get_host(1).pause();
            cluster.sleep(stall_ms).await;
            cluster.get_host(1).resume();
            cluster.sleep(130).await;
        }
        assert_eq!(cluster.get_replica(1, GROUP).get_commit_index(), commit_index);
    });
}

#[test]
fn writes_resume_within_500_ms_after_each_of_several_pauses() {
    for pause_ms in [300, 600, 900] {
        run_group(Tuning::default(), async |cluster| {
            for _ in 0..3 {
                cluster.get_host(1).pause();
                cluster.sleep(pause_ms).await;
                cluster.get_host(1).resume();
                cluster.sleep(100).await;
                cluster.wait_until("node 1 leads", || cluster.list_leaders(GROUP) == [1]).await;
            }
            cluster.sleep(100).await;
            cluster.get_host(1).pause();
            let start = cluster.simulation.get_elapsed();
            cluster.write_through(&[2, 3], GROUP, 8).await;
            assert!(cluster.simulation.get_elapsed() - start <= milliseconds(500));
        });
    }
}

/// <https://github.com/cockroachdb/cockroach/issues/35063>
#[test]
fn the_cost_of_512_groups_is_per_node() {
    run_cluster(1, 3, Tuning::default(), async |cluster| {
        let count_syncs =
            || cluster.list_nodes().map(|node| cluster.get_host(node).get_disk().get_sync_count()).sum::<u64>();
        let count_frames = || cluster.simulation.get_network().get_sent_frame_count();
        let (start, sync_count) = (cluster.simulation.get_elapsed(), count_syncs());
        create_groups(cluster, 512).await;
        assert!(cluster.simulation.get_elapsed() - start < milliseconds(2000));
        assert!(count_syncs() - sync_count < 100, "the creation took {} syncs", count_syncs() - sync_count);

        cluster.sleep(2000).await;
        let (sync_count, frame_count) = (count_syncs(), count_frames());
        cluster.sleep(1000).await;
        assert!(count_syncs() - sync_count <= 6, "idle groups took {} syncs", count_syncs() - sync_count);
        assert!(count_frames() - frame_count < 200, "idle groups took {} frames", count_frames() - frame_count);

        for node in cluster.list_nodes() {
            let (sync_count, first_index) = (count_syncs(), cluster.get_replica(1, GROUP).get_commit_index());
            cluster.get_host(node).kill();
            cluster.sleep(300).await;
            cluster.start(node);
            wait_until_balanced(cluster, 512).await;
            assert!(count_syncs() - sync_count < 400, "a restart took {} syncs", count_syncs() - sync_count);
            // Each election appends one entry.
            assert!(cluster.get_replica(1, GROUP).get_commit_index() <= first_index + 2);
        }
    });
}

/// <https://github.com/cockroachdb/cockroach/issues/315>
#[test]
fn a_follower_leaves_a_former_leader_whose_node_stays_alive() {
    run_group(Tuning::default(), async |cluster| {
        let network = cluster.simulation.get_network();
        network.partition(&[cluster.get_host(2).clone()], &[cluster.get_host(3).clone()]);
        cluster.set_target(GROUP, &[2, 1, 3], &[]);
        cluster.wait_until("node 2 leads", || cluster.list_leaders(GROUP) == [2]).await;
        cluster.wait_until("node 3 has no leader", || cluster.get_replica(3, GROUP).get_leader().is_none()).await;
        assert!(cluster.find_node(3).unwrap().is_node_alive(1));
        cluster.heal();
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
        assert_eq!(cluster.get_replica(3, GROUP).get_leader(), Some(2));
    });
}

#[test]
fn a_follower_that_loses_the_leader_does_not_depose_it() {
    run_group(Tuning::default(), async |cluster| {
        let commit_index = cluster.get_replica(1, GROUP).get_commit_index();
        cluster.simulation.get_network().partition(&[cluster.get_host(1).clone()], &[cluster.get_host(3).clone()]);
        cluster.sleep(5000).await;
        cluster.heal();
        cluster.get_host(2).pause();
        cluster.sleep(800).await;
        cluster.get_host(2).resume();
        cluster.sleep(2000).await;
        assert_eq!(cluster.list_leaders(GROUP), [1]);
        assert_eq!(cluster.get_replica(1, GROUP).get_commit_index(), commit_index);
    });
}

/// <https://github.com/tikv/tikv/issues/18058>
#[test]
fn a_slow_disk_loses_its_leadership_until_it_is_fast_again() {
    run_group(Tuning::default(), async |cluster| {
        cluster.get_host(1).set_pool_latency(Pool::Log, milliseconds(5000)..=milliseconds(5000));
        let first_write = cluster.propose(1, GROUP, 8);
        cluster.wait_until("another node leads", || matches!(cluster.list_leaders(GROUP)[..], [2 | 3])).await;
        for _ in 0..300 {
            cluster.write_through(&[2, 3], GROUP, 8).await;
            assert!(!cluster.list_leaders(GROUP).contains(&1));
            cluster.sleep(100).await;
        }
        cluster.get_host(1).set_pool_latency(Pool::Log, milliseconds(1)..=milliseconds(1));
        cluster.wait_until("node 1 leads", || cluster.list_leaders(GROUP) == [1]).await;
        let _ = first_write.await;
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
    });
}

#[test]
fn a_disk_with_steadily_late_appends_delays_no_write_and_gets_no_leadership_while_idle() {
    run_group(Tuning::default(), async |cluster| {
        cluster.get_host(1).set_pool_latency(Pool::Log, milliseconds(300)..=milliseconds(300));
        for round in 0..100 {
            let start = cluster.simulation.get_elapsed();
            let index = cluster.write_through(&[1, 2, 3], GROUP, 8).await;
            // A new leader sends node 1 no entries until it has acknowledged the first.
            if round >= 80 {
                cluster
                    .wait_until("node 1 applies", || cluster.get_replica(1, GROUP).get_applied_index() >= index)
                    .await;
            }
            assert!(cluster.simulation.get_elapsed() - start < milliseconds(100));
            cluster.sleep(40).await;
        }
        assert!(!cluster.simulation.wait_until(TIMEOUT, || cluster.list_leaders(GROUP) == [1]).await);
        cluster.get_host(1).set_pool_latency(Pool::Log, milliseconds(1)..=milliseconds(1));
        cluster.wait_until("node 1 leads", || cluster.list_leaders(GROUP) == [1]).await;
    });
}

#[test]
fn a_probed_peer_that_shares_no_group_times_out_only_if_it_is_silent() {
    run_cluster(1, 7, Tuning::default(), async |cluster| {
        cluster.sleep(3000).await;
        let node = cluster.find_node(1).unwrap();
        let probe_for = async |duration_ms: u64| {
            for _ in 0..duration_ms / 20 {
                node.probe_node(2);
                cluster.sleep(20).await;
            }
            node.is_node_alive(2)
        };
        for _ in 0..10 {
            assert!(probe_for(300).await);
        }
        cluster.sleep(700).await;
        cluster.get_host(2).pause();
        assert!(!probe_for(460).await);
    });
}

#[test]
fn a_resumed_node_is_at_once_alive_for_peers_that_share_no_group() {
    run_cluster(1, 7, Tuning::default(), async |cluster| {
        for pause_ms in [900, 1700, 2000] {
            cluster.sleep(3000).await;
            cluster.get_host(1).pause();
            cluster.sleep(pause_ms).await;
            cluster.get_host(1).resume();
            cluster.sleep(20).await;
            assert!(
                cluster.list_nodes().all(|node| cluster.find_node(node).unwrap().is_node_alive(1)),
                "{pause_ms} ms"
            );
        }
    });
}

#[test]
fn an_election_completes_when_every_disk_is_slow() {
    run_group(Tuning::default(), async |cluster| {
        for node in cluster.list_nodes() {
            cluster.get_host(node).set_pool_latency(Pool::Log, milliseconds(300)..=milliseconds(1500));
        }
        cluster.get_host(1).kill();
        cluster.write_through(&[2, 3], GROUP, 8).await;
    });
}

#[test]
fn a_shutdown_transfers_leaderships_first() {
    run_cluster(1, 3, Tuning::default(), async |cluster| {
        create_groups(cluster, 24).await;
        cluster.sleep(200).await;
        let node = cluster.find_node(1).unwrap();
        let replica = cluster.get_replica(1, GROUP);
        cluster.get_host(1).run(async move { node.shutdown().await }).await.unwrap();
        assert!(replica.is_closed());
        cluster.sleep(5).await;
        assert!(list_groups(24).all(|group| matches!(cluster.list_leaders(group)[..], [2 | 3])));
    });
}

#[test]
fn a_paused_node_counts_as_resuming_until_it_has_reconnected() {
    run_group(Tuning::default(), async |cluster| {
        let node = cluster.find_node(1).unwrap();
        assert!(!node.is_resuming());
        cluster.get_host(1).pause();
        cluster.sleep(7000).await;
        cluster.get_host(1).resume();
        assert!(node.is_resuming());
        for _ in 0..1500 {
            assert!(node.is_resuming() || (node.is_node_alive(2) && node.is_node_alive(3)));
            cluster.sleep(1).await;
        }
        assert!(!node.is_resuming());
    });
}

#[test]
fn an_isolated_node_counts_as_resuming_from_its_first_live_peer_until_it_has_all() {
    run_group(Tuning::default(), async |cluster| {
        let node = cluster.find_node(1).unwrap();
        cluster.isolate(1);
        cluster.sleep(7000).await;
        assert!(!node.is_resuming());
        cluster.heal();
        let mut was_resuming = false;
        for _ in 0..5000 {
            was_resuming |= node.is_resuming();
            assert!(node.is_resuming() || node.is_node_alive(2) == node.is_node_alive(3));
            cluster.sleep(1).await;
        }
        assert!(was_resuming && !node.is_resuming());
    });
}
