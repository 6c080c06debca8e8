//! Forced recoveries during and after splits.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use raftsearch_model::{
    CollectionRequest, ErrorCode, NodeId, Operation, RecoveryCause, RecoveryReport, RecoveryRequest, ShardId,
    ShardStatus, get_epoch,
};
use raftsearch_multiraft::GroupId;
use raftsearch_node::Tuning;
use raftsearch_runtime::Pool;
use raftsearch_simulator::{Cluster, SimulatedNode, SplitStep};

use crate::forced_recovery::recover_groups;
use crate::harness::*;
use crate::split_support::*;

/// Runs `scenario` on `node_count` nodes.
fn run_on_nodes(seeds: std::ops::Range<u64>, node_count: u64, scenario: impl AsyncFn(&Harness)) {
    let create_cluster = |simulation| Cluster::new(simulation, node_count, 0, Tuning::create_for_simulation());
    run_scenario_on(seeds, create_cluster, (1, 3), scenario);
}

fn has_replica(shard: &ShardStatus, node: NodeId) -> bool {
    shard.replicas.iter().any(|replica| replica.node == node)
}

fn list_emptied_shards(report: &RecoveryReport) -> BTreeSet<ShardId> {
    let groups = report.groups.iter().filter(|group| group.collection.as_deref() == Some(NAME));
    groups.filter(|group| group.cause == RecoveryCause::AllReplicasLost).filter_map(|group| group.shard).collect()
}

fn set_disk_latency(member: &SimulatedNode, milliseconds: u64) {
    let latency = Duration::from_millis(milliseconds);
    member.host.set_pool_latency(Pool::Disk, latency..=latency);
}

impl Harness<'_> {
    /// Chooses a shard that the metadata leader does not lead, and `count` of its followers as survivors. Keeps the metadata
    /// from reaching those for about a second. Returns the shard, its leader and the survivors.
    async fn isolate_metadata(&self, count: usize) -> (ShardId, Rc<SimulatedNode>, Vec<Rc<SimulatedNode>>) {
        let first_member = self.cluster.get_member(1);
        let metadata_leader = self.cluster.get_member(get_metadata_replica(&first_member).get_leader().unwrap());
        let shards = list_shards(&first_member).await;
        let shard = shards.iter().find(|shard| !has_replica(shard, metadata_leader.id)).unwrap();
        let followers = shard.replicas.iter().filter(|replica| Some(replica.node) != shard.leader);
        let survivors = Vec::from_iter(followers.take(count).map(|replica| self.cluster.get_member(replica.node)));
        for survivor in &survivors {
            self.cluster.simulation.get_network().block_link(&metadata_leader.host, &survivor.host);
        }
        (shard.shard, self.cluster.get_member(shard.leader.unwrap()), survivors)
    }

    /// Destroys the disks of all nodes but `survivors`, and keeps these nodes stopped during `scenario`, which gets their ids.
    pub async fn lose_other_nodes(&self, survivors: &[Rc<SimulatedNode>], scenario: impl AsyncFnOnce(&[NodeId])) {
        let mut lost = self.cluster.list_members();
        lost.retain(|member| survivors.iter().all(|survivor| survivor.id != member.id));
        for member in &lost {
            member.host.cut_power();
            member.host.get_disk().wipe();
        }
        let run = async {
            self.sleep_millis(5_000).await;
            scenario(&Vec::from_iter(lost.iter().map(|member| member.id))).await;
        };
        let run = run.shared();
        join_all(lost.iter().map(|member| self.cluster.keep_stopped(member, run.clone()))).await;
        self.cluster.simulation.get_network().heal();
        self.converge().await;
        // No parent may remain unreleased.
        let purge = async || call_node(&survivors[0], async |node| node.purge(NAME, TIMEOUT / 2).await).await;
        self.cluster.wait_until(TIMEOUT, async || purge().await.map_err(|error| error.to_string())).await.unwrap();
    }
}

#[test]
fn recovery_leaves_the_children_of_a_running_split_alone() {
    run_on_nodes(0..2, 3, async |harness| {
        harness.create_tenant_collection(1, 3).await;
        let ([first, slow, slower], is_finished) =
            ([1, 2, 3].map(|id| harness.cluster.get_member(id)), Cell::new(false));
        set_disk_latency(&slow, 20);
        set_disk_latency(&slower, 40);
        let split = async {
            for shard in 0..3 {
                split_shard(&first, shard).await;
                put_tickets(&first, 0..TENANT_COUNT, "closed").await;
            }
            is_finished.set(true);
        };
        let recover = async {
            while !is_finished.get() {
                let report = recover_groups(&first, &[], true).await.unwrap();
                assert!(report.groups.is_empty() && report.skipped.is_empty(), "{report:?}");
                harness.sleep_millis(2).await;
            }
        };
        join(split, recover).await;
        assert_eq!(harness.list_tenants(&first, 0..TENANT_COUNT, "closed").await.len(), TENANT_COUNT);
    });
}

