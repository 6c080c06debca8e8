//! Refuses the creations, reindexes and splits for whose replicas a node has no memory.

use std::collections::BTreeSet;

use raftsearch_metadata::{ClusterState, Collection};
use raftsearch_model::{Error, ErrorCode, NodeId, Result};
use raftsearch_multiraft::GroupId;
use raftsearch_runtime::{MemoryBudget, MemoryUse};
use raftsearch_shard::estimate_replica_bytes;

/// Fails if a node that `new_collection` is placed on has no memory for its replicas. It replaces a collection of its id.
///
/// A node knows only its own `memory`, and takes it for that of every node.
pub fn check_replica_memory(memory: &MemoryBudget, state: &ClusterState, new_collection: &Collection) -> Result<()> {
    let others = state.collections.values().map(AsRef::as_ref).filter(|other| other.id != new_collection.id);
    let collections = others.chain([new_collection]);
    let remedy = match collections.clone().any(|collection| state.is_retained(collection)) {
        true => {
            "wait about 15 minutes until the dropped collections of aliases have expired, use fewer `shards`, add nodes"
        }
        false => "use fewer `shards`, drop collections, add nodes",
    };
    let nodes = BTreeSet::from_iter(new_collection.shards.iter().flat_map(|placement| &placement.target.voters));
    nodes.into_iter().try_for_each(|&node| {
        let byte_count = collections.clone().map(|it| sum_replica_bytes(state, it, node, u64::MAX)).sum();
        check_replica_share(memory, &format!("the replicas of node {node}"), byte_count, remedy)
    })
}

/// Fails if `node`, whose budget is `memory`, has none for both children of the group `parent` of `collection`. Splits that
/// began later than that of `parent` do not count, so two concurrent ones do not refuse each other.
pub fn check_split_memory(
    memory: &MemoryBudget,
    state: &ClusterState,
    collection: &Collection,
    parent: GroupId,
    node: NodeId,
) -> Result<()> {
    let group_limit = state.splits.get(&parent.0).map_or(u64::MAX, |split| split.first_group);
    let used_bytes: u64 = state.collections.values().map(|it| sum_replica_bytes(state, it, node, group_limit)).sum();
    let byte_count = used_bytes + 2 * estimate_replica_bytes(&collection.settings, false);
    let subject = format!("with the children of the split, the replicas of node {node}");
    check_replica_share(memory, &subject, byte_count, "drop collections, add nodes")
}

/// Returns the memory of the replicas of `collection` on `node`, with the unrouted children below `group_limit`.
fn sum_replica_bytes(state: &ClusterState, collection: &Collection, node: NodeId, group_limit: u64) -> u64 {
    let Collection { settings, shard_map, shards, .. } = collection;
    let replica_bytes = estimate_replica_bytes(settings, state.is_retained(collection));
    let placed_shards = (0..).zip(shards).filter(|(_, placement)| placement.target.voters.contains(&node));
    let estimate_bytes = |shard| match state.splits.get(&shard_map.get_group(shard)) {
        Some(split) if !split.is_routed && split.first_group < group_limit => 3 * replica_bytes,
        None if !shard_map.has_shard(shard) && state.removes_parents() => 0,
        None if !shard_map.has_shard(shard) => estimate_replica_bytes(settings, true),
        _ => replica_bytes,
    };
    placed_shards.map(|(shard, _)| estimate_bytes(shard)).sum()
}

/// Fails if the `byte_count` bytes of `subject` exceed the replicas' share of `memory`.
pub fn check_replica_share(memory: &MemoryBudget, subject: &str, byte_count: u64, remedy: &str) -> Result<()> {
    let share_bytes = memory.get_share_bytes(MemoryUse::Replicas);
    if byte_count <= share_bytes {
        return Ok(());
    }
    let message = format!(
        "{subject} would need {byte_count} bytes of memory, more than their share of {share_bytes}; {remedy} or raise \
         `--memory-limit`"
    );
    Err(Error::new(ErrorCode::TooLarge, message))
}
