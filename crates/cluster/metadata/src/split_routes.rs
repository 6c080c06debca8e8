//! Puts the children of a split into a shard map. `journal/design/split-handover.md` has the argument.

use std::sync::Arc;

use raftsearch_model::{CollectionId, EPOCH_SHIFT, FormatVersion, LogIndex, RoutingKey, ShardId, SplitId};
use raftsearch_multiraft::GroupId;
use serde::{Deserialize, Serialize};

use crate::{ClusterState, Split, SplitCommand};

/// What the metadata fixes before a parent may commit its split. It is never revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitDecision {
    /// The first routing key of the upper child.
    pub cut: RoutingKey,
    /// The id in the children's descriptors.
    pub split_id: SplitId,
    /// The recovery epoch in which the children begin.
    pub epoch: u64,
}

/// Everything that a shard map needs of a split.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitRoute {
    /// The generation.
    pub collection: CollectionId,
    /// The id of the lower child.
    pub first_shard: ShardId,
    /// The group of the lower child.
    pub first_group: u64,
    /// The children's ranges, id and epoch.
    pub decision: SplitDecision,
    /// See [`Split::index`].
    pub index: Option<LogIndex>,
}

impl SplitRoute {
    /// Returns the command that records this split as committed.
    pub fn create_finish_command(self) -> SplitCommand {
        let Self { collection, first_shard, first_group, decision: SplitDecision { cut, split_id, epoch }, index } =
            self;
        SplitCommand::Finish { collection, first_shard, first_group, cut, epoch, split_id, index }
    }
}

impl ClusterState {
    /// Returns whether `split` began at version 5, so that its parent commits it only after a [`SplitCommand::Decide`].
    pub fn needs_decision(&self, split: &Split) -> bool {
        self.version >= FormatVersion::V5 && Some(split.first_group) >= self.first_version_5_group
    }

    /// Returns the split of the generation `id` that is decided and not routed. Its children have the next two ids.
    pub fn find_decided_route(&self, id: CollectionId) -> Option<SplitRoute> {
        let (split, decision) =
            self.iter_splits(id).filter(|it| !it.is_routed).find_map(|it| Some((it, it.decision?)))?;
        let first_shard = self.find_generation(id)?.shards.len() as ShardId;
        Some(SplitRoute { collection: id, first_shard, first_group: split.first_group, decision, index: None })
    }

    /// Returns the routed splits of the generation `id` whose children have ids from `min_shard` on.
    pub fn list_split_routes(&self, id: CollectionId, min_shard: ShardId) -> Vec<SplitRoute> {
        let Some(collection) = self.find_live_generation(id) else { return Vec::new() };
        let shard_map = &collection.shard_map;
        let create_route = |first_shard: ShardId| {
            let parent =
                shard_map.get_parent(first_shard).filter(|&it| shard_map.get_parent(first_shard + 1) == Some(it))?;
            let decision = SplitDecision {
                cut: shard_map.get_range(first_shard + 1).first,
                split_id: shard_map.get_split_id(first_shard),
                epoch: collection.shards[first_shard as usize..][..2].iter().map(|it| it.get_epoch()).min()?,
            };
            // After the split's end, the index of any configuration that still has the founding nodes serves as well.
            let [lower, upper, founders] =
                [first_shard, first_shard + 1, parent].map(|it| &collection.shards[it as usize]);
            let has_founders = lower.configuration_index == upper.configuration_index
                && [lower, upper].iter().all(|child| child.current_nodes == founders.current_nodes);
            let ended_index = has_founders.then_some(lower.configuration_index);
            let index = self.splits.get(&shard_map.get_group(parent)).map_or(ended_index, |split| split.index);
            Some(SplitRoute {
                collection: id,
                first_shard,
                first_group: shard_map.get_group(first_shard),
                decision,
                index,
            })
        };
        (min_shard..collection.shards.len() as ShardId).filter_map(create_route).collect()
    }

    /// Routes a decided split in a node's own copy of the metadata. Returns whether the copy has changed.
    pub fn add_early_route(&mut self, route: SplitRoute) -> bool {
        if self.find_placement(GroupId(route.first_group)).is_some() {
            return self.record_split_index(route).is_some();
        }
        let Some(name) = self.add_children(route, Some(route.decision)) else { return false };
        // The parent's target may be outdated here, and no replica follows a target of this version.
        let placements = self.collections.get_mut(&name).into_iter().flat_map(|it| &mut Arc::make_mut(it).shards);
        placements.skip(route.first_shard as usize).for_each(|placement| placement.target.version = 0);
        true
    }

