//! Request ids, and the log of slow searches and failed requests.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, Uri};
use axum::response::Response;
use parking_lot::Mutex;

pub(crate) const REQUEST_ID: HeaderName = HeaderName::from_static("x-request-id");
const MAX_REQUEST_ID_BYTES: usize = 128;
/// The lines that requests may log per second, so that an overload does not also flood the log.
const MAX_LINES_PER_SECOND: u32 = 20;

/// A response extension that has its request logged. It holds neither secrets nor the text of queries and documents.
#[derive(Clone)]
pub(crate) enum LogEntry {
    SlowSearch { tenant: String, description: String },
    Failure(String),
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

    /// Returns the client's `X-Request-Id` if it is short and printable, and else a new id.
    pub fn assign_id(&self, headers: &HeaderMap) -> HeaderValue {
        let is_valid =
            |id: &&HeaderValue| id.len() <= MAX_REQUEST_ID_BYTES && id.as_bytes().iter().all(u8::is_ascii_graphic);
        let generate_id = || self.next_id.fetch_add(1, Ordering::Relaxed).into();
        headers.get(REQUEST_ID).filter(is_valid).cloned().unwrap_or_else(generate_id)
    }

    /// Logs the request if its response has a [`LogEntry`], and every request at the debug level.
    pub fn record(&self, id: &HeaderValue, method: &Method, uri: &Uri, response: &Response, elapsed: Duration) {
        // A secret may have been given as a key's id, also percent-encoded.
        let secret_start = uri.path().find("rsk_").or_else(|| uri.path().find("rsk%"));
        let path = &uri.path()[..secret_start.unwrap_or(uri.path().len())];
        let request_id = id.to_str().unwrap_or_default();
        let (status, elapsed_ms) = (response.status().as_u16(), elapsed.as_micros() as f64 / 1000.0);
        // A failed readiness probe is an expected answer.
        match response.extensions().get().filter(|_| path != "/ready" && self.admit_line()) {
            Some(LogEntry::SlowSearch { tenant, description }) => {
                tracing::warn!(request_id, path, status, elapsed_ms, tenant, description, "slow search");
            }
            Some(LogEntry::Failure(error)) => {
                tracing::warn!(request_id, %method, path, status, elapsed_ms, error, "request failed");
            }
            None => tracing::debug!(request_id, %method, path, status, elapsed_ms, "request"),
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
