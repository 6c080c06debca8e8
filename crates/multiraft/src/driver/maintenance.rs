//! The driver's tick: node health, the groups' timeouts, and WAL truncation.

use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::Duration;

use raftsearch_runtime::Instant;
use raftsearch_wal::Sequence;
use tokio::sync::oneshot::error::TryRecvError;

use super::Driver;
use crate::group::{Group, Horizons, QUIESCENCE_DELAY_TICKS};
use crate::log_writer::BatchNumber;
use crate::wire::NodeHealth;

/// The transfers to preferred leaders that start in one tick. Each delays its group's writes by one election.
const TRANSFERS_PER_TICK: usize = 16;
/// Logs are maintained once in this many ticks, and after each checkpoint.
const MAINTENANCE_TICKS: u64 = 2;
/// The interval while nothing is written to the WAL.
const IDLE_MAINTENANCE_TICKS: u64 = 20;

pub(super) struct Maintenance {
    pub is_requested: bool,
    tick_delay: metrics::Histogram,
    /// No record below this WAL position may be kept.
    pub purge_position: u64,
    /// The node declines leaderships until then.
    slow_disk_until: Instant,
    /// The writer's byte count after the last pass that was allowed to write records again.
    rewrite_bytes: Option<u64>,
    /// The WAL can be released below the sequence once the batch is durable.
    pending_release: Option<(BatchNumber, Sequence)>,
    cache_bytes: u64,
    /// The writer's last batch at the previous tick, and the last tick that saw a new one.
    observed_batch: BatchNumber,
    write_tick: u64,
    peer_timeouts: metrics::Counter,
    gauges: Gauges,
}

struct Gauges {
    replicas: metrics::Gauge,
    leaders: metrics::Gauge,
    leaderless_replicas: metrics::Gauge,
    halted_replicas: metrics::Gauge,
    unapplied_bytes: metrics::Gauge,
    is_disk_slow: metrics::Gauge,
    batch_interval: metrics::Gauge,
}

impl Maintenance {
    pub fn new() -> Self {
        let gauges = Gauges {
            replicas: metrics::gauge!("raftsearch_raft_replicas"),
            leaders: metrics::gauge!("raftsearch_raft_leaders"),
            leaderless_replicas: metrics::gauge!("raftsearch_raft_leaderless_replicas"),
            halted_replicas: metrics::gauge!("raftsearch_raft_halted_replicas"),
            unapplied_bytes: metrics::gauge!("raftsearch_raft_unapplied_bytes"),
            is_disk_slow: metrics::gauge!("raftsearch_raft_slow_disk"),
            batch_interval: metrics::gauge!("raftsearch_raft_batch_interval_seconds"),
        };
        Self {
            is_requested: false,
            tick_delay: metrics::histogram!("raftsearch_raft_tick_delay_seconds"),
            purge_position: 0,
            slow_disk_until: Instant::default(),
            rewrite_bytes: None,
            pending_release: None,
            cache_bytes: 0,
            observed_batch: 0,
            write_tick: 0,
            peer_timeouts: metrics::counter!("raftsearch_raft_peer_timeouts_total"),
            gauges,
        }
    }
}

impl Driver {
    pub(super) fn tick(&mut self) {
        self.context.tick += 1;
        self.context.transfer_budget = TRANSFERS_PER_TICK;
        self.update_own_health();
        for node in self.context.peers.advance_tick(self.context.tick) {
            tracing::info!(node, "a peer has timed out");
            self.maintenance.peer_timeouts.increment(1);
            self.update_all_groups(|group, _| group.handle_node_timeout(node));
        }
        self.update_all_groups(Group::tick);
        let read_count = self.context.shared.read_count.load(Relaxed);
        self.pacing.update_rates(self.context.now, self.context.writer.get_entry_count(), read_count);
        let last_batch = self.context.writer.get_last_batch();
        if std::mem::replace(&mut self.maintenance.observed_batch, last_batch) != last_batch {
            self.maintenance.write_tick = self.context.tick;
            self.pacing.sample_worker_delay(&self.context.shared.runtime);
        }
        let is_idle = self.context.tick > self.maintenance.write_tick + QUIESCENCE_DELAY_TICKS;
        let interval = if is_idle { IDLE_MAINTENANCE_TICKS } else { MAINTENANCE_TICKS };
        self.maintenance.is_requested |= self.context.tick.is_multiple_of(interval);
        if self.context.tick.is_multiple_of(self.context.quorum_ticks) {
            self.directory_users.retain(|_, user| user.try_recv() == Err(TryRecvError::Empty));
            self.update_gauges();
        }
    }

