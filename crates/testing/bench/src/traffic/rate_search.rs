//! The search for the highest sustained rate.

const GROWTH_FACTOR: f64 = 1.5;
/// The search ends when the failed rate is at most this multiple of the sustained one.
const PRECISION: f64 = 1.06;
const MAX_TRIALS: usize = 24;
const CONFIRMATION_COUNT: i32 = 5;
const CONFIRMATION_FACTOR: f64 = 0.92;

/// Grows or shrinks the rate until a sustained and a failed rate are known, then bisects.
pub(crate) struct RateSearch {
    first_rate: f64,
    sustained_rate: Option<f64>,
    failed_rate: Option<f64>,
    /// A rate that has failed once. It is tried again, because one stall must not end the search far too low.
    repeated_rate: Option<f64>,
    trial_count: usize,
}

impl RateSearch {
    pub fn new(first_rate: f64) -> Self {
        Self { first_rate, sustained_rate: None, failed_rate: None, repeated_rate: None, trial_count: 0 }
    }

    pub fn get_trial_rate(&self) -> Option<f64> {
        let rate = match (self.sustained_rate, self.failed_rate) {
            _ if self.trial_count == MAX_TRIALS => return None,
            (None, None) => self.first_rate,
            (Some(sustained), None) => sustained * GROWTH_FACTOR,
            (None, Some(failed)) => failed / GROWTH_FACTOR,
            (Some(sustained), Some(failed)) if failed > sustained * PRECISION => (sustained * failed).sqrt(),
            (Some(_), Some(_)) => return None,
        };
        Some(rate.ceil())
    }

    pub fn record_trial(&mut self, rate: f64, is_sustained: bool) {
        self.trial_count += 1;
        if is_sustained {
            self.sustained_rate = Some(rate);
        } else if self.repeated_rate.replace(rate) == Some(rate) {
            self.failed_rate = Some(rate);
        }
    }

    /// Returns the rates to hold for the full duration, until one is sustained. A short trial can miss a merge.
    pub fn list_confirmation_rates(&self) -> Vec<f64> {
        let lower = |rate: f64| (0..CONFIRMATION_COUNT).map(move |step| (rate * CONFIRMATION_FACTOR.powi(step)).ceil());
        self.sustained_rate.into_iter().flat_map(lower).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn search_capacity(capacity: f64) -> Option<f64> {
        let mut search = RateSearch::new(2000.0);
        while let Some(rate) = search.get_trial_rate() {
            search.record_trial(rate, rate <= capacity);
        }
        search.list_confirmation_rates().first().copied()
    }

    #[test]
    fn the_search_ends_just_below_the_capacity() {
        for capacity in [300.0, 2000.0, 31_000.0] {
            assert!((capacity / PRECISION..=capacity).contains(&search_capacity(capacity).unwrap()));
        }
        assert_eq!(search_capacity(0.0), None);
    }

    #[test]
    fn a_rate_that_fails_once_is_tried_again() {
        let mut search = RateSearch::new(2000.0);
        search.record_trial(2000.0, false);
        assert_eq!(search.get_trial_rate(), Some(2000.0));
        search.record_trial(2000.0, true);
        assert_eq!(search.get_trial_rate(), Some(3000.0));
    }
}
