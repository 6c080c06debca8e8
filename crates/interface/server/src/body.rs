//! Keeps the bodies of requests and responses within limits of size, time and total memory.

use std::sync::Arc;
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{FromRequest, Request};
use bytes::Bytes;
use http_body_util::BodyExt;
use raftsearch_model::limits::{MAX_BODY_BYTES, MAX_BULK_LINES, MAX_RESPONSE_BYTES, check_limit};
use raftsearch_model::{Error, ErrorCode, Operation, Result, json};
use raftsearch_runtime::{Pool, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::deadline::compute_transfer_timeout;
use crate::response::{ApiError, ApiResult, JsonBody};
use crate::state::ServerState;

/// A body up to this size needs no reservation and is parsed on the async worker, in about 0.1 ms at most.
const SMALL_BODY_BYTES: usize = 64 << 10;
/// The total size of the large bodies whose requests are in progress.
const MAX_RESERVED_BYTES: usize = 8 * MAX_BODY_BYTES;
/// A bulk line costs about as much memory for its operation and its result as this many bytes of a body do.
const BULK_LINE_BYTES: usize = 128;
/// The total size of the large responses with documents that clients have not read yet.
const MAX_UNSENT_BYTES: usize = 4 * MAX_RESPONSE_BYTES;

/// The memory and the threads that large bodies share.
pub(crate) struct BodyPool {
    bytes: Arc<Semaphore>,
    unsent_bytes: Arc<Semaphore>,
    /// The free threads of [`Pool::Compute`] and of [`Pool::Bulk`].
    threads: [Arc<Semaphore>; 2],
    runtime: Runtime,
}

impl BodyPool {
    pub fn new(runtime: Runtime) -> Self {
        // Half of the cores stay free for searches and single writes.
        let thread_count = runtime.tasks.get_parallelism().div_ceil(2);
        Self {
            bytes: Arc::new(Semaphore::new(MAX_RESERVED_BYTES)),
            unsent_bytes: Arc::new(Semaphore::new(MAX_UNSENT_BYTES)),
            threads: std::array::from_fn(|_| Arc::new(Semaphore::new(thread_count))),
            runtime,
        }
    }

    /// Runs `job`, whose cost is proportional to `byte_count`, on a thread of `pool` unless it is short.
    pub async fn run_job<T: Send + 'static>(
        &self,
        pool: Pool,
        byte_count: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if byte_count <= SMALL_BODY_BYTES {
            return job();
        }
        let permit = self.threads[usize::from(pool == Pool::Bulk)].clone().acquire_owned().await;
        let job = move || {
            let _permit = permit;
            job()
        };
        self.runtime.run_blocking(pool, job).await
    }

    /// Reserves the memory of the response to a read until it has been sent, or refuses the read.
    pub fn reserve_response(&self, json: Vec<u8>) -> ApiResult<Bytes> {
        if json.len() <= SMALL_BODY_BYTES {
            return Ok(JsonBody(json.into()));
        }
        let permit = self.unsent_bytes.clone().try_acquire_many_owned(json.len().min(MAX_UNSENT_BYTES) as u32);
        let _reservation = permit.map_err(|_| {
            Error::new(ErrorCode::Overloaded, format!("the responses in progress exceed {MAX_UNSENT_BYTES} bytes"))
        })?;
        Ok(JsonBody(Bytes::from_owner(ReservedResponse { json, _reservation })))
    }

    /// Extends `reservation` to `byte_count` bytes.
    fn reserve(&self, reservation: &mut Option<OwnedSemaphorePermit>, byte_count: usize) -> Result<()> {
        if byte_count <= SMALL_BODY_BYTES {
            return Ok(());
        }
        let missing_bytes = byte_count - reservation.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        let permit = self.bytes.clone().try_acquire_many_owned(missing_bytes as u32).map_err(|_| {
            let message = format!("the request bodies in progress exceed {MAX_RESERVED_BYTES} bytes");
            Error::new(ErrorCode::Overloaded, message)
        })?;
        match reservation {
            Some(reservation) => reservation.merge(permit),
            None => *reservation = Some(permit),
        }
        Ok(())
    }
}

