//! Derives a search's page, total and facets from its parts, or decides which parts are searched again.

use raftsearch_index::Statistics;
use raftsearch_model::{Result, SearchRequest, SearchResponse};

use super::fusion::PageEntry;
use super::identifiers::ExactMatch;
use super::paging::{Pager, Selection};
use super::ranking::{self, Merge, Rankings};
use super::{Part, groups, summary};

pub(super) enum Evaluation {
    /// The page, and the response without its hits.
    Page(Vec<PageEntry>, SearchResponse),
    /// See [`Merge::Inexact`].
    Inexact { part_indexes: Vec<usize>, statistics: Statistics },
    /// See [`Selection::Window`].
    Window(usize),
}

/// `window` is the number of hits that each ranking must get right.
pub(super) fn evaluate_parts(
    parts: &[Part],
    exact_matches: &[ExactMatch],
    window: usize,
    pager: &mut Pager,
    request: &SearchRequest,
) -> Result<Evaluation> {
    let mut rankings = match ranking::merge_parts(parts, window) {
        Merge::Inexact { part_indexes, statistics } => return Ok(Evaluation::Inexact { part_indexes, statistics }),
        Merge::Exact(rankings) => Rankings { exact_matches, ..rankings },
    };
    // The nodes apply the minimum to the similarities, which boosted scores no longer show.
    if let Some(minimum) = request.min_vector_score.filter(|_| request.boosts.is_empty()) {
        for hits in [&mut rankings.vector, &mut rankings.tied_vector] {
            hits.retain(|hit| hit.score >= minimum);
        }
    }
    let selection = match request.is_sorted() {
        true => Selection::Page(summary::select_sorted_page(parts, &rankings, request)?),
        false if request.group_by.is_some() => {
            let exact_matches = groups::select_exact_matches(exact_matches, &rankings);
            pager.select_page(parts, &groups::unify_groups(&rankings, &exact_matches), window, request)
        }
        false => pager.select_page(parts, &rankings, window, request),
    };
    // The counts cover `rank_window` neighbors.
    rankings.vector.truncate(request.rank_window);
    let is_widened = request.get_first_window().is_some_and(|first| window > first);
    let (total_hits, facets) = match pager.counts.take().filter(|_| is_widened) {
        Some(counts) => counts,
        None => (
            request.track_total_hits.then(|| summary::count_documents(parts, &rankings)),
            summary::count_facets(parts, &rankings, request)?,
        ),
    };
    let page = match selection {
        Selection::Page(page) => page,
        Selection::Window(window) => {
            pager.counts = Some((total_hits, facets));
            return Ok(Evaluation::Window(window));
        }
    };
    let cursor = request.create_next_cursor(page.iter().map(|entry| entry.get_identity().compute_hash()));
    Ok(Evaluation::Page(page, SearchResponse { total_hits, facets, cursor, ..SearchResponse::default() }))
}
