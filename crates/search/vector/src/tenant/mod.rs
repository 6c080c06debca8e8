//! The vectors of one tenant from many segments, quantized in memory for the fastest search.
//!
//! They have the [lists](crate::lists) of a segment. A *lane* is a position in the blocks of those lists, and the byte
//! rows are in the order of the lanes, so a search reads which row a lane has only for its best candidates. The
//! [`ScoreModel`] tells for each query which blocks to scan.
//!
//! Under dot, the bias of a row with a center is its residual's product with that center. A query then loses its component
//! along the center, which would otherwise give all queries the same errors. See `journal/design/tenant-vectors.md`.

mod builder;
mod calibration;
mod score_model;

pub use builder::TenantVectorsWriter;
use bytemuck::{Pod, Zeroable, cast_slice};
pub(crate) use calibration::Calibration;
use raftsearch_blockfile::{Section, prefetch_lines};
pub(crate) use score_model::{ListGroup, ScoreModel};

use crate::kernels::{
    BLOCK_ROWS, BlockShape, LINE_BYTES, LaneBytes, Line, SIGN_BLOCK_ROWS, SLICE_DIMENSIONS, SignSlice,
    count_centroid_lines,
};
use crate::lists::{BFloat16, MAX_LIST_BLOCKS};
use crate::space::VectorSpace;

/// The lane of a row without a vector, and the row of a lane that has none.
pub(crate) const ABSENT_INDEX: u32 = u32::MAX;

const ARRAY_COUNT: usize = 14;

/// The byte rows and lists of one tenant, without the vectors themselves. Clones share them.
#[derive(Clone)]
pub struct TenantVectors {
    layout: Layout,
    section: Section,
}

/// What determines the lengths of the [`Arrays`].
#[derive(Clone, Copy)]
struct Layout {
    padded_dimensions: u32,
    row_count: u32,
    lane_count: u32,
    /// Both are 0 if a search reads every byte row anyway.
    list_count: u32,
    block_count: u32,
    has_center: bool,
    has_norms: bool,
    has_biases: bool,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Header {
    /// The number of blocks in each layer of the lists.
    pub layer_lengths: [u32; MAX_LIST_BLOCKS],
    pub calibration: Calibration,
}

/// The rows of a block, and their [coherence](crate::lists::BlockDetails::coherence).
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct BlockFill(u8);

impl BlockFill {
    pub const MAX_COHERENCE: u8 = 7;

    fn new(row_count: u8, coherence: u8) -> Self {
        Self((row_count - 1) | (coherence / 32) << 5)
    }

    #[inline(always)]
    pub fn get_row_count(self) -> usize {
        usize::from(self.0 % 32) + 1
    }

    #[inline(always)]
    pub fn get_coherence(self) -> u8 {
        self.0 >> 5
    }
}

/// The content of [`TenantVectors`]. Each array starts at a cache line, and is empty if the tenant does not need it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Arrays<'a> {
    /// The rotated mean, which the rows are relative to.
    pub center: &'a [f32],
    pub headers: &'a [Header],
    pub centroids: &'a [Line],
    pub list_groups: &'a [ListGroup],
    /// These two have [`BLOCK_ROWS`] elements of padding.
    pub shapes: &'a [BlockShape],
    pub biases: &'a [BFloat16],
    pub fills: &'a [BlockFill],
    pub penalty_steps: &'a [BFloat16],
    pub penalties: &'a [LaneBytes],
    pub signs: &'a [SignSlice],
    /// The lane of each row.
    pub row_lanes: &'a [u32],
    /// The row, the norm and the byte row of each lane.
    pub lane_rows: &'a [u32],
    pub norms: &'a [f32],
    pub byte_rows: &'a [u8],
}

