//! Schedules the snapshots that this node fetches.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use raftsearch_model::{LogIndex, NodeId};
use raftsearch_transport::Transport;
use tokio::sync::oneshot;

use super::lifecycle::remove_directories;
use super::{Command, Driver};
use crate::group::{Context, QUIESCENT_TICK_INTERVAL, is_superseded_by};
use crate::shared::{Registry, Shared};
use crate::snapshot::{Fetch, Fetcher, LocalFiles, Snapshot};
use crate::wire::SnapshotAdvice;
use crate::{GroupId, ReplicaId};

/// A request that is not repeated within this many ticks is no longer needed.
const REQUEST_LIFETIME_TICKS: u64 = QUIESCENT_TICK_INTERVAL + 2;
const RETRY_DELAY_TICKS: u64 = 2;
/// A group that asks for no vote during this many quorum timeouts has a leader, or is gone.
const CAMPAIGN_LIFETIME_QUORUM_TIMEOUTS: u64 = 8;
/// The delay between a replica's attempts to reopen doubles from one quorum timeout up to this many.
const MAX_REOPENING_QUORUM_TIMEOUTS: u64 = 8;

/// When a damaged replica next tries its own checkpoint. It outlasts a success, because the same error may follow.
struct Reopening {
    tick: u64,
    delay_ticks: u64,
}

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
    pub running: BTreeMap<GroupId, Arc<AtomicBool>>,
    /// The groups whose unused files are removed as soon as no fetch runs.
    discards: Vec<(GroupId, oneshot::Sender<io::Result<()>>)>,
    /// A snapshot below its group's index may hold purged data.
    min_indexes: BTreeMap<GroupId, LogIndex>,
    /// The tick at which each group's last fetch failed.
    failure_ticks: BTreeMap<GroupId, u64>,
    reopenings: BTreeMap<GroupId, Reopening>,
    /// The ticks of the first and the last request for the vote of a replica that does not exist.
    vote_request_ticks: BTreeMap<GroupId, (u64, u64)>,
    installations: metrics::Counter,
}

impl Fetches {
    /// Returns the log index below which a checkpoint of `id` may hold purged data.
    pub fn get_min_index(&self, id: GroupId) -> LogIndex {
        self.min_indexes.get(&id).copied().unwrap_or(0)
    }

    pub fn new(shared: &Arc<Shared>, registry: Arc<Registry>, transport: Transport) -> Self {
        Self {
            fetcher: Arc::new(Fetcher::new(shared.clone(), registry, transport)),
            requests: BTreeMap::new(),
            running: BTreeMap::new(),
            discards: Vec::new(),
            min_indexes: BTreeMap::new(),
            failure_ticks: BTreeMap::new(),
            reopenings: BTreeMap::new(),
            vote_request_ticks: BTreeMap::new(),
            installations: metrics::counter!("raftsearch_raft_snapshots_installed_total"),
        }
    }

    /// Starts no fetch of `id` until shortly after `tick`.
    pub fn postpone_fetch(&mut self, id: GroupId, tick: u64) {
        self.requests.remove(&id);
        self.failure_ticks.insert(id, tick);
    }

