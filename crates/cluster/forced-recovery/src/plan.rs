//! Decides which groups need a forced recovery, and which replica each one keeps.

use std::collections::{BTreeMap, BTreeSet};

use raftsearch_context::create_descriptor;
use raftsearch_metadata::{ClusterState, Collection, Command, ReindexCommand, ShardPlacement};
use raftsearch_model::{
    Error, FormatVersion, GroupRecovery, LogIndex, NodeId, RecoveryCause, RecoveryReport, RecoveryRequest, Result,
    ShardId, get_epoch, split_version,
};
use raftsearch_multiraft::{Configuration, DiskId, GroupId, GroupMember};
use raftsearch_protocol::recovery::{Participant, ReplicaProgress, StoredPlan};

use super::continuation::{continue_stored_plan, find_current_epoch, is_leaving};
use super::generations::{find_successor, has_lost_replacement, is_replaced, list_unknown_generations};
use super::lost_keys::{Handover, list_lost_handovers};
use super::splits::{has_split_ids, restore_splits};
use super::survey::Round;
use super::{Call, Inventory, Progress, RecoveryRecord, ReplicaInventory};

/// The recovery of one group.
pub(crate) struct Step {
    pub group: GroupId,
    pub description: GroupRecovery,
    /// The call to the node of `description`.
    pub call: Call,
    /// The call that first gives up the replica in whose place `call` creates one.
    pub discard: Option<Call>,
    /// Whether it has to wait for another step, and so runs in a later plan.
    pub is_deferred: bool,
    /// Whether it keeps a copy on `source_node` of a live shard that has no current replica.
    pub keeps_outdated_copy: bool,
}

impl Step {
    pub fn new(group: GroupId, description: GroupRecovery, call: Call) -> Self {
        Self { group, description, call, discard: None, is_deferred: false, keeps_outdated_copy: false }
    }

    /// Makes the step wait for that of its source, which begins `source_epoch`.
    pub fn defer_after(&mut self, source_epoch: u64) {
        (self.is_deferred, self.description.epoch) = (true, self.description.epoch.max(source_epoch + 1));
    }

    /// Returns whether the step, which is of a later plan, decides the same as `earlier`.
    pub fn is_repetition_of(&self, earlier: &Self) -> bool {
        let get_decision = |step: &Self| {
            let GroupRecovery { node, epoch, .. } = step.description;
            let call = if let Call::IfUnchanged { call, .. } = &step.call { call } else { &step.call };
            (step.group, node, epoch, std::mem::discriminant(call), step.is_deferred)
        };
        get_decision(self) == get_decision(earlier)
    }

    /// Makes the node refuse the step unless its replica is still the one in `inventory`.
    fn require_unchanged_replica(&mut self, inventory: &Inventory) {
        let replica = inventory.replicas.get(&self.group).map(|it| (it.replica, it.configuration.index));
        for call in self.discard.iter_mut().chain([&mut self.call]) {
            *call = Call::IfUnchanged { group: self.group, replica, call: Box::new(call.clone()) };
        }
    }
}

#[derive(Default)]
pub(crate) struct Plan {
    pub metadata_step: Option<Step>,
    /// The changes of the recovered metadata that `shard_steps` presume.
    pub commands: Vec<Command>,
    pub shard_steps: Vec<Step>,
    /// Its `groups` are those whose steps have run.
    pub report: RecoveryReport,
    /// Whether the metadata group has been recovered, but has not applied `FinishRecovery`.
    pub is_unfinished: bool,
    /// What `recording_nodes` must have before `metadata_step` or, without one, before `shard_steps`.
    pub record: RecoveryRecord,
    /// What they must have with it, from version 4 on.
    pub stored_plan: Option<StoredPlan>,
    /// The running nodes that support version 3.
    pub recording_nodes: Vec<NodeId>,
    /// The groups that seem to need a recovery, but get no step, because their membership differs from the previous round's.
    pub unconfirmed_groups: BTreeSet<GroupId>,
    /// The handovers from before which the plan loses idempotency keys.
    pub lost_handovers: BTreeSet<Handover>,
    /// The shards that need no recovery.
    pub healthy_shards: BTreeSet<GroupId>,
    /// Whether `source_node` has the copy for a shard that has no current replica, even an unconfirmed one.
    pub keeps_outdated_copy: bool,
}

