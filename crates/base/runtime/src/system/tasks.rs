//! Executors and thread pools.

use std::cell::Cell;
use std::num::NonZero;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{LazyLock, OnceLock};
use std::time::{Duration, Instant};
use std::{io, thread};

use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Builder;

use super::LogOutput;
use super::allocator::{disable_thread_cache, enable_thread_cache, release_free_memory};
use super::executor::Executor;
use crate::{BoxFuture, CpuUsage, Pool, Tasks};

/// Jobs of [`Pool::Disk`] mostly wait for `fdatasync`, so its size does not depend on the core count.
const DISK_THREAD_COUNT: usize = 8;
/// With one thread, the seals that writes wait for would queue behind a merge of many seconds.
const MIN_BACKGROUND_THREAD_COUNT: usize = 2;
/// HTTP bodies take about one thread of [`Pool::Encoding`] per core, and peer messages have these besides.
const PEER_ENCODING_THREAD_COUNT: usize = 2;
/// The threads of the transport, of Raft and of the log output.
const DEDICATED_THREAD_COUNT: usize = 4;

static CORE_COUNT: OnceLock<usize> = OnceLock::new();
static MEASURES_LOAD: AtomicBool = AtomicBool::new(true);
/// The shared worker threads of the process, which start with its first task.
static WORKERS: LazyLock<&Executor> = LazyLock::new(|| Executor::start(count_cores(), MEASURES_LOAD.load(Relaxed)));
/// The CPU time that the threads of [`Pool::Background`] have reported, in nanoseconds.
static BACKGROUND_CPU_NS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// In a thread of [`Pool::Background`], the part of its CPU time that it has reported.
    static REPORTED_CPU_TIME: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// A thread of a pool that is idle for this long releases its memory, which mimalloc otherwise does only while allocating.
const RELEASE_DELAY: Duration = Duration::from_secs(2);

/// A job runs for at least the first of these times between two pauses. No more than the second counts toward a pause.
const PAUSE_INTERVALS: RangeInclusive<Duration> = Duration::from_millis(1)..=Duration::from_millis(5);
/// A pause lasts at most this many times as long as the job has run before it.
const MAX_PAUSE_RATIO: u32 = 8;
/// Over these loads, the pause without a backlog grows from nothing to this many times the run time.
const PACED_LOADS: Range<f64> = 0.25..0.6;
const PACED_PAUSE_RATIO: f64 = 4.0;
const BACKLOG_CHECK_INTERVAL: Duration = Duration::from_millis(2);

type Job = Box<dyn FnOnce() + Send>;

/// Starts a Tokio runtime whose threads keep freed memory as the workers of a node do. By default it has one per core.
pub fn create_tokio_runtime(thread_count: Option<usize>) -> io::Result<tokio::runtime::Runtime> {
    let mut builder = Builder::new_multi_thread();
    if let Some(thread_count) = thread_count {
        builder.worker_threads(thread_count);
    }
    builder.on_thread_start(enable_thread_cache).on_thread_stop(disable_thread_cache);
    builder.thread_name("worker").enable_all().build()
}

pub(super) struct SystemTasks {
    parallelism: usize,
    log_jobs: flume::Sender<Job>,
    identity_jobs: flume::Sender<Job>,
    disk_jobs: flume::Sender<Job>,
    compute_jobs: flume::Sender<Job>,
    encoding_jobs: flume::Sender<Job>,
    bulk_jobs: flume::Sender<Job>,
    background_jobs: flume::Sender<Job>,
    search_jobs: flume::Sender<Job>,
}

impl SystemTasks {
    pub(super) fn new() -> Self {
        let parallelism = count_cores();
        let start = |name, pool, initialize: fn()| start_pool(name, count_pool_threads(pool, parallelism), initialize);
        Self {
            parallelism,
            log_jobs: start("log", Pool::Log, || ()),
            identity_jobs: start("identity", Pool::Identity, || ()),
            disk_jobs: start("disk", Pool::Disk, || ()),
            compute_jobs: start("compute", Pool::Compute, || ()),
            encoding_jobs: start("encoding", Pool::Encoding, || ()),
            bulk_jobs: start("bulk", Pool::Bulk, || lower_thread_priority(10)),
            background_jobs: start("background", Pool::Background, || {
                REPORTED_CPU_TIME.set(Some(Duration::ZERO));
                lower_thread_priority(10);
            }),
            search_jobs: start("search", Pool::Search, || lower_thread_priority(5)),
        }
    }
}

