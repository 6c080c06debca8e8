//! Inverted lists: the rows of a large tenant, grouped by their nearest centroid.
//!
//! ```text
//! centroids   for each BLOCK_ROWS lists: the 4-bit codes of their centroids
//! headers     for each BLOCK_ROWS lists: one ListHeaders
//! rows        for each block: the row of each lane, counted from the tenant's first row
//! blocks      for each block: the signs of the offsets, their scales, and optionally the biases
//! low blocks  up to MAX_LOW_BIT_DIMENSIONS, the low bits of each block; padding to a cache line
//! ```
//!
//! An offset is a row's rotated residual minus the centroid of its list. A list has whole blocks, and a lane without a
//! row has the scale NaN. A scale belongs to the widest code that is stored.
//! Rows without a vector are in no list.

mod audit;
mod builder;
mod centroids;
mod clustering;

pub(crate) use audit::AuditState;
pub(crate) use builder::build_lists;
use bytemuck::{Pod, Zeroable};
pub(crate) use centroids::{CENTROID_ERROR, CENTROID_MEAN};
pub(crate) use clustering::ByteRows;
use raftsearch_blockfile::{Corruption, Section};

use crate::kernels::{BLOCK_ROWS, LINE_BYTES, LaneBytes, Line, count_centroid_lines, count_sign_block_columns};

/// The fewest vectors of a tenant that get lists. A search would have to scan nearly all of fewer lists.
pub(crate) const MIN_LISTED_VECTORS: usize = 4096;

/// The most blocks of one list.
pub(crate) const MAX_LIST_BLOCKS: usize = 32;

/// Above this many dimensions, so few rows pass by their signs that low bits are not stored.
const MAX_LOW_BIT_DIMENSIONS: usize = 128;

/// Returns the number of columns of one low block.
fn count_low_columns(padded_dimensions: usize) -> usize {
    if padded_dimensions <= MAX_LOW_BIT_DIMENSIONS { padded_dimensions / 8 } else { 0 }
}

/// The properties of [`BLOCK_ROWS`] consecutive lists.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct ListHeaders {
    /// The quantizer step of the centroid.
    pub steps: [f32; BLOCK_ROWS],
    /// A mean of the offsets' norms that is dominated by the largest.
    pub radii: [f32; BLOCK_ROWS],
    /// The mean of the rows' biases. A bias is minus half of the squared norm of the residual, or 0 without biases.
    pub biases: [f32; BLOCK_ROWS],
    /// The index after the list's last block.
    pub end_blocks: [u32; BLOCK_ROWS],
}

/// The size of one tenant's lists.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct ListCounts {
    pub list_count: u32,
    pub block_count: u32,
}

impl ListCounts {
    /// Returns the offsets of the headers, the rows, the blocks, the low blocks, their end and the padded end.
    pub fn compute_offsets(self, padded_dimensions: usize, has_biases: bool) -> [usize; 6] {
        let (header_count, block_count) = ((self.list_count as usize).div_ceil(BLOCK_ROWS), self.block_count as usize);
        let headers = header_count * count_centroid_lines(padded_dimensions) * LINE_BYTES;
        let rows = headers + header_count * size_of::<ListHeaders>();
        let blocks = rows + block_count * size_of::<[u32; BLOCK_ROWS]>();
        let block_bytes = count_sign_block_columns(padded_dimensions, has_biases) * size_of::<LaneBytes>();
        let low_blocks = blocks + block_count * block_bytes;
        let end = low_blocks + block_count * count_low_columns(padded_dimensions) * size_of::<LaneBytes>();
        [headers, rows, blocks, low_blocks, end, end.next_multiple_of(LINE_BYTES)]
    }
}

/// The lists of one tenant in one segment. Their content has valid checksums, but may be arbitrary.
#[derive(Clone, Copy)]
pub(crate) struct Lists<'a> {
    pub list_count: usize,
    pub audit: &'a AuditState,
    pub has_biases: bool,
    pub centroids: &'a [Line],
    pub headers: &'a [ListHeaders],
    pub rows: &'a [u32],
    block_columns: usize,
    low_columns: usize,
    blocks: &'a [LaneBytes],
    low_blocks: &'a [LaneBytes],
}

/// One list, with the fields of its [`ListHeaders`].
pub(crate) struct List<'a> {
    pub step: f32,
    pub radius: f32,
    pub bias: f32,
    pub rows: &'a [u32],
    pub blocks: &'a [LaneBytes],
    /// Empty if low bits are not stored.
    pub low_blocks: &'a [LaneBytes],
}

impl<'a> Lists<'a> {
    /// Reads the lists at `offset` of `section`.
    pub fn read(
        section: &'a Section,
        offset: usize,
        counts: ListCounts,
        padded_dimensions: usize,
        has_biases: bool,
        audit: &'a AuditState,
    ) -> Result<Self, Corruption> {
        let [headers, rows, blocks, low_blocks, end, _] = counts.compute_offsets(padded_dimensions, has_biases);
        let words: &[u32] = section.read_slice(offset, end / size_of::<u32>())?;
        let get_words = |start: usize, end: usize| &words[start / size_of::<u32>()..end / size_of::<u32>()];
        Ok(Self {
            list_count: counts.list_count as usize,
            audit,
            has_biases,
            centroids: bytemuck::cast_slice(get_words(0, headers)),
            headers: bytemuck::cast_slice(get_words(headers, rows)),
            rows: get_words(rows, blocks),
            block_columns: count_sign_block_columns(padded_dimensions, has_biases),
            low_columns: count_low_columns(padded_dimensions),
            blocks: bytemuck::cast_slice(get_words(blocks, low_blocks)),
            low_blocks: bytemuck::cast_slice(get_words(low_blocks, end)),
        })
    }

    /// Returns the list at `index`, without any blocks that a damaged header adds.
    #[inline(always)]
    pub fn get_list(&self, index: usize) -> List<'a> {
        let get_end = |index: usize| self.headers[index / BLOCK_ROWS].end_blocks[index % BLOCK_ROWS] as usize;
        let start = index.checked_sub(1).map_or(0, get_end);
        let end = get_end(index).min(start + MAX_LIST_BLOCKS).min(self.rows.len() / BLOCK_ROWS);
        let (start, headers, lane) = (start.min(end), &self.headers[index / BLOCK_ROWS], index % BLOCK_ROWS);
        List {
            step: headers.steps[lane],
            radius: headers.radii[lane],
            bias: headers.biases[lane],
            rows: &self.rows[start * BLOCK_ROWS..end * BLOCK_ROWS],
            blocks: &self.blocks[start * self.block_columns..end * self.block_columns],
            low_blocks: &self.low_blocks[start * self.low_columns..end * self.low_columns],
        }
    }
}
