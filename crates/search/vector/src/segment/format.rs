//! The records and offsets of the section.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use raftsearch_model::{FormatVersion, Metric};

use super::version_1;
use crate::kernels::{BLOCK_ROWS, CodeWidth, LINE_BYTES};
use crate::lists::{ListCounts, ListShape, MIN_LISTED_VECTORS, stores_codes};
use crate::space::VectorSpace;

/// The number of rows in each group except the last.
pub(crate) const GROUP_ROWS: usize = 1024;

/// How the rows of a partition are scanned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PartitionKind {
    /// By codes, with no center. Every row has a vector and norm 1, so the scan skips the norms.
    Unit,
    /// By lists, and by codes if it keeps them. These are all rows of one tenant, and a [`ListRecord`] has their kind.
    Lists,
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
        !matches!(self, Self::Unit | Self::Lists | Self::Exact)
    }

    /// Returns whether the norm of a row of this kind is part of its score, and differs between rows.
    pub fn has_biases(self, metric: Metric) -> bool {
        metric == Metric::L2 || metric == Metric::Cosine && matches!(self, Self::Centered(_))
    }

    pub(super) fn encode(self) -> u32 {
        match self {
            Self::Unit => 0,
            Self::Uncentered => 1,
            Self::BytesOnly => 2,
            Self::Exact => 3,
            Self::Lists => u32::MAX,
            Self::Centered(index) => Self::FIRST_CENTER_TAG + index,
        }
    }

    pub(super) fn decode(tag: u32) -> Self {
        match tag {
            0 => Self::Unit,
            1 => Self::Uncentered,
            2 => Self::BytesOnly,
            3 => Self::Exact,
            u32::MAX => Self::Lists,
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

/// Describes a [`PartitionKind::Lists`] partition.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(super) struct ListRecord {
    /// The encoded [`PartitionKind`] of the byte rows.
    pub kind_tag: u32,
    pub counts: ListCounts,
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

/// Returns [`Footer::metric_tag`], whose second byte is the type of the vectors.
pub(super) fn encode_metric(space: &VectorSpace) -> u32 {
    let metric_tag = match space.metric {
        Metric::Cosine => 0,
        Metric::Dot => 1,
        Metric::L2 => 2,
    };
    metric_tag | (space.vector_type as u32) << 8
}

/// Returns the size of the byte row and vector of one row.
#[inline(always)]
pub(super) fn get_row_bytes(space: &VectorSpace) -> usize {
    space.padded_dimensions + space.get_stored_bytes()
}

impl VectorSpace {
    /// Returns about the length of a section of `row_count` rows, with or without vectors.
    pub fn estimate_section_bytes(&self, row_count: u64) -> u64 {
        // For each dimension, the codes take 3 bits, the centers up to 1, and the lists up to 2.
        let (bit_count, scalar_bytes) = if row_count < MIN_LISTED_VECTORS as u64 { (4, 4) } else { (6, 12) };
        let index_bytes = if self.is_quantized() { self.padded_dimensions / 8 * bit_count + scalar_bytes } else { 0 };
        row_count * get_row_bytes(self) as u64 + row_count.next_multiple_of(BLOCK_ROWS as u64) * index_bytes as u64
    }
}

/// Returns the blocks that lie completely within `rows`. If lists replace their codes, these blocks are omitted.
pub(super) fn get_inner_blocks(rows: &Range<usize>) -> Range<usize> {
    rows.start.div_ceil(BLOCK_ROWS)..rows.end / BLOCK_ROWS
}

/// Where the lists of a [`PartitionKind::Lists`] partition are.
pub(super) struct ListLocation {
    pub rows: Range<u32>,
    pub offset: usize,
    pub record: ListRecord,
    pub shape: ListShape,
    /// The number of blocks without codes in this and all earlier partitions.
    pub omitted_block_count: usize,
}

/// The byte offsets of the parts that follow the groups.
// The fields that every search reads come first.
#[repr(C)]
pub(super) struct Layout {
    pub two_bit_codes: usize,
    /// In row order.
    pub list_locations: Box<[ListLocation]>,
    pub one_bit_codes: usize,
    pub norms: usize,
    pub centers: usize,
    pub footer: usize,
}

impl Layout {
    /// The `end_row` of `partitions` increases strictly, up to the footer's `row_count`. The offsets saturate.
    pub fn new(space: &VectorSpace, footer: &Footer, partitions: &[Partition], records: &[ListRecord]) -> Self {
        let (row_count, is_version_1) = (footer.row_count as usize, footer.version == FormatVersion::V1 as u32);
        let mut offset = (row_count * get_row_bytes(space)).next_multiple_of(LINE_BYTES);
        let (mut list_locations, mut start_row, mut omitted_block_count) = (Vec::new(), 0, 0);
        for &Partition { end_row, kind_tag } in partitions {
            if PartitionKind::decode(kind_tag) == PartitionKind::Lists {
                let record = records[list_locations.len()];
                let rows = start_row as usize..end_row as usize;
                if !stores_codes(footer.version, space.padded_dimensions, rows.len()) {
                    omitted_block_count += get_inner_blocks(&rows).len();
                }
                let has_biases = PartitionKind::decode(record.kind_tag).has_biases(space.metric);
                let shape = ListShape::new(footer.version, space.padded_dimensions, has_biases);
                list_locations.push(ListLocation {
                    rows: start_row..end_row,
                    offset,
                    record,
                    shape,
                    omitted_block_count,
                });
                let length = match is_version_1 {
                    true => version_1::compute_list_length(record.counts, space.padded_dimensions, has_biases),
                    false => record.counts.compute_length(shape),
                };
                offset = (offset + length).min(usize::MAX / 2);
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
        let footer = centers_end + size_of_val(records) + size_of_val(partitions);
        Self { two_bit_codes, list_locations: list_locations.into(), one_bit_codes, norms, centers, footer }
    }
}
