//! Takes work away from the nodes that answer later than the rest of their zone. See `journal/design/load-balancing.md`.
//!
//! The nodes of a zone are equally far away and only calls with equal parts of a search are compared, so latencies
//! differ by the nodes' speed and queues. A slow node first loses its time slots and its votes, which costs nothing. Only a node with a long queue is also left
//! out of some searches, because its one request then becomes several.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::{ArcSwap, Guard};
use parking_lot::Mutex;
use raftsearch_model::NodeId;
use raftsearch_runtime::{HashMap, Instant};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::slots::TimeSlot;

/// This is added to both latencies of a ratio, so that differences that no client would notice move nothing.
const LATENCY_SLACK: Duration = Duration::from_millis(2);
/// A sample is capped at this ratio, so that a single stall has little weight.
const MAX_RATIO: f32 = 4.0;
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// The weight of one interval's mean in a node's slowness.
const SMOOTHING: f32 = 1.0 / 8.0;
/// Observations of this age are ignored.
const MAX_AGE: Duration = Duration::from_secs(5);

/// A fraction that rises linearly with a node's slowness.
struct Ramp {
    /// The slowness at which the fraction leaves 0, and that at which it reaches `max_fraction`.
    slowness: (f32, f32),
    max_fraction: f32,
    seed: u64,
}

/// A node keeps some slots, so that it observes its peers too.
const SKIPPED_SLOTS: Ramp = Ramp { slowness: (1.15, 1.5), max_fraction: 0.875, seed: 1 };
/// A node keeps some searches, which show when it has recovered.
const DIVERTED_SEARCHES: Ramp = Ramp { slowness: (1.8, 3.0), max_fraction: 0.75, seed: 2 };

impl Ramp {
    /// All coordinators draw the same number for a slot, so those with similar observations decide alike.
    fn includes_slot(&self, slowness: f32, node: NodeId, slot: TimeSlot) -> bool {
        let (start, end) = self.slowness;
        let fraction = ((slowness - start) / (end - start)).min(1.0) * self.max_fraction;
        let draw = || xxh3_64_with_seed(&slot.0.to_le_bytes(), node << 2 | self.seed) as f32 / u64::MAX as f32;
        fraction > 0.0 && draw() < fraction
    }
}

/// Each node's *slowness*: the smoothed ratio of its latency to the median of the same step.
#[derive(Default)]
pub(crate) struct ShareTable {
    slowness: HashMap<NodeId, f32>,
    update_time: Instant,
}

impl ShareTable {
    /// Returns whether `node` is spared the work of `slot` that another node can do at the same cost.
    pub fn is_skipped(&self, node: NodeId, slot: TimeSlot) -> bool {
        self.slowness.get(&node).is_some_and(|&slowness| SKIPPED_SLOTS.includes_slot(slowness, node, slot))
    }

    /// Returns whether `node` is so much slower than its peers that it is left out of some searches.
    pub fn is_outlier(&self, node: NodeId) -> bool {
        self.slowness.get(&node).is_some_and(|&slowness| slowness > DIVERTED_SEARCHES.slowness.0)
    }

    /// Returns whether the searches of `slot` ask other replicas instead of `node`.
    pub fn is_diverted(&self, node: NodeId, slot: TimeSlot) -> bool {
        self.slowness.get(&node).is_some_and(|&slowness| DIVERTED_SEARCHES.includes_slot(slowness, node, slot))
    }
}

#[derive(Default)]
struct Interval {
    start: Instant,
    /// The sum and the count of each node's ratios.
    ratios: HashMap<NodeId, (f32, f32)>,
}

/// One coordinator's observations, for one collection.
#[derive(Default)]
pub(crate) struct Shares {
    table: ArcSwap<ShareTable>,
    interval: Mutex<Interval>,
}

impl Shares {
    pub fn get_table(&self) -> Guard<Arc<ShareTable>> {
        self.table.load()
    }

    /// Forgets old observations. Searches of few nodes add none, so they would never show that a node has recovered.
    pub fn expire_table(&self, now: Instant) {
        let table = self.table.load();
        if !table.slowness.is_empty() && now - table.update_time >= MAX_AGE {
            self.table.store(Arc::default());
        }
    }

