//! Measures the CPU time that jobs on any thread spend for one owner, such as a replica.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use crate::{Clock, Instant};

/// A total of CPU time, and its recent rate.
#[derive(Debug, Default)]
pub struct CpuMeter {
    /// The CPU time since the last update of `rate`.
    pending_ns: AtomicU64,
    rate: Mutex<Rate>,
}

/// Two sums that decay alike, so that their ratio is unbiased from the first update on.
#[derive(Debug, Default)]
struct Rate {
    update_time: Option<Instant>,
    cpu_seconds: f64,
    elapsed_seconds: f64,
    is_settled: bool,
}

/// Charges a [`CpuMeter`] for the CPU time of its thread until it is dropped. It must not be held across an await.
pub struct CpuTimer<'a> {
    meter: &'a CpuMeter,
    clock: &'a dyn Clock,
    start_time: Duration,
    job_count: u32,
}

impl Drop for CpuTimer<'_> {
    fn drop(&mut self) {
        self.meter.add_time(self.clock.get_thread_cpu_time().saturating_sub(self.start_time) * self.job_count);
    }
}

impl CpuMeter {
    /// Times a job that stands for `job_count` jobs. That costs two system calls, so short jobs should be sampled.
    pub fn start_timer<'a>(&'a self, clock: &'a dyn Clock, job_count: u32) -> CpuTimer<'a> {
        CpuTimer { meter: self, clock, start_time: clock.get_thread_cpu_time(), job_count }
    }

    /// Adds `cpu_time` to the total.
    pub fn add_time(&self, cpu_time: Duration) {
        self.pending_ns.fetch_add(cpu_time.as_nanos() as u64, Relaxed);
    }

    /// Includes the time since the last update in the rate, an exponential average with `time_constant`.
    pub fn update_rate(&self, now: Instant, time_constant: Duration) {
        let mut rate = self.rate.lock();
        let cpu_time = Duration::from_nanos(self.pending_ns.swap(0, Relaxed));
        let Some(elapsed) = rate.update_time.replace(now).map(|update_time| now - update_time) else { return };
        let decay = time_constant.div_duration_f64(time_constant + elapsed);
        rate.cpu_seconds = rate.cpu_seconds * decay + cpu_time.as_secs_f64();
        rate.elapsed_seconds = rate.elapsed_seconds * decay + elapsed.as_secs_f64();
        rate.is_settled |= rate.elapsed_seconds >= time_constant.as_secs_f64() / 2.0;
    }

    /// Discards the rate, and the CPU time until the next update.
    pub fn reset_rate(&self) {
        *self.rate.lock() = Rate::default();
    }

    /// Returns the rate in cores, and whether it covers enough time to be representative.
    pub fn get_rate(&self) -> (f64, bool) {
        let rate = self.rate.lock();
        (if rate.elapsed_seconds > 0.0 { rate.cpu_seconds / rate.elapsed_seconds } else { 0.0 }, rate.is_settled)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_is_unbiased_from_the_start_and_follows_a_change() {
        let (meter, mut now) = (CpuMeter::default(), Instant::default());
        let mut run_seconds = |seconds, cpu_ms| {
            for _ in 0..seconds {
                now += Duration::from_secs(1);
                meter.add_time(Duration::from_millis(cpu_ms));
                meter.update_rate(now, Duration::from_secs(10));
            }
            let (cores, is_settled) = meter.get_rate();
            ((cores * 100.0).round(), is_settled)
        };
        assert_eq!(run_seconds(1, 900), (0.0, false));
        assert_eq!(run_seconds(1, 250), (25.0, false));
        assert_eq!(run_seconds(10, 250), (25.0, true));
        assert_eq!(run_seconds(60, 500), (50.0, true));
        meter.reset_rate();
        assert_eq!(run_seconds(2, 100), (10.0, false));
    }
}
