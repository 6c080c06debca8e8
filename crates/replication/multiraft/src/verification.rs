//! Verifies the files that a restart would open, which a running state machine may never read.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::join_all;
use raftsearch_runtime::{Pool, SpaceLevel};
use tokio::sync::oneshot;

use crate::driver::Command;
use crate::{GroupId, MultiRaft, ReplicaHandle};

/// A repair waits this many quorum timeouts for its checkpoint.
const CHECKPOINT_QUORUM_TIMEOUTS: u32 = 10;

impl MultiRaft {
    /// Verifies the files of the newest checkpoint of `handle`. Those in `verified_files` only have to exist. If a file is
    /// damaged and a new checkpoint does not replace it, the replica is rebuilt.
    pub async fn verify_checkpoint(&self, handle: &Arc<ReplicaHandle>, verified_files: Vec<String>) {
        let (group, runtime) = (handle.get_group(), &self.shared.runtime);
        let Err(error) = verify_files(handle, &verified_files).await else { return };
        tracing::warn!(%group, "the last checkpoint is damaged and will be written again: {error:#}");
        let deadline = runtime.now() + self.shared.tuning.quorum_timeout * CHECKPOINT_QUORUM_TIMEOUTS;
        let create_command = |sender| Command::CheckpointGroups(group..GroupId(group.0 + 1), sender);
        if let Ok(checkpoints) = self.call_driver(create_command).await
            && runtime.timeout_at(deadline, join_all(checkpoints)).await.is_ok()
            && let Err(error) = verify_files(handle, &verified_files).await
        {
            tracing::error!(%group, "the new checkpoint is damaged too: {error:#}");
            handle.report_corruption();
        }
    }
}

/// Verifies the files of `handle` once `checkpoint` has finished, or has timed out on a full disk. Sets the returned flag
/// if they are intact, and otherwise has the replica rebuilt.
pub(crate) fn spawn_verification(handle: Arc<ReplicaHandle>, mut checkpoint: oneshot::Receiver<()>) -> Arc<AtomicBool> {
    let (is_verified, runtime) = (Arc::<AtomicBool>::default(), handle.shared.runtime.clone());
    let flag = is_verified.clone();
    runtime.clone().spawn(async move {
        let timeout = handle.shared.tuning.quorum_timeout * CHECKPOINT_QUORUM_TIMEOUTS;
        while runtime.timeout_at(runtime.now() + timeout, &mut checkpoint).await.is_err()
            && handle.shared.disk_budget.get_status().level < SpaceLevel::Full
        {}
        match verify_files(&handle, &[]).await {
            Ok(()) => flag.store(true, Relaxed),
            Err(error) => {
                tracing::error!(group = %handle.get_group(), "the last checkpoint is damaged: {error:#}");
                handle.report_corruption();
            }
        }
    });
    is_verified
}

async fn verify_files(handle: &Arc<ReplicaHandle>, verified_files: &[String]) -> anyhow::Result<()> {
    let (runtime, handle, verified_files) = (&handle.shared.runtime, handle.clone(), verified_files.to_vec());
    let job = move || {
        let (shared, group) = (&handle.shared, handle.get_group());
        for name in handle.checkpoint_files.load_full().iter() {
            let path = shared.get_group_directory(group).join(name);
            let result = match verified_files.contains(name) {
                true => shared.runtime.disk.open_file(&path).map(drop).map_err(Into::into),
                false => shared.factory.verify_file(group, &path),
            };
            // A later checkpoint or a snapshot may have rightly removed the file.
            if handle.checkpoint_files.load().contains(name) && !handle.is_closed() && !handle.is_damaged() {
                result?;
            }
        }
        Ok(())
    };
    runtime.run_blocking(Pool::Background, job).await
}
