//! Retries of requests to S3.
//!
//! `object_store` signs a request once for all of its own retries, and S3 accepts a signature for 15 minutes. Its retries
//! are therefore turned off, and each attempt here is a new request.

use std::time::{Duration, Instant};

use anyhow::Result;
use object_store::RetryError;
use object_store::client::HttpError;

use crate::Repository;

const INITIAL_BACKOFF: Duration = Duration::from_millis(100);
/// Short, so that the lock is renewed soon after an outage.
const MAX_BACKOFF: Duration = Duration::from_secs(2);

impl Repository {
    /// Repeats `send_request` after a transient error, until the repository's `retry_timeout` has passed.
    pub(crate) async fn retry_request<T, E: Into<anyhow::Error>, F: Future<Output = Result<T, E>>>(
        &self,
        send_request: impl Fn() -> F,
    ) -> Result<T> {
        let (deadline, mut backoff) = (Instant::now() + self.retry_timeout, INITIAL_BACKOFF);
        loop {
            match send_request().await.map_err(Into::into) {
                Err(error) if is_transient(&error) && Instant::now() < deadline => {}
                result => return result,
            }
            tokio::time::sleep(backoff.mul_f64(rand::random_range(0.5..1.0))).await;
            backoff = MAX_BACKOFF.min(2 * backoff);
        }
    }
}

fn is_transient(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| {
        let status = cause.downcast_ref::<RetryError>().and_then(RetryError::status);
        // S3 can report an internal error in the body of a response with status 200.
        cause.is::<HttpError>() || status.is_some_and(|status| matches!(status.as_u16(), 200 | 408 | 429 | 500 | 502..))
    })
}