#[test]
fn children_that_kept_their_majority_survive_an_interrupted_recovery_of_the_metadata() {
    run_on_nodes(0..2, 5, async |harness| {
        let tokens = harness.create_tenant_collection(5, 3).await;
        let (parent, leader, survivors) = harness.isolate_metadata(2).await;
        let ids = BTreeSet::from_iter((0..TENANT_COUNT).filter(|&id| tokens[id].shard == parent));
        split_shard(&leader, parent).await;
        let tokens = put_tickets(&leader, ids.clone(), "closed").await;
        let scenario = async |lost_nodes: &[NodeId]| {
            let wait_for_new_epoch = async {
                let get_index = |member: &Rc<SimulatedNode>| get_metadata_replica(member).get_applied_index();
                while survivors.iter().all(|member| get_epoch(get_index(member)) == 0) {
                    harness.cluster.simulation.sleep(Duration::from_micros(50)).await;
                }
                survivors[0].start();
            };
            let request =
                RecoveryRequest { lost_nodes: lost_nodes.to_vec(), accept_data_loss: true, ..Default::default() };
            join(survivors[0].call(TIMEOUT, async move |node| node.force_recovery(&request).await), wait_for_new_epoch)
                .await;
            harness.sleep_millis(15_000).await;
            let create = async || {
                let request = CollectionRequest { replicas: Some(1), ..CollectionRequest::new(2) };
                call_node(&survivors[1], async |node| node.create_collection("new", request).await).await
            };
            let error = create().await.unwrap_err();
            assert!(error.code == ErrorCode::NoQuorum && error.message.contains("forced recovery"), "{error:?}");

            let report = recover_groups(&survivors[1], lost_nodes, true).await.unwrap();
            assert_eq!(report.skipped, [""; 0]);
            for (&id, &token) in ids.iter().zip(&tokens) {
                assert_eq!(count_hits(&survivors[1], id, "closed", vec![token]).await, Ok(1));
            }
            create().await.unwrap();
        };
        harness.lose_other_nodes(&survivors, scenario).await;
    });
}

#[test]
fn parent_whose_split_is_only_in_its_log_keeps_its_documents() {
    run_on_nodes(0..2, 3, async |harness| {
        let tokens = harness.create_tenant_collection(3, 2).await;
        let (parent, leader, survivors) = harness.isolate_metadata(1).await;
        let multiraft = harness.cluster.get_multiraft(survivors[0].id).unwrap();
        let groups = multiraft.list_groups().into_iter().filter(|&group| group != GroupId::METADATA);
        let handles = Vec::from_iter(groups.filter_map(|group| multiraft.get_replica(group)));
        let sum_last_indexes = || handles.iter().map(|handle| handle.get_last_term_and_index().1).sum::<u64>();
        let block_acknowledgement = async {
            let earlier_sum = sum_last_indexes();
            while sum_last_indexes() == earlier_sum {
                harness.cluster.simulation.sleep(Duration::from_micros(5)).await;
            }
            harness.cluster.simulation.get_network().block_link(&survivors[0].host, &leader.host);
        };
        let split = leader.call(Duration::from_millis(200), async move |node| node.split_shard(NAME, parent).await);
        join(split, block_acknowledgement).await;
        assert!(handles.iter().any(|handle| handle.get_commit_index() < handle.get_last_term_and_index().1));
        let scenario = async |lost_nodes: &[NodeId]| {
            set_disk_latency(&survivors[0], 30);
            let plan = recover_groups(&survivors[0], lost_nodes, false).await.unwrap();
            let report = recover_groups(&survivors[0], lost_nodes, true).await.unwrap();
            assert_eq!((list_emptied_shards(&report), &report.skipped), (list_emptied_shards(&plan), &Vec::new()));
            let kept_ids = harness.list_tenants(&survivors[0], 0..TENANT_COUNT, "open").await;
            assert!((0..TENANT_COUNT).all(|id| tokens[id].shard != parent || kept_ids.contains(&id)), "{report:?}");
            assert_eq!(list_shards(&survivors[0]).await.len(), 4);
            let groups = BTreeSet::from_iter(report.groups.iter().map(|group| (&group.collection, group.shard)));
            assert_eq!(groups.len(), report.groups.len(), "a group is reported twice: {report:?}");
        };
        harness.lose_other_nodes(&survivors, scenario).await;
    });
}

