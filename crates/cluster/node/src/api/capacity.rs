//! Refuses reindexes and API keys for which the nodes have no disk space or memory.
//!
//! A node knows only its own memory limit, and takes it for that of every node.

use raftsearch_context::check_replica_share;
use raftsearch_metadata::{ClusterState, Collection};
use raftsearch_model::{Error, ErrorCode, Result};
use raftsearch_runtime::MemoryBudget;

use crate::member::Member;

const KEY_SAMPLE_COUNT: usize = 64;
/// The heap bytes for each encoded byte of a key: the decoded key, and its copies in a checkpoint or a listing.
const KEY_EXPANSION_FACTOR: usize = 6;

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
    check_replica_share(memory, "the API keys", byte_count as u64, "revoke keys")
}
