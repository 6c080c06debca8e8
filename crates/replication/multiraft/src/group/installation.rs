//! Replaces a replica's state: by a snapshot, after damage, or in a forced recovery.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use raftsearch_model::{EPOCH_SHIFT, LogIndex, get_epoch};

use super::supersession::REPLICA_EPOCH_SHIFT;
use super::{Action, Context, Group};
use crate::log::ReplicaLog;
use crate::record::{HardState, ReplicaRecord, StoredCheckpoint};
use crate::shared::Shared;
use crate::snapshot::Snapshot;
use crate::wire::{Position, SnapshotAdvice};
use crate::{Checkpoint, Configuration, EpochStart, ForcedRecoveryError, GroupMember, Target};

/// Keeps log indexes below 2^60.
const MAX_EPOCH: u64 = 1 << (60 - EPOCH_SHIFT);

impl Group {
    /// Returns the lowest checkpoint index from which the entries in memory continue.
    pub fn get_min_snapshot_index(&self) -> LogIndex {
        let last_evicted_index = self.raft.store().get_first_cached_index() - 1;
        self.handle.get_applied_index().max(self.get_checkpoint().index).max(last_evicted_index)
    }

    /// Asks for a snapshot from the live members in turn, or from this node if there is none. A halted replica can only
    /// reopen its own checkpoint.
    pub(super) fn request_repair(&self, context: &mut Context) {
        let members = self.configuration.iter_members().filter(|_| !self.handle.is_halted());
        let sources: Vec<&GroupMember> =
            members.filter(|member| context.peers.get_live_member(member).is_some()).collect();
        let offset = context.shared.runtime.random.generate_u64().checked_rem(sources.len() as u64);
        let source = offset.map_or(context.shared.node, |offset| sources[offset as usize].node);
        context
            .actions
            .push((self.id, Action::FetchSnapshot(SnapshotAdvice { min_index: 0, source, is_required: true })));
    }

    /// Returns the checkpoint from which a damaged replica can reopen as after a restart.
    pub fn prepare_reopening(&mut self) -> Option<Snapshot> {
        if self.handle.requires_snapshot.load(Relaxed) {
            return None;
        }
        self.has_reloaded_entries = false;
        Some(Snapshot { descriptor: self.handle.get_descriptor().clone(), checkpoint: self.get_checkpoint().clone() })
    }

    /// Returns the state that results from installing `checkpoint`, or `None` if that is useless. The group must be
    /// closed after a success.
    ///
    /// A log that contains the checkpoint's entry is kept, because its later entries may have been acknowledged.
    pub fn prepare_installation(
        &mut self,
        context: &mut Context,
        checkpoint: Arc<StoredCheckpoint>,
    ) -> Option<(ReplicaRecord, ReplicaLog)> {
        let commit_index = self.raft.raft_log.committed;
        let can_reopen = Arc::ptr_eq(&checkpoint, self.get_checkpoint());
        let is_useful = checkpoint.index > commit_index
            || (self.handle.is_damaged() && (can_reopen || checkpoint.index >= self.get_min_snapshot_index()));
        if !is_useful || (self.handle.is_halted() && !can_reopen) {
            return None;
        }
        self.write_changes(context);
        let keeps_log = self.raft.store().get_term(checkpoint.index) == Some(checkpoint.term);
        if (!keeps_log && checkpoint.index <= commit_index) || checkpoint.contradicts(self.get_retained_commit()) {
            self.halt(context, "a peer's checkpoint contradicts the committed log");
            return None;
        }
        let term = self.raft.term.max(checkpoint.term);
        let vote = if term == self.raft.term { self.raft.vote } else { raft::INVALID_ID };
        let hard_state = HardState { term, vote, commit_index: commit_index.max(checkpoint.index) };
        let log = match keeps_log {
            true => std::mem::take(self.raft.mut_store()),
            false => ReplicaLog::new(checkpoint.index, checkpoint.term),
        };
        Some((ReplicaRecord { hard_state, checkpoint, ..self.create_replica_record(!keeps_log) }, log))
    }

    /// Halts the group, and applies and checkpoints its whole local log: any entry in it may have been acknowledged.
    pub fn begin_forced_recovery(&mut self, context: &mut Context, epoch: u64) -> Result<(), ForcedRecoveryError> {
        check_next_epoch(self.raft.raft_log.last_index(), epoch)?;
        if self.handle.is_damaged() {
            return Err(ForcedRecoveryError::Damaged);
        }
        self.write_changes(context);
        self.halt(context, "a forced recovery has begun");
        let last_index = self.raft.raft_log.last_index();
        self.raft.raft_log.commit_to(last_index);
        self.require_checkpoint(last_index);
        Ok(())
    }

    /// Returns whether the checkpoint of a forced recovery covers the whole log.
    pub fn is_fully_checkpointed(&self) -> bool {
        self.get_checkpoint().index == self.raft.raft_log.last_index()
    }
}

/// Fails unless `epoch` may follow the one of `last_index`.
pub(crate) fn check_next_epoch(last_index: LogIndex, epoch: u64) -> Result<(), ForcedRecoveryError> {
    let current_epoch = get_epoch(last_index);
    let is_valid = (current_epoch + 1..MAX_EPOCH).contains(&epoch);
    is_valid.then_some(()).ok_or(ForcedRecoveryError::InvalidEpoch { epoch, current_epoch })
}

/// Returns the checkpoint that starts `epoch` with `state`. Its only voter is a new replica on this disk.
pub(crate) fn create_epoch_checkpoint(
    shared: &Shared,
    EpochStart { epoch, index_offset, convert_state }: EpochStart,
    state: Option<Checkpoint>,
    target: Target,
) -> StoredCheckpoint {
    let (index, replica) = ((epoch << EPOCH_SHIFT) + index_offset, epoch << REPLICA_EPOCH_SHIFT);
    let voters = vec![GroupMember { replica, node: shared.node, disk: shared.disk }];
    let configuration = Configuration { index, voters, target, next_replica: replica + 1, ..Configuration::default() };
    // The terms of different epochs are never compared.
    StoredCheckpoint::create_initial(
        Position { index, term: index },
        Arc::new(configuration),
        convert_state(state, index),
    )
}
