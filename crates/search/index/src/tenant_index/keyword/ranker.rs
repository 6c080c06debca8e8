//! Finds the rows whose upper bounds reach the threshold.
//!
//! Each term in turn *leads*, the rarest first: its postings are the candidates among the rows that lack the rarer
//! terms. A band's postings are admitted only if their frequencies can reach the threshold, and batches of them are
//! then looked up in the later lists. Where that would cost more, the band's lists are added up instead.

use std::cell::Cell;

use raftsearch_blockfile::prefetch;
use raftsearch_runtime::should_stop;
use raftsearch_vector::InstructionSet;

use super::accumulation::BandSums;
use super::kernels::{Kernels, dispatch_kernels};
use super::lists::{
    BAND_BITS, BAND_ROWS, Band, CODE_BITS, CODE_COUNT, CODE_MASK, List, MAX_FREQUENCIES, MAX_SPARSE_POSTINGS,
    WINDOW_POSTINGS,
};
use super::scoring::BestRows;
use super::{KeywordReader, QueryLists, count_mask_words, get_granule_bits};
use crate::Bm25;
use crate::bitmap::{count_bits, get_bit, iterate_bits, iterate_word, set_bits};

/// The most candidates that wait for their lookups. The first batches are shorter, so that the threshold rises early.
const MAX_BATCH_LENGTH: usize = 512;
/// How far ahead of its admission a leading list is prefetched.
const PREFETCH_POSTINGS: usize = 384;

/// The time of looking up one row in a list. The unit of all costs is the time of adding up one sparse posting.
pub(super) const LOOKUP_COST: usize = 6;
/// The time of adding up a dense band, of starting to add up a list, and of the other passes over a band's sums.
pub(super) const DENSE_BAND_COST: usize = 130;
const LIST_COST: usize = 25;
const BAND_COST: usize = 150;
/// The time of moving one row of a mask to its rank.
const RANKING_COST: usize = 4;

thread_local! {
    static BUFFERS: Cell<Option<Box<Buffers>>> = const { Cell::new(None) };
}

/// The rows that a ranking may return.
#[derive(Clone, Copy)]
pub(crate) struct RowSelection<'a> {
    /// A superset by offset, or `None` for all rows.
    pub mask: Option<&'a [u64]>,
    /// A superset by rank, or nothing.
    pub ranked_mask: &'a [u64],
    /// Whether `mask` may lack most rows.
    pub is_restricted: bool,
    /// Returns one bit for each of at most 64 offsets in `mask`, which tells whether its row is selected.
    pub test_offsets: &'a dyn Fn(&[u32]) -> u64,
}

/// Rows with upper bounds of their scores from some terms.
#[derive(Default)]
pub(super) struct Candidates {
    pub ranks: Vec<u32>,
    pub bounds: Vec<f32>,
}

impl Candidates {
    #[inline(always)]
    pub fn push(&mut self, rank: u32, bound: f32) {
        self.ranks.push(rank);
        self.bounds.push(bound);
    }

    /// Keeps the candidates for which `is_kept(rank, bound)` is true.
    #[inline(always)]
    pub fn retain(&mut self, is_kept: impl Fn(u32, f32) -> bool) {
        let (ranks, mut count) = (&mut self.ranks[..], 0);
        let bounds = &mut self.bounds[..ranks.len()];
        for index in 0..ranks.len() {
            let (rank, bound) = (ranks[index], bounds[index]);
            (ranks[count], bounds[count]) = (rank, bound);
            count += usize::from(is_kept(rank, bound));
        }
        self.truncate(count);
    }

    #[inline(always)]
    pub fn truncate(&mut self, count: usize) {
        self.ranks.truncate(count);
        self.bounds.truncate(count);
    }
}

/// The memory that the searches of one thread share.
#[derive(Default)]
pub(super) struct Buffers {
    /// By granule, the norm of its shortest row.
    pub norms: Vec<f32>,
    /// By list and then band, an upper bound of the sum of the scores of that list and the later ones. Zeros follow.
    remaining_bounds: Vec<f32>,
    /// By band, whether all of its rows have been considered.
    pub is_band_done: Vec<bool>,
    /// By list, the candidates whose bounds have the lists before it. The last ones have all lists.
    pub candidates: Vec<Candidates>,
    pub sums: BandSums,
}

