//! Loads onto small disks, and the ways in which full disks get their space back.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{
    Change, CollectionRequest, Content, ErrorCode, HealthCode, NodeId, Operation, RecoveryRequest, ReindexRequest,
    SettingsUpdate, Text, WriteOptions,
};
use raftsearch_multiraft::GroupId;
use raftsearch_node::{Node, Tuning};
use raftsearch_runtime::{Pool, SpaceUsage};
use raftsearch_shard::ShardReader;
use raftsearch_simulation::LinkConditions;
use raftsearch_simulator::Cluster;

use crate::harness::*;
use crate::loading::*;
use crate::reindex::request_shards;

const CAPACITY_BYTES: u64 = 6 << 20;

async fn create_collection_on_small_disks(harness: &Harness<'_>, nodes: Range<NodeId>) {
    nodes.for_each(|node| harness.cluster.get_member(node).host.get_disk().set_capacity(CAPACITY_BYTES));
    create_load_collection(harness, 8).await;
    // The nodes measure the new capacity.
    harness.sleep_millis(500).await;
}

/// Loads until a batch is refused for lack of space, and returns the number of that batch.
async fn fill_disks(harness: &Harness<'_>) -> usize {
    for batch in 0..1000 {
        if let Err(code) = load_batch(harness, batch).await {
            assert_eq!(code, ErrorCode::DiskFull);
            return batch;
        }
    }
    panic!("1000 batches did not fill the disks");
}

async fn delete_tenants(harness: &Harness<'_>, tenants: Range<usize>) {
    for tenant in tenants {
        call_node(harness, async move |node| node.delete_tenant(COLLECTION, tenant.to_string(), TIMEOUT).await)
            .await
            .unwrap();
    }
}

async fn put_document(harness: &Harness<'_>, id: usize) -> Result<(), ErrorCode> {
    call_node(harness, move |node| async move {
        node.write(COLLECTION, create_large_put(id), WriteOptions::default()).await
    })
    .await
    .map(drop)
}

#[test]
fn overwrites_that_fit_wait_for_a_follower_with_slow_builds() {
    run_scenario(0..8, (1, 3), async |harness| {
        create_collection_on_small_disks(harness, 3..4).await;
        let latency = std::time::Duration::from_millis(40);
        harness.cluster.get_member(3).host.set_pool_latency(Pool::Background, latency..=latency);
        let load = async |first_batch: usize| {
            for batch in (first_batch..144).step_by(3) {
                assert_eq!(load_batch(harness, batch % 48).await, Ok(()), "batch {batch}");
            }
        };
        join_all((0..3).map(load)).await;
        harness.wait_for_health(&[]).await;
        assert!(harness.cluster.get_member(3).host.get_disk().count_used_bytes() > CAPACITY_BYTES / 3 * 2);
    });
}

fn assert_fast_overwrites_fill_no_disk(seeds: Range<u64>, document_count: usize) {
    run_scenario(seeds, (1, 3), async |harness| {
        harness.cluster.list_hosts().iter().for_each(|host| host.get_disk().set_capacity(CAPACITY_BYTES));
        create_load_collection(harness, 1).await;
        // The nodes measure the new capacity.
        harness.sleep_millis(500).await;
        let latency = std::time::Duration::from_millis(200);
        harness.cluster.list_hosts().iter().for_each(|host| host.set_pool_latency(Pool::Background, latency..=latency));
        let overwrite_documents = async |first_index: usize| {
            for index in (first_index..400).step_by(8) {
                let put_text = move |node: Node| async move {
                    let text = Some(Text::Plain("!".repeat(32 << 10)));
                    let change = Change::Put(Content { text, ..Content::default() });
                    let operation = Operation { change, ..create_large_put(index % document_count) };
                    node.write(COLLECTION, operation, WriteOptions::default()).await
                };
                while let Err(code) = call_node(harness, put_text).await {
                    assert_eq!(code, ErrorCode::Overloaded, "write {index}");
                    harness.sleep_millis(50).await;
                }
            }
        };
        join_all((0..8).map(overwrite_documents)).await;
        harness.wait_for_health(&[]).await;
    });
}

