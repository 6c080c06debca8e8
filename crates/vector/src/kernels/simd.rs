//! The loops that all SIMD instruction sets share.
//!
//! Each loop first computes masks, and only then appends the selected lanes. That shortens the dependency chain of
//! each iteration, and most blocks have nothing to append.

use std::array;
use std::mem::MaybeUninit;

use super::candidates::Appender;
use super::signs::SignSlice;
use super::{BLOCK_ROWS, Candidates, CodeScan, Line, MAX_SCAN_BLOCKS, ScoreFormula, SignScan, SignTables, scalar};

pub(super) type Products = [i32; BLOCK_ROWS];
pub(super) type Scores = [f32; BLOCK_ROWS];
pub(super) type Positions = [u32; BLOCK_ROWS];

static LANE_INDEXES: Positions = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15];

/// The operations on one block that an instruction set provides.
///
/// Safety of every method: the CPU supports the instruction set.
pub(super) trait BlockOperations {
    /// Evaluates `formula` in each lane.
    unsafe fn compute_scores(products: Products, norms: &Scores, formula: &ScoreFormula) -> Scores;

    /// Returns one bit for each score that is at least `minimum`.
    unsafe fn compare_scores(scores: &Scores, minimum: f32) -> u16;

    /// Appends the lanes in `mask`, for which `appender` must have room.
    unsafe fn append_masked(appender: &mut Appender<'_>, mask: u16, scores: &Scores, positions: &Positions);
}

/// `multiply` returns the dot product of each row of a block with `query`, which is derived from `scan.query`.
///
/// # Safety
/// The CPU supports the instruction set of `T`.
#[inline(always)]
pub(super) unsafe fn scan_codes<T: BlockOperations, const BITS: usize, Q: Copy>(
    scan: &CodeScan<'_>,
    query: &[Q],
    multiply: impl Fn(&[Line], &[Q]) -> Products,
    candidates: &mut Candidates,
) {
    #[repr(align(64))]
    struct AlignedScores([MaybeUninit<Scores>; MAX_SCAN_BLOCKS]);
    let mut block_scores = AlignedScores([MaybeUninit::uninit(); MAX_SCAN_BLOCKS]);
    let mut masks = [0; MAX_SCAN_BLOCKS];
    let mut selected_blocks = 0u64;
    let (formula, threshold) = (scan.formula, scan.threshold);
    scan.visit_blocks::<BITS, Q>(
        query,
        #[inline(always)]
        |query, block| {
            // SAFETY: guaranteed by the caller.
            let scores = unsafe { T::compute_scores(multiply(block.codes, query), block.norms, &formula) };
            // SAFETY: as above.
            let mask = block.mask & unsafe { T::compare_scores(&scores, threshold) };
            block_scores.0[block.index].write(scores);
            masks[block.index] = mask;
            selected_blocks |= u64::from(mask != 0) << block.index;
        },
    );
    let mut appender = candidates.create_appender(scan.masks.len() * BLOCK_ROWS);
    while selected_blocks != 0 {
        let index = selected_blocks.trailing_zeros() as usize;
        selected_blocks &= selected_blocks - 1;
        let first_position = scan.first_position + (index * BLOCK_ROWS) as u32;
        let positions = array::from_fn(|lane| first_position.wrapping_add(LANE_INDEXES[lane]));
        // SAFETY: the scores of a selected block are initialized, and the appender has room for every row.
        unsafe { T::append_masked(&mut appender, masks[index], block_scores.0[index].assume_init_ref(), &positions) };
    }
}

/// `sum_entries` returns the sum of the table entries of each row of a block. Many blocks have a candidate, so this
/// loop appends at once.
///
/// # Safety
/// The CPU supports the instruction set of `T`.
#[inline(always)]
pub(super) unsafe fn scan_signs<T: BlockOperations>(
    scan: &SignScan<'_>,
    sum_entries: impl Fn(&[SignSlice], &[SignTables]) -> Products,
    candidates: &mut Candidates,
) {
    // Every block has at least 2 columns.
    let (mut appender, threshold) = (candidates.create_appender(scan.blocks.len() / 2 * BLOCK_ROWS), scan.threshold);
    scan.visit_scores(
        sum_entries,
        #[inline(always)]
        |first_position, scores| {
            let positions = array::from_fn(|lane| first_position.wrapping_add(LANE_INDEXES[lane]));
            // SAFETY: guaranteed by the caller, and the appender has room for every row.
            unsafe { T::append_masked(&mut appender, T::compare_scores(&scores, threshold), &scores, &positions) };
        },
    );
}

/// # Safety
/// The CPU supports the instruction set of `T`.
#[inline(always)]
pub(super) unsafe fn select_candidates<T: BlockOperations>(
    input: &Candidates,
    minimum: f32,
    limit: f32,
    output: &mut Candidates,
) {
    const STEP_BLOCKS: usize = 4;
    let scores = input.get_scores().as_chunks::<BLOCK_ROWS>().0;
    let positions = input.get_positions().as_chunks::<BLOCK_ROWS>().0;
    let mut appender = output.create_appender(input.len());
    for (scores, positions) in scores.chunks(STEP_BLOCKS).zip(positions.chunks(STEP_BLOCKS)) {
        let mut masks = 0u64;
        for scores in scores.iter().rev() {
            // SAFETY: guaranteed by the caller.
            let mask = unsafe { T::compare_scores(scores, minimum) & !T::compare_scores(scores, limit) };
            masks = masks << BLOCK_ROWS | u64::from(mask);
        }
        for (scores, positions) in scores.iter().zip(positions) {
            // SAFETY: the appender has room for all of `input`.
            unsafe { T::append_masked(&mut appender, masks as u16, scores, positions) };
            masks >>= BLOCK_ROWS;
        }
    }
    drop(appender);
    scalar::select_candidates_from(scores.len() * BLOCK_ROWS, input, minimum, limit, output);
}
