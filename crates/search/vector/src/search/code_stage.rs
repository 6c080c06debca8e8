//! The first stage: the scan over codes.
//!
//! The scan only collects candidates. Whenever their number has grown enough, the most promising few go to the byte
//! stage, which raises the threshold. All others wait for the final threshold, which most of them do not reach.
//!
//! The scan starts with 2-bit codes. It changes to 1-bit codes, which halve the memory traffic but let more rows
//! pass, once a sample shows that this is cheaper.

use raftsearch_model::Metric;
use raftsearch_runtime::should_stop;

use super::block_run::BlockRun;
use super::byte_stage::ByteStage;
use super::query::tighten_unit_threshold;
use super::selection::{count_promising_candidates, find_cutoff};
use super::{SourceCorruption, prefetch_slice};
use crate::kernels::{BLOCK_ROWS, Candidates, CodeScan, CodeWidth, LINE_BYTES, MAX_SCAN_BLOCKS, PREFETCH_LINES};
use crate::segment::GROUP_ROWS;
use crate::space::VectorSpace;

const _: () = assert!(GROUP_ROWS == MAX_SCAN_BLOCKS * BLOCK_ROWS);

/// A random read takes as long as reading this many bytes sequentially, in addition to its own bytes.
const RANDOM_READ_BYTES: usize = 1400;

/// 1-bit codes are considered only while they can save this many bytes, so that the sample costs little.
const MIN_SAVED_BYTES: usize = 128 << 10;

/// The least number of rows in a sample of 1-bit codes.
const SAMPLE_ROWS: usize = 256;

/// The scan over the codes of one width.
struct Pass {
    width: CodeWidth,
    /// Upper bounds, at the position `run index × GROUP_ROWS + offset in the run`.
    candidates: Candidates,
}

/// Collects runs from all sources, so that the scan can prefetch across them.
pub(super) struct CodeStage<'a> {
    space: VectorSpace,
    /// The least number of candidates with which the threshold is raised.
    promising_count: usize,
    runs: Vec<BlockRun<'a>>,
    pub block_masks: Vec<u16>,
    /// Whether the metric is cosine and no run has a center.
    has_unit_norms: bool,
    /// Whether the source of any run avoids byte rows.
    avoids_byte_rows: bool,
    /// Lower bounds of the k-th and the k/2-th best row.
    threshold: f32,
    half_threshold: f32,
    selected: Candidates,
    /// The blocks and the matching rows of all runs.
    block_count: usize,
    pub row_count: usize,
}

impl<'a> CodeStage<'a> {
    pub fn new(space: VectorSpace, limit: usize) -> Self {
        Self {
            space,
            promising_count: count_promising_candidates(limit),
            runs: Vec::with_capacity(64),
            block_masks: Vec::with_capacity(512),
            has_unit_norms: space.metric == Metric::Cosine,
            avoids_byte_rows: false,
            threshold: f32::NEG_INFINITY,
            half_threshold: f32::NEG_INFINITY,
            selected: Candidates::default(),
            block_count: 0,
            row_count: 0,
        }
    }

    #[inline(always)]
    pub fn push_run(&mut self, run: BlockRun<'a>) {
        self.has_unit_norms &= run.form_index == 0;
        self.avoids_byte_rows |= run.source.avoids_byte_rows;
        self.block_count += run.blocks.len();
        self.row_count += run.match_count;
        self.runs.push(run);
    }

    /// Scans all runs, and passes each row that may be among the best to `byte_stage`. Returns the number of rows
    /// that were scanned by their 1-bit codes.
    pub fn scan_runs(&mut self, byte_stage: &mut ByteStage<'a>) -> Result<usize, SourceCorruption> {
        if self.runs.is_empty() {
            return Ok(0);
        }
        self.threshold = byte_stage.get_threshold();
        let mut passes =
            [CodeWidth::TwoBits, CodeWidth::OneBit].map(|width| Pass { width, candidates: Candidates::default() });
        let first_one_bit_run = self.run_pass(&mut passes[0], 0, byte_stage)?;
        if first_one_bit_run < self.runs.len() {
            self.run_pass(&mut passes[1], first_one_bit_run, byte_stage)?;
        }
        for pass in &mut passes {
            let mut count = self.promising_count;
            while pass.candidates.len() > 2 * count && !should_stop(pass.candidates.len()) {
                self.prune_candidates(pass, count, byte_stage)?;
                count *= 3;
            }
        }
        for pass in &passes {
            self.push_candidates(pass, self.compute_threshold(pass.width), byte_stage)?;
        }
        Ok(self.runs[first_one_bit_run..].iter().map(|run| run.match_count).sum())
    }

