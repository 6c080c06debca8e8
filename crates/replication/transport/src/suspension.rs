//! Detects a suspension that this node's clocks have missed, as those of a paused virtual machine do.
//!
//! Peers close their connections to a silent node, so after a long suspension it reaches none without a handshake. In it,
//! each side reports how long it has received nothing from the other. A partition looks equally long from both sides, so a
//! longer report than this node's own measurement shows that its clocks have stopped.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use raftsearch_runtime::{HashMap, Instant, Runtime};

use crate::NodeId;

/// How much later one side may receive its last frame: the interval of pings, plus the timeout of a silent lane.
const MAX_ASYMMETRY_MS: u64 = 5000;

/// When this node last received a frame from each peer.
pub struct PeerSilences {
    runtime: Runtime,
    start_time: Instant,
    sends_reports: AtomicBool,
    contact_times: Mutex<HashMap<NodeId, Instant>>,
    missed_ms: AtomicU64,
}

impl PeerSilences {
    pub(crate) fn new(runtime: Runtime) -> Self {
        let start_time = runtime.now();
        Self { runtime, start_time, sends_reports: false.into(), contact_times: Mutex::default(), missed_ms: 0.into() }
    }

    /// Adds reports to this node's handshakes. It needs cluster version 4.
    pub fn enable_reports(&self) {
        self.sends_reports.store(true, Ordering::Relaxed);
    }

    /// Returns the longest time that this node's clocks are known to have missed. It is set before the connection whose
    /// handshake has shown it carries any message.
    pub fn get_missed_ms(&self) -> u64 {
        self.missed_ms.load(Ordering::Acquire)
    }

    /// Resets [`PeerSilences::get_missed_ms`], unless it has risen above `handled_ms`.
    pub fn clear_missed_ms(&self, handled_ms: u64) {
        self.missed_ms.compare_exchange(handled_ms, 0, Ordering::Release, Ordering::Relaxed).ok();
    }

    pub(crate) fn record_contact(&self, peer: NodeId) {
        self.contact_times.lock().insert(peer, self.runtime.now());
    }

    /// Returns for how many milliseconds this process has received no frame from `peer`.
    pub(crate) fn create_report(&self, peer: NodeId) -> u64 {
        let contact_time = self.contact_times.lock().get(&peer).copied().unwrap_or(self.start_time);
        if self.sends_reports.load(Ordering::Relaxed) { self.measure_ms_since(contact_time) } else { 0 }
    }

    /// The first report of a `peer` is ignored, because it includes the time before this process started.
    pub(crate) fn compare_report(&self, peer: NodeId, silence_ms: u64) {
        if let Some(&contact_time) = self.contact_times.lock().get(&peer) {
            let missed_ms = silence_ms.saturating_sub(self.measure_ms_since(contact_time) + MAX_ASYMMETRY_MS);
            self.missed_ms.fetch_max(missed_ms, Ordering::Release);
        }
    }

    fn measure_ms_since(&self, time: Instant) -> u64 {
        (self.runtime.now() - time).as_millis() as u64
    }
}
