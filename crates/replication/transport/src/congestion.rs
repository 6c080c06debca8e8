//! Limits a node's reactions to unreachable peers, and adapts the dialing to how long connections lately took to open.
//!
//! On overloaded machines, fixed timeouts abandon TLS handshakes that the peer goes on computing, and each retry adds more.

use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_runtime::{Instant, Runtime, WorkBudget};

/// The samples are forgotten after this long without a new connection.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(30);
/// A handshake may take this many times as long as opening a connection does.
const TIMEOUT_FACTOR: u32 = 16;
/// The longest time that either side gives a handshake.
pub(crate) const MAX_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);

/// A dead peer is dialed about nine times a second, so up to five of them do not wait for this budget.
const REDIALS_PER_SECOND: u32 = 50;
const MAX_REDIAL_BURST: i64 = 100;
/// A new connection earns this many credits, so that the end of a partition speeds up the remaining attempts.
pub(crate) const REDIAL_CREDITS_PER_CONNECTION: i64 = 4;
/// A silent peer is checked up to four times a second.
const LINK_CHECKS_PER_SECOND: u32 = 8;
const MAX_LINK_CHECK_BURST: i64 = 8;

/// A lane is sampled up to four times a second. The small burst spreads the samples of one tick.
const PROGRESS_SAMPLES_PER_SECOND: u32 = 24;
const MAX_PROGRESS_SAMPLE_BURST: i64 = 4;

/// One node's budgets, which all of its peers share.
pub(crate) struct Budgets {
    /// For each connection attempt that follows a failed one.
    pub redials: WorkBudget,
    /// For each question whether another node reaches a silent peer.
    pub link_checks: WorkBudget,
    /// For the first question how much of a lane its peer has received, and for the further ones about a lane with a backlog.
    /// They are separate so that the many healthy lanes of a large cluster do not delay each sample of a stalled one.
    pub progress_samples: [WorkBudget; 2],
}

impl Budgets {
    pub fn new(runtime: &Runtime) -> Self {
        Self {
            redials: WorkBudget::with_refill(MAX_REDIAL_BURST, REDIALS_PER_SECOND, &runtime.clock),
            progress_samples: std::array::from_fn(|_| {
                WorkBudget::with_refill(MAX_PROGRESS_SAMPLE_BURST, PROGRESS_SAMPLES_PER_SECOND, &runtime.clock)
            }),
            link_checks: WorkBudget::with_refill(MAX_LINK_CHECK_BURST, LINK_CHECKS_PER_SECOND, &runtime.clock),
        }
    }
}

/// How long the last two connections took to open, and when the last one did.
#[derive(Default)]
pub(crate) struct ConnectTimes(Mutex<([Duration; 2], Instant)>);

impl ConnectTimes {
    pub fn record_connection(&self, start_time: Instant, now: Instant) {
        let mut samples = self.0.lock();
        *samples = ([samples.0[1], now - start_time], now);
    }

    /// Returns the shortest timeout of an attempt. The faster sample decides, because one lost packet is no overload.
    pub fn get_min_timeout(&self, now: Instant) -> Duration {
        let ([first, second], sample_time) = *self.0.lock();
        let timeout = MAX_HANDSHAKE_TIMEOUT.min(first.min(second) * TIMEOUT_FACTOR);
        if now < sample_time + SAMPLE_LIFETIME { timeout } else { Duration::ZERO }
    }

    pub fn get_retry_delay(&self, now: Instant) -> Duration {
        self.get_min_timeout(now) / 4
    }
}