#[test]
fn one_recovery_keeps_the_documents_of_a_parent_that_loses_its_majority_at_any_step() {
    for (step, survivor) in SplitStep::ALL.into_iter().flat_map(|step| [1, 2, 3].map(|node| (step, node))) {
        run_scenario(0..1, (1, 3), async |harness| {
            harness.create_tenant_collection(1, 3).await;
            let survivors = [harness.cluster.get_member(survivor)];
            harness.begin_split_until(&survivors[0], 0, step).await;
            let scenario = async |lost_nodes: &[NodeId]| {
                let report = recover_groups(&survivors[0], lost_nodes, true).await.unwrap();
                assert_eq!(report.skipped, [""; 0], "{step:?}");
                assert_eq!(harness.list_tenants(&survivors[0], 0..TENANT_COUNT, "open").await.len(), TENANT_COUNT);
            };
            harness.lose_other_nodes(&survivors, scenario).await;
        });
    }
}

#[test]
fn children_of_a_recovered_parent_replace_its_lost_nodes() {
    let create_cluster = |simulation| Cluster::new(simulation, 5, 0, Tuning::create_for_simulation());
    run_scenario_on(0..3, create_cluster, (1, 3), async |harness| {
        harness.create_tenant_collection(1, 3).await;
        let (mut survivors, shard) =
            (harness.cluster.list_members(), list_shards(&harness.cluster.get_member(1)).await.remove(0));
        survivors.retain(|member| shard.replicas[..2].iter().all(|replica| replica.node != member.id));
        harness.begin_split_until(&survivors[0], 0, SplitStep::Begun).await;
        let scenario = async |lost_nodes: &[NodeId]| {
            recover_groups(&survivors[0], lost_nodes, true).await.unwrap();
            let check_replicas = async || {
                let shards = list_shards(&survivors[0]).await;
                let is_repaired = shards.iter().all(|shard| survivors.iter().all(|it| has_replica(shard, it.id)));
                is_repaired.then_some(()).ok_or(format!("{shards:?}"))
            };
            harness.cluster.wait_until(TIMEOUT, check_replicas).await.unwrap();
        };
        harness.lose_other_nodes(&survivors, scenario).await;
    });
}

#[test]
fn split_survives_although_nothing_is_left_of_an_earlier_one() {
    run_on_nodes(0..2, 5, async |harness| {
        let tokens = harness.create_tenant_collection(5, 3).await;
        let shards = list_shards(&harness.cluster.get_member(1)).await;
        let (parent, leader, survivors) = harness.isolate_metadata(1).await;
        split_shard(&leader, shards.iter().find(|shard| !has_replica(shard, survivors[0].id)).unwrap().shard).await;
        split_shard(&leader, parent).await;
        let ids = BTreeSet::from_iter((0..TENANT_COUNT).filter(|&id| tokens[id].shard == parent));
        put_tickets(&leader, ids.clone(), "closed").await;
        harness.sleep_millis(100).await;
        let scenario = async |lost_nodes: &[NodeId]| {
            assert_eq!(recover_groups(&survivors[0], lost_nodes, true).await.unwrap().skipped, [""; 0]);
            assert_eq!(harness.list_tenants(&survivors[0], 0..TENANT_COUNT, "closed").await, ids);
            let expected =
                (0..TENANT_COUNT).filter(|&id| has_replica(&shards[tokens[id].shard as usize], survivors[0].id));
            assert_eq!(harness.list_tenants(&survivors[0], 0..TENANT_COUNT, "ticket").await, expected.collect());
        };
        harness.lose_other_nodes(&survivors, scenario).await;
    });
}

