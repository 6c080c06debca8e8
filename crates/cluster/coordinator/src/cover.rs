//! Chooses the replicas that a search asks.

use std::borrow::Cow;
use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};
use parking_lot::Mutex;
use raftsearch_admission::Penalty;
use raftsearch_model::{NodeId, ShardId};
use raftsearch_routing::Span;
use raftsearch_runtime::{HashMap, HashSet, Instant};
use smallvec::SmallVec;

use crate::CollectionRoutes;

/// The cost of an avoided replica, which exceeds every distance.
const AVOIDANCE_COST: u32 = 4;
/// The greatest distance of a node in the coordinator's zone.
const MAX_ZONE_DISTANCE: u32 = 1;

/// Shards that a search sends to one node, in ascending order.
pub(crate) type Assignment = (NodeId, Arc<[ShardId]>);

/// A shard and its usable replicas, each with its cost, cheapest first.
type Choices = (ShardId, SmallVec<[(u32, NodeId); 4]>);

/// What a search needs to know of all placements together.
#[derive(Default)]
pub(crate) struct Cover {
    /// The requests of a search of all shards while every node responds.
    pub assignments: Vec<Assignment>,
    /// By shard, its node in `assignments`.
    assigned_nodes: Vec<Option<NodeId>>,
    shard_count: usize,
    /// The nodes of each shard, nearest first.
    pub replicas: Vec<SmallVec<[NodeId; 4]>>,
    /// The nodes with a replica, and those of them in the coordinator's zone, in ascending order.
    pub nodes: Vec<NodeId>,
    pub zone_nodes: Vec<NodeId>,
    /// The shards that have had a forced recovery, with their epoch.
    pub epochs: Vec<(ShardId, u64)>,
    /// When the avoided replicas are tried again.
    expires_at: Option<Instant>,
}

impl Cover {
    /// Returns the requests of a search of `span` while every node responds, by ascending node.
    pub fn select_assignments(&self, span: &Span) -> Cow<'_, [Assignment]> {
        if span.get_shards().len() == self.shard_count {
            return Cow::Borrowed(&self.assignments);
        }
        let find_node = |&shard: &ShardId| Some(((*self.assigned_nodes.get(shard as usize)?)?, shard));
        let mut pairs: SmallVec<[_; 16]> = span.get_shards().iter().filter_map(find_node).collect();
        pairs.sort_unstable();
        let groups = pairs.chunk_by(|left, right| left.0 == right.0);
        groups.map(|group| (group[0].0, group.iter().map(|&(_, shard)| shard).collect())).collect()
    }
}

#[derive(Default)]
struct Preferences {
    distances: HashMap<NodeId, u32>,
    avoidances: HashMap<NodeId, Avoidance>,
}

/// The replicas of one node that could not serve a search. They are tried again together.
#[derive(Default)]
struct Avoidance {
    shards: HashSet<ShardId>,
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

    pub(crate) fn set_distances(&self, distances: HashMap<NodeId, u32>) {
        let mut preferences = self.cover.preferences.lock();
        preferences.avoidances.retain(|node, _| distances.contains_key(node));
        preferences.distances = distances;
        self.rebuild_cover(&preferences);
    }