#[test]
fn fast_overwrites_of_many_documents_do_not_fill_small_disks() {
    assert_fast_overwrites_fill_no_disk(0..2, 32);
}

/// The seeds 28 and 59 filled a disk with a padded state file. See `journal/bugs/padded-state-file-fills-disk.md`.
#[test]
fn state_files_of_fast_overwrites_do_not_fill_small_disks() {
    for seed in (2..20).chain([28, 59]) {
        assert_fast_overwrites_fill_no_disk(seed..seed + 1, 32);
    }
}

#[test]
fn fast_overwrites_of_one_document_do_not_fill_small_disks() {
    assert_fast_overwrites_fill_no_disk(0..2, 1);
}

#[test]
fn single_writes_without_headroom_leave_the_space_of_the_next_checkpoint() {
    let rewrite = SpaceUsage { rewrite_bytes: CAPACITY_BYTES, ..SpaceUsage::default() };
    let checkpoint = SpaceUsage { checkpoint_bytes: CAPACITY_BYTES, ..SpaceUsage::default() };
    for (usage, expected_result) in [(rewrite, Ok(())), (checkpoint, Err(ErrorCode::Overloaded))] {
        run_scenario(0..1, (1, 3), async |harness| {
            create_collection_on_small_disks(harness, 1..4).await;
            let accounts = [1, 2, 3].map(|node| {
                let budget = harness.cluster.get_member(node).get_node().unwrap().get_disk_budget().unwrap();
                let mut account = budget.open_account(Default::default());
                account.set_usage(usage);
                account
            });
            harness.sleep_millis(500).await;
            assert_eq!(put_document(harness, 0).await, expected_result);
            drop(accounts);
            harness.sleep_millis(500).await;
            assert_eq!(put_document(harness, 0).await, Ok(()));
        });
    }
}

#[test]
fn deletions_and_a_purge_free_full_disks() {
    for nodes in [1..4, 3..4] {
        run_scenario(0..2, (1, 3), async |harness| {
            create_collection_on_small_disks(harness, nodes.clone()).await;
            let refused_batch = fill_disks(harness).await;
            // The first full disk stops the load, so single writes fill the others.
            for id in (refused_batch * BATCH_SIZE..).take(if nodes.start == 1 { 1000 } else { 0 }) {
                if put_document(harness, id).await == Err(ErrorCode::DiskFull) {
                    break;
                }
                harness.sleep_millis(500).await;
            }
            let expected_codes = [HealthCode::NoWritableMajority, HealthCode::DiskFull];
            harness.wait_for_health(&expected_codes[usize::from(nodes.start == 3)..]).await;
            delete_tenants(harness, 0..1).await;
            call_node(harness, async |node| node.purge(COLLECTION, TIMEOUT).await).await.unwrap();
            harness.wait_for_health(&[]).await;
            assert_eq!(load_batch(harness, refused_batch).await, Ok(()));
        });
    }
}

#[test]
fn full_follower_stalls_no_single_write_and_catches_up_after_deletions() {
    run_scenario(0..8, (1, 3), async |harness| {
        create_collection_on_small_disks(harness, 3..4).await;
        let first_id = fill_disks(harness).await * BATCH_SIZE;
        harness.wait_for_health(&[HealthCode::DiskFull]).await;
        harness.sleep_millis(1000).await;
        for id in first_id..first_id + 500 {
            assert_eq!(put_document(harness, id).await, Ok(()));
        }
        harness.wait_for_health(&[HealthCode::ReducedRedundancy, HealthCode::DiskFull]).await;
        delete_tenants(harness, 0..TENANT_COUNT / 2).await;
        harness.wait_for_health(&[]).await;
    });
}

#[test]
fn follower_stays_full_while_its_headroom_is_too_small_for_its_snapshots() {
    run_scenario(0..2, (1, 3), async |harness| {
        create_collection_on_small_disks(harness, 3..4).await;
        let first_id = fill_disks(harness).await * BATCH_SIZE;
        for id in first_id..first_id + 2000 {
            assert_eq!(put_document(harness, id).await, Ok(()));
        }
        harness.cluster.get_member(3).host.get_disk().set_capacity(CAPACITY_BYTES + (320 << 10));
        harness.sleep_millis(4000).await;
        let health = call_node(harness, async |node| node.get_health().await).await.unwrap();
        assert!(health.reasons.iter().any(|reason| reason.code == HealthCode::DiskFull), "{health:?}");
        delete_tenants(harness, 1..TENANT_COUNT).await;
        harness.wait_for_health(&[]).await;
    });
}

