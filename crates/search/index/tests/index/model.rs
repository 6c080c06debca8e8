//! What an index must contain and return, computed by brute force.

use std::collections::{BTreeMap, BTreeSet};

use raftsearch_analyzer::{Analyzer, Scratch};
use raftsearch_index::{
    Bm25, Candidate, Candidates, HitLocation, Query, RowAddress, SearchPlan, Statistics, View, prefetch_hits,
};
use raftsearch_model::{Change, Document, DocumentKey, LogIndex, Metric, Text};
use raftsearch_oracle::matches_filter;
use raftsearch_vector::VectorSpace;

use crate::replica::DIMENSIONS;

/// A log entry. A patch changes only metadata.
#[derive(Clone, Debug)]
pub enum Entry {
    Write(Vec<(DocumentKey, Change)>),
    Compact,
    Purge,
}

#[derive(Clone, Default)]
pub struct Model {
    pub documents: BTreeMap<DocumentKey, Document>,
}

impl Model {
    /// Returns for each operation whether its document existed.
    pub fn apply_entry(&mut self, version: LogIndex, entry: &Entry) -> Vec<bool> {
        let Entry::Write(operations) = entry else { return Vec::new() };
        let apply_operation = |(key, change): &(DocumentKey, Change)| match change {
            Change::Put(content) => self
                .documents
                .insert(key.clone(), Document { key: key.clone(), version, content: content.clone() })
                .is_some(),
            Change::Patch(patch) => self.documents.get_mut(key).is_some_and(|document| {
                document.content.metadata = document.content.metadata.merge_patch(&patch.metadata);
                document.version = version;
                true
            }),
            Change::Delete => self.documents.remove(key).is_some(),
            Change::Edit(_)
            | Change::Versioned { .. }
            | Change::VersionedOrEqual { .. }
            | Change::Copied { .. }
            | Change::Guarded(_) => {
                unreachable!("the generator has no such change")
            }
        };
        operations.iter().map(apply_operation).collect()
    }

    /// Asserts that `view` has exactly the model's documents, and none of the other `keys`.
    pub fn check_documents<'a>(&'a self, view: &View, keys: impl IntoIterator<Item = &'a DocumentKey>) {
        assert_eq!(view.get_document_count(), self.documents.len() as u64);
        for key in self.documents.keys().chain(keys) {
            let expected = self.documents.get(key);
            assert_eq!(view.get_document(key).unwrap().as_ref(), expected);
            assert_eq!(view.get_version(key).unwrap(), expected.map(|document| document.version));
        }
    }

    /// Asserts that a search of `views`, which together hold the model's documents, is exact.
    pub fn check_search(&self, views: &[&View], query: &Query) {
        self.check_candidates(views, query, SearchPlan::new(views, query).unwrap().execute().unwrap());
    }

    /// Asserts that `actual` is the exact answer to a search of `views`, which together hold the model's documents.
    pub fn check_candidates(&self, views: &[&View], query: &Query, actual: Candidates) {
        let documents: Vec<_> =
            self.documents.values().filter(|document| document.key.tenant == query.tenant).collect();
        let is_matching = |document: &Document| {
            query
                .filter
                .as_ref()
                .is_none_or(|filter| matches_filter(filter, &document.key.id, &document.content.metadata.to_tree()))
        };
        let sort_matches = |expected: &mut Vec<(f64, &Document)>| {
            expected.retain(|(_, document)| is_matching(document));
            expected.sort_by(|left, right| {
                right.0.partial_cmp(&left.0).unwrap().then_with(|| left.1.key.cmp(&right.1.key))
            });
        };
        let check_ranking = |actual: Vec<&Candidate>, expected: Vec<(f64, &Document)>| {
            let actual_ranking: Vec<_> =
                actual.iter().map(|candidate| (candidate.score, candidate.id.as_str())).collect();
            let expected_ranking: Vec<_> =
                expected.iter().map(|(score, document)| (*score, document.key.id.as_str())).collect();
            assert_eq!(actual_ranking, expected_ranking, "{query:?}");
            for (candidate, (_, document)) in actual.into_iter().zip(expected) {
                let location =
                    HitLocation { view: views[candidate.view as usize], row: candidate.row, id: &candidate.id };
                for location in [location, HitLocation { row: RowAddress::UNKNOWN, ..location }] {
                    prefetch_hits(&query.tenant, [location].into_iter());
                    assert_eq!(
                        location.fetch_document(&query.tenant, &raftsearch_index::DocumentParts::All).unwrap().as_ref(),
                        Some(document)
                    );
                }
            }
        };

        let (mut keyword_ranking, mut vector_ranking) = (Vec::new(), Vec::new());
        if let Some(keyword) = &query.keyword {
            let counts: Vec<_> = documents.iter().map(|document| count_terms(document, &keyword.terms)).collect();
            let count_documents =
                |term: usize| counts.iter().filter(|(frequencies, _)| frequencies[term] > 0).count() as u64;
            let statistics = Statistics {
                document_count: counts
                    .iter()
                    .filter(|&&(_, length)| length > 0 || query.version < raftsearch_model::FormatVersion::V4)
                    .count() as u64,
                total_length: counts.iter().map(|&(_, length)| u64::from(length)).sum(),
                document_frequencies: (0..keyword.terms.len()).map(count_documents).collect(),
            };
            assert_eq!(actual.statistics, statistics, "{query:?}");
            let bm25 = Bm25::new(keyword.statistics.as_ref().unwrap_or(&statistics));
            let scores = counts.iter().map(|(frequencies, length)| bm25.score(frequencies, *length));
            keyword_ranking = scores.zip(documents.iter().copied()).filter(|&(score, _)| score > 0.0).collect();
            for hit in &actual.keyword {
                let document = &self.documents[&DocumentKey::new(&query.tenant, hit.candidate.id.as_str())];
                assert_eq!((hit.term_frequencies.to_vec(), hit.length), count_terms(document, &keyword.terms));
            }
        }
        if let Some(vector) = &query.vector {
            let space = VectorSpace::new(DIMENSIONS, Metric::Dot);
            let expected = (documents.iter()).filter_map(|&document| {
                let chunks =
                    document.content.chunks.iter().filter(|chunk| !vector.hidden_fields.contains(&chunk.field));
                let vectors = document.content.vector.iter().chain(chunks.flat_map(|chunk| &chunk.vector));
                let scores = vectors.map(|stored| space.compute_score(&vector.vector, &stored.to_f32()));
                Some((scores.reduce(f64::max)?, document))
            });
            vector_ranking = expected.collect();
        }
        sort_matches(&mut keyword_ranking);
        sort_matches(&mut vector_ranking);
        truncate_rankings(query, &mut keyword_ranking, &mut vector_ranking);
        check_ranking(actual.keyword.iter().map(|hit| &hit.candidate).collect(), keyword_ranking);
        check_ranking(actual.vector.iter().collect(), vector_ranking);
    }
}

