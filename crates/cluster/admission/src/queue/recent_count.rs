//! Counts the events of the latest period.

use std::time::Duration;

use raftsearch_runtime::Instant;

pub(super) struct RecentCount {
    period: Duration,
    period_end: Instant,
    /// The events of the period that ends at `period_end`, and of the one before it.
    counts: [usize; 2],
}

impl RecentCount {
    pub fn new(period: Duration) -> Self {
        Self { period, period_end: Instant::default(), counts: [0; 2] }
    }

    fn get_counts(&self, now: Instant) -> [usize; 2] {
        match now < self.period_end {
            true => self.counts,
            false => [0, if now < self.period_end + self.period { self.counts[0] } else { 0 }],
        }
    }

    /// Returns the count of the current or the previous period, whichever is higher.
    pub fn get_count(&self, now: Instant) -> usize {
        let [current, previous] = self.get_counts(now);
        current.max(previous)
    }

    pub fn record_event(&mut self, now: Instant) {
        if now >= self.period_end {
            (self.counts, self.period_end) = (self.get_counts(now), now + self.period);
        }
        self.counts[0] += 1;
    }
}
