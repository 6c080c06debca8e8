//! Delays bulk writes and flooding tenants while they slow down other searches.
//!
//! The signal is the latency of those searches, so it includes every cause: cores, peers, disks and waits for tokens.
//! The measurements are in `journal/design/admission.md`.

use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_runtime::{Instant, Runtime};
use tokio::sync::Notify;

use crate::budget::Budget;
use crate::tuning::budget::WINDOW;
use crate::tuning::throttle::*;

/// Delays requests so that the latency of the recorded searches stays near its baseline.
pub struct Throttle {
    runtime: Runtime,
    state: Mutex<State>,
    /// Orders the waiting requests. Only its holder waits for `completion` and for a timer.
    queue: tokio::sync::Mutex<()>,
    completion: Notify,
}

struct State {
    budget: Budget,
    /// The total weight of the requests in progress.
    running_weight: usize,
    /// The budget minus `running_weight`, summed over time, in seconds.
    credit: f64,
    updated_at: Instant,
}

/// A throttled request in progress, until this is dropped.
pub struct ThrottlePermit<'a> {
    throttle: &'a Throttle,
    weight: usize,
}

impl Throttle {
    /// Creates a throttle that delays nothing until searches are recorded.
    /// Beside a light load of searches, requests of nearly `idle_weight` in total may always be in progress.
    pub fn new(runtime: Runtime, idle_weight: usize) -> Self {
        let budget = Budget::new(idle_weight as f64);
        let state = State { budget, running_weight: 0, credit: 0.0, updated_at: Instant::default() };
        Self { runtime, state: Mutex::new(state), queue: tokio::sync::Mutex::new(()), completion: Notify::new() }
    }

    /// Records a search that the throttle protects.
    pub fn record_latency(&self, latency: Duration, now: Instant) {
        self.state.lock().budget.record_latency(latency, now);
    }

    /// Returns whether the whole budget is enough for a request of `weight`.
    pub fn has_room(&self, weight: usize) -> bool {
        self.state.lock().update_credit(self.runtime.now()).is_none_or(|concurrency| concurrency >= weight as f64)
    }

    /// Waits behind earlier requests until the budget allows another one. Returns `None` at `deadline`.
    /// `weight` is the request's cost, where a search has 1.
    pub async fn acquire_permit(&self, weight: usize, deadline: Instant) -> Option<ThrottlePermit<'_>> {
        let wait = async {
            let _head = self.queue.lock().await;
            loop {
                let now = self.runtime.now();
                let Err(delay) = self.state.lock().try_start_request(weight, now) else {
                    return ThrottlePermit { throttle: self, weight };
                };
                self.runtime.timeout_at(now + delay, self.completion.notified()).await.ok();
            }
        };
        self.runtime.timeout_at(deadline, wait).await.ok()
    }
}

impl State {
    /// Brings `credit` up to `now`, and returns the budget's concurrency.
    fn update_credit(&mut self, now: Instant) -> Option<f64> {
        let elapsed = now - self.updated_at;
        self.updated_at = self.updated_at.max(now);
        if elapsed > RESTART_TIME && self.running_weight == 0 {
            self.budget.restart();
        }
        let concurrency = self.budget.get_concurrency(now)?;
        let credit = self.credit + (concurrency - self.running_weight as f64) * elapsed.as_secs_f64();
        self.credit =
            credit.clamp(-concurrency * MAX_DEBT_TIME.as_secs_f64(), concurrency * MAX_CREDIT_TIME.as_secs_f64());
        Some(concurrency)
    }

    /// Counts a request as running, or returns how long it waits before it tries again, unless one completes sooner.
    fn try_start_request(&mut self, weight: usize, now: Instant) -> Result<(), Duration> {
        if let Some(concurrency) = self.update_credit(now) {
            let spare_concurrency = concurrency - self.running_weight as f64;
            if spare_concurrency <= 0.0 || self.credit < 0.0 {
                self.budget.record_exhaustion();
                let seconds = if spare_concurrency > 0.0 { -self.credit / spare_concurrency } else { f64::INFINITY };
                return Err(Duration::from_secs_f64(seconds.clamp(1e-6, WINDOW.as_secs_f64() / 2.0)));
            }
        }
        self.running_weight += weight;
        Ok(())
    }
}

impl Drop for ThrottlePermit<'_> {
    fn drop(&mut self) {
        let mut state = self.throttle.state.lock();
        state.update_credit(self.throttle.runtime.now());
        state.running_weight -= self.weight;
        drop(state);
        self.throttle.completion.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join, join_all};
    use raftsearch_simulation::Simulation;

    use super::*;

    const REQUEST_TIME: Duration = Duration::from_millis(10);

    /// Returns how many of 100 requests get a permit in one second, while `search_count` searches are 4 times as slow as
    /// that many before.
    fn count_permits(search_count: u64) -> usize {
        let simulation = Simulation::new(1);
        let runtime = simulation.add_host("node").start();
        let throttle = Throttle::new(runtime.clone(), 0);
        let record_searches = async |count, latency| {
            for _ in 0..count {
                runtime.sleep(Duration::from_millis(1)).await;
                throttle.record_latency(latency, runtime.now());
            }
        };
        simulation.block_on(async {
            record_searches(search_count, Duration::from_micros(500)).await;
            let deadline = runtime.now() + Duration::from_secs(1);
            let requests = (0..100).map(|_| async {
                let permit = throttle.acquire_permit(1, deadline).await;
                runtime.sleep(REQUEST_TIME).await;
                usize::from(permit.is_some())
            });
            join(join_all(requests), record_searches(search_count, Duration::from_millis(2))).await.0.iter().sum()
        })
    }

    #[test]
    fn nothing_waits_without_searches() {
        assert_eq!(count_permits(0), 100);
    }

    #[test]
    fn requests_get_a_small_share_beside_late_searches() {
        let permit_count = count_permits(1000);
        assert!((15..35).contains(&permit_count), "{permit_count}");
    }
}
