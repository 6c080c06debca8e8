//! Refuses collections and API keys for which the nodes have no memory or disk space.
//!
//! A node knows only its own memory limit, and takes it for that of every node.

use std::collections::BTreeMap;

use raftsearch_metadata::{ClusterState, Collection};
use raftsearch_model::{Error, ErrorCode, NodeId, Result};
use raftsearch_runtime::{MemoryBudget, MemoryUse};
use raftsearch_shard::estimate_replica_bytes;

use crate::member::Member;

const KEY_SAMPLE_COUNT: usize = 64;
/// The heap bytes for each encoded byte of a key: the decoded key, and its copies in a checkpoint or a listing.
const KEY_EXPANSION_FACTOR: usize = 6;

/// Fails if a node that `new_collection` is placed on has no memory for its replicas. It replaces a collection of its id.
pub(super) fn check_replica_memory(
    memory: &MemoryBudget,
    state: &ClusterState,
    new_collection: &Collection,
) -> Result<()> {
    let new_nodes = new_collection.shards.iter().flat_map(|placement| &placement.target.voters);
    let mut totals: BTreeMap<NodeId, u64> = new_nodes.map(|&node| (node, 0)).collect();
    let others = state.collections.values().map(AsRef::as_ref).filter(|other| other.id != new_collection.id);
    let mut remedy = "use fewer `shards`, drop collections, add nodes";
    for collection in others.chain([new_collection]) {
        let is_retained = state.is_retained(collection);
        if is_retained {
            remedy = "wait about 15 minutes until the dropped collections of aliases have expired, use fewer `shards`, \
                      add nodes";
        }
        for &node in collection.shards.iter().flat_map(|placement| &placement.target.voters) {
            totals.entry(node).and_modify(|total| *total += estimate_replica_bytes(&collection.settings, is_retained));
        }
    }
    totals.into_iter().try_for_each(|(node, byte_count)| {
        check_share(memory, &format!("the replicas of node {node}"), byte_count, remedy)
    })
}

/// Fails if this node's replicas of `target` would not fit its disk, as far as its replicas of `source` show their size.
pub(super) fn check_copy_space(member: &Member, source: &Collection, target: &Collection) -> Result<()> {
    let mut replicas = member.catalog.list_local_replicas();
    replicas.retain(|it| it.reader.get_descriptor().collection == source.id && it.reader.get_split().is_none());
    let sizes = replicas.iter().map(|replica| replica.reader.get_view().estimate_garbage());
    let local_bytes: u64 = sizes.map(|(garbage_bytes, total_bytes)| total_bytes.saturating_sub(garbage_bytes)).sum();
    let collection_bytes = local_bytes / replicas.len().max(1) as u64 * u64::from(source.shard_map.count_shards());
    let node = member.config.id;
    let replica_count = target.shards.iter().filter(|placement| placement.target.voters.contains(&node)).count();
    let needed_bytes = collection_bytes / target.shards.len() as u64 * replica_count as u64;
    let headroom_bytes = member.config.tuning.index.disk_budget.get_status().headroom_bytes.max(0) as u64;
    if needed_bytes <= headroom_bytes {
        return Ok(());
    }
    let message = format!(
        "the copy of collection \"{}\" would need about {needed_bytes} bytes on node {node}, whose disk has room for \
         {headroom_bytes}; free space or add nodes",
        source.name
    );
    Err(Error::new(ErrorCode::DiskFull, message))
}

/// Fails if the API keys take more memory than the replicas may. Ids are random, so the first keys are a fair sample.
pub(super) fn check_key_memory(memory: &MemoryBudget, state: &ClusterState) -> Result<()> {
    let sample: Vec<_> = state.api_keys.values().take(KEY_SAMPLE_COUNT).collect();
    let sample_bytes = postcard::experimental::serialized_size(&sample).expect("keys have a known length");
    let byte_count = sample_bytes * KEY_EXPANSION_FACTOR * state.api_keys.len() / sample.len().max(1);
    check_share(memory, "the API keys", byte_count as u64, "revoke keys")
}

fn check_share(memory: &MemoryBudget, subject: &str, byte_count: u64, remedy: &str) -> Result<()> {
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
