//! Orders the adoptions of each node, so that a peer that has missed one cannot bring back the earlier address.
//!
//! From version 5 on, each handshake message has the newest adoption of every node. It overrides what the metadata, the
//! peers and the node itself say about that node's address, until the node leaves the cluster or the whole cluster moves.

use std::collections::BTreeMap;

use raftsearch_transport::NodeId;
use serde::{Deserialize, Serialize};

use crate::directory_state::DirectoryState;
use crate::handshake_message::HandshakeMessage;
use crate::state::{PeerState, State};

/// The newest known adoption of each node that has had one.
pub(crate) type Adoptions = BTreeMap<NodeId, Adoption>;

/// One adoption of a node. The greater value is the newer one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Adoption {
    /// It exceeds that of every adoption that the adopted node knew of. It is at least the Unix time of that node's start
    /// in milliseconds, which orders it after the others too.
    sequence: u64,
    /// The node has since left the cluster, so its id may join at any address.
    has_departed: bool,
    address: String,
}

impl Adoption {
    fn get_current_address(&self) -> Option<&str> {
        (!self.has_departed).then_some(&self.address)
    }
}

impl State {
    /// Records an adoption of this node at its address, with a sequence of at least `min_sequence`.
    pub fn record_own_adoption(&mut self, min_sequence: u64) {
        let (node, address) = (self.config.node_id, self.config.get_advertise_address().to_owned());
        let sequence = self.identity.adoptions.get(&node).map_or(0, |known| known.sequence + 1).max(min_sequence);
        self.identity.adoptions.insert(node, Adoption { sequence, has_departed: false, address });
        self.revision += 1;
    }

    /// Ends the adoption of `node`, which has left the cluster.
    pub fn end_adoption(&mut self, node: NodeId) {
        if let Some(adoption) = self.identity.adoptions.get_mut(&node) {
            self.revision += u64::from(!std::mem::replace(&mut adoption.has_departed, true));
        }
    }

    pub fn get_adopted_address(&self, node: NodeId) -> Option<&str> {
        self.identity.adoptions.get(&node)?.get_current_address()
    }

    /// Returns the address of the newest adoption of the sender of `message` that either side knows.
    pub fn get_sender_adopted_address<'a>(&'a self, message: &'a HandshakeMessage) -> Option<&'a str> {
        let node = &message.sender;
        self.identity.adoptions.get(node).max(message.extension.adoptions.get(node))?.get_current_address()
    }

    /// Stores the newer adoptions of `message`, and returns the peers whose processes at other addresses are no longer
    /// verified. The sender's own adoption counts only if `is_sender_verified`, because its address may be wrong.
    pub fn merge_adoptions(&mut self, message: &HandshakeMessage, is_sender_verified: bool) -> Vec<NodeId> {
        let mut replaced_peers = Vec::new();
        if !self.identity.is_confirmed
            || self.get_cluster_status() != message.status
            || self.directory_state == DirectoryState::Moved
        {
            return replaced_peers;
        }
        for (&node, adoption) in &message.extension.adoptions {
            if self.identity.adoptions.get(&node) >= Some(adoption) || (node == message.sender && !is_sender_verified) {
                continue;
            }
            self.identity.adoptions.insert(node, adoption.clone());
            self.revision += 1;
            if node == self.config.node_id && self.is_adopted {
                self.record_own_adoption(0);
            }
            if let (Some(address), Some(peer)) = (adoption.get_current_address(), self.peers.get_mut(&node))
                && peer.address != address
            {
                if node != message.sender {
                    let (has_task, wake, replaced_boot) =
                        (peer.has_task, peer.wake.clone(), peer.verified.map(|it| it.1));
                    *peer = PeerState { has_task, wake, replaced_boot, ..PeerState::default() };
                    replaced_peers.push(node);
                }
                self.set_peer_address(node, address);
            }
            // A connected peer may be cut off from the adopted node, and learns of it only in a new handshake.
            for (_, peer) in self.peers.iter_mut().filter(|&(&other, _)| other != message.sender) {
                peer.verified_by = None;
                peer.wake.notify_one();
            }
        }
        replaced_peers
    }
}
