//! Selects blocks by priority, and scans them without a threshold or a branch that depends on their content.

use std::ops::Range;

use raftsearch_blockfile::{prefetch, prefetch_lines};
use raftsearch_runtime::should_stop;

use super::list_query::ListQuery;
use super::listed_range::ListedRange;
use super::loaded_blocks::LoadedBlocks;
use super::scanned_blocks::ScannedBlocks;
use super::selection::{compute_sample_stride, find_cutoff};
use super::source::SourceCorruption;
use super::unscanned_sample::UnscannedSample;
use crate::kernels::{
    BLOCK_ROWS, Candidates, InstructionSet, LINE_BYTES, LaneBytes, SIGN_BLOCK_ROWS, SignSlice, SignTables,
};
use crate::lists::{BlockDetails, Lists, PRIORITY_DEVIATIONS};

/// How far ahead of the scan its blocks are prefetched.
pub(super) const PREFETCH_BYTES: usize = 8 << 10;

/// The number of blocks between two calls of [`should_stop`].
const STEP_BLOCKS: usize = 256;

/// The priorities that are computed at once. They stay in the L1 cache.
const PRIORITY_CHUNK_BLOCKS: usize = 2048;

/// More selected blocks than this are split into tiers of descending priority, which end at these shares of them.
const MAX_UNTIERED_BLOCKS: usize = 2048;
const TIER_SHARES: [f32; 2] = [0.125, 0.4];

/// The additional margin of a block whose rows all have the same offset, in standard deviations of the scores.
pub(super) const COMMON_ERROR: f32 = 2.0;

pub(super) struct ListScanner {
    instruction_set: InstructionSet,
    /// What a bound adds to an estimate, in standard deviations of the scores.
    margin: f32,
    list_scores: Vec<[f32; BLOCK_ROWS]>,
    priorities: Candidates,
    /// The selected blocks of all ranges with their priorities, and scratch space for those of one range.
    selected: Candidates,
    unordered: Candidates,
    loaded: LoadedBlocks,
    pub blocks: ScannedBlocks,
    pub unscanned: UnscannedSample,
}

impl ListScanner {
    /// Reserves memory for `block_count` scanned blocks.
    pub fn new(instruction_set: InstructionSet, margin: f32, range_count: usize, block_count: usize) -> Self {
        let (list_scores, priorities, selected, unordered) = Default::default();
        let blocks = ScannedBlocks::with_capacity(block_count);
        Self {
            instruction_set,
            margin,
            list_scores,
            priorities,
            selected,
            unordered,
            loaded: LoadedBlocks::default(),
            blocks,
            unscanned: UnscannedSample::new(range_count),
        }
    }

