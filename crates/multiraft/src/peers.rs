//! The liveness of other nodes, and the frames that are being assembled for them.

use raftsearch_model::NodeId;
use raftsearch_recovery::Recovery;
use raftsearch_runtime::{HashMap, HashSet};
use raftsearch_transport::Lane;

use crate::wire::{Envelope, FRAME_HEADER_BYTES, FRAME_SERVICE, FrameHeader, NodeHealth};
use crate::{DiskId, Member, Tuning};

/// A frame is sent at once when it reaches this size.
const FRAME_FLUSH_BYTES: usize = 1 << 20;
/// A peer that has had no control message for this many ticks is idle, and gets a frame only once in as many.
const IDLE_INTERVAL_TICKS: u64 = 10;
/// With at most this many peers, each gets a frame in every tick.
const MAX_PEERS_WITHOUT_IDLING: usize = 4;

/// A connected peer from which a frame has arrived.
pub(crate) struct Peer {
    pub disk: DiskId,
    pub health: NodeHealth,
    /// The tick from which the peer counts as silent. Counting ticks instead of time keeps a stall of this node from
    /// being blamed on its peers.
    silence_tick: u64,
}

#[derive(Default)]
struct Outbox {
    control: Vec<u8>,
    replication: Vec<u8>,
    /// Whether the replication frame and the control frame are in `pending_frames`.
    is_pending: [bool; 2],
    last_control_tick: u64,
    /// What the last frame has announced.
    is_idle: bool,
}

pub(crate) struct Peers {
    recovery: Recovery,
    peers: HashMap<NodeId, Peer>,
    outboxes: HashMap<NodeId, Outbox>,
    /// The frames that the next flush sends. It may contain duplicates.
    pending_frames: Vec<(NodeId, Lane)>,
    tick: u64,
    alive_ticks: u64,
    reachable_ticks: u64,
    /// What this node reports about itself.
    pub own_health: NodeHealth,
    pub has_liveness_changed: bool,
    frame_counter: metrics::Counter,
    message_counter: metrics::Counter,
}

impl Peers {
    pub fn new(recovery: Recovery, tuning: &Tuning) -> Self {
        Self {
            recovery,
            peers: HashMap::default(),
            outboxes: HashMap::default(),
            pending_frames: Vec::new(),
            tick: 0,
            alive_ticks: tuning.count_ticks(tuning.election_timeout),
            reachable_ticks: tuning.count_ticks(tuning.quorum_timeout),
            own_health: NodeHealth::default(),
            has_liveness_changed: false,
            frame_counter: metrics::counter!("raftsearch_raft_frames_sent_total"),
            message_counter: metrics::counter!("raftsearch_raft_messages_sent_total"),
        }
    }

    /// Records a frame from `node`, and returns the sender's disk id, or `None` if the frame must be dropped.
    pub fn accept_frame(&mut self, node: NodeId, header: &FrameHeader) -> Option<DiskId> {
        let disk = self.recovery.accept_watermark(node, &header.watermark)?;
        if !self.peers.contains_key(&node) {
            // A frame that another lane delivers after the disconnection would revive a dead leader.
            if !self.recovery.get_transport().is_connected(node) {
                return None;
            }
            self.send_empty_frame(node);
        }
        let silence_tick = self.tick + if header.is_idle { IDLE_INTERVAL_TICKS } else { 0 };
        let previous = self.peers.insert(node, Peer { disk, health: header.health, silence_tick });
        self.has_liveness_changed |= previous.is_none_or(|peer| self.tick > peer.silence_tick + self.alive_ticks);
        Some(disk)
    }

    pub fn mark_disconnected(&mut self, node: NodeId) {
        self.outboxes.remove(&node);
        self.has_liveness_changed |= self.peers.remove(&node).is_some();
    }

    /// Returns `node` if it was heard within the election timeout.
    pub fn get_live_peer(&self, node: NodeId) -> Option<&Peer> {
        self.peers.get(&node).filter(|peer| self.tick <= peer.silence_tick + self.alive_ticks)
    }

    /// Returns the node of `member` if it is live and still has the member's disk.
    pub fn get_live_member(&self, member: &Member) -> Option<&Peer> {
        self.get_live_peer(member.node).filter(|peer| peer.disk == member.disk)
    }

    /// Returns whether the node of `member` was heard within the quorum timeout and still has the member's disk.
    pub fn is_reachable(&self, member: &Member) -> bool {
        self.peers
            .get(&member.node)
            .is_some_and(|peer| self.tick <= peer.silence_tick + self.reachable_ticks && peer.disk == member.disk)
    }

