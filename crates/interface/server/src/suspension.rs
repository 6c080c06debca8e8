//! Discards the requests that have waited through a long suspension of the process or its machine.
//!
//! Their clients have retried them on other nodes, and their idempotency keys may have expired since. The clocks of a
//! paused virtual machine stop, so the node learns of that suspension from its peers.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use raftsearch_model::{Error, ErrorCode, Result};
use raftsearch_node::Node;

pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// It is far below the retention of idempotency keys.
const MAX_SUSPENSION: Duration = Duration::from_secs(120);
/// A connection that is accepted this soon after a suspension may have been in the listen backlog.
const BACKLOG_DRAIN_MS: u64 = 1000;

pub(crate) struct SuspensionDetector {
    node: Node,
    max_gap_ms: u64,
    last_tick_ms: AtomicU64,
    /// Connections that were accepted before this time are stale.
    min_accept_time_ms: AtomicU64,
}

/// Unlike the monotonic clock, this one runs while the machine is suspended.
fn read_boot_time_ms() -> u64 {
    Duration::from(clock_gettime(ClockId::CLOCK_BOOTTIME).expect("Linux has CLOCK_BOOTTIME")).as_millis() as u64
}

impl SuspensionDetector {
    pub fn new(node: Node, client_timeout: Duration) -> Self {
        let max_gap_ms = MAX_SUSPENSION.min(client_timeout.saturating_mul(4)).as_millis() as u64;
        Self { node, max_gap_ms, last_tick_ms: read_boot_time_ms().into(), min_accept_time_ms: 0.into() }
    }

    /// Records that the process runs, and returns the time. One task calls it, at least every [`TICK_INTERVAL`].
    pub fn record_tick(&self) -> u64 {
        let now_ms = read_boot_time_ms();
        let missed_ms = self.get_missed_ms();
        let gap_ms = now_ms.saturating_sub(self.last_tick_ms.load(Ordering::Relaxed)).max(missed_ms);
        if gap_ms > self.max_gap_ms {
            tracing::warn!("the node was suspended for {gap_ms} ms, so it closes its HTTP connections");
            self.min_accept_time_ms.store(now_ms + BACKLOG_DRAIN_MS, Ordering::Relaxed);
        }
        self.last_tick_ms.store(now_ms, Ordering::Release);
        if let Some(silences) = self.node.get_peer_silences().filter(|_| missed_ms > 0) {
            silences.clear_missed_ms(missed_ms);
        }
        now_ms
    }

    fn get_missed_ms(&self) -> u64 {
        self.node.get_peer_silences().map_or(0, |silences| silences.get_missed_ms())
    }

    /// Returns whether the connection that was accepted at `accept_time_ms` may be from before the end of a suspension.
    pub fn is_stale(&self, accept_time_ms: u64) -> bool {
        let last_tick_ms = self.last_tick_ms.load(Ordering::Acquire);
        self.get_missed_ms() > self.max_gap_ms
            || accept_time_ms < self.min_accept_time_ms.load(Ordering::Relaxed)
            || read_boot_time_ms() > last_tick_ms + self.max_gap_ms
    }

    /// Refuses a write whose handler was running, and not waiting, when the process was suspended.
    pub fn check_write(&self) -> Result<()> {
        if self.is_stale(read_boot_time_ms()) {
            return Err(Error::new(ErrorCode::Overloaded, "the node has just resumed; the write was not applied"));
        }
        Ok(())
    }
}
