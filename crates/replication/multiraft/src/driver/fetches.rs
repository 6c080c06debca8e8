//! Schedules the snapshots that this node fetches.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::FutureExt;
use raftsearch_model::{LogIndex, NodeId};
use raftsearch_transport::Transport;
use tokio::sync::oneshot;

use super::lifecycle::remove_directories;
use super::{Command, Driver};
use crate::group::QUIESCENT_TICK_INTERVAL;
use crate::shared::Shared;
use crate::snapshot::{Fetch, Fetcher, LocalFiles, Snapshot};
use crate::wire::SnapshotAdvice;
use crate::{GroupId, ReplicaId};

/// A request that is not repeated within this many ticks is no longer needed.
const REQUEST_LIFETIME_TICKS: u64 = QUIESCENT_TICK_INTERVAL + 2;
const RETRY_DELAY_TICKS: u64 = 2;

struct Request {
    replica: ReplicaId,
    advice: SnapshotAdvice,
    leader: Option<NodeId>,
    tick: u64,
}

pub(super) struct Fetches {
    fetcher: Arc<Fetcher>,
    /// The lowest group is served first, which is the metadata group.
    requests: BTreeMap<GroupId, Request>,
    /// The groups whose incoming directory is in use, each with the flag that cancels its fetch.
    running: BTreeMap<GroupId, Arc<AtomicBool>>,
    /// The groups whose unused files are removed as soon as no fetch runs.
    discards: Vec<(GroupId, oneshot::Sender<io::Result<()>>)>,
    /// A snapshot below its group's index may hold purged data.
    min_indexes: BTreeMap<GroupId, LogIndex>,
    /// The tick at which each group's last fetch failed.
    failure_ticks: BTreeMap<GroupId, u64>,
    installations: metrics::Counter,
}

impl Fetches {
    pub fn new(shared: &Arc<Shared>, transport: Transport) -> Self {
        Self {
            fetcher: Arc::new(Fetcher::new(shared.clone(), transport)),
            requests: BTreeMap::new(),
            running: BTreeMap::new(),
            discards: Vec::new(),
            min_indexes: BTreeMap::new(),
            failure_ticks: BTreeMap::new(),
            installations: metrics::counter!("raftsearch_raft_snapshots_installed_total"),
        }
    }
}

impl Driver {
    /// Notes that `replica` needs a snapshot. Heartbeats and ticks repeat this for as long as it does.
    pub(super) fn request_fetch(
        &mut self,
        id: GroupId,
        replica: ReplicaId,
        advice: SnapshotAdvice,
        leader: Option<NodeId>,
    ) {
        let (fetches, tick) = (&mut self.fetches, self.context.tick);
        let is_backing_off = fetches.failure_ticks.get(&id).is_some_and(|failure| tick < failure + RETRY_DELAY_TICKS);
        if !is_backing_off && !fetches.running.contains_key(&id) && !self.tombstones.contains(id, replica) {
            fetches.requests.insert(id, Request { replica, advice, leader, tick });
        }
    }

    pub(super) fn request_discard(
        &mut self,
        id: GroupId,
        min_index: LogIndex,
        sender: oneshot::Sender<io::Result<()>>,
    ) {
        let index = self.fetches.min_indexes.entry(id).or_default();
        *index = min_index.max(*index);
        self.fetches.running.get(&id).inspect(|is_cancelled| is_cancelled.store(true, Relaxed));
        self.fetches.discards.push((id, sender));
    }

    fn start_discards(&mut self) {
        for (id, sender) in std::mem::take(&mut self.fetches.discards) {
            // Until the state machine is open, the incoming directory may hold the files of its checkpoint.
            let is_opening = self.groups.get(&id).is_some_and(|group| group.handle.get_reader().is_none());
            if is_opening || self.fetches.running.contains_key(&id) || self.tombstones.is_removal_pending(id) {
                self.fetches.discards.extend((!sender.is_closed()).then_some((id, sender)));
                continue;
            }
            self.fetches.running.insert(id, Arc::default());
            let (shared, has_replica) = (self.context.shared.clone(), self.groups.contains_key(&id));
            let mut directories = vec![shared.get_incoming_directory(id)];
            directories.extend((!has_replica).then(|| shared.get_group_directory(id)));
            let task = async move {
                let _ = sender.send(remove_directories(shared.runtime.clone(), directories).await);
                shared.send(Command::FinishDiscard(id));
            };
            if has_replica { self.context.shared.runtime.spawn(task) } else { self.spawn_in_directory(id, task) }
        }
    }

