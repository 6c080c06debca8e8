//! The last stage: exact scores of vectors.

use raftsearch_blockfile::{ReadScope, load_in_batches};
use raftsearch_runtime::should_stop;

use super::source::{Source, SourceCorruption};
use super::{BATCH_BYTES, RowFilter, VectorHit, prefetch_slice};
use crate::space::{VectorSpace, compute_score, compute_squared_norm};

const MAX_BATCH_LENGTH: usize = 64;

/// The vectors that are read from the disk at once take about this much, in whole blocks.
const DISK_BATCH_BYTES: usize = 768 << 10;

/// Scores vectors in prefetched batches and keeps the best.
pub(super) struct ExactStage<'a> {
    space: VectorSpace,
    query: &'a [f32],
    query_squared_norm: f64,
    limit: usize,
    batch_length: usize,
    /// The rows that await their score.
    batch: Vec<(Source<'a>, u32)>,
    /// Scratch space for one vector as `f32`.
    widened: Vec<f32>,
    hits: Vec<VectorHit>,
    /// At least `limit` hits reach this score, unless it is negative infinity.
    threshold: f64,
    /// The number of hits at which the worst are removed.
    prune_length: usize,
    pub row_filter: Option<RowFilter<'a>>,
    pub row_count: usize,
}

impl<'a> ExactStage<'a> {
    /// `limit` is positive.
    #[inline(always)]
    pub fn new(space: VectorSpace, query: &'a [f32], limit: usize) -> Self {
        let batch_length = (BATCH_BYTES / space.get_stored_bytes()).clamp(1, MAX_BATCH_LENGTH);
        Self {
            space,
            query,
            query_squared_norm: compute_squared_norm(query),
            limit,
            batch_length,
            batch: Vec::with_capacity(batch_length),
            widened: Vec::new(),
            hits: Vec::new(),
            threshold: f64::NEG_INFINITY,
            prune_length: 2 * limit + 64,
            row_filter: None,
            row_count: 0,
        }
    }

    #[inline(always)]
    pub fn push_row(&mut self, source: &Source<'a>, row: u32) -> Result<(), SourceCorruption> {
        self.batch.push((*source, row));
        if self.batch.len() == self.batch_length {
            self.score_batch()?;
        }
        Ok(())
    }

    /// Scores the row of each of `candidates`, and reads those that are not in memory together.
    pub fn score_rows<T>(
        &mut self,
        candidates: &[T],
        locate_row: impl Fn(&T) -> (Source<'a>, u32),
    ) -> Result<(), SourceCorruption> {
        let chunk_length = DISK_BATCH_BYTES / (self.space.get_stored_bytes() + raftsearch_blockfile::BLOCK_BYTES);
        for chunk in candidates.chunks(chunk_length).take_while(|_| !should_stop(0)) {
            let iterate_rows = || chunk.iter().map(&locate_row);
            ReadScope::run_step(|| {
                load_in_batches(|| iterate_rows().for_each(|(source, row)| _ = source.read_stored_vector(row)));
                iterate_rows().try_for_each(|(source, row)| self.push_row(&source, row))?;
                self.score_batch()
            })?;
        }
        Ok(())
    }

    /// Returns the best `limit` hits and all that tie with the last of them.
    pub fn take_hits(&mut self) -> Result<Vec<VectorHit>, SourceCorruption> {
        self.score_batch()?;
        if should_stop(self.hits.len() * 20) {
            return Ok(Vec::new());
        }
        let mut hits = std::mem::take(&mut self.hits);
        hits.sort_unstable_by_key(get_rank_key);
        if let Some(last) = hits.get(self.limit - 1).copied() {
            hits.truncate(hits.partition_point(|hit| hit.score >= last.score));
        }
        Ok(hits)
    }

    /// An exact search may read more vectors than fit into memory, so only one batch of them is pinned.
    fn score_batch(&mut self) -> Result<(), SourceCorruption> {
        if should_stop(self.batch.len() * (20 + self.query.len())) {
            self.batch.clear();
            return Ok(());
        }
        ReadScope::run_step(|| self.read_and_score_batch())
    }

    fn read_and_score_batch(&mut self) -> Result<(), SourceCorruption> {
        let mut stored_vectors: [&[u8]; MAX_BATCH_LENGTH] = [&[]; _];
        for ((source, row), stored_vector) in self.batch.iter().zip(&mut stored_vectors) {
            *stored_vector = source.read_stored_vector(*row)?;
            prefetch_slice(stored_vector);
        }
        self.row_count += self.batch.len();
        self.hits.reserve(self.batch.len());
        self.space.instruction_set.vectorize(
            #[inline(always)]
            || {
                for (&(Source { tag: source, .. }, row), stored_vector) in self.batch.iter().zip(stored_vectors) {
                    let Some(vector) = self.space.decode_stored_vector(stored_vector) else { continue };
                    let vector = self.space.widen_vector(vector, &mut self.widened);
                    let score = compute_score(self.space.metric, self.query, self.query_squared_norm, vector);
                    if score >= self.threshold && self.row_filter.is_none_or(|filter| filter(source, row)) {
                        self.hits.push(VectorHit { source, row, score });
                    }
                }
            },
        );
        self.batch.clear();
        if self.hits.len() >= self.prune_length {
            self.threshold = self.hits.select_nth_unstable_by_key(self.limit - 1, get_rank_key).1.score;
            self.hits.retain(|hit| hit.score >= self.threshold);
            self.prune_length = 2 * self.hits.len() + 64;
        }
        Ok(())
    }
}

/// Orders hits by descending score, then by source and row, with one integer comparison.
pub(super) fn get_rank_key(hit: &VectorHit) -> u128 {
    let bits = hit.score.to_bits();
    let descending_score = if hit.score.is_sign_negative() { bits } else { bits ^ u64::MAX >> 1 };
    u128::from(descending_score) << 64 | u128::from(hit.source) << 32 | u128::from(hit.row)
}
