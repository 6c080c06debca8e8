//! The liveness of other nodes, and the frames that are being assembled for them.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use raftsearch_identity::{NodeIdentity, WATERMARK_BYTES, has_same_sender, is_addressed_to_sender};
use raftsearch_model::{FormatVersion, NodeId};
use raftsearch_runtime::{HashMap, HashSet, Runtime, WorkBudget};
use raftsearch_transport::Lane;

use crate::failure_detector::{FailureDetector, IDLE_INTERVAL_TICKS, Timeouts};
use crate::wire::{Envelope, FRAME_HEADER_BYTES, FRAME_SERVICE, FrameHeader, ReportedHealth};
use crate::{DiskId, GroupMember, Tuning};

/// A frame is sent at once when it reaches this size.
const FRAME_FLUSH_BYTES: usize = 1 << 20;
/// With at most this many peers, each gets a frame in every tick.
const MAX_PEERS_WITHOUT_IDLING: usize = 4;
/// With more peers, the announcements of a shared round would add many frames without entries.
const MAX_PEERS_WITH_SHARED_ROUNDS: usize = 4;
/// A peer that has had no control message for this many ticks is idle.
const IDLE_DELAY_TICKS: u64 = 10;
/// The probes that a node may send at once, as when a zone falls silent, and their lasting rate.
const MAX_PROBE_BURST: i64 = 32;
const PROBES_PER_SECOND: u32 = 10;
/// The network is congested while this many peers have lately sent a late frame.
const MIN_CONGESTED_PEERS: usize = 4;
/// A process flaps if it returns from two outages within this many quorum timeouts.
const FLAPPING_WINDOW_QUORUM_TIMEOUTS: u64 = 10;
/// It is stable again this many quorum timeouts after its last outage.
const STABLE_PERIOD_QUORUM_TIMEOUTS: u64 = 5;

/// Which end of each lossy link is at fault. It affects only transfers: unlike a node with a slow disk, a lossy one
/// still stores entries, so it must count toward the majority for which a stalled leader resigns.
#[derive(Clone, Default)]
pub struct PacketLoss {
    /// Whether this node loses packets.
    pub is_local: bool,
    /// The peers that take this node's leaderships. They blame it, and so do not hand them back.
    pub successors: BTreeSet<NodeId>,
    /// The peers that this node blames.
    pub blamed_peers: BTreeSet<NodeId>,
}

/// A connected peer from which a frame has arrived.
pub(crate) struct Peer {
    pub disk: DiskId,
    pub health: ReportedHealth,
    is_live: bool,
    detector: FailureDetector,
}

/// The history of one process of a peer, across its connections.
struct PeerProcess {
    /// The watermark of its first frame, which identifies it.
    watermark: [u8; WATERMARK_BYTES],
    disk: DiskId,
    /// Counts the processes of all peers from 1, in the order of their first frames.
    number: u64,
    first_frame_tick: u64,
    /// The tick at which it last became live after a timeout or a disconnection.
    revival_tick: Option<u64>,
    flapping_end_tick: u64,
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
    /// Whether the next frame asks for an answer.
    is_probing: bool,
    /// Whether the next frame announces a round.
    announces_round: bool,
}

pub(crate) struct Peers {
    identity: NodeIdentity,
    peers: HashMap<NodeId, Peer>,
    processes: HashMap<NodeId, PeerProcess>,
    process_count: u64,
    /// The disks from which this process has accepted a frame.
    pub known_disks: HashSet<DiskId>,
    outboxes: HashMap<NodeId, Outbox>,
    /// For each lane, the peers whose frame the next flush sends. It may contain duplicates.
    pending_frames: [Vec<NodeId>; 2],
    tick: u64,
    clock_tick: u64,
    timeouts: Timeouts,
    probe_budget: WorkBudget,
    /// What this node reports about itself.
    pub own_health: ReportedHealth,
    pub has_read_backlog: bool,
    pub packet_loss: PacketLoss,
    pub has_liveness_changed: bool,
    pub is_network_congested: bool,
    frame_counter: metrics::Counter,
    message_counter: metrics::Counter,
}

impl Peers {
    pub fn new(identity: NodeIdentity, tuning: &Tuning, runtime: &Runtime) -> Self {
        Self {
            identity,
            peers: HashMap::default(),
            processes: HashMap::default(),
            process_count: 0,
            known_disks: HashSet::default(),
            outboxes: HashMap::default(),
            pending_frames: Default::default(),
            tick: 0,
            clock_tick: 0,
            timeouts: Timeouts::new(tuning),
            probe_budget: WorkBudget::with_refill(MAX_PROBE_BURST, PROBES_PER_SECOND, &runtime.clock),
            own_health: ReportedHealth::default(),
            has_read_backlog: false,
            packet_loss: PacketLoss::default(),
            has_liveness_changed: false,
            is_network_congested: false,
            frame_counter: metrics::counter!("raftsearch_raft_frames_sent_total"),
            message_counter: metrics::counter!("raftsearch_raft_messages_sent_total"),
        }
    }