    fn rebuild_cover(&self, preferences: &Preferences) {
        let get_cost = |shard, node| {
            let is_avoided =
                preferences.avoidances.get(&node).is_some_and(|avoidance| avoidance.shards.contains(&shard));
            Some(preferences.distances.get(&node)? + AVOIDANCE_COST * u32::from(is_avoided))
        };
        let choices: Vec<_> = self.shard_map.iter_shards().map(|shard| self.list_choices(shard, get_cost)).collect();
        let (assignments, _) = assign_choices(&choices);
        let mut replicas = vec![SmallVec::new(); self.shard_map.get_id_limit()];
        for (shard, nodes) in &choices {
            replicas[*shard as usize] = nodes.iter().map(|&(_, node)| node).collect();
        }
        let mut assigned_nodes = vec![None; replicas.len()];
        for (node, shards) in &assignments {
            shards.iter().for_each(|&shard| assigned_nodes[shard as usize] = Some(*node));
        }
        let shard_count = choices.len();
        let epochs = self.shard_map.iter_shards().map(|shard| (shard, self.get_group(shard).get_placement()));
        let epochs = epochs
            .filter(|(_, placement)| placement.epoch > placement.first_epoch)
            .map(|(shard, placement)| (shard, placement.epoch))
            .collect();
        let active = preferences.avoidances.values().filter(|avoidance| !avoidance.shards.is_empty());
        let expires_at = active.map(|avoidance| avoidance.penalty.get_end()).min();
        let mut nodes: Vec<_> = preferences.distances.keys().copied().collect();
        nodes.sort_unstable();
        let zone_nodes =
            nodes.iter().copied().filter(|node| preferences.distances[node] <= MAX_ZONE_DISTANCE).collect();
        self.cover.cover.store(Arc::new(Cover {
            assignments,
            assigned_nodes,
            shard_count,
            replicas,
            nodes,
            zone_nodes,
            epochs,
            expires_at,
        }));
    }

    /// Gives each of `shards` to its replica with the lowest `get_cost`, and among equals to as few nodes as possible.
    /// Also returns the shards whose replicas all have the cost `None`.
    pub(crate) fn assign_shards(
        &self,
        shards: &[ShardId],
        get_cost: impl Fn(ShardId, NodeId) -> Option<u32>,
    ) -> (Vec<Assignment>, Vec<ShardId>) {
        assign_choices(&shards.iter().map(|&shard| self.list_choices(shard, &get_cost)).collect::<Vec<_>>())
    }

    fn list_choices(&self, shard: ShardId, get_cost: impl Fn(ShardId, NodeId) -> Option<u32>) -> Choices {
        let placement = self.get_group(shard).get_placement();
        let mut nodes: SmallVec<_> =
            placement.nodes.iter().filter_map(|&node| Some((get_cost(shard, node)?, node))).collect();
        nodes.sort_by_key(|&(cost, _)| cost);
        (shard, nodes)
    }
}

/// See [`CollectionRoutes::assign_shards`].
fn assign_choices(choices: &[Choices]) -> (Vec<Assignment>, Vec<ShardId>) {
    // For each node, the number of shards for which it is among the cheapest, and the shards that it gets.
    let mut nodes = HashMap::<NodeId, (usize, Vec<ShardId>)>::default();
    for node in choices.iter().flat_map(iter_cheapest_nodes) {
        nodes.entry(node).or_default().0 += 1;
    }
    let mut unassigned = Vec::new();
    for choice @ &(shard, _) in choices {
        let best = iter_cheapest_nodes(choice).min_by_key(|node| {
            let (count, shards) = &nodes[node];
            (shards.is_empty(), std::cmp::Reverse(*count))
        });
        match best {
            Some(node) => nodes.entry(node).or_default().1.push(shard),
            None => unassigned.push(shard),
        }
    }
    let assigned = nodes.into_iter().filter(|(_, (_, shards))| !shards.is_empty());
    let mut assignments: Vec<Assignment> = assigned.map(|(node, (_, shards))| (node, shards.into())).collect();
    assignments.sort_unstable_by_key(|&(node, _)| node);
    (assignments, unassigned)
}

fn iter_cheapest_nodes((_, nodes): &Choices) -> impl Iterator<Item = NodeId> {
    nodes.iter().take_while(|(cost, _)| *cost == nodes[0].0).map(|&(_, node)| node)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_go_to_their_cheapest_replicas_on_few_nodes() {
        let costs: [&[(u32, NodeId)]; 4] = [&[(1, 2), (1, 4)], &[(1, 3), (1, 4)], &[(0, 1), (1, 4)], &[]];
        let choices: Vec<Choices> = (0..).zip(costs.map(SmallVec::from_slice)).collect();
        assert_eq!(assign_choices(&choices), (vec![(1, [2].into()), (4, [0, 1].into())], vec![3]));
    }
}
