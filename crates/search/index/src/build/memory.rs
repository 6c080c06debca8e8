//! Estimates the peak memory of a build. It writes the rows, the vectors and the postings one after another, and frees
//! the memory of each of these *phases* before the next.

use std::ops::Add;

use raftsearch_blockfile::Corruption;
use raftsearch_model::{FormatVersion, Metadata};

use super::Builder;
use crate::memtable::Memtable;
use crate::segment::format::section;
use crate::source::{Snapshot, Source};

/// The arrays that merge the vocabularies and one tenant's dictionaries, with their spare capacity.
const TERM_BYTES: u64 = 160;
/// A row's header, origin, key slot and partition.
const ROW_BYTES: u64 = 128;
/// A vector's slot, norm and cluster, besides its quantized forms.
const SLOT_BYTES: u64 = 128;
/// A value's entries in the columns' writer.
const VALUE_BYTES: u64 = 48;
/// A token's entry in the inverter, with its spare capacity or its copy in the sorter, and its normalized text.
const TOKEN_BYTES: u64 = 56;
/// The same for a word and its parts, which the length of a row does not count.
const COMPOUND_BYTES: u64 = 720;
/// Above this, the lists of format version 6 replace all codes.
const MAX_CODED_DIMENSIONS: u64 = 128;
const BUFFER_BYTES: u64 = 256 << 10;
/// A memtable of nothing but metadata takes about this multiple of its heap bytes during its build.
const SPLIT_HEAP_FACTOR: u64 = 8;
const SAMPLE_ROW_COUNT: u32 = 16;

/// The memory that some inputs add to a build.
#[derive(Clone, Copy, Default)]
pub(crate) struct MemoryEstimate {
    /// What all phases hold.
    shared_bytes: u64,
    /// What each phase adds. That of the rows also has `column_bytes`.
    row_bytes: u64,
    vector_bytes: u64,
    term_bytes: u64,
    /// The part for the values of metadata. It rests on a sample, so the build checks it.
    pub column_bytes: u64,
    /// The part for the postings of segments.
    pub posting_bytes: u64,
}

impl MemoryEstimate {
    /// Returns the estimate of a step that limits itself to `byte_count`.
    pub fn from_bytes(byte_count: u64) -> Self {
        Self { shared_bytes: byte_count, ..Self::default() }
    }

    /// Returns the memory of the largest phase.
    pub fn get_total_bytes(self) -> u64 {
        self.shared_bytes + (self.row_bytes + self.column_bytes).max(self.vector_bytes).max(self.term_bytes)
    }

    pub fn remove_columns(self) -> Self {
        Self { column_bytes: 0, ..self }
    }
}

impl Add for MemoryEstimate {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            shared_bytes: self.shared_bytes + other.shared_bytes,
            row_bytes: self.row_bytes + other.row_bytes,
            vector_bytes: self.vector_bytes + other.vector_bytes,
            term_bytes: self.term_bytes + other.term_bytes,
            column_bytes: self.column_bytes + other.column_bytes,
            posting_bytes: self.posting_bytes + other.posting_bytes,
        }
    }
}

/// Returns about how many bytes the columns' writer holds for `metadata`.
pub(crate) fn estimate_column_bytes(metadata: &Metadata) -> u64 {
    let json = metadata.as_json();
    2 * json.len() as u64 + VALUE_BYTES * (1 + json.bytes().filter(|&byte| byte == b',').count() as u64)
}

/// Returns about the memory of `memtable` and of its build, in constant time.
pub(super) fn estimate_split_bytes(memtable: &Memtable) -> u64 {
    u64::from(memtable.postings.get_posting_count()) * TERM_BYTES + SPLIT_HEAP_FACTOR * memtable.get_heap_bytes()
}

impl Builder {
    /// Returns the memory that `input` adds to a build. A segment's sampled metadata counts `sample_factor` times.
    pub fn estimate_memory(&self, input: &Snapshot, sample_factor: u64) -> Result<MemoryEstimate, Corruption> {
        let row_count = u64::from(input.counts.rows);
        let patches = input.get_changes().iterate_patches(0..input.counts.patches);
        let mut column_bytes = patches.map(|patch| estimate_column_bytes(&patch.metadata)).sum();
        let mut posting_bytes = 0;
        let (row_bytes, term_bytes) = match &input.source {
            Source::Memtable(memtable) => {
                let rows = (0..input.counts.rows).map(|row| memtable.rows.get_row(row));
                column_bytes += rows.map(|row| estimate_column_bytes(&row.metadata)).sum::<u64>();
                // The inverter holds all tokens of a row at once, however few terms they have.
                let max_row_length = (0..input.counts.rows).map(|row| memtable.rows.get_length(row)).max();
                let token_bytes = u64::from(max_row_length.unwrap_or(0))
                    * if self.analyzer.splits_compounds() { COMPOUND_BYTES } else { TOKEN_BYTES };
                // Every posting may have its own term, and every value its own column.
                (4 * column_bytes, u64::from(memtable.rows.postings.get_posting_count()) * TERM_BYTES + token_bytes)
            }
            Source::Segment(segment) => {
                let stride = input.counts.rows.div_ceil(SAMPLE_ROW_COUNT).max(1);
                for row in (0..input.counts.rows).step_by(stride as usize) {
                    column_bytes +=
                        estimate_column_bytes(&*input.read_metadata(row)?) * u64::from(stride) * sample_factor;
                }
                let count_bytes = |name| segment.rows.blocks.get_section(name).map(|section| section.len() as u64);
                posting_bytes = count_bytes(section::POSTINGS)?;
                let term_bytes = segment.rows.vocabulary.get_term_count() as u64 * TERM_BYTES;
                (8 * count_bytes(section::COLUMNS)?, term_bytes + count_bytes(section::TERMS)? + posting_bytes)
            }
        };
        let lacks_own_vectors = input.as_segment().is_some_and(|segment| segment.lacks_own_vectors());
        let own_vector_count =
            if lacks_own_vectors && self.format_version >= FormatVersion::V5 { 0 } else { row_count };
        // A vector's byte row, and its lists with their copy and spare capacity. Earlier versions may also have its codes.
        let dimensions = self.space.get_dimensions() as u64;
        let has_codes = self.format_version < FormatVersion::V6 || dimensions <= MAX_CODED_DIMENSIONS;
        let quantized_bytes = if has_codes { 2 * dimensions } else { 3 * dimensions / 2 };
        Ok(MemoryEstimate {
            shared_bytes: BUFFER_BYTES + row_count * ROW_BYTES,
            row_bytes,
            vector_bytes: (own_vector_count + u64::from(input.chunk_slot_count)) * (SLOT_BYTES + quantized_bytes),
            term_bytes,
            column_bytes,
            posting_bytes,
        })
    }
}
