//! Decides which of the addresses that the metadata and the peers report are still those of members.
//!
//! A node replays old metadata, whose addresses may now belong to the original of a clone. So the nodes tell each other
//! all former addresses, and use such an address again only once the current metadata has it.

use std::collections::BTreeSet;

use raftsearch_model::FormatVersion;
use raftsearch_transport::NodeId;

use crate::directory_state::DirectoryState;
use crate::handshake_message::HandshakeMessage;
use crate::state::State;

/// Among the former addresses, it states that the whole cluster has moved. Version 4 has no field for that, but each of its
/// releases stores and forwards all former addresses. It has no port, so it equals no node's address.
const MOVE_MARKER: &str = "cluster-has-moved";

impl State {
    /// Returns whether the whole cluster has ever moved, also if that was before this node joined it.
    pub fn has_cluster_moved(&self) -> bool {
        !self.list_original_addresses().is_empty()
            || self.identity.address_history.former_addresses.contains(MOVE_MARKER)
    }

    /// Returns the addresses that nodes have left, alone or in a move of the whole cluster, and any [`MOVE_MARKER`].
    pub fn list_former_addresses(&self) -> BTreeSet<String> {
        if self.identity.cluster_version < FormatVersion::V4 {
            return BTreeSet::new();
        }
        let mut addresses = self.list_original_addresses();
        addresses.extend(self.identity.address_history.former_addresses.iter().cloned());
        addresses.extend(self.has_cluster_moved().then(|| MOVE_MARKER.to_owned()));
        addresses
    }

    /// Returns the unused addresses from before the moves of the whole cluster, including a move that this directory awaits.
    pub fn list_original_addresses(&self) -> BTreeSet<String> {
        let mut addresses = self.identity.address_history.original_addresses.clone();
        if self.directory_state == DirectoryState::Moved {
            addresses.extend(self.identity.list_recorded_addresses());
        }
        let peer_addresses = self.peers.values().map(|peer| peer.address.as_str());
        for address in peer_addresses.chain([self.config.get_advertise_address()]) {
            addresses.remove(address);
        }
        addresses
    }

    /// Stores the former addresses of `message`. A directory that has not seen a move cannot otherwise tell the former
    /// address in its settings from an alias.
    pub fn merge_former_addresses(&mut self, message: &HandshakeMessage) {
        // The move may still be abandoned, and the addresses are then in use.
        if self.directory_state == DirectoryState::Moved {
            return;
        }
        let history = &mut self.identity.address_history;
        for address in &message.former_addresses {
            if history.former_addresses.insert(address.clone()) {
                self.revision += 1;
                self.peers.values_mut().for_each(|peer| peer.has_left_address |= peer.address == *address);
            }
        }
        for address in &message.extension.original_addresses {
            self.revision += u64::from(history.original_addresses.insert(address.clone()));
        }
    }

    /// Takes in the `address` that the metadata has for `node`, to which the transport may be connected.
    pub fn add_member(&mut self, node: NodeId, address: &str, is_connected: bool) {
        self.departed_peers.remove(&node);
        self.members.insert(node, address.to_owned());
        let is_outdated = self.may_be_outdated(node, address);
        let address = match self.peers.get(&node) {
            Some(peer) if is_outdated || is_connected || peer.get_running_disk().is_some() => peer.address.clone(),
            None if is_outdated && !self.are_members_complete => return,
            _ => address.to_owned(),
        };
        self.set_peer_address(node, &address);
    }

    /// Records that the metadata is current, and adds the members that [`Self::add_member`] has deferred.
    pub fn mark_members_complete(&mut self) {
        if !std::mem::replace(&mut self.are_members_complete, true) {
            for (node, address) in self.members.clone() {
                if !self.peers.contains_key(&node) {
                    self.set_peer_address(node, &address);
                }
            }
        }
    }

    fn may_be_outdated(&self, node: NodeId, address: &str) -> bool {
        let history = &self.identity.address_history;
        let initial_member = self.identity.bootstrap_record.as_ref().and_then(|it| it.initial_members.get(&node));
        history.former_addresses.contains(address)
            || history.original_addresses.contains(address)
            || initial_member.is_some_and(|member| member.address == address)
    }
}
