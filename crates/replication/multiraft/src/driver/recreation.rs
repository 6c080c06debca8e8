//! Starts a new epoch of a group that has lost all replicas, either empty or with the state of another group.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use raftsearch_runtime::{BoxFuture, Pool};

use super::command::ForcedRecoverySender;
use super::forced_recovery::start_verification;
use super::{Command, Driver};
use crate::group::{check_next_epoch, create_epoch_checkpoint};
use crate::record::StoredCheckpoint;
use crate::snapshot::{CopySpace, link_files};
use crate::{EpochStart, ForcedRecoveryError, GroupId, Target};

pub(crate) struct Recreation {
    pub group: GroupId,
    pub start: EpochStart,
    pub descriptor: Bytes,
    pub target: Target,
    pub sender: ForcedRecoverySender,
}

/// How far the first state of a [`Recreation`] is prepared.
pub(crate) enum RecreationStage {
    /// There is none.
    Empty,
    /// It is that of this group, which has yet to take a checkpoint.
    Requested(GroupId),
    /// This group has taken its checkpoint.
    Checkpointed(GroupId),
    /// The files of this checkpoint are verified, and are in the incoming directory.
    Linked(Result<StoredCheckpoint, ForcedRecoveryError>),
}

impl Driver {
    pub(super) fn recreate_group(&mut self, recreation: Box<Recreation>, stage: RecreationStage) {
        let Recreation { group: id, start, .. } = *recreation;
        if matches!(stage, RecreationStage::Linked(_)) {
            self.fetches.running.remove(&id);
        }
        let has_intact_replica = self.groups.get(&id).is_some_and(|group| !group.handle.is_damaged());
        let is_vacant = if has_intact_replica { Err(ForcedRecoveryError::ReplicaExists) } else { Ok(()) };
        if let Err(error) = is_vacant.and(check_next_epoch(0, start.epoch)) {
            let _ = recreation.sender.send(Err(error));
            return;
        }
        let next_stage = match stage {
            RecreationStage::Empty => {
                let checkpoint = create_epoch_checkpoint(&self.context.shared, start, None, recreation.target);
                return self.start_epoch(id, recreation.descriptor, checkpoint, 0, recreation.sender);
            }
            RecreationStage::Linked(Ok(checkpoint)) => {
                return self.start_epoch(id, recreation.descriptor, checkpoint, 0, recreation.sender);
            }
            RecreationStage::Linked(Err(error)) => Err(error),
            RecreationStage::Requested(source) => self.checkpoint_source(source),
            RecreationStage::Checkpointed(source) => self.link_source(&recreation, source),
        };
        let shared = self.context.shared.clone();
        match next_stage {
            Ok(next_stage) => self.spawn_in_directory(id, async move {
                shared.send(Command::RecreateGroup(recreation, next_stage.await));
            }),
            Err(error) => _ = recreation.sender.send(Err(error)),
        }
    }

    fn checkpoint_source(
        &mut self,
        source: GroupId,
    ) -> Result<BoxFuture<'static, RecreationStage>, ForcedRecoveryError> {
        let checkpoint = self.groups.get_mut(&source).ok_or(ForcedRecoveryError::NoReplica)?.request_new_checkpoint();
        self.maintenance.is_requested = true;
        // The request fails only if the replica is closed or damaged, which the next stage finds.
        Ok(checkpoint.map(move |_| RecreationStage::Checkpointed(source)).boxed())
    }

    fn link_source(
        &mut self,
        recreation: &Recreation,
        source: GroupId,
    ) -> Result<BoxFuture<'static, RecreationStage>, ForcedRecoveryError> {
        let (shared, id) = (self.context.shared.clone(), recreation.group);
        let group = self.groups.get(&source).ok_or(ForcedRecoveryError::NoReplica)?;
        let (handle, kept) = (group.handle.clone(), group.get_checkpoint().clone());
        check_next_epoch(kept.index, recreation.start.epoch)?;
        let checkpoint =
            create_epoch_checkpoint(&shared, recreation.start, kept.state.clone(), recreation.target.clone());
        if handle.is_damaged() {
            return Err(ForcedRecoveryError::Damaged);
        } else if checkpoint.state.is_none() || handle.get_reader().is_none() {
            return Err(ForcedRecoveryError::UnusableSource);
        } else if self.fetches.running.contains_key(&id) {
            return Err(ForcedRecoveryError::ReplicaExists);
        }
        // No fetch or derivation may use the incoming directory meanwhile.
        self.fetches.running.insert(id, Arc::default());
        let link = async move {
            // The source keeps the files as long as `kept` is referenced.
            let _ = start_verification(handle.clone(), kept.clone()).await;
            if handle.is_damaged() {
                return Err(ForcedRecoveryError::Damaged);
            }
            let job = move || link_files(&handle.shared, source, id, kept.get_files(), CopySpace::Reserve);
            let result = shared.runtime.run_blocking(Pool::Disk, job).await;
            result.map(|()| checkpoint).map_err(|error| {
                tracing::warn!(group = %id, "cannot link the files of group {source}: {error}");
                ForcedRecoveryError::UnusableSource
            })
        };
        Ok(link.map(RecreationStage::Linked).boxed())
    }
}
