//! Measures the delays of the nodes that get no calls, and exchanges the delays of slow nodes with peers.
//! See `journal/design/node-delays.md`.

use std::time::Duration;

use raftsearch_admission::{NodeLoad, is_far_behind};
use raftsearch_model::{FormatVersion, NodeId};
use raftsearch_runtime::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cover::Cover;
use crate::protocol::{Request, Response, SharedDelay};
use crate::{CollectionRoutes, Coordinator};

/// A slow node passes its searches on to at most this many peers, and chooses others after each interval.
const HELPER_COUNT: u64 = 3;
const HELPER_INTERVAL: Duration = Duration::from_millis(100);

impl Coordinator {
    /// Returns the load of `node` to a caller that avoids a slow node, and therefore measures such a node anew.
    pub(crate) fn check_load(&self, node: NodeId, now: Instant) -> NodeLoad {
        let load = self.health.delays.get_load(node, now);
        if load == NodeLoad::Slow {
            self.measure_delay(node, now);
        }
        load
    }

    /// Returns whether `node` is alive and not slow.
    pub(crate) fn is_responsive(&self, node: NodeId, now: Instant) -> bool {
        self.cluster.is_node_alive(node) && self.check_load(node, now) != NodeLoad::Slow
    }

    /// Starts to measure the delay of `node`, unless it is fresh. At cluster version 5, a delay only expires.
    pub(crate) fn measure_delay(&self, node: NodeId, now: Instant) {
        if self.get_cluster_version() < FormatVersion::V6 {
            return;
        }
        let Some(deadline) = self.health.delays.begin_measurement(node, now) else { return };
        let (runtime, cluster, health) = (self.runtime.clone(), self.cluster.clone(), self.health.clone());
        self.search_metrics.delay_measurements.increment(1);
        self.runtime.spawn(async move {
            let mut call = cluster.call(node, Request::MeasureDelay, deadline);
            let response = match runtime.timeout_at(now + health.delays.get_slow_delay(), &mut call).await {
                Ok(response) => response,
                Err(_) => {
                    if health.delays.get_load(node, runtime.now()) != NodeLoad::Slow {
                        health.delays.record_stall(node, runtime.now());
                    }
                    call.await
                }
            };
            let end = runtime.now();
            let is_answered = matches!(response, Ok(Response::MeasureDelay));
            health.delays.end_measurement(node, is_answered.then_some(end - now), end);
        });
    }

    /// Returns a peer that should coordinate a search instead of this node, if this node is slow and that peer is not.
    pub(crate) fn choose_helper(&self, routes: &CollectionRoutes, now: Instant) -> Option<NodeId> {
        if self.check_load(self.node_id, now) != NodeLoad::Slow {
            return None;
        }
        let (cover, delays) = (routes.get_cover(now), &self.health.delays);
        let own_delay = delays.get_delay(self.node_id, now)?;
        let is_live_peer = |node: &&NodeId| **node != self.node_id && self.cluster.is_node_alive(**node);
        let peers = Vec::from_iter(cover.nodes.iter().filter(is_live_peer));
        let interval = now.as_nanos() / HELPER_INTERVAL.as_nanos() as u64;
        let first_index = xxh3_64_with_seed(&interval.to_le_bytes(), self.node_id) >> 1;
        let turn = self.runtime.random.generate_u64() >> 1;
        let get_peer = |offset: u64| {
            let index = (first_index + (turn + offset) % HELPER_COUNT).checked_rem(peers.len() as u64)?;
            Some(*peers[index as usize])
        };
        (0..HELPER_COUNT).filter_map(get_peer).find(|&peer| {
            self.measure_delay(peer, now);
            delays.get_delay(peer, now).is_some_and(|delay| is_far_behind(own_delay, delay))
        })
    }

    /// Returns what a peer should know of slow nodes.
    pub(crate) fn list_shared_delays(&self, cover: &Cover, now: Instant) -> Vec<SharedDelay> {
        let convert_delay = |(node, delay, time): (NodeId, Duration, Instant)| SharedDelay {
            node,
            delay_us: delay.as_micros() as u64,
            clock: self.slots.read_clock(time),
        };
        self.health.delays.list_shared_delays(&cover.nodes, now).into_iter().map(convert_delay).collect()
    }

    /// Takes over a peer's `delays` where they are newer. This node knows its own delay best.
    pub(crate) fn learn_delays(&self, delays: &[SharedDelay], now: Instant) {
        let own_clock = self.slots.read_clock(now);
        for delay in delays.iter().filter(|delay| delay.node != self.node_id) {
            let time = Instant::from_nanos(now.as_nanos().saturating_sub(own_clock.saturating_sub(delay.clock)));
            self.health.delays.set_delay(delay.node, Duration::from_micros(delay.delay_us), time);
        }
    }
}