#[test]
fn full_follower_deletes_the_parent_of_a_split_and_catches_up() {
    run_scenario(0..2, (1, 3), async |harness| {
        harness.cluster.get_member(3).host.get_disk().set_capacity(CAPACITY_BYTES);
        create_load_collection(harness, 1).await;
        harness.sleep_millis(500).await;
        let first_id = fill_disks(harness).await * BATCH_SIZE;
        for id in first_id..first_id + 1000 {
            assert_eq!(put_document(harness, id).await, Ok(()));
        }
        call_node(harness, async |node| node.split_shard(COLLECTION, 0).await).await.unwrap();
        delete_tenants(harness, 1..TENANT_COUNT).await;
        call_node(harness, async |node| node.purge(COLLECTION, TIMEOUT).await).await.unwrap();
        harness.wait_for_health(&[]).await;
    });
}

#[test]
fn deletions_shrink_a_snapshot_that_does_not_fit() {
    check_shrinking_snapshot((7, 4), 650_000);
}

#[test]
fn deletions_shrink_a_padded_snapshot_that_does_not_fit() {
    // The segment is padded to 4 MiB before the deletions, and to 2 MiB after them.
    check_shrinking_snapshot((25, 10), 3_500_000);
}

/// Adds a replica on a disk with `free_bytes`, and deletes `deleted_count` of `large_count` documents of 100 kB.
fn check_shrinking_snapshot((large_count, deleted_count): (usize, usize), free_bytes: u64) {
    run_scenario(0..2, (1, 3), async |harness| {
        create_load_collection(harness, 1).await;
        let set_replica_count = async |count| {
            let update = SettingsUpdate { replicas: Some(count), ..SettingsUpdate::default() };
            call_node(harness, async |node| node.update_settings(COLLECTION, update).await).await.unwrap();
        };
        set_replica_count(2).await;
        let write_document = async |id, change| {
            let operation = Operation { change, ..create_large_put(id) };
            call_node(harness, async |node| node.write(COLLECTION, operation, WriteOptions::default()).await)
                .await
                .unwrap();
        };
        // The merge policy counts rows, so it rewrites no segment for the deletion of a few large documents.
        for id in 0..200 {
            let text = Some(Text::Plain("!".repeat(if id < large_count { 100_000 } else { 1 })));
            write_document(id, Change::Put(Content { text, ..Content::default() })).await;
        }
        harness.sleep_millis(10_000).await;
        let hosts = harness.cluster.list_hosts();
        let empty_disk = hosts.iter().map(|host| host.get_disk()).min_by_key(|disk| disk.count_used_bytes()).unwrap();
        empty_disk.set_capacity(empty_disk.count_used_bytes() + free_bytes);
        set_replica_count(3).await;
        harness.wait_for_health(&[HealthCode::ReducedRedundancy, HealthCode::DiskFull]).await;
        for id in 0..deleted_count {
            write_document(id, Change::Delete).await;
        }
        let check_redundancy = async || {
            let health = call_node(harness, async |node| node.get_health().await).await.unwrap();
            let is_reduced = health.reasons.iter().any(|reason| reason.code == HealthCode::ReducedRedundancy);
            (!is_reduced).then_some(()).ok_or(format!("{health:?}"))
        };
        harness.cluster.wait_until(TIMEOUT, check_redundancy).await.unwrap();
        empty_disk.set_capacity(4 * CAPACITY_BYTES);
    });
}

