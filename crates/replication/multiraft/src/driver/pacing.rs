//! Spaces out WAL batches and replication frames while the CPU is contended.
//!
//! An unbatched write wakes about 20 threads across its replicas, which costs more CPU than applying it. On a busy node
//! the driver therefore works in rounds, each with one `fdatasync` and one frame per peer. A node is busy if tasks wait
//! for its workers, or if a steady stream of writes competes with reads. An idle node adds no delay, and neither does
//! one that serves only a few writers. See `journal/design/write-path.md`.
//!
//! Beside searches, the length of a shared round follows the load of the cores: it is short while CPU time is spare, and
//! long when searches need it. See `journal/design/shared-rounds.md`.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use raftsearch_runtime::{Instant, Runtime};

/// A write waits for a worker about this many times, so a round at most doubles its queueing time.
const INTERVAL_PER_WORKER_DELAY: u32 = 4;
/// Timers cannot keep a shorter interval.
const MIN_INTERVAL: Duration = Duration::from_millis(1);
/// The weight of a new sample is the inverse of this.
const SMOOTHING_SAMPLE_COUNT: u64 = 8;

/// Below this many entries per second, a round would hold too few of them to save anything.
const MIN_ENTRY_RATE: f64 = 1500.0;
/// Writes yield to reads while there are at least this many reads per entry.
const MIN_READS_PER_ENTRY: f64 = 0.5;
/// Over these loads of the cores, a shared round beside searches grows from [`MIN_INTERVAL`] to [`MAX_SHARED_INTERVAL`].
const GROWTH_LOADS: Range<f64> = 0.68..0.85;
const MAX_SHARED_INTERVAL: Duration = Duration::from_millis(8);
/// In a longer round, commit notices leave at once, because searches with fresh tokens wait for them.
const MAX_NOTICE_DELAY: Duration = Duration::from_millis(3);

/// The moving average of a counter's increase per second.
#[derive(Default)]
struct Rate {
    previous_count: u64,
    per_second: f64,
}

impl Rate {
    fn update(&mut self, count: u64, elapsed: Duration) {
        let sample =
            (count - std::mem::replace(&mut self.previous_count, count)) as f64 / elapsed.as_secs_f64().max(1e-3);
        self.per_second += (sample - self.per_second) / SMOOTHING_SAMPLE_COUNT as f64;
    }
}

pub(super) struct Pacing {
    max_interval: Duration,
    /// The length of a round while writes compete with reads.
    read_interval: Duration,
    /// The moving average of the time from spawning a task until it runs.
    worker_delay_ns: Arc<AtomicU64>,
    entry_rate: Rate,
    read_rate: Rate,
    rate_time: Instant,
    /// The end of the current round, during which proposals, WAL records and replication frames accumulate.
    round_end: Option<Instant>,
    round_start: Instant,
}

impl Pacing {
    pub fn new(max_interval: Duration) -> Self {
        Self {
            max_interval,
            read_interval: max_interval,
            worker_delay_ns: Arc::default(),
            entry_rate: Rate::default(),
            read_rate: Rate::default(),
            rate_time: Instant::default(),
            round_end: None,
            round_start: Instant::default(),
        }
    }

    /// Spawns a task that measures how long it waited.
    pub fn sample_worker_delay(&self, runtime: &Runtime) {
        let (average, clock, start) = (self.worker_delay_ns.clone(), runtime.clock.clone(), runtime.now());
        // With this limit, rounds start only once a third of the samples are slow.
        let max_sample = self.max_interval / INTERVAL_PER_WORKER_DELAY * 3 / 2;
        runtime.spawn(async move {
            let sample = (clock.now() - start).min(max_sample).as_nanos() as u64;
            let previous = average.load(Ordering::Relaxed);
            average
                .store((previous * (SMOOTHING_SAMPLE_COUNT - 1) + sample) / SMOOTHING_SAMPLE_COUNT, Ordering::Relaxed);
        });
    }

