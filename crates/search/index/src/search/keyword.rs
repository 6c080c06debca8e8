//! The keyword ranking: term-at-a-time MaxScore over all chunks under one threshold.
//!
//! Postings alone bound every score from both sides. Only the rows whose upper bound reaches the final threshold have
//! their exact lengths and ids read.

use std::cell::Cell;
use std::cmp::Reverse;

use raftsearch_blockfile::{Corruption, prefetch_slice};
use raftsearch_runtime::should_stop;
use smallvec::SmallVec;

use super::bounds::{ImpactTable, Threshold, WeightRange};
use super::candidate_rows::CandidateRows;
use super::extended::PatternReader;
use super::lists::{TermLists, Unit};
use super::options::RowBoosts;
use super::passes::BoundedRow;
use super::prefetching::UnitPrefetcher;
use super::scanner::{Scanner, ScoredList, count_essential_postings, prefetch_lists};
use super::ties::Ranking;
use super::{Bm25, Candidate, KeywordCandidate};
use crate::bitmap::{count_bits, get_bit, iterate_bits};
use crate::posting::{CHUNK_ROWS, find_posting};

/// More rows than this plus a multiple of the limit are scored exactly before the search continues.
const MAX_PENDING_ROWS: usize = 4096;

/// The least number of rows that are scored exactly together.
const MIN_BATCH_ROWS: usize = 192;

/// The rows that are scored together with field weights.
const WEIGHTED_BATCH_ROWS: usize = 1 << 14;

/// The most term frequencies of one batch.
const MAX_BATCH_FREQUENCIES: usize = 1 << 20;

/// Looking up a row in a list, and scoring it exactly, costs as much as scanning this many postings.
const POSTINGS_PER_LOOKUP: usize = 24;

thread_local! {
    static SCANNER: Cell<Option<Box<Scanner>>> = const { Cell::new(None) };
}

/// A row that may be among the best.
struct PendingRow {
    upper_bound: f32,
    unit: u32,
    /// It counts from the unit's first row.
    row: u32,
}

struct Ranker<'a, 'p, 'b> {
    rows: CandidateRows<'a>,
    lists: &'a TermLists<'a>,
    patterns: Option<&'a PatternReader<'p>>,
    bm25: &'a Bm25,
    boosts: Option<&'a RowBoosts<'b>>,
    /// An upper bound of the factors of `boosts`.
    max_factor: f32,
    idfs: SmallVec<[f32; 8]>,
    impacts: ImpactTable,
    threshold: Threshold,
    limit: usize,
    pending_rows: Vec<PendingRow>,
    /// The best rows that have been scored exactly, in order.
    ranking: Ranking<KeywordCandidate>,
}