#[test]
fn follower_without_room_for_any_snapshot_discards_stale_files_and_catches_up() {
    run_scenario(0..3, (1, 3), async |harness| {
        create_collection_on_small_disks(harness, 3..4).await;
        let first_id = fill_disks(harness).await * BATCH_SIZE;
        harness.sleep_millis(5000).await;
        // Another program takes the headroom, and the log then takes the reserve.
        let member = harness.cluster.get_member(3);
        let disk = member.host.get_disk();
        disk.set_capacity(disk.count_used_bytes() + (16 << 10));
        for id in first_id..first_id + 500 {
            assert_eq!(put_document(harness, id).await, Ok(()));
        }
        delete_tenants(harness, 0..TENANT_COUNT / 2).await;
        harness.wait_for_health(&[]).await;
        assert!(harness.get_counter("raftsearch_raft_damaged_replicas_total") > 0);
    });
}

#[test]
fn concurrent_discards_leave_the_files_of_three_of_five_replicas() {
    let create_cluster = |simulation| Cluster::new(simulation, 5, 0, Tuning::create_for_simulation());
    run_scenario_on(0..3, create_cluster, (1, 3), async |harness| {
        let request =
            CollectionRequest { shards: Some(1), replicas: Some(5), multi_tenant: true, ..CollectionRequest::new(512) };
        call_node(harness, async |node| node.create_collection(COLLECTION, request).await).await.unwrap();
        for batch in 0..10 {
            load_batch(harness, batch).await.unwrap();
        }
        harness.sleep_millis(5000).await;
        let hosts = harness.cluster.list_hosts();
        for disk in hosts[2..4].iter().map(|host| host.get_disk()) {
            disk.set_capacity(disk.count_used_bytes() + (16 << 10));
        }
        harness.sleep_millis(3000).await;
        for id in 10 * BATCH_SIZE..16 * BATCH_SIZE {
            assert_eq!(put_document(harness, id).await, Ok(()));
        }
        delete_tenants(harness, 0..TENANT_COUNT / 2).await;
        // The latency makes the checks of the two followers overlap.
        let latency = std::time::Duration::from_millis(100);
        let network = harness.cluster.simulation.get_network();
        network.set_conditions(LinkConditions { latency: latency..=latency, ..Default::default() });
        hosts[4].kill();
        let has_discarded_files = |node| {
            let node = harness.cluster.get_member(node).get_node().unwrap();
            let multiraft = node.get_multiraft().unwrap();
            multiraft.list_groups().into_iter().any(|group| multiraft.get_replica(group).unwrap().is_damaged())
        };
        let have_both_discarded =
            harness.cluster.simulation.wait_until(TIMEOUT, || has_discarded_files(3) && has_discarded_files(4));
        assert!(!harness.cluster.keep_stopped(&harness.cluster.get_member(5), have_both_discarded).await);
        network.set_conditions(LinkConditions::default());
        hosts[2..4].iter().for_each(|host| host.get_disk().set_capacity(CAPACITY_BYTES));
    });
}

#[test]
fn write_that_only_a_minority_can_store_is_withdrawn_although_a_follower_has_it() {
    for node_count in [4, 5] {
        // A follower whose reserve file covers its margin reports a full disk only after the commit timeout.
        let create_tuning = || Tuning { raft: Default::default(), ..Tuning::create_for_simulation() };
        run_scenario_on(
            0..3,
            |simulation| Cluster::new(simulation, node_count, 0, create_tuning()),
            (1, 3),
            async |harness| {
                harness.cluster.list_hosts().iter().for_each(|host| host.get_disk().set_capacity(64 << 20));
                let replicas = Some(node_count as u32);
                let request = CollectionRequest { shards: Some(1), replicas, ..CollectionRequest::new(2) };
                call_node(harness, async |node| node.create_collection(COLLECTION, request).await).await.unwrap();
                harness.sleep_millis(5000).await;
                let shards = call_node(harness, async |node| node.get_shards(COLLECTION, false).await).await.unwrap();
                let leader = harness.cluster.get_member(shards[0].leader.unwrap());
                let write = async |operation| {
                    let options = WriteOptions { timeout: Duration::from_secs(5), ..WriteOptions::default() };
                    let request = async |node: Node| node.write(COLLECTION, operation, options).await;
                    leader.call(TIMEOUT, request).await.unwrap().map(drop).map_err(|error| error.code)
                };
                write(create_put(0, "open")).await.unwrap();
                let mut followers = harness.cluster.list_members();
                followers.retain(|member| member.id != leader.id);
                let disks = [0, 1].map(|index| followers[index].host.get_disk());
                let write_to_full_disks = async {
                    harness.sleep_millis(2000).await;
                    disks.iter().for_each(|disk| disk.set_available_bytes(Some(0)));
                    let text = Some(Text::Plain("!".repeat(3 << 20)));
                    let change = Change::Put(Content { text, ..Content::default() });
                    write(Operation { change, ..create_put(1, "open") }).await.unwrap_err();
                    let read = async |node: Node| node.get_document(COLLECTION, create_key(0), TIMEOUT).await;
                    leader.call(2 * TIMEOUT, read).await.unwrap().expect("the read is blocked");
                    // The leader counts as stalled until its next tick.
                    harness.sleep_millis(100).await;
                    assert_eq!(write(create_delete(0)).await, Ok(()));
                };
                if let Some(stopped) = followers.get(3) {
                    stopped.host.kill();
                    harness.cluster.keep_stopped(stopped, write_to_full_disks).await;
                } else {
                    write_to_full_disks.await;
                }
                disks.iter().for_each(|disk| disk.set_capacity(64 << 20));
            },
        );
    }
}

