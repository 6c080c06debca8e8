//! The first stage for large tenants: the scan over the most promising lists of all sources.
//!
//! Lists are scanned by descending priority, in rounds. The first rounds only collect candidates and refine the best
//! few to raise the threshold. [`super::probe_depth`] decides when to stop.

use std::ops::Range;

use raftsearch_blockfile::prefetch;

use super::byte_stage::ByteStage;
use super::list_query::{ListQuery, SIGN_MARGINS};
use super::margins::PROMISED_RANKS;
use super::prefetch_slice;
use super::probe_depth::{compute_required_depth, compute_share};
use super::row_mask::RowMask;
use super::selection::{count_promising_candidates, find_cutoff};
use super::source::{Source, SourceCorruption};
use crate::kernels::{
    BLOCK_ROWS, Candidates, InstructionSet, LIST_PREFETCH_BYTES, LaneBytes, SignScan, count_sign_block_columns,
};
use crate::lists::{Lists, MAX_LIST_BLOCKS};
use crate::space::VectorSpace;

const MAX_LIST_ROWS: usize = MAX_LIST_BLOCKS * BLOCK_ROWS;

/// The depth before the first round, and the least and the greatest increase by a round.
const START_DEPTH: f32 = -3.9;
const MIN_DEPTH_STEP: f32 = 0.1;
const MAX_DEPTH_STEP: f32 = 0.5;

/// The number of candidates between the prefetch of a candidate's row number and its use.
const ROW_PREFETCH_DISTANCE: usize = 24;

/// An audit's hits replace those of its search if that has missed this many of the best rows.
const MIN_CORRECTED_MISSES: usize = 2;

/// The searched rows of one tenant in one segment.
pub(super) struct ListedRange<'a> {
    pub source: Source<'a>,
    pub lists: Lists<'a>,
    /// The row from which those of `lists` are counted.
    pub first_row: u32,
    pub rows: Range<u32>,
    pub mask: RowMask<'a>,
    /// Whether some rows of `lists` may not match.
    pub is_filtered: bool,
    /// The norm of each row from `first_row`. Empty if every norm is 1.
    pub norms: &'a [f32],
    /// The form of the query for the tenant's center.
    pub form_index: u32,
}

/// A list that is being scanned or has been.
struct Probe<'a> {
    blocks: &'a [LaneBytes],
    rows: &'a [u32],
    range_index: u32,
    scale_weight: f32,
    centroid_score: f32,
    depth: f32,
}

/// The lists of all ranges, in their order.
struct ScoredLists {
    /// The position of each is its index.
    priorities: Candidates,
    centroid_scores: Vec<f32>,
    /// The lists with at least this priority have been scanned.
    cutoff: f32,
}

/// Collects lists from all sources, so that they compete by priority.
pub(super) struct ListStage<'a> {
    instruction_set: InstructionSet,
    padded_dimensions: usize,
    limit: usize,
    /// The length of the ranking that the hits become part of.
    pub window: usize,
    /// The least number of candidates with which the threshold is raised.
    promising_count: usize,
    /// Each range, with the index of its query.
    ranges: Vec<(ListedRange<'a>, usize)>,
    queries: Vec<ListQuery>,
    probes: Vec<Probe<'a>>,
    /// Upper bounds of matching rows, at the position `probe index × MAX_LIST_ROWS + offset in the list`.
    candidates: Candidates,
    selected: Candidates,
    /// The lanes of the scanned lists.
    pub row_count: usize,
}

impl<'a> ListStage<'a> {
    pub fn new(space: &VectorSpace, limit: usize) -> Self {
        let (ranges, queries, probes, candidates, selected) = Default::default();
        let VectorSpace { instruction_set, padded_dimensions, .. } = *space;
        let promising_count = 2 * count_promising_candidates(limit);
        Self {
            instruction_set,
            padded_dimensions,
            limit,
            window: limit,
            promising_count,
            ranges,
            queries,
            probes,
            candidates,
            selected,
            row_count: 0,
        }
    }

    /// Adds `range`, whose form is 0 or the last one of `byte_stage`.
    #[inline(always)]
    pub fn push_range(&mut self, range: ListedRange<'a>, byte_stage: &ByteStage<'a>) {
        if self.ranges.last().is_none_or(|(last, _)| last.form_index != range.form_index) {
            self.queries.push(byte_stage.forms.create_list_query(range.form_index));
        }
        self.ranges.push((range, self.queries.len() - 1));
    }

