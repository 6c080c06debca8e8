//! Sums the CPU time of one piece of work, such as a request, over all of its polls and blocking jobs.
//!
//! Measurements nest, and each nanosecond counts only for the innermost one.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::{Clock, Runtime};

type CostHandler = Box<dyn FnOnce(Duration) + Send>;

thread_local! {
    /// The total of the thread's finished measurements.
    static MEASURED_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static CURRENT_SCOPE: RefCell<Option<Arc<CostScope>>> = const { RefCell::new(None) };
}

/// The future of [`Runtime::run_in_cost_scope`] and its jobs share it. The last of them to end calls the handler.
#[derive(Default)]
pub(crate) struct CostScope(Mutex<(Duration, Option<CostHandler>)>);

impl CostScope {
    pub fn get_current() -> Option<Arc<Self>> {
        CURRENT_SCOPE.with_borrow(Clone::clone)
    }

    pub fn run_step<T>(&self, clock: &dyn Clock, step: impl FnOnce() -> T) -> T {
        let (output, cpu_time) = measure_step(clock, step);
        self.0.lock().0 += cpu_time;
        output
    }
}

impl Drop for CostScope {
    fn drop(&mut self) {
        if let (cpu_time, Some(handler)) = std::mem::take(self.0.get_mut()) {
            handler(cpu_time);
        }
    }
}

/// Restores the thread's previous scope when it is dropped, also after a panic.
struct PreviousScope(Option<Arc<CostScope>>);

impl Drop for PreviousScope {
    fn drop(&mut self) {
        CURRENT_SCOPE.replace(self.0.take());
    }
}

fn measure_step<T>(clock: &dyn Clock, step: impl FnOnce() -> T) -> (T, Duration) {
    let (start_time, earlier_total) = (clock.estimate_thread_cpu_time(), MEASURED_TIME.get());
    let output = step();
    let nested_time = MEASURED_TIME.get() - earlier_total;
    let cpu_time = clock.estimate_thread_cpu_time().saturating_sub(start_time + nested_time);
    MEASURED_TIME.set(MEASURED_TIME.get() + cpu_time);
    (output, cpu_time)
}

/// Sets the function that gets the total of the current scope at its end. Outside a scope, it is dropped without a call.
pub fn set_cost_handler(handler: impl FnOnce(Duration) + Send + 'static) {
    if let Some(scope) = CostScope::get_current() {
        let previous_handler = scope.0.lock().1.replace(Box::new(handler));
        drop(previous_handler);
    }
}

impl Runtime {
    /// Runs `step`, and returns its CPU time too. That time does not count for the current scope.
    pub fn measure_step<T>(&self, step: impl FnOnce() -> T) -> (T, Duration) {
        measure_step(&*self.clock, step)
    }

    /// Runs `future` in a new scope, which also has the jobs that it starts with [`Runtime::run_blocking`].
    pub fn run_in_cost_scope<'a, F: Future>(&'a self, mut future: Pin<&'a mut F>) -> impl Future<Output = F::Output> {
        let scope = Arc::<CostScope>::default();
        poll_fn(move |context| {
            let _previous = PreviousScope(CURRENT_SCOPE.replace(Some(scope.clone())));
            scope.run_step(&*self.clock, || future.as_mut().poll(context))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    use std::sync::mpsc;

    use super::*;
    use crate::{BoxFuture, Instant, Pool};

    /// A clock whose CPU time is this many milliseconds.
    #[derive(Default)]
    struct ManualClock(AtomicU64);

    impl Clock for ManualClock {
        fn now(&self) -> Instant {
            Instant::default()
        }

        fn get_unix_time_ms(&self) -> u64 {
            0
        }

        fn get_thread_cpu_time(&self) -> Duration {
            Duration::from_millis(self.0.load(Relaxed))
        }

        fn estimate_thread_cpu_time(&self) -> Duration {
            self.get_thread_cpu_time()
        }

        fn sleep_until(&self, _: Instant) -> BoxFuture<'static, ()> {
            unreachable!("the test does not sleep")
        }
    }

    #[test]
    fn scope_sums_its_polls_and_jobs_without_nested_steps() {
        let clock = Arc::<ManualClock>::default();
        let runtime = Runtime { clock: clock.clone(), ..crate::system::create_runtime() };
        let ((total_sender, totals), (start_sender, start)) = (mpsc::channel(), mpsc::channel());
        let request = async {
            set_cost_handler(move |total| total_sender.send(total).unwrap());
            clock.0.fetch_add(1, Relaxed);
            assert_eq!(runtime.measure_step(|| clock.0.fetch_add(10, Relaxed)).1, Duration::from_millis(10));
            let clock = clock.clone();
            drop(runtime.run_blocking(Pool::Compute, move || (start.recv(), clock.0.fetch_add(100, Relaxed))));
        };
        futures::executor::block_on(runtime.run_in_cost_scope(pin!(request)));
        assert!(totals.try_recv().is_err(), "the job has not ended");
        start_sender.send(()).unwrap();
        assert_eq!(totals.recv(), Ok(Duration::from_millis(101)));
    }
}