/// Keeps the hits up to each limit, and those past it that [`Candidates`] describes.
fn truncate_rankings<'a>(query: &Query, keyword: &mut Vec<(f64, &'a Document)>, vector: &mut Vec<(f64, &'a Document)>) {
    let list_keys = |ranking: &[(f64, &'a Document)], limit: usize| {
        let (hits, later_hits) = ranking.split_at(limit.min(ranking.len()));
        let is_tied = |score| query.fuses_ties() && hits.last().is_some_and(|last| last.0 == score);
        let tied_hits = &later_hits[..later_hits.partition_point(|hit| is_tied(hit.0))];
        [hits, tied_hits].map(|hits| BTreeSet::from_iter(hits.iter().map(|hit| &hit.1.key)))
    };
    let (vector_limit, window) = query.vector.as_ref().map_or((0, 0), |vector| (vector.limit, vector.window));
    let [keyword_keys, keyword_ties] = list_keys(keyword, query.keyword.as_ref().map_or(0, |keyword| keyword.limit));
    let [vector_keys, vector_ties] = list_keys(vector, vector_limit);
    let mut shared_keys = BTreeSet::from_iter(keyword_ties.intersection(&vector_ties).take(window));
    shared_keys.extend(keyword_ties.intersection(&vector_keys).chain(vector_ties.intersection(&keyword_keys)));
    keyword.retain(|hit| keyword_keys.contains(&hit.1.key) || shared_keys.contains(&&hit.1.key));
    vector.retain(|hit| vector_keys.contains(&hit.1.key) || shared_keys.contains(&&hit.1.key));
}

/// Returns the frequency of each of `terms` in `document`, and its length.
fn count_terms(document: &Document, terms: &[String]) -> (Vec<u32>, u32) {
    let texts = match &document.content.text {
        None => Vec::new(),
        Some(Text::Plain(text)) => vec![text],
        Some(Text::Fields(fields)) => fields.iter().map(|(_, text)| text).collect(),
    };
    let (mut frequencies, mut length) = (vec![0; terms.len()], 0);
    for text in texts.into_iter().chain(document.content.chunks.iter().flat_map(|chunk| &chunk.text)) {
        Analyzer::new("standard", 1).unwrap().analyze(text, &mut Scratch::default(), |term, _, _| {
            length += 1;
            terms.iter().position(|candidate| candidate == term).inspect(|&index| frequencies[index] += 1);
        });
    }
    (frequencies, length)
}
