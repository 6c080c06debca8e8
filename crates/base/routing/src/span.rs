//! The shards that a request must read, and the proof that it has read them.

use std::sync::Arc;

use raftsearch_model::{KeyRange, RoutingKey, SearchRequest, ShardId};
use smallvec::{SmallVec, smallvec};

use crate::{ShardMap, StaleRoute};

/// The routing keys that the documents of some tenants can have, and the live shards that own them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Span {
    ranges: SmallVec<[KeyRange; 2]>,
    shards: Arc<[ShardId]>,
}

impl Span {
    /// Returns the shards, by ascending id.
    pub fn get_shards(&self) -> &[ShardId] {
        &self.shards
    }

    /// Returns whether `shard` is one of the shards.
    pub fn has_shard(&self, shard: ShardId) -> bool {
        self.shards.binary_search(&shard).is_ok()
    }
}

fn count_keys(range: KeyRange) -> f64 {
    (range.last.0 - range.first.0) as f64 + 1.0
}

impl ShardMap {
    /// Returns the span of all tenants.
    pub fn get_full_span(&self) -> Span {
        Span { ranges: smallvec![self.get_layout().get_full_range()], shards: self.live_shards.clone() }
    }

    /// Returns the span of the keys of `shard`: that shard if it is live, else its live descendants.
    pub fn find_shard_span(&self, shard: ShardId) -> Span {
        let mut shards = Vec::from_iter(self.iter_successors(shard));
        shards.sort_unstable();
        Span { ranges: smallvec![self.get_range(shard)], shards: shards.into() }
    }

    /// Returns the span of `tenants`. An empty list stands for all tenants.
    pub fn find_span<'a>(&self, tenants: impl IntoIterator<Item = &'a str>) -> Span {
        let layout = self.get_layout();
        let ranges: SmallVec<[_; 2]> = tenants.into_iter().map(|tenant| layout.compute_tenant_range(tenant)).collect();
        if ranges.iter().all(|range| *range == layout.get_full_range()) {
            return self.get_full_span();
        }
        let owners =
            ranges.iter().flat_map(|it| &self.sorted_ranges[self.find_rank(it.first)..=self.find_rank(it.last)]);
        let mut shards: SmallVec<[_; 16]> = owners.map(|&(_, shard)| shard).collect();
        shards.sort_unstable();
        shards.dedup();
        Span { ranges, shards: shards.as_slice().into() }
    }

    /// Returns the span of the tenants of `request`. A request without a tenant concerns all shards.
    pub fn find_search_span(&self, request: &SearchRequest) -> Span {
        let tenant = Some(request.tenant.as_str()).filter(|tenant| !tenant.is_empty());
        self.find_span(tenant.into_iter().chain(request.shared_tenant.as_deref()))
    }

    /// Returns the expected fraction of a tenant's documents that are in `shards`, which must be distinct shards of
    /// `span`. Of several tenants it returns the largest fraction.
    pub fn compute_share(&self, span: &Span, shards: &[ShardId]) -> f64 {
        if self.is_implied() || shards.len() == span.shards.len() {
            return shards.len() as f64 / span.shards.len() as f64;
        }
        let compute_fraction = |&range: &KeyRange| {
            let parts = shards.iter().filter_map(|&shard| self.get_range(shard).intersect(range));
            parts.map(count_keys).sum::<f64>() / count_keys(range)
        };
        span.ranges.iter().map(compute_fraction).fold(0.0, f64::max).min(1.0)
    }

    /// Checks that each key of `span` is in the range of exactly one of `shards`. It does not rely on the span's own list.
    pub fn check_coverage(&self, span: &Span, shards: impl IntoIterator<Item = ShardId>) -> Result<(), StaleRoute> {
        let mut words: SmallVec<[u64; 16]> = smallvec![0; self.sorted_ranges.len().div_ceil(64)];
        for shard in shards {
            let rank = self.ranks.get(shard as usize).copied().flatten().ok_or(StaleRoute::UnknownShard(shard))?;
            let (word, bit) = (&mut words[rank as usize / 64], 1 << (rank % 64));
            if *word & bit != 0 {
                return Err(StaleRoute::RepeatedShard(shard));
            }
            *word |= bit;
        }
        for range in &span.ranges {
            let mut next_key = range.first;
            for (rank, (owned, _)) in self.sorted_ranges.iter().enumerate().skip(self.find_rank(range.first)) {
                if words[rank / 64] >> (rank % 64) & 1 == 0 || owned.first > next_key {
                    return Err(StaleRoute::UncoveredKey(next_key));
                }
                if owned.last >= range.last {
                    break;
                }
                next_key = RoutingKey(owned.last.0 + 1);
            }
        }
        Ok(())
    }
}
