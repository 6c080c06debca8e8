//! One run of a program on a host: its tasks, clocks and random numbers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_runtime::{BoxFuture, Clock, Instant, MemoryBudget, Pool, Random, Runtime, Tasks};
use rand::Rng;

use crate::Host;
use crate::network::Endpoint;
use crate::scheduler::{Scheduler, Sleep, Task, convert_to_nanos};

/// The wall-clock time at which every simulation begins.
const START_UNIX_TIME_MS: u64 = 1_800_000_000_000;
/// Each monotonic clock begins at a random time below this, so that instants of two processes do not compare.
const MAX_CLOCK_ORIGIN: Duration = Duration::from_secs(1000);
const PARALLELISM: usize = 2;
const MEMORY_LIMIT_BYTES: u64 = 4 << 30;

type Job = Box<dyn FnOnce() + Send>;

/// Why a process stopped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Exit {
    /// It was killed. Its connections were closed, and its unsynced writes are still in the page cache.
    Killed,
    /// Its host lost power. Its peers were not notified, and any part of its unsynced writes may be lost.
    PowerLoss,
    /// It called `abort_process` with this reason. The effect is that of [`Exit::Killed`].
    Aborted(String),
}

#[derive(Default)]
struct State {
    tasks: BTreeMap<u64, Arc<Task>>,
    is_paused: bool,
    paused_threads: BTreeSet<String>,
    /// Tasks that became ready during a pause.
    held_tasks: Vec<Arc<Task>>,
    /// Jobs of [`Pool::Log`], which has one thread and so keeps their order.
    log_jobs: VecDeque<Job>,
    is_log_thread_busy: bool,
    endpoints: Vec<Weak<Endpoint>>,
}

pub(crate) struct Process {
    this: Weak<Self>,
    pub(crate) host: Host,
    pub(crate) scheduler: Arc<Scheduler>,
    clock_offset_ns: AtomicU64,
    cpu_time_ms: AtomicU64,
    memory: MemoryBudget,
    exit: OnceLock<Exit>,
    state: Mutex<State>,
}

