//! Chooses the replicas that a search asks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};
use parking_lot::Mutex;
use raftsearch_model::{NodeId, ShardId};
use raftsearch_runtime::Instant;
use smallvec::SmallVec;

use crate::CollectionRoutes;
use crate::penalty::Penalty;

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
    avoidances: BTreeMap<NodeId, Avoidance>,
}

/// The replicas of one node that could not serve a search. They are tried again together.
#[derive(Default)]
struct Avoidance {
    shards: BTreeSet<ShardId>,
    penalty: Penalty,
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
            let ended = preferences.avoidances.values_mut().filter(|avoidance| !avoidance.penalty.is_active(now));
            ended.for_each(|avoidance| avoidance.shards.clear());
            self.rebuild_cover(&preferences);
        }
        cover
    }

    /// Keeps the next searches away from the replicas of `shards` on `node`, which may be down or recovering for minutes.
    pub(crate) fn avoid_replicas(&self, node: NodeId, shards: impl Iterator<Item = ShardId>, now: Instant) {
        let mut preferences = self.cover.preferences.lock();
        let avoidance = preferences.avoidances.entry(node).or_default();
        let previous_count = avoidance.shards.len();
        avoidance.shards.extend(shards);
        if avoidance.shards.len() > previous_count {
            avoidance.penalty.impose(now);
            self.rebuild_cover(&preferences);
        }
    }

    pub(crate) fn set_distances(&self, distances: BTreeMap<NodeId, u32>) {
        let mut preferences = self.cover.preferences.lock();
        preferences.avoidances.retain(|node, _| distances.contains_key(node));
        preferences.distances = distances;
        self.rebuild_cover(&preferences);
    }

    fn rebuild_cover(&self, preferences: &Preferences) {
        let shards: Vec<_> = (0..self.settings.shards).collect();
        let get_cost = |shard, node| {
            let is_avoided =
                preferences.avoidances.get(&node).is_some_and(|avoidance| avoidance.shards.contains(&shard));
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
        let active = preferences.avoidances.values().filter(|avoidance| !avoidance.shards.is_empty());
        let expires_at = active.map(|avoidance| avoidance.penalty.get_end()).min();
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
