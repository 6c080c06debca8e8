//! Heartbeats, and the timeouts of a follower.
//!
//! A heartbeat names its group and term, so a follower never stays attached to a former leader just because that
//! leader's node is alive. For an idle group, a heartbeat costs a few comparisons and does not reach `raft-rs`.

use std::sync::atomic::Ordering::Relaxed;

use raft::eraftpb::{Message, MessageType};
use raft::{INVALID_ID, ProgressState, StateRole};
use raftsearch_transport::Lane;

use super::{Action, Context, Group, QUIESCENT_TICK_INTERVAL};
use crate::handle::ABSENT;
use crate::wire::{Body, Position, SnapshotAdvice};
use crate::{GroupMember, ReplicaId};

impl Group {
    /// Tells the followers a new commit index at once, in order with their entries.
    pub(super) fn announce_commit_index(&mut self, context: &mut Context, informed_followers: &[ReplicaId]) {
        let commit_index = self.raft.raft_log.committed;
        let Some(leadership) = &mut self.leadership else { return };
        if std::mem::replace(&mut leadership.announced_commit_index, commit_index) == commit_index {
            return;
        }
        let commit = self.get_commit_position();
        for member in self.configuration.iter_members().filter(|member| member.replica != self.raft.id) {
            let progress = self.raft.prs().get(member.replica);
            if !informed_followers.contains(&member.replica)
                && progress.is_some_and(|progress| progress.state == ProgressState::Replicate)
            {
                self.send_now(context, member, Lane::Replication, Body::CommitNotice { commit });
            }
        }
    }

    pub(super) fn send_heartbeats(&self, context: &mut Context) {
        let commit = self.get_commit_position();
        for follower in self.leadership.iter().flat_map(|leadership| &leadership.followers) {
            let min_index = self.raft.store().get_start_index();
            let progress = self.raft.prs().get(follower.member.replica);
            let is_required = progress.is_some_and(|progress| progress.next_idx <= min_index);
            let snapshot = (is_required || follower.may_be_absent(context.tick)).then(|| SnapshotAdvice {
                min_index,
                source: self.select_snapshot_source(context, &follower.member),
                is_required,
            });
            self.send_now(context, &follower.member, Lane::Control, Body::Heartbeat { commit, snapshot });
        }
    }

    /// Returns whether the group must be processed.
    pub(super) fn handle_heartbeat(
        &mut self,
        context: &mut Context,
        leader: GroupMember,
        term: u64,
        commit: Position,
        snapshot: Option<SnapshotAdvice>,
    ) -> bool {
        if self.halt_if_diverged(context, &leader, commit) {
            return true;
        }
        if term < self.raft.term {
            return false;
        }
        let mut has_changed = self.raft.leader_id != leader.replica;
        if term > self.raft.term || self.raft.state != StateRole::Follower {
            self.raft.become_follower(term, leader.replica);
            has_changed = true;
        }
        self.raft.leader_id = leader.replica;
        self.election.contact_tick = context.tick;
        self.stalls.record_leader_commit(commit.index, context.tick);
        has_changed |= self.raft.raft_log.maybe_commit(commit.index, commit.term);

        let commit_index = self.raft.raft_log.committed;
        // Only a leader that has committed in its own term knows the whole committed log.
        let is_current = commit.term == term && commit_index >= commit.index;
        if is_current {
            self.confirm_log_is_current(context);
            self.record_current_leader(context);
            self.rollback_guard.record_complete_log(context.tick, self.raft.raft_log.last_index(), &self.handle);
        }
        // A snapshot may have covered the refused entries, so that no later append ends the refusal.
        let is_caught_up =
            is_current && self.space_refusal_tick.is_none_or(|tick| context.tick >= tick + context.quorum_ticks);
        if is_caught_up && self.handle.ready_index.load(Relaxed) == ABSENT && !self.is_removed() {
            self.set_ready_index(context, commit.index);
        }
        match snapshot.filter(|advice| advice.is_required) {
            Some(advice) if commit_index < advice.min_index => {
                self.set_ready_index(context, ABSENT);
                context.actions.push((self.id, Action::FetchSnapshot(advice)));
            }
            Some(_) => {
                // The snapshot is installed, so the leader can continue from the commit index.
                let msg_type = MessageType::MsgAppendResponse;
                let (from, to, index) = (self.raft.id, leader.replica, commit_index);
                self.raft.msgs.push(Message { msg_type, from, to, term, index, commit: index, ..Message::default() });
                has_changed = true;
            }
            None => {}
        }
        has_changed
    }