fn count_pool_threads(pool: Pool, core_count: usize) -> usize {
    match pool {
        Pool::Log | Pool::Identity => 1,
        Pool::Disk => DISK_THREAD_COUNT,
        Pool::Compute | Pool::Bulk => core_count,
        Pool::Encoding => core_count + PEER_ENCODING_THREAD_COUNT,
        Pool::Background => core_count.max(MIN_BACKGROUND_THREAD_COUNT),
        Pool::Search => {
            core_count * (1 + Pool::DISK_SEARCH_THREADS_PER_CORE + Pool::DISK_FETCH_THREADS_PER_CORE)
                + Pool::RESERVE_SEARCH_THREAD_COUNT
                + Pool::DOCUMENT_READ_THREAD_COUNT
        }
    }
}

/// Returns about how many threads a node with `core_count` cores has.
pub(super) fn count_threads(core_count: usize) -> usize {
    let pools = [
        Pool::Log,
        Pool::Identity,
        Pool::Disk,
        Pool::Compute,
        Pool::Encoding,
        Pool::Bulk,
        Pool::Background,
        Pool::Search,
    ];
    core_count + DEDICATED_THREAD_COUNT + pools.map(|pool| count_pool_threads(pool, core_count)).iter().sum::<usize>()
}

/// Returns the time for which a job sleeps even without a backlog, relative to its run time. All replicas of a shard
/// merge at once, and a queue forms long before the cores are full. See `journal/design/aged-collections.md`.
fn compute_pause_ratio(search_load: f64) -> f64 {
    let fraction = (search_load - PACED_LOADS.start) / (PACED_LOADS.end - PACED_LOADS.start);
    PACED_PAUSE_RATIO * fraction.clamp(0.0, 1.0)
}

/// Starts threads that run the jobs sent to the result, until it is dropped. Callers bound the jobs that they submit.
///
/// All threads start at once, because a thread inherits the priority of the thread that starts it.
fn start_pool(name: &str, thread_count: usize, initialize_thread: fn()) -> flume::Sender<Job> {
    let (sender, receiver) = flume::unbounded::<Job>();
    for _ in 0..thread_count {
        let receiver = receiver.clone();
        start_thread(name, move || {
            initialize_thread();
            run_jobs(&receiver);
        });
    }
    sender
}

fn read_cpu_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

fn report_background_time() {
    if let Some(reported_time) = REPORTED_CPU_TIME.get() {
        let cpu_time = read_cpu_clock(ClockId::ThreadCPUTime);
        BACKGROUND_CPU_NS.fetch_add(cpu_time.saturating_sub(reported_time).as_nanos() as u64, Relaxed);
        REPORTED_CPU_TIME.set(Some(cpu_time));
    }
}

fn run_jobs(receiver: &flume::Receiver<Job>) {
    /// The jobs that all pools have started.
    static JOB_COUNT: AtomicU64 = AtomicU64::new(0);
    let mut next_job = receiver.recv().ok();
    while let Some(job) = next_job.take() {
        JOB_COUNT.fetch_add(1, Relaxed);
        job();
        report_background_time();
        while next_job.is_none() && !(receiver.is_disconnected() && receiver.is_empty()) {
            let job_count = JOB_COUNT.load(Relaxed);
            next_job = receiver.recv_timeout(RELEASE_DELAY).ok().or_else(|| {
                let is_process_idle = JOB_COUNT.load(Relaxed) == job_count;
                release_free_memory(is_process_idle);
                is_process_idle.then(|| receiver.recv().ok()).flatten()
            });
        }
    }
}

/// Sizes the process's workers and pools for `core_count` cores. With `measures_load`, it still keeps fewer workers awake
/// beside other processes. Call it before creating a runtime.
pub fn set_core_count(core_count: NonZero<usize>, measures_load: bool) {
    MEASURES_LOAD.store(measures_load, Relaxed);
    CORE_COUNT.get_or_init(|| core_count.get());
}

