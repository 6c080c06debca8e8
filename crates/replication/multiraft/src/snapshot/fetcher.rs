//! The receiving side of snapshot transfers.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use raftsearch_model::{LogIndex, NodeId};
use raftsearch_runtime::{File, Instant, Pool, SpaceLevel, SpaceReservation};
use raftsearch_transport::{Lane, Transport};
use serde::de::DeserializeOwned;

use super::blocked::Offer;
use super::files::{
    PARTIAL_SUFFIX, discard_files, is_plain_file_name, open_partial_file, prepare_incoming_directory, sum_file_lengths,
    sum_unshared_lengths,
};
use super::links::link_shared_files;
use super::{
    Chunk, Operation, RateLimiter, Snapshot, SnapshotCall, decode_lease_response, decode_message, encode_message,
};
use crate::record::StoredCheckpoint;
use crate::shared::{Registry, Shared};
use crate::wire::{Position, SNAPSHOT_SERVICE};
use crate::{GroupId, ReplicaHandle, ReplicaId};

/// The first attempt of a call times out after the quorum timeout, and each further one after twice the previous.
const CALL_ATTEMPT_COUNT: u32 = 4;
/// An attempt outlasts its timeout while the lane's backlog moves, but not this long.
const MAX_ATTEMPT_DURATION: Duration = Duration::from_secs(120);
/// A replica gives up its files for a smaller snapshot once none has fitted for this many quorum timeouts.
const BLOCKED_QUORUM_TIMEOUTS: u32 = 5;
/// Syncing this often keeps the kernel from flushing a whole file at once, which would stall the WAL.
const SYNC_INTERVAL_BYTES: u64 = 8 << 20;

/// The files in the group's directory that need not be fetched.
pub(crate) enum LocalFiles {
    Absent,
    /// Those of this checkpoint. Holding it keeps them on the disk.
    Checkpoint(Arc<StoredCheckpoint>),
    /// Any file that passes verification, because the replica is damaged.
    Unverified,
}

/// One attempt to fetch a snapshot.
pub(crate) struct Fetch {
    pub group: GroupId,
    pub replica: ReplicaId,
    /// The nodes to try, in order.
    pub sources: Vec<NodeId>,
    pub min_index: LogIndex,
    pub local_files: LocalFiles,
    /// The local replica, if there is one.
    pub handle: Option<Arc<ReplicaHandle>>,
    /// The last index of the local replica's log when the fetch began.
    pub last_index: LogIndex,
    /// The last committed entry of the local replica, unless the snapshot supersedes it.
    pub commit: Position,
    /// The checkpoint of a damaged replica, which is verified and used if no source delivers a snapshot.
    pub own_snapshot: Option<Snapshot>,
    /// Set by a purge, which must not wait for the whole transfer.
    pub is_cancelled: Arc<AtomicBool>,
    /// Whether a purge waits for the replica to be emptied.
    pub is_purge_waiting: bool,
    /// Whether a candidate has asked for the vote of the replica, which does not exist. The group may have no majority without it.
    pub is_vote_requested: bool,
    /// Set if the snapshot's files do not fit. A snapshot that is returned nevertheless has none of them.
    pub lacks_space: AtomicBool,
}

impl Fetch {
    /// Returns the local replica unless it is closed or its log has grown beyond `last_index`.
    pub fn find_unchanged_replica(&self) -> Option<&Arc<ReplicaHandle>> {
        self.handle
            .as_ref()
            .filter(|handle| handle.get_last_term_and_index().1 <= self.last_index && !handle.is_closed())
    }
}

/// Returns whether the configuration of `checkpoint` has a voter on an earlier disk of this node.
fn has_lost_voter(shared: &Shared, checkpoint: &StoredCheckpoint) -> bool {
    checkpoint.configuration.iter_voters().any(|voter| voter.node == shared.node && voter.disk != shared.disk)
}

pub(crate) struct Fetcher {
    shared: Arc<Shared>,
    registry: Arc<Registry>,
    transport: Transport,
    limiter: RateLimiter,
    /// Since when snapshots that would free space have not fitted.
    blocked_time: Mutex<Option<Instant>>,
    /// The shareable files that are being received, each with the group of its fetch.
    claimed_files: Mutex<BTreeMap<String, GroupId>>,
    received_bytes: metrics::Counter,
}

