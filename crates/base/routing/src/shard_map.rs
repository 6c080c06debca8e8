//! The shards of one generation of a collection.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use raftsearch_model::{DocumentKey, KeyRange, RoutingKey, ShardId, SplitId};
use serde::{Deserialize, Deserializer, Serialize};

use crate::KeyLayout;
use crate::boundaries::divide_evenly;

/// One shard of a [`ShardMap`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardEntry {
    /// The routing keys of its documents.
    pub range: KeyRange,
    /// The id of its Raft group.
    pub group: u64,
    /// The shard that owned the range before it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parent: Option<ShardId>,
    /// The split that has created it.
    #[serde(default, skip_serializing_if = "SplitId::is_absent")]
    pub split_id: SplitId,
}

/// Why a list of shards is no [`ShardMap`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidShardMap {
    /// Some key is in no live shard, or in two.
    #[error("the ranges of the shards do not partition the routing keys")]
    Ranges,
    /// A shard's parent is not an earlier shard that has all of its keys.
    #[error("shard {0} does not lie in its parent")]
    Parent(ShardId),
    /// A group id repeats. Before the first split that has an id, it may not be below that of the previous shard either.
    #[error("the group ids of the shards repeat or do not ascend")]
    Groups,
}

/// The range, the group and the parent of every shard that a generation has had.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ShardMap {
    layout: KeyLayout,
    /// By shard.
    pub(crate) entries: Vec<ShardEntry>,
    /// The live shards, by ascending id.
    #[serde(skip)]
    pub(crate) live_shards: Arc<[ShardId]>,
    /// The live shards, by ascending range.
    #[serde(skip)]
    pub(crate) sorted_ranges: Vec<(KeyRange, ShardId)>,
    /// By shard, its index in `sorted_ranges` if it is live.
    #[serde(skip)]
    pub(crate) ranks: Vec<Option<u32>>,
    /// All shards, by ascending group. Concurrent splits get their groups in another order than their ids.
    #[serde(skip)]
    shards_by_group: Vec<ShardId>,
}

impl<'de> Deserialize<'de> for ShardMap {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct StoredFields {
            layout: KeyLayout,
            entries: Vec<ShardEntry>,
        }
        let StoredFields { layout, entries } = StoredFields::deserialize(deserializer)?;
        Self::new(layout, entries).map_err(serde::de::Error::custom)
    }
}

impl Default for ShardMap {
    fn default() -> Self {
        Self::create_hashed(1)
    }
}

impl ShardMap {
    /// Creates the map whose shard ids are the indexes of `entries`.
    pub fn new(layout: KeyLayout, entries: Vec<ShardEntry>) -> Result<Self, InvalidShardMap> {
        let mut shards_by_group = Vec::from_iter(0..entries.len() as ShardId);
        shards_by_group.sort_unstable_by_key(|&shard| entries[shard as usize].group);
        let ordered_groups = entries.iter().take_while(|entry| entry.split_id.is_absent()).map(|entry| entry.group);
        let sorted_groups = shards_by_group.iter().map(|&shard| entries[shard as usize].group);
        if !ordered_groups.is_sorted() || !sorted_groups.is_sorted_by(|left, right| left < right) {
            return Err(InvalidShardMap::Groups);
        }
        let mut is_live = vec![true; entries.len()];
        for (shard, entry) in (0..).zip(&entries) {
            let Some(parent) = entry.parent else { continue };
            if parent >= shard || entries[parent as usize].range.intersect(entry.range) != Some(entry.range) {
                return Err(InvalidShardMap::Parent(shard));
            }
            is_live[parent as usize] = false;
        }
        let live_shards: Arc<[_]> = (0..entries.len() as ShardId).filter(|&shard| is_live[shard as usize]).collect();
        let mut sorted_ranges = Vec::from_iter(live_shards.iter().map(|&shard| (entries[shard as usize].range, shard)));
        sorted_ranges.sort_unstable();
        let (mut ranks, mut next_key) = (vec![None; entries.len()], Some(0));
        for (rank, &(KeyRange { first, last }, shard)) in (0..).zip(&sorted_ranges) {
            if next_key != Some(first.0) || last < first {
                return Err(InvalidShardMap::Ranges);
            }
            (ranks[shard as usize], next_key) = (Some(rank), last.0.checked_add(1));
        }
        if layout == KeyLayout::Hash(0) || next_key != layout.get_full_range().last.0.checked_add(1) {
            return Err(InvalidShardMap::Ranges);
        }
        Ok(Self { layout, entries, live_shards, sorted_ranges, ranks, shards_by_group })
    }

