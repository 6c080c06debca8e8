//! Routes a group's incoming and outgoing messages.

use raft::eraftpb::{Entry, Message, MessageType};
use raft::{INVALID_ID, ProgressState};
use raftsearch_transport::Lane;
use smallvec::SmallVec;

use super::restarted_voters::CONFIRMATION_CONTEXT_BIT;
use super::{Action, Context, Group};
use crate::log::LogEntry;
use crate::log_writer::BatchNumber;
use crate::terms::create_next_term;
use crate::wire::{Body, Envelope};
use crate::{GroupMember, ReplicaId};

const MAX_UNLISTED_SENDERS: usize = 8;
/// A probe is likely to be rejected or repeated, so it carries no more entries than this.
const MAX_PROBE_BYTES: u64 = 64 << 10;

/// A message that waits for a WAL batch.
pub(super) struct HeldMessage {
    batch: BatchNumber,
    recipient: GroupMember,
    envelope: Envelope,
}

/// Entries and everything that must stay in order with them use the replication lane.
fn select_lane(body: &Body) -> Lane {
    match body {
        Body::Append { .. } | Body::AppendAccepted { .. } | Body::AppendRejected { .. } => Lane::Replication,
        _ => Lane::Control,
    }
}

impl Group {
    pub(super) fn find_route(&self, replica: ReplicaId) -> Option<&GroupMember> {
        let find_unlisted = || self.unlisted_senders.iter().find(|member| member.replica == replica);
        self.configuration.find_member(replica).or_else(find_unlisted)
    }

    /// Returns whether `sender` has the node and the disk that its replica id is bound to.
    fn accept_sender(&mut self, sender: GroupMember) -> bool {
        if let Some(member) = self.find_route(sender.replica) {
            return *member == sender;
        }
        if self.unlisted_senders.len() == MAX_UNLISTED_SENDERS {
            self.unlisted_senders.remove(0);
        }
        self.unlisted_senders.push(sender);
        true
    }

    /// Handles a message for this replica. Returns whether the group must be processed.
    pub fn receive(&mut self, context: &mut Context, sender: GroupMember, envelope: Envelope) -> bool {
        if !self.accept_sender(sender) {
            return false;
        }
        let is_acknowledgement = matches!(envelope.body, Body::HeartbeatResponse { .. } | Body::AppendAccepted { .. });
        if is_acknowledgement && self.is_leader() && envelope.term == self.raft.term {
            self.confirm_log_is_current(context);
        }
        match envelope.body {
            Body::Removed => context.actions.push((self.id, Action::Remove)),
            _ if self.handle.is_halted() => {}
            Body::Halt if self.configuration.is_removed(sender.replica) => {}
            Body::Halt => self.halt(context, &format!("its replica on node {} is halted", sender.node)),
            Body::Heartbeat { commit, snapshot } => {
                let has_changed = self.handle_heartbeat(context, sender, envelope.term, commit, snapshot);
                self.queue_heartbeat_response(context, &sender);
                return has_changed;
            }
            Body::CommitNotice { commit } => {
                return self.handle_heartbeat(context, sender, envelope.term, commit, None);
            }
            Body::HeartbeatResponse { commit, is_ready } => {
                return self.handle_heartbeat_response(context, sender, envelope.term, commit, is_ready);
            }
            Body::Append { .. } => self.handle_append(context, envelope),
            Body::AppendAccepted { index, .. }
                if index > self.raft.raft_log.committed && !self.revoke_refusal(context) => {}
            Body::AppendAccepted { .. } | Body::AppendRejected { .. } => self.handle_append_response(context, envelope),
            Body::ReadProbeResponse { context: value }
                if value & CONFIRMATION_CONTEXT_BIT != 0 && envelope.term <= self.raft.term =>
            {
                self.record_confirmation(context, sender.replica, envelope.term, value ^ CONFIRMATION_CONTEXT_BIT);
            }
            Body::VoteRequest { commit, .. } if self.halt_if_diverged(context, &sender, commit) => {}
            Body::VoteRequest { is_pre_vote: true, .. } if self.is_storing_vote(context) => {}
            Body::VoteRequest { is_pre_vote: true, last, .. }
                if envelope.term == self.raft.term + 1 && self.wins_pre_vote_tie(context, &sender, last) => {}
            Body::VoteRequest { last, .. } => {
                if sender.replica == self.raft.leader_id && envelope.term > self.raft.term {
                    // The leader itself campaigns, so it has stepped down.
                    self.raft.leader_id = INVALID_ID;
                }
                self.rollback_guard.record_candidate_log(sender.replica, last);
                self.step(context, envelope);
                self.campaign_if_log_is_newer(context, last);
            }
            Body::VoteResponse { is_pre_vote: true, is_granted: true, .. } | Body::PreVoteGrant { .. } => {
                if self.record_pre_vote_grant(context, &envelope) {
                    self.step(context, envelope);
                }
            }
            Body::ReplicaAbsent => self.record_absent_voter(context, sender.replica),
            Body::VoteResponse { is_granted: true, .. } | Body::CopyVoteGrant { .. } => {
                if matches!(envelope.body, Body::CopyVoteGrant { .. }) {
                    self.record_copy_vote(context, &sender, envelope.term);
                }
                self.resume_campaign(envelope.term);
                let was_leader = self.is_leader();
                self.step(context, envelope);
                if self.is_leader() && !was_leader {
                    self.replace_withdrawn_entries();
                }
            }
            Body::TimeoutNow if !self.is_log_durable() && self.configuration.iter_voters().count() == 1 => {}
            _ => self.step(context, envelope),
        }
        true
    }