    pub fn get_identity(&self) -> &NodeIdentity {
        &self.identity
    }

    /// Returns whether a process on the disk of `member` sends frames, or may at least answer a small message.
    pub fn may_be_running(&self, member: &GroupMember) -> bool {
        self.get_live_member(member).is_some() || self.identity.may_peer_be_running(member.node, member.disk)
    }

    /// Returns whether the process that last greeted as `node` sent a frame before `tick`. It may have disconnected since.
    pub fn is_same_process_since(&self, node: NodeId, tick: u64) -> bool {
        self.processes.get(&node).is_some_and(|process| {
            process.first_frame_tick < tick && self.identity.is_from_current_process(node, &process.watermark)
        })
    }

    /// Returns how many processes of peers have sent this node a frame.
    pub fn get_process_count(&self) -> u64 {
        self.process_count
    }

    /// Returns whether the process on the disk of `member` is none of the first `process_count` ones.
    pub fn is_process_after(&self, member: &GroupMember, process_count: u64) -> bool {
        self.process_count > process_count
            && self.processes.get(&member.node).is_some_and(|it| it.number > process_count && it.disk == member.disk)
    }

    /// Returns whether the process of `node` has had repeated outages, and no stable period since.
    pub fn is_flapping(&self, node: NodeId) -> bool {
        self.processes.get(&node).is_some_and(|process| self.tick < process.flapping_end_tick)
    }

    /// Records the process that has sent `watermark`, and returns whether it is new. That discards the messages for its
    /// predecessor.
    fn record_process(&mut self, node: NodeId, disk: DiskId, watermark: [u8; WATERMARK_BYTES]) -> bool {
        if self.processes.get(&node).is_some_and(|process| has_same_sender(&process.watermark, &watermark)) {
            return false;
        }
        self.process_count += 1;
        let (number, first_frame_tick) = (self.process_count, self.tick);
        let process =
            PeerProcess { watermark, disk, number, first_frame_tick, revival_tick: None, flapping_end_tick: 0 };
        self.processes.insert(node, process);
        self.outboxes.remove(&node);
        self.has_liveness_changed = true;
        true
    }

    /// Records that a known process of `node` has become live again.
    fn record_revival(&mut self, node: NodeId) {
        let (tick, quorum_ticks) = (self.tick, self.timeouts.quorum_ticks);
        let is_recent = |previous_tick| tick <= previous_tick + FLAPPING_WINDOW_QUORUM_TIMEOUTS * quorum_ticks;
        if let Some(process) = self.processes.get_mut(&node)
            && process.revival_tick.replace(tick).is_some_and(is_recent)
        {
            process.flapping_end_tick = tick + STABLE_PERIOD_QUORUM_TIMEOUTS * quorum_ticks;
        }
    }

    /// Records a frame from `node`, and returns the sender's disk id, or `None` if the frame must be dropped.
    pub fn accept_frame(&mut self, node: NodeId, header: &FrameHeader) -> Option<DiskId> {
        let disk = self.identity.accept_watermark(node, &header.watermark)?;
        let peer = match self.peers.entry(node) {
            Entry::Occupied(entry) => entry.into_mut(),
            // A frame that another lane delivers after the disconnection would revive a dead leader.
            Entry::Vacant(_) if !self.identity.get_transport().is_connected(node) => return None,
            Entry::Vacant(entry) => {
                self.known_disks.insert(disk);
                let detector = FailureDetector::new(self.timeouts, self.tick);
                entry.insert(Peer { disk, health: header.health, is_live: false, detector })
            }
        };
        (peer.disk, peer.health) = (disk, header.health);
        let was_silent = peer.detector.must_report_silence(self.tick);
        peer.detector.record_frame(self.tick, header.is_idle, header.is_receiving_no_frames);
        let has_revived = !peer.is_live && peer.detector.is_live(self.tick);
        peer.is_live |= has_revived;
        let is_live = peer.is_live;
        self.has_liveness_changed |= has_revived;
        let is_new_process = self.record_process(node, disk, header.watermark);
        if has_revived && !is_new_process {
            self.record_revival(node);
        }
        if has_revived || is_new_process || was_silent || header.is_probe {
            self.send_empty_frame(node);
        }
        is_live.then_some(disk)
    }

    pub fn mark_disconnected(&mut self, node: NodeId) {
        self.outboxes.remove(&node);
        self.has_liveness_changed |= self.peers.remove(&node).is_some();
    }

