//! Checkpoints, and the removal of old entries from memory and from the WAL.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};

use raft::ProgressState;
use raftsearch_model::LogIndex;
use raftsearch_wal::Sequence;
use tokio::sync::oneshot;

use super::{Context, Group};
use crate::record::StoredCheckpoint;
use crate::{GroupMember, ReplicaId};

/// A lease on a checkpoint ends after this many quorum timeouts without a read.
const LEASE_QUORUM_TIMEOUTS: u64 = 30;
/// A checkpoint that runs for this many quorum timeouts counts as failing.
const CHECKPOINT_QUORUM_TIMEOUTS: u64 = 120;

/// The limits of one maintenance pass. The positions are WAL byte positions.
pub(crate) struct CompactionLimits {
    /// Entries below this position need a checkpoint.
    pub checkpoint_position: u64,
    /// Records below this position are compacted or written again, unless a live follower needs them.
    pub retention_position: u64,
    /// The same for the entries of a group with many unapplied bytes, which a short disk cannot afford to write twice.
    pub backlog_retention_position: u64,
    /// Entries below this position are compacted even if a live follower needs them.
    pub limit_position: u64,
    /// The checkpoints that may still start.
    pub checkpoint_budget: usize,
    pub may_rewrite: bool,
    /// The bytes of records for whose second copy the disk still has space.
    pub rewrite_budget_bytes: u64,
    /// Applied entries wait for their checkpoint instead of being written again.
    pub is_purging: bool,
    pub is_cache_full: bool,
}

/// Keeps a checkpoint's files while a peer fetches them.
struct Lease {
    replica: ReplicaId,
    checkpoint: Arc<StoredCheckpoint>,
    renewal_tick: u64,
}

pub(super) struct Checkpoints {
    newest: Arc<StoredCheckpoint>,
    /// Older checkpoints that a restart would use until the newest one's record is durable.
    superseded: Vec<Arc<StoredCheckpoint>>,
    leases: Vec<Lease>,
    is_running: bool,
    start_tick: u64,
    /// No checkpoint starts before this tick, because the last one failed.
    retry_tick: Option<u64>,
    /// A checkpoint that covers this index is needed regardless of the WAL's size.
    required_index: LogIndex,
    /// The entries through this index are compacted as soon as a checkpoint covers them.
    unreadable_index: LogIndex,
    /// The purges that wait for a checkpoint that has yet to start, and those that wait for the running one.
    next_waiters: Vec<oneshot::Sender<()>>,
    running_waiters: Vec<oneshot::Sender<()>>,
}

impl Checkpoints {
    pub fn new(newest: Arc<StoredCheckpoint>) -> Self {
        Self {
            newest,
            superseded: Vec::new(),
            leases: Vec::new(),
            is_running: false,
            start_tick: 0,
            retry_tick: None,
            required_index: 0,
            unreadable_index: 0,
            next_waiters: Vec::new(),
            running_waiters: Vec::new(),
        }
    }
}

impl Group {
    pub fn get_checkpoint(&self) -> &Arc<StoredCheckpoint> {
        &self.checkpoints.newest
    }

    pub fn is_checkpoint_running(&self) -> bool {
        self.checkpoints.is_running && !self.handle.is_damaged()
    }

    pub fn is_checkpoint_failing(&self, context: &Context) -> bool {
        let is_overdue =
            context.tick >= self.checkpoints.start_tick + CHECKPOINT_QUORUM_TIMEOUTS * context.quorum_ticks;
        self.checkpoints.retry_tick.is_some() || (self.is_checkpoint_running() && is_overdue)
    }

    pub fn is_only_replica(&self) -> bool {
        self.configuration.target.voters == [self.handle.shared.node]
    }

    pub fn get_cache_bytes(&self) -> u64 {
        self.raft.store().get_cache_bytes()
    }

    pub(super) fn require_checkpoint(&mut self, index: LogIndex) {
        self.checkpoints.required_index = self.checkpoints.required_index.max(index);
    }

