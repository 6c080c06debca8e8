//! Decides which groups need a forced recovery, and which replica each one keeps.

use std::collections::BTreeMap;

use raftsearch_metadata::{ClusterState, Collection, ShardPlacement};
use raftsearch_model::{
    Error, GroupRecovery, LogIndex, NodeId, RecoveryCause, RecoveryRequest, Result, ShardId, get_epoch,
};
use raftsearch_multiraft::{Configuration, DiskId, GroupId, Member};

use super::{Call, Inventory, Progress, ReplicaInventory};
use crate::catalog::create_descriptor;

/// Each step is an affected group, with the call that recovers it on its `node`.
#[derive(Default)]
pub(super) struct Plan {
    pub metadata_step: Option<(GroupRecovery, Call)>,
    pub shard_steps: Vec<(GroupRecovery, Call)>,
    /// See [`raftsearch_model::RecoveryReport::skipped`].
    pub skipped: Vec<String>,
    /// Whether the metadata group has been recovered, but has not applied `FinishRecovery`.
    pub is_unfinished: bool,
}

struct Planner<'a> {
    request: &'a RecoveryRequest,
    state: &'a ClusterState,
    /// The nodes that answered.
    inventories: &'a BTreeMap<NodeId, Inventory>,
    /// It lacks the nodes that run an earlier release.
    progresses: &'a BTreeMap<NodeId, Progress>,
}

pub(super) fn format_group(group: &GroupRecovery) -> String {
    match (&group.collection, group.shard) {
        (Some(collection), Some(shard)) => format!("shard {shard} of collection \"{collection}\""),
        _ => "the metadata group".to_owned(),
    }
}

