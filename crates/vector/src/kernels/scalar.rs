//! The reference kernels, in portable code.

use super::{BLOCK_ROWS, Candidates, CodeScan, QuerySlice, SLICE_DIMENSIONS};

pub(super) fn vectorize<T>(function: impl FnOnce() -> T) -> T {
    function()
}

pub(super) fn scan_codes<const BITS: usize>(scan: &CodeScan<'_>, candidates: &mut Candidates) {
    scan.visit_blocks::<BITS, _>(scan.query, |query, block| {
        for lane in (0..BLOCK_ROWS).filter(|lane| block.mask >> lane & 1 == 1) {
            let mut product = 0;
            for (lines, query) in block.codes.chunks_exact(2 * BITS).zip(query) {
                for (dimension, &component) in query.iter().enumerate() {
                    let (field, line, byte) = (dimension / (8 * BITS), dimension / 4 % (2 * BITS), dimension % 4);
                    product += i32::from(lines[line][lane * 4 + byte] >> (BITS * field) & ((1 << BITS) - 1))
                        * i32::from(component);
                }
            }
            let score = scan.formula.evaluate(product, block.norms[lane]);
            if score >= scan.threshold {
                candidates.push(score, scan.first_position + (block.index * BLOCK_ROWS + lane) as u32);
            }
        }
    });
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