    /// Selects those of the best `share` of the blocks of `range` that have not been scanned and may reach `threshold`,
    /// and lowers its cutoff. Returns the indexes among the selected blocks of its first tier, and of its other tiers.
    pub fn select_blocks(
        &mut self,
        range: &mut ListedRange<'_>,
        query: &ListQuery,
        share: f32,
        threshold: f32,
    ) -> [Range<usize>; 2] {
        let Self { instruction_set, list_scores, priorities, selected, unordered, unscanned, .. } = self;
        let (directory, query, last_cutoff) = (range.lists.directory, &query.centroid_query, range.cutoff);
        let (block_count, uses_biases, start) = (directory.radii.len(), range.form.uses_biases, selected.len());
        let count = (share * block_count as f32) as usize + 1;
        instruction_set.specialize(
            #[inline(always)]
            |instruction_set| {
                query.compute_list_scores(instruction_set, directory.centroids, list_scores);
                let (list_scores, stride) = (list_scores.as_flattened(), compute_sample_stride(count));
                let mut sample = vec![0.0; block_count.div_ceil(stride)];
                // Only a constant stride is vectorized.
                match stride {
                    1 => directory.compute_strided_priorities(query, uses_biases, list_scores, 0, 1, &mut sample),
                    _ => directory.compute_strided_priorities(query, uses_biases, list_scores, 0, stride, &mut sample),
                }
                let sample_count = (share * sample.len() as f32) as usize + 1;
                let tolerance = sample_count / if stride == 1 { 16 } else { 32 };
                range.cutoff = last_cutoff.min(find_cutoff(&sample, sample_count, tolerance));
                unscanned.add_range(range, &sample, stride, query.deviation);

                unordered.clear();
                let output = if count > MAX_UNTIERED_BLOCKS { &mut *unordered } else { &mut *selected };
                output.reserve(count + count / 4 + PRIORITY_CHUNK_BLOCKS.min(block_count) + BLOCK_ROWS);
                let radius_weight = (directory.header.shares.max_deviations - PRIORITY_DEVIATIONS) * query.deviation;
                for block in (0..block_count).step_by(PRIORITY_CHUNK_BLOCKS) {
                    let scores = priorities.resize_indexed(PRIORITY_CHUNK_BLOCKS.min(block_count - block));
                    directory.compute_strided_priorities(query, uses_biases, list_scores, block, 1, scores);
                    if threshold > f32::NEG_INFINITY {
                        for (score, radius) in scores.iter_mut().zip(&directory.radii[block..]) {
                            let max_score = *score + range.form.constant + radius.to_f32() * radius_weight;
                            *score = if max_score < threshold { f32::NAN } else { *score };
                        }
                    }
                    let earlier_count = output.len();
                    instruction_set.select_candidates(priorities, range.cutoff, last_cutoff, output);
                    output.shift_positions(earlier_count, block as u32);
                }
                if count <= MAX_UNTIERED_BLOCKS {
                    return [start..selected.len(), 0..0];
                }
                sample.retain(|priority| (range.cutoff..last_cutoff).contains(priority));
                let find_tier_cutoff = |share: f32| find_cutoff(&sample, (share * sample.len() as f32) as usize + 1, 4);
                let [first_cutoff, second_cutoff] = TIER_SHARES.map(find_tier_cutoff);
                selected.reserve(2 * unordered.len() + BLOCK_ROWS);
                instruction_set.select_candidates(unordered, first_cutoff, f32::INFINITY, selected);
                let first_end = selected.len();
                instruction_set.select_candidates(unordered, second_cutoff, first_cutoff, selected);
                instruction_set.select_candidates(
                    unordered,
                    f32::NEG_INFINITY,
                    second_cutoff.min(first_cutoff),
                    selected,
                );
                [start..first_end, first_end..selected.len()]
            },
        )
    }

    /// Reads the selected blocks of contiguous lists, which must precede their scan. `tiers` has the result of
    /// [`Self::select_blocks`] for each of `ranges`.
    pub fn load_blocks(
        &mut self,
        ranges: &[ListedRange<'_>],
        queries: &[ListQuery],
        tiers: &[[Range<usize>; 2]],
    ) -> Result<(), SourceCorruption> {
        let selections = tiers.iter().map(|[first, others]| first.start..first.end.max(others.end));
        self.loaded.load_blocks(self.instruction_set, ranges, queries, selections, self.selected.get_positions())
    }

    /// Returns the records of `range` by [`super::scanned_blocks::ScannedRow::lane`]. Each takes `WORDS` words.
    #[inline(always)]
    pub fn get_records<'s, const WORDS: usize>(&'s self, range: &'s ListedRange<'_>) -> &'s [[u32; WORDS]] {
        match WORDS == 1 && range.lists.bodies.is_some() {
            true => self.loaded.rows.as_flattened().as_chunks().0,
            false => range.lists.get_records(),
        }
    }

    /// Scans the selected blocks of `range` at `indexes`, and starts loading those that follow them up to
    /// `prefetch_end`. `is_prefetched` tells whether the previous call has done so for `indexes`.
    pub fn scan_blocks(
        &mut self,
        range: &ListedRange<'_>,
        query: &ListQuery,
        indexes: Range<usize>,
        prefetch_end: usize,
        is_prefetched: bool,
    ) {
        self.instruction_set.specialize(
            #[inline(always)]
            |instruction_set| {
                let (start, blocks) =
                    (self.blocks.levels.len(), &self.selected.get_positions()[indexes.start..prefetch_end]);
                self.blocks.levels.resize(start + indexes.len(), LaneBytes::default());
                let (levels, min_level) = (&mut self.blocks.levels[start..], query.zero_level as u8);
                // The constant length lets the compiler keep the tables of one slice in registers.
                match query.tables[..] {
                    _ if range.lists.bodies.is_some() => levels.copy_from_slice(&self.loaded.levels[indexes.clone()]),
                    [tables] => scan_signs(instruction_set, range, blocks, is_prefetched, &[tables], min_level, levels),
                    ref tables => scan_signs(instruction_set, range, blocks, is_prefetched, tables, min_level, levels),
                }
                self.append_formulas(range, query, indexes.clone());
                if range.lists.bodies.is_some() {
                    self.blocks.list_blocks.truncate(start);
                    self.blocks.list_blocks.extend(indexes.start as u32..indexes.end as u32);
                } else if range.lists.body_length > 0 {
                    self.blocks.list_blocks[start..].iter_mut().for_each(|it| *it = range.lists.locate_block(*it).0);
                }
                if range.form.uses_biases {
                    self.apply_penalties(range, start, indexes);
                }
            },
        );
    }

    /// Appends everything but the levels of the selected blocks at `indexes`.
    #[inline(always)]
    fn append_formulas(&mut self, range: &ListedRange<'_>, query: &ListQuery, indexes: Range<usize>) {
        let ScannedBlocks { levels, offsets, weights, list_blocks, remaining_lanes, range_ends, .. } = &mut self.blocks;
        let (start, blocks, lists) = (offsets.len(), &self.selected.get_positions()[indexes.clone()], range.lists);
        list_blocks.extend_from_slice(blocks);
        range_ends.push(levels.len());
        // The outputs first receive the gathered inputs, so that the arithmetic can be vectorized.
        offsets.extend_from_slice(&self.selected.get_scores()[indexes]);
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

    /// Lowers the levels of the blocks from `start`, which are the selected ones at `indexes`, by their rows' penalties.
    #[inline(always)]
    fn apply_penalties(&mut self, range: &ListedRange<'_>, start: usize, indexes: Range<usize>) {
        let ScannedBlocks { levels, weights, .. } = &mut self.blocks;
        let blocks = self.selected.get_positions()[indexes.clone()].iter().zip(indexes);
        for ((levels, weight), (&block, index)) in levels[start..].iter_mut().zip(&weights[start..]).zip(blocks) {
            let penalties = match range.lists.bodies {
                Some(_) => &self.loaded.penalties[index],
                None => &range.lists.penalties[range.lists.locate_block(block).1],
            };
            apply_penalties(levels, penalties, range.lists.details[block as usize].penalty_step.to_f32(), *weight);
        }
    }
}