impl Plan {
    pub fn iter_steps(&self) -> impl Iterator<Item = &Step> {
        self.metadata_step.iter().chain(&self.shard_steps)
    }
}

pub(super) struct Planner<'a> {
    pub request: &'a RecoveryRequest,
    /// The node whose current replica a group without a majority keeps, instead of the one with the newest log.
    pub preferred_node: Option<NodeId>,
    pub state: &'a ClusterState,
    /// Whether a recovery of the metadata is due or unfinished.
    pub is_metadata_outdated: bool,
    /// The nodes that answered.
    pub inventories: &'a BTreeMap<NodeId, Inventory>,
    pub progresses: &'a BTreeMap<NodeId, Progress>,
    /// Tells whether the previous round has shown the same membership of a group.
    pub is_confirmed: &'a dyn Fn(GroupId) -> bool,
}

pub(super) fn format_group(group: &GroupRecovery) -> String {
    match (&group.collection, group.shard) {
        (Some(collection), Some(shard)) => format!("shard {shard} of collection \"{collection}\""),
        _ => "the metadata group".to_owned(),
    }
}

/// A `source_node` that has the last copy of a shard is outdated, so the other groups then keep their newest logs.
pub(super) fn plan_recovery(request: &RecoveryRequest, round: &Round, previous_round: &Round) -> Result<Plan> {
    match create_plan(request, None, round, previous_round) {
        Ok(plan) if plan.keeps_outdated_copy => Ok(plan),
        _ if request.source_node.is_some() => create_plan(request, request.source_node, round, previous_round),
        result => result,
    }
}

