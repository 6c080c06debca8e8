//! Where a collection's replicas are, and which of them a search asks.

use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::ArcSwap;
use raftsearch_analyzer::Analyzer;
use raftsearch_model::{CollectionId, CollectionSettings, Error, ErrorCode, NodeId, Result, ShardId};
use smallvec::SmallVec;

use crate::attempts::PendingWrites;
use crate::leader::GroupRoute;

/// The nodes of one Raft group.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Placement {
    /// The nodes that have or are receiving a replica, with the preferred leader first.
    pub nodes: SmallVec<[NodeId; 4]>,
    /// The recovery epoch.
    pub epoch: u64,
}

/// Shards that a search sends to one node, in ascending order.
pub(crate) type Assignment = (NodeId, Arc<[ShardId]>);

/// What a search needs to know of all placements together.
#[derive(Default)]
pub(crate) struct Cover {
    /// The requests of a search while every node is well.
    pub assignments: Vec<Assignment>,
    /// The shards whose recovery epoch is not 0, with that epoch.
    pub epochs: Vec<(ShardId, u64)>,
}

pub(crate) struct ShardRoute {
    pub group: GroupRoute,
    pub pending_writes: PendingWrites,
}

/// A coordinator's state for one collection. There is one per collection and process, because it numbers the writes.
pub struct CollectionRoutes {
    /// The collection's unique id.
    pub id: CollectionId,
    /// The collection's name.
    pub name: String,
    /// The group of shard 0.
    pub first_group: u64,
    /// The collection's settings.
    pub settings: CollectionSettings,
    pub(crate) analyzer: Analyzer,
    pub(crate) shards: Vec<ShardRoute>,
    pub(crate) cover: ArcSwap<Cover>,
}

impl CollectionRoutes {
    /// Creates routes without placements.
    pub fn new(id: CollectionId, name: String, first_group: u64, settings: CollectionSettings) -> Result<Self> {
        let analyzer = Analyzer::new(&settings.analyzer, settings.analyzer_version)?;
        let shards = (first_group..first_group + u64::from(settings.shards))
            .map(|group| ShardRoute { group: GroupRoute::new(group), pending_writes: PendingWrites::default() })
            .collect();
        Ok(Self { id, name, first_group, settings, analyzer, shards, cover: ArcSwap::default() })
    }

    /// Sets each shard's placement. Searches prefer the nodes with the lowest `get_distance`.
    pub fn set_placements(&self, placements: Vec<Placement>, get_distance: impl Fn(NodeId) -> u32) {
        let epochs = (0..).zip(&placements).map(|(shard, placement)| (shard, placement.epoch));
        let epochs = epochs.filter(|&(_, epoch)| epoch > 0).collect();
        for (route, placement) in self.shards.iter().zip(placements) {
            route.group.set_placement(placement);
        }
        let shards: Vec<_> = (0..self.settings.shards).collect();
        let (assignments, _) = self.assign_shards(&shards, |_, node| Some(get_distance(node)));
        self.cover.store(Arc::new(Cover { assignments, epochs }));
    }

    pub(crate) fn get_group(&self, shard: ShardId) -> &GroupRoute {
        &self.shards[shard as usize].group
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

    pub(crate) fn create_dropped_error(&self) -> Error {
        Error::new(ErrorCode::CollectionNotFound, format!("collection \"{}\" was dropped", self.name))
    }

    /// Creates an error that names `shards`, which are in ascending order.
    pub(crate) fn create_shard_error(&self, code: ErrorCode, shards: Vec<ShardId>) -> Error {
        const MAX_LISTED_SHARDS: usize = 8;
        let cause = match code {
            ErrorCode::TokenNotReached => "no replica reached the position of `tokens` by the deadline",
            _ => "no replica could serve the request by the deadline",
        };
        let listed = &shards[..shards.len().min(MAX_LISTED_SHARDS)];
        let message = format!(
            "{cause} for {} of {} shards of collection \"{}\", starting with {listed:?}",
            shards.len(),
            self.settings.shards,
            self.name
        );
        Error { code, message, unreachable_shards: shards }
    }
}
