//! Where a collection's replicas are.

use std::sync::Arc;

use parking_lot::Mutex;
use raftsearch_analyzer::Analyzer;
use raftsearch_model::{
    CollectionId, CollectionSettings, EPOCH_SHIFT, Error, ErrorCode, LogIndex, NodeId, Position, Result, SearchRequest,
    ShardId, Token,
};
use raftsearch_routing::{ShardMap, Span, StaleRoute};
use raftsearch_runtime::Instant;
use smallvec::SmallVec;

use crate::attempts::PendingWrites;
use crate::children::ChildStart;
use crate::cover::CoverCache;
use crate::generation::Generation;
use crate::leader::GroupRoute;
use crate::probes::ProbeQueue;
use crate::protocol::SplitRoute;
use crate::shared_rounds::SharedRounds;
use crate::synonyms::CollectionSynonyms;

/// The nodes of one Raft group.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Placement {
    /// The nodes that have or are receiving a replica, with the preferred leader first.
    pub nodes: SmallVec<[NodeId; 4]>,
    /// The recovery epoch.
    pub epoch: u64,
    /// The recovery epoch in which the group began.
    pub first_epoch: u64,
}

pub(crate) struct ShardRoute {
    pub group: GroupRoute,
    pub pending_writes: PendingWrites,
    /// A read index and the last entry through it, so that polling the feed of an idle shard needs no further call.
    pub last_entry: Mutex<Option<(LogIndex, Position)>>,
    pub start: ChildStart,
}

/// A coordinator's state for one collection. It numbers the writes, so a process creates it once for each collection.
pub struct CollectionRoutes {
    /// The collection's unique id.
    pub id: CollectionId,
    /// The collection's name.
    pub name: String,
    /// The number by which peer messages name the generation. Shard 0 has that group until it is split.
    pub first_group: u64,
    /// The collection's settings.
    pub settings: CollectionSettings,
    /// The range and the group of each shard.
    pub shard_map: Arc<ShardMap>,
    /// How the shards relate to those that they replace.
    pub generation: Generation,
    pub(crate) analyzer: Analyzer,
    pub(crate) synonyms: CollectionSynonyms,
    pub(crate) shards: Arc<[Arc<ShardRoute>]>,
    pub(crate) cover: CoverCache,
    pub(crate) probes: ProbeQueue,
    /// The rounds that ask for the read indexes of all shards.
    pub(crate) read_index_rounds: SharedRounds<Vec<Option<LogIndex>>>,
    /// The rounds of [`crate::Coordinator::fetch_split_routes`].
    pub(crate) split_rounds: SharedRounds<Vec<(u64, SplitRoute)>>,
    pub(crate) last_feed_read: Mutex<Option<Instant>>,
    /// It is set once every shard is known to record its deletions.
    pub(crate) feed_support: std::sync::OnceLock<()>,
}

impl CollectionRoutes {
    /// Creates routes without placements.
    pub fn new(id: CollectionId, name: String, shard_map: Arc<ShardMap>, settings: CollectionSettings) -> Result<Self> {
        let analyzer = Analyzer::new(&settings.analyzer, settings.analyzer_version)?;
        let shards = shard_map
            .iter_groups()
            .map(|group| {
                Arc::new(ShardRoute {
                    group: GroupRoute::new(group),
                    pending_writes: PendingWrites::default(),
                    last_entry: Mutex::default(),
                    start: ChildStart::default(),
                })
            })
            .collect();
        Ok(Self {
            id,
            name,
            first_group: shard_map.get_group(0),
            shard_map,
            settings,
            generation: Generation::default(),
            analyzer,
            synonyms: CollectionSynonyms::default(),
            shards,
            cover: CoverCache::default(),
            probes: ProbeQueue::default(),
            read_index_rounds: SharedRounds::default(),
            split_rounds: SharedRounds::default(),
            last_feed_read: Mutex::default(),
            feed_support: Default::default(),
        })
    }

    /// Returns routes to the same shards that share the numbering of writes. They need [`Self::set_placements`].
    pub fn derive_routes(&self, settings: CollectionSettings) -> Result<Self> {
        self.derive_split_routes(self.shard_map.clone(), settings)
    }

    /// Like [`Self::derive_routes`], for a `shard_map` that splits may have extended.
    pub fn derive_split_routes(&self, shard_map: Arc<ShardMap>, settings: CollectionSettings) -> Result<Self> {
        let routes = Self::new(self.id, self.name.clone(), shard_map, settings)?;
        let select_route = |(group, new_route)| {
            self.shard_map.find_group_shard(group).map_or(new_route, |it| &self.shards[it as usize])
        };
        let shards = routes.shard_map.iter_groups().zip(routes.shards.iter()).map(select_route).cloned().collect();
        Ok(Self { shards, last_feed_read: Mutex::new(self.get_last_feed_read()), ..routes })
    }

    /// Returns the shards that can hold the tenants of `request`.
    pub fn find_search_span(&self, request: &SearchRequest) -> Span {
        self.shard_map.find_search_span(request)
    }

    /// Fails unless each key of `span` is in the range of exactly one of `shards`.
    pub(crate) fn check_coverage(&self, span: &Span, shards: impl IntoIterator<Item = ShardId>) -> Result<()> {
        let describe = |cause: StaleRoute| Error {
            unreachable_shards: span.get_shards().to_vec(),
            ..cause.into_error(&self.name)
        };
        self.shard_map.check_coverage(span, shards).map_err(describe)
    }

    /// Sets each shard's placement. Searches prefer the nodes with the lowest `get_distance`, from 0 to 3. Those up to 1
    /// form the coordinator's zone.
    pub fn set_placements(&self, placements: Vec<Placement>, get_distance: impl Fn(NodeId) -> u32) {
        let distances =
            placements.iter().flat_map(|placement| &placement.nodes).map(|&node| (node, get_distance(node))).collect();
        for (route, placement) in self.shards.iter().zip(placements) {
            route.group.set_placement(placement);
        }
        self.set_distances(distances);
    }

    /// Returns the token of `position` in `shard`.
    pub(crate) fn create_token(&self, shard: ShardId, position: raftsearch_model::Position) -> Token {
        self.shard_map.create_token(self.id, shard, position)
    }

    /// Returns a token that stands for no write.
    pub fn create_initial_token(&self) -> Token {
        let shard = self.shard_map.get_first_shard();
        self.create_token(shard, (self.get_group(shard).get_placement().epoch << EPOCH_SHIFT).into())
    }

    /// Returns the route of `shard`.
    pub fn get_group(&self, shard: ShardId) -> &GroupRoute {
        &self.shards[shard as usize].group
    }

    pub(crate) fn create_dropped_error(&self) -> Error {
        StaleRoute::Fenced.into_error(&self.name)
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
            self.shard_map.count_shards(),
            self.name
        );
        Error { unreachable_shards: shards, ..Error::new(code, message) }
    }
}
