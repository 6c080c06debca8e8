//! A node's part of a search, and its answer.

use std::cmp::Ordering;

use compact_str::CompactString;
use raftsearch_model::{Filter, FormatVersion, TextCondition};
use raftsearch_textquery::TextQuery;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Extension, HitDetails, RankingOptions, RowAddress, Summary};

/// A node returns this many standard deviations more candidates than its expected share of the window.
const SHARE_DEVIATIONS: f64 = 3.5;
/// The candidates beyond that, which cover the skew of a small share.
const EXTRA_CANDIDATES: f64 = 2.0;

/// Up to this local document frequency, an IDF differs so much between nodes that they return the whole keyword limit.
const MAX_IMPRECISE_FREQUENCY: f64 = 16.0;
/// With precise IDFs, a node returns this many keyword candidates per vector candidate.
const MIN_KEYWORD_LIMIT_FACTOR: f64 = 1.5;

/// Returns how many candidates a node that searches `share` of the shards returns for a ranking of `window` documents.
/// The result may exceed `window`.
pub fn compute_node_limit(window: usize, share: f64) -> usize {
    let mean = window as f64 * share;
    (mean + SHARE_DEVIATIONS * (mean * (1.0 - share)).sqrt() + EXTRA_CANDIDATES).ceil() as usize
}

/// A search of one tenant in some views.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Query {
    /// The tenant, or the empty string in a collection that has none.
    pub tenant: String,
    /// The keyword ranking, if requested.
    pub keyword: Option<KeywordQuery>,
    /// The vector ranking, if requested.
    pub vector: Option<VectorQuery>,
    /// Restricts both rankings, but not the statistics.
    pub filter: Option<Filter>,
    /// Restricts both rankings and the statistics to the documents with this [`raftsearch_analyzer::LanguageChoice::term`].
    pub language_term: Option<String>,
    /// Everything else that a search can ask for.
    pub extension: Option<Box<Extension>>,
    /// The version whose rules the filter and the sort order follow.
    pub version: FormatVersion,
    /// What changes the order of both rankings.
    pub options: Option<Box<RankingOptions>>,
}

impl Query {
    /// Returns whether the sort keys of the answer hold BM25 scores, and so depend on the statistics.
    pub fn sorts_by_keyword_score(&self) -> bool {
        self.keyword.is_some() && self.extension.as_ref().is_some_and(|extension| extension.sort.is_some())
    }

    /// Returns whether the rankings are fused with the documents past their limits that tie with their last hits.
    pub fn fuses_ties(&self) -> bool {
        self.keyword.is_some() && self.vector.is_some() && !self.sorts_by_keyword_score()
    }

    /// Returns the length of the keyword ranking of views that have `statistics`, or 0 if none is requested.
    ///
    /// The requested limit has a margin for the error of a node's IDFs, which falls with the square root of their
    /// document frequencies. From version 6, a node that has a share of a hybrid search omits the unneeded margin. The
    /// coordinator's proof repeats this computation, so its result must not change within a version.
    pub fn compute_keyword_limit(&self, statistics: &Statistics) -> usize {
        let Some(keyword) = &self.keyword else { return 0 };
        let is_provisional =
            self.version >= FormatVersion::V6 && keyword.statistics.is_none() && self.options.is_none();
        let Some(vector) = self.vector.as_ref().filter(|vector| is_provisional && vector.limit < vector.window) else {
            return keyword.limit;
        };
        let min_frequency = statistics.document_frequencies.iter().filter(|&&frequency| frequency > 0).min();
        let error = (MAX_IMPRECISE_FREQUENCY / *min_frequency.unwrap_or(&1) as f64).sqrt();
        let min_limit = (MIN_KEYWORD_LIMIT_FACTOR * vector.limit as f64).min(keyword.limit as f64);
        keyword.limit.min((min_limit + error * (keyword.limit as f64 - min_limit)).ceil() as usize)
    }

    /// Iterates over the text conditions of the filter and of the boosts.
    pub fn iterate_text_conditions(&self) -> impl Iterator<Item = &TextCondition> {
        let boosts = self.options.iter().flat_map(|options| &options.boosts);
        self.filter.iter().chain(boosts.filter_map(|boost| boost.target.as_filter())).flat_map(Filter::list_texts)
    }

    /// Returns the term frequency that stands for one occurrence. See [`crate::Bm25::with_frequency_unit`].
    pub fn get_frequency_unit(&self) -> u32 {
        self.extension.as_ref().and_then(|extension| extension.text.as_ref()).map_or(1, TextQuery::get_frequency_unit)
    }
}

/// A request for the documents with the highest BM25 scores.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeywordQuery {
    /// Distinct analyzed terms, of which a document must contain at least one.
    pub terms: Vec<String>,
    /// The most candidates to return. See [`Query::compute_keyword_limit`].
    pub limit: usize,
    /// The statistics to score with, or `None` for those of the searched views.
    pub statistics: Option<Statistics>,
}

