//! The vectors of a memtable.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use parking_lot::Mutex;
use raftsearch_blockfile::{Corruption, prefetch_lines};
use raftsearch_model::{Metric, VectorSlice};

use crate::append_buffer::{AppendBuffer, FIRST_CHUNK_ROWS};
use crate::encoding::{ABSENT_BYTE, encode_byte_row, encode_code, prepare_vector};
use crate::kernels::{BLOCK_ROWS, CodeWidth, LINE_BYTES, Line, MAX_SCAN_BLOCKS};
use crate::space::{ABSENT_COMPONENT, VectorSpace};

// The blocks of one scan must be contiguous.
const _: () = assert!(FIRST_CHUNK_ROWS.is_multiple_of(MAX_SCAN_BLOCKS));

/// A list becomes sparse when its rows without a vector take this many bytes, and are three quarters of its rows.
const MAX_PADDING_BYTES: usize = 256 << 10;

/// An append-only list of optional vectors. Searches read it without locks while rows are appended.
///
/// Each row gets its byte row at once, and its codes when its block is complete. Only a search that matches a large
/// share of the rows uses the codes. A memtable has no center.
///
/// A sparse list stores nothing but a slot number for a further row without a vector, and is searched exactly.
// The fields that every search reads come first, to share a cache line.
#[repr(C)]
pub struct MemtableVectors {
    space: VectorSpace,
    /// Whether every row has a valid byte row. It is cleared before the first other row is appended.
    is_bounded: AtomicBool,
    /// The number of rows when the list became sparse. Earlier rows are their own slots in `vectors`.
    dense_row_count: AtomicU32,
    byte_rows: AppendBuffer<u8>,
    /// Empty under cosine, where every norm is 1.
    norms: AppendBuffer<f32>,
    vectors: AppendBuffer<u8>,
    /// One row for each complete block.
    block_norms: AppendBuffer<f32>,
    one_bit_codes: AppendBuffer<Line>,
    two_bit_codes: AppendBuffer<Line>,
    /// The slot in `vectors` of each later row.
    sparse_slots: AppendBuffer<u32>,
    scratch: Mutex<Scratch>,
}

#[derive(Default)]
struct Scratch {
    widened: Vec<f32>,
    stored: Vec<u8>,
    residual: Vec<f32>,
    byte_row: Vec<u8>,
    block: Vec<Line>,
    absent_count: usize,
}

impl MemtableVectors {
    /// Creates an empty list without allocating.
    pub fn new(space: VectorSpace) -> Self {
        Self {
            space,
            is_bounded: AtomicBool::new(space.is_quantized()),
            byte_rows: AppendBuffer::new(space.padded_dimensions),
            norms: AppendBuffer::new(1),
            vectors: AppendBuffer::new(space.get_stored_bytes()),
            dense_row_count: AtomicU32::new(u32::MAX),
            sparse_slots: AppendBuffer::new(1),
            scratch: Mutex::default(),
            block_norms: AppendBuffer::new(BLOCK_ROWS),
            one_bit_codes: AppendBuffer::new(CodeWidth::OneBit.get_block_lines(space.padded_dimensions)),
            two_bit_codes: AppendBuffer::new(CodeWidth::TwoBits.get_block_lines(space.padded_dimensions)),
        }
    }

    /// Returns the argument of [`Self::new`].
    pub fn get_space(&self) -> VectorSpace {
        self.space
    }

    /// Appends a row and returns its number, counted from 0. The components of `vector` must be finite.
    ///
    /// # Panics
    /// If the type or length of `vector` differs from the space's.
    pub fn push_row(&self, vector: Option<VectorSlice<'_>>) -> u32 {
        let space = &self.space;
        vector.inspect(|&vector| space.check_shape(vector));
        let Scratch { widened, stored, residual, byte_row, block, absent_count } = &mut *self.scratch.lock();
        let stored =
            vector.map(VectorSlice::as_bytes).filter(|it| it.len() == space.get_stored_bytes()).unwrap_or_else(|| {
                stored.clear();
                space.append_stored_vector(vector, stored);
                stored
            });
        let dense_row_count = self.dense_row_count.load(Ordering::Relaxed);
        if dense_row_count != u32::MAX {
            // The last dense row has no vector.
            let slot = vector.map_or(dense_row_count - 1, |_| self.vectors.push_row(stored));
            return dense_row_count + self.sparse_slots.push_row(&[slot]);
        }
        residual.clear();
        byte_row.clear();
        byte_row.resize(space.padded_dimensions, ABSENT_BYTE);
        let mut norm = ABSENT_COMPONENT;
        if let Some(vector) = vector.filter(|_| space.is_quantized()) {
            space.instruction_set.vectorize(
                #[inline(always)]
                || {
                    residual.resize(space.padded_dimensions, 0.0);
                    if !prepare_vector(space.metric, space.widen_vector(vector, widened), residual) {
                        self.is_bounded.store(false, Ordering::Relaxed);
                    }
                    norm = encode_byte_row(space, residual, byte_row);
                },
            );
        }
        self.byte_rows.push_row(byte_row);
        if space.metric != Metric::Cosine {
            self.norms.push_row(&[norm]);
        }
        let row = self.vectors.push_row(stored);
        if space.is_quantized() && row as usize % BLOCK_ROWS == BLOCK_ROWS - 1 {
            space.instruction_set.vectorize(
                #[inline(always)]
                || self.push_block(row as usize + 1 - BLOCK_ROWS..row as usize + 1, block),
            );
        }
        if vector.is_none() {
            *absent_count += 1;
            if *absent_count * stored.len() >= MAX_PADDING_BYTES && *absent_count * 4 > row as usize * 3 {
                self.is_bounded.store(false, Ordering::Relaxed);
                self.dense_row_count.store(row + 1, Ordering::Relaxed);
            }
        }
        row
    }

