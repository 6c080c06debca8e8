//! When to seal a memtable and which segments to merge. Every input is a function of the log.
//!
//! Each search visits every memtable and segment of every shard, but a shard receives only its share of the writes. The
//! more shards a collection has, the smaller are therefore its memtables and the more eager its merges. Bulk writes
//! reverse the trade: memtables grow and merges are lazy, until single writes or a compaction follow.

use std::ops::{Range, RangeInclusive};

use raftsearch_blockfile::BlockCache;
use raftsearch_model::limits::MAX_TEXT_BYTES;
use raftsearch_model::{CollectionSettings, FormatVersion};
use raftsearch_runtime::DiskBudget;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::BuildLimiter;
use crate::memtable::Memtable;
use crate::posting::CHUNK_ROWS;
use crate::segment::format::MAX_SEGMENT_ROWS;

/// The memtable rows of all shards together, outside of bulk writes and during them. One node may hold every shard.
const COLLECTION_MEMTABLE_ROWS: u32 = 12 << 10;
const COLLECTION_BULK_MEMTABLE_ROWS: u32 = 512 << 10;
/// A bulk memtable may exceed its share up to the shard's rows divided by this, so its memory grows with the node's data.
const BULK_MEMTABLE_DIVISOR: u64 = 16;
/// A memtable may always hold this many bytes for each row of its capacity.
const MEMTABLE_BYTES_PER_ROW: u64 = 2 << 10;
const MIN_MEMTABLE_ROWS: u32 = 128;
const MAX_BASE_MEMTABLE_ROWS: u32 = 2048;
/// The bytes of documents in the memtables of all shards together, and the range of one shard's share.
const COLLECTION_MEMTABLE_BYTES: u64 = 1 << 30;
const MEMTABLE_BYTES: RangeInclusive<u64> = 1 << 20..=16 << 20;
/// [`crate::Backlog::High`] begins when the memtables hold this many times the bytes of a full one, or at this many memtables.
const HIGH_BACKLOG_FACTOR: u64 = 3;
const HIGH_BACKLOG_MEMTABLES: u64 = 24;
/// A node with many shards up to this size searches them through a [`crate::CombinedIndex`], so eager merges gain nothing.
pub(crate) const MAX_SMALL_SHARD_ROWS: u64 = 16 << 10;
const SMALL_SHARD_RATIO: u64 = 4;
/// Under `tenant` routing, a search visits few shards, however many there are. From format version 6, their merges are
/// at most this eager. See `journal/design/contiguous-lists.md`.
const TENANT_ROUTING_RATIO: u64 = 4;
/// It counts no stop words and parts, so only [`IndexOptions::max_posting_bytes`] bounds the size of the postings.
const MAX_SEGMENT_TOKENS: u64 = 128 << 20;
const MAX_SEGMENT_VECTOR_BYTES: u32 = 2 << 30;
/// A segment is rewritten when its garbage exceeds its live weight divided by this.
const GARBAGE_DIVISOR: u64 = 3;
/// From format version 2 on, the rewrite is earlier by a pseudorandom garbage of up to the live weight divided by this.
const GARBAGE_SPREAD_DIVISOR: u64 = 8;
const TOKENS_PER_WEIGHT: u64 = 1024;
const METADATA_BYTES_PER_WEIGHT: usize = 256;

/// What all indexes of a node share. Tests and the simulator lower the limits.
#[derive(Clone, Debug)]
pub struct IndexOptions {
    /// The version of an index that is opened without a checkpoint.
    pub initial_version: FormatVersion,
    /// A memtable is sealed at this many rows at the latest. It must be equal on all replicas.
    pub max_memtable_rows: u32,
    /// The shards that splits have added to the collection's settings. They share the budget of the memtables. It must be
    /// equal on all replicas.
    pub added_shard_count: u32,
    /// A segment with at least this many tokens is compressed. A smaller one is soon merged, and rather saves the time.
    /// It must be equal on all replicas.
    pub min_compressed_tokens: u64,
    /// A build that writes this many bytes waits for `build_limiter`. Replacing as many bytes of the last checkpoint
    /// calls for a new one.
    pub large_build_bytes: u64,
    /// The most bytes of postings that are merged into one file. The offset of a list has 31 bits.
    pub max_posting_bytes: u64,
    /// The nodes of a collection with at least this many shards keep a [`crate::CombinedIndex`] of their small sources.
    pub min_combined_shards: u32,
    /// A [`crate::CombinedIndex`] keeps an index for each tenant of the segments with at least this many rows.
    pub min_indexed_segment_rows: u32,
    /// Admits large builds.
    pub build_limiter: BuildLimiter,
    /// Holds the blocks of segments.
    pub block_cache: BlockCache,
    /// Lets the shards of a split share their files in `block_cache`.
    pub open_files: crate::OpenFiles,
    /// Holds the routing keys of the shards that are about to split.
    pub routing_key_cache: crate::RoutingKeyCache,
    /// The budget of the node's disk.
    pub disk_budget: DiskBudget,
    /// It is charged for the builds of segments. Each shard has its own.
    pub cpu_meter: std::sync::Arc<raftsearch_runtime::CpuMeter>,
}

