//! A boot's knowledge of its peers, and how greetings change it. Nothing here does I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use raftsearch_transport::NodeId;
use tokio::sync::Notify;

use crate::bootstrap::Bootstrap;
use crate::greeting::{ClusterDescription, ClusterStatus, Greeting};
use crate::history::{BootId, Watermark};
use crate::identity::Identity;
use crate::{DiskId, RecoveryConfig};

/// What this boot knows about one peer.
#[derive(Default)]
pub(crate) struct PeerState {
    /// The advertised address.
    pub address: String,
    /// The process whose history passed and whose boot is stored here.
    pub verified: Option<(DiskId, BootId)>,
    /// The peer's process that has verified this boot.
    pub verified_by: Option<BootId>,
    /// The peer's watermarks have been compared with this disk's history.
    pub has_checked_disk: bool,
    /// The newest format version of the release that last greeted.
    pub newest_version: Option<u8>,
    pub needs_description: bool,
    pub has_task: bool,
    /// Wakes the task that greets the peer.
    pub wake: Arc<Notify>,
}

/// The mutable state of a boot.
pub(crate) struct State {
    pub config: Arc<RecoveryConfig>,
    pub identity: Identity,
    /// Counts the changes of `identity` that must be durable before the next greeting is sent.
    pub revision: u64,
    /// Peers whose watermark has advanced since it was last written to the log or the identity files.
    pub unsaved_peers: BTreeSet<NodeId>,
    pub bootstrap: Bootstrap,
    pub peers: BTreeMap<NodeId, PeerState>,
    /// Nodes that have left the cluster. Each is answered while it runs, and forgotten when it stops.
    pub departed_peers: BTreeSet<NodeId>,
    /// The directory is a copy that peers have not accepted yet.
    pub is_copy: bool,
    /// The directory is a copy, and its only peer has had several disks, so it may not know the later state.
    pub is_unconfirmed_copy: bool,
    /// While `is_copy`, the nodes that have left the cluster according to each peer.
    pub reported_departures: BTreeMap<NodeId, BTreeSet<NodeId>>,
    /// Start-up has finished, so the disk id can no longer change within this process.
    pub is_running: bool,
    pub is_stopped: bool,
}

