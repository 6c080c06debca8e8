//! The vectors of a memtable.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use raftsearch_model::Metric;

use crate::append_buffer::AppendBuffer;
use crate::encoding::{ABSENT_BYTE, encode_byte_row, prepare_vector};
use crate::space::{ABSENT_COMPONENT, VectorSpace, filter_present};

/// An append-only list of optional vectors. Searches read it without locks while rows are appended.
///
/// A tenant's rows are scattered over a memtable, so reading a code would cost the same cache miss as reading a byte
/// row. A memtable therefore has no codes, and no center.
// The fields that every search reads come first, to share a cache line.
#[repr(C)]
pub struct MemtableVectors {
    space: VectorSpace,
    /// Whether every row has a valid byte row. It is cleared before the first other row is appended.
    is_bounded: AtomicBool,
    byte_rows: AppendBuffer<u8>,
    /// Empty under cosine, where every norm is 1.
    norms: AppendBuffer<f32>,
    vectors: AppendBuffer<f32>,
    scratch: Mutex<Scratch>,
}

#[derive(Default)]
struct Scratch {
    residual: Vec<f32>,
    byte_row: Vec<u8>,
}

impl MemtableVectors {
    /// Creates an empty list without allocating.
    pub fn new(space: VectorSpace) -> Self {
        Self {
            space,
            is_bounded: AtomicBool::new(space.is_quantized()),
            byte_rows: AppendBuffer::new(space.padded_dimensions),
            norms: AppendBuffer::new(1),
            vectors: AppendBuffer::new(space.dimensions),
            scratch: Mutex::default(),
        }
    }

    /// Appends a row and returns its number, counted from 0. The components of `vector` must be finite.
    ///
    /// # Panics
    /// If the length of `vector` differs from the space's dimensions.
    pub fn push_row(&self, vector: Option<&[f32]>) -> u32 {
        let space = &self.space;
        vector.inspect(|vector| space.check_length(vector));
        let Scratch { residual, byte_row } = &mut *self.scratch.lock();
        residual.clear();
        byte_row.clear();
        byte_row.resize(space.padded_dimensions, ABSENT_BYTE);
        let mut norm = 0.0;
        match vector {
            Some(vector) if space.is_quantized() => space.instruction_set.vectorize(
                #[inline(always)]
                || {
                    residual.resize(space.padded_dimensions, 0.0);
                    if !prepare_vector(space.metric, vector, residual) {
                        self.is_bounded.store(false, Ordering::Relaxed);
                    }
                    norm = encode_byte_row(space, residual, byte_row);
                },
            ),
            Some(_) => {}
            None => residual.resize(space.dimensions, ABSENT_COMPONENT),
        }
        self.byte_rows.push_row(byte_row);
        if space.metric != Metric::Cosine {
            self.norms.push_row(&[norm]);
        }
        self.vectors.push_row(vector.unwrap_or(residual))
    }

    /// Returns the vector of `row` as it was written, or `None` if the row has none or does not exist.
    pub fn get_vector(&self, row: u32) -> Option<&[f32]> {
        self.get_stored_vector(row).and_then(filter_present)
    }

    /// Returns the bytes of memory that the rows occupy.
    pub fn get_heap_size(&self) -> usize {
        self.byte_rows.get_byte_count() + self.norms.get_byte_count() + self.vectors.get_byte_count()
    }

    /// Returns whether byte rows bound the scores of all rows whose `push_row` happened before this call.
    pub(crate) fn is_bounded(&self) -> bool {
        self.is_bounded.load(Ordering::Relaxed)
    }

    /// Returns the vector of `row` or the marker of its absence, without loading it from memory.
    #[inline(always)]
    pub(crate) fn get_stored_vector(&self, row: u32) -> Option<&[f32]> {
        self.vectors.get_row(row)
    }

    /// Returns the byte row and norm of `row`, without loading them from memory.
    #[inline(always)]
    pub(crate) fn get_byte_row(&self, row: u32) -> Option<(&[u8], &f32)> {
        let norm = if self.space.metric == Metric::Cosine { &1.0 } else { self.norms.get_row(row)?.first()? };
        Some((self.byte_rows.get_row(row)?, norm))
    }
}
