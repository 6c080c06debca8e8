//! The metadata's part in the split of a shard. `journal/design/online-splits.md` has the protocol.

use std::sync::Arc;

use raftsearch_model::limits::MAX_SHARDS;
use raftsearch_model::{
    CollectionId, EPOCH_SHIFT, Error, ErrorCode, FormatVersion, LogIndex, Result, RoutingKey, ShardId, SplitId,
    get_epoch,
};
use raftsearch_multiraft::GroupId;
use raftsearch_routing::ShardMap;
use serde::{Deserialize, Serialize};

use crate::{ClusterState, Collection, Outcome, SplitDecision, SplitRoute};

/// A split from its start until its parent is released.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    /// The generation.
    pub collection: CollectionId,
    /// The shard that is split.
    pub parent: ShardId,
    /// The group of the lower child. The upper child has the next one.
    pub first_group: u64,
    /// Whether the shard map has the children.
    pub is_routed: bool,
    /// It is present from [`SplitCommand::Decide`] to [`SplitCommand::Finish`], while the parent may still have to commit it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decision: Option<SplitDecision>,
    /// The log index of the split, which is that of the children's first configuration, if it is known. It needs version 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub index: Option<LogIndex>,
}

impl Split {
    fn has_child(&self, group: GroupId) -> bool {
        (self.first_group..self.first_group + 2).contains(&group.0)
    }
}

/// A step of a split.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SplitCommand {
    /// Reserves the groups of the children, which would otherwise count as dropped.
    Begin {
        /// The generation.
        collection: CollectionId,
        /// The shard to split. A late duplicate finds it split already.
        parent: ShardId,
    },
    /// Routes to the children of a shard that has committed its split. It also restores a `Begin` that a forced recovery of
    /// the metadata has lost.
    Finish {
        /// The generation.
        collection: CollectionId,
        /// The id of the lower child.
        first_shard: ShardId,
        /// The group of the lower child.
        first_group: u64,
        /// The first routing key of the upper child.
        cut: RoutingKey,
        /// The recovery epoch in which the children began.
        epoch: u64,
        /// The id in the children's descriptors, from version 5 on.
        #[serde(default, skip_serializing_if = "SplitId::is_absent")]
        split_id: SplitId,
        /// See [`Split::index`].
        #[serde(default, skip_serializing_if = "Option::is_none")]
        index: Option<LogIndex>,
    },
    /// Ends the split of the parent with this group, which has removed its documents.
    Release(GroupId),
    /// Gives other groups to the undecided split whose lower child has this group. Its children, which no request has reached,
    /// are dropped.
    Restart(GroupId),
    /// Lets the parent commit its split, whose children get the next two ids. It needs version 5.
    Decide {
        /// The group of the lower child.
        first_group: u64,
        /// What the parent commits.
        decision: SplitDecision,
    },
    /// Routes to the children of the decided split of this generation, which its parent may not have committed. It needs
    /// version 5.
    Route(CollectionId),
    /// Ends a split that still awaits its [`SplitCommand::Decide`], and whose parent thus serves. It needs version 5.
    Abort {
        /// The group of the lower child.
        first_group: u64,
        /// The error of the request that has asked for the split.
        cause: Error,
    },
}

impl Collection {
    /// Returns the collection after a [`SplitCommand::Finish`] with these values, unless they do not fit its shard map.
    pub fn split_at(
        &self,
        cut: RoutingKey,
        first_group: u64,
        split_id: SplitId,
        configuration_index: LogIndex,
    ) -> Option<Self> {
        let shard_map = self.shard_map.split_at(cut, first_group, split_id).ok()?;
        let mut placement = self.shards[shard_map.get_parent(self.shards.len() as ShardId)? as usize].clone();
        // Initial members would found empty groups.
        placement.initial_members.clear();
        placement.configuration_index = configuration_index;
        placement.target.version += 1;
        let mut collection = Self { shard_map: Arc::new(shard_map), ..self.clone() };
        collection.shards.extend([placement.clone(), placement]);
        collection.settings.shards += 1;
        Some(collection)
    }
}

impl ClusterState {
    /// Returns the splits of the generation `id` whose parents have not been released.
    pub fn iter_splits(&self, id: CollectionId) -> impl Iterator<Item = &Split> {
        self.splits.values().filter(move |split| split.collection == id)
    }

    pub(crate) fn is_reserved_for_split(&self, group: GroupId) -> bool {
        self.splits.values().any(|split| split.has_child(group))
    }

    /// Returns the group of the shard that has been split into `group`, or is about to be.
    pub fn find_parent_group(&self, group: GroupId) -> Option<GroupId> {
        let begun = self.splits.iter().find(|(_, split)| split.has_child(group)).map(|(&parent, _)| parent);
        let mut maps = self.collections.values().map(|collection| &collection.shard_map);
        let find_parent = |map: &Arc<ShardMap>| Some(map.get_group(map.get_parent(map.find_group_shard(group.0)?)?));
        begun.or_else(|| maps.find_map(find_parent)).map(GroupId)
    }