    /// Takes the totals of the node's appended entries and of its reads.
    pub fn update_rates(&mut self, now: Instant, entry_count: u64, read_count: u64) {
        let elapsed = now - std::mem::replace(&mut self.rate_time, now);
        self.entry_rate.update(entry_count, elapsed);
        self.read_rate.update(read_count, elapsed);
    }

    /// Takes the load of the cores, from 0 to 1. It is 0 if it is unknown, or if the rounds are not shared: a write then
    /// waits for two of them.
    pub fn update_load(&mut self, load: f64) {
        let fraction = ((load - GROWTH_LOADS.start) / (GROWTH_LOADS.end - GROWTH_LOADS.start)).clamp(0.0, 1.0);
        self.read_interval = if load > 0.0 && !self.max_interval.is_zero() {
            MIN_INTERVAL + (MAX_SHARED_INTERVAL - MIN_INTERVAL).mul_f64(fraction)
        } else {
            self.max_interval
        };
    }

    /// Returns zero while the node is not busy.
    pub fn get_interval(&self) -> Duration {
        let interval = Duration::from_nanos(self.worker_delay_ns.load(Ordering::Relaxed)) * INTERVAL_PER_WORKER_DELAY;
        let entry_rate = self.entry_rate.per_second;
        if entry_rate >= MIN_ENTRY_RATE && self.read_rate.per_second >= MIN_READS_PER_ENTRY * entry_rate {
            self.read_interval
        } else if interval < MIN_INTERVAL {
            Duration::ZERO
        } else {
            interval.min(self.max_interval)
        }
    }

    pub fn get_round_end(&self) -> Option<Instant> {
        self.round_end
    }

    pub fn end_round_if_due(&mut self, now: Instant) {
        self.round_end.take_if(|end| *end <= now);
    }

    /// Returns whether less than half of the current round has passed.
    pub fn is_in_first_half(&self, now: Instant) -> bool {
        self.round_end.is_some_and(|end| now - self.round_start < end - now)
    }

    /// Returns whether the current round is too long for commit notices to wait for its end.
    pub fn is_long_round(&self) -> bool {
        self.round_end.is_some_and(|end| end - self.round_start > MAX_NOTICE_DELAY)
    }

    pub fn end_round(&mut self) {
        self.round_end = None;
    }

    /// Starts a round if the node is busy. Returns whether it did.
    pub fn start_round(&mut self, now: Instant) -> bool {
        let interval = self.get_interval();
        self.round_start = now;
        self.round_end = (!interval.is_zero()).then(|| now + interval);
        self.round_end.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_interval(entry_rate: u64, read_rate: u64) -> Duration {
        find_interval_at_load(entry_rate, read_rate, 0.0)
    }

    fn find_interval_at_load(entry_rate: u64, read_rate: u64, load: f64) -> Duration {
        let mut pacing = Pacing::new(Duration::from_millis(3));
        pacing.update_load(load);
        for second in 1..=50 {
            pacing.update_rates(
                Instant::default() + Duration::from_secs(second),
                second * entry_rate,
                second * read_rate,
            );
        }
        pacing.get_interval()
    }

    #[test]
    fn only_frequent_writes_yield_to_reads() {
        assert_eq!(find_interval(3000, 4000), Duration::from_millis(3));
        assert_eq!(find_interval(600, 4000), Duration::ZERO);
        assert_eq!(find_interval(20_000, 4000), Duration::ZERO);
    }

    #[test]
    fn round_beside_reads_grows_with_the_load() {
        let intervals = [0.1, 0.6, 0.75, 0.9].map(|load| find_interval_at_load(3000, 4000, load));
        assert_eq!([intervals[0], intervals[1], intervals[3]], [MIN_INTERVAL, MIN_INTERVAL, MAX_SHARED_INTERVAL]);
        assert!(MIN_INTERVAL < intervals[2] && intervals[2] < MAX_SHARED_INTERVAL);
        assert_eq!(find_interval_at_load(600, 4000, 0.9), Duration::ZERO);
    }
}
