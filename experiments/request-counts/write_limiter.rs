//! Delays and refuses a burst of writes while searches wait for the cores of a replica. See `journal/design/write-bursts.md`.
//!
//! The tasks of a write overtake waiting searches, so a limit that both share would refuse the searches first.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use raftsearch_runtime::{Instant, Runtime, WorkBudget};

use crate::tuning::write_limiter::*;

/// Returns when a search last met a backlog.
type BacklogSource = Box<dyn Fn() -> Option<Instant> + Send + Sync>;

/// Concurrent updates may exceed a limit by a few writes.
pub(crate) struct WriteLimiter {
    runtime: Runtime,
    get_last_backlog: BacklogSource,
    credits: WorkBudget,
    /// Orders the waiting writes. Only its holder waits for a timer.
    queue: tokio::sync::Mutex<()>,
    waiter_count: AtomicUsize,
    /// Until when the queue is short, in nanoseconds. A long one suits only clients that wait for their responses.
    overflow_end: AtomicU64,
    /// Until when reads count as being refused, in nanoseconds.
    read_refusal_end: AtomicU64,
}

/// Counts a write as waiting, until this is dropped.
struct Waiter<'a>(&'a AtomicUsize);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl WriteLimiter {
    pub fn new(runtime: Runtime, get_last_backlog: BacklogSource) -> Self {
        Self {
            runtime,
            get_last_backlog,
            credits: WorkBudget::new(MAX_CREDITS),
            queue: tokio::sync::Mutex::new(()),
            waiter_count: AtomicUsize::new(0),
            overflow_end: AtomicU64::new(0),
            read_refusal_end: AtomicU64::new(0),
        }
    }

    /// Records an admitted read, which earns the writes their share.
    pub fn record_read(&self) {
        self.credits.deposit(1);
    }

    /// Returns whether a write may start without waiting, and charges it. It leaves `reserved_credits` to others.
    pub fn try_start_write(&self, reserved_credits: i64, now: Instant) -> bool {
        (self.credits.can_withdraw(WRITE_COST + reserved_credits) && self.credits.try_withdraw(WRITE_COST))
            || !self.has_search_backlog(now)
    }

    /// Returns whether a write would be neither started nor queued at `now`, and counts that as a refusal.
    pub fn refuses_write(&self, reserved_credits: i64, now: Instant) -> bool {
        let max_waiter_count = if now.as_nanos() < self.overflow_end.load(Relaxed) { 1 } else { MAX_WAITERS };
        let is_refused = self.waiter_count.load(Relaxed) >= max_waiter_count
            && !self.credits.can_withdraw(WRITE_COST + reserved_credits)
            && self.has_search_backlog(now);
        if is_refused {
            self.record_refusal(now);
        }
        is_refused
    }

    /// Waits behind earlier writes, for a part of the time until `deadline`. Returns whether the write may start.
    pub async fn wait_for_start(&self, reserved_credits: i64, deadline: Instant) -> bool {
        let now = self.runtime.now();
        if self.refuses_write(reserved_credits, now) {
            return false;
        }
        self.waiter_count.fetch_add(1, Relaxed);
        let _waiter = Waiter(&self.waiter_count);
        let wait = async {
            let _head = self.queue.lock().await;
            if !self.try_start_write(reserved_credits, self.runtime.now()) {
                let is_overloaded = self.is_refusing_reads(self.runtime.now());
                self.runtime.sleep(if is_overloaded { OVERLOAD_WRITE_INTERVAL } else { WRITE_INTERVAL }).await;
            }
        };
        let result = self.runtime.timeout_at(now + MAX_WAIT.min((deadline - now) / 2), wait).await;
        result.inspect_err(|_| self.record_refusal(self.runtime.now())).is_ok()
    }

    /// Records that a read has met the limit on requests in progress.
    pub fn record_refused_read(&self, now: Instant) {
        self.read_refusal_end.store((now + READ_REFUSAL_MEMORY_TIME).as_nanos(), Relaxed);
    }

    /// Returns whether searches wait for the cores, or are refused to keep them from waiting.
    fn has_search_backlog(&self, now: Instant) -> bool {
        self.has_backlog_within(
            if self.is_refusing_reads(now) { OVERLOAD_MEMORY_TIME } else { BACKLOG_MEMORY_TIME },
            now,
        )
    }

    fn is_refusing_reads(&self, now: Instant) -> bool {
        now.as_nanos() < self.read_refusal_end.load(Relaxed)
    }

    /// Returns whether a search has waited for the cores in the `memory_time` before `now`.
    pub fn has_backlog_within(&self, memory_time: Duration, now: Instant) -> bool {
        (self.get_last_backlog)().is_some_and(|time| now < time + memory_time)
    }

    fn record_refusal(&self, now: Instant) {
        self.overflow_end.store((now + OVERFLOW_TIME).as_nanos(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use raftsearch_simulation::Simulation;

    use super::*;

    /// Offers `write_count` writes and `read_count` reads in each of 2,000 milliseconds, beside a search that waits
    /// if `has_backlog`. Returns the admitted writes and the longest wait.
    fn offer_writes(write_count: u64, read_count: u64, has_backlog: bool) -> (u64, Duration) {
        let simulation = Simulation::new(1);
        let runtime = simulation.add_host("node").start();
        let clock = runtime.clone();
        let limiter = WriteLimiter::new(runtime.clone(), Box::new(move || has_backlog.then(|| clock.now())));
        let offer_write = async |number: u64| {
            runtime.sleep(Duration::from_millis(number / write_count)).await;
            (0..if number.is_multiple_of(write_count) { read_count } else { 0 }).for_each(|_| limiter.record_read());
            let start = runtime.now();
            let is_admitted =
                limiter.try_start_write(0, start) || limiter.wait_for_start(0, start + Duration::from_secs(5)).await;
            (u64::from(is_admitted), runtime.now() - start)
        };
        let outcomes = simulation.block_on(join_all((0..2000 * write_count).map(offer_write)));
        outcomes.into_iter().fold((0, Duration::ZERO), |(sum, max), (count, wait)| (sum + count, max.max(wait)))
    }

    #[test]
    fn no_write_waits_without_a_search_backlog_or_within_its_share() {
        assert_eq!(offer_writes(10, 0, false), (20_000, Duration::ZERO));
        assert_eq!(offer_writes(1, 2, true), (2000, Duration::ZERO));
    }

    #[test]
    fn burst_keeps_its_share_beside_waiting_searches_and_the_rest_is_refused_soon() {
        let (admitted_count, longest_wait) = offer_writes(10, 2, true);
        assert!((2000..3000).contains(&admitted_count), "{admitted_count}");
        assert!(longest_wait < 2 * MAX_WAIT, "{longest_wait:?}");
    }

    #[test]
    fn writes_progress_without_any_read() {
        let (admitted_count, _) = offer_writes(1, 0, true);
        assert!((300..800).contains(&admitted_count), "{admitted_count}");
    }
}
