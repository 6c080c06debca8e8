//! Decides on which thread the steps of a search run. See `journal/design/search-interruption.md`.
//!
//! A step starts on the worker that polls it. If it uses up its time slice there, it is interrupted and starts again on
//! [`Pool::Search`], where it stops at its deadline or when its future is dropped. So does a step that would wait for the
//! disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use metrics::{Counter, counter};
use raftsearch_runtime::{CancellationGuard, Instant, Interruption, JobLimits, Pool, Runtime, should_stop};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::scheduler::{Scheduler, SearchPermit};
use crate::tuning::executor::*;

/// Why a step has no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExecutionError {
    /// The node has no thread or no memory for it.
    Overloaded,
    /// The search's deadline has passed.
    Deadline,
    /// The search needs more memory than any one search may use.
    MemoryLimit,
}

impl From<Interruption> for ExecutionError {
    fn from(interruption: Interruption) -> Self {
        match interruption {
            Interruption::Deadline | Interruption::Cancelled | Interruption::TimeSlice | Interruption::DiskRead => {
                Self::Deadline
            }
            Interruption::MemoryExhausted => Self::Overloaded,
            Interruption::MemoryLimit => Self::MemoryLimit,
        }
    }
}

/// Why a step runs on [`Pool::Search`]. Each kind has slots of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StepKind {
    /// It needs more than a time slice.
    Costly,
    /// It reads one document.
    DocumentRead,
    /// It searches blocks that are not in memory.
    DiskSearch,
    /// It reads hits that are not in memory.
    DiskFetch,
}

/// One node's threads for searches.
pub struct SearchExecutor {
    runtime: Runtime,
    time_slice: Duration,
    /// Costly steps have slots of their own, so that they never delay the cheap ones.
    inline: Scheduler,
    offloaded: Arc<Scheduler>,
    /// A read of one document takes milliseconds, so it must not wait for costly steps either.
    reads: Arc<Scheduler>,
    /// Cheap steps that wait for the disk. Fetches have their own slots, so that a search queues only once.
    disk_searches: Arc<Scheduler>,
    disk_fetches: Arc<Scheduler>,
    /// The result of [`SearchExecutor::get_queue_delay`] in nanoseconds. Concurrent updates may lose a sample.
    queue_delay_ns: AtomicU64,
    refusals: Counter,
}

/// Runs the steps of one search.
#[derive(Clone, Copy)]
pub struct StepRunner<'a> {
    executor: &'a SearchExecutor,
    /// The hash of the collection and the tenant.
    tenant: u64,
    deadline: Instant,
}

impl SearchExecutor {
    /// The default of `time_slice`.
    pub const DEFAULT_TIME_SLICE: Duration = TIME_SLICE;

    /// Creates an executor whose steps may occupy a shared worker for `time_slice`.
    pub fn new(runtime: Runtime, time_slice: Duration) -> Self {
        let core_count = runtime.tasks.get_parallelism();
        Self {
            runtime,
            time_slice,
            inline: Scheduler::new(core_count * INLINE_SLOTS_PER_CORE, MAX_INLINE_WAIT, MIN_REFUSING_INLINE_LENGTH),
            offloaded: Scheduler::new(core_count, MAX_OFFLOADED_WAIT, 0)
                .with_reserve(Pool::RESERVE_SEARCH_THREAD_COUNT)
                .into(),
            reads: Scheduler::new(Pool::DOCUMENT_READ_THREAD_COUNT, MAX_OFFLOADED_WAIT, 0).into(),
            disk_searches: Scheduler::new(core_count * (Pool::DISK_SEARCH_THREADS_PER_CORE - 1), MAX_OFFLOADED_WAIT, 0)
                .with_reserve(core_count)
                .into(),
            disk_fetches: Scheduler::new(core_count * Pool::DISK_FETCH_THREADS_PER_CORE, MAX_OFFLOADED_WAIT, 0).into(),
            queue_delay_ns: AtomicU64::new(0),
            refusals: counter!("raftsearch_admission_refusals_total", "kind" => "search"),
        }
    }

