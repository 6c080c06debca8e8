//! The shared worker threads: an executor that keeps as few of them awake as the load needs.
//!
//! Waking a thread costs more CPU time than most tasks do, and the woken thread starts with cold caches. So a new task
//! wakes a worker only if none is running, and otherwise joins the one queue of all workers. The workers wake another for
//! each [`GROWTH_INTERVAL`] in which they never ran out of tasks, and a worker that finds none sleeps again. Busy
//! workers also collect more messages into each frame. See `journal/design/executor.md`.
//!
//! A worker takes up to [`MAX_BATCH_TASKS`] tasks at once. Adjacent tasks were mostly woken by one event, so they use the
//! same code and data. A monitor thread replaces a worker that is blocked or preempted, and requeues its batch.
//!
//! A search yields before its costly step. Yielded tasks wait in a second queue, and resume a few at a time when nothing
//! else is ready. A request therefore waits behind the backlog once, and not for each of its cheap steps.
//!
//! Sockets and timers are those of a single-threaded Tokio runtime, which the workers take turns to poll.
//!
//! Invariant: at least one worker is awake. It runs a task, polls for events, or waits for them.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::task::{Poll, Waker};
use std::thread;
use std::time::{Duration, Instant};

use async_task::Runnable;
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::allocator::enable_thread_cache;
use super::core_share::CoreShare;
use super::tasks::{start_thread, try_start_thread};
use crate::BoxFuture;

/// Workers that have been busy for this long wake another before they start a task.
const GROWTH_INTERVAL: Duration = Duration::from_millis(4);
/// A task waits behind a blocked worker for at most about two of these intervals.
const MONITOR_INTERVAL: Duration = Duration::from_millis(10);
/// The time between two attempts to start a worker that the system refuses.
const START_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const MAX_BATCH_TASKS: usize = 16;
/// After this time a worker requeues the rest of its batch, and next takes only as many tasks as it has finished.
const MAX_BATCH_TIME: Duration = Duration::from_millis(1);
/// If so few tasks fill [`MAX_BATCH_TIME`], a wake-up is cheap beside them, and waiting tasks get another worker at once.
const MAX_LONG_BATCH_TASKS: usize = 2;
/// While bursts are expected, a worker takes at most this many tasks, and the others get another worker at once.
const MAX_BURST_BATCH_TASKS: usize = 4;
/// An announcement of bursts lasts for this many checks of the monitor.
const BURST_CHECK_COUNT: u8 = 2;
/// One more worker is added at a time for each this many that are awake, so many cores are soon in use.
const GROWTH_DIVISOR: usize = 4;
/// Busy workers poll for events after this many tasks.
const TASKS_PER_POLL: u32 = 61;
/// The yielded tasks that resume together. Their messages share frames, and other tasks wait for all of them.
const RESUMED_TASKS: usize = 6;
/// Yielded tasks resume after this many other tasks at the latest.
const MAX_OVERTAKING_TASKS: usize = 128;
/// Another worker is added at once if this many yielded tasks wait for each awake one.
const YIELDED_TASKS_PER_WORKER: usize = 4;
/// With one or two workers fewer are a backlog, because the search scheduler admits only a few tasks for each.
const MIN_BACKLOG_TASKS: usize = 12;
/// The cores are busy from this load on, which does not count builds.
const MIN_BUSY_LOAD: f64 = 0.5;
/// However busy other processes keep the cores, this one counts on this many.
const MIN_CAPACITY: f64 = 0.5;
/// This many searches between two estimates of the cores' use are about 200 per second.
const MAX_NEGLIGIBLE_SEARCHES: usize = 50;

/// The tasks that one worker has taken and not started. The alignment prevents false sharing between workers.
#[derive(Default)]
#[repr(align(64))]
struct Batch {
    tasks: VecDeque<Runnable>,
    /// Whether the batch was taken before the monitor's last check.
    is_overdue: bool,
}

impl Batch {
    fn requeue_tasks(&mut self, ready_tasks: &mut VecDeque<Runnable>) {
        self.tasks.drain(..).rev().for_each(|runnable| ready_tasks.push_front(runnable));
    }
}

