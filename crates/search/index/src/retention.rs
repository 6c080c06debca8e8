//! The files and the memory that views and search results hold.

use std::sync::Arc;

use raftsearch_columns::FacetCounts;

use crate::source::{Snapshot, Source};
use crate::{Candidate, Candidates, View};

impl View {
    /// Iterates over the address and the heap bytes of each memtable and segment. Views share those of equal addresses.
    pub fn iterate_source_sizes(&self) -> impl Iterator<Item = (usize, u64)> {
        self.snapshots.iter().map(|snapshot| match &snapshot.source {
            Source::Memtable(memtable) => (Arc::as_ptr(memtable).addr(), snapshot.count_heap_bytes()),
            Source::Segment(segment) => (Arc::as_ptr(segment).addr(), snapshot.count_heap_bytes()),
        })
    }

    /// Returns whether the view keeps a file on disk that the same replica's `current` view no longer has.
    pub fn retains_replaced_files(&self, current: &Self) -> bool {
        let mut segments = self.snapshots.iter().filter_map(Snapshot::as_segment);
        let is_current = |segment| {
            current.snapshots.iter().filter_map(Snapshot::as_segment).any(|other| std::ptr::eq(other, segment))
        };
        segments.any(|segment| segment.file.is_temporary() && !is_current(segment))
            && self.log_index <= current.log_index
    }
}

impl Candidates {
    /// Returns about how much memory the candidates take.
    pub fn estimate_byte_count(&self) -> usize {
        let count_hit_bytes = |hit: &Candidate| size_of::<Candidate>() + hit.id.len();
        let count_facet_bytes =
            |facets: &[FacetCounts]| facets.iter().map(FacetCounts::estimate_byte_count).sum::<usize>();
        let keyword =
            self.keyword.iter().map(|hit| count_hit_bytes(&hit.candidate) + size_of_val(&*hit.term_frequencies));
        let summary = self.summary.iter().flat_map(|summary| {
            let sorted = summary.sorted.iter().map(|(key, hit)| key.len() + count_hit_bytes(hit));
            let neighbors = summary
                .neighbors
                .values()
                .map(|neighbor| neighbor.sort_key.len() + count_facet_bytes(&neighbor.facets));
            sorted.chain(neighbors).chain([count_facet_bytes(&summary.facets)])
        });
        keyword.chain(self.vector.iter().map(count_hit_bytes)).chain(summary).sum()
    }
}
