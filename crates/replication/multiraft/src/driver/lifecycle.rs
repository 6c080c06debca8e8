//! Creates, replaces and removes replicas.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context as _;
use bytes::Bytes;
use futures::FutureExt;
use raftsearch_runtime::{Pool, Runtime};
use raftsearch_wal::{RecordLocation, Sequence};
use tokio::sync::oneshot::{self, error::TryRecvError};

use super::{Driver, queue_group};
use crate::applier::run_applier;
use crate::group::{Group, is_superseded_by};
use crate::log::ReplicaLog;
use crate::log_writer::BatchNumber;
use crate::opening::check_state_files;
use crate::record::{HardState, ReplicaRecord, StoredCheckpoint, WalRecord};
use crate::replay::RestoredNode;
use crate::shared::{GROUPS_DIRECTORY, INCOMING_DIRECTORY};
use crate::snapshot::Snapshot;
use crate::wire::Position;
use crate::{Configuration, GroupId, ReplicaHandle, ReplicaId};

/// The tombstone of a group that no longer exists anywhere.
pub(crate) const ALL_REPLICAS: ReplicaId = ReplicaId::MAX;

/// See [`Driver::check_copied_files`].
const COPY_QUORUM_TIMEOUTS: u64 = 5;

/// The replicas that this disk has deleted. Creating one again would make it forget its votes.
#[derive(Default)]
pub(super) struct Tombstones {
    highest_replicas: BTreeMap<GroupId, ReplicaId>,
    /// The oldest record that is needed to replay all tombstones.
    oldest_location: Option<RecordLocation>,
    /// The batch with a record of all tombstones, while it is not durable.
    rewrite_batch: Option<BatchNumber>,
    /// The groups whose files are removed once their batch is durable.
    pending_removals: Vec<(BatchNumber, GroupId)>,
}

impl Tombstones {
    pub fn contains(&self, group: GroupId, replica: ReplicaId) -> bool {
        self.highest_replicas.get(&group).is_some_and(|&highest| replica <= highest)
    }

    pub fn get_highest_replicas(&self) -> &BTreeMap<GroupId, ReplicaId> {
        &self.highest_replicas
    }

    pub fn is_removal_pending(&self, group: GroupId) -> bool {
        self.pending_removals.iter().any(|&(_, pending)| pending == group)
    }
}

impl Driver {
    /// Starts the replayed replicas, and removes the directories of all others.
    pub async fn restore(&mut self, node: RestoredNode) -> anyhow::Result<()> {
        self.tombstones.highest_replicas = node.tombstones;
        self.tombstones.oldest_location = node.tombstone_location;
        let checkpoints =
            Vec::from_iter(node.replicas.iter().map(|it| (it.record.group, it.record.checkpoint.clone())));
        for replica in node.replicas {
            let mut group = Group::new(&mut self.context, &replica.record, replica.log)
                .with_context(|| format!("the stored state of group {} is invalid", replica.record.group))?;
            group.restore_refused_term(replica.refused_term);
            group.start_restored(&mut self.context, replica.location);
            self.insert_group(group);
        }
        let shared = self.context.shared.clone();
        let list_names = move || -> io::Result<[Vec<String>; 2]> {
            let disk = &shared.runtime.disk;
            let directories = [GROUPS_DIRECTORY, INCOMING_DIRECTORY].map(|name| shared.directory.join(name));
            directories.iter().try_for_each(|directory| disk.create_directory(directory))?;
            disk.sync_directory(&shared.directory)?;
            Ok([disk.list_directory(&directories[0])?, disk.list_directory(&directories[1])?])
        };
        let shared = self.context.shared.clone();
        let inspect_files = move || check_state_files(&shared, &checkpoints).map(|()| list_names());
        let names = self.context.shared.runtime.run_blocking(Pool::Disk, inspect_files).await?;
        self.context.shared.openings.record_start(self.context.shared.runtime.now());
        let [group_names, incoming_names] = names.context("cannot prepare the directories of the replicas")?;
        let parse_ids = |names: Vec<String>| names.into_iter().filter_map(|name| name.parse().ok().map(GroupId));
        // A partly received snapshot of a new replica is kept, so that its transfer resumes.
        let destroyed_ids = parse_ids(incoming_names).filter(|&id| self.tombstones.contains(id, ALL_REPLICAS));
        let orphan_ids: Vec<GroupId> =
            parse_ids(group_names).chain(destroyed_ids).filter(|id| !self.groups.contains_key(id)).collect();
        orphan_ids.into_iter().for_each(|id| self.remove_files(id));
        self.finish_iteration(false);
        Ok(())
    }

    fn insert_group(&mut self, mut group: Group) {
        let id = group.id;
        queue_group(&mut self.queued_groups, &mut group);
        self.groups.insert(id, Box::new(group));
        self.is_registry_stale = true;
        self.context.changed_groups.push(id);
    }

    /// Closes and returns the local replica of `id`.
    fn close_group(&mut self, id: GroupId) -> Option<Box<Group>> {
        let mut group = self.groups.remove(&id)?;
        group.close();
        self.context.actions.retain(|(action_group, _)| *action_group != id);
        self.is_registry_stale = true;
        self.context.changed_groups.push(id);
        Some(group)
    }

