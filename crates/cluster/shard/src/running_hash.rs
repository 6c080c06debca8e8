//! Hashes of a replica's log and of its results, which replicas compare without being at the same index.

use raftsearch_index::ReplicaChecksum;
use raftsearch_model::LogIndex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const LEVEL_COUNT: usize = 16;

/// The hashes through the last entry, and through entries that are exponentially older.
///
/// Level `k` is replaced by the entry whose index first differs from that of the previous entry in bit `k`. Two replicas
/// that are `d` entries apart therefore share a level that is about `2 * d` entries old.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RunningHash {
    last_index: LogIndex,
    pub last: ReplicaChecksum,
    levels: [Option<ReplicaChecksum>; LEVEL_COUNT],
}

impl RunningHash {
    /// Adds the `entry` at `log_index`, its `output`, and the hash of the content that it has stored.
    pub fn record_entry(&mut self, log_index: LogIndex, entry: &[u8], output: &[u8], content_hash: u64) {
        self.last = ReplicaChecksum {
            input_hash: xxh3_64_with_seed(entry, self.last.input_hash ^ log_index),
            output_hash: xxh3_64_with_seed(output, self.last.output_hash ^ content_hash),
        };
        let changed_bits = std::mem::replace(&mut self.last_index, log_index) ^ log_index;
        self.levels[((changed_bits | 1).ilog2() as usize).min(LEVEL_COUNT - 1)] = Some(self.last);
    }

    pub fn iterate_checksums(&self) -> impl Iterator<Item = ReplicaChecksum> {
        self.levels.iter().flatten().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_at_different_indexes_share_checksums_of_a_differing_result() {
        let list_checksums = |last_index: LogIndex, wrong_index: LogIndex| {
            let mut hash = RunningHash::default();
            for index in (1..=last_index).filter(|index| index % 7 != 0) {
                hash.record_entry(index, b"entry", b"output", u64::from(index == wrong_index));
            }
            Vec::from_iter(hash.iterate_checksums())
        };
        for lag in [0, 1, 10, 100, 1000] {
            let ahead = list_checksums(1000 + 9 * lag, 0);
            let has_conflict =
                |own: &ReplicaChecksum| ahead.iter().any(|other| other.input_hash == own.input_hash && other != own);
            assert!(list_checksums(1000 + 8 * lag, 1000).iter().any(has_conflict), "lag {lag}");
            assert!(!list_checksums(1000 + 8 * lag, 0).iter().any(has_conflict), "lag {lag}");
        }
    }
}
