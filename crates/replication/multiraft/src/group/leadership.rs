//! A leader's view of its followers, its quorum check, and leadership transfers.

use std::collections::VecDeque;

use raft::eraftpb::{Message, MessageType};
use raft::{INVALID_ID, ProgressState};
use raftsearch_model::{LogIndex, NodeId};

use super::{Context, Group, QUIESCENT_TICK_INTERVAL};
use crate::driver::ReadSender;
use crate::wire::Position;
use crate::{Configuration, GroupMember, ReplicaId};

/// A follower counts as responsive while its last heartbeat response is at most this old.
const RESPONSIVE_TICKS: u64 = QUIESCENT_TICK_INTERVAL + 2;
/// A voter campaigns 4 to 8 campaign intervals after its vote. So it would depose a successor with a longer round trip
/// than this many, before that one's first message arrives.
const MAX_TRANSFER_ROUND_TRIP_INTERVALS: u32 = 5;

/// What the leader knows about one other member, besides its progress in `raft-rs`.
pub(super) struct Follower {
    pub member: GroupMember,
    /// The tick of its last heartbeat response, or at which the leader began to track it.
    pub response_tick: u64,
    pub has_answered: bool,
    pub is_ready: bool,
    /// Its commit index in the response that set `is_ready`.
    pub commit_index: LogIndex,
    /// Its matched index at its previous heartbeat response.
    pub previous_matched_index: LogIndex,
    /// The consecutive heartbeat responses at which it lagged and had made no progress.
    pub stalled_count: u32,
    /// The appends that it has rejected since it last made progress.
    pub rejection_count: u32,
    /// Whether entries for it are being read from the WAL.
    pub is_reading: bool,
    /// The highest count of processes in a [probe](super::restarted_voters) that it has answered.
    pub confirmed_process_count: u64,
}

impl Follower {
    fn new(member: GroupMember, tick: u64) -> Self {
        Self {
            member,
            response_tick: tick,
            has_answered: false,
            is_ready: false,
            commit_index: 0,
            previous_matched_index: 0,
            stalled_count: 0,
            rejection_count: 0,
            is_reading: false,
            confirmed_process_count: 0,
        }
    }

    /// Returns whether its node may lack the replica. One that has answered is still lost if its node crashes before
    /// its creation is durable.
    pub fn may_be_absent(&self, tick: u64) -> bool {
        !self.has_answered || tick > self.response_tick + RESPONSIVE_TICKS
    }
}

/// The state that lasts as long as one term of leadership.
pub(super) struct Leadership {
    pub term: u64,
    pub followers: Vec<Follower>,
    pub announced_commit_index: LogIndex,
    /// The ReadIndex requests that wait for a majority, by context. A context is unique within the term.
    pub reads: VecDeque<(u64, Vec<ReadSender>)>,
    pub next_read_context: u64,
    /// An entry that was appended after the current configuration took effect.
    pub configuration_barrier: Option<LogIndex>,
    /// See [`Group::has_jump`].
    pub has_jump: bool,
    /// The commit index at the previous tick.
    previous_commit_index: LogIndex,
    transfer_tick: Option<u64>,
    /// Since when it has [probed](super::restarted_voters) because of a restarted voter.
    pub probe_tick: Option<u64>,
}

impl Leadership {
    /// `first` is the empty entry with which the term begins.
    pub fn new(first: Position, configuration: &Configuration, leader: ReplicaId, tick: u64, has_jump: bool) -> Self {
        let mut leadership = Self {
            term: first.term,
            followers: Vec::new(),
            announced_commit_index: 0,
            reads: VecDeque::new(),
            next_read_context: 0,
            configuration_barrier: Some(first.index),
            has_jump,
            previous_commit_index: 0,
            transfer_tick: None,
            probe_tick: None,
        };
        leadership.update_followers(configuration, leader, tick);
        leadership
    }

    pub fn update_followers(&mut self, configuration: &Configuration, leader: ReplicaId, tick: u64) {
        self.followers.retain(|follower| configuration.find_member(follower.member.replica).is_some());
        for member in configuration.iter_members().filter(|member| member.replica != leader) {
            if self.get_follower(member.replica).is_none() {
                self.followers.push(Follower::new(*member, tick));
            }
        }
    }

    pub fn get_follower(&self, replica: ReplicaId) -> Option<&Follower> {
        self.followers.iter().find(|follower| follower.member.replica == replica)
    }

    /// Returns whether `replica` is the leader, or has responded within the quorum timeout.
    pub fn is_in_contact(&self, context: &Context, replica: ReplicaId) -> bool {
        self.get_follower(replica).is_none_or(|follower| context.tick <= follower.response_tick + context.quorum_ticks)
    }
}

impl Group {
    /// Returns `replica` if this replica leads in `term`.
    pub(super) fn find_follower(&mut self, term: u64, replica: ReplicaId) -> Option<&mut Follower> {
        let is_current = self.is_leader() && self.raft.term == term;
        let leadership = self.leadership.as_mut().filter(|leadership| is_current && leadership.term == term)?;
        leadership.followers.iter_mut().find(|follower| follower.member.replica == replica)
    }

