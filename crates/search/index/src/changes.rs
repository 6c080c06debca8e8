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

use bytemuck::{Zeroable, zeroed_slice_box};
use raftsearch_blockfile::{prefetch, prefetch_slice};
use raftsearch_columns::ParsedRow;
use raftsearch_model::{LogIndex, Metadata};

use crate::bitmap::iterate_word;
use crate::chunked_array::ChunkedArray;
use crate::length_sum::LengthSum;
use crate::live_counts::LiveCounts;
use crate::row_sizes::RowSizes;

/// The bitmaps of patched rows, one for each bit of a folded [`ParsedRow::get_signature`].
const SIGNATURE_BITS: usize = 32;

/// The most of them that a search reads. Three bits identify a value, and more would cost more than they save.
const MAX_FILTER_BITMAPS: usize = 3;

const MAX_PREFETCHED_WORDS: usize = 96;

/// It leaves 21 bits, for a count of up to all rows of a segment.
const TOKEN_BITS: u32 = 43;

/// The deleted rows of a partition.
#[derive(Clone, Copy, Default)]
pub(crate) struct DeletionTotals {
    pub row_count: u32,
    pub lengths: LengthSum,
}

/// The state of a partition after one of its deletions.
#[derive(Default, Zeroable)]
struct PartitionState {
    /// The link to that deletion.
    link: AtomicU32,
    row_count: AtomicU32,
    /// The tokens in the low [`TOKEN_BITS`], and above them the empty rows.
    lengths: AtomicU64,
}

impl PartitionState {
    /// If the link is that of the state before some deletion, so are the totals.
    #[inline]
    fn load(&self) -> (u32, DeletionTotals) {
        let bits = self.lengths.load(Acquire);
        let lengths = LengthSum { token_count: bits % (1 << TOKEN_BITS), empty_row_count: bits >> TOKEN_BITS };
        let totals = DeletionTotals { row_count: self.row_count.load(Acquire), lengths };
        (self.link.load(Acquire), totals)
    }

    fn store(&self, link: u32, totals: DeletionTotals) {
        self.link.store(link, Release);
        self.row_count.store(totals.row_count, Release);
        self.lengths.store(totals.lengths.token_count | totals.lengths.empty_row_count << TOKEN_BITS, Release);
    }
}

#[derive(Default)]
struct Deletion {
    row: AtomicU32,
    /// The state of the partition before this deletion.
    previous: PartitionState,
    /// The [`RowSizes`] of this and all earlier deletions.
    content_bytes: AtomicU64,
    vector_count: AtomicU32,
    chunk_vector_count: AtomicU32,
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
    deleted_rows: Box<[AtomicU64]>,
    partitions: Box<[PartitionState]>,
    /// The bitmap of all patched rows, then for each signature bit that of the rows which had it after any patch.
    patched_rows: Box<[AtomicU64]>,
    /// For each row, the link to its latest patch.
    latest_patches: Box<[AtomicU32]>,
    patch_count: AtomicU32,
    deletions: ChunkedArray<Deletion, 7>,
    patches: ChunkedArray<OnceLock<Patch>, 5>,
    patch_bytes: AtomicU64,
    /// See [`Self::get_patched_metadata_bytes`].
    metadata_bytes: [AtomicU64; 2],
    pub live_counts: LiveCounts,
}

impl Changes {
    pub fn new(row_capacity: u32, partition_count: u32) -> Self {
        // One spare word lets readers shift pairs of words.
        let word_count = row_capacity.div_ceil(64) as usize + 1;
        Self {
            deleted_rows: zeroed_slice_box(word_count),
            partitions: zeroed_slice_box(partition_count as usize),
            patched_rows: zeroed_slice_box(word_count * (1 + SIGNATURE_BITS)),
            latest_patches: zeroed_slice_box(row_capacity as usize),
            patch_count: AtomicU32::new(0),
            deletions: ChunkedArray::default(),
            patches: ChunkedArray::default(),
            patch_bytes: AtomicU64::new(0),
            metadata_bytes: Default::default(),
            live_counts: LiveCounts::new(row_capacity),
        }
    }

    /// Logs the deletion of the live `row`, of `length` tokens and of `sizes`, as entry `index`.
    pub fn append_deletion(&self, index: u32, row: u32, partition: u32, length: u32, sizes: RowSizes) {
        let state = &self.partitions[partition as usize];
        let (link, mut totals) = state.load();
        let deletion = self.deletions.get(index);
        deletion.row.store(row, Relaxed);
        deletion.previous.store(link, totals);
        let sizes = self.get_deleted_sizes(index) + sizes;
        deletion.content_bytes.store(sizes.content_bytes, Relaxed);
        deletion.vector_count.store(sizes.vector_count, Relaxed);
        deletion.chunk_vector_count.store(sizes.chunk_vector_count, Relaxed);
        totals.row_count += 1;
        totals.lengths += length.into();
        state.store(index + 1, totals);
        set_bit(&self.deleted_rows, row);
    }