#[test]
fn documents_of_an_ancestor_are_kept_or_given_up_only_on_request() {
    for is_kept in [true, false] {
        run_on_nodes(0..1, 4, async |harness| {
            let tokens = harness.create_tenant_collection(1, 3).await;
            let replicas = list_shards(&harness.cluster.get_member(1)).await.remove(0).replicas;
            let [replaced, other] = [0, 1].map(|rank| harness.cluster.get_member(replicas[rank].node));
            let change_and_split = async {
                replaced.host.kill();
                harness.sleep_millis(15_000).await;
                let deletion = Operation { key: create_tenant_key(0), ..create_delete(0) };
                call_node(&other, async |node| node.write(NAME, deletion, Default::default()).await).await.unwrap();
                for shard in 0..3 {
                    split_shard(&other, shard).await;
                }
                harness.sleep_millis(1_000).await;
                // The replaced node receives the metadata, and no shard can tell it that it was removed.
                let replicas = harness.cluster.list_members().into_iter().filter(|it| it.id != replaced.id);
                for multiraft in replicas.filter_map(|member| harness.cluster.get_multiraft(member.id)) {
                    multiraft
                        .list_groups()
                        .into_iter()
                        .filter(|it| it.0 > 1)
                        .for_each(|it| multiraft.destroy_group(it));
                }
                harness.sleep_millis(1_000).await;
            };
            harness.cluster.keep_stopped(&replaced, change_and_split).await;
            harness.sleep_millis(5_000).await;
            let scenario = async |lost_nodes: &[NodeId]| {
                for _ in 0..2 {
                    let report = recover_groups(&replaced, lost_nodes, true).await.unwrap();
                    assert_eq!(
                        (report.skipped.len(), list_emptied_shards(&report).range(3..).count()),
                        (4, 0),
                        "{report:?}"
                    );
                    assert!(report.skipped.iter().all(|message| message.contains("`source_node`")));
                }
                let request = RecoveryRequest {
                    lost_nodes: lost_nodes.to_vec(),
                    accept_data_loss: true,
                    source_node: is_kept.then_some(replaced.id),
                    damaged_nodes: Vec::from_iter((!is_kept).then_some(replaced.id)),
                    ..Default::default()
                };
                let report = call_node(&replaced, async move |node| node.force_recovery(&request).await).await.unwrap();
                assert_eq!(report.skipped, [""; 0]);
                let expected_count = if is_kept { TENANT_COUNT } else { 0 };
                assert_eq!(harness.list_tenants(&replaced, 0..TENANT_COUNT, "open").await.len(), expected_count);
                let counts = list_shards(&replaced).await.into_iter().map(|shard| shard.documents.unwrap());
                assert_eq!(counts.sum::<u64>(), expected_count as u64);
                let error = count_hits(&replaced, 1, "open", vec![tokens[1]]).await.unwrap_err();
                assert_eq!(error.code, ErrorCode::InvalidToken);
            };
            harness.lose_other_nodes(std::slice::from_ref(&replaced), scenario).await;
        });
    }
}

/// Replaces a stopped node, splits its shards, and lets the children move away from their parents. Then loses all disks but that
/// node's and those of `survivor_count` members of a parent, its leader among them, that have no replica of one of its children.
fn recover_with_replaced_node(survivor_count: usize) {
    const SHARD_COUNT: u32 = 12;
    /// The groups of the metadata and of the harness's collection precede those of the test's collection.
    const FIRST_GROUP: u64 = 2;
    run_on_nodes(0..1, 5, async |harness| {
        let (cluster, member, replaced) =
            (harness.cluster, harness.cluster.get_member(1), harness.cluster.get_member(5));
        let old_tokens = harness.create_tenant_collection(SHARD_COUNT, 3).await;
        let old_shards = list_shards(&member).await;
        replaced.host.kill();
        let run_without_replaced_node = async {
            harness.sleep_millis(20_000).await;
            let mut splits = Vec::new();
            for shard in old_shards.iter().filter(|shard| has_replica(shard, replaced.id)).skip(2) {
                splits.push((GroupId(FIRST_GROUP + u64::from(shard.shard)), split_shard(&member, shard.shard).await));
            }
            (0..4).for_each(|_| _ = cluster.join_node());
            harness.sleep_millis(60_000).await;
            let tokens = put_tickets(&member, 0..TENANT_COUNT, "closed").await;
            harness.sleep_millis(1_000).await;
            let shards = list_shards(&member).await;
            let has_shard = |survivors: &[Rc<SimulatedNode>], shard: ShardId| {
                shards.iter().any(|it| it.shard == shard && survivors.iter().any(|node| has_replica(it, node.id)))
            };
            let find_survivors = |&(parent, children): &(GroupId, [ShardId; 2])| {
                let find_replica = |node: &SimulatedNode| cluster.get_multiraft(node.id)?.get_replica(parent);
                children.into_iter().find_map(|child| {
                    let mut nodes = cluster.list_members();
                    assert!(nodes.iter().all(|node| find_replica(node).is_none()), "a running node has the parent");
                    nodes.retain(|node| node.id != replaced.id);
                    nodes.retain(|node| !has_shard(std::slice::from_ref(node), child));
                    nodes.truncate(survivor_count);
                    (nodes.len() == survivor_count).then_some(nodes)
                })
            };
            let survivors = splits.iter().find_map(find_survivors).expect("a child has moved away from its parent");
            let scenario = async |lost_nodes: &[NodeId]| {
                replaced.start();
                harness.sleep_millis(5_000).await;
                let plan = recover_groups(&survivors[0], lost_nodes, false).await.unwrap();
                assert!(!plan.skipped.is_empty(), "{plan:?}");
                let (lost_nodes, source_node) = (lost_nodes.to_vec(), Some(replaced.id));
                let request = RecoveryRequest { lost_nodes: lost_nodes.clone(), source_node, ..Default::default() };
                let send_request = async |request: RecoveryRequest| {
                    call_node(&survivors[0], async move |node| node.force_recovery(&request).await).await.unwrap()
                };
                let source_plan = send_request(request.clone()).await;
                assert!(
                    plan.groups
                        .iter()
                        .all(|it| source_plan.groups.contains(it) || it.cause == RecoveryCause::AllReplicasLost),
                    "`source_node` changes a group that is not skipped: {plan:?} becomes {source_plan:?}"
                );

                assert_eq!(recover_groups(&survivors[0], &lost_nodes, true).await.unwrap().skipped, plan.skipped);
                harness.sleep_millis(10_000).await;
                assert_eq!(send_request(RecoveryRequest { accept_data_loss: true, ..request }).await.skipped, [""; 0]);
                let is_current = |&id: &usize| has_shard(&survivors, tokens[id].shard);
                let has_old_copy = |&id: &usize| has_replica(&old_shards[old_tokens[id].shard as usize], replaced.id);
                let closed_ids = harness.list_tenants(&replaced, 0..TENANT_COUNT, "closed").await;
                assert_eq!(closed_ids, (0..TENANT_COUNT).filter(is_current).collect());
                let open_ids = harness.list_tenants(&replaced, 0..TENANT_COUNT, "open").await;
                assert_eq!(open_ids, (0..TENANT_COUNT).filter(|id| !is_current(id) && has_old_copy(id)).collect());
            };
            harness.lose_other_nodes(&[&survivors[..], std::slice::from_ref(&replaced)].concat(), scenario).await;
        };
        cluster.keep_stopped(&replaced, run_without_replaced_node).await;
    });
}

