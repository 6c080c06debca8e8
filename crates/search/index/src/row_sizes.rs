//! Counts what the rows of a memtable or a segment take on the disk, and how much of that is garbage.

use std::ops::{Add, Sub};

use raftsearch_blockfile::Corruption;

use crate::memtable::MemtableRow;
use crate::segment::Segment;
use crate::segment::format::section;
use crate::source::{Snapshot, Source};

/// What a row takes in a segment besides its content.
const ROW_OVERHEAD_BYTES: u64 = 100;
/// Metadata is stored in a record, and again in the columns.
const METADATA_FACTOR: u64 = 2;
/// The columns, terms and postings of some rows take at most this multiple of their records, unless their segment's
/// average is higher.
const MAX_INDEX_FACTOR: u64 = 4;
/// The bytes of a record beyond this many for each token are assumed to be metadata.
const TEXT_BYTES_PER_TOKEN: u64 = 8;

/// The sums over some rows of one source.
#[derive(Clone, Copy, Default)]
pub(crate) struct RowSizes {
    /// For a segment, the length of the records. For a memtable, the sum of [`MemtableRow::estimate_content_bytes`].
    pub content_bytes: u64,
    /// The slots of the documents' own vectors. In a segment of the dense layout, every row has one.
    pub vector_count: u32,
    pub chunk_vector_count: u32,
}

impl Add for RowSizes {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            content_bytes: self.content_bytes.saturating_add(other.content_bytes),
            vector_count: self.vector_count.saturating_add(other.vector_count),
            chunk_vector_count: self.chunk_vector_count.saturating_add(other.chunk_vector_count),
        }
    }
}

impl Sub for RowSizes {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            content_bytes: self.content_bytes.saturating_sub(other.content_bytes),
            vector_count: self.vector_count.saturating_sub(other.vector_count),
            chunk_vector_count: self.chunk_vector_count.saturating_sub(other.chunk_vector_count),
        }
    }
}

impl MemtableRow {
    /// Returns about how many bytes the row will take in a segment, without its vectors.
    pub fn estimate_content_bytes(&self) -> u64 {
        ROW_OVERHEAD_BYTES
            + self.count_text_bytes()
            + self.metadata.as_json().len() as u64
            + self.estimate_index_bytes()
    }

    /// Returns the part of that for the terms, postings and columns of a typical document.
    pub fn estimate_index_bytes(&self) -> u64 {
        self.count_text_bytes() * 3 / 4 + (METADATA_FACTOR - 1) * self.metadata.as_json().len() as u64
    }

    fn count_text_bytes(&self) -> u64 {
        (self.id.len() + self.text.len() + self.layout.count_heap_bytes()) as u64
    }
}

/// The lengths of a segment's sections, except for its vectors.
pub(crate) struct SectionSizes {
    record_bytes: u64,
    /// The sections that grow with the content of the records.
    index_bytes: u64,
    /// Those that grow with the number of rows.
    table_bytes: u64,
}

impl SectionSizes {
    pub fn new(blocks: &raftsearch_blockfile::BlockFile) -> Self {
        use section::*;
        let sum_bytes = |names: &[&str]| {
            names.iter().filter_map(|name| blocks.get_section(name).ok()).map(|section| section.len() as u64).sum()
        };
        Self {
            record_bytes: sum_bytes(&[RECORDS]),
            index_bytes: sum_bytes(&[COLUMNS, POSTINGS, TERMS, TERM_OFFSETS, TERM_HASHES]),
            table_bytes: sum_bytes(&[ROWS, KEYS, MIXED_KEYS, PARTITIONS, TENANTS, TENANT_NAMES, SYMBOLS, CHUNK_FIELDS])
                + sum_bytes(&VECTOR_SLOTS)
                + sum_bytes(&CHUNK_SLOTS),
        }
    }
}

/// Returns the share `part / whole` of `byte_count`.
fn scale_bytes(byte_count: u64, part: impl Into<u64>, whole: impl Into<u64>) -> u64 {
    (u128::from(byte_count) * u128::from(part.into()) / u128::from(whole.into().max(1))) as u64
}

impl Segment {
    /// Returns about how many bytes `row_count` of the rows take, whose sums are `sizes`.
    fn estimate_row_bytes(&self, row_count: u32, sizes: RowSizes) -> u64 {
        let SectionSizes { record_bytes, index_bytes, table_bytes } = self.section_sizes;
        // The file does not tell which rows the columns and postings belong to.
        let by_rows = scale_bytes(index_bytes, row_count, self.get_row_count());
        let by_records = scale_bytes(index_bytes, sizes.content_bytes, record_bytes);
        let vector_bytes = |vectors: &raftsearch_vector::SegmentVectors, count: u32| {
            scale_bytes(vectors.get_byte_count(), count, vectors.get_row_count())
        };
        sizes.content_bytes
            + by_rows.min(MAX_INDEX_FACTOR * sizes.content_bytes).max(by_records)
            + scale_bytes(table_bytes, row_count, self.get_row_count())
            + vector_bytes(&self.vectors, sizes.vector_count)
            + self.chunk_vectors.as_ref().map_or(0, |chunks| vector_bytes(&chunks.vectors, sizes.chunk_vector_count))
    }
}