    /// Returns the sums over the rows of the first `deletion_count` deletions.
    pub fn get_deleted_sizes(&self, deletion_count: u32) -> RowSizes {
        let Some(deletion) = deletion_count.checked_sub(1).map(|index| self.deletions.get(index)) else {
            return RowSizes::default();
        };
        RowSizes {
            content_bytes: deletion.content_bytes.load(Relaxed),
            vector_count: deletion.vector_count.load(Relaxed),
            chunk_vector_count: deletion.chunk_vector_count.load(Relaxed),
        }
    }

    /// Returns the bytes of the metadata of all patches, and about those of the metadata that they have replaced.
    pub fn get_patched_metadata_bytes(&self) -> (u64, u64) {
        self.metadata_bytes.each_ref().map(|byte_count| byte_count.load(Relaxed)).into()
    }

    /// Logs the new `metadata` and `version` of `row` as entry `index`. Its earlier metadata had `replaced_bytes`.
    pub fn append_patch(&self, index: u32, row: u32, metadata: Metadata, version: LogIndex, replaced_bytes: u64) {
        self.metadata_bytes[0].fetch_add(metadata.as_json().len() as u64, Relaxed);
        self.metadata_bytes[1].fetch_add(replaced_bytes, Relaxed);
        let latest = &self.latest_patches[row as usize];
        let parsed = ParsedRow::new(&metadata);
        let byte_count = size_of::<Patch>() + metadata.as_json().len() + parsed.get_heap_bytes();
        self.patch_bytes.store(self.get_patch_bytes() + byte_count as u64, Relaxed);
        self.iterate_signature_bitmaps(parsed.get_signature()).for_each(|bitmap| set_bit(bitmap, row));
        self.patches.set_value(index, Patch { row, previous: latest.load(Relaxed), version, metadata, parsed });
        latest.store(index + 1, Release);
        set_bit(&self.patched_rows, row);
        self.patch_count.store(index + 1, Release);
    }

    /// Returns the length of the log of patches, which may exceed that of any view.
    #[inline]
    pub fn get_patch_count(&self) -> u32 {
        self.patch_count.load(Acquire)
    }

    /// Returns the heap bytes of all patches.
    pub fn get_patch_bytes(&self) -> u64 {
        self.patch_bytes.load(Relaxed)
    }

    /// Returns the rows of the deletions at `indexes`.
    pub fn iterate_deletions(&self, indexes: Range<u32>) -> impl Iterator<Item = u32> {
        indexes.map(|index| self.deletions.get(index).row.load(Relaxed))
    }

    /// Calls `visit(row)` for the deletions in `partition` at `indexes`, from the last to the first.
    #[inline]
    pub fn visit_deletions(&self, partition: u32, indexes: Range<u32>, mut visit: impl FnMut(u32)) {
        let mut link = self.partitions[partition as usize].link.load(Acquire);
        while link > indexes.start {
            let deletion = self.deletions.get(link - 1);
            if link <= indexes.end {
                visit(deletion.row.load(Relaxed));
            }
            link = deletion.previous.link.load(Acquire);
        }
    }

    /// Returns the patches at `indexes`.
    pub fn iterate_patches(&self, indexes: Range<u32>) -> impl Iterator<Item = &Patch> {
        indexes.map(|index| self.patches.get_value(index))
    }

    /// Returns whether one of the first `deletion_count` deletions is that of `row`.
    pub fn is_deleted(&self, row: u32, partition: u32, deletion_count: u32) -> bool {
        let mut is_deleted = deletion_count > 0 && get_bit(&self.deleted_rows, row);
        if is_deleted {
            self.undo_deletions(partition, deletion_count, |later_row| is_deleted &= later_row != row);
        }
        is_deleted
    }

    /// Returns the latest patch of `row` among the first `patch_count`.
    #[inline]
    pub fn get_patch(&self, row: u32, patch_count: u32) -> Option<&Patch> {
        if patch_count == 0 || !get_bit(&self.patched_rows, row) {
            return None;
        }
        let mut link = self.latest_patches[row as usize].load(Acquire);
        while link > patch_count {
            link = self.patches.get_value(link - 1).previous;
        }
        link.checked_sub(1).map(|index| self.patches.get_value(index))
    }

    /// Starts loading what [`Changes::get_patch`] reads in `step` 0 or 1. Each step reads what the previous has loaded.
    #[inline]
    pub fn prefetch_patch(&self, row: u32, step: usize) {
        if !get_bit(&self.patched_rows, row) {
            return;
        }
        let link = &self.latest_patches[row as usize];
        if step == 0 {
            return prefetch(link);
        }
        prefetch_slice(std::slice::from_ref(self.patches.get(link.load(Acquire) - 1)));
    }

    /// Returns false if none of the changes that the caller's view reflects is a deletion in `partition`.
    #[inline]
    pub fn may_have_deletions(&self, partition: u32) -> bool {
        self.partitions[partition as usize].link.load(Relaxed) != 0
    }

