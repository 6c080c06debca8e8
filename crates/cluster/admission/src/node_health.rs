//! Which nodes are silent, how long a call may take, and how many hedges are affordable.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use raftsearch_model::NodeId;
use raftsearch_runtime::{Instant, WorkBudget};

use crate::NodeDelays;
use crate::tuning::node_health::*;

/// Times in nanoseconds. Concurrent updates may lose a sample, which does not bias a mean.
#[derive(Default)]
struct Observations {
    last_response: AtomicU64,
    /// The earliest start of the calls since the last response, or 0 if there was none.
    awaited_since: AtomicU64,
}

/// What this coordinator has observed of other nodes.
pub struct NodeHealth {
    /// Decides which nodes searches avoid.
    pub delays: NodeDelays,
    nodes: Vec<Observations>,
    mean_latency_ns: AtomicU64,
    hedge_credits: WorkBudget,
    /// For the hedges of searches that responsive nodes are still working on.
    work_credits: WorkBudget,
    retry_credits: WorkBudget,
}

impl Default for NodeHealth {
    fn default() -> Self {
        let nodes = std::iter::repeat_with(Observations::default).take(NODE_SLOT_COUNT).collect();
        Self {
            delays: NodeDelays::default(),
            nodes,
            mean_latency_ns: AtomicU64::new(0),
            hedge_credits: WorkBudget::new(MAX_CREDITS),
            work_credits: WorkBudget::new(MAX_WORK_CREDITS),
            retry_credits: WorkBudget::new(MAX_RETRY_CREDITS),
        }
    }
}

impl NodeHealth {
    fn get_observations(&self, node: NodeId) -> &Observations {
        &self.nodes[node as usize % NODE_SLOT_COUNT]
    }

    /// Returns how much later than usual a call may answer if such calls take `usual_latency`.
    pub fn compute_allowance(&self, usual_latency: Duration) -> Duration {
        let mean_latency = Duration::from_nanos(self.mean_latency_ns.load(Relaxed));
        usual_latency.saturating_sub(mean_latency) * HEDGE_LATENCY_FACTOR as u32
    }

    /// Records a call to a remote node. `awaited_from` is its sending time plus its allowance. The time in which no call
    /// is awaited does not count as the node's silence.
    pub fn record_request(&self, node: NodeId, awaited_from: Instant) {
        let awaited_since = &self.get_observations(node).awaited_since;
        if !(1..=awaited_from.as_nanos()).contains(&awaited_since.load(Relaxed)) {
            awaited_since.store(awaited_from.as_nanos(), Relaxed);
        }
    }

    /// Records the response of a remote node.
    pub fn record_response(&self, node: NodeId, sent_at: Instant, now: Instant) {
        let observations = self.get_observations(node);
        observations.last_response.store(now.as_nanos(), Relaxed);
        observations.awaited_since.store(0, Relaxed);
        let sum_ns = self.mean_latency_ns.load(Relaxed) * (LATENCY_SMOOTHING - 1);
        let sample_ns = (now - sent_at).min(MAX_HEDGE_DELAY).as_nanos() as u64;
        self.mean_latency_ns.store((sum_ns + sample_ns) / LATENCY_SMOOTHING, Relaxed);
        self.hedge_credits.deposit(1);
    }

    /// Whether `node` has answered no call for twice the hedge delay.
    pub fn is_silent(&self, node: NodeId, now: Instant) -> bool {
        let Observations { last_response, awaited_since, .. } = self.get_observations(node);
        let silent_since = Instant::from_nanos(last_response.load(Relaxed).max(awaited_since.load(Relaxed)));
        now - silent_since >= (self.get_hedge_delay() * 2).clamp(MIN_FAULT_LATENCY, MAX_HEDGE_DELAY)
    }

    /// Returns the latency at which a call is late.
    pub fn get_hedge_delay(&self) -> Duration {
        Duration::from_nanos(self.mean_latency_ns.load(Relaxed) * HEDGE_LATENCY_FACTOR)
            .clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }

    /// Records that a node has searched the fraction `share` of a collection.
    pub fn record_work(&self, share: f64) {
        self.work_credits.deposit((share * WORK_CREDITS_PER_SEARCH) as i64);
    }

    /// Pays for searching the fraction `share` of a collection a second time, or returns false.
    pub(crate) fn try_repeat_work(&self, share: f64) -> bool {
        self.work_credits.try_withdraw((share * WORK_CREDITS_PER_SEARCH * REPEATED_WORK_COST) as i64)
    }

    /// Records a search that has succeeded.
    pub fn record_search(&self) {
        self.retry_credits.deposit(1);
    }

    /// Pays for offering a refused call to other replicas, or returns false.
    pub fn try_acquire_retry(&self) -> bool {
        self.retry_credits.try_withdraw(RETRY_COST)
    }

    /// Pays for one hedge, or returns false if the budget is used up.
    pub fn try_acquire_hedge(&self) -> bool {
        self.hedge_credits.try_withdraw(self.get_hedge_cost())
    }

    /// Pays for a further call of a hedge that has begun, if necessary with later credits.
    pub fn charge_hedge(&self) {
        self.hedge_credits.overdraw(self.get_hedge_cost());
    }

    fn get_hedge_cost(&self) -> i64 {
        if self.get_hedge_delay() < MAX_HEDGE_DELAY { HEDGE_COST } else { BUSY_HEDGE_COST }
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
            health.record_response(1, Instant::default(), Instant::default());
        }
        assert!(health.try_acquire_hedge());
        assert!(!health.try_acquire_hedge());
    }

    #[test]
    fn a_busy_cluster_affords_a_tenth_of_the_hedges() {
        let health = NodeHealth::default();
        (0..200).for_each(|_| health.record_response(1, Instant::default(), Instant::default() + MAX_HEDGE_DELAY));
        assert_eq!(std::iter::repeat_with(|| health.try_acquire_hedge()).take_while(|&paid| paid).count(), 100);
    }

    #[test]
    fn silence_counts_from_the_first_unanswered_call() {
        let get_instant = |milliseconds| Instant::default() + Duration::from_millis(milliseconds);
        let health = NodeHealth::default();
        health.record_response(1, get_instant(100), get_instant(100));
        health.record_request(1, get_instant(500));
        assert!(!health.is_silent(1, get_instant(505)));
        health.record_request(1, get_instant(600));
        assert!(health.is_silent(1, get_instant(605)));
    }

    #[test]
    fn call_within_its_allowance_does_not_make_its_node_silent() {
        let (health, mut now) = (NodeHealth::default(), Instant::default() + Duration::from_secs(1));
        let (large_node, small_node, latency) = (1, 2, Duration::from_millis(30));
        for _ in 0..100 {
            (0..50).for_each(|_| health.record_response(small_node, now, now));
            let allowance = health.compute_allowance(latency);
            health.record_request(large_node, now + allowance);
            assert!(!health.is_silent(large_node, now + latency));
            health.record_response(large_node, now, now + latency);
            now += latency;
        }

        // A short call beside the long one reveals a stall as early as ever.
        health.record_request(large_node, now + health.compute_allowance(latency));
        health.record_request(large_node, now);
        assert!(health.is_silent(large_node, now + latency));
    }
}
