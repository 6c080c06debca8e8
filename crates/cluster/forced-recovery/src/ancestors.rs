//! Decides what the replicas of a split shard are worth to its descendants.

use raftsearch_context::create_descriptor;
use raftsearch_metadata::Collection;
use raftsearch_model::{Error, GroupRecovery, NodeId, RecoveryCause, Result, ShardId, get_epoch};
use raftsearch_multiraft::{GroupId, GroupMember};
use raftsearch_protocol::recovery::Call;
use raftsearch_shard::SplitRecord;

use crate::plan::{Planner, Step, format_group};

/// A replica that may have the documents of a shard whose own replicas are lost.
#[derive(Clone, Copy)]
struct Holder {
    node: NodeId,
    group: GroupId,
    is_usable: bool,
}

impl Planner<'_> {
    /// Returns the split into `shard` that the parent's replica on `node` has applied.
    fn find_split(&self, collection: &Collection, shard: ShardId, node: NodeId) -> Option<&SplitRecord> {
        let parent = GroupId(collection.shard_map.get_group(collection.shard_map.get_parent(shard)?));
        self.find_progress(node, parent)?.split.as_deref().filter(|split| !split.contradicts(&collection.shard_map))
    }

    /// Returns whether `voter` has never had its replica of `shard`, and will derive it from the parent.
    pub(super) fn can_derive(&self, collection: &Collection, shard: ShardId, voter: &GroupMember) -> bool {
        let (shard_map, node) = (&collection.shard_map, voter.node);
        let Some(parent) = shard_map.get_parent(shard).filter(|_| self.has_disk(node, voter.disk)) else {
            return false;
        };
        let (group, parent_group) = (GroupId(shard_map.get_group(shard)), GroupId(shard_map.get_group(parent)));
        let replicas = &self.inventories[&node].replicas;
        let Some((replica, progress)) = replicas.get(&parent_group).zip(self.find_progress(node, parent_group)) else {
            return false;
        };
        let has_split = match &progress.split {
            Some(split) => {
                !split.is_released && !split.contradicts(shard_map) && split.plan.configuration.voters.contains(voter)
            }
            // A child has the replica ids of its parent, so this one is in the epoch of the split and has yet to apply it.
            None => replica.replica == voter.replica && self.may_have_documents(node, parent_group),
        };
        has_split
            && !replica.is_damaged
            && !replica.is_halted
            && !replicas.contains_key(&group)
            && self.progresses[&node].removed_groups.as_ref().is_none_or(|groups| !groups.contains(&group))
    }

    /// Returns whether a majority of the founders of `shard`, which has no replica yet, will derive it.
    pub(super) fn is_being_derived(&self, collection: &Collection, shard: ShardId) -> bool {
        let Some(parent) = collection.shard_map.get_parent(shard) else { return false };
        let parent_group = GroupId(collection.shard_map.get_group(parent));
        let splits = self.inventories.keys().filter_map(|&node| self.find_split(collection, shard, node));
        // The nodes may have reported their progress before the split, and their metadata after it.
        let split = self.state.splits.get(&parent_group.0);
        let is_splitting = split.is_some_and(|it| !self.is_metadata_outdated || it.decision.is_some());
        let replicas =
            self.inventories.values().filter_map(|it| it.replicas.get(&parent_group)).filter(|_| is_splitting);
        let founding_epoch = collection.shards[shard as usize].get_epoch();
        let configurations = replicas.map(|it| &*it.configuration).filter(|it| get_epoch(it.index) == founding_epoch);
        let mut founders =
            splits.map(|split| &split.plan.configuration).chain(configurations.max_by_key(|it| it.index));
        founders.next().is_some_and(|it| it.has_quorum(|voter| self.can_derive(collection, shard, voter)))
    }

    /// Returns the node with the newest replica of the parent of `shard`, if the parent may never have committed its split.
    fn find_unsplit_parent_node(&self, collection: &Collection, shard: ShardId) -> Option<NodeId> {
        let parent = collection.shard_map.get_parent(shard)?;
        let (group, placement) = (GroupId(collection.shard_map.get_group(parent)), &collection.shards[parent as usize]);
        self.state.splits.get(&group.0)?.decision?;
        match self.plan_group(group, Some((collection, parent, placement)), false).ok()? {
            Some(step) => matches!(step.call, Call::Recover { .. }).then_some(step.description.node),
            None => {
                let replicas = self.inventories.iter().filter_map(|(&node, it)| Some((node, it.replicas.get(&group)?)));
                let intact_replicas = replicas.filter(|(_, replica)| !replica.is_damaged);
                intact_replicas
                    .max_by_key(|(_, it)| (get_epoch(it.last_index), it.last_term, it.last_index))
                    .map(|it| it.0)
            }
        }
    }

    /// Returns false if `node` has no replica of `group`, or one that is retired and empty.
    fn may_have_documents(&self, node: NodeId, group: GroupId) -> bool {
        self.find_progress(node, group).is_some_and(|it| !it.is_dropped || it.document_count > 0)
    }

    /// Returns the holders of the live `shard`, those of its nearest ancestor first. Its own retired replicas precede them.
    fn list_holders(&self, collection: &Collection, shard: ShardId) -> Vec<Holder> {
        let mut holders = Vec::new();
        for (ancestor, entry) in collection.shard_map.iter_ancestry(shard) {
            let group = GroupId(entry.group);
            holders.extend(self.inventories.iter().filter_map(|(&node, inventory)| {
                let (replica, progress) = (inventory.replicas.get(&group)?, self.find_progress(node, group)?);
                let is_usable = !replica.is_damaged && self.progresses[&node].removed_groups.is_some();
                (self.may_have_documents(node, group) && (ancestor != shard || progress.is_retired)).then_some(Holder {
                    node,
                    group,
                    is_usable,
                })
            }));
        }
        holders
    }

    /// Returns the step that gives the live `shard`, which has no replica to keep, the documents of a holder. A founder that has
    /// yet to derive the shard counts as a lagging replica, and so does a parent whose split is not finished. Any other holder can be of any age, so only the operator may choose
    /// it, for lack of a founder. It fails unless every holder may be given up.
    pub(super) fn plan_revival(
        &self,
        collection: &Collection,
        shard: ShardId,
        may_give_up: impl Fn(&NodeId) -> bool,
    ) -> Result<Option<Step>> {
        let group = GroupId(collection.shard_map.get_group(shard));
        let holders = self.list_holders(collection, shard);
        let find_founder_index = |holder: &Holder| {
            let split = self.find_split(collection, shard, holder.node)?;
            let voter = split.plan.configuration.voters.iter().find(|voter| voter.node == holder.node)?;
            self.can_derive(collection, shard, voter).then_some(split.index)
        };
        let has_founder = holders.iter().any(|holder| holder.is_usable && find_founder_index(holder).is_some());
        let parent_node = self.find_unsplit_parent_node(collection, shard).filter(|_| !has_founder);
        let find_split_index = |holder: &Holder| {
            let is_parent =
                parent_node == Some(holder.node) && self.state.find_parent_group(group) == Some(holder.group);
            let progress = self.find_progress(holder.node, holder.group).filter(|_| is_parent);
            find_founder_index(holder).or(progress.map(|progress| progress.commit_index))
        };
        let mut sources = holders.iter().filter(|holder| holder.is_usable);
        let is_chosen = |holder: &Holder| self.request.source_node == Some(holder.node);
        let is_founder = |holder: &Holder| find_split_index(holder).is_some();
        // The shard's own replica is newer than a founder's copy, and that is newer than any other.
        let candidates = sources.clone().filter(|holder| is_chosen(holder) || is_founder(holder));
        let kept_holder = candidates.min_by_key(|it| (it.group != group, !is_founder(it), !is_chosen(it)));
        let describe = |cause, node, last_kept_index, epoch| GroupRecovery {
            collection: Some(self.state.get_key(collection).to_owned()),
            shard: Some(shard),
            cause,
            node,
            last_kept_index,
            epoch,
        };
        if let Some(holder @ &Holder { node, group: source, .. }) = kept_holder {
            // The documents keep their versions, which are of the source's epochs.
            let source_epoch = get_epoch(self.inventories[&node].replicas[&source].last_index);
            let epoch = self.compute_next_epoch(group, node).max(source_epoch + 1);
            let description = describe(RecoveryCause::MajorityLost, node, find_split_index(holder).unwrap_or(0), epoch);
            let descriptor = create_descriptor(self.state, collection, shard);
            let target = collection.shards[shard as usize].target.clone();
            let step = Step::new(group, description, Call::Revive { group, source, epoch, descriptor, target });
            return Ok(Some(Step { keeps_outdated_copy: !sources.any(is_founder), ..step }));
        }
        let mut nodes = Vec::from_iter(holders.iter().map(|holder| holder.node));
        if nodes.iter().all(may_give_up) {
            return Ok(None);
        }
        nodes.sort_unstable();
        nodes.dedup();
        let origin = match holders[0].group == group {
            true => "a reindex has retired it, and its new shards are lost; it still has older documents",
            false => "a shard that it was split from may have older documents",
        };
        let remedy = sources.next().map_or(String::new(), |holder| {
            format!("keep those of node {} with `source_node`, which can revive deleted documents, or ", holder.node)
        });
        Err(Error::invalid_request(format!(
            "{} has no current replica; {origin} on the nodes {nodes:?}; {remedy}give them up by listing these nodes in \
             `damaged_nodes`",
            format_group(&describe(RecoveryCause::AllReplicasLost, 0, 0, 0))
        )))
    }

    /// Returns false if the split `shard` may stay without a majority, because nodes delete it and neither its
    /// unfinished split, nor one of `skipped_shards`, nor a revival in `steps` needs the end of its log.
    pub(super) fn may_need_ancestor_step(
        &self,
        collection: &Collection,
        shard: ShardId,
        skipped_shards: &[ShardId],
        steps: &[Step],
    ) -> bool {
        let group = GroupId(collection.shard_map.get_group(shard));
        let is_needed = || {
            self.state.splits.get(&group.0).is_some_and(|split| split.decision.is_some())
                || collection.shard_map.iter_successors(shard).any(|it| skipped_shards.contains(&it))
                || steps.iter().any(|it| matches!(it.call, Call::Revive { source, .. } if source == group))
        };
        !self.state.removes_parents()
            || (self.inventories.keys().any(|&node| self.may_have_documents(node, group)) && is_needed())
    }

    /// Returns the `step` of the split `shard`, unless it would delete documents that one of `skipped_shards` may need. It orders
    /// it with the revivals in `steps`: a source is recovered before them, which applies its whole log, and replaced after them.
    pub(super) fn order_ancestor_step(
        &self,
        collection: &Collection,
        shard: ShardId,
        mut step: Step,
        skipped_shards: &[ShardId],
        steps: &mut [Step],
    ) -> Option<Step> {
        let (group, node) = (step.group, step.description.node);
        let keeps_documents = matches!(step.call, Call::Recover { .. }) && self.may_have_documents(node, group);
        let has_documents = self.inventories.keys().any(|&node| self.may_have_documents(node, group));
        let is_needed = collection.shard_map.iter_successors(shard).any(|it| skipped_shards.contains(&it));
        if is_needed && has_documents && !keeps_documents {
            return None;
        }
        let is_revival = |it: &&mut Step| matches!(it.call, Call::Revive { source, .. } if source == group);
        let mut revivals = Vec::from_iter(steps.iter_mut().filter(is_revival));
        match keeps_documents && revivals.iter().all(|revival| revival.description.node == node) {
            true => revivals.iter_mut().for_each(|revival| revival.defer_after(step.description.epoch)),
            false if self.state.removes_parents() => return None,
            false => step.is_deferred = !revivals.is_empty(),
        }
        Some(step)
    }
}
