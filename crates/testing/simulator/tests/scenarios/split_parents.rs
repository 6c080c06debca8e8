//! The deletion of a split's parent.

use std::cell::Cell;
use std::path::Path;
use std::time::Duration;

use futures::future::join;
use raftsearch_model::{Consistency, RecoveryRequest, SearchRequest, WriteOptions};
use raftsearch_multiraft::GroupId;
use raftsearch_node::Tuning;
use raftsearch_runtime::{MemoryUse, Pool};
use raftsearch_simulation::Exit;
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::harness::*;
use crate::loading;
use crate::split_support::*;

/// The group of shard 0 of the harness's collection.
const PARENT: GroupId = GroupId(1);

impl Harness<'_> {
    fn has_replica(&self, member: &SimulatedNode, group: GroupId) -> bool {
        self.cluster.list_replicas(member).iter().any(|replica| replica.get_group() == group)
    }

    async fn wait_for_deletion(&self, member: &SimulatedNode, group: GroupId) {
        let is_deleted = || !self.has_replica(member, group);
        assert!(self.cluster.simulation.wait_until(TIMEOUT, is_deleted).await, "{}", self.cluster.describe());
    }
}

fn create_cluster(node_count: u64) -> impl Fn(raftsearch_simulation::Simulation) -> Cluster {
    move |simulation| Cluster::new(simulation, node_count, 0, Tuning::create_for_simulation())
}

#[test]
fn many_splits_beside_keyed_writes_leave_no_group_file_or_reservation() {
    const SPLIT_COUNT: u32 = 30;
    run_scenario(0..1, (1, 3), async |harness| {
        let member = harness.cluster.get_member(1);
        let read_reserved_bytes =
            |memory_use| member.get_node().unwrap().get_runtime().memory.get_used_bytes(memory_use);
        let (shard_bytes, is_finished) = (read_reserved_bytes(MemoryUse::Replicas), Cell::new(false));
        let split = async {
            for shard in 0..SPLIT_COUNT {
                harness.split_shard(shard, TIMEOUT).await.unwrap();
            }
            is_finished.set(true);
        };
        let write = async {
            for number in (0..).take_while(|_| !is_finished.get()) {
                let options = WriteOptions { idempotency_key: Some(format!("key-{number}")), ..Default::default() };
                harness.write(&member, create_put(number % 100, "open"), options).await.unwrap().unwrap();
                harness.sleep_millis(5).await;
            }
        };
        join(split, write).await;
        harness.converge().await;
        harness.sleep_millis(3_000).await;
        assert_eq!(harness.cluster.list_replicas(&member).len() as u32, SPLIT_COUNT + 2);
        assert_eq!(read_reserved_bytes(MemoryUse::Replicas) / shard_bytes, u64::from(SPLIT_COUNT + 1));

        // The check of convergence must see a parent's file.
        let (disk, directory) =
            (member.get_node().unwrap().get_runtime().disk.clone(), Path::new("/node/data/groups/1"));
        disk.create_directory(directory).and_then(|()| disk.create_file(&directory.join("segment"))).unwrap();
        harness.cluster.check_parents_removed().unwrap_err();
        disk.remove_directory(directory).unwrap();
    });
}

#[test]
fn parent_stays_until_its_children_have_a_majority() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [leader, first, second] = harness.list_roles().await;
        harness.commit(&leader, (0..10).map(|id| create_put(id, "open"))).await;
        let set_latency = |latency| [&first, &second].map(|it| it.host.set_pool_latency(Pool::Disk, latency..=latency));
        let delay_derivations = async {
            let is_split = || {
                let replicas = harness.cluster.list_replicas(&leader);
                replicas.iter().any(|it| {
                    it.get_reader()
                        .and_then(|it| it.downcast_ref::<raftsearch_shard::ShardReader>())
                        .is_some_and(|it| it.get_split().is_some())
                })
            };
            while !is_split() {
                harness.cluster.simulation.sleep(Duration::from_micros(20)).await;
            }
            set_latency(Duration::from_secs(4));
            harness.sleep_millis(8_000).await;
            assert!(harness.has_replica(&leader, PARENT));
            set_latency(Duration::ZERO);
        };
        join(harness.split_shard(0, TIMEOUT), delay_derivations).await.0.unwrap();
        harness.assert_tickets(0..10).await;
    });
}

