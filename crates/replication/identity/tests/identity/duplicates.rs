//! Second processes with the ids of running nodes, and directories that move to other addresses.

use raftsearch_identity::{IdentityConfig, IdentityError};
use raftsearch_simulation::LinkConditions;

use crate::cluster::{Cluster, SECOND};

/// The hosts of two founders and a joined node are followed by three hosts for their copies.
pub const CLONE_OFFSET: usize = 3;

pub async fn start_original(cluster: &Cluster) {
    (0..CLONE_OFFSET).for_each(|id| cluster.start_node(id));
    cluster.wait_until_linked(&[0, 1]).await;
    // The metadata introduces nodes that have joined at the same time.
    cluster.get_identity(1).add_peer(2, "host2:1");
    cluster.wait_until_linked(&[0, 1, 2]).await;
    cluster.simulation.sleep(SECOND).await;
}

/// Copies the disk of node `id`, and returns settings that name only the hosts of the copies.
pub fn create_clone(cluster: &Cluster, id: usize, is_file_copy: bool) -> IdentityConfig {
    let (image, disk) = (cluster.hosts[id].get_disk().create_image(), cluster.hosts[CLONE_OFFSET + id].get_disk());
    if is_file_copy {
        disk.restore_files(&image)
    } else {
        disk.restore_image(&image)
    }
    let format_address = |id: usize| format!("host{}:1", CLONE_OFFSET + id);
    let mut config = IdentityConfig { advertise_address: Some(format_address(id)), ..cluster.create_config(id) };
    config.initial_cluster.iter_mut().for_each(|(&id, address)| *address = format_address(id as usize));
    config.join_addresses.fill(format_address(0));
    config
}

fn start_clone(cluster: &Cluster, id: usize, is_file_copy: bool) {
    cluster.start_with_config(CLONE_OFFSET + id, create_clone(cluster, id, is_file_copy));
}

/// Fails if a node of `ids` loses a connection to another one within 10 s.
async fn assert_stay_connected(cluster: &Cluster, ids: &[usize]) {
    let is_disconnected = |&id: &usize| {
        let peers = cluster.get_identity(id).get_transport().list_connected_peers();
        !peers.into_iter().eq(ids.iter().filter(|&&other| other != id).map(|&other| other as u64))
    };
    assert!(!cluster.simulation.wait_until(10 * SECOND, || ids.iter().any(is_disconnected)).await);
    cluster.wait_until_linked(ids).await;
}

#[test]
fn cloned_cluster_and_its_running_original_ignore_each_other() {
    for (is_file_copy, stopped_id) in
        [false, true].into_iter().flat_map(|it| [None, Some(0), Some(2)].map(|id| (it, id)))
    {
        for order in [[0, 1, 2], [2, 1, 0]] {
            let cluster = Cluster::new(1, 2, 4);
            cluster.simulation.block_on(async {
                start_original(&cluster).await;
                let disk_ids = [0, 1, 2].map(|id| cluster.get_disk_id(id));
                stopped_id.inspect(|&id: &usize| cluster.hosts[id].kill());
                for id in order {
                    start_clone(&cluster, id, is_file_copy);
                    cluster.simulation.sleep(SECOND).await;
                }
                assert_stay_connected(&cluster, &Vec::from_iter((0..3).filter(|&id| Some(id) != stopped_id))).await;
                assert_eq!(cluster.get_node(CLONE_OFFSET).unwrap().heard.lock().len(), 2);
                assert_eq!([3, 4, 5].map(|index| cluster.get_disk_id(index)), disk_ids);
                start_original(&cluster).await;
                assert_eq!([0, 1, 2].map(|id| cluster.get_disk_id(id)), disk_ids);
            });
        }
    }
}

#[test]
fn second_process_with_an_initial_members_settings_does_not_displace_it() {
    let cluster = Cluster::new(1, 2, 2);
    cluster.simulation.block_on(async {
        start_original(&cluster).await;
        cluster.start_with_config(3, cluster.create_config(1));
        assert_stay_connected(&cluster, &[0, 1, 2]).await;
        assert!(cluster.get_node(3).is_none());
    });
}

#[test]
fn directory_of_another_cluster_than_the_configured_one_is_refused() {
    let cluster = Cluster::new(1, 2, 2);
    cluster.simulation.block_on(async {
        start_original(&cluster).await;
        let initial_cluster = [(0, "host3:1".to_owned())].into();
        cluster.start_with_config(3, IdentityConfig { initial_cluster, ..cluster.create_config(0) });
        cluster.wait_until_linked(&[3]).await;
        let join_addresses = vec!["host3:1".to_owned()];
        cluster.start_with_config(2, IdentityConfig { join_addresses, ..cluster.create_config(2) });
        assert!(matches!(cluster.wait_for_error(2).await, IdentityError::WrongCluster { .. }));
    });
}

