//! Removes the copies of purged data from a node's files.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use anyhow::Context;
use futures::future::join_all;
use raftsearch_model::LogIndex;
use raftsearch_runtime::Pool;
use tokio::sync::oneshot;

use crate::driver::{Command, remove_directories};
use crate::shared::{GROUPS_DIRECTORY, INCOMING_DIRECTORY};
use crate::{GroupId, MultiRaft};

impl MultiRaft {
    /// Returns the groups that have a local replica or a directory.
    pub async fn list_stored_groups(&self) -> io::Result<BTreeSet<GroupId>> {
        let (shared, mut groups) = (self.shared.clone(), BTreeSet::from_iter(self.list_groups()));
        let list_groups = move || {
            for directory in [GROUPS_DIRECTORY, INCOMING_DIRECTORY] {
                let names = shared.runtime.disk.list_directory(&shared.directory.join(directory))?;
                groups.extend(names.iter().filter_map(|name| name.parse().ok().map(GroupId)));
            }
            Ok(groups)
        };
        self.shared.runtime.run_blocking(Pool::Disk, list_groups).await
    }

    /// Cancels the snapshot transfer of `group`, and removes the files that this or an earlier one has received, and
    /// those of a removed replica. Until a restart, the node then fetches no snapshot of `group` below `min_index`.
    pub async fn discard_unused_files(&self, group: GroupId, min_index: LogIndex) -> anyhow::Result<()> {
        Ok(self.call_driver(|sender| Command::DiscardFiles { group, min_index, sender }).await??)
    }

    /// Removes the files of `groups` from this cluster's quarantines, or with `None` these directories themselves.
    pub async fn remove_quarantined_files(&self, groups: Option<&[GroupId]>) -> io::Result<()> {
        let identity = self.get_identity();
        for path in identity.list_quarantines().await?.into_iter().filter(|path| identity.is_own_quarantine(path)) {
            let get_directory = |group: &GroupId| path.join(GROUPS_DIRECTORY).join(group.to_string());
            let directories = groups.map_or(vec![path.clone()], |groups| groups.iter().map(get_directory).collect());
            remove_directories(self.shared.runtime.clone(), directories).await?;
        }
        Ok(())
    }

    /// Checkpoints those of `groups` that have applied an entry since their last checkpoint.
    pub async fn checkpoint_groups(&self, groups: Range<GroupId>) -> anyhow::Result<()> {
        join_all(self.call_driver(|sender| Command::CheckpointGroups(groups, sender)).await?).await;
        Ok(())
    }

    /// Removes every entry that is applied now from the WAL's files, and every file that only older checkpoints need.
    ///
    /// `groups`, and all others with such entries, are checkpointed. It waits for a full disk, so the caller sets a
    /// timeout. Nothing is promised after an error or a timeout, or for a replica that is damaged or closed meanwhile.
    pub async fn purge_log(&self, groups: Range<GroupId>) -> anyhow::Result<()> {
        // The checkpoints come first, because the clean segment gets a copy of each group's newest one.
        self.checkpoint_groups(groups).await?;
        // An applied entry or an older checkpoint may still be on its way to the WAL.
        self.call_driver(Command::SyncLog).await?;
        let log = self.get_identity().get_log();
        let (sequence, position) = log.begin_purge().await.context("cannot start a new WAL segment")?;
        let send_purge = || self.call_driver(|sender| Command::PurgeBelow(position, sender));
        let wait_until = async |condition: &(dyn Fn() -> bool + Sync)| {
            while !condition() {
                anyhow::ensure!(!self.shared.commands.is_closed(), "the node is stopping");
                self.shared.runtime.sleep(self.shared.tuning.heartbeat_interval).await;
            }
            Ok(())
        };
        send_purge().await?;
        wait_until(&|| log.list_segments().iter().all(|segment| segment.first_sequence >= sequence)).await?;
        log.wait_until_released().await;
        // The checkpoints that were the newest at the first command are superseded now.
        send_purge().await?;
        wait_until(&|| !self.registry.replicas.load().values().any(|replica| replica.is_cleanup_pending())).await
    }

    pub(crate) async fn call_driver<T>(
        &self,
        create_command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> anyhow::Result<T> {
        let (sender, receiver) = oneshot::channel();
        self.shared.send(create_command(sender));
        receiver.await.context("the node is stopping")
    }
}
