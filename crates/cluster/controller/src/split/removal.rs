//! Deletes this node's replicas of parents, from version 5 on. `journal/design/split-parent-removal.md` has the argument.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use raftsearch_context::{MemberContext, PROPOSAL_TIMEOUT, Snapshot, get_shard_reader};
use raftsearch_metadata::{ClusterState, Collection, Command, SplitCommand};
use raftsearch_model::{CollectionId, ReplicaState, ShardId};
use raftsearch_multiraft::GroupId;
use raftsearch_replica::Service;
use raftsearch_runtime::{Instant, SpaceLevel};
use tokio::sync::Notify;

/// The pause between two attempts doubles from the first to the second value while the same parents remain.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(10);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// How long an observed majority counts. While splits follow each other, some descendant always lacks one.
const OBSERVATION_LIFETIME: Duration = Duration::from_secs(5);

/// When each group was seen with a majority.
type Observations = Mutex<BTreeMap<GroupId, Instant>>;
/// Parents by generation.
type Parents = BTreeMap<CollectionId, BTreeSet<ShardId>>;

/// Deletes local parents, and on the metadata leader ends their splits. `signal` reports work that no change of the metadata
/// has caused.
pub(crate) async fn remove_parents(member: &MemberContext, service: &Service, signal: &Notify) -> Infallible {
    let (mut previous_parents, mut interval) = (Parents::new(), MIN_RETRY_INTERVAL);
    let observations = Observations::default();
    loop {
        observations.lock().retain(|_, time| member.runtime.now() < *time + OBSERVATION_LIFETIME);
        let snapshot = member.catalog.snapshot.load_full();
        let (parents, index) = (list_pending_parents(member, &snapshot.committed_state), snapshot.state.index);
        join_all(
            parents
                .iter()
                .map(|(&id, shards)| remove_generation_parents(member, service, &snapshot, id, shards, &observations)),
        )
        .await;
        drop(snapshot);
        interval = if parents == previous_parents { MAX_RETRY_INTERVAL.min(2 * interval) } else { MIN_RETRY_INTERVAL };
        if parents.is_empty() {
            tokio::select! {
                biased;
                () = member.catalog.wait_until_applied(index + 1) => {}
                () = signal.notified() => {}
            }
        } else {
            member.wait_for_metadata_change(index, member.runtime.now() + interval).await;
        }
        previous_parents = parents;
    }
}

/// Returns the parents that have a local replica, and on the metadata leader those whose splits have not ended.
pub(crate) fn list_pending_parents(member: &MemberContext, state: &ClusterState) -> Parents {
    let mut parents = Parents::new();
    // The recovery decides which children exist, and whether they need a parent's documents.
    if !state.removes_parents() || state.is_recovering() {
        return parents;
    }
    let unreleased_groups = state.splits.keys().map(|&group| GroupId(group)).filter(|_| is_metadata_leader(member));
    for group in member.multiraft.list_groups().into_iter().chain(unreleased_groups) {
        if let Some((collection, shard)) = state.find_parent(group) {
            parents.entry(collection.id).or_default().insert(shard);
        }
    }
    parents
}

fn is_metadata_leader(member: &MemberContext) -> bool {
    member.multiraft.get_replica(GroupId::METADATA).is_some_and(|handle| handle.is_leader())
}

/// Makes one attempt for the `parents` of the generation `id`.
async fn remove_generation_parents(
    member: &MemberContext,
    service: &Service,
    snapshot: &Snapshot,
    id: CollectionId,
    parents: &BTreeSet<ShardId>,
    observations: &Observations,
) -> Option<()> {
    let (state, collection) = (&*snapshot.committed_state, snapshot.committed_state.find_generation(id)?);
    let shard_map = &collection.shard_map;
    if collection.is_dropping {
        // The drop may still need a parent to found a child, and then removes all groups.
        for &parent in parents.iter().filter(|&&parent| blocks_descendants(member, collection, parent)) {
            let missing_children = list_missing_children(member, collection, parent);
            delete_parent(member, service, GroupId(shard_map.get_group(parent)), &missing_children).await;
        }
        return Some(());
    }
    // No recovery revives a shard of a generation that is replaced or dropped.
    let is_live = state.find_live_generation(id).is_some();
    // Returns the live descendants that were not seen with a majority, neither themselves nor as part of a later parent.
    let list_unsecured_shards = |&parent: &ShardId| {
        let observations = observations.lock();
        let is_secured = |shard| {
            let mut lineage = shard_map.iter_ancestry(shard).take_while(|&(ancestor, _)| ancestor != parent);
            lineage.any(|(_, entry)| observations.contains_key(&GroupId(entry.group)))
        };
        Vec::from_iter(shard_map.iter_successors(parent).filter(|&shard| is_live && !is_secured(shard)))
    };
    let (shards, now) = (BTreeSet::from_iter(parents.iter().flat_map(list_unsecured_shards)), member.runtime.now());
    let secured_shards = list_secured_shards(member, snapshot, collection, &Vec::from_iter(shards)).await?;
    observations.lock().extend(secured_shards.into_iter().map(|shard| (GroupId(shard_map.get_group(shard)), now)));
    let removals = parents.iter().map(async |parent| {
        let group = GroupId(shard_map.get_group(*parent));
        let is_released = !state.splits.contains_key(&group.0);
        // A peer offers a newer copy, which may fit only in the parent's space. The shard may need this node for its majority.
        let needs_space = |shard| {
            is_released && member.multiraft.find_blocked_snapshot_index(GroupId(shard_map.get_group(shard))).is_some()
        };
        if !list_unsecured_shards(parent).into_iter().all(needs_space) {
            return;
        }
        if !is_released && is_metadata_leader(member) {
            let command = Command::Split(SplitCommand::Release(group));
            member.propose_command(command, member.runtime.now() + PROPOSAL_TIMEOUT).await.ok();
        }
        let missing_children = list_missing_children(member, collection, *parent);
        // This node's metadata must show a forced recovery that the split was committed.
        let is_finished = state.splits.get(&group.0).is_none_or(|split| split.decision.is_none());
        if is_finished && !(is_live && may_derive_children(member, group, &missing_children)) {
            delete_parent(member, service, group, &missing_children).await;
        }
    });
    join_all(removals).await;
    Some(())
}

