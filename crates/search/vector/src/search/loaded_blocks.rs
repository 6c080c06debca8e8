//! Reads the selected blocks of contiguous lists in batches, and keeps what the refinement needs of them.
//!
//! The blocks of all segments share a batch, and the selected ones of a list are one read. See
//! `journal/design/contiguous-lists.md`.

use std::ops::Range;

use raftsearch_blockfile::{BLOCK_BYTES, ReadScope, load_in_batches, prefetch_lines};
use raftsearch_runtime::should_stop;

use super::list_query::ListQuery;
use super::list_scanner::{PREFETCH_BYTES, compute_levels};
use super::listed_range::ListedRange;
use super::source::SourceCorruption;
use crate::kernels::{InstructionSet, LINE_BYTES, LaneBytes, SIGN_BLOCK_ROWS};
use crate::lists::{BlockBodies, LaneRows, count_body_bytes};

/// A batch ends once its reads take this much memory.
const BATCH_BYTES: usize = 3 << 20;
/// The most blocks of one read.
const MAX_RUN_BLOCKS: usize = 16;

/// Adjacent selected blocks of one range.
struct SelectedRun<'s, 'a> {
    range: &'s ListedRange<'a>,
    bodies: BlockBodies<'a>,
    blocks: Range<usize>,
    /// The index of the first one among the selected blocks.
    first_index: usize,
}

/// Each array has one element for each selected block, which is arbitrary unless its body was unread.
#[derive(Default)]
pub(super) struct LoadedBlocks {
    pub levels: Vec<LaneBytes>,
    pub penalties: Vec<LaneBytes>,
    pub rows: Vec<LaneRows>,
}

impl LoadedBlocks {
    /// Loads `selected_blocks`. `selections` has the indexes among them of the blocks of each of `ranges`.
    pub fn load_blocks(
        &mut self,
        instruction_set: InstructionSet,
        ranges: &[ListedRange<'_>],
        queries: &[ListQuery],
        selections: impl Iterator<Item = Range<usize>>,
        selected_blocks: &[u32],
    ) -> Result<(), SourceCorruption> {
        let mut runs = Vec::new();
        for (range, indexes) in ranges.iter().zip(selections) {
            let (Some(bodies), mut first_index) = (range.lists.bodies, indexes.start) else { continue };
            let adjacent_blocks = selected_blocks[indexes].chunk_by(|&left, &right| left + 1 == right);
            for blocks in adjacent_blocks.flat_map(|blocks| blocks.chunks(MAX_RUN_BLOCKS)) {
                let start = blocks[0] as usize;
                runs.push(SelectedRun { range, bodies, blocks: start..start + blocks.len(), first_index });
                first_index += blocks.len();
            }
        }
        self.levels.resize(selected_blocks.len(), LaneBytes::default());
        self.penalties.resize(selected_blocks.len(), LaneBytes::default());
        self.rows.resize(selected_blocks.len(), LaneRows::default());
        let (mut runs, body_bytes) = (&runs[..], count_body_bytes(queries[0].get_padded_dimensions()));
        while !runs.is_empty() && !should_stop(runs.len().min(BATCH_BYTES / BLOCK_BYTES) * body_bytes / 8) {
            let mut byte_count = 0;
            let fits_batch = |run: &&SelectedRun| {
                byte_count += run.blocks.len() * body_bytes + BLOCK_BYTES;
                byte_count <= BATCH_BYTES
            };
            let batch;
            (batch, runs) = runs.split_at(runs.iter().take_while(fits_batch).count().max(1));
            ReadScope::run_step(|| {
                load_in_batches(|| batch.iter().for_each(|run| _ = run.bodies.read_blocks(run.blocks.clone())));
                instruction_set.specialize(
                    #[inline(always)]
                    |instruction_set| self.scan_runs(instruction_set, batch, queries),
                )
            })?;
        }
        Ok(())
    }

    #[inline(always)]
    fn scan_runs(
        &mut self,
        instruction_set: InstructionSet,
        runs: &[SelectedRun<'_, '_>],
        queries: &[ListQuery],
    ) -> Result<(), SourceCorruption> {
        let mut bodies = Vec::with_capacity(runs.iter().map(|run| run.blocks.len()).sum());
        for SelectedRun { range, bodies: stored_bodies, blocks, first_index } in runs {
            let query = &queries[range.query_index];
            let run_bodies = range.rows.source.tag_error(stored_bodies.read_blocks(blocks.clone()))?;
            bodies.extend((*first_index..).zip(run_bodies).map(|(index, body)| (index, body, query)));
        }
        let distance = PREFETCH_BYTES.div_ceil(count_body_bytes(queries[0].get_padded_dimensions()));
        for (position, (index, body, query)) in bodies.iter().enumerate() {
            let later_body = bodies.get(position + distance).map_or(body, |(_, body, _)| body);
            prefetch_lines(later_body.rows, (size_of::<LaneRows>() + size_of::<LaneBytes>()).div_ceil(LINE_BYTES));
            let levels = compute_levels(instruction_set, body.signs, &query.tables, later_body.signs);
            let (output, min_level) = (&mut self.levels[*index], query.zero_level as u8);
            for lane in 0..SIGN_BLOCK_ROWS {
                output[lane] = levels[lane].max(min_level);
            }
            (self.penalties[*index], self.rows[*index]) = (*body.penalties, *body.rows);
        }
        Ok(())
    }
}
