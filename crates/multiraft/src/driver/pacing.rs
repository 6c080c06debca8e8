//! Spaces out WAL batches and replication frames while the CPU is contended.
//!
//! An unbatched write wakes about 20 threads across its replicas, which costs more CPU than applying it. On a busy node
//! the driver therefore works in rounds, each with one `fdatasync` and one frame per peer. The length of a round follows
//! the time that a task waits for a worker, so an idle node adds no delay. See `journal/write-path.md`.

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

pub(super) struct Pacing {
    max_interval: Duration,
    /// The moving average of the time from spawning a task until it runs.
    worker_delay_ns: Arc<AtomicU64>,
    /// The end of the current round, during which proposals, WAL records and replication frames accumulate.
    round_end: Option<Instant>,
}

impl Pacing {
    pub fn new(max_interval: Duration) -> Self {
        Self { max_interval, worker_delay_ns: Arc::default(), round_end: None }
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

    /// Returns zero while the node is not busy.
    pub fn get_interval(&self) -> Duration {
        let interval = Duration::from_nanos(self.worker_delay_ns.load(Ordering::Relaxed)) * INTERVAL_PER_WORKER_DELAY;
        if interval < MIN_INTERVAL { Duration::ZERO } else { interval.min(self.max_interval) }
    }

    pub fn get_round_end(&self) -> Option<Instant> {
        self.round_end
    }

    pub fn end_round_if_due(&mut self, now: Instant) {
        self.round_end.take_if(|end| *end <= now);
    }

    /// Starts a round if the node is busy. Returns whether it did.
    pub fn start_round(&mut self, now: Instant) -> bool {
        let interval = self.get_interval();
        self.round_end = (!interval.is_zero()).then(|| now + interval);
        self.round_end.is_some()
    }
}
