//! The part of a search that lies in one partition that has lists.

use std::ops::Range;

use super::byte_stage::ByteStage;
use super::query::ListForm;
use super::row_mask::RowMask;
use super::source::{Source, SourceCorruption};
use crate::lists::Lists;
use crate::segment::PartitionKind;

/// The searched rows of one tenant in one segment.
pub(super) struct MatchingRows<'a> {
    pub source: Source<'a>,
    /// The first row of the partition.
    pub first_row: u32,
    pub rows: Range<u32>,
    /// The kind of the byte rows and codes.
    pub kind: PartitionKind,
    pub mask: RowMask<'a>,
    /// The norm of each row from `first_row`. Empty if every norm is 1.
    pub norms: &'a [f32],
    /// The form of the query for the tenant's center.
    pub form_index: u32,
}

impl<'a> MatchingRows<'a> {
    /// Returns whether the row at `offset` from `first_row` matches. `offset` may come from damaged lists.
    #[inline(always)]
    pub fn contains_row(&self, offset: u32) -> bool {
        self.mask.contains_row(self.first_row.wrapping_add(offset), &self.rows)
    }

    /// Passes the matching row at `offset` to `byte_stage`.
    #[inline(always)]
    pub fn push_row(&self, offset: u32, byte_stage: &mut ByteStage<'a>) -> Result<(), SourceCorruption> {
        let (row, norm) = (self.first_row.wrapping_add(offset), self.norms.get(offset as usize).unwrap_or(&1.0));
        byte_stage.push_row(&self.source, row, norm, self.form_index)
    }

    /// Passes all matching rows to `byte_stage`.
    #[inline(always)]
    pub fn push_all_rows(&self, byte_stage: &mut ByteStage<'a>) -> Result<(), SourceCorruption> {
        self.mask.visit_rows(
            &self.rows,
            #[inline(always)]
            |row| self.push_row(row - self.first_row, byte_stage),
        )
    }
}

/// Matching rows, their lists, and the progress of their scan.
pub(super) struct ListedRange<'a> {
    pub rows: MatchingRows<'a>,
    pub lists: Lists<'a>,
    /// The rows of the partition, and about how many of them match.
    pub row_count: usize,
    pub match_count: usize,
    pub form: ListForm,
    pub query_index: usize,
    /// The blocks with at least this priority have been scanned.
    pub cutoff: f32,
}

impl ListedRange<'_> {
    /// Returns whether so many rows match that the mask is best tested after the low bits.
    #[inline(always)]
    pub fn is_dense(&self) -> bool {
        self.match_count * 4 >= self.row_count * 3
    }
}
