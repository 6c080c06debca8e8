//! The first stage for large tenants: chooses the most promising lists of all sources.
//!
//! Lists are scanned by descending priority, in rounds. The first rounds only collect candidates and refine the best
//! few to raise the threshold. [`super::probe_depth`] decides when to stop.

use raftsearch_runtime::should_stop;

use super::byte_stage::ByteStage;
use super::list_query::SIGN_MARGINS;
use super::list_scanner::{ListScanner, MAX_LIST_COUNT, Probe};
use super::listed_range::ListedRange;
use super::margins::PROMISED_RANKS;
use super::probe_depth::{compute_required_depth, compute_share};
use super::selection::{count_promising_candidates, find_cutoff};
use super::source::SourceCorruption;
use crate::kernels::{BLOCK_ROWS, Candidates, CodeWidth, InstructionSet};
use crate::lists::AuditState;

/// The depth before the first round, and the least and the greatest increase by a round.
const START_DEPTH: f32 = -3.9;
const MIN_DEPTH_STEP: f32 = 0.1;
const MAX_DEPTH_STEP: f32 = 0.5;

/// Searching lists costs the first of these for each of their rows, plus the second times the square root of the share
/// of hits among the matching rows. The unit is the time of reading one byte row.
const MIN_ROW_COST: f32 = 0.015;
const HIT_SHARE_COST: f32 = 1.2;

/// The first threshold is derived from at least this many rows for each hit.
const MIN_FIRST_ROWS_PER_HIT: usize = 24;

/// An audit's hits replace those of its search if that has missed this many of the best rows.
const MIN_CORRECTED_MISSES: usize = 2;

/// The lists of all ranges, in their order.
#[derive(Default)]
struct ScoredLists {
    /// The position of each is its index.
    priorities: Candidates,
    centroid_scores: Vec<f32>,
    /// The lists with at least this priority have been scanned.
    cutoff: f32,
    /// The lists of the current round.
    selected: Candidates,
}

/// Collects lists from all sources, so that they compete by priority.
pub(super) struct ListStage<'a> {
    instruction_set: InstructionSet,
    limit: usize,
    /// The length of the ranking that the hits become part of.
    pub window: usize,
    /// The number of candidates with which a round raises the threshold.
    promising_count: usize,
    lists: ScoredLists,
    scanner: ListScanner<'a>,
}

impl<'a> ListStage<'a> {
    pub fn new(instruction_set: InstructionSet, limit: usize) -> Self {
        Self {
            instruction_set,
            limit,
            window: limit,
            promising_count: count_promising_candidates(limit),
            lists: ScoredLists { cutoff: f32::INFINITY, ..Default::default() },
            scanner: ListScanner::new(instruction_set),
        }
    }

    /// Returns the number of lanes of the scanned lists.
    pub fn get_row_count(&self) -> usize {
        self.scanner.row_count
    }

    /// Adds `range`, whose form is 0 or the last one of `byte_stage`.
    #[inline(always)]
    pub fn push_range(&mut self, range: ListedRange<'a>, byte_stage: &ByteStage<'a>) {
        let ListScanner { ranges, queries, .. } = &mut self.scanner;
        if ranges.last().is_none_or(|(last, _)| last.form_index != range.form_index) {
            queries.push(byte_stage.forms.create_list_query(range.form_index));
        }
        ranges.push((range, queries.len() - 1));
    }

    /// Scans lists until few of the best rows remain in others, and passes each row that may be among the best to
    /// `byte_stage`.
    pub fn scan_lists(&mut self, byte_stage: &mut ByteStage<'a>) -> Result<(), SourceCorruption> {
        self.push_sparse_ranges(byte_stage)?;
        // The largest segment is the last to be merged away.
        let all_lists = self.scanner.ranges.iter().map(|(range, _)| &range.lists);
        let Some(audit) = all_lists.max_by_key(|lists| lists.rows.len()).map(|lists| lists.audit) else {
            return Ok(());
        };
        let (extra_depth, is_audit) = audit.begin_search();
        self.score_lists();
        self.run_rounds(extra_depth, byte_stage)?;
        if is_audit { self.run_audit(audit, byte_stage) } else { Ok(()) }
    }

    /// Removes the ranges in which so few rows match that their byte rows cost less than the lists, and passes these
    /// rows to `byte_stage`.
    fn push_sparse_ranges(&mut self, byte_stage: &mut ByteStage<'a>) -> Result<(), SourceCorruption> {
        let ranges = &mut self.scanner.ranges;
        let match_count: usize = ranges.iter().map(|(range, _)| range.match_count).sum();
        let row_cost = MIN_ROW_COST + HIT_SHARE_COST * (self.limit as f32 / match_count.max(1) as f32).sqrt();
        for (range, _) in ranges.extract_if(.., |(range, _)| range.match_share < row_cost) {
            self.instruction_set.vectorize(
                #[inline(always)]
                || range.push_matching_rows(byte_stage),
            )?;
        }
        Ok(())
    }

    fn score_lists(&mut self) {
        let ListScanner { ranges, queries, probes, .. } = &mut self.scanner;
        let ScoredLists { priorities, centroid_scores, .. } = &mut self.lists;
        let list_count: usize = ranges.iter().map(|(range, _)| range.lists.list_count).sum();
        assert!(list_count <= MAX_LIST_COUNT, "a search has {list_count} lists, more than {MAX_LIST_COUNT}");
        priorities.reserve(list_count + BLOCK_ROWS);
        centroid_scores.reserve(list_count + BLOCK_ROWS);
        probes.reserve(list_count / 2);
        self.instruction_set.vectorize(
            #[inline(always)]
            || {
                for (range, query_index) in
                    ranges.iter().take_while(|(range, _)| !should_stop(range.lists.list_count * 10))
                {
                    queries[*query_index].score_centroids(
                        self.instruction_set,
                        &range.lists,
                        priorities,
                        centroid_scores,
                    );
                }
            },
        );
    }

