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

use crate::queue::{FairQueue, Lane, Ticket, hash_tenant};
use crate::tuning::executor::*;
use crate::tuning::queue::BURST_TIME;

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

/// One node's threads for searches, and the queue before them.
pub struct SearchExecutor {
    pub(crate) queue: Arc<FairQueue>,
    time_slice: Duration,
    /// The result of [`SearchExecutor::get_queue_delay`] in nanoseconds. Concurrent updates may lose a sample.
    queue_delay_ns: AtomicU64,
    refusals: Counter,
}

/// Runs the steps of one search or write.
#[derive(Clone, Copy)]
pub struct StepRunner<'a> {
    executor: &'a SearchExecutor,
    /// The hash of the collection and the tenant.
    tenant: u64,
    deadline: Instant,
}

/// The right to run on a worker. Dropping it passes the slot on.
pub struct SearchPermit<'a>(Ticket<&'a FairQueue>);

impl SearchPermit<'_> {
    /// Returns whether the search arrived at a queue that no short burst explains.
    pub fn has_met_backlog(&self) -> bool {
        self.0.backlog_time >= MIN_BACKLOG_TIME
    }
}

/// A wait ends before the deadline, so that the client learns of the overload and not of unreachable shards.
pub(crate) fn compute_latest_start(now: Instant, deadline: Instant) -> Instant {
    now + (deadline - now) * 2 / 3
}

fn estimate_write_time(document_count: usize, byte_count: usize) -> Duration {
    WRITE_TIME_PER_KIB * document_count.max(byte_count >> 10) as u32
}

impl SearchExecutor {
    /// The default of `time_slice`.
    pub const DEFAULT_TIME_SLICE: Duration = TIME_SLICE;

    /// Creates an executor whose steps may occupy a shared worker for `time_slice`.
    pub fn new(runtime: Runtime, time_slice: Duration) -> Self {
        Self {
            queue: FairQueue::new(runtime),
            time_slice,
            queue_delay_ns: AtomicU64::new(0),
            refusals: counter!("raftsearch_admission_refusals_total", "kind" => "search"),
        }
    }

    /// Returns the runner of a search or write of `tenant`. `collection` is the first group of its collection.
    pub fn create_runner(&self, collection: u64, tenant: &str, deadline: Instant) -> StepRunner<'_> {
        StepRunner { executor: self, tenant: hash_tenant(collection, tenant), deadline }
    }

    /// Returns how long calls have lately waited for a worker, except those that yield to other tenants.
    pub fn get_queue_delay(&self) -> Duration {
        Duration::from_nanos(self.queue_delay_ns.load(Relaxed))
    }

    /// Waits for a worker for about 1 ms of the calls of several tenants, none of which [`StepRunner::is_over_share`].
    pub async fn acquire_batch_slot(&self, deadline: Instant) -> Result<SearchPermit<'_>, ExecutionError> {
        self.acquire_worker(None, deadline).await
    }

    /// Returns whether bulk writes should be committed in small parts, because the node's clients also read.
    pub fn has_frequent_reads(&self) -> bool {
        self.queue.has_frequent_reads()
    }

    /// Waits until reads leave CPU time for a part of a bulk write, or until `latest_start`. All bulk writes to
    /// `collection` count as one tenant. The caller holds the result until the part is committed.
    pub async fn acquire_bulk_slot(
        &self,
        collection: u64,
        document_count: usize,
        byte_count: usize,
        latest_start: Instant,
    ) -> Option<SearchPermit<'_>> {
        let tenant = !hash_tenant(collection, "");
        let ticket = self.queue.acquire_ticket(Some(tenant), Lane::Bulk, latest_start).await;
        self.queue.charge_time(tenant, estimate_write_time(document_count, byte_count));
        ticket.map(SearchPermit)
    }

    async fn acquire_worker(&self, tenant: Option<u64>, deadline: Instant) -> Result<SearchPermit<'_>, ExecutionError> {
        let runtime = &self.queue.runtime;
        let start = runtime.now();
        let ticket = self.acquire_ticket(tenant, Lane::Call, start, deadline).await?;
        // Everything else goes first, so that a backlog forms in the queue and not in the sockets.
        runtime.tasks.yield_to_io().await;
        if !(ticket.has_waited && tenant.is_some_and(|tenant| self.queue.check_excess(tenant))) {
            let (delay_ns, mean_ns) = ((runtime.now() - start).as_nanos() as u64, self.queue_delay_ns.load(Relaxed));
            self.queue_delay_ns.store(delay_ns.midpoint(mean_ns), Relaxed);
        }
        Ok(SearchPermit(ticket))
    }

    async fn acquire_ticket(
        &self,
        tenant: Option<u64>,
        lane: Lane,
        now: Instant,
        deadline: Instant,
    ) -> Result<Ticket<&FairQueue>, ExecutionError> {
        match self.queue.acquire_ticket(tenant, lane, compute_latest_start(now, deadline)).await {
            _ if self.queue.runtime.now() >= deadline => Err(ExecutionError::Deadline),
            ticket => ticket.ok_or(ExecutionError::Overloaded),
        }
        .inspect_err(|_| self.refusals.increment(1))
    }
}

