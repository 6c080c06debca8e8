//! The first stage for [`TenantVectors`]: scans the blocks that the score model selects, and refines their best lanes.
//!
//! The blocks depend on how many rows, matching or not, score as high as the hits. If the best lanes match less often than
//! the mask as a whole, the hits lie deeper, and a further pass scans more blocks.

mod refinement;
mod scanner;

use raftsearch_runtime::should_stop;
use refinement::Refinement;
use scanner::{ScanForm, Scanner};

use super::byte_stage::ByteStage;
use super::margins::PROMISED_RANKS;
use super::row_mask::RowMask;
use super::source::Source;
use crate::kernels::{InstructionSet, SLICE_DIMENSIONS};
use crate::space::VectorSpace;
use crate::tenant::TenantVectors;

/// The byte rows of all matches are read if there are at most this many, plus this many for each hit, plus this share of
/// all rows.
const MAX_UNSCANNED_ROWS: usize = 256;
const MAX_UNSCANNED_ROWS_PER_HIT: usize = 6;
const MAX_UNSCANNED_SHARE: f32 = 0.02;

/// The recall is calibrated for the promised ranks, or for the window divided by this if that is longer.
const WINDOW_DIVISOR: usize = 5;

/// A lane is refined if its estimate plus a margin reaches the last calibrated hit, or at least that at this rank.
const MIN_THRESHOLD_RANK: usize = 2;
/// The margin in standard deviations of the error, where about as much memory is read for lanes as for blocks. A filter or
/// more dimensions leave fewer lanes within the margin, so the second one costs little, and misses fewer hits.
const SIGN_MARGINS: [f32; 2] = [1.85, 2.3];

/// The first round refines this many matching lanes, plus this many for each hit.
const FIRST_ROWS: usize = 16;
const FIRST_ROWS_PER_HIT: usize = 2;
/// Each round refines this many times the lanes of the previous one.
const ROUND_GROWTH: usize = 5;

/// The share of matches among the best lanes is known once there are this many.
const MIN_OBSERVED_MATCHES: usize = 12;
/// The score of the hit at this rank tells the share of matches too. The model predicts up to this many times the true
/// number of rows above a score, because real distributions end sooner than a normal one.
const CHECKED_RANK: usize = 8;
const MAX_MODEL_EXCESS: f32 = 5.0;
/// A filter is *hard* if either share is less than this times the assumed one.
const MIN_SELECTIVITY_RATIO: f32 = 0.55;
/// The assumed share falls by this factor if the scanned blocks have too few matches.
const MISSING_HITS_FACTOR: f32 = 8.0;

