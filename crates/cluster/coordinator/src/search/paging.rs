//! Selects the page of a ranked search, which with a vector may lie past the windows of its rankings.
//!
//! A wider window changes the first hits, through the fusion and through the approximate vector ranking. So the order is
//! that of the first window, followed by the documents that each wider window of a fixed series adds, for every `offset`.

use raftsearch_index::{HitIdentity, RowAddress};
use raftsearch_model::{Facet, LogIndex, SearchRequest, ShardId};
use raftsearch_runtime::HashSet;

use super::fusion::{PageEntry, fuse_rankings};
use super::ranking::Rankings;
use super::{Part, list_positions, locate_shard};

pub(super) enum Selection {
    Page(Vec<PageEntry>),
    /// The same views must be searched again with this window.
    Window(usize),
}

/// The order that the narrower windows of a search have settled.
#[derive(Clone, Default)]
pub(super) struct Pager {
    entries: Vec<PageEntry>,
    /// The views that `entries` are from.
    positions: Vec<(ShardId, LogIndex)>,
    /// The total and the facets of the first window. A wider one may find other approximate neighbors.
    pub counts: Option<(Option<u64>, Vec<Facet>)>,
}

impl Pager {
    /// `rankings` are the first `window` hits of each ranking of `parts`.
    pub fn select_page(
        &mut self,
        parts: &[Part],
        rankings: &Rankings,
        window: usize,
        request: &SearchRequest,
    ) -> Selection {
        let page_end = request.get_page_end();
        let returned_hits: HashSet<_> = request.get_returned_hits().iter().collect();
        let is_returned = |hit: HitIdentity| !returned_hits.is_empty() && returned_hits.contains(&hit.compute_hash());
        let Some(first_window) = request.get_first_window().filter(|&window| window < page_end) else {
            let ranks = request.offset..request.offset + request.limit;
            return Selection::Page(fuse_rankings(parts, rankings, request, ranks, is_returned));
        };
        let positions = list_positions(parts);
        if window > first_window && positions != self.positions {
            *self = Self::default();
            return Selection::Window(first_window);
        }
        self.positions = positions;
        let listed_hits: HashSet<_> = self.entries.iter().map(PageEntry::get_identity).collect();
        let missing_count = page_end - self.entries.len();
        let mut added = fuse_rankings(parts, rankings, request, 0..missing_count, |hit| listed_hits.contains(&hit));
        if let Some(last) = self.entries.last().filter(|_| request.is_hybrid()) {
            for (rank, entry) in (self.entries.len() + 1..).zip(&mut added) {
                entry.score = last.score * self.entries.len() as f64 / rank as f64;
            }
        }
        self.entries.append(&mut added);

        let may_have_more = rankings.keyword.len().max(rankings.vector.len()) == window;
        if self.entries.len() < page_end && may_have_more {
            return Selection::Window(SearchRequest::widen_window(window));
        }
        let mut page = std::mem::take(self).entries;
        page.drain(..request.offset.min(page.len()));
        page.retain(|entry| !is_returned(entry.get_identity()));
        page.truncate(request.limit);
        if !request.is_hybrid() {
            // A wider window may add a neighbor that is nearer than the last hits of the narrower one.
            page.sort_by(|left, right| {
                (right.score + 0.0).total_cmp(&(left.score + 0.0)).then_with(|| left.id.cmp(&right.id))
            });
        }
        if window > first_window {
            // Another replica may have answered for a wider window, and its rows differ.
            for entry in &mut page {
                (entry.part_index, entry.row) = (locate_shard(parts, entry.shard).0, RowAddress::UNKNOWN);
            }
        }
        Selection::Page(page)
    }
}
