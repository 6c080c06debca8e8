//! The dedicated thread that accepts and dials connections and serves the latency-critical lanes.

use futures::stream::{FuturesUnordered, StreamExt};
use raftsearch_runtime::{BoxFuture, Runtime};
use tokio::sync::mpsc;

/// A handle to the thread.
pub(crate) struct IoThread {
    /// `None` stops the thread. The queue holds a bounded number of tasks per connection.
    commands: mpsc::UnboundedSender<Option<BoxFuture<'static, ()>>>,
}

impl IoThread {
    pub fn start(runtime: &Runtime) -> Self {
        let (commands, mut receiver) = mpsc::unbounded_channel();
        let run_tasks = async move {
            let mut tasks = FuturesUnordered::new();
            loop {
                tokio::select! {
                    biased;
                    command = receiver.recv() => match command.flatten() {
                        Some(task) => tasks.push(task),
                        None => break,
                    },
                    Some(()) = tasks.next() => {}
                }
            }
            // The listener is closed by the time that `wait_until_stopped` completes.
            drop(tasks);
            drop(receiver);
        };
        runtime.tasks.spawn_dedicated("peer-io", Box::pin(run_tasks));
        Self { commands }
    }

    /// Runs `task` on the thread, unless it has stopped.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.commands.send(Some(Box::pin(task))).ok();
    }

    /// Makes the thread drop its tasks and end.
    pub fn stop(&self) {
        self.commands.send(None).ok();
    }

    pub async fn wait_until_stopped(&self) {
        self.commands.closed().await;
    }
}
