//! Request ids, and the log of slow searches and failed requests.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, Uri};
use axum::response::Response;
use parking_lot::Mutex;

use crate::slow_search::SlowSearch;

pub(crate) const REQUEST_ID: HeaderName = HeaderName::from_static("x-request-id");
/// The header of W3C Trace Context.
const TRACE_PARENT: HeaderName = HeaderName::from_static("traceparent");
const MAX_ID_BYTES: usize = 128;
/// The lines that requests may log per second, so that an overload does not also flood the log.
const MAX_LINES_PER_SECOND: u32 = 20;

/// A response extension that has its request logged. It holds neither secrets nor the text of queries and documents.
#[derive(Clone)]
pub(crate) enum LogEntry {
    SlowSearch(SlowSearch),
    Failure(String),
}

/// What identifies a request in the log.
pub(crate) struct RequestIds {
    pub request_id: HeaderValue,
    trace_parent: Option<HeaderValue>,
}

pub(crate) struct RequestLog {
    next_id: AtomicU64,
    /// The start of the current second, and its line count.
    window: Mutex<(Instant, u32)>,
}

impl RequestLog {
    pub fn new() -> Self {
        // Starting from the time keeps the ids of different processes apart.
        let first_id = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64;
        Self { next_id: first_id.reverse_bits().into(), window: Mutex::new((Instant::now(), 0)) }
    }

    /// Returns the client's ids that are short and printable. Without such an `X-Request-Id`, it generates one.
    pub fn assign_ids(&self, headers: &HeaderMap) -> RequestIds {
        let is_valid = |id: &&HeaderValue| id.len() <= MAX_ID_BYTES && id.as_bytes().iter().all(u8::is_ascii_graphic);
        let find_id = |name| headers.get(name).filter(is_valid).cloned();
        let generate_id = || self.next_id.fetch_add(1, Ordering::Relaxed).into();
        RequestIds { request_id: find_id(REQUEST_ID).unwrap_or_else(generate_id), trace_parent: find_id(TRACE_PARENT) }
    }

    /// Logs the request if its response has a [`LogEntry`], and every request at the debug level.
    pub fn record(&self, ids: &RequestIds, method: &Method, uri: &Uri, response: &Response, elapsed: Duration) {
        // A secret may have been given as a key's id, also percent-encoded.
        let secret_start = uri.path().find("rsk_").or_else(|| uri.path().find("rsk%"));
        let path = &uri.path()[..secret_start.unwrap_or(uri.path().len())];
        let request_id = ids.request_id.to_str().unwrap_or_default();
        let traceparent = ids.trace_parent.as_ref().and_then(|value| value.to_str().ok());
        let (status, elapsed_ms) = (response.status().as_u16(), elapsed.as_micros() as f64 / 1000.0);
        // A failed readiness probe is an expected answer.
        match response.extensions().get().filter(|_| path != "/ready" && self.admit_line()) {
            Some(LogEntry::SlowSearch(SlowSearch { tenant, options, stages_ms, slowest_call })) => {
                let slowest_call = slowest_call.as_deref();
                tracing::warn!(
                    request_id,
                    traceparent,
                    path,
                    status,
                    elapsed_ms,
                    tenant,
                    options,
                    stages_ms,
                    slowest_call,
                    "slow search"
                );
            }
            Some(LogEntry::Failure(error)) => {
                tracing::warn!(request_id, traceparent, %method, path, status, elapsed_ms, error, "request failed");
            }
            None => tracing::debug!(request_id, traceparent, %method, path, status, elapsed_ms, "request"),
        }
    }

    fn admit_line(&self) -> bool {
        let mut window = self.window.lock();
        if window.0.elapsed() >= Duration::from_secs(1) {
            *window = (Instant::now(), 0);
        }
        window.1 += 1;
        window.1 <= MAX_LINES_PER_SECOND
    }
}
