//! Decides which groups need a forced recovery, and which replica each one keeps.

use std::collections::BTreeMap;

use raftsearch_metadata::{ClusterState, Collection, ShardPlacement};
use raftsearch_model::{Error, GroupRecovery, NodeId, RecoveryCause, RecoveryRequest, Result, ShardId, get_epoch};
use raftsearch_multiraft::{DiskId, GroupId};

use super::{Call, Inventory, ReplicaInventory};
use crate::catalog::create_descriptor;

struct Planner<'a> {
    request: &'a RecoveryRequest,
    state: &'a ClusterState,
    /// The nodes that answered.
    inventories: &'a BTreeMap<NodeId, Inventory>,
}

pub(super) fn format_group(group: &GroupRecovery) -> String {
    match (&group.collection, group.shard) {
        (Some(collection), Some(shard)) => format!("shard {shard} of collection \"{collection}\""),
        _ => "the metadata group".to_owned(),
    }
}

/// Returns each affected group, with the call that recovers it on its `node`.
pub(super) fn plan_recovery(
    request: &RecoveryRequest,
    inventories: &BTreeMap<NodeId, Inventory>,
) -> Result<Vec<(GroupRecovery, Call)>> {
    let states = inventories.values().map(|inventory| &inventory.state);
    let Some(state) = states.max_by_key(|state| state.index) else { return Ok(Vec::new()) };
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
    let planner = Planner { request, state, inventories };
    let mut steps = Vec::from_iter(planner.plan_group(GroupId::METADATA, None)?);
    for collection in state.collections.values() {
        for (shard, (group, placement)) in (0..).zip(collection.iter_groups()) {
            steps.extend(planner.plan_group(group, Some((collection, shard, placement)))?);
        }
    }
    Ok(steps)
}

impl Planner<'_> {
    fn has_disk(&self, node: NodeId, disk: DiskId) -> bool {
        self.inventories.get(&node).is_some_and(|inventory| inventory.disk == disk)
    }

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
        let Some(configuration) = configurations.max_by_key(|configuration| configuration.index) else {
            let (collection, shard, placement) = shard.ok_or_else(|| {
                Error::invalid_request(
                    "no running node has a replica of the metadata group; restore a backup into a new cluster",
                )
            })?;
            let is_being_created = placement.configuration_index == 0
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
        let cause = if !configuration.has_quorum(|voter| self.has_disk(voter.node, voter.disk)) {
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
            let (node, name) = (replicas[0].0, format_group(&describe(cause, 0, 0)));
            return Err(Error::invalid_request(format!(
                "every remaining replica of {name} is damaged; to give up its data, empty the data directory of node {node}"
            )));
        };
        Ok(Some((describe(cause, node, replica.last_index), Call::Recover { group, epoch })))
    }
}