    /// Scans lists until few of the best rows remain in others, and passes each row that may be among the best to
    /// `byte_stage`.
    pub fn scan_lists(&mut self, byte_stage: &mut ByteStage<'a>) -> Result<(), SourceCorruption> {
        // The largest segment is the last to be merged away.
        let all_lists = self.ranges.iter().map(|(range, _)| &range.lists);
        let Some(audit) = all_lists.max_by_key(|lists| lists.rows.len()).map(|lists| lists.audit) else {
            return Ok(());
        };
        let (extra_depth, is_audit) = audit.begin_search();
        let mut lists = self.score_lists();
        self.run_rounds(&mut lists, extra_depth, byte_stage)?;
        if is_audit {
            let (mut audit_stage, mut depths, row_count) = (byte_stage.clone(), Vec::new(), self.row_count);
            self.run_round(&mut lists, usize::MAX, f32::INFINITY, &mut audit_stage)?;
            self.refine_candidates(&mut audit_stage)?;
            let promised_count = (PROMISED_RANKS * self.limit).div_ceil(self.window).min(self.limit);
            audit_stage.list_depths(audit_stage.find_lower_bound(promised_count), &mut depths);
            let missed_count = depths.iter().filter(|depth| depth.is_infinite()).count().min(promised_count);
            audit.record_audit(missed_count, promised_count);
            match missed_count >= MIN_CORRECTED_MISSES.min(promised_count) {
                true => *byte_stage = audit_stage,
                false => self.row_count = row_count,
            }
        }
        Ok(())
    }

    fn score_lists(&mut self) -> ScoredLists {
        let list_count: usize = self.ranges.iter().map(|(range, _)| range.lists.list_count).sum();
        assert!(list_count * MAX_LIST_ROWS <= u32::MAX as usize, "{list_count} lists exceed the limit of a search");
        let (mut priorities, mut centroid_scores) =
            (Candidates::default(), Vec::with_capacity(list_count + BLOCK_ROWS));
        priorities.reserve(list_count + BLOCK_ROWS);
        self.probes.reserve(list_count / 2);
        self.instruction_set.vectorize(
            #[inline(always)]
            || {
                for (range, query_index) in &self.ranges {
                    let query = &self.queries[*query_index];
                    query.score_centroids(self.instruction_set, &range.lists, &mut priorities, &mut centroid_scores);
                }
            },
        );
        ScoredLists { priorities, centroid_scores, cutoff: f32::INFINITY }
    }

