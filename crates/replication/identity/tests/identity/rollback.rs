//! Old copies of a data directory.

use raftsearch_identity::DiskId;
use raftsearch_runtime::Pool;
use raftsearch_simulation::{DiskImage, LinkConditions};

use crate::cluster::{Cluster, SECOND};

/// Starts three nodes, and returns an image of node 2's disk with its disk id.
async fn start_and_copy(cluster: &Cluster) -> (DiskImage, DiskId) {
    cluster.start_all().await;
    cluster.append_record(2, b"before").await;
    (cluster.hosts[2].get_disk().create_image(), cluster.get_disk_id(2))
}

/// Like [`start_and_copy`], and then kills all nodes but node 0.
async fn copy_and_stop_other_nodes(cluster: &Cluster) -> (DiskImage, DiskId) {
    let copy = start_and_copy(cluster).await;
    cluster.hosts[1..].iter().for_each(|host| host.kill());
    copy
}

fn restart_from_image(cluster: &Cluster, image: &DiskImage) {
    cluster.hosts[2].kill();
    cluster.hosts[2].get_disk().restore_image(image);
    cluster.start_node(2);
}

/// Starts node 2 on a file copy of `image`, and fails unless it still waits after 30 s.
async fn assert_copy_waits(cluster: &Cluster, image: &DiskImage) {
    cluster.hosts[2].get_disk().restore_files(image);
    cluster.start_node(2);
    cluster.assert_start_waits(2).await;
}

async fn check_replaced(cluster: &Cluster, old_disk_id: DiskId) {
    cluster.wait_until_linked(&[0, 1, 2]).await;
    assert_ne!(cluster.get_disk_id(2), old_disk_id);
    assert_eq!(cluster.get_node(2).unwrap().records, []);
    assert!(!cluster.find_files(2, &format!("quarantine-{old_disk_id:016x}")).is_empty());
}

#[test]
fn rollback_within_a_boot_is_detected_each_time_the_copy_returns() {
    let cluster = Cluster::new(1, 3, 0);
    cluster.simulation.block_on(async {
        let (image, disk_id) = start_and_copy(&cluster).await;
        cluster.append_record(2, b"after").await;
        for _ in 0..3 {
            restart_from_image(&cluster, &image);
            check_replaced(&cluster, disk_id).await;
        }
    });
}

#[test]
fn rollback_past_a_boot_is_detected() {
    let cluster = Cluster::new(1, 3, 0);
    cluster.simulation.block_on(async {
        let (image, disk_id) = start_and_copy(&cluster).await;
        cluster.start_all().await;
        cluster.hosts.iter().for_each(|host| host.cut_power());
        (0..2).for_each(|id| cluster.start_node(id));
        restart_from_image(&cluster, &image);
        check_replaced(&cluster, disk_id).await;
    });
}

#[test]
fn evidence_survives_power_loss_of_the_peers() {
    // The watermark is stored by the next batch, by the idle timer, or before its batch is released.
    for (append_count, idle_time) in [(1, std::time::Duration::ZERO), (0, SECOND), (12, std::time::Duration::ZERO)] {
        let cluster = Cluster::new(1, 3, 0);
        cluster.simulation.block_on(async {
            let (image, disk_id) = start_and_copy(&cluster).await;
            cluster.hosts[1].kill();
            cluster.append_record(2, b"after").await;
            let log = cluster.get_identity(0).get_log().clone();
            for _ in 0..append_count {
                log.release_below(log.get_synced_sequence());
                cluster.append_record(0, &[1; 6_000]).await;
            }
            assert_eq!(log.list_segments()[0].first_sequence > 1, append_count > 1);
            cluster.simulation.sleep(idle_time).await;
            cluster.hosts.iter().for_each(|host| host.cut_power());
            (0..2).for_each(|id| cluster.start_node(id));
            restart_from_image(&cluster, &image);
            check_replaced(&cluster, disk_id).await;
        });
    }
}

#[test]
fn rollback_is_detected_at_the_start_by_a_slow_peer() {
    for (latency, sync_latency) in [(SECOND / 4, SECOND / 1000), (SECOND / 1000, SECOND * 2 / 5)] {
        let cluster = Cluster::new(1, 3, 0);
        cluster.simulation.block_on(async {
            let (image, disk_id) = start_and_copy(&cluster).await;
            cluster.hosts[1].kill();
            cluster.append_record(2, b"after").await;
            let network = cluster.simulation.get_network();
            for (from, to) in [(0, 1), (1, 0), (0, 2), (2, 0)] {
                let conditions = LinkConditions { latency: latency..=latency, ..LinkConditions::default() };
                network.set_link_conditions(&cluster.hosts[from], &cluster.hosts[to], conditions);
            }
            cluster.hosts[0].set_pool_latency(Pool::Log, sync_latency..=sync_latency);
            cluster.start_node(1);
            restart_from_image(&cluster, &image);
            cluster.wait_until_linked(&[1, 2]).await;
            assert_ne!(cluster.get_disk_id(2), disk_id);
        });
    }
}

