//! A timer for loops that usually end by another event.

use raftsearch_runtime::{BoxFuture, Instant, Runtime};

/// The last timer and its time. A wait for a later time keeps it, so that most waits create none.
#[derive(Default)]
pub(crate) struct Timer(Option<(Instant, BoxFuture<'static, ()>)>);

impl Timer {
    pub async fn sleep_until(&mut self, runtime: &Runtime, wake_at: Instant) {
        self.0.take_if(|(time, _)| *time > wake_at);
        loop {
            self.0.get_or_insert_with(|| (wake_at, runtime.clock.sleep_until(wake_at))).1.as_mut().await;
            if self.0.take().is_some_and(|(time, _)| time == wake_at) {
                return;
            }
        }
    }
}