    /// Scans `lists` up to `extra_depth` beyond the required depth, and refines all candidates.
    fn run_rounds(
        &mut self,
        lists: &mut ScoredLists,
        extra_depth: f32,
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<(), SourceCorruption> {
        let (mut depth, mut required_depth, mut depths) = (START_DEPTH, f32::INFINITY, Vec::new());
        while lists.cutoff > f32::NEG_INFINITY {
            let next_depth = required_depth.clamp(depth + MIN_DEPTH_STEP, depth + MAX_DEPTH_STEP);
            let count = (compute_share(next_depth) * (lists.priorities.len() + 1) as f32) as usize;
            self.run_round(lists, count, (depth + next_depth) / 2.0, byte_stage)?;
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

    /// Scans those of the best `count` of `lists` that have not been scanned. Their rows get `depth`.
    fn run_round(
        &mut self,
        lists: &mut ScoredLists,
        count: usize,
        depth: f32,
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<(), SourceCorruption> {
        let first_probe = self.probes.len();
        if count <= first_probe && count < lists.priorities.len() {
            return Ok(());
        }
        self.instruction_set.vectorize(
            #[inline(always)]
            || {
                let cutoff = match count < lists.priorities.len() {
                    true => find_cutoff(lists.priorities.get_scores(), count, count / 16),
                    false => f32::NEG_INFINITY,
                };
                self.push_probes(&lists.priorities, cutoff..lists.cutoff, &lists.centroid_scores, depth);
                lists.cutoff = cutoff;
                self.scan_probes(first_probe, byte_stage.get_threshold());
                self.prune_candidates(self.promising_count, byte_stage)
            },
        )
    }

    /// Appends a probe for each list whose priority is in `selection`.
    #[inline(always)]
    fn push_probes(&mut self, priorities: &Candidates, selection: Range<f32>, centroid_scores: &[f32], depth: f32) {
        self.selected.clear();
        self.instruction_set.select_candidates(priorities, selection.start, selection.end, &mut self.selected);
        let margin = SIGN_MARGINS.interpolate(self.window);
        let (mut positions, mut first_list) = (self.selected.get_positions(), 0);
        for ((ListedRange { lists, .. }, query_index), range_index) in self.ranges.iter().zip(0..) {
            let query = &self.queries[*query_index];
            let block_columns = count_sign_block_columns(self.padded_dimensions, lists.has_biases);
            while let Some((&position, later_positions)) = positions.split_first()
                && (position as usize) < first_list + lists.list_count
            {
                let list = position as usize - first_list;
                let (headers, lane) = (&lists.headers[list / BLOCK_ROWS], list % BLOCK_ROWS);
                let (start, end) = lists.get_block_range(list);
                let end = end.min(start + MAX_LIST_BLOCKS).min(lists.rows.len() / BLOCK_ROWS);
                let start = start.min(end);
                self.probes.push(Probe {
                    blocks: &lists.blocks[start * block_columns..end * block_columns],
                    rows: &lists.rows[start * BLOCK_ROWS..end * BLOCK_ROWS],
                    range_index,
                    scale_weight: query.compute_scale_weight(margin, headers.steps[lane], headers.radii[lane]),
                    centroid_score: centroid_scores[position as usize],
                    depth,
                });
                positions = later_positions;
            }
            first_list += lists.list_count;
        }
    }

    /// Scans the probes from `first_probe`, and appends the matching rows that reach `threshold` to the candidates.
    #[inline(always)]
    fn scan_probes(&mut self, first_probe: usize, threshold: f32) {
        let get_start = |probe: &Probe<'a>| {
            let bytes = probe.blocks.as_flattened();
            &bytes[..bytes.len().min(LIST_PREFETCH_BYTES)]
        };
        let (mut later_probes, mut prefetched_bytes) = (self.probes[first_probe..].iter(), 0);
        self.selected.clear();
        for (index, probe) in self.probes.iter().enumerate().skip(first_probe) {
            while prefetched_bytes < 2 * LIST_PREFETCH_BYTES
                && let Some(bytes) = later_probes.next().map(get_start)
            {
                prefetch_slice(bytes);
                prefetch(bytes.as_ptr_range().end.wrapping_sub(1));
                prefetched_bytes += bytes.len();
            }
            prefetched_bytes -= get_start(probe).len();
            let (range, query_index) = &self.ranges[probe.range_index as usize];
            let query = &self.queries[*query_index];
            let scan = SignScan {
                tables: &query.tables,
                blocks: probe.blocks,
                has_biases: range.lists.has_biases,
                sum_weight: query.entry_step,
                scale_weight: probe.scale_weight,
                constant: probe.centroid_score,
                threshold,
                first_position: (index * MAX_LIST_ROWS) as u32,
            };
            let output = if range.is_filtered { &mut self.selected } else { &mut self.candidates };
            self.instruction_set.scan_signs(&scan, output);
            self.row_count += probe.rows.len();
        }
        let positions = self.selected.get_positions();
        self.candidates.extend_where(&self.selected, |index| {
            let (probe, offset) = read_row_offset(&self.probes, positions, index);
            let range = &self.ranges[probe.range_index as usize].0;
            range.mask.contains_row(range.first_row.wrapping_add(offset), &range.rows)
        });
    }

    /// Raises the threshold with the best `count` candidates, and removes them and all below it.
    #[inline(always)]
    fn prune_candidates(&mut self, count: usize, byte_stage: &mut ByteStage<'a>) -> Result<(), SourceCorruption> {
        let cutoff = find_cutoff(self.candidates.get_scores(), count, count / 2);
        self.selected.clear();
        self.instruction_set.select_candidates(&self.candidates, cutoff, f32::INFINITY, &mut self.selected);
        let positions = self.selected.get_positions();
        for index in 0..positions.len() {
            let (probe, offset) = read_row_offset(&self.probes, positions, index);
            let range = &self.ranges[probe.range_index as usize].0;
            // Only damaged lists have other rows.
            if offset < range.rows.end - range.first_row {
                let norm = range.norms.get(offset as usize).unwrap_or(&1.0);
                byte_stage.push_listed_row(
                    &range.source,
                    range.first_row + offset,
                    norm,
                    range.form_index,
                    probe.depth,
                )?;
            }
        }
        byte_stage.raise_threshold();
        self.selected.clear();
        self.instruction_set.select_candidates(
            &self.candidates,
            byte_stage.get_threshold(),
            cutoff,
            &mut self.selected,
        );
        std::mem::swap(&mut self.candidates, &mut self.selected);
        Ok(())
    }

    /// Passes all candidates to `byte_stage`, the best first, except those that its rising threshold removes.
    fn refine_candidates(&mut self, byte_stage: &mut ByteStage<'a>) -> Result<(), SourceCorruption> {
        let mut count = self.promising_count;
        while self.candidates.len() > 0 {
            count = count.saturating_mul(4);
            self.instruction_set.vectorize(
                #[inline(always)]
                || self.prune_candidates(count, byte_stage),
            )?;
        }
        Ok(())
    }
}

/// Returns the probe and the row offset of the candidate at `index` of `positions`, and prefetches a later row offset.
#[inline(always)]
fn read_row_offset<'a, 'b>(probes: &'b [Probe<'a>], positions: &[u32], index: usize) -> (&'b Probe<'a>, u32) {
    let locate = |position: u32| {
        let probe = &probes[position as usize / MAX_LIST_ROWS];
        (probe, &probe.rows[position as usize % MAX_LIST_ROWS])
    };
    if index == 0 {
        positions.iter().take(ROW_PREFETCH_DISTANCE).for_each(|&position| prefetch(locate(position).1));
    }
    if let Some(&position) = positions.get(index + ROW_PREFETCH_DISTANCE) {
        prefetch(locate(position).1);
    }
    let (probe, offset) = locate(positions[index]);
    (probe, *offset)
}
