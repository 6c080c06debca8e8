//! Starts on copied files, after which no log index may repeat.

use std::time::Duration;

use raftsearch_multiraft::Tuning;
use raftsearch_runtime::Pool;
use raftsearch_simulation::DiskImage;

use crate::harness::{Cluster, GROUP, run_cluster, run_group};

fn copy_disks(cluster: &Cluster, nodes: &[u64]) -> Vec<(u64, DiskImage)> {
    nodes.iter().map(|&node| (node, cluster.get_host(node).get_disk().create_image())).collect()
}

/// Restarts all nodes, some of them on the files of `images`, which end at `copied_index`. Returns the last lost index.
fn restore_copies(cluster: &Cluster, images: &[(u64, DiskImage)], copied_index: u64) -> u64 {
    let lost_index = cluster.get_last_committed_index(GROUP);
    cluster.list_nodes().for_each(|node| cluster.get_host(node).kill());
    images.iter().for_each(|(node, image)| cluster.get_host(*node).get_disk().restore_files(image));
    cluster.forget_commits_above(GROUP, copied_index);
    cluster.list_nodes().for_each(|node| cluster.start(node));
    lost_index
}

/// Runs `test` at version 6, on a group of `node_count` voters that has some entries.
fn run_with_entries(seed: u64, node_count: u64, test: impl AsyncFnOnce(&Cluster, &[u64])) {
    run_cluster(seed, node_count, Tuning::create_for_small_logs(), async |cluster| {
        let nodes = Vec::from_iter(cluster.list_nodes());
        cluster.raise_to_latest_version().await;
        cluster.create_group(GROUP, &nodes, node_count);
        cluster.write_many(GROUP, 40).await;
        cluster.wait_until_converged(GROUP, &nodes).await;
        test(cluster, &nodes).await;
    });
}

#[test]
fn two_starts_on_one_copy_repeat_no_index() {
    for node_count in [1, 2, 3, 5] {
        run_with_entries(1, node_count, async |cluster, nodes| {
            let (images, copied_index) = (copy_disks(cluster, nodes), cluster.get_last_committed_index(GROUP));
            cluster.write_many(GROUP, 10).await;
            for _ in 0..2 {
                let lost_index = restore_copies(cluster, &images, copied_index);
                let index = cluster.write_through(nodes, GROUP, 8).await;
                assert!(index > 1 << 32 && index.abs_diff(lost_index) > 1 << 16, "{index} after {lost_index}");
                cluster.wait_until_converged(GROUP, nodes).await;
            }
            // Later restarts are ordinary ones.
            cluster.sleep(10_000).await;
            let last_index = restore_copies(cluster, &[], u64::MAX);
            assert!(cluster.write_through(nodes, GROUP, 8).await < last_index + 10);
        });
    }
}

#[test]
fn a_leader_on_its_original_files_jumps_for_the_copies_of_its_voters() {
    run_with_entries(1, 3, async |cluster, nodes| {
        cluster.sleep(1_000).await;
        cluster.get_host(3).kill();
        let (images, copied_index) = (copy_disks(cluster, &[1, 2]), cluster.get_last_committed_index(GROUP));
        cluster.write_through(&[1, 2], GROUP, 8).await;
        restore_copies(cluster, &images, copied_index);
        cluster.wait_until("a leader is elected", || !cluster.list_leaders(GROUP).is_empty()).await;
        assert_eq!(cluster.list_leaders(GROUP), [3]);
        assert!(cluster.write_through(nodes, GROUP, 8).await > 1 << 32);
        cluster.wait_until_converged(GROUP, nodes).await;
    });
}

#[test]
fn a_power_loss_at_any_time_of_a_jump_repeats_no_index_and_loses_no_entry() {
    for seed in 0..120 {
        run_with_entries(seed, 3, async |cluster, nodes| {
            let (images, copied_index) = (copy_disks(cluster, nodes), cluster.get_last_committed_index(GROUP));
            cluster.write_many(GROUP, 10).await;
            restore_copies(cluster, &images, copied_index);
            cluster.wait_until("a leader is elected", || !cluster.list_leaders(GROUP).is_empty()).await;
            cluster.sleep(seed / 4 * (seed / 4) / 4).await;
            let failed_nodes = if seed % 4 == 0 { nodes } else { &[seed % 4] };
            failed_nodes.iter().for_each(|&node| cluster.get_host(node).cut_power());
            if failed_nodes.len() == 1 {
                assert!(cluster.write_through(nodes, GROUP, 8).await > 1 << 32);
            }
            failed_nodes.iter().for_each(|&node| cluster.start(node));
            assert!(cluster.write_through(nodes, GROUP, 8).await > 1 << 32);
            cluster.wait_until_converged(GROUP, nodes).await;
        });
    }
}

/// The node that reaches the target first has a higher term, so the two others hold an election before the target.
#[test]
fn slow_checkpoints_of_a_majority_during_a_jump_halt_no_replica() {
    for seed in 0..20 {
        run_with_entries(seed, 3, async |cluster, nodes| {
            let (images, copied_index) = (copy_disks(cluster, nodes), cluster.get_last_committed_index(GROUP));
            restore_copies(cluster, &images, copied_index);
            cluster.wait_until("a leader is elected", || !cluster.list_leaders(GROUP).is_empty()).await;
            let set_latency = |latency: Duration| {
                [1, 2].iter().for_each(|&node| cluster.get_host(node).set_pool_latency(Pool::Disk, latency..=latency));
            };
            set_latency(Duration::from_secs(2));
            cluster.sleep(5_000).await;
            set_latency(Duration::ZERO);
            assert!(cluster.write_through(nodes, GROUP, 8).await > 1 << 32);
            cluster.wait_until_converged(GROUP, nodes).await;
        });
    }
}

#[test]
fn a_copy_of_one_node_beside_a_running_leader_causes_no_jump() {
    run_group(Tuning::default(), async |cluster| {
        cluster.raise_to_latest_version().await;
        cluster.get_host(2).kill();
        let disk = cluster.get_host(2).get_disk();
        disk.restore_files(&disk.create_image());
        cluster.start(2);
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
        cluster.get_host(1).kill();
        assert!(cluster.write_through(&[2, 3], GROUP, 8).await < 10);
    });
}
