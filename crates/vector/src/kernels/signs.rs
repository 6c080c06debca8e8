//! The input of the scan over the blocks of lists.
//!
//! A block has one column of [`BLOCK_ROWS`] bytes for each 8 dimensions, with one sign in each bit. Two columns with
//! the rows' scales follow, and optionally two with their biases. Both are the upper halves of `f32` values. A byte
//! shuffle looks up the product of the query with 4 signs of 16 rows or more at once.

use std::array;

use raftsearch_blockfile::prefetch;

use super::{BLOCK_ROWS, LINE_BYTES, SLICE_DIMENSIONS};

/// One byte of each row of a block, or one entry for each value of 4 signs.
pub(crate) type LaneBytes = [u8; BLOCK_ROWS];

/// The columns of the signs of one slice.
pub(crate) type SignSlice = [LaneBytes; SLICE_DIMENSIONS / 8];

/// The tables for the low and for the high half of each column of a slice. Any choice of one entry from each table
/// adds up to at most 255.
pub(crate) type SignTables = [SignSlice; 2];

/// The caller of a scan prefetches this many bytes of each list, and the scan prefetches the rest.
pub(crate) const LIST_PREFETCH_BYTES: usize = 3072;

const FLOAT_COLUMNS: usize = size_of::<u16>();

/// Returns the number of columns of one block.
#[inline(always)]
pub(crate) fn count_sign_block_columns(padded_dimensions: usize, has_biases: bool) -> usize {
    padded_dimensions / 8 + FLOAT_COLUMNS * (1 + usize::from(has_biases))
}

/// Returns the upper half of `value`, which rounds it toward zero.
#[inline(always)]
pub(crate) fn truncate_float(value: f32) -> u16 {
    (value.to_bits() >> 16) as u16
}

/// The scan of one list. A row's score is (sum of entries × `sum_weight` + `scale_weight`) × scale + `constant` + bias.
#[derive(Clone, Copy)]
pub(crate) struct SignScan<'a> {
    pub tables: &'a [SignTables],
    pub blocks: &'a [LaneBytes],
    pub has_biases: bool,
    pub sum_weight: f32,
    pub scale_weight: f32,
    pub constant: f32,
    /// The lowest score of a candidate.
    pub threshold: f32,
    /// The position of the first row of the first block.
    pub first_position: u32,
}

impl SignScan<'_> {
    /// Calls `visit` with the position of the first row and the scores of each block. `sum_entries` returns the sum of
    /// the table entries of each row.
    #[inline(always)]
    pub(super) fn visit_scores(
        &self,
        sum_entries: impl Fn(&[SignSlice], &[SignTables]) -> [i32; BLOCK_ROWS],
        mut visit: impl FnMut(u32, [f32; BLOCK_ROWS]),
    ) {
        // The constant length lets the compiler keep the tables of one slice in registers.
        match (self.tables, self.has_biases) {
            (&[tables], false) => self.visit_scores_with(&[tables], false, &sum_entries, &mut visit),
            _ => self.visit_scores_with(self.tables, self.has_biases, &sum_entries, &mut visit),
        }
    }

    #[inline(always)]
    fn visit_scores_with(
        &self,
        tables: &[SignTables],
        has_biases: bool,
        sum_entries: &impl Fn(&[SignSlice], &[SignTables]) -> [i32; BLOCK_ROWS],
        visit: &mut impl FnMut(u32, [f32; BLOCK_ROWS]),
    ) {
        let Self { sum_weight, scale_weight, constant, first_position: mut position, .. } = *self;
        let block_columns = count_sign_block_columns(tables.len() * SLICE_DIMENSIONS, has_biases);
        let mut later_bytes = self.blocks.as_flattened().get(LIST_PREFETCH_BYTES..).unwrap_or_default();
        let mut blocks = self.blocks;
        while let Some((block, later_blocks)) = blocks.split_at_checked(block_columns) {
            if !later_bytes.is_empty() {
                let (bytes, rest) = later_bytes.split_at(later_bytes.len().min(size_of_val(block)));
                bytes.iter().step_by(LINE_BYTES).for_each(|byte| prefetch(byte));
                later_bytes = rest;
            }
            let (signs, floats) = block.split_at(tables.len() * SLICE_DIMENSIONS / 8);
            let (sums, scales) = (sum_entries(signs.as_chunks().0, tables), read_floats(floats));
            let mut scores: [f32; BLOCK_ROWS] =
                array::from_fn(|lane| (sums[lane] as f32 * sum_weight + scale_weight) * scales[lane] + constant);
            if has_biases {
                let biases = read_floats(&floats[FLOAT_COLUMNS..]);
                scores = array::from_fn(|lane| scores[lane] + biases[lane]);
            }
            visit(position, scores);
            (blocks, position) = (later_blocks, position + BLOCK_ROWS as u32);
        }
    }
}

#[inline(always)]
fn read_floats(columns: &[LaneBytes]) -> [f32; BLOCK_ROWS] {
    let halves: [u16; BLOCK_ROWS] = bytemuck::cast([columns[0], columns[1]]);
    array::from_fn(|lane| f32::from_bits(u32::from(halves[lane]) << 16))
}
