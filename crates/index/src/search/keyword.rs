//! The keyword ranking: term-at-a-time MaxScore over all partitions under one threshold.
//!
//! Postings alone bound every score from both sides. Only the rows whose upper bound reaches the final threshold have
//! their exact lengths and ids read.

use std::cell::RefCell;

use raftsearch_blockfile::Corruption;
use smallvec::SmallVec;

use super::bounds::{ImpactTable, Threshold};
use super::lists::{TermLists, Unit};
use super::scope::Scopes;
use super::{Bm25, Candidate, KeywordCandidate};
use crate::bitmap::get_bit;
use crate::posting::{MAX_PARTITION_ROWS, Posting, find_posting};

/// More rows than this plus a multiple of the limit are scored exactly before the search continues.
const MAX_PENDING_ROWS: usize = 4096;

type Accumulators = [f32; MAX_PARTITION_ROWS as usize];

thread_local! {
    /// The sum of each row's bounds. Every element is 0 between two units.
    static ACCUMULATORS: RefCell<Box<Accumulators>> = RefCell::new(bytemuck::zeroed_box());
}

/// One term of the unit that is being scored.
struct ScoredList<'a> {
    postings: &'a [Posting],
    bitmap: &'a [[u8; 8]],
    idf: f32,
    /// The upper bound of the term's score.
    bound: f32,
    /// The sum of the bounds of this and all earlier lists.
    cumulative_bound: f32,
}

/// A row that may be among the best.
struct PendingRow {
    upper_bound: f32,
    unit: u32,
    /// It counts from the unit's first row.
    row: u32,
}

struct Ranker<'a> {
    scopes: &'a Scopes<'a>,
    lists: &'a TermLists<'a>,
    bm25: &'a Bm25,
    idfs: SmallVec<[f32; 8]>,
    impacts: ImpactTable,
    threshold: Threshold,
    limit: usize,
    pending_rows: Vec<PendingRow>,
    candidates: Vec<KeywordCandidate>,
}

/// Returns the best `limit` documents by descending score and ascending id.
pub(super) fn rank_documents(
    scopes: &Scopes<'_>,
    lists: &TermLists<'_>,
    bm25: &Bm25,
    term_count: usize,
    limit: usize,
) -> Result<Vec<KeywordCandidate>, Corruption> {
    if limit == 0 || lists.units.is_empty() {
        return Ok(Vec::new());
    }
    let idfs: SmallVec<[f32; 8]> = (0..term_count).map(|term| bm25.get_idf(term) as f32).collect();
    let mut ranker = Ranker {
        scopes,
        lists,
        bm25,
        impacts: ImpactTable::new(bm25),
        threshold: Threshold::new(limit, term_count, idfs.iter().sum()),
        idfs,
        limit,
        pending_rows: Vec::with_capacity(512),
        candidates: Vec::new(),
    };
    ranker.seed_threshold();
    ACCUMULATORS.with_borrow_mut(|accumulators| {
        let mut scored_lists = Vec::new();
        for (unit_index, unit) in (0..).zip(&lists.units) {
            ranker.scan_unit(unit_index, unit, &mut scored_lists, accumulators);
            if ranker.pending_rows.len() > MAX_PENDING_ROWS.saturating_add(limit.saturating_mul(4)) {
                ranker.score_pending_rows()?;
            }
        }
        ranker.score_pending_rows()
    })?;
    ranker.candidates.sort_unstable_by(|left, right| left.candidate.compare_rank(&right.candidate));
    Ok(ranker.candidates)
}

impl<'a> Ranker<'a> {
    /// Raises the threshold by the rarest term that alone fills the ranking, if that is cheap beside the whole search.
    /// Frequent terms are then skipped from the first unit on.
    fn seed_threshold(&mut self) {
        let mut posting_counts: SmallVec<[usize; 8]> = SmallVec::from_elem(0, self.idfs.len());
        for list in self.lists.units.iter().flat_map(|unit| self.lists.get_lists(unit)) {
            posting_counts[list.term as usize] += self.lists.get_postings(list).len();
        }
        let total_count: usize = posting_counts.iter().sum();
        let suitable_terms =
            (0..).zip(posting_counts).filter(|&(_, count)| count >= self.limit && count * 8 <= total_count);
        let Some((term, _)) = suitable_terms.min_by_key(|&(_, count)| count) else { return };
        for unit in &self.lists.units {
            let Some(list) = self.lists.get_lists(unit).iter().find(|list| list.term == term) else { continue };
            let mask = unit.slice_mask(self.scopes.get_mask(unit.scope, unit.scope.candidate_mask));
            for posting in self.lists.get_postings(list) {
                let impact = self.impacts.get_upper_bound(posting) * self.impacts.get_lower_ratio(posting);
                let lower_bound = self.idfs[term as usize] * impact;
                if lower_bound > self.threshold.value
                    && mask.is_none_or(|mask| get_bit(mask, posting.get_row()))
                    && self.scopes.matches_filter(unit.scope, unit.first_row + posting.get_row())
                {
                    self.threshold.add_document(lower_bound);
                }
            }
        }
        self.threshold.forget_documents();
    }

