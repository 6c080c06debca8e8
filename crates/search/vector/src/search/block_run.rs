//! The unit of a scan.

use std::ops::Range;

use super::byte_stage::ByteStage;
use super::source::{Source, SourceCorruption, Storage};
use crate::kernels::BLOCK_ROWS;

/// Consecutive blocks of one partition and group of a source.
pub(super) struct BlockRun<'a> {
    pub source: Source<'a>,
    pub blocks: Range<usize>,
    /// The form of the query for the partition's center.
    pub form_index: u32,
    /// `None` if every norm is 1.
    pub norms: Option<&'a [[f32; BLOCK_ROWS]]>,
    /// The index of the first block's mask among those of the search.
    pub masks_start: usize,
    /// The number of set bits in the masks.
    pub match_count: usize,
}

impl<'a> BlockRun<'a> {
    /// Passes the row at `offset` from the start of the first block to `byte_stage`.
    #[inline(always)]
    pub fn push_row(&self, offset: u32, byte_stage: &mut ByteStage<'a>) -> Result<(), SourceCorruption> {
        let norm = self.norms.map_or(&1.0, |norms| &norms.as_flattened()[offset as usize]);
        byte_stage.push_row(&self.source, (self.blocks.start * BLOCK_ROWS) as u32 + offset, norm, self.form_index)
    }

    /// Like [`Self::push_row`], with the `upper_bound` of the row's 2-bit code in place of its byte row.
    pub fn push_code_bound(&self, offset: u32, upper_bound: f32, byte_stage: &mut ByteStage<'a>) {
        let norm = self.norms.map_or(1.0, |norms| norms.as_flattened()[offset as usize]);
        let row = (self.blocks.start * BLOCK_ROWS) as u32 + offset;
        byte_stage.push_code_bound(&self.source, row, norm, self.form_index, upper_bound);
    }

    /// Returns whether the codes of `next` directly follow those of this run.
    #[inline(always)]
    pub fn is_continued_by(&self, next: &Self) -> bool {
        matches!(self.source.storage, Storage::Segment(_))
            && self.source.index == next.source.index
            && self.blocks.end == next.blocks.start
    }
}