struct ReservedResponse {
    json: Vec<u8>,
    _reservation: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for ReservedResponse {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

/// A request body that is still arriving.
pub(crate) trait RequestStream: HttpBody<Data = Bytes, Error: std::fmt::Display> + Unpin {}

impl<B: HttpBody<Data = Bytes, Error: std::fmt::Display> + Unpin> RequestStream for B {}

/// A complete request body. Its reservation also stands for what is parsed from it, so it lives until the response.
pub(crate) struct RequestBody {
    bytes: Bytes,
    reservation: Option<OwnedSemaphorePermit>,
}

impl RequestBody {
    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Parses the body with `decode`, and frees its bytes.
    pub async fn parse<T: Send + 'static>(&mut self, pool: &BodyPool, decode: fn(&[u8]) -> Result<T>) -> Result<T> {
        let bytes = std::mem::take(&mut self.bytes);
        pool.run_job(Pool::Compute, bytes.len(), move || json::check_value_count(&bytes).and_then(|()| decode(&bytes)))
            .await
    }

    /// Parses the body of a bulk request, and frees its bytes.
    pub async fn parse_lines(&mut self, pool: &BodyPool) -> Result<Vec<Result<Operation>>> {
        let bytes = std::mem::take(&mut self.bytes);
        let cost = bytes.len() + memchr::memchr_iter(b'\n', &bytes).count().min(MAX_BULK_LINES) * BULK_LINE_BYTES;
        pool.reserve(&mut self.reservation, cost)?;
        pool.run_job(Pool::Bulk, cost, move || json::decode_bulk_request(&bytes)).await
    }

    /// Reads `body` to its end.
    pub async fn receive(body: impl RequestStream, state: &ServerState) -> Result<Self, ApiError> {
        Self::read(body, &state.bodies, state.config.client_timeout).await.map_err(ApiError::with_unread_body)
    }

    async fn read(mut body: impl RequestStream, pool: &BodyPool, client_timeout: Duration) -> Result<Self> {
        let check_length = |length| check_limit("the byte length of the request body", length, MAX_BODY_BYTES);
        check_length(body.size_hint().lower() as usize)?;
        let start = Instant::now();
        let (mut buffer, mut length, mut reservation) = (Vec::new(), 0, None);
        while !body.is_end_stream() {
            let timeout = compute_transfer_timeout(client_timeout, length);
            let frame = match timeout_at(start + timeout, body.frame()).await {
                Ok(Some(Ok(frame))) => frame,
                Ok(None) => break,
                Ok(Some(Err(error))) => return Err(describe_incomplete_body(length, error)),
                Err(_) => return Err(describe_incomplete_body(length, format_args!("timed out after {timeout:?}"))),
            };
            let Ok(chunk) = frame.into_data() else { continue };
            length += chunk.len();
            check_length(length)?;
            pool.reserve(&mut reservation, length)?;
            if buffer.is_empty() && body.is_end_stream() {
                return Ok(Self { bytes: chunk, reservation });
            }
            buffer.extend_from_slice(&chunk);
        }
        Ok(Self { bytes: buffer.into(), reservation })
    }
}

impl FromRequest<Arc<ServerState>> for RequestBody {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &Arc<ServerState>) -> Result<Self, ApiError> {
        Self::receive(request.into_body(), state).await
    }
}

fn describe_incomplete_body(length: usize, reason: impl std::fmt::Display) -> Error {
    Error::invalid_request(format!("the request body is incomplete after {length} bytes: {reason}"))
}

#[cfg(test)]
mod tests {
    use raftsearch_runtime::system::create_runtime;

    use super::*;

    #[tokio::test]
    async fn large_bodies_are_refused_while_the_pool_is_exhausted() {
        let pool = BodyPool::new(create_runtime());
        let read_body =
            |bytes: Bytes| RequestBody::read(http_body_util::Full::new(bytes), &pool, Duration::from_secs(60));
        let large_body = Bytes::from(vec![b' '; MAX_BODY_BYTES]);
        let mut bodies = Vec::new();
        for _ in 0..MAX_RESERVED_BYTES / MAX_BODY_BYTES {
            bodies.push(read_body(large_body.clone()).await.unwrap());
        }
        let refused = read_body(large_body.clone()).await;
        assert_eq!(refused.err().map(|error| error.code), Some(ErrorCode::Overloaded));
        assert!(read_body("{}".into()).await.is_ok());
        bodies.pop();
        assert!(read_body(large_body).await.is_ok());
    }

    #[tokio::test]
    async fn reads_are_refused_while_too_many_responses_are_unsent() {
        let pool = BodyPool::new(create_runtime());
        let reserve = |length| pool.reserve_response(vec![0; length]).ok();
        let unsent = reserve(MAX_UNSENT_BYTES).unwrap();
        assert!(reserve(SMALL_BODY_BYTES + 1).is_none() && reserve(SMALL_BODY_BYTES).is_some());
        drop(unsent);
        assert!(reserve(SMALL_BODY_BYTES + 1).is_some());
    }
}
