//! The steps of a split before its fence: the check, the reservations, the slow work and the abort.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{join, join_all};
use raftsearch_model::{ErrorCode, NodeId, Result, SettingsUpdate, ShardId, WriteOptions};
use raftsearch_node::RequestScope;
use raftsearch_runtime::Pool;
use raftsearch_simulation::DiskOperation;
use raftsearch_simulator::SimulatedNode;

use crate::harness::*;
use crate::loading::*;

const BATCH_COUNT: usize = 16;
const DERIVATION_COUNTER: &str = "raftsearch_raft_derived_replicas_total";
/// It suffices for a few batches, and is less than the loaded shard's size.
const SMALL_HEADROOM_BYTES: i64 = 1 << 20;
const LARGE_CAPACITY_BYTES: u64 = 1 << 30;

fn set_latency(member: &SimulatedNode, pool: Pool, milliseconds: u64) {
    let latency = Duration::from_millis(milliseconds);
    member.host.set_pool_latency(pool, latency..=latency);
}

fn sum_reservations(member: &SimulatedNode) -> u64 {
    member.get_node().and_then(|node| node.get_disk_budget()).map_or(0, |budget| budget.sum_committed_bytes())
}

fn count_incoming_files(member: &SimulatedNode) -> usize {
    let files = member.host.get_disk().list_files();
    files.iter().filter(|(path, _)| path.to_string_lossy().contains("incoming")).count()
}

async fn request_split(member: &SimulatedNode, scope: RequestScope) -> Result<[ShardId; 2]> {
    member.call(2 * TIMEOUT, async |node| node.with_scope(scope).split_shard(COLLECTION, 0).await).await.unwrap()
}

impl Harness<'_> {
    async fn load_shard(&self) {
        create_load_collection(self, 1).await;
        for batch in 0..BATCH_COUNT {
            load_batch(self, batch).await.unwrap();
        }
        self.sleep_millis(3_000).await;
    }

    async fn resize_disks(&self, nodes: &[NodeId], capacity_bytes: u64) {
        nodes.iter().for_each(|&node| self.cluster.get_member(node).host.get_disk().set_capacity(capacity_bytes));
        // The nodes measure the new capacity.
        self.sleep_millis(1_000).await;
    }

    /// Leaves each of `nodes` a headroom of about [`SMALL_HEADROOM_BYTES`].
    async fn shrink_disks(&self, nodes: &[NodeId]) {
        const CAPACITY_BYTES: i64 = 8 << 20;
        self.resize_disks(nodes, CAPACITY_BYTES as u64).await;
        for &node in nodes {
            let status = self.cluster.get_member(node).get_node().unwrap().get_disk_budget().unwrap().get_status();
            self.resize_disks(&[node], (CAPACITY_BYTES - status.headroom_bytes + SMALL_HEADROOM_BYTES) as u64).await;
        }
    }

    async fn split_loaded_shard(&self) -> Result<[ShardId; 2]> {
        request_split(&self.cluster.get_member(1), RequestScope::default()).await
    }

    async fn count_loaded_shards(&self) -> usize {
        call_node(self, async |node| node.get_shards(COLLECTION, false).await).await.unwrap().len()
    }

    async fn wait_for(&self, subject: &str, condition: impl Fn() -> bool) {
        let deadline = self.cluster.simulation.get_elapsed() + TIMEOUT;
        while !condition() {
            assert!(self.cluster.simulation.get_elapsed() < deadline, "no {subject}");
            self.sleep_millis(1).await;
        }
    }

    /// Asserts that the collection has every loaded document, and accepts a batch.
    async fn assert_loaded_documents(&self) {
        let check = async || {
            let list = async |node: raftsearch_node::Node| node.list_tenants(COLLECTION, "", 10, TIMEOUT / 10).await;
            let tenants = call_node(self, list).await.map_err(|code| code.to_string())?;
            load_batch(self, 0).await.map_err(|code| code.to_string())?;
            Ok(tenants.iter().map(|(_, count)| *count as usize).sum::<usize>())
        };
        assert_eq!(self.cluster.wait_until(TIMEOUT, check).await, Ok(BATCH_COUNT * BATCH_SIZE));
    }
}

#[test]
fn split_is_refused_without_any_effect_unless_enough_voters_have_space() {
    let small_nodes = &[2, 3];
    run_scenario(0..1, (1, 3), async |harness| {
        harness.load_shard().await;
        harness.shrink_disks(small_nodes).await;
        let metadata = get_metadata_replica(&harness.cluster.get_member(1));
        let index = metadata.get_applied_index();
        let error = harness.split_loaded_shard().await.unwrap_err();
        assert_eq!((error.code, metadata.get_applied_index()), (ErrorCode::DiskFull, index));
        assert!(small_nodes.iter().all(|node| error.message.contains(&format!("bytes on node {node}"))), "{error}");
        harness.assert_loaded_documents().await;
        harness.resize_disks(small_nodes, LARGE_CAPACITY_BYTES).await;
        assert_eq!(harness.split_loaded_shard().await, Ok([1, 2]));
    });
}