impl Layout {
    /// Returns the size of each array in bytes, without its padding.
    #[inline(always)]
    fn compute_lengths(self) -> [usize; ARRAY_COUNT] {
        let [dimensions, row_count, lane_count, list_count, block_count] =
            [self.padded_dimensions, self.row_count, self.lane_count, self.list_count, self.block_count]
                .map(|count| count as usize);
        let (group_count, has_lists) = (list_count.div_ceil(BLOCK_ROWS), usize::from(list_count > 0));
        let (padded_count, bias_factor) = (block_count + has_lists * BLOCK_ROWS, usize::from(self.has_biases));
        [
            usize::from(self.has_center) * dimensions * size_of::<f32>(),
            has_lists * size_of::<Header>(),
            group_count * count_centroid_lines(dimensions) * LINE_BYTES,
            group_count * size_of::<ListGroup>(),
            padded_count * size_of::<BlockShape>(),
            bias_factor * padded_count * size_of::<BFloat16>(),
            block_count * size_of::<BlockFill>(),
            bias_factor * block_count * size_of::<BFloat16>(),
            bias_factor * block_count * size_of::<LaneBytes>(),
            block_count * dimensions / SLICE_DIMENSIONS * size_of::<SignSlice>(),
            row_count * size_of::<u32>(),
            lane_count * size_of::<u32>(),
            usize::from(self.has_norms) * lane_count * size_of::<f32>(),
            lane_count * dimensions,
        ]
    }

    fn compute_length(self) -> usize {
        self.compute_lengths().iter().map(|length| length.next_multiple_of(LINE_BYTES)).sum()
    }
}

impl TenantVectors {
    /// Returns about how many bytes a row takes at most, or `None` if `space` is not quantized.
    pub fn estimate_row_bytes(space: VectorSpace) -> Option<usize> {
        space.is_quantized().then_some(space.padded_dimensions * 4 / 3 + 16)
    }

    /// Returns the length of a *lane mask*, which has one word for each block and one bit for each lane. It lets a search
    /// skip a lane without reading which row it has.
    pub fn count_lane_words(&self) -> usize {
        self.layout.block_count as usize
    }

    /// Sets the bits of `rows` in `lane_mask`.
    pub fn set_lanes(&self, rows: impl Iterator<Item = u32>, lane_mask: &mut [u32]) {
        let row_lanes = self.get_arrays().row_lanes;
        for lane in rows.map(|row| row_lanes[row as usize] as usize) {
            lane_mask
                .get_mut(lane / SIGN_BLOCK_ROWS)
                .into_iter()
                .for_each(|word| *word |= 1 << (lane % SIGN_BLOCK_ROWS));
        }
    }

    /// Starts loading what a search reads first.
    #[inline]
    pub fn prefetch_start(&self) {
        const LINE_COUNT: usize = 16;
        self.get_bytes().first().into_iter().for_each(|start| prefetch_lines(start, LINE_COUNT));
    }

    #[inline(always)]
    fn get_bytes(&self) -> &[u8] {
        self.section.read_all().expect("the section is in memory")
    }

    #[inline(always)]
    pub(crate) fn get_arrays(&self) -> Arrays<'_> {
        let (mut bytes, mut lengths) = (self.get_bytes(), self.layout.compute_lengths().into_iter());
        let mut take_array = || {
            let (length, array) = (lengths.next().unwrap_or(0), bytes);
            bytes = &bytes[length.next_multiple_of(LINE_BYTES)..];
            &array[..length]
        };
        Arrays {
            center: cast_slice(take_array()),
            headers: cast_slice(take_array()),
            centroids: cast_slice(take_array()),
            list_groups: cast_slice(take_array()),
            shapes: cast_slice(take_array()),
            biases: cast_slice(take_array()),
            fills: cast_slice(take_array()),
            penalty_steps: cast_slice(take_array()),
            penalties: cast_slice(take_array()),
            signs: cast_slice(take_array()),
            row_lanes: cast_slice(take_array()),
            lane_rows: cast_slice(take_array()),
            norms: cast_slice(take_array()),
            byte_rows: take_array(),
        }
    }
}
