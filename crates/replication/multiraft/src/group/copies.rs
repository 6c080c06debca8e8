//! Decides when a leader begins its term with a [jump](crate::jump). It needs cluster version 6.
//!
//! Entries can have been lost only if a majority of the voters runs on copied files, and every election then has a vote of
//! one of those. So a replica on copied files says so in its votes, until it has followed a leader that needed no jump or has
//! committed one.

use raft::eraftpb::{Entry, EntryType};
use raftsearch_model::FormatVersion;

use super::{Context, Group};
use crate::jump::{decode_jump, encode_jump};
use crate::wire::Position;
use crate::{GroupId, GroupMember};

#[derive(Clone, Copy, Default)]
pub(super) struct CopyState {
    /// The term in which the replica has started on copied files, until a rollback is ruled out or a jump is committed.
    copy_term: Option<u64>,
    /// The copies among this many processes of peers need no further jump.
    checked_process_count: u64,
    /// The term in which a replica on copied files has voted for this one.
    copy_vote_term: u64,
}

impl CopyState {
    /// The indexes of the metadata group are no versions.
    pub fn new(context: &Context, group: GroupId, term: u64) -> Self {
        Self { copy_term: (context.has_copied_files && group != GroupId::METADATA).then_some(term), ..Self::default() }
    }
}

impl Group {
    /// Returns whether the log may still repeat indexes, or groups may still be derived from such a log.
    pub fn may_repeat_indexes(&self) -> bool {
        self.copy_state.copy_term.is_some()
            || self.handle.get_applied_index() < self.raft.raft_log.committed && !self.handle.is_ready()
            || self.handle.derivation_index.load(std::sync::atomic::Ordering::Relaxed) != crate::handle::ABSENT
    }

    pub(super) fn must_report_copy(&self, context: &Context) -> bool {
        self.copy_state.copy_term.is_some() && context.peers.get_identity().get_cluster_version() >= FormatVersion::V6
    }

    /// Takes over the state of `previous`, whose place this replica takes in the same process.
    pub fn inherit_copy_state(&mut self, previous: &Self) {
        if previous.raft.id == self.raft.id {
            self.copy_state = previous.copy_state;
        }
    }

    pub(super) fn record_copy_vote(&mut self, context: &Context, voter: &GroupMember, term: u64) {
        if term == self.raft.term && context.peers.is_process_after(voter, self.copy_state.checked_process_count) {
            self.copy_state.copy_vote_term = term;
        }
    }

    /// Records that this replica has every entry that a leader has committed in its own term.
    pub(super) fn record_current_leader(&mut self, context: &Context) {
        let is_checked = self.copy_state.copy_term.is_none()
            && self.copy_state.checked_process_count == context.peers.get_process_count();
        if !is_checked && !self.has_jump() {
            self.finish_copy_check(context);
        }
    }

    /// Records the commit of `jump`. One from before the copy has not skipped the indexes that were lost since.
    pub(super) fn record_committed_jump(&mut self, context: &Context, jump: Position) {
        self.require_checkpoint(jump.index);
        if self.copy_state.copy_term.is_none_or(|term| term < jump.term) && self.raft.leader_id != raft::INVALID_ID {
            self.finish_copy_check(context);
        }
    }

    fn finish_copy_check(&mut self, context: &Context) {
        self.copy_state =
            CopyState { checked_process_count: context.peers.get_process_count(), ..CopyState::default() };
    }

    /// Returns the last committed entry that every later checkpoint of this log has. A jump discards the entries after it.
    pub fn get_retained_commit(&self) -> Position {
        let (log, commit) = (self.raft.store(), self.get_commit_position());
        let jump = log.list_configurations(0..=commit.index).into_iter().find(|(_, data)| decode_jump(data).is_some());
        jump.and_then(|(index, _)| Some(Position { index, term: log.get_term(index)? })).unwrap_or(commit)
    }

    /// Returns whether the log has a jump, after which a leader appends no command and no configuration.
    pub(super) fn has_jump(&self) -> bool {
        let is_jump =
            |entry: &Entry| entry.entry_type == EntryType::EntryConfChangeV2 && decode_jump(&entry.data).is_some();
        self.raft.store().list_configurations(0..=u64::MAX).iter().any(|(_, data)| decode_jump(data).is_some())
            || self.raft.raft_log.unstable_entries().iter().any(is_jump)
    }

    /// Turns the first entry of a term that has just been won into a jump, if that is needed. The entry must be neither
    /// written nor sent yet.
    pub(super) fn jump_if_copied(&mut self, context: &Context) {
        let first = Position { index: self.raft.raft_log.last_index(), term: self.raft.term };
        if !(self.must_report_copy(context) || self.copy_state.copy_vote_term == first.term) || self.has_jump() {
            return;
        }
        tracing::info!(group = %self.id, "skipping the log indexes that a return to copied files may have lost");
        let data = encode_jump(first, context.shared.runtime.random.generate_u64());
        for entry in self.iter_unsent_entries().filter(|entry| entry.term == first.term) {
            (entry.entry_type, entry.data) = (EntryType::EntryConfChangeV2, data.clone());
        }
        self.withdrawal = Default::default();
    }
}
