//! Halts the local replicas that a forced recovery has replaced.
//!
//! Raft messages do that only if the new epoch contacts the replica. If all of a shard's voters were declared lost, they
//! need nobody else to elect a leader, and would acknowledge writes until then.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_metadata::ClusterState;
use raftsearch_model::{LogIndex, NodeId, get_epoch};
use raftsearch_multiraft::GroupId;

use super::inventory::load_replayed_state;
use super::{Call, Reply, call_node};
use crate::RecoveryService;

/// How long a node may take to replay its metadata. A peer then counts as unreachable.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Waits for the replay of the local metadata, and consults the running peers that take no part in the elections of some
/// local shard. It must end before the node serves, whose catalog would otherwise begin at the last checkpoint.
pub async fn check_epochs_at_start(service: &RecoveryService) {
    let multiraft = &service.member.multiraft;
    let (peers, mut nodes) = (multiraft.get_identity().list_verified_peers(), BTreeSet::new());
    let groups = multiraft.list_groups().into_iter().filter(|&group| group != GroupId::METADATA);
    for handle in groups.filter_map(|group| multiraft.get_replica(group)) {
        let configuration = handle.get_configuration();
        let is_no_voter = |&node: &NodeId| configuration.iter_voters().all(|voter| voter.node != node);
        nodes.extend(peers.iter().map(|&(node, _)| node).filter(is_no_voter));
    }
    if nodes.is_empty() {
        service
            .member
            .runtime
            .timeout_at(service.member.runtime.now() + REPLAY_TIMEOUT, load_replayed_state(service))
            .await
            .ok();
    } else {
        check_epochs(service, nodes.into_iter().chain([service.member.config.id])).await;
    }
}

/// Follows the catalog and, while that has no leader to follow, the metadata of a random peer.
pub async fn follow_epochs(service: &RecoveryService) -> Infallible {
    loop {
        let index = service.member.catalog.get_state().index;
        check_epochs(service, None).await;
        service.member.wait_for_metadata_change(index, service.member.runtime.now() + CHECK_INTERVAL).await;
        let leader = service.member.multiraft.get_replica(GroupId::METADATA).and_then(|handle| handle.get_leader());
        let peers = service.member.multiraft.get_transport().list_connected_peers();
        if leader.is_none() && !peers.is_empty() && service.member.catalog.get_state().index == index {
            check_epochs(service, [peers[service.member.runtime.random.generate_u64() as usize % peers.len()]]).await;
        }
    }
}

/// Halts each replica whose shard has a later epoch in the newest metadata of the catalog and `nodes`, and stops serving
/// those that it has dropped. Their files stay, because a recovery with `source_node` may still keep them.
async fn check_epochs(service: &RecoveryService, nodes: impl IntoIterator<Item = NodeId>) {
    let states = join_all(nodes.into_iter().map(|node| fetch_state(service, node))).await;
    let select_newer = |left, right| std::cmp::max_by_key(left, right, |state: &Arc<ClusterState>| state.index);
    let (own_state, peer_state) = (service.member.catalog.get_state(), &service.replicas.peer_state);
    let state = states.into_iter().flatten().chain(peer_state.load_full()).fold(own_state.clone(), select_newer);
    peer_state.store((state.index > own_state.index).then(|| state.clone()));
    for collection in state.collections.values() {
        for (group, placement) in collection.iter_groups().filter(|(_, it)| it.get_epoch() > collection.first_epoch) {
            if let Some(handle) = service.member.multiraft.get_replica(group)
                && get_epoch(handle.get_configuration().index) < placement.get_epoch()
                && !handle.is_halted()
            {
                service.member.multiraft.halt_superseded_replica(group, handle.get_replica_id());
                // It fails once the replica is halted.
                handle.wait_until_applied(LogIndex::MAX).await.ok();
            }
        }
    }
}

async fn fetch_state(service: &RecoveryService, node: NodeId) -> Option<Arc<ClusterState>> {
    let deadline = service.member.runtime.now() + REPLAY_TIMEOUT;
    while service.member.runtime.now() < deadline {
        if let Some(Reply::Inventory(inventory)) = call_node(service, node, Call::GetInventory, deadline).await {
            return Some(inventory.state);
        }
        service.member.runtime.sleep(RETRY_INTERVAL).await;
    }
    None
}
