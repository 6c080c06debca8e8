//! Time slots: when they pay, which slot is current, and when its owner sends its requests. See `journal/design/time-slots.md`.
//!
//! The nodes of a zone share a *slot clock*. Each node advances its own to any later reading in a message, so all follow
//! the fastest within a one-way delay. Clocks that disagree only make smaller batches.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use metrics::{Counter, counter};
use parking_lot::Mutex;
use raftsearch_runtime::Instant;

use crate::quantile::Quantile;

const SLOT_DURATION: Duration = Duration::from_millis(4);
/// An owner waits for its slot's searches until all but this fraction have usually arrived, within the two bounds.
const LATE_FRACTION: f64 = 0.05;
const MIN_GRACE_TIME: Duration = Duration::from_micros(100);
const MAX_GRACE_TIME: Duration = Duration::from_millis(8);
/// With fewer nodes in a zone, its connections carry enough messages to fill frames without slots.
const MIN_OWNER_COUNT: usize = 12;
/// Forwarding is a call itself, so a search of fewer nodes would save no frame, and only wait longer.
const MIN_ASKED_NODE_COUNT: usize = 3;
/// Slots start when a node gets this many search calls per second and a call takes this long. They end below half of either.
const MIN_SEARCH_RATE: f64 = 2000.0;
const MIN_ROUND_TRIP: Duration = Duration::from_millis(2);
/// How often the two are examined.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// Slots start as soon as an interval has this many searches at a sufficient rate. Until then each search sends four
/// times the frames, which can stall a network.
const MIN_STARTING_SEARCH_COUNT: u64 = 100;

/// Whether a node forwards searches to the owners of time slots. Every node serves as an owner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SlotMode {
    /// While the zone is large, the network slow and the search rate high.
    #[default]
    Automatic,
    /// Never.
    Never,
    /// Always, also costly searches and to the nodes of all zones, so that a test with a few nodes reaches every path.
    Always,
}

/// One slot. Successive slots have successive numbers.
#[derive(Clone, Copy)]
pub(crate) struct TimeSlot(pub u64);

impl TimeSlot {
    /// Returns when the slot ends on the slot clock.
    fn get_end(self) -> u64 {
        (self.0 + 1) * SLOT_DURATION.as_nanos() as u64
    }
}

/// The searches whose requests an owner sends together.
#[derive(Clone, Copy)]
pub(crate) struct Batch {
    pub slot: TimeSlot,
    pub send_time: Instant,
}

/// The outcome of the last examination of the load.
#[derive(Default)]
struct Review {
    time: Instant,
    search_count: u64,
}

pub(crate) struct TimeSlots {
    pub mode: SlotMode,
    /// How far the slot clock is ahead of the monotonic clock.
    clock_offset_ns: AtomicU64,
    grace_time: Quantile,
    /// When the searches that have missed their slot's frames are sent.
    late_send_time_ns: AtomicU64,
    /// The median latency of the calls that need no search, which is mostly the network's.
    round_trip: Quantile,
    review: Mutex<Review>,
    /// An estimate of the zone's searches that have not called this node.
    bypassing_search_count: AtomicU64,
    is_active: AtomicBool,
    late_searches: Counter,
}

impl TimeSlots {
    pub fn new(mode: SlotMode) -> Self {
        Self {
            mode,
            clock_offset_ns: AtomicU64::new(0),
            grace_time: Quantile::new(LATE_FRACTION, MIN_GRACE_TIME, MAX_GRACE_TIME),
            late_send_time_ns: AtomicU64::new(0),
            round_trip: Quantile::new(0.5, MIN_ROUND_TRIP / 4, MIN_ROUND_TRIP * 4),
            review: Mutex::default(),
            bypassing_search_count: AtomicU64::new(0),
            is_active: AtomicBool::new(false),
            late_searches: counter!("raftsearch_search_late_total"),
        }
    }

    pub fn read_clock(&self, now: Instant) -> u64 {
        now.as_nanos() + self.clock_offset_ns.load(Relaxed)
    }

    /// Advances the slot clock to a peer's `reading`, unless it is past that.
    pub fn advance_clock(&self, reading: u64, now: Instant) {
        self.clock_offset_ns.fetch_max(reading.saturating_sub(now.as_nanos()), Relaxed);
    }

    pub fn get_current_slot(&self, now: Instant) -> TimeSlot {
        TimeSlot(self.read_clock(now) / SLOT_DURATION.as_nanos() as u64)
    }

    pub fn record_round_trip(&self, latency: Duration) {
        self.round_trip.record_sample(latency > self.round_trip.get_estimate());
    }

