//! The threads that send requests. Each endpoint kept its HTTP client in a `thread_local::ThreadLocal`, and the
//! schedule gave four consecutive arrivals to one thread with `spawn_on`.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinHandle;

/// Runtimes of one thread each. A request, its connection and its buffers stay on one thread. The measurements are in
/// `journal/design/benchmark-driver.md`.
pub(crate) struct Workers {
    handles: Vec<Handle>,
    turn: AtomicUsize,
}

impl Workers {
    /// Starts `count` threads, which run until the returned runtimes are dropped.
    pub fn start(count: usize) -> io::Result<(Self, Vec<Runtime>)> {
        let create_runtime = |_| Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let runtimes = (0..count).map(create_runtime).collect::<io::Result<Vec<_>>>()?;
        let handles = runtimes.iter().map(|runtime| runtime.handle().clone()).collect();
        Ok((Self { handles, turn: AtomicUsize::new(0) }, runtimes))
    }

    /// Runs `task` on the next thread in turn.
    pub fn spawn<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
        self.spawn_on(self.turn.fetch_add(1, Relaxed), task)
    }

    /// Runs `task` on the thread that `number` maps to.
    pub fn spawn_on<T: Send + 'static>(
        &self,
        number: usize,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.handles[number % self.handles.len()].spawn(task)
    }
}