impl Fetcher {
    pub fn new(shared: Arc<Shared>, registry: Arc<Registry>, transport: Transport) -> Self {
        let limiter = RateLimiter::new(shared.tuning.snapshot_bytes_per_second);
        let received_bytes = metrics::counter!("raftsearch_raft_snapshot_received_bytes_total");
        Self {
            shared,
            registry,
            transport,
            limiter,
            blocked_time: Mutex::default(),
            claimed_files: Mutex::default(),
            received_bytes,
        }
    }

    /// Returns a snapshot whose files are all durable in the group's directory or in its incoming directory.
    pub async fn fetch_snapshot(&self, fetch: &Fetch) -> anyhow::Result<Snapshot> {
        let result = self.fetch_from_peer(fetch).await;
        let Some(snapshot) = fetch.own_snapshot.as_ref().filter(|_| result.is_err()) else { return result };
        for name in snapshot.checkpoint.get_files() {
            self.verify_file(fetch.group, self.shared.get_group_directory(fetch.group).join(name)).await?;
        }
        fetch.lacks_space.store(false, Relaxed);
        tracing::warn!(group = %fetch.group, "no peer has a snapshot for the damaged replica, but its own checkpoint is intact");
        Ok(snapshot.clone())
    }

    async fn fetch_from_peer(&self, fetch: &Fetch) -> anyhow::Result<Snapshot> {
        let (source, snapshot) = self.lease_snapshot(fetch).await?;
        let checkpoint = snapshot.checkpoint.clone();
        // A diverged replica halts instead of installing it, and may have other content under the same file names.
        if checkpoint.get_files().is_empty() || checkpoint.contradicts(fetch.commit) {
            return Ok(snapshot);
        }
        if fetch.is_purge_waiting {
            self.decline_files(fetch, source, &snapshot).await;
            ensure!(self.has_intact_quorum(fetch, &snapshot).await, "the other replicas with files are no majority");
            return Ok(snapshot);
        }
        let (shared, group) = (self.shared.clone(), fetch.group);
        let received =
            self.run_on_disk(move || prepare_incoming_directory(&shared, group, checkpoint.get_files())).await?;
        let directory = self.shared.get_incoming_directory(group);
        let mut missing_files = Vec::new();
        for name in snapshot.checkpoint.get_files() {
            let is_present = match &fetch.local_files {
                _ if received.contains(name) => self.verify_file(group, directory.join(name)).await.is_ok(),
                LocalFiles::Absent => false,
                LocalFiles::Checkpoint(local) => local.get_files().contains(name),
                LocalFiles::Unverified => self.adopt_file(group, name).await.is_ok(),
            };
            if !is_present {
                missing_files.push(name.clone());
            }
        }
        let (shared, registry, names) = (self.shared.clone(), self.registry.clone(), missing_files.clone());
        let linked_files = self.run_on_disk(move || link_shared_files(&shared, &registry, group, &names)).await;
        let reservation = async {
            self.claim_files(group, missing_files.iter().filter(|name| !linked_files.contains(name)))?;
            self.reserve_space(fetch, source, &snapshot, &missing_files, &linked_files).await
        };
        let reservation = reservation.await;
        if !matches!(reservation, Ok(Some(_))) {
            // The next attempt would count them as received.
            for name in &linked_files {
                self.remove_file(directory.join(name)).await?;
            }
        }
        let _reservation = match reservation? {
            Some(reservation) => reservation,
            None => {
                // The files of an earlier attempt may hold the only space through which any snapshot can arrive.
                if self.shared.disk_budget.get_status().level >= SpaceLevel::Full {
                    let shared = self.shared.clone();
                    self.run_on_disk(move || prepare_incoming_directory(&shared, group, &[])).await?;
                }
                self.decline_files(fetch, source, &snapshot).await;
                bail!("the disk has no space for {} files", missing_files.len());
            }
        };
        for name in &missing_files {
            if linked_files.contains(name) && self.verify_file(group, directory.join(name)).await.is_ok() {
                continue;
            }
            self.fetch_file(fetch, source, &directory, name).await.with_context(|| format!("file {name}"))?;
        }
        let disk = self.shared.runtime.disk.clone();
        self.run_on_disk(move || disk.sync_directory(&directory)).await?;
        Ok(snapshot)
    }

