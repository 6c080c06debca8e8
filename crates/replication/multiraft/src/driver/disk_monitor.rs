//! Measures whether the disk is slow, and how fast the WAL grows.
//!
//! It counts the driver's ticks instead of time, so that a pause of the whole process is not taken for a slow disk.

use std::time::Duration;

use crate::Tuning;

/// An append is late from its third tick on, which is after 100 to 150 ms.
const LATE_APPEND_TICKS: u64 = 3;
/// A tick with a late append counts as much as this many ticks without one.
const LATE_TICK_WEIGHT: u64 = 4;
/// The growth rate is that of the busiest of this many seconds.
const RATE_WINDOW_SECONDS: usize = 4;

pub(super) struct DiskMonitor {
    timeout_ticks: u64,
    penalty_ticks: u64,
    ticks_per_second: u64,
    tick: u64,
    /// A leaky bucket of the ticks with a late append.
    lateness: u64,
    /// Appends count as slow before this tick.
    recovery_tick: u64,
    /// The ticks for which an append has been in flight while nothing has ended on the log's thread.
    blocked_ticks: u64,
    operation_count: u64,
    /// Reads count as slow before this tick.
    read_recovery_tick: u64,
    /// The oldest pending read, and the tick since which it has been that.
    oldest_read: (Option<u64>, u64),
    previous_bytes: u64,
    /// The bytes that were written in each of the last seconds, as a ring.
    recent_bytes: [u64; RATE_WINDOW_SECONDS],
}

impl DiskMonitor {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            timeout_ticks: tuning.count_ticks(tuning.slow_disk_timeout),
            penalty_ticks: tuning.count_ticks(tuning.slow_disk_penalty),
            ticks_per_second: tuning.count_ticks(Duration::from_secs(1)),
            tick: 0,
            lateness: 0,
            recovery_tick: 0,
            blocked_ticks: 0,
            operation_count: 0,
            read_recovery_tick: 0,
            oldest_read: (None, 0),
            previous_bytes: 0,
            recent_bytes: Default::default(),
        }
    }

    /// Takes the age of the append in flight, or 0, and the bytes of all records so far.
    pub fn record_tick(&mut self, append_ticks: u64, written_bytes: u64) {
        self.tick += 1;
        self.blocked_ticks = append_ticks.min(self.blocked_ticks + 1);
        let (is_late, limit) = (append_ticks >= LATE_APPEND_TICKS, self.timeout_ticks * LATE_TICK_WEIGHT);
        self.lateness =
            if is_late { limit.min(self.lateness + LATE_TICK_WEIGHT) } else { self.lateness.saturating_sub(1) };
        if is_late && (self.lateness == limit || self.has_slow_appends()) {
            if !self.is_slow() {
                tracing::warn!("WAL appends keep taking over 100 ms: giving up leaderships");
            }
            self.recovery_tick = self.tick + self.penalty_ticks;
        }

        let second_bytes = &mut self.recent_bytes[(self.tick / self.ticks_per_second) as usize % RATE_WINDOW_SECONDS];
        if self.tick.is_multiple_of(self.ticks_per_second) {
            *second_bytes = 0;
        }
        *second_bytes += written_bytes - std::mem::replace(&mut self.previous_bytes, written_bytes);
    }

    /// Takes the result of [`raftsearch_runtime::Disk::get_oldest_pending_read`], once per tick.
    pub fn record_oldest_read(&mut self, read: Option<u64>) {
        if read.is_none() || read != self.oldest_read.0 {
            self.oldest_read = (read, self.tick);
        } else if self.tick >= self.oldest_read.1 + self.timeout_ticks {
            if !self.is_slow() {
                tracing::warn!("a disk read hangs: giving up leaderships");
            }
            self.read_recovery_tick = self.tick + self.penalty_ticks;
        }
    }

    pub fn is_slow(&self) -> bool {
        self.has_slow_appends() || self.tick < self.read_recovery_tick
    }

    pub fn record_finished_append(&mut self) {
        self.blocked_ticks = 0;
    }

    /// Takes the result of [`raftsearch_identity::Log::count_other_operations`], once per tick.
    pub fn record_operation_count(&mut self, operation_count: u64) {
        if std::mem::replace(&mut self.operation_count, operation_count) != operation_count {
            self.blocked_ticks = 0;
        }
    }

    /// Returns whether one operation of the log, or the oldest read, has lasted one and a half timeouts. That leaves the time to
    /// refuse writes within 2 s.
    pub fn is_hung(&self) -> bool {
        let read_ticks = self.tick - self.oldest_read.1;
        self.blocked_ticks.max(read_ticks) >= self.timeout_ticks * 3 / 2
    }

    pub fn has_slow_appends(&self) -> bool {
        self.tick < self.recovery_tick
    }

    pub fn get_bytes_per_second(&self) -> u64 {
        self.recent_bytes.into_iter().fold(0, u64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records appends that last `tick_counts`, one after the other, and returns whether the disk is slow then.
    fn record_appends(monitor: &mut DiskMonitor, tick_counts: &[u64]) -> bool {
        tick_counts.iter().flat_map(|&count| 1..=count).for_each(|age| monitor.record_tick(age, 0));
        monitor.is_slow()
    }

    #[test]
    fn one_long_append_or_many_late_ones_make_a_disk_slow() {
        let is_slow_after = |counts: &[u64]| record_appends(&mut DiskMonitor::new(&Tuning::default()), counts);
        assert!(is_slow_after(&[22]) && is_slow_after(&[9; 4]) && is_slow_after(&[4; 14]));
        assert!(!is_slow_after(&[18]) && !is_slow_after(&[2; 1000]));
    }

    #[test]
    fn any_late_append_renews_the_penalty() {
        let mut monitor = DiskMonitor::new(&Tuning::default());
        for tick_counts in [&[22][..], &[1; 150], &[3], &[1; 199]] {
            assert!(record_appends(&mut monitor, tick_counts));
        }
        assert!(!record_appends(&mut monitor, &[1]));
    }

    #[test]
    fn only_a_read_that_lasts_the_timeout_makes_a_disk_slow() {
        for (read_ticks, is_slow) in [(20, false), (21, true)] {
            let mut monitor = DiskMonitor::new(&Tuning::default());
            for tick in 0..100 {
                monitor.record_tick(0, 0);
                monitor.record_oldest_read(Some(tick / read_ticks));
            }
            assert_eq!(monitor.is_slow(), is_slow);
        }
    }

    #[test]
    fn the_rate_of_a_burst_is_forgotten() {
        let mut monitor = DiskMonitor::new(&Tuning::default());
        (0..60).for_each(|_| monitor.record_tick(0, 5000));
        assert_eq!(monitor.get_bytes_per_second(), 5000);
        (0..20).for_each(|_| monitor.record_tick(0, 5000));
        assert_eq!(monitor.get_bytes_per_second(), 0);
    }
}