    #[inline(always)]
    fn push_block(&self, rows: Range<usize>, block: &mut Vec<Line>) {
        if let Some(norms) = self.norms.get_rows(&rows) {
            self.block_norms.push_row(norms);
        }
        let byte_rows = self.byte_rows.get_rows(&rows).expect("a block lies in one chunk");
        for width in [CodeWidth::OneBit, CodeWidth::TwoBits] {
            block.resize(width.get_block_lines(self.space.padded_dimensions), [0; LINE_BYTES]);
            for (lane, byte_row) in byte_rows.chunks_exact(self.space.padded_dimensions).enumerate() {
                encode_code(width, byte_row, lane, block);
            }
            self.get_codes(width).push_row(block);
        }
    }

    fn get_codes(&self, width: CodeWidth) -> &AppendBuffer<Line> {
        if width == CodeWidth::OneBit { &self.one_bit_codes } else { &self.two_bit_codes }
    }

    /// Returns the vector of `row` as it was written, or `None` if the row has none or does not exist.
    pub fn get_vector(&self, row: u32) -> Option<VectorSlice<'_>> {
        self.get_stored_vector(row).and_then(|stored| self.space.decode_stored_vector(stored))
    }

    #[inline(always)]
    fn get_stored_vector(&self, row: u32) -> Option<&[u8]> {
        match row.checked_sub(self.dense_row_count.load(Ordering::Relaxed)) {
            None => self.vectors.get_row(row),
            Some(index) => self.vectors.get_row(self.sparse_slots.get_row(index)?[0]),
        }
    }

    /// Starts loading the fields that a search reads.
    #[inline]
    pub fn prefetch_fields(&self) {
        prefetch_lines(self, 4);
    }

    /// Returns the bytes of memory that the rows occupy.
    pub fn get_heap_size(&self) -> usize {
        let code_bytes = self.one_bit_codes.get_byte_count() + self.two_bit_codes.get_byte_count();
        let norm_bytes = self.norms.get_byte_count() + self.block_norms.get_byte_count();
        code_bytes + norm_bytes + self.byte_rows.get_byte_count() + self.vectors.get_byte_count()
    }

    /// Returns whether byte rows bound the scores of all rows whose `push_row` happened before this call.
    pub(crate) fn is_bounded(&self) -> bool {
        self.is_bounded.load(Ordering::Relaxed)
    }

    /// Returns the vector of `row` or the marker of its absence.
    #[inline(always)]
    pub(crate) fn read_stored_vector(&self, row: u32) -> Result<&[u8], Corruption> {
        self.get_stored_vector(row).ok_or_else(|| create_row_error(row as usize))
    }

    #[inline(always)]
    pub(crate) fn read_byte_row(&self, row: u32) -> Result<&[u8], Corruption> {
        self.byte_rows.get_row(row).ok_or_else(|| create_row_error(row as usize))
    }

    #[inline(always)]
    pub(crate) fn read_norm(&self, row: u32) -> Result<&f32, Corruption> {
        if self.space.metric == Metric::Cosine {
            return Ok(&1.0);
        }
        self.norms.get_row(row).and_then(<[f32]>::first).ok_or_else(|| create_row_error(row as usize))
    }

    pub(crate) fn read_codes(&self, width: CodeWidth, blocks: &Range<usize>) -> Result<&[Line], Corruption> {
        self.get_codes(width).get_rows(blocks).ok_or_else(|| create_row_error(blocks.end * BLOCK_ROWS - 1))
    }

    pub(crate) fn read_norms(&self, blocks: &Range<usize>) -> Result<&[[f32; BLOCK_ROWS]], Corruption> {
        let norms = self.block_norms.get_rows(blocks).ok_or_else(|| create_row_error(blocks.end * BLOCK_ROWS - 1))?;
        Ok(norms.as_chunks().0)
    }
}

#[cold]
fn create_row_error(row: usize) -> Corruption {
    Corruption::new(format!("the memtable's vectors have no row {row}"))
}
