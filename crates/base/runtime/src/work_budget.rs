//! The limit on work that a node does because something is slow or has failed.
//!
//! A probe, a hedge, a retry or a reconnection helps while the fault is an exception. In an overload everything is slow,
//! and the same reactions add the load that keeps it slow. So each kind of reaction pays from one [`WorkBudget`] per node,
//! whose income depends on time and on useful work, but never on the number of peers or of failures.
//! See `journal/design/congestion.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use crate::Clock;

/// See [`WorkBudget::compute_next_backoff`].
const UNPAID_BACKOFF_FACTOR: u32 = 8;

/// A token bucket of credits, which starts full. Deposits refill it, and optionally time.
pub struct WorkBudget {
    /// The value of [`WorkBudget::count_refilled_credits`] from which on the budget is full.
    full_at_count: AtomicI64,
    max_balance: i64,
    /// The clock, and the time in which it adds one credit.
    refill: Option<(Arc<dyn Clock>, Duration)>,
    /// Orders the callers of [`WorkBudget::wait_for_credit`].
    waiters: tokio::sync::Mutex<()>,
}

impl WorkBudget {
    /// Creates a budget that saves at most `max_balance` credits, and that only deposits refill.
    pub fn new(max_balance: i64) -> Self {
        Self { full_at_count: AtomicI64::new(0), max_balance, refill: None, waiters: tokio::sync::Mutex::new(()) }
    }

    /// Creates a budget that also gains `credits_per_second`, which must be positive.
    pub fn with_refill(max_balance: i64, credits_per_second: u32, clock: &Arc<dyn Clock>) -> Self {
        Self { refill: Some((clock.clone(), Duration::from_secs(1) / credits_per_second)), ..Self::new(max_balance) }
    }

    /// Adds `amount`, unless the budget is full. That case writes nothing.
    pub fn deposit(&self, amount: i64) {
        let full_at_count = self.full_at_count.load(Relaxed);
        if full_at_count > 0 && full_at_count > self.count_refilled_credits() {
            self.full_at_count.fetch_sub(amount, Relaxed);
        }
    }

    /// Returns whether [`WorkBudget::try_withdraw`] would succeed.
    pub fn can_withdraw(&self, amount: i64) -> bool {
        self.compute_withdrawal(self.full_at_count.load(Relaxed), amount).is_some()
    }

    /// Pays `amount`, or returns false if the balance is lower.
    pub fn try_withdraw(&self, amount: i64) -> bool {
        self.full_at_count.fetch_update(Relaxed, Relaxed, |count| self.compute_withdrawal(count, amount)).is_ok()
    }

    /// Pays `amount` for work that has begun. The balance may become negative, by up to a tenth of its maximum.
    pub fn overdraw(&self, amount: i64) {
        let refilled_count = self.count_refilled_credits();
        let withdraw =
            |count: i64| (count.max(refilled_count) + amount).min(refilled_count + self.max_balance * 11 / 10);
        self.full_at_count.fetch_update(Relaxed, Relaxed, |count| Some(withdraw(count))).ok();
    }

    /// Pays one credit, after the callers that have waited longer. Panics if the budget has no refill.
    pub async fn wait_for_credit(&self) {
        let (clock, credit_interval) = self.refill.as_ref().expect("only a budget with a refill is waited for");
        let _guard = self.waiters.lock().await;
        while !self.try_withdraw(1) {
            clock.sleep_until(clock.now() + *credit_interval).await;
        }
    }

    /// Returns the backoff that follows `backoff`. It doubles up to `max_paid_backoff`, and each retry at that interval
    /// costs one credit. Without credits, it doubles three more times.
    pub fn compute_next_backoff(&self, backoff: Duration, max_paid_backoff: Duration) -> Duration {
        let doubled = (backoff * 2).min(max_paid_backoff * UNPAID_BACKOFF_FACTOR);
        if doubled > max_paid_backoff && self.try_withdraw(1) { max_paid_backoff } else { doubled }
    }

    /// Returns the next `full_at_count`, or `None` if the balance is below `amount`.
    fn compute_withdrawal(&self, full_at_count: i64, amount: i64) -> Option<i64> {
        let refilled_count = self.count_refilled_credits();
        Some(full_at_count.max(refilled_count) + amount).filter(|count| count - refilled_count <= self.max_balance)
    }

    fn count_refilled_credits(&self) -> i64 {
        self.refill.as_ref().map_or(0, |(clock, interval)| (clock.now().as_nanos() / interval.as_nanos() as u64) as i64)
    }
}
