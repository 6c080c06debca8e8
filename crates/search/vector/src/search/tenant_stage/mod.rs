//! The first stage for [`TenantVectors`]: scans the blocks that the score model selects, and refines their best lanes.
//!
//! The blocks depend on how many rows, matching or not, score as high as the hits. If the best lanes match less often than
//! the mask as a whole, the hits lie deeper, and a further pass scans more blocks.

mod refinement;
mod scanner;

use raftsearch_model::Metric;
use raftsearch_runtime::should_stop;
use refinement::Refinement;
use scanner::Scanner;

use super::byte_stage::ByteStage;
use super::margins::PROMISED_RANKS;
use super::row_mask::RowMask;
use super::source::Source;
use crate::encoding::get_code_model;
use crate::kernels::{CodeWidth, InstructionSet};
use crate::space::VectorSpace;
use crate::tenant::{Arrays, TenantVectors};

/// The byte rows of all matches are read if there are at most this many, plus this many for each hit, plus this share of
/// all rows.
const MAX_UNSCANNED_ROWS: usize = 256;
const MAX_UNSCANNED_ROWS_PER_HIT: usize = 6;
const MAX_UNSCANNED_SHARE: f32 = 0.02;

/// The recall is calibrated for the promised ranks, or for the window divided by this if that is longer.
const WINDOW_DIVISOR: usize = 5;

/// A lane is refined if its estimate plus this many standard deviations of its error reaches the last calibrated hit. If
/// the search expects less than one such hit, its threshold is that of a worse one, and the second margin suffices.
const SIGN_MARGIN: f32 = 2.0;
const MIN_SIGN_MARGIN: f32 = 1.6;

/// The first round refines this many matching lanes, plus this many for each hit.
const FIRST_ROWS: usize = 16;
const FIRST_ROWS_PER_HIT: usize = 2;
/// Each round refines this many times the lanes of the previous one.
const ROUND_GROWTH: usize = 5;

/// The share of matches among the best lanes is known once there are this many.
const MIN_OBSERVED_MATCHES: usize = 12;
/// A further pass follows if that share is less than this times the assumed one.
const MIN_SELECTIVITY_RATIO: f32 = 0.55;
/// Such a filter removes the best rows, and its matches begin only shortly before the observed ones. So a further pass
/// is made for at least this many hits.
const MIN_DEEPER_HITS: f32 = 4.0;
/// The assumed share falls by this factor if the scanned blocks have too few matches.
const MISSING_HITS_FACTOR: f32 = 8.0;

/// The matching rows of a tenant.
pub(super) struct TenantStage<'a> {
    pub source: Source<'a>,
    pub vectors: &'a TenantVectors,
    pub mask: RowMask<'a>,
    /// A lane mask of a superset of the matching rows, or nothing.
    pub lane_mask: &'a [u32],
}

/// The part of a ranking that one search must find.
#[derive(Clone, Copy)]
pub(super) struct RankingShare {
    pub limit: usize,
    pub window: usize,
    pub share: f32,
}

impl<'a> TenantStage<'a> {
    /// Passes each row that may be among the best to `byte_stage`. Returns the number of scanned blocks.
    pub fn run(&self, space: VectorSpace, ranking: RankingShare, byte_stage: &mut ByteStage<'a>) -> usize {
        let arrays = self.vectors.get_arrays();
        let rows = 0..arrays.row_lanes.len() as u32;
        space.instruction_set.specialize(
            #[inline(always)]
            |instruction_set| {
                let max_count = MAX_UNSCANNED_ROWS
                    + MAX_UNSCANNED_ROWS_PER_HIT * ranking.limit
                    + (MAX_UNSCANNED_SHARE * rows.len() as f32) as usize;
                let mut match_count = self.mask.estimate_match_count(&rows).min(rows.len());
                if match_count <= max_count && rows.len() > max_count {
                    match_count = self.mask.count_matches(&rows);
                }
                let form_index = if arrays.center.is_empty() { 0 } else { byte_stage.forms.add_center(arrays.center) };
                let mut refinement = Refinement::new(self, &arrays, form_index, ranking.limit);
                if match_count <= max_count || arrays.headers.is_empty() {
                    refinement.refine_all_rows(instruction_set, byte_stage);
                    return 0;
                }
                let selectivity = match_count as f32 / rows.len() as f32;
                self.search_lists(
                    (instruction_set, space.metric),
                    &arrays,
                    ranking,
                    selectivity,
                    refinement,
                    byte_stage,
                )
            },
        )
    }