/// Returns the best `limit` of `ranking` and of the `rows` that are in `lists`, by descending score and ascending id.
/// `patterns` are those that the lists stand for, unless they are plain terms. The scores include `boosts`.
#[inline(always)]
pub(super) fn rank_documents(
    rows: CandidateRows<'_>,
    lists: &TermLists<'_>,
    patterns: Option<&PatternReader<'_>>,
    bm25: &Bm25,
    boosts: Option<&RowBoosts<'_>>,
    limit: usize,
    ranking: Ranking<KeywordCandidate>,
) -> Result<Ranking<KeywordCandidate>, Corruption> {
    if limit == 0 || lists.units.is_empty() {
        return Ok(ranking);
    }
    let term_count = lists.term_hashes.len();
    let idfs: SmallVec<[f32; 8]> = (0..term_count).map(|term| bm25.get_idf(term) as f32).collect();
    let max_factor = boosts.map_or(1.0, |boosts| boosts.max_factor);
    // A term adds less than its IDF, so units that have only frequent terms rarely need the tables below.
    let sum_idfs = |unit| lists.get_lists(unit).iter().map(|list| bm25.get_idf(list.term as usize)).sum::<f64>();
    if let Some(last) = ranking.hits.get(limit - 1).filter(|_| boosts.is_none() && patterns.is_none())
        && lists.iterate_units().all(|unit| sum_idfs(unit) < last.candidate.score)
    {
        return Ok(ranking);
    }
    let mut ranker = Ranker {
        rows,
        lists,
        patterns,
        bm25,
        boosts,
        max_factor,
        impacts: ImpactTable::new(bm25, patterns.map_or(WeightRange { min: 1, max: 1 }, |patterns| patterns.weights)),
        threshold: Threshold::new(limit, term_count, idfs.iter().sum::<f32>() * max_factor),
        idfs,
        limit,
        pending_rows: Vec::with_capacity(512),
        ranking,
    };
    let max_pending_rows =
        MAX_PENDING_ROWS.max(ranker.get_weighted_batch_length()).saturating_add(limit.saturating_mul(4));
    match ranker.ranking.hits.get(limit - 1) {
        Some(last) => ranker.threshold.raise_to(last.candidate.score as f32),
        None => ranker.seed_threshold()?,
    }
    let mut scanner = SCANNER.take().unwrap_or_else(bytemuck::zeroed_box);
    let scored_lists = ranker.sort_lists();
    let mut prefetcher = UnitPrefetcher::new(&lists.units);
    for (unit_index, unit) in (0..).zip(lists.iterate_units()) {
        prefetcher.advance(|later| prefetch_lists(&scored_lists[later.lists.clone()], ranker.get_text_threshold()));
        ranker.scan_unit(unit_index, unit, &scored_lists[unit.lists.clone()], &mut scanner)?;
        let is_last = unit_index as usize + 1 == lists.units.len();
        if is_last || ranker.pending_rows.len() > max_pending_rows {
            ranker.score_pending_rows()?;
        }
    }
    SCANNER.set(Some(scanner));
    Ok(ranker.ranking)
}

/// Returns for each scope the score of each of its rows in `masks`, and 0 for its other rows.
pub(super) fn score_all_rows(
    masks: &[Vec<u64>],
    lists: &TermLists<'_>,
    patterns: Option<&PatternReader<'_>>,
    bm25: &Bm25,
) -> Result<Vec<Vec<f64>>, Corruption> {
    let mut all_scores: Vec<_> = masks.iter().map(|mask| vec![0.0; mask.len() * 64]).collect();
    let term_count = lists.term_hashes.len();
    for unit @ Unit { scope, .. } in lists.iterate_units() {
        let unit_offset = unit.first_row - scope.rows.start;
        let unit_rows = iterate_bits(&masks[scope.index as usize][unit_offset as usize / 64..]);
        let offsets: Vec<_> = unit_rows.take_while(|&row| row < CHUNK_ROWS).map(|row| unit_offset + row).collect();
        for batch in offsets.chunks(MAX_BATCH_FREQUENCIES.div_ceil(term_count)) {
            let mut frequencies = vec![0; batch.len() * term_count];
            for (offset, frequencies) in batch.iter().zip(frequencies.chunks_mut(term_count)) {
                if should_stop(term_count * 20) {
                    return Ok(all_scores);
                }
                lists.read_frequencies(unit, offset - unit_offset, frequencies)?;
            }
            patterns.map_or(Ok(()), |patterns| patterns.resolve_frequencies(scope, batch, &mut frequencies))?;
            for (&offset, frequencies) in batch.iter().zip(frequencies.chunks(term_count)) {
                let length = PatternReader::read_length(patterns, scope, scope.rows.start + offset)?;
                all_scores[scope.index as usize][offset as usize] = bm25.score(frequencies, length);
            }
        }
    }
    Ok(all_scores)
}

impl<'a> Ranker<'a, '_, '_> {
    /// Returns the rows that are scored together if each batch reads the position lists, and 0 otherwise.
    fn get_weighted_batch_length(&self) -> usize {
        if self.patterns.is_some_and(PatternReader::has_field_weights) { WEIGHTED_BATCH_ROWS } else { 0 }
    }