    pub fn list_live_peers(&self) -> HashSet<NodeId> {
        self.peers.keys().copied().filter(|&node| self.get_live_peer(node).is_some()).collect()
    }

    /// Opens this tick's frames, and returns the peers that have just timed out.
    pub fn advance_tick(&mut self, tick: u64) -> Vec<NodeId> {
        self.tick = tick;
        let expires_now = |peer: &Peer| peer.silence_tick + self.alive_ticks + 1 == tick;
        let expired: Vec<NodeId> =
            self.peers.iter().filter(|(_, peer)| expires_now(peer)).map(|(&node, _)| node).collect();
        self.has_liveness_changed |= !expired.is_empty();
        let nodes = match tick.is_multiple_of(IDLE_INTERVAL_TICKS) {
            true => self.recovery.get_transport().list_connected_peers(),
            false => self
                .outboxes
                .iter()
                .filter(|(_, outbox)| !outbox.is_idle || !outbox.control.is_empty())
                .map(|(&node, _)| node)
                .collect(),
        };
        nodes.into_iter().for_each(|node| self.send_empty_frame(node));
        expired
    }

    /// Makes the next flush send a control frame to `node`, even one without messages.
    pub fn send_empty_frame(&mut self, node: NodeId) {
        self.open_frame(node, Lane::Control);
    }

    /// Adds `envelope` to the next frame for the node of `recipient`, if that node is known to have the recipient's disk.
    pub fn send_to_member(&mut self, recipient: &Member, lane: Lane, envelope: &Envelope) {
        if self.peers.get(&recipient.node).is_some_and(|peer| peer.disk == recipient.disk) {
            self.send_to_node(recipient.node, lane, envelope);
        }
    }

    pub fn send_to_node(&mut self, node: NodeId, lane: Lane, envelope: &Envelope) {
        self.message_counter.increment(1);
        if lane == Lane::Control {
            self.outboxes.entry(node).or_default().last_control_tick = self.tick;
        }
        let frame = self.open_frame(node, lane);
        envelope.encode_into(frame);
        if frame.len() >= FRAME_FLUSH_BYTES {
            self.send_frame(node, lane);
        }
    }

    /// Adds `envelope` to the next control frame for `node`, without causing one to be sent.
    pub fn send_with_next_tick(&mut self, node: NodeId, envelope: &Envelope) {
        self.message_counter.increment(1);
        let outbox = self.outboxes.entry(node).or_default();
        outbox.last_control_tick = self.tick;
        envelope.encode_into(outbox.open_frame(Lane::Control));
    }

    /// Sends the pending frames.
    pub fn flush(&mut self) {
        while let Some((node, lane)) = self.pending_frames.pop() {
            self.send_frame(node, lane);
        }
    }

    fn open_frame(&mut self, node: NodeId, lane: Lane) -> &mut Vec<u8> {
        let outbox = self.outboxes.entry(node).or_default();
        if !std::mem::replace(&mut outbox.is_pending[usize::from(lane == Lane::Control)], true) {
            self.pending_frames.push((node, lane));
        }
        outbox.open_frame(lane)
    }

    fn send_frame(&mut self, node: NodeId, lane: Lane) {
        let Some(outbox) = self.outboxes.get_mut(&node) else { return };
        let is_idle =
            self.peers.len() > MAX_PEERS_WITHOUT_IDLING && self.tick >= outbox.last_control_tick + IDLE_INTERVAL_TICKS;
        outbox.is_idle = is_idle;
        outbox.is_pending[usize::from(lane == Lane::Control)] = false;
        let frame = outbox.get_frame(lane);
        if !frame.is_empty()
            && let Some(watermark) = self.recovery.create_watermark(node)
        {
            FrameHeader { watermark, health: self.own_health, is_idle }.encode_into(frame);
            // A frame that cannot be queued counts as lost, and heartbeats trigger the retransmission.
            if self.recovery.get_transport().send(node, lane, FRAME_SERVICE, frame).is_ok() {
                self.frame_counter.increment(1);
            }
        }
        frame.clear();
        frame.shrink_to(2 * FRAME_FLUSH_BYTES);
    }
}

impl Outbox {
    /// Returns the frame of `lane`, with space for its header.
    fn open_frame(&mut self, lane: Lane) -> &mut Vec<u8> {
        let frame = self.get_frame(lane);
        if frame.is_empty() {
            frame.resize(FRAME_HEADER_BYTES, 0);
        }
        frame
    }

    fn get_frame(&mut self, lane: Lane) -> &mut Vec<u8> {
        if lane == Lane::Control { &mut self.control } else { &mut self.replication }
    }
}
