//! Time slots: when they pay, which slot is current, and when its owner sends its requests. See `journal/design/time-slots.md`.
//!
//! The nodes of a zone share a *slot clock*. Each node advances its own to any later reading in a message, so all follow
//! the fastest within a one-way delay. Clocks that disagree only make smaller batches.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use metrics::{Counter, counter};
use parking_lot::Mutex;
use raftsearch_model::NodeId;
use raftsearch_runtime::Instant;

use crate::cover::Cover;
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
/// A node coordinates its searches at once only while it receives at most this many search calls per second. A burst may
/// exceed that by `MAX_CALL_CREDITS`, and a longer excess counts for up to `MAX_CALL_DEBT`, so that a stall does not end it.
const MAX_DIRECT_CALL_RATE: f64 = 1000.0;
const MAX_CALL_CREDITS: f64 = 16.0;
const MAX_CALL_DEBT: f64 = 1000.0;
/// An owner sends the searches that have missed their slots at most this often in one rotation of the owners.
const LATE_ROUNDS_PER_ROTATION: u32 = 2;

/// Whether a node forwards searches to the owners of time slots. Every node serves as an owner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SlotMode {
    /// While the zone is large and the search rate high.
    #[default]
    Automatic,
    /// Never. Nor does the node pass searches on while it is slow.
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

/// A token bucket from which each search call to this node takes a credit.
struct CallBudget {
    credits: f64,
    update_time: Instant,
    call_count: u64,
}

pub(crate) struct TimeSlots {
    pub mode: SlotMode,
    /// How far the slot clock is ahead of the monotonic clock.
    clock_offset_ns: AtomicU64,
    grace_time: Quantile,
    /// When the last round of searches that have missed their slots is sent.
    late_send_time: Mutex<Instant>,
    call_budget: Mutex<CallBudget>,
    late_searches: Counter,
}

impl TimeSlots {
    pub fn new(mode: SlotMode) -> Self {
        Self {
            mode,
            clock_offset_ns: AtomicU64::new(0),
            grace_time: Quantile::new(LATE_FRACTION, MIN_GRACE_TIME, MAX_GRACE_TIME),
            late_send_time: Mutex::default(),
            call_budget: Mutex::new(CallBudget { credits: 0.0, update_time: Instant::default(), call_count: 0 }),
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

    /// Returns the nodes that own the slots in turn.
    pub fn select_owners<'a>(&self, cover: &'a Cover) -> &'a [NodeId] {
        if self.mode == SlotMode::Always { &cover.nodes } else { &cover.zone_nodes }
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
        let bypassing_count = if is_bypassed() { count_asked_nodes().min(owner_count) as u64 } else { 0 };
        let mut budget = self.call_budget.lock();
        let (call_count, elapsed) = (count_calls(), now - budget.update_time);
        let new_count = call_count.saturating_sub(budget.call_count) + bypassing_count;
        let credits = budget.credits + elapsed.as_secs_f64() * MAX_DIRECT_CALL_RATE - new_count as f64;
        let update_time = now.max(budget.update_time);
        *budget = CallBudget { credits: credits.clamp(-MAX_CALL_DEBT, MAX_CALL_CREDITS), update_time, call_count };
        drop(budget);
        credits < 0.0 && count_asked_nodes() >= MIN_ASKED_NODE_COUNT
    }

    /// Returns how long after `now` the round of `slot` leaves, which is 0 if it has left.
    fn compute_wait(&self, slot: TimeSlot, now: Instant) -> Duration {
        let send_time = slot.get_end() + self.grace_time.get_estimate().as_nanos() as u64;
        Duration::from_nanos(send_time.saturating_sub(self.read_clock(now)))
    }

    /// Records that a forwarded search has reached the owner of `slot`. Returns whether it has missed its round, and would
    /// probably reach that of another owner in time.
    pub fn record_arrival(&self, slot: TimeSlot, now: Instant) -> bool {
        let is_late = self.compute_wait(slot, now).is_zero();
        self.grace_time.record_sample(is_late);
        self.late_searches.increment(is_late.into());
        is_late
            && self.read_clock(now) < slot.get_end() + 2 * MAX_GRACE_TIME.as_nanos() as u64
            && self.grace_time.get_estimate() < MAX_GRACE_TIME
    }

    /// Returns when the first calls of a search of `slot` leave. `owner_count` nodes own the slots.
    pub fn schedule_search(&self, slot: TimeSlot, owner_count: usize, now: Instant) -> Instant {
        let wait = self.compute_wait(slot, now);
        if !wait.is_zero() {
            return now + wait;
        }
        let mut late_send_time = self.late_send_time.lock();
        if *late_send_time <= now {
            let interval = SLOT_DURATION * owner_count as u32 / LATE_ROUNDS_PER_ROTATION;
            *late_send_time = (now + SLOT_DURATION).max(*late_send_time + interval);
        }
        *late_send_time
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
        let should_forward = |&delay: &u64| {
            slots.should_forward(30, get_instant(60_000 + delay), || 30, || is_bypassed, || delay * calls_per_ms)
        };
        (0..1000).step_by(4).find(should_forward)
    }

    #[test]
    fn slots_start_with_the_first_searches_of_a_high_rate_even_if_those_bypass_the_node() {
        assert_eq!(measure_start_delay(8, false), Some(4));
        assert_eq!(measure_start_delay(0, true), Some(4));
        assert_eq!(measure_start_delay(1, false), None);
    }

    #[test]
    fn slots_outlast_a_stall_but_not_the_load() {
        let slots = TimeSlots::new(SlotMode::Automatic);
        let should_forward = |time| slots.should_forward(30, get_instant(time), || 30, || false, || 9000);
        assert_eq!([1000, 1500, 2100].map(should_forward), [true, true, false]);
    }

    #[test]
    fn search_of_one_or_two_nodes_is_not_forwarded() {
        let slots = TimeSlots::new(SlotMode::Automatic);
        let should_forward = |node_count| slots.should_forward(30, get_instant(1000), || node_count, || false, || 9000);
        assert_eq!([30, 1, 2, 3].map(should_forward), [true, false, false, true]);
    }

    #[test]
    fn searches_of_a_slot_leave_after_its_end_and_late_ones_share_two_rounds_per_rotation() {
        let slots = TimeSlots::new(SlotMode::Always);
        let slot = slots.get_current_slot(get_instant(100));
        let send_times = [100, 103, 105, 107, 110, 160].map(|time| slots.schedule_search(slot, 30, get_instant(time)));
        let [first, second, third] = [get_instant(104) + MIN_GRACE_TIME, get_instant(109), get_instant(169)];
        assert_eq!(send_times, [first, first, second, second, third, third]);
    }
}
