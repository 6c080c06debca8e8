//! Passes the rows of scanned blocks to the byte stage by descending bound, until the bounds fall below its threshold.

use raftsearch_blockfile::prefetch;
use raftsearch_runtime::should_stop;

use super::byte_stage::ByteStage;
use super::list_query::ListQuery;
use super::listed_range::ListedRange;
use super::scanned_blocks::ScannedBlocks;
use super::source::SourceCorruption;
use crate::kernels::InstructionSet;

/// Each round refines this many times the candidates of the previous one.
const ROUND_GROWTH: usize = 30;

/// The most blocks whose candidates are collected at once, which bounds their memory.
const STEP_BLOCKS: usize = 1024;

/// The number of candidates by which the prefetch of records is ahead.
const PREFETCH_DISTANCE: usize = 48;

/// The refinement of one scan.
pub(super) struct ListRefinement<'s, 'a> {
    pub ranges: &'s [ListedRange<'a>],
    pub queries: &'s [ListQuery],
    pub blocks: ScannedBlocks,
    /// The rank of the hit that a candidate must be able to reach.
    pub threshold_rank: usize,
    /// How much smaller the margin is with low bits, in standard deviations of the scores.
    pub margin_reduction: f32,
}

/// Candidates of one range.
#[derive(Default)]
struct Batch {
    range_index: usize,
    /// Each candidate's position in the scanned blocks, and the index of its record.
    candidates: Vec<(u32, u32)>,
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
            cutoff = threshold.max(self.blocks.estimate_bound(instruction_set, count));
            for (range_index, range) in self.ranges.iter().enumerate() {
                let (indexes, records) =
                    (self.blocks.get_range_blocks(range_index), range.lists.get_records::<WORDS>());
                for start in indexes.clone().step_by(STEP_BLOCKS) {
                    let step = start..indexes.end.min(start + STEP_BLOCKS);
                    if should_stop(2 * step.len() + 10 * batch.candidates.len()) {
                        return Ok(selectivity);
                    }
                    tested_count += self.blocks.take_rows(instruction_set, step, cutoff, &mut positions);
                    next_batch.range_index = range_index;
                    next_batch
                        .candidates
                        .extend(positions.iter().map(|&position| (position, self.blocks.get_lane(position))));
                    for &(_, lane) in next_batch.candidates.iter().take(PREFETCH_DISTANCE) {
                        prefetch_record(records, lane);
                    }
                    match_count += self.refine_batch::<WORDS>(&mut batch, threshold, byte_stage)?;
                    std::mem::swap(&mut batch, &mut next_batch);
                }
            }
            match_count += self.refine_batch::<WORDS>(&mut batch, threshold, byte_stage)?;
            selectivity = selectivity.min(match_count as f32 / tested_count as f32);
            threshold = threshold.max(self.raise_threshold(byte_stage));
            count = count.saturating_mul(ROUND_GROWTH);
        }
        Ok(selectivity)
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
    /// bits. Returns the number that match.
    #[inline(always)]
    fn refine_batch<const WORDS: usize>(
        &self,
        batch: &mut Batch,
        threshold: f32,
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<usize, SourceCorruption> {
        let range = &self.ranges[batch.range_index];
        let (records, query, rows) =
            (range.lists.get_records::<WORDS>(), &self.queries[range.query_index], &range.rows);
        let (reduction, threshold) =
            (self.margin_reduction * query.centroid_query.deviation, threshold.max(byte_stage.get_threshold()));
        let compute_correction = query.create_corrector::<WORDS>(reduction);
        let mut candidates = &mut batch.candidates[..];
        if rows.mask.words.is_some() {
            candidates = retain_candidates(
                candidates,
                Some(records),
                #[inline(always)]
                |_, lane| rows.contains_row(records[lane][0]),
            );
        }
        let match_count = candidates.len();
        candidates = retain_candidates(
            candidates,
            rows.mask.words.is_none().then_some(records),
            #[inline(always)]
            |position, lane| self.blocks.compute_bound(position, compute_correction(&records[lane])) >= threshold,
        );
        for &(_, lane) in &*candidates {
            let offset = records[lane as usize][0];
            if rows.contains_row(offset) {
                rows.push_row(offset, byte_stage)?;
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
    candidates: &'c mut [(u32, u32)],
    records: Option<&[[u32; WORDS]]>,
    predicate: impl Fn(usize, usize) -> bool,
) -> &'c mut [(u32, u32)] {
    let mut length = 0;
    for index in 0..candidates.len() {
        if let (Some(records), Some(&(_, lane))) = (records, candidates.get(index + PREFETCH_DISTANCE)) {
            prefetch_record(records, lane);
        }
        let (position, lane) = candidates[index];
        candidates[length] = (position, lane);
        length += usize::from(predicate(position as usize, lane as usize));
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
