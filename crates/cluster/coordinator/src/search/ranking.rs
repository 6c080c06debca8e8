//! Merges the parts' candidates into cluster-wide rankings, and proves them exact.

#[cfg(test)]
mod tests;

use std::cmp::Ordering;

use raftsearch_index::{Bm25, Candidate, KeywordCandidate, Statistics};
use raftsearch_model::limits::MAX_RESULT_WINDOW;
use raftsearch_runtime::should_stop;

use super::Part;
use super::groups::keep_best_groups;
use super::identifiers::ExactMatch;

/// Covers the rounding errors of the score bound.
const BOUND_MARGIN: f64 = 1.0 + 1e-9;

/// A candidate with its cluster-wide score.
#[derive(Clone, Copy)]
pub(super) struct Ranked<'a> {
    pub part_index: usize,
    pub candidate: &'a Candidate,
    pub score: f64,
}

impl Ranked<'_> {
    /// Orders by descending score, then by ascending id.
    pub fn compare(&self, other: &Self) -> Ordering {
        // Adding zero turns -0.0 into 0.0, which `total_cmp` would tell apart.
        (other.score + 0.0).total_cmp(&(self.score + 0.0)).then_with(|| self.candidate.id.cmp(&other.candidate.id))
    }
}

/// The window of each ranking, best first.
pub(super) struct Rankings<'a> {
    pub keyword: Vec<Ranked<'a>>,
    pub vector: Vec<Ranked<'a>>,
    /// The hits past each window that have the score of its last one, by id. A node may have left out those that
    /// change no fused score. See [`raftsearch_index::Candidates`].
    pub tied_keyword: Vec<Ranked<'a>>,
    pub tied_vector: Vec<Ranked<'a>>,
    pub exact_matches: &'a [ExactMatch],
}

pub(super) enum Merge<'a> {
    Exact(Rankings<'a>),
    /// These parts, in ascending order, may have cut off a hit. `statistics` are the cluster-wide ones.
    Inexact {
        part_indexes: Vec<usize>,
        statistics: Statistics,
    },
}

/// Returns the scorer of the keyword candidates of `parts`, under the cluster-wide `statistics`.
pub(super) fn create_bm25(parts: &[Part], statistics: &Statistics) -> Bm25 {
    let frequency_unit = parts.first().map_or(1, |part| part.query.get_frequency_unit());
    Bm25::new(statistics).with_frequency_unit(frequency_unit)
}

pub(super) fn merge_parts(parts: &[Part], window: usize) -> Merge<'_> {
    let mut statistics = Statistics::default();
    parts.iter().for_each(|part| statistics.add(&part.candidates.statistics));
    let bm25 = create_bm25(parts, &statistics);
    let mut rankings = Rankings {
        keyword: Vec::with_capacity(window),
        vector: Vec::with_capacity(window),
        tied_keyword: Vec::new(),
        tied_vector: Vec::new(),
        exact_matches: &[],
    };
    let has_time = |found: &&KeywordCandidate| !should_stop(50 + 2 * found.term_frequencies.len());
    for (part_index, part) in
        parts.iter().enumerate().take_while(|(_, part)| !should_stop(50 * part.candidates.vector.len()))
    {
        let is_scored_globally = *get_provisional_statistics(part) == statistics;
        rankings.keyword.extend(part.candidates.keyword.iter().take_while(has_time).map(|found| {
            let candidate = &found.candidate;
            let score = if is_scored_globally {
                candidate.score
            } else {
                bm25.score(&found.term_frequencies, found.length) * candidate.get_boost()
            };
            Ranked { part_index, candidate, score }
        }));
        let vector_candidates = part.candidates.vector.iter();
        rankings.vector.extend(vector_candidates.map(|candidate| Ranked {
            part_index,
            candidate,
            score: candidate.score,
        }));
    }
    let query = parts.first().map(|part| &part.query);
    let fuses_ties = query.is_some_and(|query| query.fuses_ties());
    for (ranking, tied_hits) in
        [(&mut rankings.keyword, &mut rankings.tied_keyword), (&mut rankings.vector, &mut rankings.tied_vector)]
    {
        match query.is_some_and(|query| query.has_groups()) {
            true => keep_best_groups(ranking, window, if fuses_ties { MAX_RESULT_WINDOW } else { 0 }),
            false if fuses_ties => keep_best_with_ties(ranking, window),
            false => keep_best(ranking, window, Ranked::compare),
        }
        *tied_hits = ranking.split_off(window.min(ranking.len()));
    }
    let last_index = window.wrapping_sub(1);
    let is_inexact = |&index: &usize| {
        !is_keyword_exact(&parts[index], &statistics, &bm25, rankings.keyword.get(last_index))
            || !is_vector_exact(&parts[index], rankings.vector.get(last_index))
    };
    let part_indexes: Vec<_> = (0..parts.len()).filter(is_inexact).collect();
    if part_indexes.is_empty() { Merge::Exact(rankings) } else { Merge::Inexact { part_indexes, statistics } }
}