    /// Writes to `mask`, whose bit 0 is `first_row`, the rows that the first `deletion_count` deletions leave live.
    /// `partition` is that of the rows; bits beyond it are arbitrary. Returns its totals.
    #[inline(always)]
    pub fn copy_live_rows(
        &self,
        first_row: u32,
        partition: u32,
        deletion_count: u32,
        mask: &mut [u64],
    ) -> DeletionTotals {
        visit_words(&self.deleted_rows, first_row, mask, |word, deleted| *word = !deleted);
        self.undo_deletions(partition, deletion_count, |row| {
            let index = row.wrapping_sub(first_row);
            mask.get_mut(index as usize / 64).into_iter().for_each(|word| *word |= 1 << (index % 64));
        })
    }

    /// Clears the rows of `mask`, whose bit 0 is `first_row`, that never had every bit of `signature` after a patch.
    /// Rows may remain because of patches after the caller's view.
    #[inline(always)]
    pub fn retain_patched_rows(&self, first_row: u32, signature: u64, mask: &mut [u64]) {
        let all_patched_rows = (signature == 0).then_some(&*self.patched_rows);
        for bitmap in self.iterate_signature_bitmaps(signature).take(MAX_FILTER_BITMAPS).chain(all_patched_rows) {
            let mut remaining = 0;
            visit_words(bitmap, first_row, mask, |word, rows| {
                *word &= rows;
                remaining |= *word;
            });
            if remaining == 0 {
                return;
            }
        }
    }

    /// Starts loading the first deletion bits of `rows` and the state of `partition`.
    #[inline]
    pub fn prefetch_deletions(&self, rows: &Range<u32>, partition: u32) {
        prefetch_bits(&self.deleted_rows, rows);
        prefetch(self.partitions.as_ptr().wrapping_add(partition as usize));
    }

    /// Starts loading the patch bit of `row`.
    #[inline]
    pub fn prefetch_patches(&self, row: u32) {
        prefetch(self.patched_rows.as_ptr().wrapping_add(row as usize / 64));
    }

    /// Starts loading what [`Changes::retain_patched_rows`] reads first. It reads what
    /// [`Changes::prefetch_patches`] loads.
    #[inline]
    pub fn prefetch_signatures(&self, rows: &Range<u32>, signature: u64) {
        let word_index = rows.start as usize / 64;
        if rows.len() > 32 || self.patched_rows[word_index].load(Relaxed) >> (rows.start % 64) << (63 - rows.len()) != 0
        {
            let bitmaps = self.iterate_signature_bitmaps(signature).take(MAX_FILTER_BITMAPS);
            bitmaps.for_each(|bitmap| prefetch_bits(bitmap, rows));
        }
    }

    /// Calls `restore(row)` for each deletion in `partition` after the first `deletion_count` of the log. Returns the
    /// totals of the partition's other deletions.
    #[inline]
    fn undo_deletions(&self, partition: u32, deletion_count: u32, mut restore: impl FnMut(u32)) -> DeletionTotals {
        let (mut link, mut totals) = self.partitions[partition as usize].load();
        while link > deletion_count {
            let deletion = self.deletions.get(link - 1);
            restore(deletion.row.load(Relaxed));
            (link, totals) = deletion.previous.load();
        }
        totals
    }

    #[inline]
    fn iterate_signature_bitmaps(&self, signature: u64) -> impl Iterator<Item = &[AtomicU64]> {
        let folded_signature = (signature | signature >> SIGNATURE_BITS) % (1 << SIGNATURE_BITS);
        iterate_word(folded_signature).map(|bit| &self.patched_rows[(1 + bit as usize) * self.deleted_rows.len()..])
    }
}

/// Calls `visit(word, bits)` for each word of `mask` with the corresponding bits of `bitmap`, from `first_row` on.
#[inline(always)]
fn visit_words(bitmap: &[AtomicU64], first_row: u32, mask: &mut [u64], mut visit: impl FnMut(&mut u64, u64)) {
    let (words, shift) = (&bitmap[first_row as usize / 64..], first_row % 64);
    let mut low = words[0].load(Acquire);
    for (word, next) in mask.iter_mut().zip(&words[1..]) {
        let high = next.load(Acquire);
        visit(word, low >> shift | high << 1 << (63 - shift));
        low = high;
    }
}

/// Starts loading the first bits of `rows`. The CPU's own prefetcher takes over from there.
#[inline]
fn prefetch_bits(bitmap: &[AtomicU64], rows: &Range<u32>) {
    let words = bitmap.get(rows.start as usize / 64..=rows.end as usize / 64).unwrap_or_default();
    prefetch_slice(&words[..words.len().min(MAX_PREFETCHED_WORDS)]);
}

#[inline]
fn get_bit(bitmap: &[AtomicU64], row: u32) -> bool {
    bitmap[row as usize / 64].load(Acquire) >> (row % 64) & 1 != 0
}

fn set_bit(bitmap: &[AtomicU64], row: u32) {
    let word = &bitmap[row as usize / 64];
    word.store(word.load(Relaxed) | 1 << (row % 64), Release);
}