/// The state of one ranking.
pub(super) struct Ranker<'a, K> {
    pub kernels: K,
    pub query: &'a QueryLists<'a>,
    pub reader: KeywordReader<'a>,
    pub bm25: &'a Bm25,
    pub selection: RowSelection<'a>,
    pub buffers: &'a mut Buffers,
    pub best_rows: BestRows,
    pub band_count: usize,
    pub granule_bits: u32,
    /// The list that leads. The rows of earlier lists have been considered.
    pub lead: usize,
    /// The candidates that wait for their lookups, and the number at which those start.
    pub pending_count: usize,
    batch_length: usize,
}

impl QueryLists<'_> {
    /// Returns the best `limit` rows of `selection` that have a term, and those that tie with the last of them.
    pub fn rank_rows(
        &self,
        instruction_set: InstructionSet,
        bm25: &Bm25,
        selection: RowSelection<'_>,
        limit: usize,
    ) -> BestRows {
        if limit == 0 || self.lists.is_empty() {
            return BestRows::new(limit, self.term_count);
        }
        let mut buffers = BUFFERS.take().unwrap_or_default();
        let best_rows = dispatch_kernels!(instruction_set, |kernels| kernels.vectorize(
            #[inline(always)]
            || self.run_ranker(kernels, bm25, selection, limit, &mut buffers)
        ));
        BUFFERS.set(Some(buffers));
        best_rows
    }

    #[inline(always)]
    fn run_ranker(
        &self,
        kernels: impl Kernels,
        bm25: &Bm25,
        selection: RowSelection<'_>,
        limit: usize,
        buffers: &mut Buffers,
    ) -> BestRows {
        let (reader, mut ranked_mask) = (self.reader, Vec::new());
        let mut ranker = Ranker {
            kernels,
            query: self,
            reader,
            bm25,
            selection,
            buffers,
            best_rows: BestRows::new(limit, self.term_count),
            band_count: reader.count_bands(),
            granule_bits: get_granule_bits(reader.rows.len()),
            lead: 0,
            pending_count: 0,
            batch_length: limit.saturating_mul(4).min(MAX_BATCH_LENGTH),
        };
        ranker.compute_bounds();
        let max_list_cost = reader.count_bands() * DENSE_BAND_COST;
        let scan_cost: usize = self.lists.iter().map(|(_, list)| list.posting_count.min(max_list_cost)).sum();
        if let Some(mask) = selection.mask.filter(|mask| selection.is_restricted && mask.len() / 8 < scan_cost) {
            let row_count = count_bits(mask) as usize;
            let ranks = iterate_bits(mask).map(|offset| reader.ranks[offset as usize]);
            if row_count * self.lists.len() * LOOKUP_COST < scan_cost {
                ranker.look_up_rows(ranks);
                return ranker.best_rows;
            } else if selection.ranked_mask.is_empty() && row_count * RANKING_COST < scan_cost {
                ranked_mask.resize(count_mask_words(reader.rows.len()), 0);
                set_bits(&mut ranked_mask, ranks);
                ranker.selection.ranked_mask = &ranked_mask;
            }
        }
        ranker.scan_lists();
        ranker.best_rows
    }
}

#[inline(always)]
pub(super) fn compute_score(idf: f32, code: usize, norm: f32) -> f32 {
    let frequency = MAX_FREQUENCIES[code % CODE_COUNT];
    idf * frequency / (frequency + norm)
}

impl<'a, K: Kernels> Ranker<'a, K> {
    /// Returns the IDF and the list at `index`.
    #[inline(always)]
    pub fn get_list(&self, index: usize) -> (f32, &'a List<'a>) {
        let (term, list) = &self.query.lists[index];
        (self.bm25.get_idf(*term) as f32, list)
    }

    /// Returns an upper bound of what the lists from `index` on add to the score of a row of `band`.
    #[inline(always)]
    pub fn get_remaining_bound(&self, index: usize, band: usize) -> f32 {
        self.buffers.remaining_bounds[index * self.band_count + band]
    }

