//! How long a call waits on its way to and in the queue of each node. See `journal/design/node-delays.md`.
//!
//! A node's *delay* is the latency of a call without its own work, so it is the same for cheap and costly searches.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use raftsearch_model::NodeId;
use raftsearch_runtime::Instant;

use crate::tuning::node_delays::*;

/// How a node's delay compares with the usual one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeLoad {
    /// Its delay is usual, or not known.
    Usual,
    /// It is spared the work that another node does at the same cost: coordinating and voting.
    Busy,
    /// It is also spared its searches, although one call to it then becomes several.
    Slow,
}

/// Times in nanoseconds. Concurrent updates may lose a sample.
#[derive(Default)]
struct Entry {
    delay: AtomicU64,
    /// Until when `delay` counts.
    expiry: AtomicU64,
    /// Until when peers are told of `delay`, because the node is or was slow.
    shared_until: AtomicU64,
    /// Before then, no further measurement starts.
    next_measurement: AtomicU64,
}

/// The delays that a coordinator has observed, or has learned from its peers.
pub struct NodeDelays {
    entries: Vec<Entry>,
    /// The mean delay of the other nodes.
    usual_delay_ns: AtomicU64,
    /// The latest `shared_until` of the entries.
    shared_until_ns: AtomicU64,
}

impl Default for NodeDelays {
    fn default() -> Self {
        let entries = std::iter::repeat_with(Entry::default).take(ENTRY_COUNT).collect();
        Self { entries, usual_delay_ns: AtomicU64::new(0), shared_until_ns: AtomicU64::new(0) }
    }
}

/// Returns whether a node with `delay` is so far behind one with `other_delay` that moving work to the latter pays.
pub fn is_far_behind(delay: Duration, other_delay: Duration) -> bool {
    delay > other_delay * SLOW_FACTOR + SLOW_MARGIN
}

impl NodeDelays {
    fn get_entry(&self, node: NodeId) -> &Entry {
        &self.entries[node as usize % ENTRY_COUNT]
    }

    fn get_usual_delay(&self) -> Duration {
        Duration::from_nanos(self.usual_delay_ns.load(Relaxed))
    }

    /// Returns the delay above which a node is slow.
    pub fn get_slow_delay(&self) -> Duration {
        self.get_usual_delay() * SLOW_FACTOR + SLOW_MARGIN
    }

    /// Returns the delay of `node`, unless it has not been observed lately.
    pub fn get_delay(&self, node: NodeId, now: Instant) -> Option<Duration> {
        let entry = self.get_entry(node);
        (now.as_nanos() < entry.expiry.load(Relaxed)).then(|| Duration::from_nanos(entry.delay.load(Relaxed)))
    }

    /// Compares the delay of `node` with the usual one, so an overload of all nodes moves no work.
    pub fn get_load(&self, node: NodeId, now: Instant) -> NodeLoad {
        match (self.get_delay(node, now).unwrap_or_default(), self.get_usual_delay()) {
            (delay, usual_delay) if is_far_behind(delay, usual_delay) => NodeLoad::Slow,
            (delay, usual_delay) if delay > usual_delay + usual_delay / 2 + BUSY_MARGIN => NodeLoad::Busy,
            _ => NodeLoad::Usual,
        }
    }

    /// Replaces the delay of `node` with one that was observed at `time`, unless a later observation is known.
    pub fn set_delay(&self, node: NodeId, delay: Duration, time: Instant) {
        let (entry, expiry) = (self.get_entry(node), (time + MAX_AGE).as_nanos());
        if entry.expiry.fetch_max(expiry, Relaxed) > expiry {
            return;
        }
        entry.delay.store(delay.as_nanos() as u64, Relaxed);
        if is_far_behind(delay, self.get_usual_delay()) {
            entry.shared_until.store(expiry, Relaxed);
            self.shared_until_ns.fetch_max(expiry, Relaxed);
        }
    }

    /// Adds the delay of a batch to that of another `node`, and to the usual delay.
    pub fn record_batch(&self, node: NodeId, delay: Duration, now: Instant) {
        let usual_delay = self.get_usual_delay();
        // One slow node must not make its own delay the usual one.
        let sample = delay.min(self.get_slow_delay());
        self.usual_delay_ns.store(((usual_delay * (SMOOTHING - 1) + sample) / SMOOTHING).as_nanos() as u64, Relaxed);
        self.set_delay(node, (delay + self.get_delay(node, now).unwrap_or(usual_delay)) / 2, now);
    }

    /// Records that `node` answers no calls, which makes it slow whatever the usual delay is.
    pub fn record_stall(&self, node: NodeId, now: Instant) {
        self.set_delay(node, self.get_slow_delay() * 2, now);
    }

