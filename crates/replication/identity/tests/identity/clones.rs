//! A cloned cluster beside its original, and processes that would take the place of a stopped node.

use std::time::Duration;

use raftsearch_identity::{IdentityConfig, adopt_directory};
use raftsearch_model::FormatVersion;
use rand::Rng;

use crate::cluster::{Cluster, SECOND};
use crate::duplicates::{CLONE_OFFSET, create_clone, start_original};

const ORIGINAL_HOSTS: [usize; 3] = [0, 1, 2];
const CLONE_HOSTS: [usize; 3] = [3, 4, 5];
const SPARE_HOST: usize = 6;

fn create_cluster(seed: u64, version: FormatVersion) -> Cluster {
    let mut cluster = Cluster::new(seed, 2, 5);
    cluster.founding_version = Some(version);
    cluster
}

/// Returns the settings of node `node_id` on the spare host.
fn create_spare_config(cluster: &Cluster, node_id: u64, seed_host: usize) -> IdentityConfig {
    IdentityConfig { node_id, join_addresses: vec![format!("host{seed_host}:1")], ..cluster.create_config(SPARE_HOST) }
}

/// Waits until the process on each of `hosts` accepts frames of `peer_count` nodes.
async fn wait_until_heard(cluster: &Cluster, hosts: &[usize], peer_count: usize) {
    let has_heard = |&host: &usize| cluster.get_node(host).is_some_and(|node| node.heard.lock().len() == peer_count);
    assert!(cluster.simulation.wait_until(20 * SECOND, || hosts.iter().all(has_heard)).await, "hosts {hosts:?}");
}

async fn start_clones(cluster: &Cluster) -> [IdentityConfig; 3] {
    let configs = ORIGINAL_HOSTS.map(|id| create_clone(cluster, id, true));
    CLONE_HOSTS.into_iter().zip(configs.clone()).for_each(|(host, config)| cluster.start_with_config(host, config));
    wait_until_heard(cluster, &CLONE_HOSTS, 2).await;
    configs
}

/// Fails if a disk of the original is rejected within 10 s.
async fn assert_original_is_intact(cluster: &Cluster) {
    cluster.simulation.sleep(10 * SECOND).await;
    cluster.wait_until_linked(&ORIGINAL_HOSTS).await;
    assert!(ORIGINAL_HOSTS.iter().all(|&id| cluster.get_identity(id).list_verified_peers().len() == 2));
}

#[test]
fn node_that_joins_a_clone_ignores_the_addresses_of_old_metadata() {
    for version in [FormatVersion::V4, FormatVersion::V5] {
        let cluster = create_cluster(1, version);
        cluster.simulation.block_on(async {
            start_original(&cluster).await;
            start_clones(&cluster).await;
            // Founder 1 has been drained from the clone, and node 2 is down.
            cluster.get_identity(CLONE_OFFSET).remove_peer(1);
            cluster.hosts[CLONE_OFFSET + 1..SPARE_HOST].iter().for_each(|host| host.kill());
            cluster.start_with_config(SPARE_HOST, create_spare_config(&cluster, 6, CLONE_OFFSET));
            wait_until_heard(&cluster, &[SPARE_HOST], 1).await;
            let joined_node = cluster.get_identity(SPARE_HOST);
            ORIGINAL_HOSTS.into_iter().for_each(|id| joined_node.add_peer(id as u64, &format!("host{id}:1")));
            assert_original_is_intact(&cluster).await;
            // Nor does it harm the original's first founder once all of its own have left.
            (0..2).for_each(|id| joined_node.remove_peer(id));
            cluster.hosts[CLONE_OFFSET].kill();
            assert_original_is_intact(&cluster).await;
        });
    }
}

