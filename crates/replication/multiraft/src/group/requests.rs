//! Proposals and ReadIndex requests.

use std::sync::atomic::Ordering::Relaxed;

use raft::eraftpb::{Entry, Message, MessageType};
use raftsearch_model::NodeId;
use raftsearch_runtime::SpaceLevel;

use super::{Context, Group};
use crate::driver::{Proposal, ReadSender};
use crate::wire::{Position, decode_read_context, encode_read_context};
use crate::{EntryClass, ProposeError, ReadError};

pub(super) fn refuse_proposals(context: &Context, proposals: impl Iterator<Item = Proposal>, error: ProposeError) {
    for proposal in proposals {
        context.metrics.refused_proposals.increment(1);
        let _ = proposal.sender.send(Err(error));
    }
}

impl Group {
    pub fn enqueue_proposal(&mut self, proposal: Proposal) {
        self.proposals.push(proposal);
    }

    pub fn enqueue_read(&mut self, sender: ReadSender) {
        self.reads.push(sender);
    }

    /// Returns the leader if it is another replica, else the replica that this one has just voted for.
    fn get_leader_hint(&self) -> Option<NodeId> {
        let replica = if self.raft.leader_id != raft::INVALID_ID { self.raft.leader_id } else { self.raft.vote };
        let is_recent = self.raft.leader_id != raft::INVALID_ID || self.abandon_tick.is_some();
        self.find_route(replica).filter(|_| is_recent && replica != self.raft.id).map(|member| member.node)
    }

    pub(super) fn refuse_requests(&mut self, hint: Option<NodeId>) {
        for proposal in self.proposals.drain(..) {
            let _ = proposal.sender.send(Err(ProposeError::NotLeader { hint }));
        }
        for sender in self.reads.drain(..) {
            let _ = sender.send(Err(ReadError::NotLeader { hint }));
        }
    }

    /// Names the cause that keeps this replica from appending any entry. A missing majority comes first, because entries that
    /// cannot commit also cause a backlog.
    fn find_refusal(&self, context: &Context) -> Option<ProposeError> {
        let is_stalled = self.handle.is_commit_stalled();
        if !self.has_quorum_contact(context) || self.handle.lacks_storing_majority() {
            Some(ProposeError::NoQuorum)
        } else if !self.is_leader() || self.handle.is_damaged() {
            Some(ProposeError::NotLeader { hint: self.get_leader_hint() })
        } else if is_stalled && self.lacks_majority_with_space(context) {
            Some(ProposeError::DiskFull)
        } else if self.is_backlogged(context, if is_stalled { 1 } else { 2 }) {
            Some(ProposeError::Overloaded)
        } else if is_stalled && !self.is_transferring(context) {
            Some(ProposeError::NoQuorum)
        } else {
            None
        }
    }

    /// Appends all queued proposals as one batch. During a leadership transfer they wait for its result, unless the group
    /// commits nothing.
    pub(super) fn append_proposals(&mut self, context: &mut Context) {
        if self.proposals.is_empty() || (self.raft.lead_transferee.is_some() && !self.handle.is_commit_stalled()) {
            return;
        }
        if self.is_leader() && context.is_consuming_reserve_file() {
            return;
        }
        self.refuse_proposals_without_space(context);
        self.resign_if_entries_are_refused(context);
        if let Some(error) = self.find_refusal(context) {
            return refuse_proposals(context, self.proposals.drain(..), error);
        }
        if self.awaits_jump() {
            // The proposals are refused when the replica restarts at the jump's target, and are then repeated.
            if self.is_checkpoint_failing(context) {
                refuse_proposals(context, self.proposals.drain(..), ProposeError::DiskFull);
            }
            return;
        }
        let is_exempt = |proposal: &Proposal| proposal.is_exempt && context.space.level < SpaceLevel::Throttled;
        if self.is_backlogged(context, 1) {
            let proposals = self.proposals.extract_if(.., |proposal| !is_exempt(proposal));
            refuse_proposals(context, proposals, ProposeError::Overloaded);
        }
        if self.handle.is_under_pressure.load(Relaxed) {
            let (factory, allowance) = (&context.shared.factory, self.backlog_allowance.get_or_insert_default());
            let is_applying = !self.handle.is_apply_paused.load(Relaxed);
            // Deletions add nothing to the backlog, and may be what lets its builds fit on the disk.
            let is_refused = |proposal: &mut Proposal| {
                let class =
                    if is_exempt(proposal) { EntryClass::Maintenance } else { factory.classify_entry(&proposal.data) };
                let hash_tenant = || factory.hash_tenant(self.handle.get_descriptor(), &proposal.data);
                let is_single = is_applying && class == EntryClass::Write;
                class != EntryClass::Maintenance
                    && !allowance.admit_proposal(hash_tenant, proposal.data.len() as u64, is_single)
            };
            refuse_proposals(context, self.proposals.extract_if(.., is_refused), ProposeError::Overloaded);
        } else {
            self.backlog_allowance = None;
        }
        if self.awaits_log_space(context) || self.proposals.is_empty() {
            return;
        }
        context.metrics.proposals.increment(self.proposals.len() as u64);
        let (first_index, term) = (self.raft.raft_log.last_index() + 1, self.raft.term);
        let mut entries = Vec::with_capacity(self.proposals.len());
        self.handle.update_tail(|tail| {
            for (index, proposal) in (first_index..).zip(self.proposals.drain(..)) {
                tail.add_proposal(Position { index, term }, proposal.sender);
                entries.push(Entry { data: proposal.data, ..Entry::default() });
            }
        });
        self.append_entries(&mut entries);
    }

    /// Appends `entries` to the leader's log and sends them.
    pub(super) fn append_entries(&mut self, entries: &mut [Entry]) {
        let is_appended = self.raft.append_entry(entries);
        assert!(is_appended, "raft-rs has no limit on uncommitted bytes configured");
        self.raft.bcast_append();
    }

    /// Starts one round of read probes for all queued reads.
    pub(super) fn start_reads(&mut self) {
        if self.reads.is_empty() {
            return;
        }
        let hint = self.get_leader_hint();
        let error = match &mut self.leadership {
            _ if !self.handle.has_quorum_contact() => ReadError::NoQuorum,
            None if self.raft.leader_id == raft::INVALID_ID && self.handle.lacks_storing_majority() => {
                ReadError::NoQuorum
            }
            None => ReadError::NotLeader { hint },
            Some(_) if !self.raft.commit_to_current_term() && self.handle.lacks_storing_majority() => {
                ReadError::NoQuorum
            }
            // Until then, the leader does not know which entries are committed.
            Some(_) if !self.raft.commit_to_current_term() => return self.reads.retain(|sender| !sender.is_closed()),
            Some(leadership) => {
                let context = leadership.next_read_context;
                leadership.next_read_context += 1;
                leadership.reads.push_back((context, std::mem::take(&mut self.reads)));
                let entries = vec![Entry { data: encode_read_context(context), ..Entry::default() }].into();
                let _ = self.raft.step(Message { msg_type: MessageType::MsgReadIndex, entries, ..Message::default() });
                return;
            }
        };
        self.reads.drain(..).for_each(|sender| _ = sender.send(Err(error)));
    }

    pub(super) fn finish_reads(&mut self) {
        for state in self.raft.read_states.drain(..) {
            let context = decode_read_context(&state.request_ctx);
            let Some(leadership) = &mut self.leadership else { continue };
            if let Some((_, senders)) = leadership.reads.pop_front_if(|(pending, _)| Some(*pending) == context) {
                senders.into_iter().for_each(|sender| _ = sender.send(Ok(state.index)));
            }
        }
    }
}