    /// Returns for how many ticks `node` may have been silent when it times out. An idle peer is noticed late.
    pub fn count_silent_ticks(&self, node: NodeId) -> u64 {
        let frame_age = self.peers.get(&node).map_or(0, |peer| self.tick - peer.detector.frame_tick);
        frame_age.max(self.get_timeout_ticks(node))
    }

    /// Returns the ticks of silence after which `node` times out.
    pub fn get_timeout_ticks(&self, node: NodeId) -> u64 {
        self.peers
            .get(&node)
            .map_or(self.timeouts.election_ticks, |peer| peer.detector.get_allowed_silence_ticks(self.tick))
    }

    /// Returns `node` unless it has timed out.
    pub fn get_live_peer(&self, node: NodeId) -> Option<&Peer> {
        self.peers.get(&node).filter(|peer| peer.is_live)
    }

    /// Returns the node of `member` if it is live and still has the member's disk.
    pub fn get_live_member(&self, member: &GroupMember) -> Option<&Peer> {
        self.get_live_peer(member.node).filter(|peer| peer.disk == member.disk)
    }

    /// Returns whether the node of `member` was heard within the quorum timeout and still has the member's disk.
    pub fn is_reachable(&self, member: &GroupMember) -> bool {
        self.peers
            .get(&member.node)
            .is_some_and(|peer| peer.detector.is_reachable(self.tick) && peer.disk == member.disk)
    }

    pub fn list_live_peers(&self) -> HashSet<NodeId> {
        self.peers.keys().copied().filter(|&node| self.get_live_peer(node).is_some()).collect()
    }

