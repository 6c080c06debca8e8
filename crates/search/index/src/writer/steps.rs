//! Divides a build into steps that fit the budgets of memory and disk.
//!
//! Nearly every build is one step. The segment of a larger one stays in several files, which serve as the inputs of an
//! unfinished build do. The layout, and so every later decision, is the same either way.

use std::ops::Range;

use raftsearch_blockfile::Corruption;
use raftsearch_runtime::MemoryUse;

use super::space::estimate_output_bytes;
use crate::IndexOptions;
use crate::build::{Builder, MemoryEstimate};
use crate::source::Snapshot;

/// Consecutive inputs that become one file.
#[derive(Default)]
pub(super) struct Step {
    pub inputs: Range<usize>,
    pub memory: MemoryEstimate,
    /// Whether the only input is too large for the memory or the disk, and so becomes several files within `memory`.
    pub is_split: bool,
}

impl Step {
    /// Returns the step that divides the input at `index` within `max_bytes` of memory.
    pub fn create_split(index: usize, max_bytes: u64) -> Self {
        Self { inputs: index..index + 1, memory: MemoryEstimate::from_bytes(max_bytes), is_split: true }
    }
}

/// Returns whether `input` is a file without parity blocks.
pub(super) fn lacks_parity(input: &Snapshot) -> bool {
    input.as_segment().is_some_and(|segment| !segment.blocks.has_parity())
}

/// Returns whether memtables yield more than half of the output of `inputs`.
pub(super) fn is_mostly_memtables(inputs: &[Snapshot]) -> bool {
    let memtables = inputs.iter().filter(|input| input.as_memtable().is_some());
    memtables.map(estimate_output_bytes).sum::<u64>() * 2 > inputs.iter().map(estimate_output_bytes).sum()
}

/// Returns the first memtables of `inputs`, if those are a merge of at least `large_build_bytes` with several memtables.
///
/// Such a merge waits for the limiter and runs for seconds, and its memtables would keep the backlog high until it ends.
/// If they are most of it, writing them first would take about as long as the merge.
pub(super) fn find_urgent_memtables(inputs: &[Snapshot], large_build_bytes: u64) -> Option<Range<usize>> {
    let is_memtable = |input: &Snapshot| input.as_memtable().is_some();
    let start = inputs.iter().position(is_memtable)?;
    let is_urgent = inputs[start + 1..].iter().any(is_memtable)
        && inputs.iter().map(estimate_output_bytes).sum::<u64>() >= large_build_bytes
        && !is_mostly_memtables(inputs);
    let mut byte_count = 0;
    let run = inputs[start..].iter().take_while(|input| {
        byte_count += estimate_output_bytes(input);
        is_memtable(input) && byte_count < large_build_bytes
    });
    is_urgent.then(|| start..start + run.count().max(1))
}

/// Returns the input with garbage whose rewrite takes the least space.
pub(super) fn find_smallest_rewrite(inputs: &[Snapshot]) -> Option<Range<usize>> {
    let candidates = (0..).zip(inputs).filter(|(_, input)| (input.counts.deletions, input.counts.patches) != (0, 0));
    candidates.min_by_key(|(_, input)| estimate_output_bytes(input)).map(|(index, _)| index..index + 1)
}

/// Returns the first run of the `inputs` at `candidates` that fits the limits of `options` and `max_bytes` of memory,
/// and is not one finished file yet. A run has at least one input. `estimate_memory` returns the memory that an input
/// adds to a build.
pub(super) fn plan_step(
    inputs: &[Snapshot],
    candidates: Range<usize>,
    builder: &Builder,
    options: &IndexOptions,
    max_bytes: u64,
    estimate_memory: impl Fn(&Snapshot) -> Result<MemoryEstimate, Corruption>,
) -> Result<Option<Step>, Corruption> {
    let is_finished = |step: &Step| match &inputs[step.inputs.clone()] {
        [] => true,
        [input] => {
            input
                .as_segment()
                .is_some_and(|segment| segment.format_version >= builder.format_version.get_min_segment_version())
                && !(builder.needs_parity() && lacks_parity(input))
                && (input.counts.deletions, input.counts.patches) == (0, 0)
        }
        _ => false,
    };
    let mut step = Step { inputs: candidates.start..candidates.start, ..Step::default() };
    let (mut file_bytes, max_file_bytes) = (0, options.disk_budget.get_max_file_bytes());
    let budget = &builder.directory.runtime.memory;
    let (limit_bytes, max_memtable_bytes) = (budget.get_limit_bytes(), budget.get_share_bytes(MemoryUse::Builds));
    for (index, input) in candidates.clone().zip(&inputs[candidates]) {
        let memory = estimate_memory(input)?;
        file_bytes += estimate_output_bytes(input);
        if (step.memory + memory).get_total_bytes() <= max_bytes
            && file_bytes <= max_file_bytes
            && step.memory.posting_bytes + memory.posting_bytes <= options.max_posting_bytes
        {
            step.inputs.end += 1;
            step.memory = step.memory + memory;
        } else if is_finished(&step) {
            step = Step { inputs: index..index + 1, memory, is_split: false };
            file_bytes = estimate_output_bytes(input);
            // One build of a segment from 0.1.0 or from a higher limit could abort the process at every start.
            let is_rewrite = input.as_segment().is_some() && input.count_live_rows() > 0 && !is_finished(&step);
            // So could that of a memtable of distinct words, whose memory is in use until the build has ended.
            let is_too_large = match input.as_memtable() {
                Some(_) => input.count_live_rows() > 1 && memory.get_total_bytes() > max_memtable_bytes,
                None => is_rewrite && memory.get_total_bytes() > limit_bytes / 2,
            };
            if is_too_large && builder.combined_shard_map.is_none() {
                return Ok(Some(Step::create_split(index, max_bytes)));
            }
            // A combined index has no text to index again, so its file keeps serving. `column_bytes` does not count,
            // because one large row in its sample inflates it.
            if is_rewrite && memory.remove_columns().get_total_bytes() > limit_bytes {
                (step, file_bytes) = (Step { inputs: index + 1..index + 1, ..Step::default() }, 0);
            }
        } else {
            break;
        }
    }
    Ok(Some(step).filter(|step| !is_finished(step)))
}
