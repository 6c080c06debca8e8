//! Bounds the share of the CPU time that goes into 429 responses.
//!
//! Reading and refusing a request costs about a fifteenth of serving it, mostly in the kernel. At ten times the capacity,
//! immediate refusals would therefore take most of the cores. A connection carries one request at a time, so a delayed
//! refusal slows its client down. See `journal/design/congestion.md`.

use std::time::Duration;

use axum::http::StatusCode;
use metrics::{Counter, counter};
use raftsearch_node::RequestProgress;
use raftsearch_runtime::{Runtime, WorkBudget};

/// Two served requests pay for five refusals, so none is delayed up to about three times the capacity.
const CREDITS_PER_SUCCESS: i64 = 5;
const REFUSAL_COST: i64 = 2;
/// Delays lower the rate of refusals. If that refilled the budget, immediate refusals would again take all of it.
const DELAYED_REFUSAL_COST: i64 = 8 * REFUSAL_COST;
const CREDITS_PER_SECOND: u32 = 100 * REFUSAL_COST as u32;
const MAX_CREDITS: i64 = 1024 * REFUSAL_COST;
/// It equals the `Retry-After` of a refusal.
const MAX_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct RefusalPacer {
    runtime: Runtime,
    budget: WorkBudget,
    delayed_refusals: Counter,
}

impl RefusalPacer {
    pub fn new(runtime: Runtime) -> Self {
        Self {
            budget: WorkBudget::with_refill(MAX_CREDITS, CREDITS_PER_SECOND, &runtime.clock),
            runtime,
            delayed_refusals: counter!("raftsearch_admission_delayed_refusals_total"),
        }
    }

    /// Returns whether a refusal would now be delayed.
    pub fn is_delaying(&self) -> bool {
        !self.budget.can_withdraw(REFUSAL_COST)
    }

    /// Waits until the current request may be answered with `status`. That is never past its deadline, and at once if its
    /// `timeout_ms` has not been parsed.
    pub async fn pace_response(&self, status: StatusCode) {
        if status.is_success() {
            self.budget.deposit(CREDITS_PER_SUCCESS);
        }
        if status != StatusCode::TOO_MANY_REQUESTS || self.budget.try_withdraw(REFUSAL_COST) {
            return;
        }
        self.budget.overdraw(DELAYED_REFUSAL_COST);
        let progress = RequestProgress::get_current(self.runtime.now());
        if progress.timeout.is_some() {
            self.delayed_refusals.increment(1);
            // With equal delays, the next requests of all connections would arrive together.
            let delay = MAX_DELAY - MAX_DELAY / 1024 * (self.runtime.random.generate_u64() % 512) as u32;
            self.runtime.clock.sleep_until(progress.compute_deadline().min(progress.start + delay)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use raftsearch_simulation::Simulation;

    use super::*;

    #[test]
    fn only_refusals_beyond_the_budget_wait_and_never_past_their_timeout() {
        let simulation = Simulation::new(1);
        let runtime = simulation.add_host("node").start();
        let pacer = RefusalPacer::new(runtime.clone());
        let measure_delay_ms = |status, timeout_ms: Option<u64>| {
            let start = runtime.now();
            simulation.block_on(RequestProgress::run_request(start, async {
                timeout_ms.map(Duration::from_millis).into_iter().for_each(RequestProgress::set_timeout);
                pacer.pace_response(status).await;
            }));
            (runtime.now() - start).as_millis()
        };
        let refuse_request = |timeout_ms| measure_delay_ms(StatusCode::TOO_MANY_REQUESTS, timeout_ms);
        for _ in 0..2000 {
            assert_eq!(
                measure_delay_ms(StatusCode::OK, None) + refuse_request(Some(100)) + refuse_request(Some(100)),
                0
            );
        }
        for (timeout_ms, expected_delays_ms) in [(100, 80..100), (30_000, 500..1010)] {
            assert!((0..2000).all(|_| refuse_request(None) == 0));
            assert_eq!(measure_delay_ms(StatusCode::OK, Some(timeout_ms)), 0);
            assert!(expected_delays_ms.contains(&refuse_request(Some(timeout_ms))));
        }
    }
}
