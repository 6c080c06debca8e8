//! The parts of the blocks of contiguous lists that only their scan reads.
//!
//! A body is an array of [`SignSlice`]. The last one holds the rows, the penalties and zeros.

use std::ops::Range;

use bytemuck::cast_slice;
use raftsearch_blockfile::{Corruption, Section};

use crate::kernels::{LaneBytes, SIGN_BLOCK_ROWS, SLICE_DIMENSIONS, SignSlice};

/// The row of each lane of a block, counted from the tenant's first row.
pub(crate) type LaneRows = [u32; SIGN_BLOCK_ROWS];

/// The signs, rows and penalties of one block.
pub(crate) struct BlockBody<'a> {
    pub signs: &'a [SignSlice],
    pub rows: &'a LaneRows,
    /// Zeros if the lists have no biases.
    pub penalties: &'a LaneBytes,
}

/// The bodies of contiguous lists, which stay on the disk until a search selects them.
#[derive(Clone, Copy)]
pub(crate) struct BlockBodies<'a> {
    pub(super) section: &'a Section,
    pub(super) offset: usize,
    pub(super) padded_dimensions: usize,
}

fn count_sign_bytes(padded_dimensions: usize) -> usize {
    padded_dimensions / SLICE_DIMENSIONS * size_of::<SignSlice>()
}

/// Returns the size of one body with its padding.
pub(crate) fn count_body_bytes(padded_dimensions: usize) -> usize {
    count_sign_bytes(padded_dimensions) + size_of::<SignSlice>()
}

impl BlockBody<'_> {
    /// Appends the body to `output`.
    pub(super) fn append_to(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(cast_slice(self.signs));
        let end = output.len() + size_of::<SignSlice>();
        output.extend_from_slice(cast_slice(self.rows));
        output.extend_from_slice(self.penalties);
        output.resize(end, 0);
    }
}

impl<'a> BlockBodies<'a> {
    /// Reads the bytes of the bodies of the existing `blocks`.
    #[inline(always)]
    pub(super) fn read_bytes(&self, blocks: Range<usize>) -> Result<&'a [u8], Corruption> {
        let body_bytes = count_body_bytes(self.padded_dimensions);
        let word_count = blocks.len() * body_bytes / size_of::<u32>();
        self.section.read_slice::<u32>(self.offset + blocks.start * body_bytes, word_count).map(cast_slice)
    }

    /// Reads the bodies of the existing `blocks`.
    #[inline(always)]
    pub fn read_blocks(
        &self,
        blocks: Range<usize>,
    ) -> Result<impl Iterator<Item = BlockBody<'a>> + use<'a>, Corruption> {
        let (sign_bytes, body_bytes) =
            (count_sign_bytes(self.padded_dimensions), count_body_bytes(self.padded_dimensions));
        Ok(self.read_bytes(blocks)?.chunks_exact(body_bytes).map(move |body| {
            let (signs, rest) = body.split_at(sign_bytes);
            let (rows, rest) = rest.split_at(size_of::<LaneRows>());
            let penalties = rest.first_chunk().expect("a body has its penalties");
            BlockBody { signs: cast_slice(signs), rows: bytemuck::from_bytes(rows), penalties }
        }))
    }
}
