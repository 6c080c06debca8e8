//! The work that waits, and the rule by which it is shed.

use std::collections::VecDeque;
use std::time::Duration;

use raftsearch_runtime::Instant;
use tokio::sync::oneshot;

use super::recent_count::RecentCount;
use super::{Grant, Lane};
use crate::tuning::queue::*;

pub(super) struct Waiter {
    pub tenant: Option<u64>,
    enqueued_at: Instant,
    /// Dropping it refuses the waiter.
    pub sender: oneshot::Sender<Grant>,
}

/// The waiters of one lane, oldest first.
///
/// A flow tolerates a long queue, so that a stall, a burst or clients that wait for their responses get no refusal. Once
/// that has *overflowed*, it keeps only the waiters that it serves in [`TARGET_DELAY`], for as long as it refuses any.
pub(super) struct Flow {
    waiters: VecDeque<Waiter>,
    /// When `waiters` last stopped being empty.
    busy_since: Instant,
    overflow_end: Instant,
    pub grants: RecentCount,
}

impl Default for Flow {
    fn default() -> Self {
        let (start, grants) = (Instant::default(), RecentCount::new(TARGET_DELAY));
        Self { waiters: VecDeque::new(), busy_since: start, overflow_end: start, grants }
    }
}

impl Flow {
    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    /// Returns whether nothing waits, and nothing has lately been refused.
    pub fn is_idle(&self, now: Instant) -> bool {
        self.is_empty() && !self.is_overflowing(now)
    }

    pub fn is_overflowing(&self, now: Instant) -> bool {
        now < self.overflow_end
    }

    pub fn get_oldest(&self) -> Option<&Waiter> {
        self.waiters.front()
    }

    /// Returns how long the oldest waiter has waited.
    pub fn get_delay(&self, now: Instant) -> Option<Duration> {
        self.get_oldest().map(|waiter| now - waiter.enqueued_at)
    }

    /// Returns for how long the flow has not been empty.
    pub fn get_busy_time(&self, now: Instant) -> Duration {
        if self.is_empty() { Duration::ZERO } else { now - self.busy_since }
    }

    /// Returns whether another waiter is refused. `must_overflow` means that a flow which is served earlier overflows.
    pub fn check_overflow(&mut self, must_overflow: bool, now: Instant) -> bool {
        if must_overflow && !self.is_overflowing(now) {
            self.begin_overflow(now);
        }
        let min_count = if self.is_overflowing(now) { MIN_OVERFLOW_WAITERS } else { MIN_WAITERS };
        let is_full = self.waiters.len() >= self.grants.get_count(now).max(min_count);
        is_full && self.record_overflow(now)
    }

    /// Records a full queue or a waiter's timeout. Returns whether that is an overflow, and not part of a burst.
    pub fn record_overflow(&mut self, now: Instant) -> bool {
        if self.is_overflowing(now) {
            self.overflow_end = now + BURST_TIME;
        } else if self.get_busy_time(now) >= BURST_TIME {
            self.begin_overflow(now);
        }
        self.is_overflowing(now)
    }

    fn begin_overflow(&mut self, now: Instant) {
        let kept_count = self.grants.get_count(now).max(MIN_OVERFLOW_WAITERS);
        self.waiters.drain(..self.waiters.len().saturating_sub(kept_count));
        self.overflow_end = now + BURST_TIME;
    }

    pub fn push_waiter(&mut self, tenant: Option<u64>, now: Instant) -> oneshot::Receiver<Grant> {
        if self.is_empty() {
            self.busy_since = now;
        }
        let (sender, receiver) = oneshot::channel();
        self.waiters.push_back(Waiter { tenant, enqueued_at: now, sender });
        receiver
    }

    /// Removes the oldest waiters while they have timed out or were cancelled.
    pub fn remove_closed_waiters(&mut self) {
        while self.waiters.pop_front_if(|waiter| waiter.sender.is_closed()).is_some() {}
    }
}

/// One flow for each lane, of one tenant or of all that are within their share.
#[derive(Default)]
pub(super) struct Flows {
    flows: [Flow; Lane::ALL.len()],
    reads_since_write: usize,
}

impl Flows {
    pub fn get_flow(&self, lane: Lane) -> &Flow {
        &self.flows[lane as usize]
    }

    pub fn get_flow_mut(&mut self, lane: Lane) -> &mut Flow {
        &mut self.flows[lane as usize]
    }

    pub fn has_waiters(&self) -> bool {
        !self.flows.iter().all(Flow::is_empty)
    }

    /// Returns whether the calls of started searches have waited for so long that new requests should wait too.
    pub fn has_late_calls(&self, now: Instant) -> bool {
        self.get_flow(Lane::Call).get_delay(now).is_some_and(|delay| delay >= MAX_CALL_DELAY)
    }

    /// Removes closed waiters, and returns whether any flow is not idle.
    pub fn retain_open_waiters(&mut self, now: Instant) -> bool {
        self.flows.iter_mut().for_each(Flow::remove_closed_waiters);
        !self.flows.iter().all(|flow| flow.is_idle(now))
    }

    /// Returns the lane, among those whose oldest waiter `may_start`, that is served next, and how overdue it is. That is
    /// the order of arrival, except that new requests let calls pass for [`MAX_CALL_DELAY`], and writes give way to reads.
    pub fn select_lane(&self, now: Instant, may_start: impl Fn(Lane, &Waiter) -> bool) -> Option<(Lane, Duration)> {
        let find_delay = |lane: Lane| {
            let waiter = self.get_flow(lane).get_oldest().filter(|waiter| may_start(lane, waiter))?;
            Some((lane, now - waiter.enqueued_at + if lane.is_request() { Duration::ZERO } else { MAX_CALL_DELAY }))
        };
        let is_write_due = self.reads_since_write >= READS_PER_WRITE;
        let requests = if is_write_due { [Lane::Write, Lane::Read] } else { [Lane::Read, Lane::Write] };
        let others = Lane::ALL.into_iter().filter(|lane| !lane.is_request()).filter_map(find_delay);
        others.chain(requests.into_iter().find_map(find_delay)).max_by_key(|&(_, delay)| delay)
    }

    pub fn pop_waiter(&mut self, lane: Lane) -> Option<Waiter> {
        match lane {
            Lane::Read => self.reads_since_write += 1,
            Lane::Write => self.reads_since_write = 0,
            _ => {}
        }
        self.get_flow_mut(lane).waiters.pop_front()
    }
}