#[test]
fn slow_replica_derives_its_children_after_the_others_have_deleted_the_parent() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [leader, _, slow] = harness.list_roles().await;
        harness.commit(&leader, (0..10).map(|id| create_put(id, "open"))).await;
        let (latency, count) = (Duration::from_millis(300), harness.get_counter("raftsearch_raft_derived_replicas"));
        slow.host.set_pool_latency(Pool::Disk, latency..=latency);
        harness.split_shard(0, TIMEOUT).await.unwrap();
        harness.wait_for_deletion(&leader, PARENT).await;
        assert!(harness.has_replica(&slow, PARENT));
        harness.assert_tickets(0..10).await;
        assert_eq!(harness.get_counter("raftsearch_raft_derived_replicas") - count, 6);
    });
}

#[test]
fn founder_that_missed_the_split_completes_a_majority_of_the_children() {
    run_scenario(0..4, (1, 3), async |harness| {
        let [leader, other, late] = harness.list_roles().await;
        harness.commit(&leader, (0..10).map(|id| create_put(id, "open"))).await;
        late.host.kill();
        let split = async {
            harness.sleep_millis(1_000).await;
            harness.split_shard(0, TIMEOUT).await.unwrap();
            harness.commit(&leader, (10..20).map(|id| create_put(id, "open"))).await;
            harness.wait_for_deletion(&other, PARENT).await;
            leader.host.kill();
        };
        let write_without_leader = async {
            harness.cluster.keep_stopped(&late, split).await;
            for id in 20..30 {
                let write = async || match harness.write(&other, create_put(id, "open"), Default::default()).await {
                    Some(Ok(_)) => Ok(()),
                    result => Err(format!("{result:?}")),
                };
                harness.cluster.wait_until(Duration::from_secs(8), write).await.unwrap();
            }
        };
        harness.cluster.keep_stopped(&leader, write_without_leader).await;
        harness.assert_tickets(0..30).await;
    });
}

#[test]
fn crash_at_any_step_of_the_deletion_leaves_no_parent() {
    for exit in [Exit::Killed, Exit::PowerLoss] {
        run_scenario(0..1, (1, 3), async |harness| {
            let member = harness.cluster.get_member(2);
            harness.commit(&member, (0..20).map(|id| create_put(id, "open"))).await;
            let mut crash_count = 0;
            for (shard, (operation_count, is_in_wal)) in (0..).zip((0..4).flat_map(|it| [(it, false), (it, true)])) {
                let group = GroupId(PARENT.0 + u64::from(shard));
                let crash = async {
                    // The tombstone and the removal of the files follow the replica's end.
                    while harness.has_replica(&member, group) {
                        harness.cluster.simulation.sleep(Duration::from_micros(20)).await;
                    }
                    let path = if is_in_wal { "/wal" } else { "/groups" };
                    member.host.get_disk().schedule_crash(operation_count, path, exit.clone());
                    harness.sleep_millis(500).await;
                    !member.host.get_disk().cancel_crash()
                };
                let (result, has_crashed) = join(harness.split_shard(shard, TIMEOUT), crash).await;
                result.unwrap();
                crash_count += u32::from(has_crashed);
                harness.assert_tickets(0..20).await;
            }
            assert!(crash_count >= 4, "{crash_count}");
        });
    }
}

#[test]
fn node_with_an_outdated_map_serves_requests_after_the_parent_is_deleted() {
    for is_search in [false, true] {
        run_scenario_on(0..2, create_cluster(5), (1, 3), async |harness| {
            let members = harness.cluster.list_members();
            let leader = harness.cluster.get_member(get_metadata_replica(&members[0]).get_leader().unwrap());
            let stale = members.iter().find(|it| it.id != leader.id && !harness.has_replica(it, PARENT)).unwrap();
            harness.commit(stale, (0..10).map(|id| create_put(id, "open"))).await;
            // The metadata does not reach the node for about a second.
            let (network, index) =
                (harness.cluster.simulation.get_network(), get_metadata_replica(stale).get_applied_index());
            network.block_link(&leader.host, &stale.host);
            call_node(&leader, async |node| node.split_shard("main", 0).await).await.unwrap();
            for member in &members {
                harness.wait_for_deletion(member, PARENT).await;
            }
            assert_eq!(get_metadata_replica(stale).get_applied_index(), index);
            let timeout = Duration::from_secs(10);
            let count = call_node(stale, async move |node| match is_search {
                true => {
                    let request = SearchRequest { timeout, allow_partial: true, ..create_search(Consistency::Local) };
                    Ok(node.search("main", request).await?.hits.len())
                }
                false => Ok(node
                    .get_documents("main", (0..10).map(create_key).collect(), |_| true, timeout)
                    .await?
                    .iter()
                    .flatten()
                    .count()),
            });
            assert_eq!(count.await, Ok(10));
            network.heal();
            harness.split_shard(0, TIMEOUT).await.unwrap();
        });
    }
}

