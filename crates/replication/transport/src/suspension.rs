//! Detects a suspension that this node's clocks have missed, as those of a paused virtual machine do.
//!
//! Peers close their connections to a silent node, so after a long suspension it reaches none without a handshake. In it,
//! each side reports how long it has received nothing from the other. A partition looks equally long from both sides, so a
//! longer report than this node's own measurement shows that its clocks have stopped.
//!
//! A peer that has restarted knows no silence beyond its uptime. So a report also has the sender's wall-clock time, and a
//! new process's is compared with that of the peer's earlier process. Clocks need not be synchronized for that. A lane that
//! was opened below cluster version 5 had no such time, so it is requested with a call.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_runtime::{HashMap, Instant, Runtime};

use crate::transport::Shared;
use crate::{Lane, NodeId, Request, ServiceId};

/// Answers with the node's wall-clock time. It needs cluster version 5.
pub(crate) const CLOCK_SERVICE: ServiceId = ServiceId::MAX - 1;
const CLOCK_CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How much later one side may receive its last frame: the interval of pings, plus the timeout of a silent lane.
const MAX_ASYMMETRY_MS: u64 = 5000;

/// What a node says in the handshake of a lane. A field is 0 if the cluster version lacks it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SilenceReport {
    /// For how long the sender's process has received no frame from the recipient.
    pub silence_ms: u64,
    pub unix_time_ms: u64,
}

/// The wall clock of a peer's process.
#[derive(Clone, Copy)]
struct PeerClock {
    process: u64,
    /// The wall-clock time at which this process started, according to that clock.
    start_unix_time_ms: u64,
}

/// When this node last received a frame from each peer.
pub struct PeerSilences {
    runtime: Runtime,
    start_time: Instant,
    start_unix_time_ms: u64,
    sends_reports: AtomicBool,
    sends_unix_time: AtomicBool,
    peer_clocks: Mutex<HashMap<NodeId, PeerClock>>,
    contact_times: Mutex<HashMap<NodeId, Instant>>,
    missed_ms: AtomicU64,
}

impl PeerSilences {
    pub(crate) fn new(runtime: Runtime) -> Self {
        Self {
            start_time: runtime.now(),
            start_unix_time_ms: runtime.clock.get_unix_time_ms(),
            runtime,
            sends_reports: false.into(),
            sends_unix_time: false.into(),
            peer_clocks: Mutex::default(),
            contact_times: Mutex::default(),
            missed_ms: 0.into(),
        }
    }

    /// Adds reports to this node's handshakes. It needs cluster version 4.
    pub fn enable_reports(&self) {
        self.sends_reports.store(true, Ordering::Relaxed);
    }

