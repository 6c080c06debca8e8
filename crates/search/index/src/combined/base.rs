//! The sources of a shard that a combined index leaves to the tenants' indexes.

use std::sync::{Arc, Weak};

use crate::View;
use crate::segment::Segment;
use crate::source::{Shared, Source};
use crate::tenant_index::TenantIndexes;

/// The oldest segments of a shard, up to its last large one. They get no new rows, so as long as a view still has them,
/// its documents are their live rows and those of its *tail*, whichever sources the tail has been merged into.
#[derive(Clone, Default)]
pub(super) struct Base {
    /// They may be dropped, but no other segment gets one of their addresses.
    segments: Box<[Weak<Shared<Segment>>]>,
}

impl Base {
    pub fn new(view: &View, tenant_indexes: &TenantIndexes) -> Self {
        let last_segment = tenant_indexes.iterate_large_segments(view).last();
        let segments: Vec<_> = iterate_oldest_segments(view).collect();
        let last_index =
            segments.iter().position(|&segment| last_segment.is_some_and(|last| Arc::ptr_eq(last, segment)));
        Self {
            segments: segments[..last_index.map_or(0, |index| index + 1)].iter().copied().map(Arc::downgrade).collect(),
        }
    }

    pub fn count_segments(&self) -> usize {
        self.segments.len()
    }

    /// Returns whether these are the oldest sources of `view`.
    #[inline]
    pub fn is_start_of(&self, view: &View) -> bool {
        let segments = iterate_oldest_segments(view).take(self.segments.len());
        segments.map(Arc::as_ptr).eq(self.segments.iter().map(Weak::as_ptr))
    }
}

#[inline]
fn iterate_oldest_segments(view: &View) -> impl Iterator<Item = &Arc<Shared<Segment>>> {
    view.snapshots.iter().map_while(|snapshot| match &snapshot.source {
        Source::Segment(segment) => Some(segment),
        Source::Memtable(_) => None,
    })
}
