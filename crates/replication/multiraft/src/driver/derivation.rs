//! Founds a group from a checkpoint of another group, whose files it shares.
//!
//! The files are linked into the incoming directory, and the checkpoint is then installed like a fetched snapshot.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use raftsearch_runtime::Pool;
use tokio::sync::oneshot;

use super::forced_recovery::start_verification;
use super::{Command, Driver};
use crate::record::StoredCheckpoint;
use crate::snapshot::{CopySpace, Snapshot, link_files};
use crate::wire::Position;
use crate::{Checkpoint, Configuration, GroupId, ReplicaHandle, ReplicaId};

/// A new group that continues the log of `parent`. It must be equal on all nodes.
pub struct Derivation {
    /// The group whose state the new one begins with.
    pub parent: GroupId,
    /// The new group.
    pub group: GroupId,
    /// The descriptor of `group`.
    pub descriptor: Bytes,
    /// The founding members. Its index is the last one that the two logs share.
    pub configuration: Arc<Configuration>,
    /// Returns whether a checkpoint of `parent` from that index on still has the state of that index.
    pub is_usable: fn(&Checkpoint) -> bool,
}

/// Links the files of `checkpoint`, which `parent` keeps as long as it is referenced, into the incoming directory of `child`.
async fn link_checkpoint(
    parent: Arc<ReplicaHandle>,
    checkpoint: Arc<StoredCheckpoint>,
    child: GroupId,
    copy_space: CopySpace,
) -> io::Result<()> {
    let (shared, source, linked_checkpoint) = (parent.shared.clone(), parent.get_group(), checkpoint.clone());
    let link = move || link_files(&shared, source, child, linked_checkpoint.get_files(), copy_space);
    let Err(error) = parent.shared.runtime.run_blocking(Pool::Disk, link).await else { return Ok(()) };
    tracing::warn!(group = %child, "cannot link or copy the files of group {source}: {error}");
    if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) && !parent.is_closed() {
        let _ = start_verification(parent, checkpoint).await;
    }
    Err(error)
}

impl Driver {
    /// See [`crate::MultiRaft::prepare_derivation`].
    pub(super) fn prepare_derivation(
        &mut self,
        parent: GroupId,
        child: GroupId,
        sender: oneshot::Sender<io::Result<()>>,
    ) {
        let is_vacant = !self.groups.contains_key(&child) && !self.fetches.running.contains_key(&child);
        let parent = self.groups.get(&parent).filter(|it| !it.handle.is_damaged() && it.handle.get_reader().is_some());
        let Some(parent) = parent.filter(|_| is_vacant) else { return };
        let link = link_checkpoint(parent.handle.clone(), parent.get_checkpoint().clone(), child, CopySpace::Headroom);
        self.fetches.running.insert(child, Arc::default());
        let shared = self.context.shared.clone();
        self.spawn_in_directory(child, async move {
            let result = link.await;
            shared.send(Command::FinishDiscard(child));
            let _ = sender.send(result);
        });
    }

    pub(super) fn begin_derivation(&mut self, derivation: Derivation, sender: oneshot::Sender<()>) {
        let (shared, id, index) = (self.context.shared.clone(), derivation.group, derivation.configuration.index);
        let mut voters = derivation.configuration.voters.iter();
        let Some(&own) = voters.find(|voter| (voter.node, voter.disk) == (shared.node, shared.disk)) else { return };
        if self.groups.contains_key(&id)
            || self.tombstones.contains(id, own.replica)
            || self.fetches.running.contains_key(&id)
            || derivation.configuration.validate().is_err()
        {
            return;
        }
        if index < self.fetches.get_min_index(id) {
            return;
        }
        let Some(parent) = self.groups.get_mut(&derivation.parent) else { return };
        let (handle, source) = (parent.handle.clone(), parent.get_checkpoint().clone());
        if handle.is_damaged()
            || handle.is_halted()
            || handle.get_reader().is_none()
            || handle.get_applied_index() < index
        {
            return;
        }
        if source.index < index {
            // The new group's leader may already offer a snapshot, which would transfer files that this disk has.
            if !parent.is_checkpoint_failing(&self.context) {
                self.fetches.postpone_fetch(id, self.context.tick + self.context.quorum_ticks);
            }
            let checkpoint = parent.request_new_checkpoint();
            self.maintenance.is_requested = true;
            return self.context.shared.runtime.spawn(async move {
                if checkpoint.await.is_ok() {
                    shared.send(Command::DeriveGroup(Box::new(derivation), sender));
                }
            });
        }
        let Some(state) = source.state.clone().filter(derivation.is_usable) else { return };
        let (log_proof, is_parent_cold) = (parent.find_log_proof(index), handle.is_cold());
        self.fetches.running.insert(id, Arc::default());
        let Derivation { descriptor, configuration, .. } = derivation;
        let checkpoint =
            Arc::new(StoredCheckpoint::create_initial(Position { index, term: 1 }, configuration, Some(state)));
        self.spawn_in_directory(id, async move {
            let result = link_checkpoint(handle, source, id, CopySpace::Reserve).await;
            let snapshot = result.is_ok().then_some(Snapshot { descriptor, checkpoint });
            shared.send(Command::FinishDerivation {
                group: id,
                replica: own.replica,
                snapshot,
                log_proof,
                is_parent_cold,
                _sender: sender,
            });
        });
    }

    pub(super) fn finish_derivation(
        &mut self,
        id: GroupId,
        replica: ReplicaId,
        snapshot: Option<Snapshot>,
        log_proof: Option<crate::group::LogProof>,
        is_parent_cold: bool,
    ) {
        let is_cancelled = self.fetches.running.remove(&id).is_none_or(|flag| flag.load(Relaxed));
        let is_vacant = !self.groups.contains_key(&id) && !self.tombstones.contains(id, replica);
        if let Some(snapshot) = snapshot.filter(|_| is_vacant && !is_cancelled) {
            self.start_new_replica(id, replica, snapshot);
            if let Some(group) = self.groups.get_mut(&id) {
                // It reads its parent's cached blocks. As a cold follower, it would leave all searches to the leader.
                if !is_parent_cold {
                    group.handle.mark_warm();
                }
                if let Some(proof) = log_proof {
                    group.inherit_log_proof(proof);
                }
                group.schedule_campaign_after_derivation(&mut self.context);
            }
            metrics::counter!("raftsearch_raft_derived_replicas_total").increment(1);
        }
    }
}
