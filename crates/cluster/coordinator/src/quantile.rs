//! Follows a quantile of a stream of durations in constant space.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// A sample above the estimate raises it by this fraction.
const STEP: f64 = 1.0 / 16.0;

/// Concurrent updates may lose a sample.
pub(crate) struct Quantile {
    estimate_ns: AtomicU64,
    bounds: (Duration, Duration),
    /// The factor on the estimate after a sample below it.
    decrease_factor: f64,
}

impl Quantile {
    /// Creates an estimate that `excess_fraction` of the samples exceed. It starts at `minimum`.
    pub fn new(excess_fraction: f64, minimum: Duration, maximum: Duration) -> Self {
        let decrease_factor = (1.0 + STEP).powf(-excess_fraction / (1.0 - excess_fraction));
        Self { estimate_ns: AtomicU64::new(minimum.as_nanos() as u64), bounds: (minimum, maximum), decrease_factor }
    }

    pub fn get_estimate(&self) -> Duration {
        Duration::from_nanos(self.estimate_ns.load(Relaxed))
    }

    /// Records a sample, of which only the comparison with the estimate matters.
    pub fn record_sample(&self, exceeds_estimate: bool) {
        let factor = if exceeds_estimate { 1.0 + STEP } else { self.decrease_factor };
        let estimate = self.get_estimate().mul_f64(factor).clamp(self.bounds.0, self.bounds.1);
        self.estimate_ns.store(estimate.as_nanos() as u64, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_follows_the_quantile_in_both_directions_within_its_bounds() {
        let quantile = Quantile::new(0.1, Duration::from_millis(1), Duration::from_millis(500));
        for (scale_us, expected_ms) in [(1000, 80..=100), (100, 8..=10), (1, 1..=1), (100_000, 450..=500)] {
            for index in 0..2000 {
                quantile.record_sample(Duration::from_micros(index * 37 % 100 * scale_us) > quantile.get_estimate());
            }
            let estimate_ms = quantile.get_estimate().as_millis();
            assert!(expected_ms.contains(&estimate_ms), "estimate_ms is {estimate_ms} at scale_us {scale_us}");
        }
    }
}
