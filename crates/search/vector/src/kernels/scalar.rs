//! The reference kernels, in portable code.

use std::array;

use super::signs::SignSlice;
use super::{
    BLOCK_ROWS, BlockSelection, Candidates, CodeScan, LaneBytes, Line, QuerySlice, SLICE_DIMENSIONS, SignTables,
};

pub(super) fn vectorize<T>(function: impl FnOnce() -> T) -> T {
    function()
}

pub(super) fn scan_codes<const BITS: usize>(scan: &CodeScan<'_>, candidates: &mut Candidates) {
    scan.visit_blocks::<BITS, _>(scan.query, |query, block| {
        for lane in (0..BLOCK_ROWS).filter(|lane| block.mask >> lane & 1 == 1) {
            let slices = block.codes.chunks_exact(2 * BITS).zip(query);
            let product = slices.map(|(lines, query)| multiply_lane::<BITS>(lines, lane, query)).sum();
            let score = scan.formula.evaluate(product, block.norms[lane]);
            if score >= scan.threshold {
                candidates.push(score, scan.first_position + (block.index * BLOCK_ROWS + lane) as u32);
            }
        }
    });
}

#[inline(never)]
pub(super) fn sum_entries(signs: &SignSlice, [low_tables, high_tables]: &SignTables) -> LaneBytes {
    let mut sums = LaneBytes::default();
    for ((column, low_table), high_table) in signs.iter().zip(low_tables).zip(high_tables) {
        for (sum, &byte) in sums.iter_mut().zip(column) {
            *sum += low_table[usize::from(byte & 15)] + high_table[usize::from(byte >> 4)];
        }
    }
    sums
}

#[inline(never)]
pub(super) fn compare_levels(levels: &LaneBytes, minimum: u8) -> u32 {
    levels.iter().rev().fold(0, |mask, &level| mask << 1 | u32::from(level >= minimum))
}

pub(super) fn find_max_level(levels: &LaneBytes) -> u8 {
    levels.iter().copied().fold(0, u8::max)
}

pub(super) fn select_blocks(selection: &BlockSelection<'_>, output: &mut Candidates) {
    for (group, start) in (0..selection.block_count).step_by(BLOCK_ROWS).enumerate() {
        let [means, priorities] = selection.compute_scores(group);
        for lane in (0..BLOCK_ROWS.min(selection.block_count - start)).filter(|&it| priorities[it] >= selection.minimum)
        {
            output.push(means[lane], selection.first_block + (start + lane) as u32);
        }
    }
}

pub(super) fn multiply_centroids<const COUNT: usize>(
    block: &[[Line; 8]],
    queries: [&[QuerySlice]; COUNT],
) -> [[i32; BLOCK_ROWS]; COUNT] {
    queries.map(|query| {
        array::from_fn(|lane| {
            block.iter().zip(query).map(|(lines, query)| multiply_lane::<4>(lines, lane, query)).sum()
        })
    })
}

/// Returns the dot product of `query` with the code of row `lane` in the `lines` of one slice.
fn multiply_lane<const BITS: usize>(lines: &[Line], lane: usize, query: &QuerySlice) -> i32 {
    let multiply_component = |(dimension, &component): (usize, &i8)| {
        let (field, line, byte) = (dimension / (8 * BITS), dimension / 4 % (2 * BITS), dimension % 4);
        i32::from(lines[line][lane * 4 + byte] >> (BITS * field) & ((1 << BITS) - 1)) * i32::from(component)
    };
    query.iter().enumerate().map(multiply_component).sum()
}

pub(super) fn multiply_bytes(byte_row: &[[u8; SLICE_DIMENSIONS]], query: &[QuerySlice]) -> i32 {
    let pairs = byte_row.as_flattened().iter().zip(query.as_flattened());
    pairs.map(|(&byte, &component)| i32::from(byte) * i32::from(component)).sum()
}

pub(super) fn select_candidates(input: &Candidates, minimum: f32, limit: f32, output: &mut Candidates) {
    select_candidates_from(0, input, minimum, limit, output);
}

/// Like [`select_candidates`], but ignores the candidates before index `start`.
#[inline]
pub(super) fn select_candidates_from(
    start: usize,
    input: &Candidates,
    minimum: f32,
    limit: f32,
    output: &mut Candidates,
) {
    for (&score, &position) in input.get_scores()[start..].iter().zip(&input.get_positions()[start..]) {
        if (minimum..limit).contains(&score) {
            output.push(score, position);
        }
    }
}
