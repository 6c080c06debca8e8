//! The first stage for large tenants: scans a calibrated share of the blocks of each source, and refines all of them
//! under one threshold.
//!
//! The share depends on how many rows of the source, matching or not, are expected to score as high as the hits. If the
//! best rows match less often than expected, the hits lie in later blocks, and the share is raised.

use raftsearch_runtime::should_stop;

use super::byte_stage::ByteStage;
use super::list_query::ListQuery;
use super::list_refinement::ListRefinement;
use super::list_scanner::ListScanner;
use super::listed_range::{ListedRange, MatchingRows};
use super::margins::{Margins, PROMISED_RANKS};
use super::source::SourceCorruption;
use crate::encoding::get_code_model;
use crate::kernels::{CodeWidth, InstructionSet, SIGN_BLOCK_ROWS};
use crate::lists::Lists;

/// The margins of an estimate from signs, and from signs and low bits, in standard deviations of its error.
const SIGN_MARGINS: Margins = Margins { strict: 2.7, relaxed: 1.4 };
const LOW_BIT_MARGINS: Margins = Margins { strict: 2.6, relaxed: 1.6 };

/// Searching lists costs the first of these for each of their rows, plus the second times the square root of the share
/// of hits among the matching rows. The unit is the time of reading one byte row.
const MIN_ROW_COST: f32 = 0.015;
const HIT_SHARE_COST: f32 = 1.2;

/// A share is raised by this many times its excess over [`MAX_UNRAISED_SHARE`]. Such lists tell little, so one query's
/// hits may all lie in late blocks, and those blocks add few candidates.
const SHARE_EXCESS_FACTOR: f32 = 2.0;
const MAX_UNRAISED_SHARE: f32 = 0.4;

/// The share is raised if the best rows match less often than this times the assumed selectivity.
const MIN_SELECTIVITY_RATIO: f32 = 0.55;

/// The first round refines this many matching rows for each hit, and at least the second number.
const FIRST_ROWS_PER_HIT: usize = 3;
const MIN_FIRST_ROWS: usize = 32;

/// Collects the lists of all sources.
pub(super) struct ListStage<'a> {
    instruction_set: InstructionSet,
    limit: usize,
    /// The length of the ranking that the hits become part of, and the share of it that this search is expected to fill.
    pub window: usize,
    pub window_share: f32,
    ranges: Vec<ListedRange<'a>>,
    queries: Vec<ListQuery>,
    /// The lanes of the scanned blocks.
    pub row_count: usize,
}

impl<'a> ListStage<'a> {
    pub fn new(instruction_set: InstructionSet, limit: usize) -> Self {
        Self {
            instruction_set,
            limit,
            window: limit,
            window_share: 1.0,
            ranges: Vec::new(),
            queries: Vec::new(),
            row_count: 0,
        }
    }

    /// Adds `rows` of a partition of `row_count` rows. Their form is 0 or the last one of `byte_stage`.
    #[inline(always)]
    pub fn push_range(
        &mut self,
        rows: MatchingRows<'a>,
        lists: Lists<'a>,
        row_count: usize,
        byte_stage: &ByteStage<'a>,
    ) {
        let (form, query) = byte_stage.forms.get_list_form(rows.form_index);
        if form.is_centered || self.ranges.last().is_none_or(|last| last.form.is_centered) {
            self.queries.push(ListQuery::new(query));
        }
        let (match_count, query_index) = (rows.mask.estimate_match_count(&rows.rows), self.queries.len() - 1);
        self.ranges.push(ListedRange { rows, lists, row_count, match_count, form, query_index, cutoff: f32::INFINITY });
    }