    /// Creates a map without parents, whose groups are numbered from 0.
    pub fn from_ranges(layout: KeyLayout, ranges: impl IntoIterator<Item = KeyRange>) -> Result<Self, InvalidShardMap> {
        let create_entry = |(group, range)| ShardEntry { range, group, parent: None, split_id: SplitId::default() };
        Self::new(layout, (0..).zip(ranges).map(create_entry).collect())
    }

    /// Creates the map that hashes documents over `shard_count` shards, which must be positive.
    pub fn create_hashed(shard_count: u32) -> Self {
        Self::from_ranges(KeyLayout::Hash(shard_count), (0..shard_count.into()).map(KeyRange::from_prefix))
            .expect("`shard_count` is positive")
    }

    /// Creates a map of tenant ranges. `boundaries` has the first key of each shard but shard 0, in ascending order.
    pub fn from_boundaries(boundaries: &[RoutingKey]) -> Result<Self, InvalidShardMap> {
        let firsts = std::iter::once(RoutingKey(0)).chain(boundaries.iter().copied());
        let lasts = boundaries.iter().map(|next| next.0.wrapping_sub(1)).chain([u128::MAX]).map(RoutingKey);
        Self::from_ranges(KeyLayout::Tenant, firsts.zip(lasts).map(|(first, last)| KeyRange { first, last }))
    }

    /// Rebuilds the map of a generation of `shard_count` shards from the group and the range of those that still have a
    /// replica. Shards below format version 4 record no range. Adjacent lost shards get equal parts of their gap.
    pub fn from_survivors(
        layout: KeyLayout,
        shard_count: u32,
        survivors: &BTreeMap<ShardId, (u64, Option<KeyRange>)>,
    ) -> Result<Self, InvalidShardMap> {
        let first_group = survivors.iter().next().and_then(|(&shard, (group, _))| group.checked_sub(shard.into()));
        let map = match layout {
            KeyLayout::Hash(modulus) => Self::create_hashed(modulus),
            KeyLayout::Tenant => {
                let mut last_keys = BTreeMap::from([(shard_count, u128::MAX)]);
                for (shard, range) in survivors.iter().filter_map(|(&shard, &(_, range))| Some((shard, range?))) {
                    last_keys.extend(range.first.0.checked_sub(1).map(|key| (shard, key)));
                    last_keys.insert(shard + 1, range.last.0);
                }
                let mut firsts = vec![RoutingKey(0)];
                for (next_shard, last) in last_keys {
                    let gap = KeyRange { first: firsts[firsts.len() - 1], last: RoutingKey(last) };
                    firsts.extend(divide_evenly(gap, next_shard + 1 - firsts.len() as u32));
                    firsts.extend(last.checked_add(1).map(RoutingKey));
                }
                Self::from_boundaries(&firsts[1..])?
            }
        };
        Ok(map.with_first_group(first_group.ok_or(InvalidShardMap::Groups)?))
    }

    /// Gives the shards of a new generation consecutive groups.
    pub fn with_first_group(mut self, first_group: u64) -> Self {
        self.entries.iter_mut().zip(first_group..).for_each(|(entry, group)| entry.group = group);
        self.shards_by_group.sort_unstable();
        self
    }

    /// Returns whether the shard count and the first group imply the map, so that it need not be stored. Every map below
    /// format version 4 is of this kind.
    pub fn is_implied(&self) -> bool {
        self.layout == KeyLayout::Hash(self.entries.len() as u32)
    }

    /// Returns how routing keys are computed.
    pub fn get_layout(&self) -> KeyLayout {
        self.layout
    }

    /// Returns the number of live shards.
    pub fn count_shards(&self) -> u32 {
        self.live_shards.len() as u32
    }

    /// Returns the highest shard id plus 1.
    pub fn get_id_limit(&self) -> usize {
        self.entries.len()
    }

    /// Returns whether `shard` is live.
    pub fn has_shard(&self, shard: ShardId) -> bool {
        self.ranks.get(shard as usize).is_some_and(Option::is_some)
    }

