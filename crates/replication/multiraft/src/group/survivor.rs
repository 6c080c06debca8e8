//! Lets a group replace one of two voters, whose disk is lost. See `journal/few-replicas.md`.
//!
//! Every majority of two voters includes both, so the survivor's log has every entry that they have committed. The
//! survivor alone then counts as their majority. It intersects every other one, also if the lost disk returns. Proposals
//! and reads go on needing a real quorum, so no write is acknowledged with one copy.

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use raftsearch_model::LogIndex;

use super::{Context, Group};
use crate::Member;

/// Returns one of exactly two `voters` whose node now has another disk. A disk that may be an old copy is no survivor.
pub(super) fn find_lost_voter<'a>(context: &Context, voters: &'a [Member]) -> Option<&'a Member> {
    let pair: &[Member; 2] = voters.try_into().ok()?;
    pair.iter()
        .find(|voter| context.find_disk(voter.node).is_some_and(|disk| disk != voter.disk))
        .filter(|_| !context.peers.is_own_disk_unconfirmed())
}

impl Group {
    fn list_lost_voters(&self, context: &Context) -> [Option<Member>; 2] {
        [&self.configuration.voters, &self.configuration.outgoing_voters]
            .map(|voters| find_lost_voter(context, voters).copied())
    }

    /// Returns whether a voter of a pair is lost, and the voters that satisfy `predicate` are a quorum without it. In
    /// the other half of a joint configuration, it counts as absent.
    pub(super) fn has_survivor_quorum(&self, context: &Context, predicate: impl Fn(&Member) -> bool) -> bool {
        let lost_voters = self.list_lost_voters(context);
        let has_majority = |(voters, lost): (&Vec<Member>, Option<Member>)| {
            let count = voters.iter().filter(|&voter| lost == Some(*voter) || predicate(voter)).count();
            voters.is_empty() || count * 2 > voters.len()
        };
        let halves = [&self.configuration.voters, &self.configuration.outgoing_voters];
        lost_voters != [None; 2] && halves.into_iter().zip(lost_voters).all(has_majority)
    }

    /// Casts the votes of the lost voters, once the real ones are a survivor quorum.
    pub(super) fn cast_lost_votes(&mut self, context: &Context) {
        for (state, msg_type, term_offset) in [
            (StateRole::PreCandidate, MessageType::MsgRequestPreVoteResponse, 1),
            (StateRole::Candidate, MessageType::MsgRequestVoteResponse, 0),
        ] {
            let has_voted = |voter: &Member| self.raft.prs().votes().get(&voter.replica) == Some(&true);
            if self.raft.state == state && self.is_log_durable() && self.has_survivor_quorum(context, has_voted) {
                let (to, term) = (self.raft.id, self.raft.term + term_offset);
                for voter in self.list_lost_voters(context).into_iter().flatten() {
                    if self.raft.state == state {
                        let _ =
                            self.raft.step(Message { msg_type, from: voter.replica, to, term, ..Message::default() });
                    }
                }
            }
        }
    }

    /// Commits the entries that a survivor quorum has. Returns whether the commit index has advanced.
    pub(super) fn commit_by_survivor_quorum(&mut self, context: &Context) -> bool {
        if !self.is_leader() || self.list_lost_voters(context) == [None; 2] {
            return false;
        }
        self.handle.update_tail(|tail| tail.abandon_proposals_above(self.raft.raft_log.committed));
        let get_matched_index =
            |voter: &Member| self.raft.prs().get(voter.replica).map_or(0, |progress| progress.matched);
        let is_replicated =
            |&index: &LogIndex| self.has_survivor_quorum(context, |voter| get_matched_index(voter) >= index);
        let index = self.configuration.iter_voters().map(get_matched_index).filter(is_replicated).max().unwrap_or(0);
        let term = self.raft.term;
        self.raft.raft_log.maybe_commit(index, term)
    }
}