#[test]
fn clone_without_founders_does_not_admit_the_emptied_founder_of_its_original() {
    for (version, later_version) in [(4, 4), (4, 5), (5, 5)] {
        let cluster = create_cluster(1, version.try_into().unwrap());
        cluster.simulation.block_on(async {
            start_original(&cluster).await;
            start_clones(&cluster).await;
            cluster.start_with_config(SPARE_HOST, create_spare_config(&cluster, 6, CLONE_OFFSET));
            wait_until_heard(&cluster, &[SPARE_HOST], 3).await;
            cluster.hosts[..SPARE_HOST].iter().for_each(|host| host.kill());
            let joined_node = cluster.get_identity(SPARE_HOST);
            (0..3).for_each(|id| joined_node.remove_peer(id));
            assert!(joined_node.raise_cluster_version(later_version.try_into().unwrap()).await);
            cluster.hosts[0].get_disk().wipe();
            cluster.start_node(0);
            cluster.assert_start_waits(0).await;
            (1..3).for_each(|id| cluster.start_node(id));
            assert_original_is_intact(&cluster).await;
        });
    }
}

#[test]
fn original_refuses_a_node_of_its_clone() {
    let cluster = create_cluster(1, FormatVersion::V5);
    cluster.simulation.block_on(async {
        start_original(&cluster).await;
        start_clones(&cluster).await;
        cluster.get_identity(CLONE_OFFSET).remove_peer(1);
        cluster.start_with_config(SPARE_HOST, create_spare_config(&cluster, 6, CLONE_OFFSET));
        wait_until_heard(&cluster, &[SPARE_HOST], 2).await;
        let joined_node = cluster.get_identity(SPARE_HOST);
        joined_node.mark_members_complete();
        joined_node.add_peer(1, "host1:1");
        assert_original_is_intact(&cluster).await;
        assert_eq!(joined_node.get_peer_disk_id(1), None);
    });
}

#[test]
fn node_of_an_earlier_clone_is_no_member_of_a_later_one_at_the_same_addresses() {
    let cluster = create_cluster(1, FormatVersion::V5);
    cluster.simulation.block_on(async {
        start_original(&cluster).await;
        start_clones(&cluster).await;
        cluster.hosts[CLONE_OFFSET..].iter().for_each(|host| host.kill());
        let earlier_image = cluster.hosts[CLONE_OFFSET + 2].get_disk().create_image();
        let configs = start_clones(&cluster).await;
        cluster.hosts[CLONE_OFFSET..].iter().for_each(|host| host.kill());
        cluster.hosts[CLONE_OFFSET + 2].get_disk().restore_image(&earlier_image);
        CLONE_HOSTS.into_iter().zip(configs).for_each(|(host, config)| cluster.start_with_config(host, config));
        cluster.assert_start_waits(CLONE_OFFSET + 2).await;
        wait_until_heard(&cluster, &CLONE_HOSTS[..2], 1).await;
        assert!(CLONE_HOSTS.iter().all(|&host| cluster.find_files(host, "quarantine").is_empty()));
    });
}

#[test]
fn power_losses_during_a_move_yield_one_incarnation() {
    for seed in 0..100 {
        let cluster = create_cluster(seed, FormatVersion::V5);
        let mut generator = cluster.simulation.create_generator();
        cluster.simulation.block_on(async {
            start_original(&cluster).await;
            let configs = ORIGINAL_HOSTS.map(|id| create_clone(&cluster, id, true));
            // A quarter of the seeds copies every directory.
            CLONE_HOSTS.get(seed as usize % 4).inspect(|&&host| cluster.hosts[host].get_disk().wipe());
            let random_ids = Vec::from_iter((0..8).map(|_| generator.random_range(0..3)));
            for id in random_ids.into_iter().chain(0..3) {
                cluster.hosts[CLONE_OFFSET + id].cut_power();
                cluster.start_with_config(CLONE_OFFSET + id, configs[id].clone());
                cluster.simulation.sleep(Duration::from_millis(generator.random_range(0..60))).await;
            }
            wait_until_heard(&cluster, &CLONE_HOSTS, 2).await;
        });
    }
}

#[test]
fn members_at_former_addresses_find_each_other_once_the_metadata_is_current() {
    let cluster = Cluster::new(1, 2, 2);
    cluster.simulation.block_on(async {
        start_original(&cluster).await;
        cluster.start_node(3);
        cluster.wait_until_linked(&[0, 1, 2, 3]).await;
        for id in [2, 3] {
            (0..2).for_each(|founder| cluster.get_identity(founder).remove_peer(id as u64));
            cluster.hosts[id].kill();
            cluster.hosts[id].get_disk().wipe();
        }
        cluster.simulation.sleep(SECOND).await;
        (2..4).for_each(|id| cluster.start_node(id));
        wait_until_heard(&cluster, &[2, 3], 2).await;
        cluster.get_identity(2).add_peer(3, "host3:1");
        cluster.get_identity(2).mark_members_complete();
        cluster.wait_until_linked(&[0, 1, 2, 3]).await;
    });
}

