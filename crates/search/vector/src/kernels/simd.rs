//! The loops that all SIMD instruction sets share.
//!
//! Each loop first computes masks, and only then appends the selected lanes. That shortens the dependency chain of
//! each iteration, and most blocks have nothing to append.

use std::mem::MaybeUninit;

use raftsearch_blockfile::prefetch;

use super::candidates::Appender;
use super::{BLOCK_ROWS, BlockSelection, Candidates, CodeScan, Line, MAX_SCAN_BLOCKS, ScoreFormula, map_lanes, scalar};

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

/// The scores of the blocks of one scan, and the rows that have reached its threshold.
#[repr(C, align(64))]
struct BlockScores {
    scores: [MaybeUninit<Scores>; MAX_SCAN_BLOCKS],
    masks: [MaybeUninit<u16>; MAX_SCAN_BLOCKS],
}

/// Calls `scan`, which stores the scores and the mask of blocks and returns one bit for each of those whose mask is
/// not 0, and then appends the rows in these masks to `candidates`.
///
/// # Safety
/// The CPU supports the instruction set of `T`, and `scan` returns no bit of a block that it has not stored.
#[inline(always)]
unsafe fn collect_candidates<T: BlockOperations>(
    first_position: u32,
    candidates: &mut Candidates,
    scan: impl FnOnce(&mut BlockScores) -> u64,
) {
    let mut blocks = const { BlockScores { scores: [MaybeUninit::uninit(); _], masks: [MaybeUninit::uninit(); _] } };
    let mut selected_blocks = scan(&mut blocks);
    let mut appender = candidates.create_appender(selected_blocks.count_ones() as usize * BLOCK_ROWS);
    while selected_blocks != 0 {
        let index = selected_blocks.trailing_zeros() as usize;
        selected_blocks &= selected_blocks - 1;
        let block_position = first_position + (index * BLOCK_ROWS) as u32;
        let positions = map_lanes(|lane| block_position.wrapping_add(LANE_INDEXES[lane]));
        // SAFETY: a selected block is initialized, and the appender has room for all of its rows.
        unsafe {
            let (mask, scores) = (blocks.masks[index].assume_init(), blocks.scores[index].assume_init_ref());
            T::append_masked(&mut appender, mask, scores, &positions);
        }
    }
}

impl BlockScores {
    /// Stores the block at `index`, and returns its bit if `mask` is not 0.
    #[inline(always)]
    fn store_block(&mut self, index: usize, scores: Scores, mask: u16) -> u64 {
        self.scores[index].write(scores);
        self.masks[index].write(mask);
        u64::from(mask != 0) << index
    }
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
    let (formula, threshold) = (scan.formula, scan.threshold);
    // SAFETY: the caller guarantees the instruction set, and every bit comes from `store_block`.
    unsafe {
        collect_candidates::<T>(
            scan.first_position,
            candidates,
            #[inline(always)]
            |blocks| {
                let mut selected_blocks = 0;
                scan.visit_blocks::<BITS, Q>(
                    query,
                    #[inline(always)]
                    |query, block| {
                        let scores = T::compute_scores(multiply(block.codes, query), block.norms, &formula);
                        selected_blocks |=
                            blocks.store_block(block.index, scores, block.mask & T::compare_scores(&scores, threshold));
                    },
                );
                selected_blocks
            },
        )
    }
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
        if masks == 0 {
            continue;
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

/// # Safety
/// The CPU supports the instruction set of `T`.
#[inline(always)]
pub(super) unsafe fn select_blocks<T: BlockOperations>(selection: &BlockSelection<'_>, output: &mut Candidates) {
    const PREFETCH_GROUPS: usize = 64;
    let mut appender = output.create_appender(selection.block_count);
    let mut positions = map_lanes(|lane| selection.first_block + LANE_INDEXES[lane]);
    for (group, start) in (0..selection.block_count).step_by(BLOCK_ROWS).enumerate() {
        prefetch(selection.shapes.as_ptr().wrapping_add(group + PREFETCH_GROUPS));
        let [means, priorities] = selection.compute_scores(group);
        let block_mask = !(u32::MAX << BLOCK_ROWS.min(selection.block_count - start)) as u16;
        // SAFETY: the caller guarantees the instruction set, and the appender has room for every block.
        unsafe {
            let mask = T::compare_scores(&priorities, selection.minimum) & block_mask;
            T::append_masked(&mut appender, mask, &means, &positions);
        }
        positions = map_lanes(|lane| positions[lane] + BLOCK_ROWS as u32);
    }
}
