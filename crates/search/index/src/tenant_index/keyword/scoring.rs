//! Scores candidates exactly, and keeps the best.

use raftsearch_blockfile::prefetch;
use raftsearch_runtime::should_stop;
use smallvec::SmallVec;

use super::candidates::{Candidates, find_cutoff};
use super::kernels::{Kernels, LANE_COUNT, Lanes, map_lanes};
use super::lists::MAX_EXACT_CODE;
use super::ranker::{Buffers, Ranker};
use super::{RankedRow, hash_posting};
use crate::bitmap::{get_bit, iterate_word};
use crate::find_tie_end;

/// The rows that are scored together. [`super::RowSelection::test_offsets`] takes no more.
const BATCH_ROWS: usize = 64;
const BATCH_VECTORS: usize = BATCH_ROWS / LANE_COUNT;

#[derive(Default)]
pub(super) struct ScoringBuffers {
    /// The candidates that are scored next.
    best_candidates: Candidates,
    /// By query term, the frequencies of the rows of a batch.
    frequencies: Vec<[Lanes<u32>; BATCH_VECTORS]>,
}

/// The best rows so far.
pub(crate) struct BestRows {
    pub(super) limit: usize,
    /// A row whose upper bound is below this is not among the best.
    pub(super) threshold: f32,
    term_count: usize,
    /// The rows that reached the threshold when they were scored, and the frequency of each query term in each.
    rows: Vec<RankedRow>,
    frequencies: Vec<u32>,
    /// The exact score and the index in `rows` of those that may still be among the best, and their rounded scores.
    scores: Vec<(f64, usize)>,
    rounded_scores: Vec<f32>,
    /// The length of `scores` when the threshold was computed.
    selected_count: usize,
}

impl BestRows {
    pub(super) fn new(limit: usize, term_count: usize) -> Self {
        let capacity = limit.min(1000) * 3 / 2;
        Self {
            limit,
            threshold: f32::MIN_POSITIVE,
            term_count,
            rows: Vec::with_capacity(capacity),
            frequencies: Vec::with_capacity(capacity * term_count),
            scores: Vec::with_capacity(capacity),
            rounded_scores: Vec::with_capacity(capacity),
            selected_count: 0,
        }
    }

    /// Iterates over the score, the row and the term frequencies of each of the best rows, by descending score.
    #[inline]
    pub fn iterate_rows(&self) -> impl ExactSizeIterator<Item = (f64, &RankedRow, &[u32])> {
        let get_frequencies = |index| &self.frequencies[index * self.term_count..][..self.term_count];
        self.scores.iter().map(move |&(score, index)| (score, &self.rows[index], get_frequencies(index)))
    }

    /// Keeps the best `limit` rows and those that tie with the last of them.
    pub(super) fn sort_rows(mut self) -> Self {
        // The bits of positive scores have the order of the scores.
        self.scores.sort_unstable_by_key(|(score, _)| !score.to_bits());
        self.scores.truncate(find_tie_end(&self.scores, self.limit, |&(score, _)| score));
        self
    }

    #[inline(always)]
    pub(super) fn is_full(&self) -> bool {
        self.selected_count > 0
    }

    #[inline(always)]
    fn raise_threshold(&mut self, kernels: impl Kernels) {
        // Selecting among many tied rows after every batch would take quadratic time.
        let new_count = self.scores.len() - self.selected_count;
        if self.scores.len() < self.limit || new_count <= self.selected_count.saturating_sub(self.limit) / 4 {
            return;
        }
        // The margin covers the rounding errors of bounds in `f32`.
        let margin = (self.term_count + 16) as f32 * 4.0 * f32::EPSILON;
        self.threshold = self.threshold.max(find_cutoff(kernels, &self.rounded_scores, self.limit) * (1.0 - margin));
        let (scores, rounded_scores, mut count) = (&mut self.scores[..], &mut self.rounded_scores[..], 0);
        for index in 0..scores.len() {
            let (score, rounded_score) = (scores[index], rounded_scores[index]);
            (scores[count], rounded_scores[count]) = (score, rounded_score);
            count += usize::from(rounded_score >= self.threshold);
        }
        self.scores.truncate(count);
        self.rounded_scores.truncate(count);
        self.selected_count = count;
    }
}