    pub(super) fn step(&mut self, context: &Context, envelope: Envelope) {
        if let Some(message) = envelope.into_raft() {
            self.step_raft(context, message);
        }
    }

    /// Passes `message` to `raft-rs`, and adjusts a campaign or a leadership that this begins before it is written or sent.
    pub(super) fn step_raft(&mut self, context: &Context, message: Message) {
        let (previous_term, was_leader, sender) = (self.raft.term, self.is_leader(), message.from);
        if let Err(error) = self.raft.step(message) {
            tracing::debug!(group = %self.id, "a message was ignored: {error}");
        }
        if self.raft.term > previous_term && self.raft.vote == self.raft.id {
            self.replace_campaign_term(context);
            // A pre-vote that has passed the rollback guard confirms the voters, and so does a leader's transfer.
            if sender != INVALID_ID {
                self.confirmed_process_count = context.peers.get_process_count();
            }
        }
        if self.is_leader() && !was_leader {
            self.jump_if_copied(context);
        }
    }

    /// Gives a new campaign its [unique term](crate::terms). A sole voter already leads, and has appended its first entry.
    fn replace_campaign_term(&mut self, context: &Context) {
        let campaign_term = self.raft.term;
        let term = create_next_term(campaign_term - 1, context.shared.runtime.random.generate_u64());
        self.raft.term = term;
        let messages = self.raft.msgs.iter_mut().filter(|message| {
            message.term == campaign_term
                && matches!(message.msg_type, MessageType::MsgRequestVote | MessageType::MsgAppend)
        });
        messages.for_each(|message| message.term = term);
        self.iter_unsent_entries().filter(|entry| entry.term == campaign_term).for_each(|entry| entry.term = term);
    }

    /// Returns the entries that `raft-rs` has not handed over yet, in its log and in its messages.
    pub(super) fn iter_unsent_entries(&mut self) -> impl Iterator<Item = &mut Entry> {
        let entries = self.raft.msgs.iter_mut().flat_map(|message| message.entries.iter_mut());
        entries.chain(&mut self.raft.r.raft_log.unstable.entries)
    }

    pub(super) fn create_envelope(&self, to: ReplicaId, body: Body) -> Envelope {
        Envelope { group: self.id, from: self.raft.id, to, term: self.raft.term, body }
    }

