//! Estimates the peak memory of a build.

use raftsearch_blockfile::Corruption;
use raftsearch_model::Metadata;

use super::Builder;
use crate::memtable::Memtable;
use crate::segment::format::section;
use crate::source::{Snapshot, Source};

/// The arrays that merge the vocabularies and one tenant's dictionaries, with their spare capacity.
const TERM_BYTES: u64 = 160;
/// A row's header, origin, key slot and partition.
const ROW_BYTES: u64 = 128;
/// A value's entries in the columns' writer.
const VALUE_BYTES: u64 = 48;
/// A token's entry in the inverter, with its spare capacity or its copy in the sorter, and its normalized text.
const TOKEN_BYTES: u64 = 56;
/// The same for a word and its parts, which the length of a row does not count.
const COMPOUND_BYTES: u64 = 720;
const BUFFER_BYTES: u64 = 256 << 10;
/// A memtable of nothing but metadata takes about this multiple of its heap bytes during its build.
const SPLIT_HEAP_FACTOR: u64 = 8;
const SAMPLE_ROW_COUNT: u32 = 16;

/// The memory that one input adds to a build.
#[derive(Clone, Copy, Default)]
pub(crate) struct MemoryEstimate {
    pub total_bytes: u64,
    /// The part for the values of metadata. It rests on a sample, so the build checks it.
    pub column_bytes: u64,
    /// The part for the postings of segments.
    pub posting_bytes: u64,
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
        let index_bytes = match &input.source {
            Source::Memtable(memtable) => {
                let rows = (0..input.counts.rows).map(|row| memtable.rows.get_row(row));
                column_bytes += rows.map(|row| estimate_column_bytes(&row.metadata)).sum::<u64>();
                // The inverter holds all tokens of a row at once, however few terms they have.
                let max_row_length = (0..input.counts.rows).map(|row| memtable.rows.get_length(row)).max();
                let token_bytes = u64::from(max_row_length.unwrap_or(0))
                    * if self.analyzer.splits_compounds() { COMPOUND_BYTES } else { TOKEN_BYTES };
                // Every posting may have its own term, and every value its own column.
                u64::from(memtable.rows.postings.get_posting_count()) * TERM_BYTES + token_bytes + 4 * column_bytes
            }
            Source::Segment(segment) => {
                let stride = input.counts.rows.div_ceil(SAMPLE_ROW_COUNT).max(1);
                for row in (0..input.counts.rows).step_by(stride as usize) {
                    column_bytes +=
                        estimate_column_bytes(&*input.read_metadata(row)?) * u64::from(stride) * sample_factor;
                }
                let count_bytes = |name| segment.rows.blocks.get_section(name).map(|section| section.len() as u64);
                posting_bytes = count_bytes(section::POSTINGS)?;
                segment.rows.vocabulary.get_term_count() as u64 * TERM_BYTES
                    + count_bytes(section::TERMS)?
                    + posting_bytes
                    + 8 * count_bytes(section::COLUMNS)?
            }
        };
        let row_bytes = ROW_BYTES + 2 * self.space.get_dimensions() as u64;
        Ok(MemoryEstimate {
            total_bytes: BUFFER_BYTES
                + (row_count + u64::from(input.chunk_slot_count)) * row_bytes
                + index_bytes
                + column_bytes,
            column_bytes,
            posting_bytes,
        })
    }
}