    /// Returns whether the damaged replica of `id` may try its own checkpoint now, and if so schedules the next attempt.
    fn take_reopening_attempt(&mut self, context: &Context, id: GroupId) -> bool {
        let (tick, max_delay_ticks) = (context.tick, MAX_REOPENING_QUORUM_TIMEOUTS * context.quorum_ticks);
        let first = Reopening { tick: tick + context.quorum_ticks, delay_ticks: context.quorum_ticks };
        let reopening = self.reopenings.entry(id).or_insert(first);
        let Some(overdue_ticks) = tick.checked_sub(reopening.tick) else { return false };
        let is_new_damage = overdue_ticks > max_delay_ticks;
        let delay_ticks =
            if is_new_damage { context.quorum_ticks } else { (2 * reopening.delay_ticks).min(max_delay_ticks) };
        *reopening = Reopening { tick: tick + delay_ticks, delay_ticks };
        true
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

    /// Creates the voter `replica`, which this disk has never had, from a snapshot of `candidate`, who may need its vote. For one
    /// quorum timeout it waits for the group's creation or derivation, which transfer nothing.
    pub(super) fn request_fetch_from_candidate(&mut self, id: GroupId, replica: ReplicaId, candidate: NodeId) {
        if self.groups.contains_key(&id) || self.tombstones.contains(id, replica) {
            return;
        }
        let Context { tick, quorum_ticks, .. } = self.context;
        let ticks = &mut self.fetches.vote_request_ticks;
        ticks.retain(|_, (_, last_tick)| tick < *last_tick + CAMPAIGN_LIFETIME_QUORUM_TIMEOUTS * quorum_ticks);
        let (first_tick, last_tick) = ticks.entry(id).or_insert((tick, tick));
        *last_tick = tick;
        if tick >= *first_tick + quorum_ticks {
            self.request_fetch(
                id,
                replica,
                SnapshotAdvice { min_index: 0, source: candidate, is_required: false },
                None,
            );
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

    /// Removes all files of a replica that has installed the checkpoint at `index` without receiving any.
    fn empty_directories(&mut self, id: GroupId, index: LogIndex) {
        tracing::warn!(group = %id, "removing the files of a replica that has no space to apply a purge");
        self.fetches.running.insert(id, Arc::default());
        let shared = self.context.shared.clone();
        self.spawn_in_directory(id, async move {
            let directories = vec![shared.get_incoming_directory(id), shared.get_group_directory(id)];
            if remove_directories(shared.runtime.clone(), directories).await.is_ok() {
                shared.blocked_snapshots.emptied_indexes.lock().insert(id, index);
            }
            shared.send(Command::FinishDiscard(id));
        });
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

    /// Returns whether a transfer, a removal or an applier may still use the incoming directory of `id`. An applier takes its
    /// checkpoint's files from there while it opens, even if its replica has been removed meanwhile.
    fn is_incoming_directory_busy(&mut self, id: GroupId) -> bool {
        let is_open = self.groups.get(&id).is_some_and(|group| group.handle.get_reader().is_some());
        self.fetches.running.contains_key(&id)
            || self.tombstones.is_removal_pending(id)
            || (!is_open && self.has_directory_user(id))
    }

    fn prepare_fetch(&mut self, id: GroupId, request: &Request) -> Option<Fetch> {
        let is_expired = self.context.tick > request.tick + REQUEST_LIFETIME_TICKS;
        if is_expired || self.is_incoming_directory_busy(id) {
            return None;
        }
        let mut min_index = request.advice.min_index.max(self.fetches.get_min_index(id));
        let purge_index = self.context.shared.blocked_snapshots.find_purge_index(id, self.context.now);
        min_index = min_index.max(purge_index.unwrap_or(0));
        if let Some((group, index)) = self.groups.get(&id).zip(purge_index) {
            if self.context.shared.blocked_snapshots.emptied_indexes.lock().get(&id) >= Some(&index) {
                return None;
            }
            min_index = min_index.max(group.handle.get_last_term_and_index().1 + 1);
        }
        let mut own_snapshot = None;
        let local_files = match self.groups.get_mut(&id) {
            None => LocalFiles::Absent,
            // A diverged replica can have other content under the same file names.
            Some(group) if is_superseded_by(group.get_replica_id(), request.replica) => {
                group.handle.get_reader().map(|_| LocalFiles::Absent)?
            }
            Some(group) if group.get_replica_id() != request.replica => return None,
            Some(group) if group.handle.is_damaged() => {
                min_index = min_index.max(group.get_min_snapshot_index());
                if self.fetches.take_reopening_attempt(&self.context, id) {
                    own_snapshot = group.prepare_reopening();
                }
                LocalFiles::Unverified
            }
            // Until the state machine is open, the files of the previous snapshot may still be on the move.
            Some(group) if group.handle.get_reader().is_none() || group.handle.get_commit_index() >= min_index => {
                return None;
            }
            Some(group) => LocalFiles::Checkpoint(group.get_checkpoint().clone()),
        };
        let mut sources = vec![request.advice.source];
        sources.extend(request.leader.filter(|&leader| leader != request.advice.source));
        sources.retain(|&source| source != self.context.shared.node);
        let handle = self.groups.get(&id).map(|group| group.handle.clone());
        let continued_group = self.groups.get(&id).filter(|group| group.get_replica_id() == request.replica);
        Some(Fetch {
            commit: continued_group.map(|group| group.get_retained_commit()).unwrap_or_default(),
            group: id,
            replica: request.replica,
            sources,
            min_index,
            local_files,
            is_vote_requested: handle.is_none() && request.leader.is_none(),
            last_index: handle.as_ref().map_or(0, |handle| handle.get_last_term_and_index().1),
            handle,
            own_snapshot,
            is_cancelled: Arc::default(),
            is_purge_waiting: purge_index.is_some(),
            lacks_space: AtomicBool::new(false),
        })
    }

    pub(super) fn finish_fetch(&mut self, fetch: Fetch, snapshot: Option<Snapshot>) {
        let (id, tick) = (fetch.group, self.context.tick);
        self.fetches.running.remove(&id);
        self.fetches.fetcher.release_files(id);
        self.fetches.failure_ticks.retain(|_, failure| tick < *failure + RETRY_DELAY_TICKS);
        let snapshot = snapshot.filter(|_| !fetch.is_cancelled.load(Relaxed));
        let lacks_space = fetch.lacks_space.load(Relaxed);
        let is_emptying = self.context.shared.blocked_snapshots.find_purge_index(id, self.context.now).is_some();
        let snapshot = snapshot.filter(|_| !lacks_space || is_emptying && fetch.find_unchanged_replica().is_some());
        let index = snapshot.as_ref().map(|snapshot| snapshot.checkpoint.index);
        if snapshot.is_some_and(|snapshot| self.install_snapshot(id, fetch.replica, snapshot)) {
            if let Some(index) = index.filter(|_| lacks_space) {
                return self.empty_directories(id, index);
            }
            self.context.shared.blocked_snapshots.offers.lock().remove(&id);
            tracing::debug!(group = %id, index, "installed a snapshot");
            self.fetches.installations.increment(1);
            return;
        }
        // The group could otherwise never regain its redundancy.
        if lacks_space && self.groups.get(&id).is_some_and(|it| is_superseded_by(it.get_replica_id(), fetch.replica)) {
            tracing::warn!(group = %id, "deleting a superseded replica to make room for its successor");
            self.remove_replica(id);
        }
        // Each attempt without space may cost the source a checkpoint.
        self.fetches.failure_ticks.insert(id, tick + if lacks_space { self.context.quorum_ticks } else { 0 });
        // The verification may have taken longer than the delay.
        if let Some(reopening) = self.fetches.reopenings.get_mut(&id).filter(|_| fetch.own_snapshot.is_some()) {
            reopening.tick = tick + reopening.delay_ticks;
        }
        if self.tombstones.contains(id, fetch.replica) && !self.groups.contains_key(&id) {
            let shared = &self.context.shared;
            let removal = remove_directories(shared.runtime.clone(), vec![shared.get_incoming_directory(id)]);
            self.spawn_in_directory(id, async move { drop(removal.await) });
        }
    }
}
