//! Chooses the survivors of the byte stage whose vectors are read.
//!
//! The bounds from a byte row are so tight that all survivors are. Those from a 2-bit code leave hundreds, so the most
//! promising are read first, and their exact scores rule out most others. See `journal/design/search-from-disk.md`.

use raftsearch_runtime::should_stop;

use super::byte_stage::{ByteStage, RowReference};
use super::exact_stage::ExactStage;
use super::query::{CODE_LOWER_MARGIN, CODE_MARGIN};
use super::selection::count_promising_candidates;
use super::source::{Source, SourceCorruption};

/// A round waits for the disk, which costs as much as reading this many more vectors.
const MIN_ROUND_ROWS: usize = 24;
/// A row is read if this many more standard deviations let it reach the threshold. The error of
/// a code is the same for similar queries, so under dot, one unlucky row would be missing from all of their results.
const EXTRA_MARGIN: f32 = 0.6;

/// Scores the rows that may be among the best `limit`.
pub(super) fn rerank_survivors<'a>(
    byte_stage: &mut ByteStage<'a>,
    exact_stage: &mut ExactStage<'a>,
    sources: &[Source<'a>],
    limit: usize,
) -> Result<(), SourceCorruption> {
    let locate_row = |row: &RowReference| (sources[row.source_index as usize], row.row);
    let has_code_bounds = byte_stage.has_code_bounds;
    let (survivors, lower_bounds) = byte_stage.finish();
    if !has_code_bounds {
        return exact_stage.score_rows(survivors, |(_, row)| locate_row(row));
    }
    let add_estimate = |(&(upper_bound, row), lower_bound): (&(f32, RowReference), &f32)| {
        let deviation = (upper_bound - lower_bound) / (CODE_MARGIN + CODE_LOWER_MARGIN);
        (upper_bound - CODE_MARGIN * deviation, upper_bound + EXTRA_MARGIN * deviation, row)
    };
    let mut candidates: Vec<_> = survivors.iter().zip(lower_bounds).map(add_estimate).collect();
    candidates.sort_by(|left, right| right.0.total_cmp(&left.0));
    let mut round_length = count_promising_candidates(limit).max(MIN_ROUND_ROWS);
    while !candidates.is_empty() && !should_stop(candidates.len()) {
        // Equal vectors are read together, because their ids decide which of them are hits.
        let cutoff = candidates[round_length.min(candidates.len()) - 1].0;
        let count = candidates.partition_point(|(estimate, ..)| estimate.total_cmp(&cutoff).is_ge());
        exact_stage.score_rows(&candidates[..count], |(.., row)| locate_row(row))?;
        let threshold = exact_stage.find_bound(limit);
        candidates.drain(..count);
        candidates.retain(|&(_, upper_bound, _)| upper_bound >= threshold);
        round_length *= 3;
    }
    Ok(())
}
