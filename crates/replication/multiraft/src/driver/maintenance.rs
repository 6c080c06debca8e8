//! The driver's tick: node health, the groups' timeouts, and WAL truncation.

use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::Duration;

use raftsearch_model::FormatVersion;
use raftsearch_runtime::{SpaceAccount, SpaceLevel, SpaceUsage};
use raftsearch_wal::Sequence;
use tokio::sync::oneshot::{self, error::TryRecvError};

use super::Driver;
use super::disk_monitor::DiskMonitor;
use super::wal_limits::WalLimits;
use crate::GroupId;
use crate::group::{CompactionLimits, Context, Group, QUIESCENCE_DELAY_TICKS};
use crate::log_reports::send_log_queries;
use crate::log_writer::BatchNumber;
use crate::shared::Shared;
use crate::wire::ReportedHealth;

/// The transfers to preferred leaders that start in one tick. Each delays its group's writes by one election.
const TRANSFERS_PER_TICK: usize = 16;
/// Logs are maintained once in this many ticks, and after each checkpoint.
const MAINTENANCE_TICKS: u64 = 2;
/// The interval while nothing is written to the WAL.
const IDLE_MAINTENANCE_TICKS: u64 = 20;
/// A group is checkpointed once as many WAL bytes follow its oldest uncovered entry as the node writes in this time at
/// its present rate. After a bulk load, a restart or a new replica then opens files instead of building them again.
const CHECKPOINT_INTERVAL_SECONDS: u64 = 120;
/// A checkpoint writes the memtables that wait for their builds, and in a bulk load those hold several seconds of writes.
/// So checkpoints are at least this far apart, up to [`crate::Tuning::bulk_checkpoint_wal_bytes`].
const MIN_CHECKPOINT_INTERVAL_SECONDS: u64 = 8;
/// That is never fewer bytes than [`crate::Tuning::checkpoint_wal_bytes`] divided by this.
const MIN_CHECKPOINT_DIVISOR: u64 = 16;
/// The disk space that applying an entry is expected to take, as a multiple of its size.
const STATE_BYTES_PER_ENTRY_BYTE: u64 = 2;
/// The WAL's file has this much room for writes in flight even if the disk has none.
const MIN_WRITE_ALLOWANCE_BYTES: u64 = 128 << 10;
/// Outside a purge, one pass writes entries again only up to the free space divided by this.
const REWRITE_DIVISOR: u64 = 16;

/// A purge waits this many quorum timeouts for lagging followers, which afterward need a snapshot.
const PURGE_QUORUM_TIMEOUTS: u64 = 2;

pub(super) struct Maintenance {
    pub is_requested: bool,
    tick_delay: metrics::Histogram,
    /// No record below this WAL position may be kept.
    purge_position: u64,
    /// The tick at which the oldest unfinished purge began.
    purge_tick: u64,
    pub sync_waiters: Vec<(BatchNumber, oneshot::Sender<()>)>,
    probe_waiters: Vec<(BatchNumber, oneshot::Sender<()>)>,
    disk: DiskMonitor,
    space_account: SpaceAccount,
    /// The writer's byte count up to which the budget has a reservation.
    reserved_wal_bytes: u64,
    /// The writer's byte count after the last pass that was allowed to write records again.
    rewrite_bytes: Option<u64>,
    rewrite_tick: u64,
    /// The WAL can be released below the sequence once the batch is durable.
    pending_release: Option<(BatchNumber, Sequence)>,
    cache_bytes: u64,
    /// The writer's last batch at the previous tick, and the last tick that saw a new one.
    observed_batch: BatchNumber,
    write_tick: u64,
    /// The consecutive ticks without a pending WAL record.
    idle_ticks: u64,
    peer_timeouts: metrics::Counter,
    gauges: Gauges,
}

struct Gauges {
    replicas: metrics::Gauge,
    leaders: metrics::Gauge,
    leaderless_replicas: metrics::Gauge,
    halted_replicas: metrics::Gauge,
    uncommitted_entries: metrics::Gauge,
    unapplied_bytes: metrics::Gauge,
    is_disk_slow: metrics::Gauge,
    batch_interval: metrics::Gauge,
}

