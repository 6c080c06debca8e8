//! Selects blocks, scans their signs into one byte per lane, and hands out the lanes by descending bound.

use std::borrow::Cow;

use raftsearch_blockfile::{prefetch, prefetch_slice};
use raftsearch_model::Metric;
use raftsearch_runtime::should_stop;

use crate::encoding::{get_code_model, round_to_byte};
use crate::kernels::{
    BLOCK_ROWS, BlockSelection, Candidates, CodeWidth, InstructionSet, LaneBytes, SIGN_BLOCK_ROWS, SignSlice,
    SignTables,
};
use crate::search::list_query::ListQuery;
use crate::search::list_scanner::{COMMON_ERROR, apply_penalties, compute_levels, prefetch_signs};
use crate::search::selection::find_cutoff;
use crate::space::{compute_dot_product, compute_squared_norm};
use crate::tenant::{Arrays, BlockFill, ScoreModel};

/// How far ahead of the scan its blocks are prefetched.
const PREFETCH_BYTES: usize = 6 << 10;

/// The blocks between two calls of [`should_stop`], and the most whose lanes are handed out at once.
const STEP_BLOCKS: usize = 512;

/// This many lanes of a mask are extracted without a branch. Few masks have more.
const UNCONDITIONAL_LANES: usize = 4;

const MAX_BISECTION_STEPS: usize = 10;

/// From index `SIGN_BLOCK_ROWS - n` on, the mask of the first `n` lanes.
static LANE_MASKS: [LaneBytes; 2] = [[u8::MAX; SIGN_BLOCK_ROWS], [0; SIGN_BLOCK_ROWS]];

/// The bound of a lane is `offset` plus its level divided by `levels_per_unit`.
#[derive(Clone, Copy)]
struct ScannedBlock {
    levels: LaneBytes,
    offset: f32,
    levels_per_unit: f32,
    /// The lanes that have a row and have not been taken.
    remaining_lanes: u32,
    /// A superset of the lanes whose rows match.
    matching_lanes: u32,
}

impl ScannedBlock {
    /// Returns the remaining lanes whose bounds reach `cutoff`, or nearly do.
    #[inline(always)]
    fn find_lanes(&self, instruction_set: InstructionSet, cutoff: f32) -> u32 {
        let level = (cutoff - self.offset) * self.levels_per_unit;
        let level = if level > 0.0 { level } else { 0.0 };
        let min_level = round_to_byte(if level < 255.0 { level } else { 255.0 }) as u8;
        instruction_set.compare_levels(&self.levels, min_level) & self.remaining_lanes
    }
}

/// A bound is `constant`, plus a row's bias times `bias_weight`, plus the product of its residual with `query`.
pub(super) struct ScanForm<'a> {
    query: Cow<'a, [f32]>,
    constant: f32,
    bias_weight: f32,
}

