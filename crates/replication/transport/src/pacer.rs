//! Decides when a connection collects messages for a moment instead of sending them at once.
//!
//! Where a round trip takes a millisecond or more, packets are costly and queue behind each other, so fewer and larger
//! frames arrive sooner. On a faster network the wait would only add latency.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use raftsearch_runtime::Instant;

/// A paced connection sends about one frame in this time. It is the resolution of the executor's timers.
const FRAME_INTERVAL: Duration = Duration::from_millis(1);
/// Each slower call raises the base latency by one part in this many, so that an old minimum is forgotten.
const BASE_LATENCY_DRIFT: u64 = 1024;
/// The base latency drifts up from at least this many nanoseconds.
const MIN_BASE_LATENCY_NS: u64 = 10_000;

/// Times in nanoseconds. Concurrent updates may lose a sample.
#[derive(Default)]
pub(crate) struct FramePacer {
    /// The latency of the fastest recent call, or 0 before the first.
    base_latency: AtomicU64,
    last_frame_at: AtomicU64,
}

impl FramePacer {
    pub fn record_call(&self, latency: Duration) {
        let (base, latency) = (self.base_latency.load(Relaxed), latency.as_nanos() as u64);
        let limit = if base == 0 { latency } else { base + base / BASE_LATENCY_DRIFT };
        self.base_latency.store(latency.min(limit).max(MIN_BASE_LATENCY_NS), Relaxed);
    }

    pub fn record_frame(&self, now: Instant) {
        self.last_frame_at.store(now.as_nanos(), Relaxed);
    }

    /// Whether a frame that is ready at `now` waits for the next tick of the timer.
    pub fn should_wait(&self, now: Instant) -> bool {
        Duration::from_nanos(self.base_latency.load(Relaxed)) >= FRAME_INTERVAL
            && now - Instant::from_nanos(self.last_frame_at.load(Relaxed)) < FRAME_INTERVAL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant::from_nanos(1_000_000_000);

    #[test]
    fn only_a_busy_connection_with_a_long_round_trip_waits() {
        let pacer = FramePacer::default();
        pacer.record_frame(NOW);
        assert!(!pacer.should_wait(NOW));
        pacer.record_call(FRAME_INTERVAL * 3);
        assert!(pacer.should_wait(NOW));
        assert!(!pacer.should_wait(NOW + FRAME_INTERVAL));
    }

    #[test]
    fn one_fast_call_outweighs_many_slow_ones_for_a_while() {
        let pacer = FramePacer::default();
        pacer.record_frame(NOW);
        pacer.record_call(FRAME_INTERVAL / 10);
        (0..1000).for_each(|_| pacer.record_call(FRAME_INTERVAL * 3));
        assert!(!pacer.should_wait(NOW));
        (0..2000).for_each(|_| pacer.record_call(FRAME_INTERVAL * 3));
        assert!(pacer.should_wait(NOW));
    }
}
