//! The executor: virtual time, timers and the choice of the next task.

use std::collections::BTreeMap;
use std::future::Future;
use std::ops::RangeInclusive;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use raftsearch_runtime::BoxFuture;
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Generator;
use crate::logging::set_current_step;
use crate::process::Process;

/// The virtual duration of one poll. It keeps a task that never waits from stopping the clock.
const STEP_DURATION: Duration = Duration::from_micros(1);
const DEFAULT_TIME_LIMIT: Duration = Duration::from_secs(3600);

/// A timer's deadline in nanoseconds, and a unique number.
type TimerKey = (u64, u64);

/// Converts to nanoseconds, saturating.
pub(crate) fn convert_to_nanos(duration: Duration) -> u64 {
    u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)
}

/// A future and its scheduling state.
pub(crate) struct Task {
    pub(crate) id: u64,
    /// The name of a dedicated thread.
    pub(crate) name: Option<String>,
    /// None for the future of `block_on`.
    process: Option<Arc<Process>>,
    scheduler: Arc<Scheduler>,
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    /// Whether the task is ready, delayed or held by a pause, so that waking it again has no effect.
    is_scheduled: AtomicBool,
}

impl Task {
    /// Drops the future, unless it is being polled. Then it is dropped when the poll ends.
    pub(crate) fn cancel(&self) {
        let future = self.future.try_lock().and_then(|mut future| future.take());
        drop(future);
    }

    /// Returns a delayed or held task to the ready queue.
    pub(crate) fn release(self: Arc<Self>) {
        self.scheduler.clone().ready.lock().push(self);
    }

    fn poll(self: &Arc<Self>, process: &Process) {
        let mut slot = self.future.lock();
        let Some(future) = slot.as_mut() else { return };
        let is_finished = future.as_mut().poll(&mut Context::from_waker(&Waker::from(self.clone()))).is_ready();
        if is_finished || !process.is_running() {
            *slot = None;
            process.forget_task(self.id);
        }
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_scheduled.swap(true, Relaxed) {
            self.scheduler.ready.lock().push(self.clone());
        }
    }
}

enum Timer {
    Wake(Waker),
    Release(Arc<Task>),
}

/// The state that all hosts share. No lock is held while a future is polled or dropped, or a waker is called.
pub(crate) struct Scheduler {
    time_ns: AtomicU64,
    time_limit_ns: AtomicU64,
    next_id: AtomicU64,
    step_count: AtomicU64,
    trace_hash: AtomicU64,
    generator: Mutex<Generator>,
    ready: Mutex<Vec<Arc<Task>>>,
    timers: Mutex<BTreeMap<TimerKey, Timer>>,
}

