//! Passes the rows of scanned blocks to the byte stage by descending bound, until the bounds fall below its threshold.

use raftsearch_blockfile::prefetch;
use raftsearch_runtime::should_stop;

use super::byte_stage::ByteStage;
use super::list_query::ListQuery;
use super::list_scanner::ScannedBlocks;
use super::listed_range::ListedRange;
use super::row_mask::iterate_set_bits;
use super::selection::estimate_cutoff;
use super::source::SourceCorruption;
use crate::kernels::{Candidates, InstructionSet, SIGN_BLOCK_ROWS};
use crate::lists::PADDING_ROW;

/// The number of candidates whose records are prefetched together, and the bits of their mask.
const BATCH_LENGTH: usize = u64::BITS as usize;

/// Each round refines this many times the candidates of the previous one.
const ROUND_GROWTH: usize = 4;

/// The refinement of one scan.
pub(super) struct ListRefinement<'s, 'a> {
    pub instruction_set: InstructionSet,
    pub ranges: &'s [ListedRange<'a>],
    pub queries: &'s [ListQuery],
    pub blocks: &'s ScannedBlocks,
    /// The rank of the hit that a candidate must be able to reach.
    pub threshold_rank: usize,
    /// How much smaller the margin is with low bits, in standard deviations of the scores.
    pub margin_reduction: f32,
}

/// The candidates that have been tested against the masks.
#[derive(Default)]
struct MatchCounts {
    tested_count: usize,
    match_count: usize,
}

impl<'a> ListRefinement<'_, 'a> {
    /// Starts with the best `count` candidates. Returns the lowest share of matches among the best candidates.
    #[inline(always)]
    pub fn refine_blocks(&self, mut count: usize, byte_stage: &mut ByteStage<'a>) -> Result<f32, SourceCorruption> {
        let Self { instruction_set, blocks, .. } = *self;
        let (mut candidates, mut selected) = (Candidates::default(), Candidates::default());
        let (mut counts, mut selectivity) = (MatchCounts::default(), 1f32);
        let (mut threshold, mut minimum) = (self.raise_threshold(byte_stage), f32::INFINITY);
        while minimum > threshold && !should_stop(blocks.maxima.len()) {
            // One pass over the blocks collects the candidates of two rounds.
            let limit = minimum;
            minimum = estimate_cutoff(blocks.maxima.get_scores(), count.saturating_mul(ROUND_GROWTH));
            minimum = minimum.max(threshold).min(limit.next_down());
            selected.clear();
            instruction_set.select_candidates(&blocks.maxima, minimum, f32::INFINITY, &mut selected);
            instruction_set.select_bounds(&blocks.bounds, selected.get_positions(), minimum, limit, &mut candidates);
            loop {
                let cutoff = estimate_cutoff(candidates.get_scores(), count);
                count = count.saturating_mul(ROUND_GROWTH);
                selected.clear();
                instruction_set.select_candidates(&candidates, cutoff, f32::INFINITY, &mut selected);
                self.refine_candidates(&selected, threshold, &mut counts, byte_stage)?;
                selectivity = selectivity.min((counts.match_count + 1) as f32 / (counts.tested_count + 1) as f32);
                threshold = threshold.max(self.raise_threshold(byte_stage));
                selected.clear();
                instruction_set.select_candidates(&candidates, threshold, cutoff, &mut selected);
                std::mem::swap(&mut candidates, &mut selected);
                if candidates.len() == 0 || should_stop(candidates.len()) {
                    break;
                }
            }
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

    /// Passes those of `candidates` to `byte_stage` that match, and reach `threshold` with their low bits.
    #[inline(always)]
    fn refine_candidates(
        &self,
        candidates: &Candidates,
        threshold: f32,
        counts: &mut MatchCounts,
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<(), SourceCorruption> {
        let mut batches = [[(&self.ranges[0], &[][..]); BATCH_LENGTH]; 2];
        let [mut batch, mut next_batch] = batches.each_mut();
        let all_positions = candidates.get_positions().chunks(BATCH_LENGTH);
        let mut later_positions = all_positions.clone();
        self.locate_records(later_positions.next().unwrap_or_default(), next_batch);
        for (positions, bounds) in all_positions.zip(candidates.get_scores().chunks(BATCH_LENGTH)) {
            if should_stop(10 * BATCH_LENGTH) {
                break;
            }
            std::mem::swap(&mut batch, &mut next_batch);
            self.locate_records(later_positions.next().unwrap_or_default(), next_batch);
            let (mut matches, mut survivors) = (0u64, 0u64);
            for (index, (range, record)) in batch[..positions.len()].iter().enumerate() {
                matches |= u64::from(range.rows.contains_row(record[0])) << index;
                counts.tested_count += usize::from(record[0] != PADDING_ROW);
            }
            counts.match_count += matches.count_ones() as usize;
            let threshold = threshold.max(byte_stage.get_threshold());
            for index in iterate_set_bits(matches) {
                let (range, record) = batch[index];
                let query = &self.queries[range.query_index];
                let block = self.blocks.origins[positions[index] as usize / SIGN_BLOCK_ROWS].block;
                let radius = range.lists.directory.radii[block as usize].to_f32();
                let change =
                    query.compute_correction(&record[1..]) - self.margin_reduction * query.centroid_query.deviation;
                survivors |= u64::from(bounds[index] + radius * change >= threshold) << index;
            }
            for (range, record) in iterate_set_bits(survivors).map(|index| batch[index]) {
                range.rows.push_row(record[0], byte_stage)?;
            }
        }
        Ok(())
    }

    /// Writes the range and the record of each candidate at `positions` to `batch`, and prefetches the records.
    #[inline(always)]
    fn locate_records<'s>(&'s self, positions: &[u32], batch: &mut [(&'s ListedRange<'a>, &'a [u32]); BATCH_LENGTH]) {
        for (entry, &position) in batch.iter_mut().zip(positions) {
            let origin = self.blocks.origins[position as usize / SIGN_BLOCK_ROWS];
            let range = &self.ranges[origin.range_index as usize];
            let record = range.lists.get_record(origin.block as usize, position as usize % SIGN_BLOCK_ROWS);
            prefetch(record.as_ptr());
            prefetch(record.as_ptr_range().end.wrapping_sub(1));
            *entry = (range, record);
        }
    }
}
