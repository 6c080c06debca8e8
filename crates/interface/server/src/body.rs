//! Keeps the bodies of requests and responses within limits of size, time and total memory.

use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{FromRequest, Request};
use axum::http::HeaderMap;
use axum::http::header::CONTENT_ENCODING;
use bytes::Bytes;
use flate2::bufread::MultiGzDecoder;
use http_body_util::BodyExt;
use raftsearch_model::limits::{MAX_BODY_BYTES, MAX_BULK_LINES, check_limit};
use raftsearch_model::{Error, ErrorCode, Operation, Result, json};
use raftsearch_node::RequestProgress;
use raftsearch_runtime::{MemoryError, MemoryUse, Pool, Reservation, Runtime};
use serde::Deserialize;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::authentication::authenticate_header;
use crate::config::Security;
use crate::deadline::compute_transfer_timeout;
use crate::response::ApiError;
use crate::state::ServerState;

/// A body up to this size counts as memory of its connection, and is parsed on the async worker, in about 0.1 ms at most.
pub(crate) const SMALL_BODY_BYTES: usize = 64 << 10;
/// The copies of a body's content that a request holds: as parsed, as checked, and as encoded for the log or for peers.
pub(crate) const BODY_COPY_COUNT: usize = 4;
/// A bulk line costs about as much memory for its operation and its result as this many bytes of a body do.
const BULK_LINE_BYTES: usize = 96;
/// The decompressed bytes that are reserved at a time.
const GZIP_STEP_BYTES: usize = SMALL_BODY_BYTES;
/// Finding `timeout_ms` in a body of this size takes about 1 ms.
const MAX_PEEKED_BYTES: usize = 1 << 20;

/// The memory and the threads that large bodies share.
pub(crate) struct BodyPool {
    /// The free threads that parse, of [`Pool::Encoding`] and of [`Pool::Bulk`].
    threads: [Arc<Semaphore>; 2],
    /// The free threads of [`Pool::Encoding`] that encode responses.
    pub encoding_threads: Arc<Semaphore>,
    runtime: Runtime,
}

impl BodyPool {
    pub fn new(runtime: Runtime) -> Self {
        // Half of the cores stay free for searches and single writes.
        let create_permits = || Arc::new(Semaphore::new(runtime.tasks.get_parallelism().div_ceil(2)));
        Self { threads: [create_permits(), create_permits()], encoding_threads: create_permits(), runtime }
    }

    /// Runs `job`, whose cost is proportional to `byte_count`, on a thread of `pool` unless it is short. It refuses a
    /// request that waits for half of its time, or whose known timeout ends first.
    async fn run_job<T: Send + 'static>(
        &self,
        pool: Pool,
        byte_count: usize,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if byte_count <= SMALL_BODY_BYTES {
            return job();
        }
        let refuse =
            |_| Error::new(ErrorCode::Overloaded, "the node could not parse the body in time for its deadline");
        let (runtime, now) = (&self.runtime, self.runtime.now());
        let progress = RequestProgress::get_current(now);
        let permit = self.threads[usize::from(pool == Pool::Bulk)].clone().acquire_owned();
        let permit = runtime.timeout_at(now + (progress.compute_deadline() - now) / 2, permit).await.map_err(refuse)?;
        let result = runtime.run_blocking(pool, move || {
            let _permit = permit;
            job()
        });
        match progress.timeout {
            Some(_) => runtime.timeout_at(progress.compute_deadline(), result).await.map_err(refuse)?,
            None => result.await,
        }
    }
}

/// Applies the `timeout_ms` of the JSON in `body`, if it has one, to a request that must wait before it is parsed.
pub(crate) fn peek_timeout(body: &[u8]) {
    if body.len() <= MAX_PEEKED_BYTES {
        json::decode(body).map(TimeoutField::apply_to_request).ok();
    }
}

/// Like [`peek_timeout`], for a body in the `Content-Encoding` of `headers`.
pub(crate) fn peek_encoded_timeout(headers: &HeaderMap, body: &[u8]) {
    match is_gzipped(headers) {
        Ok(true) => peek_timeout(&decompress_within(body, MAX_PEEKED_BYTES).unwrap_or_default()),
        _ => peek_timeout(body),
    }
}