    pub(crate) fn decide_split(&mut self, first_group: u64, decision: SplitDecision) -> Option<()> {
        let is_undecided = |it: &Split| !it.is_routed && it.decision.is_none() && self.needs_decision(it);
        let (&group, &split) = self.splits.iter().find(|(_, it)| it.first_group == first_group && is_undecided(it))?;
        let range = self.find_live_generation(split.collection)?.shard_map.get_range(split.parent);
        (range.first < decision.cut && decision.cut <= range.last && !decision.split_id.is_absent()).then_some(())?;
        // The earlier split keeps its ids, whether or not its parent has a majority.
        self.route_decided_split(split.collection);
        self.splits.insert(group, Split { decision: Some(decision), ..split });
        // The parent may be deleted before it reports its epoch, which shows that a step of a forced recovery has run.
        if self.find_placement(GroupId(group))?.get_epoch() < decision.epoch {
            self.find_placement_mut(GroupId(group))?.configuration_index = decision.epoch << EPOCH_SHIFT;
        }
        Some(())
    }

    pub(crate) fn route_decided_split(&mut self, id: CollectionId) -> Option<()> {
        let route = self.find_decided_route(id)?;
        self.add_children(route, Some(route.decision)).map(drop)
    }

    /// Gives the shard maps every child that may have served.
    pub(crate) fn route_decided_splits(&mut self) {
        for id in Vec::from_iter(self.splits.values().filter(|it| it.decision.is_some()).map(|it| it.collection)) {
            self.route_decided_split(id);
        }
    }

    pub(crate) fn finish_split(&mut self, route: SplitRoute) -> Option<()> {
        if self.find_placement(GroupId(route.first_group)).is_some() {
            let group = self.find_unfinished_parent(route)?;
            self.record_split_index(route);
            self.splits.get_mut(&group)?.decision = None;
            self.remove_obsolete_splits();
            return Some(());
        }
        let rival = self.find_decided_route(route.collection).filter(|it| it.first_group != route.first_group);
        // Only a forced recovery has no index. Its replicas show that the kept log's decision was never committed.
        (rival.is_none() || route.index.is_none()).then_some(())?;
        self.add_children(route, None)?;
        let splits = self.splits.values_mut();
        splits
            .filter(|it| rival.is_some_and(|rival| rival.first_group == it.first_group))
            .for_each(|it| it.decision = None);
        Some(())
    }

    /// Returns the parent's group, if `route` is in the shard map and not known to be committed.
    fn find_unfinished_parent(&self, route: SplitRoute) -> Option<u64> {
        let is_match = |split: &Split| {
            (split.is_routed, split.first_group) == (true, route.first_group)
                && split.decision.is_some_and(|it| it.split_id == route.decision.split_id)
        };
        self.splits.iter().find(|(_, split)| is_match(split)).map(|(&group, _)| group)
    }

    /// Adds the index of `route` to the split, which has been routed without one.
    fn record_split_index(&mut self, route: SplitRoute) -> Option<()> {
        let (index, group) = (route.index?, self.find_unfinished_parent(route)?);
        self.splits.get_mut(&group).filter(|split| split.index.is_none())?.index = Some(index);
        for group in [route.first_group, route.first_group + 1] {
            let placement = self.find_placement_mut(GroupId(group))?;
            placement.configuration_index = index.max(placement.configuration_index);
        }
        Some(())
    }