impl<K: Kernels> Ranker<'_, K> {
    /// Scores the candidates that have been looked up in all lists, those with the highest bounds first.
    #[inline(always)]
    pub fn score_candidates(&mut self) {
        let (kernels, list_count) = (self.kernels, self.query.lists.len());
        let mut length = self.best_rows.limit.clamp(12, 1 << 24) * 9 / 8;
        while self.buffers.candidates[list_count].len() > 0 {
            let Buffers { candidates, spare_candidates, scoring, .. } = self.buffers;
            let (candidates, mut best_candidates) =
                (&mut candidates[list_count], std::mem::take(&mut scoring.best_candidates));
            let (threshold, mut cutoff) = (self.best_rows.threshold, self.best_rows.threshold);
            if candidates.len() > length + length / 4 {
                cutoff = cutoff.max(find_cutoff(kernels, candidates.get_bounds(), length));
            }
            best_candidates.truncate(0);
            best_candidates.reserve(candidates.len());
            spare_candidates.reserve(candidates.len());
            for start in (0..candidates.len()).step_by(LANE_COUNT) {
                let (ranks, bounds, mask) = candidates.read_lanes(start);
                let (best_lanes, lanes) =
                    (kernels.match_values(bounds, cutoff), kernels.match_values(bounds, threshold));
                best_candidates.push_lanes(kernels, ranks, bounds, mask & best_lanes);
                spare_candidates.push_lanes(kernels, ranks, bounds, mask & lanes & !best_lanes);
            }
            candidates.truncate(0);
            std::mem::swap(candidates, spare_candidates);
            for ranks in best_candidates.get_ranks().chunks(BATCH_ROWS) {
                if !should_stop(ranks.len() * 20 * list_count) {
                    self.score_rows(ranks);
                }
            }
            self.buffers.scoring.best_candidates = best_candidates;
            self.best_rows.raise_threshold(kernels);
            length *= 2;
        }
    }

    /// Adds those of `ranks` to the best rows that are selected, reach the threshold, and lack the lists before the lead.
    #[inline(always)]
    fn score_rows(&mut self, ranks: &[u32]) {
        let (kernels, reader, term_count) = (self.kernels, self.reader, self.query.term_count);
        for row in ranks.iter().map(|&rank| reader.rows.as_ptr().wrapping_add(rank as usize)) {
            // A row may span two cache lines.
            prefetch(row);
            prefetch(row.wrapping_byte_add(size_of::<RankedRow>() - 1));
        }
        let new_rows = self.read_frequencies(ranks);
        let frequencies = &self.buffers.scoring.frequencies[..term_count];
        let (mut scores, mut matches) = ([[0.0; LANE_COUNT]; BATCH_VECTORS], 0);
        for (index, (ranks, scores)) in ranks.chunks(LANE_COUNT).zip(&mut scores).enumerate() {
            let mut lengths = [0; LANE_COUNT];
            for (length, &rank) in lengths.iter_mut().zip(ranks) {
                let row = &reader.rows[rank as usize];
                *length = row.length;
                prefetch(self.selection.mask.unwrap_or_default().as_ptr().wrapping_add(row.offset as usize / 64));
            }
            *scores = self.bm25.score_documents(frequencies.iter().map(|term| &term[index]).enumerate(), &lengths);
            let lanes = kernels.match_values(map_lanes(|lane| scores[lane] as f32), self.best_rows.threshold);
            matches |= u64::from(lanes) << (index * LANE_COUNT);
        }
        let get_row = |index: u32| &reader.rows[ranks[index as usize] as usize];
        matches &= new_rows;
        if let Some(mask) = self.selection.mask {
            for index in iterate_word(matches) {
                matches ^= u64::from(!get_bit(mask, get_row(index).offset)) << index;
            }
        }
        let mut selected_rows = u64::MAX;
        if let Some(test_offsets) = self.selection.test_offsets {
            let offsets: SmallVec<[_; BATCH_ROWS]> = iterate_word(matches).map(|index| get_row(index).offset).collect();
            selected_rows = test_offsets(&offsets);
        }
        let best_rows = &mut self.best_rows;
        for (_, index) in iterate_word(matches).enumerate().filter(|(position, _)| selected_rows >> position & 1 != 0) {
            let score = scores.as_flattened()[index as usize];
            best_rows.scores.push((score, best_rows.rows.len()));
            best_rows.rounded_scores.push(score as f32);
            best_rows.rows.push(*get_row(index));
            best_rows.frequencies.extend(frequencies.iter().map(|term| term.as_flattened()[index as usize]));
        }
    }

    /// Fills [`ScoringBuffers::frequencies`]. Returns one bit for each of `ranks` that lacks the lists before the lead.
    #[inline(always)]
    fn read_frequencies(&mut self, ranks: &[u32]) -> u64 {
        let (kernels, table) = (self.kernels, self.reader.high_frequencies);
        let frequencies = &mut self.buffers.scoring.frequencies;
        frequencies.clear();
        frequencies.resize(self.query.term_count, Default::default());
        let mut new_rows = u64::MAX >> (BATCH_ROWS - ranks.len());
        let mut inexact_codes = SmallVec::<[(usize, usize, u64); BATCH_ROWS]>::new();
        for (list_index, (term, list)) in self.query.lists.iter().enumerate() {
            list.look_up_codes(kernels, ranks, &mut frequencies[*term]);
            if list_index < self.lead {
                new_rows &= !match_codes(kernels, &frequencies[*term], 1);
            }
            for index in iterate_word(match_codes(kernels, &frequencies[*term], MAX_EXACT_CODE + 1) & new_rows) {
                let hash = hash_posting(list.reference, ranks[index as usize]);
                table.prefetch_entry(hash);
                inexact_codes.push((*term, index as usize, hash));
            }
        }
        for (term, index, hash) in inexact_codes {
            frequencies[term].as_flattened_mut()[index] = table.find_value(hash).unwrap_or(0);
        }
        new_rows
    }
}

/// Returns one bit for each of `codes` that is at least `min_code`.
#[inline(always)]
fn match_codes(kernels: impl Kernels, codes: &[Lanes<u32>; BATCH_VECTORS], min_code: u8) -> u64 {
    let mut rows = 0;
    for codes in codes.iter().rev() {
        let lanes = kernels.match_values(map_lanes(|lane| codes[lane] as i32 as f32), min_code.into());
        rows = rows << LANE_COUNT | u64::from(lanes);
    }
    rows
}
