//! Maps the rows of a segment to the *slots* of a vector section that does not have one vector for each row.
//!
//! The section of the documents' own vectors has one of three layouts:
//!
//! | Layout | Slots |
//! |---|---|
//! | Dense | One for each row, with or without a vector |
//! | Empty | None, because no row has a vector |
//! | Sparse, from version 5 | One for each row that has a vector |

use std::ops::Range;

use raftsearch_blockfile::{BlockFile, Corruption, Section};
use raftsearch_model::{FormatVersion, VectorSlice};

use super::Segment;

/// A section is sparse if more than its rows divided by this lack a vector. Searching it costs a step for each slot.
const ABSENT_ROW_DIVISOR: u64 = 4;

/// Returns whether a segment of `version` has the dense layout, if `vector_count` of its `row_count` rows have a vector.
pub(crate) fn has_dense_layout(
    version: FormatVersion,
    row_count: u64,
    vector_count: u64,
    has_chunk_vectors: bool,
) -> bool {
    match version >= FormatVersion::V5 {
        true => row_count.saturating_sub(vector_count) * ABSENT_ROW_DIVISOR <= row_count,
        false => vector_count > 0 || !has_chunk_vectors,
    }
}

/// Slots have the order of their rows.
pub(crate) struct SlotTable {
    /// The first slot of each row, and the number of slots.
    starts: Section,
    /// The row of each slot.
    pub rows: Section,
    slot_count: u32,
}

impl SlotTable {
    pub fn open(blocks: &BlockFile, [starts, rows]: [&str; 2], slot_count: u32) -> Result<Self, Corruption> {
        Ok(Self { starts: blocks.get_section(starts)?, rows: blocks.get_section(rows)?, slot_count })
    }

    #[inline]
    pub fn find_slots(&self, rows: Range<u32>) -> Result<Range<u32>, Corruption> {
        let slots: Range<u32> =
            self.starts.read_element(rows.start as usize)?..self.starts.read_element(rows.end as usize)?;
        if slots.start > slots.end || slots.end > self.slot_count {
            return Err(self.starts.create_error(format_args!("rows {rows:?} have the invalid slots {slots:?}")));
        }
        Ok(slots)
    }

    /// Returns the row of `slot`, which must be among `rows`.
    pub fn read_row(&self, slot: u32, rows: &Range<u32>) -> Result<u32, Corruption> {
        let row = self.rows.read_element(slot as usize)?;
        match rows.contains(&row) {
            true => Ok(row),
            false => Err(self.rows.create_error(format_args!("slot {slot} has row {row}, expected one of {rows:?}"))),
        }
    }
}

impl Segment {
    /// Returns whether the layout of `vectors` is empty.
    #[inline]
    pub fn lacks_own_vectors(&self) -> bool {
        self.vectors.get_row_count() == 0
    }

    /// Returns `None` unless the layout of `vectors` is sparse.
    #[inline]
    pub fn get_sparse_slots(&self) -> Option<&SlotTable> {
        if self.vectors.get_row_count() == self.row_count { None } else { self.sparse_slots.as_deref() }
    }

    /// Returns the slots that `rows` have in `vectors`.
    #[inline]
    pub fn find_vector_slots(&self, rows: Range<u32>) -> Result<Range<u32>, Corruption> {
        match self.get_sparse_slots() {
            Some(table) => table.find_slots(rows),
            None => Ok(if self.lacks_own_vectors() { 0..0 } else { rows }),
        }
    }

    /// Returns the document's own vector.
    pub fn read_vector(&self, row: u32) -> Result<Option<VectorSlice<'_>>, Corruption> {
        self.find_vector_slots(row..row + 1)?.next().map_or(Ok(None), |slot| self.vectors.get_vector(slot))
    }

    /// Like [`raftsearch_vector::SegmentVectors::read_stored_vector`], for the existing `row`.
    #[inline]
    pub fn read_stored_vector(&self, row: u32) -> Result<&[u8], Corruption> {
        match self.find_vector_slots(row..row + 1)?.next() {
            Some(slot) => self.vectors.read_stored_vector(slot),
            None => Ok(self.vectors.get_space().get_absent_vector()),
        }
    }
}
