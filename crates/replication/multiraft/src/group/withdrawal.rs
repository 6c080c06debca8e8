//! Lets a leader withdraw its own uncommitted entries, if full followers refuse them and no majority can store them.
//!
//! Within its term a leader cannot remove an entry, because a follower may still store it. So it stops committing, and
//! campaigns again. If it wins with a log that still ends in that term, no later leader has committed an entry. Its commit
//! index then tells which entries of that term were ever committed, and the new term's first entry replaces the others.
//!
//! Only the process that led the term knows that index, so nothing of this is stored.

use raft::INVALID_ID;
use raft::eraftpb::{Entry, Message, MessageType};

use super::{Context, Group};
use crate::GroupMember;
use crate::log::LogEntry;

/// A deletion up to this size is never withdrawn for its size, or refused because a larger one was.
const MIN_DELETION_LIMIT_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(super) struct Withdrawal {
    /// The term that this process has led, and whose uncommitted entries it removes if it wins the next election.
    term: Option<u64>,
    /// Half the size of the last withdrawn deletion, until a majority has space. Each election takes some of the followers'
    /// vote reserve, so the retries of that deletion must not cause further ones.
    pub max_deletion_bytes: Option<usize>,
}

impl Group {
    /// Starts the election that withdraws this leader's uncommitted entries, if that lets a later request succeed. Returns
    /// whether it did. `can_followers_elect` says whether the refusing followers could replace the entries after a restart.
    pub(super) fn withdraw_refused_entries(&mut self, context: &mut Context, can_followers_elect: bool) -> bool {
        if !self.handle.is_commit_stalled() || !self.is_log_durable() || !self.raft.promotable() {
            return false;
        }
        // Reads need the new term's first entry, which a follower can store only after all committed ones.
        let has_committed_entries = |voter: &GroupMember| {
            self.find_member_health(context, voter).is_some()
                && self.raft.prs().get(voter.replica).is_some_and(|it| it.matched >= self.raft.raft_log.committed)
        };
        if !self.configuration.has_quorum(has_committed_entries) {
            return false;
        }
        let (term, is_drop) = (self.raft.term, |data: &[u8]| context.shared.factory.is_drop_entry(data));
        let entries = self.raft.store().iter_cached(self.raft.raft_log.committed + 1).map(|(_, entry)| entry);
        let commands: Vec<&LogEntry> = entries.filter(|entry| entry.term == term && entry.is_command()).collect();
        let iterate_waiting_data =
            || commands.iter().map(|entry| &entry.data).chain(self.proposals.iter().map(|proposal| &proposal.data));
        let deletions = commands.iter().filter(|entry| !context.is_write(entry) && !is_drop(&entry.data));
        let deletion_bytes = deletions.map(|entry| entry.data.len()).max();
        let limit_bytes = deletion_bytes
            .filter(|&byte_count| byte_count > MIN_DELETION_LIMIT_BYTES)
            .map(|byte_count| (byte_count / 2).max(MIN_DELETION_LIMIT_BYTES));
        let must_withdraw = commands.iter().any(|entry| context.is_write(entry))
            || (deletion_bytes.is_some() && iterate_waiting_data().any(|data| is_drop(data)))
            || limit_bytes.is_some_and(|limit_bytes| {
                !can_followers_elect || iterate_waiting_data().any(|data| data.len() <= limit_bytes)
            });
        if must_withdraw {
            tracing::warn!(group = %self.id, term, "withdrawing the uncommitted entries, which no majority has space for");
            self.withdrawal.term = Some(term);
            self.withdrawal.max_deletion_bytes = limit_bytes.or(self.withdrawal.max_deletion_bytes);
            self.raft.become_follower(term, INVALID_ID);
            // As in a transfer, the followers vote although they know a leader.
            self.step_raft(context, Message { msg_type: MessageType::MsgTimeoutNow, term, ..Message::default() });
        }
        must_withdraw
    }

    /// Moves the first entry of a term that has just been won to the index of the first withdrawn entry. That entry must be
    /// neither written nor sent yet.
    pub(super) fn replace_withdrawn_entries(&mut self) {
        let (term, log) = (self.raft.term, &mut self.raft.raft_log);
        let Some(withdrawn_term) = self.withdrawal.term.take() else { return };
        let is_withdrawn = |&index: &u64| log.store.get_term(index) == Some(withdrawn_term);
        let Some(index) = (log.committed + 1..log.last_index()).rev().take_while(is_withdrawn).last() else { return };
        log.append(&[Entry { term, index, ..Entry::default() }]);
        log.persisted = index - 1;
        self.raft.pending_conf_index = index - 1;
        let own_id = self.raft.id;
        for (&replica, progress) in self.raft.mut_prs().iter_mut() {
            progress.next_idx = index;
            progress.resume();
            if replica == own_id {
                progress.matched = index - 1;
            }
        }
        self.raft.msgs.retain(|message| message.msg_type != MessageType::MsgAppend);
        self.raft.bcast_append();
    }
}
