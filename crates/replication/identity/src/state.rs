//! A boot's knowledge of its peers, and how handshake messages change it. Nothing here does I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use raftsearch_model::FormatVersion;
use raftsearch_runtime::{FileIdentity, Instant};
use raftsearch_transport::NodeId;
use tokio::sync::Notify;

use crate::bootstrap::Bootstrap;
use crate::directory_state::DirectoryState;
use crate::handshake_message::{ClusterDescription, ClusterStatus, HandshakeExtension, HandshakeMessage};
use crate::history::{BootId, Watermark};
use crate::identity::Identity;
use crate::{DiskId, IdentityConfig};

/// What this boot knows about one peer.
#[derive(Default)]
pub(crate) struct PeerState {
    /// The advertised address, or an empty string while it is unknown.
    pub address: String,
    /// Another node has reported, since the peer's last handshake, that `address` is a former one.
    pub has_left_address: bool,
    /// The recorded address has changed during this boot, so the settings have a former one, in any spelling.
    pub has_moved: bool,
    /// The process whose history passed and whose boot is stored here.
    pub verified: Option<(DiskId, BootId)>,
    /// The peer's process that has verified this boot.
    pub verified_by: Option<BootId>,
    /// A process of the peer has verified this boot, and so has stored it.
    pub has_stored_boot: bool,
    /// The verified process that a later one with the same disk id has replaced.
    pub replaced_boot: Option<BootId>,
    /// The peer's disk whose watermarks have been compared with this disk's history.
    pub checking_disk: Option<DiskId>,
    /// The process that supplied those watermarks and answers at the address. It may still be starting, or be a copy
    /// that is not verified yet.
    pub checking_boot: Option<BootId>,
    /// Since that comparison, the peer has verified another process on a copy of this disk.
    pub has_chosen_copy: bool,
    /// Why the peer could not be greeted since its last handshake message.
    pub last_error: Option<io::ErrorKind>,
    /// Nothing at its address has answered the last ping or connection attempt.
    pub is_silent: bool,
    /// When the ping that is in flight was started.
    pub ping_start_time: Option<Instant>,
    /// The disk and the time of the last handshake request whose sender has not answered at its address since.
    pub unverified_request: Option<(DiskId, Instant)>,
    /// The newest format version of the release that last greeted.
    pub newest_version: Option<u8>,
    pub needs_description: bool,
    pub has_task: bool,
    /// Wakes the task that greets the peer.
    pub wake: Arc<Notify>,
}

impl PeerState {
    /// Returns the peer's disk if its last handshake with this boot succeeded.
    pub fn get_running_disk(&self) -> Option<DiskId> {
        self.checking_disk.filter(|_| self.last_error.is_none())
    }

    /// Returns whether the peer runs, but refuses to check this disk.
    pub fn is_refusing(&self) -> bool {
        self.last_error == Some(io::ErrorKind::PermissionDenied)
    }
}

/// The mutable state of a boot.
pub(crate) struct State {
    pub config: Arc<IdentityConfig>,
    pub identity: Identity,
    /// Counts the changes of `identity` that must be durable before the next handshake message is sent.
    pub revision: u64,
    /// Peers whose watermark has advanced since it was last written to the log or the identity files.
    pub unsaved_peers: BTreeSet<NodeId>,
    pub bootstrap: Bootstrap,
    pub peers: BTreeMap<NodeId, PeerState>,
    /// The members with their addresses in the metadata, and whether that metadata is current.
    pub members: BTreeMap<NodeId, String>,
    pub are_members_complete: bool,
    /// Nodes that have left the cluster. Each is answered while it runs, and forgotten when it stops.
    pub departed_peers: BTreeSet<NodeId>,
    pub directory_state: DirectoryState,
    /// The directory has been adopted at its address, which the metadata may not have yet.
    pub is_adopted: bool,
    /// The senders of handshake messages that are being dialed at their addresses, with the last attempt's start.
    pub pending_callbacks: BTreeMap<NodeId, Instant>,
    /// The other disks that peers have seen under this node's id.
    pub other_disks: BTreeSet<DiskId>,
    /// While the directory waits for all members, the nodes that have left the cluster according to each peer.
    pub reported_departures: BTreeMap<NodeId, BTreeSet<NodeId>>,
    /// Start-up has finished, so the disk id can no longer change within this process.
    pub is_running: bool,
    pub is_stopped: bool,
}

/// What follows from a handshake message that was not refused.
pub(crate) enum NextStep {
    None,
    /// The sender must first answer at this address.
    CallBack(String),
    /// The sender's boot may be verified once the identity is durable.
    Verify(Watermark),
}