/// Returns the content of the gzipped `body`, unless it is invalid or either form exceeds `max_bytes`.
fn decompress_within(body: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
    let (decoder, mut output) = ((body.len() <= max_bytes).then(|| MultiGzDecoder::new(body))?, Vec::new());
    (decoder.take(max_bytes as u64 + 1).read_to_end(&mut output).ok()? <= max_bytes).then_some(output)
}

/// The `timeout_ms` of any body or query string.
#[derive(Deserialize)]
pub(crate) struct TimeoutField {
    timeout_ms: Option<u64>,
}

impl TimeoutField {
    pub fn apply_to_request(self) {
        if let Some(Ok(timeout)) = self.timeout_ms.map(json::parse_timeout) {
            RequestProgress::set_timeout(timeout);
        }
    }
}

/// Extends `reservation` to the memory of a body of `byte_count` bytes.
fn reserve_body(runtime: &Runtime, reservation: &mut Option<Reservation>, byte_count: usize) -> Result<()> {
    if byte_count <= SMALL_BODY_BYTES {
        return Ok(());
    }
    let reservation = reservation.get_or_insert_with(|| runtime.memory.charge(MemoryUse::Requests, 0));
    reservation.resize_or_release((byte_count * BODY_COPY_COUNT) as u64).map_err(create_overload_error)
}

pub(crate) fn create_overload_error(error: MemoryError) -> Error {
    Error::new(ErrorCode::Overloaded, error.to_string())
}

/// Returns whether the body is compressed with gzip. Any other `Content-Encoding` is an error.
fn is_gzipped(headers: &HeaderMap) -> Result<bool> {
    let mut is_gzipped = false;
    for value in headers.get_all(CONTENT_ENCODING) {
        match &value.as_bytes().to_ascii_lowercase()[..] {
            b"" | b"identity" => {}
            b"gzip" | b"x-gzip" if !is_gzipped => is_gzipped = true,
            other => {
                let encoding = String::from_utf8_lossy(other);
                return Err(Error::invalid_request(format!(
                    "`Content-Encoding` is \"{encoding:.64}\", but a body must be uncompressed or gzipped once"
                )));
            }
        }
    }
    Ok(is_gzipped)
}

/// A request body that is still arriving.
pub(crate) trait RequestStream: HttpBody<Data = Bytes, Error: std::fmt::Display> + Unpin {}

impl<B: HttpBody<Data = Bytes, Error: std::fmt::Display> + Unpin> RequestStream for B {}

/// A complete request body. Its reservation also stands for what is parsed from it, so it lives until the response.
pub(crate) struct RequestBody {
    bytes: Bytes,
    reservation: Option<Reservation>,
}