    /// Writes `record`, and starts a replica from it in place of any existing one.
    fn start_replica(&mut self, record: ReplicaRecord, log: ReplicaLog) {
        let mut previous = self.close_group(record.group);
        let target = previous.as_mut().and_then(|previous| previous.take_local_target());
        match Group::new(&mut self.context, &record, log) {
            Ok(mut group) => {
                target.into_iter().for_each(|target| _ = group.set_target(target));
                previous.iter().for_each(|previous| group.inherit_copy_state(previous));
                previous.filter(|_| !record.resets_log).inspect(|previous| group.inherit_confirmation(previous));
                group.start_unwritten(&mut self.context, record.resets_log);
                self.insert_group(group);
            }
            // Configurations are validated, so this is unreachable. Carrying on would lose the replica's vote.
            Err(error) => self.context.shared.runtime.tasks.abort_process(&format!("group {}: {error}", record.group)),
        }
    }

    pub(super) fn start_new_replica(
        &mut self,
        group: GroupId,
        replica: ReplicaId,
        Snapshot { descriptor, checkpoint }: Snapshot,
    ) {
        let log = ReplicaLog::new(checkpoint.index, checkpoint.term);
        let hard_state = HardState { term: checkpoint.term, vote: raft::INVALID_ID, commit_index: checkpoint.index };
        let record =
            ReplicaRecord { group, replica, descriptor, hard_state, checkpoint, resets_log: true, is_halted: false };
        self.start_replica(record, log);
    }

    pub(super) fn create_group(&mut self, id: GroupId, descriptor: Bytes, configuration: Arc<Configuration>) {
        let own_location = (self.context.shared.node, self.context.shared.disk);
        let Some(own) = configuration.voters.iter().find(|voter| (voter.node, voter.disk) == own_location) else {
            return;
        };
        if !self.groups.contains_key(&id) && !self.tombstones.contains(id, own.replica) {
            let replica = own.replica;
            // Only index 0 has term 0.
            let (index, term) = (configuration.index, u64::from(configuration.index > 0));
            let checkpoint = Arc::new(StoredCheckpoint::create_initial(Position { index, term }, configuration, None));
            self.start_new_replica(id, replica, Snapshot { descriptor, checkpoint });
            self.groups.entry(id).and_modify(|group| group.confirm_initial_log(&self.context));
        }
    }

    /// Creates `replica` from `snapshot`, or replaces its state. Returns whether the snapshot was used.
    pub(super) fn install_snapshot(&mut self, id: GroupId, replica: ReplicaId, snapshot: Snapshot) -> bool {
        match self.groups.get_mut(&id) {
            None if !self.tombstones.contains(id, replica) => self.start_new_replica(id, replica, snapshot),
            Some(group) if is_superseded_by(group.get_replica_id(), replica) => {
                // The new replica must not inherit a target of the earlier epoch.
                self.close_group(id);
                self.start_new_replica(id, replica, snapshot);
            }
            Some(group) if group.get_replica_id() == replica => {
                let Some((record, log)) = group.prepare_installation(&mut self.context, snapshot.checkpoint) else {
                    return false;
                };
                self.start_replica(record, log);
            }
            _ => return false,
        }
        true
    }

    /// Records a finished checkpoint, or a failed one as `None`. One at the target of a jump replaces the replica's log.
    pub(super) fn finish_checkpoint(&mut self, handle: &ReplicaHandle, mut checkpoint: Option<Arc<StoredCheckpoint>>) {
        if handle.is_closed() {
            return;
        }
        self.maintenance.is_requested = true;
        let (id, (_, last_index)) = (handle.get_group(), handle.get_last_term_and_index());
        if let Some(checkpoint) = checkpoint.take_if(|checkpoint| checkpoint.index > last_index) {
            let snapshot = Snapshot { descriptor: handle.get_descriptor().clone(), checkpoint };
            if self.install_snapshot(id, handle.get_replica_id(), snapshot) {
                return;
            }
        }
        if let Some(group) = self.groups.get_mut(&id) {
            group.finish_checkpoint(&mut self.context, checkpoint);
        }
    }

    /// Forgets that the node has started on copied files once no replica has needed that for a while. Replicas that the
    /// metadata in the copy has planned are created meanwhile.
    pub(super) fn check_copied_files(&mut self) {
        let context = &mut self.context;
        if !context.has_copied_files {
            return;
        }
        if self.groups.values().any(|group| group.may_repeat_indexes()) {
            self.copy_tick = context.tick;
        } else if context.tick > self.copy_tick + COPY_QUORUM_TIMEOUTS * context.quorum_ticks {
            context.has_copied_files = false;
            context.peers.get_identity().forget_copied_files();
        }
    }

    /// Deletes a replica that is no longer a member of its group.
    pub(super) fn remove_replica(&mut self, id: GroupId) {
        if let Some(group) = self.close_group(id) {
            tracing::debug!(group = %id, replica = group.get_replica_id(), "deleting a removed replica");
            self.write_tombstone(id, group.get_replica_id());
        }
    }

