//! The keys of a shard's latest changes, by which a [`crate::CombinedIndex`] follows it.

use std::collections::VecDeque;

use compact_str::CompactString;
use parking_lot::Mutex;
use raftsearch_model::DocumentKey;
use raftsearch_runtime::{MemoryBudget, MemoryUse, Reservation};

/// The changes that all shards of a collection retain together, and the least that each retains.
const COLLECTION_CHANGE_COUNT: usize = 256 << 10;
const MIN_CHANGE_COUNT: usize = 256;
/// A history grows by this many bytes at a time. The first step is part of every replica's estimate.
const GROWTH_BYTES: u64 = 16 << 10;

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

impl KeyChange {
    /// Includes the spare capacity of the queue.
    fn count_bytes(&self) -> u64 {
        let keys = [&self.tenant, &self.id].into_iter().filter(|key| key.is_heap_allocated());
        (size_of::<Self>() * 3 / 2 + keys.map(CompactString::len).sum::<usize>()) as u64
    }
}

/// A log of changes that is bounded by their count and by the node's memory.
pub(crate) struct History {
    capacity: usize,
    queue: Mutex<Queue>,
}

struct Queue {
    /// The revision before the first retained change.
    first_revision: Revision,
    changes: VecDeque<KeyChange>,
    byte_count: u64,
    memory: Reservation,
}

impl Queue {
    /// Returns whether the changes fit the reservation, after extending it if the budget allows.
    fn reserve_memory(&mut self) -> bool {
        let required_bytes = self.byte_count / GROWTH_BYTES * GROWTH_BYTES;
        required_bytes <= self.memory.get_byte_count() || self.memory.try_resize(required_bytes).is_ok()
    }
}

impl History {
    /// Creates the history of one of `shard_count` shards, which is at `revision`.
    pub fn new(revision: Revision, shard_count: u32, budget: &MemoryBudget) -> Self {
        let capacity = (COLLECTION_CHANGE_COUNT / shard_count.max(1) as usize).max(MIN_CHANGE_COUNT);
        let memory = budget.charge(MemoryUse::Replicas, 0);
        let queue = Queue { first_revision: revision, changes: VecDeque::new(), byte_count: 0, memory };
        Self { capacity, queue: Mutex::new(queue) }
    }

    /// Appends a change of `key`. Returns the revision after it.
    pub fn append_change(&self, key: &DocumentKey, is_patch: bool) -> Revision {
        let change = KeyChange { tenant: key.tenant.as_str().into(), id: key.id.as_str().into(), is_patch };
        let queue = &mut *self.queue.lock();
        queue.byte_count += change.count_bytes();
        while (queue.changes.len() == self.capacity || !queue.reserve_memory())
            && let Some(oldest) = queue.changes.pop_front()
        {
            queue.byte_count -= oldest.count_bytes();
            queue.first_revision = queue.first_revision.wrapping_add(1);
        }
        queue.changes.push_back(change);
        queue.first_revision.wrapping_add(queue.changes.len() as u64)
    }

    /// Returns the changes from revision `start` to revision `end`, if all of them are retained.
    pub fn read_changes(&self, start: Revision, end: Revision) -> Option<Vec<KeyChange>> {
        let Queue { first_revision, changes, .. } = &*self.queue.lock();
        let [start, end] = [start, end].map(|revision| revision.wrapping_sub(*first_revision) as usize);
        (start <= end && end <= changes.len()).then(|| changes.range(start..end).cloned().collect())
    }

    /// Returns whether all changes since `revision` are retained.
    pub fn has_revision(&self, revision: Revision) -> bool {
        self.read_changes(revision, revision).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_keys_shorten_the_history_to_the_share_of_memory() {
        let budget = MemoryBudget::new(8 << 20);
        let _replica_memory = budget.charge(MemoryUse::Replicas, 1);
        let history = History::new(0, 1, &budget);
        let key = DocumentKey::new("tenant", "x".repeat(1000));
        let revision = (0..10_000).fold(0, |_, _| history.append_change(&key, false));
        assert_eq!(revision, 10_000);
        assert!(history.has_revision(9100) && !history.has_revision(8900));
        assert!(budget.get_used_bytes(MemoryUse::Replicas) <= budget.get_share_bytes(MemoryUse::Replicas));
    }
}
