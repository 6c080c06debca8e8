//! The keys of a shard's latest changes, by which a [`crate::CombinedIndex`] follows it.

use std::collections::VecDeque;

use compact_str::CompactString;
use parking_lot::Mutex;
use raftsearch_model::DocumentKey;

/// The changes that all shards of a collection retain together, and the least that each retains.
const COLLECTION_CHANGE_COUNT: usize = 256 << 10;
const MIN_CHANGE_COUNT: usize = 256;

/// Identifies the documents of one open index. It starts at a random value and grows by 1, wrapping, with each change.
pub(crate) type Revision = u64;

/// A put, a patch or a deletion.
#[derive(Clone)]
pub(crate) struct KeyChange {
    pub tenant: CompactString,
    pub id: CompactString,
    /// Whether only the metadata changed.
    pub is_patch: bool,
}

/// A bounded log of changes.
pub(crate) struct History {
    capacity: usize,
    /// The revision before the first retained change, and the changes.
    changes: Mutex<(Revision, VecDeque<KeyChange>)>,
}

impl History {
    /// Creates the history of one of `shard_count` shards, which is at `revision`.
    pub fn new(revision: Revision, shard_count: u32) -> Self {
        let capacity = (COLLECTION_CHANGE_COUNT / shard_count.max(1) as usize).max(MIN_CHANGE_COUNT);
        Self { capacity, changes: Mutex::new((revision, VecDeque::new())) }
    }

    /// Appends a change of `key`. Returns the revision after it.
    pub fn append_change(&self, key: &DocumentKey, is_patch: bool) -> Revision {
        let (first_revision, changes) = &mut *self.changes.lock();
        if changes.len() == self.capacity {
            changes.pop_front();
            *first_revision = first_revision.wrapping_add(1);
        }
        changes.push_back(KeyChange { tenant: key.tenant.as_str().into(), id: key.id.as_str().into(), is_patch });
        first_revision.wrapping_add(changes.len() as u64)
    }

    /// Returns the changes from revision `start` to revision `end`, if all of them are retained.
    pub fn read_changes(&self, start: Revision, end: Revision) -> Option<Vec<KeyChange>> {
        let (first_revision, changes) = &*self.changes.lock();
        let [start, end] = [start, end].map(|revision| revision.wrapping_sub(*first_revision) as usize);
        (start <= end && end <= changes.len()).then(|| changes.range(start..end).cloned().collect())
    }

    /// Returns whether all changes since `revision` are retained.
    pub fn has_revision(&self, revision: Revision) -> bool {
        self.read_changes(revision, revision).is_some()
    }
}
