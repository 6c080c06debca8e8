//! Single-document writes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::Method;
use raftsearch_model::json::{decode_write_result, encode_change_as};
use raftsearch_model::{Change, ErrorCode};
use raftsearch_workload::{Write, WriteKind};

use crate::driver::Driver;
use crate::http::{Endpoint, Failure, Request, Sender};
use crate::recorder::Recorder;
use crate::report::RequestKind;

/// The violation after which the collection's content is unknown.
pub(crate) const UNRESOLVED_WRITE: &str = "unresolved_write";

/// The server's default timeout, plus slack for its response.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(6);
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(120);
const FIRST_DELAY: Duration = Duration::from_millis(2);
const MAX_DELAY: Duration = Duration::from_millis(500);

/// Exponentially growing delays between the attempts of one request.
pub(crate) struct Backoff {
    delay: Duration,
    deadline: Instant,
}

impl Backoff {
    pub fn new(timeout: Duration) -> Self {
        Self { delay: FIRST_DELAY, deadline: Instant::now() + timeout }
    }

    /// Sleeps, and returns whether there is time for another attempt.
    pub async fn wait(&mut self) -> bool {
        tokio::time::sleep(self.delay).await;
        self.delay = MAX_DELAY.min(self.delay * 3 / 2);
        Instant::now() < self.deadline
    }
}

impl Driver {
    /// Sends `write` until its outcome is known, and returns the node that answered unless the write failed.
    /// A patch of a deleted document is answered with `not_found`, which is a right answer.
    pub async fn send_write(&self, write: &Write, scheduled: Instant, recorder: &Recorder) -> Option<Arc<Endpoint>> {
        let request = self.create_write_request(write);
        self.write_log.begin_write(write);
        let mut backoff = Backoff::new(RESOLUTION_TIMEOUT);
        let mut may_be_applied = false;
        let outcome = loop {
            let endpoint = self.endpoints.choose(None);
            let result = endpoint
                .send(&request)
                .await
                .and_then(|body| decode_write_result(&body).map_err(|error| Failure::MalformedResponse(error.message)));
            let failure = match result {
                Ok(result) => {
                    self.write_log.settle_write(write, Some(result.token.index));
                    self.add_agent_token(write.agent, result.token);
                    break Ok(endpoint);
                }
                Err(failure) => failure,
            };
            let is_patch = matches!(write.kind, WriteKind::Patch | WriteKind::AddChunk);
            if is_patch && failure.get_code() == Some(ErrorCode::NotFound) {
                self.write_log.settle_write(write, None);
                if !self.write_log.has_started_delete(write.document) {
                    self.report_violation("lost_write", format!("{} was never deleted, but: {failure}", request.path));
                }
                break Ok(endpoint);
            }
            // A refusal speaks of its own attempt alone.
            may_be_applied |= failure.is_outcome_unknown();
            if !may_be_applied {
                self.write_log.settle_write(write, None);
                break Err(failure);
            }
            recorder.count_retry(&failure);
            if !backoff.wait().await {
                self.report_violation(UNRESOLVED_WRITE, format!("{} {}: {failure}", request.method, request.path));
                break Err(failure);
            }
        };
        recorder.record_outcome(RequestKind::Write, scheduled, outcome.as_ref().map(drop));
        outcome.ok()
    }

    fn create_write_request(&self, write: &Write) -> Request {
        let change = self.corpus.generate_operation(write).change;
        let body = encode_change_as(&change, self.options.corpus.vector_encoding);
        let method = match change {
            Change::Put(_) => Method::PUT,
            Change::Delete => Method::DELETE,
            _ => Method::PATCH,
        };
        Request {
            sender: Sender::Agent,
            body: body.into(),
            idempotency_key: Some(format!("write-{}", write.index)),
            ..Request::new(method, self.get_document_path(write.document), ATTEMPT_TIMEOUT)
        }
    }
}
