//! Compares the proof of [`merge_parts`] with a ranking of all documents.

use std::sync::Arc;

use proptest::prelude::*;
use raftsearch_index::{
    Bm25, Candidate, Candidates, HitDetails, KeywordCandidate, KeywordQuery, Query, RankingOptions, RowAddress,
    Statistics, VectorQuery,
};
use raftsearch_model::FormatVersion;
use raftsearch_protocol::{Pin, SearchedViews};

use super::{Merge, Part, merge_parts};

const TERM_COUNT: usize = 3;

#[derive(Clone, Debug)]
struct Document {
    frequencies: [u32; TERM_COUNT],
    length: u32,
    boost: f64,
}

fn compute_statistics<'a>(documents: impl Iterator<Item = &'a Document>) -> Statistics {
    let mut statistics = Statistics { document_frequencies: vec![0; TERM_COUNT], ..Statistics::default() };
    for document in documents {
        let document_frequencies = document.frequencies.iter().map(|&frequency| u64::from(frequency > 0)).collect();
        statistics.add(&Statistics { document_count: 1, total_length: document.length.into(), document_frequencies });
    }
    statistics
}

/// Returns the matching `documents` of `node`, best first.
fn rank_documents(node: usize, documents: &[Document], statistics: &Statistics) -> Vec<KeywordCandidate> {
    let bm25 = Bm25::new(statistics);
    let create_hit = |(index, Document { frequencies, length, boost }): (usize, &Document)| KeywordCandidate {
        candidate: Candidate {
            view: 0,
            row: RowAddress::UNKNOWN,
            id: format!("{index}/{node}").into(),
            score: bm25.score(frequencies, *length) * boost,
            details: Some(Box::new(HitDetails { boost: *boost, group: None })),
        },
        length: *length,
        term_frequencies: frequencies.iter().copied().collect(),
    };
    let mut hits: Vec<_> = documents.iter().enumerate().map(create_hit).collect();
    hits.retain(|hit| hit.candidate.score > 0.0);
    hits.sort_by(|left, right| left.candidate.compare_rank(&right.candidate));
    hits
}

fn search_node(node: usize, documents: &[Document], query: &Query) -> Part {
    let statistics = compute_statistics(documents.iter());
    let mut keyword = rank_documents(node, documents, &statistics);
    keyword.truncate(query.compute_keyword_limit(&statistics));
    Part {
        node: node as u64,
        shards: Arc::default(),
        views: Arc::new(SearchedViews {
            omissions: Vec::new(),
            positions: Vec::new(),
            votes: Vec::new(),
            pin: Pin { expiry: 0, id: 0, lease: None },
        }),
        query: Arc::new(query.clone()),
        candidates: Candidates { statistics, keyword, ..Candidates::default() },
    }
}

fn create_query(window: usize, vector_limit: usize, has_boosts: bool) -> Query {
    let terms = (0..TERM_COUNT).map(|term| term.to_string()).collect();
    Query {
        keyword: Some(KeywordQuery { terms, limit: window.min(3 * vector_limit), statistics: None }),
        vector: Some(VectorQuery { limit: vector_limit, window, ..VectorQuery::default() }),
        options: has_boosts.then(Box::<RankingOptions>::default),
        version: FormatVersion::LATEST,
        ..Query::default()
    }
}

/// Each node has its own density of each term and its own lengths, so that its statistics differ from the cluster's.
fn generate_node() -> impl Strategy<Value = Vec<Document>> {
    (prop::array::uniform3(0.02..0.6), 20..60u32).prop_flat_map(|(densities, max_length)| {
        let frequencies = densities.map(|density| prop::option::weighted(density, 1..6u32));
        let create_document = |(frequencies, length, boost): ([Option<u32>; TERM_COUNT], _, _)| Document {
            frequencies: frequencies.map(Option::unwrap_or_default),
            length,
            boost,
        };
        prop::collection::vec((frequencies, 5..max_length, 0.5..4.0).prop_map(create_document), 0..150)
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn only_inexact_parts_omit_hits(
        mut nodes in prop::collection::vec(generate_node(), 2..5),
        window in 2..20usize,
        vector_limit in 1..6usize,
        has_boosts: bool,
    ) {
        nodes.iter_mut().flatten().filter(|_| !has_boosts).for_each(|document| document.boost = 1.0);
        let query = create_query(window, vector_limit, has_boosts);
        let parts: Vec<_> = (0..).zip(&nodes).map(|(node, documents)| search_node(node, documents, &query)).collect();
        let statistics = compute_statistics(nodes.iter().flatten());
        let rank_node = |node| rank_documents(node, &nodes[node], &statistics).into_iter().map(move |hit| (node, hit.candidate));
        let mut expected: Vec<_> = (0..nodes.len()).flat_map(rank_node).collect();
        expected.sort_by(|left, right| left.1.compare_rank(&right.1));
        expected.truncate(window);
        match merge_parts(&parts, window) {
            Merge::Exact(rankings) => {
                let hits = rankings.keyword.iter().map(|hit| (&hit.candidate.id, hit.score));
                prop_assert!(hits.eq(expected.iter().map(|(_, hit)| (&hit.id, hit.score))));
            }
            Merge::Inexact { part_indexes, .. } => {
                for (node, hit) in expected.iter().filter(|(node, _)| !part_indexes.contains(node)) {
                    prop_assert!(parts[*node].candidates.keyword.iter().any(|found| found.candidate.id == hit.id));
                }
            }
        }
    }
}

/// The first node's IDF of term 1 is a fraction of the cluster's, but the term adds little to any score.
#[test]
fn frequent_term_with_imprecise_idf_needs_no_second_round() {
    let create_documents = |frequencies, length, count| vec![Document { frequencies, length, boost: 1.0 }; count];
    let create_node = |frequent_count| {
        let rare = [create_documents([5, 0, 0], 10, 2), create_documents([1, 0, 0], 10, 8)].concat();
        [rare, create_documents([0, 1, 0], 10, frequent_count), create_documents([0; 3], 10, 990 - frequent_count)]
    };
    let query = create_query(4, 2, false);
    let parts =
        [search_node(0, &create_node(980).concat(), &query), search_node(1, &create_node(900).concat(), &query)];
    assert!(matches!(merge_parts(&parts, 4), Merge::Exact(_)));
}
