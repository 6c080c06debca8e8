//! The operating system's clocks.

use std::future::pending;
use std::time::{Duration, SystemTime};

use crate::{BoxFuture, Clock, Instant};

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