    /// Returns the live peers that decline leaderships.
    pub fn iter_degraded_peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|(_, peer)| peer.is_live && peer.health.declines_leadership).map(|(&node, _)| node)
    }

    /// Returns the live peers whose disks are full.
    pub fn iter_full_peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|(_, peer)| peer.is_live && peer.health.is_disk_full).map(|(&node, _)| node)
    }

    /// Returns the live peers whose disks hang.
    pub fn iter_hung_peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|(_, peer)| peer.is_live && peer.health.is_disk_hung).map(|(&node, _)| node)
    }

    /// Opens this tick's frames, and returns the peers that have just timed out. `clock_tick` is the time in heartbeat
    /// intervals, which includes missed ticks.
    pub fn advance_tick(&mut self, tick: u64, clock_tick: u64) -> Vec<NodeId> {
        self.tick = tick;
        let mut expired = Vec::new();
        let late_count = self.peers.values().filter(|peer| peer.detector.has_late_frame(tick)).count();
        self.is_network_congested = late_count >= MIN_CONGESTED_PEERS;
        for (&node, peer) in &mut self.peers {
            peer.detector.check_traffic(tick, || self.identity.get_transport().count_received_frames(node));
            if peer.is_live && !peer.detector.is_live(tick) {
                peer.is_live = false;
                self.identity.get_transport().report_silence(node);
                expired.push(node);
            }
        }
        self.has_liveness_changed |= !expired.is_empty();
        // Idle peers take turns, so that a large cluster causes no burst of frames. The turns follow the clock, so that
        // after a stall this node is at once heard by every peer that has missed it.
        let previous_clock_tick = std::mem::replace(&mut self.clock_tick, clock_tick);
        let count_turns =
            |node: NodeId, clock_tick: u64| (clock_tick + node % IDLE_INTERVAL_TICKS) / IDLE_INTERVAL_TICKS;
        let is_due = |node| count_turns(node, clock_tick) > count_turns(node, previous_clock_tick);
        let outboxes = self.outboxes.iter();
        let nodes: Vec<NodeId> = outboxes
            .filter(|&(&node, outbox)| !outbox.is_idle || !outbox.control.is_empty() || is_due(node))
            .map(|(&node, _)| node)
            .collect();
        nodes.into_iter().for_each(|node| self.send_empty_frame(node));
        expired
    }

    /// Asks the idle peers among `late_nodes` for a frame, so that they time out as soon as a peer that shares a group would.
    ///
    /// Each node comes with its count of received frames at the time of its late call. A peer that has sent anything since
    /// is only slow. Among the others, the budget goes first to the least recently probed.
    pub fn probe_nodes(&mut self, late_nodes: BTreeMap<NodeId, u32>) {
        let get_probe_tick = |(node, frame_count)| {
            let peer = self.get_live_peer(node).filter(|peer| peer.detector.needs_probe(self.tick))?;
            let is_silent = self.identity.get_transport().count_received_frames(node) == frame_count;
            is_silent.then_some((peer.detector.probe_tick, node))
        };
        let candidates = BTreeSet::from_iter(late_nodes.into_iter().filter_map(get_probe_tick));
        for (_, node) in candidates {
            let Some(peer) = self.peers.get_mut(&node).filter(|_| self.probe_budget.try_withdraw(1)) else { break };
            peer.detector.record_probe(self.tick);
            self.outboxes.entry(node).or_default().is_probing = true;
            self.send_empty_frame(node);
        }
    }

    /// Returns whether this node starts its rounds together with its peers.
    pub fn can_share_rounds(&self) -> bool {
        (1..=MAX_PEERS_WITH_SHARED_ROUNDS).contains(&self.peers.len())
            && self.identity.get_cluster_version() >= FormatVersion::V4
    }

    /// Sends each live peer a replication frame that announces a round, even one without messages.
    pub fn announce_round(&mut self) {
        for node in self.list_live_peers() {
            self.outboxes.entry(node).or_default().announces_round = true;
            self.open_frame(node, Lane::Replication);
        }
        self.flush(Lane::Replication);
    }

    /// Makes the next flush send a control frame to `node`, even one without messages.
    pub fn send_empty_frame(&mut self, node: NodeId) {
        self.open_frame(node, Lane::Control);
    }

    /// Adds `envelope` to the next frame for the node of `recipient`, if that node is known to have the recipient's disk.
    pub fn send_to_member(&mut self, recipient: &GroupMember, lane: Lane, envelope: &Envelope) {
        if self.peers.get(&recipient.node).is_some_and(|peer| peer.disk == recipient.disk) {
            self.send_to_node(recipient.node, lane, envelope);
        }
    }

    pub fn send_to_node(&mut self, node: NodeId, lane: Lane, envelope: &Envelope) {
        if lane == Lane::Control {
            self.outboxes.entry(node).or_default().last_control_tick = self.tick;
        }
        self.send_without_ending_idleness(node, lane, envelope);
    }

    /// Like [`Peers::send_to_node`], but an idle peer gets one frame, and not one in each of the next [`IDLE_DELAY_TICKS`].
    pub fn send_without_ending_idleness(&mut self, node: NodeId, lane: Lane, envelope: &Envelope) {
        self.message_counter.increment(1);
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

    pub fn has_pending_frames(&self, lane: Lane) -> bool {
        !self.pending_frames[get_lane_index(lane)].is_empty()
    }

    /// Sends the pending frames of `lane`.
    pub fn flush(&mut self, lane: Lane) {
        while let Some(node) = self.pending_frames[get_lane_index(lane)].pop() {
            self.send_frame(node, lane);
        }
    }

    fn open_frame(&mut self, node: NodeId, lane: Lane) -> &mut Vec<u8> {
        let outbox = self.outboxes.entry(node).or_default();
        if !std::mem::replace(&mut outbox.is_pending[get_lane_index(lane)], true) {
            self.pending_frames[get_lane_index(lane)].push(node);
        }
        outbox.open_frame(lane)
    }

    fn send_frame(&mut self, node: NodeId, lane: Lane) {
        let Some(outbox) = self.outboxes.get_mut(&node) else { return };
        let is_idle =
            self.peers.len() > MAX_PEERS_WITHOUT_IDLING && self.tick >= outbox.last_control_tick + IDLE_DELAY_TICKS;
        outbox.is_idle = is_idle;
        let announces_round = std::mem::take(&mut outbox.announces_round);
        outbox.is_pending[get_lane_index(lane)] = false;
        let frame = if lane == Lane::Control { &mut outbox.control } else { &mut outbox.replication };
        if !frame.is_empty()
            && let Some(watermark) = self.identity.create_watermark(node)
        {
            // The groups have not learned of a process that has sent no frame yet, so their messages are not meant for it.
            if !self.processes.get(&node).is_some_and(|process| is_addressed_to_sender(&watermark, &process.watermark))
            {
                frame.truncate(FRAME_HEADER_BYTES);
            }
            let is_receiving_no_frames =
                self.peers.get(&node).is_some_and(|peer| peer.detector.must_report_silence(self.tick));
            let is_probe = std::mem::take(&mut outbox.is_probing);
            let Self { own_health: health, has_read_backlog, .. } = *self;
            FrameHeader {
                watermark,
                health,
                is_idle,
                is_receiving_no_frames,
                is_probe,
                has_read_backlog,
                announces_round,
            }
            .encode_into(frame);
            // A frame that cannot be queued counts as lost, and heartbeats trigger the retransmission.
            if self.identity.get_transport().send(node, lane, FRAME_SERVICE, frame).is_ok() {
                self.frame_counter.increment(1);
            }
        }
        frame.clear();
        frame.shrink_to(2 * FRAME_FLUSH_BYTES);
    }
}

fn get_lane_index(lane: Lane) -> usize {
    usize::from(lane == Lane::Control)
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
