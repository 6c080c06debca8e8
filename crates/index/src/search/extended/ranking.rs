//! Scores every match, one pattern at a time.

use std::cmp::Reverse;

use raftsearch_blockfile::Corruption;
use raftsearch_textquery::TextQuery;

use super::matching::ScopeMatches;
use super::selection::Selection;
use crate::bitmap::{get_bit, iterate_bits};
use crate::search::scope::Scopes;
use crate::{Bm25, Candidate, KeywordCandidate, Statistics};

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
    all_matches: &[ScopeMatches],
    text: &TextQuery,
    statistics: &Statistics,
    limit: usize,
) -> Result<Vec<KeywordCandidate>, Corruption> {
    let bm25 = Bm25::new(statistics).with_frequency_unit(text.get_frequency_unit());
    // The bits of scores, which are not negative, have the order of the scores.
    let mut best = Selection::<(Reverse<u64>, &str, usize, u32)>::new(limit);
    // The norm and the score of each row of a scope. Only the entries of matches are valid.
    let mut accumulators = Vec::new();
    for (index, (scope, matches)) in scopes.scopes.iter().zip(all_matches).enumerate().filter(|_| limit > 0) {
        accumulators.resize(accumulators.len().max(scope.rows.len()), (0.0, 0.0));
        for row in iterate_bits(&matches.mask) {
            let length = scope.snapshot.read_length(scope.rows.start + row)?;
            accumulators[row as usize] = (bm25.compute_norm(length.into()), 0.0);
        }
        for pattern in (0..text.patterns.len()).filter(|&pattern| text.is_scored[pattern]) {
            for &(row, frequency) in
                matches.frequencies[pattern].iter().filter(|&&(row, _)| get_bit(&matches.mask, row))
            {
                let (norm, score) = &mut accumulators[row as usize];
                *score += bm25.score_term(pattern, frequency, *norm);
            }
        }
        for row in iterate_bits(&matches.mask) {
            let score = Reverse(f64::to_bits(accumulators[row as usize].1));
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
