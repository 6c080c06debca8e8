//! Scans chosen lists, and refines their candidates.

use std::convert::Infallible;

use raftsearch_blockfile::prefetch;
use raftsearch_runtime::should_stop;

use super::byte_stage::ByteStage;
use super::list_query::ListQuery;
use super::listed_range::ListedRange;
use super::prefetch_slice;
use super::selection::find_cutoff;
use super::source::SourceCorruption;
use crate::kernels::{BLOCK_ROWS, Candidates, InstructionSet, LIST_PREFETCH_BYTES, LaneBytes, SignScan};
use crate::lists::MAX_LIST_BLOCKS;

/// Positions of candidates have 32 bits, which limits a search to this many lists.
pub(super) const MAX_LIST_COUNT: usize = u32::MAX as usize / MAX_LIST_ROWS;

const MAX_LIST_ROWS: usize = MAX_LIST_BLOCKS * BLOCK_ROWS;

/// The number of candidates whose row offsets are prefetched together.
const ROW_BATCH_LENGTH: usize = 64;

/// If a smaller share of a range matches, candidates are tested at once. Otherwise only those that are refined are.
const MIN_LAZY_MATCH_SHARE: f32 = 0.6;

/// A list that is being scanned or has been.
pub(super) struct Probe<'a> {
    pub blocks: &'a [LaneBytes],
    /// Empty if the signs suffice.
    pub low_blocks: &'a [LaneBytes],
    pub rows: &'a [u32],
    pub range_index: u32,
    /// Those of the sums and of the scales.
    pub weights: [f32; 2],
    pub centroid_score: f32,
    pub depth: f32,
}

impl Probe<'_> {
    /// Returns the bytes that the scan does not prefetch itself.
    #[inline(always)]
    fn get_starts(&self) -> [&[u8]; 2] {
        let (bytes, low_bytes) = (self.blocks.as_flattened(), self.low_blocks.as_flattened());
        [&bytes[..bytes.len().min(LIST_PREFETCH_BYTES)], &low_bytes[..low_bytes.len().min(LIST_PREFETCH_BYTES)]]
    }
}

/// The lists that a search has chosen, and their rows that await refinement.
pub(super) struct ListScanner<'a> {
    instruction_set: InstructionSet,
    /// Each range, with the index of its query.
    pub ranges: Vec<(ListedRange<'a>, usize)>,
    pub queries: Vec<ListQuery>,
    pub probes: Vec<Probe<'a>>,
    /// Upper bounds, at the position `probe index × MAX_LIST_ROWS + offset in the list`.
    candidates: Candidates,
    selected: Candidates,
    /// The lanes of the scanned lists.
    pub row_count: usize,
}

impl<'a> ListScanner<'a> {
    pub fn new(instruction_set: InstructionSet) -> Self {
        let (ranges, queries, probes, candidates, selected) = Default::default();
        Self { instruction_set, ranges, queries, probes, candidates, selected, row_count: 0 }
    }

    pub fn get_candidate_count(&self) -> usize {
        self.candidates.len()
    }

    /// Scans the probes from `first_probe`, and adds the rows that reach `threshold` to the candidates.
    #[inline(always)]
    pub fn scan_probes(&mut self, first_probe: usize, threshold: f32) {
        let (mut later_probes, mut prefetched_bytes) = (self.probes[first_probe..].iter(), 0);
        self.selected.clear();
        for (index, probe) in self.probes.iter().enumerate().skip(first_probe) {
            if should_stop(size_of_val(probe.blocks) / 8) {
                return;
            }
            while prefetched_bytes < 2 * LIST_PREFETCH_BYTES
                && let Some(later_probe) = later_probes.next()
            {
                for bytes in later_probe.get_starts() {
                    prefetch_slice(bytes);
                    bytes.last().inspect(|byte| prefetch(*byte));
                    prefetched_bytes += bytes.len();
                }
            }
            let [start, low_start] = probe.get_starts();
            prefetched_bytes -= start.len() + low_start.len();
            let (range, query_index) = &self.ranges[probe.range_index as usize];
            let query = &self.queries[*query_index];
            let scan = SignScan {
                tables: &query.tables,
                blocks: probe.blocks,
                low_blocks: probe.low_blocks,
                has_biases: range.lists.has_biases,
                sum_weight: probe.weights[0],
                scale_weight: probe.weights[1],
                constant: probe.centroid_score,
                threshold,
                first_position: (index * MAX_LIST_ROWS) as u32,
            };
            let is_lazy = range.match_share >= MIN_LAZY_MATCH_SHARE;
            self.instruction_set.scan_signs(&scan, if is_lazy { &mut self.candidates } else { &mut self.selected });
            self.row_count += probe.rows.len();
        }
        let (scores, positions) = self.selected.split_mut();
        let Ok(()) = visit_rows::<Infallible>(
            &self.probes,
            positions,
            #[inline(always)]
            |index, probe, offset| {
                let is_matching = self.ranges[probe.range_index as usize].0.is_matching(offset);
                // All bits set is a NaN, which no selection accepts.
                scores[index] = f32::from_bits(scores[index].to_bits() | u32::from(is_matching).wrapping_sub(1));
                Ok(())
            },
        );
        self.instruction_set.select_candidates(&self.selected, threshold, f32::INFINITY, &mut self.candidates);
    }

    /// Raises the threshold with the best `count` candidates, and removes them and all below it.
    pub fn prune_candidates(&mut self, count: usize, byte_stage: &mut ByteStage<'a>) -> Result<(), SourceCorruption> {
        let Self { instruction_set, ranges, probes, candidates, selected, .. } = self;
        instruction_set.vectorize(
            #[inline(always)]
            || {
                let cutoff = find_cutoff(candidates.get_scores(), count, count / 2);
                selected.clear();
                instruction_set.select_candidates(candidates, cutoff, f32::INFINITY, selected);
                visit_rows(
                    probes,
                    selected.get_positions(),
                    #[inline(always)]
                    |_, probe, offset| {
                        let range = &ranges[probe.range_index as usize].0;
                        if range.is_matching(offset) { range.push_row(offset, probe.depth, byte_stage) } else { Ok(()) }
                    },
                )?;
                byte_stage.raise_threshold();
                selected.clear();
                instruction_set.select_candidates(candidates, byte_stage.get_threshold(), cutoff, selected);
                std::mem::swap(candidates, selected);
                Ok(())
            },
        )
    }
}

/// Calls `visit` with the index, the probe and the row offset of each candidate at `positions`, until it fails.
#[inline(always)]
fn visit_rows<E>(
    probes: &[Probe<'_>],
    positions: &[u32],
    mut visit: impl FnMut(usize, &Probe<'_>, u32) -> Result<(), E>,
) -> Result<(), E> {
    let mut offsets = [&0; ROW_BATCH_LENGTH];
    for (batch_index, positions) in positions.chunks(ROW_BATCH_LENGTH).take_while(|_| !should_stop(200)).enumerate() {
        for (offset, &position) in offsets.iter_mut().zip(positions) {
            *offset = &probes[position as usize / MAX_LIST_ROWS].rows[position as usize % MAX_LIST_ROWS];
            prefetch(*offset);
        }
        for (index, (&&offset, &position)) in offsets.iter().zip(positions).enumerate() {
            visit(batch_index * ROW_BATCH_LENGTH + index, &probes[position as usize / MAX_LIST_ROWS], offset)?;
        }
    }
    Ok(())
}
