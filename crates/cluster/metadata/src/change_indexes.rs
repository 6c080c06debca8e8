//! Tells whether a planned change is outdated, without letting the changes of different names starve each other.

use std::sync::Arc;

use raftsearch_model::{DocumentKey, LogIndex};
use serde::{Deserialize, Serialize};

const BUCKET_COUNT: usize = 1024;

/// By a hash of a name, the log index of its last change. It is empty before the first change at version 3.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChangeIndexes(Arc<Vec<LogIndex>>);

fn compute_bucket(name: &str) -> usize {
    (DocumentKey::hash_parts(name, "") % BUCKET_COUNT as u64) as usize
}

impl ChangeIndexes {
    /// Returns an index after which `name` has not changed. `last_index` is that of the last change of any name.
    pub(crate) fn get_index(&self, name: &str, last_index: LogIndex) -> LogIndex {
        self.0.get(compute_bucket(name)).copied().unwrap_or(last_index)
    }

    /// Records that `name` changes at `index`. `last_index` is that of the previous change of any name.
    pub(crate) fn record_change(&mut self, name: &str, index: LogIndex, last_index: LogIndex) {
        let indexes = Arc::make_mut(&mut self.0);
        indexes.resize(BUCKET_COUNT, last_index);
        indexes[compute_bucket(name)] = index;
    }
}
