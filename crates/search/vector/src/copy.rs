//! Byte rows, codes and lists of vectors that are stored elsewhere.

use std::io;
use std::ops::Range;

use raftsearch_blockfile::{Corruption, Section};
use raftsearch_model::{FormatVersion, VectorSlice};

use crate::kernels::SIGN_BLOCK_ROWS;
use crate::segment::PartitionKind;
use crate::{SegmentVectors, SegmentVectorsWriter, VectorSpace};

/// A segment's section in memory, without its vectors. A copy of one tenant's rows from many segments is searched
/// faster than those: it is one source, and larger lists let a search scan a smaller share of their rows.
pub struct QuantizedCopy {
    pub(crate) rows: SegmentVectors,
    byte_count: usize,
}

impl QuantizedCopy {
    /// Returns about how many bytes a row takes at most, or `None` if `space` is not quantized.
    pub fn estimate_row_bytes(space: VectorSpace) -> Option<usize> {
        space.is_quantized().then_some(space.padded_dimensions * 3 / 2 + 24)
    }

    /// Returns the memory that the copy occupies.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the lanes of the tenant that has `rows`.
    pub fn list_row_lanes(&self, rows: Range<u32>) -> Result<RowLanes, Corruption> {
        self.rows.check_rows(&rows)?;
        let mut row_lanes = RowLanes::default();
        if self.rows.find_partition(rows.start) == (PartitionKind::Lists, rows.end)
            && let (first_row, _, Some(lists)) = self.rows.read_lists(rows.start)?
            && first_row == rows.start
        {
            row_lanes = RowLanes { lanes: vec![u32::MAX; rows.len()], block_count: lists.details.len() };
            for (lane, row) in (0..).zip(lists.iterate_lane_rows()) {
                row_lanes.lanes.get_mut(row as usize).into_iter().for_each(|output| *output = lane);
            }
        }
        Ok(row_lanes)
    }

    /// Starts loading the fields that a search reads.
    #[inline]
    pub fn prefetch_fields(&self) {
        self.rows.prefetch_fields();
    }
}

/// The position of each row of a tenant in its lists. A *lane mask* has one word for each block of the lists, and one
/// bit for each of those positions. It lets a search skip a row without reading which row it is.
#[derive(Default)]
pub struct RowLanes {
    lanes: Vec<u32>,
    /// The length of a lane mask, which is 0 if the tenant has no lists.
    pub block_count: usize,
}

impl RowLanes {
    /// Sets the bit in `lane_mask` of the row at `offset` from the tenant's first row, if it has one.
    #[inline]
    pub fn set_lane(&self, offset: u32, lane_mask: &mut [u32]) {
        if let Some(&lane) = self.lanes.get(offset as usize)
            && let Some(word) = lane_mask.get_mut(lane as usize / SIGN_BLOCK_ROWS)
        {
            *word |= 1 << (lane as usize % SIGN_BLOCK_ROWS);
        }
    }
}

/// Builds a [`QuantizedCopy`].
pub struct QuantizedCopyWriter {
    space: VectorSpace,
    writer: SegmentVectorsWriter,
    bytes: Vec<u8>,
}

impl QuantizedCopyWriter {
    /// Reserves memory for `row_count` rows.
    pub fn new(space: VectorSpace, row_count: usize) -> Self {
        let bytes = Vec::with_capacity(row_count * QuantizedCopy::estimate_row_bytes(space).unwrap_or(0));
        let space = VectorSpace { stores_vectors: false, ..space };
        // Version 4 adds only the codes for a search from the disk.
        Self { space, writer: SegmentVectorsWriter::new(space, FormatVersion::V3), bytes }
    }

    /// See [`SegmentVectorsWriter::push_tenant_with`].
    pub fn push_tenant_with<'a, V: Into<VectorSlice<'a>>, E: From<io::Error> + 'static>(
        &mut self,
        row_count: usize,
        read_vector: impl Fn(usize) -> Result<Option<V>, E>,
    ) -> Result<(), E> {
        self.writer.push_tenant_with(row_count, read_vector, &mut self.bytes)
    }

    /// Returns the copy of all pushed rows, which are numbered from 0.
    pub fn finish(mut self) -> Result<QuantizedCopy, Corruption> {
        self.writer.finish(&mut self.bytes).expect("writing to memory does not fail");
        let byte_count = self.bytes.len();
        Ok(QuantizedCopy { rows: SegmentVectors::open(self.space, Section::from_bytes(self.bytes))?, byte_count })
    }
}
