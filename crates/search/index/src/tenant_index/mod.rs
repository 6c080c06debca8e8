//! One in-memory index for each tenant of a node, over the tenant's rows in the large segments of all local shards.
//!
//! The rows of a tenant in one segment are a [`Part`], and the index numbers the rows of all parts by *offsets*. It is
//! derived state, and has the dead rows too, so it is right for views of any age. The masks of the searched views decide
//! which rows are live and match, and every source that it lacks is searched directly under the same threshold. It is
//! rebuilt once merges have replaced enough of its segments. See journal/design/tenant-vectors.md.

mod build;
pub(crate) mod keyword;
mod maintenance;
mod masks;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use raftsearch_blockfile::{Corruption, prefetch_slice};
use raftsearch_runtime::{HashMap, Reservation};
use raftsearch_vector::TenantVectors;

use crate::hashing::HashedTenant;
use crate::segment::Segment;
use crate::segment::format::Partition;
use crate::source::Shared;
use keyword::KeywordIndex;
use maintenance::Schedule;
pub(crate) use masks::{MaskStore, StoredMask};

/// The segments of one build. They may be dropped, but no other segment gets one of their addresses.
type SegmentSet = Arc<[Weak<Shared<Segment>>]>;

/// The tenants that were built together, and share their memory.
struct Batch {
    segments: SegmentSet,
    _memory: Reservation,
}

/// The rows of one tenant in one segment.
#[derive(Clone, Copy)]
pub(crate) struct Part {
    segment_address: usize,
    /// The index in the [`SegmentSet`].
    pub segment_index: u32,
    /// The index in the segment.
    pub partition: u32,
    pub first_row: u32,
    pub row_count: u32,
    /// The offset of the first row. In a tenant that has a [`MaskStore`], it is a
    /// multiple of 64, and the offsets between two parts have no rows.
    pub offset: u32,
}

impl Part {
    /// Returns the words of the part in a [`StoredMask`].
    #[inline]
    pub fn get_word_range(&self) -> Range<usize> {
        self.offset as usize / 64..(self.offset + self.row_count).div_ceil(64) as usize
    }
}

/// The index of one tenant, and of any other with the same hash.
pub(crate) struct TenantIndex {
    /// The end of the offsets.
    pub row_count: u32,
    pub keyword: Option<KeywordIndex>,
    /// `None` if the segments are searched directly.
    pub vectors: Option<TenantVectors>,
    batch: Arc<Batch>,
    /// In the order of their offsets.
    pub parts: Arc<[Part]>,
    /// A copy of the record of each part, which saves a search one lookup in each segment.
    partitions: Box<[Partition]>,
    /// Only a large tenant has one.
    pub masks: Option<Box<MaskStore>>,
}

impl TenantIndex {
    /// Returns the index and the partition of the part of `tenant` in `segment`. It looks at `first_index` first, because
    /// the parts normally have the order of a search's sources.
    #[inline]
    pub fn find_segment_part(
        &self,
        segment: &Segment,
        tenant: HashedTenant<'_>,
        first_index: usize,
    ) -> Result<Option<(usize, &Partition)>, Corruption> {
        for index in (first_index..self.parts.len()).chain(0..first_index) {
            if self.parts[index].segment_address == std::ptr::from_ref(segment).addr()
                && segment.has_tenant(&self.partitions[index], tenant)?
            {
                return Ok(Some((index, &self.partitions[index])));
            }
        }
        Ok(None)
    }

    /// Starts loading what every search reads.
    #[inline]
    pub fn prefetch_fields(&self) {
        prefetch_slice(&self.parts);
        prefetch_slice(&self.partitions);
        self.vectors.iter().for_each(TenantVectors::prefetch_start);
    }
}

/// The indexes by their tenants' hashes.
pub(crate) type TenantTable = HashMap<u64, Arc<TenantIndex>>;

/// The indexes of all tenants of one collection.
pub(crate) struct TenantIndexes {
    /// See [`crate::IndexOptions::min_indexed_segment_rows`].
    min_segment_rows: u32,
    /// It is replaced only under the lock of `schedule`.
    pub published: ArcSwap<TenantTable>,
    schedule: Mutex<Schedule>,
    /// Orders the jobs' updates of `published`.
    update_lock: Mutex<()>,
    /// Counts the calls of [`TenantIndexes::discard`], each of which cancels the build.
    discard_count: AtomicU64,
    /// The jobs that are in a step, even if they have been cancelled.
    running_step_count: AtomicUsize,
}

impl TenantIndexes {
    pub fn new(min_segment_rows: u32) -> Self {
        let (published, schedule, update_lock, discard_count, running_step_count) = Default::default();
        Self { min_segment_rows, published, schedule, update_lock, discard_count, running_step_count }
    }

    /// Returns the indexed rows, including those of segments that have been replaced.
    pub fn count_rows(&self) -> u64 {
        self.published.load().values().flat_map(|tenant| &*tenant.parts).map(|part| u64::from(part.row_count)).sum()
    }
}

/// Returns the index of the part that has the row at `offset` and that row of its segment.
#[inline]
pub(crate) fn find_part(parts: &[Part], offset: u32) -> (usize, u32) {
    let index = parts.partition_point(|part| part.offset <= offset) - 1;
    (index, parts[index].first_row + (offset - parts[index].offset))
}
