//! Ranks documents by estimates of their vectors' scores, and reads the vectors of only the most promising.
//!
//! It serves segments that exceed the memory, where each byte row would cost a read of the disk. A *document* is a group
//! of rows with the score of its best row. See `journal/design/rank-by-estimates.md`.

use raftsearch_runtime::{HashSet, should_stop};

use super::margins::PROMISED_RANKS;
use super::{VectorHit, VectorSearch};
use crate::space::VectorSpace;

/// A document is read if this many standard deviations let its estimate reach the last of the [`PROMISED_RANKS`]. The
/// error of a code is the same for similar queries, so under dot, one unlucky row would be missing from all their results.
const PROMISED_MARGIN: f64 = 2.5;
/// The same for the last hit. Most hits are far above it.
const LAST_HIT_MARGIN: f64 = 1.0;
/// A round waits for the disk, which costs as much as reading this many more documents.
const MIN_ROUND_LENGTH: usize = 24;
/// The first round has this many documents for each hit, and each further one is this many times as long.
const ROUND_FACTOR: usize = 2;
/// The first pass keeps the estimates of this many times the rows of the first round.
const FIRST_POOL_FACTOR: usize = 2;
/// Each further pass keeps this many times as many.
const POOL_GROWTH_FACTOR: usize = 4;

/// An estimate of the score of a row.
#[derive(Clone, Copy, Debug)]
pub struct RowEstimate {
    /// The tag with which the row's segment or memtable was added.
    pub source: u32,
    /// The row in that segment or memtable.
    pub row: u32,
    pub(super) score: f64,
    /// The standard deviation of the error of `score`.
    pub(super) deviation: f64,
}

/// The result of [`VectorSearch::finish_with_estimates`].
pub struct Estimates {
    /// The caller may replace the source and the row of each by those of its document.
    pub rows: Vec<RowEstimate>,
    /// No other row is expected to reach this score. It is negative infinity if there is no other row.
    pub(super) threshold: f64,
}

/// Finds the best documents in passes. A pass estimates the scores of rows, and keeps a pool of the best. A second one
/// is needed only if few documents have all rows of the pool, or the estimates cannot tell the rows apart.
pub struct DocumentRanking<'a> {
    space: VectorSpace,
    query: &'a [f32],
    limit: usize,
    window: usize,
    window_share: f32,
    /// The rows that the next pass keeps, or `None` after the last pass.
    pool_length: Option<usize>,
    /// By descending score: the best `limit` documents so far, and all that tie with the last of them.
    hits: Vec<VectorHit>,
    scored_documents: HashSet<(u32, u32)>,
}

impl<'a> DocumentRanking<'a> {
    /// Starts a search for `limit` documents, which have about `rows_per_document` rows each. See [`VectorSearch::new`]
    /// for `query`, and [`VectorSearch::set_window`] for `window` and `window_share`.
    pub fn new(
        space: VectorSpace,
        query: &'a [f32],
        limit: usize,
        (window, window_share): (usize, f32),
        rows_per_document: usize,
    ) -> Self {
        let (limit, rows_per_document) = (limit.min(u32::MAX as usize), rows_per_document.max(1));
        let pool_length = count_first_documents(limit).saturating_mul(FIRST_POOL_FACTOR * rows_per_document);
        Self {
            space,
            query,
            limit,
            window: window.max(limit).saturating_mul(rows_per_document.min(2)),
            window_share,
            pool_length: (limit > 0).then_some(pool_length),
            hits: Vec::new(),
            scored_documents: HashSet::default(),
        }
    }

    /// Returns the search of the next pass, or `None` if the hits are complete. The caller adds the same sources to
    /// each, and passes its estimates to [`Self::score_documents`].
    pub fn begin_pass(&mut self) -> Option<VectorSearch<'a>> {
        let pool_length = self.pool_length.filter(|_| !should_stop(0))?;
        Some(VectorSearch::create_for_estimates(self.space, self.query, pool_length, self.window, self.window_share))
    }

    /// Ends a pass. It calls `score_batch` once for each round, which sets the exact score of each document.
    pub fn score_documents<E>(
        &mut self,
        Estimates { rows: mut candidates, threshold }: Estimates,
        mut score_batch: impl FnMut(&mut [VectorHit]) -> Result<(), E>,
    ) -> Result<(), E> {
        candidates.sort_by(|left, right| right.score.total_cmp(&left.score));
        let mut round_length = count_first_documents(self.limit);
        while !should_stop(50 * candidates.len()) {
            let [promised_score, last_score] =
                [self.limit.min(PROMISED_RANKS), self.limit].map(|rank| self.get_score(rank));
            candidates.retain(|row| {
                let may_be_hit = row.score + PROMISED_MARGIN * row.deviation >= promised_score
                    || row.score + LAST_HIT_MARGIN * row.deviation >= last_score;
                may_be_hit && !self.scored_documents.contains(&(row.source, row.row))
            });
            let first_index = self.hits.len();
            for &RowEstimate { source, row, .. } in &candidates {
                if self.hits.len() - first_index == round_length {
                    break;
                } else if self.scored_documents.insert((source, row)) {
                    self.hits.push(VectorHit { source, row, score: f64::NEG_INFINITY });
                }
            }
            if self.hits.len() == first_index {
                break;
            }
            score_batch(&mut self.hits[first_index..])?;
            self.hits.retain(|hit| hit.score > f64::NEG_INFINITY && hit.score >= last_score);
            self.hits.sort_by(|left, right| right.score.total_cmp(&left.score));
            let last_score = self.get_score(self.limit);
            self.hits.truncate(self.hits.partition_point(|hit| hit.score >= last_score));
            round_length = round_length.saturating_mul(ROUND_FACTOR);
        }
        // Damaged codes may yield any threshold, but the pool of the longest pass has every row.
        let next_length = self.pool_length.filter(|&length| length < u32::MAX as usize);
        let is_incomplete = self.get_score(self.limit) < threshold;
        self.pool_length = next_length.filter(|_| is_incomplete).map(|length| length * POOL_GROWTH_FACTOR);
        self.window = self.window.saturating_mul(2);
        Ok(())
    }

    /// Returns the best `limit` documents and all that tie with the last of them, ordered as [`VectorSearch::finish`]
    /// orders them.
    pub fn finish(mut self) -> Vec<VectorHit> {
        self.hits.sort_unstable_by_key(super::exact_stage::get_rank_key);
        self.hits
    }

    /// Returns the score of the hit at `rank`, counted from 1, or negative infinity.
    fn get_score(&self, rank: usize) -> f64 {
        self.hits.get(rank - 1).map_or(f64::NEG_INFINITY, |hit| hit.score)
    }
}

fn count_first_documents(limit: usize) -> usize {
    (ROUND_FACTOR * limit).max(MIN_ROUND_LENGTH)
}
