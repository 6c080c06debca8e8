//! Asynchronous tasks and blocking jobs.

use std::future::{Future, pending};
use std::time::Duration;

use tokio::sync::oneshot;

use crate::cost_scope::CostScope;
use crate::{BoxFuture, Runtime};

/// A set of threads for blocking jobs. Jobs of different pools never queue behind each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    /// Log writes and their `fdatasync`. One thread.
    Log,
    /// Other short disk work, such as checkpoints and file transfers.
    Disk,
    /// Long computations that a request waits for.
    Compute,
    /// Computations that only a bulk request waits for, at a low scheduling priority.
    Bulk,
    /// Long computations that nothing urgent waits for, at a low scheduling priority.
    Background,
    /// Searches that are too costly for the shared workers, at a slightly lower scheduling priority.
    Search,
    /// Parsing and encoding of large bodies and peer messages, which must not wait for the application of log entries.
    Encoding,
    /// Periodic saves of the identity files, which must wait neither for checkpoints nor delay the log. One thread.
    Identity,
}

impl Pool {
    /// The threads of [`Pool::Search`] beyond one per core, so that a search can start beside other tenants' long ones.
    pub const RESERVE_SEARCH_THREAD_COUNT: usize = 16;
    /// Further threads of [`Pool::Search`], which read large documents by id.
    pub const DOCUMENT_READ_THREAD_COUNT: usize = 4;
    /// Further threads of [`Pool::Search`], for cheap searches that wait for the disk. Each has dozens of reads in flight.
    pub const DISK_SEARCH_THREADS_PER_CORE: usize = 3;
    /// Further threads of [`Pool::Search`], which read the hits of searches from the disk.
    pub const DISK_FETCH_THREADS_PER_CORE: usize = 2;
}

/// How much of the machine a process uses and may use.
#[derive(Clone, Copy, Debug)]
pub struct CpuUsage {
    /// The CPU time of all threads, except those of [`Pool::Background`].
    pub foreground_time: Duration,
    /// The cores that the process would have if it and its neighbors grew in proportion until none was idle.
    pub capacity: f64,
}

/// An executor.
pub trait Tasks: Send + Sync {
    /// Runs `task` on the shared worker threads.
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Runs `task` on a thread of its own, with its own timers and socket events, so that it neither waits for the
    /// shared workers nor delays them.
    fn spawn_dedicated(&self, name: &str, task: BoxFuture<'static, ()>);

    /// Runs `job` on a thread of `pool`.
    fn spawn_blocking(&self, pool: Pool, job: Box<dyn FnOnce() + Send>);

    /// Gives way to the other ready tasks and to socket events. Call it before a costly step.
    fn yield_to_io(&self) -> BoxFuture<'static, ()> {
        Box::pin(tokio::task::yield_now())
    }

    /// Blocks the calling thread for a bounded time while searches keep the cores busy. A job of
    /// [`Pool::Background`] that calls it often runs mostly when cores are free, but is never starved.
    fn pause_for_searches(&self) {}

    /// Returns the recent load of the cores without builds, from 0 to 1, or 0 if it is unknown or no search was part of it.
    fn get_search_load(&self) -> f64 {
        0.0
    }

    /// Returns whether the cores have lately been busy, and the process has served few searches.
    fn is_busy_without_searches(&self) -> bool {
        false
    }

    /// Announces that tasks arrive in bursts for the next few milliseconds, so that idle workers should help at once.
    fn expect_bursts(&self) {}

    /// Returns the process's use of the cores. It is a system call.
    fn get_cpu_usage(&self) -> CpuUsage {
        CpuUsage { foreground_time: Duration::ZERO, capacity: self.get_parallelism() as f64 }
    }

    /// Runs `task` beside the calling task, on a worker that is woken for it if one sleeps.
    fn spawn_parallel(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }

    /// Returns the number of cores that the process may use.
    fn get_parallelism(&self) -> usize;

    /// Stops the process at once with a failure status, as after a failed `fdatasync`. The simulator stops the process
    /// when the current poll or job ends, so the caller must do nothing further.
    fn abort_process(&self, reason: &str);
}

impl Runtime {
    /// Runs `task` on the shared worker threads.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn(Box::pin(task));
    }

    /// Starts `job` on a thread of `pool` and returns a future of its result. Dropping the future does not cancel `job`.
    pub fn run_blocking<T, F>(&self, pool: Pool, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        let scope = CostScope::get_current().map(|scope| (scope, self.clock.clone()));
        let job = move || match scope {
            Some((scope, clock)) => scope.run_step(&*clock, job),
            None => job(),
        };
        self.tasks.spawn_blocking(pool, Box::new(move || drop(sender.send(job()))));
        async move {
            match receiver.await {
                Ok(output) => output,
                // A job is discarded only while its process stops.
                Err(_) => pending().await,
            }
        }
    }
}