impl State {
    pub fn new(
        config: Arc<IdentityConfig>,
        mut identity: Identity,
        file_identity: FileIdentity,
        is_adopted: bool,
    ) -> Self {
        let mut addresses = identity.addresses.clone();
        let directory_state = identity.classify_directory(&config, file_identity, is_adopted);
        if directory_state == DirectoryState::Adopted {
            let history = &mut identity.address_history;
            history
                .former_addresses
                .extend(history.own_address.clone().filter(|it| it != config.get_advertise_address()));
        }
        if directory_state == DirectoryState::Moved {
            addresses.values_mut().for_each(String::clear);
        }
        if !identity.is_confirmed {
            addresses.extend(config.list_other_initial_members().map(|(node, address)| (node, address.clone())));
        }
        let create_peer = |(node, address)| (node, PeerState { address, ..PeerState::default() });
        let mut state = Self {
            config,
            identity,
            revision: 0,
            unsaved_peers: BTreeSet::new(),
            bootstrap: Bootstrap::default(),
            peers: addresses.into_iter().map(create_peer).collect(),
            members: BTreeMap::new(),
            are_members_complete: false,
            departed_peers: BTreeSet::new(),
            directory_state,
            is_adopted,
            pending_callbacks: BTreeMap::new(),
            other_disks: BTreeSet::new(),
            reported_departures: BTreeMap::new(),
            is_running: false,
            is_stopped: false,
        };
        state.update_pending_move();
        state
    }

    /// Makes this boot's files, settings and peer addresses those that later boots compare theirs with. A moved
    /// directory whose disk is rejected stays moved, because it may not have exchanged incarnation ids with any peer.
    pub fn confirm_directory(&mut self, file_identity: FileIdentity) {
        if self.directory_state == DirectoryState::Moved {
            if self.identity.is_rejected {
                return;
            }
            self.identity.address_history.original_addresses = self.list_original_addresses();
            self.identity.incarnation.complete_move();
        }
        let previous_state = std::mem::replace(&mut self.directory_state, DirectoryState::Confirmed);
        let own_address = self.config.get_advertise_address();
        if previous_state.is_waiting_copy() {
            for (&node, peer) in &self.peers {
                self.identity.addresses.entry(node).and_modify(|address| address.clone_from(&peer.address));
                peer.wake.notify_one();
            }
        }
        self.identity.has_copied_files |= previous_state.waits_for_all_members();
        self.identity.file_identity = file_identity;
        self.identity.address_history.own_address = Some(own_address.to_owned());
        self.identity.address_history.configured_addresses = self.config.list_peer_addresses().cloned().collect();
        self.revision += 1;
    }

    /// Returns whether `greeting` is from a member of another cluster than this node's.
    pub fn is_foreign(&self, message: &HandshakeMessage) -> bool {
        let own_id = self.identity.get_confirmed_bootstrap_record().map(|bootstrap_record| bootstrap_record.cluster_id);
        matches!((own_id, &message.status), (Some(own_id), &ClusterStatus::Member(id)) if id != own_id)
    }

    /// Returns whether the boot may still talk to peers.
    pub fn is_active(&self) -> bool {
        !self.is_stopped && !self.identity.is_rejected
    }

    /// Returns the process of `peer` that Raft frames may be exchanged with. It is always the newest stored boot, so
    /// that the watermark of every accepted frame is stored.
    pub fn get_verified_boot(&self, peer: NodeId) -> Option<&Watermark> {
        let (_, boot_id) = self.peers.get(&peer)?.verified?;
        self.identity.get_watermarks(peer).last().filter(|newest| newest.boot_id == boot_id && self.is_active())
    }

    /// Returns whether this boot and the newest process of `peer` have verified each other, and it has not been silent since.
    pub fn is_handshake_complete(&self, peer: NodeId) -> bool {
        self.get_verified_boot(peer).is_some_and(|boot| self.peers[&peer].verified_by == Some(boot.boot_id))
            && !self.peers[&peer].is_silent
    }

    /// Returns the address at which this node reaches `peer`.
    pub fn get_dial_address(&self, peer: NodeId) -> Option<&String> {
        self.peers.get(&peer).map(|state| {
            let has_moved =
                |address| state.has_moved || self.identity.address_history.former_addresses.contains(address);
            let configured = self.config.initial_cluster.get(&peer);
            configured.filter(|&address| state.address.is_empty() || !has_moved(address)).unwrap_or(&state.address)
        })
    }

