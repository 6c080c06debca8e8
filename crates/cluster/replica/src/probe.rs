//! Lists the recent writes of the local replicas, from which a coordinator derives their votes.

use raftsearch_context::LocalReplica;
use raftsearch_coordinator::AppliedIndexes;
use raftsearch_model::{LogIndex, ShardId};
use raftsearch_protocol::{ProbeCall, Response, ShardWrites, Vote};
use raftsearch_shard::list_written_keys;
use smallvec::SmallVec;

use super::Service;

/// A shard with more unapplied writes, as during a bulk load, is left to the checks of single hits.
const MAX_UNAPPLIED_WRITES: usize = 64;

impl Service {
    /// Returns the applied index of the local replica of each of `shards` that has one.
    pub fn list_applied_indexes(&self, collection: u64, shards: &[ShardId]) -> AppliedIndexes {
        let replicas = self.get_replicas(collection).unwrap_or_default();
        let get_index = |&shard: &ShardId| Some((shard, replicas.find_replica(shard)?.handle.get_applied_index()));
        shards.iter().filter_map(get_index).collect()
    }

    /// Answers `call`, which reads no index and so never blocks.
    pub fn answer_probe(&self, call: &ProbeCall) -> Response {
        let Ok(replicas) = self.get_replicas(call.collection) else { return Response::Dropped };
        let mut shards = Vec::with_capacity(call.positions.len());
        for &(shard, position) in &call.positions {
            shards.extend(replicas.find_replica(shard).and_then(|replica| list_writes(replica, shard, position)));
        }
        Response::Probe(shards)
    }
}

/// Returns every write after `position`, or `None` if the replica cannot list them all or may not vote. Like a vote on
/// hits, it reads the unapplied log before the state, so that it misses no entry that moves between them.
pub(super) fn list_writes(replica: &LocalReplica, shard: ShardId, position: LogIndex) -> Option<ShardWrites> {
    let (mut writes, mut is_complete) = (SmallVec::new(), true);
    let tail = replica.handle.inspect_tail(position, |index, entry| {
        match is_complete.then(|| list_written_keys(entry)).flatten() {
            Some(hashes) if writes.len() + hashes.len() <= MAX_UNAPPLIED_WRITES => {
                writes.extend(hashes.iter().map(|&hash| (index, u64::from_le_bytes(hash))));
            }
            _ => is_complete = false,
        }
    })?;
    if tail.last_index > position {
        is_complete &= replica.reader.copy_recent_writes(position, &mut writes) && !replica.reader.is_dropped();
    }
    let vote = Vote::Current { configuration_index: tail.configuration_index, voter_count: tail.voter_count? };
    is_complete.then_some(ShardWrites { shard, position, vote, writes })
}