#[test]
fn restart_waits_briefly_for_a_stopped_peer_and_at_most_3_s_for_a_silent_one() {
    for (is_paused, max_duration) in [(false, SECOND / 2), (true, SECOND * 7 / 2)] {
        let cluster = Cluster::new(1, 3, 0);
        cluster.simulation.block_on(async {
            cluster.start_all().await;
            if is_paused {
                cluster.hosts[0].pause()
            } else {
                cluster.hosts[0].kill()
            }
            cluster.start_node(2);
            assert!(cluster.simulation.wait_until(max_duration, || cluster.get_node(2).is_some()).await);
        });
    }
}

#[test]
fn idle_cluster_stops_syncing() {
    let cluster = Cluster::new(1, 3, 0);
    cluster.simulation.block_on(async {
        start_and_copy(&cluster).await;
        cluster.simulation.sleep(2 * SECOND).await;
        let count_syncs = || cluster.hosts.iter().map(|host| host.get_disk().get_sync_count()).sum::<u64>();
        let sync_count = count_syncs();
        cluster.simulation.sleep(60 * SECOND).await;
        assert_eq!(count_syncs(), sync_count);
    });
}

#[test]
fn late_evidence_stops_the_node_and_its_next_start_replaces_the_disk() {
    let cluster = Cluster::new(1, 3, 0);
    cluster.simulation.block_on(async {
        let (image, disk_id) = start_and_copy(&cluster).await;
        cluster.hosts[1].kill();
        cluster.append_record(2, b"after").await;
        cluster.simulation.get_network().partition(&cluster.hosts[..1], &cluster.hosts);
        restart_from_image(&cluster, &image);
        cluster.start_node(1);
        cluster.wait_until_linked(&[1, 2]).await;
        assert_eq!(cluster.get_disk_id(2), disk_id);
        // Later records and boots do not hide the lost ones.
        cluster.append_record(2, b"diverged").await;
        cluster.append_record(2, b"diverged").await;
        cluster.start_node(2);
        cluster.wait_until_linked(&[1, 2]).await;

        cluster.simulation.get_network().heal();
        cluster.get_identity(2).wait_until_disk_rejected().await;
        assert_eq!(cluster.get_identity(2).create_watermark(1), None);
        assert_eq!(cluster.get_node(2).unwrap().heard.lock().get(&0), None);
        cluster.hosts[2].cut_power();
        cluster.hosts[0].pause();
        cluster.start_node(2);
        cluster.wait_until_linked(&[1, 2]).await;
        cluster.hosts[0].resume();
        check_replaced(&cluster, disk_id).await;
    });
}

#[test]
fn copied_directory_waits_for_every_member() {
    for is_stale in [false, true] {
        let cluster = Cluster::new(1, 3, 0);
        cluster.simulation.block_on(async {
            let (image, disk_id) = start_and_copy(&cluster).await;
            cluster.hosts[1].kill();
            if is_stale {
                cluster.append_record(2, b"after").await;
            }
            cluster.get_identity(0).shutdown().await;
            cluster.hosts[2].kill();
            cluster.hosts[2].get_disk().restore_files(&image);
            cluster.start_node(1);
            for _ in 0..2 {
                cluster.start_node(2);
                cluster.assert_start_waits(2).await;
            }
            cluster.start_node(0);
            if is_stale {
                return check_replaced(&cluster, disk_id).await;
            }
            cluster.wait_until_linked(&[0, 1, 2]).await;
            cluster.hosts[0].kill();
            cluster.start_node(2);
            cluster.wait_until_linked(&[1, 2]).await;
            assert_eq!(cluster.get_disk_id(2), disk_id);
        });
    }
}

#[test]
fn copied_directory_stops_waiting_for_a_node_that_leaves() {
    let cluster = Cluster::new(1, 3, 0);
    cluster.simulation.block_on(async {
        let (image, disk_id) = copy_and_stop_other_nodes(&cluster).await;
        assert_copy_waits(&cluster, &image).await;
        cluster.get_identity(0).remove_peer(1);
        cluster.wait_until_linked(&[0, 2]).await;
        assert_eq!(cluster.get_disk_id(2), disk_id);
    });
}

