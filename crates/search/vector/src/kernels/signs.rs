//! The input of the scan over the blocks of lists.
//!
//! A block has one column of [`BLOCK_ROWS`] bytes for each 8 dimensions, with one sign in each bit. Two columns with
//! the rows' scales follow, and optionally two with their biases. Both are the upper halves of `f32` values. A byte
//! shuffle looks up the product of the query with 4 signs of 16 rows or more at once.
//!
//! A 2-bit code is twice the sign plus another sign, its low bit. Low bits have blocks of their own, without scales
//! or biases.

use raftsearch_blockfile::prefetch;

use super::{BLOCK_ROWS, LINE_BYTES, SLICE_DIMENSIONS, map_lanes};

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

/// The scan of one list, of at most [`super::MAX_SCAN_BLOCKS`] blocks. A row's score is (sum of entries × `sum_weight` + `scale_weight`) × scale + `constant` + bias.
#[derive(Clone, Copy)]
pub(crate) struct SignScan<'a> {
    pub tables: &'a [SignTables],
    pub blocks: &'a [LaneBytes],
    /// One for each of `blocks`, or empty to scan only the signs.
    pub low_blocks: &'a [LaneBytes],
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
    /// Calls `visit` with the index and the scores of each block. `sum_entries` returns the sum of
    /// the table entries of each row.
    #[inline(always)]
    pub(super) fn visit_scores(
        &self,
        sum_entries: impl Fn(&[SignSlice], &[SignTables]) -> [i32; BLOCK_ROWS],
        mut visit: impl FnMut(usize, [f32; BLOCK_ROWS]),
    ) {
        // The constant length lets the compiler keep the tables of one slice in registers.
        match (self.tables, self.has_biases, self.low_blocks.is_empty()) {
            (&[tables], false, true) => self.visit_scores_with(&[tables], false, false, &sum_entries, &mut visit),
            (&[tables], false, false) => self.visit_scores_with(&[tables], false, true, &sum_entries, &mut visit),
            (tables, has_biases, is_empty) => {
                self.visit_scores_with(tables, has_biases, !is_empty, &sum_entries, &mut visit)
            }
        }
    }

    #[inline(always)]
    fn visit_scores_with(
        &self,
        tables: &[SignTables],
        has_biases: bool,
        has_low_bits: bool,
        sum_entries: &impl Fn(&[SignSlice], &[SignTables]) -> [i32; BLOCK_ROWS],
        visit: &mut impl FnMut(usize, [f32; BLOCK_ROWS]),
    ) {
        let Self { sum_weight, scale_weight, constant, .. } = *self;
        let block_columns = count_sign_block_columns(tables.len() * SLICE_DIMENSIONS, has_biases);
        let sign_columns = tables.len() * SLICE_DIMENSIONS / 8;
        let (mut blocks, mut low_blocks, mut index) = (self.blocks, self.low_blocks, 0);
        while !blocks.is_empty() {
            let block = take_block(&mut blocks, block_columns);
            let mut sums = sum_entries(block[..sign_columns].as_chunks().0, tables);
            if has_low_bits {
                let low_sums = sum_entries(take_block(&mut low_blocks, sign_columns).as_chunks().0, tables);
                sums = map_lanes(|lane| 2 * sums[lane] + low_sums[lane]);
            }
            let floats = &block[sign_columns..];
            let scales = read_floats(floats);
            let mut scores: [f32; BLOCK_ROWS] =
                map_lanes(|lane| (sums[lane] as f32 * sum_weight + scale_weight) * scales[lane] + constant);
            if has_biases {
                let biases = read_floats(&floats[FLOAT_COLUMNS..]);
                scores = map_lanes(|lane| scores[lane] + biases[lane]);
            }
            visit(index, scores);
            index += 1;
        }
    }
}

/// Removes the first block from `blocks`, and prefetches the bytes at [`LIST_PREFETCH_BYTES`] from it.
#[inline(always)]
fn take_block<'a>(blocks: &mut &'a [LaneBytes], column_count: usize) -> &'a [LaneBytes] {
    if size_of_val(*blocks) > LIST_PREFETCH_BYTES {
        let later_bytes = blocks.as_flattened()[LIST_PREFETCH_BYTES..].as_ptr();
        (0..(column_count * BLOCK_ROWS).div_ceil(LINE_BYTES))
            .for_each(|line| prefetch(later_bytes.wrapping_add(line * LINE_BYTES)));
    }
    blocks.split_off(..column_count).expect("a list has whole blocks")
}

#[inline(always)]
fn read_floats(columns: &[LaneBytes]) -> [f32; BLOCK_ROWS] {
    let halves: [u16; BLOCK_ROWS] = bytemuck::cast([columns[0], columns[1]]);
    map_lanes(|lane| f32::from_bits(u32::from(halves[lane]) << 16))
}