pub(super) fn plan_recovery(
    request: &RecoveryRequest,
    inventories: &BTreeMap<NodeId, Inventory>,
    progresses: &BTreeMap<NodeId, Progress>,
) -> Result<Plan> {
    let states = inventories.values().map(|inventory| &inventory.state);
    let Some(state) = states.max_by_key(|state| state.index) else { return Ok(Plan::default()) };
    if let Some(node) = request.source_node.filter(|node| !inventories.contains_key(node)) {
        return Err(Error::invalid_request(format!("`source_node` is {node}, which is not a running node")));
    }
    if let Some(node) = request.lost_nodes.iter().find(|node| !state.nodes.contains_key(node)) {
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
    let planner = Planner { request, state, inventories, progresses };
    let mut plan = Plan {
        metadata_step: planner.plan_group(GroupId::METADATA, None)?,
        is_unfinished: get_epoch(state.next_group) < get_epoch(state.index),
        ..Plan::default()
    };
    for collection in state.collections.values() {
        for (shard, (group, placement)) in (0..).zip(collection.iter_groups()) {
            match planner.plan_group(group, Some((collection, shard, placement))) {
                Ok(step) => plan.shard_steps.extend(step),
                Err(error) => plan.skipped.push(error.message),
            }
        }
    }
    Ok(plan)
}

impl Planner<'_> {
    fn has_disk(&self, node: NodeId, disk: DiskId) -> bool {
        self.inventories.get(&node).is_some_and(|inventory| inventory.disk == disk)
    }

    /// Returns whether the running `replicas` of `group` can elect a leader under `configuration`, as a majority or as the
    /// survivor of a pair. While `is_initial`, a voter that lacks its replica still creates it.
    fn can_elect_leader(
        &self,
        group: GroupId,
        configuration: &Configuration,
        replicas: &[(NodeId, &ReplicaInventory)],
        is_initial: bool,
    ) -> bool {
        let can_vote = |voter: &Member| {
            self.has_disk(voter.node, voter.disk)
                && (is_initial || replicas.iter().any(|(_, replica)| replica.replica == voter.replica))
        };
        let is_confirmed = |voter: &Member| {
            let progress = self.progresses.get(&voter.node).and_then(|progress| progress.replicas.get(&group));
            can_vote(voter) && progress.is_some_and(|progress| progress.is_confirmed_current)
        };
        let find_disk = |node| self.inventories.get(&node).map(|inventory| inventory.disk);
        let lost_voters = configuration.list_lost_voters(find_disk, || configuration.iter_voters().any(is_confirmed));
        configuration.has_quorum(can_vote) || configuration.has_survivor_quorum(lost_voters, can_vote)
    }

    /// Returns the version up to which `replica` on `node` has every acknowledged write of `group`.
    fn find_last_kept_index(&self, group: GroupId, node: NodeId, replica: &ReplicaInventory) -> LogIndex {
        // Another leader may have committed other entries at the indexes of the uncommitted ones.
        let progress = self.progresses.get(&node).and_then(|progress| progress.replicas.get(&group));
        let commit_index = progress.map_or(0, |progress| progress.commit_index);
        // A reindex copies documents with their earlier versions.
        let import_index = self.progresses.values().filter_map(|progress| progress.import_indexes.get(&group)).max();
        // A halted replica has diverged, or an interrupted recovery has committed its whole log.
        if replica.is_halted || import_index.is_some_and(|&index| commit_index < index) { 0 } else { commit_index }
    }

    /// Fails if `group` has only damaged replicas, or is the metadata group and has none.
    fn plan_group(
        &self,
        group: GroupId,
        shard: Option<(&Collection, ShardId, &ShardPlacement)>,
    ) -> Result<Option<(GroupRecovery, Call)>> {
        let replicas: Vec<(NodeId, &ReplicaInventory)> = self
            .inventories
            .iter()
            .filter_map(|(&node, inventory)| Some((node, inventory.replicas.get(&group)?)))
            .collect();
        let known_indexes = replicas.iter().map(|(_, replica)| replica.last_index);
        let known_indexes = known_indexes.chain(shard.map(|(_, _, placement)| placement.configuration_index));
        let epoch = get_epoch(known_indexes.max().unwrap_or(0)) + 1;
        let describe = |cause, node, last_kept_index| GroupRecovery {
            collection: shard.map(|(collection, ..)| self.state.get_key(collection).to_owned()),
            shard: shard.map(|(_, shard, _)| shard),
            cause,
            node,
            last_kept_index,
            epoch,
        };

        let configurations = replicas.iter().map(|(_, replica)| &replica.configuration);
        let is_dropping = shard.is_some_and(|(collection, ..)| collection.is_dropping);
        let is_given_up = |(node, replica): &(NodeId, &ReplicaInventory)| {
            replica.is_damaged && (is_dropping || self.request.lost_nodes.contains(node))
        };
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
            let is_being_created = replicas.is_empty()
                && is_unreported
                && placement.initial_members.iter().any(|&(node, disk)| self.has_disk(node, disk));
            let mut nodes = placement.target.voters.iter().chain(self.inventories.keys());
            let node = nodes.find(|node| self.inventories.contains_key(node)).filter(|_| !is_being_created);
            let descriptor = create_descriptor(self.state, collection, shard);
            let call =
                Call::Recreate { group, epoch, descriptor: descriptor.encode(), target: placement.target.clone() };
            return Ok(node.map(|&node| (describe(RecoveryCause::AllReplicasLost, node, 0), call)));
        };

        let is_halted = |(_, replica): &(NodeId, &ReplicaInventory)| {
            replica.is_halted && !configuration.is_removed(replica.replica)
        };
        let first_index = shard.map_or(0, |(collection, ..)| self.state.compute_first_index(collection));
        let is_initial = is_unreported && configuration.index == first_index;
        let has_intact_replica = replicas.iter().any(|(_, replica)| !replica.is_damaged);
        let cause = if !has_intact_replica || !self.can_elect_leader(group, configuration, &replicas, is_initial) {
            RecoveryCause::MajorityLost
        } else if replicas.iter().any(is_halted) {
            RecoveryCause::Diverged
        } else {
            return Ok(None);
        };
        let source = replicas.iter().filter(|(_, replica)| !replica.is_damaged).max_by_key(|(node, replica)| {
            (
                self.request.source_node == Some(*node),
                get_epoch(replica.last_index),
                replica.last_term,
                replica.last_index,
            )
        });
        let Some(&(node, replica)) = source else {
            let (nodes, name) =
                (Vec::from_iter(replicas.iter().map(|(node, _)| node)), format_group(&describe(cause, 0, 0)));
            let remedy = match shard {
                Some(_) => "restore its files, or give up its documents by listing these nodes in `lost_nodes`",
                None => "restore a backup into a new cluster",
            };
            return Err(Error::invalid_request(format!(
                "every remaining replica of {name} is damaged, on the nodes {nodes:?}; {remedy}"
            )));
        };
        Ok(Some((
            describe(cause, node, self.find_last_kept_index(group, node, replica)),
            Call::Recover { group, epoch },
        )))
    }
}