    /// Returns the BM25 score below which no boost lifts a row to the threshold.
    #[inline(always)]
    fn get_text_threshold(&self) -> f32 {
        match self.boosts {
            Some(_) => (self.threshold.value / self.max_factor).max(f32::MIN_POSITIVE),
            None => self.threshold.value,
        }
    }

    /// Returns a lower and an upper bound of the factor of `row`, which counts from the unit's first row.
    #[inline(always)]
    fn bound_factor(&self, unit: &Unit<'_>, row: u32) -> Result<[f32; 2], Corruption> {
        self.boosts.map_or(Ok([1.0; 2]), |boosts| boosts.bound_factor(unit.scope, unit.first_row + row))
    }

    /// Raises the threshold by the rarest term that alone fills the ranking, if that is cheap beside the whole search.
    /// Frequent terms are then skipped from the first unit on.
    fn seed_threshold(&mut self) -> Result<(), Corruption> {
        let mut posting_counts: SmallVec<[usize; 8]> = SmallVec::from_elem(0, self.idfs.len());
        for list in self.lists.iterate_units().flat_map(|unit| self.lists.get_lists(unit)) {
            posting_counts[list.term as usize] += self.lists.get_postings(list).len();
        }
        let total_count: usize = posting_counts.iter().sum();
        let suitable_terms =
            (0..).zip(posting_counts).filter(|&(_, count)| count >= self.limit && count * 8 <= total_count);
        let Some((term, _)) = suitable_terms.min_by_key(|&(_, count)| count) else { return Ok(()) };
        let (lists, mut prefetcher) = (self.lists, UnitPrefetcher::new(&self.lists.units));
        let find_list = |unit| lists.get_lists(unit).iter().find(|list| list.term == term);
        for unit in lists.iterate_units() {
            prefetcher.advance(|later| find_list(later).map_or(0, |list| prefetch_slice(lists.get_postings(list))));
            let Some(list) = find_list(unit) else { continue };
            let mask = unit.slice_mask(self.rows.get_mask(unit.scope));
            for posting in self.lists.get_postings(list) {
                let impact =
                    self.impacts.get_upper_bound(posting.widen()) * self.impacts.get_lower_ratio(posting.widen());
                let lower_bound = self.idfs[term as usize] * impact;
                if lower_bound * self.max_factor > self.threshold.value
                    && mask.is_none_or(|mask| get_bit(mask, posting.get_row()))
                    && self.rows.contains(unit.scope, unit.first_row + posting.get_row())
                {
                    self.threshold.add_document(lower_bound * self.bound_factor(unit, posting.get_row())?[0]);
                }
            }
        }
        self.threshold.forget_documents();
        Ok(())
    }