#[test]
fn purge_waits_for_the_last_replica_of_a_parent() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [leader, _, slow] = harness.list_roles().await;
        harness.commit(&leader, (0..10).map(|id| create_put(id, "open"))).await;
        let latency = Duration::from_millis(100);
        slow.host.set_pool_latency(Pool::Disk, latency..=latency);
        harness.split_shard(0, TIMEOUT).await.unwrap();
        assert!(harness.has_replica(&slow, PARENT));
        harness.cluster.purge_collection(&leader).await.unwrap();
        harness.cluster.check_parents_removed().unwrap();
        assert_eq!(harness.get_counter("raftsearch_raft_derived_replicas"), 6);
    });
}

#[test]
fn write_whose_response_was_lost_gets_its_result_after_the_parent_is_deleted() {
    run_scenario_on(0..4, create_cluster(5), (1, 3), async |harness| {
        let (members, network) = (harness.cluster.list_members(), harness.cluster.simulation.get_network());
        let is_leader = |member: &SimulatedNode| {
            harness.cluster.list_replicas(member).iter().any(|it| it.get_group() == PARENT && it.is_leader())
        };
        let leader = members.iter().find(|it| is_leader(it)).unwrap();
        let coordinator = members.iter().find(|it| !harness.has_replica(it, PARENT)).unwrap();
        network.block_link(&leader.host, &coordinator.host);
        let split = async {
            harness.sleep_millis(10).await;
            call_node(leader, async |node| node.split_shard("main", 0).await).await.unwrap();
            harness.split_shard(0, TIMEOUT).await.unwrap();
        };
        join(harness.commit(coordinator, [create_put(0, "open")]), split).await;
        network.heal();
        harness.assert_tickets(0..1).await;
    });
}

#[test]
fn purge_ends_although_splits_never_pause() {
    run_scenario(0..2, (1, 3), async |harness| {
        let (member, is_finished) = (harness.cluster.get_member(1), Cell::new(false));
        harness.commit(&member, (0..40).map(|id| create_put(id, "open"))).await;
        harness.commit(&member, (20..40).map(create_delete)).await;
        let latency = Duration::from_millis(3);
        harness.cluster.list_hosts().iter().for_each(|host| host.set_pool_latency(Pool::Disk, latency..=latency));
        let split = async {
            for shard in (0..).take_while(|_| !is_finished.get()) {
                assert!(shard < 30, "the purge has not ended");
                call_node(&member, async move |node| node.split_shard("main", shard).await).await.unwrap();
                harness.split_shard(shard, TIMEOUT).await.unwrap();
            }
        };
        let purge = async {
            harness.cluster.purge_collection(&member).await.unwrap();
            is_finished.set(true);
        };
        join(split, purge).await;
        harness.assert_tickets(0..20).await;
    });
}

#[test]
fn sizes_of_children_count_their_shared_files_once() {
    run_scenario(0..1, (1, 3), async |harness| {
        let member = harness.cluster.get_member(1);
        loading::create_load_collection(harness, 1).await;
        for batch in 0..8 {
            loading::load_batch(harness, batch).await.unwrap();
        }
        harness.sleep_millis(3_000).await;
        let sum_bytes = async || {
            let shards = call_node(&member, async |node| node.get_shards(loading::COLLECTION, false).await).await;
            shards.unwrap().iter().map(|shard| shard.bytes).sum::<Option<u64>>().ok_or("no size".to_owned())
        };
        let parent_bytes = sum_bytes().await.unwrap();
        let set_latency = |latency| {
            harness.cluster.list_hosts().iter().for_each(|it| it.set_pool_latency(Pool::Background, latency..=latency))
        };
        set_latency(Duration::from_secs(2));
        call_node(&member, async |node| node.split_shard(loading::COLLECTION, 0).await).await.unwrap();
        let child_bytes = harness.cluster.wait_until(TIMEOUT, sum_bytes).await.unwrap();
        assert!(child_bytes.abs_diff(parent_bytes) < parent_bytes / 4, "{parent_bytes} became {child_bytes}");
        set_latency(Duration::ZERO);
    });
}