#[test]
fn automatic_split_waits_for_space_on_the_followers() {
    run_scenario(0..1, (1, 3), async |harness| {
        harness.load_shard().await;
        let shards = call_node(harness, async |node| node.get_shards(COLLECTION, false).await).await.unwrap();
        let followers = Vec::from_iter((1..=3).filter(|&node| Some(node) != shards[0].leader));
        harness.shrink_disks(&followers).await;
        let update = SettingsUpdate { max_shard_documents: Some(500), ..SettingsUpdate::default() };
        call_node(harness, async move |node| node.update_settings(COLLECTION, update).await).await.unwrap();
        harness.sleep_millis(5_000).await;
        assert_eq!(harness.count_loaded_shards().await, 1);
        harness.resize_disks(&followers, LARGE_CAPACITY_BYTES).await;
        harness.sleep_millis(2_000).await;
        assert_eq!(harness.count_loaded_shards().await, 2);
    });
}

#[test]
fn voter_without_space_derives_only_if_the_children_need_it() {
    for loses_founder in [false, true] {
        run_scenario(0..2, (1, 3), async |harness| {
            harness.load_shard().await;
            harness.shrink_disks(&[3]).await;
            let founder = harness.cluster.get_member(2);
            assert_eq!(harness.split_loaded_shard().await, Ok([1, 2]));
            harness.assert_loaded_documents().await;
            assert_eq!(harness.get_counter(DERIVATION_COUNTER), 4);
            assert_eq!(sum_reservations(&harness.cluster.get_member(3)), 0);
            if loses_founder {
                let serve_without_founder = async {
                    founder.host.kill();
                    harness.resize_disks(&[3], LARGE_CAPACITY_BYTES).await;
                    harness.assert_loaded_documents().await;
                };
                harness.cluster.keep_stopped(&founder, serve_without_founder).await;
            }
            harness.resize_disks(&[3], LARGE_CAPACITY_BYTES).await;
        });
    }
}

#[test]
fn split_whose_files_no_majority_can_prepare_is_aborted_and_leaves_nothing() {
    run_scenario(0..2, (1, 3), async |harness| {
        harness.load_shard().await;
        let members = harness.cluster.list_members();
        for member in &members[1..] {
            member.host.get_disk().set_failing_paths("incoming");
            member.host.get_disk().set_failing_operation(Some(DiskOperation::Write));
        }
        let scope = RequestScope { request_id: Some([1; 16]), api_key_id: None };
        let error = request_split(&members[0], scope.clone()).await.unwrap_err();
        assert!(error.message.contains("node 2 cannot") && error.message.contains("node 3 cannot"), "{error}");
        harness.assert_loaded_documents().await;
        members.iter().for_each(|member| member.host.get_disk().set_failing_operation(None));
        let is_clean = || members.iter().all(|it| (sum_reservations(it), count_incoming_files(it)) == (0, 0));
        harness.wait_for("cleanup", is_clean).await;
        assert_eq!((harness.count_loaded_shards().await, harness.get_counter(DERIVATION_COUNTER)), (1, 0));
        assert_eq!(harness.get_counter("raftsearch_raft_damaged_replicas_total"), 0);
        assert_eq!(request_split(&members[0], scope).await, Ok([1, 2]));
        harness.assert_loaded_documents().await;
    });
}

#[test]
fn parent_serves_during_the_slow_work_and_a_restart_retakes_the_reservation() {
    run_scenario(0..2, (1, 3), async |harness| {
        harness.load_shard().await;
        let members = harness.cluster.list_members();
        members.iter().for_each(|member| set_latency(member, Pool::Bulk, 4_000));
        let restart = async {
            harness.wait_for("reservations", || members.iter().all(|member| sum_reservations(member) > 1 << 20)).await;
            members[1].host.cut_power();
            members[1].start();
            harness.wait_for("new reservation", || sum_reservations(&members[1]) > 1 << 20).await;
            harness.assert_loaded_documents().await;
            assert_eq!(harness.count_loaded_shards().await, 1);
            members.iter().for_each(|member| set_latency(member, Pool::Bulk, 0));
        };
        assert_eq!(join(harness.split_loaded_shard(), restart).await.0, Ok([1, 2]));
        harness.assert_loaded_documents().await;
    });
}

#[test]
fn slow_disks_do_not_abort_a_split() {
    run_scenario(0..2, (1, 3), async |harness| {
        harness.load_shard().await;
        let (members, multiraft) = (harness.cluster.list_members(), harness.cluster.get_multiraft(1).unwrap());
        members.iter().for_each(|member| set_latency(member, Pool::Log, 400));
        while multiraft.list_degraded_nodes().len() < 3 {
            assert!(harness.cluster.simulation.get_elapsed() < 4 * TIMEOUT, "the disks do not count as slow");
            load_batch(harness, 0).await.unwrap();
        }
        members.iter().for_each(|member| set_latency(member, Pool::Bulk, 500));
        assert_eq!(harness.split_loaded_shard().await, Ok([1, 2]));
        members.iter().for_each(|member| [Pool::Log, Pool::Bulk].into_iter().for_each(|it| set_latency(member, it, 0)));
        harness.assert_loaded_documents().await;
    });
}