#[derive(Default)]
struct State {
    /// The batch of each worker.
    batches: Vec<&'static Mutex<Batch>>,
    /// When another worker is added, unless one runs out of tasks first.
    growth_deadline: Option<Instant>,
    /// Each task is in the queue at most once.
    ready_tasks: VecDeque<Runnable>,
    yielded_tasks: VecDeque<Waker>,
    /// The tasks that were taken while others had yielded, and whether a poll has ended, since some of those last resumed.
    overtaking_count: usize,
    has_polled: bool,
    tasks_since_poll: u32,
    /// Whether a worker polls or waits for events.
    is_polling: bool,
    /// Set while that worker waits, and no task has arrived for it.
    waiting_poller: Option<Waker>,
    worker_count: usize,
    last_start_failure: Option<Instant>,
    sleeping_count: usize,
    /// The workers that may be awake. It is at least 1.
    max_awake_count: usize,
    /// Whether a worker has run out of tasks, and whether one has started a task, since the monitor's last check.
    was_idle: bool,
    was_busy: bool,
    /// The tasks that have asked to yield since the last estimate of the cores' use.
    search_count: usize,
    /// See [`Executor::get_search_load`].
    search_load: f64,
    is_busy_without_searches: bool,
    /// The latest [`CoreEstimate::capacity`](super::core_share::CoreEstimate::capacity).
    capacity: Option<f64>,
}

impl State {
    fn count_awake_workers(&self) -> usize {
        self.worker_count - self.sleeping_count
    }

    fn has_tasks(&self) -> bool {
        !self.ready_tasks.is_empty() || !self.yielded_tasks.is_empty()
    }

    fn should_resume_tasks(&self) -> bool {
        let has_no_other_task = self.ready_tasks.is_empty() && (self.has_polled || self.is_polling);
        !self.yielded_tasks.is_empty() && (has_no_other_task || self.overtaking_count >= MAX_OVERTAKING_TASKS)
    }
}

pub(super) struct Executor {
    state: Mutex<State>,
    worker_wakeup: Condvar,
    monitor_wakeup: Condvar,
    reactor: tokio::runtime::Runtime,
    max_worker_count: usize,
    /// For how many more checks of the monitor bursts are expected.
    burst_check_count: AtomicU8,
}