    /// The response travels in the next tick's frame. Its term makes a deposed leader step down.
    pub(super) fn queue_heartbeat_response(&self, context: &mut Context, leader: &GroupMember) {
        let is_ready = self.handle.is_ready()
            && !self.handle.is_cold()
            && !self.is_stalled(context)
            && !self.delays_removal_of_peers(context);
        let body = Body::HeartbeatResponse { commit: self.get_commit_position(), is_ready };
        context.peers.send_with_next_tick(leader.node, &self.create_envelope(leader.replica, body));
    }

    /// Returns whether the group must be processed.
    pub(super) fn handle_heartbeat_response(
        &mut self,
        context: &mut Context,
        sender: GroupMember,
        term: u64,
        commit: Position,
        is_ready: bool,
    ) -> bool {
        if self.halt_if_diverged(context, &sender, commit) {
            return true;
        }
        if term > self.raft.term {
            self.raft.become_follower(term, INVALID_ID);
            return true;
        }
        let Some(follower) = self.find_follower(term, sender.replica) else { return false };
        (follower.response_tick, follower.has_answered) = (context.tick, true);
        (follower.is_ready, follower.commit_index) = (is_ready, commit.index);
        self.retransmit_if_stalled(sender.replica)
    }

    /// Halts the group if `commit`, which `peer` has committed, contradicts the local committed log. Only the use of a
    /// rolled-back disk that no peer could detect in time leads there.
    pub(super) fn halt_if_diverged(&mut self, context: &mut Context, peer: &GroupMember, commit: Position) -> bool {
        let own = self.get_commit_position();
        let has_diverged = if crate::jump::may_span_jump(commit, own) {
            false
        } else if commit.index >= own.index {
            commit.term < own.term || (commit.index == own.index && commit.term != own.term)
        } else {
            let log = self.raft.store();
            // The terms of entries that are not yet in the log's store are compared at the next heartbeat.
            let is_stored = commit.index < self.raft.raft_log.unstable.offset;
            commit.term > own.term || (is_stored && log.get_term(commit.index).is_some_and(|term| term != commit.term))
        };
        if has_diverged {
            self.halt(context, &format!("node {} has committed {commit:?}, which contradicts {own:?}", peer.node));
        }
        has_diverged
    }

    /// The silence of the leader's whole node is noticed sooner, through [`Group::handle_node_timeout`].
    pub(super) fn tick_follower(&mut self, context: &mut Context) {
        let leader = self.find_route(self.raft.leader_id);
        let timeout_ticks =
            leader.map_or(context.election_ticks, |leader| context.peers.get_timeout_ticks(leader.node));
        if context.tick <= self.election.contact_tick + timeout_ticks + QUIESCENT_TICK_INTERVAL {
            return;
        }
        if self.raft.leader_id != INVALID_ID {
            tracing::debug!(group = %self.id, term = self.raft.term, "the leader timed out");
            context.metrics.leader_timeouts.increment(1);
            self.suspect_leader();
        }
        self.inquire_about_removal(context);
    }

    pub(super) fn tick_halted(&mut self, context: &mut Context) {
        for member in self.configuration.iter_members().filter(|member| member.replica != self.raft.id) {
            self.send_now(context, member, Lane::Control, Body::Halt);
        }
        self.inquire_about_removal(context);
    }
}
