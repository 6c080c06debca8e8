//! A hash table from 64-bit hashes to 32-bit values.
//!
//! The entries are in the order of their hashes, each in its home slot or directly after its predecessor. A lookup
//! therefore ends at the first hash that is not lower.

use bytemuck::{Pod, Zeroable};
use raftsearch_blockfile::prefetch;

use crate::hashing::get_home_slot;

/// The table has this many home slots for eight entries.
const SLOTS_PER_EIGHT_ENTRIES: usize = 10;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(super) struct Entry {
    pub hash: u64,
    pub value: u32,
}

/// Returns the number of home slots for `entry_count` entries.
pub(super) fn count_home_slots(entry_count: usize) -> usize {
    (entry_count * SLOTS_PER_EIGHT_ENTRIES).div_ceil(8)
}

/// Appends the table of `entries`, which are sorted by hash, to `words`.
pub(super) fn encode_dictionary(entries: &[Entry], words: &mut Vec<u32>) {
    let (home_count, mut slot_count) = (count_home_slots(entries.len()), 0);
    for entry in entries {
        // A free slot repeats the next entry.
        let end = slot_count.max(get_home_slot(entry.hash, home_count)) + 1;
        (slot_count..end).for_each(|_| words.extend(bytemuck::cast::<_, [u32; 3]>(*entry)));
        slot_count = end;
    }
}

#[derive(Clone, Copy)]
pub(super) struct Dictionary<'a> {
    pub slots: &'a [Entry],
    pub home_count: usize,
}

impl Dictionary<'_> {
    #[inline(always)]
    pub fn prefetch_entry(self, hash: u64) {
        let home = self.slots.as_ptr().wrapping_add(get_home_slot(hash, self.home_count));
        prefetch(home);
        prefetch(home.wrapping_byte_add(64));
    }

    #[inline(always)]
    pub fn find_value(self, hash: u64) -> Option<u32> {
        let slots = self.slots.get(get_home_slot(hash, self.home_count)..)?;
        let entry = slots.iter().find(|entry| { entry.hash } >= hash)?;
        ({ entry.hash } == hash).then_some(entry.value)
    }
}