    /// Requests a checkpoint that starts after this call. The receiver fails if the replica is closed or damaged first.
    pub fn request_new_checkpoint(&mut self) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.checkpoints.next_waiters.retain(|waiter| !waiter.is_closed());
        self.checkpoints.next_waiters.push(sender);
        receiver
    }

    pub(super) fn discard_log_through(&mut self, index: LogIndex) {
        self.require_checkpoint(index);
        self.checkpoints.unreadable_index = self.checkpoints.unreadable_index.max(index);
    }

    /// Records a finished checkpoint, or a failed one as `None`.
    pub fn finish_checkpoint(&mut self, context: &mut Context, checkpoint: Option<Arc<StoredCheckpoint>>) {
        self.checkpoints.is_running = false;
        let Some(checkpoint) = checkpoint else {
            self.checkpoints.retry_tick = Some(context.tick + context.quorum_ticks);
            return self.request_cleanup();
        };
        self.checkpoints.retry_tick = None;
        context.metrics.checkpoints.increment(1);
        self.handle.checkpoint_files.store(Arc::new(checkpoint.get_files().to_vec()));
        self.checkpoints.superseded.push(std::mem::replace(&mut self.checkpoints.newest, checkpoint));
        self.write_replica_record(context, false);
        self.checkpoints.running_waiters.drain(..).for_each(|waiter| _ = waiter.send(()));
    }

    pub(super) fn release_superseded_checkpoints(&mut self) {
        if !self.checkpoints.superseded.is_empty() {
            self.checkpoints.superseded.clear();
            self.request_cleanup();
        }
    }

    /// Makes the transfers of older checkpoints start again, and has the files of these checkpoints removed.
    pub fn end_superseded_leases(&mut self) {
        let Checkpoints { leases, newest, .. } = &mut self.checkpoints;
        leases.retain(|lease| Arc::ptr_eq(&lease.checkpoint, newest));
        self.request_cleanup();
    }

    fn request_cleanup(&self) {
        self.handle.is_cleanup_requested.store(true, Release);
        self.handle.work.notify_one();
    }

    /// Returns a checkpoint at or above `min_index` for `recipient`, and keeps its files. An interrupted transfer gets
    /// the same checkpoint again. Without a suitable checkpoint, one is requested for the recipient's next attempt.
    /// The highest `min_index` ends the lease of a recipient that lacks space.
    pub fn lease_checkpoint(
        &mut self,
        context: &Context,
        recipient: &GroupMember,
        min_index: LogIndex,
    ) -> Option<Arc<StoredCheckpoint>> {
        // This check binds the replica id to its disk.
        let is_member = self.configuration.find_member(recipient.replica) == Some(recipient);
        let is_emptying = context.shared.blocked_snapshots.find_purge_index(self.id, context.now).is_some();
        let has_state = !self.handle.is_damaged() && self.handle.get_reader().is_some();
        if !is_member || is_emptying || !has_state || self.handle.is_halted() {
            return None;
        }
        let leases = &mut self.checkpoints.leases;
        let previous = leases.extract_if(.., |lease| lease.replica == recipient.replica).last();
        let mut candidates =
            previous.map(|lease| lease.checkpoint).into_iter().chain([self.checkpoints.newest.clone()]);
        let Some(checkpoint) = candidates.find(|checkpoint| checkpoint.index >= min_index) else {
            match min_index {
                LogIndex::MAX => {
                    context.shared.blocked_snapshots.decline_times.lock().insert(self.id, context.now);
                    self.request_cleanup();
                }
                _ => self.require_checkpoint(min_index.min(self.raft.raft_log.committed)),
            }
            return None;
        };
        leases.push(Lease { replica: recipient.replica, checkpoint: checkpoint.clone(), renewal_tick: context.tick });
        Some(checkpoint)
    }

    /// Returns whether `replica` has a lease on a checkpoint that contains `file`.
    pub fn renew_lease(&mut self, context: &Context, replica: ReplicaId, file: &str) -> bool {
        let Some(lease) = self.checkpoints.leases.iter_mut().find(|lease| lease.replica == replica) else {
            return false;
        };
        lease.renewal_tick = context.tick;
        lease.checkpoint.get_files().iter().any(|name| name == file)
    }

    /// Evicts the entries that were applied and durable one tick ago, unless a replicating follower still needs them.
    pub fn evict_entries(&mut self, limits: &CompactionLimits) {
        let durable_index = self.handle.get_applied_index().min(self.raft.raft_log.applied);
        let mut index = std::mem::replace(&mut self.evictable_index, durable_index);
        if index < self.raft.store().get_first_cached_index() || self.handle.is_damaged() {
            return;
        }
        if self.is_leader() && !limits.is_cache_full {
            let replicating = self.raft.prs().iter().filter(|(_, progress)| progress.state == ProgressState::Replicate);
            index = replicating.map(|(_, progress)| progress.matched).fold(index, LogIndex::min);
        }
        self.raft.mut_store().evict_through(index);
    }

    /// Lets the WAL advance past this group. Returns the lowest sequence that the group still needs.
    pub fn maintain_log(&mut self, context: &mut Context, limits: &mut CompactionLimits) -> Sequence {
        let lease_ticks = LEASE_QUORUM_TIMEOUTS * context.quorum_ticks;
        let is_expired = |lease: &mut Lease| context.tick - lease.renewal_tick > lease_ticks;
        if self.checkpoints.leases.extract_if(.., is_expired).count() > 0 {
            self.request_cleanup();
        }
        self.request_checkpoint_if_due(context, limits);
        self.compact_log(context, limits);
        // Until its first record is durable, the group depends on the records of its predecessor.
        let Some(record) = self.durability.record_location else { return 0 };
        if limits.may_rewrite && context.writer.is_durable(self.durability.record_batch) {
            self.rewrite_old_records(context, limits, record.position);
        }
        let log = self.raft.store();
        log.get_location(log.get_start_index() + 1).map_or(record.sequence, |entry| entry.sequence.min(record.sequence))
    }

    fn request_checkpoint_if_due(&mut self, context: &Context, limits: &mut CompactionLimits) {
        let checkpoints = &mut self.checkpoints;
        if self.handle.is_damaged() {
            checkpoints.next_waiters.clear();
            return checkpoints.running_waiters.clear();
        }
        let (checkpoint_index, applied_index) = (checkpoints.newest.index, self.handle.get_applied_index());
        if checkpoints.is_running || applied_index < checkpoint_index || limits.checkpoint_budget == 0 {
            return;
        }
        let oldest_entry = self.raft.store().get_location(checkpoint_index + 1);
        let is_old = oldest_entry.is_some_and(|location| location.position < limits.checkpoint_position);
        // The last margin goes to the checkpoints that remove files.
        let space = &context.space;
        let must_yield = space.free_bytes < space.margin_bytes && space.transient_bytes > space.margin_bytes;
        let is_due = is_old && !must_yield && applied_index > checkpoint_index
            || self
                .handle
                .machine_checkpoint_request
                .get()
                .and_then(Option::as_ref)
                .is_some_and(|flag| flag.load(Relaxed))
            || !checkpoints.next_waiters.is_empty()
            || (checkpoint_index + 1..=applied_index).contains(&checkpoints.required_index);
        if checkpoints.retry_tick.map_or(is_due, |tick| context.tick >= tick) {
            limits.checkpoint_budget -= 1;
            (checkpoints.is_running, checkpoints.start_tick) = (true, context.tick);
            checkpoints.running_waiters.append(&mut checkpoints.next_waiters);
            self.handle.is_checkpoint_requested.store(true, Release);
            self.handle.work.notify_one();
        }
    }

    fn compact_log(&mut self, context: &Context, limits: &CompactionLimits) {
        let log = self.raft.store();
        let mut index = log.find_last_index_below(limits.retention_position);
        if index > log.get_start_index()
            && let Some(leadership) = &self.leadership
        {
            // A live follower's matched index stays low while it fetches a snapshot, which pins the log.
            let live_followers =
                leadership.followers.iter().filter(|follower| context.peers.is_reachable(&follower.member));
            let progresses = live_followers.filter_map(|follower| self.raft.prs().get(follower.member.replica));
            index = progresses.map(|progress| progress.matched).fold(index, LogIndex::min);
            index = index.max(log.find_last_index_below(limits.limit_position));
        }
        index = index.max(self.checkpoints.unreadable_index).min(self.checkpoints.newest.index);
        let durable_index = self.raft.raft_log.applied;
        self.raft.mut_store().compact_through(index.min(durable_index));
    }

    /// Writes again what no checkpoint can replace: the replica record, and entries that stay unapplied.
    fn rewrite_old_records(&mut self, context: &mut Context, limits: &mut CompactionLimits, record_position: u64) {
        // A replica record counts a quarter, because nothing else lets the WAL advance past it.
        let record_bytes = self.checkpoints.newest.state.as_ref().map_or(0, |state| state.data.len() as u64 / 4);
        if record_position < limits.retention_position && record_bytes <= limits.rewrite_budget_bytes {
            limits.rewrite_budget_bytes -= record_bytes;
            self.write_replica_record(context, false);
        }
        let has_backlog = self.get_cache_bytes() > context.shared.tuning.max_append_bytes;
        let retention_position =
            if has_backlog { limits.backlog_retention_position } else { limits.retention_position };
        let first_index = self.checkpoints.newest.index + 1;
        let is_old = |group: &Self| {
            group.raft.store().get_location(first_index).is_some_and(|location| location.position < retention_position)
        };
        let awaits_checkpoint =
            limits.is_purging && !self.handle.is_damaged() && self.handle.get_applied_index() >= first_index;
        if is_old(self) && !awaits_checkpoint && first_index >= self.raft.store().get_first_cached_index() {
            let Some(remainder) = limits.rewrite_budget_bytes.checked_sub(self.get_cache_bytes()) else { return };
            limits.rewrite_budget_bytes = remainder;
            self.write_changes(context);
            for (index, entry) in self.raft.store().iter_cached(first_index) {
                self.write_entry(context, index, entry);
            }
        } else if is_old(self) && self.handle.is_damaged() {
            self.reload_evicted_entries(context);
        }
    }
}