fn create_plan(
    request: &RecoveryRequest,
    preferred_node: Option<NodeId>,
    round: &Round,
    previous_round: &Round,
) -> Result<Plan> {
    let Round { inventories, progresses, participants } = round;
    let lineages = progresses.values().flat_map(|progress| progress.lineages.values());
    let mut replaced_ids = BTreeSet::from_iter(lineages.flat_map(|it| &it.ancestors).map(|ancestor| ancestor.id));
    replaced_ids.extend(progresses.values().flat_map(|progress| &progress.record.replaced_ids));
    let states = inventories.values().map(|inventory| &inventory.state);
    let Some(state) = states.max_by_key(|state| state.index) else { return Ok(Plan::default()) };
    if let Some(node) = request.source_node.filter(|node| !inventories.contains_key(node)) {
        return Err(Error::invalid_request(format!("`source_node` is {node}, which is not a running node")));
    }
    let is_unfinished = state.is_recovering();
    // The metadata that this request has kept may lack a lost node, and a recovered group can complete its drain.
    let is_known = |node: &NodeId| state.nodes.contains_key(node) || state.removed_nodes.contains_key(node);
    if let Some(node) = request.lost_nodes.iter().find(|node| !is_unfinished && !is_known(node)) {
        return Err(Error::invalid_request(format!(
            "`lost_nodes` contains {node}, which is not a node of the cluster"
        )));
    }
    // A node that may return could complete a majority, or hold a newer log.
    let is_undecided = |node: &NodeId| !inventories.contains_key(node) && !request.lost_nodes.contains(node);
    let undecided_nodes: Vec<NodeId> = state.nodes.keys().copied().filter(is_undecided).collect();
    if !undecided_nodes.is_empty() {
        return Err(Error::invalid_request(format!(
            "the nodes {undecided_nodes:?} do not answer; start them, or list them in `lost_nodes` if their disks never return"
        )));
    }
    let is_confirmed = &|group| round.has_same_membership(previous_round, group);
    let planner =
        Planner { request, preferred_node, state, is_metadata_outdated: false, inventories, progresses, is_confirmed };
    let metadata_step = planner.plan_group(GroupId::METADATA, None, false)?;
    if metadata_step.is_some() && !is_confirmed(GroupId::METADATA) {
        return Ok(Plan { unconfirmed_groups: [GroupId::METADATA].into(), ..Plan::default() });
    }
    let recording_nodes = progresses.keys().copied().collect();
    let mut plan = Plan { metadata_step, is_unfinished, recording_nodes, ..Plan::default() };
    let state = plan.metadata_step.as_ref().map_or(state, |step| &inventories[&step.description.node].state);
    let metadata_epoch = plan.metadata_step.as_ref().map_or(get_epoch(state.index), |step| step.description.epoch);
    let is_metadata_outdated = plan.metadata_step.is_some() || is_unfinished;
    let mut split_state = ClusterState::clone(state);
    plan.commands = restore_splits(&mut split_state, round, is_metadata_outdated)?;
    let state = &split_state;
    let is_lost = |state: &ClusterState, collection: &Collection| {
        get_epoch(collection.first_group) < metadata_epoch && has_lost_replacement(state, collection, progresses)
    };
    for source in state.collections.values().filter(|it| is_lost(state, it)) {
        if let Some(target) = find_successor(state, source, inventories, progresses, &replaced_ids) {
            plan.commands.push(Command::Reindex(ReindexCommand::RestoreGeneration { source: source.id, target }));
        }
    }
    // There are participants from version 4 on, only a generation of version 3 has a name, and only a split of version 5 has
    // an id. So every node was prepared for a raise that `state` may have missed.
    let version = match participants.is_empty() {
        true => FormatVersion::V3,
        false if has_split_ids(progresses) || inventories.values().any(|it| it.state.removes_parents()) => {
            FormatVersion::V5
        }
        false => FormatVersion::V4,
    }
    .max(find_highest_version(progresses));
    if state.version < version && !(participants.is_empty() && plan.commands.is_empty()) {
        let prepared_nodes = state.nodes.iter().map(|(&node, record)| (node, record.disk)).collect();
        plan.commands.insert(0, Command::RaiseVersion { version, prepared_nodes });
    }
    let mut restored_state = ClusterState::clone(state);
    for command in &plan.commands {
        restored_state.apply_command(state.index, command.clone())?;
    }
    // A restored generation may have splits too.
    plan.commands.extend(restore_splits(&mut restored_state, round, is_metadata_outdated)?);
    if is_metadata_outdated {
        plan.report.deleted_collections = list_unknown_generations(&restored_state, inventories, progresses);
    }
    let planner = Planner { state: &restored_state, is_metadata_outdated, ..planner };
    for collection in restored_state.collections.values() {
        planner.plan_collection(collection, is_lost(&restored_state, collection), &mut plan);
    }
    if !is_metadata_outdated && plan.shard_steps.is_empty() && plan.report.skipped.is_empty() {
        // These splits are running, and finish by themselves.
        plan.commands.retain(|command| !matches!(command, Command::Split(_)));
    }
    plan.lost_handovers = list_lost_handovers(&restored_state, &plan, progresses);
    replaced_ids.retain(|&id| restored_state.find_generation(id).is_none());
    plan.record.replaced_ids = replaced_ids;
    for step in plan.metadata_step.as_ref().map_or(plan.shard_steps.as_slice(), std::slice::from_ref) {
        let GroupRecovery { node, epoch, .. } = step.description;
        plan.record.reserve_epoch((node, inventories[&node].disk), step.group, epoch);
    }
    for Step { group, description: GroupRecovery { node, .. }, call, discard, .. } in &mut plan.shard_steps {
        let creates_replica = match call {
            Call::Revive { source, .. } => source != group,
            _ => matches!(call, Call::Recreate { .. }),
        };
        let replica = inventories[node].replicas.get(group).filter(|_| creates_replica);
        *discard = replica.map(|replica| Call::Discard(*group, replica.replica));
        preserve_retirement(&restored_state, call);
    }
    let readmissions =
        participants.iter().filter_map(|(&node, it)| planner.plan_readmission(node, it, &plan.shard_steps));
    plan.commands.extend(readmissions);
    for step in plan.metadata_step.iter_mut().chain(&mut plan.shard_steps) {
        let node = step.description.node;
        if progresses[&node].removed_groups.is_some() {
            step.require_unchanged_replica(&inventories[&node]);
        }
    }
    continue_stored_plan(&mut plan, &restored_state, inventories, participants);
    Ok(plan)
}