impl Maintenance {
    pub fn new(shared: &Shared) -> Self {
        let gauges = Gauges {
            replicas: metrics::gauge!("raftsearch_raft_replicas"),
            leaders: metrics::gauge!("raftsearch_raft_leaders"),
            leaderless_replicas: metrics::gauge!("raftsearch_raft_leaderless_replicas"),
            halted_replicas: metrics::gauge!("raftsearch_raft_halted_replicas"),
            uncommitted_entries: metrics::gauge!("raftsearch_raft_uncommitted_entries"),
            unapplied_bytes: metrics::gauge!("raftsearch_raft_unapplied_bytes"),
            is_disk_slow: metrics::gauge!("raftsearch_raft_slow_disk"),
            batch_interval: metrics::gauge!("raftsearch_raft_batch_interval_seconds"),
        };
        Self {
            is_requested: false,
            tick_delay: metrics::histogram!("raftsearch_raft_tick_delay_seconds"),
            purge_position: 0,
            purge_tick: 0,
            sync_waiters: Vec::new(),
            probe_waiters: Vec::new(),
            disk: DiskMonitor::new(&shared.tuning),
            space_account: shared.disk_budget.open_account(Default::default()),
            reserved_wal_bytes: 0,
            rewrite_tick: 0,
            rewrite_bytes: None,
            pending_release: None,
            cache_bytes: 0,
            observed_batch: 0,
            write_tick: 0,
            idle_ticks: 0,
            peer_timeouts: metrics::counter!("raftsearch_raft_peer_timeouts_total"),
            gauges,
        }
    }
}

impl Driver {
    pub(super) fn tick(&mut self) {
        self.context.tick += 1;
        self.context.transfer_budget = TRANSFERS_PER_TICK;
        self.measure_wal();
        self.report_blocked_replicas();
        self.update_own_health();
        let late_nodes = std::mem::take(&mut *self.registry.late_nodes.lock());
        self.context.peers.probe_nodes(late_nodes);
        let clock_tick = self.context.shared.tuning.count_ticks(Duration::from_nanos(self.context.now.as_nanos()));
        for node in self.context.peers.advance_tick(self.context.tick, clock_tick) {
            tracing::info!(node, "a peer has timed out");
            self.maintenance.peer_timeouts.increment(1);
            let silence =
                self.context.shared.tuning.heartbeat_interval * self.context.peers.count_silent_ticks(node) as u32;
            self.registry.silences.lock().insert(node, (self.context.now, silence));
            self.update_all_groups(|group, _| group.handle_node_timeout(node));
        }
        self.registry.is_network_congested.store(self.context.peers.is_network_congested, Relaxed);
        self.update_all_groups(Group::tick);
        send_log_queries(&mut self.context);
        let writer = &self.context.writer;
        let durable_waiters = self.maintenance.sync_waiters.extract_if(.., |(batch, _)| writer.is_durable(*batch));
        durable_waiters.for_each(|(_, sender)| _ = sender.send(()));
        self.maintenance.idle_ticks = if writer.get_pending_bytes() == 0 { self.maintenance.idle_ticks + 1 } else { 0 };
        // An immediate probe would delay the record with which a peer responds to the last append.
        if self.maintenance.disk.is_slow()
            && self.maintenance.idle_ticks > 2
            && let Some(group) = self.groups.values_mut().next()
        {
            group.write_probe_record(&mut self.context);
        }
        let read_count = self.context.shared.read_count.load(Relaxed);
        self.pacing.update_rates(self.context.now, self.context.writer.get_entry_count(), read_count);
        let last_batch = self.context.writer.get_last_batch();
        if std::mem::replace(&mut self.maintenance.observed_batch, last_batch) != last_batch {
            let Context { peers, shared, .. } = &self.context;
            self.pacing.update_load(if peers.can_share_rounds() {
                shared.runtime.tasks.get_search_load()
            } else {
                0.0
            });
            self.maintenance.write_tick = self.context.tick;
            self.pacing.sample_worker_delay(&self.context.shared.runtime);
        }
        let is_idle = self.context.tick > self.maintenance.write_tick + QUIESCENCE_DELAY_TICKS
            && !self.context.peers.own_health.delays_bulk_writes;
        let interval = if is_idle { IDLE_MAINTENANCE_TICKS } else { MAINTENANCE_TICKS };
        self.maintenance.is_requested |= self.context.tick.is_multiple_of(interval);
        if self.context.tick.is_multiple_of(self.context.quorum_ticks) {
            self.directory_users.retain(|_, user| user.try_recv() == Err(TryRecvError::Empty));
            self.context.write_throttle.remove_idle_tenants(self.context.now);
            self.check_copied_files();
            self.update_gauges();
            self.update_problems();
        }
    }