    pub(super) fn record_tick_delay(&mut self, delay: Duration) {
        let (tuning, now) = (&self.context.shared.tuning, self.context.now);
        self.maintenance.tick_delay.record(delay);
        if delay > tuning.heartbeat_interval {
            // Several late ticks would add up to more than a quiescent group's followers wait.
            self.context.disturbance_tick = self.context.tick;
        }
        if delay > tuning.quorum_timeout {
            self.registry.stall_grace_end_ns.store((now + tuning.quorum_timeout).as_nanos(), Relaxed);
        }
        self.registry.tick_time_ns.store(now.as_nanos(), Release);
    }

    fn update_own_health(&mut self) {
        let (context, maintenance) = (&mut self.context, &mut self.maintenance);
        let tuning = &context.shared.tuning;
        let is_disk_full = context.writer.get_log().is_disk_full();
        // Ticks measure the append, so that a pause of the whole process does not count as a slow disk.
        if context.writer.count_tick() > tuning.count_ticks(tuning.slow_disk_timeout) && !is_disk_full {
            if context.now >= maintenance.slow_disk_until {
                tracing::warn!("a WAL append has taken over {:?}: giving up leaderships", tuning.slow_disk_timeout);
            }
            maintenance.slow_disk_until = context.now + tuning.slow_disk_penalty;
        }
        let declines_leadership = is_disk_full || context.now < maintenance.slow_disk_until || self.shutdown.is_some();
        let health = NodeHealth { declines_leadership, is_disk_full };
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
        gauges.unapplied_bytes.set(self.context.shared.unapplied_bytes.load(Relaxed) as f64);
        gauges.is_disk_slow.set(u8::from(self.context.now < self.maintenance.slow_disk_until));
    }

    fn compute_horizons(&self) -> Horizons {
        let (tuning, writer) = (&self.context.shared.tuning, &self.context.writer);
        let end_position = writer.get_log().get_end_position();
        // A full disk gets its space back first from the entries that only lagging followers need.
        let is_disk_full = self.context.peers.own_health.is_disk_full;
        let limit_bytes = if is_disk_full { tuning.retained_wal_bytes } else { tuning.max_wal_bytes };
        let running_checkpoint_count = self.groups.values().filter(|group| group.is_checkpoint_running()).count();
        let purge_position = self.maintenance.purge_position;
        let is_purging = end_position.saturating_sub(writer.get_log().get_byte_count()) < purge_position;
        Horizons {
            checkpoint_position: end_position.saturating_sub(tuning.checkpoint_wal_bytes).max(purge_position),
            retention_position: end_position.saturating_sub(tuning.retained_wal_bytes).max(purge_position),
            is_purging,
            limit_position: end_position.saturating_sub(limit_bytes),
            checkpoint_budget: tuning.max_concurrent_checkpoints.saturating_sub(running_checkpoint_count),
            // Rewritten records must not be the only cause of the next rewrite.
            may_rewrite: writer.is_durable(self.maintenance.pending_release.map_or(0, |(batch, _)| batch))
                && self.maintenance.rewrite_bytes.is_none_or(|bytes| {
                    is_purging || writer.get_written_bytes() - bytes >= u64::from(tuning.wal_segment_bytes)
                }),
            is_cache_full: self.maintenance.cache_bytes > tuning.entry_cache_bytes,
        }
    }

    /// Starts checkpoints, compacts logs, and releases the WAL segments that no group needs.
    pub(super) fn maintain_logs(&mut self) {
        let mut horizons = self.compute_horizons();
        let writer = &self.context.writer;
        if let Some((_, sequence)) = self.maintenance.pending_release.take_if(|(batch, _)| writer.is_durable(*batch)) {
            writer.get_log().release_below(sequence);
        }
        // Records that the driver has not yet seen as durable have no location in any group.
        let mut needed_sequence = writer.get_durable_sequence() + 1;
        needed_sequence = needed_sequence.min(self.maintain_tombstones(if horizons.may_rewrite {
            horizons.retention_position
        } else {
            0
        }));
        self.maintenance.cache_bytes = 0;
        for group in self.groups.values_mut() {
            group.evict_entries(&horizons);
            needed_sequence = needed_sequence.min(group.maintain_log(&mut self.context, &mut horizons));
            self.maintenance.cache_bytes += group.get_cache_bytes();
        }
        if horizons.may_rewrite {
            self.maintenance.rewrite_bytes = Some(self.context.writer.get_written_bytes());
        }
        // The groups' state in memory may rely on records that are not durable yet.
        self.maintenance.pending_release.get_or_insert((self.context.writer.get_last_batch(), needed_sequence));
        self.continue_forced_recoveries();
    }
}
