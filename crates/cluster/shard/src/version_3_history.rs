//! What the feed cursors of cluster version 3 are checked against. It ends with the shard's switch to version 4.

use std::collections::VecDeque;

use raftsearch_model::{HistoryHash, LogIndex};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A run begins with the first write after an election or a change of the members.
const MAX_RUN_COUNT: usize = 256;

/// Consecutive entries that one process has stamped.
#[derive(Clone, Serialize, Deserialize)]
struct Run {
    clock_id: u64,
    first_index: LogIndex,
    last_index: LogIndex,
}

/// The runs since the shard's switch to version 3.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Version3History(VecDeque<Run>);

impl Version3History {
    pub fn record_entry(&mut self, log_index: LogIndex, clock_id: u64) {
        match self.0.back_mut() {
            Some(run) if run.clock_id == clock_id && run.last_index + 1 == log_index => run.last_index = log_index,
            _ => self.0.push_back(Run { clock_id, first_index: log_index, last_index: log_index }),
        }
        if self.0.len() > MAX_RUN_COUNT {
            self.0.pop_front();
        }
    }

    /// Returns the hash of the last entry through the applied `log_index`.
    pub fn compute_hash(&self, log_index: LogIndex) -> HistoryHash {
        match self.0.iter().rfind(|run| run.first_index <= log_index) {
            Some(run) => {
                HistoryHash::new(xxh3_64_with_seed(&run.last_index.min(log_index).to_le_bytes(), run.clock_id))
            }
            None if self.0.len() < MAX_RUN_COUNT => HistoryHash::new(0),
            None => HistoryHash::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_entries_never_contradict_a_hash_but_a_lost_entry_does() {
        let (mut history, mut hashes) = (Version3History::default(), Vec::new());
        for index in 0..5 * MAX_RUN_COUNT as u64 {
            let copy = history.clone();
            if index % 5 != 0 {
                history.record_entry(index, index / 7);
                assert!(copy.compute_hash(index).contradicts(history.compute_hash(index)));
            }
            hashes.push(history.compute_hash(index));
            assert!(!history.compute_hash(index / 2).contradicts(hashes[index as usize / 2]));
        }
        assert!((0..).zip(hashes).all(|(index, hash)| !history.compute_hash(index).contradicts(hash)));
    }
}