impl State {
    pub fn new(config: Arc<RecoveryConfig>, identity: Identity, is_copy: bool) -> Self {
        let mut addresses = identity.addresses.clone();
        if !identity.is_confirmed {
            addresses.extend(config.list_other_founders().map(|(node, address)| (node, address.clone())));
        }
        let create_peer = |(node, address)| (node, PeerState { address, ..PeerState::default() });
        Self {
            config,
            identity,
            revision: 0,
            unsaved_peers: BTreeSet::new(),
            bootstrap: Bootstrap::default(),
            peers: addresses.into_iter().map(create_peer).collect(),
            departed_peers: BTreeSet::new(),
            is_copy,
            is_unconfirmed_copy: false,
            reported_departures: BTreeMap::new(),
            is_running: false,
            is_stopped: false,
        }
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

    /// Returns whether this boot and the newest process of `peer` have verified each other.
    pub fn is_handshake_complete(&self, peer: NodeId) -> bool {
        self.get_verified_boot(peer).is_some_and(|boot| self.peers[&peer].verified_by == Some(boot.boot_id))
    }

    /// Returns the address at which this node reaches `peer`.
    pub fn get_dial_address(&self, peer: NodeId) -> Option<&String> {
        self.peers.get(&peer).map(|state| self.config.initial_cluster.get(&peer).unwrap_or(&state.address))
    }

    /// Makes `node` a peer of this boot.
    pub fn track_peer(&mut self, node: NodeId, address: &str) -> &mut PeerState {
        let peer = self.peers.entry(node).or_default();
        address.clone_into(&mut peer.address);
        peer
    }

    /// Makes `node` a peer of this boot and of later ones.
    pub fn set_peer_address(&mut self, node: NodeId, address: &str) {
        if node == self.config.node_id {
            return;
        }
        self.track_peer(node, address);
        let has_left = self.departed_peers.contains(&node);
        if !has_left && self.identity.addresses.get(&node).is_none_or(|stored| stored != address) {
            self.identity.addresses.insert(node, address.to_owned());
            self.revision += 1;
        }
    }

    /// Returns the peers whose watermarks start-up still waits for.
    pub fn list_unchecked_peers(&self) -> Vec<NodeId> {
        let is_member = |node| !self.reported_departures.values().any(|departed| departed.contains(node));
        let unchecked = self.peers.iter().filter(|(node, peer)| !peer.has_checked_disk && is_member(*node));
        unchecked.map(|(&node, _)| node).collect()
    }

    /// Returns a greeting for `recipient`, with the cluster's description if `is_description_needed`.
    pub fn create_greeting(&self, recipient: Option<NodeId>, is_description_needed: bool) -> Greeting {
        let peer = recipient.and_then(|node| self.peers.get(&node));
        let genesis = self.identity.get_confirmed_genesis().filter(|_| is_description_needed);
        Greeting {
            sender: self.config.node_id,
            address: self.config.get_advertise_address().to_owned(),
            history: self.identity.history.clone(),
            status: self.get_cluster_status(),
            needs_description: !self.identity.is_confirmed || self.is_copy,
            description: genesis.map(|genesis| ClusterDescription {
                genesis: genesis.clone(),
                addresses: self.identity.addresses.clone(),
                departed_peers: self.departed_peers.clone(),
            }),
            recipient,
            recipient_watermarks: recipient.map_or(Vec::new(), |node| self.identity.get_watermarks(node).to_vec()),
            verified_boot: peer.and_then(|peer| peer.verified).map(|(_, boot_id)| boot_id),
            versions: Some(self.get_versions()),
        }
    }

    /// Takes in a greeting. Returns the sender's boot if it may be verified once the identity is durable.
    /// `is_sender_connected` says whether a process with the sender's node id has open connections to this one.
    pub fn receive_greeting(
        &mut self,
        greeting: &Greeting,
        is_sender_connected: bool,
    ) -> Result<Option<Watermark>, String> {
        let (sender, own_boot, sender_boot) =
            (greeting.sender, self.identity.history.current, greeting.history.current);
        self.check_versions(greeting)?;
        if sender == self.config.node_id && sender_boot.boot_id != own_boot.boot_id {
            return Err("it has the id of this node".to_owned());
        }
        if sender == self.config.node_id || greeting.recipient != Some(self.config.node_id) || !self.is_active() {
            return Ok(None);
        }
        if let Some(evidence) =
            greeting.recipient_watermarks.iter().find(|stored| self.identity.history.is_contradicted_by(stored))
        {
            tracing::error!(peer = sender, ?evidence, "a peer has seen later state of this disk than it holds");
            self.identity.is_rejected = true;
            self.revision += 1;
            return Ok(None);
        }
        if !self.identity.is_confirmed {
            self.advance_bootstrap(greeting)?;
        }
        if let Some(peer) = self.peers.get_mut(&sender) {
            peer.needs_description = greeting.needs_description;
        }
        let (ClusterStatus::Member(own_id), &ClusterStatus::Member(sender_id)) =
            (self.get_cluster_status(), &greeting.status)
        else {
            return Ok(None);
        };
        if own_id != sender_id {
            return Err(format!("it belongs to cluster {sender_id:016x}, but this node belongs to {own_id:016x}"));
        }
        if let Some(peer) = self.peers.get(&sender)
            && is_sender_connected
            && peer.verified.is_some_and(|(disk_id, _)| disk_id != sender_boot.disk_id)
            && peer.address != greeting.address
            && self.get_dial_address(sender) != Some(&greeting.address)
        {
            return Err(format!("its id is in use by the node at {}", peer.address));
        }
        if let Some(description) = greeting.description.as_ref().filter(|_| self.is_copy) {
            self.reported_departures.insert(sender, description.departed_peers.clone());
        }
        if self.identity.get_watermarks(sender).iter().any(|stored| greeting.history.is_contradicted_by(stored)) {
            // The watermark stays, and the sender finds it in this node's greeting.
            return Err("its disk has lost state that this node has seen".to_owned());
        }
        self.raise_cluster_version(greeting.get_versions().oldest.try_into().unwrap_or_default());
        self.set_peer_address(sender, &greeting.address);
        if self.identity.record_boot(sender, sender_boot) {
            self.revision += 1;
        }
        let peer = self.track_peer(sender, &greeting.address);
        peer.has_checked_disk = true;
        peer.newest_version = Some(greeting.get_versions().newest);
        if greeting.verified_boot == Some(own_boot.boot_id) {
            peer.verified_by = Some(sender_boot.boot_id);
        }
        Ok(Some(sender_boot))
    }
}
