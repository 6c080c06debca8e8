//! Selects blocks by priority, and scans them without a threshold or a branch that depends on their content.

use raftsearch_blockfile::prefetch;
use raftsearch_runtime::should_stop;

use super::list_query::ListQuery;
use super::listed_range::ListedRange;
use super::prefetch_slice;
use super::selection::estimate_cutoff;
use super::unscanned_sample::UnscannedSample;
use crate::kernels::{
    BLOCK_ROWS, BlockBounds, Candidates, InstructionSet, LaneBytes, SIGN_BLOCK_ROWS, SignSlice, SignTables,
};
use crate::lists::PRIORITY_DEVIATIONS;

/// How far ahead of the scan its blocks are prefetched.
const PREFETCH_BYTES: usize = 8 << 10;

/// The number of blocks between two calls of [`should_stop`].
const STEP_BLOCKS: usize = 256;

/// The additional margin of a block whose rows all have the same offset, in standard deviations of the scores.
const COMMON_ERROR: f32 = 2.0;

/// The last `n` bytes of the first half and those that follow are the mask of the first `n` lanes.
static LANE_MASKS: [LaneBytes; 2] = [[u8::MAX; SIGN_BLOCK_ROWS], [0; SIGN_BLOCK_ROWS]];

/// Identifies a scanned block.
#[derive(Clone, Copy)]
pub(super) struct BlockOrigin {
    pub range_index: u32,
    pub block: u32,
}

/// The result of a scan. The three arrays have one element for each block.
#[derive(Default)]
pub(super) struct ScannedBlocks {
    pub bounds: Vec<BlockBounds>,
    pub origins: Vec<BlockOrigin>,
    /// The greatest bound of each block, at the position that is its index.
    pub maxima: Candidates,
}

pub(super) struct ListScanner {
    instruction_set: InstructionSet,
    /// What a bound adds to an estimate, in standard deviations of the scores.
    margin: f32,
    list_scores: Vec<[f32; BLOCK_ROWS]>,
    priorities: Candidates,
    selected: Candidates,
    pub blocks: ScannedBlocks,
    pub unscanned: UnscannedSample,
}

impl ListScanner {
    /// Reserves memory for `block_count` scanned blocks.
    pub fn new(instruction_set: InstructionSet, margin: f32, range_count: usize, block_count: usize) -> Self {
        let (list_scores, priorities, selected, maxima) = Default::default();
        let (bounds, origins) = (Vec::with_capacity(block_count), Vec::with_capacity(block_count));
        let mut blocks = ScannedBlocks { bounds, origins, maxima };
        blocks.maxima.reserve(block_count);
        Self {
            instruction_set,
            margin,
            list_scores,
            priorities,
            selected,
            blocks,
            unscanned: UnscannedSample::new(range_count),
        }
    }

    /// Selects those of the best `share` of the blocks of `range` that have not been scanned and may reach `threshold`,
    /// and lowers its cutoff.
    pub fn select_blocks(&mut self, range: &mut ListedRange<'_>, query: &ListQuery, share: f32, threshold: f32) {
        let Self { instruction_set, list_scores, priorities, selected, unscanned, .. } = self;
        let (directory, query, last_cutoff) = (range.lists.directory, &query.centroid_query, range.cutoff);
        instruction_set.vectorize(
            #[inline(always)]
            || {
                let scores = priorities.resize_indexed(directory.radii.len());
                directory.compute_priorities(*instruction_set, query, range.form.uses_biases, list_scores, scores);
                range.cutoff = last_cutoff.min(estimate_cutoff(scores, (share * scores.len() as f32) as usize + 1));
                unscanned.add_range(range, scores, query.deviation);
                if threshold > f32::NEG_INFINITY {
                    let radius_weight =
                        (directory.header.shares.max_deviations - PRIORITY_DEVIATIONS) * query.deviation;
                    for (score, radius) in scores.iter_mut().zip(directory.radii) {
                        let max_score = *score + range.form.constant + radius.to_f32() * radius_weight;
                        *score = if max_score < threshold { f32::NAN } else { *score };
                    }
                }
            },
        );
        selected.clear();
        instruction_set.select_candidates(priorities, range.cutoff, last_cutoff, selected);
    }