#[test]
fn empty_directory_at_another_address_replaces_a_stopped_node_only_after_its_adoption() {
    for (version, is_peer_wiped) in [(FormatVersion::V4, false), (FormatVersion::V5, false), (FormatVersion::V5, true)]
    {
        let cluster = create_cluster(1, version);
        cluster.simulation.block_on(async {
            start_original(&cluster).await;
            cluster.hosts[2].kill();
            if is_peer_wiped {
                cluster.hosts[0].kill();
                cluster.hosts[0].get_disk().wipe();
                cluster.start_node(0);
                cluster.wait_until_linked(&[0, 1]).await;
            }
            let config = create_spare_config(&cluster, 2, 0);
            cluster.start_with_config(SPARE_HOST, config.clone());
            cluster.assert_start_waits(SPARE_HOST).await;
            if version == FormatVersion::V5 {
                cluster.adopt_and_start(SPARE_HOST, config);
                wait_until_heard(&cluster, &[SPARE_HOST], 2).await;
            }
        });
    }
}

#[test]
fn earlier_directory_of_an_adopted_node_does_not_replace_it() {
    for is_copied in [false, true] {
        let cluster = create_cluster(1, FormatVersion::V5);
        cluster.simulation.block_on(async {
            start_original(&cluster).await;
            cluster.hosts[2].kill();
            let (config, host) = (create_spare_config(&cluster, 2, 0), &cluster.hosts[SPARE_HOST]);
            if is_copied {
                host.get_disk().restore_files(&cluster.hosts[2].get_disk().create_image());
            }
            let runtime = host.start();
            runtime.disk.create_directory(&config.data_directory).unwrap();
            adopt_directory(&runtime, &config.data_directory, Some(config.get_advertise_address())).unwrap();
            cluster.start_with_config(SPARE_HOST, config.clone());
            wait_until_heard(&cluster, &[SPARE_HOST], 2).await;
            host.kill();
            cluster.start_node(2);
            cluster.simulation.sleep(30 * SECOND).await;
            assert!(cluster.get_node(2).is_none_or(|node| node.heard.lock().is_empty()));
            cluster.start_with_config(SPARE_HOST, config);
            wait_until_heard(&cluster, &[SPARE_HOST], 2).await;
        });
    }
}

#[test]
fn adopted_copy_waits_until_each_member_has_stored_its_adoption_or_has_left() {
    for (has_joined_later, is_drained) in [(false, false), (true, false), (false, true)] {
        let cluster = create_cluster(1, FormatVersion::V5);
        cluster.simulation.block_on(async {
            start_original(&cluster).await;
            cluster.hosts[2].kill();
            let absent_node = if has_joined_later { 3 } else { 1 };
            cluster.start_node(absent_node);
            cluster.wait_until_linked(&[0, absent_node]).await;
            cluster.hosts[absent_node].kill();
            cluster.hosts[SPARE_HOST].get_disk().restore_files(&cluster.hosts[2].get_disk().create_image());
            let config = create_spare_config(&cluster, 2, 0);
            cluster.adopt_and_start(SPARE_HOST, config.clone());
            cluster.assert_start_waits(SPARE_HOST).await;
            cluster.start_with_config(SPARE_HOST, config);
            cluster.assert_start_waits(SPARE_HOST).await;
            match is_drained {
                true => cluster.get_identity(0).remove_peer(absent_node as u64),
                false => cluster.start_node(absent_node),
            }
            wait_until_heard(&cluster, &[SPARE_HOST], if is_drained { 1 } else { 2 + usize::from(has_joined_later) })
                .await;
            assert!(cluster.find_files(SPARE_HOST, "quarantine").is_empty());
        });
    }
}