#[test]
fn running_process_yields_to_a_copy_only_if_most_peers_have_chosen_the_copy() {
    for is_chosen_by_all in [false, true] {
        let cluster = Cluster::new(1, 2, 2);
        cluster.simulation.block_on(async {
            start_original(&cluster).await;
            cluster.hosts[2].pause();
            if !is_chosen_by_all {
                cluster.simulation.get_network().partition(&cluster.hosts[1..2], &cluster.hosts[3..]);
            }
            cluster.hosts[3].get_disk().restore_image(&cluster.hosts[2].get_disk().create_image());
            cluster.adopt_and_start(3, IdentityConfig { node_id: 2, ..cluster.create_config(3) });
            cluster.simulation.sleep(10 * SECOND).await;
            assert_eq!(cluster.get_node(3).is_some(), is_chosen_by_all);
            cluster.hosts[2].resume();
            cluster.simulation.sleep(10 * SECOND).await;
            assert_eq!(cluster.get_identity(2).create_watermark(1).is_none(), is_chosen_by_all);
        });
    }
}

#[test]
fn peer_keeps_the_address_of_its_handshake() {
    let cluster = Cluster::new(1, 2, 3);
    cluster.simulation.block_on(async {
        (0..2).for_each(|id| cluster.start_node(id));
        cluster.wait_until_linked(&[0, 1]).await;
        cluster.hosts.iter().for_each(|host| host.kill());
        let latency = SECOND / 50..=SECOND / 50;
        cluster.simulation.get_network().set_conditions(LinkConditions { latency, ..Default::default() });
        (0..2).for_each(|id| start_clone(&cluster, id, false));
        // Each node replays the other's earlier address from its metadata.
        let add_old_address = |id: usize| {
            let node = cluster.get_node(CLONE_OFFSET + id)?;
            node.identity.add_peer(1 - id as u64, &format!("host{}:1", 1 - id));
            Some(node.heard.lock().len())
        };
        assert!(cluster.simulation.wait_until(10 * SECOND, || [0, 1].map(add_old_address) == [Some(1); 2]).await);
    });
}

#[test]
fn clone_of_a_stopped_node_waits_and_leaves_its_original_valid() {
    for (id, is_file_copy, keeps_address) in (0..8).map(|bits| (bits & 2, bits & 1 > 0, bits & 4 > 0)) {
        let cluster = Cluster::new(1, 2, 4);
        cluster.simulation.block_on(async {
            start_original(&cluster).await;
            let disk_id = cluster.get_disk_id(id);
            cluster.hosts[id].kill();
            let (clone_config, mut config) = (create_clone(&cluster, id, is_file_copy), cluster.create_config(id));
            if !keeps_address {
                config.advertise_address = clone_config.advertise_address;
            }
            cluster.start_with_config(CLONE_OFFSET + id, config);
            cluster.assert_start_waits(CLONE_OFFSET + id).await;
            cluster.start_node(id);
            cluster.wait_until_linked(&[0, 1, 2]).await;
            assert_eq!(cluster.get_disk_id(id), disk_id);
        });
    }
}

/// To its peers, a running process whose address no longer answers equals a clone of its memory on another machine.
#[test]
fn lanes_of_a_stopped_node_are_refused_from_another_host() {
    let cluster = Cluster::new(1, 2, 2);
    cluster.simulation.block_on(async {
        start_original(&cluster).await;
        let cluster_id = cluster.get_identity(0).get_bootstrap_record().cluster_id;
        cluster.hosts[2].cut_power();
        cluster.simulation.sleep(15 * SECOND).await;
        let start = raftsearch_transport::Transport::start(cluster.hosts[3].start(), 2, "0.0.0.0:1");
        let transport = cluster.hosts[3].run(start).await.unwrap().unwrap();
        transport.set_cluster_id(cluster_id);
        transport.set_peer(0, "host0:1");
        assert!(!cluster.simulation.wait_until(10 * SECOND, || transport.is_connected(0)).await);
    });
}

#[test]
fn adopted_node_rejoins_peers_whose_settings_have_its_former_address() {
    for (id, is_file_copy) in [(0, false), (0, true), (2, false), (2, true)] {
        let cluster = Cluster::new(1, 2, 4);
        cluster.simulation.block_on(async {
            start_original(&cluster).await;
            let disk_id = cluster.get_disk_id(id);
            cluster.hosts[id].kill();
            let IdentityConfig { advertise_address, .. } = create_clone(&cluster, id, is_file_copy);
            let mut config = IdentityConfig { advertise_address, ..cluster.create_config(id) };
            // Its seeds may have left the cluster.
            config.join_addresses.truncate(1);
            cluster.adopt_and_start(CLONE_OFFSET + id, config);
            for _ in 0..2 {
                cluster.start_node(1);
                let is_linked =
                    || cluster.get_node(1).is_some_and(|node| node.heard.lock().get(&(id as u64)) == Some(&disk_id));
                assert!(cluster.simulation.wait_until(10 * SECOND, is_linked).await);
                assert_eq!(cluster.get_identity(1).get_transport().list_relayed_peers(), [].into());
            }
        });
    }
}