impl Scheduler {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            time_ns: AtomicU64::new(0),
            time_limit_ns: AtomicU64::new(convert_to_nanos(DEFAULT_TIME_LIMIT)),
            next_id: AtomicU64::new(1),
            step_count: AtomicU64::new(0),
            trace_hash: AtomicU64::new(0),
            generator: Mutex::new(Generator::seed_from_u64(seed)),
            ready: Mutex::default(),
            timers: Mutex::default(),
        }
    }

    pub(crate) fn get_time(&self) -> Duration {
        Duration::from_nanos(self.time_ns.load(Relaxed))
    }

    pub(crate) fn set_time_limit(&self, limit: Duration) {
        self.time_limit_ns.store(convert_to_nanos(limit), Relaxed);
    }

    pub(crate) fn get_step_count(&self) -> u64 {
        self.step_count.load(Relaxed)
    }

    pub(crate) fn get_trace_hash(&self) -> u64 {
        self.trace_hash.load(Relaxed)
    }

    /// Adds `bytes` to the trace hash.
    pub(crate) fn trace(&self, bytes: &[u8]) {
        self.trace_hash.store(xxh3_64_with_seed(bytes, self.get_trace_hash()), Relaxed);
    }

    /// Returns a number that no other call returns.
    pub(crate) fn generate_id(&self) -> u64 {
        self.next_id.fetch_add(1, Relaxed)
    }

    pub(crate) fn lock_generator(&self) -> MutexGuard<'_, Generator> {
        self.generator.lock()
    }

    /// Returns true with `probability`.
    pub(crate) fn sample_event(&self, probability: f64) -> bool {
        probability > 0.0 && self.lock_generator().random_bool(probability)
    }

    pub(crate) fn sample_duration(&self, range: &RangeInclusive<Duration>) -> Duration {
        let range = convert_to_nanos(*range.start())..=convert_to_nanos(*range.end());
        Duration::from_nanos(self.lock_generator().random_range(range))
    }

    /// Creates a task and makes it ready.
    pub(crate) fn create_task(
        self: &Arc<Self>,
        process: Option<Arc<Process>>,
        name: Option<String>,
        future: Option<BoxFuture<'static, ()>>,
    ) -> Arc<Task> {
        let (id, scheduler, future) = (self.generate_id(), self.clone(), Mutex::new(future));
        let task = Arc::new(Task { id, name, process, scheduler, future, is_scheduled: AtomicBool::new(false) });
        task.wake_by_ref();
        task
    }

    fn add_timer(&self, time: Duration, timer: Timer) -> TimerKey {
        let key = (convert_to_nanos(time), self.generate_id());
        self.timers.lock().insert(key, timer);
        key
    }

    pub(crate) fn wake_at(&self, time: Duration, waker: Waker) {
        self.add_timer(time, Timer::Wake(waker));
    }

    pub(crate) fn sleep_until(self: &Arc<Self>, deadline: Duration) -> Sleep {
        Sleep { scheduler: self.clone(), deadline, registration: None }
    }

    pub(crate) fn sleep(self: &Arc<Self>, duration: Duration) -> Sleep {
        self.sleep_until(self.get_time().saturating_add(duration))
    }

    fn pop_expired_timer(&self) -> Option<Timer> {
        let mut timers = self.timers.lock();
        let first = timers.first_entry()?;
        (first.key().0 <= self.time_ns.load(Relaxed)).then(|| first.remove())
    }

    /// Advances the time until a task is ready, and returns one of the ready tasks at random.
    fn take_next_task(&self) -> Arc<Task> {
        self.time_ns.fetch_add(convert_to_nanos(STEP_DURATION), Relaxed);
        loop {
            let limit = Duration::from_nanos(self.time_limit_ns.load(Relaxed));
            assert!(self.get_time() <= limit, "the future did not complete within the time limit of {limit:?}");
            while let Some(timer) = self.pop_expired_timer() {
                match timer {
                    Timer::Wake(waker) => waker.wake(),
                    Timer::Release(task) => task.release(),
                }
            }
            let mut ready = self.ready.lock();
            if !ready.is_empty() {
                let index = self.lock_generator().random_range(0..ready.len() as u32);
                return ready.swap_remove(index as usize);
            }
            let next_deadline = self.timers.lock().first_key_value().map(|(key, _)| key.0);
            self.time_ns.store(next_deadline.expect("deadlock: no task is ready and no timer is set"), Relaxed);
        }
    }

    fn begin_step(&self, task: &Task, host_index: usize) {
        task.is_scheduled.store(false, Relaxed);
        self.step_count.fetch_add(1, Relaxed);
        self.trace(&(self.time_ns.load(Relaxed) ^ task.id.rotate_left(40)).to_le_bytes());
        set_current_step(self.get_time(), host_index);
    }

    pub(crate) fn block_on<T>(self: &Arc<Self>, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        let waker = Waker::from(self.create_task(None, None, None));
        loop {
            let task = self.take_next_task();
            let Some(process) = &task.process else {
                self.begin_step(&task, 0);
                match future.as_mut().poll(&mut Context::from_waker(&waker)) {
                    Poll::Ready(output) => return output,
                    Poll::Pending => continue,
                }
            };
            if process.is_running() && !process.hold_if_paused(&task) {
                if let Some(delay) = process.sample_task_delay() {
                    self.add_timer(self.get_time() + delay, Timer::Release(task));
                    continue;
                }
                self.begin_step(&task, process.get_host_index());
                task.poll(process);
            }
            if !process.is_running() {
                process.cancel_tasks();
            }
        }
    }

    /// Breaks the reference cycles between the scheduler and its tasks.
    pub(crate) fn clear(&self) {
        let timers = std::mem::take(&mut *self.timers.lock());
        drop(timers);
        let ready = std::mem::take(&mut *self.ready.lock());
        drop(ready);
    }
}

/// A future that completes at a virtual time.
pub(crate) struct Sleep {
    scheduler: Arc<Scheduler>,
    deadline: Duration,
    registration: Option<(TimerKey, Waker)>,
}

impl Sleep {
    fn remove_timer(&mut self) {
        if let Some((key, _)) = self.registration.take() {
            let timer = self.scheduler.timers.lock().remove(&key);
            drop(timer);
        }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.scheduler.get_time() >= self.deadline {
            return Poll::Ready(());
        }
        if !self.registration.as_ref().is_some_and(|(_, waker)| waker.will_wake(context.waker())) {
            self.remove_timer();
            let key = self.scheduler.add_timer(self.deadline, Timer::Wake(context.waker().clone()));
            self.registration = Some((key, context.waker().clone()));
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.remove_timer();
    }
}