/// Replaces node 2 by an empty directory on the spare host while node 1 is down, and stops it there. Returns its settings.
async fn adopt_while_peer_is_down(cluster: &Cluster) -> IdentityConfig {
    start_original(cluster).await;
    cluster.hosts[1..3].iter().for_each(|host| host.kill());
    let config = create_spare_config(cluster, 2, 0);
    cluster.hosts[SPARE_HOST].start().disk.create_directory(&config.data_directory).unwrap();
    cluster.adopt_and_start(SPARE_HOST, config.clone());
    wait_until_heard(cluster, &[SPARE_HOST], 1).await;
    cluster.get_identity(SPARE_HOST).finish_adoption().await;
    cluster.hosts[SPARE_HOST].kill();
    config
}

#[test]
fn peer_that_missed_an_adoption_does_not_let_the_original_replace_its_successor() {
    for start_order in [[1, 2, 0], [0, 1, 2], [0, 2, 1]] {
        let cluster = create_cluster(1, FormatVersion::V5);
        cluster.simulation.block_on(async {
            let config = adopt_while_peer_is_down(&cluster).await;
            cluster.hosts[0].kill();
            if start_order[0] != 0 {
                // On its old disk, the original would prove to node 1 that the successor is outdated.
                cluster.hosts[2].get_disk().wipe();
            }
            for id in start_order {
                let join_addresses = if id == 2 { vec!["host0:1".into(), "host1:1".into()] } else { Vec::new() };
                cluster.start_with_config(id, IdentityConfig { join_addresses, ..cluster.create_config(id) });
                cluster.simulation.sleep(5 * SECOND).await;
            }
            for id in 0..2 {
                // The original's registration has reached the metadata.
                cluster.get_identity(id).mark_members_complete();
                cluster.get_identity(id).add_peer(2, "host2:1");
            }
            cluster.simulation.sleep(10 * SECOND).await;
            assert!((0..2).all(|id| !cluster.get_identity(id).get_transport().is_connected(2)), "{start_order:?}");
            cluster.start_with_config(SPARE_HOST, config);
            wait_until_heard(&cluster, &[SPARE_HOST], 2).await;
            assert!(cluster.find_files(SPARE_HOST, "quarantine").is_empty());
        });
    }
}

#[test]
fn adopted_node_changes_its_address_by_another_adoption_a_drain_or_a_move_of_the_cluster() {
    for change in ["adoption", "drain", "move"] {
        let cluster = create_cluster(1, FormatVersion::V5);
        cluster.simulation.block_on(async {
            adopt_while_peer_is_down(&cluster).await;
            cluster.start_node(1);
            cluster.wait_until_linked(&[0, 1]).await;
            cluster.hosts[1].kill();
            cluster.hosts[2].get_disk().restore_files(&cluster.hosts[SPARE_HOST].get_disk().create_image());
            match change {
                "adoption" => {
                    let config = cluster.create_config(2);
                    cluster.hosts[2].get_disk().wipe();
                    cluster.hosts[2].start().disk.create_directory(&config.data_directory).unwrap();
                    cluster.adopt_and_start(2, config);
                }
                "drain" => {
                    cluster.get_identity(0).remove_peer(2);
                    cluster.simulation.sleep(SECOND).await;
                    cluster.hosts[2].get_disk().wipe();
                    cluster.start_node(2);
                }
                _ => return drop(start_clones(&cluster).await),
            }
            cluster.wait_until_linked(&[0, 2]).await;
            cluster.get_identity(2).finish_adoption().await;
            cluster.start_node(1);
            cluster.wait_until_linked(&[0, 1]).await;
            cluster.get_identity(1).mark_members_complete();
            cluster.get_identity(1).add_peer(2, "host2:1");
            cluster.wait_until_linked(&[0, 1, 2]).await;
        });
    }
}

#[test]
fn empty_directory_with_the_id_of_a_stopped_node_admits_no_new_node() {
    for version in [FormatVersion::V4, FormatVersion::V5] {
        let cluster = create_cluster(1, version);
        cluster.simulation.block_on(async {
            start_original(&cluster).await;
            cluster.hosts[2].kill();
            cluster.start_with_config(SPARE_HOST, create_spare_config(&cluster, 2, 0));
            let join_addresses = vec![format!("host{SPARE_HOST}:1")];
            cluster.start_with_config(3, IdentityConfig { join_addresses, ..cluster.create_config(3) });
            cluster.assert_start_waits(SPARE_HOST).await;
            assert!(cluster.get_node(3).is_none());
        });
    }
}
