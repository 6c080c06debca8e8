//! Lets a group replace one of two voters, whose disk is lost. See `journal/design/few-replicas.md`.
//!
//! Every majority of two voters includes both, so the survivor's log has every entry that they have committed. The
//! survivor alone then counts as their majority. It intersects every other one, also if the lost disk returns. Proposals
//! and reads go on needing a real quorum, so no write is acknowledged with one copy.
//!
//! That holds only for a current replica. A rolled-back or replaced disk also finds itself in a pair, and the only disk
//! that is sure to expose it is the lost one. So only a replica that has been current during this process begins a repair:
//!
//! 1. At that time it had every committed entry, and with them the committed configuration.
//! 2. A running process is not rolled back, and a pair commits no entry and no configuration without it.
//! 3. The exception is a repair by the other voter, which takes another disk of this node. A peer's report of such a disk
//!    therefore revokes the confirmation.
//!
//! The repair's first entry makes the new disk a member. That disk then holds the survivor's watermarks, as the lost one
//! did, so the repair continues after a restart for as long as the node has that disk.

use std::sync::atomic::Ordering::{Relaxed, Release};

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use raftsearch_model::{LogIndex, NodeId};

use super::{Context, Group};
use crate::{Configuration, DiskId, GroupMember};

impl Configuration {
    /// Returns the voter that may be replaced without its vote, of `voters` and of `outgoing_voters`. It is one of exactly
    /// two, and `find_disk` gives another disk for its node. `is_confirmed` says whether a repair may begin.
    pub fn list_lost_voters(
        &self,
        find_disk: impl Fn(NodeId) -> Option<DiskId>,
        is_confirmed: impl Fn() -> bool,
    ) -> [Option<GroupMember>; 2] {
        let is_lost = |voter: &GroupMember| {
            let is_member = |disk| self.iter_members().any(|member| (member.node, member.disk) == (voter.node, disk));
            find_disk(voter.node).is_some_and(|disk| disk != voter.disk && (is_member(disk) || is_confirmed()))
        };
        [&self.voters, &self.outgoing_voters]
            .map(|voters| <[GroupMember; 2]>::try_from(&voters[..]).ok()?.into_iter().find(is_lost))
    }

    /// Returns whether there are `lost_voters`, and the voters that satisfy `predicate` are a quorum without them. In the
    /// other half of a joint configuration, a lost voter counts as absent.
    pub fn has_survivor_quorum(
        &self,
        lost_voters: [Option<GroupMember>; 2],
        predicate: impl Fn(&GroupMember) -> bool,
    ) -> bool {
        let has_majority = |(voters, lost): (&Vec<GroupMember>, Option<GroupMember>)| {
            let count = voters.iter().filter(|&voter| lost == Some(*voter) || predicate(voter)).count();
            voters.is_empty() || count * 2 > voters.len()
        };
        let halves = [&self.voters, &self.outgoing_voters];
        lost_voters != [None; 2] && halves.into_iter().zip(lost_voters).all(has_majority)
    }
}

impl Group {
    /// Notes that the replica has every committed entry.
    pub(super) fn confirm_log_is_current(&self, context: &Context) {
        self.handle.confirmed_other_disk_count.store(context.peers.get_identity().count_other_disks(), Relaxed);
    }

    /// Takes over the confirmation of `previous`, whose log this replica continues in the same process.
    pub fn inherit_confirmation(&self, previous: &Self) {
        self.handle.confirmed_other_disk_count.store(previous.handle.confirmed_other_disk_count.load(Relaxed), Relaxed);
        self.handle.is_log_verified.store(previous.handle.is_log_verified.load(Relaxed), Release);
    }

    /// Confirms the empty log of a new group if the disks of the other voters have checked this process.
    pub fn confirm_initial_log(&mut self, context: &Context) {
        self.rollback_guard.record_complete_log(context.tick, self.raft.raft_log.last_index(), &self.handle);
        let has_checked =
            |voter: &GroupMember| voter.replica == self.raft.id || context.peers.known_disks.contains(&voter.disk);
        if self.configuration.voters.iter().all(has_checked) {
            self.confirm_log_is_current(context);
        }
    }

    pub(super) fn list_lost_voters(&self, context: &Context) -> [Option<GroupMember>; 2] {
        let is_confirmed = || self.handle.is_confirmed_current(context.peers.get_identity());
        self.configuration.list_lost_voters(|node| context.find_disk(node), is_confirmed)
    }

    pub(super) fn has_survivor_quorum(&self, context: &Context, predicate: impl Fn(&GroupMember) -> bool) -> bool {
        self.configuration.has_survivor_quorum(self.list_lost_voters(context), predicate)
    }

    /// Casts the votes of the lost voters, once the real ones are a survivor quorum.
    pub(super) fn cast_lost_votes(&mut self, context: &Context) {
        for (state, msg_type, term_offset) in [
            (StateRole::PreCandidate, MessageType::MsgRequestPreVoteResponse, 1),
            (StateRole::Candidate, MessageType::MsgRequestVoteResponse, 0),
        ] {
            let has_voted = |voter: &GroupMember| self.raft.prs().votes().get(&voter.replica) == Some(&true);
            if self.raft.state == state && self.is_log_durable() && self.has_survivor_quorum(context, has_voted) {
                let (to, term) = (self.raft.id, self.raft.term + term_offset);
                for voter in self.list_lost_voters(context).into_iter().flatten() {
                    if self.raft.state == state {
                        self.step_raft(
                            context,
                            Message { msg_type, from: voter.replica, to, term, ..Message::default() },
                        );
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
            |voter: &GroupMember| self.raft.prs().get(voter.replica).map_or(0, |progress| progress.matched);
        let is_replicated =
            |&index: &LogIndex| self.has_survivor_quorum(context, |voter| get_matched_index(voter) >= index);
        let index = self.configuration.iter_voters().map(get_matched_index).filter(is_replicated).max().unwrap_or(0);
        let term = self.raft.term;
        self.raft.raft_log.maybe_commit(index, term)
    }
}
