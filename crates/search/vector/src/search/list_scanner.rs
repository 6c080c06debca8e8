//! Selects blocks by priority, and scans them without a threshold or a branch that depends on their content.

use raftsearch_blockfile::{prefetch, prefetch_lines};
use raftsearch_runtime::should_stop;

use super::list_query::ListQuery;
use super::listed_range::ListedRange;
use super::scanned_blocks::ScannedBlocks;
use super::selection::estimate_cutoff;
use super::unscanned_sample::UnscannedSample;
use crate::kernels::{
    BLOCK_ROWS, Candidates, InstructionSet, LINE_BYTES, LaneBytes, SIGN_BLOCK_ROWS, SignSlice, SignTables,
};
use crate::lists::{BlockDetails, Lists, PRIORITY_DEVIATIONS};

/// How far ahead of the scan its blocks are prefetched.
const PREFETCH_BYTES: usize = 8 << 10;

/// The number of blocks between two calls of [`should_stop`].
const STEP_BLOCKS: usize = 256;

/// The additional margin of a block whose rows all have the same offset, in standard deviations of the scores.
const COMMON_ERROR: f32 = 2.0;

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
        let (list_scores, priorities, selected) = Default::default();
        let blocks = ScannedBlocks::with_capacity(block_count);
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
        instruction_set.specialize(
            #[inline(always)]
            |instruction_set| {
                let scores = priorities.resize_indexed(directory.radii.len());
                directory.compute_priorities(instruction_set, query, range.form.uses_biases, list_scores, scores);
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
    pub fn scan_blocks(&mut self, range: &ListedRange<'_>, query: &ListQuery) {
        self.instruction_set.specialize(
            #[inline(always)]
            |instruction_set| {
                let (start, blocks) = (self.blocks.levels.len(), self.selected.get_positions());
                self.blocks.levels.resize(start + blocks.len(), LaneBytes::default());
                let (levels, min_level) = (&mut self.blocks.levels[start..], query.zero_level as u8);
                // The constant length lets the compiler keep the tables of one slice in registers.
                match query.tables[..] {
                    [tables] => scan_signs(instruction_set, range, blocks, &[tables], min_level, levels),
                    ref tables => scan_signs(instruction_set, range, blocks, tables, min_level, levels),
                }
                self.append_formulas(range, query);
                if range.form.uses_biases {
                    self.apply_penalties(range, start);
                }
            },
        );
    }

    /// Appends everything but the levels of the selected blocks.
    #[inline(always)]
    fn append_formulas(&mut self, range: &ListedRange<'_>, query: &ListQuery) {
        let ScannedBlocks {
            levels, offsets, weights, list_blocks, remaining_lanes, matching_lanes, range_ends, ..
        } = &mut self.blocks;
        let (start, blocks, lists) = (offsets.len(), self.selected.get_positions(), range.lists);
        list_blocks.extend_from_slice(blocks);
        range_ends.push(levels.len());
        match range.rows.mask.lanes {
            [] => matching_lanes.resize(levels.len(), u32::MAX),
            lanes => matching_lanes.extend(blocks.iter().map(|&block| lanes[block as usize])),
        }
        // The outputs first receive the gathered inputs, so that the arithmetic can be vectorized.
        offsets.extend_from_slice(self.selected.get_scores());
        weights.extend(blocks.iter().map(|&block| lists.directory.radii[block as usize].to_f32()));
        remaining_lanes.extend(blocks.iter().map(|&block| bytemuck::cast::<_, u32>(lists.details[block as usize])));
        let (deviation, level_step, constant) = (query.centroid_query.deviation, query.level_step, range.form.constant);
        let radius_weight = (self.margin - PRIORITY_DEVIATIONS) * deviation - query.zero_level * level_step;
        let coherence_weight = COMMON_ERROR / 255.0 * deviation;
        for ((offset, weight), lanes) in
            offsets[start..].iter_mut().zip(&mut weights[start..]).zip(&mut remaining_lanes[start..])
        {
            let (radius, details): (_, BlockDetails) = (*weight, bytemuck::cast(*lanes));
            *offset += constant + radius * (radius_weight + coherence_weight * f32::from(details.coherence));
            *weight = radius * level_step;
            *lanes = !u32::MAX.unbounded_shl(details.row_count.into());
        }
    }

    /// Lowers the levels of the blocks from `start` by their rows' penalties.
    #[inline(always)]
    fn apply_penalties(&mut self, range: &ListedRange<'_>, start: usize) {
        let ScannedBlocks { levels, weights, list_blocks, .. } = &mut self.blocks;
        for ((levels, weight), &block) in levels[start..].iter_mut().zip(&weights[start..]).zip(&list_blocks[start..]) {
            let factor = u32::from((256.0 * range.lists.details[block as usize].penalty_step.to_f32() / weight) as u16);
            let penalties = range.lists.penalties[block as usize];
            for (level, &penalty) in levels.iter_mut().zip(&penalties) {
                let decrement = (((u32::from(penalty) << 8) * factor) >> 16) as u16;
                *level = u16::from(*level).saturating_sub(decrement) as u8;
            }
        }
    }
}

/// Writes the levels of `blocks` to `output`. They are at least `min_level`, at which the estimate is 0: a negative
/// estimate, scaled by the block's radius, would be too low for a row with a shorter offset.
#[inline(always)]
fn scan_signs(
    instruction_set: InstructionSet,
    range: &ListedRange<'_>,
    blocks: &[u32],
    tables: &[SignTables],
    min_level: u8,
    output: &mut [LaneBytes],
) {
    let (Lists { signs, details, penalties, .. }, uses_biases) = (range.lists, range.form.uses_biases);
    let get_signs = |block: u32| &signs[block as usize * tables.len()..][..tables.len()];
    let prefetch_details = |block: u32| {
        prefetch(details.as_ptr().wrapping_add(block as usize));
        if uses_biases {
            prefetch(penalties.as_ptr().wrapping_add(block as usize));
        }
    };
    let mut later_blocks = blocks.iter();
    for &block in later_blocks.by_ref().take(PREFETCH_BYTES.div_ceil(tables.len() * size_of::<SignSlice>())) {
        prefetch_details(block);
        get_signs(block).iter().for_each(prefetch_signs);
    }
    for (blocks, output) in blocks.chunks(STEP_BLOCKS).zip(output.chunks_mut(STEP_BLOCKS)) {
        if should_stop(blocks.len() * 20 * tables.len()) {
            return;
        }
        for (&block, output) in blocks.iter().zip(output) {
            let later_block = later_blocks.next().copied().unwrap_or(block);
            prefetch_details(later_block);
            let levels = compute_levels(instruction_set, get_signs(block), tables, get_signs(later_block));
            for lane in 0..SIGN_BLOCK_ROWS {
                output[lane] = levels[lane].max(min_level);
            }
        }
    }
}

#[inline(always)]
fn prefetch_signs(signs: &SignSlice) {
    prefetch_lines(signs, size_of::<SignSlice>() / LINE_BYTES);
}

/// Returns for each row the rounded mean of its slices' sums of table entries. Prefetches `later_signs` at the same
/// pace.
#[inline(always)]
fn compute_levels(
    instruction_set: InstructionSet,
    signs: &[SignSlice],
    tables: &[SignTables],
    later_signs: &[SignSlice],
) -> LaneBytes {
    if let ([signs], [tables], [later_signs]) = (signs, tables, later_signs) {
        prefetch_signs(later_signs);
        return instruction_set.sum_entries(signs, tables);
    }
    let mut totals = [tables.len() as u16 / 2; SIGN_BLOCK_ROWS];
    for ((signs, tables), later_signs) in signs.iter().zip(tables).zip(later_signs) {
        prefetch_signs(later_signs);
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
