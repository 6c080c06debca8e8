//! Decides whether one peer is live.
//!
//! It counts this node's ticks instead of time, so that a stall of this node is never blamed on the peer.

use crate::Tuning;

/// An idle peer gets a frame only once in this many ticks.
pub(crate) const IDLE_INTERVAL_TICKS: u64 = 25;
/// A delay of a peer is remembered for this many quorum timeouts.
const DELAY_MEMORY_QUORUM_TIMEOUTS: u64 = 10;
/// A peer counts as slow after this many delays. Fewer are separate faults, which must not slow down the next failover.
const REPEATED_DELAY_COUNT: usize = 4;

/// A frame that is this many ticks late has waited in a long queue, or for a retransmission.
const MIN_NETWORK_DELAY_TICKS: u64 = 4;
/// Such a frame is a sign of congestion for this many quorum timeouts.
const CONGESTION_MEMORY_QUORUM_TIMEOUTS: u64 = 2;

/// The timeouts of [`Tuning`], in ticks.
#[derive(Clone, Copy)]
pub(crate) struct Timeouts {
    pub election_ticks: u64,
    pub quorum_ticks: u64,
}

impl Timeouts {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            election_ticks: tuning.count_ticks(tuning.election_timeout),
            quorum_ticks: tuning.count_ticks(tuning.quorum_timeout),
        }
    }

    /// The longest timeout of a slow peer. With the defaults, an election after it still meets a search's deadline.
    fn get_max_ticks(self) -> u64 {
        self.quorum_ticks * 3 / 4
    }

    /// The silence after which a node reports to a peer that it does not hear it.
    fn get_report_ticks(self) -> u64 {
        self.election_ticks.div_ceil(2)
    }
}

pub(crate) struct FailureDetector {
    timeouts: Timeouts,
    /// The tick by which the peer's next frame is due.
    due_tick: u64,
    /// The tick of the peer's last frame.
    pub frame_tick: u64,
    /// The tick of the last probe.
    pub probe_tick: u64,
    /// The ticks by which the peer's other traffic has postponed `due_tick` since its last frame.
    postponed_ticks: u64,
    /// The count of that traffic, once a frame is overdue.
    traffic_count: Option<u32>,
    /// The tick since which frames have not flowed in both directions.
    contact_tick: u64,
    /// Whether the peer's last frame said that it hears nothing from this node.
    is_unheard: bool,
    /// The tick until which a late frame of the peer is a sign of congestion.
    late_frame_expiry_tick: u64,
    /// The longest recent delays of frames, each with the tick at which it is forgotten.
    longest_delays: [(u64, u64); REPEATED_DELAY_COUNT],
}

impl FailureDetector {
    pub fn new(timeouts: Timeouts, tick: u64) -> Self {
        Self {
            timeouts,
            due_tick: tick,
            frame_tick: tick,
            probe_tick: 0,
            postponed_ticks: 0,
            traffic_count: None,
            contact_tick: tick,
            is_unheard: false,
            late_frame_expiry_tick: 0,
            longest_delays: Default::default(),
        }
    }

    /// Records a frame. A peer that sends but does not receive counts as silent, so that a leader behind a one-way
    /// partition is replaced as quickly as a paused one.
    pub fn record_frame(&mut self, tick: u64, is_idle: bool, is_unheard: bool) {
        let delay = tick.saturating_sub(self.due_tick) + std::mem::take(&mut self.postponed_ticks);
        (self.traffic_count, self.frame_tick) = (None, tick);
        if delay >= MIN_NETWORK_DELAY_TICKS {
            self.late_frame_expiry_tick = tick + CONGESTION_MEMORY_QUORUM_TIMEOUTS * self.timeouts.quorum_ticks;
        }
        // A longer delay is an outage, which says nothing about the peer's usual delays.
        if (2..=self.timeouts.get_max_ticks()).contains(&delay)
            && let Some(shortest) = self
                .longest_delays
                .iter_mut()
                .min_by_key(|&&mut (delay, expiry_tick)| (tick < expiry_tick, delay, expiry_tick))
            && (delay >= shortest.0 || tick >= shortest.1)
        {
            *shortest = (delay, tick + DELAY_MEMORY_QUORUM_TIMEOUTS * self.timeouts.quorum_ticks);
        }
        self.due_tick = tick + if is_idle { IDLE_INTERVAL_TICKS } else { 0 };
        if !is_unheard {
            self.contact_tick = self.due_tick;
        } else if !self.is_unheard {
            self.contact_tick = self.contact_tick.min(self.due_tick.saturating_sub(self.timeouts.get_report_ticks()));
        }
        self.is_unheard = is_unheard;
    }

    /// Postpones the timeout of an overdue peer, up to the longest one, while `count_traffic` keeps changing. On a
    /// saturated network, one connection can wait for a retransmission while the others deliver.
    pub fn check_traffic(&mut self, tick: u64, count_traffic: impl FnOnce() -> u32) {
        if tick < self.due_tick + 2 || self.is_unheard || !self.is_live(tick) {
            return;
        }
        let count = count_traffic();
        if self.traffic_count.replace(count).is_some_and(|previous| previous != count) {
            let spare_ticks =
                self.timeouts.get_max_ticks().saturating_sub(self.get_timeout_ticks(tick) + self.postponed_ticks);
            let ticks = spare_ticks.min(tick - 1 - self.due_tick);
            self.postponed_ticks += ticks;
            self.due_tick += ticks;
            self.contact_tick += ticks;
        }
    }