    pub(super) fn probe_log(&mut self, sender: oneshot::Sender<()>) {
        // A queued record needs a whole sync too, and the records behind a hung one must not pile up.
        if !self.context.writer.has_queued_records()
            && let Some(group) = self.groups.values_mut().next()
        {
            group.write_probe_record(&mut self.context);
        }
        self.maintenance.probe_waiters.retain(|(_, sender)| !sender.is_closed());
        self.maintenance.probe_waiters.push((self.context.writer.get_last_batch(), sender));
        self.answer_log_probes();
    }

    /// Does at once what would otherwise wait for the next tick.
    pub(super) fn handle_finished_append(&mut self) {
        self.maintenance.disk.record_finished_append();
        self.answer_log_probes();
        self.update_own_health();
    }

    fn answer_log_probes(&mut self) {
        let writer = &self.context.writer;
        let durable_waiters = self.maintenance.probe_waiters.extract_if(.., |(batch, _)| writer.is_durable(*batch));
        durable_waiters.for_each(|(_, sender)| _ = sender.send(()));
    }

    pub(super) fn record_tick_delay(&mut self, delay: Duration) {
        let (tuning, now) = (&self.context.shared.tuning, self.context.now);
        self.maintenance.tick_delay.record(delay);
        if delay > tuning.heartbeat_interval {
            // Several late ticks would add up to more than a quiescent group's followers wait.
            self.context.disturbance_tick = self.context.tick;
        }
        if delay > tuning.quorum_timeout {
            self.start_reconnection_grace();
        }
        self.registry.tick_time_ns.store(now.as_nanos(), Release);
    }

    pub(super) fn start_reconnection_grace(&self) {
        let end = self.context.now + self.context.shared.tuning.quorum_timeout;
        self.registry.reconnection_end_ns.store(end.as_nanos(), Relaxed);
    }

    fn measure_wal(&mut self) {
        let (context, maintenance) = (&mut self.context, &mut self.maintenance);
        let is_disk_full = context.writer.get_log().is_disk_full();
        let append_ticks = context.writer.count_tick();
        maintenance.disk.record_tick(if is_disk_full { 0 } else { append_ticks }, context.writer.get_written_bytes());
        maintenance.disk.record_operation_count(context.writer.get_log().count_other_operations());
        context.has_slow_appends = maintenance.disk.has_slow_appends();
        maintenance.disk.record_oldest_read(context.shared.runtime.disk.get_oldest_pending_read());
    }

    /// Reports the WAL to the budget, and returns whether the entries since its last measurement have left any headroom.
    fn reserve_wal_space(&mut self) -> bool {
        let (context, maintenance) = (&mut self.context, &mut self.maintenance);
        let wal_bytes = context.writer.get_log().get_byte_count();
        // A follower that has no space for its next entries must count as full for as long as its leader repeats them.
        context.oversized_append.take_if(|(_, tick)| context.tick > *tick + context.quorum_ticks);
        let entry_bytes =
            context.shared.unapplied_bytes.load(Relaxed) + context.oversized_append.map_or(0, |(bytes, _)| bytes);
        maintenance.space_account.set_usage(SpaceUsage {
            stored_bytes: wal_bytes,
            garbage_bytes: wal_bytes,
            pending_bytes: STATE_BYTES_PER_ENTRY_BYTE * entry_bytes,
            ..SpaceUsage::default()
        });
        let written_bytes = context.writer.get_written_bytes();
        let new_bytes = written_bytes - std::mem::replace(&mut maintenance.reserved_wal_bytes, written_bytes);
        let factor = context.writer.get_log().count_copies() + STATE_BYTES_PER_ENTRY_BYTE;
        context.shared.disk_budget.reserve_writes(factor * new_bytes)
    }

    fn report_blocked_replicas(&self) {
        let (shared, now) = (&self.context.shared, self.context.now);
        // A replica that has given up its files has freed their space for the others.
        let has_files = |id: &_| self.groups.get(id).is_some_and(|group| !group.handle.is_damaged());
        let has_blocked_replica = shared.blocked_snapshots.list_blocked_groups(now).iter().any(has_files);
        shared.disk_budget.set_has_blocked_replica(has_blocked_replica);
    }

    fn compute_wal_limits(&self) -> WalLimits {
        WalLimits::new(&self.context.shared.tuning, &self.context.space, self.context.writer.get_log().get_byte_count())
    }