    #[inline(always)]
    fn compute_bounds(&mut self) {
        let (list_count, band_count) = (self.query.lists.len(), self.band_count);
        let (base_norm, norm_per_token) = self.bm25.get_norm_coefficients();
        let Buffers { norms, remaining_bounds, is_band_done, candidates, .. } = self.buffers;
        norms.clear();
        norms.extend(self.reader.min_lengths.iter().map(|&length| base_norm + norm_per_token * length as f32));
        remaining_bounds.clear();
        remaining_bounds.resize((list_count + 1) * band_count, 0.0);
        is_band_done.clear();
        is_band_done.resize(band_count, false);
        candidates.resize_with(candidates.len().max(list_count + 1), Candidates::default);
        candidates[..=list_count].iter_mut().for_each(|candidates| candidates.truncate(0));
        for (index, (term, list)) in self.query.lists.iter().enumerate().rev() {
            let (bounds, later_bounds) = remaining_bounds[index * band_count..].split_at_mut(band_count);
            let (idf, norms) = (self.bm25.get_idf(*term) as f32, norms.iter().step_by(BAND_ROWS >> self.granule_bits));
            for (((bound, later), code), &norm) in
                bounds.iter_mut().zip(later_bounds).zip(list.iterate_max_codes()).zip(norms)
            {
                *bound = *later + compute_score(idf, code, norm);
            }
        }
    }

    /// Looks up `ranks` in all lists.
    #[inline(always)]
    fn look_up_rows(&mut self, ranks: impl Iterator<Item = u32>) {
        for rank in ranks {
            self.buffers.candidates[0].push(rank, 0.0);
            if !self.add_pending_candidates(1) {
                return;
            }
        }
        self.complete_candidates();
    }

    #[inline(always)]
    fn scan_lists(&mut self) {
        for lead in 0..self.query.lists.len() {
            self.lead = lead;
            let (idf, list) = self.get_list(lead);
            for (band, max_code) in list.iterate_max_codes().take(self.band_count).enumerate() {
                let is_needed = self.get_remaining_bound(lead, band) >= self.best_rows.threshold;
                if !(is_needed & (max_code > 0) & !self.buffers.is_band_done[band]) {
                    continue;
                }
                let admitted_count = match list.get_band(band) {
                    Band::Sparse { words, count } => self.admit_postings(band, idf, words, count),
                    Band::Dense(_) => None,
                };
                let count = admitted_count.unwrap_or_else(|| self.accumulate_band(band));
                if !self.add_pending_candidates(count) {
                    return;
                }
            }
            self.complete_candidates();
        }
    }

    /// Completes the candidates if `count` more fill a batch. Returns false if the search is interrupted.
    #[inline(always)]
    fn add_pending_candidates(&mut self, count: usize) -> bool {
        self.pending_count += count;
        if self.pending_count >= self.batch_length {
            self.complete_candidates();
            self.batch_length = MAX_BATCH_LENGTH.min(2 * self.batch_length);
        }
        !should_stop(10 + count * LOOKUP_COST)
    }

    /// Makes candidates of those of the first `count` of `words`, the lead's postings in `band`, that can reach the
    /// threshold. Returns their number, or `None` if adding up the band is faster.
    #[inline(always)]
    fn admit_postings(&mut self, band: usize, idf: f32, words: &[u16], count: usize) -> Option<usize> {
        (0..count)
            .step_by(WINDOW_POSTINGS)
            .for_each(|start| prefetch(words.as_ptr().wrapping_add(start + PREFETCH_POSTINGS)));
        let first_rank = (band * BAND_ROWS) as u32;
        let norm = self.buffers.norms[(first_rank >> self.granule_bits) as usize];
        let required_score = self.best_rows.threshold - self.get_remaining_bound(self.lead + 1, band);
        let mut min_code = 1;
        for frequency in &MAX_FREQUENCIES[1..CODE_COUNT - 1] {
            min_code += u16::from(idf * frequency < required_score * (frequency + norm));
        }
        let (mut matches, mut match_count) = ([0; MAX_SPARSE_POSTINGS / WINDOW_POSTINGS], 0);
        let windows = words.as_chunks().0;
        for ((matches, window), start) in matches.iter_mut().zip(windows).zip((0..count).step_by(WINDOW_POSTINGS)) {
            let lanes = (1u64 << (count - start).min(WINDOW_POSTINGS)) - 1;
            *matches = u64::from(self.kernels.match_codes(window, min_code)) & lanes;
            match_count += matches.count_ones() as usize;
        }
        if self.prefers_accumulation(band, match_count) {
            return None;
        }
        let Buffers { norms, candidates, .. } = self.buffers;
        let (candidates, ranked_mask) = (&mut candidates[self.lead + 1], self.selection.ranked_mask);
        let earlier_count = candidates.ranks.len();
        for (&matches, window) in matches.iter().zip(windows).take(count.div_ceil(WINDOW_POSTINGS)) {
            for lane in iterate_word(matches) {
                let posting = u32::from(window[lane as usize % WINDOW_POSTINGS]);
                let rank = first_rank + (posting >> CODE_BITS);
                if ranked_mask.is_empty() || get_bit(ranked_mask, rank) {
                    let norm = norms[(rank >> self.granule_bits) as usize];
                    candidates.push(rank, compute_score(idf, (posting & CODE_MASK) as usize, norm));
                }
            }
        }
        Some(candidates.ranks.len() - earlier_count)
    }