/// A request for the nearest neighbors of a vector.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct VectorQuery {
    /// The query vector.
    pub vector: Vec<f32>,
    /// The most candidates to return.
    pub limit: usize,
    /// The length of the cluster-wide ranking, of which `limit` may be one node's share.
    pub window: usize,
    /// Whether no neighbor may be missed.
    #[serde(skip)]
    pub exact: bool,
    /// The text fields whose chunks are not searched. They need format version 4.
    #[serde(skip)]
    pub hidden_fields: Vec<String>,
}

raftsearch_model::serialize_with_extended_flag!(VectorQuery, exact, hidden_fields);

impl VectorQuery {
    /// Returns an upper bound of the share from which [`compute_node_limit`] has derived `limit`.
    pub(crate) fn estimate_share(&self) -> f32 {
        if self.limit >= self.window {
            return 1.0;
        }
        (1..=10).fold(1.0, |share, bit| {
            let lower_share = share - 1.0 / (1 << bit) as f32;
            if compute_node_limit(self.window, lower_share.into()) > self.limit { lower_share } else { share }
        })
    }
}

/// BM25 statistics over a tenant's live documents, whatever the filter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statistics {
    /// The documents that have a token. Below version 4, the others count too.
    pub document_count: u64,
    /// The sum of their lengths in tokens.
    pub total_length: u64,
    /// For each query term, the documents that contain it.
    pub document_frequencies: Vec<u64>,
}

impl Statistics {
    /// Adds the statistics of other shards for the same terms.
    pub fn add(&mut self, other: &Self) {
        self.document_count += other.document_count;
        self.total_length += other.total_length;
        let term_count = self.document_frequencies.len().max(other.document_frequencies.len());
        self.document_frequencies.resize(term_count, 0);
        for (sum, frequency) in self.document_frequencies.iter_mut().zip(&other.document_frequencies) {
            *sum += frequency;
        }
    }
}

/// A document in a ranking.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Candidate {
    /// The index of the document's view among the searched views.
    pub view: u32,
    /// The document's row in that view.
    pub row: RowAddress,
    /// The document's id.
    pub id: CompactString,
    /// The exact score.
    pub score: f64,
    /// Present if the query has boosts or groups.
    pub details: Option<Box<HitDetails>>,
}

impl Candidate {
    /// Orders candidates by descending score, then by ascending id.
    pub fn compare_rank(&self, other: &Self) -> Ordering {
        other.score.partial_cmp(&self.score).unwrap_or(Ordering::Equal).then_with(|| self.id.cmp(&other.id))
    }
}

/// A document in the keyword ranking, with what is needed to score it under other statistics.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeywordCandidate {
    /// The document and its score.
    pub candidate: Candidate,
    /// The document's length in tokens.
    pub length: u32,
    /// For each query term, its occurrences in the document.
    pub term_frequencies: SmallVec<[u32; 6]>,
}

impl AsRef<Self> for Candidate {
    fn as_ref(&self) -> &Self {
        self
    }
}

impl AsRef<Candidate> for KeywordCandidate {
    fn as_ref(&self) -> &Candidate {
        &self.candidate
    }
}

/// The answer to a [`Query`]. Each ranking is sorted by [`Candidate::compare_rank`].
///
/// If [`Query::fuses_ties`], a ranking continues past its limit with documents that have the last score: those that
/// the other ranking has too, or with groups, one of each such group.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Candidates {
    /// The statistics of the searched views. They are zero unless the query has a keyword ranking.
    pub statistics: Statistics,
    /// The best documents by BM25 score.
    pub keyword: Vec<KeywordCandidate>,
    /// The best documents by vector score.
    pub vector: Vec<Candidate>,
    /// The answer to the query's extension.
    pub summary: Option<Box<Summary>>,
}

impl Candidates {
    /// Iterates over the documents of both rankings and of the sort order.
    pub fn iterate_hits_mut(&mut self) -> impl Iterator<Item = &mut Candidate> {
        let sorted_hits = self.summary.iter_mut().flat_map(|summary| &mut summary.sorted).map(|(_, hit)| hit);
        self.keyword.iter_mut().map(|hit| &mut hit.candidate).chain(&mut self.vector).chain(sorted_hits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimated_share_is_a_close_upper_bound() {
        for (window, share) in [(50, 1.0), (50, 0.5), (50, 1.0 / 30.0), (10, 0.1), (1000, 0.01), (1000, 0.3)] {
            let limit = compute_node_limit(window, share).min(window);
            let estimate = f64::from(VectorQuery { limit, window, ..VectorQuery::default() }.estimate_share());
            assert!((share..1.4 * share).contains(&estimate), "{estimate} for {share} of {window}");
        }
    }
}