impl Executor {
    /// Starts an executor that runs until the process ends. With `follows_load`, the load of the cores limits its awake
    /// workers and paces builds.
    pub fn start(max_worker_count: usize, follows_load: bool) -> &'static Self {
        let reactor = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let executor: &Self = Box::leak(Box::new(Self {
            state: Mutex::new(State { worker_count: 1, max_awake_count: max_worker_count, ..State::default() }),
            worker_wakeup: Condvar::new(),
            monitor_wakeup: Condvar::new(),
            reactor: reactor.expect("cannot create the reactor of the worker threads"),
            max_worker_count,
            burst_check_count: AtomicU8::new(0),
        }));
        start_thread("worker", || executor.run_worker());
        start_thread("monitor", move || executor.run_monitor(follows_load));
        executor
    }

    /// A panic of `task` ends only that task.
    pub fn spawn(&'static self, task: BoxFuture<'static, ()>) {
        let builder = async_task::Builder::new().propagate_panic(true);
        let (runnable, task) = builder.spawn(|()| task, |runnable| self.schedule_task(runnable));
        task.detach();
        runnable.schedule();
    }

    /// Like [`Self::spawn`], but `task` does not wait for the awake workers' current tasks.
    pub fn spawn_parallel(&'static self, task: BoxFuture<'static, ()>) {
        let has_idle_worker = self.state.lock().waiting_poller.is_some();
        self.spawn(task);
        if !has_idle_worker {
            self.add_worker(&mut self.state.lock());
        }
    }

    /// Completes when the workers have nothing else to do, in the order of the calls.
    pub async fn yield_to_io(&self) {
        let mut has_yielded = false;
        poll_fn(|context| {
            if std::mem::replace(&mut has_yielded, true) {
                return Poll::Ready(());
            }
            let mut state = self.state.lock();
            state.search_count = state.search_count.saturating_add(1);
            if state.waiting_poller.is_some() {
                // No task is ready and no event is pending.
                return Poll::Ready(());
            }
            state.yielded_tasks.push_back(context.waker().clone());
            Poll::Pending
        })
        .await;
    }

    /// Returns whether more tasks have yielded than a short burst of requests explains.
    pub fn has_backlog(&self) -> bool {
        self.state.lock().yielded_tasks.len() >= MIN_BACKLOG_TASKS.min(YIELDED_TASKS_PER_WORKER * self.max_worker_count)
    }

    /// Returns the recent load of the cores without builds, from 0 to 1, or 0 if no search was part of it.
    pub fn get_search_load(&self) -> f64 {
        self.state.lock().search_load
    }

    /// Returns whether the cores have lately been busy, and the process has served few searches.
    pub fn is_busy_without_searches(&self) -> bool {
        self.state.lock().is_busy_without_searches
    }

    /// Returns [`crate::CpuUsage::capacity`].
    pub fn get_capacity(&self) -> f64 {
        self.state.lock().capacity.unwrap_or(f64::INFINITY).clamp(MIN_CAPACITY, self.max_worker_count as f64)
    }

    /// Trades CPU time for latency until the monitor's second check from now. See `journal/design/time-slots.md`.
    pub fn expect_bursts(&self) {
        if self.burst_check_count.load(Relaxed) != BURST_CHECK_COUNT {
            self.burst_check_count.store(BURST_CHECK_COUNT, Relaxed);
        }
    }

    fn schedule_task(&self, runnable: Runnable) {
        let mut state = self.state.lock();
        state.ready_tasks.push_back(runnable);
        let poller = state.waiting_poller.take();
        drop(state);
        if let Some(poller) = poller {
            poller.wake();
        }
    }

    fn run_worker(&'static self) {
        enable_thread_cache();
        let batch: &Mutex<Batch> = Box::leak(Box::default());
        let mut state = self.state.lock();
        state.batches.push(batch);
        let mut max_task_count = MAX_BATCH_TASKS;
        loop {
            if state.count_awake_workers() > state.max_awake_count && state.waiting_poller.is_none() {
                self.suspend_worker(&mut state);
            }
            let needs_tasks = state.ready_tasks.is_empty() && !state.should_resume_tasks();
            if !state.is_polling && (needs_tasks || state.tasks_since_poll >= TASKS_PER_POLL) {
                self.poll_events(&mut state);
            }
            if state.should_resume_tasks() {
                self.resume_yielded_tasks(&mut state);
            }
            if !state.ready_tasks.is_empty() {
                let expects_bursts = self.burst_check_count.load(Relaxed) > 0;
                if expects_bursts {
                    max_task_count = max_task_count.min(MAX_BURST_BATCH_TASKS);
                }
                let task_count = state.ready_tasks.len().min(max_task_count);
                state.tasks_since_poll = state.tasks_since_poll.saturating_add(task_count as u32);
                state.overtaking_count += if state.yielded_tasks.is_empty() { 0 } else { task_count };
                if !std::mem::replace(&mut state.was_busy, true) {
                    self.monitor_wakeup.notify_one();
                }
                let mut locked_batch = batch.lock();
                locked_batch.is_overdue = false;
                locked_batch.tasks.extend(state.ready_tasks.drain(..task_count));
                drop(locked_batch);
                let now = Instant::now();
                self.request_worker(&mut state, expects_bursts || max_task_count <= MAX_LONG_BATCH_TASKS, now);
                let run_batch = || self.run_batch(batch, now + MAX_BATCH_TIME);
                max_task_count = match MutexGuard::unlocked(&mut state, run_batch) {
                    Some(finished_count) => {
                        batch.lock().requeue_tasks(&mut state.ready_tasks);
                        finished_count
                    }
                    None => (max_task_count + task_count).min(MAX_BATCH_TASKS),
                };
            } else if state.is_polling && state.yielded_tasks.is_empty() {
                self.suspend_worker(&mut state);
            }
        }
    }

    fn suspend_worker(&self, state: &mut MutexGuard<State>) {
        state.sleeping_count += 1;
        self.worker_wakeup.wait(state);
    }

    /// Finds another worker for the tasks that the calling one has left, if they should not wait for it.
    fn request_worker(&'static self, state: &mut MutexGuard<State>, is_urgent: bool, now: Instant) {
        let has_tasks = state.has_tasks();
        if let Some(poller) = state.waiting_poller.take_if(|_| has_tasks) {
            MutexGuard::unlocked(state, || poller.wake());
        } else if state.waiting_poller.is_none()
            && (*state.growth_deadline.get_or_insert(now + GROWTH_INTERVAL) <= now || (is_urgent && has_tasks))
        {
            state.growth_deadline = Some(now + GROWTH_INTERVAL);
            self.add_workers(state);
        }
    }

    /// Runs tasks until `batch` is empty. If `deadline` passes first, returns how many have finished.
    fn run_batch(&self, batch: &Mutex<Batch>, deadline: Instant) -> Option<usize> {
        let last_index = std::iter::from_fn(|| batch.lock().tasks.pop_front()).position(|runnable| {
            // This gives the task the reactor, and a budget after which a socket that is always ready makes it yield.
            self.reactor.handle().block_on(async { runnable.run() });
            Instant::now() >= deadline
        });
        last_index.map(|index| index + 1)
    }

    /// Wakes the tasks of socket events and timers. Waits if there is no task at all.
    fn poll_events(&self, state: &mut MutexGuard<State>) {
        let may_wait = !state.has_tasks();
        let wait_for_task = poll_fn(|context| {
            let mut state = self.state.lock();
            let is_ready = state.has_tasks();
            state.waiting_poller = (!is_ready).then(|| context.waker().clone());
            if is_ready { Poll::Ready(()) } else { Poll::Pending }
        });
        (state.is_polling, state.tasks_since_poll) = (true, 0);
        MutexGuard::unlocked(state, || match may_wait {
            true => self.reactor.block_on(wait_for_task),
            false => self.reactor.block_on(tokio::task::yield_now()),
        });
        (state.is_polling, state.has_polled) = (false, true);
        if may_wait {
            (state.was_idle, state.growth_deadline) = (true, None);
        }
    }

    /// Wakes the oldest yielded tasks, and another worker if many remain.
    fn resume_yielded_tasks(&'static self, state: &mut MutexGuard<State>) {
        let tasks: [_; RESUMED_TASKS] = std::array::from_fn(|_| state.yielded_tasks.pop_front());
        (state.has_polled, state.overtaking_count) = (false, 0);
        if state.yielded_tasks.len() >= YIELDED_TASKS_PER_WORKER * state.count_awake_workers() {
            self.add_workers(state);
        }
        MutexGuard::unlocked(state, || tasks.into_iter().flatten().for_each(Waker::wake));
    }

    fn run_monitor(&'static self, follows_load: bool) {
        let mut core_share = CoreShare::new();
        let mut state = self.state.lock();
        loop {
            let estimate = MutexGuard::unlocked(&mut state, || {
                thread::sleep(MONITOR_INTERVAL);
                core_share.update_estimate()
            });
            state.capacity = estimate.map(|estimate| estimate.capacity).or(state.capacity);
            if let Some(estimate) = estimate.filter(|_| follows_load) {
                state.max_awake_count = estimate.thread_count;
                let search_count = std::mem::take(&mut state.search_count);
                state.search_load = if search_count > 0 { estimate.foreground_load } else { 0.0 };
                state.is_busy_without_searches =
                    estimate.foreground_load >= MIN_BUSY_LOAD && search_count <= MAX_NEGLIGIBLE_SEARCHES;
            }
            self.burst_check_count.store(self.burst_check_count.load(Relaxed).saturating_sub(1), Relaxed);
            let (was_idle, was_busy) = (std::mem::take(&mut state.was_idle), std::mem::take(&mut state.was_busy));
            let is_waiting = state.waiting_poller.is_some();
            let State { batches, ready_tasks, .. } = &mut *state;
            for batch in batches {
                let mut batch = batch.lock();
                if std::mem::replace(&mut batch.is_overdue, true) {
                    batch.requeue_tasks(ready_tasks);
                }
            }
            if !state.ready_tasks.is_empty()
                && let Some(poller) = state.waiting_poller.take()
            {
                MutexGuard::unlocked(&mut state, || poller.wake());
            } else if !is_waiting && !was_idle {
                if !was_busy {
                    // No awake worker makes progress, so they may use no core at all.
                    state.max_awake_count = state.max_awake_count.max(state.count_awake_workers() + 1);
                }
                self.add_workers(&mut state);
            } else if is_waiting && !was_busy {
                // No batch was taken since the last check, so all batches are empty now.
                self.monitor_wakeup.wait(&mut state);
            }
        }
    }

    fn add_workers(&'static self, state: &mut MutexGuard<State>) {
        (0..=state.count_awake_workers() / GROWTH_DIVISOR).for_each(|_| self.add_worker(state));
    }

    fn add_worker(&'static self, state: &mut MutexGuard<State>) {
        if state.count_awake_workers() >= state.max_awake_count {
            return;
        }
        if self.worker_wakeup.notify_one() {
            state.sleeping_count -= 1;
        } else if state.worker_count < self.max_worker_count
            && state.last_start_failure.is_none_or(|time| time.elapsed() >= START_RETRY_INTERVAL)
        {
            // The lock is kept, because no worker may go to sleep in favor of one that then fails to start.
            match try_start_thread("worker", || self.run_worker()) {
                Ok(()) => state.worker_count += 1,
                Err(error) => {
                    state.last_start_failure = Some(Instant::now());
                    tracing::warn!(%error, worker_count = state.worker_count, "cannot start another worker thread");
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;
    use std::sync::{Arc, Barrier, mpsc};

    use futures::FutureExt;

    use super::*;

    /// Runs `count` tasks at once, and returns when all have ended.
    fn run_tasks<F>(executor: &'static Executor, count: usize, create_task: impl Fn(usize) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (sender, receiver) = mpsc::channel();
        for index in 0..count {
            let (task, sender) = (create_task(index), sender.clone());
            executor.spawn(Box::pin(async move {
                task.await;
                sender.send(()).unwrap()
            }));
        }
        for _ in 0..count {
            receiver.recv_timeout(Duration::from_secs(60)).expect("each task ends");
        }
    }

    #[test]
    fn busy_workers_are_joined_by_all_others_after_each_idle_period() {
        let executor = Executor::start(6, false);
        for idle_intervals in [0, 1, 2, 20, 0, 20] {
            thread::sleep(MONITOR_INTERVAL * idle_intervals);
            let barrier = Arc::new(Barrier::new(6));
            run_tasks(executor, 6, |_| {
                let barrier = barrier.clone();
                async move { _ = barrier.wait() }
            });
        }
        assert_eq!(executor.state.lock().worker_count, 6);
    }

    #[test]
    fn blocked_workers_are_replaced_beyond_the_limit_of_awake_workers() {
        let executor = Executor::start(4, false);
        for _ in 0..3 {
            executor.state.lock().max_awake_count = 1;
            let barrier = Arc::new(Barrier::new(4));
            run_tasks(executor, 4, |_| {
                let barrier = barrier.clone();
                async move { _ = barrier.wait() }
            });
        }
        assert_eq!(executor.state.lock().worker_count, 4);
    }

    #[test]
    fn batch_of_a_blocked_worker_is_requeued() {
        let executor = Executor::start(2, false);
        // In the first round the second worker is not started yet. In the others it sleeps or waits for events.
        for idle_intervals in [0, 0, 1, 5] {
            thread::sleep(MONITOR_INTERVAL * idle_intervals);
            let (index_sender, index_receiver) = mpsc::channel();
            let (result_sender, result_receiver) = mpsc::channel();
            let blocked_task = async move { result_sender.send(Vec::from_iter(index_receiver)).unwrap() };
            let mut tasks: Vec<BoxFuture<()>> = vec![Box::pin(blocked_task)];
            for (index, sender) in std::iter::repeat_n(index_sender, MAX_BATCH_TASKS - 1).enumerate() {
                tasks.push(Box::pin(async move { sender.send(index).unwrap() }));
            }
            // The tasks enter the queue under one lock, so they form one batch.
            let (runnables, _handles): (Vec<_>, Vec<_>) =
                tasks.into_iter().map(|task| async_task::spawn(task, |_| unreachable!())).unzip();
            executor.state.lock().ready_tasks.extend(runnables);
            executor.spawn(Box::pin(async {}));
            let mut indexes =
                result_receiver.recv_timeout(Duration::from_secs(60)).expect("another worker runs the batch");
            // If a worker is preempted, both may run these tasks before the blocked one starts.
            indexes.sort_unstable();
            assert_eq!(indexes, Vec::from_iter(0..MAX_BATCH_TASKS - 1));
        }
    }

    #[test]
    fn batch_ends_with_the_task_that_passes_its_deadline() {
        let (tasks, _handles): (VecDeque<_>, Vec<_>) = (0..3).map(|_| async_task::spawn(async {}, drop)).unzip();
        let (executor, batch) = (Executor::start(1, false), Mutex::new(Batch { tasks, is_overdue: false }));
        assert_eq!(executor.run_batch(&batch, Instant::now()), Some(1));
        assert_eq!(batch.lock().tasks.len(), 2);
        assert_eq!(executor.run_batch(&batch, Instant::now() + Duration::from_secs(600)), None);
        assert!(batch.lock().tasks.is_empty());
    }

    #[test]
    fn yielded_tasks_are_a_backlog_and_resume_in_order_between_the_tasks_that_they_wake() {
        let (executor, task_count) = (Executor::start(1, false), 3 * RESUMED_TASKS);
        let (sender, receiver) = mpsc::channel();
        // The only worker runs this task, so all others are queued before the first of them starts.
        executor.spawn(Box::pin(async move {
            for (index, sender) in std::iter::repeat_n(sender, task_count).enumerate() {
                executor.spawn(Box::pin(async move {
                    executor.yield_to_io().await;
                    sender.send(("resumed", index, executor.has_backlog())).unwrap();
                    executor.spawn(Box::pin(async move { sender.send(("spawned", index, false)).unwrap() }));
                }));
            }
        }));
        let expected = (0..task_count).step_by(RESUMED_TASKS).flat_map(|start| {
            let indexes = start..start + RESUMED_TASKS;
            let has_backlog = task_count - indexes.end >= YIELDED_TASKS_PER_WORKER;
            let resumed = indexes.clone().map(move |index| ("resumed", index, has_backlog));
            resumed.chain(indexes.map(|index| ("spawned", index, false)))
        });
        assert_eq!(Vec::from_iter(receiver), Vec::from_iter(expected));
    }

    #[test]
    fn yielded_task_resumes_while_another_task_is_always_ready() {
        let (executor, has_resumed) = (Executor::start(1, false), Arc::new(AtomicBool::new(false)));
        run_tasks(executor, 2, |index| {
            let has_resumed = has_resumed.clone();
            poll_fn(move |context| {
                if index == 0 && !has_resumed.load(Relaxed) {
                    context.waker().wake_by_ref();
                    return Poll::Pending;
                }
                Poll::Ready(has_resumed.clone())
            })
            .then(move |has_resumed| async move {
                executor.yield_to_io().await;
                has_resumed.store(true, Relaxed);
            })
        });
    }

    #[test]
    fn timer_fires_while_another_task_is_always_ready_or_blocks_its_worker() {
        for (worker_count, is_blocking) in [(1, false), (2, true)] {
            let has_fired = Arc::new(AtomicBool::new(false));
            run_tasks(Executor::start(worker_count, false), 2, |index| {
                let has_fired = has_fired.clone();
                async move {
                    if index == 0 {
                        tokio::time::sleep(Duration::from_millis(5)).await;
                        has_fired.store(true, Relaxed);
                    }
                    while !has_fired.load(Relaxed) {
                        if is_blocking { thread::yield_now() } else { tokio::task::consume_budget().await }
                    }
                }
            });
        }
    }

    #[test]
    fn no_wakeup_is_lost_between_yields_timers_and_other_threads() {
        for worker_count in [1, 4] {
            let executor = Executor::start(worker_count, false);
            run_tasks(executor, 20, |index| async move {
                for step in index..index + 300 {
                    match step % 30 {
                        0 => tokio::time::sleep(Duration::from_millis(1)).await,
                        1 => thread::sleep(GROWTH_INTERVAL),
                        2..10 => tokio::task::spawn_blocking(|| ()).await.unwrap(),
                        _ => executor.yield_to_io().await,
                    }
                }
            });
        }
    }

    #[test]
    fn panic_ends_only_its_task() {
        let executor = Executor::start(1, false);
        executor.spawn(Box::pin(async { panic!("this panic is expected") }));
        run_tasks(executor, 1, |_| async {});
    }
}