    /// Adds the rows of `unit` whose upper bounds reach the threshold to the pending rows.
    #[inline(always)]
    fn scan_unit(
        &mut self,
        unit_index: u32,
        unit: &Unit<'_>,
        lists: &[ScoredList<'_>],
        scanner: &mut Scanner,
    ) -> Result<(), Corruption> {
        let text_threshold = self.get_text_threshold();
        let mask = unit.slice_mask(self.rows.get_mask(unit.scope));
        if let Some(mask) = mask.filter(|_| self.rows.is_restricted()) {
            let mask = &mask[..mask.len().min(CHUNK_ROWS as usize / 64)];
            let lookup_count = count_bits(mask) as usize * lists.len();
            // A selective filter leaves the threshold low, so that even the longest lists are essential.
            if lookup_count * POSTINGS_PER_LOOKUP < count_essential_postings(lists, text_threshold) {
                let upper_bound = lists.last().map_or(0.0, |list| list.cumulative_bound) * self.max_factor;
                let has_term =
                    |&row: &u32| lists.iter().any(|list| find_posting(list.postings, list.bitmap, row).is_some());
                let rows = iterate_bits(mask)
                    .take_while(|_| !should_stop(lists.len() * 20))
                    .filter(has_term)
                    .filter(|row| self.rows.contains(unit.scope, unit.first_row + row));
                self.pending_rows.extend(rows.map(|row| PendingRow { upper_bound, unit: unit_index, row }));
                return Ok(());
            }
        }
        for &BoundedRow { posting, bound } in
            scanner.find_rows(lists, mask, self.rows.is_restricted(), &self.impacts, text_threshold)
        {
            let row = posting.get_row() as u32;
            let [lower_bound, upper_bound] = self.bound_factor(unit, row)?.map(|factor| bound * factor);
            if upper_bound >= self.threshold.value && self.rows.contains(unit.scope, unit.first_row + row) {
                self.pending_rows.push(PendingRow { upper_bound, unit: unit_index, row });
                self.threshold.add_document(lower_bound * self.impacts.get_lower_ratio(posting));
            }
        }
        Ok(())
    }

    /// Returns the lists of each unit by ascending bound.
    #[inline(always)]
    fn sort_lists(&self) -> Vec<ScoredList<'a>> {
        let mut scored_lists = Vec::with_capacity(self.lists.lists.len());
        for list in &self.lists.lists {
            let (postings, idf) = (self.lists.get_postings(list), self.idfs[list.term as usize]);
            if should_stop(20 + postings.len() / 16) {
                break;
            }
            let impact = match list.bound {
                Some(bound) => self.impacts.compute_list_bound(bound),
                None => {
                    postings.iter().map(|posting| self.impacts.get_upper_bound(posting.widen())).fold(0.0, f32::max)
                }
            };
            scored_lists.push(ScoredList {
                postings,
                bitmap: list.bitmap,
                idf,
                bound: idf * impact,
                cumulative_bound: 0.0,
            });
        }
        for unit in self.lists.iterate_units() {
            let lists = &mut scored_lists[unit.lists.clone()];
            lists.sort_unstable_by_key(|list| list.bound.to_bits());
            let mut sum = 0.0;
            for list in lists {
                sum += list.bound;
                list.cumulative_bound = sum;
            }
        }
        scored_lists
    }

    /// Scores the pending rows exactly, and keeps the best `limit` candidates.
    #[inline(always)]
    fn score_pending_rows(&mut self) -> Result<(), Corruption> {
        let mut pending_rows = std::mem::take(&mut self.pending_rows);
        pending_rows.retain(|pending| pending.upper_bound >= self.threshold.value);
        if self.patterns.is_some() {
            pending_rows.sort_unstable_by_key(|pending| (pending.unit, pending.row));
        }
        let max_batch_length = MAX_BATCH_FREQUENCIES.div_ceil(self.idfs.len());
        let batch_length = self.limit.saturating_mul(2).max(MIN_BATCH_ROWS).min(max_batch_length);
        if pending_rows.len() > batch_length {
            // The most promising rows raise the threshold to an exact score, which excludes most others.
            let mut bounds: Vec<_> =
                pending_rows.iter().map(|pending| Reverse(pending.upper_bound.to_bits())).collect();
            let cutoff = f32::from_bits(bounds.select_nth_unstable(batch_length).1.0);
            self.score_batch(&pending_rows.extract_if(.., |pending| pending.upper_bound > cutoff).collect::<Vec<_>>())?;
            pending_rows.retain(|pending| pending.upper_bound >= self.threshold.value);
        }
        for batch in pending_rows.chunks(self.get_weighted_batch_length().clamp(batch_length, max_batch_length)) {
            if should_stop(0) {
                break;
            }
            self.score_batch(batch)?;
        }
        Ok(())
    }

