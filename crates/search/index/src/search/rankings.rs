//! Ranks the selected rows of a search by vector and by keywords.

use raftsearch_vector::VectorSpace;

use super::candidate_rows::CandidateRows;
use super::extended::Matches;
use super::indexed_keywords::IndexedKeywords;
use super::lists::TermLists;
use super::options::OptionRanker;
use super::scope::Scopes;
use super::ties::{Ranking, add_shared_ties};
use super::{
    Bm25, Candidate, Candidates, INSTRUCTION_SET, KeywordCandidate, Query, Statistics, StatisticsJoin, VectorQuery,
    keyword, nearest,
};
use crate::Result;
use crate::length_sum::LengthSum;

/// A search whose rows are selected. No ranking changes its masks.
pub(super) struct Rankers<'a, 'm> {
    pub query: &'a Query,
    pub scopes: &'a Scopes<'a>,
    /// Those of the scopes that `indexed` lacks.
    pub lists: &'m TermLists<'a>,
    pub indexed: Option<IndexedKeywords<'a>>,
    /// Present if the query has an extension.
    pub matches: Option<&'m Matches<'a>>,
    pub options: Option<OptionRanker<'a>>,
}

impl Rankers<'_, '_> {
    /// Computes the requested rankings. Calls `join` if the query has a keyword ranking without statistics.
    #[inline(always)]
    pub fn compute_candidates(
        &self,
        space: Option<VectorSpace>,
        join: Option<StatisticsJoin<'_>>,
    ) -> Result<Candidates> {
        let (query, mut candidates, mut all_scores) = (self.query, Candidates::default(), Vec::new());
        let mut neighbors = match query.vector.as_ref().zip(space) {
            Some((vector_query, space)) => self.rank_by_vector(vector_query, space)?,
            None => Ranking::new(Vec::new()),
        };
        if let Some(keyword_query) = &query.keyword {
            candidates.statistics = self.compute_statistics();
            let statistics = keyword_query.statistics.as_ref();
            let joined_statistics = join.filter(|_| statistics.is_none()).map(|join| join(&candidates.statistics));
            let statistics = statistics.or(joined_statistics.as_ref()).unwrap_or(&candidates.statistics);
            let bm25 = Bm25::new(statistics).with_frequency_unit(query.get_frequency_unit());
            if let Some(matches) = self.matches.filter(|_| query.sorts_by_keyword_score()) {
                all_scores = keyword::score_all_rows(&matches.masks, self.lists, matches.get_patterns(), &bm25)?;
            } else {
                // The coordinator knows only the joined statistics.
                let limit = join.map_or_else(|| query.compute_keyword_limit(statistics), |_| keyword_query.limit);
                let rows = CandidateRows { scopes: self.scopes, exact_masks: self.matches.map(|it| &*it.masks) };
                let rank = |rows: CandidateRows<'_>, limit| self.rank_by_keyword(rows, &bm25, limit);
                let mut ranking = rank(rows, limit)?;
                if let Some(vector) = query.vector.as_ref().filter(|_| query.fuses_ties() && !query.has_groups()) {
                    add_shared_ties(self.scopes, &mut ranking, &mut neighbors, vector.window, rank)?;
                }
                candidates.keyword = ranking.hits;
            }
        }
        candidates.vector = neighbors.hits;
        if let Some(matches) = self.matches {
            let summary = matches.collect_summary(query.version, &all_scores, &candidates.vector)?;
            candidates.summary = Some(Box::new(summary));
        }
        Ok(candidates)
    }

    #[inline(always)]
    fn rank_by_vector(&self, query: &VectorQuery, space: VectorSpace) -> Result<Ranking<Candidate>> {
        let rows = CandidateRows { scopes: self.scopes, exact_masks: self.matches.map(|it| &*it.eligible_masks) };
        let Some(options) = &self.options else { return Ok(nearest::rank_documents(rows, space, query)?) };
        options.rank_by_vector(rows, query.limit, |rows, limit| {
            Ok(nearest::rank_documents(rows, space, &VectorQuery { limit, window: limit, ..query.clone() })?)
        })
    }

    #[inline(always)]
    fn compute_statistics(&self) -> Statistics {
        let visible_lengths = self.matches.and_then(|matches| matches.patterns.as_ref()?.get_visible_length());
        let LengthSum { token_count, empty_row_count } = visible_lengths.unwrap_or(self.scopes.lengths);
        let mut document_frequencies = self.lists.count_documents(self.scopes);
        let indexed_frequencies = self.indexed.iter().flat_map(|indexed| &indexed.document_frequencies);
        document_frequencies.iter_mut().zip(indexed_frequencies).for_each(|(sum, frequency)| *sum += frequency);
        let document_count = self.scopes.document_count.saturating_sub(empty_row_count);
        Statistics { document_count, total_length: token_count, document_frequencies }
    }

    fn rank_by_keyword(&self, rows: CandidateRows<'_>, bm25: &Bm25, limit: usize) -> Result<Ranking<KeywordCandidate>> {
        let patterns = self.matches.and_then(Matches::get_patterns);
        let boosts = self.options.as_ref().and_then(|options| options.boosts.as_ref());
        let rank = |rows: CandidateRows<'_>, limit| {
            let indexed_hits = self.indexed.as_ref().map(|indexed| indexed.rank_documents(rows, bm25, limit));
            let indexed_hits = indexed_hits.transpose()?.unwrap_or_else(|| Ranking::new(Vec::new()));
            let mut hits = INSTRUCTION_SET.vectorize(
                #[inline(always)]
                || keyword::rank_documents(rows, self.lists, patterns, bm25, boosts, limit, indexed_hits),
            )?;
            if let Some((matches, masks)) = self.matches.zip(rows.exact_masks) {
                matches.append_unscored_rows(masks, &mut hits, self.lists.term_hashes.len(), limit)?;
            }
            Ok(hits)
        };
        match &self.options {
            Some(options) => options.rank_by_keyword(rows, limit, rank),
            None => rank(rows, limit),
        }
    }
}