/// Returns whether this node lacks descendants of `parent`, and is offered a snapshot that does not fit for each of those.
fn blocks_descendants(member: &MemberContext, collection: &Collection, parent: ShardId) -> bool {
    let groups = list_missing_groups(member, collection, collection.shard_map.iter_successors(parent));
    !groups.is_empty() && groups.iter().all(|&group| member.multiraft.find_blocked_snapshot_index(group).is_some())
}

/// Returns those of the live `shards` that have a confirmed leader and a majority of ready replicas.
async fn list_secured_shards(
    member: &MemberContext,
    snapshot: &Snapshot,
    collection: &Collection,
    shards: &[ShardId],
) -> Option<BTreeSet<ShardId>> {
    let (routes, deadline) = (&snapshot.find_by_id(collection.id)?.routes, member.runtime.now() + PROPOSAL_TIMEOUT);
    let mut statuses = member.coordinator.get_shards(routes, shards, false, deadline).await.ok()?;
    statuses.retain(|status| {
        let ready_count = status.replicas.iter().filter(|replica| replica.state == ReplicaState::Ready).count();
        status.leader.is_some() && 2 * ready_count > collection.shards[status.shard as usize].count_voters()
    });
    Some(statuses.iter().map(|status| status.shard).collect())
}

/// Returns the groups of the live children of `parent` that should have a local replica, and have none.
fn list_missing_children(member: &MemberContext, collection: &Collection, parent: ShardId) -> Vec<GroupId> {
    let children = collection.shard_map.find_children(parent).into_iter().flatten();
    list_missing_groups(member, collection, children.filter(|&child| collection.shard_map.has_shard(child)))
}

/// Returns the groups of those `shards` that should have a local replica, and have none.
fn list_missing_groups(
    member: &MemberContext,
    collection: &Collection,
    shards: impl Iterator<Item = ShardId>,
) -> Vec<GroupId> {
    let placed_shards =
        shards.filter(|&shard| collection.shards[shard as usize].target.voters.contains(&member.config.id));
    let groups = placed_shards.map(|shard| GroupId(collection.shard_map.get_group(shard)));
    groups.filter(|&group| member.multiraft.get_replica(group).is_none()).collect()
}

/// Returns whether the local replica of `parent` may still save the transfer of `children`. If it does not, their snapshots
/// either arrive or do not fit, so the result does not stay true.
fn may_derive_children(member: &MemberContext, parent: GroupId, children: &[GroupId]) -> bool {
    let multiraft = &member.multiraft;
    let Some(handle) = multiraft.get_replica(parent).filter(|it| !it.is_damaged() && !it.is_halted()) else {
        return false;
    };
    let is_catching_up = handle.get_applied_index() < handle.get_commit_index();
    let may_have_split = get_shard_reader(&handle)
        .is_none_or(|reader| reader.get_split().map_or(is_catching_up, |record| !record.is_released));
    let lacks_space = member.config.tuning.index.disk_budget.get_status().level == SpaceLevel::Exhausted
        || children.iter().any(|&child| multiraft.is_snapshot_blocked(child));
    !children.is_empty() && may_have_split && !lacks_space
}

/// Deletes the local replica of `group`, and the links to its files that `missing_children` have.
async fn delete_parent(member: &MemberContext, service: &Service, group: GroupId, missing_children: &[GroupId]) {
    let Some(handle) = member.multiraft.get_replica(group) else { return };
    service.delete_parent(&handle);
    // The disk's scan for unused files repeats a removal that fails or takes too long.
    let groups = std::iter::once(&group).chain(missing_children);
    let removals = join_all(groups.map(|&group| member.multiraft.discard_unused_files(group, 0)));
    member.runtime.timeout_at(member.runtime.now() + PROPOSAL_TIMEOUT, removals).await.ok();
}
