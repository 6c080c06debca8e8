//! Outdated disks that no watermark exposes, in elections and in the repair of two replicas.

use raftsearch_multiraft::{IdentityConfig, ProposeError, Tuning};
use raftsearch_runtime::Pool;
use raftsearch_simulation::{DiskImage, Host, LinkConditions};

use crate::harness::{Cluster, GROUP, milliseconds, run_cluster, run_group};

/// Runs `test` on three nodes with [`GROUP`] on the first two, which node 1 leads.
fn run_pair(test: impl AsyncFnOnce(&Cluster)) {
    run_cluster(1, 3, Tuning::default(), async |cluster| {
        cluster.create_group(GROUP, &[1, 2], 1);
        cluster.write_many(GROUP, 10).await;
        cluster.wait_until_converged(GROUP, &[1, 2]).await;
        test(cluster).await;
    });
}

/// Restarts `node` on `image` or on an empty disk, and returns the disk that it had.
fn swap_disk(cluster: &Cluster, node: u64, image: Option<&DiskImage>) -> DiskImage {
    cluster.get_host(node).kill();
    let disk = cluster.get_host(node).get_disk();
    let previous_image = disk.create_image();
    image.map_or_else(|| disk.wipe(), |image| disk.restore_image(image));
    cluster.start(node);
    previous_image
}

async fn assert_stopped(cluster: &Cluster, node: u64) {
    cluster.sleep(10_000).await;
    assert_eq!(cluster.propose(node, GROUP, 8).await, Err(ProposeError::NoQuorum));
    assert_eq!(cluster.get_replica(node, GROUP).get_configuration().index, 0);
}

#[test]
fn a_rolled_back_voter_does_not_outvote_a_running_voter_that_forgot_its_watermark() {
    for (rolled_back_node, is_file_copy) in [(1, true), (1, false), (2, true), (2, false)] {
        run_cluster(1, 3, Tuning::default(), async |cluster| {
            cluster.create_group(GROUP, &[1, 2, 3], rolled_back_node);
            cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
            cluster.get_host(3).kill();
            cluster.sleep(2_000).await;
            let disk = cluster.get_host(rolled_back_node).get_disk();
            let image = disk.create_image();
            cluster.write_many(GROUP, 1).await;
            [1, 2].into_iter().for_each(|node| cluster.get_host(node).kill());
            if is_file_copy {
                disk.restore_files(&image)
            } else {
                disk.restore_image(&image)
            }
            // The node with the write greets its peers at once, but starts its replicas last.
            let latency = milliseconds(500)..=milliseconds(500);
            cluster.get_host(3 - rolled_back_node).set_pool_latency(Pool::Disk, latency);
            cluster.list_nodes().for_each(|node| cluster.start(node));
            cluster.wait_until_placed(GROUP, &[1, 2, 3], &[]).await;
        });
    }
}

#[test]
fn a_lagging_voter_that_kept_running_detects_the_restarts_of_its_peers() {
    for is_file_copy in [true, false] {
        run_group(Tuning::default(), async |cluster| {
            cluster.sleep(2_000).await;
            // Node 3 hears the leader, but misses the write.
            let conditions = LinkConditions { max_frame_bytes: Some(1_400), ..LinkConditions::default() };
            cluster.simulation.get_network().set_link_conditions(cluster.get_host(1), cluster.get_host(3), conditions);
            let disk = cluster.get_host(2).get_disk();
            let image = disk.create_image();
            cluster.write_through(&[1], GROUP, 3_000).await;
            [1, 2].into_iter().for_each(|node| cluster.get_host(node).kill());
            cluster.heal();
            if is_file_copy {
                disk.restore_files(&image)
            } else {
                disk.restore_image(&image)
            }
            cluster.get_host(1).set_pool_latency(Pool::Disk, milliseconds(500)..=milliseconds(500));
            [1, 2].into_iter().for_each(|node| cluster.start(node));
            cluster.wait_until_placed(GROUP, &[1, 2, 3], &[]).await;
        });
    }
}