    /// Returns the live shards, by ascending id.
    pub fn iter_shards(&self) -> std::iter::Copied<std::slice::Iter<'_, ShardId>> {
        self.live_shards.iter().copied()
    }

    /// Returns the live shards, by ascending range.
    pub fn iter_shards_by_key(&self) -> impl Iterator<Item = ShardId> {
        self.sorted_ranges.iter().map(|&(_, shard)| shard)
    }

    /// Returns the live shard with the lowest keys. It answers for the records that every shard has.
    pub fn get_first_shard(&self) -> ShardId {
        self.sorted_ranges[0].1
    }

    /// Returns the routing keys of `shard`.
    pub fn get_range(&self, shard: ShardId) -> KeyRange {
        self.entries[shard as usize].range
    }

    /// Returns the Raft group of `shard`.
    pub fn get_group(&self, shard: ShardId) -> u64 {
        self.entries[shard as usize].group
    }

    /// Returns the group of every shard id, by ascending id.
    pub fn iter_groups(&self) -> impl Iterator<Item = u64> {
        self.entries.iter().map(|entry| entry.group)
    }

    /// Returns the smallest range that has all groups.
    pub fn get_group_bounds(&self) -> Range<u64> {
        self.get_group(self.shards_by_group[0])..self.get_group(self.shards_by_group[self.entries.len() - 1]) + 1
    }

    /// Returns the shard whose Raft group is `group`.
    pub fn find_group_shard(&self, group: u64) -> Option<ShardId> {
        self.get_group_bounds().contains(&group).then_some(())?;
        let rank = self.shards_by_group.binary_search_by_key(&group, |&shard| self.get_group(shard)).ok()?;
        Some(self.shards_by_group[rank])
    }

    /// Returns the live shard that stores the document with `key`.
    pub fn find_shard(&self, key: &DocumentKey) -> ShardId {
        self.select_tenant(&key.tenant).find_shard(key.compute_hash())
    }

    /// Returns whether `shard`, or a shard that it has been split into, stores the document with `key`.
    pub fn is_key_in_shard(&self, key: &DocumentKey, shard: ShardId) -> bool {
        self.iter_ancestry(self.find_shard(key)).any(|(ancestor, _)| ancestor == shard)
    }

    /// Prepares to find the shards of many documents of `tenant`.
    pub fn select_tenant(&self, tenant: &str) -> TenantRouter<'_> {
        TenantRouter { map: self, tenant_digest: self.layout.compute_digest(tenant) }
    }

    /// Returns the live shard of a record that names its document only by hashes, or `None` if that depends on a missing
    /// `tenant_digest`. Every shard must then have the record.
    #[inline]
    pub fn find_record_shard(&self, tenant_digest: Option<u64>, key_hash: u64) -> Option<ShardId> {
        Some(self.sorted_ranges[self.find_rank(self.layout.compute_key(tenant_digest, key_hash)?)].1)
    }

    /// Returns the live shards that can have documents of `other_shard` of `other`, by ascending id.
    pub fn iter_overlapping_shards(&self, other: &Self, other_shard: ShardId) -> impl Iterator<Item = ShardId> {
        let (layout, range) = (other.layout, other.get_range(other_shard));
        self.iter_shards().filter(move |&shard| layout.may_share_documents(range, self.layout, self.get_range(shard)))
    }

    /// Returns the index in `sorted_ranges` of the range that has `key`.
    #[inline]
    pub(crate) fn find_rank(&self, key: RoutingKey) -> usize {
        // Where each prefix has one shard, this guess saves the binary search.
        let guess = key.get_halves().0 as usize;
        match self.sorted_ranges.get(guess) {
            Some((range, _)) if (range.first..=range.last).contains(&key) => guess,
            _ => self.sorted_ranges.partition_point(|(range, _)| range.last < key),
        }
    }
}

/// See [`ShardMap::select_tenant`].
#[derive(Clone, Copy)]
pub struct TenantRouter<'a> {
    map: &'a ShardMap,
    tenant_digest: Option<u64>,
}

impl TenantRouter<'_> {
    /// Returns the live shard of the tenant's document whose [`DocumentKey::compute_hash`] is `key_hash`.
    #[inline]
    pub fn find_shard(self, key_hash: u64) -> ShardId {
        self.map.find_record_shard(self.tenant_digest, key_hash).expect("the digest is known if the layout needs it")
    }
}