    /// Passes each row that may be among the best to `byte_stage`. The search has `other_match_count` matching rows
    /// outside of lists.
    pub fn scan_lists(
        &mut self,
        other_match_count: usize,
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<(), SourceCorruption> {
        let match_count = (other_match_count + self.count_matches()).max(1);
        self.push_sparse_ranges(match_count, byte_stage)?;
        if self.ranges.is_empty() {
            return Ok(());
        }
        let row_count: usize = self.ranges.iter().map(|range| range.row_count).sum();
        let mut selectivity = self.count_matches() as f32 / row_count as f32;
        let mut rank_per_row = self.window_share / match_count as f32;
        while self.ranges.iter().any(|range| range.cutoff > f32::NEG_INFINITY) && !should_stop(0) {
            let observed_selectivity = self.run_pass(rank_per_row, selectivity, byte_stage)?;
            let ratio = observed_selectivity * byte_stage.get_filter_selectivity() / selectivity;
            if rank_per_row == f32::INFINITY {
                break;
            } else if byte_stage.get_threshold() == f32::NEG_INFINITY {
                rank_per_row = f32::INFINITY;
            } else if ratio < MIN_SELECTIVITY_RATIO {
                (rank_per_row, selectivity) = (rank_per_row / ratio, selectivity * ratio);
            } else {
                break;
            }
        }
        Ok(())
    }

    fn count_matches(&self) -> usize {
        self.ranges.iter().map(|range| range.match_count).sum()
    }

    /// Returns the rank up to which the hits are likely to be part of the ranking.
    fn compute_threshold_rank(&self) -> usize {
        ((2.0 * self.window_share * self.window as f32) as usize + 1).max(3).min(self.limit)
    }

    /// Removes the ranges in which so few rows match that their byte rows cost less than the lists, and passes these
    /// rows to `byte_stage`.
    fn push_sparse_ranges(
        &mut self,
        match_count: usize,
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<(), SourceCorruption> {
        let row_cost =
            MIN_ROW_COST + HIT_SHARE_COST * (self.compute_threshold_rank() as f32 / match_count as f32).sqrt();
        for range in self.ranges.extract_if(.., |range| (range.match_count as f32) < row_cost * range.row_count as f32)
        {
            self.instruction_set.vectorize(
                #[inline(always)]
                || range.rows.push_all_rows(byte_stage),
            )?;
        }
        Ok(())
    }

    /// Scans and refines the blocks that are due if `rank_per_row` × n of all rows score as high as rank n of the
    /// ranking. Returns the share of matches among their best rows.
    fn run_pass(
        &mut self,
        rank_per_row: f32,
        selectivity: f32,
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<f32, SourceCorruption> {
        let Self { instruction_set, window, .. } = *self;
        self.ranges[0].lists.directory.prefetch_start();
        let compute_share = |range: &ListedRange<'_>| {
            let [promised_rank, window_rank] =
                [window.min(PROMISED_RANKS), window].map(|rank| rank as f32 * rank_per_row * range.row_count as f32);
            let share = range.lists.directory.header.shares.compute_share(promised_rank, window_rank);
            (share + SHARE_EXCESS_FACTOR * (share - MAX_UNRAISED_SHARE).max(0.0)).min(1.0)
        };
        let shares: Vec<f32> = self.ranges.iter().map(compute_share).collect();
        let count_blocks =
            |(range, share): (&ListedRange<'_>, &f32)| (share * range.lists.details.len() as f32) as usize;
        let block_count: usize = self.ranges.iter().zip(&shares).map(count_blocks).sum();
        let margin = SIGN_MARGINS.interpolate(window) * get_code_model(CodeWidth::OneBit).error;
        let mut scanner = ListScanner::new(instruction_set, margin, block_count + block_count / 4);
        for (index, share) in shares.into_iter().enumerate() {
            let range = &mut self.ranges[index];
            if should_stop(range.lists.details.len()) {
                break;
            }
            let query = &self.queries[range.query_index];
            scanner.select_blocks(range, query, share);
            self.ranges.get(index + 1).inspect(|next| next.lists.directory.prefetch_start());
            scanner.scan_blocks(index as u32, &self.ranges[index], query);
        }
        self.row_count += scanner.blocks.bounds.len() * SIGN_BLOCK_ROWS;

        let low_bit_margin = LOW_BIT_MARGINS.interpolate(window) * get_code_model(CodeWidth::TwoBits).error;
        let refinement = ListRefinement {
            instruction_set,
            ranges: &self.ranges,
            queries: &self.queries,
            blocks: &scanner.blocks,
            threshold_rank: self.compute_threshold_rank(),
            margin_reduction: if self.queries[0].has_low_bits() { margin - low_bit_margin } else { 0.0 },
        };
        let first_count = ((FIRST_ROWS_PER_HIT * self.limit).max(MIN_FIRST_ROWS) as f32 / selectivity) as usize;
        instruction_set.vectorize(
            #[inline(always)]
            || refinement.refine_blocks(first_count, byte_stage),
        )
    }
}
