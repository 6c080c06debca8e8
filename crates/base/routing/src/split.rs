//! Replaces a shard by two children.

use raftsearch_model::{CollectionId, FeedCursor, KeyRange, Position, RoutingKey, ShardId, SplitId, Token};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{InvalidShardMap, ShardEntry, ShardMap};

/// Returns the first key of the upper child of `range`, which must have at least two keys. `keys` is a sample of the shard's
/// documents. The cut lies between two prefixes if that leaves a quarter of `keys` on each side, else between the middle keys.
pub fn choose_cut(range: KeyRange, mut keys: Vec<RoutingKey>) -> RoutingKey {
    keys.sort_unstable();
    let middle = keys.len() / 2;
    let get_prefix = |index: usize| keys[index].get_halves().0;
    let boundaries = (keys.len().div_ceil(4).max(1)..=keys.len() * 3 / 4)
        .filter(|&index| get_prefix(index - 1) != get_prefix(index));
    let boundary = boundaries.min_by_key(|index| index.abs_diff(middle)).map(|it| RoutingKey::new(get_prefix(it), 0));
    let divide = |first: RoutingKey, last: RoutingKey| RoutingKey(first.0.midpoint(last.0).saturating_add(1));
    let median = middle.checked_sub(1).map(|lower| divide(keys[lower], keys[middle]));
    boundary.or(median).filter(|&cut| range.first < cut && cut <= range.last).unwrap_or(divide(range.first, range.last))
}

impl ShardMap {
    /// Returns the map in which the live shard that has `cut` is replaced by one child below `cut` and one from `cut` on. They
    /// get the next two ids, and the groups `first_group` and `first_group + 1`.
    pub fn split_at(&self, cut: RoutingKey, first_group: u64, split_id: SplitId) -> Result<Self, InvalidShardMap> {
        let &(range, shard) = self.sorted_ranges.get(self.find_rank(cut)).ok_or(InvalidShardMap::Ranges)?;
        let last = cut.0.checked_sub(1).map(RoutingKey).ok_or(InvalidShardMap::Ranges)?;
        let ranges = [KeyRange { last, ..range }, KeyRange { first: cut, ..range }];
        let children = (first_group..).zip(ranges).map(|(group, range)| ShardEntry {
            range,
            group,
            parent: Some(shard),
            split_id,
        });
        Self::new(self.get_layout(), self.entries.iter().copied().chain(children).collect())
    }

    /// Returns the map from before the splits that created the ids from `id_limit` on, if there was one.
    pub fn revert_splits(&self, id_limit: usize) -> Option<Self> {
        Self::new(self.get_layout(), self.entries.get(..id_limit)?.to_vec()).ok()
    }

    /// Returns whether the map has the shards that `cursor` has read.
    pub fn has_cursor_shards(&self, cursor: &FeedCursor) -> bool {
        let id_limit = cursor.positions.len();
        id_limit <= self.entries.len()
            && self.compute_split_digest(cursor.tenant.as_deref(), id_limit) == cursor.split_digest
    }

    /// Returns the [`FeedCursor::split_digest`] of `tenant` and the shards below `id_limit`. It is absent if their ids are.
    pub fn compute_split_digest(&self, tenant: Option<&str>, id_limit: usize) -> SplitId {
        let layout = self.get_layout();
        let range = tenant.map_or(layout.get_full_range(), |tenant| layout.compute_tenant_range(tenant));
        let entries = (0..).zip(&self.entries[..id_limit]);
        let children =
            entries.filter(|(_, entry)| !entry.split_id.is_absent() && entry.range.intersect(range).is_some());
        let hash = children.fold(None, |hash, (shard, entry)| {
            Some(xxh3_64_with_seed(&entry.split_id.pack(shard).to_le_bytes(), hash.unwrap_or(0)))
        });
        hash.map(SplitId::from_random).unwrap_or_default()
    }

    /// Returns the token of `position` in `shard` of the generation `id`.
    pub fn create_token(&self, id: CollectionId, shard: ShardId, position: Position) -> Token {
        Token { split_id: self.get_split_id(shard), ..Token::new(id, shard, position) }
    }

    /// Returns the shard that `shard` was split from.
    pub fn get_parent(&self, shard: ShardId) -> Option<ShardId> {
        self.entries.get(shard as usize)?.parent
    }

    /// Returns the split that has created `shard`.
    pub fn get_split_id(&self, shard: ShardId) -> SplitId {
        self.entries[shard as usize].split_id
    }

    /// Returns `shard`, its parent, and so on up to a founding shard.
    pub fn iter_ancestry(&self, shard: ShardId) -> impl Iterator<Item = (ShardId, ShardEntry)> {
        std::iter::successors(Some(shard), |&it| self.get_parent(it)).map(|it| (it, self.entries[it as usize]))
    }

    /// Returns the shards that `shard` was split into, by ascending range.
    pub fn find_children(&self, shard: ShardId) -> Option<[ShardId; 2]> {
        let first = self.entries.iter().position(|entry| entry.parent == Some(shard))? as ShardId;
        Some([first, first + 1])
    }

    /// Returns the live shards that own the keys of `shard`, by ascending range. An unknown `shard` has none.
    pub fn iter_successors(&self, shard: ShardId) -> impl Iterator<Item = ShardId> {
        let ranks =
            self.entries.get(shard as usize).map(|it| self.find_rank(it.range.first)..=self.find_rank(it.range.last));
        ranks.into_iter().flatten().map(|rank| self.sorted_ranges[rank].1)
    }

    /// Returns whether the shard of `token` is one of the map, live or split, and not another one with the same number.
    pub fn has_token_shard(&self, token: &Token) -> bool {
        self.entries.get(token.shard as usize).is_some_and(|entry| entry.split_id == token.split_id)
    }

    /// Like [`Self::has_token_shard`], but a token without a split id passes too. Only the shard's history decides on that.
    pub fn may_have_token_shard(&self, token: &Token) -> bool {
        self.has_token_shard(token) || (token.split_id.is_absent() && (token.shard as usize) < self.entries.len())
    }
}