/// Each seed hits another moment between `Begin` and the children, with another fault.
#[test]
fn split_ends_after_a_fault_at_any_step() {
    let seed = Cell::new(0);
    run_scenario(0..24, (1, 3), async |harness| {
        let (step, fault) = (seed.get() / 4, seed.replace(seed.get() + 1) % 4);
        let [leader, follower, _] = harness.list_roles().await;
        harness.commit(&leader, (0..150).map(|id| create_put(id, "open"))).await;
        let members = harness.cluster.list_members();
        members.iter().for_each(|member| set_latency(member, Pool::Disk, 10));
        let strike = async {
            harness.wait_for("reservation", || sum_reservations(&leader) > 0).await;
            harness.sleep_millis(step * 30).await;
            match fault {
                0 => leader.host.kill(),
                1 => members.iter().for_each(|member| member.host.cut_power()),
                2 => harness.cluster.isolate_member(&leader),
                _ => [&leader, &follower].iter().for_each(|it| it.host.get_disk().set_available_bytes(Some(0))),
            }
            harness.sleep_millis(3_000).await;
            harness.cluster.simulation.get_network().heal();
            members.iter().for_each(|member| member.host.get_disk().set_available_bytes(None));
        };
        assert_eq!(join(harness.split_shard(0, 4 * TIMEOUT), strike).await.0, Ok([1, 2]));
        members.iter().for_each(|member| set_latency(member, Pool::Disk, 0));
        harness.assert_tickets(0..150).await;
    });
}

#[test]
fn split_during_a_bulk_load_leaves_the_children_few_memtables() {
    run_scenario(0..1, (1, 3), async |harness| {
        create_load_collection(harness, 1).await;
        let (members, is_finished) = (harness.cluster.list_members(), Cell::new(false));
        members.iter().for_each(|member| set_latency(member, Pool::Background, 100));
        let load = async {
            for batch in (0..).take_while(|_| !is_finished.get()) {
                let operations = (batch * 4..(batch + 1) * 4).map(create_large_put).collect();
                let write = async |node: raftsearch_node::Node| {
                    node.write_bulk(COLLECTION, operations, Default::default()).await
                };
                assert!(call_node(harness, write).await.unwrap().iter().all(Result::is_ok), "batch {batch}");
            }
        };
        let multiraft = harness.cluster.get_multiraft(1).unwrap();
        let handle = multiraft.get_replica(*multiraft.list_groups().last().unwrap()).unwrap();
        let reader = || handle.get_reader().unwrap().downcast_ref::<raftsearch_shard::ShardReader>().unwrap();
        let split = async {
            harness.wait_for("backlog", || handle.is_ready() && reader().get_view().count_memtables() > 10).await;
            let count_at_fence = async {
                harness.wait_for("fence", || reader().get_split().is_some()).await;
                reader().get_view().count_memtables()
            };
            let (result, memtable_count) = join(harness.split_loaded_shard(), count_at_fence).await;
            assert!(result.is_ok() && memtable_count <= 3, "{result:?}, {memtable_count} memtables");
            is_finished.set(true);
        };
        join(load, split).await;
    });
}

#[test]
fn requests_that_wait_for_a_split_get_no_other_request_refused() {
    const WAITER_COUNT: u64 = 1500;
    run_scenario(0..1, (1, 3), async |harness| {
        create_load_collection(harness, 1).await;
        let (members, failure_count) = (harness.cluster.list_members(), Cell::new(0));
        members.iter().for_each(|member| set_latency(member, Pool::Disk, 1_000));
        let send_request = async |number: u64| {
            harness.sleep_millis(100 + number).await;
            let (operation, options) =
                (create_large_put(number as usize), WriteOptions { timeout: TIMEOUT, ..Default::default() });
            let result = call_node(harness, async move |node| match number % 16 {
                0 => node.write_bulk(COLLECTION, vec![operation], options).await?.remove(0).map(drop),
                1 => node.write(COLLECTION, operation, options).await.map(drop),
                2 => node.get_documents("main", vec![create_key(0)], |_| true, TIMEOUT).await.map(drop),
                _ => node.get_document(COLLECTION, operation.key, TIMEOUT).await.map(drop),
            });
            let has_failed = result.await.is_err_and(|code| code != ErrorCode::NotFound);
            failure_count.set(failure_count.get() + u32::from(has_failed));
        };
        let send_requests = async {
            let start = harness.cluster.simulation.get_elapsed();
            join_all((0..WAITER_COUNT).map(send_request)).await;
            assert!(harness.cluster.simulation.get_elapsed() - start > Duration::from_secs(2), "no request has waited");
        };
        assert_eq!(join(harness.split_loaded_shard(), send_requests).await.0, Ok([1, 2]));
        assert_eq!(failure_count.get(), 0);
        members.iter().for_each(|member| set_latency(member, Pool::Disk, 0));
    });
}
