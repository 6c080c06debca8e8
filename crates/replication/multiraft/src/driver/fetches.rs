//! Schedules the snapshots that this node fetches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use raftsearch_model::NodeId;
use raftsearch_transport::Transport;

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
    running: BTreeSet<GroupId>,
    /// The tick at which each group's last fetch failed.
    failure_ticks: BTreeMap<GroupId, u64>,
    installations: metrics::Counter,
}

impl Fetches {
    pub fn new(shared: &Arc<Shared>, transport: Transport) -> Self {
        Self {
            fetcher: Arc::new(Fetcher::new(shared.clone(), transport)),
            requests: BTreeMap::new(),
            running: BTreeSet::new(),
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
        if !is_backing_off && !fetches.running.contains(&id) && !self.tombstones.contains(id, replica) {
            fetches.requests.insert(id, Request { replica, advice, leader, tick });
        }
    }

    pub(super) fn start_fetches(&mut self) {
        while let Some(entry) = self.fetches.requests.first_entry() {
            let is_at_limit = self.fetches.running.len() >= self.context.shared.tuning.max_concurrent_snapshots;
            if (is_at_limit && *entry.key() != GroupId::METADATA) || self.shutdown.is_some() {
                return;
            }
            let (id, request) = entry.remove_entry();
            if let Some(fetch) = self.prepare_fetch(id, &request) {
                self.fetches.running.insert(id);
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
        if self.context.tick > request.tick + REQUEST_LIFETIME_TICKS || self.tombstones.is_removal_pending(id) {
            return None;
        }
        let mut min_index = request.advice.min_index;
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
        Some(Fetch { group: id, replica: request.replica, sources, min_index, local_files, handle })
    }

    pub(super) fn finish_fetch(&mut self, fetch: Fetch, snapshot: Option<Snapshot>) {
        let (id, tick) = (fetch.group, self.context.tick);
        self.fetches.running.remove(&id);
        self.fetches.failure_ticks.retain(|_, failure| tick < *failure + RETRY_DELAY_TICKS);
        let index = snapshot.as_ref().map(|snapshot| snapshot.checkpoint.index);
        if snapshot.is_some_and(|snapshot| self.install_snapshot(id, fetch.replica, snapshot)) {
            tracing::debug!(group = %id, index, "installed a snapshot");
            self.fetches.installations.increment(1);
            return;
        }
        self.fetches.failure_ticks.insert(id, tick);
        if self.tombstones.contains(id, fetch.replica) && !self.groups.contains_key(&id) {
            let shared = &self.context.shared;
            shared.runtime.spawn(remove_directories(shared.runtime.clone(), vec![shared.get_incoming_directory(id)]));
        }
    }
}