    /// Returns whether a peer has verified this boot, or none answers.
    pub fn is_admitted(&self) -> bool {
        self.peers.values().any(|peer| peer.verified_by.is_some())
            || !self.peers.values().any(|peer| peer.get_running_disk().is_some() || peer.is_refusing())
    }

    /// Makes `node` a peer of this boot.
    pub fn track_peer(&mut self, node: NodeId, address: &str) -> &mut PeerState {
        let peer = self.peers.entry(node).or_default();
        address.clone_into(&mut peer.address);
        peer
    }

    /// Makes `node` a peer of this boot and of later ones, at `address` unless it has been adopted at another one.
    pub fn set_peer_address(&mut self, node: NodeId, address: &str) {
        if node == self.config.node_id {
            return;
        }
        let address = &self.get_adopted_address(node).unwrap_or(address).to_owned();
        self.track_peer(node, address);
        let has_left = self.departed_peers.contains(&node);
        if !has_left && self.identity.addresses.get(&node).is_none_or(|stored| stored != address) {
            let previous = self.identity.addresses.insert(node, address.to_owned());
            // Before the first handshake with the node, the recorded address may be an alias from the settings.
            let has_moved = !self.identity.get_watermarks(node).is_empty();
            let former_address = previous.filter(|_| has_moved);
            self.peers.entry(node).and_modify(|peer| peer.has_moved |= former_address.is_some());
            self.identity.address_history.former_addresses.extend(former_address);
            self.revision += 1;
        }
    }

    /// Keeps later boots, and copies on other nodes, from waiting for `node`.
    pub fn mark_departed(&mut self, node: NodeId) {
        self.departed_peers.insert(node);
        self.members.remove(&node);
        self.end_adoption(node);
        if let Some(address) = self.identity.addresses.remove(&node) {
            self.identity.address_history.former_addresses.insert(address);
            self.revision += 1;
        }
    }

    /// Returns whether any peer's watermarks have been compared with this disk's history.
    pub fn is_checked_by_peer(&self) -> bool {
        self.peers.values().any(|peer| peer.checking_disk.is_some())
    }

    /// Returns the peers whose watermarks start-up still waits for.
    pub fn list_unchecked_peers(&self) -> Vec<NodeId> {
        let is_member = |node| !self.reported_departures.values().any(|departed| departed.contains(node));
        let is_unchecked = |peer: &PeerState| {
            let misses_adoption = self.directory_state == DirectoryState::Adopted && !peer.has_stored_boot;
            peer.checking_disk.is_none() || peer.is_refusing() || misses_adoption
        };
        let unchecked = self.peers.iter().filter(|(node, peer)| is_unchecked(peer) && is_member(*node));
        unchecked.map(|(&node, _)| node).collect()
    }

    /// Returns whether an unchecked peer may be running, because no handshake with it has ended except by a timeout.
    pub fn has_slow_unchecked_peer(&self) -> bool {
        let is_slow = |node| self.peers[node].last_error.is_none_or(|kind| kind == io::ErrorKind::TimedOut);
        self.list_unchecked_peers().iter().any(is_slow)
    }

    /// Returns a handshake message for `recipient`, with the cluster's description if `is_description_needed`.
    pub fn create_message(&self, recipient: Option<NodeId>, is_description_needed: bool) -> HandshakeMessage {
        let peer = recipient.and_then(|node| self.peers.get(&node));
        let bootstrap_record = self.identity.get_confirmed_bootstrap_record().filter(|_| is_description_needed);
        let addresses = self
            .identity
            .addresses
            .iter()
            .map(|(&node, stored)| (node, self.peers.get(&node).map_or(stored, |peer| &peer.address).clone()));
        HandshakeMessage {
            sender: self.config.node_id,
            address: self.config.get_advertise_address().to_owned(),
            history: self.identity.history.clone(),
            status: self.get_cluster_status(),
            needs_description: !self.identity.is_confirmed || self.directory_state.is_waiting_copy(),
            description: bootstrap_record.map(|bootstrap_record| ClusterDescription {
                bootstrap_record: bootstrap_record.clone(),
                addresses: addresses.collect(),
                departed_peers: self.departed_peers.clone(),
            }),
            recipient,
            recipient_watermarks: recipient.map_or(Vec::new(), |node| self.identity.get_watermarks(node).to_vec()),
            verified_boot: peer.and_then(|peer| peer.verified).map(|(_, boot_id)| boot_id),
            versions: Some(self.get_versions()),
            former_addresses: self.list_former_addresses(),
            extension: if self.identity.cluster_version >= FormatVersion::V5 {
                HandshakeExtension {
                    incarnation: self.identity.incarnation.clone(),
                    original_addresses: self.list_original_addresses(),
                    is_adopted: self.is_adopted,
                    adoptions: self.identity.adoptions.clone(),
                }
            } else {
                HandshakeExtension::default()
            },
        }
    }