    /// Adds the rows of `unit` whose upper bounds reach the threshold to the pending rows.
    fn scan_unit(
        &mut self,
        unit_index: u32,
        unit: &Unit<'_>,
        lists: &mut Vec<ScoredList<'a>>,
        accumulators: &mut Accumulators,
    ) {
        self.sort_lists(unit, lists);
        // A row that occurs only in the optional lists cannot reach the threshold.
        let (optional, essential) =
            lists.split_at(lists.partition_point(|list| list.cumulative_bound < self.threshold.value));
        let optional_bound = optional.last().map_or(0.0, |list| list.cumulative_bound);
        let mask = unit.slice_mask(self.scopes.get_mask(unit.scope, unit.scope.candidate_mask));
        let Some((first, others)) = essential.split_first() else { return };

        // The first list tends to be the longest. It is read once, and the other lists are summed into its rows.
        for list in others {
            for posting in list.postings {
                accumulators[posting.get_row() as usize] += list.idf * self.impacts.get_upper_bound(posting);
            }
        }
        for posting in first.postings {
            let mut bound = first.idf * self.impacts.get_upper_bound(posting);
            if !others.is_empty() {
                bound += std::mem::take(&mut accumulators[posting.get_row() as usize]);
            }
            if bound + optional_bound >= self.threshold.value {
                self.consider_row(unit_index, unit, mask, optional, posting, bound);
            }
        }
        for posting in others.iter().flat_map(|list| list.postings) {
            let bound = std::mem::take(&mut accumulators[posting.get_row() as usize]);
            if bound + optional_bound >= self.threshold.value {
                self.consider_row(unit_index, unit, mask, optional, posting, bound);
            }
        }
    }

    /// Fills `lists` with the lists of `unit` by ascending bound.
    fn sort_lists(&self, unit: &Unit<'_>, lists: &mut Vec<ScoredList<'a>>) {
        lists.clear();
        for list in self.lists.get_lists(unit) {
            let (postings, idf) = (self.lists.get_postings(list), self.idfs[list.term as usize]);
            let impact = match list.get_bound() {
                Some(bound) => self.impacts.compute_list_bound(bound),
                None => postings.iter().map(|posting| self.impacts.get_upper_bound(posting)).fold(0.0, f32::max),
            };
            lists.push(ScoredList {
                postings,
                bitmap: list.get_bitmap(),
                idf,
                bound: idf * impact,
                cumulative_bound: 0.0,
            });
        }
        lists.sort_unstable_by_key(|list| list.bound.to_bits());
        let mut sum = 0.0;
        for list in lists {
            sum += list.bound;
            list.cumulative_bound = sum;
        }
    }

    /// Completes the `bound` of the row of `posting` with the `optional` lists, and keeps the row if it may be among
    /// the best.
    #[inline]
    fn consider_row(
        &mut self,
        unit_index: u32,
        unit: &Unit<'_>,
        mask: Option<&[u64]>,
        optional: &[ScoredList<'_>],
        posting: &Posting,
        mut bound: f32,
    ) {
        let row = posting.get_row();
        if mask.is_some_and(|mask| !get_bit(mask, row)) {
            return;
        }
        for list in optional.iter().rev() {
            if bound + list.cumulative_bound < self.threshold.value {
                return;
            }
            let is_absent =
                list.bitmap.get(row as usize / 64).is_some_and(|&word| u64::from_le_bytes(word) >> (row % 64) & 1 == 0);
            if !is_absent && let Some(posting) = find_posting(list.postings, row) {
                bound += list.idf * self.impacts.get_upper_bound(posting);
            }
        }
        if bound >= self.threshold.value && self.scopes.matches_filter(unit.scope, unit.first_row + row) {
            self.pending_rows.push(PendingRow { upper_bound: bound, unit: unit_index, row });
            self.threshold.add_document(bound * self.impacts.get_lower_ratio(posting));
        }
    }

    /// Scores the pending rows exactly, and keeps the best `limit` candidates.
    fn score_pending_rows(&mut self) -> Result<(), Corruption> {
        self.pending_rows.retain(|pending| pending.upper_bound >= self.threshold.value);
        for pending in &self.pending_rows {
            let unit = &self.lists.units[pending.unit as usize];
            unit.scope.snapshot.prefetch_id(unit.first_row + pending.row);
        }
        self.candidates.reserve(self.pending_rows.len().min(MAX_PENDING_ROWS));
        for index in 0..self.pending_rows.len() {
            let pending = &self.pending_rows[index];
            if pending.upper_bound >= self.threshold.value {
                self.candidates.push(self.score_row(&self.lists.units[pending.unit as usize], pending.row)?);
            }
            if self.candidates.len() > self.limit.saturating_mul(2).max(256) {
                self.truncate_candidates();
            }
        }
        self.pending_rows.clear();
        self.truncate_candidates();
        Ok(())
    }

    fn score_row(&self, unit: &Unit<'_>, row: u32) -> Result<KeywordCandidate, Corruption> {
        let mut term_frequencies = SmallVec::from_elem(0, self.idfs.len());
        for list in self.lists.get_lists(unit) {
            term_frequencies[list.term as usize] = self.lists.read_frequency(unit, list, row)?;
        }
        let (id, length) = unit.scope.snapshot.read_id_and_length(unit.first_row + row)?;
        let candidate = Candidate {
            view: unit.scope.view,
            row: unit.scope.get_address(unit.first_row + row),
            id: id.into(),
            score: self.bm25.score(&term_frequencies, length),
        };
        Ok(KeywordCandidate { candidate, length, term_frequencies })
    }

    fn truncate_candidates(&mut self) {
        if self.candidates.len() >= self.limit {
            let (_, last, _) = (self.candidates)
                .select_nth_unstable_by(self.limit - 1, |left, right| left.candidate.compare_rank(&right.candidate));
            self.threshold.raise_to(last.candidate.score as f32);
            self.candidates.truncate(self.limit);
        }
    }
}
