//! The messages by which searches get a voter's votes before they know their hits.

use raftsearch_model::{LogIndex, ShardId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Vote;

/// Asks a voter which documents were written lately.
#[derive(Clone, Serialize, Deserialize)]
pub struct ProbeCall {
    /// The collection's first group.
    pub collection: u64,
    /// Each shard, in ascending order, and the log index after which its writes are listed.
    pub positions: Vec<(ShardId, LogIndex)>,
}

/// All writes after a position that one voter has in its state or its log.
#[derive(Serialize, Deserialize)]
pub struct ShardWrites {
    /// The shard.
    pub shard: ShardId,
    /// The position of the [`ProbeCall`].
    pub position: LogIndex,
    /// The vote on a document without such a write.
    pub vote: Vote,
    /// The log index and the key hash of each write.
    pub writes: SmallVec<[(LogIndex, u64); 2]>,
}

impl ShardWrites {
    /// Returns the vote on the documents with `key_hashes` in the view at `position`, unless one may have a later write.
    pub fn derive_vote(&self, position: LogIndex, mut key_hashes: impl Iterator<Item = u64>) -> Option<Vote> {
        let iter_later_writes = || self.writes.iter().filter(|&&(index, _)| index > position);
        let has_conflict = iter_later_writes().next().is_some()
            && key_hashes.any(|key_hash| iter_later_writes().any(|&(_, hash)| hash == key_hash));
        (self.position <= position && !has_conflict).then_some(self.vote)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn vote_needs_a_view_past_the_probed_position_and_past_each_write_of_its_keys() {
        let vote = Vote::Current { configuration_index: 1, voter_count: 3 };
        let shard = ShardWrites { shard: 0, position: 10, vote, writes: [(11, 7), (12, 8)].into() };
        for (position, key_hashes, is_current) in
            [(9, [1, 2], false), (10, [1, 2], true), (10, [1, 7], false), (11, [1, 7], true), (11, [8, 7], false)]
        {
            assert_eq!(shard.derive_vote(position, key_hashes.into_iter()), is_current.then_some(vote));
        }
    }
}
