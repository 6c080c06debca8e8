//! Lets concurrent requests share a round of calls to leaders.
//!
//! Invariant: a request uses only a round that started after it. An earlier one may miss a write that was acknowledged since.

use std::sync::atomic::{AtomicU64, Ordering};

use raftsearch_runtime::{Instant, Runtime};
use tokio::sync::Mutex;

/// A request waits for the rounds of others for at most this part of its remaining time. A round that waits for a
/// leaderless group lasts until the deadline of its own request, which may be much later.
const SHARING_TIME_DIVISOR: u32 = 8;

/// The rounds that ask the same question. One runs at a time.
#[derive(Default)]
pub(crate) struct SharedRounds<T> {
    started_count: AtomicU64,
    /// The number, from 1, and the result of the last complete round.
    last_round: Mutex<(u64, T)>,
}

impl<T: Clone> SharedRounds<T> {
    /// Returns the result of a round that starts after this call, which is `round` unless another one `is_complete`.
    pub async fn join_round<E>(
        &self,
        runtime: &Runtime,
        deadline: Instant,
        round: impl Future<Output = Result<T, E>>,
        is_complete: impl FnOnce(&T) -> bool,
    ) -> Result<T, E> {
        let stale_count = self.started_count.load(Ordering::SeqCst);
        let now = runtime.now();
        let sharing_deadline = now + (deadline - now) / SHARING_TIME_DIVISOR;
        let Ok(mut last_round) = runtime.timeout_at(sharing_deadline, self.last_round.lock()).await else {
            return round.await;
        };
        if last_round.0 > stale_count {
            return Ok(last_round.1.clone());
        }
        let number = self.started_count.fetch_add(1, Ordering::SeqCst) + 1;
        let result = round.await?;
        if is_complete(&result) {
            *last_round = (number, result.clone());
        }
        Ok(result)
    }
}
