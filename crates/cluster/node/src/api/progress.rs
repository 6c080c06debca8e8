//! Lets all steps of a client's request share one deadline, from its authentication to its response.

use std::cell::Cell;
use std::time::Duration;

use raftsearch_runtime::Instant;

const MAX_RESPONSE_MARGIN: Duration = Duration::from_millis(20);
/// The shortest default of any route.
const UNKNOWN_TIMEOUT: Duration = Duration::from_secs(1);

tokio::task_local! {
    static CURRENT: Cell<RequestProgress>;
}

/// What is known of the request that the current task serves.
#[derive(Clone, Copy)]
pub struct RequestProgress {
    /// The arrival of the request, later by the time that the client has taken to send its body.
    pub start: Instant,
    /// `None` until `timeout_ms` or its absence has been parsed.
    pub timeout: Option<Duration>,
    /// Whether it is too late to refuse the request.
    pub may_have_effect: bool,
}

impl RequestProgress {
    fn new(start: Instant) -> Self {
        Self { start, timeout: None, may_have_effect: false }
    }

    /// Runs `future` as one request, which has arrived at `start`.
    pub fn run_request<F: Future>(start: Instant, future: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(Cell::new(Self::new(start)), future)
    }

    /// Returns the progress of the current request. Outside [`RequestProgress::run_request`], one starts at `now`.
    pub fn get_current(now: Instant) -> Self {
        CURRENT.try_with(Cell::get).unwrap_or(Self::new(now))
    }

    /// Changes the progress of the current request, if there is one.
    pub fn update_current(update: impl FnOnce(Self) -> Self) {
        CURRENT.try_with(|current| current.update(update)).ok();
    }

    /// Sets the `timeout` of the current request.
    pub fn set_timeout(timeout: Duration) {
        Self::update_current(|progress| Self { timeout: Some(timeout), ..progress });
    }

    /// Returns the deadline, which leaves time for the response to go out within the timeout.
    pub fn compute_deadline(self) -> Instant {
        let timeout = self.timeout.unwrap_or(UNKNOWN_TIMEOUT);
        self.start + (timeout - (timeout / 10).min(MAX_RESPONSE_MARGIN))
    }
}
