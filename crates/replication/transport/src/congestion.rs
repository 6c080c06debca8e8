//! Adapts the dialing to how long connections lately took to open.
//!
//! On overloaded machines, fixed timeouts abandon TLS handshakes that the peer goes on computing, and each retry adds more.

use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_runtime::Instant;

/// The samples are forgotten after this long without a new connection.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(30);
/// A handshake may take this many times as long as opening a connection does.
const TIMEOUT_FACTOR: u32 = 16;
/// The longest time that either side gives a handshake.
pub(crate) const MAX_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);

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