impl RequestBody {
    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Parses the body with `decode`, and frees its bytes.
    pub async fn parse<T: Send + 'static>(
        &mut self,
        pool: &BodyPool,
        decode: impl FnOnce(&[u8]) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let bytes = std::mem::take(&mut self.bytes);
        if bytes.len() > SMALL_BODY_BYTES && pool.threads[0].available_permits() == 0 {
            peek_timeout(&bytes);
        }
        pool.run_job(Pool::Encoding, bytes.len(), move || {
            json::check_value_count(&bytes).and_then(|()| decode(&json::replace_lone_surrogates(&bytes)))
        })
        .await
    }

    /// Removes the first line. Its line feed stays, so that the other lines keep their numbers.
    pub fn take_first_line(&mut self) -> Bytes {
        self.bytes.split_to(memchr::memchr(b'\n', &self.bytes).unwrap_or(self.bytes.len()))
    }

    /// Parses the body of a bulk request, and frees its bytes.
    pub async fn parse_lines(&mut self, pool: &BodyPool, needs_guard: bool) -> Result<Vec<Result<Operation>>> {
        let bytes = std::mem::take(&mut self.bytes);
        if bytes.starts_with(&[0x1f, 0x8b]) {
            return Err(Error::invalid_request("the body is gzipped, but `Content-Encoding: gzip` is missing"));
        }
        let cost = bytes.len() + memchr::memchr_iter(b'\n', &bytes).count().min(MAX_BULK_LINES) * BULK_LINE_BYTES;
        reserve_body(&pool.runtime, &mut self.reservation, cost)?;
        pool.run_job(Pool::Bulk, cost, move || json::decode_guarded_bulk_request(&bytes, needs_guard)).await
    }

    /// Reads `body` to its end, checks that the API key is still valid, and decompresses the body as `headers` say.
    pub async fn receive(headers: HeaderMap, body: impl RequestStream, state: &ServerState) -> Result<Self, ApiError> {
        let is_gzipped = is_gzipped(&headers).map_err(ApiError::with_unread_body)?;
        let headers = matches!(state.config.security, Security::Credentials { .. }).then_some(headers);
        let pool = &state.bodies;
        let read_start = pool.runtime.now();
        let body = Self::read(body, pool, state.config.client_timeout).await.map_err(ApiError::with_unread_body)?;
        let upload_time = pool.runtime.now() - read_start;
        RequestProgress::update_current(|progress| RequestProgress { start: progress.start + upload_time, ..progress });
        if let Some(headers) = headers {
            authenticate_header(&headers, state).await?;
        }
        if !is_gzipped || body.bytes.is_empty() {
            return Ok(body);
        }
        if let Some(bytes) = decompress_within(&body.bytes, SMALL_BODY_BYTES) {
            return Ok(Self { bytes: bytes.into(), ..body });
        }
        if pool.threads[0].available_permits() == 0 && RequestProgress::get_current(read_start).timeout.is_none() {
            peek_timeout(&decompress_within(&body.bytes, MAX_PEEKED_BYTES).unwrap_or_default());
        }
        let runtime = pool.runtime.clone();
        Ok(Box::pin(pool.run_job(Pool::Encoding, MAX_BODY_BYTES, move || body.decompress(&runtime))).await?)
    }

    fn decompress(mut self, runtime: &Runtime) -> Result<Self> {
        let (mut decoder, mut output) = (MultiGzDecoder::new(&self.bytes[..]), Vec::new());
        let describe_error =
            |error| Error::invalid_request(format!("`Content-Encoding` is gzip, but the body is not: {error}"));
        while (&mut decoder).take(GZIP_STEP_BYTES as u64).read_to_end(&mut output).map_err(describe_error)? > 0 {
            check_limit("the byte length of the decompressed request body", output.len(), MAX_BODY_BYTES)?;
            reserve_body(runtime, &mut self.reservation, output.len().max(self.bytes.len()))?;
        }
        Ok(Self { bytes: output.into(), reservation: self.reservation })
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
            reserve_body(&pool.runtime, &mut reservation, length)?;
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
        let (parts, body) = request.into_parts();
        Self::receive(parts.headers, body, state).await
    }
}

/// The network can cause this, so it is a refusal that clients retry, which says nothing of an earlier attempt.
fn describe_incomplete_body(length: usize, reason: impl std::fmt::Display) -> Error {
    Error::new(ErrorCode::Overloaded, format!("the request body is incomplete after {length} bytes: {reason}"))
}

#[cfg(test)]
mod tests {
    use raftsearch_runtime::system::create_runtime;

    use super::*;

    /// The share of requests.
    const SHARE_BYTES: usize = 256 << 20;

    fn create_pool() -> BodyPool {
        BodyPool::new(Runtime { memory: raftsearch_runtime::MemoryBudget::new(2 << 30), ..create_runtime() })
    }

    #[tokio::test]
    async fn large_bodies_are_refused_while_the_pool_is_exhausted() {
        let pool = create_pool();
        let read_body =
            |bytes: Bytes| RequestBody::read(http_body_util::Full::new(bytes), &pool, Duration::from_secs(60));
        let large_body = Bytes::from(vec![b' '; MAX_BODY_BYTES]);
        let mut bodies = Vec::new();
        for _ in 0..SHARE_BYTES / BODY_COPY_COUNT / MAX_BODY_BYTES {
            bodies.push(read_body(large_body.clone()).await.unwrap());
        }
        let refused = read_body(large_body.clone()).await;
        assert_eq!(refused.err().map(|error| error.code), Some(ErrorCode::Overloaded));
        assert!(read_body("{}".into()).await.is_ok());
        assert!(read_body(large_body.slice(..2 * SMALL_BODY_BYTES)).await.is_ok());
        bodies.pop();
        assert!(read_body(large_body).await.is_ok());
    }
}
