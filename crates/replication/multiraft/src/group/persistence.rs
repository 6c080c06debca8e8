//! What a group writes to the WAL, and what it does once that is durable.

use raftsearch_wal::RecordLocation;
use tokio::sync::oneshot;

use super::{Action, Context, Group};
use crate::log::LogEntry;
use crate::log_writer::{BatchNumber, RecordOwner};
use crate::record::{EntryHeader, HardState, ReplicaRecord, WalRecord};
use crate::wire::Position;

pub(super) struct Durability {
    /// The state that a replay of all written records yields.
    written: HardState,
    /// The batch that created this state. Earlier batches belong to a predecessor.
    first_batch: BatchNumber,
    /// The last batch with a new term or vote. No message may precede it.
    pub vote_batch: BatchNumber,
    /// The last batch with new entries, a new term or a new vote. No acknowledgement of entries may precede it.
    pub entry_batch: BatchNumber,
    /// The last batch with a replica record.
    pub record_batch: BatchNumber,
    /// The newest durable replica record.
    pub record_location: Option<RecordLocation>,
    /// The last entry that became durable and that `raft-rs` has not been told of.
    durable_entry: Option<Position>,
    /// Whether the handle has the term and the vote of `written`.
    is_vote_published: bool,
    /// The commit index at the previous tick.
    idle_commit_index: u64,
    /// The last batch with a hard state.
    hard_state_batch: BatchNumber,
    /// A restart would find at least this commit index.
    durable_commit_index: u64,
    /// A later commit index, with the batch that makes it durable.
    pending_commit: Option<(BatchNumber, u64)>,
    /// The callers of [`Group::persist_commit_index`], each with the batch that it waits for.
    commit_waiters: Vec<(BatchNumber, oneshot::Sender<()>)>,
}

impl Durability {
    pub fn new(written: HardState) -> Self {
        Self {
            written,
            first_batch: 0,
            vote_batch: 0,
            entry_batch: 0,
            record_batch: 0,
            record_location: None,
            durable_entry: None,
            is_vote_published: false,
            idle_commit_index: 0,
            hard_state_batch: 0,
            durable_commit_index: 0,
            pending_commit: None,
            commit_waiters: Vec::new(),
        }
    }
}

impl Group {
    /// Starts a replica whose record was replayed from `location`.
    pub fn start_restored(&mut self, context: &mut Context, location: RecordLocation) {
        self.durability.record_location = Some(location);
        context.actions.push((self.id, Action::StartApplier));
    }

    /// Writes the record of a new replica or an installed snapshot. Its applier starts once that is durable.
    pub fn start_unwritten(&mut self, context: &mut Context, resets_log: bool) {
        self.write_replica_record(context, resets_log);
        let durability = &mut self.durability;
        let batch = durability.record_batch;
        (durability.first_batch, durability.vote_batch, durability.entry_batch) = (batch, batch, batch);
    }

    pub(super) fn create_replica_record(&self, resets_log: bool) -> ReplicaRecord {
        ReplicaRecord {
            group: self.id,
            replica: self.raft.id,
            descriptor: self.handle.get_descriptor().clone(),
            hard_state: self.durability.written,
            checkpoint: self.get_checkpoint().clone(),
            resets_log,
            is_halted: self.handle.is_halted(),
        }
    }

    pub(super) fn write_replica_record(&mut self, context: &mut Context, resets_log: bool) {
        self.durability.record_batch =
            context.writer.write(&WalRecord::Replica(self.create_replica_record(resets_log)));
    }

    pub(super) fn write_entry(&self, context: &mut Context, index: u64, entry: &LogEntry) -> BatchNumber {
        let header = EntryHeader {
            group: self.id,
            index,
            term: entry.term,
            commit_index: self.raft.raft_log.committed.min(index),
            is_configuration: entry.is_configuration,
        };
        context.writer.write(&WalRecord::Entry(header, entry.data.clone()))
    }

    pub(super) fn write_hard_state(&mut self, context: &mut Context) {
        let previous = self.durability.written;
        let state =
            HardState { term: self.raft.term, vote: self.raft.vote, commit_index: self.raft.raft_log.committed };
        let batch = context.writer.write(&WalRecord::HardState(self.id, state));
        (self.durability.written, self.durability.hard_state_batch) = (state, batch);
        if (state.term, state.vote) != (previous.term, previous.vote) {
            (self.durability.vote_batch, self.durability.entry_batch) = (batch, batch);
            self.durability.is_vote_published = false;
        }
    }