    /// Sends a message that depends on nothing in the WAL.
    pub(super) fn send_now(&self, context: &mut Context, recipient: &GroupMember, lane: Lane, body: Body) {
        self.send_envelope(context, recipient, lane, &self.create_envelope(recipient.replica, body));
    }

    fn send_envelope(&self, context: &mut Context, recipient: &GroupMember, lane: Lane, envelope: &Envelope) {
        if self.may_send(context, recipient, &envelope.body) {
            context.peers.send_to_member(recipient, lane, envelope);
        }
    }

    /// Sends the messages of `raft-rs`, or holds them until the state that they report is durable.
    pub(super) fn send_raft_messages(&mut self, context: &mut Context) {
        let durable_batch = context.writer.get_durable_batch();
        for held in self.held_messages.iter().filter(|held| held.batch <= durable_batch) {
            self.send_envelope(context, &held.recipient, select_lane(&held.envelope.body), &held.envelope);
        }
        self.held_messages.retain(|held| held.batch > durable_batch);
        let mut informed_followers = SmallVec::<[ReplicaId; 4]>::new();
        let mut messages = std::mem::take(&mut self.raft.msgs);
        for message in messages.drain(..) {
            let Some(mut envelope) = Envelope::from_raft(self.id, &message) else { continue };
            let Some(&recipient) = self.find_route(envelope.to) else { continue };
            let mut batch = self.durability.vote_batch;
            match &mut envelope.body {
                Body::Append { entries, commit_index, .. } => {
                    let progress = self.raft.prs().get(recipient.replica);
                    if progress.is_some_and(|progress| progress.state == ProgressState::Probe)
                        && entries.iter().map(LogEntry::get_size).sum::<u64>() > MAX_PROBE_BYTES
                    {
                        entries.clear();
                    }
                    if *commit_index == self.raft.raft_log.committed {
                        informed_followers.push(recipient.replica);
                    }
                }
                &mut Body::VoteResponse { is_pre_vote: true, is_granted: true, commit } => {
                    envelope.body = self.create_pre_vote_grant(context, &recipient, commit);
                }
                &mut Body::VoteResponse { is_granted: true, commit, .. } if self.must_report_copy(context) => {
                    envelope.body = Body::CopyVoteGrant { commit };
                }
                Body::AppendAccepted { .. } => batch = self.durability.entry_batch,
                // It only denies a later term, so a hung disk need not delay it.
                Body::ReadProbeResponse { context } if *context & CONFIRMATION_CONTEXT_BIT != 0 => batch = 0,
                Body::ReadProbe { .. } if !self.configuration.is_voter(recipient.replica) => continue,
                _ => {}
            }
            if batch <= durable_batch {
                self.send_envelope(context, &recipient, select_lane(&envelope.body), &envelope);
            } else {
                self.hold_message(HeldMessage { batch, recipient, envelope });
            }
        }
        self.raft.msgs = messages;
        self.announce_commit_index(context, &informed_followers);
    }

    /// Keeps at most one message per kind, recipient and batch, which bounds the memory while the disk is stalled.
    fn hold_message(&mut self, message: HeldMessage) {
        let kind = std::mem::discriminant(&message.envelope.body);
        let similar = self.held_messages.iter_mut().find(|held| {
            (held.batch, held.recipient) == (message.batch, message.recipient)
                && std::mem::discriminant(&held.envelope.body) == kind
        });
        let Some(held) = similar else { return self.held_messages.push(message) };
        let get_rank = |envelope: &Envelope| match envelope.body {
            Body::AppendAccepted { index, .. } => (envelope.term, index),
            Body::VoteRequest { is_pre_vote, .. } | Body::VoteResponse { is_pre_vote, .. } => {
                (envelope.term - u64::from(is_pre_vote), u64::from(!is_pre_vote))
            }
            _ => (envelope.term, 0),
        };
        if get_rank(&message.envelope) >= get_rank(&held.envelope) {
            *held = message;
        }
    }
}
