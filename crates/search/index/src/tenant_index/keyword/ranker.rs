//! Finds the rows whose upper bounds reach the threshold.
//!
//! Each term in turn *leads*, the rarest first: its postings are the candidates among the rows that lack the rarer
//! terms. A band's postings are admitted only if their frequencies can reach the threshold, and batches of them are
//! then looked up in the later lists. Where that would cost more, the band's lists are added up instead.

use std::cell::Cell;

use raftsearch_blockfile::prefetch;
use raftsearch_runtime::should_stop;
use raftsearch_vector::InstructionSet;
use smallvec::SmallVec;

use super::accumulation::BandSums;
use super::candidates::Candidates;
use super::kernels::{Kernels, LANE_COUNT, Lanes, dispatch_kernels, get_lane_mask, map_lanes};
use super::lists::{BAND_BITS, BAND_ROWS, Band, CODE_BITS, List, MAX_FREQUENCIES, MAX_SPARSE_POSTINGS};
use super::scoring::{BestRows, ScoringBuffers};
use super::{KeywordReader, QueryLists, count_mask_words, get_granule_bits};
use crate::Bm25;
use crate::bitmap::{count_bits, get_bit, iterate_bits, set_bits};

/// The most candidates that wait for their lookups. The first batches are shorter, so that the threshold rises early.
const MAX_BATCH_LENGTH: usize = 512;
/// How far ahead of its admission a leading list is prefetched.
const PREFETCH_POSTINGS: usize = 384;

/// The time of looking up one row in a list. The unit of all costs is the time of adding up one sparse posting.
pub(super) const LOOKUP_COST: usize = 10;
/// The time of adding up a dense band, of starting to add up a list, and of the other passes over a band's sums.
pub(super) const DENSE_BAND_COST: usize = 130;
const LIST_COST: usize = 25;
const BAND_COST: usize = 250;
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
    /// Returns one bit for each of at most 64 offsets in `mask`, which tells whether its row is selected. `None`
    /// selects all.
    pub test_offsets: Option<OffsetTest<'a>>,
}

type OffsetTest<'a> = &'a dyn Fn(&[u32]) -> u64;

/// The memory that the searches of one thread share.
#[derive(Default)]
pub(super) struct Buffers {
    /// By granule, the norm of its shortest row. One vector of copies of the last follows.
    pub norms: Vec<f32>,
    /// By list and then band, an upper bound of the sum of the scores of that list and the later ones. Zeros follow.
    remaining_bounds: Vec<f32>,
    /// Likewise, the cost of adding up those lists.
    remaining_costs: Vec<u32>,
    /// By band, whether all of its rows have been considered.
    pub is_band_done: Vec<bool>,
    /// By list, the candidates whose bounds have the lists before it. The last ones have all lists.
    pub candidates: Vec<Candidates>,
    /// Empty between two steps.
    pub spare_candidates: Candidates,
    codes: Vec<Lanes<u32>>,
    pub sums: BandSums,
    pub scoring: ScoringBuffers,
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
                return ranker.best_rows.sort_rows();
            } else if selection.ranked_mask.is_empty() && row_count * RANKING_COST < scan_cost {
                ranked_mask.resize(count_mask_words(reader.rows.len()), 0);
                set_bits(&mut ranked_mask, ranks);
                ranker.selection.ranked_mask = &ranked_mask;
            }
        }
        ranker.scan_lists();
        ranker.best_rows.sort_rows()
    }
}

