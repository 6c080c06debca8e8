//! The first stage for large tenants: scans a calibrated share of the blocks of each source, and refines all of them
//! under one threshold.
//!
//! The share depends on how many rows of the source, matching or not, are expected to score as high as the hits. If the
//! best rows match less often than expected, the hits lie in later blocks, and the share is raised. So it is if
//! [`super::unscanned_sample`] expects too many hits in the other blocks.

use std::convert::Infallible;
use std::ops::Range;

use raftsearch_runtime::should_stop;

use super::byte_stage::ByteStage;
use super::list_query::ListQuery;
use super::list_refinement::ListRefinement;
use super::list_scanner::ListScanner;
use super::listed_range::{ListedRange, MatchingRows};
use super::margins::{Margins, PROMISED_RANKS};
use super::source::{Source, SourceCorruption};
use super::unscanned_sample::UnscannedSample;
use crate::encoding::get_code_model;
use crate::kernels::{CodeWidth, InstructionSet, SIGN_BLOCK_ROWS};
use crate::lists::{Lists, keeps_codes};
use crate::space::VectorSpace;

/// The margins of an estimate from signs, and from signs and low bits, in standard deviations of its error.
const SIGN_MARGINS: Margins = Margins { strict: 2.7, relaxed: 1.4 };
const LOW_BIT_MARGINS: Margins = Margins { strict: 2.6, relaxed: 1.6 };

/// Searching lists costs the first of these for each of their rows, plus the second times the square root of the share
/// of hits among the matching rows. The unit is the time of reading one byte row.
const MIN_ROW_COST: f32 = 0.015;
const HIT_SHARE_COST: f32 = 1.2;

/// Reading one vector from the disk costs as much as scanning this many rows of lists.
const DISK_READ_COST: usize = 1000;
/// A pass of a [`super::DocumentRanking`] leads to about this many reads, however few rows match.
const MIN_DISK_READS: usize = 64;

/// If the hits are a larger share of the matching rows, codes are scanned instead of lists where both exist.
const MAX_HIT_SHARE: f32 = 2.5e-4;

/// A share is raised by this many times its excess over [`MAX_UNRAISED_SHARE`]. Such lists tell little, so one query's
/// hits may all lie in late blocks, and those blocks add few candidates.
const SHARE_EXCESS_FACTOR: f32 = 2.0;
const MAX_UNRAISED_SHARE: f32 = 0.5;

/// The share is raised if the best rows match less often than this times the assumed selectivity.
const MIN_SELECTIVITY_RATIO: f32 = 0.55;

/// The share is also raised while the unscanned blocks are expected to hold this part of the promised hits, of which
/// at least [`MIN_CHECKED_HITS`] count. It grows by the square root of the excess, within [`SHARE_GROWTH`].
const MAX_MISSED_SHARE: f32 = 0.08;
const MIN_CHECKED_HITS: usize = 3;
const SHARE_GROWTH: [f32; 2] = [1.5, 3.0];

/// The sample of the unscanned blocks would not notice a cluster that is smaller than this share.
const MIN_SHARE: f32 = 0.02;

/// Without low bits, the scan takes most of the time. A first pass then scans this part of the share, and its threshold
/// excludes the blocks of distant clusters.
const FIRST_PASS_SHARE_FACTOR: f32 = 0.125;

/// The calibration expects the hardest queries, and a search from the disk pays a read for each list. So it begins with
/// [`Lists::initial_shares`], and at least the calibrated share divided by this, in two halves.
const MAX_SHARE_DIVISOR: f32 = 8.0;
/// It doubles that share, up to the calibrated one, while the last half has added this part of the best rows.
const MAX_ADDED_SHARE: f32 = 0.125;

/// The first round refines this many matching rows for each hit, and at least one for each this many blocks.
const FIRST_ROWS_PER_HIT: usize = 3;
const BLOCKS_PER_FIRST_ROW: usize = 64;

/// What determines the share of a pass.
#[derive(Clone, Copy)]
struct Depth {
    /// This times n of all rows score as high as rank n of the ranking.
    rank_per_row: f32,
    /// The assumed share of matches among the best rows.
    selectivity: f32,
    /// Multiplies the calibrated share.
    share_factor: f32,
}

