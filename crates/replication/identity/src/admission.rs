//! Decides which processes may join the cluster or act as one of its members.

use raftsearch_model::FormatVersion;
use raftsearch_transport::NodeId;

use crate::IdentityError;
use crate::directory_state::DirectoryState;
use crate::handshake_message::{ClusterStatus, HandshakeMessage};
use crate::state::State;

/// Returns why a process at `address` may not act as `node`, whose address is `recorded`, and the remedy at `version`.
fn format_displacement(node: NodeId, recorded: &str, address: &str, version: FormatVersion) -> String {
    let remedy = if version >= FormatVersion::V5 {
        format!("stop it and run `raftsearch adopt --data-dir DIR --address {address}`")
    } else {
        format!("start it on an empty directory with an unused id, and drain node {node}")
    };
    format!("node {node} has another data directory, at {recorded}; if this process replaces that node, {remedy}")
}

impl State {
    /// Fails if the cluster has other members although the settings name none. On an empty directory, or on one from
    /// before they joined, this node would then serve alone.
    pub fn check_settings(&self) -> Result<(), IdentityError> {
        if self.config.is_standalone() && !self.identity.addresses.is_empty() {
            return Err(IdentityError::StandaloneMember(self.identity.addresses.values().cloned().collect()));
        }
        Ok(())
    }

    /// Fails if `message` is from a node that asks to join, while this node cannot rule out that its cluster exists twice.
    pub fn check_join(&self, message: &HandshakeMessage) -> Result<(), String> {
        let node = self.config.node_id;
        if !self.identity.is_confirmed || !matches!(message.status, ClusterStatus::Forming { .. }) {
            Ok(())
        } else if self.config.is_standalone() {
            Err(format!(
                "the settings of node {node} name no other node, so it would found a second cluster on an empty \
                 directory; restart node {node} with --join {} instead of --initial-cluster",
                message.address
            ))
        } else if self.directory_state.is_waiting_copy() && !self.peers.contains_key(&message.sender) {
            Err(format!("node {node} accepts no new node while its copied or moved data directory is unconfirmed"))
        } else {
            Ok(())
        }
    }

    /// Fails if the description in the response `message` has this node's id at another address, and this directory is not
    /// adopted. As a member, it would admit new nodes. If that address is an alias, the sender's request arrives there.
    pub fn check_own_address(&self, message: &HandshakeMessage) -> Result<(), String> {
        let (node, address) = (self.config.node_id, self.config.get_advertise_address());
        match message.description.as_ref().and_then(|description| description.addresses.get(&node)) {
            Some(recorded) if !self.is_adopted && !["", address].contains(&recorded.as_str()) => {
                let version = message.get_versions().oldest.try_into().unwrap_or_default();
                Err(format_displacement(node, recorded, address, version))
            }
            _ => Ok(()),
        }
    }

    /// Fails if only one of the two directories has left its recorded address without an adoption. Both sides check that,
    /// because a node on an empty directory has no recorded addresses.
    pub fn check_sender_address(&self, message: &HandshakeMessage, dialed_address: Option<&str>) -> Result<(), String> {
        match self.identity.addresses.get(&message.sender) {
            // Before the first handshake with the sender, the recorded address may be an alias, so it is called back there.
            Some(recorded)
                if self.would_displace_member(message)
                    && !self.identity.get_watermarks(message.sender).is_empty()
                    && !self.is_sender_at_its_address(message, dialed_address) =>
            {
                Err(format_displacement(message.sender, recorded, &message.address, self.identity.cluster_version))
            }
            Some(recorded)
                if !["", &message.address].contains(&recorded.as_str())
                    && message.is_from_waiting_copy()
                    && !self.is_foreign(message)
                    && self.directory_state != DirectoryState::Moved =>
            {
                Err(format!(
                    "the recorded address of node {} is {recorded}; if it has moved, stop it and run `raftsearch adopt \
                     --data-dir DIR --address {}`",
                    message.sender, message.address
                ))
            }
            Some(recorded) if *recorded == message.address && self.directory_state == DirectoryState::Moved => {
                Err(format!(
                    "the data directory of node {} has moved without node {}, and waits for `raftsearch adopt`",
                    self.config.node_id, message.sender
                ))
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the sender of `message` has answered at its address, which a clone on another machine cannot.
    /// `dialed_address` is where `message` answered, if it is a response.
    pub fn is_sender_at_its_address(&self, message: &HandshakeMessage, dialed_address: Option<&str>) -> bool {
        let boot_id = message.history.current.boot_id;
        let is_its_address = |dialed| {
            (dialed == message.address && !self.would_displace_member(message))
                || self.get_dial_address(message.sender).is_some_and(|address| dialed == *address)
        };
        dialed_address.is_some_and(is_its_address)
            || self.peers.get(&message.sender).is_some_and(|peer| peer.checking_boot == Some(boot_id))
    }

    /// Returns the address that `message` advertises, or the alias that the settings have for it.
    pub fn get_callback_address<'a>(&'a self, message: &'a HandshakeMessage) -> &'a str {
        let is_unchanged = self.peers.get(&message.sender).is_some_and(|peer| peer.address == message.address);
        let keeps_address = is_unchanged || self.would_displace_member(message);
        self.get_dial_address(message.sender).filter(|_| keeps_address).unwrap_or(&message.address)
    }

    /// Returns whether `message` has a member's id with another disk and another address, although nothing shows that the
    /// member has moved or been replaced.
    fn would_displace_member(&self, message: &HandshakeMessage) -> bool {
        let (node, identity) = (message.sender, &self.identity);
        let Some(recorded) = identity.addresses.get(&node) else { return false };
        let has_other_address = !["", &message.address].contains(&recorded.as_str());
        let has_other_disk =
            identity.get_watermarks(node).last().is_none_or(|newest| newest.disk_id != message.history.current.disk_id);
        let has_left_address = self.peers.get(&node).is_some_and(|peer| peer.has_left_address)
            || (message.former_addresses.contains(recorded)
                && !identity.address_history.former_addresses.contains(recorded));
        let is_registered = self.are_members_complete && self.members.get(&node) == Some(&message.address);
        let has_moved = match self.get_sender_adopted_address(message) {
            Some(address) => address == message.address,
            None => has_left_address || is_registered,
        };
        let is_member = identity.is_confirmed && self.get_cluster_status() == message.status;
        is_member
            && has_other_address
            && has_other_disk
            && self.directory_state != DirectoryState::Moved
            && !(message.is_from_waiting_copy() || message.extension.is_adopted || has_moved)
    }
}