    pub(super) fn finish_discard(&mut self, id: GroupId) {
        self.fetches.running.remove(&id);
    }

    pub(super) fn start_fetches(&mut self) {
        self.start_discards();
        while let Some(entry) = self.fetches.requests.first_entry() {
            let is_at_limit = self.fetches.running.len() >= self.context.shared.tuning.max_concurrent_snapshots;
            if (is_at_limit && *entry.key() != GroupId::METADATA) || self.shutdown.is_some() {
                return;
            }
            let (id, request) = entry.remove_entry();
            if let Some(fetch) = self.prepare_fetch(id, &request) {
                self.fetches.running.insert(id, fetch.is_cancelled.clone());
                let (fetcher, shared) = (self.fetches.fetcher.clone(), self.context.shared.clone());
                self.context.shared.runtime.spawn(async move {
                    let snapshot = fetcher.fetch_snapshot(&fetch).await;
                    let log_error =
                        |error: &anyhow::Error| tracing::debug!(group = %id, "a snapshot failed: {error:#}");
                    shared.send(Command::FinishFetch(Box::new(fetch), snapshot.inspect_err(log_error).ok()));
                });
            }
        }
    }

    fn prepare_fetch(&self, id: GroupId, request: &Request) -> Option<Fetch> {
        let is_expired = self.context.tick > request.tick + REQUEST_LIFETIME_TICKS;
        if is_expired || self.fetches.running.contains_key(&id) || self.tombstones.is_removal_pending(id) {
            return None;
        }
        let mut min_index = request.advice.min_index.max(self.fetches.min_indexes.get(&id).copied().unwrap_or(0));
        let local_files = match self.groups.get(&id) {
            None => LocalFiles::Absent,
            Some(group) if group.get_replica_id() != request.replica => return None,
            Some(group) if group.handle.is_damaged() => {
                min_index = min_index.max(group.get_min_snapshot_index());
                LocalFiles::Unverified
            }
            // Until the state machine is open, the files of the previous snapshot may still be on the move.
            Some(group) if group.handle.get_reader().is_none() || group.handle.get_commit_index() >= min_index => {
                return None;
            }
            Some(group) => LocalFiles::Checkpoint(group.get_checkpoint().clone()),
        };
        let mut sources = vec![request.advice.source];
        sources.extend(
            request.leader.filter(|&leader| ![request.advice.source, self.context.shared.node].contains(&leader)),
        );
        let handle = self.groups.get(&id).map(|group| group.handle.clone());
        Some(Fetch {
            group: id,
            replica: request.replica,
            sources,
            min_index,
            local_files,
            handle,
            is_cancelled: Arc::default(),
        })
    }

    pub(super) fn finish_fetch(&mut self, fetch: Fetch, snapshot: Option<Snapshot>) {
        let (id, tick) = (fetch.group, self.context.tick);
        self.fetches.running.remove(&id);
        self.fetches.failure_ticks.retain(|_, failure| tick < *failure + RETRY_DELAY_TICKS);
        let snapshot = snapshot.filter(|_| !fetch.is_cancelled.load(Relaxed));
        let index = snapshot.as_ref().map(|snapshot| snapshot.checkpoint.index);
        if snapshot.is_some_and(|snapshot| self.install_snapshot(id, fetch.replica, snapshot)) {
            tracing::debug!(group = %id, index, "installed a snapshot");
            self.fetches.installations.increment(1);
            return;
        }
        self.fetches.failure_ticks.insert(id, tick);
        if self.tombstones.contains(id, fetch.replica) && !self.groups.contains_key(&id) {
            let shared = &self.context.shared;
            shared
                .runtime
                .spawn(remove_directories(shared.runtime.clone(), vec![shared.get_incoming_directory(id)]).map(drop));
        }
    }
}
