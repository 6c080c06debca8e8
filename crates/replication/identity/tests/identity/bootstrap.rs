//! Founding, joining and restarting.

use std::time::Duration;

use raftsearch_identity::{IdentityConfig, IdentityError, Startup};
use raftsearch_simulation::{Exit, LinkConditions};
use rand::Rng;

use crate::cluster::{Cluster, SECOND};

#[test]
fn initial_members_agree_and_joiners_find_every_member() {
    for initial_member_count in [2, 3, 12] {
        let cluster = Cluster::new(1, initial_member_count, 1);
        cluster.simulation.block_on(async {
            cluster.start_all().await;
            assert!(cluster.simulation.get_elapsed() < 2 * SECOND);
            let bootstrap_record = cluster.get_identity(initial_member_count).get_bootstrap_record().clone();
            let disk_ids: Vec<_> =
                bootstrap_record.initial_members.values().map(|initial_member| initial_member.disk_id).collect();
            assert_eq!(disk_ids, (0..initial_member_count).map(|id| cluster.get_disk_id(id)).collect::<Vec<_>>());
        });
    }
}

#[test]
fn restarts_keep_the_disk_id_and_the_records() {
    let cluster = Cluster::new(1, 3, 0);
    cluster.simulation.block_on(async {
        cluster.start_all().await;
        let disk_id = cluster.get_disk_id(1);
        cluster.append_record(0, b"other").await;
        cluster.append_record(1, b"entry").await;
        // First alone, then while one node is down, then with all.
        for ids in [&[1][..], &[1, 2], &[0, 1, 2]] {
            cluster.hosts.iter().for_each(|host| host.cut_power());
            ids.iter().for_each(|&id| cluster.start_node(id));
            cluster.wait_until_linked(ids).await;
            assert_eq!(cluster.get_disk_id(1), disk_id);
            let payloads: Vec<_> =
                cluster.get_node(1).unwrap().records.into_iter().map(|record| record.payload).collect();
            assert_eq!(payloads, ["entry"]);
        }
    });
}

#[test]
fn wiped_majority_waits_for_the_survivor_instead_of_founding() {
    let cluster = Cluster::new(1, 3, 0);
    cluster.simulation.block_on(async {
        cluster.start_all().await;
        let bootstrap_record = cluster.get_identity(0).get_bootstrap_record().clone();
        cluster.hosts.iter().for_each(|host| host.kill());
        for id in [0, 1] {
            cluster.hosts[id].get_disk().wipe();
            cluster.start_node(id);
        }
        cluster.simulation.sleep(60 * SECOND).await;
        assert!(cluster.get_node(0).is_none() && cluster.get_node(1).is_none());
        cluster.start_node(2);
        cluster.wait_until_linked(&[0, 1, 2]).await;
        assert_eq!(cluster.get_identity(0).get_bootstrap_record(), &bootstrap_record);
        assert_ne!(cluster.get_disk_id(0), bootstrap_record.initial_members[&0].disk_id);
    });
}

#[test]
fn wiped_sole_initial_member_rejoins_the_nodes_that_joined_it() {
    for seed in 0..20 {
        let cluster = Cluster::new(seed, 1, 1);
        cluster.simulation.block_on(async {
            cluster.found_and_grow().await;
            cluster.hosts[0].kill();
            cluster.hosts[0].get_disk().wipe();
            cluster.simulation.sleep(Duration::from_millis(seed * 377)).await;
            cluster.start_with_config(0, cluster.create_grown_config());
            cluster.wait_until_linked(&[0, 1]).await;
        });
    }
}

#[test]
fn removed_initial_members_on_empty_directories_join_instead_of_founding() {
    for initial_member_count in [2, 3] {
        let cluster = Cluster::new(1, initial_member_count, 1);
        cluster.simulation.block_on(async {
            cluster.start_all().await;
            for id in 0..initial_member_count {
                cluster.get_identity(initial_member_count).remove_peer(id as u64);
                cluster.hosts[id].kill();
                cluster.hosts[id].get_disk().wipe();
            }
            cluster.simulation.sleep(10 * SECOND).await;
            (0..initial_member_count).for_each(|id| cluster.start_node(id));
            for id in 0..initial_member_count {
                cluster.wait_until_linked(&[id, initial_member_count]).await;
            }
        });
    }
}

#[test]
fn wiped_sole_initial_member_outwaits_the_connection_backoff_of_a_member() {
    for seed in 0..300 {
        let cluster = Cluster::new(seed, 1, 1);
        cluster.simulation.block_on(async {
            cluster.found_and_grow().await;
            // A host without power answers no connection attempt, so the member's attempts back off.
            cluster.hosts[0].cut_power();
            cluster.hosts[0].get_disk().wipe();
            cluster.simulation.sleep(Duration::from_millis(seed * 53)).await;
            cluster.start_node(0);
            assert!(matches!(cluster.wait_for_error(0).await, IdentityError::StandaloneMember(_)), "seed {seed}");
        });
    }
}