impl Default for IndexOptions {
    fn default() -> Self {
        Self {
            initial_version: FormatVersion::LATEST,
            max_memtable_rows: 8192,
            added_shard_count: 0,
            min_compressed_tokens: 1 << 20,
            large_build_bytes: 64 << 20,
            max_posting_bytes: 1 << 30,
            min_combined_shards: 48,
            min_indexed_segment_rows: MAX_SMALL_SHARD_ROWS as u32,
            build_limiter: BuildLimiter::default(),
            block_cache: BlockCache::default(),
            open_files: Default::default(),
            routing_key_cache: Default::default(),
            disk_budget: DiskBudget::default(),
            cpu_meter: Default::default(),
        }
    }
}

/// The content of a memtable or a segment.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Size {
    pub live_rows: u32,
    pub live_tokens: u64,
    /// The weight of the deletions and patches since the rows were written. A typical row weighs 1.
    pub garbage: u64,
    /// The chunk vectors of the live rows. A checkpoint derives it from them.
    #[serde(skip)]
    pub live_slots: u32,
}

impl Size {
    pub fn record_deletion(&mut self, length: u32, slot_count: u32) {
        self.live_rows -= 1;
        self.live_slots = self.live_slots.saturating_sub(slot_count);
        self.live_tokens = self.live_tokens.saturating_sub(length.into());
        self.garbage += 1 + u64::from(slot_count) + u64::from(length) / TOKENS_PER_WEIGHT;
    }

    pub fn record_patch(&mut self, metadata_bytes: usize) {
        self.garbage += 1 + (metadata_bytes / METADATA_BYTES_PER_WEIGHT) as u64;
    }

    /// Returns the size of a segment that is built from both.
    pub fn merge(self, other: Self) -> Self {
        Self {
            live_rows: self.live_rows + other.live_rows,
            live_tokens: self.live_tokens + other.live_tokens,
            garbage: 0,
            live_slots: self.live_slots + other.live_slots,
        }
    }

    /// Returns the vectors that a segment has space for: one for each row, and those of the chunks.
    fn count_vectors(&self) -> u64 {
        u64::from(self.live_rows) + u64::from(self.live_slots)
    }

    fn get_weight(&self) -> u64 {
        self.count_vectors() + self.live_tokens / TOKENS_PER_WEIGHT
    }
}

/// What has been written since the active memtable was created.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MemtableUsage {
    pub size: Size,
    pub capacity: u32,
    pub row_count: u32,
    /// The bytes of text, vectors and metadata.
    pub byte_count: u64,
    /// The log entries that changed any document.
    pub entry_count: u32,
}

impl MemtableUsage {
    /// Returns whether the entries averaged more than 1.5 rows.
    pub fn is_bulk(&self) -> bool {
        u64::from(self.row_count) * 2 > (u64::from(self.entry_count) + 1) * 3
    }
}

/// How much larger than all newer segments together a segment may be and still be merged with them.
#[derive(Clone, Copy)]
pub(crate) enum MergeMode {
    /// An eleventh, which merges twelve equal segments.
    Bulk,
    /// A factor that grows with the shard count.
    Incremental,
    /// A large factor.
    Compaction,
}

/// The thresholds of one collection.
pub(crate) struct Policy {
    base_memtable_rows: u32,
    bulk_memtable_rows: u32,
    max_memtable_rows: u32,
    memtable_bytes: u64,
    /// Each chunk vector counts as a row.
    max_segment_rows: u32,
    incremental_ratio: u64,
    has_tenant_routing: bool,
    min_compressed_tokens: u64,
}

impl Policy {
    pub fn new(settings: &CollectionSettings, options: &IndexOptions) -> Self {
        let shard_count = settings.shards.max(1);
        let total_shard_count = shard_count + options.added_shard_count;
        let max_memtable_rows = options.max_memtable_rows.clamp(1, CHUNK_ROWS);
        Self {
            base_memtable_rows: (COLLECTION_MEMTABLE_ROWS / shard_count)
                .clamp(MIN_MEMTABLE_ROWS, MAX_BASE_MEMTABLE_ROWS)
                .min(max_memtable_rows),
            max_memtable_rows,
            bulk_memtable_rows: (COLLECTION_BULK_MEMTABLE_ROWS / total_shard_count).max(MIN_MEMTABLE_ROWS),
            memtable_bytes: (COLLECTION_MEMTABLE_BYTES / u64::from(total_shard_count))
                .clamp(*MEMTABLE_BYTES.start(), *MEMTABLE_BYTES.end()),
            max_segment_rows: (MAX_SEGMENT_VECTOR_BYTES / 4 / settings.dimensions.max(1)).min(MAX_SEGMENT_ROWS),
            incremental_ratio: shard_count.isqrt().clamp(2, 24).into(),
            has_tenant_routing: !settings.routing.is_hash(),
            min_compressed_tokens: options.min_compressed_tokens,
        }
    }

