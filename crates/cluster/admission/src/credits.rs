//! A budget for exceptional work, such as hedges and retries, that the usual work refills.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

/// Credits that start at their maximum. Concurrent deposits may exceed it slightly.
pub struct Credits {
    balance: AtomicI64,
    max_balance: i64,
}

impl Credits {
    /// Creates a budget that saves at most `max_balance`.
    pub fn new(max_balance: i64) -> Self {
        Self { balance: AtomicI64::new(max_balance), max_balance }
    }

    /// Adds `amount`, unless the budget is full. That case writes nothing.
    pub fn deposit(&self, amount: i64) {
        if self.balance.load(Relaxed) < self.max_balance {
            self.balance.fetch_add(amount, Relaxed);
        }
    }

    /// Returns whether [`Credits::try_withdraw`] would succeed.
    pub fn can_withdraw(&self, amount: i64) -> bool {
        self.balance.load(Relaxed) >= amount
    }

    /// Pays `amount`, or returns false if the balance is lower.
    pub fn try_withdraw(&self, amount: i64) -> bool {
        self.balance.fetch_update(Relaxed, Relaxed, |balance| (balance >= amount).then_some(balance - amount)).is_ok()
    }
}