/// Sorts `hits` and keeps the first `count`.
pub(super) fn keep_best<T>(hits: &mut Vec<T>, count: usize, compare: impl Fn(&T, &T) -> Ordering) {
    if hits.len() > count {
        hits.select_nth_unstable_by(count, &compare);
        hits.truncate(count);
    }
    hits.sort_unstable_by(compare);
}

/// Sorts `hits`, and keeps the first `count` and those that have the score of the last of them.
fn keep_best_with_ties(hits: &mut Vec<Ranked>, count: usize) {
    if (1..hits.len()).contains(&count) {
        let last_score = hits.select_nth_unstable_by(count - 1, Ranked::compare).1.score;
        hits.retain(|hit| hit.score >= last_score);
    }
    hits.sort_unstable_by(Ranked::compare);
}

/// Returns the statistics that the part's node scored with.
fn get_provisional_statistics(part: &Part) -> &Statistics {
    part.query.keyword.as_ref().and_then(|query| query.statistics.as_ref()).unwrap_or(&part.candidates.statistics)
}

/// Whether every document after `cutoff` in its node's list also ranks after `last_hit`, the end of the full window.
fn is_outside_window(cutoff: &Candidate, last_hit: Option<&Ranked>) -> bool {
    last_hit.is_some_and(|last_hit| {
        Ranked { candidate: cutoff, score: cutoff.score, ..*last_hit }.compare(last_hit).is_ge()
    })
}

fn is_vector_exact(part: &Part, last_hit: Option<&Ranked>) -> bool {
    let cutoff = part.query.vector.as_ref().and_then(|query| part.candidates.vector.get(query.limit.wrapping_sub(1)));
    cutoff.is_none_or(|cutoff| is_outside_window(cutoff, last_hit))
}

/// Whether no document that the part left out belongs in the window.
///
/// Such a document scored at most the part's cutoff under the provisional statistics, which bounds its score under the
/// cluster-wide ones.
fn is_keyword_exact(part: &Part, statistics: &Statistics, bm25: &Bm25, last_hit: Option<&Ranked>) -> bool {
    if part.query.sorts_by_keyword_score() {
        return get_provisional_statistics(part) == statistics;
    }
    if part.query.collapses_keyword_ranking() && get_provisional_statistics(part) != statistics {
        return false;
    }
    let candidates = &part.candidates.keyword;
    let limit = part.query.compute_keyword_limit(&part.candidates.statistics);
    let Some(KeywordCandidate { candidate: cutoff, .. }) = candidates.get(limit.wrapping_sub(1)) else {
        return true;
    };
    let provisional_statistics = get_provisional_statistics(part);
    if provisional_statistics == statistics {
        // Only a collapsed ranking continues with the groups that tie with its last one.
        let lacks_ties = part.query.fuses_ties() && part.query.has_groups() && !part.query.collapses_keyword_ranking();
        return is_outside_window(cutoff, last_hit.filter(|last_hit| !lacks_ties || last_hit.score > cutoff.score));
    }
    let provisional = Bm25::new(provisional_statistics);
    let local_frequencies = part.candidates.statistics.document_frequencies.iter().enumerate();
    // The IDF of a rare term differs most between nodes, but its documents are usually all among the candidates.
    let count_candidates = |term: usize| match part.query.extension {
        None if !should_stop(2 * candidates.len()) => {
            candidates.iter().filter(|found| found.term_frequencies.get(term).is_some_and(|&count| count > 0)).count()
        }
        _ => 0,
    };
    let omitted_terms = local_frequencies
        .filter(|&(term, &frequency)| frequency > candidates.len() as u64 || frequency > count_candidates(term) as u64)
        .map(|(term, _)| term);
    let bound = bm25.bound_score(&provisional, cutoff.score, omitted_terms, part.query.options.is_some());
    last_hit.is_some_and(|last_hit| bound * BOUND_MARGIN < last_hit.score)
}