    /// Records how long one step of a search has waited for each of some nodes that are equally far away.
    pub fn record_latencies(&self, latencies: &mut [(Duration, NodeId)], now: Instant) {
        let median = latencies.select_nth_unstable(latencies.len() / 2).1.0;
        // The other searches of a slot have nearly the same latencies.
        let Some(mut interval) = self.interval.try_lock() else { return };
        if now - interval.start >= UPDATE_INTERVAL {
            self.update_table(&std::mem::replace(&mut *interval, Interval { start: now, ..Interval::default() }), now);
        }
        for &(latency, node) in &*latencies {
            let (sum, count) = interval.ratios.entry(node).or_default();
            *sum += (latency + LATENCY_SLACK).div_duration_f32(median + LATENCY_SLACK).min(MAX_RATIO);
            *count += 1.0;
        }
    }

    fn update_table(&self, interval: &Interval, now: Instant) {
        let mut slowness = HashMap::default();
        if now - interval.start < MAX_AGE {
            slowness.clone_from(&self.table.load().slowness);
            for (_, value) in slowness.iter_mut().filter(|(node, _)| !interval.ratios.contains_key(node)) {
                *value += (1.0 - *value) * (now - interval.start).div_duration_f32(MAX_AGE);
            }
            for (&node, &(sum, count)) in &interval.ratios {
                let value = slowness.entry(node).or_insert(1.0);
                *value += (sum / count - *value) * SMOOTHING;
            }
        }
        metrics::gauge!("raftsearch_search_max_slowness").set(slowness.values().copied().fold(1.0, f32::max));
        self.table.store(Arc::new(ShareTable { slowness, update_time: now }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns in how many of 1,000 slots node 0 is skipped and diverted after it has taken `latency_ms` for 5 s, while its
    /// peers took `peer_latency_ms`.
    fn count_slots(shares: &Shares, now: &mut Instant, latency_ms: u64, peer_latency_ms: u64) -> (usize, usize) {
        for _ in 0..50 {
            *now += UPDATE_INTERVAL;
            let get_latency = |node| Duration::from_millis(if node == 0 { latency_ms } else { peer_latency_ms });
            shares.record_latencies(&mut Vec::from_iter((0..9).map(|node| (get_latency(node), node))), *now);
        }
        let (table, slots) = (shares.get_table(), (0..1000).map(TimeSlot));
        assert!(!slots.clone().any(|slot| table.is_skipped(1, slot) || table.is_diverted(1, slot)));
        let skipped_count = slots.clone().filter(|&slot| table.is_skipped(0, slot)).count();
        (skipped_count, slots.filter(|&slot| table.is_diverted(0, slot)).count())
    }

    #[test]
    fn slow_node_loses_slots_before_searches_keeps_some_of_both_and_recovers() {
        let (shares, now) = (&Shares::default(), &mut Instant::default());
        assert_eq!(count_slots(shares, now, 100, 100), (0, 0));
        assert!(matches!(count_slots(shares, now, 130, 100), (300..450, 0)));
        assert!(matches!(count_slots(shares, now, 900, 100), (830..920, 700..800)));
        assert_eq!(count_slots(shares, now, 10, 10), (0, 0));
    }

    #[test]
    fn slowness_expires_without_comparable_calls() {
        let (shares, now) = (&Shares::default(), &mut Instant::default());
        count_slots(shares, now, 900, 100);
        shares.expire_table(*now + MAX_AGE / 2);
        assert!(shares.get_table().is_outlier(0));
        shares.expire_table(*now + MAX_AGE);
        assert!(!shares.get_table().is_outlier(0));

        count_slots(shares, now, 900, 100);
        for _ in 0..100 {
            *now += UPDATE_INTERVAL;
            shares.record_latencies(&mut Vec::from_iter((1..9).map(|node| (UPDATE_INTERVAL, node))), *now);
        }
        assert!(!shares.get_table().is_outlier(0));
    }
}
