//! Adds up the lists of one band for all of its rows, in bytes that are rounded up.

use raftsearch_blockfile::prefetch;
use raftsearch_runtime::should_stop;

use super::kernels::{Kernels, Weights, map_lanes};
use super::lists::{BAND_ROWS, Band, CODE_BITS, CODE_COUNT, LINE_ROWS, MAX_FREQUENCIES, WINDOW_POSTINGS};
use super::ranker::{DENSE_BAND_COST, LOOKUP_COST, Ranker, compute_score};
use crate::bitmap::iterate_word;

const BAND_LINES: usize = BAND_ROWS / LINE_ROWS;
/// A sum saturates at this multiple of the threshold.
const SATURATION_FACTOR: f32 = 1.5;
/// A band gets one more table of weights for each such fraction by which its norms grow.
const NORM_GROWTH_PER_TABLE: f32 = 0.1;
/// A band with more than this many candidates per hit first completes its best ones, which raises the threshold.
const MAX_CANDIDATES_PER_HIT: usize = 4;

#[repr(C, align(64))]
pub(super) struct BandSums {
    /// By row of the band.
    sums: [u8; BAND_ROWS],
    /// The rows whose sums have reached the last cutoff.
    matches: [u64; BAND_ROWS / 64],
    /// Each belongs to an equal range of rows.
    tables: [Weights; BAND_LINES],
}

impl Default for BandSums {
    fn default() -> Self {
        Self { sums: [0; _], matches: [0; _], tables: [[0; _]; _] }
    }
}

/// Returns the score of each code in units of `1 / scale`, rounded up. `scaled_idf` is the IDF times `scale`.
#[inline(always)]
fn compute_weights(kernels: impl Kernels, scaled_idf: f32, norm: f32) -> Weights {
    kernels.round_up(map_lanes(|code| compute_score(scaled_idf, MAX_FREQUENCIES[code], norm)))
}

/// Adds the weights of `postings` to the sums of `line_count` lines. `get_weights` returns the table of a row.
#[inline(always)]
fn add_postings<'t>(
    kernels: impl Kernels,
    sums: &mut [u8; BAND_ROWS],
    postings: Band<'_>,
    line_count: usize,
    get_weights: impl Fn(usize) -> &'t Weights,
) {
    // The same list is likely to be added up in the next band.
    match postings {
        Band::Sparse { words, count } => {
            for start in (0..count).step_by(WINDOW_POSTINGS) {
                prefetch(words.as_ptr().wrapping_add(count + WINDOW_POSTINGS + start));
            }
            for posting in words[..count].iter().copied().map(usize::from) {
                let row = posting >> CODE_BITS;
                sums[row] = sums[row].saturating_add(get_weights(row)[posting % CODE_COUNT]);
            }
        }
        Band::Dense(lines) => {
            for (index, (sums, line)) in sums.as_chunks_mut().0.iter_mut().zip(&lines[..line_count]).enumerate() {
                prefetch(std::ptr::from_ref(line).wrapping_add(BAND_LINES));
                kernels.add_weights(sums, line, get_weights(index * LINE_ROWS));
            }
        }
    }
}

