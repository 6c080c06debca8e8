//! Counts and sorts a search's result set: its matches, and the documents in the window of its vector ranking.

use raftsearch_columns::FacetCounts;
use raftsearch_index::{Neighbor, Summary};
use raftsearch_model::limits::{MAX_FACET_BYTES, MAX_FACET_VALUES};
use raftsearch_model::{Cursor, Error, ErrorCode, Facet, Result, SearchRequest};
use raftsearch_runtime::HashMap;

use super::Part;
use super::fusion::PageEntry;
use super::ranking::{Ranked, Rankings};

/// Returns each part's index and summary.
pub(super) fn iterate_summaries(parts: &[Part]) -> impl Iterator<Item = (usize, &Summary)> {
    parts.iter().enumerate().filter_map(|(index, part)| Some((index, part.candidates.summary.as_deref()?)))
}

/// Returns the hits of the vector ranking that are not among the matches.
fn iterate_neighbors<'a>(
    parts: &'a [Part],
    rankings: &Rankings<'a>,
) -> impl Iterator<Item = (Ranked<'a>, &'a Neighbor)> {
    rankings.vector.iter().filter_map(|&hit| {
        Some((hit, parts[hit.part_index].candidates.summary.as_ref()?.neighbors.get(&hit.candidate.id)?))
    })
}

pub(super) fn count_documents(parts: &[Part], rankings: &Rankings) -> u64 {
    let match_count: u64 = iterate_summaries(parts).map(|(_, summary)| summary.match_count).sum();
    match_count + iterate_neighbors(parts, rankings).count() as u64
}

pub(super) fn count_facets(parts: &[Part], rankings: &Rankings, request: &SearchRequest) -> Result<Vec<Facet>> {
    let facets = request.facets.iter().enumerate().map(|(index, facet)| {
        let of_matches = iterate_summaries(parts).map(|(_, summary)| &summary.facets);
        let of_neighbors = iterate_neighbors(parts, rankings).map(|(_, neighbor)| &neighbor.facets);
        let mut total = FacetCounts::default();
        of_matches
            .chain(of_neighbors)
            .filter_map(|counts| counts.get(index))
            .for_each(|counts| total.add_counts(counts));
        let counts = total.select_most_frequent(facet.buckets.as_ref().map_or(facet.limit, |_| usize::MAX)).ok_or_else(|| {
            let message = format!(
                "`facets` has the key \"{:.64}\", whose distinct values among the matching documents exceed the limit of \
                 {MAX_FACET_VALUES} values or {MAX_FACET_BYTES} bytes",
                facet.key
            );
            Error::new(ErrorCode::TooLarge, message)
        })?;
        let counts = match &facet.buckets {
            Some(buckets) => buckets.label_counts(counts)?,
            None => counts,
        };
        Ok(Facet { key: facet.get_name().to_owned(), counts })
    });
    facets.collect()
}

/// Returns the requested page of the result set in the sort order.
pub(super) fn select_sorted_page(
    parts: &[Part],
    rankings: &Rankings,
    request: &SearchRequest,
) -> Result<Vec<PageEntry>> {
    let matches = iterate_summaries(parts).flat_map(|(part_index, summary)| {
        summary
            .sorted
            .iter()
            .map(move |(key, candidate)| (key, Ranked { part_index, candidate, score: candidate.score }))
    });
    let neighbors = iterate_neighbors(parts, rankings).map(|(hit, neighbor)| (&neighbor.sort_key, hit));
    let mut documents: Vec<_> =
        matches.chain(neighbors).map(|(key, hit)| ((key.as_slice(), hit.candidate.id.as_str()), hit)).collect();
    if documents.iter().any(|((key, _), _)| key.is_empty()) {
        return Err(Error::invalid_request(format!(
            "a candidate's values of `sort` are too long for an `offset + limit` of {}; lower that or `rank_window`",
            request.get_page_end()
        )));
    }
    if let Some(after) = &request.search_after {
        documents.retain(|(position, _)| *position > (after.sort_key.as_slice(), after.id.as_str()));
    }
    documents.sort_unstable_by_key(|&(position, _)| position);

    let vector_scores: HashMap<_, _> =
        rankings.vector.iter().map(|hit| (hit.candidate.id.as_str(), hit.score)).collect();
    let has_scores = request.sorts_by_score();
    let page = documents.into_iter().skip(request.offset).take(request.limit);
    let entries = page.map(|((sort_key, id), hit)| PageEntry {
        keyword_score: (has_scores && request.text.is_some()).then_some(hit.score),
        vector_score: vector_scores.get(id).copied(),
        cursor: Some(Cursor { sort_key: sort_key.to_vec(), id: id.to_owned() }),
        ..PageEntry::new(parts, Ranked { score: if has_scores { hit.score } else { 0.0 }, ..hit })
    });
    Ok(entries.collect())
}
