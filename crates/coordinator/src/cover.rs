//! Chooses the replicas that a search asks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::{ArcSwap, Guard};
use parking_lot::Mutex;
use raftsearch_model::{NodeId, ShardId};
use raftsearch_runtime::Instant;
use smallvec::SmallVec;

use crate::CollectionRoutes;

/// How long searches avoid a replica that could not serve one.
const AVOIDANCE: Duration = Duration::from_millis(500);
/// The cost of an avoided replica, which exceeds every distance.
const AVOIDANCE_COST: u32 = 4;

/// Shards that a search sends to one node, in ascending order.
pub(crate) type Assignment = (NodeId, Arc<[ShardId]>);

/// What a search needs to know of all placements together.
#[derive(Default)]
pub(crate) struct Cover {
    /// The requests of a search while every node responds.
    pub assignments: Vec<Assignment>,
    /// The nodes of each shard, nearest first.
    pub replicas: Vec<SmallVec<[NodeId; 4]>>,
    /// The shards that have had a forced recovery, with their epoch.
    pub epochs: Vec<(ShardId, u64)>,
    /// When the avoided replicas are tried again.
    expires_at: Option<Instant>,
}

#[derive(Default)]
struct Preferences {
    distances: BTreeMap<NodeId, u32>,
    /// When the avoidance of each replica ends.
    avoided_replicas: BTreeMap<(ShardId, NodeId), Instant>,
}

/// The cover, which is computed when its inputs change and not for each search.
#[derive(Default)]
pub(crate) struct CoverCache {
    cover: ArcSwap<Cover>,
    preferences: Mutex<Preferences>,
}

impl CollectionRoutes {
    pub(crate) fn get_cover(&self, now: Instant) -> Guard<Arc<Cover>> {
        let cover = self.cover.cover.load();
        if cover.expires_at.is_some_and(|expires_at| expires_at <= now)
            && let Some(mut preferences) = self.cover.preferences.try_lock()
        {
            // Avoidances that end soon end together, which bounds the rate of rebuilds.
            preferences.avoided_replicas.retain(|_, end| *end > now + AVOIDANCE / 2);
            self.rebuild_cover(&preferences);
        }
        cover
    }

    /// Keeps the next searches away from the replicas of `shards` on `node`, which may be recovering for minutes.
    pub(crate) fn avoid_replicas(&self, node: NodeId, shards: impl Iterator<Item = ShardId>, now: Instant) {
        let mut preferences = self.cover.preferences.lock();
        let previous_count = preferences.avoided_replicas.len();
        preferences.avoided_replicas.extend(shards.map(|shard| ((shard, node), now + AVOIDANCE)));
        if preferences.avoided_replicas.len() > previous_count {
            self.rebuild_cover(&preferences);
        }
    }

    pub(crate) fn set_distances(&self, distances: BTreeMap<NodeId, u32>) {
        let mut preferences = self.cover.preferences.lock();
        preferences.distances = distances;
        self.rebuild_cover(&preferences);
    }

    fn rebuild_cover(&self, preferences: &Preferences) {
        let shards: Vec<_> = (0..self.settings.shards).collect();
        let get_cost = |shard, node| {
            let is_avoided = preferences.avoided_replicas.contains_key(&(shard, node));
            Some(preferences.distances.get(&node)? + AVOIDANCE_COST * u32::from(is_avoided))
        };
        let (assignments, _) = self.assign_shards(&shards, get_cost);
        let replicas = shards.iter().map(|&shard| {
            let mut nodes = self.get_group(shard).get_placement().nodes.clone();
            nodes.sort_by_key(|&node| get_cost(shard, node).unwrap_or(u32::MAX));
            nodes
        });
        let replicas = replicas.collect();
        let epochs = shards.iter().map(|&shard| (shard, self.get_group(shard).get_placement()));
        let epochs = epochs
            .filter(|(_, placement)| placement.epoch > placement.first_epoch)
            .map(|(shard, placement)| (shard, placement.epoch))
            .collect();
        let expires_at = preferences.avoided_replicas.values().min().copied();
        self.cover.cover.store(Arc::new(Cover { assignments, replicas, epochs, expires_at }));
    }

    /// Gives each of `shards` to its replica with the lowest `get_cost`, and among equals to as few nodes as possible.
    /// Also returns the shards whose replicas all have the cost `None`.
    pub(crate) fn assign_shards(
        &self,
        shards: &[ShardId],
        get_cost: impl Fn(ShardId, NodeId) -> Option<u32>,
    ) -> (Vec<Assignment>, Vec<ShardId>) {
        let mut replica_counts = BTreeMap::<NodeId, usize>::new();
        for &shard in shards {
            for &node in &self.get_group(shard).get_placement().nodes {
                *replica_counts.entry(node).or_default() += 1;
            }
        }
        let mut assigned = BTreeMap::<NodeId, Vec<ShardId>>::new();
        let mut unassigned = Vec::new();
        for &shard in shards {
            let placement = self.get_group(shard).get_placement();
            let choices = placement.nodes.iter().filter_map(|&node| Some((get_cost(shard, node)?, node)));
            let best = choices.min_by_key(|&(cost, node)| {
                (cost, !assigned.contains_key(&node), std::cmp::Reverse(replica_counts.get(&node)))
            });
            match best {
                Some((_, node)) => assigned.entry(node).or_default().push(shard),
                None => unassigned.push(shard),
            }
        }
        (assigned.into_iter().map(|(node, shards)| (node, shards.into())).collect(), unassigned)
    }
}