    pub(super) fn update_own_health(&mut self) {
        let space = self.context.shared.disk_budget.get_status();
        self.context.space = space;
        let delays_bulk_writes =
            !self.reserve_wal_space() || space.level >= SpaceLevel::Throttled || self.compute_wal_limits().is_exceeded;
        let context = &mut self.context;
        let allowance_bytes = context
            .write_allowance_bytes
            .unwrap_or((space.free_bytes / 4).max(MIN_WRITE_ALLOWANCE_BYTES).min(space.margin_bytes / 4));
        context.write_allowance_bytes = (space.level == SpaceLevel::Exhausted).then_some(allowance_bytes);
        let is_disk_full = context.writer.get_log().is_disk_full();
        let declines_leadership = is_disk_full || self.maintenance.disk.is_slow() || self.shutdown.is_some();
        let own_node = declines_leadership.then_some(context.shared.node);
        *self.registry.degraded_nodes.lock() = context.peers.iter_degraded_peers().chain(own_node).collect();
        *self.registry.full_peers.lock() = context.peers.iter_full_peers().collect();
        context.peers.packet_loss.clone_from(&self.registry.packet_loss.lock());
        let is_disk_hung =
            self.maintenance.disk.is_hung() && context.peers.get_identity().get_cluster_version() >= FormatVersion::V5;
        let own_node = is_disk_hung.then_some(context.shared.node);
        *self.registry.hung_nodes.lock() = context.peers.iter_hung_peers().chain(own_node).collect();
        let health = ReportedHealth { declines_leadership, is_disk_full, delays_bulk_writes, is_disk_hung };
        if std::mem::replace(&mut context.peers.own_health, health) != health {
            context.disturbance_tick = context.tick;
        }
    }

    fn update_gauges(&self) {
        let count_groups =
            |predicate: fn(&Group) -> bool| self.groups.values().filter(|group| predicate(group)).count() as f64;
        let gauges = &self.maintenance.gauges;
        gauges.replicas.set(self.groups.len() as f64);
        gauges.batch_interval.set(self.pacing.get_interval());
        gauges.leaders.set(count_groups(Group::is_leader));
        gauges.leaderless_replicas.set(count_groups(|group| group.handle.get_leader().is_none()));
        gauges.halted_replicas.set(count_groups(|group| group.handle.is_halted()));
        let handles = self.groups.values().map(|group| &group.handle);
        let lags = handles.map(|handle| handle.get_last_term_and_index().1.saturating_sub(handle.get_commit_index()));
        gauges.uncommitted_entries.set(lags.sum::<u64>() as f64);
        gauges.unapplied_bytes.set(self.context.shared.unapplied_bytes.load(Relaxed) as f64);
        gauges.is_disk_slow.set(u8::from(self.maintenance.disk.is_slow()));
    }

    /// Lets no record below the WAL byte `position` remain, and ends the leases on older checkpoints.
    pub(super) fn purge_below(&mut self, position: u64) {
        if !self.is_purging() {
            self.maintenance.purge_tick = self.context.tick;
        }
        self.maintenance.purge_position = self.maintenance.purge_position.max(position);
        self.groups.values_mut().for_each(|group| group.end_superseded_leases());
    }

    fn is_purging(&self) -> bool {
        let log = self.context.writer.get_log();
        log.get_end_position().saturating_sub(log.get_byte_count()) < self.maintenance.purge_position
    }

