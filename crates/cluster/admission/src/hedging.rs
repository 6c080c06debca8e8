//! Decides whether the work of a late call goes to other replicas.
//!
//! A hedge helps only if the late node is an exception. When the query is costly or the whole cluster is busy, all calls
//! are late, and hedges would add load without saving time.

use raftsearch_model::NodeId;
use raftsearch_runtime::Instant;

use crate::NodeHealth;
use crate::tuning::hedging::*;
use crate::tuning::node_health::MAX_HEDGE_DELAY;

/// The calls of one step of a search. Each has a *weight*, which is proportional to its work.
#[derive(Default)]
pub struct StepProgress {
    started_at: Instant,
    sent_weight: f32,
    answered_weight: f32,
    /// When the step has taken twice the time in which half of its work was answered.
    straggling_at: Option<Instant>,
}

impl StepProgress {
    /// Starts a step without calls.
    pub fn new(now: Instant) -> Self {
        Self { started_at: now, sent_weight: 0.0, answered_weight: 0.0, straggling_at: None }
    }

    /// Counts a call that was sent.
    pub fn record_call(&mut self, weight: f32) {
        self.sent_weight += weight;
    }

    /// Counts a response that arrived at `now`. Returns whether it is the one that completes half of the work.
    pub fn record_response(&mut self, weight: f32, now: Instant) -> bool {
        self.answered_weight += weight;
        let is_median = self.straggling_at.is_none() && self.answered_weight * 2.0 >= self.sent_weight;
        if is_median {
            self.straggling_at = Some(now + (now - self.started_at));
        }
        is_median
    }

    /// Returns whether the calls that are still unanswered at `now` are far behind the others.
    pub fn has_stragglers(&self, now: Instant) -> bool {
        self.straggling_at.is_some_and(|instant| instant <= now)
    }
}

/// What becomes of a late call.
#[derive(Clone, Copy)]
pub enum Hedge {
    /// Its work goes to other replicas.
    Now,
    /// It is awaited until this instant, and then examined again.
    NotBefore(Instant),
}

impl NodeHealth {
    /// Returns [`Hedge::Now`] if the late call to the live `node` that is awaited since `sent_at` is an exception.
    pub fn examine_late_call(&self, node: NodeId, sent_at: Instant, has_stragglers: bool, now: Instant) -> Hedge {
        let is_exception = has_stragglers || self.is_silent(node, now) || now - sent_at >= MAX_HEDGE_DELAY;
        if is_exception { Hedge::Now } else { Hedge::NotBefore(now + RECHECK_INTERVAL) }
    }

    /// Decides on the exceptionally late calls of one message to `node`, which together search `share` of a collection.
    pub fn decide_hedge(&self, node: NodeId, share: f64, now: Instant) -> Hedge {
        let is_silent = self.is_silent(node, now);
        if is_silent {
            self.delays.record_stall(node, now);
        }
        // A node that still answers is busy, and the other replicas probably are too.
        let is_affordable = (is_silent || self.try_repeat_work(share)) && self.try_acquire_hedge();
        if is_affordable { Hedge::Now } else { Hedge::NotBefore(now + MAX_HEDGE_DELAY / 2) }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn calls_straggle_after_twice_the_time_of_the_first_half() {
        let get_instant = |milliseconds| Instant::default() + Duration::from_millis(milliseconds);
        let mut step = StepProgress::new(get_instant(100));
        (0..4).for_each(|_| step.record_call(1.0));
        step.record_response(1.0, get_instant(101));
        assert!(!step.has_stragglers(get_instant(200)));
        step.record_response(1.0, get_instant(110));
        step.record_response(1.0, get_instant(119));
        assert!(!step.has_stragglers(get_instant(119)));
        assert!(step.has_stragglers(get_instant(120)));
    }

    #[test]
    fn quick_answers_for_the_edges_of_a_tenant_make_no_straggler() {
        let get_instant = |milliseconds| Instant::default() + Duration::from_millis(milliseconds);
        let mut step = StepProgress::new(get_instant(100));
        [0.1, 0.8, 0.1].into_iter().for_each(|weight| step.record_call(weight));
        assert!(!step.record_response(0.1, get_instant(101)) && !step.record_response(0.1, get_instant(101)));
        assert!(!step.has_stragglers(get_instant(130)));
        assert!(step.record_response(0.8, get_instant(130)));
    }
}
