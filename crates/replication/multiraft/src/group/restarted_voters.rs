//! Keeps a leader or a candidate from forming a majority with a voter that has restarted since its majority was confirmed.
//!
//! Such a voter may have been rolled back to before its vote for a later leader, which this replica has missed during a
//! pause or a partition. So it gets no message that it could acknowledge, until a majority of the other voters has answered
//! a later probe in this term. That majority shares a voter with the majority of any later leader. If there is none, the
//! leader steps down, and the [rollback guard](super::rollback_guard) decides the election.

use raft::INVALID_ID;
use raftsearch_transport::Lane;

use super::{Context, Group};
use crate::wire::Body;
use crate::{GroupMember, ReplicaId};

/// It marks the context of a [`Body::ReadProbe`] whose other bits are a count of processes.
pub(super) const CONFIRMATION_CONTEXT_BIT: u64 = 1 << 63;

impl Group {
    fn is_unconfirmed_voter(&self, context: &Context, member: &GroupMember) -> bool {
        context.peers.is_process_after(member, self.confirmed_process_count)
            && self.configuration.is_voter(member.replica)
            // In a pair, every majority includes this replica.
            && self.configuration.has_quorum(|voter| voter.replica != self.raft.id)
    }

    pub(super) fn has_unconfirmed_voter(&self, context: &Context) -> bool {
        context.peers.get_process_count() > self.confirmed_process_count
            && self.configuration.iter_voters().any(|voter| self.is_unconfirmed_voter(context, voter))
    }

    /// Returns whether `body` may be sent to `recipient`.
    pub(super) fn may_send(&self, context: &Context, recipient: &GroupMember, body: &Body) -> bool {
        let claims_leadership = matches!(
            body,
            Body::Append { .. }
                | Body::Heartbeat { .. }
                | Body::CommitNotice { .. }
                | Body::ReadProbe { .. }
                | Body::TimeoutNow
                | Body::VoteRequest { is_pre_vote: false, .. }
        );
        !(claims_leadership && self.is_unconfirmed_voter(context, recipient))
    }

    /// Asks the confirmed voters whether this replica still leads, if another voter has restarted. Returns whether the
    /// replica has stepped down, because they are no majority.
    pub(super) fn probe_for_restarted_voters(&mut self, context: &mut Context) -> bool {
        let process_count = context.peers.get_process_count();
        let has_unconfirmed_voter = self.has_unconfirmed_voter(context);
        let Some(leadership) = &mut self.leadership else { return false };
        if !has_unconfirmed_voter {
            (self.confirmed_process_count, leadership.probe_tick) = (process_count, None);
            return false;
        }
        let has_timed_out = context.tick > *leadership.probe_tick.get_or_insert(context.tick) + context.quorum_ticks;
        let can_confirm = |voter: &GroupMember| {
            voter.replica == self.raft.id
                || (context.peers.is_reachable(voter) && !self.is_unconfirmed_voter(context, voter))
        };
        if has_timed_out || !self.configuration.has_quorum(can_confirm) {
            tracing::debug!(group = %self.id, "stepping down, because the majority depends on a restarted voter");
            self.raft.become_follower(self.raft.term, INVALID_ID);
            return true;
        }
        for voter in self.configuration.iter_voters().filter(|voter| voter.replica != self.raft.id) {
            let body = Body::ReadProbe { context: CONFIRMATION_CONTEXT_BIT | process_count };
            self.send_now(context, voter, Lane::Control, body);
        }
        false
    }

    /// Records that `replica` was in `term` after this node had seen `process_count` processes of its peers.
    pub(super) fn record_confirmation(
        &mut self,
        context: &mut Context,
        replica: ReplicaId,
        term: u64,
        process_count: u64,
    ) {
        let Some(follower) = self.find_follower(term, replica) else { return };
        follower.confirmed_process_count = follower.confirmed_process_count.max(process_count);
        let Some(leadership) = &self.leadership else { return };
        let has_confirmed = |voter: &GroupMember| {
            leadership.get_follower(voter.replica).is_none_or(|it| it.confirmed_process_count >= process_count)
        };
        if process_count > self.confirmed_process_count && self.configuration.has_quorum(has_confirmed) {
            self.confirmed_process_count = process_count;
            self.send_heartbeats(context);
        }
    }
}