impl<K: Kernels> Ranker<'_, K> {
    /// Makes candidates of the rows of `band` that can reach the threshold with the lists from the lead on. Returns how
    /// many of them are pending.
    #[inline(never)]
    pub fn accumulate_band(&mut self, band: usize) -> usize {
        self.buffers.is_band_done[band] = true;
        self.kernels.vectorize(
            #[inline(always)]
            || {
                let (bound, threshold) = (self.get_remaining_bound(self.lead, band), self.best_rows.threshold);
                let max_sum = if self.best_rows.is_full() { bound.min(SATURATION_FACTOR * threshold) } else { bound };
                let scale = f32::from(u8::MAX) / max_sum;
                let (next_list, match_count) = self.add_lists(band, scale);
                self.push_matches(band, scale, next_list, match_count)
            },
        )
    }

    #[inline(always)]
    fn count_lines(&self, band: usize) -> usize {
        (self.reader.rows.len() - band * BAND_ROWS).min(BAND_ROWS).div_ceil(LINE_ROWS)
    }

    /// Returns the least sum of a row of `band` that can reach the threshold with the lists from `next_list` on.
    #[inline(always)]
    fn compute_cutoff(&self, band: usize, scale: f32, next_list: usize) -> u8 {
        ((self.best_rows.threshold - self.get_remaining_bound(next_list, band)) * scale).ceil() as u8
    }

    /// Adds up lists until looking up the remaining candidates in the next one is faster. Returns that list, and the
    /// number of the candidates, which are the matches.
    #[inline(always)]
    fn add_lists(&mut self, band: usize, scale: f32) -> (usize, usize) {
        let (line_count, first_rank, list_count) = (self.count_lines(band), band * BAND_ROWS, self.query.lists.len());
        let get_norm = |ranker: &Self, row: usize| {
            let norms = &ranker.buffers.norms;
            norms[((first_rank + row) >> ranker.granule_bits).min(norms.len() - 1)]
        };
        let growth = get_norm(self, BAND_ROWS - 1) / get_norm(self, 0) - 1.0;
        let max_table_count = BAND_LINES.min(BAND_ROWS >> self.granule_bits);
        let growth = growth * (BAND_LINES / line_count) as f32;
        let table_count = ((growth / NORM_GROWTH_PER_TABLE) as usize).min(max_table_count).next_power_of_two();
        let table_bits = (BAND_ROWS / table_count).ilog2();
        self.buffers.sums.sums[..line_count * LINE_ROWS].fill(0);
        for index in self.lead..list_count {
            let (idf, list) = self.get_list(index);
            let postings = list.get_band(band);
            let cost = match postings {
                Band::Sparse { count: 0, .. } => continue,
                Band::Sparse { count, .. } => count,
                Band::Dense(_) => DENSE_BAND_COST,
            };
            let cutoff = self.compute_cutoff(band, scale, index);
            if cutoff > 0 && cost >= DENSE_BAND_COST / 2 {
                let match_count = self.match_sums(band, cutoff);
                if match_count * LOOKUP_COST < cost {
                    return (index, match_count);
                }
            }
            if table_count == 1 {
                let weights = compute_weights(self.kernels, idf * scale, get_norm(self, 0));
                add_postings(self.kernels, &mut self.buffers.sums.sums, postings, line_count, |_| &weights);
                continue;
            }
            for table in 0..(line_count * LINE_ROWS).div_ceil(1 << table_bits) {
                let norm = get_norm(self, table << table_bits);
                self.buffers.sums.tables[table % BAND_LINES] = compute_weights(self.kernels, idf * scale, norm);
            }
            let BandSums { ref mut sums, ref tables, .. } = self.buffers.sums;
            add_postings(self.kernels, sums, postings, line_count, |row| &tables[(row >> table_bits) % BAND_LINES]);
        }
        (list_count, self.match_sums(band, self.compute_cutoff(band, scale, list_count).max(1)))
    }

    /// Finds the selected rows of `band` whose sums reach `cutoff`, and returns their number.
    #[inline(always)]
    fn match_sums(&mut self, band: usize, cutoff: u8) -> usize {
        let (word_count, mut count) = (self.count_lines(band) * LINE_ROWS / 64, 0);
        let mask = self.selection.ranked_mask.as_chunks().0.get(band).unwrap_or(&[u64::MAX; BAND_ROWS / 64]);
        let BandSums { sums, matches, .. } = &mut self.buffers.sums;
        for ((matches, sums), mask) in matches[..word_count].iter_mut().zip(sums.as_chunks().0).zip(mask) {
            *matches = self.kernels.match_bytes(sums, cutoff) & mask;
            count += matches.count_ones() as usize;
        }
        count
    }

    /// Makes the `match_count` matches candidates for `next_list`, and returns how many are pending.
    #[inline(always)]
    fn push_matches(&mut self, band: usize, scale: f32, next_list: usize, mut match_count: usize) -> usize {
        let mut max_count = self.best_rows.limit.saturating_mul(MAX_CANDIDATES_PER_HIT);
        while match_count > max_count && !should_stop(1000 + max_count * LOOKUP_COST) {
            // The highest cutoff that a quarter as many rows reach.
            let mut cutoff = 0;
            for bit in (0..u8::BITS).rev() {
                cutoff |=
                    u8::from(self.match_sums(band, cutoff | 1 << bit) > max_count / MAX_CANDIDATES_PER_HIT) << bit;
            }
            self.pending_count += self.match_sums(band, cutoff.max(1));
            self.take_matches(band, scale, next_list);
            self.complete_candidates();
            match_count = self.match_sums(band, self.compute_cutoff(band, scale, next_list).max(1));
            max_count *= 4;
        }
        if match_count > 0 {
            self.take_matches(band, scale, next_list);
        }
        match_count
    }

    /// Makes the matches candidates for `next_list`, and sets their sums to 0.
    #[inline(always)]
    fn take_matches(&mut self, band: usize, scale: f32, next_list: usize) {
        let (word_count, unit) = (self.count_lines(band) * LINE_ROWS / 64, scale.recip());
        let max_bound = self.get_remaining_bound(self.lead, band);
        let (BandSums { sums, matches, .. }, candidates) =
            (&mut self.buffers.sums, &mut self.buffers.candidates[next_list]);
        candidates.reserve(BAND_ROWS);
        let mut occupied_words = 0;
        for (index, &word) in matches.iter().enumerate() {
            occupied_words |= u64::from(word != 0) << index;
        }
        for index in iterate_word(occupied_words & u64::MAX >> (64 - word_count)) {
            for row in iterate_word(matches[index as usize % 64]).map(|bit| (index * 64 + bit) as usize % BAND_ROWS) {
                let sum = std::mem::take(&mut sums[row]);
                let bound = if sum == u8::MAX { max_bound } else { f32::from(sum) * unit };
                candidates.push((band * BAND_ROWS + row) as u32, bound);
            }
        }
    }
}