    /// Scans the runs from `first_run`. Returns the index of the first run that is left for 1-bit codes.
    fn run_pass(
        &mut self,
        pass: &mut Pass,
        first_run: usize,
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<usize, SourceCorruption> {
        let min_prune_length = 8 * self.promising_count + 512;
        let mut prune_length = min_prune_length;
        pass.candidates.reserve(self.row_count.min(prune_length) + 2 * GROUP_ROWS);
        let block_lines = pass.width.get_block_lines(self.space.padded_dimensions);
        let count_start_lines = |run: &BlockRun| (run.blocks.len() * block_lines).min(PREFETCH_LINES);
        let (mut next_prefetched_run, mut prefetched_lines) = (first_run, 0);
        let (mut scanned_blocks, mut pruned_blocks) = (0, 0);
        let mut threshold = self.compute_threshold(pass.width);
        for run_index in first_run..self.runs.len() {
            if should_stop(self.runs[run_index].blocks.len() * block_lines * 4) {
                break;
            }
            // The kernel prefetches contiguous codes, so only their start is prefetched here.
            while let Some(run) = self.runs.get(next_prefetched_run)
                && (prefetched_lines < PREFETCH_LINES || next_prefetched_run <= run_index + 1)
            {
                if next_prefetched_run == first_run
                    || !self.is_continued_contiguously(next_prefetched_run - 1, block_lines)
                {
                    prefetch_slice(&run.source.read_codes(pass.width, &run.blocks)?[..count_start_lines(run)]);
                }
                prefetch_slice(run.norms.unwrap_or_default());
                prefetched_lines += count_start_lines(run);
                next_prefetched_run += 1;
            }
            prefetched_lines -= count_start_lines(&self.runs[run_index]);
            scanned_blocks += self.runs[run_index].blocks.len();
            self.scan_run(run_index, pass, threshold, byte_stage)?;

            // A threshold that is already high yields few candidates, but must still lead to a sample.
            let is_sample_due =
                pass.width == CodeWidth::TwoBits && scanned_blocks >= 8 * pruned_blocks + 4 * MAX_SCAN_BLOCKS;
            if (pass.candidates.len() >= prune_length || is_sample_due) && run_index + 1 < self.runs.len() {
                self.prune_candidates(pass, self.promising_count.max(pass.candidates.len() / 32), byte_stage)?;
                threshold = self.compute_threshold(pass.width);
                (prune_length, pruned_blocks) = (min_prune_length + 2 * pass.candidates.len(), scanned_blocks);
                if pass.width == CodeWidth::TwoBits
                    && self.is_one_bit_cheaper(run_index + 1, scanned_blocks, byte_stage)?
                {
                    return Ok(run_index + 1);
                }
            }
        }
        Ok(self.runs.len())
    }

    #[inline(always)]
    fn scan_run(
        &self,
        run_index: usize,
        pass: &mut Pass,
        threshold: f32,
        byte_stage: &ByteStage<'a>,
    ) -> Result<(), SourceCorruption> {
        let run = &self.runs[run_index];
        let (query, bounds) = byte_stage.forms.get_form(run.form_index, pass.width);
        let block_lines = pass.width.get_block_lines(self.space.padded_dimensions);
        let is_continued = self.is_continued_contiguously(run_index, block_lines);
        let scan = CodeScan {
            query,
            width: pass.width,
            codes: run.source.read_codes(pass.width, &run.blocks)?,
            following_line_count: if is_continued { self.runs[run_index + 1].blocks.len() * block_lines } else { 0 },
            masks: &self.block_masks[run.masks_start..][..run.blocks.len()],
            norms: run.norms,
            formula: bounds.get_code_upper(pass.width),
            threshold,
            first_position: u32::try_from(run_index * GROUP_ROWS).expect("a search has fewer than 2^22 runs"),
        };
        self.space.instruction_set.scan_codes(&scan, &mut pass.candidates);
        Ok(())
    }

    /// Returns whether the scan of the run at `run_index` can prefetch the start of the next run.
    #[inline(always)]
    fn is_continued_contiguously(&self, run_index: usize, block_lines: usize) -> bool {
        let run = &self.runs[run_index];
        run.blocks.len() * block_lines >= PREFETCH_LINES
            && self.runs.get(run_index + 1).is_some_and(|next| run.is_continued_by(next))
    }

    /// Returns whether the bytes that 1-bit codes save in the runs from `first_run` outweigh the byte rows that they
    /// let pass, judged by the first of these runs.
    fn is_one_bit_cheaper(
        &self,
        first_run: usize,
        scanned_blocks: usize,
        byte_stage: &ByteStage<'a>,
    ) -> Result<bool, SourceCorruption> {
        let saved_block_bytes = CodeWidth::OneBit.get_block_lines(self.space.padded_dimensions) * LINE_BYTES;
        if self.avoids_byte_rows || (self.block_count - scanned_blocks) * saved_block_bytes < MIN_SAVED_BYTES {
            return Ok(false);
        }
        let mut sample = Pass { width: CodeWidth::OneBit, candidates: Candidates::default() };
        let (mut sampled_rows, mut sampled_blocks) = (0, 0);
        for (run_index, run) in self.runs.iter().enumerate().skip(first_run) {
            self.scan_run(run_index, &mut sample, self.compute_threshold(CodeWidth::OneBit), byte_stage)?;
            sampled_rows += run.match_count;
            sampled_blocks += run.blocks.len();
            if sampled_rows >= SAMPLE_ROWS {
                break;
            }
        }
        // The threshold keeps rising. For normally distributed scores, the share of rows that pass it falls with about
        // the square root of the number of scanned rows. Where most rows pass, the threshold may never separate them.
        let scanned_share = scanned_blocks as f32 / self.block_count as f32;
        let passing_rows = sample.candidates.len() as f32 * scanned_share.sqrt();
        let passing_bytes = passing_rows * (RANDOM_READ_BYTES + self.space.padded_dimensions) as f32;
        Ok(sample.candidates.len() < sampled_rows / 4 && passing_bytes < (sampled_blocks * saved_block_bytes) as f32)
    }

    /// Returns the lowest upper bound of a candidate.
    fn compute_threshold(&self, width: CodeWidth) -> f32 {
        match self.has_unit_norms {
            true => tighten_unit_threshold(width, self.space.padded_dimensions, self.threshold, self.half_threshold),
            false => self.threshold,
        }
    }

    /// Raises the threshold with the best `count` candidates, and removes them and all below it.
    fn prune_candidates(
        &mut self,
        pass: &mut Pass,
        count: usize,
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<(), SourceCorruption> {
        let instruction_set = self.space.instruction_set;
        let cutoff = instruction_set.vectorize(
            #[inline(always)]
            || find_cutoff(pass.candidates.get_scores(), count, count / 2),
        );
        self.push_candidates(pass, cutoff, byte_stage)?;
        byte_stage.raise_threshold();
        self.threshold = byte_stage.get_threshold();
        if self.has_unit_norms {
            self.half_threshold = byte_stage.compute_half_threshold();
        }
        self.selected.clear();
        instruction_set.select_candidates(
            &pass.candidates,
            self.compute_threshold(pass.width),
            cutoff,
            &mut self.selected,
        );
        std::mem::swap(&mut pass.candidates, &mut self.selected);
        Ok(())
    }

    /// Passes the candidates that reach `minimum` to `byte_stage`.
    fn push_candidates(
        &mut self,
        pass: &Pass,
        minimum: f32,
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<(), SourceCorruption> {
        self.selected.clear();
        self.space.instruction_set.select_candidates(&pass.candidates, minimum, f32::INFINITY, &mut self.selected);
        if self.avoids_byte_rows {
            let candidates = self.selected.get_positions().iter().zip(self.selected.get_scores());
            for (&position, &upper_bound) in candidates.take_while(|_| !should_stop(10)) {
                let (run, offset) = (&self.runs[position as usize / GROUP_ROWS], position % GROUP_ROWS as u32);
                match run.source.avoids_byte_rows {
                    true => run.push_code_bound(offset, upper_bound, byte_stage),
                    false => run.push_row(offset, byte_stage)?,
                }
            }
            return Ok(());
        }
        for positions in self.selected.get_positions().chunks(GROUP_ROWS).take_while(|_| !should_stop(0)) {
            for &position in positions {
                self.runs[position as usize / GROUP_ROWS].push_row(position % GROUP_ROWS as u32, byte_stage)?;
            }
        }
        Ok(())
    }
}
