//! The part of a search that lies in the lists of one segment.

use std::ops::Range;

use super::byte_stage::ByteStage;
use super::row_mask::RowMask;
use super::source::{Source, SourceCorruption};
use crate::lists::Lists;

/// The searched rows of one tenant in one segment.
pub(super) struct ListedRange<'a> {
    pub source: Source<'a>,
    pub lists: Lists<'a>,
    /// The row from which those of `lists` are counted.
    pub first_row: u32,
    pub rows: Range<u32>,
    pub mask: RowMask<'a>,
    /// About how many rows match, and their share of the rows of `lists`.
    pub match_count: usize,
    pub match_share: f32,
    /// The norm of each row from `first_row`. Empty if every norm is 1.
    pub norms: &'a [f32],
    /// The form of the query for the tenant's center.
    pub form_index: u32,
}

impl<'a> ListedRange<'a> {
    /// Returns whether the row at `offset` from `first_row` matches. `offset` may come from damaged lists.
    #[inline(always)]
    pub fn is_matching(&self, offset: u32) -> bool {
        self.mask.contains_row(self.first_row.wrapping_add(offset), &self.rows)
    }

    /// Passes the matching row at `offset` to `byte_stage`.
    #[inline(always)]
    pub fn push_row(&self, offset: u32, depth: f32, byte_stage: &mut ByteStage<'a>) -> Result<(), SourceCorruption> {
        let (row, norm) = (self.first_row.wrapping_add(offset), self.norms.get(offset as usize).unwrap_or(&1.0));
        byte_stage.push_listed_row(&self.source, row, norm, self.form_index, depth)
    }

    /// Passes all matching rows to `byte_stage`, without the lists.
    #[inline(always)]
    pub fn push_matching_rows(&self, byte_stage: &mut ByteStage<'a>) -> Result<(), SourceCorruption> {
        self.mask.visit_rows(
            &self.rows,
            #[inline(always)]
            |row| self.push_row(row - self.first_row, f32::NAN, byte_stage),
        )
    }
}