    /// Returns a deadline for measuring the delay of `node`, unless it is fresh or a measurement is in progress. Without
    /// calls, nothing else shows that a slow node has recovered.
    pub fn begin_measurement(&self, node: NodeId, now: Instant) -> Option<Instant> {
        let (entry, deadline) = (self.get_entry(node), now + MEASUREMENT_TIMEOUT);
        let is_fresh = (now + (MAX_AGE - MEASUREMENT_INTERVAL)).as_nanos() < entry.expiry.load(Relaxed);
        let begin = |time: u64| (!is_fresh && time <= now.as_nanos()).then_some(deadline.as_nanos());
        entry.next_measurement.fetch_update(Relaxed, Relaxed, begin).is_ok().then_some(deadline)
    }

    /// Ends a measurement, which has no `delay` if it has failed.
    pub fn end_measurement(&self, node: NodeId, delay: Option<Duration>, now: Instant) {
        match delay {
            Some(delay) => self.set_delay(node, delay, now),
            None => self.record_stall(node, now),
        }
        self.get_entry(node).next_measurement.store(0, Relaxed);
    }

    /// Returns the delay and the time of its observation for each of `nodes` that is or was lately slow. It returns none
    /// if many are slow, since the cause is then probably this node.
    pub fn list_shared_delays(&self, nodes: &[NodeId], now: Instant) -> Vec<(NodeId, Duration, Instant)> {
        if now.as_nanos() >= self.shared_until_ns.load(Relaxed) {
            return Vec::new();
        }
        let describe_node = |&node: &NodeId| {
            let entry = self.get_entry(node);
            let time = Instant::from_nanos(entry.expiry.load(Relaxed).saturating_sub(MAX_AGE.as_nanos() as u64));
            Some((node, self.get_delay(node, now).filter(|_| now.as_nanos() < entry.shared_until.load(Relaxed))?, time))
        };
        let delays = Vec::from_iter(nodes.iter().filter_map(describe_node));
        let slow_count = delays.iter().filter(|(_, delay, _)| is_far_behind(*delay, self.get_usual_delay())).count();
        if slow_count <= nodes.len().div_ceil(MAX_SHARED_DIVISOR) { delays } else { Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Instant = Instant::from_nanos(1_000_000_000);
    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Returns the load of node 0 after many batches.
    fn compute_load(delay_ms: u32, peer_delay_ms: u32) -> NodeLoad {
        let delays = NodeDelays::default();
        for node in (0..10).cycle().take(2000) {
            delays.record_batch(node, MILLISECOND * if node == 0 { delay_ms } else { peer_delay_ms }, START);
        }
        delays.get_load(0, START)
    }

    #[test]
    fn load_is_relative_to_the_other_nodes() {
        let loads = [(2, 1), (8, 1), (30, 1), (80, 70), (900, 70)].map(|(own, peers)| compute_load(own, peers));
        assert_eq!(loads, [NodeLoad::Usual, NodeLoad::Busy, NodeLoad::Slow, NodeLoad::Usual, NodeLoad::Slow]);
    }

    #[test]
    fn slow_node_is_measured_by_one_call_at_a_time_until_it_recovers() {
        let (delays, later) = (NodeDelays::default(), START + MEASUREMENT_INTERVAL);
        delays.record_stall(1, START);
        assert_eq!([START, later, later].map(|now| delays.begin_measurement(1, now).is_some()), [false, true, false]);
        delays.end_measurement(1, None, later);
        assert_eq!([later, later + MAX_AGE].map(|now| delays.get_load(1, now)), [NodeLoad::Slow, NodeLoad::Usual]);
        assert!(delays.begin_measurement(1, later + MEASUREMENT_INTERVAL).is_some());
        delays.end_measurement(1, Some(MILLISECOND), later + MEASUREMENT_INTERVAL);
        assert_eq!(delays.get_load(1, later + MEASUREMENT_INTERVAL), NodeLoad::Usual);
    }

    #[test]
    fn peers_learn_of_a_stall_and_of_its_end_but_not_of_a_stall_of_all_nodes() {
        let ([observer, peer], nodes) = ([(); 2].map(|()| NodeDelays::default()), Vec::from_iter(0..8));
        let share_delays = |source: &NodeDelays, target: &NodeDelays, now| {
            for (node, delay, time) in source.list_shared_delays(&nodes, now) {
                target.set_delay(node, delay, time);
            }
            target.get_load(3, now)
        };
        observer.record_stall(3, START);
        assert_eq!(share_delays(&observer, &peer, START), NodeLoad::Slow);
        let later = START + MILLISECOND;
        peer.end_measurement(3, Some(MILLISECOND), later);
        assert_eq!(share_delays(&observer, &peer, later), NodeLoad::Usual);
        assert_eq!(share_delays(&peer, &observer, later), NodeLoad::Usual);
        nodes.iter().for_each(|&node| observer.record_stall(node, later + MILLISECOND));
        assert_eq!(share_delays(&observer, &peer, later + MILLISECOND), NodeLoad::Usual);
    }
}
