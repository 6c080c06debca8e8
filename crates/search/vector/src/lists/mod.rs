//! Inverted lists: the rows of a large tenant, grouped by their nearest centroid.
//!
//! A list is sorted by descending distance from its centroid's axis, and split into blocks of [`SIGN_BLOCK_ROWS`] rows.
//! A row's rotated residual is its block's gain times the centroid, plus its offset.
//!
//! Blocks are in jagged diagonal order: lists are sorted by descending length, and layer `i` holds block `i` of each
//! list that has one. A block's index in its layer is therefore the index of its list.
//!
//! ```text
//! header      one ListHeader
//! centroids   for each BLOCK_ROWS lists: the 4-bit codes of their centroids
//! gains       for each block, as bfloat16
//! radii       for each block, as bfloat16: the largest norm of its offsets
//! biases      for each block, as bfloat16: the largest bias of its rows
//! details     for each block: one BlockDetails
//! signs       for each block: the signs of its offsets
//! penalties   for each block: how far the bias of each row is below that of the block
//! records     for each lane: its row, counted from the tenant's first row, and the low bits of its offset
//! ```
//!
//! Each part is padded to a cache line. A bias is minus half of the squared norm of a residual; biases and penalties
//! are stored only if scores depend on them. Rows without a vector are in no list.

mod builder;
mod calibration;
mod centroids;
mod clustering;
mod priorities;

pub(crate) use builder::{EncodedLists, build_lists, compute_mean_list_rows, encode_lists};
use bytemuck::{Pod, Zeroable, cast_slice};
pub(crate) use calibration::RowLocation;
use calibration::ShareTable;
pub(crate) use centroids::CentroidCodes;
pub(crate) use clustering::ByteRows;
pub(crate) use priorities::{CentroidQuery, PRIORITY_DEVIATIONS, uses_biases};
use raftsearch_blockfile::{Corruption, Section};

use crate::kernels::{
    BLOCK_ROWS, LINE_BYTES, LaneBytes, Line, SIGN_BLOCK_ROWS, SLICE_DIMENSIONS, SignSlice, count_centroid_lines,
};

/// The fewest vectors of a tenant that get lists. A search would have to scan nearly all of fewer lists.
pub(crate) const MIN_LISTED_VECTORS: usize = 4096;

/// The most blocks of one list.
pub(crate) const MAX_LIST_BLOCKS: usize = 32;

/// The row of a lane that has none.
const PADDING_ROW: u32 = u32::MAX;

/// Above this many dimensions, so few rows pass by their signs that low bits are not stored.
const MAX_LOW_BIT_DIMENSIONS: usize = 128;

/// Returns the number of slices of a row that have low bits.
#[inline(always)]
pub(crate) fn count_low_slices(padded_dimensions: usize) -> usize {
    if padded_dimensions <= MAX_LOW_BIT_DIMENSIONS { padded_dimensions / SLICE_DIMENSIONS } else { 0 }
}

/// Returns whether a tenant of `row_count` rows that has lists may be scanned by codes. Where a search asks for a large part of
/// the rows, so many pass by their signs that a scan of all codes is faster.
pub(crate) fn keeps_codes(padded_dimensions: usize, row_count: usize) -> bool {
    const MAX_ROWS_WITH_CODES: usize = 32_768;
    count_low_slices(padded_dimensions) > 0 && row_count <= MAX_ROWS_WITH_CODES
}

/// Returns whether a tenant that has lists also stores codes in format `version`. Versions 4 and 5 have unused ones
/// for all lists without low bits.
pub(crate) fn stores_codes(version: u32, padded_dimensions: usize, row_count: usize) -> bool {
    match version {
        ..=1 => false,
        4 | 5 if padded_dimensions > MAX_LOW_BIT_DIMENSIONS => true,
        _ => keeps_codes(padded_dimensions, row_count),
    }
}

/// Returns the number of 32-bit words of one lane's record.
fn count_record_words(padded_dimensions: usize) -> usize {
    1 + 2 * count_low_slices(padded_dimensions)
}

/// The upper half of an `f32`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct BFloat16(u16);

impl BFloat16 {
    pub fn round_toward_zero(value: f32) -> Self {
        Self((value.to_bits() >> 16) as u16)
    }