    /// Takes in a handshake message. `dialed_address` is where it answered, if it is a response.
    pub fn receive_message(
        &mut self,
        message: &HandshakeMessage,
        dialed_address: Option<&str>,
    ) -> Result<NextStep, String> {
        let (sender, own_boot, sender_boot) = (message.sender, self.identity.history.current, message.history.current);
        if sender == self.config.node_id && sender_boot.boot_id != own_boot.boot_id {
            return Err("it has the id of this node".to_owned());
        }
        if sender == self.config.node_id || message.recipient != Some(self.config.node_id) || !self.is_active() {
            return Ok(NextStep::None);
        }
        self.check_incarnation(message)?;
        if let Some(evidence) =
            message.recipient_watermarks.iter().find(|stored| self.identity.history.is_contradicted_by(stored))
        {
            return self.receive_evidence(message, evidence).map(|()| NextStep::None);
        }
        if !self.identity.is_confirmed {
            self.advance_bootstrap(message, dialed_address.is_some())?;
        }
        if let Some(peer) = self.peers.get_mut(&sender) {
            peer.needs_description = message.requests_description();
        }
        let (ClusterStatus::Member(own_id), &ClusterStatus::Member(sender_id)) =
            (self.get_cluster_status(), &message.status)
        else {
            return Ok(NextStep::None);
        };
        if own_id != sender_id {
            return Err(format!("it belongs to cluster {sender_id:016x}, but this node belongs to {own_id:016x}"));
        }
        let reported_disks = message.recipient_watermarks.iter().map(|watermark| watermark.disk_id);
        self.other_disks.extend(reported_disks.filter(|&disk_id| disk_id != own_boot.disk_id));
        if let Some(description) = message.description.as_ref().filter(|_| self.directory_state.waits_for_all_members())
        {
            self.learn_members(sender, description);
        }
        if self.identity.get_watermarks(sender).iter().any(|stored| message.history.is_contradicted_by(stored)) {
            // The watermark stays, and the sender finds it in this node's handshake message.
            return Err("its disk has lost state that this node has seen".to_owned());
        }
        // This follows the comparison of the histories, so that the original of an adopted directory learns that it is outdated.
        if let Some(address) = self.get_sender_adopted_address(message).filter(|&address| address != message.address) {
            return Err(format!("another data directory has been adopted with its id, at {address}"));
        }
        self.merge_former_addresses(message);
        if !self.is_sender_at_its_address(message, dialed_address) {
            return Ok(NextStep::CallBack(self.get_callback_address(message).to_owned()));
        }
        self.raise_cluster_version(message.get_versions().oldest.try_into().unwrap_or_default());
        self.merge_incarnation(message);
        let peer = self.track_peer(sender, &message.address);
        peer.has_left_address = false;
        (peer.checking_disk, peer.last_error, peer.has_chosen_copy) = (Some(sender_boot.disk_id), None, false);
        (peer.checking_boot, peer.is_silent, peer.ping_start_time) = (Some(sender_boot.boot_id), false, None);
        (peer.newest_version, peer.unverified_request) = (Some(message.get_versions().newest), None);
        if message.verified_boot == Some(own_boot.boot_id) {
            (peer.verified_by, peer.has_stored_boot) = (Some(sender_boot.boot_id), true);
        }
        // A stored boot of the copy would contradict its original, to which the operator can still return.
        if message.is_from_waiting_copy() {
            return Ok(NextStep::None);
        }
        // A moved directory needs the former addresses until it is confirmed, also after a restart.
        if self.directory_state != DirectoryState::Moved {
            self.set_peer_address(sender, &message.address);
        }
        if self.identity.record_boot(sender, sender_boot) {
            self.revision += 1;
        }
        Ok(NextStep::Verify(sender_boot))
    }

    /// Makes a copy wait for the members that `sender` knows, which may have joined, moved or left since.
    fn learn_members(&mut self, sender: NodeId, description: &ClusterDescription) {
        self.reported_departures.insert(sender, description.departed_peers.clone());
        for (&node, address) in description.addresses.iter().filter(|&(&node, _)| node != self.config.node_id) {
            let peer = self.peers.entry(node).or_default();
            if peer.get_running_disk().is_none() && !address.is_empty() {
                peer.address.clone_from(address);
            }
        }
    }
}