    /// Fails if another group is receiving one of the shareable files in `names`, which the next attempt can link instead.
    fn claim_files<'a>(&self, group: GroupId, names: impl Iterator<Item = &'a String>) -> anyhow::Result<()> {
        let mut claimed_files = self.claimed_files.lock();
        let names = Vec::from_iter(names.filter(|name| self.shared.factory.is_shareable_file(name)));
        ensure!(names.iter().all(|&name| !claimed_files.contains_key(name)), "another group is receiving a file");
        claimed_files.extend(names.into_iter().map(|name| (name.clone(), group)));
        Ok(())
    }

    /// Lets other groups receive the files of the finished fetch of `group`.
    pub fn release_files(&self, group: GroupId) {
        self.claimed_files.lock().retain(|_, owner| *owner != group);
    }

    /// Records that the files of `snapshot` do not fit, and ends the lease that would keep them on the source's disk.
    async fn decline_files(&self, fetch: &Fetch, source: NodeId, snapshot: &Snapshot) {
        fetch.lacks_space.store(true, Relaxed);
        let replaces_voter = has_lost_voter(&self.shared, &snapshot.checkpoint);
        let offer = Offer { index: snapshot.checkpoint.index, time: self.shared.runtime.now(), replaces_voter };
        self.shared.blocked_snapshots.offers.lock().insert(fetch.group, offer);
        self.request_lease(fetch, source, LogIndex::MAX).await.ok();
    }

    /// Returns whether a majority of other voters offers checkpoints beyond `fetch.last_index`. A commit does not prove that
    /// they have files, because an emptied replica acknowledges entries too.
    ///
    /// A replica counts only those with longer logs. So among any that remove their files at once, the one with the longest
    /// log has counted none of the others, and its majority has everything that they held.
    async fn has_intact_quorum(&self, fetch: &Fetch, snapshot: &Snapshot) -> bool {
        let (configuration, mut intact_nodes) = (&snapshot.checkpoint.configuration, Vec::new());
        for voter in configuration.iter_voters().filter(|voter| voter.node != self.shared.node) {
            if self.request_lease(fetch, voter.node, fetch.last_index + 1).await.is_ok() {
                self.request_lease(fetch, voter.node, LogIndex::MAX).await.ok();
                intact_nodes.push(voter.node);
            }
        }
        configuration.has_quorum(|voter| intact_nodes.contains(&voter.node))
    }

    async fn request_lease(&self, fetch: &Fetch, source: NodeId, min_index: LogIndex) -> anyhow::Result<Snapshot> {
        let operation = Operation::Lease { disk: self.shared.disk, min_index };
        decode_lease_response(&self.call_with_retries(fetch, source, operation).await?)
    }

    /// Returns `None` unless `missing_files` fit. An exhausted disk takes only a snapshot that frees space. Only a
    /// repair, which restores what the node had, may take its reserve. Those in `linked_files` take no space now, but any
    /// other snapshot needs the room to replace them, since they hold the rows of other groups too.
    async fn reserve_space(
        &self,
        fetch: &Fetch,
        source: NodeId,
        snapshot: &Snapshot,
        missing_files: &[String],
        linked_files: &[String],
    ) -> anyhow::Result<Option<SpaceReservation>> {
        let (mut missing_bytes, mut linked_bytes) = (0, 0);
        for name in missing_files {
            let operation = Operation::Read { file: name.clone(), offset: u64::MAX };
            let file_length = self.call::<Chunk>(fetch, source, operation).await?.file_length;
            missing_bytes += file_length;
            linked_bytes += if linked_files.contains(name) { file_length } else { 0 };
        }
        let (shared, group, checkpoint) = (self.shared.clone(), fetch.group, snapshot.checkpoint.clone());
        let is_damaged = matches!(fetch.local_files, LocalFiles::Unverified);
        let is_discarded = fetch.handle.as_ref().is_some_and(|handle| handle.requires_snapshot.load(Relaxed));
        let (is_new, is_vote_requested) = (matches!(fetch.local_files, LocalFiles::Absent), fetch.is_vote_requested);
        let reserve = move || {
            let (disk, budget) = (&*shared.runtime.disk, &shared.disk_budget);
            let status = budget.get_status();
            let is_replaced = |name: &String| !checkpoint.get_files().contains(name);
            let directory = shared.get_group_directory(group);
            let replaced_bytes = sum_file_lengths(disk, &directory, is_replaced)?;
            // A shared file counts here, because only the removal of each link frees it.
            let mut would_fit = false;
            if status.level == SpaceLevel::Exhausted && !is_damaged {
                if missing_bytes > replaced_bytes {
                    return anyhow::Ok((None, false));
                }
                would_fit = missing_bytes + status.margin_bytes <= replaced_bytes + status.free_bytes;
            }
            let is_partial = |name: &String| name.ends_with(PARTIAL_SUFFIX);
            let received_bytes = sum_file_lengths(disk, &shared.get_incoming_directory(group), is_partial)?;
            let space = disk.get_space(&shared.directory)?;
            let is_repair = match is_damaged {
                true => sum_file_lengths(disk, &directory, |_| true)? > 0 || is_discarded,
                false => is_vote_requested || has_lost_voter(&shared, &checkpoint),
            };
            let byte_count = missing_bytes.saturating_sub(received_bytes + if is_repair { linked_bytes } else { 0 });
            let growth_bytes = byte_count.saturating_sub(sum_unshared_lengths(disk, &directory, is_replaced)?);
            let reservation = match is_repair || growth_bytes == 0 || group == GroupId::METADATA {
                true => budget.reserve_space(byte_count, space),
                // A follower may take the one margin that it would have taken by storing the entries.
                false => budget.reserve_headroom(byte_count, growth_bytes, if is_new { 1 } else { -1 }, space),
            };
            Ok((reservation, would_fit))
        };
        let (reservation, would_fit) = self.run_on_disk(reserve).await?;
        if reservation.is_some() {
            *self.blocked_time.lock() = None;
        } else if would_fit {
            self.discard_state_if_blocked(fetch, snapshot).await?;
        }
        Ok(reservation)
    }

    /// Ends the deadlock of a disk that has room for no snapshot beside the files that it replaces, and so never learns of
    /// deletions. One replica at a time removes those files, and continues like a damaged one, with its log and its vote.
    async fn discard_state_if_blocked(&self, fetch: &Fetch, snapshot: &Snapshot) -> anyhow::Result<()> {
        let (now, delay) = (self.shared.runtime.now(), self.shared.tuning.quorum_timeout * BLOCKED_QUORUM_TIMEOUTS);
        let blocked_time = *self.blocked_time.lock().get_or_insert(now);
        if now < blocked_time + delay || !self.has_intact_quorum(fetch, snapshot).await {
            return Ok(());
        }
        let take_turn = || self.blocked_time.lock().take_if(|time| *time == blocked_time).is_some();
        let Some(handle) = fetch.find_unchanged_replica().filter(|_| take_turn()) else { return Ok(()) };
        tracing::warn!(group = %fetch.group, "discarding the files of a lagging replica to make room for its snapshot");
        handle.discard_state();
        let (shared, group, checkpoint) = (self.shared.clone(), fetch.group, snapshot.checkpoint.clone());
        let reader = handle.get_reader().cloned();
        let discard = move || {
            reader.iter().for_each(|reader| shared.factory.close_open_files(reader));
            discard_files(&*shared.runtime.disk, &shared.get_group_directory(group), checkpoint.get_files())
        };
        Ok(self.run_on_disk(discard).await?)
    }

    async fn lease_snapshot(&self, fetch: &Fetch) -> anyhow::Result<(NodeId, Snapshot)> {
        for &source in &fetch.sources {
            let Ok(snapshot) = self.request_lease(fetch, source, fetch.min_index).await else { continue };
            let checkpoint = &snapshot.checkpoint;
            checkpoint.configuration.validate()?;
            let is_valid = Position { index: checkpoint.index, term: checkpoint.term }.is_valid()
                && checkpoint.get_files().iter().all(|name| is_plain_file_name(name));
            ensure!(is_valid, "node {source} offers a checkpoint with an invalid position or file name");
            return Ok((source, snapshot));
        }
        bail!("none of the nodes {:?} offers a checkpoint at or above index {}", fetch.sources, fetch.min_index)
    }

    async fn fetch_file(&self, fetch: &Fetch, source: NodeId, directory: &Path, name: &str) -> anyhow::Result<()> {
        let disk = self.shared.runtime.disk.clone();
        let (path, final_path) = (directory.join(format!("{name}{PARTIAL_SUFFIX}")), directory.join(name));
        let (opening_disk, opened_path) = (disk.clone(), path.clone());
        let unsynced_bytes = SYNC_INTERVAL_BYTES + u64::from(self.shared.tuning.snapshot_chunk_bytes);
        let (file, mut offset) =
            self.run_on_disk(move || open_partial_file(&*opening_disk, &opened_path, unsynced_bytes)).await?;
        let file: Arc<dyn File> = file.into();
        let read_chunk = |offset| self.call::<Chunk>(fetch, source, Operation::Read { file: name.to_owned(), offset });
        let mut chunk = read_chunk(offset).await?;
        loop {
            let (byte_count, end_offset) = (chunk.data.len(), offset + chunk.data.len() as u64);
            let is_last = end_offset >= chunk.file_length || byte_count == 0;
            let must_sync = is_last || end_offset / SYNC_INTERVAL_BYTES > offset / SYNC_INTERVAL_BYTES;
            let file = file.clone();
            let write = move || {
                file.write_all_at(&chunk.data, offset).and_then(|()| if must_sync { file.sync() } else { Ok(()) })
            };
            // The next chunk travels while this one is written and synced.
            let read_next_chunk = async {
                self.limiter.acquire(&self.shared.runtime, byte_count).await;
                if is_last { Ok(None) } else { read_chunk(end_offset).await.map(Some) }
            };
            let (written, next_chunk) = futures::join!(self.run_on_disk(write), read_next_chunk);
            written.inspect_err(
                |error| tracing::warn!(group = %fetch.group, name, "cannot store a received file: {error}"),
            )?;
            self.received_bytes.increment(byte_count as u64);
            let Some(next_chunk) = next_chunk? else { break };
            (chunk, offset) = (next_chunk, end_offset);
        }
        if let Err(error) = self.verify_file(fetch.group, path.clone()).await {
            // Either a crash damaged the resumed part, or the source's file is damaged.
            self.remove_file(path).await?;
            let _ = self.call::<()>(fetch, source, Operation::Verify { file: name.to_owned() }).await;
            return Err(error);
        }
        Ok(self.run_on_disk(move || disk.rename(&path, &final_path)).await?)
    }

    /// Verifies a file in the group's directory, and makes it durable, which it need not be if no checkpoint names it.
    async fn adopt_file(&self, group: GroupId, name: &str) -> anyhow::Result<()> {
        let directory = self.shared.get_group_directory(group);
        let (disk, path) = (self.shared.runtime.disk.clone(), directory.join(name));
        self.verify_file(group, path.clone()).await?;
        Ok(self
            .run_on_disk(move || disk.open_file(&path)?.sync().and_then(|()| disk.sync_directory(&directory)))
            .await?)
    }

    async fn verify_file(&self, group: GroupId, path: PathBuf) -> anyhow::Result<()> {
        let factory = self.shared.factory.clone();
        self.run_on_disk(move || factory.verify_file(group, &path)).await
    }

    async fn remove_file(&self, path: PathBuf) -> std::io::Result<()> {
        let disk = self.shared.runtime.disk.clone();
        self.run_on_disk(move || disk.remove_file(&path)).await
    }

    async fn run_on_disk<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        self.shared.runtime.run_blocking(Pool::Disk, job).await
    }

    async fn call<T: DeserializeOwned>(
        &self,
        fetch: &Fetch,
        source: NodeId,
        operation: Operation,
    ) -> anyhow::Result<T> {
        let response = self.call_with_retries(fetch, source, operation).await?;
        decode_message::<Option<T>>(&response)?.context("the source has refused")
    }

    /// Calls `source`, again after each timeout for as long as it is connected. A response may be behind others on a slow
    /// link, where a repetition would only lengthen the backlog.
    async fn call_with_retries(&self, fetch: &Fetch, source: NodeId, operation: Operation) -> anyhow::Result<Bytes> {
        let payload = encode_message(&SnapshotCall { group: fetch.group, replica: fetch.replica, operation });
        let mut timeout: Duration = self.shared.tuning.quorum_timeout;
        for _ in 0..CALL_ATTEMPT_COUNT {
            let (runtime, mut activity_time) = (&self.shared.runtime, self.shared.runtime.now());
            let deadline = activity_time + MAX_ATTEMPT_DURATION;
            let mut call =
                std::pin::pin!(self.transport.call(source, Lane::Bulk, SNAPSHOT_SERVICE, &payload, deadline));
            let result = loop {
                ensure!(!fetch.is_cancelled.load(Relaxed), "a purge has cancelled the transfer");
                if let Ok(result) = runtime.timeout_at(activity_time + timeout, &mut call).await {
                    break result;
                }
                match self.transport.get_last_transfer_time(source, Lane::Bulk) {
                    Some(time) if time > activity_time => activity_time = time,
                    _ => break Err(raftsearch_transport::CallError::Timeout),
                }
            };
            match result {
                Ok(response) => return Ok(response),
                Err(raftsearch_transport::CallError::Timeout) => timeout *= 2,
                Err(error) => return Err(error.into()),
            }
        }
        bail!("node {source} does not answer")
    }
}
