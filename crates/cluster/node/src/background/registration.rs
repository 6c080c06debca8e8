//! Keeps this node's record in the metadata, and notices when the node has been removed.

use std::time::Duration;

use raftsearch_context::PROPOSAL_TIMEOUT;
use raftsearch_forced_recovery::may_have_last_copy;
use raftsearch_metadata::{ClusterState, Command, Outcome, decode_outcome};
use raftsearch_model::FormatVersion;
use raftsearch_multiraft::GroupId;
use raftsearch_protocol::LeaderAction;
use raftsearch_protocol::services::REGISTRATION_SERVICE;
use raftsearch_transport::Lane;

use crate::member::Member;

const RETRY_INTERVAL: Duration = Duration::from_millis(20);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The timeout of a registration doubles up to this while commits take longer.
const MAX_REGISTRATION_TIMEOUT: Duration = Duration::from_secs(32);

/// Whether `state` lists this node with its present disk.
pub(super) fn is_registered(member: &Member, state: &ClusterState) -> bool {
    let disk = member.multiraft.get_identity().get_disk_id();
    state.nodes.get(&member.config.id).is_some_and(|record| record.is_registered && record.disk == disk)
}

/// Completes when the node has left the cluster. A removed node no longer receives the log, so it learns of its removal
/// from the answer to a registration. It registers at each start, and whenever it may have been removed or counts as lost.
pub(super) async fn maintain_registration(member: &Member) {
    let (mut must_register, mut has_warned) = (true, false);
    let (mut has_registered, mut timeout) = (false, PROPOSAL_TIMEOUT);
    loop {
        if must_register {
            // A recovery can readmit the node after the answer, and finish before that arrives.
            let was_needed = is_needed_by_recovery(member);
            let start = member.runtime.now();
            let outcome = register_node(member, timeout).await;
            let has_timed_out = outcome.is_none() && member.runtime.now() >= start + timeout;
            timeout = if has_timed_out { MAX_REGISTRATION_TIMEOUT.min(2 * timeout) } else { PROPOSAL_TIMEOUT };
            has_registered |= matches!(outcome, Some(Outcome::Done));
            match outcome {
                Some(Outcome::NodeRemoved) if may_have_last_copy(&member.recovery).await => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!("the node has been removed, but runs until members have all of its shards");
                    }
                }
                Some(Outcome::NodeRemoved) if !was_needed && !is_needed_by_recovery(member) => break,
                Some(Outcome::Done) => member.multiraft.get_identity().finish_adoption().await,
                Some(Outcome::Outdated) if !std::mem::replace(&mut has_warned, true) => tracing::warn!(
                    "the metadata has this id at another address; if this process replaces that node, stop it and run \
                     `raftsearch adopt --data-dir DIR --address {}`",
                    member.multiraft.get_identity().get_advertise_address()
                ),
                Some(Outcome::IdReserved) if !std::mem::replace(&mut has_warned, true) => tracing::warn!(
                    "a drained node with this id may still run; if this node does not join soon, give it an unused id, \
                     or name the drained nodes in `raftsearch recover --lost-nodes`"
                ),
                Some(_) => {}
                None => {
                    member.runtime.sleep(RETRY_INTERVAL).await;
                    must_register = !has_registered || may_be_removed(member);
                    continue;
                }
            }
        }
        member.runtime.sleep(CHECK_INTERVAL).await;
        must_register = may_be_removed(member);
    }
    raftsearch_replica::remove_redundant_quarantines(member).await;
    if let Err(error) = crate::removal_marker::write_marker(&member.runtime, &member.config).await {
        tracing::warn!("cannot record in the data directory that the node has left: {error}");
    }
}

fn may_be_removed(member: &Member) -> bool {
    let state = member.catalog.get_state();
    let has_leader =
        member.multiraft.get_replica(GroupId::METADATA).is_some_and(|handle| handle.get_leader().is_some());
    !has_leader
        || !is_registered(member, &state)
        || state.nodes[&member.config.id].is_draining
        || state.lost_nodes.contains(&member.config.id)
}

fn is_needed_by_recovery(member: &Member) -> bool {
    member.recovery.is_node_needed() || has_recovered_group(member)
}

/// Returns whether this node still votes in the metadata group, or leads a shard, after it has applied its own removal.
/// Only a forced recovery that has kept its replica causes that, and the group then needs it until a member takes over.
fn has_recovered_group(member: &Member) -> bool {
    let multiraft = &member.multiraft;
    let mut handles = multiraft.list_groups().into_iter().filter_map(|group| multiraft.get_replica(group));
    member.catalog.get_state().removed_nodes.get(&member.config.id) == Some(&multiraft.get_identity().get_disk_id())
        && handles.any(|handle| match handle.get_group() {
            GroupId::METADATA => handle.get_configuration().is_voter(handle.get_replica_id()),
            _ => handle.is_leader(),
        })
}

/// Proposes the registration to the metadata leader or, if this node cannot reach that, through a random peer.
async fn register_node(member: &Member, timeout: Duration) -> Option<Outcome> {
    let recovery = member.multiraft.get_identity();
    let (node, zone) = (member.config.id, member.config.zone.clone());
    let (address, disk) = (recovery.get_advertise_address().to_owned(), recovery.get_disk_id());
    // The peer that has admitted this process may not know the member with its id.
    let command = if recovery.get_cluster_version() >= FormatVersion::V5 && !recovery.has_adopted_address() {
        let original_addresses = Vec::from_iter(recovery.list_replaceable_addresses());
        Command::RegisterUnadoptedNode { node, address, zone, disk, original_addresses }
    } else {
        Command::RegisterNode { node, address, zone, disk }
    };
    let entry = command.encode();
    let get_deadline = || member.runtime.now() + timeout;
    let action = LeaderAction::Propose(entry.clone());
    let output = match member.coordinator.call_leader(&member.metadata_route, action, get_deadline()).await {
        Ok(reply) => reply.output,
        Err(_) => {
            let transport = member.multiraft.get_transport();
            let peers = transport.list_connected_peers();
            let peer = peers[member.runtime.random.generate_u64().checked_rem(peers.len() as u64)? as usize];
            transport.call(peer, Lane::Request, REGISTRATION_SERVICE, &entry, get_deadline()).await.ok()?
        }
    };
    decode_outcome(&output).ok()?.ok()
}
