//! Scores every match, one pattern at a time.

use std::cmp::Reverse;

use raftsearch_blockfile::Corruption;
use raftsearch_textquery::TextQuery;

use super::expansion::Expander;
use super::matching::{ScopeMatches, combine_masks};
use super::occurrences::Occurrences;
use super::selection::Selection;
use crate::bitmap::{get_bit, iterate_bits};
use crate::search::scope::{Scope, Scopes};
use crate::{Bm25, Candidate, KeywordCandidate, Statistics};

/// Covers the rounding errors of a score's upper bound.
const BOUND_MARGIN: f64 = 1.0 + 1e-9;

/// A pattern that is not scored has the document frequency 0.
pub(super) fn compute_statistics(scopes: &Scopes<'_>, all_matches: &[ScopeMatches], text: &TextQuery) -> Statistics {
    let count_documents = |pattern: usize| {
        let scored_matches = all_matches.iter().filter(|_| text.is_scored[pattern]);
        scored_matches.map(|matches| matches.frequencies[pattern].len() as u64).sum()
    };
    Statistics {
        document_count: scopes.document_count,
        total_length: scopes.total_length,
        document_frequencies: (0..text.patterns.len()).map(count_documents).collect(),
    }
}

/// Returns the best `limit` matches by descending score and ascending id.
pub(super) fn rank_documents(
    scopes: &Scopes<'_>,
    all_matches: &mut [ScopeMatches],
    text: &TextQuery,
    expander: &mut Expander<'_>,
    statistics: &Statistics,
    limit: usize,
) -> Result<Vec<KeywordCandidate>, Corruption> {
    let bm25 = Bm25::new(statistics).with_frequency_unit(text.get_frequency_unit());
    // The bits of scores, which are not negative, have the order of the scores.
    let mut best = Selection::<(Reverse<u64>, &str, usize, u32)>::new(limit);
    let is_unweighted =
        |pattern: usize| !text.field_weights.is_empty() && !text.restricts_fields(&text.patterns[pattern]);
    let is_pending: Vec<_> =
        (0..text.patterns.len()).map(|pattern| text.is_scored[pattern] && is_unweighted(pattern)).collect();
    let pending_patterns: Vec<_> = (0..is_pending.len()).filter(|&pattern| is_pending[pattern]).collect();
    let mut scores = Scores::new(&bm25, text);
    for (index, (scope, matches)) in scopes.scopes.iter().zip(all_matches.iter_mut()).enumerate().filter(|_| limit > 0)
    {
        let mut mask = matches.mask.clone();
        if let Some(&(Reverse(cutoff_bits), ..)) = best.get_cutoff() {
            scores.retain_essential_rows(matches, f64::from_bits(cutoff_bits), &mut mask);
        }
        scores.read_norms(scope, &mask)?;
        if !pending_patterns.is_empty() {
            // Weighting reads each row's fields, so it is left out for rows that miss the cutoff at the highest weight.
            if let Some(&(Reverse(cutoff_bits), ..)) = best.get_cutoff() {
                scores.compute_scores(
                    matches,
                    &mask,
                    |pattern| if is_pending[pattern] { text.get_max_weight() } else { 1 },
                );
                for row in iterate_bits(&mask.clone()) {
                    let is_out = scores.get_score(row) * BOUND_MARGIN < f64::from_bits(cutoff_bits);
                    mask[row as usize / 64] ^= u64::from(is_out) << (row % 64);
                }
            }
            let mut positions = Occurrences::find(scopes, scope, expander)?.read_positions(&is_pending, &mask)?;
            matches.weigh_frequencies(scope, text, &pending_patterns, &mask, &mut positions)?;
        }
        scores.compute_scores(matches, &mask, |_| 1);
        for row in iterate_bits(&mask) {
            let score = Reverse(scores.get_score(row).to_bits());
            if best.get_cutoff().is_none_or(|cutoff| score <= cutoff.0) {
                best.push_item((score, scope.snapshot.read_id_and_length(scope.rows.start + row)?.0, index, row));
            }
        }
    }

    let candidates = best.into_sorted_items().into_iter().map(|(Reverse(score_bits), id, index, row)| {
        let scope = &scopes.scopes[index];
        let lists = all_matches[index].frequencies.iter().zip(&text.is_scored);
        let term_frequencies = lists.map(|(list, &is_scored)| match list.binary_search_by_key(&row, |&(row, _)| row) {
            Ok(found) if is_scored => list[found].1,
            _ => 0,
        });
        let row = scope.rows.start + row;
        Ok(KeywordCandidate {
            candidate: Candidate {
                view: scope.view,
                row: scope.get_address(row),
                id: id.into(),
                score: f64::from_bits(score_bits),
            },
            length: scope.snapshot.read_length(row)?,
            term_frequencies: term_frequencies.collect(),
        })
    });
    candidates.collect()
}