    pub(super) fn destroy_group(&mut self, id: GroupId) {
        self.close_group(id);
        if !self.tombstones.contains(id, ALL_REPLICAS) {
            self.write_tombstone(id, ALL_REPLICAS);
        }
    }

    fn write_tombstone(&mut self, id: GroupId, replica: ReplicaId) {
        self.tombstones.highest_replicas.insert(id, replica);
        let batch = self.context.writer.write(&WalRecord::Tombstones(vec![(id, replica)]));
        self.tombstones.pending_removals.push((batch, id));
    }

    pub(super) fn handle_durable_tombstones(&mut self, location: RecordLocation) {
        let durable_batch = self.context.writer.get_durable_batch();
        let tombstones = &mut self.tombstones;
        // The batch's first tombstone record is not after the complete one.
        if tombstones.rewrite_batch.take_if(|batch| *batch <= durable_batch).is_some() {
            tombstones.oldest_location = None;
        }
        tombstones.oldest_location.get_or_insert(location);
        let removals: Vec<_> =
            tombstones.pending_removals.extract_if(.., |(batch, _)| *batch <= durable_batch).collect();
        removals.into_iter().for_each(|(_, id)| self.remove_files(id));
    }

    /// Writes all tombstones again if their records are below `rewrite_position`. Returns the lowest sequence needed.
    pub(super) fn maintain_tombstones(&mut self, rewrite_position: u64) -> Sequence {
        let tombstones = &mut self.tombstones;
        let Some(location) = tombstones.oldest_location else { return Sequence::MAX };
        if location.position < rewrite_position && tombstones.rewrite_batch.is_none() {
            let all = tombstones.highest_replicas.iter().map(|(&group, &replica)| (group, replica)).collect();
            tombstones.rewrite_batch = Some(self.context.writer.write(&WalRecord::Tombstones(all)));
        }
        location.sequence
    }

    /// Runs `task` after every earlier task that was given the directory of `id`.
    pub(super) fn spawn_in_directory(&mut self, id: GroupId, task: impl Future<Output = ()> + Send + 'static) {
        let (sender, receiver) = oneshot::channel();
        let predecessor = self.directory_users.insert(id, receiver);
        self.context.shared.runtime.spawn(async move {
            if let Some(predecessor) = predecessor {
                let _ = predecessor.await;
            }
            task.await;
            drop(sender);
        });
    }

    /// Returns whether a task of [`Self::spawn_in_directory`] for `id` has not ended.
    pub(super) fn has_directory_user(&mut self, id: GroupId) -> bool {
        let is_running = self.directory_users.get_mut(&id).is_some_and(|it| it.try_recv() == Err(TryRecvError::Empty));
        if !is_running {
            // Awaiting a receiver that has returned its result would panic.
            self.directory_users.remove(&id);
        }
        is_running
    }

    pub(super) fn start_applier(&mut self, id: GroupId) {
        if let Some(group) = self.groups.get(&id) {
            let log = self.context.writer.get_log().clone();
            self.spawn_in_directory(id, run_applier(group.handle.clone(), log, group.get_checkpoint().clone()));
        }
    }

    fn remove_files(&mut self, id: GroupId) {
        let shared = &self.context.shared;
        let mut directories = vec![shared.get_group_directory(id)];
        if self.tombstones.contains(id, ALL_REPLICAS) {
            directories.push(shared.get_incoming_directory(id));
        }
        self.spawn_in_directory(id, remove_directories(shared.runtime.clone(), directories).map(drop));
    }

    /// Closes all replicas, and waits until their appliers have ended and the WAL is written.
    pub(super) async fn stop(mut self) {
        let ids: Vec<GroupId> = self.groups.keys().copied().collect();
        ids.into_iter().for_each(|id| drop(self.close_group(id)));
        self.publish_changes();
        let runtime = self.context.shared.runtime.clone();
        let deadline = runtime.now() + self.context.shared.tuning.shutdown_timeout;
        let wait_until_idle = async {
            let writer = &mut self.context.writer;
            while !writer.is_durable(writer.get_last_batch()) {
                writer.flush();
                drop(writer.wait_until_appended().await);
            }
            for (_, user) in self.directory_users.drain() {
                let _ = user.await;
            }
        };
        if runtime.timeout_at(deadline, wait_until_idle).await.is_err() {
            tracing::warn!("stopping while a WAL batch or a checkpoint is still being written");
        }
    }
}

/// Durably removes those of `directories` that exist, and logs a failure.
pub(crate) async fn remove_directories(runtime: Runtime, directories: Vec<PathBuf>) -> io::Result<()> {
    let disk = runtime.disk.clone();
    let remove_directory = move |directory: PathBuf| match disk.remove_directory(&directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.and_then(|()| disk.sync_directory(&directory.with_file_name(""))),
    };
    let result = runtime.run_blocking(Pool::Disk, move || directories.into_iter().try_for_each(remove_directory)).await;
    result.inspect_err(|error| tracing::warn!("cannot remove a replica's directory: {error}"))
}