#[test]
fn drain_ends_while_the_only_node_of_a_child_is_down() {
    run_scenario_on(0..2, create_cluster(3), (1, 1), async |harness| {
        let cluster = harness.cluster;
        harness.commit(&cluster.get_member(1), (0..10).map(|id| create_put(id, "open"))).await;
        let host = cluster.list_members().into_iter().find(|it| harness.has_replica(it, PARENT)).unwrap();
        harness.split_shard(0, TIMEOUT).await.unwrap();
        let find_moved_child = async || {
            let shards = harness.get_shards(&host).await?;
            let is_moved = |it: &&raftsearch_model::ShardStatus| it.replicas.iter().all(|it| it.node != host.id);
            shards.iter().find(is_moved).and_then(|it| it.leader).ok_or(format!("{shards:?}"))
        };
        let down = cluster.get_member(cluster.wait_until(TIMEOUT, find_moved_child).await.unwrap());
        (0..2).for_each(|_| _ = cluster.join_node());
        harness.converge().await;
        down.host.kill();
        let drain = async {
            harness.sleep_millis(2_000).await;
            cluster.wait_until(TIMEOUT, async || cluster.drain_member(&host).await).await.unwrap();
            let has_left = || cluster.list_members().iter().all(|it| it.id != host.id);
            assert!(cluster.simulation.wait_until(TIMEOUT, has_left).await, "{}", cluster.describe());
        };
        cluster.keep_stopped(&down, drain).await;
        harness.assert_tickets(0..10).await;
    });
}

#[test]
fn replaced_node_keeps_its_parent_while_the_running_nodes_of_a_child_lack_it() {
    run_scenario_on(0..2, create_cluster(5), (1, 3), async |harness| {
        let (cluster, parent) = (harness.cluster, GroupId(2));
        let tokens = harness.create_tenant_collection(1, 3).await;
        let (holders, others): (Vec<_>, Vec<_>) =
            cluster.list_members().into_iter().partition(|it| harness.has_replica(it, parent));
        let (replaced, member) = (&holders[0], &others[0]);
        replaced.host.kill();
        let lose_child = async {
            harness.sleep_millis(20_000).await;
            split_shard(member, tokens[0].shard).await;
            put_tickets(member, 0..TENANT_COUNT, "closed").await;
            harness.sleep_millis(2_000).await;
            for multiraft in cluster.list_members().iter().filter_map(|it| cluster.get_multiraft(it.id)) {
                multiraft
                    .get_replica(GroupId(3))
                    .inspect(|it| multiraft.delete_replica(GroupId(3), it.get_replica_id()));
            }
        };
        cluster.keep_stopped(replaced, lose_child).await;
        harness.sleep_millis(20_000).await;
        assert!(harness.has_replica(replaced, parent));
        let request = RecoveryRequest { source_node: Some(replaced.id), accept_data_loss: true, ..Default::default() };
        call_node(member, async move |node| node.force_recovery(&request).await).await.unwrap();
        assert_eq!(harness.list_tenants(member, 0..TENANT_COUNT, "ticket").await.len(), TENANT_COUNT);
    });
}

/// The check `parent` first sees the deletion after the restart, when the other nodes have no file of the empty children.
#[test]
fn power_loss_just_after_the_deletion_of_a_parent_loses_no_child() {
    run_scenario(0..16, (1, 3), async |harness| {
        let members = harness.cluster.list_members();
        let restart_first_node = async {
            while harness.has_replica(&members[0], PARENT) {
                harness.sleep_millis(1).await;
            }
            // The deletion becomes durable.
            harness.sleep_millis(3).await;
            members.iter().for_each(|member| member.host.cut_power());
            harness.cluster.keep_stopped(&members[0], harness.sleep_millis(1000)).await;
            harness.sleep_millis(5000).await;
        };
        let stop_others = async {
            while members[1].host.is_running() {
                harness.sleep_millis(1).await;
            }
            let outage = harness.cluster.keep_stopped(&members[2], harness.sleep_millis(5000));
            harness.cluster.keep_stopped(&members[1], outage).await;
        };
        futures::join!(harness.split_shard(0, TIMEOUT), restart_first_node, stop_others).0.unwrap();
    });
}
