//! Deletions and metadata patches of immutable rows.
//!
//! Both are append-only logs, and a view holds only their lengths, so publishing copies nothing. Bitmaps hold the latest
//! state; a reader copies the words that it needs and undoes the few log entries that are newer than its view.
//!
//! There is one writer. It stores a log entry, then the link to it, then the bit, so a reader that sees a bit also
//! finds its entry. A link is an index plus 1, and 0 ends a chain.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use bytemuck::zeroed_slice_box;
use raftsearch_blockfile::prefetch;
use raftsearch_columns::ParsedRow;
use raftsearch_model::{LogIndex, Metadata};

use crate::chunked_array::ChunkedArray;

/// Which of a row's two bits to read.
#[derive(Clone, Copy)]
pub(crate) enum RowFlag {
    Deleted = 0,
    Patched = 1,
}

#[derive(Default)]
struct Deletion {
    row: AtomicU32,
    /// The link to the partition's previous deletion.
    previous: AtomicU32,
    /// The tokens of the partition's deleted rows, up to and including this one.
    total_length: AtomicU64,
}

/// A row's version and whole metadata after a patch.
pub(crate) struct Patch {
    pub row: u32,
    /// The link to the row's previous patch.
    previous: u32,
    pub version: LogIndex,
    pub metadata: Metadata,
    pub parsed: ParsedRow,
}

/// The changes of one memtable or segment. A memtable counts as one partition.
#[repr(C)]
pub(crate) struct Changes {
    /// Indexed by `row / 64` and [`RowFlag`].
    flags: Box<[[AtomicU64; 2]]>,
    /// For each partition, the link to its latest deletion.
    latest_deletions: Box<[AtomicU32]>,
    /// For each row, the link to its latest patch.
    latest_patches: Box<[AtomicU32]>,
    deletions: ChunkedArray<Deletion, 7>,
    patches: ChunkedArray<OnceLock<Patch>, 5>,
}

impl Changes {
    pub fn new(row_capacity: u32, partition_count: u32) -> Self {
        Self {
            // One spare word lets `copy_flags` read pairs of words.
            flags: zeroed_slice_box(row_capacity.div_ceil(64) as usize + 1),
            latest_deletions: zeroed_slice_box(partition_count as usize),
            latest_patches: zeroed_slice_box(row_capacity as usize),
            deletions: ChunkedArray::default(),
            patches: ChunkedArray::default(),
        }
    }

    /// Logs the deletion of the live `row`, of `length` tokens, as entry `index`.
    pub fn append_deletion(&self, index: u32, row: u32, partition: u32, length: u32) {
        let latest = &self.latest_deletions[partition as usize];
        let previous = latest.load(Relaxed);
        let deletion = self.deletions.get(index);
        deletion.row.store(row, Relaxed);
        deletion.previous.store(previous, Relaxed);
        deletion.total_length.store(self.get_total_length(previous) + u64::from(length), Relaxed);
        latest.store(index + 1, Release);
        self.set_flag(RowFlag::Deleted, row);
    }

    /// Logs the new `metadata` and `version` of `row` as entry `index`.
    pub fn append_patch(&self, index: u32, row: u32, metadata: Metadata, version: LogIndex) {
        let latest = &self.latest_patches[row as usize];
        let parsed = ParsedRow::new(&metadata);
        self.patches.set_value(index, Patch { row, previous: latest.load(Relaxed), version, metadata, parsed });
        latest.store(index + 1, Release);
        self.set_flag(RowFlag::Patched, row);
    }

    /// Returns the rows of the deletions at `indexes`.
    pub fn iterate_deletions(&self, indexes: Range<u32>) -> impl Iterator<Item = u32> {
        indexes.map(|index| self.deletions.get(index).row.load(Relaxed))
    }

    /// Returns the patches at `indexes`.
    pub fn iterate_patches(&self, indexes: Range<u32>) -> impl Iterator<Item = &Patch> {
        indexes.map(|index| self.patches.get_value(index))
    }

    /// Returns whether one of the first `deletion_count` deletions is that of `row`.
    pub fn is_deleted(&self, row: u32, partition: u32, deletion_count: u32) -> bool {
        let mut is_deleted = deletion_count > 0 && self.get_flag(RowFlag::Deleted, row);
        if is_deleted {
            self.undo_deletions(partition, deletion_count, |later_row| is_deleted &= later_row != row);
        }
        is_deleted
    }

    /// Returns the latest patch of `row` among the first `patch_count`.
    #[inline]
    pub fn get_patch(&self, row: u32, patch_count: u32) -> Option<&Patch> {
        if patch_count == 0 || !self.get_flag(RowFlag::Patched, row) {
            return None;
        }
        let mut link = self.latest_patches[row as usize].load(Acquire);
        while link > patch_count {
            link = self.patches.get_value(link - 1).previous;
        }
        link.checked_sub(1).map(|index| self.patches.get_value(index))
    }

    /// Calls `visit(mask_word, flags)` for each word of `mask`, whose bit 0 is `first_row`. The flags are the latest
    /// ones, which include those of changes after the caller's view.
    #[inline]
    pub fn visit_flags(&self, flag: RowFlag, first_row: u32, mask: &mut [u64], mut visit: impl FnMut(&mut u64, u64)) {
        let (flags, shift) = (&self.flags[first_row as usize / 64..], first_row % 64);
        let mut low = flags[0][flag as usize].load(Acquire);
        for (word, next) in mask.iter_mut().zip(&flags[1..]) {
            let high = next[flag as usize].load(Acquire);
            visit(word, ((u128::from(high) << 64 | u128::from(low)) >> shift) as u64);
            low = high;
        }
    }

    /// Calls `restore(row)` for each deletion in `partition` after the first `deletion_count` of the log. Returns the
    /// tokens of the partition's other deleted rows.
    #[inline]
    pub fn undo_deletions(&self, partition: u32, deletion_count: u32, mut restore: impl FnMut(u32)) -> u64 {
        let mut link = self.latest_deletions[partition as usize].load(Acquire);
        while link > deletion_count {
            let deletion = self.deletions.get(link - 1);
            restore(deletion.row.load(Relaxed));
            link = deletion.previous.load(Relaxed);
        }
        self.get_total_length(link)
    }

    /// Starts loading the flags of `row` and the deletion link of `partition`.
    #[inline]
    pub fn prefetch(&self, row: u32, partition: u32) {
        prefetch(self.flags.as_ptr().wrapping_add(row as usize / 64));
        prefetch(self.latest_deletions.as_ptr().wrapping_add(partition as usize));
    }

    #[inline]
    fn get_total_length(&self, link: u32) -> u64 {
        link.checked_sub(1).map_or(0, |index| self.deletions.get(index).total_length.load(Relaxed))
    }

    #[inline]
    fn get_flag(&self, flag: RowFlag, row: u32) -> bool {
        self.flags[row as usize / 64][flag as usize].load(Acquire) >> (row % 64) & 1 != 0
    }

    fn set_flag(&self, flag: RowFlag, row: u32) {
        let word = &self.flags[row as usize / 64][flag as usize];
        word.store(word.load(Relaxed) | 1 << (row % 64), Release);
    }
}