    /// Passes the rows of each scope in `batch`, which is sorted, to [`PatternReader::resolve_frequencies`].
    fn resolve_frequencies(
        &self,
        patterns: &PatternReader<'_>,
        batch: &[PendingRow],
        mut frequencies: &mut [u32],
    ) -> Result<(), Corruption> {
        let get_unit = |pending: &PendingRow| &self.lists.units[pending.unit as usize];
        let mut rows = Vec::new();
        for group in batch.chunk_by(|left, right| get_unit(left).scope.index == get_unit(right).scope.index) {
            let scope = get_unit(&group[0]).scope;
            rows.clear();
            rows.extend(group.iter().map(|pending| get_unit(pending).first_row - scope.rows.start + pending.row));
            patterns.resolve_frequencies(scope, &rows, frequencies)?;
            frequencies = &mut frequencies[group.len() * self.idfs.len()..];
        }
        Ok(())
    }

    #[inline(always)]
    fn score_batch(&mut self, batch: &[PendingRow]) -> Result<(), Corruption> {
        let locate_row = |pending: &PendingRow| {
            let unit = &self.lists.units[pending.unit as usize];
            (unit, unit.first_row + pending.row)
        };
        batch.iter().map(locate_row).for_each(|(unit, row)| unit.scope.snapshot.prefetch_id(row));
        raftsearch_blockfile::load_in_batches(|| {
            batch.iter().map(locate_row).for_each(|(unit, row)| _ = unit.scope.snapshot.read_id_and_length(row));
        });
        let term_count = self.idfs.len();
        let mut frequencies = vec![0; batch.len() * term_count];
        for (pending, frequencies) in batch.iter().zip(frequencies.chunks_mut(term_count)) {
            let unit = locate_row(pending).0;
            if should_stop(term_count * 20) {
                return Ok(());
            }
            self.lists.read_frequencies(unit, pending.row, frequencies)?;
        }
        if let Some(patterns) = self.patterns {
            self.resolve_frequencies(patterns, batch, &mut frequencies)?;
        }
        // The bits of positive scores have the order of the scores.
        let mut scores = Vec::with_capacity(batch.len());
        for (index, (pending, frequencies)) in batch.iter().zip(frequencies.chunks(term_count)).enumerate() {
            let (unit, row) = locate_row(pending);
            let mut score = self.bm25.score(frequencies, PatternReader::read_length(self.patterns, unit.scope, row)?);
            if let Some(boosts) = self.boosts {
                score *= boosts.compute_factor(unit.scope, row)?;
            }
            scores.push((score.to_bits(), index));
        }
        scores.sort_unstable_by_key(|&(score, _)| Reverse(score));
        let batch_cutoff = scores.get(self.limit - 1).map_or(0, |&(score, _)| score);
        let cutoff =
            batch_cutoff.max(self.ranking.hits.get(self.limit - 1).map_or(0, |last| last.candidate.score.to_bits()));
        let best_scores = &scores[..scores.partition_point(|&(score, _)| score >= cutoff)];

        let earlier_count = self.ranking.hits.len();
        self.ranking.hits.reserve(best_scores.len());
        for &(score, index) in best_scores.iter().take_while(|_| !should_stop(100)) {
            let (unit, row) = locate_row(&batch[index]);
            let (id, mut length) = unit.scope.snapshot.read_id_and_length(row)?;
            if self.patterns.is_some() {
                length = PatternReader::read_length(self.patterns, unit.scope, row)?;
            }
            let (view, row) = (unit.scope.view, unit.scope.get_address(row));
            let candidate = Candidate { view, row, id: id.into(), score: f64::from_bits(score), details: None };
            let term_frequencies = SmallVec::from_slice(&frequencies[index * term_count..][..term_count]);
            self.ranking.hits.push(KeywordCandidate { candidate, length, term_frequencies });
        }
        if earlier_count == 0 {
            self.ranking.sort_ties();
        } else {
            self.ranking.hits.sort_by(|left, right| left.candidate.compare_rank(&right.candidate));
        }
        self.ranking.truncate(self.limit);
        if let Some(last) = self.ranking.hits.get(self.limit - 1) {
            self.threshold.raise_to(last.candidate.score as f32);
        }
        Ok(())
    }
}
