//! Keeps a node from deleting a removed replica that a forced recovery may still need.

use std::collections::BTreeMap;
use std::time::Duration;

use raftsearch_context::MemberContext;
use raftsearch_model::get_epoch;
use raftsearch_multiraft::GroupId;

use crate::{Call, Inventory, RecoveryService, Reply, call_all_nodes};

const INVENTORY_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns whether `group` is a split shard with a descendant whose nodes are all unreachable. A removed replica of `group` may
/// then have the last copy of that range, because the members of `group` delete their documents after the split.
pub(crate) fn has_unreachable_descendant(member: &MemberContext, group: GroupId) -> bool {
    let state = member.catalog.get_committed_state();
    state.collections.values().filter(|collection| !collection.is_dropping).any(|collection| {
        let shard_map = &collection.shard_map;
        let ancestor = shard_map.find_group_shard(group.0).filter(|&shard| !shard_map.has_shard(shard));
        ancestor.into_iter().flat_map(|shard| shard_map.iter_successors(shard)).any(|shard| {
            !collection.shards[shard as usize].current_nodes.iter().any(|&node| member.multiraft.is_node_alive(node))
        })
    })
}

/// Returns whether this node has an intact replica of an existing shard, and no member reports one that is at least as
/// new. A node that was drained while it was down still has all of its replicas.
pub async fn may_have_last_copy(service: &RecoveryService) -> bool {
    let member = &service.member;
    if member.multiraft.list_groups().iter().all(|&group| group == GroupId::METADATA) {
        return false;
    }
    let mut inventories = BTreeMap::new();
    for (node, reply) in call_all_nodes(service, Call::GetInventory, member.runtime.now() + INVENTORY_TIMEOUT).await {
        if let Reply::Inventory(inventory) = reply {
            inventories.insert(node, inventory);
        }
    }
    let Some(own_inventory) = inventories.remove(&member.config.id) else { return true };
    let states = inventories.values().map(|inventory| &inventory.state);
    let state = states.fold(&own_inventory.state, |left, right| std::cmp::max_by_key(left, right, |it| it.index));
    // The next call reaches the members that this node's own metadata lacks.
    for (&node, record) in state.nodes.iter().filter(|&(&node, _)| node != member.config.id) {
        member.multiraft.get_identity().add_peer(node, &record.address);
    }
    if state.index > own_inventory.state.index {
        member.multiraft.get_identity().mark_members_complete();
    }
    let find_log_end = |inventory: &Inventory, group| {
        inventory
            .replicas
            .get(&group)
            .filter(|it| !it.is_damaged)
            .map(|it| (get_epoch(it.last_index), it.last_term, it.last_index))
    };
    let collections = state.collections.values().filter(|collection| !collection.is_dropping);
    collections.flat_map(|collection| collection.iter_groups()).any(|(group, _)| {
        let member_log_ends = state.nodes.keys().filter_map(|node| find_log_end(inventories.get(node)?, group));
        find_log_end(&own_inventory, group) > member_log_ends.max()
    })
}