    /// `value` is finite.
    fn round_away_from_zero(value: f32) -> Self {
        Self(value.to_bits().div_ceil(1 << 16) as u16)
    }

    #[inline(always)]
    pub fn to_f32(self) -> f32 {
        f32::from_bits(u32::from(self.0) << 16)
    }
}

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct ListHeader {
    /// The number of blocks in each layer.
    pub layer_lengths: [u32; MAX_LIST_BLOCKS],
    pub shares: ShareTable,
}

/// The properties of a block that only its scan reads.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct BlockDetails {
    pub row_count: u8,
    /// The squared norm of the mean offset, in 255ths of the squared radius. To that extent the rows have one common
    /// error, and would be missed together.
    pub coherence: u8,
    /// The bias that one unit of a penalty stands for.
    pub penalty_step: BFloat16,
}

/// The size of one tenant's lists.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct ListCounts {
    pub list_count: u32,
    pub block_count: u32,
}

impl ListCounts {
    /// Returns the size of the lists in bytes.
    pub fn compute_length(self, padded_dimensions: usize, has_biases: bool) -> usize {
        let lengths = self.compute_part_lengths(padded_dimensions, has_biases);
        lengths.iter().map(|length| length.next_multiple_of(LINE_BYTES)).sum()
    }

    /// Returns the size of each part in bytes, without its padding.
    fn compute_part_lengths(self, padded_dimensions: usize, has_biases: bool) -> [usize; 9] {
        let block_count = self.block_count as usize;
        let biased_count = if has_biases { block_count } else { 0 };
        [
            size_of::<ListHeader>(),
            (self.list_count as usize).div_ceil(BLOCK_ROWS) * count_centroid_lines(padded_dimensions) * LINE_BYTES,
            block_count * size_of::<BFloat16>(),
            block_count * size_of::<BFloat16>(),
            biased_count * size_of::<BFloat16>(),
            block_count * size_of::<BlockDetails>(),
            block_count * padded_dimensions / SLICE_DIMENSIONS * size_of::<SignSlice>(),
            biased_count * size_of::<LaneBytes>(),
            block_count * SIGN_BLOCK_ROWS * count_record_words(padded_dimensions) * size_of::<u32>(),
        ]
    }
}

/// The parts of the lists that determine the priorities of their blocks.
#[derive(Clone, Copy)]
pub(crate) struct BlockDirectory<'a> {
    pub header: &'a ListHeader,
    pub centroids: &'a [Line],
    gains: &'a [BFloat16],
    pub radii: &'a [BFloat16],
    biases: &'a [BFloat16],
}

/// The lists of one tenant in one segment. Their content has valid checksums, but may be arbitrary.
#[derive(Clone, Copy)]
pub(crate) struct Lists<'a> {
    pub directory: BlockDirectory<'a>,
    pub details: &'a [BlockDetails],
    pub signs: &'a [SignSlice],
    pub penalties: &'a [LaneBytes],
    records: &'a [u32],
}

impl<'a> Lists<'a> {
    /// Reads the lists at `offset` of `section`.
    pub fn read(
        section: &'a Section,
        offset: usize,
        counts: ListCounts,
        padded_dimensions: usize,
        has_biases: bool,
    ) -> Result<Self, Corruption> {
        let word_count = counts.compute_length(padded_dimensions, has_biases) / size_of::<u32>();
        let mut bytes: &[u8] = cast_slice(section.read_slice::<u32>(offset, word_count)?);
        let [header, centroids, gains, radii, biases, details, signs, penalties, records] =
            counts.compute_part_lengths(padded_dimensions, has_biases).map(|length| {
                let part;
                (part, bytes) = bytes.split_at(length.next_multiple_of(LINE_BYTES));
                &part[..length]
            });
        Ok(Self {
            directory: BlockDirectory {
                header: bytemuck::from_bytes(header),
                centroids: cast_slice(centroids),
                gains: cast_slice(gains),
                radii: cast_slice(radii),
                biases: cast_slice(biases),
            },
            details: cast_slice(details),
            signs: cast_slice(signs),
            penalties: cast_slice(penalties),
            records: cast_slice(records),
        })
    }

    /// Returns the row and the low bits of each lane, which take `WORDS` words.
    #[inline(always)]
    pub fn get_records<const WORDS: usize>(&self) -> &'a [[u32; WORDS]] {
        self.records.as_chunks().0
    }
}