#[inline(always)]
pub(super) fn compute_score(idf: f32, frequency: f32, norm: f32) -> f32 {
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
        let Buffers { norms, remaining_bounds, remaining_costs, is_band_done, candidates, .. } = self.buffers;
        norms.resize(self.reader.min_lengths.len(), 0.0);
        for (norm, &length) in norms.iter_mut().zip(self.reader.min_lengths) {
            *norm = base_norm + norm_per_token * f32::from(length);
        }
        norms.extend([norms[norms.len() - 1]; LANE_COUNT]);
        let band_norms: SmallVec<[f32; 32]> = match BAND_ROWS >> self.granule_bits {
            1 => SmallVec::new(),
            step => norms.iter().copied().step_by(step).take(band_count).collect(),
        };
        let band_norms = if band_norms.is_empty() { &norms[..] } else { &band_norms };
        remaining_bounds.resize((list_count + 1) * band_count + LANE_COUNT, 0.0);
        remaining_bounds[list_count * band_count..].fill(0.0);
        remaining_costs.resize((list_count + 1) * band_count, 0);
        remaining_costs[list_count * band_count..].fill(0);
        is_band_done.clear();
        is_band_done.resize(band_count, false);
        candidates.resize_with(candidates.len().max(list_count + 1), Candidates::default);
        candidates[..=list_count].iter_mut().for_each(|candidates| candidates.truncate(0));
        for (index, (term, list)) in self.query.lists.iter().enumerate().rev() {
            let (bounds, later_bounds) = remaining_bounds[index * band_count..].split_at_mut(band_count);
            let idf = self.bm25.get_idf(*term) as f32;
            let inputs = later_bounds.iter().zip(band_norms).zip(list.iterate_band_sizes());
            for (bound, ((later_bound, &norm), (frequency, _))) in bounds.iter_mut().zip(inputs) {
                *bound = later_bound + compute_score(idf, frequency, norm);
            }
            let (costs, later_costs) = remaining_costs[index * band_count..].split_at_mut(band_count);
            for (cost, (later_cost, (_, count))) in
                costs.iter_mut().zip(later_costs.iter().zip(list.iterate_band_sizes()))
            {
                let list_cost = if count > MAX_SPARSE_POSTINGS as u32 { DENSE_BAND_COST as u32 } else { count };
                *cost = later_cost + list_cost + LIST_COST as u32;
            }
        }
    }

    /// Looks up `ranks` in all lists.
    #[inline(always)]
    fn look_up_rows(&mut self, ranks: impl Iterator<Item = u32>) {
        for rank in ranks {
            self.buffers.candidates[0].reserve(1);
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
            for (band, (_, word_count)) in list.iterate_band_sizes().enumerate() {
                let is_needed = self.get_remaining_bound(lead, band) >= self.best_rows.threshold;
                if !(is_needed & (word_count > 0) & !self.buffers.is_band_done[band]) {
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
        !should_stop(20 + count * LOOKUP_COST)
    }

    /// Makes candidates of those of the first `count` of `words`, the lead's postings in `band`, that can reach the
    /// threshold. Returns their number, or `None` if adding up the band is faster.
    #[inline(always)]
    fn admit_postings(&mut self, band: usize, idf: f32, words: &[u16], count: usize) -> Option<usize> {
        let (kernels, first_rank, granule_bits) = (self.kernels, (band * BAND_ROWS) as u32, self.granule_bits);
        let required_score = self.best_rows.threshold - self.get_remaining_bound(self.lead + 1, band);
        let Buffers { norms, candidates, .. } = self.buffers;
        let norms = norms[(first_rank >> granule_bits) as usize..].first_chunk().expect("a vector follows the norms");
        let candidates = &mut candidates[self.lead + 1];
        let earlier_count = candidates.len();
        candidates.reserve(count);
        for (postings, start) in words.as_chunks::<LANE_COUNT>().0.iter().zip((0..count).step_by(LANE_COUNT)) {
            prefetch(postings.as_ptr().wrapping_add(PREFETCH_POSTINGS));
            let postings = map_lanes(|lane| u32::from(postings[lane]));
            let frequencies = kernels.look_up_lanes(&MAX_FREQUENCIES, postings);
            let norms = kernels.look_up_lanes(norms, map_lanes(|lane| postings[lane] >> CODE_BITS >> granule_bits));
            let bounds = map_lanes(|lane| compute_score(idf, frequencies[lane], norms[lane]));
            let mask = kernels.match_values(bounds, required_score) & get_lane_mask(count - start);
            candidates.push_lanes(kernels, map_lanes(|lane| first_rank + (postings[lane] >> CODE_BITS)), bounds, mask);
        }
        let admitted_count = candidates.len() - earlier_count;
        if self.prefers_accumulation(band, admitted_count) {
            self.buffers.candidates[self.lead + 1].truncate(earlier_count);
            return None;
        }
        Some(admitted_count)
    }

    /// Returns whether adding up the lists of `band` costs less than looking up `admitted_count` postings of the lead,
    /// and those of the lists that will lead later.
    #[inline(always)]
    fn prefers_accumulation(&self, band: usize, admitted_count: usize) -> bool {
        let later_count = self.query.lists.len() - self.lead - 1;
        if admitted_count * later_count * LOOKUP_COST < BAND_COST {
            return false;
        }
        let get_cost = |index| self.buffers.remaining_costs[index * self.band_count + band] as usize;
        let will_lead = |&index: &usize| self.get_remaining_bound(index, band) >= self.best_rows.threshold;
        let later_leads = (self.lead + 1..).take_while(|_| self.best_rows.is_full()).take_while(will_lead);
        let next_count = get_cost(self.lead + 1) - get_cost(self.lead + 1 + later_leads.count());
        // Each list removes some candidates.
        let lookup_count = (admitted_count + next_count / 2) as f32 * (later_count as f32).sqrt();
        let selectivity = if self.selection.ranked_mask.is_empty() { 1.0 } else { 0.4 };
        lookup_count * selectivity * LOOKUP_COST as f32 > (BAND_COST + get_cost(self.lead)) as f32
    }

    /// Looks up the pending candidates in their remaining lists, and scores those that still reach the threshold.
    #[inline(never)]
    pub fn complete_candidates(&mut self) {
        if std::mem::take(&mut self.pending_count) > 0 {
            self.kernels.vectorize(
                #[inline(always)]
                || {
                    for index in self.lead..=self.query.lists.len() {
                        self.retain_selected_candidates(index);
                    }
                    for index in self.lead..self.query.lists.len() {
                        self.look_up_candidates(index);
                    }
                    self.score_candidates();
                },
            );
        }
    }

    /// Removes the candidates for the list at `index` that a restricted selection lacks.
    #[inline(always)]
    fn retain_selected_candidates(&mut self, index: usize) {
        let Buffers { candidates, spare_candidates, .. } = self.buffers;
        let (candidates, rows, RowSelection { ranked_mask, .. }) =
            (&mut candidates[index], self.reader.rows, self.selection);
        let Some(mask) = self.selection.mask.filter(|_| self.selection.is_restricted && candidates.len() > 0) else {
            return;
        };
        for &rank in candidates.get_ranks() {
            match ranked_mask {
                [] => prefetch(rows.as_ptr().wrapping_add(rank as usize)),
                _ => prefetch(ranked_mask.as_ptr().wrapping_add(rank as usize / 64)),
            }
        }
        candidates.move_to(
            self.kernels,
            spare_candidates,
            #[inline(always)]
            |ranks, _| {
                let mut lanes = 0;
                for &rank in ranks.iter().rev() {
                    let is_selected = match ranked_mask {
                        [] => rows.get(rank as usize).is_some_and(|row| get_bit(mask, row.offset)),
                        _ => get_bit(ranked_mask, rank),
                    };
                    lanes = lanes << 1 | u32::from(is_selected);
                }
                lanes
            },
        );
        std::mem::swap(candidates, spare_candidates);
    }

    /// Adds the list at `index` to the bounds of its candidates, and passes those on that still reach the threshold.
    #[inline(always)]
    fn look_up_candidates(&mut self, index: usize) {
        let (kernels, threshold, granule_bits) = (self.kernels, self.best_rows.threshold, self.granule_bits);
        let (idf, list) = self.get_list(index);
        let Buffers { norms, remaining_bounds, candidates, codes, .. } = self.buffers;
        let [input, output, ..] = &mut candidates[index..] else { return };
        if input.len() == 0 {
            return;
        }
        codes.resize(codes.len().max(input.len().div_ceil(LANE_COUNT)), [0; LANE_COUNT]);
        list.look_up_codes(kernels, input.get_ranks(), codes);
        output.reserve(input.len());
        let later_bounds = &remaining_bounds[(index + 1) * self.band_count..];
        for (&codes, start) in codes.iter().zip((0..input.len()).step_by(LANE_COUNT)) {
            let (ranks, bounds, mask) = input.read_lanes(start);
            let norms = gather_values(kernels, norms, map_lanes(|lane| ranks[lane] >> granule_bits), mask);
            let later_bounds = gather_values(kernels, later_bounds, map_lanes(|lane| ranks[lane] >> BAND_BITS), mask);
            let frequencies = kernels.look_up_lanes(&MAX_FREQUENCIES, codes);
            let bounds = map_lanes(|lane| bounds[lane] + compute_score(idf, frequencies[lane], norms[lane]));
            let matches = kernels.match_values(map_lanes(|lane| bounds[lane] + later_bounds[lane]), threshold);
            output.push_lanes(kernels, ranks, bounds, matches & mask);
        }
        input.truncate(0);
    }
}

/// Returns the elements of `values` at those `indexes` that are in the lanes of `mask`, which has the first.
#[inline(always)]
fn gather_values(kernels: impl Kernels, values: &[f32], indexes: Lanes<u32>, mask: u32) -> Lanes<f32> {
    // Candidates mostly ascend, so one vector usually has all of their values.
    let distances = map_lanes(|lane| indexes[lane].wrapping_sub(indexes[0]));
    let distant_lanes =
        kernels.match_values(map_lanes(|lane| distances[lane].min(LANE_COUNT as u32) as i32 as f32), LANE_COUNT as f32);
    match values[indexes[0] as usize..].first_chunk() {
        Some(table) if distant_lanes & mask == 0 => kernels.look_up_lanes(table, distances),
        _ => map_lanes(|lane| values[(indexes[lane] as usize).min(values.len() - 1)]),
    }
}