#[test]
fn wiped_node_reaches_an_adopted_peer_whose_former_address_is_in_its_settings() {
    for is_wiped_before_move in [false, true] {
        let cluster = Cluster::new(1, 2, 4);
        cluster.simulation.block_on(async {
            (0..2).for_each(|id| cluster.start_node(id));
            cluster.wait_until_linked(&[0, 1]).await;
            let disk_id = cluster.get_disk_id(0);
            let wipe_peer = || {
                cluster.hosts[1].kill();
                cluster.hosts[1].get_disk().wipe();
                cluster.start_node(1);
            };
            cluster.hosts[0].kill();
            if is_wiped_before_move {
                wipe_peer();
            }
            cluster.adopt_and_start(CLONE_OFFSET, {
                let IdentityConfig { advertise_address, .. } = create_clone(&cluster, 0, false);
                IdentityConfig { advertise_address, ..cluster.create_config(0) }
            });
            if !is_wiped_before_move {
                cluster.simulation.sleep(10 * SECOND).await;
                wipe_peer();
            }
            let is_linked = || cluster.get_node(1).is_some_and(|node| node.heard.lock().get(&0) == Some(&disk_id));
            assert!(cluster.simulation.wait_until(10 * SECOND, is_linked).await, "{is_wiped_before_move}");
        });
    }
}

#[test]
fn partial_clone_waits_for_every_member_and_never_dials_the_original_addresses() {
    let cluster = Cluster::new(1, 2, 4);
    cluster.simulation.block_on(async {
        start_original(&cluster).await;
        cluster.hosts[..2].iter().for_each(|host| host.kill());
        let configs = [0, 1, 2].map(|id| create_clone(&cluster, id, false));
        let start_clone = |id: usize| cluster.start_with_config(CLONE_OFFSET + id, configs[id].clone());
        (0..2).for_each(start_clone);
        cluster.assert_start_waits(CLONE_OFFSET).await;
        cluster.hosts[CLONE_OFFSET + 2].get_disk().wipe();
        start_clone(2);
        for _ in 0..2 {
            cluster.simulation.sleep(10 * SECOND).await;
            cluster.hosts[CLONE_OFFSET + 2].kill();
            cluster.simulation.sleep(SECOND).await;
            cluster.get_identity(CLONE_OFFSET).add_peer(2, "host2:1");
            assert_stay_connected(&cluster, &[2]).await;
            (0..2).for_each(start_clone);
        }
    });
}

#[test]
fn directory_of_another_cluster_waits_while_the_configured_peers_are_down() {
    let cluster = Cluster::new(1, 2, 1);
    cluster.simulation.block_on(async {
        start_original(&cluster).await;
        cluster.hosts.iter().for_each(|host| host.kill());
        cluster.hosts[0].get_disk().wipe();
        let initial_cluster = [(0, "host0:1".to_owned())].into();
        cluster.start_with_config(0, IdentityConfig { initial_cluster, ..cluster.create_config(0) });
        cluster.wait_until_linked(&[0]).await;
        cluster.start_node(0);
        cluster.assert_start_waits(0).await;
        cluster.start_node(1);
        assert!(matches!(cluster.wait_for_error(0).await, IdentityError::WrongCluster { .. }));
    });
}

#[test]
fn directory_of_an_earlier_cluster_with_equal_addresses_waits() {
    let cluster = Cluster::new(1, 3, 0);
    cluster.simulation.block_on(async {
        cluster.start_all().await;
        let image = cluster.hosts[2].get_disk().create_image();
        for host in &cluster.hosts {
            host.kill();
            host.get_disk().wipe();
        }
        cluster.start_all().await;
        cluster.hosts[2].kill();
        cluster.hosts[2].get_disk().restore_image(&image);
        cluster.start_node(2);
        cluster.assert_start_waits(2).await;
    });
}

#[test]
fn restart_with_unchanged_seeds_that_were_never_members_needs_no_peer() {
    let cluster = Cluster::new(1, 1, 1);
    cluster.simulation.block_on(async {
        cluster.found_and_grow().await;
        cluster.hosts[0].kill();
        cluster.start_node(1);
        cluster.wait_until_linked(&[1]).await;
    });
}