/// Changes the recovery `call` of a shard that a reindex or a split has replaced, because its log may have lost the retirement.
fn preserve_retirement(state: &ClusterState, call: &mut Call) {
    let (group, epoch, new_replica) = match call.clone() {
        Call::Recover { group, epoch } => (group, epoch, None),
        Call::Recreate { group, epoch, descriptor, target } => (group, epoch, Some((descriptor, target))),
        _ => return,
    };
    let list_generations = || state.lineages.keys().flat_map(|name| state.iter_retired_generations(name));
    let generations =
        list_generations().chain(state.collections.values().map(AsRef::as_ref).filter(|it| state.is_retained(it)));
    let is_parent =
        |it: &Collection| it.shard_map.find_group_shard(group.0).is_some_and(|shard| !it.shard_map.has_shard(shard));
    if state.collections.values().any(|it| is_parent(it))
        || generations.flat_map(Collection::iter_groups).any(|(retired_group, _)| retired_group == group)
    {
        *call = Call::RecoverRetired { group, epoch, new_replica };
    }
}

impl Planner<'_> {
    /// Adds the steps and the skipped shards of `collection` to `plan`. See [`Self::plan_group`] for `excludes_dropped`.
    fn plan_collection(&self, collection: &Collection, excludes_dropped: bool, plan: &mut Plan) {
        let (mut steps, mut skipped_shards) = (Vec::new(), Vec::new());
        let shard_map = &collection.shard_map;
        // The live shards decide whether their ancestors are needed.
        let split_shards = (0..collection.shards.len() as ShardId).filter(|&shard| !shard_map.has_shard(shard));
        for shard in shard_map.iter_shards().chain(split_shards) {
            let (group, placement) = (GroupId(shard_map.get_group(shard)), &collection.shards[shard as usize]);
            let is_live = shard_map.has_shard(shard);
            if !is_live && !self.may_need_ancestor_step(collection, shard, &skipped_shards, &steps) {
                plan.healthy_shards.insert(group);
                continue;
            }
            let result = self.plan_group(group, Some((collection, shard, placement)), excludes_dropped && is_live);
            plan.keeps_outdated_copy |= matches!(&result, Ok(Some(step)) if step.keeps_outdated_copy);
            match result {
                Ok(None) => _ = plan.healthy_shards.insert(group),
                _ if !(self.is_confirmed)(group) => {
                    skipped_shards.push(shard);
                    plan.unconfirmed_groups.insert(group);
                }
                Ok(Some(step)) if !is_live => {
                    let step = self.order_ancestor_step(collection, shard, step, &skipped_shards, &mut steps);
                    steps.extend(step);
                }
                Ok(Some(step)) => steps.push(step),
                Err(error) => {
                    skipped_shards.push(shard);
                    plan.report.skipped.push(error.message);
                }
            }
        }
        steps.sort_by_key(|step| step.group);
        plan.shard_steps.extend(steps);
    }

    pub(super) fn has_disk(&self, node: NodeId, disk: DiskId) -> bool {
        self.inventories.get(&node).is_some_and(|inventory| inventory.disk == disk)
    }

    fn is_disk_full(&self, node: NodeId) -> bool {
        self.progresses.get(&node).is_some_and(|progress| progress.is_disk_full)
    }

    /// Returns whether an earlier attempt has reserved an epoch of `group` that `node` has yet to begin.
    fn has_reserved_epoch(&self, group: GroupId, node: NodeId) -> bool {
        let epochs = self.progresses[&node].record.reserved_epochs.get(&(node, self.inventories[&node].disk));
        epochs
            .and_then(|it| it.get(&group))
            .is_some_and(|&it| it > find_current_epoch(group, self.state, self.inventories))
    }

    /// Returns whether `node` runs, and has not destroyed `group` in a drop that the kept metadata has missed.
    fn can_create_replica(&self, node: NodeId, group: GroupId) -> bool {
        self.inventories.contains_key(&node)
            && self.progresses.get(&node).is_none_or(|progress| !progress.destroyed_groups.contains(&group))
    }

    /// Returns the epoch that `group` begins on `node`. It is above those that an earlier attempt has reserved for other
    /// disks, which may have begun theirs before they were lost, or may be about to. It is not below the one that is
    /// reserved for `node`, so that the step replaces the stored one.
    pub(super) fn compute_next_epoch(&self, group: GroupId, node: NodeId) -> u64 {
        let reservations = self.progresses.values().flat_map(|progress| &progress.record.reserved_epochs);
        let min_epochs = reservations.filter_map(|(&(owner, disk), epochs)| {
            Some(epochs.get(&group)? + u64::from(owner != node || !self.has_disk(node, disk)))
        });
        min_epochs.fold(find_current_epoch(group, self.state, self.inventories) + 1, u64::max)
    }

    /// Returns the command that makes `node` a draining member again, if it has been removed although a recovery keeps, or
    /// has kept, a shard on it. The drain then moves that shard like any other.
    fn plan_readmission(&self, node: NodeId, participant: &Participant, shard_steps: &[Step]) -> Option<Command> {
        let Inventory { disk, replicas, .. } = &self.inventories[&node];
        let is_kept = |(&group, replica): (&GroupId, &ReplicaInventory)| {
            replica.configuration.is_voter(replica.replica)
                && self
                    .state
                    .find_placement(group)
                    .is_some_and(|it| it.configuration_index <= replica.configuration.index)
        };
        let is_removed = !self.state.nodes.contains_key(&node) && self.state.removed_nodes.get(&node) == Some(disk);
        (is_removed && (shard_steps.iter().any(|step| step.description.node == node) || replicas.iter().any(is_kept)))
            .then(|| Command::ReadmitNode {
                node,
                address: participant.address.clone(),
                zone: participant.zone.clone(),
                disk: *disk,
            })
    }

    pub(super) fn find_progress(&self, node: NodeId, group: GroupId) -> Option<&ReplicaProgress> {
        self.progresses.get(&node)?.replicas.get(&group)
    }

    /// Returns whether the running `replicas` of `group` can elect a leader under `configuration`, as a majority or as the
    /// survivor of a pair. `will_create` tells whether a voter that lacks its replica still creates it.
    fn can_elect_leader(
        &self,
        group: GroupId,
        configuration: &Configuration,
        replicas: &[(NodeId, &ReplicaInventory)],
        will_create: impl Fn(&GroupMember) -> bool,
    ) -> bool {
        let can_vote = |voter: &GroupMember| {
            self.has_disk(voter.node, voter.disk)
                && (will_create(voter) || replicas.iter().any(|(_, replica)| replica.replica == voter.replica))
        };
        let is_confirmed = |voter: &GroupMember| {
            can_vote(voter)
                && self.find_progress(voter.node, group).is_some_and(|progress| progress.is_confirmed_current)
        };
        let find_disk = |node| self.inventories.get(&node).map(|inventory| inventory.disk);
        let lost_voters = configuration.list_lost_voters(find_disk, || configuration.iter_voters().any(is_confirmed));
        configuration.has_quorum(can_vote) || configuration.has_survivor_quorum(lost_voters, can_vote)
    }

    /// Returns the version up to which `replica` on `node` has every acknowledged write of `group`.
    fn find_last_kept_index(&self, group: GroupId, node: NodeId, replica: &ReplicaInventory) -> LogIndex {
        // Another leader may have committed other entries at the indexes of the uncommitted ones.
        let commit_index = self.find_progress(node, group).map_or(0, |progress| progress.commit_index);
        // A reindex copies documents with their earlier versions.
        let import_index = self.progresses.values().filter_map(|progress| progress.import_indexes.get(&group)).max();
        let may_lack_imports = group.0 >= self.state.next_group || import_index.is_some_and(|&it| commit_index < it);
        // A halted replica has diverged, or an interrupted recovery has committed its whole log.
        if replica.is_halted || may_lack_imports { 0 } else { commit_index }
    }

    /// Fails if `group` depends on damaged or removed replicas, or is the metadata group and has none. With
    /// `excludes_dropped`, a retired or dropped replica counts as lost.
    pub(super) fn plan_group(
        &self,
        group: GroupId,
        shard: Option<(&Collection, ShardId, &ShardPlacement)>,
        excludes_dropped: bool,
    ) -> Result<Option<Step>> {
        let mut replicas: Vec<(NodeId, &ReplicaInventory)> = self
            .inventories
            .iter()
            .filter_map(|(&node, inventory)| Some((node, inventory.replicas.get(&group)?)))
            .collect();
        let describe = |cause, node, last_kept_index| GroupRecovery {
            collection: shard.map(|(collection, ..)| self.state.get_key(collection).to_owned()),
            shard: shard.map(|(_, shard, _)| shard),
            cause,
            node,
            last_kept_index,
            epoch: self.compute_next_epoch(group, node),
        };

        let has_replicas = !replicas.is_empty();
        replicas.retain(|&(node, _)| {
            !excludes_dropped || self.find_progress(node, group).is_none_or(|it| !is_replaced(it))
        });
        let configurations = replicas.iter().map(|(_, replica)| &replica.configuration);
        let is_dropping = shard.is_some_and(|(collection, ..)| collection.is_dropping);
        // No request reaches the documents of a split shard. `order_ancestor_step` keeps them while a descendant needs them.
        let is_split = shard.is_some_and(|(collection, shard, _)| !collection.shard_map.has_shard(shard));
        let may_give_up = |node: &NodeId| {
            is_dropping
                || is_split
                || self.request.damaged_nodes.contains(node)
                || self.request.lost_nodes.contains(node)
        };
        // A removed replica can be of any age, so only the operator may choose it for lack of a member.
        let is_removed = |node: NodeId, replica: &ReplicaInventory| {
            shard.is_some_and(|(.., placement)| {
                let awaits_new_epoch =
                    get_epoch(replica.last_index) < placement.get_epoch() && placement.target.voters.contains(&node);
                replica.configuration.index < placement.configuration_index
                    && !placement.current_nodes.contains(&node)
                    && !awaits_new_epoch
            })
        };
        let is_unusable = |&(node, replica): &(NodeId, &ReplicaInventory)| {
            replica.is_damaged || (is_removed(node, replica) && self.request.source_node != Some(node))
        };
        let is_given_up = |replica: &(NodeId, &ReplicaInventory)| is_unusable(replica) && may_give_up(&replica.0);
        let configuration = configurations.max_by_key(|configuration| configuration.index);
        let is_unreported = shard.is_none_or(|(collection, _, placement)| {
            placement.configuration_index == self.state.compute_first_index(collection)
        });
        let Some(configuration) = configuration.filter(|_| !replicas.iter().all(is_given_up)) else {
            let (collection, shard, placement) = shard.ok_or_else(|| {
                Error::invalid_request(
                    "no running node has a replica of the metadata group; restore a backup into a new cluster",
                )
            })?;
            if !has_replicas && self.is_being_derived(collection, shard) {
                return Ok(None);
            }
            let is_current = !is_split && self.state.find_live_generation(collection.id).is_some();
            if is_current && let Some(step) = self.plan_revival(collection, shard, may_give_up)? {
                return Ok(Some(step));
            }
            let initial = Configuration::create_initial(&placement.initial_members, None);
            let is_being_created = !has_replicas
                && is_unreported
                && initial.has_quorum(|voter| {
                    self.has_disk(voter.node, voter.disk) && self.can_create_replica(voter.node, group)
                });
            let nodes = placement.target.voters.iter().chain(self.inventories.keys());
            let nodes = nodes.filter(|&&node| self.can_create_replica(node, group));
            let node = nodes
                .min_by_key(|&&node| (self.is_disk_full(node), is_leaving(self.state, node)))
                .filter(|_| !is_being_created);
            let descriptor = create_descriptor(self.state, collection, shard);
            return Ok(node.map(|&node| {
                let description = describe(RecoveryCause::AllReplicasLost, node, 0);
                let (epoch, target) = (description.epoch, placement.target.clone());
                Step::new(group, description, Call::Recreate { group, epoch, descriptor, target })
            }));
        };

        let is_halted = |(_, replica): &(NodeId, &ReplicaInventory)| {
            replica.is_halted && !configuration.is_removed(replica.replica)
        };
        let first_index = shard.map_or(0, |(collection, ..)| self.state.compute_first_index(collection));
        let is_initial = is_unreported && configuration.index == first_index;
        let will_create = |voter: &GroupMember| {
            (is_initial && self.can_create_replica(voter.node, group))
                || shard.is_some_and(|(collection, shard, _)| self.can_derive(collection, shard, voter))
        };
        let has_usable_replica = !replicas.iter().all(is_unusable);
        // A damaged replica votes, but sends no snapshot to an intact one that lags behind its log.
        let intact_index = replicas.iter().filter(|(_, it)| !it.is_damaged).map(|(_, it)| it.last_index).max();
        let is_ahead = |node: &NodeId| {
            self.find_progress(*node, group).zip(intact_index).is_some_and(|(it, index)| it.commit_index > index)
        };
        let needed_nodes = Vec::from_iter(replicas.iter().map(|&(node, _)| node).filter(is_ahead));
        let has_lost_entries = !needed_nodes.is_empty() && needed_nodes.iter().all(may_give_up);
        let cause = if !has_usable_replica
            || has_lost_entries
            || !self.can_elect_leader(group, configuration, &replicas, will_create)
        {
            RecoveryCause::MajorityLost
        } else if replicas.iter().any(is_halted) {
            RecoveryCause::Diverged
        } else if needed_nodes.is_empty() {
            return Ok(None);
        } else {
            return Err(Error::invalid_request(format!(
                "only the damaged replicas on the nodes {needed_nodes:?} have the last writes of {}; if it does not \
                 resume, restore their files, or give up those writes by listing these nodes in `damaged_nodes`",
                format_group(&describe(RecoveryCause::MajorityLost, 0, 0))
            )));
        };
        let has_current_replica = replicas.iter().any(|&(node, it)| !it.is_damaged && !is_removed(node, it));
        let preferred_node = match has_current_replica && cause == RecoveryCause::MajorityLost {
            // An interrupted attempt may have kept the newest log, because `source_node` then had a last copy.
            true => self.preferred_node.filter(|&preferred| {
                !replicas.iter().any(|&(node, _)| node != preferred && self.has_reserved_epoch(group, node))
            }),
            false => self.request.source_node,
        };
        let source = replicas.iter().filter(|(_, replica)| !replica.is_damaged).max_by_key(|(node, replica)| {
            (
                preferred_node == Some(*node) && !(has_current_replica && is_removed(*node, replica)),
                get_epoch(replica.last_index),
                replica.last_term,
                replica.last_index,
                // An earlier attempt has halted it, and still begins its epoch once the disk permits.
                replica.is_halted && self.has_reserved_epoch(group, *node),
                !self.is_disk_full(*node),
                !is_leaving(self.state, *node),
            )
        });
        let Some(&(node, replica)) = source.filter(|_| has_usable_replica) else {
            let (nodes, name) =
                (Vec::from_iter(replicas.iter().map(|(node, _)| node)), format_group(&describe(cause, 0, 0)));
            let (problem, remedy) = match (shard, source) {
                (None, _) => ("is damaged", "restore a backup into a new cluster"),
                (_, None) => (
                    "is damaged",
                    "restore its files, or give up its documents by listing these nodes in `damaged_nodes`",
                ),
                (_, Some(_)) => (
                    "that is intact had been removed from it",
                    "keep an outdated one with `source_node`, or give up its documents by listing these nodes in `damaged_nodes`",
                ),
            };
            return Err(Error::invalid_request(format!(
                "every remaining replica of {name} {problem}, on the nodes {nodes:?}; {remedy}"
            )));
        };
        let description = describe(cause, node, self.find_last_kept_index(group, node, replica));
        let call = Call::Recover { group, epoch: description.epoch };
        let keeps_outdated_copy = !has_current_replica && !is_split && !is_dropping;
        Ok(Some(Step { keeps_outdated_copy, ..Step::new(group, description, call) }))
    }
}

/// Returns the highest version in the metadata or in a shard's descriptor on any node, which the cluster has reached.
fn find_highest_version(progresses: &BTreeMap<NodeId, Progress>) -> FormatVersion {
    let shards = progresses.values().flat_map(|it| &it.replicas).filter(|&(&group, _)| group != GroupId::METADATA);
    let shard_versions = shards.filter_map(|(_, replica)| Some(split_version(&replica.descriptor).ok()?.0));
    progresses.values().map(|progress| progress.version).chain(shard_versions).max().unwrap_or_default()
}
