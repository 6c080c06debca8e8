//! Corrupt files and a full disk.

use raftsearch_identity::IdentityError;
use raftsearch_wal::Batch;

use crate::cluster::{Cluster, SECOND};

/// A change to the file at an index among those whose path contains a substring.
type Damage = (&'static str, usize, fn(&mut Vec<u8>));

const SEGMENT: &str = "/data/wal/0";
const FIRST_BATCH: Damage = (SEGMENT, 0, |content| content[600] ^= 1);
const LAST_BATCH: Damage = (SEGMENT, 1, |content| content[600] ^= 1);
const FIRST_IDENTITY: Damage = ("identity", 0, |content| content[40] ^= 1);
const SECOND_IDENTITY: Damage = ("identity", 1, Vec::clear);

/// Fills two segments on node 0, and restarts it with `damages`. Returns its disk id before that.
async fn restart_with_damage(cluster: &Cluster, damages: &[Damage]) -> u64 {
    cluster.start_all().await;
    let disk_id = cluster.get_disk_id(0);
    for _ in 0..3 {
        cluster.append_record(0, &[1; 6_000]).await;
    }
    cluster.hosts[0].kill();
    for &(substring, index, modify) in damages {
        cluster.hosts[0].get_disk().modify_file(&cluster.find_files(0, substring)[index], modify).unwrap();
    }
    cluster.start_node(0);
    disk_id
}

#[test]
fn damaged_node_returns_with_a_new_disk_id() {
    for damages in [&[FIRST_BATCH][..], &[LAST_BATCH], &[FIRST_IDENTITY, SECOND_IDENTITY]] {
        let cluster = Cluster::new(1, 3, 0);
        cluster.simulation.block_on(async {
            let disk_id = restart_with_damage(&cluster, damages).await;
            cluster.wait_until_linked(&[0, 1, 2]).await;
            assert_ne!(cluster.get_disk_id(0), disk_id);
            assert_eq!(cluster.get_node(0).unwrap().records, []);
            assert!(!cluster.find_files(0, "quarantine-").is_empty());
        });
    }
}

#[test]
fn one_damaged_identity_file_loses_nothing() {
    for damage in [FIRST_IDENTITY, SECOND_IDENTITY] {
        let cluster = Cluster::new(1, 3, 0);
        cluster.simulation.block_on(async {
            let disk_id = restart_with_damage(&cluster, &[damage]).await;
            cluster.wait_until_linked(&[0, 1, 2]).await;
            assert_eq!((cluster.get_disk_id(0), cluster.get_node(0).unwrap().records.len()), (disk_id, 3));
        });
    }
}

#[test]
fn damaged_node_without_peers_refuses_to_start_and_keeps_its_data() {
    for damages in [&[FIRST_BATCH][..], &[FIRST_IDENTITY, SECOND_IDENTITY]] {
        let cluster = Cluster::new(1, 1, 0);
        cluster.simulation.block_on(async {
            restart_with_damage(&cluster, damages).await;
            assert!(matches!(cluster.wait_for_error(0).await, IdentityError::Unrepairable(_)));
            assert_eq!(cluster.find_files(0, SEGMENT).len(), 2);
        });
    }
}

#[test]
fn missing_first_or_last_segment_is_detected_without_peers() {
    for index in [0, 1] {
        let cluster = Cluster::new(1, 1, 0);
        cluster.simulation.block_on(async {
            restart_with_damage(&cluster, &[]).await;
            cluster.wait_until_linked(&[0]).await;
            cluster.hosts[0].start().disk.remove_file(&cluster.find_files(0, SEGMENT)[index]).unwrap();
            cluster.start_node(0);
            assert!(matches!(cluster.wait_for_error(0).await, IdentityError::Unrepairable(_)));
        });
    }
}

#[test]
fn full_disk_is_reported_allows_restarts_and_recovers() {
    let cluster = Cluster::new(1, 3, 0);
    cluster.simulation.block_on(async {
        cluster.start_all().await;
        cluster.append_record(1, b"entry").await;
        cluster.hosts.iter().for_each(|host| host.get_disk().set_available_bytes(Some(0)));
        cluster.start_all().await;
        cluster.append_record(1, b"vote").await;
        let log = cluster.get_identity(0).get_log().clone();
        assert!(log.is_disk_full());
        let mut batch = Batch::default();
        batch.push(0, &[&[1; 100_000]]);
        let batch = log.append(batch).await.unwrap_err().batch;
        assert_eq!(batch.get_record_count(), 1);

        cluster.hosts[0].get_disk().set_available_bytes(None);
        assert!(cluster.simulation.wait_until(SECOND, || !log.is_disk_full()).await);
        assert_eq!(log.append(batch).await.unwrap().len(), 1);
    });
}

#[test]
fn sole_initial_member_with_damaged_identity_files_is_rebuilt_from_a_joined_node() {
    let cluster = Cluster::new(1, 1, 1);
    cluster.simulation.block_on(async {
        cluster.found_and_grow().await;
        let disk_id = cluster.get_disk_id(0);
        cluster.hosts[0].kill();
        for path in cluster.find_files(0, "identity-") {
            cluster.hosts[0].get_disk().modify_file(&path, FIRST_IDENTITY.2).unwrap();
        }
        cluster.start_with_config(0, cluster.create_grown_config());
        cluster.wait_until_linked(&[0, 1]).await;
        assert_ne!(cluster.get_disk_id(0), disk_id);
    });
}

#[test]
fn damage_to_the_last_batch_of_an_idle_log_is_detected_without_peers() {
    let cluster = Cluster::new(1, 1, 0);
    cluster.simulation.block_on(async {
        cluster.start_all().await;
        cluster.append_record(0, &[1; 6_000]).await;
        cluster.simulation.sleep(SECOND).await;
        cluster.hosts[0].kill();
        cluster.hosts[0].get_disk().modify_file(&cluster.find_files(0, SEGMENT)[0], LAST_BATCH.2).unwrap();
        cluster.start_node(0);
        assert!(matches!(cluster.wait_for_error(0).await, IdentityError::Unrepairable(_)));
    });
}