    /// Returns the capacity of the memtable that follows `previous`, in a shard of `row_count` rows.
    pub fn get_next_capacity(&self, previous: Option<&MemtableUsage>, row_count: u64) -> u32 {
        let bulk_rows =
            (row_count / BULK_MEMTABLE_DIVISOR).max(self.bulk_memtable_rows.into()).min(self.max_memtable_rows.into());
        match previous {
            Some(previous) if previous.is_bulk() => previous.capacity.saturating_mul(4).clamp(1, bulk_rows as u32),
            _ => self.base_memtable_rows,
        }
    }

    /// Returns whether a memtable is sealed at once, even within an entry.
    pub fn is_full(&self, usage: &MemtableUsage) -> bool {
        usage.row_count >= usage.capacity || usage.byte_count >= self.get_max_bytes(usage.capacity)
    }

    fn get_max_bytes(&self, capacity: u32) -> u64 {
        self.memtable_bytes.max(u64::from(capacity) * MEMTABLE_BYTES_PER_ROW)
    }

    /// Returns 1 for [`crate::Backlog::High`] and 2 or more for [`crate::Backlog::Full`].
    pub fn compute_backlog_level<'a>(&self, memtables: impl Iterator<Item = &'a Memtable>) -> u64 {
        let (mut memtable_count, mut byte_count, mut capacity) = (0, 0, 0);
        for memtable in memtables {
            memtable_count += 1;
            byte_count += memtable.get_byte_count();
            capacity = memtable.get_capacity().max(capacity);
        }
        // The largest document must not stop a shard with small memtables.
        let high_bytes = (self.get_max_bytes(capacity) * HIGH_BACKLOG_FACTOR).max(2 * MAX_TEXT_BYTES as u64);
        (memtable_count / HIGH_BACKLOG_MEMTABLES).max(byte_count / high_bytes)
    }

    /// Returns whether a memtable that is not full is sealed at the end of an entry.
    pub fn needs_seal(&self, usage: &MemtableUsage) -> bool {
        usage.row_count >= self.base_memtable_rows && !usage.is_bulk()
            || usage.size.garbage >= u64::from(usage.capacity) * 4
    }

    /// Returns whether a memtable holds enough bulk rows to slow searches.
    pub fn needs_compaction(&self, usage: &MemtableUsage) -> bool {
        usage.is_bulk() && usage.row_count >= self.base_memtable_rows / 2
    }

    /// Returns whether a segment is rewritten because of its deletions and patches.
    pub fn needs_rewrite(&self, size: &Size) -> bool {
        size.live_rows == 0 || size.garbage > self.compute_max_garbage(size)
    }

    /// Returns whether a segment is rewritten before [`Self::needs_rewrite`] calls for it. Shards collect garbage at the
    /// same rate, so they would all reach one threshold at once. This draws each segment's from a uniform distribution.
    pub fn draws_early_rewrite(&self, size: &Size) -> bool {
        let remaining_garbage = self.compute_max_garbage(size).saturating_sub(size.garbage);
        remaining_garbage < size.get_weight() / GARBAGE_SPREAD_DIVISOR
            && xxh3_64_with_seed(&size.live_tokens.to_le_bytes(), size.garbage).is_multiple_of(remaining_garbage + 1)
    }

    fn compute_max_garbage(&self, size: &Size) -> u64 {
        size.get_weight() / GARBAGE_DIVISOR + u64::from(self.base_memtable_rows / 2)
    }

    /// Returns the segments that the rewrite of the one at `index` merges: all newer ones too, if they add little to it.
    pub fn select_rewrite(&self, sizes: &[Size], index: usize) -> Range<usize> {
        let merged = sizes[index..].iter().copied().fold(Size::default(), Size::merge);
        let is_cheap = merged.get_weight() * 2 <= sizes[index].get_weight() * 3;
        index..if is_cheap && self.fits_segment(&merged) { sizes.len() } else { index + 1 }
    }

    fn fits_segment(&self, size: &Size) -> bool {
        size.count_vectors() <= self.max_segment_rows.into() && size.live_tokens <= MAX_SEGMENT_TOKENS
    }

    /// Returns whether a segment of `size` is compressed.
    pub fn compresses_text(&self, size: &Size) -> bool {
        size.live_tokens >= self.min_compressed_tokens
    }

    /// Returns the largest share of a shard with segments of `sizes` that one build may write.
    pub fn compute_max_build_share(&self, sizes: impl Iterator<Item = Size>) -> f64 {
        let (row_count, token_count) = sizes.fold((1.0, 1.0), |(rows, tokens), size| {
            (rows + size.count_vectors() as f64, tokens + size.live_tokens as f64)
        });
        (f64::from(self.max_segment_rows) / row_count).min(MAX_SEGMENT_TOKENS as f64 / token_count).min(1.0)
    }

    /// Returns the newest segments that are merged. The range has one segment if there is nothing to merge.
    pub fn select_merge(&self, sizes: &[Size], mode: MergeMode, version: FormatVersion) -> Range<usize> {
        let is_small = sizes.iter().map(|size| u64::from(size.live_rows)).sum::<u64>() <= MAX_SMALL_SHARD_ROWS;
        let (numerator, denominator) = match mode {
            MergeMode::Bulk => (1, 11),
            MergeMode::Incremental if is_small => (self.incremental_ratio.min(SMALL_SHARD_RATIO), 1),
            MergeMode::Incremental if self.has_tenant_routing && version >= FormatVersion::V6 => {
                (self.incremental_ratio.min(TENANT_ROUTING_RATIO), 1)
            }
            MergeMode::Incremental => (self.incremental_ratio, 1),
            MergeMode::Compaction => (32, 1),
        };
        let mut start = sizes.len().saturating_sub(1);
        let mut newer = Size::default();
        for (index, &size) in sizes.iter().enumerate().rev() {
            let merged = newer.merge(size);
            if !self.fits_segment(&merged) {
                break;
            }
            // The slack of a sixteenth lets segments of almost equal weight merge.
            if size.get_weight() * denominator * 16 <= newer.get_weight() * numerator * 17 {
                start = index;
            }
            newer = merged;
        }
        start..sizes.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_policy() -> Policy {
        Policy {
            base_memtable_rows: 1024,
            bulk_memtable_rows: 8192,
            max_memtable_rows: 8192,
            memtable_bytes: 16 << 20,
            max_segment_rows: 100_000,
            incremental_ratio: 3,
            has_tenant_routing: false,
            min_compressed_tokens: 1 << 20,
        }
    }

    fn create_size(live_rows: u32) -> Size {
        Size { live_rows, live_tokens: u64::from(live_rows) * 70, ..Size::default() }
    }

    #[test]
    fn similar_segments_are_rewritten_at_evenly_spread_garbage() {
        let (policy, mut rewrite_counts) = (create_policy(), [0; 4]);
        for mut size in (80_000..80_200).map(create_size) {
            while !policy.draws_early_rewrite(&size) {
                size.record_patch(50);
            }
            let remaining_garbage = policy.compute_max_garbage(&size) - size.garbage;
            rewrite_counts[(remaining_garbage * GARBAGE_SPREAD_DIVISOR * 4 / size.get_weight()) as usize] += 1;
        }
        assert!(rewrite_counts.iter().all(|count| (30..=70).contains(count)), "{rewrite_counts:?}");
    }

    #[test]
    fn chunk_vectors_count_toward_the_segment_limit_and_the_garbage() {
        let (policy, mut size) = (create_policy(), Size { live_slots: 60_000, ..create_size(100) });
        assert_eq!(policy.select_merge(&[create_size(100); 2], MergeMode::Compaction, FormatVersion::LATEST), 0..2);
        assert_eq!(policy.select_merge(&[size; 2], MergeMode::Compaction, FormatVersion::LATEST), 1..2);
        (0..30).for_each(|_| size.record_deletion(70, 600));
        assert!(policy.needs_rewrite(&size));
    }

    #[test]
    fn many_shards_merge_less_eagerly_under_tenant_routing_from_version_6() {
        let select_merge = |has_tenant_routing, version| {
            let policy = Policy { incremental_ratio: 18, has_tenant_routing, ..create_policy() };
            policy.select_merge(&[20_000, 1500, 128].map(create_size), MergeMode::Incremental, version)
        };
        assert_eq!([select_merge(false, FormatVersion::V6), select_merge(true, FormatVersion::V5)], [0..3, 0..3]);
        assert_eq!(select_merge(true, FormatVersion::V6), 2..3);
    }

    #[test]
    fn rewrite_includes_newer_segments_only_if_they_are_small_and_fit() {
        let select_rewrite =
            |row_counts: [u32; 3], index| create_policy().select_rewrite(&row_counts.map(create_size), index);
        assert_eq!(select_rewrite([80_000, 9000, 1000], 0), 0..3);
        assert_eq!(select_rewrite([80_000, 9000, 1000], 1), 1..3);
        assert_eq!(select_rewrite([10_000, 9000, 1000], 0), 0..1);
        assert_eq!(select_rewrite([95_000, 9000, 1000], 0), 0..1);
    }
}