    /// Moves the new entries of `raft-rs` to the WAL batch, the log and the tail, and writes a changed term or vote.
    pub(super) fn write_changes(&mut self, context: &mut Context) {
        if let Some(last) = self.raft.raft_log.unstable_entries().last() {
            let (last_index, last_term) = (last.index, last.term);
            for entry in self.raft.raft_log.unstable_entries() {
                self.durability.entry_batch = self.write_entry(context, entry.index, &LogEntry::from_raft(entry));
            }
            let log = &mut self.raft.raft_log;
            self.handle.update_tail(|tail| {
                for entry in &log.unstable.entries {
                    tail.append(entry.index, LogEntry::from_raft(entry));
                    log.store.append(entry.index, LogEntry::from_raft(entry));
                }
            });
            log.stable_entries(last_index, last_term);
            let written = &mut self.durability.written;
            written.commit_index = written.commit_index.max(log.committed);
        }
        let written = self.durability.written;
        if (self.raft.term, self.raft.vote) != (written.term, written.vote) {
            self.write_hard_state(context);
        }
    }

    /// Writes the commit index of a group that has become idle. In a busy group, each entry carries it.
    pub(super) fn write_commit_index_if_idle(&mut self, context: &mut Context) {
        let commit_index = self.raft.raft_log.committed;
        let previous_index = std::mem::replace(&mut self.durability.idle_commit_index, commit_index);
        if commit_index == previous_index && commit_index > self.durability.written.commit_index {
            self.write_changes(context);
            self.write_hard_state(context);
        }
    }

    /// Writes the commit index as soon as a configuration takes effect. A restart in the previous configuration could
    /// need the vote of a replica that no longer exists.
    pub(super) fn write_commit_index_if_reconfigured(&mut self, context: &mut Context) {
        if self.configuration.index > self.durability.written.commit_index {
            self.write_changes(context);
            self.write_hard_state(context);
        }
    }

    /// Completes `sender` once a restart would find the entry at `index`, which is committed, to be so.
    pub fn persist_commit_index(&mut self, context: &mut Context, index: u64, sender: oneshot::Sender<()>) {
        if index <= self.durability.durable_commit_index {
            _ = sender.send(());
            return;
        }
        self.write_changes(context);
        if self.raft.raft_log.committed > self.durability.written.commit_index {
            self.write_hard_state(context);
        }
        let Durability { commit_waiters, hard_state_batch, entry_batch, .. } = &mut self.durability;
        commit_waiters.retain(|(_, sender)| !sender.is_closed());
        commit_waiters.push((*hard_state_batch.max(entry_batch), sender));
    }

    pub(super) fn notify_commit_waiters(&mut self, context: &Context) {
        let Durability { written, hard_state_batch, entry_batch, pending_commit, durable_commit_index, .. } =
            &mut self.durability;
        // A busy group always has a batch in flight, so the index of an earlier batch counts too.
        if let Some((_, index)) = pending_commit.take_if(|(batch, _)| context.writer.is_durable(*batch)) {
            *durable_commit_index = index;
        }
        let batch = *hard_state_batch.max(entry_batch);
        if context.writer.is_durable(batch) {
            *durable_commit_index = written.commit_index;
        } else {
            pending_commit.get_or_insert((batch, written.commit_index));
        }
        let waiters = self.durability.commit_waiters.extract_if(.., |(batch, _)| context.writer.is_durable(*batch));
        waiters.for_each(|(_, sender)| _ = sender.send(()));
    }

    /// Notes one record of the batch that has just become durable.
    pub fn handle_durable_record(&mut self, context: &mut Context, owner: RecordOwner, location: RecordLocation) {
        let is_own_batch = context.writer.is_durable(self.durability.first_batch);
        match owner {
            RecordOwner::Entry { index, term, .. } => {
                self.raft.mut_store().set_location(index, term, location);
                if is_own_batch {
                    self.durability.durable_entry = Some(Position { index, term });
                }
            }
            RecordOwner::Replica(_) if is_own_batch => {
                if self.durability.record_location.replace(location).is_none() {
                    context.actions.push((self.id, Action::StartApplier));
                }
                if context.writer.is_durable(self.durability.record_batch) {
                    self.release_superseded_checkpoints();
                }
            }
            _ => {}
        }
    }

    pub(super) fn publish_durable_vote(&mut self, context: &Context) {
        let Durability { written, vote_batch, is_vote_published, .. } = &mut self.durability;
        if !*is_vote_published && context.writer.is_durable(*vote_batch) {
            *is_vote_published = true;
            *self.handle.durable_vote.lock() = (written.term, written.vote);
        }
    }

    /// Writes a record that changes nothing, so that an idle node measures its disk.
    pub fn write_probe_record(&mut self, context: &mut Context) {
        self.write_changes(context);
        self.write_hard_state(context);
    }

    pub(super) fn acknowledge_durable_entries(&mut self) {
        if let Some(Position { index, term }) = self.durability.durable_entry.take() {
            self.raft.on_persist_entries(index, term);
        }
    }
}
