//! What remains of the shards that have been split. `journal/design/split-parent-removal.md` has the protocol.

use raftsearch_model::{FormatVersion, ShardId};
use raftsearch_multiraft::GroupId;

use crate::{ClusterState, Collection, ShardPlacement};

impl ClusterState {
    /// Returns whether nodes delete their replicas of parents. Release 0.4.0 needs their groups for purges and drops.
    pub fn removes_parents(&self) -> bool {
        self.version >= FormatVersion::V5
    }

    /// Returns the generation and the shard of `group`, if the shard map has its children.
    pub fn find_parent(&self, group: GroupId) -> Option<(&Collection, ShardId)> {
        self.collections.values().find_map(|collection| {
            let shard = collection.shard_map.find_group_shard(group.0)?;
            (!collection.shard_map.has_shard(shard)).then_some((&**collection, shard))
        })
    }

    /// Returns whether `group` is a parent that nodes delete. Its placement is then only a record.
    pub fn is_unplaced_parent(&self, group: GroupId) -> bool {
        self.removes_parents() && self.find_parent(group).is_some()
    }

    /// Returns whether `group` is an unplaced parent through whose log no child has to be founded any more.
    pub fn is_obsolete_parent(&self, group: GroupId) -> bool {
        // A drop ends a split whose children may still be missing.
        self.removes_parents()
            && !self.splits.contains_key(&group.0)
            && self.find_parent(group).is_some_and(|(collection, _)| !collection.is_dropping)
    }

    /// Returns the number of groups for which [`Self::is_obsolete_parent`] holds.
    pub fn count_obsolete_parents(&self) -> usize {
        let groups = self
            .collections
            .values()
            .flat_map(|it| it.iter_groups().filter(|_| it.shards.len() > it.shard_map.count_shards() as usize));
        groups.filter(|&(group, _)| self.is_obsolete_parent(group)).count()
    }

    /// Returns the shards of `collection` whose groups the cluster maintains, by ascending id.
    pub fn iter_placed_shards<'a>(
        &self,
        collection: &'a Collection,
    ) -> impl Iterator<Item = (ShardId, GroupId, &'a ShardPlacement)> + use<'a> {
        let has_parents = !self.removes_parents();
        let shards = (0..).zip(collection.iter_groups()).map(|(shard, (group, placement))| (shard, group, placement));
        shards.filter(move |&(shard, ..)| has_parents || collection.shard_map.has_shard(shard))
    }

    /// Returns the placements of [`Self::iter_placed_shards`] of all generations.
    pub fn iter_placements(&self) -> impl Iterator<Item = &ShardPlacement> {
        self.collections.values().flat_map(|it| self.iter_placed_shards(it)).map(|(.., placement)| placement)
    }
}
