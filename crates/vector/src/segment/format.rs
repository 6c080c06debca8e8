//! The records and offsets of the section.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use raftsearch_model::Metric;

use crate::kernels::{BLOCK_ROWS, CodeWidth, LINE_BYTES};
use crate::planes::{Tile, get_plane_stride};
use crate::space::VectorSpace;

pub(super) const FORMAT_VERSION: u32 = 1;

/// The number of rows in each group except the last.
pub(crate) const GROUP_ROWS: usize = 1024;

/// How the rows of a partition are scanned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PartitionKind {
    /// By codes, with no center. Every row has a vector and norm 1, so the scan skips the norms.
    Unit,
    /// By planes, which replace the codes. The rows are like those of `Unit`, and are all rows of one tenant.
    Planes,
    /// By codes, with no center.
    Uncentered,
    /// By codes, relative to the center with this index.
    Centered(u32),
    /// By byte rows: codes cannot tell the rows apart without a center, and there are too few rows to store one.
    BytesOnly,
    /// By vectors: scores cannot be bounded, or the space is not quantized.
    Exact,
}

impl PartitionKind {
    const FIRST_CENTER_TAG: u32 = 4;

    pub fn has_scannable_codes(self) -> bool {
        matches!(self, Self::Unit | Self::Uncentered | Self::Centered(_))
    }

    pub fn has_norms(self) -> bool {
        !matches!(self, Self::Unit | Self::Planes | Self::Exact)
    }

    pub(super) fn encode(self) -> u32 {
        match self {
            Self::Unit => 0,
            Self::Uncentered => 1,
            Self::BytesOnly => 2,
            Self::Exact => 3,
            Self::Planes => u32::MAX,
            Self::Centered(index) => Self::FIRST_CENTER_TAG + index,
        }
    }

    pub(super) fn decode(tag: u32) -> Self {
        match tag {
            0 => Self::Unit,
            1 => Self::Uncentered,
            2 => Self::BytesOnly,
            3 => Self::Exact,
            u32::MAX => Self::Planes,
            _ => Self::Centered(tag - Self::FIRST_CENTER_TAG),
        }
    }
}

/// The rows from the end of the previous partition up to `end_row`.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Partition {
    pub end_row: u32,
    /// An encoded [`PartitionKind`].
    pub kind_tag: u32,
}

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Footer {
    pub dimensions: u32,
    pub metric_tag: u32,
    pub row_count: u32,
    /// The number of blocks of norms: 0 if no partition needs them.
    pub norm_block_count: u32,
    pub center_count: u32,
    pub partition_count: u32,
    pub version: u32,
}

pub(super) fn encode_metric(metric: Metric) -> u32 {
    match metric {
        Metric::Cosine => 0,
        Metric::Dot => 1,
        Metric::L2 => 2,
    }
}

/// Returns the size of the byte row and vector of one row.
#[inline(always)]
pub(super) fn get_row_bytes(space: &VectorSpace) -> usize {
    space.padded_dimensions + space.dimensions * size_of::<f32>()
}

/// Returns the blocks that lie completely within `rows`. If `rows` have planes, these blocks have no codes.
pub(super) fn get_inner_blocks(rows: &Range<usize>) -> Range<usize> {
    rows.start.div_ceil(BLOCK_ROWS)..rows.end / BLOCK_ROWS
}

/// Where the planes of a [`PartitionKind::Planes`] partition are.
pub(super) struct PlaneLocation {
    pub rows: Range<u32>,
    pub bytes: Range<usize>,
    /// The number of blocks without codes in this and all earlier partitions.
    pub omitted_block_count: usize,
}

/// The byte offsets of the parts that follow the groups.
// The fields that every search reads come first.
#[repr(C)]
pub(super) struct Layout {
    pub two_bit_codes: usize,
    /// In row order.
    pub plane_locations: Box<[PlaneLocation]>,
    pub one_bit_codes: usize,
    pub norms: usize,
    pub centers: usize,
    pub planes: usize,
    pub footer: usize,
}

impl Layout {
    /// The `end_row` of `partitions` increases strictly, up to the footer's `row_count`. Cannot overflow, because the
    /// counts have 32 bits and each element is smaller than 2^24 bytes.
    pub fn new(space: &VectorSpace, footer: &Footer, partitions: &[Partition]) -> Self {
        let row_count = footer.row_count as usize;
        let planes = (row_count * get_row_bytes(space)).next_multiple_of(LINE_BYTES);
        let (mut plane_locations, mut start_row, mut offset, mut omitted_block_count) = (Vec::new(), 0, planes, 0);
        for &Partition { end_row, kind_tag } in partitions {
            if PartitionKind::decode(kind_tag) == PartitionKind::Planes {
                let rows = start_row as usize..end_row as usize;
                let end = offset + 2 * space.padded_dimensions * get_plane_stride(rows.len()) * size_of::<Tile>();
                omitted_block_count += get_inner_blocks(&rows).len();
                plane_locations.push(PlaneLocation {
                    rows: start_row..end_row,
                    bytes: offset..end,
                    omitted_block_count,
                });
                offset = end;
            }
            start_row = end_row;
        }
        let block_count = row_count.div_ceil(BLOCK_ROWS) - omitted_block_count;
        let get_code_bytes =
            |width: CodeWidth| block_count * width.get_block_lines(space.padded_dimensions) * LINE_BYTES;
        let two_bit_codes = offset;
        let one_bit_codes = two_bit_codes + get_code_bytes(CodeWidth::TwoBits);
        let norms = one_bit_codes + get_code_bytes(CodeWidth::OneBit);
        let centers = norms + footer.norm_block_count as usize * BLOCK_ROWS * size_of::<f32>();
        let centers_end = centers + footer.center_count as usize * space.padded_dimensions * size_of::<f32>();
        let (footer, plane_locations) = (centers_end + size_of_val(partitions), plane_locations.into());
        Self { two_bit_codes, plane_locations, one_bit_codes, norms, centers, planes, footer }
    }
}
