//! Keeps a node from deleting a removed replica that a forced recovery may still need.

use std::collections::BTreeMap;
use std::time::Duration;

use raftsearch_context::{MemberContext, get_shard_reader};
use raftsearch_model::get_epoch;
use raftsearch_multiraft::GroupId;

use crate::{Call, Inventory, RecoveryService, Reply, call_all_nodes};

const INVENTORY_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns whether `group` may confirm removals and add members. Both delete a removed replica, and that of a parent may be the
/// last copy of a descendant's range.
pub(crate) fn may_replace_members(member: &MemberContext, group: GroupId) -> bool {
    let state = member.catalog.get_committed_state();
    if state.removes_parents() {
        // Until then, its members have the documents too.
        return !state.is_obsolete_parent(group);
    }
    state.find_parent(group).filter(|(collection, _)| !collection.is_dropping).is_none_or(|(collection, parent)| {
        collection.shard_map.iter_successors(parent).all(|shard| {
            collection.shards[shard as usize].current_nodes.iter().any(|&node| member.multiraft.is_node_alive(node))
        })
    })
}

/// Returns whether this node has an intact replica of an existing shard or of its ancestor, and no member reports one that is at
/// least as new. A node that was drained while it was down still has all of its replicas.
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
    let find_member_log_end =
        |group| state.nodes.keys().filter_map(|node| find_log_end(inventories.get(node)?, group)).max();
    let has_documents = |group| {
        let handle = member.multiraft.get_replica(group).filter(|handle| !handle.is_damaged());
        handle.is_some_and(|it| get_shard_reader(&it).is_none_or(|reader| reader.get_view().get_document_count() > 0))
    };
    state.collections.values().filter(|collection| !collection.is_dropping).any(|collection| {
        state.iter_placed_shards(collection).any(|(shard, group, _)| match find_member_log_end(group) {
            None if collection
                .shard_map
                .iter_ancestry(shard)
                .skip(1)
                .any(|(_, it)| has_documents(GroupId(it.group))) =>
            {
                true
            }
            member_log_end => find_log_end(&own_inventory, group) > member_log_end,
        })
    })
}
