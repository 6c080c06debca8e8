//! Finds the documents that have an identifier of a hybrid search's text, such as an order id or an e-mail address.
//!
//! An embedding hardly tells two identifiers apart, and fusion favors what is in both rankings. So these documents
//! are put first.

use raftsearch_analyzer::Identifier;
use raftsearch_index::{Bm25, Candidate, KeywordCandidate, RowAddress, Statistics};
use raftsearch_model::Result;
use raftsearch_runtime::{HashMap, should_stop};

use super::ranking::create_bm25;
use super::{Part, Search, list_positions, locate_shard};

/// So large that the IDF of a term in every document is negligible.
const LOOKUP_DOCUMENT_COUNT: u64 = 1 << 24;

/// Returns whether the document of `found` has the query term at the index `term`.
fn has_term(found: &KeywordCandidate, term: usize) -> bool {
    found.term_frequencies.get(term).is_some_and(|&count| count > 0)
}

/// A document that has identifiers of the search.
#[derive(Clone)]
pub(super) struct ExactMatch {
    pub part_index: usize,
    pub candidate: Candidate,
    /// The sum of their weights.
    pub weight: usize,
    /// Whether at most `rank_window` documents have one of them. Otherwise only the keyword window's matches count.
    pub is_rare: bool,
    /// The score under the cluster-wide statistics.
    pub keyword_score: f64,
    /// The score in its node's vector ranking.
    pub vector_score: Option<f64>,
}

impl Search<'_> {
    /// Returns the keyword candidates that have an identifier, and every document that has a rare one. Returns `None`
    /// if it has replaced the parts, or has discarded them because their views could not be searched again.
    pub(super) async fn find_exact_matches(&mut self) -> Result<Option<Vec<ExactMatch>>> {
        if self.queries.identifiers.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let mut statistics = Statistics::default();
        self.parts.iter().for_each(|part| statistics.add(&part.candidates.statistics));
        let get_frequency = |statistics: &Statistics, term| {
            statistics.document_frequencies.get(term).map_or(0, |&count: &u64| count as usize)
        };
        let mut rare_terms: Vec<_> = self.queries.identifiers.iter().map(|identifier| identifier.term).collect();
        rare_terms.retain(|&term| get_frequency(&statistics, term) <= self.request.rank_window);
        if self.queries.waive_required_words(&rare_terms) {
            let parts = self.change_window(self.queries.window);
            return self.gather_parts(parts, None).await.map(|()| None);
        }
        if self.request.is_sorted() {
            return Ok(Some(Vec::new()));
        }
        let mut identifiers = self.queries.identifiers.clone();
        identifiers.retain(|identifier| !identifier.requires_rarity || rare_terms.contains(&identifier.term));
        let (step_identifiers, step_rare_terms) = (identifiers.clone(), rare_terms.clone());
        let bm25 = create_bm25(&self.parts, &statistics);
        let inspect_parts = move |parts: &mut Vec<Part>, _: &_| {
            let is_complete = |part: &Part| {
                let candidates = &part.candidates.keyword;
                let has_all_documents = |&term: &usize| {
                    !should_stop(2 * candidates.len())
                        && candidates.iter().filter(|found| has_term(found, term)).count()
                            == get_frequency(&part.candidates.statistics, term)
                };
                let limit = part.query.compute_keyword_limit(&part.candidates.statistics);
                part.query.keyword.is_none()
                    || (candidates.len() < limit && !part.query.collapses_keyword_ranking())
                    || step_rare_terms.iter().all(has_all_documents)
            };
            let matches = collect_matches(parts, parts, &bm25, &step_identifiers, &step_rare_terms);
            Ok((matches, parts.iter().all(is_complete)))
        };
        let (mut matches, is_complete) = self.resources.run_step(&mut self.parts, inspect_parts).await?;
        if is_complete {
            return Ok(Some(matches));
        }

        // Other words outweigh an identifier. Under statistics in which every document has those words, they do not.
        let limit = rare_terms.iter().map(|&term| get_frequency(&statistics, term)).sum();
        let average_length = statistics.total_length.div_ceil(statistics.document_count.max(1));
        let query = self.queries.build_keyword_query(
            limit,
            Statistics {
                document_count: LOOKUP_DOCUMENT_COUNT,
                total_length: LOOKUP_DOCUMENT_COUNT * average_length,
                document_frequencies: (0..statistics.document_frequencies.len())
                    .map(|term| if rare_terms.contains(&term) { 1 } else { LOOKUP_DOCUMENT_COUNT })
                    .collect(),
            },
        );
        let parts = std::mem::take(&mut self.parts);
        let create_lookup = |part: &Part| Part {
            node: part.node,
            shards: part.shards.clone(),
            views: part.views.clone(),
            query: query.clone(),
            candidates: Default::default(),
        };
        self.gather_parts(parts.iter().map(create_lookup).collect(), Some(query.clone())).await?;
        let lookup_parts = std::mem::take(&mut self.parts);
        if list_positions(&lookup_parts) != list_positions(&parts) {
            return Ok(None);
        }
        self.parts = parts;
        let bm25 = create_bm25(&self.parts, &statistics);
        let collect = move |parts: &mut Vec<Part>, _: &_| {
            Ok(collect_matches(parts, &lookup_parts, &bm25, &identifiers, &rare_terms))
        };
        matches.extend(self.resources.run_step(&mut self.parts, collect).await?);
        matches.sort_unstable_by(|left, right| left.candidate.id.cmp(&right.candidate.id));
        matches.dedup_by(|left, right| left.candidate.id == right.candidate.id);
        Ok(Some(matches))
    }
}

/// Returns the matches among the candidates of `sources`, which have the same views as the search's `parts`.
fn collect_matches(
    parts: &[Part],
    sources: &[Part],
    bm25: &Bm25,
    identifiers: &[Identifier<usize>],
    rare_terms: &[usize],
) -> Vec<ExactMatch> {
    let mut matches = Vec::new();
    for source in sources.iter().take_while(|source| !should_stop(50 * source.candidates.vector.len())) {
        let vector_scores: HashMap<_, _> = source.candidates.vector.iter().map(|hit| (&hit.id, hit.score)).collect();
        for found in source.candidates.keyword.iter().take_while(|_| !should_stop(50 + identifiers.len())) {
            let weight = identifiers.iter().filter(|it| has_term(found, it.term)).map(|it| it.weight).sum();
            if weight > 0 {
                let (part_index, view) = locate_shard(parts, source.shards[found.candidate.view as usize]);
                let candidate = Candidate { view, row: RowAddress::UNKNOWN, ..found.candidate.clone() };
                let is_rare = rare_terms.iter().any(|&term| has_term(found, term));
                let keyword_score = bm25.score(&found.term_frequencies, found.length) * candidate.get_boost();
                let vector_score = vector_scores.get(&candidate.id).copied();
                matches.push(ExactMatch { part_index, candidate, weight, is_rare, keyword_score, vector_score });
            }
        }
    }
    matches
}