    /// Scans the selected blocks of `range`.
    pub fn scan_blocks(&mut self, range_index: u32, range: &ListedRange<'_>, query: &ListQuery) {
        self.instruction_set.vectorize(
            #[inline(always)]
            || {
                // The constant length lets the compiler keep the tables of one slice in registers.
                match (&query.tables[..], range.form.uses_biases) {
                    (&[tables], false) => self.scan_blocks_with(range, query, &[tables], false),
                    (tables, uses_biases) => self.scan_blocks_with(range, query, tables, uses_biases),
                }
                let ScannedBlocks { bounds, origins, maxima } = &mut self.blocks;
                let start = origins.len();
                for (maximum, bounds) in maxima.resize_indexed(bounds.len())[start..].iter_mut().zip(&bounds[start..]) {
                    // Keeps the compiler from vectorizing across blocks, with gathers.
                    *maximum = std::hint::black_box(bounds).compute_maximum();
                }
                let blocks = &self.selected.get_positions()[..bounds.len() - start];
                origins.extend(blocks.iter().map(|&block| BlockOrigin { range_index, block }));
            },
        );
    }

    #[inline(always)]
    fn scan_blocks_with(
        &mut self,
        range: &ListedRange<'_>,
        query: &ListQuery,
        tables: &[SignTables],
        uses_biases: bool,
    ) {
        let (lists, constant, blocks) = (range.lists, range.form.constant, self.selected.get_positions());
        let get_signs = |block: u32| &lists.signs[block as usize * tables.len()..][..tables.len()];
        let prefetch_block = |block: u32| {
            prefetch_slice(get_signs(block));
            prefetch(lists.details.as_ptr().wrapping_add(block as usize));
            if uses_biases {
                prefetch(&lists.penalties[block as usize]);
            }
        };
        let distance = PREFETCH_BYTES.div_ceil(tables.len() * size_of::<SignSlice>());
        blocks.iter().take(distance).for_each(|&block| prefetch_block(block));
        let (deviation, level_step, min_level) =
            (query.centroid_query.deviation, query.level_step, query.zero_level as u8);
        let radius_weight = (self.margin - PRIORITY_DEVIATIONS) * deviation - query.zero_level * level_step;
        let coherence_weight = COMMON_ERROR / 255.0 * deviation;
        let start = self.blocks.bounds.len();
        self.blocks.bounds.resize(start + blocks.len(), BlockBounds::default());
        let outputs = self.selected.get_scores().iter().zip(&mut self.blocks.bounds[start..]);
        for (index, (&block, (&priority, BlockBounds { levels, offset, weight }))) in
            blocks.iter().zip(outputs).enumerate()
        {
            if index % STEP_BLOCKS == 0 && should_stop(STEP_BLOCKS * 20 * tables.len()) {
                return;
            }
            prefetch_block(blocks[(index + distance).min(blocks.len() - 1)]);
            let (details, radius) = (lists.details[block as usize], lists.directory.radii[block as usize].to_f32());
            *offset = priority + constant + radius * (radius_weight + coherence_weight * f32::from(details.coherence));
            *weight = radius * level_step;
            let mask_start = SIGN_BLOCK_ROWS.saturating_sub(details.row_count.into());
            let mask: &LaneBytes = LANE_MASKS.as_flattened()[mask_start..].first_chunk().expect("a whole mask");
            let mut estimates = compute_levels(self.instruction_set, get_signs(block), tables);
            for lane in 0..SIGN_BLOCK_ROWS {
                // A negative estimate, scaled by the radius, would be too low for a row with a shorter offset.
                estimates[lane] = estimates[lane].max(min_level) & mask[lane];
            }
            *levels = estimates;
            if uses_biases {
                let factor = u32::from((256.0 * details.penalty_step.to_f32() / *weight) as u16);
                for (level, &penalty) in levels.iter_mut().zip(&lists.penalties[block as usize]) {
                    let decrement = (((u32::from(penalty) << 8) * factor) >> 16) as u16;
                    *level = u16::from(*level).saturating_sub(decrement) as u8;
                }
            }
        }
    }
}

/// Returns for each row the rounded mean of its slices' sums of table entries.
#[inline(always)]
fn compute_levels(instruction_set: InstructionSet, signs: &[SignSlice], tables: &[SignTables]) -> LaneBytes {
    if let ([signs], [tables]) = (signs, tables) {
        return instruction_set.sum_entries(signs, tables);
    }
    let mut totals = [tables.len() as u16 / 2; SIGN_BLOCK_ROWS];
    for (signs, tables) in signs.iter().zip(tables) {
        let sums = instruction_set.sum_entries(signs, tables);
        for (total, &sum) in totals.iter_mut().zip(&sums) {
            *total += u16::from(sum);
        }
    }
    let (mut levels, reciprocal) = ([0; SIGN_BLOCK_ROWS], (1u32 << 16).div_ceil(tables.len() as u32) as u16);
    for (level, &total) in levels.iter_mut().zip(&totals) {
        *level = ((u32::from(total) * u32::from(reciprocal)) >> 16) as u8;
    }
    levels
}
