//! The live postings of a segment's long lists, as of the deletions that an earlier search has seen.
//!
//! A search corrects such a count by the deletions between that search's view and its own, in either direction. So the
//! result is exact, and a write has nothing to update. See journal/design/large-tenants.md.

use std::sync::OnceLock;

use parking_lot::Mutex;
use raftsearch_blockfile::prefetch;

use crate::changes::Changes;
use crate::hashing::get_home_slot;

/// The table takes less than one byte per row.
const ROWS_PER_SLOT: u32 = 40;
/// Looking up one deleted row in a list costs as much as testing this many postings against a mask.
const POSTINGS_PER_DELETION: usize = 128;

/// The first row of a partition, and the hash of a term.
pub(crate) type ListKey = (u32, u64);

#[derive(Clone, Copy, Default)]
struct Entry {
    term_hash: u64,
    first_row: u32,
    /// The length of the segment's log of deletions, or 0 in an unused entry.
    deletion_count: u32,
    live_count: u32,
}

/// A direct-mapped cache, which is allocated at its first use.
pub(crate) struct LiveCounts {
    slot_count: u32,
    slots: OnceLock<Box<[Mutex<Entry>]>>,
}

impl LiveCounts {
    pub fn new(row_count: u32) -> Self {
        Self { slot_count: row_count / ROWS_PER_SLOT + 1, slots: OnceLock::new() }
    }

    #[inline]
    fn get_slot(&self, (first_row, term_hash): ListKey) -> &Mutex<Entry> {
        let slots = self.slots.get_or_init(|| (0..self.slot_count).map(|_| Mutex::default()).collect());
        &slots[(get_home_slot(term_hash, slots.len()) + first_row as usize) % slots.len()]
    }

    #[inline]
    pub fn prefetch_count(&self, key: ListKey) {
        prefetch(self.get_slot(key));
    }
}

impl Changes {
    /// Returns how many of the `posting_count` rows of the list `key` the first `deletion_count` deletions leave live.
    /// `has_row` tells whether the list has a row of the segment, and `count_rows` computes the result without the cache.
    #[inline(always)]
    pub fn count_live_postings(
        &self,
        key @ (first_row, term_hash): ListKey,
        posting_count: usize,
        deletion_count: u32,
        has_row: impl Fn(u32) -> bool,
        count_rows: impl FnOnce() -> u32,
    ) -> u32 {
        let slot = self.live_counts.get_slot(key);
        let entry = *slot.lock();
        let deletions = entry.deletion_count.min(deletion_count)..entry.deletion_count.max(deletion_count);
        let is_usable = entry.deletion_count > 0
            && (entry.first_row, entry.term_hash) == key
            && deletions.len() * POSTINGS_PER_DELETION <= posting_count;
        let live_count = if !is_usable {
            count_rows()
        } else if deletions.is_empty() {
            return entry.live_count;
        } else {
            let deleted_count = self.iterate_deletions(deletions).filter(|&row| has_row(row)).count() as u32;
            if deletion_count < entry.deletion_count {
                return entry.live_count + deleted_count;
            }
            entry.live_count.saturating_sub(deleted_count)
        };
        *slot.lock() = Entry { term_hash, first_row, deletion_count, live_count };
        live_count
    }
}