#[test]
fn crashes_wipes_and_frame_loss_during_founding_yield_one_cluster() {
    for seed in 0..300 {
        let cluster = Cluster::new(seed, 3, 0);
        let mut generator = cluster.simulation.create_generator();
        cluster.simulation.get_network().set_conditions(LinkConditions {
            latency: Duration::from_millis(1)..=Duration::from_millis(20),
            loss_probability: 0.05,
            duplication_probability: 0.1,
            ..LinkConditions::default()
        });
        cluster.simulation.block_on(async {
            (0..3).for_each(|id| cluster.start_node(id));
            let spared_id = generator.random_range(0..3);
            let mut cluster_id = None;
            for _ in 0..8 {
                cluster.simulation.sleep(Duration::from_millis(generator.random_range(0..300))).await;
                cluster_id = cluster_id.or((0..3)
                    .find_map(|id| cluster.get_node(id))
                    .map(|node| node.identity.get_bootstrap_record().cluster_id));
                let id = generator.random_range(0..3);
                cluster.hosts[id].cut_power();
                if id != spared_id && generator.random_bool(0.5) {
                    cluster.hosts[id].get_disk().wipe();
                }
                cluster.start_node(id);
            }
            cluster.wait_until_linked(&[0, 1, 2]).await;
            assert!(cluster_id.is_none_or(|id| id == cluster.get_identity(0).get_bootstrap_record().cluster_id));
        });
    }
}

#[test]
fn crash_at_every_disk_operation_of_the_first_start_recovers() {
    for operation_count in 0..50 {
        for exit in [Exit::PowerLoss, Exit::Killed] {
            let cluster = Cluster::new(operation_count, 1, 0);
            cluster.simulation.block_on(async {
                cluster.hosts[0].get_disk().schedule_crash(operation_count, "", exit);
                cluster.start_node(0);
                cluster.simulation.sleep(SECOND).await;
                cluster.hosts[0].get_disk().cancel_crash();
                cluster.start_all().await;
                let disk_id = cluster.get_disk_id(0);
                cluster.append_record(0, b"entry").await;
                cluster.hosts[0].cut_power();
                cluster.start_all().await;
                assert_eq!((cluster.get_disk_id(0), cluster.get_node(0).unwrap().records.len()), (disk_id, 1));
            });
        }
    }
}

#[test]
fn initial_members_with_different_lists_do_not_found() {
    let cluster = Cluster::new(1, 2, 0);
    cluster.simulation.block_on(async {
        let mut config = cluster.create_config(1);
        config.initial_cluster.insert(5, "host5:1".to_owned());
        cluster.start_node(0);
        cluster.start_with_config(1, config);
        cluster.simulation.sleep(30 * SECOND).await;
        assert!(cluster.get_node(0).is_none() && cluster.get_node(1).is_none());
    });
}

#[test]
fn second_node_with_a_running_nodes_id_is_not_verified() {
    let cluster = Cluster::new(1, 2, 1);
    cluster.simulation.block_on(async {
        (0..2).for_each(|id| cluster.start_node(id));
        cluster.wait_until_linked(&[0, 1]).await;
        cluster.start_with_config(2, IdentityConfig { node_id: 1, ..cluster.create_config(2) });
        for _ in 0..100 {
            cluster.simulation.sleep(Duration::from_millis(50)).await;
            assert_eq!(cluster.get_identity(0).get_peer_disk_id(1), Some(cluster.get_disk_id(1)));
            assert!(cluster.get_identity(1).get_transport().is_connected(0));
        }
    });
}

#[test]
fn removed_peer_is_forgotten_once_it_stops() {
    let cluster = Cluster::new(1, 1, 1);
    cluster.simulation.block_on(async {
        cluster.found_and_grow().await;
        cluster.get_identity(0).remove_peer(1);
        cluster.wait_until_linked(&[0, 1]).await;
        cluster.hosts[1].kill();
        cluster.simulation.sleep(SECOND).await;
        assert_eq!(cluster.get_identity(0).list_verified_peers(), []);
        cluster.get_identity(0).shutdown().await;
        cluster.start_node(0);
        // It listens for 1.5 s. A known peer would be awaited for 3 s.
        assert!(cluster.simulation.wait_until(SECOND * 16 / 10, || cluster.get_node(0).is_some()).await);
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn real_directory_admits_one_process_and_one_node_id() {
    let runtime = raftsearch_runtime::system::create_runtime();
    let directory = tempfile::tempdir().unwrap();
    let open_node = |node_id, initial_member| {
        let config = IdentityConfig {
            node_id,
            data_directory: directory.path().join("new/node"),
            listen_address: "127.0.0.1:0".to_owned(),
            initial_cluster: [(initial_member, "127.0.0.1:0".to_owned())].into(),
            ..IdentityConfig::default()
        };
        Startup::open(runtime.clone(), config)
    };
    let first = open_node(1, 1).await.unwrap().finish().await.unwrap();
    assert!(matches!(open_node(1, 1).await, Err(IdentityError::Locked(_))));
    first.shutdown().await;
    assert!(matches!(open_node(1, 2).await, Err(IdentityError::NotAnInitialMember { .. })));
    assert!(matches!(open_node(2, 2).await, Err(IdentityError::WrongNode { stored: 1, configured: 2 })));
    let second = open_node(1, 1).await.unwrap().finish().await.unwrap();
    assert_eq!(
        (second.get_disk_id(), second.get_bootstrap_record()),
        (first.get_disk_id(), first.get_bootstrap_record())
    );
    second.shutdown().await;
}