/// Lowers `levels`, each of which adds `weight` to a bound, by `penalties`, each of which subtracts `step`.
#[inline(always)]
pub(super) fn apply_penalties(levels: &mut LaneBytes, penalties: &LaneBytes, step: f32, weight: f32) {
    let factor = u32::from((256.0 * step / weight) as u16);
    for (level, penalty) in levels.iter_mut().zip(*penalties) {
        let decrement = (((u32::from(penalty) << 8) * factor) >> 16) as u16;
        *level = u16::from(*level).saturating_sub(decrement) as u8;
    }
}

/// Fills `output` with the levels of the first `blocks`. They are at least `min_level`, at which the estimate is 0: a negative
/// estimate, scaled by the block's radius, would be too low for a row with a shorter offset.
#[inline(always)]
fn scan_signs(
    instruction_set: InstructionSet,
    range: &ListedRange<'_>,
    blocks: &[u32],
    is_prefetched: bool,
    tables: &[SignTables],
    min_level: u8,
    output: &mut [LaneBytes],
) {
    let (Lists { signs, details, penalties, .. }, uses_biases) = (range.lists, range.form.uses_biases);
    let stride = if tables.len() == 1 { 1 } else { tables.len().max(range.lists.body_length as usize) };
    let get_signs = |block: u32| &signs[block as usize * stride..][..tables.len()];
    let prefetch_details = |block: u32| {
        prefetch(details.as_ptr().wrapping_add(block as usize));
        prefetch(range.lists.directory.radii.as_ptr().wrapping_add(block as usize));
        if uses_biases {
            prefetch(penalties.as_ptr().wrapping_add(range.lists.locate_block(block).1));
        }
    };
    let distance = PREFETCH_BYTES.div_ceil(tables.len() * size_of::<SignSlice>()).min(blocks.len());
    let mut later_blocks = blocks[distance..].iter();
    for &block in &blocks[..if is_prefetched { 0 } else { distance }] {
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
pub(super) fn prefetch_signs(signs: &SignSlice) {
    prefetch_lines(signs, size_of::<SignSlice>() / LINE_BYTES);
}

/// Returns for each row the rounded mean of its slices' sums of table entries. Prefetches `later_signs` at the same
/// pace.
#[inline(always)]
pub(super) fn compute_levels(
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
