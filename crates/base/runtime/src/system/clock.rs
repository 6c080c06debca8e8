//! The operating system's clocks.

use std::cell::Cell;
use std::future::pending;
use std::time::{Duration, SystemTime};

use crate::{BoxFuture, Clock, Instant};

/// For this long after a read of its CPU clock, a thread is assumed to run without a break.
const CPU_CLOCK_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct SystemClock {
    origin: std::time::Instant,
}

impl SystemClock {
    pub(super) fn new() -> Self {
        Self { origin: std::time::Instant::now() }
    }
}

impl Clock for SystemClock {
    fn now(&self) -> Instant {
        Instant::default() + self.origin.elapsed()
    }

    fn get_unix_time_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
    }

    fn get_thread_cpu_time(&self) -> Duration {
        rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
    }

    fn estimate_thread_cpu_time(&self) -> Duration {
        thread_local! {
            static LAST_READ: Cell<Option<(std::time::Instant, Duration)>> = const { Cell::new(None) };
        }
        let now = std::time::Instant::now();
        let last_read = LAST_READ.get().filter(|&(read_at, _)| now - read_at < CPU_CLOCK_INTERVAL);
        let (read_at, cpu_time) = last_read.unwrap_or_else(|| (now, self.get_thread_cpu_time()));
        LAST_READ.set(Some((read_at, cpu_time)));
        cpu_time + (now - read_at)
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let deadline = self.origin.checked_add(Duration::from_nanos(deadline.as_nanos()));
        // The timer is created at the first poll, so it belongs to the executor that polls it.
        Box::pin(async move {
            match deadline {
                Some(deadline) => tokio::time::sleep_until(deadline.into()).await,
                None => pending().await,
            }
        })
    }
}