    /// Returns the runner of a search of `tenant`. `collection` is any id of its collection.
    pub fn create_runner(&self, collection: u64, tenant: &str, deadline: Instant) -> StepRunner<'_> {
        StepRunner { executor: self, tenant: xxh3_64_with_seed(tenant.as_bytes(), collection), deadline }
    }

    /// Returns how long the calls of ordinary tenants have lately waited for a worker.
    pub fn get_queue_delay(&self) -> Duration {
        Duration::from_nanos(self.queue_delay_ns.load(Relaxed))
    }

    /// Waits for a worker for about 1 ms of the calls of several tenants, none of which is over its share.
    pub async fn acquire_batch_slot(&self, deadline: Instant) -> Result<SearchPermit<'_>, ExecutionError> {
        self.create_runner(0, "", deadline).acquire_inline_slot().await
    }
}

impl<'a> StepRunner<'a> {
    /// Returns whether the tenant's calls must not run in a batch.
    pub fn is_over_share(self) -> bool {
        false
    }

    /// Waits for the tenant's share of the shared workers, which the first step on a node's replicas needs.
    pub async fn acquire_inline_slot(self) -> Result<SearchPermit<'a>, ExecutionError> {
        let SearchExecutor { runtime, queue_delay_ns, .. } = self.executor;
        let start = runtime.now();
        let slot = self.acquire_slot(&self.executor.inline).await?;
        // Everything else goes first, so that a backlog forms in the scheduler and not in the sockets.
        runtime.tasks.yield_to_io().await;
        let delay_ns = (runtime.now() - start).as_nanos() as u64;
        queue_delay_ns.store(delay_ns.midpoint(queue_delay_ns.load(Relaxed)), Relaxed);
        Ok(slot)
    }

    /// Runs `step` on the calling thread. Fails if it needs more than one time slice, or the disk.
    pub fn try_inline<T>(self, step: impl FnOnce() -> T) -> Result<T, Interruption> {
        let limits = JobLimits { time_slice: Some(self.executor.time_slice), ..JobLimits::default() };
        let result = self.executor.runtime.run_interruptible(limits, step);
        result.inspect_err(record_interruption)
    }

    /// Runs `step` on [`Pool::Search`], and charges it for `input_bytes` and for its allocations, unless the former is
    /// `None`. Dropping the future interrupts it.
    pub async fn offload<T: Send + 'static>(
        self,
        kind: StepKind,
        input_bytes: Option<usize>,
        step: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ExecutionError> {
        let scheduler = match kind {
            StepKind::Costly => &self.executor.offloaded,
            StepKind::DocumentRead => &self.executor.reads,
            StepKind::DiskSearch => &self.executor.disk_searches,
            StepKind::DiskFetch => &self.executor.disk_fetches,
        };
        // A step that stops late keeps its slot, so that its tenant cannot take further threads.
        let slot = self.acquire_slot(scheduler).await?.into_owned(scheduler.clone());
        let (runtime, guard) = (self.executor.runtime.clone(), CancellationGuard::default());
        let (deadline, cancellation) = (Some(self.deadline), Some(guard.create_token()));
        let job = move || {
            let _slot = slot;
            let limits = JobLimits { deadline, cancellation, time_slice: None, input_bytes };
            let result = runtime.run_interruptible(limits, || (!should_stop(usize::MAX)).then(step));
            result.inspect_err(record_interruption)?.ok_or(ExecutionError::Deadline)
        };
        let runtime = &self.executor.runtime;
        let result = runtime.timeout_at(self.deadline, runtime.run_blocking(Pool::Search, job)).await;
        result.unwrap_or(Err(ExecutionError::Deadline))
    }

    async fn acquire_slot(self, scheduler: &'a Scheduler) -> Result<SearchPermit<'a>, ExecutionError> {
        let (runtime, deadline) = (&self.executor.runtime, self.deadline);
        let now = runtime.now();
        // The wait ends before the deadline, so that the client learns of the overload and not of unreachable shards.
        match runtime.timeout_at(now + (deadline - now) * 2 / 3, scheduler.acquire_slot(self.tenant, now)).await {
            _ if runtime.now() >= deadline => Err(ExecutionError::Deadline),
            Ok(Ok(slot)) => Ok(slot),
            _ => Err(ExecutionError::Overloaded),
        }
        .inspect_err(|_| self.executor.refusals.increment(1))
    }
}

fn record_interruption(interruption: &Interruption) {
    let cause = match interruption {
        Interruption::Deadline => "deadline",
        Interruption::Cancelled => "cancellation",
        Interruption::TimeSlice => "time_slice",
        Interruption::DiskRead => "disk_read",
        Interruption::MemoryExhausted | Interruption::MemoryLimit => "memory",
    };
    counter!("raftsearch_search_interruptions_total", "cause" => cause).increment(1);
}