/// The scores of one scope's rows.
struct Scores<'a> {
    bm25: &'a Bm25,
    text: &'a TextQuery,
    /// The scored patterns in ascending order of inverse document frequency, which bounds what each adds to a score.
    patterns_by_idf: Vec<usize>,
    /// The norm and the score of each row. Only those of the rows of the last mask are valid.
    rows: Vec<(f64, f64)>,
}

impl<'a> Scores<'a> {
    fn new(bm25: &'a Bm25, text: &'a TextQuery) -> Self {
        let mut patterns_by_idf: Vec<_> = (0..text.patterns.len()).filter(|&pattern| text.is_scored[pattern]).collect();
        patterns_by_idf.sort_by(|&left, &right| bm25.get_idf(left).total_cmp(&bm25.get_idf(right)));
        Self { bm25, text, patterns_by_idf, rows: Vec::new() }
    }

    /// Removes the rows that have only patterns which together cannot reach `cutoff`. They are most of the matches.
    fn retain_essential_rows(&self, matches: &ScopeMatches, cutoff: f64, mask: &mut [u64]) {
        let mut bound = 0.0;
        let weak_patterns = self.patterns_by_idf.iter().take_while(|&&pattern| {
            bound += self.bm25.get_idf(pattern);
            bound * BOUND_MARGIN < cutoff
        });
        let weak_count = weak_patterns.count();
        if weak_count > 0 {
            let postings = self.patterns_by_idf[weak_count..].iter().flat_map(|&pattern| &matches.frequencies[pattern]);
            combine_masks(mask, &matches.create_mask(postings.map(|&(row, _)| row)), |all, rows| all & rows);
        }
    }

    fn read_norms(&mut self, scope: &Scope<'_>, mask: &[u64]) -> Result<(), Corruption> {
        self.rows.resize(self.rows.len().max(scope.rows.len()), (0.0, 0.0));
        for row in iterate_bits(mask) {
            self.rows[row as usize].0 =
                self.bm25.compute_norm(scope.snapshot.read_length(scope.rows.start + row)?.into());
        }
        Ok(())
    }

    /// Scores the rows of `mask`, with the frequencies of each pattern multiplied by `get_factor(pattern)`.
    fn compute_scores(&mut self, matches: &ScopeMatches, mask: &[u64], get_factor: impl Fn(usize) -> u32) {
        iterate_bits(mask).for_each(|row| self.rows[row as usize].1 = 0.0);
        for pattern in (0..self.text.patterns.len()).filter(|&pattern| self.text.is_scored[pattern]) {
            let factor = get_factor(pattern);
            for &(row, frequency) in matches.frequencies[pattern].iter().filter(|&&(row, _)| get_bit(mask, row)) {
                let (norm, score) = &mut self.rows[row as usize];
                *score += self.bm25.score_term(pattern, frequency.saturating_mul(factor), *norm);
            }
        }
    }

    fn get_score(&self, row: u32) -> f64 {
        self.rows[row as usize].1
    }
}