impl<'a> ScanForm<'a> {
    /// `difference` and `constant` are those of the byte rows, which are relative to `center` unless it is empty.
    #[inline(always)]
    pub fn new(metric: Metric, (difference, constant): (&'a [f32], f32), center: &[f32]) -> Self {
        match metric {
            Metric::Dot if !center.is_empty() => {
                let projection = compute_dot_product(difference, center) / compute_squared_norm(center);
                let bias_weight = projection.clamp(0.0, f32::MAX.into()) as f32;
                let query = difference.iter().zip(center).map(|(query, center)| query - bias_weight * center).collect();
                Self { query, constant, bias_weight }
            }
            // Every row has the same bias.
            Metric::Cosine if center.is_empty() => {
                Self { query: difference.into(), constant: constant - 0.5, bias_weight: 0.0 }
            }
            _ => Self { query: difference.into(), constant, bias_weight: 1.0 },
        }
    }
}

/// Returns the bound of level 0 for a radius of 1, with a `margin` in standard deviations of the error.
#[inline(always)]
fn compute_radius_weight(query: &ListQuery, margin: f32) -> f32 {
    margin * get_code_model(CodeWidth::OneBit).error * query.centroid_query.deviation
        - query.zero_level * query.level_step
}

pub(super) struct Scanner<'s, 'a> {
    arrays: &'s Arrays<'a>,
    lane_mask: &'a [u32],
    query: ListQuery,
    /// What a bound adds to the mean score of a block, and to that for each unit of its radius.
    constant: f32,
    radius_weight: f32,
    bias_weight: f32,
    list_scores: Vec<[f32; BLOCK_ROWS]>,
    model: Option<ScoreModel>,
    /// The mean score and the position of each selected block, and the result of its scan.
    selected: Candidates,
    scanned: Vec<ScannedBlock>,
    max_bounds: Vec<f32>,
    /// The highest bound and the index in `scanned` of the blocks that may have a hit, and of those of the round.
    pool: Candidates,
    round: Candidates,
    /// The blocks of the round whose lanes have been taken.
    taken_count: usize,
    /// Scratch space: the first lane of a block, and a mask of its lanes.
    lane_masks: Vec<(u32, u32)>,
}

impl<'s, 'a> Scanner<'s, 'a> {
    /// A bound adds `margin` standard deviations of its error.
    #[inline(always)]
    pub fn new(
        instruction_set: InstructionSet,
        arrays: &'s Arrays<'a>,
        lane_mask: &'a [u32],
        form: &ScanForm<'_>,
        margin: f32,
    ) -> Self {
        prefetch_slice(arrays.centroids);
        prefetch_slice(arrays.list_groups);
        prefetch_slice(arrays.shapes);
        prefetch_slice(arrays.biases);
        let (query, mut list_scores) = (ListQuery::without_low_bits(&form.query), Vec::new());
        query.centroid_query.compute_list_scores(instruction_set, arrays.centroids, &mut list_scores);
        let radius_weight = compute_radius_weight(&query, margin);
        let (model, selected, scanned, max_bounds, pool, round, taken_count, lane_masks) = Default::default();
        Self {
            arrays,
            lane_mask,
            query,
            constant: form.constant,
            bias_weight: form.bias_weight,
            radius_weight,
            list_scores,
            model,
            selected,
            scanned,
            max_bounds,
            pool,
            round,
            taken_count,
            lane_masks,
        }
    }

    pub fn count_blocks(&self) -> usize {
        self.scanned.len()
    }

    pub fn has_all_blocks(&self) -> bool {
        self.selected.len() == self.arrays.fills.len()
    }

    /// Returns how many rows the model expects to reach `bound`. Call it only if some blocks have not been selected.
    #[inline(always)]
    pub fn predict_rank(&self, bound: f32) -> f32 {
        self.model.as_ref().map_or(0.0, |model| model.count_rows(bound - self.constant).0)
    }

    /// Changes the margin of all bounds. It takes effect with the next scan.
    pub fn set_margin(&mut self, margin: f32) {
        let last_weight = std::mem::replace(&mut self.radius_weight, compute_radius_weight(&self.query, margin));
        let radius_weight = self.radius_weight - last_weight;
        let blocks = self.scanned.iter_mut().zip(&mut self.max_bounds).zip(self.selected.get_positions());
        for ((scanned, max_bound), &block) in blocks {
            let increase = radius_weight * self.arrays.shapes[block as usize].get_radius();
            (scanned.offset, *max_bound) = (scanned.offset + increase, *max_bound + increase);
        }
    }

    /// Scans those blocks that it has not scanned yet, and that hold nearly all of the best `rank` rows.
    /// `deviation_factor` multiplies the calibrated deviations.
    #[inline(always)]
    pub fn scan_blocks(&mut self, instruction_set: InstructionSet, rank: f32, deviation_factor: f32) {
        self.select_blocks(instruction_set, rank, deviation_factor);
        let tables = std::mem::take(&mut self.query.tables);
        // The constant length lets the compiler keep the tables of one slice in registers.
        match tables[..] {
            [slice_tables] => self.scan_selected_blocks(instruction_set, &[slice_tables]),
            _ => self.scan_selected_blocks(instruction_set, &tables),
        }
        self.query.tables = tables;
        self.pool.clear();
        self.pool.resize_indexed(self.max_bounds.len()).copy_from_slice(&self.max_bounds);
    }