impl Process {
    pub(crate) fn new(host: Host, scheduler: Arc<Scheduler>) -> Arc<Self> {
        let clock_offset_ns = convert_to_nanos(scheduler.sample_duration(&(Duration::ZERO..=MAX_CLOCK_ORIGIN))).into();
        let (exit, state) = Default::default();
        let memory = MemoryBudget::new(MEMORY_LIMIT_BYTES);
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            host,
            scheduler,
            clock_offset_ns,
            cpu_time_ms: 0.into(),
            memory,
            exit,
            state,
        })
    }

    pub(crate) fn get_shared(&self) -> Arc<Self> {
        self.this.upgrade().expect("a process is reachable only through an Arc")
    }

    pub(crate) fn get_runtime(&self) -> Runtime {
        let this = self.get_shared();
        Runtime {
            clock: this.clone(),
            disk: this.clone(),
            memory: self.memory.clone(),
            network: this.clone(),
            random: this.clone(),
            tasks: this,
        }
    }

    pub(crate) fn get_host_index(&self) -> usize {
        self.host.get_index()
    }

    pub(crate) fn get_exit(&self) -> Option<&Exit> {
        self.exit.get()
    }

    pub(crate) fn is_running(&self) -> bool {
        self.get_exit().is_none()
    }

    /// Ends every effect of the process on the world. Its tasks are dropped later, because the caller may be one of them
    /// and may hold a lock that the destructor of another needs.
    pub(crate) fn stop(&self, exit: Exit) {
        let is_power_loss = exit == Exit::PowerLoss;
        if self.exit.set(exit).is_ok() {
            self.take_endpoints().iter().for_each(|endpoint| endpoint.close(!is_power_loss));
            // The scheduler cancels the tasks of a stopped process when it finds one of them ready.
            self.scheduler.create_task(Some(self.get_shared()), None, None);
        }
        if is_power_loss {
            self.host.lose_power();
        }
    }

    pub(crate) fn cancel_tasks(&self) {
        let state = std::mem::take(&mut *self.state.lock());
        state.tasks.values().for_each(|task| task.cancel());
    }

    pub(crate) fn forget_task(&self, id: u64) {
        self.state.lock().tasks.remove(&id);
    }

    /// Pauses or resumes the dedicated threads named `thread_name`, or the whole process.
    pub(crate) fn set_paused(&self, thread_name: Option<&str>, is_paused: bool) {
        let mut state = self.state.lock();
        match thread_name {
            None => state.is_paused = is_paused,
            Some(name) if is_paused => drop(state.paused_threads.insert(name.to_owned())),
            Some(name) => drop(state.paused_threads.remove(name)),
        }
        state.held_tasks.drain(..).for_each(Task::release);
    }

    pub(crate) fn list_thread_names(&self) -> Vec<String> {
        self.state.lock().tasks.values().filter_map(|task| task.name.clone()).collect()
    }

    /// Keeps `task` until the next resumption and returns true, if it is paused.
    pub(crate) fn hold_if_paused(&self, task: &Arc<Task>) -> bool {
        let mut state = self.state.lock();
        let is_paused = state.is_paused || task.name.as_ref().is_some_and(|name| state.paused_threads.contains(name));
        if is_paused {
            state.held_tasks.push(task.clone());
        }
        is_paused
    }

    pub(crate) fn sample_task_delay(&self) -> Option<Duration> {
        let (probability, max_delay) = self.host.lock_conditions().task_delay;
        self.scheduler.sample_event(probability).then(|| self.scheduler.sample_duration(&(Duration::ZERO..=max_delay)))
    }

    pub(crate) fn advance_monotonic_clock(&self, duration: Duration) {
        self.clock_offset_ns.fetch_add(convert_to_nanos(duration), Relaxed);
    }

    pub(crate) fn add_endpoint(&self, endpoint: &Arc<Endpoint>) {
        let mut state = self.state.lock();
        state.endpoints.retain(|endpoint| endpoint.strong_count() > 0);
        state.endpoints.push(Arc::downgrade(endpoint));
    }

    pub(crate) fn take_endpoints(&self) -> Vec<Arc<Endpoint>> {
        self.state.lock().endpoints.drain(..).filter_map(|endpoint| endpoint.upgrade()).collect()
    }

    fn spawn_task(&self, name: Option<String>, future: BoxFuture<'static, ()>) {
        // A stopped process keeps the task too, so that it is dropped with the others and not by the caller.
        let task = self.scheduler.create_task(Some(self.get_shared()), name, Some(future));
        self.state.lock().tasks.insert(task.id, task);
    }

    /// Waits for the latency of one job of `pool`.
    fn sleep_before_job(&self, pool: Pool) -> Sleep {
        self.scheduler.sleep(self.scheduler.sample_duration(&self.host.lock_conditions().pool_latencies[pool as usize]))
    }

    /// Runs the queued jobs of the log thread one after another, and ends when none is left.
    async fn run_log_jobs(self: Arc<Self>) {
        loop {
            self.sleep_before_job(Pool::Log).await;
            let job = self.state.lock().log_jobs.pop_front();
            job.into_iter().for_each(|job| job());
            let mut state = self.state.lock();
            state.is_log_thread_busy = !state.log_jobs.is_empty();
            if !state.is_log_thread_busy {
                return;
            }
        }
    }
}

impl Tasks for Process {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.spawn_task(None, task);
    }

    fn spawn_dedicated(&self, name: &str, task: BoxFuture<'static, ()>) {
        self.spawn_task(Some(name.to_owned()), task);
    }

    fn spawn_blocking(&self, pool: Pool, job: Job) {
        if pool != Pool::Log {
            let latency = self.sleep_before_job(pool);
            return self.spawn(Box::pin(async move {
                latency.await;
                job();
            }));
        }
        let mut state = self.state.lock();
        state.log_jobs.push_back(job);
        if !std::mem::replace(&mut state.is_log_thread_busy, true) {
            drop(state);
            self.spawn(Box::pin(self.get_shared().run_log_jobs()));
        }
    }

    fn is_busy_without_searches(&self) -> bool {
        self.host.lock_conditions().is_busy_without_searches
    }

    fn get_parallelism(&self) -> usize {
        PARALLELISM
    }

    fn abort_process(&self, reason: &str) {
        self.stop(Exit::Aborted(reason.to_owned()));
    }
}

impl Clock for Process {
    fn now(&self) -> Instant {
        Instant::from_nanos(self.clock_offset_ns.load(Relaxed)) + self.scheduler.get_time()
    }

    fn get_unix_time_ms(&self) -> u64 {
        let true_time_ms = START_UNIX_TIME_MS + self.scheduler.get_time().as_millis() as u64;
        true_time_ms.saturating_add_signed(self.host.lock_conditions().wall_clock_offset_ms)
    }

    /// Jobs take no virtual time, so each reading is 1 ms after the previous one.
    fn get_thread_cpu_time(&self) -> Duration {
        Duration::from_millis(self.cpu_time_ms.fetch_add(1, Relaxed))
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        Box::pin(self.scheduler.sleep(deadline - self.now()))
    }
}

impl Random for Process {
    fn generate_u64(&self) -> u64 {
        self.scheduler.lock_generator().random()
    }
}