    fn compute_compaction_limits(&self) -> CompactionLimits {
        let (tuning, writer) = (&self.context.shared.tuning, &self.context.writer);
        let end_position = writer.get_log().get_end_position();
        // A full disk gets its space back first from the entries that only lagging followers need.
        let is_disk_full = self.context.peers.own_health.is_disk_full;
        let limits = self.compute_wal_limits();
        let limit_bytes = if is_disk_full { limits.retained_bytes } else { limits.max_bytes };
        let running_checkpoint_count = self.groups.values().filter(|group| group.is_checkpoint_running()).count();
        let bytes_per_second = self.maintenance.disk.get_bytes_per_second();
        let checkpoint_bytes = (bytes_per_second * CHECKPOINT_INTERVAL_SECONDS)
            .clamp(tuning.checkpoint_wal_bytes / MIN_CHECKPOINT_DIVISOR, tuning.checkpoint_wal_bytes)
            .max((bytes_per_second * MIN_CHECKPOINT_INTERVAL_SECONDS).min(tuning.bulk_checkpoint_wal_bytes))
            .min(limits.checkpoint_bytes);
        // Nothing else may be written while bulk writes wait.
        let is_rewrite_urgent = self.context.peers.own_health.delays_bulk_writes
            && self.context.tick >= self.maintenance.rewrite_tick + QUIESCENCE_DELAY_TICKS;
        let rewrite_interval_bytes = u64::from(tuning.wal_segment_bytes).min(limits.retained_bytes / 4);
        let purge_position = self.maintenance.purge_position;
        let is_purging = self.is_purging();
        let is_purge_overdue =
            self.context.tick >= self.maintenance.purge_tick + PURGE_QUORUM_TIMEOUTS * self.context.quorum_ticks;
        // A purge cannot end before the entries of a damaged replica are written again, in up to two copies.
        let purge_budget_bytes = if is_purging { self.context.space.headroom_bytes.max(0) as u64 / 2 } else { 0 };
        CompactionLimits {
            checkpoint_position: end_position.saturating_sub(checkpoint_bytes).max(purge_position),
            retention_position: end_position.saturating_sub(limits.retained_bytes).max(purge_position),
            backlog_retention_position: end_position.saturating_sub(tuning.retained_wal_bytes).max(purge_position),
            is_purging,
            rewrite_budget_bytes: purge_budget_bytes.max(self.context.space.free_bytes / REWRITE_DIVISOR),
            limit_position: end_position.saturating_sub(limit_bytes).max(if is_purge_overdue {
                purge_position
            } else {
                0
            }),
            checkpoint_budget: tuning.max_concurrent_checkpoints.saturating_sub(running_checkpoint_count),
            // Rewritten records must not be the only cause of the next rewrite.
            may_rewrite: writer.is_durable(self.maintenance.pending_release.map_or(0, |(batch, _)| batch))
                && self.maintenance.rewrite_bytes.is_none_or(|bytes| {
                    is_purging || is_rewrite_urgent || writer.get_written_bytes() - bytes >= rewrite_interval_bytes
                }),
            is_cache_full: self.maintenance.cache_bytes > tuning.entry_cache_bytes,
        }
    }

    pub(super) fn checkpoint_groups(&mut self, ids: Range<GroupId>) -> Vec<oneshot::Receiver<()>> {
        self.maintenance.is_requested = true;
        let has_changed = |group: &Group| group.handle.get_applied_index() > group.get_checkpoint().index;
        let groups = self.groups.values_mut().filter(|group| ids.contains(&group.id) || has_changed(group));
        groups.map(|group| group.request_new_checkpoint()).collect()
    }

    /// No peer could restore the log of a group that is meant to have one voter.
    pub(super) fn update_log_mirroring(&self) {
        self.context.writer.get_log().set_irreplaceable(self.groups.values().any(|group| group.is_only_replica()));
    }

    /// Starts checkpoints, compacts logs, and releases the WAL segments that no group needs.
    pub(super) fn maintain_logs(&mut self) {
        self.update_log_mirroring();
        let unmirrored_end = self.context.writer.get_log().find_unmirrored_end();
        if let Some(position) = unmirrored_end.filter(|&position| position > self.maintenance.purge_position) {
            self.purge_below(position);
        }
        let mut limits = self.compute_compaction_limits();
        let writer = &self.context.writer;
        if let Some((_, sequence)) = self.maintenance.pending_release.take_if(|(batch, _)| writer.is_durable(*batch)) {
            writer.get_log().release_below(sequence);
        }
        // Records that the driver has not yet seen as durable have no location in any group.
        let mut needed_sequence = writer.get_durable_sequence() + 1;
        needed_sequence = needed_sequence.min(self.maintain_tombstones(if limits.may_rewrite {
            limits.retention_position
        } else {
            0
        }));
        self.maintenance.cache_bytes = 0;
        for group in self.groups.values_mut() {
            group.evict_entries(&limits);
            needed_sequence = needed_sequence.min(group.maintain_log(&mut self.context, &mut limits));
            self.maintenance.cache_bytes += group.get_cache_bytes();
        }
        if limits.may_rewrite {
            self.maintenance.rewrite_tick = self.context.tick;
            self.maintenance.rewrite_bytes = Some(self.context.writer.get_written_bytes());
        }
        // The groups' state in memory may rely on records that are not durable yet.
        self.maintenance.pending_release.get_or_insert((self.context.writer.get_last_batch(), needed_sequence));
        self.continue_forced_recoveries();
    }
}