/// The matches of a hard filter avoid the blocks near the query, which the calibration does not foresee. So each further
/// pass multiplies the calibrated deviations by the first, until the scanned blocks have grown by the second without a
/// change of the best hits, of which at least this many count.
const DEVIATION_GROWTH: f32 = 1.15;
const STABLE_BLOCK_GROWTH: f32 = 1.6;
const MIN_STABLE_HITS: usize = 5;
/// Their scores may also crowd below a limit that the filter sets, so that all of them need the whole margin.
const HARD_SIGN_MARGIN: f32 = 2.5;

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
                let plan = Plan::new(
                    ranking,
                    match_count as f32 / rows.len() as f32,
                    space.padded_dimensions / SLICE_DIMENSIONS,
                );
                let form = ScanForm::new(space.metric, byte_stage.forms.get_difference(form_index), arrays.center);
                let mut scanner = Scanner::new(instruction_set, &arrays, self.lane_mask, &form, plan.margin);
                self.run_passes(instruction_set, plan, &mut scanner, &mut refinement, byte_stage);
                scanner.count_blocks()
            },
        )
    }

    #[inline(always)]
    fn run_passes(
        &self,
        instruction_set: InstructionSet,
        mut plan: Plan,
        scanner: &mut Scanner<'_, 'a>,
        refinement: &mut Refinement<'_, 'a>,
        byte_stage: &mut ByteStage<'a>,
    ) {
        // The last change of the best hits under a hard filter, and the blocks at that time.
        let (mut last_score, mut last_block_count) = (f32::NAN, 0);
        while !should_stop(0) {
            scanner.scan_blocks(instruction_set, plan.hit_count / plan.selectivity, plan.deviation_factor);
            let mut observed = self.run_rounds(instruction_set, &mut plan, scanner, refinement, byte_stage);
            if scanner.has_all_blocks() {
                return;
            } else if observed.is_none() && byte_stage.get_threshold() == f32::NEG_INFINITY {
                observed = Some(plan.selectivity / MISSING_HITS_FACTOR);
            } else if observed.is_none() {
                let rank = CHECKED_RANK.min(plan.limit);
                let row_count = scanner.predict_rank(byte_stage.find_exact_bound(rank));
                observed =
                    Some(MAX_MODEL_EXCESS * CHECKED_RANK as f32 / row_count).filter(|&it| plan.is_refuted_by(it));
            }
            if let Some(selectivity) = observed {
                plan.assume_hard_filter(selectivity);
                scanner.set_margin(plan.margin);
                continue;
            } else if !plan.has_hard_filter {
                return;
            }
            let score = byte_stage.find_exact_bound(plan.threshold_rank);
            if score != last_score {
                (last_score, last_block_count) = (score, scanner.count_blocks());
            } else if scanner.count_blocks() as f32 >= STABLE_BLOCK_GROWTH * last_block_count as f32 {
                return;
            }
            plan.deviation_factor *= DEVIATION_GROWTH;
        }
    }

    /// Refines the scanned lanes by descending bound, until the bounds fall below the hits. If the share of matches among
    /// the best lanes refutes that of `plan`, it stops early and returns that share.
    #[inline(always)]
    fn run_rounds(
        &self,
        instruction_set: InstructionSet,
        plan: &mut Plan,
        scanner: &mut Scanner<'_, 'a>,
        refinement: &mut Refinement<'_, 'a>,
        byte_stage: &mut ByteStage<'a>,
    ) -> Option<f32> {
        let mut count = ((FIRST_ROWS + FIRST_ROWS_PER_HIT * plan.limit) as f32 / plan.selectivity) as usize;
        let mut cutoff = f32::INFINITY;
        loop {
            let threshold = match byte_stage.get_threshold() {
                f32::NEG_INFINITY => f32::NEG_INFINITY,
                threshold => threshold.max(byte_stage.find_exact_bound(plan.threshold_rank)),
            };
            if cutoff <= threshold || should_stop(0) {
                return None;
            }
            cutoff = scanner.begin_round(instruction_set, threshold, count);
            let (is_observing, is_dense) = (plan.match_count < MIN_OBSERVED_MATCHES, plan.selectivity >= 0.5);
            // Where most lanes match, the mask is best tested after the byte rows have removed most of them.
            let tests_mask_first =
                self.mask.words.is_some() && (is_observing || self.lane_mask.is_empty() && !is_dense);
            while let Some(taken_count) = scanner.take_lanes(instruction_set, cutoff, &mut refinement.lanes) {
                if tests_mask_first {
                    refinement.retain_matching_lanes(is_dense);
                }
                if is_observing {
                    plan.tested_count += taken_count;
                    plan.match_count += refinement.lanes.len();
                }
                refinement.refine_lanes(instruction_set, !tests_mask_first, byte_stage);
            }
            byte_stage.raise_threshold();
            let observed =
                (plan.match_count + 1) as f32 / (plan.tested_count + 1) as f32 * byte_stage.get_filter_selectivity();
            if plan.is_refuted_by(observed) && !scanner.has_all_blocks() {
                return Some(observed);
            }
            count = count.saturating_mul(ROUND_GROWTH);
        }
    }
}

/// How deep a search goes.
struct Plan {
    limit: usize,
    /// The expected number of its hits among the ranks that the recall is calibrated for.
    hit_count: f32,
    /// A lane is refined if its estimate plus `margin` standard deviations reaches the hit at `threshold_rank`.
    threshold_rank: usize,
    margin: f32,
    /// The assumed share of matches among the best rows.
    selectivity: f32,
    has_hard_filter: bool,
    /// Multiplies the calibrated deviations.
    deviation_factor: f32,
    /// The best lanes whose rows have been tested, and those of them that are in the mask.
    tested_count: usize,
    match_count: usize,
}

impl Plan {
    #[inline(always)]
    fn new(RankingShare { limit, window, share }: RankingShare, selectivity: f32, slice_count: usize) -> Self {
        let hit_count = share * window.min(PROMISED_RANKS).max(window / WINDOW_DIVISOR) as f32;
        let threshold_rank = ((hit_count + 0.5) as usize).max(MIN_THRESHOLD_RANK).min(limit);
        let [narrow, wide] = SIGN_MARGINS;
        let margin = wide - (wide - narrow) * selectivity / slice_count as f32;
        Self {
            limit,
            hit_count,
            threshold_rank,
            margin,
            selectivity,
            has_hard_filter: false,
            deviation_factor: 1.0,
            tested_count: 0,
            match_count: 0,
        }
    }

    #[inline(always)]
    fn is_refuted_by(&self, selectivity: f32) -> bool {
        selectivity < MIN_SELECTIVITY_RATIO * self.selectivity
    }

    fn assume_hard_filter(&mut self, selectivity: f32) {
        (self.selectivity, self.has_hard_filter, self.margin) = (selectivity, true, HARD_SIGN_MARGIN);
        self.hit_count = self.hit_count.max(MIN_STABLE_HITS as f32);
        self.threshold_rank = self.threshold_rank.max(MIN_STABLE_HITS).min(self.limit);
    }
}
