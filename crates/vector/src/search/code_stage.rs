//! The first stage: the scan over codes.
//!
//! The scan only collects candidates. Whenever their number has grown enough, the most promising few go to the byte
//! stage, which raises the threshold. All others wait for the final threshold, which most of them do not reach.

use std::ops::Range;

use super::byte_stage::{ByteStage, PendingRow, RowReference};
use super::selection::find_cutoff;
use super::{SourceCorruption, prefetch_slice};
use crate::kernels::{BLOCK_ROWS, Candidates, CodeScan, CodeSlice, InstructionSet, MAX_SCAN_BLOCKS, PREFETCH_BYTES};
use crate::segment::{GROUP_ROWS, SegmentVectors};

const _: () = assert!(GROUP_ROWS == MAX_SCAN_BLOCKS * BLOCK_ROWS);

/// Consecutive blocks of one partition and group of a segment.
pub(super) struct BlockRun<'a> {
    pub segment: &'a SegmentVectors,
    /// The first row of the first block.
    pub start: RowReference,
    pub form_index: u32,
    pub norms: Option<&'a [[f32; BLOCK_ROWS]]>,
}

impl<'a> BlockRun<'a> {
    /// Passes the row at `offset` from the start of the run to `byte_stage`.
    #[inline(always)]
    pub fn push_row(&self, offset: u32, byte_stage: &mut ByteStage<'a>) -> Result<(), SourceCorruption> {
        let reference = RowReference { row: self.start.row + offset, ..self.start };
        let byte_row =
            self.segment.read_byte_row(reference.row).map_err(SourceCorruption::tag_with(reference.source))?;
        let norm = self.norms.map_or(&1.0, |norms| &norms.as_flattened()[offset as usize]);
        byte_stage.push_row(PendingRow { reference, byte_row, norm, form_index: self.form_index });
        Ok(())
    }
}

/// A run that awaits the scan.
pub(super) struct QueuedRun<'a> {
    pub run: BlockRun<'a>,
    pub codes: &'a [CodeSlice],
    /// Its range of [`CodeStage::block_masks`], or `None` for a whole group whose rows all match.
    pub masks: Option<Range<usize>>,
}

/// Collects runs from all sources, so that the scan can prefetch across them.
#[derive(Default)]
pub(super) struct CodeStage<'a> {
    pub runs: Vec<QueuedRun<'a>>,
    pub block_masks: Vec<u16>,
    /// Upper bounds, at the position `run index × GROUP_ROWS + offset in the run`.
    candidates: Candidates,
    selected: Candidates,
    pub row_count: usize,
}

impl<'a> CodeStage<'a> {
    /// Scans all runs, and passes each row that may be among the best `limit` to `byte_stage`.
    pub fn scan_runs(
        &mut self,
        instruction_set: InstructionSet,
        limit: usize,
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<(), SourceCorruption> {
        let promising_count = limit + limit / 4 + 4;
        let min_prune_length = 8 * promising_count + 512;
        let mut prune_length = min_prune_length;
        self.candidates.reserve(self.row_count.min(prune_length + 2 * GROUP_ROWS));
        let (mut prefetched_run_count, mut prefetched_bytes) = (0, 0);
        for run_index in 0..self.runs.len() {
            // The kernel prefetches within a run, so only the start of each run is prefetched here.
            while prefetched_run_count < self.runs.len()
                && (prefetched_bytes < PREFETCH_BYTES || prefetched_run_count <= run_index + 1)
            {
                prefetched_bytes += self.runs[prefetched_run_count].prefetch_start();
                prefetched_run_count += 1;
            }
            let QueuedRun { run, codes, masks } = &self.runs[run_index];
            prefetched_bytes -= size_of_val(*codes).min(PREFETCH_BYTES);
            let (query, bounds) = byte_stage.forms.get_form(run.form_index);
            let scan = CodeScan {
                query,
                codes,
                masks: masks.clone().map_or(&[u16::MAX; MAX_SCAN_BLOCKS], |range| &self.block_masks[range]),
                norms: run.norms,
                formula: bounds.code_upper,
                threshold: byte_stage.get_threshold(),
                first_position: u32::try_from(run_index * GROUP_ROWS).expect("a search has fewer than 2^22 runs"),
            };
            instruction_set.scan_codes(&scan, &mut self.candidates);
            if self.candidates.len() >= prune_length && run_index + 1 < self.runs.len() {
                self.prune_candidates(instruction_set, promising_count, byte_stage)?;
                prune_length = min_prune_length + 2 * self.candidates.len();
            }
        }
        if self.candidates.len() > 2 * promising_count {
            self.prune_candidates(instruction_set, promising_count, byte_stage)?;
        }
        self.push_candidates(&self.candidates, byte_stage)
    }

    /// Raises the threshold with the best `promising_count` candidates, and removes them and all below it.
    fn prune_candidates(
        &mut self,
        instruction_set: InstructionSet,
        promising_count: usize,
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<(), SourceCorruption> {
        let cutoff = instruction_set.vectorize(
            #[inline(always)]
            || find_cutoff(self.candidates.get_scores(), promising_count, promising_count / 2),
        );
        self.selected.clear();
        instruction_set.select_candidates(&self.candidates, cutoff, f32::INFINITY, &mut self.selected);
        self.push_candidates(&self.selected, byte_stage)?;
        byte_stage.raise_threshold();
        self.selected.clear();
        instruction_set.select_candidates(&self.candidates, byte_stage.get_threshold(), cutoff, &mut self.selected);
        std::mem::swap(&mut self.candidates, &mut self.selected);
        Ok(())
    }

    fn push_candidates(&self, candidates: &Candidates, byte_stage: &mut ByteStage<'a>) -> Result<(), SourceCorruption> {
        for &position in candidates.get_positions() {
            self.runs[position as usize / GROUP_ROWS].run.push_row(position % GROUP_ROWS as u32, byte_stage)?;
        }
        Ok(())
    }
}

impl QueuedRun<'_> {
    /// Prefetches the norms and the first codes. Returns the size of those codes.
    fn prefetch_start(&self) -> usize {
        let codes = &self.codes[..self.codes.len().min(PREFETCH_BYTES / size_of::<CodeSlice>())];
        prefetch_slice(codes);
        prefetch_slice(self.run.norms.unwrap_or_default());
        size_of_val(codes)
    }
}
