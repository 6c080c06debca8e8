//! Starts a new epoch of a group, with this node as its only voter, and halts the replicas that it supersedes.

use std::sync::Arc;

use bytes::Bytes;
use raftsearch_model::{LogIndex, NodeId};
use raftsearch_runtime::Pool;
use tokio::sync::oneshot::{self, error::TryRecvError};

use super::Driver;
use super::command::ForcedRecoverySender;
use crate::group::create_epoch_checkpoint;
use crate::record::StoredCheckpoint;
use crate::snapshot::Snapshot;
use crate::wire::{Body, Envelope};
use crate::{EpochStart, ForcedRecoveryError, GroupId, ReplicaHandle};

/// A recovery that waits for its checkpoint, and then for the verification of that checkpoint's files.
pub(super) struct ForcedRecovery {
    start: EpochStart,
    sender: ForcedRecoverySender,
    /// It closes when the verification has ended.
    verification: Option<oneshot::Receiver<()>>,
}

/// Starts to verify the files of `checkpoint`, and reports the replica as damaged if that fails. A forced recovery needs it,
/// because the new epoch deletes all other replicas, so none could repair the files later.
pub(super) fn start_verification(
    handle: Arc<ReplicaHandle>,
    checkpoint: Arc<StoredCheckpoint>,
) -> oneshot::Receiver<()> {
    let ((sender, receiver), tasks) = (oneshot::channel(), handle.shared.runtime.tasks.clone());
    let job = move || {
        let (shared, group) = (&handle.shared, handle.get_group());
        let mut paths = checkpoint.get_files().iter().map(|name| shared.get_group_directory(group).join(name));
        if let Err(error) = paths.try_for_each(|path| shared.factory.verify_file(group, &path)) {
            tracing::error!(%group, "the replica's checkpoint fails its verification: {error:#}");
            handle.report_corruption();
        }
        drop(sender);
    };
    tasks.spawn_blocking(Pool::Disk, Box::new(job));
    receiver
}

impl Driver {
    pub(super) fn begin_forced_recovery(&mut self, id: GroupId, start: EpochStart, sender: ForcedRecoverySender) {
        let Some(group) = self.groups.get_mut(&id) else { return };
        match group.begin_forced_recovery(&mut self.context, start.epoch) {
            Ok(()) => {
                let verification = self.forced_recoveries.remove(&id).and_then(|repeated| repeated.verification);
                self.forced_recoveries.insert(id, ForcedRecovery { start, sender, verification });
            }
            Err(error) => _ = sender.send(Err(error)),
        }
        self.update_group(id, |_, _| true);
        self.maintenance.is_requested = true;
    }

    /// Finishes the recoveries whose checkpoint is complete and intact.
    pub(super) fn continue_forced_recoveries(&mut self) {
        for (id, mut identity) in std::mem::take(&mut self.forced_recoveries) {
            let Some(group) = self.groups.get(&id).filter(|group| group.handle.is_halted()) else { continue };
            let start = || start_verification(group.handle.clone(), group.get_checkpoint().clone());
            // The files of a derived or fetched checkpoint are in the incoming directory until the state machine opens.
            let is_verified = group.is_fully_checkpointed()
                && group.handle.get_reader().is_some()
                && identity.verification.get_or_insert_with(start).try_recv() != Err(TryRecvError::Empty);
            if group.handle.is_damaged() {
                let _ = identity.sender.send(Err(ForcedRecoveryError::Damaged));
            } else if is_verified {
                let ForcedRecovery { start, sender, .. } = identity;
                let (previous, target) = (group.get_checkpoint(), group.get_target().clone());
                let checkpoint = create_epoch_checkpoint(&self.context.shared, start, previous.state.clone(), target);
                self.start_epoch(id, group.handle.get_descriptor().clone(), checkpoint, previous.index, sender);
            } else {
                self.forced_recoveries.insert(id, identity);
            }
        }
    }

    pub(super) fn halt_superseded_replica(&mut self, id: GroupId) {
        self.update_group(id, |group, context| {
            group.halt_as_superseded(context);
            true
        });
    }

    /// Handles a message from a replica on `node` that supersedes the local one.
    pub(super) fn receive_from_later_epoch(&mut self, node: NodeId, envelope: &Envelope) {
        let id = envelope.group;
        let Some(group) = self.groups.get(&id) else { return };
        let is_removed = matches!(envelope.body, Body::Removed) && envelope.to == group.get_replica_id();
        // No recovery keeps a damaged replica.
        if is_removed || group.handle.is_damaged() {
            return self.remove_replica(id);
        }
        self.halt_superseded_replica(id);
        if let Body::Heartbeat { snapshot: Some(advice), .. } = envelope.body {
            self.request_fetch(id, envelope.to, advice, Some(node));
        }
    }

    pub(super) fn start_epoch(
        &mut self,
        id: GroupId,
        descriptor: Bytes,
        checkpoint: StoredCheckpoint,
        last_kept_index: LogIndex,
        sender: ForcedRecoverySender,
    ) {
        let replica = checkpoint.configuration.voters[0].replica;
        if self.tombstones.contains(id, replica) {
            return;
        }
        tracing::warn!(group = %id, last_kept_index, "a forced recovery makes this replica the only voter");
        self.start_new_replica(id, replica, Snapshot { descriptor, checkpoint: Arc::new(checkpoint) });
        let Some(handle) = self.groups.get(&id).map(|group| group.handle.clone()) else { return };
        self.context.shared.runtime.spawn(async move {
            // The new state machine opens only after the replica's record is durable.
            if handle.wait_until_applied(0).await.is_ok() {
                let _ = sender.send(Ok(last_kept_index));
            }
        });
    }
}