    /// Returns the collection's name. `decision` is absent if the parent is known to have committed the split.
    fn add_children(&mut self, route: SplitRoute, decision: Option<SplitDecision>) -> Option<String> {
        let SplitRoute { collection: id, first_shard, first_group, index, .. } = route;
        let SplitDecision { cut, split_id, epoch } = route.decision;
        let old = self.find_live_generation(id).filter(|it| it.shards.len() == first_shard as usize)?;
        let new = old.split_at(cut, first_group, split_id, index.unwrap_or(epoch << EPOCH_SHIFT));
        let new = new.filter(|_| !self.is_group_dropped(GroupId(first_group)))?;
        let (parent, settings) = (new.shard_map.get_parent(first_shard)?, Arc::new(old.settings.clone()));
        self.founding_settings.entry(id).or_insert(settings);
        if let Some(lineage) = self.lineages.get_mut(&new.name).map(Arc::make_mut)
            && let Some(&import_index) = lineage.import_indexes.get(parent as usize)
        {
            lineage.import_indexes.extend([import_index; 2]);
        }
        let (name, split) =
            (new.name.clone(), Split { collection: id, parent, first_group, is_routed: true, decision, index });
        self.splits.insert(new.shard_map.get_group(parent), split);
        self.collections.insert(name.clone(), Arc::new(new));
        Some(name)
    }
}

#[cfg(test)]
mod tests {
    use raftsearch_model::CollectionRequest;

    use super::*;
    use crate::{Command, Outcome, plan_collection};

    fn apply(state: &mut ClusterState, command: SplitCommand) -> Outcome {
        state.apply_command(9, Command::Split(command)).unwrap()
    }

    /// Returns a state in which the shards 0 and 1 of the generation 1 have begun their splits, and a decision for each.
    fn begin_two_splits() -> (ClusterState, [SplitCommand; 2]) {
        let mut state =
            ClusterState { version: FormatVersion::V5, ..ClusterState::create_initial([(1, String::new(), 1)]) };
        let request = CollectionRequest { shards: Some(2), ..CollectionRequest::new(1) };
        let collection = plan_collection(&state, 1, "tickets", request, 1, |_| true).unwrap();
        state.apply_command(1, Command::CreateCollection { collection, base_index: 0 }).unwrap();
        let commands = [0, 1].map(|parent| {
            let first_group = state.next_group;
            assert_eq!(apply(&mut state, SplitCommand::Begin { collection: 1, parent }), Outcome::Done);
            let (cut, split_id) = (RoutingKey::new(parent.into(), 1 << 63), SplitId::from_random(first_group));
            SplitCommand::Decide { first_group, decision: SplitDecision { cut, split_id, epoch: 0 } }
        });
        (state, commands)
    }

    #[test]
    fn decision_keeps_its_ids_when_another_split_overtakes_it() {
        let (mut state, [first_begun, second_begun]) = begin_two_splits();
        apply(&mut state, second_begun);
        let stuck = state.find_decided_route(1).unwrap();
        assert_eq!(apply(&mut state, SplitCommand::Restart(GroupId(stuck.first_group))), Outcome::Outdated);
        apply(&mut state, first_begun);
        let later = state.find_decided_route(1).unwrap();
        for route in [later, stuck] {
            assert_eq!(
                apply(&mut state, SplitRoute { index: Some(7), ..route }.create_finish_command()),
                Outcome::Done
            );
        }
        let expected = [stuck, later].map(|route| SplitRoute { index: Some(7), ..route });
        assert_eq!(state.list_split_routes(1, 0), expected);
        assert_eq!([stuck.first_shard, later.first_shard], [2, 4]);
        assert!(later.first_group < stuck.first_group && state.splits.values().all(|it| it.decision.is_none()));
        assert_eq!(ClusterState::decode(&state.encode()).unwrap(), state);
    }

    #[test]
    fn decision_records_the_epoch_of_its_parent() {
        let (mut state, [SplitCommand::Decide { first_group, decision }, _]) = begin_two_splits() else {
            unreachable!()
        };
        apply(&mut state, SplitCommand::Decide { first_group, decision: SplitDecision { epoch: 3, ..decision } });
        assert_eq!(state.find_generation(1).unwrap().list_epochs(), [3, 0]);
    }

    #[test]
    fn drop_and_alias_route_a_decided_split() {
        let alias = Command::SetAlias { alias: "current".into(), collection: Some(1), base_index: 9 };
        for command in [Command::BeginDrop(1), alias] {
            let (mut state, [decision, _]) = begin_two_splits();
            apply(&mut state, decision);
            state.apply_command(10, command).unwrap();
            assert_eq!(state.find_generation(1).unwrap().shards.len(), 4);
            assert!(state.iter_splits(1).any(|split| split.is_routed && split.decision.is_some()));
        }
    }
}
