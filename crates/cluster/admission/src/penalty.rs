//! How long searches avoid replicas whose node is dead, or has said that they cannot serve.
//!
//! The searches that follow the end of a penalty are delayed if the fault lasts. So a penalty doubles whenever it is
//! renewed soon after its end. See `journal/design/hedging.md`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use raftsearch_runtime::Instant;

use crate::tuning::penalty::*;

/// The period in which replicas are avoided, in nanoseconds. Concurrent renewals may skip or repeat a doubling.
#[derive(Default)]
pub struct Penalty {
    end: AtomicU64,
    duration: AtomicU64,
}

impl Penalty {
    /// Returns when the latest penalty ends.
    pub fn get_end(&self) -> Instant {
        Instant::from_nanos(self.end.load(Relaxed))
    }

    /// Returns whether the penalty applies at `now`.
    pub fn is_active(&self, now: Instant) -> bool {
        now < self.get_end()
    }

    /// Starts the penalty, unless it is active.
    pub fn impose(&self, now: Instant) {
        if self.is_active(now) {
            return;
        }
        let is_recurrence = now - self.get_end() <= RECURRENCE_INTERVAL;
        let doubled = Duration::from_nanos(if is_recurrence { self.duration.load(Relaxed) * 2 } else { 0 });
        let duration = doubled.clamp(FIRST_DURATION, MAX_DURATION);
        self.end.store((now + duration).as_nanos(), Relaxed);
        self.duration.store(duration.as_nanos() as u64, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_penalty_doubles_only_while_the_fault_lasts() {
        let penalty = Penalty::default();
        let durations = [0, 10, 10, 10, 10, 10, 300].map(|delay_ms| {
            let start = penalty.get_end() + Duration::from_millis(delay_ms);
            penalty.impose(start);
            penalty.impose(start + Duration::from_millis(100));
            (penalty.get_end() - start).as_millis()
        });
        assert_eq!(durations, [200, 400, 800, 1600, 3200, 3200, 200]);
    }
}
