//! Cooperative interruption of synchronous jobs. See `journal/design/search-interruption.md`.
//!
//! [`Runtime::run_interruptible`] sets limits for the calling thread. The job's loops call [`should_stop`] and, once it
//! returns true, exit with any value. The result of such a job is discarded, so it needs no error path of its own.
//!
//! Invariant: code that may run in such a job calls `should_stop(0)` before it stores a result in shared state. That
//! includes the error of a read, which may only be deferred.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use crate::working_memory::get_allocated_bytes;
use crate::{Clock, Instant, MemoryBudget, Runtime, WorkingMemory};

/// The estimated work between two reads of the clock.
const CHECK_INTERVAL: Duration = Duration::from_micros(50);
/// The most that one interval counts toward a time slice, so that a short job whose thread was preempted keeps it.
const MAX_COUNTED_INTERVAL: Duration = Duration::from_millis(1);
/// The least that one interval counts, so that time slices also expire in the simulator, where jobs take no time.
const MIN_COUNTED_INTERVAL: Duration = Duration::from_micros(2);
/// A full cache is always a few extents above its capacity, which must not get an ordinary search refused.
const UNRESERVED_PINNED_BYTES: usize = 32 << 20;

/// Why a job was stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Interruption {
    /// [`JobLimits::deadline`] has passed.
    #[error("the deadline passed")]
    Deadline,
    /// The guard of [`JobLimits::cancellation`] was dropped.
    #[error("the job was cancelled")]
    Cancelled,
    /// The job has used up [`JobLimits::time_slice`].
    #[error("the time slice expired")]
    TimeSlice,
    /// The job has a [`JobLimits::time_slice`], and would have to wait for the disk.
    #[error("the job needs a disk read")]
    DiskRead,
    /// Other searches use the memory that the job needs.
    #[error("the memory for searches is exhausted")]
    MemoryExhausted,
    /// The job needs more than [`WorkingMemory::get_limit_bytes`].
    #[error("the job exceeds the memory limit of one search")]
    MemoryLimit,
}

/// Cancels the jobs that hold its tokens when it is dropped.
#[derive(Default)]
pub struct CancellationGuard(Arc<AtomicBool>);

/// Tells a job that its [`CancellationGuard`] was dropped.
pub struct CancellationToken(Arc<AtomicBool>);

impl CancellationGuard {
    /// Creates a token for [`JobLimits::cancellation`].
    pub fn create_token(&self) -> CancellationToken {
        CancellationToken(self.0.clone())
    }
}

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// The conditions that stop a job. The default has none.
#[derive(Default)]
pub struct JobLimits {
    /// When the job stops.
    pub deadline: Option<Instant>,
    /// How long the job may run. Such a job shares its thread, so it also stops at [`defer_disk_read`].
    pub time_slice: Option<Duration>,
    /// Lets another thread stop the job.
    pub cancellation: Option<CancellationToken>,
    /// If set, the job is charged as [`WorkingMemory`] for these bytes and for those that it allocates.
    pub input_bytes: Option<usize>,
}

struct Job {
    clock: Arc<dyn Clock>,
    /// Its `time_slice` is the remaining one.
    limits: JobLimits,
    last_check: Option<Instant>,
    interruption: Option<Interruption>,
    memory: Option<Box<MemoryMeter>>,
}

struct MemoryMeter {
    budget: MemoryBudget,
    usage: WorkingMemory,
    /// The result of [`get_allocated_bytes`] at which the usage is 0.
    origin: usize,
    pinned_bytes: usize,
}

thread_local! {
    /// The estimated nanoseconds of work until the next check. It is 0 once the job is interrupted.
    static REMAINING_WORK_NS: Cell<usize> = const { Cell::new(usize::MAX) };
    static CURRENT_JOB: RefCell<Option<Job>> = const { RefCell::new(None) };
}

/// Records a step that takes about `cost_ns` nanoseconds, and returns whether the thread's job is interrupted.
///
/// Once it returns true, it does so until the job ends. It returns false outside [`Runtime::run_interruptible`].
/// `cost_ns` mainly decides how often the limits are checked, so an error of a factor of 10 is harmless.
#[inline(always)]
#[must_use]
pub fn should_stop(cost_ns: usize) -> bool {
    let remaining_ns = REMAINING_WORK_NS.get();
    if remaining_ns > cost_ns {
        REMAINING_WORK_NS.set(remaining_ns - cost_ns);
        return false;
    }
    check_current_job(cost_ns)
}

/// Call it before a read that waits for the disk. If the thread's job must not block, interrupts it and returns true.
#[must_use]
pub fn defer_disk_read() -> bool {
    CURRENT_JOB.with_borrow_mut(|job| {
        let Some(job) = job.as_mut().filter(|job| job.limits.time_slice.is_some()) else { return false };
        job.interruption = Some(Interruption::DiskRead);
        REMAINING_WORK_NS.set(0);
        true
    })
}

/// Returns whether [`defer_disk_read`] has interrupted the thread's job, whose errors then indicate no damage.
pub fn has_deferred_read() -> bool {
    CURRENT_JOB.with_borrow(|job| job.as_ref().is_some_and(|job| job.interruption == Some(Interruption::DiskRead)))
}

/// Returns whether the thread runs an interruptible job.
pub fn is_in_job() -> bool {
    CURRENT_JOB.with_borrow(Option::is_some)
}

/// Returns whether the thread runs an interruptible job that may wait for the disk.
pub fn is_blocking_job() -> bool {
    CURRENT_JOB.with_borrow(|job| job.as_ref().is_some_and(|job| job.limits.time_slice.is_none()))
}