    /// Returns whether this replica leads a log that ends with a jump.
    pub(super) fn awaits_jump(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| leadership.has_jump)
    }

    /// Returns whether `replica` responds, is ready, and has the entries that were committed one tick ago.
    pub(super) fn is_caught_up(&self, context: &Context, replica: ReplicaId) -> bool {
        let Some(leadership) = &self.leadership else { return false };
        let Some(follower) = leadership.get_follower(replica) else { return replica == self.raft.id };
        follower.is_ready
            && !follower.may_be_absent(context.tick)
            && self.raft.prs().get(replica).is_some_and(|progress| {
                progress.state == ProgressState::Replicate && progress.matched >= leadership.previous_commit_index
            })
    }

    /// Prefers a caught-up follower, so that the leader's disk and network stay free.
    pub(super) fn select_snapshot_source(&self, context: &Context, recipient: &GroupMember) -> NodeId {
        let sources = self.configuration.iter_voters().filter(|voter| {
            ![self.raft.id, recipient.replica].contains(&voter.replica)
                && self.is_caught_up(context, voter.replica)
                && context.peers.get_live_member(voter).is_some_and(|peer| !peer.health.declines_leadership)
        });
        sources.min_by_key(|voter| self.get_leader_rank(voter)).map_or(context.shared.node, |voter| voter.node)
    }

    pub(super) fn tick_leader(&mut self, context: &mut Context) {
        if self.probe_for_restarted_voters(context)
            || self.resign_if_commit_is_stalled(context)
            || self.resign_if_entries_are_refused(context)
        {
            return;
        }
        let Some(leadership) = &self.leadership else { return };
        let is_in_contact = |voter: &GroupMember| leadership.is_in_contact(context, voter.replica);
        if !self.configuration.has_quorum(is_in_contact) && !self.has_survivor_quorum(context, is_in_contact) {
            tracing::debug!(group = %self.id, term = self.raft.term, "stepping down without a majority");
            return self.raft.become_follower(self.raft.term, INVALID_ID);
        }
        let transfer_age = leadership.transfer_tick.map_or(u64::MAX, |tick| context.tick - tick);
        if transfer_age > context.election_ticks {
            self.raft.abort_leader_transfer();
        }
        if !leadership.reads.is_empty() {
            // Repeats the newest read probe, which may have been lost.
            self.raft.bcast_heartbeat();
        }
        self.send_heartbeats(context);
        if transfer_age > 2 * context.quorum_ticks && !self.awaits_jump() {
            self.transfer_if_misplaced(context);
        }
        if self.raft.lead_transferee.is_none() && !self.awaits_jump() {
            self.confirm_configuration();
            self.propose_next_configuration(context);
        }
        if let Some(leadership) = &mut self.leadership {
            leadership.previous_commit_index = self.raft.raft_log.committed;
        }
    }

    /// Hands the leadership to the preferred leader, or to any fit voter if this replica should not keep it.
    fn transfer_if_misplaced(&mut self, context: &mut Context) {
        let is_outgoing = !self.configuration.voters.iter().any(|voter| voter.replica == self.raft.id);
        let must_leave = is_outgoing || self.declines_leadership(context);
        let preferred_leader = self.get_target().preferred_leader;
        let is_preferred = preferred_leader.is_none_or(|node| node == context.shared.node);
        let packet_loss = &context.peers.packet_loss;
        let should_stay = is_preferred && packet_loss.successors.is_empty();
        if !must_leave && (should_stay || context.transfer_budget == 0 || self.raft.has_pending_conf()) {
            return;
        }
        // An election that waits for this node's slow vote is an outage, and the next leader needs the same disk.
        let can_lead = !is_outgoing && !self.handle.is_damaged() && !self.is_stalled(context);
        let is_live_peer = |voter: &GroupMember| context.peers.get_live_member(voter).is_some();
        if context.has_slow_appends && can_lead && !self.configuration.has_quorum(is_live_peer) {
            return;
        }
        let max_round_trip = context.shared.tuning.campaign_interval * MAX_TRANSFER_ROUND_TRIP_INTERVALS;
        let is_near = |node| context.peers.get_identity().get_transport().is_round_trip_within(node, max_round_trip);
        let successors = self.configuration.voters.iter().filter(|voter| {
            voter.replica != self.raft.id
                && (must_leave || preferred_leader == Some(voter.node) || packet_loss.successors.contains(&voter.node))
                && (must_leave || !packet_loss.blamed_peers.contains(&voter.node))
                && (must_leave || !context.peers.is_flapping(voter.node))
                && self.is_caught_up(context, voter.replica)
                && context.peers.get_live_member(voter).is_some_and(|peer| !peer.health.declines_leadership)
                && (must_leave || is_near(voter.node))
        });
        let Some(&successor) = successors.min_by_key(|voter| self.get_leader_rank(voter)) else { return };
        tracing::debug!(group = %self.id, node = successor.node, "transferring the leadership");
        context.transfer_budget = context.transfer_budget.saturating_sub(1);
        context.metrics.transfers.increment(1);
        if let Some(leadership) = &mut self.leadership {
            leadership.transfer_tick = Some(context.tick);
        }
        let msg_type = MessageType::MsgTransferLeader;
        let _ = self.raft.step(Message { msg_type, from: successor.replica, ..Message::default() });
    }

    /// Returns whether this replica leads, and a live voter could take over.
    pub fn has_possible_successor(&self, context: &Context) -> bool {
        self.is_leader()
            && self.has_quorum_contact(context)
            && self
                .configuration
                .voters
                .iter()
                .any(|voter| context.peers.get_live_member(voter).is_some_and(|peer| !peer.health.declines_leadership))
    }

    /// Returns whether this replica has just stepped down, and its proposals are not decided yet.
    pub fn is_draining(&self) -> bool {
        self.abandon_tick.is_some() && self.handle.update_tail(|tail| tail.has_proposals())
    }
}