#[test]
fn drop_frees_disks_that_another_program_has_filled() {
    for (restarts_nodes, has_alias) in [(false, false), (true, false), (false, true), (true, true)] {
        run_scenario(0..2, (1, 3), async |harness| {
            create_collection_on_small_disks(harness, 1..4).await;
            if has_alias {
                call_node(harness, async |node| node.set_alias("alias", COLLECTION).await).await.unwrap();
            }
            for batch in 0..10 {
                load_batch(harness, batch).await.unwrap();
            }
            harness.sleep_millis(5000).await;
            // The other program also takes the space that the nodes free by themselves.
            let hosts = harness.cluster.list_hosts();
            for _ in 0..50 {
                hosts.iter().for_each(|host| host.get_disk().set_available_bytes(Some(0)));
                harness.sleep_millis(100).await;
            }
            hosts.iter().filter(|_| restarts_nodes).for_each(|host| host.kill());
            harness.wait_for_health(&[HealthCode::NoWritableMajority, HealthCode::DiskFull]).await;
            // Leaders follow the measurement at their next tick.
            harness.sleep_millis(100).await;
            assert_eq!(put_document(harness, 0).await, Err(ErrorCode::DiskFull));
            call_node(harness, async |node| node.drop_collection(COLLECTION).await).await.unwrap();
            harness.wait_for_health(&[]).await;
        });
    }
}

#[test]
fn a_reindex_that_does_not_fit_is_cancelled_or_refused() {
    run_scenario(0..2, (1, 3), async |harness| {
        create_collection_on_small_disks(harness, 1..4).await;
        for batch in 0..10 {
            load_batch(harness, batch).await.unwrap();
        }
        let reindex = async |max_documents_per_second| {
            let request = ReindexRequest { max_documents_per_second, ..request_shards(2) };
            call_node(harness, async |node| node.begin_reindex(COLLECTION, request).await).await.map(drop)
        };
        reindex(Some(1)).await.unwrap();
        fill_disks(harness).await;
        harness.sleep_millis(20_000).await;
        let collection = call_node(harness, async |node| node.get_collection(COLLECTION).await).await.unwrap();
        assert_eq!((collection.settings.shards, collection.reindex), (8, None));
        assert_eq!(reindex(None).await, Err(ErrorCode::DiskFull));
    });
}