impl<'a> StepRunner<'a> {
    /// Returns whether the tenant's calls have to yield to those of others, and so must not run in a batch.
    pub fn is_over_share(self) -> bool {
        self.executor.queue.check_excess(self.tenant)
    }

    /// Waits for the tenant's share of the shared workers, which the first step on a node's replicas needs.
    pub async fn acquire_inline_slot(self) -> Result<SearchPermit<'a>, ExecutionError> {
        self.executor.acquire_worker(Some(self.tenant), self.deadline).await
    }

    /// Charges the tenant for a write of `byte_count` bytes to a shard that this node leads. It waits only if the tenant
    /// is over its share, and not for so long that the coordinator would send the write again. Returns false to refuse it.
    pub async fn admit_proposal(self, byte_count: usize) -> bool {
        let (queue, now) = (&self.executor.queue, self.executor.queue.runtime.now());
        let latest_start = compute_latest_start(now, self.deadline).min(now + BURST_TIME);
        let ticket = queue.acquire_ticket(Some(self.tenant), Lane::Proposal, latest_start).await;
        ticket.map(|mut ticket| ticket.set_cpu_time(estimate_write_time(1, byte_count))).is_some()
    }

    /// Runs `step` on the calling thread. Fails if it needs more than one time slice, or the disk.
    pub fn try_inline<T>(self, step: impl FnOnce() -> T) -> Result<T, Interruption> {
        let queue = &self.executor.queue;
        let limits = JobLimits { time_slice: Some(self.executor.time_slice), ..JobLimits::default() };
        let (result, cpu_time) = queue.runtime.measure_step(|| queue.runtime.run_interruptible(limits, step));
        queue.charge_time(self.tenant, cpu_time);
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
        let lane = match kind {
            StepKind::Costly => Lane::Costly,
            StepKind::DocumentRead => Lane::DocumentRead,
            StepKind::DiskSearch => Lane::DiskSearch,
            StepKind::DiskFetch => Lane::DiskFetch,
        };
        let (runtime, deadline) = (&self.executor.queue.runtime, self.deadline);
        // A step that stops late keeps its slot, so that its tenant cannot take further threads.
        let mut ticket =
            self.executor.acquire_ticket(Some(self.tenant), lane, runtime.now(), deadline).await?.detach_work();
        let (job_runtime, guard) = (runtime.clone(), CancellationGuard::default());
        let cancellation = Some(guard.create_token());
        let job = move || {
            let limits = JobLimits { deadline: Some(deadline), cancellation, time_slice: None, input_bytes };
            let run_step = || job_runtime.run_interruptible(limits, || (!should_stop(usize::MAX)).then(step));
            let (result, cpu_time) = job_runtime.measure_step(run_step);
            ticket.set_cpu_time(cpu_time);
            result.inspect_err(record_interruption)?.ok_or(ExecutionError::Deadline)
        };
        let result = runtime.timeout_at(deadline, runtime.run_blocking(Pool::Search, job)).await;
        result.unwrap_or(Err(ExecutionError::Deadline))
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