#[test]
fn ordinary_crashes_are_never_mistaken_for_a_rollback() {
    use rand::Rng;
    for seed in 0..40 {
        let cluster = Cluster::new(seed, 3, 0);
        let mut generator = cluster.simulation.create_generator();
        cluster.simulation.block_on(async {
            cluster.start_all().await;
            let disk_ids = [0, 1, 2].map(|id| cluster.get_disk_id(id));
            for _ in 0..60 {
                let id = generator.random_range(0..3);
                match (generator.random_range(0..8), cluster.get_node(id)) {
                    (0, _) => cluster.hosts[id].cut_power(),
                    (1, _) => cluster.hosts[id].kill(),
                    (2, _) => cluster.hosts[id].reset_connections(),
                    (_, Some(node)) => {
                        let mut batch = raftsearch_wal::Batch::default();
                        batch.push(0, &[&[1; 5_000]]);
                        let log = node.identity.get_log();
                        log.release_below(log.get_synced_sequence());
                        drop(log.append(batch));
                    }
                    (_, None) => cluster.start_node(id),
                }
                cluster.simulation.sleep(SECOND * generator.random_range(0..10u32).pow(3) / 2_000).await;
            }
            (0..3).filter(|&id| !cluster.hosts[id].is_running()).for_each(|id| cluster.start_node(id));
            cluster.wait_until_linked(&[0, 1, 2]).await;
            assert_eq!([0, 1, 2].map(|id| cluster.get_disk_id(id)), disk_ids);
        });
    }
}

#[test]
fn state_from_before_the_first_join_does_not_start_alone() {
    for is_file_copy in [false, true] {
        let cluster = Cluster::new(1, 1, 1);
        cluster.simulation.block_on(async {
            cluster.start_node(0);
            cluster.wait_until_linked(&[0]).await;
            let (disk, disk_id) = (cluster.hosts[0].get_disk(), cluster.get_disk_id(0));
            let image = disk.create_image();
            cluster.found_and_grow().await;
            cluster.append_record(0, b"after").await;
            cluster.hosts[0].kill();
            cluster.simulation.sleep(SECOND).await;
            if is_file_copy {
                disk.restore_files(&image)
            } else {
                disk.restore_image(&image)
            }
            cluster.start_node(0);
            cluster.wait_until_linked(&[0]).await;
            assert_ne!(cluster.get_disk_id(0), disk_id);
        });
    }
}

#[test]
fn copied_directory_waits_for_a_member_that_joined_after_the_copy() {
    let cluster = Cluster::new(1, 3, 1);
    cluster.simulation.block_on(async {
        (0..3).for_each(|id| cluster.start_node(id));
        cluster.wait_until_linked(&[0, 1, 2]).await;
        let image = cluster.hosts[2].get_disk().create_image();
        cluster.start_node(3);
        cluster.wait_until_linked(&[0, 1, 2, 3]).await;
        cluster.hosts[2..].iter().for_each(|host| host.kill());
        assert_copy_waits(&cluster, &image).await;
        cluster.start_node(3);
        cluster.wait_until_linked(&[0, 1, 2, 3]).await;
    });
}

#[test]
fn copy_that_only_waited_leaves_the_original_valid() {
    let cluster = Cluster::new(1, 3, 0);
    cluster.simulation.block_on(async {
        let (image, disk_id) = copy_and_stop_other_nodes(&cluster).await;
        cluster.hosts[2].get_disk().restore_files(&image);
        cluster.start_node(2);
        cluster.simulation.sleep(5 * SECOND).await;
        restart_from_image(&cluster, &image);
        cluster.wait_until_linked(&[0, 2]).await;
        assert_eq!(cluster.get_disk_id(2), disk_id);
    });
}

#[test]
fn copied_directory_does_not_wait_for_a_node_that_never_became_a_member() {
    let cluster = Cluster::new(1, 3, 1);
    cluster.simulation.block_on(async {
        let (image, disk_id) = copy_and_stop_other_nodes(&cluster).await;
        [1, 2].into_iter().for_each(|id| cluster.get_identity(0).add_peer(id, &format!("host{id}:1")));
        cluster.get_identity(0).mark_members_complete();
        assert_copy_waits(&cluster, &image).await;
        cluster.start_node(1);
        cluster.wait_until_linked(&[0, 1, 2]).await;
        assert_eq!(cluster.get_disk_id(2), disk_id);
    });
}

#[test]
fn copy_from_before_the_first_join_is_confirmed_by_an_adoption_but_by_no_new_node() {
    let cluster = Cluster::new(1, 1, 1);
    cluster.simulation.block_on(async {
        cluster.start_node(0);
        cluster.wait_until_linked(&[0]).await;
        cluster.hosts[0].kill();
        cluster.hosts[0].get_disk().restore_files(&cluster.hosts[0].get_disk().create_image());
        cluster.start_with_config(0, cluster.create_grown_config());
        cluster.start_node(1);
        cluster.assert_start_waits(0).await;
        cluster.adopt_and_start(0, cluster.create_grown_config());
        cluster.wait_until_linked(&[0, 1]).await;
    });
}

#[test]
fn adopted_copy_is_rejected_by_a_peer_that_has_seen_later_state() {
    let cluster = Cluster::new(1, 3, 0);
    cluster.simulation.block_on(async {
        let (image, disk_id) = start_and_copy(&cluster).await;
        cluster.append_record(2, b"after").await;
        cluster.hosts[2].kill();
        cluster.hosts[2].get_disk().restore_files(&image);
        cluster.adopt_and_start(2, cluster.create_config(2));
        check_replaced(&cluster, disk_id).await;
    });
}