#[test]
fn quarantine_is_removed_for_lack_of_space_except_for_a_last_copy() {
    for has_last_copy in [false, true] {
        run_scenario(0..1, (1, 3), async |harness| {
            let request = CollectionRequest {
                shards: Some(3),
                replicas: Some(if has_last_copy { 1 } else { 3 }),
                ..CollectionRequest::new(2)
            };
            call_node(harness, async |node| node.create_collection("other", request).await).await.unwrap();
            create_collection_on_small_disks(harness, 3..4).await;
            for batch in 0..40 {
                load_batch(harness, batch).await.unwrap();
            }
            let host = &harness.cluster.get_member(3).host;
            let list_paths = || host.get_disk().list_files().into_iter().map(|(path, _)| path);
            host.kill();
            let segment = list_paths().find(|path| path.extension().is_some_and(|found| found == "wal")).unwrap();
            // With an only replica, the second block has a copy of the header.
            host.get_disk()
                .modify_file(&segment, |content| content.iter_mut().step_by(4096).take(2).for_each(|byte| *byte ^= 1))
                .unwrap();
            harness.sleep_millis(20_000).await;
            assert_eq!(harness.get_counter("raftsearch_recovery_quarantined_disks_total"), 1);
            assert_eq!(list_paths().any(|path| path.to_string_lossy().contains("quarantine-")), has_last_copy);
            load_batch(harness, 0).await.unwrap();
            if has_last_copy {
                let request = RecoveryRequest { accept_data_loss: true, ..Default::default() };
                call_node(harness, async move |node| node.force_recovery(&request).await).await.unwrap();
                harness.cluster.get_member(3).remove_quarantines();
            }
            harness.wait_for_health(&[]).await;
        });
    }
}

#[test]
fn change_to_one_replica_frees_full_disks_and_waits_for_the_parity() {
    for first_count in [3, 2] {
        run_scenario(0..2, (1, 3), async |harness| {
            create_collection_on_small_disks(harness, 1..4).await;
            let set_replica_count = async |count| {
                let update = SettingsUpdate { replicas: Some(count), ..SettingsUpdate::default() };
                call_node(harness, async |node| node.update_settings(COLLECTION, update).await).await.unwrap();
            };
            set_replica_count(first_count).await;
            harness.sleep_millis(5000).await;
            fill_disks(harness).await;
            // Another program then takes the headroom that a rewrite could free.
            harness.sleep_millis(10_000).await;
            let hosts = harness.cluster.list_hosts();
            for host in &hosts {
                host.get_disk().set_capacity(host.get_disk().count_used_bytes() + CAPACITY_BYTES / 12);
                host.set_pool_latency(Pool::Background, Duration::from_millis(500)..=Duration::from_millis(500));
            }
            harness.sleep_millis(12_000).await;
            set_replica_count(1).await;
            let check_replicas = async || {
                let multirafts = (1..4).map(|node| harness.cluster.get_multiraft(node).unwrap());
                let handles = multirafts.flat_map(|it| (2..10).filter_map(move |group| it.get_replica(GroupId(group))));
                let mut only_replica_count = 0;
                for handle in handles.filter(
                    |it| matches!(it.get_configuration().voters[..], [voter] if voter.replica == it.get_replica_id()),
                ) {
                    let reader = handle.get_reader().unwrap().downcast_ref::<ShardReader>().unwrap();
                    assert!(!reader.get_view().is_adding_parity(), "group {} lacks parity", handle.get_group());
                    only_replica_count += 1;
                }
                (only_replica_count == 8).then_some(()).ok_or(format!("{only_replica_count} shards have one replica"))
            };
            harness.cluster.wait_until(4 * TIMEOUT, check_replicas).await.unwrap();
            hosts.iter().for_each(|host| host.set_pool_latency(Pool::Background, Duration::ZERO..=Duration::ZERO));
            delete_tenants(harness, 0..TENANT_COUNT).await;
            harness.wait_for_health(&[]).await;
        });
    }
}

#[test]
fn new_replicas_leave_the_reserve_of_a_small_disk() {
    run_scenario(0..2, (1, 3), async |harness| {
        create_collection_on_small_disks(harness, 1..4).await;
        let set_replica_count = async |count| {
            let update = SettingsUpdate { replicas: Some(count), ..SettingsUpdate::default() };
            call_node(harness, async |node| node.update_settings(COLLECTION, update).await).await.unwrap();
        };
        set_replica_count(2).await;
        harness.sleep_millis(5000).await;
        for batch in 0..64 {
            load_batch(harness, batch).await.unwrap();
        }
        // The compactions after the load end first.
        harness.sleep_millis(10_000).await;
        harness.wait_for_health(&[]).await;
        set_replica_count(3).await;
        harness.sleep_millis(20_000).await;
        assert_eq!(put_document(harness, 0).await, Ok(()));
        delete_tenants(harness, 1..4).await;
        harness.wait_for_health(&[]).await;
    });
}
