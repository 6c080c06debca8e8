//! Decides how much throttled work may run, from the latency of the searches that it competes with.

use std::time::Duration;

use raftsearch_runtime::Instant;

use crate::tuning::budget::*;

/// The mean weight of the throttled requests that may be in progress, which may be far below that of one request.
pub(crate) struct Budget {
    concurrency: f64,
    min_concurrency: f64,
    /// What `min_concurrency` approaches as the searches become rare.
    idle_concurrency: f64,
    /// Whether no window has been late since the throttled work began.
    is_starting: bool,
    /// The seconds that searches take at [`TAIL_QUANTILE`] while nothing is throttled.
    baseline_latency: Option<f64>,
    window_start: Instant,
    samples: Vec<Duration>,
    /// Whether a request has waited for the budget in this window.
    was_exhausted: bool,
    /// When the searches count as idle, unless another window completes.
    idle_at: Instant,
}

impl Budget {
    pub fn new(idle_concurrency: f64) -> Self {
        Self {
            idle_concurrency,
            concurrency: MIN_CONCURRENCY,
            min_concurrency: MIN_CONCURRENCY,
            is_starting: true,
            baseline_latency: None,
            window_start: Instant::default(),
            samples: Vec::new(),
            was_exhausted: false,
            idle_at: Instant::default(),
        }
    }

    /// Returns `None` if there is no limit.
    pub fn get_concurrency(&self, now: Instant) -> Option<f64> {
        (now < self.idle_at).then_some(self.concurrency)
    }

    /// Forgets what earlier throttled work was allowed.
    pub fn restart(&mut self) {
        (self.concurrency, self.is_starting) = (self.min_concurrency, true);
    }

    pub fn record_exhaustion(&mut self) {
        self.was_exhausted = true;
    }

    pub fn record_latency(&mut self, latency: Duration, now: Instant) {
        if now - self.window_start > IDLE_TIME {
            self.start_window(now);
        }
        if self.samples.len() < MAX_SAMPLE_COUNT {
            self.samples.push(latency);
        }
        if now - self.window_start >= WINDOW && self.samples.len() >= MIN_SAMPLE_COUNT {
            self.adapt_concurrency(now - self.window_start);
            self.start_window(now);
            self.idle_at = now + IDLE_TIME;
        }
    }

    fn start_window(&mut self, now: Instant) {
        (self.window_start, self.was_exhausted) = (now, false);
        self.samples.clear();
    }

    fn adapt_concurrency(&mut self, window_length: Duration) {
        let tail_index = (self.samples.len() as f64 * TAIL_QUANTILE) as usize;
        let latency = self.samples.select_nth_unstable(tail_index).1.as_secs_f64().max(f64::EPSILON);
        let baseline_latency = self.baseline_latency.get_or_insert(latency);
        let is_late = latency > *baseline_latency * LATENCY_FACTOR + LATENCY_SLACK.as_secs_f64();
        // Searches that are late although the throttled work is at its minimum are late for another reason.
        if !self.was_exhausted || (is_late && self.concurrency <= self.min_concurrency) {
            let lowest = (*baseline_latency * BASELINE_DECREASE_FACTOR).min(latency * MAX_BASELINE_RATIO);
            *baseline_latency = latency.clamp(lowest, *baseline_latency * BASELINE_INCREASE_FACTOR);
        }
        // By Little's law, this divided by the window's length is the concurrency of the searches.
        let busy_seconds: f64 = self.samples.iter().map(Duration::as_secs_f64).sum();
        let search_concurrency = busy_seconds / window_length.as_secs_f64();
        // A window of a few searches is often late by chance, so their latency alone would stop work on an idle node.
        let spare_concurrency = self.idle_concurrency / (1.0 + search_concurrency);
        self.min_concurrency = (search_concurrency * MIN_SHARE).max(spare_concurrency).max(MIN_CONCURRENCY);
        if is_late {
            self.concurrency *= DECREASE_FACTOR;
            self.is_starting &= self.concurrency < self.min_concurrency;
        } else if self.was_exhausted {
            self.concurrency *= if self.is_starting { START_FACTOR } else { INCREASE_FACTOR };
        }
        self.concurrency = self.concurrency.max(self.min_concurrency);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A budget, and the time of its last sample.
    struct Experiment(Budget, Instant);

    impl Experiment {
        /// Starts with searches that baselinely take 4 ms.
        fn new() -> Self {
            let mut experiment = Self(Budget::new(0.0), Instant::default());
            experiment.run_windows(10, false, |_| 4.0);
            experiment
        }

        /// Records one search per millisecond, whose milliseconds follow from the concurrency. Returns the last one.
        fn run_windows(&mut self, window_count: u128, is_exhausted: bool, get_latency: fn(f64) -> f64) -> f64 {
            let Self(budget, now) = self;
            for _ in 0..window_count * WINDOW.as_millis() {
                *now += Duration::from_millis(1);
                budget.was_exhausted |= is_exhausted;
                budget.record_latency(Duration::from_secs_f64(get_latency(budget.concurrency) / 1000.0), *now);
            }
            budget.get_concurrency(*now).unwrap()
        }
    }

    #[test]
    fn concurrency_settles_where_searches_become_late() {
        let concurrency = Experiment::new().run_windows(200, true, |concurrency| 4.0 + concurrency / 10.0);
        assert!((10.0..16.0).contains(&concurrency), "{concurrency}");
    }

    #[test]
    fn latency_with_another_cause_becomes_the_baseline() {
        let mut experiment = Experiment::new();
        let starved_concurrency = experiment.run_windows(5, true, |_| 20.0);
        assert!((2.0..3.0).contains(&starved_concurrency), "{starved_concurrency}");
        assert!(experiment.run_windows(400, true, |_| 20.0) > 100.0);
    }

    #[test]
    fn unused_budget_does_not_grow() {
        assert!(Experiment::new().run_windows(100, false, |_| 4.0) < 1.0);
    }

    #[test]
    fn jitter_of_a_light_load_leaves_most_of_the_idle_concurrency() {
        let (mut budget, mut now) = (Budget::new(32.0), Instant::default());
        for index in 0..1000 {
            now += Duration::from_millis(10);
            budget.record_exhaustion();
            budget.record_latency(Duration::from_millis(if index % 20 == 19 { 3 } else { 1 }), now);
            assert!(budget.get_concurrency(now).is_none_or(|concurrency| concurrency > 24.0), "search {index}");
        }
    }

    #[test]
    fn rare_searches_set_no_limit() {
        let Experiment(mut budget, mut now) = Experiment::new();
        for _ in 0..100 {
            now += Duration::from_millis(100);
            budget.record_latency(Duration::from_secs(1), now);
        }
        assert_eq!(budget.get_concurrency(now), None);
    }
}
