//! Monotonic time, wall-clock time and timers.

use std::future::Future;
use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

use crate::{BoxFuture, Runtime};

/// A point on one process's monotonic clock. It has no meaning in another process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(u64);

impl Instant {
    /// Returns the instant that is `nanoseconds` after the clock's origin.
    pub const fn from_nanos(nanoseconds: u64) -> Self {
        Self(nanoseconds)
    }

    /// Returns the nanoseconds since the clock's origin.
    pub const fn as_nanos(self) -> u64 {
        self.0
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

/// The difference saturates at zero.
impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// A process's clocks.
pub trait Clock: Send + Sync {
    /// Returns the monotonic time.
    fn now(&self) -> Instant;

    /// Returns the wall-clock time in milliseconds since the Unix epoch. It may jump in either direction.
    fn get_unix_time_ms(&self) -> u64;

    /// Returns the CPU time that the calling thread has used. It is a system call.
    fn get_thread_cpu_time(&self) -> Duration;

    /// Like [`Clock::get_thread_cpu_time`], within about 1 ms, but mostly without a system call. It may step back.
    fn estimate_thread_cpu_time(&self) -> Duration {
        Duration::ZERO
    }

    /// Completes at or after `deadline`.
    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()>;
}

/// A future did not complete by its deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the deadline passed")]
pub struct TimeoutError;

impl Runtime {
    /// Returns the monotonic time.
    pub fn now(&self) -> Instant {
        self.clock.now()
    }

    /// Completes after `duration`.
    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.clock.sleep_until(self.now() + duration)
    }

    /// Runs `future` until `deadline`. No timer is created if `future` is ready at its first poll.
    pub async fn timeout_at<T>(&self, deadline: Instant, future: impl Future<Output = T>) -> Result<T, TimeoutError> {
        tokio::select! {
            biased;
            output = future => Ok(output),
            () = async { self.clock.sleep_until(deadline).await } => Err(TimeoutError),
        }
    }
}
