//! Byte rows, codes and lists of vectors that are stored elsewhere.

use std::io;

use raftsearch_blockfile::{Corruption, Section};
use raftsearch_model::{FormatVersion, VectorSlice};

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

    /// Starts loading the fields that a search reads.
    #[inline]
    pub fn prefetch_fields(&self) {
        self.rows.prefetch_fields();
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
        Self { space, writer: SegmentVectorsWriter::new(space, FormatVersion::LATEST), bytes }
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