/// Collects the lists of all sources.
pub(super) struct ListStage<'a> {
    instruction_set: InstructionSet,
    padded_dimensions: usize,
    pub prefers_lists: bool,
    /// Whether the rows get estimates instead of bounds from their byte rows.
    pub uses_estimates: bool,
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
    pub fn new(space: VectorSpace, limit: usize) -> Self {
        Self {
            instruction_set: space.instruction_set,
            padded_dimensions: space.padded_dimensions,
            prefers_lists: false,
            uses_estimates: false,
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
        let match_count = match self.uses_estimates {
            true => rows.mask.count_matches(&rows.rows),
            false => rows.mask.estimate_match_count(&rows.rows),
        };
        let query_index = self.queries.len() - 1;
        self.ranges.push(ListedRange { rows, lists, row_count, match_count, form, query_index, cutoff: f32::INFINITY });
    }

    /// Removes and returns the rows whose codes cost less than their lists.
    pub fn take_code_ranges(&mut self) -> Vec<MatchingRows<'a>> {
        if self.prefers_lists || self.compute_threshold_rank() as f32 <= MAX_HIT_SHARE * self.count_matches() as f32 {
            return Vec::new();
        }
        let suits_codes = |range: &mut ListedRange<'_>| {
            keeps_codes(self.padded_dimensions, range.row_count)
                && range.match_count as f32 >= MIN_ROW_COST * range.row_count as f32
        };
        self.ranges.extract_if(.., suits_codes).map(|range| range.rows).collect()
    }

    /// Removes the ranges in which so few rows match that reading their vectors costs less than the lists, and returns
    /// these rows.
    pub fn take_scattered_rows(&mut self) -> Vec<(Source<'a>, u32)> {
        let (mut rows, min_count) = (Vec::new(), MIN_DISK_READS / self.ranges.len().max(1));
        for range in self.ranges.extract_if(.., |it| it.match_count <= min_count + it.row_count / DISK_READ_COST) {
            let Ok(()) = range.rows.mask.visit_rows(&range.rows.rows, |row| {
                rows.push((range.rows.source, row));
                Ok::<_, Infallible>(())
            });
        }
        rows
    }

    /// Passes each row that may be among the best to `byte_stage`. The search has `other_match_count` matching rows
    /// outside of lists.
    pub fn scan_lists(
        &mut self,
        other_match_count: usize,
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<(), SourceCorruption> {
        let match_count = (other_match_count + self.count_matches()).max(1);
        if !self.uses_estimates {
            self.push_sparse_ranges(match_count, byte_stage)?;
        }
        if self.ranges.is_empty() {
            return Ok(());
        }
        let row_count: usize = self.ranges.iter().map(|range| range.row_count).sum();
        let mut depth = Depth {
            rank_per_row: self.window_share / match_count as f32,
            selectivity: self.count_matches() as f32 / row_count as f32,
            share_factor: match self.queries[0].count_low_slices() {
                0 if self.uses_estimates => 0.5,
                0 => FIRST_PASS_SHARE_FACTOR,
                _ => 1.0,
            },
        };
        let mut mask_selectivity = 1f32;
        while depth.share_factor.is_finite() && !should_stop(0) {
            let best_rows = self.uses_estimates.then(|| self.count_best_rows(byte_stage));
            let (observed_selectivity, unscanned) = self.run_pass(depth, byte_stage)?;
            if self.ranges.iter().all(|range| range.cutoff == f32::NEG_INFINITY) {
                break;
            }
            mask_selectivity = mask_selectivity.min(observed_selectivity);
            let ratio = mask_selectivity * byte_stage.get_filter_selectivity() / depth.selectivity;
            if ratio < MIN_SELECTIVITY_RATIO {
                (depth.rank_per_row, depth.selectivity) = (depth.rank_per_row / ratio, depth.selectivity * ratio);
                // The calibration says nothing about matches that avoid the best blocks, such as those of a high norm.
                depth.share_factor /= ratio.sqrt();
            } else if depth.share_factor < 1.0 {
                depth.share_factor = 1.0;
            } else if let Some((minimum, count)) = best_rows
                && depth.share_factor < MAX_SHARE_DIVISOR
                && byte_stage.count_lower_bounds(minimum) as f32 > (1.0 + MAX_ADDED_SHARE) * count as f32
            {
                depth.share_factor *= 2.0;
            } else if let excess @ 1.0.. = self.estimate_missed_share(&unscanned, byte_stage) / MAX_MISSED_SHARE {
                depth.share_factor *= excess.sqrt().clamp(SHARE_GROWTH[0], SHARE_GROWTH[1]);
            } else {
                break;
            }
        }
        Ok(())
    }

    /// Returns an estimate that about half of the kept rows reach, and their number.
    fn count_best_rows(&self, byte_stage: &mut ByteStage<'a>) -> (f32, usize) {
        byte_stage.raise_threshold();
        let minimum = byte_stage.compute_half_threshold();
        (minimum, byte_stage.count_lower_bounds(minimum))
    }

    /// Returns the expected share of the promised hits in `unscanned`, or infinity if hits are missing.
    fn estimate_missed_share(&self, unscanned: &UnscannedSample, byte_stage: &ByteStage<'a>) -> f32 {
        if byte_stage.get_threshold() == f32::NEG_INFINITY {
            return f32::INFINITY;
        }
        let promised_count = self.window_share * PROMISED_RANKS as f32;
        let hit_count = (promised_count as usize).max(MIN_CHECKED_HITS).min(self.limit);
        // Fewer promised hits than checked ones have higher scores, and are missed less often.
        let divisor = hit_count as f32 * (hit_count as f32 / promised_count).sqrt().clamp(1.0, 2.0);
        let threshold = byte_stage.find_lower_bound(hit_count);
        self.instruction_set.vectorize(
            #[inline(always)]
            || unscanned.estimate_row_count(threshold, self.padded_dimensions) / divisor,
        )
    }

    fn count_matches(&self) -> usize {
        self.ranges.iter().map(|range| range.match_count).sum()
    }

    /// Returns the rank up to which the hits are likely to be part of the ranking.
    fn compute_threshold_rank(&self) -> usize {
        if self.uses_estimates {
            return self.limit;
        }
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

    /// Scans and refines the further blocks up to `depth`. Returns the share of matches among their best rows.
    fn run_pass(
        &mut self,
        depth: Depth,
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<(f32, UnscannedSample), SourceCorruption> {
        let Depth { rank_per_row, selectivity, share_factor } = depth;
        let Self { instruction_set, window, .. } = *self;
        self.ranges[0].lists.directory.prefetch_start();
        let compute_share = |range: &ListedRange<'_>| {
            let [promised_rank, window_rank] =
                [window.min(PROMISED_RANKS), window].map(|rank| rank as f32 * rank_per_row * range.row_count as f32);
            let share = range.lists.directory.header.shares.compute_share(promised_rank, window_rank);
            let raised_share = share + SHARE_EXCESS_FACTOR * (share - MAX_UNRAISED_SHARE).max(0.0);
            let share = raised_share.clamp(MIN_SHARE, 1.0);
            if !self.uses_estimates {
                return (share * share_factor).min(1.0);
            }
            let initial_share = range.lists.initial_shares.compute_share(promised_rank, window_rank);
            let max_share = (share * (share_factor / MAX_SHARE_DIVISOR).max(1.0)).min(1.0);
            (initial_share.max(share / MAX_SHARE_DIVISOR) * share_factor).min(max_share)
        };
        let shares: Vec<f32> = self.ranges.iter().map(compute_share).collect();
        let count_blocks =
            |(range, share): (&ListedRange<'_>, &f32)| (share * range.lists.details.len() as f32) as usize;
        let block_count: usize = self.ranges.iter().zip(&shares).map(count_blocks).sum();
        let margin = SIGN_MARGINS.interpolate(window) * get_code_model(CodeWidth::OneBit).error;
        let mut scanner = ListScanner::new(instruction_set, margin, self.ranges.len(), block_count + block_count / 4);
        let mut tiers = Vec::with_capacity(shares.len());
        // Unread bodies are scanned after the selection of all blocks, so that they are read together.
        let has_bodies = self.ranges.iter().any(|range| range.lists.bodies.is_some());
        let scan_first_tier = |scanner: &mut ListScanner, range: &ListedRange<'_>, [tier, _]: &[Range<usize>; 2]| {
            scanner.scan_blocks(range, &self.queries[range.query_index], tier.clone(), tier.end, false);
        };
        for (index, share) in shares.into_iter().enumerate() {
            let range = &mut self.ranges[index];
            if should_stop(range.lists.details.len()) {
                return Ok((selectivity, scanner.unscanned));
            }
            let query = &self.queries[range.query_index];
            tiers.push(scanner.select_blocks(range, query, share, byte_stage.get_threshold()));
            self.ranges.get(index + 1).inspect(|next| next.lists.directory.prefetch_start());
            if !has_bodies {
                scan_first_tier(&mut scanner, &self.ranges[index], &tiers[index]);
            }
        }
        if has_bodies {
            scanner.load_blocks(&self.ranges, &self.queries, &tiers)?;
            self.ranges.iter().zip(&tiers).for_each(|(range, tiers)| scan_first_tier(&mut scanner, range, tiers));
        }
        self.row_count += tiers.as_flattened().iter().map(|tier| tier.len() * SIGN_BLOCK_ROWS).sum::<usize>();
        let later_tiers = Vec::from_iter(tiers.into_iter().map(|[_, other_tiers]| other_tiers));

        let low_bit_margin = LOW_BIT_MARGINS.interpolate(window) * get_code_model(CodeWidth::TwoBits).error;
        let refinement = ListRefinement {
            ranges: &self.ranges,
            queries: &self.queries,
            scanner: &mut scanner,
            later_tiers: &later_tiers,
            margin,
            threshold_rank: self.compute_threshold_rank(),
            margin_reduction: if self.queries[0].count_low_slices() > 0 { margin - low_bit_margin } else { 0.0 },
        };
        let first_count =
            ((FIRST_ROWS_PER_HIT * self.limit).max(block_count / BLOCKS_PER_FIRST_ROW) as f32 / selectivity) as usize;
        let observed_selectivity = instruction_set.specialize(
            #[inline(always)]
            |instruction_set| refinement.refine_blocks(instruction_set, first_count, byte_stage),
        )?;
        Ok((observed_selectivity, scanner.unscanned))
    }
}
