//! Passes the rows of scanned blocks to the byte stage by descending bound, until the bounds fall below its threshold.
//!
//! The later tiers of a long scan follow in one pass: a few blocks at a time are scanned and refined under the threshold
//! so far, so that their levels never leave the L1 cache.

use std::ops::Range;

use raftsearch_blockfile::prefetch;
use raftsearch_runtime::should_stop;

use super::byte_stage::ByteStage;
use super::list_query::ListQuery;
use super::list_scanner::ListScanner;
use super::listed_range::ListedRange;
use super::scanned_blocks::ScannedRow;
use super::source::SourceCorruption;
use crate::encoding::get_code_model;
use crate::kernels::{CodeWidth, InstructionSet};

/// Each round refines this many times the candidates of the previous one.
const ROUND_GROWTH: usize = 30;

/// The most blocks whose candidates are collected at once, which bounds their memory.
const STEP_BLOCKS: usize = 1024;

/// The blocks of later tiers that are scanned at once.
const TIER_STEP_BLOCKS: usize = 256;

/// The number of candidates by which the prefetch of records is ahead.
const PREFETCH_DISTANCE: usize = 48;

/// The refinement of one scan.
pub(super) struct ListRefinement<'s, 'a> {
    pub ranges: &'s [ListedRange<'a>],
    pub queries: &'s [ListQuery],
    /// It has scanned the first tier of each range.
    pub scanner: &'s mut ListScanner,
    /// For each range, the indexes of its other tiers among the selected blocks.
    pub later_tiers: &'s [Range<usize>],
    /// The rank of the hit that a candidate must be able to reach.
    pub threshold_rank: usize,
    /// How much smaller the margin is with low bits, in standard deviations of the scores.
    pub margin_reduction: f32,
    /// What a bound adds to its estimate, in the same unit.
    pub margin: f32,
}

/// Candidates of one range.
#[derive(Default)]
struct Batch {
    range_index: usize,
    candidates: Vec<ScannedRow>,
}

