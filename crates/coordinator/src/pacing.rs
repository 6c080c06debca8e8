//! Keeps bulk writes from queueing ahead of searches. The measurements are in `journal/admission.md`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use raftsearch_runtime::{Instant, Runtime};
use tokio::sync::{Semaphore, SemaphorePermit};

/// The searches per [`RateMeter::WINDOW`] from which bulk writes are paced.
const MIN_SEARCH_COUNT: u64 = 5;
/// The bulk operations that one coordinator has in flight while it is pacing. A larger entry goes alone.
const MAX_PACED_OPERATIONS: usize = 256;
/// A paced entry keeps its turn for this multiple of its latency, so a load slows down sharply when the cores are busy.
const REST_FACTOR: u32 = 3;

/// Counts events in consecutive windows of time. Threads that race at the start of a window may lose a few events.
#[derive(Default)]
pub struct RateMeter {
    window_number: AtomicU64,
    count: AtomicU64,
    previous_count: AtomicU64,
}

impl RateMeter {
    /// The length of a window.
    pub const WINDOW: Duration = Duration::from_millis(50);

    /// Counts one event.
    pub fn record_event(&self, now: Instant) {
        self.advance_window(now);
        self.count.fetch_add(1, Relaxed);
    }

    /// Returns the events of the last complete window.
    pub fn get_count(&self, now: Instant) -> u64 {
        self.advance_window(now);
        self.previous_count.load(Relaxed)
    }

    fn advance_window(&self, now: Instant) {
        let number = now.as_nanos() / Self::WINDOW.as_nanos() as u64;
        let current = self.window_number.load(Relaxed);
        if number > current && self.window_number.compare_exchange(current, number, Relaxed, Relaxed).is_ok() {
            let count = self.count.swap(0, Relaxed);
            self.previous_count.store(if number == current + 1 { count } else { 0 }, Relaxed);
        }
    }
}

/// A search with a token waits for every earlier entry of that shard, so a deep queue of bulk entries stalls it. While
/// this node serves searches, its bulk entries therefore wait here and not in the log.
pub(crate) struct BulkPacer {
    pub searches: RateMeter,
    operations: Semaphore,
}

impl BulkPacer {
    pub fn new() -> Self {
        Self { searches: RateMeter::default(), operations: Semaphore::new(MAX_PACED_OPERATIONS) }
    }

    /// Runs `write` in its turn, which it then keeps while it rests. Nothing waits beyond `latest_start`.
    pub async fn pace_entry<T>(
        &self,
        runtime: &Runtime,
        operation_count: usize,
        latest_start: Instant,
        write: impl Future<Output = T>,
    ) -> T {
        let turn = self.wait_for_turn(runtime, operation_count, latest_start).await;
        let start = runtime.now();
        let output = write.await;
        if turn.is_some() {
            let end = runtime.now();
            runtime.clock.sleep_until(latest_start.min(end + (end - start) * REST_FACTOR)).await;
        }
        output
    }

    async fn wait_for_turn(
        &self,
        runtime: &Runtime,
        operation_count: usize,
        latest_start: Instant,
    ) -> Option<SemaphorePermit<'_>> {
        if self.searches.get_count(runtime.now()) < MIN_SEARCH_COUNT {
            return None;
        }
        let turn = self.operations.acquire_many(operation_count.min(MAX_PACED_OPERATIONS) as u32);
        runtime.timeout_at(latest_start, turn).await.ok()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use raftsearch_simulation::Simulation;

    use super::*;

    #[test]
    fn entries_wait_only_while_searches_run_and_only_until_their_latest_start() {
        let simulation = Simulation::new(1);
        let (runtime, pacer) = (simulation.add_host("node").start(), BulkPacer::new());
        let wait_for_turn = |count| pacer.wait_for_turn(&runtime, count, runtime.now() + Duration::from_millis(10));
        simulation.block_on(async {
            assert!(wait_for_turn(MAX_PACED_OPERATIONS).await.is_none());
            (0..MIN_SEARCH_COUNT).for_each(|_| pacer.searches.record_event(runtime.now()));
            runtime.sleep(RateMeter::WINDOW).await;
            let large_turn = wait_for_turn(10 * MAX_PACED_OPERATIONS).await.unwrap();
            let start = runtime.now();
            assert!(wait_for_turn(1).await.is_none());
            assert!(runtime.now() - start >= Duration::from_millis(10));
            drop(large_turn);
            assert!(wait_for_turn(1).await.is_some());
        });
    }

    #[test]
    fn meter_reports_only_the_last_complete_window() {
        let (meter, start) = (RateMeter::default(), Instant::default());
        (0..3).for_each(|_| meter.record_event(start));
        assert_eq!(meter.get_count(start), 0);
        meter.record_event(start + RateMeter::WINDOW);
        assert_eq!(meter.get_count(start + RateMeter::WINDOW), 3);
        assert_eq!(meter.get_count(start + RateMeter::WINDOW * 3), 0);
    }
}