    /// Fails if the live `shard` of `collection` cannot be split. Otherwise returns what the split has to wait for, if anything.
    pub fn check_split(&self, collection: &Collection, shard: ShardId) -> Result<Option<&'static str>> {
        let Collection { id, name, shard_map, .. } = collection;
        self.version.check_feature(FormatVersion::V4, "a split")?;
        if !shard_map.has_shard(shard) {
            return Err(Error::new(ErrorCode::NotFound, format!("collection \"{name}\" has no `shard` {shard}")));
        }
        let range = shard_map.get_range(shard);
        if range.first == range.last {
            return Err(Error::invalid_request(format!("`shard` {shard} has only one routing key")));
        }
        let begun_count =
            self.iter_splits(*id).filter(|it| !it.is_routed && it.parent != shard && self.needs_decision(it)).count();
        if shard_map.count_shards() as usize + begun_count + 1 > MAX_SHARDS {
            return Err(Error::invalid_request(format!(
                "collection \"{name}\" has the maximum of {MAX_SHARDS} shards"
            )));
        }
        if self.version < FormatVersion::V5 && shard_map.get_id_limit() + 2 > MAX_SHARDS {
            let message = format!(
                "collection \"{name}\" has used the {MAX_SHARDS} shard numbers of cluster version 4; finish the upgrade"
            );
            return Err(Error::invalid_request(message));
        }
        let is_restoring = self.get_restore_status(collection).is_some_and(|status| !status.is_finished)
            || self.restore_jobs.values().flat_map(|job| job.targets.values()).any(|it| it.generation == *id);
        if is_restoring || self.reindexes.contains_key(name) {
            let job = if is_restoring { "restore" } else { "reindex" };
            let message = format!("collection \"{name}\" has a {job} in progress; split `shard` {shard} after its end");
            return Err(Error::new(ErrorCode::AlreadyExists, message));
        }
        // Without a decision, children get their ids when they are routed to, so no other split may precede that step.
        let is_blocking = |split: &Split| {
            (!split.is_routed && (split.parent == shard || !self.needs_decision(split)))
                || shard_map.get_parent(shard) == Some(split.parent)
        };
        Ok(match self.iter_splits(*id).any(is_blocking) {
            true => Some("an earlier split"),
            false => collection.shards[shard as usize].is_moving().then_some("the move of a replica"),
        })
    }

    pub(crate) fn apply_split_command(&mut self, index: LogIndex, command: SplitCommand) -> Outcome {
        let result = match command {
            SplitCommand::Begin { collection, parent } => self.begin_split(collection, parent, index),
            SplitCommand::Finish { collection, first_shard, first_group, cut, epoch, split_id, index } => {
                let (decision, index) =
                    (SplitDecision { cut, split_id, epoch }, index.filter(|_| !split_id.is_absent()));
                self.finish_split(SplitRoute { collection, first_shard, first_group, decision, index })
            }
            SplitCommand::Decide { first_group, decision } => self.decide_split(first_group, decision),
            SplitCommand::Route(collection) => self.route_decided_split(collection),
            SplitCommand::Restart(group) => self.restart_split(group, index),
            SplitCommand::Abort { first_group, cause } => self.abort_split(first_group, cause, index),
            SplitCommand::Release(group) => {
                self.splits.extract_if(group.0..=group.0, |_, it| it.is_routed).next().map(drop)
            }
        };
        result.map_or(Outcome::Outdated, |()| Outcome::Done)
    }

    /// Returns the generation `id` if it is the current one of its collection.
    pub fn find_live_generation(&self, id: CollectionId) -> Option<&Collection> {
        self.find_live_collection(&self.find_generation(id)?.name).filter(|live| live.id == id)
    }

    fn begin_split(&mut self, id: CollectionId, parent: ShardId, index: LogIndex) -> Option<()> {
        let collection = self.find_live_generation(id).filter(|it| self.check_split(it, parent) == Ok(None))?;
        let group = collection.shard_map.get_group(parent);
        let first_group = self.reserve_child_groups(index);
        self.split_errors.remove(&group);
        self.splits.insert(group, Split { collection: id, parent, first_group, ..Split::default() });
        Some(())
    }

    /// Returns whether [`SplitCommand::Abort`] would end `split`.
    pub fn may_abort_split(&self, split: &Split) -> bool {
        self.needs_decision(split) && split.decision.is_none() && !split.is_routed
    }

    fn abort_split(&mut self, first_group: u64, cause: Error, index: LogIndex) -> Option<()> {
        let (&group, _) =
            self.splits.iter().find(|(_, it)| it.first_group == first_group && self.may_abort_split(it))?;
        self.splits.remove(&group);
        self.split_errors.insert(group, cause);
        self.last_drop_index = index;
        Some(())
    }

    fn restart_split(&mut self, old_group: GroupId, index: LogIndex) -> Option<()> {
        self.splits.values().find(|it| it.first_group == old_group.0 && !it.is_routed && it.decision.is_none())?;
        let first_group = self.reserve_child_groups(index);
        self.splits.values_mut().find(|it| it.first_group == old_group.0)?.first_group = first_group;
        self.last_drop_index = index;
        Some(())
    }

    /// Returns the first of two new groups for the entry at `index`.
    fn reserve_child_groups(&mut self, index: LogIndex) -> u64 {
        let first_group = self.next_group.max(get_epoch(index) << EPOCH_SHIFT);
        self.next_group = first_group + 2;
        first_group
    }

    /// Ends the splits of the generations that have been dropped or replaced. A drop needs the children of a decided one.
    pub(crate) fn remove_obsolete_splits(&mut self) {
        let mut splits = std::mem::take(&mut self.splits);
        splits.retain(|_, split| {
            self.find_live_generation(split.collection).is_some()
                || (split.decision.is_some() && self.find_generation(split.collection).is_some_and(|it| it.is_dropping))
        });
        self.splits = splits;
        let mut errors = std::mem::take(&mut self.split_errors);
        errors.retain(|&group, _| self.find_placement(GroupId(group)).is_some());
        self.split_errors = errors;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn abort_ends_only_an_undecided_split_that_began_at_version_5() {
        let mut state = ClusterState::create_initial([(1, String::new(), 1)]);
        (state.version, state.first_version_5_group, state.next_group) = (FormatVersion::V5, Some(12), 18);
        let decision = Some(SplitDecision { cut: RoutingKey(1), split_id: SplitId::from_random(1), epoch: 0 });
        state.splits.insert(1, Split { first_group: 10, ..Split::default() });
        state.splits.insert(2, Split { first_group: 12, decision, ..Split::default() });
        state.splits.insert(3, Split { first_group: 14, is_routed: true, ..Split::default() });
        state.splits.insert(4, Split { first_group: 16, ..Split::default() });
        let cause = Error::new(ErrorCode::DiskFull, "no space");
        for first_group in [10, 12, 14, 16] {
            state.apply_split_command(5, SplitCommand::Abort { first_group, cause: cause.clone() });
        }
        let state = ClusterState::decode(&state.encode()).unwrap();
        assert_eq!(Vec::from_iter((10..18).filter(|&group| state.is_group_dropped(GroupId(group)))), [16, 17]);
        assert_eq!(state.split_errors, [(4, cause)].into());
    }

    #[test]
    fn splits_reach_the_limit_of_shards_from_version_5() {
        for (version, expected_count) in [(FormatVersion::V4, 3), (FormatVersion::V5, 6)] {
            let mut state = ClusterState { version, ..ClusterState::create_initial([(1, String::new(), 1)]) };
            let request = raftsearch_model::CollectionRequest {
                shards: Some(MAX_SHARDS as u32 - 6),
                ..raftsearch_model::CollectionRequest::new(1)
            };
            let mut collection = crate::plan_collection(&state, 1, "tickets", request, 1, |_| true).unwrap();
            let mut split_count = 0;
            while state.check_split(&collection, split_count).is_ok() {
                let cut = collection.shard_map.get_range(split_count).last;
                collection = collection.split_at(cut, state.next_group + 5000, SplitId::from_random(7), 0).unwrap();
                (split_count, state.next_group) = (split_count + 1, state.next_group + 2);
            }
            assert_eq!(split_count, expected_count);
            let token = collection.shard_map.create_token(1, collection.shards.len() as ShardId - 1, 9.into());
            assert_eq!(token.to_string().parse(), Ok(token));
        }
    }

    #[test]
    fn restart_drops_the_children_of_an_unrouted_split_only() {
        let mut state = ClusterState::create_initial([(1, String::new(), 1)]);
        state.next_group = 14;
        state.splits.insert(1, Split { collection: 9, parent: 0, first_group: 10, ..Split::default() });
        state
            .splits
            .insert(2, Split { collection: 9, parent: 1, first_group: 12, is_routed: true, ..Split::default() });
        let outcomes = [10, 10, 12].map(|group| state.apply_split_command(5, SplitCommand::Restart(GroupId(group))));
        assert_eq!(outcomes, [Outcome::Done, Outcome::Outdated, Outcome::Outdated]);
        assert_eq!(state.splits[&1].first_group, 14);
        assert_eq!(Vec::from_iter((10..16).filter(|&group| state.is_group_dropped(GroupId(group)))), [10, 11]);
    }
}