    #[inline(always)]
    fn select_blocks(&mut self, instruction_set: InstructionSet, rank: f32, deviation_factor: f32) {
        let (arrays, deviation) = (self.arrays, self.query.centroid_query.deviation);
        let (header, mut minimum, mut radius_weight) = (&arrays.headers[0], f32::NEG_INFINITY, 0.0);
        if let Some((rank, deviations)) = header.calibration.find_limits(rank, arrays.row_lanes.len()) {
            if self.model.is_none() {
                self.model = Some(ScoreModel::new(arrays.list_groups, &self.list_scores, deviation, self.bias_weight));
            }
            if let Some(model) = &self.model {
                (minimum, radius_weight) = (model.predict_score(rank), deviations * deviation_factor * deviation);
            }
        }
        let is_first_pass = self.selected.len() == 0;
        let (output, mut first_block) = (if is_first_pass { &mut self.selected } else { &mut self.round }, 0);
        output.clear();
        output.reserve(arrays.fills.len() / 4 + header.layer_lengths[0] as usize + 2 * BLOCK_ROWS);
        for &block_count in header.layer_lengths.iter().take_while(|&&length| length > 0) {
            let group_count = (block_count as usize).div_ceil(BLOCK_ROWS);
            let selection = BlockSelection {
                first_block,
                block_count: block_count as usize,
                list_scores: &self.list_scores,
                shapes: &arrays.shapes[first_block as usize..].as_chunks().0[..group_count],
                biases: arrays.biases.get(first_block as usize..).unwrap_or_default().as_chunks().0,
                bias_weight: self.bias_weight,
                radius_weight,
                minimum,
            };
            instruction_set.select_blocks(&selection, output);
            first_block += block_count;
        }
        if !is_first_pass {
            let mut is_selected = vec![false; arrays.fills.len()];
            self.selected.get_positions().iter().for_each(|&block| is_selected[block as usize] = true);
            let blocks = self.round.get_scores().iter().zip(self.round.get_positions());
            blocks
                .filter(|(_, block)| !is_selected[**block as usize])
                .for_each(|(&mean, &block)| self.selected.push(mean, block));
        }
    }

    #[inline(always)]
    fn scan_selected_blocks(&mut self, instruction_set: InstructionSet, tables: &[SignTables]) {
        let (&Arrays { shapes, fills, penalty_steps, penalties, signs, .. }, lane_mask) = (self.arrays, self.lane_mask);
        let start = self.scanned.len();
        let (means, blocks) = (&self.selected.get_scores()[start..], &self.selected.get_positions()[start..]);
        let get_signs = |block: usize| &signs[block * tables.len()..][..tables.len()];
        let prefetch_details = |block: usize| {
            prefetch(fills.as_ptr().wrapping_add(block));
            prefetch(shapes.as_ptr().wrapping_add(block));
            if !lane_mask.is_empty() {
                prefetch(lane_mask.as_ptr().wrapping_add(block));
            }
            if !penalties.is_empty() {
                prefetch(penalties.as_ptr().wrapping_add(block));
                prefetch(penalty_steps.as_ptr().wrapping_add(block));
            }
        };
        let distance = PREFETCH_BYTES.div_ceil(tables.len() * size_of::<SignSlice>());
        for &block in blocks.iter().take(distance) {
            prefetch_details(block as usize);
            get_signs(block as usize).iter().for_each(prefetch_signs);
        }
        let (constant, radius_weight, level_step) = (self.constant, self.radius_weight, self.query.level_step);
        let coherence_weight = COMMON_ERROR / f32::from(BlockFill::MAX_COHERENCE) * self.query.centroid_query.deviation;
        // A negative estimate, scaled by the block's radius, would be too low for a row with a shorter offset.
        let min_level = self.query.zero_level as u8;
        self.scanned.reserve(blocks.len());
        self.max_bounds.reserve(blocks.len());
        for (index, (&mean, &block)) in means.iter().zip(blocks).enumerate() {
            if index.is_multiple_of(STEP_BLOCKS) && should_stop(STEP_BLOCKS * 20 * tables.len()) {
                return;
            }
            let (block, later_block) = (block as usize, *blocks.get(index + distance).unwrap_or(&block) as usize);
            prefetch_details(later_block);
            let mut levels = compute_levels(instruction_set, get_signs(block), tables, get_signs(later_block));
            let (radius, fill) = (shapes[block].get_radius(), fills[block]);
            let (weight, row_count) = (radius * level_step, fill.get_row_count());
            let lane_masks = &LANE_MASKS.as_flattened()[SIGN_BLOCK_ROWS - row_count..][..SIGN_BLOCK_ROWS];
            for lane in 0..SIGN_BLOCK_ROWS {
                levels[lane] = levels[lane].max(min_level) & lane_masks[lane];
            }
            if let Some(penalties) = penalties.get(block) {
                apply_penalties(&mut levels, penalties, penalty_steps[block].to_f32() * self.bias_weight, weight);
            }
            let offset =
                mean + constant + radius * (radius_weight + coherence_weight * f32::from(fill.get_coherence()));
            self.max_bounds.push(offset + weight * f32::from(instruction_set.find_max_level(&levels)));
            self.scanned.push(ScannedBlock {
                levels,
                offset,
                levels_per_unit: 1.0 / weight,
                remaining_lanes: u32::MAX >> (SIGN_BLOCK_ROWS - row_count),
                matching_lanes: *lane_mask.get(block).unwrap_or(&u32::MAX),
            });
        }
    }

