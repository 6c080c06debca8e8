//! Joins a new plan with the one that earlier attempts have stored on the nodes.
//!
//! The steps that are still due are always planned from the present replicas, since a node may have been lost or may have
//! returned. The stored plan adds the steps that have run, which no inventory shows any more.

use std::collections::BTreeMap;

use raftsearch_metadata::ClusterState;
use raftsearch_model::{NodeId, get_epoch};
use raftsearch_multiraft::GroupId;
use raftsearch_protocol::recovery::{Inventory, Participant, StoredPlan};

use crate::plan::Plan;

/// Returns the latest epoch that `group` is known to have begun.
pub(crate) fn find_current_epoch(
    group: GroupId,
    state: &ClusterState,
    inventories: &BTreeMap<NodeId, Inventory>,
) -> u64 {
    let indexes = inventories.values().filter_map(|inventory| Some(inventory.replicas.get(&group)?.last_index));
    get_epoch(indexes.chain(state.find_placement(group).map(|it| it.configuration_index)).max().unwrap_or(0))
}

/// Returns whether `node` is being drained, or has been removed.
pub(crate) fn is_leaving(state: &ClusterState, node: NodeId) -> bool {
    state.nodes.get(&node).is_none_or(|record| record.is_draining)
}

/// Adds to `plan` what the `participants` have stored, and sets what they must store next. `state` is the kept metadata.
pub(crate) fn continue_stored_plan(
    plan: &mut Plan,
    state: &ClusterState,
    inventories: &BTreeMap<NodeId, Inventory>,
    participants: &BTreeMap<NodeId, Participant>,
) {
    let mut stored = StoredPlan::default();
    participants.values().for_each(|participant| stored.merge(&participant.plan));
    for steps in [&mut stored.steps, &mut stored.previous_steps] {
        steps.retain(|&(group, epoch), _| epoch < find_current_epoch(group, state, inventories));
    }
    let unfinished = if stored.is_finished { stored.create_successor() } else { stored.clone() };
    plan.report.groups = unfinished.steps.values().cloned().collect();
    plan.report.previous_groups = unfinished.previous_steps.values().cloned().collect();
    plan.report.previous_deleted_collections = unfinished.previous_deleted_collections.iter().cloned().collect();
    if plan.iter_steps().next().is_some() {
        stored = unfinished;
    }
    for step in plan.iter_steps() {
        let node = step.description.node;
        // A shard's step is stored only with the reservation of its epoch. Otherwise the step that replaces it could have a lower
        // epoch, and would lose the merge.
        if plan.metadata_step.is_none() || step.group == GroupId::METADATA {
            let key = (step.group, find_current_epoch(step.group, state, inventories));
            stored.steps.insert(key, step.description.clone());
        }
        stored.leaving_nodes.extend(is_leaving(state, node).then_some(node));
    }
    // Until the metadata is recovered, a repetition may keep another node's.
    if !stored.is_finished && plan.metadata_step.is_none() {
        stored.deleted_collections.extend(plan.report.deleted_collections.drain(..));
        plan.report.deleted_collections.extend(stored.deleted_collections.iter().cloned());
    }
    plan.stored_plan = (!participants.is_empty() && stored != StoredPlan::default()).then_some(stored);
}
