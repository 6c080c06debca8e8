//! Which nodes a search avoids, and when it hedges.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use raftsearch_model::NodeId;
use raftsearch_runtime::{HashMap, Instant};

use crate::Coordinator;

/// How long a node is avoided after a late response or a refusal.
const PENALTY: Duration = Duration::from_millis(200);
/// The shortest and the longest wait before a request is hedged.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(10);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(40);
/// A request is late after this multiple of the mean latency.
const HEDGE_LATENCY_FACTOR: u64 = 4;
/// The weight of a new sample in the mean latency is one over this.
const LATENCY_SMOOTHING: u64 = 64;
/// Each response earns one credit, and a hedge costs this many, so hedges add at most 10% to the load.
const HEDGE_COST: i64 = 10;
/// The credits that can be saved for a burst of hedges.
const MAX_CREDITS: i64 = 1000 * HEDGE_COST;

/// What this coordinator has observed of other nodes.
#[derive(Default)]
pub(crate) struct NodeHealth {
    penalties: parking_lot::RwLock<HashMap<NodeId, Instant>>,
    /// When the last penalty ends, in nanoseconds. It keeps searches off the lock while all nodes are well.
    last_penalty_end: AtomicU64,
    mean_latency_ns: AtomicU64,
    spent_credits: AtomicI64,
}

impl NodeHealth {
    pub fn is_penalized(&self, node: NodeId, now: Instant) -> bool {
        now.as_nanos() < self.last_penalty_end.load(Relaxed)
            && self.penalties.read().get(&node).is_some_and(|&end| now < end)
    }

    pub fn penalize(&self, node: NodeId, now: Instant) {
        let end = now + PENALTY;
        self.penalties.write().insert(node, end);
        self.last_penalty_end.fetch_max(end.as_nanos(), Relaxed);
    }

    /// Records a remote response. Concurrent calls may lose a sample, which does not bias the mean.
    pub fn record_response(&self, latency: Duration) {
        let sample = latency.min(MAX_HEDGE_DELAY).as_nanos() as u64;
        let mean = self.mean_latency_ns.load(Relaxed);
        self.mean_latency_ns.store((mean * (LATENCY_SMOOTHING - 1) + sample) / LATENCY_SMOOTHING, Relaxed);
        if self.spent_credits.load(Relaxed) > 0 {
            self.spent_credits.fetch_sub(1, Relaxed);
        }
    }

    pub fn get_hedge_delay(&self) -> Duration {
        Duration::from_nanos(self.mean_latency_ns.load(Relaxed) * HEDGE_LATENCY_FACTOR)
            .clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }

    /// Pays for one hedge, or returns false if the budget is used up.
    pub fn try_acquire_hedge(&self) -> bool {
        self.spent_credits
            .fetch_update(Relaxed, Relaxed, |spent| (spent + HEDGE_COST <= MAX_CREDITS).then_some(spent + HEDGE_COST))
            .is_ok()
    }
}

impl Coordinator {
    /// Whether `node` is alive and has not been late or refused lately.
    pub(crate) fn is_responsive(&self, node: NodeId, now: Instant) -> bool {
        self.cluster.is_node_alive(node) && !self.health.is_penalized(node, now)
    }

    /// Penalizes `node` for a late response, and returns whether its work may be sent elsewhere.
    pub(crate) fn try_hedge(&self, node: NodeId, now: Instant) -> bool {
        self.health.penalize(node, now);
        let may_hedge = !self.cluster.is_node_alive(node) || self.health.try_acquire_hedge();
        self.search_metrics.hedges.increment(u64::from(may_hedge));
        may_hedge
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn responses_refill_the_hedge_budget() {
        let health = NodeHealth::default();
        assert_eq!(std::iter::repeat_with(|| health.try_acquire_hedge()).take_while(|&paid| paid).count(), 1000);
        for _ in 0..HEDGE_COST {
            health.record_response(Duration::from_millis(1));
        }
        assert!(health.try_acquire_hedge());
        assert!(!health.try_acquire_hedge());
    }

    #[test]
    fn penalty_applies_to_one_node_and_expires() {
        let (health, start) = (NodeHealth::default(), Instant::from_nanos(1));
        health.penalize(2, start);
        assert!(health.is_penalized(2, start + PENALTY / 2));
        assert!(!health.is_penalized(3, start));
        assert!(!health.is_penalized(2, start + PENALTY));
    }
}