    /// Returns whether adding up the lists of `band` costs less than looking up `match_count` postings of the lead, and
    /// those of the lists that will lead later.
    #[inline(always)]
    fn prefers_accumulation(&self, band: usize, match_count: usize) -> bool {
        let later_count = self.query.lists.len() - self.lead - 1;
        if match_count * later_count * LOOKUP_COST < BAND_COST {
            return false;
        }
        let (mut candidate_count, mut cost) = (match_count, BAND_COST);
        for index in self.lead..self.query.lists.len() {
            let (posting_count, list_cost) = match self.get_list(index).1.get_band(band) {
                Band::Sparse { count, .. } => (count, count),
                Band::Dense(_) => (MAX_SPARSE_POSTINGS, DENSE_BAND_COST),
            };
            cost += LIST_COST + list_cost;
            let will_lead = index > self.lead && self.get_remaining_bound(index, band) >= self.best_rows.threshold;
            candidate_count += if will_lead && self.best_rows.is_full() { posting_count / 2 } else { 0 };
        }
        // Each list removes some candidates.
        let lookup_count = candidate_count as f32 * (later_count as f32).sqrt();
        let selectivity = if self.selection.ranked_mask.is_empty() { 1.0 } else { 0.4 };
        lookup_count * selectivity * LOOKUP_COST as f32 > cost as f32
    }

    /// Looks up the pending candidates in their remaining lists, and scores those that still reach the threshold.
    #[inline(always)]
    pub fn complete_candidates(&mut self) {
        if std::mem::take(&mut self.pending_count) > 0 {
            self.kernels.vectorize(
                #[inline(always)]
                || self.look_up_candidates(),
            );
            self.kernels.vectorize(
                #[inline(always)]
                || self.score_candidates(),
            );
        }
    }

    #[inline(always)]
    fn look_up_candidates(&mut self) {
        let (threshold, granule_bits, list_count) =
            (self.best_rows.threshold, self.granule_bits, self.query.lists.len());
        if let Some(mask) =
            self.selection.mask.filter(|_| self.selection.is_restricted && self.selection.ranked_mask.is_empty())
        {
            let rows = self.reader.rows;
            for candidates in &mut self.buffers.candidates[self.lead..=list_count] {
                candidates.ranks.iter().for_each(|&rank| prefetch(rows.as_ptr().wrapping_add(rank as usize)));
                candidates.retain(|rank, _| get_bit(mask, rows[rank as usize].offset));
            }
        }
        for index in self.lead..list_count {
            let (idf, list) = self.get_list(index);
            let Buffers { norms, remaining_bounds, candidates, .. } = self.buffers;
            let [input, output, ..] = &mut candidates[index..] else { continue };
            if input.ranks.is_empty() {
                continue;
            }
            let (norms, later_bounds) = (&norms[..], &remaining_bounds[(index + 1) * self.band_count..]);
            let mut count = output.ranks.len();
            output.ranks.resize(count + input.ranks.len(), 0);
            output.bounds.resize(count + input.ranks.len(), 0.0);
            let (ranks, bounds) = (&input.ranks[..], &input.bounds[..input.ranks.len()]);
            let (output_ranks, output_bounds) = (&mut output.ranks[..], &mut output.bounds[..]);
            list.look_up_codes(
                self.kernels,
                ranks,
                #[inline(always)]
                |index, code| {
                    let rank = ranks[index];
                    let bound = bounds[index] + compute_score(idf, code.into(), norms[(rank >> granule_bits) as usize]);
                    (output_ranks[count], output_bounds[count]) = (rank, bound);
                    count += usize::from(bound + later_bounds[(rank >> BAND_BITS) as usize] >= threshold);
                },
            );
            output.truncate(count);
            input.truncate(0);
        }
    }
}