    /// Returns whether a search in a zone of `owner_count` nodes gains from slots. `count_asked_nodes` returns the nodes
    /// that it asks. `count_calls` returns the calls that this node has received, whose rate stands for that of each peer,
    /// whichever nodes the clients use. While `is_bypassed`, as in a zone that has just restarted, searches avoid this
    /// node's replicas, and its own clients stand for those of every node.
    pub fn should_forward(
        &self,
        owner_count: usize,
        now: Instant,
        count_asked_nodes: impl Fn() -> usize,
        is_bypassed: impl FnOnce() -> bool,
        count_calls: impl FnOnce() -> u64,
    ) -> bool {
        if self.mode != SlotMode::Automatic || owner_count < MIN_OWNER_COUNT {
            return self.mode == SlotMode::Always;
        }
        if is_bypassed() {
            self.bypassing_search_count.fetch_add(count_asked_nodes().min(owner_count) as u64, Relaxed);
        }
        if let Some(mut review) = self.review.try_lock() {
            let search_count = count_calls() + self.bypassing_search_count.load(Relaxed);
            let (new_count, elapsed) = (search_count - review.search_count, now - review.time);
            let ratio = (new_count as f64 / elapsed.as_secs_f64() / MIN_SEARCH_RATE)
                .min(self.round_trip.get_estimate().div_duration_f64(MIN_ROUND_TRIP));
            if elapsed >= REVIEW_INTERVAL {
                *review = Review { time: now, search_count };
                self.is_active.store(ratio >= if self.is_active.load(Relaxed) { 0.5 } else { 1.0 }, Relaxed);
            } else if new_count >= MIN_STARTING_SEARCH_COUNT && ratio >= 1.0 {
                self.is_active.store(true, Relaxed);
            }
        }
        self.is_active.load(Relaxed) && count_asked_nodes() >= MIN_ASKED_NODE_COUNT
    }

    /// Returns the batch of a search that has reached the owner of `slot` at `now`.
    pub fn schedule_search(&self, slot: TimeSlot, now: Instant) -> Batch {
        let send_time = slot.get_end() + self.grace_time.get_estimate().as_nanos() as u64;
        let wait = Duration::from_nanos(send_time.saturating_sub(self.read_clock(now)));
        self.grace_time.record_sample(wait.is_zero());
        if !wait.is_zero() {
            return Batch { slot, send_time: now + wait };
        }
        self.late_searches.increment(1);
        if self.late_send_time_ns.load(Relaxed) <= now.as_nanos() {
            self.late_send_time_ns.store((now + SLOT_DURATION).as_nanos(), Relaxed);
        }
        Batch { slot, send_time: Instant::from_nanos(self.late_send_time_ns.load(Relaxed)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_instant(milliseconds: u64) -> Instant {
        Instant::default() + Duration::from_millis(milliseconds)
    }

    #[test]
    fn slot_clock_follows_a_later_reading_and_ignores_an_earlier_one() {
        let slots = TimeSlots::new(SlotMode::Always);
        slots.advance_clock(get_instant(900).as_nanos(), get_instant(100));
        slots.advance_clock(get_instant(500).as_nanos(), get_instant(101));
        assert_eq!(slots.read_clock(get_instant(102)), get_instant(902).as_nanos());
    }

    /// Returns the milliseconds after which slots start in a zone of 30 nodes that was idle, if that is within a second.
    /// The node has a search every 4 ms, and `calls_per_ms` calls.
    fn measure_start_delay(calls_per_ms: u64, is_bypassed: bool) -> Option<u64> {
        let slots = TimeSlots::new(SlotMode::Automatic);
        (0..100).for_each(|_| slots.record_round_trip(2 * MIN_ROUND_TRIP));
        let should_forward = |&delay: &u64| {
            slots.should_forward(30, get_instant(60_000 + delay), || 30, || is_bypassed, || delay * calls_per_ms)
        };
        (0..1000).step_by(4).find(should_forward)
    }

    #[test]
    fn slots_start_with_the_first_searches_of_a_high_rate_even_if_those_bypass_the_node() {
        assert_eq!(measure_start_delay(8, false), Some(16));
        assert_eq!(measure_start_delay(0, true), Some(16));
        assert_eq!(measure_start_delay(1, false), None);
    }

    #[test]
    fn search_of_one_or_two_nodes_is_not_forwarded() {
        let slots = TimeSlots::new(SlotMode::Automatic);
        (0..100).for_each(|_| slots.record_round_trip(2 * MIN_ROUND_TRIP));
        let should_forward = |node_count| slots.should_forward(30, get_instant(1000), || node_count, || false, || 9000);
        assert_eq!([30, 1, 2, 3].map(should_forward), [true, false, false, true]);
    }

    #[test]
    fn searches_of_a_slot_leave_after_its_end_and_late_ones_share_a_second_batch() {
        let slots = TimeSlots::new(SlotMode::Always);
        let slot = slots.get_current_slot(get_instant(100));
        let send_times = [100, 103, 105, 107, 110].map(|time| slots.schedule_search(slot, get_instant(time)).send_time);
        let first_batch = get_instant(104) + MIN_GRACE_TIME;
        assert_eq!(send_times, [first_batch, first_batch, get_instant(109), get_instant(109), get_instant(114)]);
    }
}
