//! A machine: its disk, its current process and the faults that apply to both.

use std::future::Future;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use raftsearch_runtime::{Pool, Runtime, Tasks};
use tokio::sync::oneshot;

use crate::process::Process;
use crate::scheduler::Scheduler;
use crate::{Exit, SimulatedDisk, SimulatedNetwork};

const DEFAULT_POOL_LATENCY: RangeInclusive<Duration> = Duration::from_micros(100)..=Duration::from_millis(1);

/// The faults of a host that outlast a process.
pub(crate) struct Conditions {
    /// The time from the start of a job to its effect, indexed by [`Pool`].
    pub(crate) pool_latencies: [RangeInclusive<Duration>; 8],
    /// The probability that a ready task is delayed, and the longest delay.
    pub(crate) task_delay: (f64, Duration),
    pub(crate) wall_clock_offset_ms: i64,
    pub(crate) is_busy_without_searches: bool,
}

#[derive(Default)]
struct Processes {
    current: Option<Arc<Process>>,
    last_exit: Option<Exit>,
}

struct State {
    index: usize,
    name: String,
    scheduler: Arc<Scheduler>,
    network: SimulatedNetwork,
    disk: SimulatedDisk,
    conditions: Mutex<Conditions>,
    processes: Mutex<Processes>,
}

/// A simulated machine. Cloning is cheap. Methods that act on the process do nothing if there is none.
#[derive(Clone)]
pub struct Host(Arc<State>);

impl Host {
    pub(crate) fn new(index: usize, name: &str, scheduler: Arc<Scheduler>, network: SimulatedNetwork) -> Self {
        let conditions = Mutex::new(Conditions {
            pool_latencies: [DEFAULT_POOL_LATENCY; _],
            task_delay: (0.0, Duration::ZERO),
            wall_clock_offset_ms: 0,
            is_busy_without_searches: false,
        });
        let (name, disk) = (name.to_owned(), SimulatedDisk::new(scheduler.clone()));
        Self(Arc::new(State { index, name, scheduler, network, disk, conditions, processes: Mutex::default() }))
    }

    /// Returns the name that the host was created with.
    pub fn get_name(&self) -> &str {
        &self.0.name
    }

    /// Returns the controls of the host's disk.
    pub fn get_disk(&self) -> &SimulatedDisk {
        &self.0.disk
    }

    /// Kills the current process, restores the power, and returns the runtime of a new process.
    pub fn start(&self) -> Runtime {
        self.kill();
        self.0.network.set_powered(self.0.index, true);
        let process = Process::new(self.clone(), self.0.scheduler.clone());
        *self.0.processes.lock() = Processes { current: Some(process.clone()), last_exit: None };
        process.get_runtime()
    }

    /// Starts `future` as a task of the current process. The result is None if the process stops first.
    pub fn run<T, F>(&self, future: F) -> impl Future<Output = Option<T>> + Send + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        if let Some(process) = self.get_process() {
            process.clone().spawn(Box::pin(async move {
                let output = future.await;
                if process.is_running() {
                    drop(sender.send(output));
                }
            }));
        }
        async { receiver.await.ok() }
    }

    /// Returns whether a process is running or paused.
    pub fn is_running(&self) -> bool {
        self.get_process().is_some_and(|process| process.is_running())
    }

    /// Returns why the last process stopped, or None if it is running or none was started.
    pub fn get_exit(&self) -> Option<Exit> {
        let processes = self.0.processes.lock();
        processes.current.as_ref().and_then(|process| process.get_exit()).or(processes.last_exit.as_ref()).cloned()
    }

    /// Stops the process with [`Exit::Killed`].
    pub fn kill(&self) {
        self.stop_process(Exit::Killed);
    }

    /// Stops the process with [`Exit::PowerLoss`]. Unsynced writes of earlier processes may be lost too.
    pub fn cut_power(&self) {
        self.stop_process(Exit::PowerLoss);
    }

    /// Suspends all tasks and jobs of the process, like `SIGSTOP`. Its clocks advance and its sockets stay open.
    pub fn pause(&self) {
        self.get_process().inspect(|process| process.set_paused(None, true));
    }

    /// Ends a [`Host::pause`].
    pub fn resume(&self) {
        self.get_process().inspect(|process| process.set_paused(None, false));
    }

    /// Returns the names of the dedicated threads of the process.
    pub fn list_thread_names(&self) -> Vec<String> {
        self.get_process().map(|process| process.list_thread_names()).unwrap_or_default()
    }

    /// Suspends or resumes the dedicated threads of the process that are named `name`.
    pub fn set_thread_paused(&self, name: &str, is_paused: bool) {
        self.get_process().inspect(|process| process.set_paused(Some(name), is_paused));
    }

    /// Resets every connection of the process. Both ends notice it.
    pub fn reset_connections(&self) {
        self.get_process()
            .iter()
            .flat_map(|process| process.take_endpoints())
            .for_each(|endpoint| endpoint.close(true));
    }

    /// Sets the time from the start of a job of `pool` to its effect, which models a slow disk or a long
    /// computation. The default is 0.1 to 1 ms. A job that has started keeps its latency. The latency of [`Pool::Log`] also
    /// applies to [`Pool::Identity`], which writes to the same disk.
    pub fn set_pool_latency(&self, pool: Pool, latency: RangeInclusive<Duration>) {
        if pool == Pool::Log {
            self.set_pool_latency(Pool::Identity, latency.clone());
        }
        self.lock_conditions().pool_latencies[pool as usize] = latency;
    }

    /// Delays each ready task by up to `max_delay` with `probability`, which must be below 1. It models CPU starvation.
    pub fn set_task_delay(&self, probability: f64, max_delay: Duration) {
        self.lock_conditions().task_delay = (probability, max_delay);
    }

    /// Sets the result of [`raftsearch_runtime::Tasks::is_busy_without_searches`].
    pub fn set_busy_without_searches(&self, is_busy: bool) {
        self.lock_conditions().is_busy_without_searches = is_busy;
    }

    /// Sets the difference between the wall clock and the true time.
    pub fn set_wall_clock_offset_ms(&self, offset_ms: i64) {
        self.lock_conditions().wall_clock_offset_ms = offset_ms;
    }

    /// Moves the monotonic clock of the process forward. Timers that exist already keep their remaining duration.
    pub fn advance_monotonic_clock(&self, duration: Duration) {
        self.get_process().inspect(|process| process.advance_monotonic_clock(duration));
    }

    pub(crate) fn get_index(&self) -> usize {
        self.0.index
    }

    pub(crate) fn get_network(&self) -> &SimulatedNetwork {
        &self.0.network
    }

    pub(crate) fn lock_conditions(&self) -> MutexGuard<'_, Conditions> {
        self.0.conditions.lock()
    }

    pub(crate) fn lose_power(&self) {
        self.0.network.set_powered(self.0.index, false);
        self.0.disk.lose_unsynced_writes();
    }

    fn get_process(&self) -> Option<Arc<Process>> {
        self.0.processes.lock().current.clone()
    }

    fn stop_process(&self, exit: Exit) {
        match self.get_process() {
            Some(process) => {
                process.stop(exit);
                *self.0.processes.lock() = Processes { current: None, last_exit: process.get_exit().cloned() };
                process.cancel_tasks();
            }
            None if exit == Exit::PowerLoss => self.lose_power(),
            None => {}
        }
    }
}