impl Snapshot {
    /// Returns the sizes of `row`. It reads no record.
    pub fn measure_row(&self, row: u32) -> Result<RowSizes, Corruption> {
        let (content_bytes, vector_count) = match &self.source {
            Source::Memtable(memtable) => {
                (memtable.rows.get_row(row).estimate_content_bytes(), self.read_vector(row)?.is_some().into())
            }
            Source::Segment(segment) => (
                segment.rows.read_record_range(row)?.1 as u64,
                segment.rows.find_vector_slots(row..row + 1)?.len() as u32,
            ),
        };
        Ok(RowSizes { content_bytes, vector_count, chunk_vector_count: self.count_row_slots(row)? })
    }

    /// Returns about the length of the present metadata of `row`. It reads no record.
    pub fn estimate_metadata_bytes(&self, row: u32) -> Result<u64, Corruption> {
        Ok(match &self.source {
            Source::Segment(segment) if self.get_patch(row).is_none() => {
                let text_bytes = TEXT_BYTES_PER_TOKEN * u64::from(self.read_length(row)?);
                (segment.rows.read_record_range(row)?.1 as u64).saturating_sub(text_bytes)
            }
            _ => self.read_metadata(row)?.as_json().len() as u64,
        })
    }

    fn get_total_sizes(&self) -> RowSizes {
        let (content_bytes, vector_count) = match &self.source {
            Source::Memtable(memtable) => memtable.rows.get_content_totals(),
            Source::Segment(segment) => (segment.rows.section_sizes.record_bytes, segment.rows.vectors.get_row_count()),
        };
        RowSizes { content_bytes, vector_count, chunk_vector_count: self.chunk_slot_count }
    }

    pub fn get_live_sizes(&self) -> RowSizes {
        self.get_total_sizes() - self.get_changes().get_deleted_sizes(self.counts.deletions)
    }

    fn estimate_row_bytes(&self, row_count: u32, sizes: RowSizes) -> u64 {
        match &self.source {
            Source::Memtable(memtable) => {
                let counts = [sizes.vector_count, sizes.chunk_vector_count];
                let vector_bytes =
                    counts.map(|count| memtable.rows.vectors.get_space().estimate_section_bytes(count.into()));
                let (excess_bytes, total_bytes) =
                    (memtable.rows.estimate_excess_index_bytes(), memtable.rows.get_content_totals().0);
                let index_bytes = scale_bytes(excess_bytes, sizes.content_bytes, total_bytes);
                sizes.content_bytes + index_bytes + vector_bytes[0] + vector_bytes[1]
            }
            Source::Segment(segment) => segment.rows.estimate_row_bytes(row_count, sizes),
        }
    }

    /// Returns about how many bytes the live rows take in a new segment, without absent vectors that they now lack.
    pub fn estimate_live_bytes(&self) -> u64 {
        let patch_bytes = METADATA_FACTOR * self.get_changes().get_patched_metadata_bytes().0;
        match self.counts.rows - self.counts.deletions {
            0 => 0,
            row_count => self.estimate_row_bytes(row_count, self.get_live_sizes()) + patch_bytes,
        }
    }

    /// Returns about how much of [`Self::get_byte_count`] remains without the rows of the first `deletion_count` deletions.
    pub fn estimate_remaining_bytes(&self, deletion_count: u32) -> u64 {
        if deletion_count == 0 {
            return self.get_byte_count();
        }
        let total_sizes = self.get_total_sizes();
        let sizes = total_sizes - self.get_changes().get_deleted_sizes(deletion_count);
        let remaining_bytes = self.estimate_row_bytes(self.counts.rows - deletion_count, sizes);
        scale_bytes(self.get_byte_count(), remaining_bytes, self.estimate_row_bytes(self.counts.rows, total_sizes))
    }

    /// Returns about how much of [`Self::get_byte_count`] belongs to deleted rows and to removed metadata.
    pub fn estimate_garbage_bytes(&self) -> u64 {
        let total_bytes = self.estimate_row_bytes(self.counts.rows, self.get_total_sizes());
        let live_bytes = self.estimate_row_bytes(self.counts.rows - self.counts.deletions, self.get_live_sizes());
        let (added_bytes, replaced_bytes) = self.get_changes().get_patched_metadata_bytes();
        let garbage_bytes = total_bytes.saturating_sub(live_bytes) + replaced_bytes.saturating_sub(added_bytes);
        scale_bytes(self.get_byte_count(), garbage_bytes.min(total_bytes), total_bytes)
    }
}
