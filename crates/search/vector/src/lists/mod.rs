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
//!
//! From format version 6, lists without low bits are *contiguous*: the blocks are in the order of their lists, and these
//! parts replace the last three. A search from the disk reads only the bodies that it selects.
//!
//! ```text
//! lists       for each block: the index of its list
//! shares      one ShareTable, with which a search from the disk begins
//! bodies      for each block: its signs, rows and penalties
//! ```

mod bodies;
mod builder;
mod calibration;
mod centroids;
mod clustering;
mod priorities;

use std::ops::Range;

use bodies::BlockBody;
pub(crate) use bodies::{BlockBodies, LaneRows, count_body_bytes};
pub(crate) use builder::{EncodedLists, build_lists, compute_mean_list_rows, encode_lists};
use bytemuck::{Pod, Zeroable, cast_slice};
pub(crate) use calibration::RowLocation;
use calibration::ShareTable;
pub(crate) use centroids::CentroidCodes;
pub(crate) use clustering::ByteRows;
pub(crate) use priorities::{CentroidQuery, PRIORITY_DEVIATIONS, uses_biases};
use raftsearch_blockfile::{Corruption, Section};
use raftsearch_model::FormatVersion;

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

/// What determines the parts of lists, besides their counts.
#[derive(Clone, Copy)]
pub(crate) struct ListShape {
    padded_dimensions: usize,
    has_biases: bool,
    is_contiguous: bool,
}

impl ListShape {
    pub fn new(version: u32, padded_dimensions: usize, has_biases: bool) -> Self {
        let is_contiguous = version >= FormatVersion::V6 as u32 && count_low_slices(padded_dimensions) == 0;
        Self { padded_dimensions, has_biases, is_contiguous }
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
    /// The number of blocks in each layer. Contiguous lists do not use it.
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
    pub fn compute_length(self, shape: ListShape) -> usize {
        self.locate_bodies(shape).end
    }

    /// Returns the byte range of the bodies in the lists, which they end. It is empty unless those are contiguous.
    pub fn locate_bodies(self, shape: ListShape) -> Range<usize> {
        let start = self.compute_part_lengths(shape).iter().map(|length| length.next_multiple_of(LINE_BYTES)).sum();
        let body_count = if shape.is_contiguous { self.block_count as usize } else { 0 };
        start..start + body_count * count_body_bytes(shape.padded_dimensions)
    }

    /// Returns the size of each part before the bodies in bytes, without its padding.
    fn compute_part_lengths(
        self,
        ListShape { padded_dimensions, has_biases, is_contiguous }: ListShape,
    ) -> [usize; 11] {
        let block_count = self.block_count as usize;
        let jagged_count = if is_contiguous { 0 } else { block_count };
        let biased_count = if has_biases { block_count } else { 0 };
        [
            size_of::<ListHeader>(),
            (self.list_count as usize).div_ceil(BLOCK_ROWS) * count_centroid_lines(padded_dimensions) * LINE_BYTES,
            block_count * size_of::<BFloat16>(),
            block_count * size_of::<BFloat16>(),
            biased_count * size_of::<BFloat16>(),
            block_count * size_of::<BlockDetails>(),
            jagged_count * padded_dimensions / SLICE_DIMENSIONS * size_of::<SignSlice>(),
            jagged_count.min(biased_count) * size_of::<LaneBytes>(),
            jagged_count * SIGN_BLOCK_ROWS * count_record_words(padded_dimensions) * size_of::<u32>(),
            (block_count - jagged_count) * size_of::<u32>(),
            usize::from(is_contiguous) * size_of::<ShareTable>(),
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
    /// Empty unless the lists are contiguous.
    block_lists: &'a [u32],
}

/// The lists of one tenant in one segment. Their content has valid checksums, but may be arbitrary.
#[derive(Clone, Copy)]
pub(crate) struct Lists<'a> {
    pub directory: BlockDirectory<'a>,
    pub details: &'a [BlockDetails],
    /// The shares with which a search from the disk begins.
    pub initial_shares: &'a ShareTable,
    /// The bodies of contiguous lists until [`Self::read_bodies`]. The following arrays are empty while it is set.
    pub bodies: Option<BlockBodies<'a>>,
    pub signs: &'a [SignSlice],
    pub penalties: &'a [LaneBytes],
    records: &'a [u32],
    /// If those arrays each span all bodies, the number of [`SignSlice`] in a body. Otherwise 0.
    pub body_length: u32,
}

impl<'a> Lists<'a> {
    /// Reads the lists at `offset` of `section`, without their bodies.
    pub fn read(section: &'a Section, offset: usize, counts: ListCounts, shape: ListShape) -> Result<Self, Corruption> {
        let (bodies_start, padded_dimensions) = (counts.locate_bodies(shape).start, shape.padded_dimensions);
        let word_count = bodies_start / size_of::<u32>();
        let mut bytes: &[u8] = cast_slice(section.read_slice::<u32>(offset, word_count)?);
        let [header, centroids, gains, radii, biases, details, signs, penalties, records, block_lists, shares] =
            counts.compute_part_lengths(shape).map(|length| {
                let part;
                (part, bytes) = bytes.split_at(length.next_multiple_of(LINE_BYTES));
                &part[..length]
            });
        let header: &ListHeader = bytemuck::from_bytes(header);
        Ok(Self {
            initial_shares: cast_slice(shares).first().unwrap_or(&header.shares),
            directory: BlockDirectory {
                header,
                centroids: cast_slice(centroids),
                gains: cast_slice(gains),
                radii: cast_slice(radii),
                biases: cast_slice(biases),
                block_lists: cast_slice(block_lists),
            },
            details: cast_slice(details),
            bodies: shape.is_contiguous.then_some(BlockBodies {
                section,
                offset: offset + bodies_start,
                padded_dimensions,
            }),
            signs: cast_slice(signs),
            penalties: cast_slice(penalties),
            records: cast_slice(records),
            body_length: 0,
        })
    }

    /// Reads all bodies, so that a scan can borrow them instead of copying the selected ones.
    pub fn read_bodies(self) -> Result<Self, Corruption> {
        let Some(bodies) = self.bodies else { return Ok(self) };
        let bytes = bodies.read_bytes(0..self.details.len())?;
        Ok(Self {
            bodies: None,
            signs: cast_slice(bytes),
            penalties: cast_slice(bytes),
            records: cast_slice(bytes),
            body_length: (count_body_bytes(bodies.padded_dimensions) / size_of::<SignSlice>()) as u32,
            ..self
        })
    }

    /// Returns the index of the records of `block` in units of a block's records, and that of its penalties.
    #[inline(always)]
    pub fn locate_block(&self, block: u32) -> (u32, usize) {
        if self.body_length == 0 {
            return (block, block as usize);
        }
        let offset = ((block as usize + 1) * self.body_length as usize - 1) * size_of::<SignSlice>();
        ((offset / size_of::<LaneRows>()) as u32, (offset + size_of::<LaneRows>()) / size_of::<LaneBytes>())
    }

    /// Returns the row and the low bits of each lane, which take `WORDS` words.
    #[inline(always)]
    pub fn get_records<const WORDS: usize>(&self) -> &'a [[u32; WORDS]] {
        self.records.as_chunks().0
    }
}