pub(super) fn count_cores() -> usize {
    static AVAILABLE_COUNT: LazyLock<usize> = LazyLock::new(|| thread::available_parallelism().map_or(1, NonZero::get));
    *CORE_COUNT.get().unwrap_or(&AVAILABLE_COUNT)
}

/// Starts a thread without which the process cannot run. Only start-up code may call it.
pub(super) fn start_thread(name: &str, body: impl FnOnce() + Send + 'static) {
    if let Err(error) = try_start_thread(name, body) {
        panic!("cannot start thread `{name}`: {error}");
    }
}

/// Fails at a limit of process ids or memory.
pub(super) fn try_start_thread(name: &str, body: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name(name.to_owned()).spawn(body).map(drop)
}

/// Only Linux has a nice value per thread.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn lower_thread_priority(nice_increment: i32) {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(nice_increment) {
        tracing::warn!(%error, "cannot lower the priority of a background thread");
    }
}

impl Tasks for SystemTasks {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        WORKERS.spawn(task);
    }

    fn yield_to_io(&self) -> BoxFuture<'static, ()> {
        Box::pin(WORKERS.yield_to_io())
    }

    fn get_search_load(&self) -> f64 {
        WORKERS.get_search_load()
    }

    fn is_busy_without_searches(&self) -> bool {
        WORKERS.is_busy_without_searches()
    }

    fn spawn_parallel(&self, task: BoxFuture<'static, ()>) {
        WORKERS.spawn_parallel(task);
    }

    fn expect_bursts(&self) {
        WORKERS.expect_bursts();
    }

    /// A low priority is not enough: a worker that wakes is often queued behind another worker, while the job keeps its core.
    fn pause_for_searches(&self) {
        thread_local! {
            static RESUMED_AT: Cell<Instant> = Cell::new(Instant::now());
        }
        let run_time = RESUMED_AT.get().elapsed();
        if run_time >= *PAUSE_INTERVALS.start() {
            report_background_time();
            let run_time = run_time.min(*PAUSE_INTERVALS.end());
            let deadline = Instant::now() + run_time * MAX_PAUSE_RATIO;
            thread::sleep(run_time.mul_f64(compute_pause_ratio(WORKERS.get_search_load())));
            while WORKERS.has_backlog() && Instant::now() < deadline {
                thread::sleep(BACKLOG_CHECK_INTERVAL);
            }
            RESUMED_AT.set(Instant::now());
        }
    }

    fn spawn_dedicated(&self, name: &str, task: BoxFuture<'static, ()>) {
        start_thread(name, move || {
            enable_thread_cache();
            let executor = Builder::new_current_thread().enable_all().build();
            executor.expect("cannot create the executor of a dedicated thread").block_on(task);
            disable_thread_cache();
        });
    }

    fn spawn_blocking(&self, pool: Pool, job: Job) {
        let jobs = match pool {
            Pool::Log => &self.log_jobs,
            Pool::Identity => &self.identity_jobs,
            Pool::Disk => &self.disk_jobs,
            Pool::Compute => &self.compute_jobs,
            Pool::Encoding => &self.encoding_jobs,
            Pool::Bulk => &self.bulk_jobs,
            Pool::Background => &self.background_jobs,
            Pool::Search => &self.search_jobs,
        };
        assert!(jobs.send(job).is_ok(), "every thread of pool {pool:?} has panicked");
    }

    fn get_cpu_usage(&self) -> CpuUsage {
        let background_time = Duration::from_nanos(BACKGROUND_CPU_NS.load(Relaxed));
        let foreground_time = read_cpu_clock(ClockId::ProcessCPUTime).saturating_sub(background_time);
        CpuUsage { foreground_time, capacity: WORKERS.get_capacity() }
    }

    fn get_parallelism(&self) -> usize {
        self.parallelism
    }

    fn abort_process(&self, reason: &str) {
        tracing::error!(reason, "stopping the process");
        LogOutput::open().write_line(format!("fatal: {reason}\n").into());
        LogOutput::drain_queue();
        std::process::exit(1);
    }
}
