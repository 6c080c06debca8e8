//! A client that repeats each request through random nodes until it has an answer, and records every attempt.

use std::time::Duration;

use hyper::Method;
use parking_lot::Mutex;
use raftsearch_model::{ErrorCode, json};
use serde_json::Value;

use crate::generator::Generator;
use crate::health::Cluster;
use crate::history_file::{Attempt, HistoryFile};
use crate::http::Request;
use crate::recorder::RESPONSE_MARGIN;

/// The `timeout_ms` of each request that takes one.
pub const TIMEOUT_MS: u64 = 1000;
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Why a sequence of requests ends early.
pub enum Interruption {
    /// The round is over.
    Stopped,
    /// An answer breaks a promise.
    Violation(String),
}

/// The final response to a request.
pub struct Answer {
    /// The body, or the code of an error that a retry would not change.
    pub result: Result<Value, ErrorCode>,
    /// Whether an earlier attempt may have taken effect, or still may.
    pub has_unresolved_attempt: bool,
}

fn is_transient(code: ErrorCode) -> bool {
    matches!(code.get_http_status(), 429 | 503 | 504)
}

/// Returns the first error of a bulk response that no fault explains.
fn find_permanent_error(body: &Value) -> Option<&Value> {
    let mut errors = body["items"].as_array()?.iter().filter_map(|item| item.get("error"));
    errors.find(|error| !serde_json::from_value(error["code"].clone()).is_ok_and(is_transient))
}

pub struct DataClient<'a> {
    pub cluster: &'a Cluster,
    pub generator: Mutex<Generator>,
    history: &'a HistoryFile,
}

impl<'a> DataClient<'a> {
    pub fn new(cluster: &'a Cluster, history: &'a HistoryFile, generator: Generator) -> Self {
        Self { cluster, history, generator: generator.into() }
    }

    /// Sends `request` until it succeeds with all its lines, or fails with a status other than 429, 503 and 504.
    pub async fn resolve_request(&self, name: &str, request: Request) -> Result<Answer, Interruption> {
        let request = Request { timeout: Duration::from_millis(TIMEOUT_MS) + RESPONSE_MARGIN, ..request };
        let mut has_unresolved_attempt = false;
        while self.cluster.is_running() {
            let url = self.generator.lock().choose(&self.cluster.list_urls());
            let decode_body = |body: &[u8]| json::decode::<Value>(body);
            if let Some(attempt) = Attempt::send(self.cluster, &url, name, &request, decode_body).await {
                self.history.append_line(&attempt.line);
                match attempt.result.map(|result| result.map_err(|error| error.code)) {
                    Some(Ok(body)) if body["errors"] == true => match find_permanent_error(&body) {
                        Some(error) => {
                            return Err(Interruption::Violation(format!("a line of {name} returned {error}")));
                        }
                        None => has_unresolved_attempt = true,
                    },
                    Some(Err(ErrorCode::OutcomeUnknown)) | None => has_unresolved_attempt = true,
                    Some(Err(code)) if is_transient(code) => {}
                    Some(result) => return Ok(Answer { result, has_unresolved_attempt }),
                }
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        Err(Interruption::Stopped)
    }

    /// Returns the body of a request that must succeed, and whether it had an unresolved attempt.
    pub async fn send_request(&self, name: &str, request: Request) -> Result<(Value, bool), Interruption> {
        let target = request.target.clone();
        let Answer { result, has_unresolved_attempt } = self.resolve_request(name, request).await?;
        let body = result.map_err(|code| Interruption::Violation(format!("{name} at {target} returned {code}")))?;
        Ok((body, has_unresolved_attempt))
    }

    /// Returns the response to `POST {path}/{route}`, which must succeed.
    pub async fn read_route(&self, path: &str, route: &str, mut body: Value) -> Result<Value, Interruption> {
        body["timeout_ms"] = TIMEOUT_MS.into();
        let request = Request::new(Method::POST, format!("{path}/{route}"), body.to_string());
        Ok(self.send_request(&format!("data {route}"), request).await?.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_outage_explains_a_failed_bulk_line() {
        for (code, is_permanent) in [("outcome_unknown", false), ("no_quorum", false), ("idempotency_conflict", true)] {
            let body = serde_json::json!({"items": [{}, {"error": {"code": "overloaded"}}, {"error": {"code": code}}]});
            assert_eq!(find_permanent_error(&body).is_some(), is_permanent, "{code}");
        }
    }
}