/// Charges the thread's job for `byte_count` bytes of a cache that it keeps from being evicted.
pub fn set_pinned_bytes(byte_count: usize) {
    CURRENT_JOB.with_borrow_mut(|job| {
        if let Some(meter) = job.as_mut().and_then(|job| job.memory.as_mut()) {
            meter.pinned_bytes = byte_count;
        }
    });
}

#[cold]
fn check_current_job(cost_ns: usize) -> bool {
    let remaining_ns = CURRENT_JOB.with_borrow_mut(|job| {
        let Some(job) = job else { return usize::MAX };
        job.interruption = job.interruption.or_else(|| job.check_limits(cost_ns).err());
        if job.interruption.is_some() { 0 } else { CHECK_INTERVAL.as_nanos() as usize }
    });
    REMAINING_WORK_NS.set(remaining_ns);
    remaining_ns == 0
}

impl Job {
    fn check_limits(&mut self, cost_ns: usize) -> Result<(), Interruption> {
        let now = self.clock.now();
        if self.limits.deadline.is_some_and(|deadline| now >= deadline) {
            return Err(Interruption::Deadline);
        }
        if self.limits.cancellation.as_ref().is_some_and(|token| token.0.load(Relaxed)) {
            return Err(Interruption::Cancelled);
        }
        if let Some(MemoryMeter { budget, usage, origin, pinned_bytes }) = self.memory.as_deref_mut() {
            let heap_bytes = get_allocated_bytes().wrapping_sub(*origin).cast_signed().max(0).cast_unsigned();
            usage.try_resize(budget, heap_bytes + pinned_bytes.saturating_sub(UNRESERVED_PINNED_BYTES))?;
        }
        if let Some(time_slice) = &mut self.limits.time_slice {
            let elapsed = now - self.last_check.replace(now).unwrap_or(now);
            // A step that is known to exceed the time slice does not start.
            let counted =
                elapsed.clamp(MIN_COUNTED_INTERVAL, MAX_COUNTED_INTERVAL).max(Duration::from_nanos(cost_ns as u64));
            *time_slice = time_slice.checked_sub(counted).ok_or(Interruption::TimeSlice)?;
        }
        Ok(())
    }
}

/// Restores the thread's previous job when it is dropped, also after a panic.
struct JobScope {
    previous_job: Option<Job>,
    previous_remaining_ns: usize,
}

impl JobScope {
    fn enter(job: Option<Job>, remaining_ns: usize) -> Self {
        Self { previous_job: CURRENT_JOB.replace(job), previous_remaining_ns: REMAINING_WORK_NS.replace(remaining_ns) }
    }
}

impl Drop for JobScope {
    fn drop(&mut self) {
        REMAINING_WORK_NS.set(self.previous_remaining_ns);
        CURRENT_JOB.replace(self.previous_job.take());
    }
}

/// Runs `update`, during which [`should_stop`] returns false. It is for short changes of shared state within a job.
pub fn run_uninterrupted<T>(update: impl FnOnce() -> T) -> T {
    let _scope = JobScope::enter(None, usize::MAX);
    update()
}

impl Runtime {
    /// Runs `job` on the calling thread. Returns its result unless [`should_stop`] has returned true to it.
    pub fn run_interruptible<T>(&self, limits: JobLimits, job: impl FnOnce() -> T) -> Result<T, Interruption> {
        let first_interval = limits.time_slice.map_or(CHECK_INTERVAL, |time_slice| time_slice.min(CHECK_INTERVAL));
        let memory = limits.input_bytes.map(|input_bytes| {
            let origin = get_allocated_bytes().wrapping_sub(input_bytes);
            Box::new(MemoryMeter {
                budget: self.memory.clone(),
                usage: WorkingMemory::default(),
                origin,
                pinned_bytes: 0,
            })
        });
        let state = Job { clock: self.clock.clone(), limits, last_check: None, interruption: None, memory };
        let _scope = JobScope::enter(Some(state), first_interval.as_nanos() as usize);
        let output = job();
        CURRENT_JOB.with_borrow(|state| state.as_ref()?.interruption).map_or(Ok(output), Err)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::system::create_runtime;

    fn spin_until_stopped() {
        while !should_stop(100) {}
        assert!(should_stop(0));
        assert!(!run_uninterrupted(|| should_stop(usize::MAX)));
        assert!(should_stop(0));
    }

    #[test]
    fn each_limit_stops_an_endless_job() {
        let runtime = create_runtime();
        let (duration, cancelled_token) = (Duration::from_millis(2), CancellationGuard::default().create_token());
        for (limits, expected) in [
            (JobLimits { deadline: Some(runtime.now() + duration), ..JobLimits::default() }, Interruption::Deadline),
            (JobLimits { time_slice: Some(duration), ..JobLimits::default() }, Interruption::TimeSlice),
            (JobLimits { cancellation: Some(cancelled_token), ..JobLimits::default() }, Interruption::Cancelled),
        ] {
            assert_eq!(runtime.run_interruptible(limits, spin_until_stopped), Err(expected));
            assert!(!should_stop(usize::MAX));
        }
    }

    #[test]
    fn one_pause_does_not_use_up_a_time_slice() {
        let guard = CancellationGuard::default();
        let (time_slice, cancellation) = (Some(4 * MAX_COUNTED_INTERVAL), Some(guard.create_token()));
        let job = || {
            [0, 10].map(|pause_ms| {
                std::thread::sleep(Duration::from_millis(pause_ms));
                should_stop(CHECK_INTERVAL.as_nanos() as usize)
            })
        };
        let limits = JobLimits { time_slice, cancellation, ..JobLimits::default() };
        assert_eq!(create_runtime().run_interruptible(limits, job), Ok([false; 2]));
    }
}