    /// Adds the wall-clock time to the reports. It needs cluster version 5.
    pub fn enable_unix_time(&self) {
        self.sends_unix_time.store(true, Ordering::Relaxed);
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

    pub(crate) fn create_report(&self, peer: NodeId) -> SilenceReport {
        let contact_time = self.contact_times.lock().get(&peer).copied().unwrap_or(self.start_time);
        let select = |is_enabled: &AtomicBool, value| if is_enabled.load(Ordering::Relaxed) { value } else { 0 };
        SilenceReport {
            silence_ms: select(&self.sends_reports, self.measure_ms_since(contact_time)),
            unix_time_ms: select(&self.sends_unix_time, self.runtime.clock.get_unix_time_ms()),
        }
    }

    /// Takes in the `report` of the `process` of `peer`.
    pub(crate) fn compare_report(&self, peer: NodeId, process: u64, report: SilenceReport) {
        // A peer's first silence includes the time before this process started.
        let contact_time = self.contact_times.lock().get(&peer).copied();
        let excess_ms = contact_time.map_or(0, |time| report.silence_ms.saturating_sub(self.measure_ms_since(time)));
        let missed_ms = excess_ms.max(self.compare_clock(peer, process, report.unix_time_ms));
        self.missed_ms.fetch_max(missed_ms.saturating_sub(MAX_ASYMMETRY_MS), Ordering::Release);
    }

    /// Returns by how much the wall clock of a new `process` of `peer` has outrun this node's monotonic clock.
    fn compare_clock(&self, peer: NodeId, process: u64, unix_time_ms: u64) -> u64 {
        let mut clocks = self.peer_clocks.lock();
        // Only a process's first time is kept. Later ones may have waited in this node's backlog during its suspension, or
        // lag after the peer's own.
        if unix_time_ms == 0 || clocks.get(&peer).is_some_and(|clock| clock.process == process) {
            return 0;
        }
        let start_unix_time_ms = unix_time_ms.saturating_sub(self.measure_ms_since(self.start_time));
        // The clock of an unknown peer may agree with any other one, and this node's own may be ahead.
        let min_start_ms =
            clocks.values().map(|clock| clock.start_unix_time_ms).fold(self.start_unix_time_ms, u64::min);
        let previous = clocks.insert(peer, PeerClock { process, start_unix_time_ms });
        start_unix_time_ms.saturating_sub(previous.map_or(min_start_ms, |clock| clock.start_unix_time_ms))
    }

    fn measure_ms_since(&self, time: Instant) -> u64 {
        (self.runtime.now() - time).as_millis() as u64
    }
}

pub(crate) fn answer_clock_call(shared: &Arc<Shared>, request: Request) {
    request.responder.respond(&shared.runtime.clock.get_unix_time_ms().to_le_bytes());
}

/// Requests the wall-clock time of the connected process of `peer` in the background, if no handshake has reported it.
pub(crate) fn request_missing_clock(shared: &Arc<Shared>, peer: NodeId) {
    let Ok(process) = shared.get_channel(peer, Lane::Control).map(|channel| channel.peer_process) else { return };
    let is_known = shared.silences.peer_clocks.lock().get(&peer).is_some_and(|clock| clock.process == process);
    if is_known || !shared.silences.sends_unix_time.load(Ordering::Relaxed) {
        return;
    }
    let (response, task_shared) =
        (shared.call_control(peer, CLOCK_SERVICE, &[], CLOCK_CALL_TIMEOUT), Arc::clone(shared));
    shared.io_thread.spawn(async move {
        if let Ok(Ok(bytes)) = response.await.map(|payload| payload[..].try_into()) {
            // The process is connected, so a difference between the clocks shows no suspension.
            task_shared.silences.compare_clock(peer, process, u64::from_le_bytes(bytes));
        }
    });
}

#[cfg(test)]
mod tests {
    use raftsearch_simulation::Simulation;

    use super::*;

    #[test]
    fn clock_of_a_new_process_is_compared_with_that_of_the_earlier_one() {
        let silences = PeerSilences::new(Simulation::new(1).add_host("host").start());
        let measure_missed_ms = |process, offset_ms| {
            silences.clear_missed_ms(silences.get_missed_ms());
            let unix_time_ms = silences.start_unix_time_ms.saturating_add_signed(offset_ms);
            silences.compare_report(2, process, SilenceReport { silence_ms: 0, unix_time_ms });
            silences.get_missed_ms()
        };
        // The peer's clock is an hour late. It then stops for another hour, and a restart corrects that.
        assert_eq!([(1, -3_600_000), (1, -7_200_000), (2, -3_600_000)].map(|it| measure_missed_ms(it.0, it.1)), [0; 3]);
        assert_eq!(measure_missed_ms(2, -3_300_000), 0);
        assert_eq!(measure_missed_ms(3, -3_000_000), 600_000 - MAX_ASYMMETRY_MS);
        assert_eq!(measure_missed_ms(3, -3_000_000), 0);
        // A new peer's clock is ahead of that peer's, although it is behind this node's.
        assert_eq!(silences.compare_clock(3, 1, silences.start_unix_time_ms - 2_000_000), 1_000_000);
    }
}
