//! Scores candidates exactly, and keeps the best.

use std::cmp::Reverse;

use raftsearch_blockfile::prefetch;
use raftsearch_runtime::should_stop;
use smallvec::{SmallVec, smallvec};

use super::kernels::Kernels;
use super::lists::MAX_EXACT_CODE;
use super::ranker::Ranker;
use crate::bitmap::{get_bit, iterate_word};

/// The rows that are scored together. [`super::RowSelection::test_offsets`] takes no more.
const BATCH_ROWS: usize = 64;

/// A row with its exact score.
#[derive(Clone, Copy)]
pub(crate) struct ScoredRow {
    pub score: f64,
    pub offset: u32,
    pub length: u32,
    /// The index of its first element of [`BestRows::frequencies`].
    frequency_index: usize,
}

/// The best rows so far.
pub(crate) struct BestRows {
    pub(super) limit: usize,
    /// A row whose upper bound is below this is not among the best.
    pub(super) threshold: f32,
    /// The score of the last of the best `limit` rows, or 0.
    min_score: f64,
    /// Those that reach `min_score`, and the number that did when it was computed.
    rows: Vec<ScoredRow>,
    selected_count: usize,
    term_count: usize,
    frequencies: Vec<u32>,
}

impl BestRows {
    pub(super) fn new(limit: usize, term_count: usize) -> Self {
        let (rows, frequencies) = (Vec::with_capacity(2 * BATCH_ROWS), Vec::with_capacity(4 * BATCH_ROWS * term_count));
        Self { limit, threshold: f32::MIN_POSITIVE, min_score: 0.0, rows, selected_count: 0, term_count, frequencies }
    }

    /// Returns the best `limit` rows and those that tie with the last of them, by descending score.
    pub fn sort_rows(&mut self) -> Vec<ScoredRow> {
        self.select_rows();
        self.rows.sort_unstable_by_key(|row| Reverse(row.score.to_bits()));
        std::mem::take(&mut self.rows)
    }

    /// Returns the frequency of each query term in `row`.
    pub fn get_frequencies(&self, row: &ScoredRow) -> &[u32] {
        &self.frequencies[row.frequency_index..][..self.term_count]
    }

    #[inline(always)]
    pub(super) fn is_full(&self) -> bool {
        self.min_score > 0.0
    }

    fn select_rows(&mut self) {
        if self.rows.len() >= self.limit.max(self.selected_count + 1) {
            // The bits of positive scores have the order of the scores.
            self.min_score =
                self.rows.select_nth_unstable_by_key(self.limit - 1, |row| Reverse(row.score.to_bits())).1.score;
            self.rows.retain(|row| row.score >= self.min_score);
            self.selected_count = self.rows.len();
            // The margin covers the rounding errors of bounds in `f32`.
            let margin = (self.term_count + 16) as f32 * 4.0 * f32::EPSILON;
            self.threshold = self.threshold.max(self.min_score as f32 * (1.0 - margin));
        }
    }
}

impl<K: Kernels> Ranker<'_, K> {
    /// Scores the candidates that have been looked up in all lists, those with the highest bounds first.
    #[inline(always)]
    pub fn score_candidates(&mut self) {
        let candidates = &mut self.buffers.candidates[self.query.lists.len()];
        let create_key = |(&rank, bound): (&u32, &f32)| u64::from(!bound.to_bits()) << 32 | u64::from(rank);
        let mut keys: Vec<_> = candidates.ranks.iter().zip(&candidates.bounds).map(create_key).collect();
        candidates.truncate(0);
        let mut length = self.best_rows.limit.clamp(12, 1 << 24) * 5 / 4;
        loop {
            let threshold = self.best_rows.threshold;
            keys.retain(|key| f32::from_bits(!(key >> 32) as u32) >= threshold);
            if keys.is_empty() || should_stop(length.min(keys.len()) * 20 * self.query.lists.len()) {
                return;
            }
            if keys.len() > length + length / 4 {
                keys.select_nth_unstable(length);
            } else {
                length = keys.len();
            }
            for keys in keys[..length].chunks(BATCH_ROWS) {
                self.score_rows(&keys.iter().map(|&key| key as u32).collect::<SmallVec<[_; BATCH_ROWS]>>());
            }
            // Selecting among many tied rows after every batch would take quadratic time.
            let BestRows { ref rows, selected_count, limit, .. } = self.best_rows;
            if rows.len() - selected_count > selected_count.saturating_sub(limit) / 4 {
                self.best_rows.select_rows();
            }
            keys.drain(..length);
            length *= 2;
        }
    }

    /// Adds those of `ranks` to the best rows that are selected, reach the score of the last, and lack the lists before
    /// the lead.
    #[inline(always)]
    fn score_rows(&mut self, ranks: &[u32]) {
        let (reader, term_count) = (self.reader, self.query.term_count);
        ranks.iter().for_each(|&rank| prefetch(reader.rows.as_ptr().wrapping_add(rank as usize)));
        let mut frequencies: SmallVec<[u32; 6 * BATCH_ROWS]> = smallvec![0; ranks.len() * term_count];
        let (frequencies, mut considered_rows) = (&mut frequencies[..], 0u64);
        for (list_index, (term, list)) in self.query.lists.iter().enumerate() {
            list.look_up_codes(
                self.kernels,
                ranks,
                #[inline(always)]
                |index, code| {
                    frequencies[index * term_count + term] = code.into();
                    considered_rows |= u64::from((code > 0) & (list_index < self.lead)) << index;
                },
            );
        }
        if let Some(mask) = self.selection.mask {
            ranks.iter().for_each(|&rank| {
                prefetch(mask.as_ptr().wrapping_add(reader.rows[rank as usize].offset as usize / 64))
            });
        }
        let mut rows = SmallVec::<[ScoredRow; BATCH_ROWS]>::new();
        for index in iterate_word(!considered_rows & u64::MAX >> (BATCH_ROWS - ranks.len())).map(|bit| bit as usize) {
            let (rank, frequencies) = (ranks[index], &mut frequencies[index * term_count..][..term_count]);
            for (term, list) in &self.query.lists {
                if frequencies[*term] > MAX_EXACT_CODE.into() {
                    frequencies[*term] =
                        reader.index.high_frequencies.get(&(list.reference, rank)).copied().unwrap_or(0);
                }
            }
            let super::RankedRow { offset, length } = reader.rows[rank as usize];
            let score = self.bm25.score(frequencies, length);
            if score >= self.best_rows.min_score && score > 0.0 {
                rows.push(ScoredRow { score, offset, length, frequency_index: index * term_count });
            }
        }
        rows.retain(|row| self.selection.mask.is_none_or(|mask| get_bit(mask, row.offset)));
        let offsets: SmallVec<[u32; BATCH_ROWS]> = rows.iter().map(|row| row.offset).collect();
        let selected_rows = (self.selection.test_offsets)(&offsets);
        for (_, row) in rows.iter().enumerate().filter(|(index, _)| selected_rows >> index & 1 != 0) {
            self.best_rows.rows.push(ScoredRow { frequency_index: self.best_rows.frequencies.len(), ..*row });
            self.best_rows.frequencies.extend_from_slice(&frequencies[row.frequency_index..][..term_count]);
        }
    }
}