    #[inline(always)]
    fn search_lists(
        &self,
        (instruction_set, metric): (InstructionSet, Metric),
        arrays: &Arrays<'a>,
        RankingShare { limit, window, share }: RankingShare,
        mut selectivity: f32,
        mut refinement: Refinement<'_, 'a>,
        byte_stage: &mut ByteStage<'a>,
    ) -> usize {
        let mut hit_count = share * window.min(PROMISED_RANKS).max(window / WINDOW_DIVISOR) as f32;
        let threshold_rank = (hit_count as usize + 2).min(limit);
        let margin = MIN_SIGN_MARGIN + (SIGN_MARGIN - MIN_SIGN_MARGIN) * (hit_count / threshold_rank as f32).min(1.0);
        let (query, mut constant) = byte_stage.forms.get_difference(refinement.form_index);
        if metric == Metric::Cosine && arrays.center.is_empty() {
            // Every row has this bias.
            constant -= 0.5;
        }
        let margin = margin * get_code_model(CodeWidth::OneBit).error;
        let mut scanner = Scanner::new(instruction_set, arrays, self.lane_mask, query, constant, margin);
        // With few mismatches, the masks are best tested after the byte rows have removed most lanes.
        let tests_masks_first = self.lane_mask.is_empty() && selectivity < 0.5;
        let (mut tested_count, mut match_count) = (0, 0);
        'passes: while !should_stop(0) {
            scanner.scan_blocks(instruction_set, hit_count / selectivity);
            let mut count = ((FIRST_ROWS + FIRST_ROWS_PER_HIT * limit) as f32 / selectivity) as usize;
            let (mut is_observing, mut cutoff) = (self.mask.words.is_some(), f32::INFINITY);
            loop {
                let threshold = match byte_stage.get_threshold() {
                    f32::NEG_INFINITY => f32::NEG_INFINITY,
                    threshold => threshold.max(byte_stage.find_lower_bound(threshold_rank)),
                };
                if cutoff <= threshold || should_stop(0) {
                    break;
                }
                cutoff = scanner.begin_round(instruction_set, threshold, count);
                while let Some(taken_count) = scanner.take_lanes(instruction_set, cutoff, &mut refinement.lanes) {
                    let tests_masks = self.mask.words.is_some() && (is_observing || tests_masks_first);
                    if tests_masks {
                        refinement.retain_matching_lanes(selectivity >= 0.5);
                    }
                    if is_observing || self.mask.words.is_none() {
                        (tested_count, match_count) =
                            (tested_count + taken_count, match_count + refinement.lanes.len());
                    }
                    refinement.refine_lanes(instruction_set, !tests_masks, byte_stage);
                }
                byte_stage.raise_threshold();
                let observed =
                    (match_count + 1) as f32 / (tested_count + 1) as f32 * byte_stage.get_filter_selectivity();
                if observed < MIN_SELECTIVITY_RATIO * selectivity && !scanner.has_all_blocks() {
                    (selectivity, hit_count) = (observed, hit_count.max(MIN_DEEPER_HITS));
                    continue 'passes;
                }
                is_observing &= match_count < MIN_OBSERVED_MATCHES;
                count = count.saturating_mul(ROUND_GROWTH);
            }
            if byte_stage.get_threshold() > f32::NEG_INFINITY || scanner.has_all_blocks() {
                break;
            }
            selectivity /= MISSING_HITS_FACTOR;
        }
        scanner.count_blocks()
    }
}