#[test]
fn replaced_node_supplies_exactly_the_skipped_shards_if_a_parent_has_lost_its_majority() {
    recover_with_replaced_node(1);
}

#[test]
fn replaced_node_supplies_exactly_the_skipped_shards_if_a_parent_has_kept_its_majority() {
    recover_with_replaced_node(2);
}

#[test]
fn source_node_does_not_replace_the_newer_replica_that_an_interrupted_attempt_has_chosen() {
    run_on_nodes(0..1, 5, async |harness| {
        let (cluster, [survivor, stale]) = (harness.cluster, [1, 5].map(|id| harness.cluster.get_member(id)));
        harness.create_tenant_collection(1, 5).await;
        stale.host.kill();
        let scenario = async |lost_nodes: &[NodeId]| {
            stale.start();
            harness.sleep_millis(5_000).await;
            let set_latency = |latency| survivor.host.set_pool_latency(Pool::Log, latency..=latency);
            set_latency(Duration::from_millis(100));
            let crash_survivor = async {
                let is_halted = || {
                    cluster
                        .get_multiraft(survivor.id)
                        .and_then(|it| it.get_replica(GroupId(2)))
                        .is_some_and(|it| it.is_halted())
                };
                assert!(cluster.simulation.wait_until(TIMEOUT, is_halted).await);
                survivor.host.cut_power();
            };
            let first_attempt = cluster.keep_stopped(&survivor, recover_groups(&stale, lost_nodes, true));
            assert!(join(first_attempt, crash_survivor).await.0.is_err());
            set_latency(Duration::ZERO);
            survivor.start();
            harness.sleep_millis(5_000).await;
            let (lost_nodes, source_node) = (lost_nodes.to_vec(), Some(stale.id));
            let request = RecoveryRequest { lost_nodes, source_node, accept_data_loss: true, ..Default::default() };
            call_node(&stale, async move |node| node.force_recovery(&request).await).await.unwrap();
            assert_eq!(harness.list_tenants(&stale, 0..TENANT_COUNT, "closed").await.len(), TENANT_COUNT);
        };
        let run_without_stale_node = async {
            harness.sleep_millis(2_000).await;
            put_tickets(&survivor, 0..TENANT_COUNT, "closed").await;
            harness.sleep_millis(1_000).await;
            harness.lose_other_nodes(&[survivor.clone(), stale.clone()], scenario).await;
        };
        cluster.keep_stopped(&stale, run_without_stale_node).await;
    });
}