    /// Drops the blocks below `threshold`. Returns the cutoff of the next round: a bound that about `count`
    /// lanes or blocks reach, matching or not, or else `threshold`.
    #[inline(always)]
    pub fn begin_round(&mut self, instruction_set: InstructionSet, threshold: f32, count: usize) -> f32 {
        let Self { scanned, pool, round, .. } = self;
        if threshold > f32::NEG_INFINITY {
            round.clear();
            instruction_set.select_candidates(pool, threshold, f32::INFINITY, round);
            std::mem::swap(pool, round);
        }
        let block_cutoff =
            if pool.len() > count { find_cutoff(pool.get_scores(), count, count / 4) } else { threshold };
        round.clear();
        instruction_set.select_candidates(pool, block_cutoff, f32::INFINITY, round);
        self.taken_count = 0;
        if threshold > f32::NEG_INFINITY || round.len() * SIGN_BLOCK_ROWS <= 2 * count {
            return block_cutoff;
        }
        // In clustered data or in few blocks, the best blocks have many of the best lanes each.
        let (mut low, mut high) = (block_cutoff, f32::MIN);
        let mut cutoff = f32::MAX;
        round.get_scores().iter().for_each(|&bound| (cutoff, high) = (cutoff.min(bound), high.max(bound)));
        for _ in (0..MAX_BISECTION_STEPS).take_while(|_| !should_stop(2 * round.len())) {
            let mut lane_count = 0;
            for &index in round.get_positions() {
                lane_count += scanned[index as usize].find_lanes(instruction_set, cutoff).count_ones() as usize;
            }
            if lane_count > 2 * count {
                low = cutoff;
            } else if lane_count >= count * 3 / 4 || cutoff <= block_cutoff {
                return cutoff;
            } else {
                high = cutoff;
            }
            if low == f32::NEG_INFINITY {
                low = round.get_positions().iter().map(|&index| scanned[index as usize].offset).fold(high, f32::min);
            }
            cutoff = 0.5 * low + 0.5 * high;
        }
        low
    }

    /// Replaces `lanes` with the next ones of the round that may match, in ascending order within a pass. Returns their
    /// number, including those that cannot match, or `None` at the end of the round.
    #[inline(always)]
    pub fn take_lanes(&mut self, instruction_set: InstructionSet, cutoff: f32, lanes: &mut Vec<u32>) -> Option<usize> {
        let indexes = self.round.get_positions()[self.taken_count..].chunks(STEP_BLOCKS).next()?;
        self.taken_count += indexes.len();
        if should_stop(20 * indexes.len()) {
            return None;
        }
        // The address of each store is known early, so the blocks are processed in parallel.
        let (mut taken_count, mut lane_count, mut end) = (0, 0, 0);
        let (scanned, blocks) = (&mut self.scanned[..], self.selected.get_positions());
        self.lane_masks.clear();
        self.lane_masks.resize(indexes.len(), (0, 0));
        for (lane_mask, &index) in self.lane_masks.iter_mut().zip(indexes) {
            let block = &mut scanned[index as usize];
            let taken_lanes = block.find_lanes(instruction_set, cutoff);
            block.remaining_lanes ^= taken_lanes;
            *lane_mask = (blocks[index as usize] * SIGN_BLOCK_ROWS as u32, taken_lanes & block.matching_lanes);
            taken_count += taken_lanes.count_ones() as usize;
            lane_count += lane_mask.1.count_ones() as usize;
        }
        lanes.resize(lane_count + UNCONDITIONAL_LANES, 0);
        let output = &mut lanes[..];
        for &(first_lane, mut mask) in &self.lane_masks {
            let mut start = end;
            end += mask.count_ones() as usize;
            loop {
                for lane in &mut output[start..start + UNCONDITIONAL_LANES] {
                    *lane = first_lane + mask.trailing_zeros();
                    mask &= mask.wrapping_sub(1);
                }
                start += UNCONDITIONAL_LANES;
                if mask == 0 {
                    break;
                }
            }
        }
        lanes.truncate(end);
        Some(taken_count)
    }
}
