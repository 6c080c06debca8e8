//! Chooses tenant ranges that hold about equally many documents.

use std::collections::BTreeMap;

use raftsearch_model::{KeyRange, RoutingKey, compute_tenant_digest};

use crate::{KeyLayout, ShardMap};

const KEYS_PER_PREFIX: f64 = (1u128 << 64) as f64;
/// New ranges justify a copy of the collection if the current largest shard exceeds their largest by this factor, and by
/// this many documents. A few writes to a small collection thus do not make a repeated request copy it again.
const MIN_IMPROVEMENT_FACTOR: f64 = 1.25;
const MIN_IMPROVEMENT_DOCUMENTS: f64 = 100.0;

/// Returns the first keys of all but the first of `part_count` equal parts of `range`.
pub(crate) fn divide_evenly(range: KeyRange, part_count: u32) -> impl Iterator<Item = RoutingKey> {
    let step = (range.last.0 - range.first.0).saturating_add(1) / u128::from(part_count.max(1));
    // Where the parts are wide enough, no boundary divides a tenant.
    let mask = if step >> 65 > 0 { u128::MAX << 64 } else { u128::MAX };
    (1..part_count.into()).map(move |index: u128| RoutingKey((range.first.0 + step * index) & mask))
}

/// The document counts of a collection's tenants.
#[derive(Clone, Debug, Default)]
pub struct TenantSizes {
    /// By the tenant's digest. No count is 0.
    counts: BTreeMap<u64, u64>,
}

impl<T: AsRef<str>> Extend<(T, u64)> for TenantSizes {
    fn extend<I: IntoIterator<Item = (T, u64)>>(&mut self, tenants: I) {
        for (tenant, count) in tenants.into_iter().filter(|&(_, count)| count > 0) {
            let total = self.counts.entry(compute_tenant_digest(tenant.as_ref())).or_default();
            *total = total.saturating_add(count);
        }
    }
}

impl<T: AsRef<str>> FromIterator<(T, u64)> for TenantSizes {
    fn from_iter<I: IntoIterator<Item = (T, u64)>>(tenants: I) -> Self {
        let mut sizes = Self::default();
        sizes.extend(tenants);
        sizes
    }
}

impl TenantSizes {
    /// Returns the argument of [`ShardMap::from_boundaries`] for `shard_count` shards.
    ///
    /// Each shard aims at an equal part of the remaining documents. Its end moves to the nearest gap between two tenants if
    /// that changes its size by at most half, so only a tenant that is larger than a shard is divided. With fewer documents
    /// than shards, the ranges have equal widths.
    pub fn compute_boundaries(&self, shard_count: u32) -> Vec<RoutingKey> {
        // Each tenant's digest, and the documents before and through it.
        let mut total_count = 0;
        let tenants = Vec::from_iter(self.counts.iter().map(|(&digest, &count)| {
            total_count += u128::from(count);
            (digest, total_count - u128::from(count), total_count)
        }));
        if total_count < shard_count.into() {
            return divide_evenly(KeyLayout::Tenant.get_full_range(), shard_count).collect();
        }
        let mut assigned_count = 0;
        let cut_shard = |remaining_shards: u128| {
            let size = (total_count - assigned_count) / remaining_shards;
            let ideal_count = assigned_count + size;
            let (_, start, end) = tenants[tenants.partition_point(|&(.., end)| end <= ideal_count)];
            let leaves_enough = |count: &u128| total_count - count >= remaining_shards - 1;
            let gaps = [start, end].into_iter().filter(|count| count.abs_diff(ideal_count) <= size / 2);
            assigned_count =
                gaps.filter(leaves_enough).min_by_key(|it| it.abs_diff(ideal_count)).unwrap_or(ideal_count);
            let index = tenants.partition_point(|&(.., end)| end <= assigned_count);
            match tenants[index] {
                // The tenants that are added later are divided between the two neighbors.
                (digest, start, _) if start == assigned_count => {
                    RoutingKey::new(digest - (digest - tenants[index - 1].0) / 2, 0)
                }
                (digest, start, end) => {
                    RoutingKey::new(digest, (((assigned_count - start) << 64) / (end - start)) as u64)
                }
            }
        };
        (2..=shard_count.into()).rev().map(cut_shard).collect()
    }

    /// Returns the map with the result of [`Self::compute_boundaries`].
    pub fn create_shard_map(&self, shard_count: u32) -> ShardMap {
        ShardMap::from_boundaries(&self.compute_boundaries(shard_count)).expect("each shard gets at least one document")
    }

    /// Returns whether the tenant ranges of `planned` are so much more even than those of `current` that a reindex pays off.
    pub fn is_improvement(&self, current: &ShardMap, planned: &ShardMap) -> bool {
        let [current_count, planned_count] = [current, planned].map(|map| self.estimate_largest_shard(map));
        current_count > (MIN_IMPROVEMENT_FACTOR * planned_count).max(planned_count + MIN_IMPROVEMENT_DOCUMENTS)
    }

    /// Returns the expected document count of the largest shard of `map`, which has tenant ranges.
    pub fn estimate_largest_shard(&self, map: &ShardMap) -> f64 {
        let estimate_count = |&(range, _): &(KeyRange, _)| {
            let tenants = self.counts.range(range.first.get_halves().0..=range.last.get_halves().0);
            let parts =
                tenants.filter_map(|(&digest, &count)| Some((range.intersect(KeyRange::from_prefix(digest))?, count)));
            parts.map(|(part, count)| (part.last.0 - part.first.0) as f64 / KEYS_PER_PREFIX * count as f64).sum()
        };
        map.sorted_ranges.iter().map(estimate_count).fold(0.0, f64::max)
    }
}