    /// Returns the ticks after its last frame at which the peer times out.
    pub fn get_allowed_silence_ticks(&self, tick: u64) -> u64 {
        self.get_timeout_ticks(tick) + self.postponed_ticks
    }

    /// Returns whether a probe at `tick` would shorten the timeout: the peer is idle, and no frame of it is due yet.
    pub fn needs_probe(&self, tick: u64) -> bool {
        tick < self.due_tick
    }

    /// Makes a frame of the peer due since `tick`.
    pub fn record_probe(&mut self, tick: u64) {
        (self.due_tick, self.probe_tick) = (tick, tick);
        self.contact_tick = self.contact_tick.min(tick);
    }

    /// Returns the longest delay that the peer has lately reached [`REPEATED_DELAY_COUNT`] times.
    fn get_repeated_delay(&self, tick: u64) -> u64 {
        let delays = self.longest_delays.iter().map(|&(delay, expiry_tick)| if tick < expiry_tick { delay } else { 0 });
        delays.min().unwrap_or(0)
    }

    /// Returns whether a recent frame of the peer arrived late. The frames of a failed peer do not arrive at all.
    pub fn has_late_frame(&self, tick: u64) -> bool {
        tick < self.late_frame_expiry_tick
    }

    /// Returns the election timeout, or a longer one for a peer that has lately been slow.
    fn get_timeout_ticks(&self, tick: u64) -> u64 {
        (2 * self.get_repeated_delay(tick)).min(self.timeouts.get_max_ticks()).max(self.timeouts.election_ticks)
    }

    pub fn is_live(&self, tick: u64) -> bool {
        tick <= self.contact_tick + self.get_timeout_ticks(tick)
    }

    pub fn is_reachable(&self, tick: u64) -> bool {
        tick <= self.contact_tick + self.timeouts.quorum_ticks
    }

    /// Returns whether the frames for the peer should say that this node hears nothing from it.
    pub fn must_report_silence(&self, tick: u64) -> bool {
        tick > self.due_tick + self.timeouts.get_report_ticks()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a detector with a timeout of 7 ticks that has heard a frame in each of `ticks`.
    fn create_detector(ticks: impl IntoIterator<Item = u64>) -> FailureDetector {
        let mut detector = FailureDetector::new(Timeouts::new(&Tuning::default()), 0);
        ticks.into_iter().for_each(|tick| detector.record_frame(tick, false, false));
        detector
    }

    fn find_last_live_tick(detector: &FailureDetector, start_tick: u64) -> u64 {
        (start_tick..).take_while(|&tick| detector.is_live(tick)).last().unwrap()
    }

    #[test]
    fn repeated_delays_lengthen_the_timeout_for_a_while() {
        assert_eq!(find_last_live_tick(&create_detector(0..=10), 10), 17);
        assert_eq!(find_last_live_tick(&create_detector([6, 12, 18, 24]), 24), 36);
        assert_eq!(find_last_live_tick(&create_detector([14, 28, 42, 56]), 56), 71);
        assert_eq!(find_last_live_tick(&create_detector([6, 12, 18].into_iter().chain(24..=300)), 300), 307);
    }

    #[test]
    fn an_idle_peer_times_out_sooner_once_it_is_probed() {
        let mut detector = create_detector([]);
        detector.record_frame(0, true, false);
        assert_eq!(find_last_live_tick(&detector, 0), IDLE_INTERVAL_TICKS + 7);
        assert!(detector.needs_probe(2));
        detector.record_probe(2);
        assert!(!detector.needs_probe(3));
        assert_eq!(find_last_live_tick(&detector, 3), 9);
    }

    #[test]
    fn other_traffic_postpones_the_timeout_up_to_the_longest() {
        for (last_traffic_tick, expected_tick) in [(11, 17), (15, 21), (100, 25)] {
            let mut detector = create_detector(0..=10);
            let is_live = |&tick: &u64| {
                detector.check_traffic(tick, || tick.min(last_traffic_tick) as u32);
                detector.is_live(tick)
            };
            assert_eq!((10..).take_while(is_live).last(), Some(expected_tick));
        }
    }

    #[test]
    fn outages_and_a_few_delays_do_not_lengthen_the_timeout() {
        assert_eq!(find_last_live_tick(&create_detector([20, 40, 60, 80]), 80), 87);
        assert_eq!(find_last_live_tick(&create_detector([14, 28, 42]), 42), 49);
    }

    #[test]
    fn a_peer_that_hears_nothing_times_out_although_its_frames_arrive() {
        let mut detector = create_detector(0..=14);
        (15..=19).for_each(|tick| detector.record_frame(tick, false, true));
        assert!(!detector.is_live(19) && !detector.must_report_silence(19));
        detector.record_frame(20, false, false);
        assert!(detector.is_live(20));
    }
}
