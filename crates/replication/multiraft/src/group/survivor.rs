//! Lets one of two voters replace the other, whose disk is lost. See `journal/few-replicas.md`.
//!
//! Every quorum of two voters includes both, so the survivor's log has every committed entry. It counts the lost voter as
//! agreeing, which yields quorums that still intersect every other: they include the survivor. That stays safe if the
//! lost disk returns. Proposals and reads go on needing a real quorum, so no write is acknowledged with one copy.

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use raftsearch_model::LogIndex;

use super::{Context, Group};
use crate::ReplicaId;

impl Group {
    /// Returns the other one of two voters, or of two outgoing voters, if its node now has another disk.
    pub(super) fn find_lost_partner(&self, context: &Context) -> Option<ReplicaId> {
        let configuration = &self.configuration;
        let pair = if configuration.is_joint() { &configuration.outgoing_voters } else { &configuration.voters };
        let partner = match &pair[..] {
            [own, partner] | [partner, own] if own.replica == self.raft.id => partner,
            _ => return None,
        };
        let is_lost = context.peers.get_live_peer(partner.node)?.disk != partner.disk;
        // Among the incoming voters, it could complete a majority that misses the one of a later configuration.
        let is_incoming = configuration.is_joint() && configuration.voters.contains(partner);
        (is_lost && !is_incoming).then_some(partner.replica)
    }

    pub(super) fn vote_for_lost_partner(&mut self, context: &Context) {
        for (state, msg_type, term_offset) in [
            (StateRole::PreCandidate, MessageType::MsgRequestPreVoteResponse, 1),
            (StateRole::Candidate, MessageType::MsgRequestVoteResponse, 0),
        ] {
            if self.raft.state == state
                && self.is_log_durable()
                && let Some(from) = self.find_lost_partner(context)
            {
                let (to, term) = (self.raft.id, self.raft.term + term_offset);
                let _ = self.raft.step(Message { msg_type, from, to, term, ..Message::default() });
            }
        }
    }

    /// Commits what the lost partner's acknowledgements would. Returns whether the commit index has advanced.
    pub(super) fn commit_without_lost_partner(&mut self, context: &Context) -> bool {
        let Some(partner) = self.find_lost_partner(context).filter(|_| self.is_leader()) else { return false };
        let log = &self.raft.raft_log;
        self.handle.update_tail(|tail| tail.abandon_proposals_above(log.committed));
        let get_matched_index = |replica| self.raft.prs().get(replica).map_or(0, |progress| progress.matched);
        let is_replicated = |&index: &LogIndex| {
            self.configuration.has_quorum(|voter| voter.replica == partner || get_matched_index(voter.replica) >= index)
        };
        let indexes = self.configuration.iter_voters().map(|voter| get_matched_index(voter.replica));
        let (index, term) = (indexes.filter(is_replicated).max().unwrap_or(0), self.raft.term);
        self.raft.raft_log.maybe_commit(index, term)
    }
}