/// Restarts all nodes with node 2 rolled back. Only node 1 has the last write, and its frames above `max_frame_bytes`
/// are lost.
async fn restart_with_rolled_back_voter(cluster: &Cluster, max_frame_bytes: usize) {
    cluster.get_host(3).kill();
    cluster.sleep(2_000).await;
    let disk = cluster.get_host(2).get_disk();
    let image = disk.create_image();
    cluster.write_through(&[1], GROUP, 30_000).await;
    [1, 2].into_iter().for_each(|node| cluster.get_host(node).kill());
    disk.restore_image(&image);
    set_max_frame_bytes(cluster, Some(max_frame_bytes));
    cluster.list_nodes().for_each(|node| cluster.start(node));
}

/// Returns once node 1 leads. Its links lose the entry that only it has.
async fn elect_leader_that_cannot_replicate(cluster: &Cluster) {
    restart_with_rolled_back_voter(cluster, 20_000).await;
    cluster.wait_until("node 1 leads", || cluster.list_leaders(GROUP) == [1]).await;
}

/// Limits the frames that node 1 sends.
fn set_max_frame_bytes(cluster: &Cluster, max_frame_bytes: Option<usize>) {
    for node in [2, 3] {
        let conditions = LinkConditions { max_frame_bytes, ..LinkConditions::default() };
        cluster.simulation.get_network().set_link_conditions(cluster.get_host(1), cluster.get_host(node), conditions);
    }
}

#[test]
fn a_rolled_back_voter_does_not_outvote_a_disconnected_leader_that_has_replicated_nothing() {
    run_group(Tuning::default(), async |cluster| {
        elect_leader_that_cannot_replicate(cluster).await;
        cluster.sleep(500).await;
        // Greetings pass, but the handshakes of the lanes do not.
        set_max_frame_bytes(cluster, Some(1_400));
        cluster.get_host(1).reset_connections();
        cluster.sleep(1_000).await;
        set_max_frame_bytes(cluster, None);
        cluster.wait_until_placed(GROUP, &[1, 2, 3], &[]).await;
    });
}

#[test]
fn a_stalled_leader_does_not_resign_to_a_rolled_back_voter() {
    for duration_ms in [3_500, 60_000] {
        run_group(Tuning::default(), async |cluster| {
            elect_leader_that_cannot_replicate(cluster).await;
            cluster.sleep(duration_ms).await;
            set_max_frame_bytes(cluster, None);
            cluster.wait_until_placed(GROUP, &[1, 2, 3], &[]).await;
        });
    }
}

#[test]
fn a_rolled_back_voter_does_not_outvote_a_running_voter_whose_lanes_do_not_connect() {
    // The lowest limit also drops handshake messages, but no ping.
    for (max_frame_bytes, duration_ms) in [(1_400, 5_000), (1_400, 60_000), (20, 60_000)] {
        run_group(Tuning::default(), async |cluster| {
            restart_with_rolled_back_voter(cluster, max_frame_bytes).await;
            cluster.sleep(duration_ms).await;
            let is_reported = is_node_1_awaited(cluster);
            set_max_frame_bytes(cluster, None);
            cluster.wait_until_placed(GROUP, &[1, 2, 3], &[]).await;
            assert!(is_reported);
        });
    }
}

fn is_node_1_awaited(cluster: &Cluster) -> bool {
    let mut nodes = cluster.list_nodes().filter_map(|node| cluster.find_node(node));
    nodes.any(|node| node.get_problems().awaited_nodes == [(1, vec![GROUP])].into())
}

#[test]
fn a_leader_that_cannot_replicate_after_a_restart_is_replaced_once_it_stops_answering() {
    for stop_host in [Host::kill, Host::pause, Host::cut_power] {
        run_group(Tuning::default(), async |cluster| {
            elect_leader_that_cannot_replicate(cluster).await;
            cluster.sleep(20_000).await;
            cluster.wait_until("a node reports the wait", || is_node_1_awaited(cluster)).await;
            stop_host(cluster.get_host(1));
            let start = cluster.simulation.get_elapsed();
            cluster.write_through(&[2, 3], GROUP, 8).await;
            let duration = cluster.simulation.get_elapsed() - start;
            assert!(duration < milliseconds(3_000), "{duration:?}");
        });
    }
}

#[test]
fn a_majority_without_the_restarted_voter_waits_for_nobody() {
    run_group(Tuning::default(), async |cluster| {
        cluster.sleep(1_000).await;
        set_max_frame_bytes(cluster, Some(1_400));
        cluster.start(1);
        cluster.sleep(1_000).await;
        cluster.get_host(2).reset_connections();
        let start = cluster.simulation.get_elapsed();
        cluster.write_through(&[2, 3], GROUP, 8).await;
        let duration = cluster.simulation.get_elapsed() - start;
        assert!(duration < milliseconds(1_000), "{duration:?}");
    });
}