    /// Scans lists up to `extra_depth` beyond the required depth, and refines all candidates.
    fn run_rounds(&mut self, extra_depth: f32, byte_stage: &mut ByteStage<'a>) -> Result<(), SourceCorruption> {
        let (mut depth, mut required_depth, mut depths) = (START_DEPTH, f32::INFINITY, Vec::new());
        while self.lists.cutoff > f32::NEG_INFINITY && !should_stop(self.lists.priorities.len()) {
            let next_depth = required_depth.clamp(depth + MIN_DEPTH_STEP, depth + MAX_DEPTH_STEP);
            let count = (compute_share(next_depth) * (self.lists.priorities.len() + 1) as f32) as usize;
            self.run_round(count, (depth + next_depth) / 2.0, byte_stage)?;
            depth = next_depth;
            for is_final in [false, true] {
                if byte_stage.get_threshold() > f32::NEG_INFINITY {
                    byte_stage.list_depths(byte_stage.get_threshold(), &mut depths);
                    required_depth = compute_required_depth(&depths, self.window) + extra_depth;
                }
                if required_depth > depth + MIN_DEPTH_STEP / 2.0 {
                    break;
                } else if is_final {
                    return Ok(());
                }
                self.refine_candidates(byte_stage)?;
            }
        }
        self.refine_candidates(byte_stage)
    }

    /// Scans all remaining lists, and records in `audit` how many of the best rows they hold.
    fn run_audit(&mut self, audit: &AuditState, byte_stage: &mut ByteStage<'a>) -> Result<(), SourceCorruption> {
        let (mut audit_stage, mut depths, row_count) = (byte_stage.clone(), Vec::new(), self.scanner.row_count);
        self.run_round(usize::MAX, f32::INFINITY, &mut audit_stage)?;
        self.refine_candidates(&mut audit_stage)?;
        // Later searches share `audit`.
        if should_stop(0) {
            return Ok(());
        }
        let promised_count = (PROMISED_RANKS * self.limit).div_ceil(self.window).min(self.limit);
        audit_stage.list_depths(audit_stage.find_lower_bound(promised_count), &mut depths);
        let missed_count = depths.iter().filter(|depth| depth.is_infinite()).count().min(promised_count);
        audit.record_audit(missed_count, promised_count);
        match missed_count >= MIN_CORRECTED_MISSES.min(promised_count) {
            true => *byte_stage = audit_stage,
            false => self.scanner.row_count = row_count,
        }
        Ok(())
    }

    /// Scans those of the best `count` lists that have not been scanned. Their rows get `depth`.
    fn run_round(&mut self, count: usize, depth: f32, byte_stage: &mut ByteStage<'a>) -> Result<(), SourceCorruption> {
        let (first_probe, threshold) = (self.scanner.probes.len(), byte_stage.get_threshold());
        if count <= first_probe && count < self.lists.priorities.len() {
            return Ok(());
        }
        self.instruction_set.vectorize(
            #[inline(always)]
            || {
                let ScoredLists { priorities, cutoff, selected, .. } = &mut self.lists;
                let last_cutoff = *cutoff;
                *cutoff = match count < priorities.len() {
                    true => find_cutoff(priorities.get_scores(), count, count / 8),
                    false => f32::NEG_INFINITY,
                };
                selected.clear();
                self.instruction_set.select_candidates(priorities, *cutoff, last_cutoff, selected);
                self.push_probes(depth, threshold);
                self.scanner.scan_probes(first_probe, threshold);
            },
        );
        // A threshold from few rows is too low to be worth their refinement.
        if threshold == f32::NEG_INFINITY && self.scanner.get_candidate_count() < MIN_FIRST_ROWS_PER_HIT * self.limit {
            return Ok(());
        }
        self.scanner.prune_candidates(self.promising_count, byte_stage)
    }

    /// Appends a probe for each selected list.
    #[inline(always)]
    fn push_probes(&mut self, depth: f32, threshold: f32) {
        let ListScanner { ranges, queries, probes, .. } = &mut self.scanner;
        let margins = SIGN_MARGINS.map(|margins| margins.interpolate(self.window));
        let (mut positions, mut first_list) = (self.lists.selected.get_positions(), 0);
        for ((ListedRange { lists, .. }, query_index), range_index) in ranges.iter().zip(0..) {
            let query = &queries[*query_index];
            while let Some((&position, later_positions)) = positions.split_first()
                && (position as usize) < first_list + lists.list_count
            {
                let (list, centroid_score) =
                    (lists.get_list(position as usize - first_list), self.lists.centroid_scores[position as usize]);
                let width = query.choose_width(&list, threshold - centroid_score, margins[0]);
                probes.push(Probe {
                    blocks: list.blocks,
                    low_blocks: if width == CodeWidth::TwoBits { list.low_blocks } else { &[] },
                    rows: list.rows,
                    range_index,
                    weights: query.compute_weights(&list, width, margins[width as usize - 1]),
                    centroid_score,
                    depth,
                });
                positions = later_positions;
            }
            first_list += lists.list_count;
        }
    }

    /// Passes all candidates to `byte_stage`, the best first, except those that its rising threshold removes.
    fn refine_candidates(&mut self, byte_stage: &mut ByteStage<'a>) -> Result<(), SourceCorruption> {
        let mut count = self.promising_count;
        while self.scanner.get_candidate_count() > 0 && !should_stop(self.scanner.get_candidate_count()) {
            count = count.saturating_mul(4);
            self.scanner.prune_candidates(count, byte_stage)?;
        }
        Ok(())
    }
}