impl<'a> ListRefinement<'_, 'a> {
    /// Starts with the best `count` candidates. Returns the lowest share of matches among the best candidates.
    #[inline(always)]
    pub fn refine_blocks(
        mut self,
        instruction_set: InstructionSet,
        count: usize,
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<f32, SourceCorruption> {
        match self.queries[0].count_low_slices() {
            0 => self.run_rounds::<1>(instruction_set, count, byte_stage),
            1 => self.run_rounds::<3>(instruction_set, count, byte_stage),
            2 => self.run_rounds::<5>(instruction_set, count, byte_stage),
            count => unreachable!("{count} slices have low bits"),
        }
    }

    /// A record has `WORDS` words.
    #[inline(always)]
    fn run_rounds<const WORDS: usize>(
        &mut self,
        instruction_set: InstructionSet,
        mut count: usize,
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<f32, SourceCorruption> {
        let (mut batch, mut next_batch, mut positions) = (Batch::default(), Batch::default(), Vec::new());
        let (mut tested_count, mut match_count, mut selectivity) = (1, 1, 1f32);
        let (mut threshold, mut cutoff) = (self.raise_threshold(byte_stage), f32::INFINITY);
        while cutoff > threshold {
            cutoff = threshold.max(self.scanner.blocks.estimate_bound(instruction_set, count));
            for range_index in 0..self.ranges.len() {
                let indexes = self.scanner.blocks.get_range_blocks(range_index);
                for start in indexes.clone().step_by(STEP_BLOCKS) {
                    let step = start..indexes.end.min(start + STEP_BLOCKS);
                    if should_stop(2 * step.len() + 10 * batch.candidates.len()) {
                        return Ok(selectivity);
                    }
                    tested_count += self.scanner.blocks.take_rows(instruction_set, step, cutoff, &mut positions);
                    self.fill_batch::<WORDS>(&mut next_batch, range_index, &positions);
                    match_count += self.refine_batch::<WORDS>(&mut batch, threshold, byte_stage)?;
                    std::mem::swap(&mut batch, &mut next_batch);
                }
            }
            match_count += self.refine_batch::<WORDS>(&mut batch, threshold, byte_stage)?;
            selectivity = selectivity.min(match_count as f32 / tested_count as f32);
            threshold = threshold.max(self.raise_threshold(byte_stage));
            count = count.saturating_mul(ROUND_GROWTH);
        }
        for (range_index, (range, indexes)) in self.ranges.iter().zip(self.later_tiers).enumerate() {
            for start in indexes.clone().step_by(TIER_STEP_BLOCKS) {
                let step = start..indexes.end.min(start + TIER_STEP_BLOCKS);
                if should_stop(10 * batch.candidates.len()) {
                    return Ok(selectivity);
                }
                self.scanner.blocks.clear();
                let query = &self.queries[range.query_index];
                self.scanner.scan_blocks(range, query, step.clone(), indexes.end, start > indexes.start);
                threshold = threshold.max(self.raise_threshold(byte_stage));
                match_count += self.refine_batch::<WORDS>(&mut batch, threshold, byte_stage)?;
                tested_count +=
                    self.scanner.blocks.take_rows(instruction_set, 0..step.len(), threshold, &mut positions);
                self.fill_batch::<WORDS>(&mut batch, range_index, &positions);
            }
        }
        match_count += self.refine_batch::<WORDS>(&mut batch, threshold, byte_stage)?;
        if self.later_tiers.iter().any(|indexes| !indexes.is_empty()) {
            byte_stage.raise_threshold();
        }
        Ok(selectivity.min(match_count as f32 / tested_count as f32))
    }

    /// Moves the rows at `positions` into the empty `batch`, and starts loading their records.
    #[inline(always)]
    fn fill_batch<const WORDS: usize>(&self, batch: &mut Batch, range_index: usize, positions: &[u32]) {
        batch.range_index = range_index;
        batch.candidates.extend(positions.iter().map(|&position| self.scanner.blocks.get_row(position as usize)));
        let records = self.scanner.get_records::<WORDS>(&self.ranges[range_index]);
        for candidate in batch.candidates.iter().take(PREFETCH_DISTANCE) {
            prefetch_record(records, candidate.lane);
        }
    }

    /// Returns negative infinity until the byte stage has all of its hits.
    fn raise_threshold(&self, byte_stage: &mut ByteStage<'a>) -> f32 {
        byte_stage.raise_threshold();
        match byte_stage.get_threshold() {
            f32::NEG_INFINITY => f32::NEG_INFINITY,
            threshold => threshold.max(byte_stage.find_lower_bound(self.threshold_rank)),
        }
    }

    /// Empties `batch`, and passes those candidates to `byte_stage` that match, and reach `threshold` with their low
    /// bits. Returns about how many match.
    #[inline(always)]
    fn refine_batch<const WORDS: usize>(
        &self,
        batch: &mut Batch,
        threshold: f32,
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<usize, SourceCorruption> {
        let range = &self.ranges[batch.range_index];
        let (records, query, rows) =
            (self.scanner.get_records::<WORDS>(range), &self.queries[range.query_index], &range.rows);
        let (reduction, threshold) =
            (self.margin_reduction * query.centroid_query.deviation, threshold.max(byte_stage.get_threshold()));
        let compute_correction = query.create_corrector::<WORDS>(reduction);
        let mut candidates = &mut batch.candidates[..];
        if !range.is_dense() {
            candidates = retain_candidates(
                candidates,
                Some(records),
                #[inline(always)]
                |row| rows.contains_row(records[row.lane as usize][0]),
            );
        }
        let tested_count = candidates.len();
        candidates = retain_candidates(
            candidates,
            range.is_dense().then_some(records),
            #[inline(always)]
            |row| row.bound + row.weight * compute_correction(&records[row.lane as usize]) >= threshold,
        );
        let promising_count = candidates.len();
        candidates = retain_candidates::<WORDS>(
            candidates,
            None,
            #[inline(always)]
            |row| rows.contains_row(records[row.lane as usize][0]),
        );
        let match_count = (tested_count * candidates.len()).checked_div(promising_count).unwrap_or(tested_count);
        if WORDS == 1 && rows.source.avoids_byte_rows {
            let error = get_code_model(CodeWidth::OneBit).error;
            for candidate in &*candidates {
                let row = rows.first_row.wrapping_add(records[candidate.lane as usize][0]);
                let spread =
                    candidate.weight / query.level_step.max(f32::MIN_POSITIVE) * query.centroid_query.deviation;
                byte_stage.push_estimate(&rows.source, row, candidate.bound - self.margin * spread, error * spread);
            }
        } else {
            for candidate in &*candidates {
                rows.push_row(records[candidate.lane as usize][0], byte_stage)?;
            }
        }
        batch.candidates.clear();
        Ok(match_count)
    }
}

/// Moves the `candidates` that satisfy `predicate` to the front without a branch, and returns them. Prefetches the
/// `records` of later candidates.
#[inline(always)]
fn retain_candidates<'c, const WORDS: usize>(
    candidates: &'c mut [ScannedRow],
    records: Option<&[[u32; WORDS]]>,
    predicate: impl Fn(ScannedRow) -> bool,
) -> &'c mut [ScannedRow] {
    let mut length = 0;
    for index in 0..candidates.len() {
        if let (Some(records), Some(&ScannedRow { lane, .. })) = (records, candidates.get(index + PREFETCH_DISTANCE)) {
            prefetch_record(records, lane);
        }
        let candidate = candidates[index];
        candidates[length] = candidate;
        length += usize::from(predicate(candidate));
    }
    &mut candidates[..length]
}

#[inline(always)]
fn prefetch_record<const WORDS: usize>(records: &[[u32; WORDS]], lane: u32) {
    let record = records.as_ptr().wrapping_add(lane as usize).cast::<u32>();
    prefetch(record);
    if WORDS > 1 {
        prefetch(record.wrapping_add(WORDS - 1));
    }
}