#[test]
fn restarted_voters_do_not_wait_for_a_running_node_without_a_replica() {
    run_group(Tuning::default(), async |cluster| {
        cluster.find_node(3).unwrap().destroy_group(GROUP);
        [1, 2].into_iter().for_each(|node| cluster.start(node));
        cluster.write_through(&[1, 2], GROUP, 8).await;
    });
}

#[test]
fn a_survivor_that_kept_running_replaces_each_disk_of_a_pair() {
    run_pair(async |cluster| {
        for node in [1, 2, 2, 1] {
            swap_disk(cluster, node, None);
            cluster.wait_until_placed(GROUP, &[1, 2], &[]).await;
            cluster.write_many(GROUP, 10).await;
        }
    });
}

#[test]
fn a_repair_continues_after_a_restart_of_the_survivor() {
    run_pair(async |cluster| {
        cluster.get_host(2).set_pool_latency(Pool::Disk, milliseconds(500)..=milliseconds(500));
        swap_disk(cluster, 2, None);
        let has_learner = || !cluster.get_replica(1, GROUP).get_configuration().learners.is_empty();
        cluster.wait_until("the empty disk is a learner", has_learner).await;
        cluster.sleep(20).await;
        assert!(has_learner());
        cluster.start(1);
        cluster.wait_until_placed(GROUP, &[1, 2], &[]).await;
    });
}

#[test]
fn a_rolled_back_disk_beside_an_empty_one_is_no_survivor() {
    run_pair(async |cluster| {
        cluster.get_host(3).kill();
        let image = cluster.get_host(1).get_disk().create_image();
        cluster.write_many(GROUP, 10).await;
        swap_disk(cluster, 1, Some(&image));
        swap_disk(cluster, 2, None);
        assert_stopped(cluster, 1).await;
    });
}

#[test]
fn a_replaced_disk_that_returns_is_no_survivor() {
    run_pair(async |cluster| {
        let replaced_image = swap_disk(cluster, 2, None);
        cluster.wait_until_placed(GROUP, &[1, 2], &[]).await;
        cluster.write_many(GROUP, 10).await;
        let current_images = [swap_disk(cluster, 1, None), swap_disk(cluster, 2, Some(&replaced_image))];
        assert_stopped(cluster, 2).await;
        (1..).zip(&current_images).for_each(|(node, image)| drop(swap_disk(cluster, node, Some(image))));
        cluster.wait_until_placed(GROUP, &[1, 2], &[]).await;
    });
}

#[test]
fn a_paused_process_whose_disk_was_replaced_meanwhile_is_no_survivor() {
    run_pair(async |cluster| {
        let (paused_node, paused_replica) = (cluster.find_node(2).unwrap(), cluster.get_replica(2, GROUP));
        cluster.get_host(2).pause();
        cluster.sleep(5_000).await;
        let replacement = cluster.simulation.add_host("replacement");
        let config = IdentityConfig {
            node_id: 2,
            data_directory: "/data".into(),
            listen_address: "replacement:7801".into(),
            join_addresses: vec!["n3:7801".into()],
            ..IdentityConfig::default()
        };
        // An adoption would make the peers refuse the paused process, so only the metadata changes the address.
        let set_metadata_address = |address: &str| {
            for node in [1, 3].map(|id| cluster.find_node(id).unwrap()) {
                [1, 3].into_iter().for_each(|peer| node.get_identity().add_peer(peer, &format!("n{peer}:7801")));
                node.get_identity().add_peer(2, address);
                node.get_identity().mark_members_complete();
            }
        };
        set_metadata_address(&config.listen_address);
        let startup = raftsearch_identity::Startup::open(replacement.start(), config);
        replacement.run(async { drop(startup.await.unwrap().finish().await.unwrap()) }).await;
        cluster.sleep(1_000).await;
        replacement.kill();
        swap_disk(cluster, 1, None);
        cluster.get_host(2).resume();
        cluster.sleep(1_000).await;
        set_metadata_address("n2:7801");
        cluster.sleep(10_000).await;
        assert!(paused_node.is_node_alive(1) && !paused_replica.is_leader());
        assert_eq!(paused_replica.get_configuration().index, 0);
    });
}
