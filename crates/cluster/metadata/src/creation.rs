//! Turns a request into a new collection, or compares it with an existing one.

use raftsearch_model::limits::MAX_SHARDS;
use raftsearch_model::{
    CollectionId, CollectionRequest, CollectionSettings, EPOCH_SHIFT, Error, ErrorCode, FormatVersion, LogIndex,
    NodeId, Result, Routing,
};
use raftsearch_routing::{ShardMap, TenantSizes};

use crate::placement::place_shards;
use crate::{ClusterState, Collection};

const DEFAULT_SHARDS_PER_NODE: usize = 4;
const DEFAULT_REPLICA_COUNT: usize = 3;

/// Resolves the defaults of `request` and places its shards. A node receives a replica only if no node with a higher
/// `get_condition` can take it.
pub fn plan_collection<Condition: Ord>(
    state: &ClusterState,
    id: CollectionId,
    name: &str,
    request: CollectionRequest,
    analyzer_version: u32,
    get_condition: impl Fn(NodeId) -> Condition,
) -> Result<Collection> {
    let shards = request.get_shard_count();
    let CollectionRequest {
        dimensions,
        vector_type,
        metric,
        replicas,
        multi_tenant,
        analyzer,
        field_weights,
        first_epoch,
        routing,
        tenant_sizes,
        boundaries,
        max_shard_documents,
        initial_shards,
        role,
        ..
    } = request;
    // In epoch 0, a version that a client has from the primary would match another write of the promoted standby.
    let first_epoch = first_epoch.max((!role.is_primary()).into());
    if state.aliases.contains_key(name) {
        return Err(Error::new(ErrorCode::AlreadyExists, format!("\"{name}\" is the name of an alias")));
    }
    state.check_name_unreserved(name)?;
    let node_count = state.count_active_nodes();
    routing.check(multi_tenant, state.version)?;
    let shards = shards.unwrap_or(MAX_SHARDS.min(DEFAULT_SHARDS_PER_NODE * node_count) as u32);
    let replicas = replicas.unwrap_or(DEFAULT_REPLICA_COUNT.min(node_count) as u32);
    state.check_replica_count(replicas)?;
    if let Some(count) = initial_shards {
        state.version.check_feature(FormatVersion::V5, "`initial_shards`")?;
        if !(1..=shards).contains(&count) {
            return Err(Error::invalid_request(format!("`initial_shards` is {count}, but must be 1 to {shards}")));
        }
    }
    let shard_map = match routing {
        Routing::Hash => ShardMap::create_hashed(shards),
        Routing::Tenant if boundaries.is_empty() => TenantSizes::from_iter(tenant_sizes).create_shard_map(shards),
        Routing::Tenant => ShardMap::from_boundaries(&boundaries)
            .map_err(|error| Error::invalid_request(format!("`boundaries` is invalid: {error}")))?,
    };
    let settings = CollectionSettings {
        dimensions,
        vector_type,
        metric,
        shards,
        replicas,
        multi_tenant,
        routing,
        analyzer,
        max_shard_documents,
        analyzer_version,
        field_weights,
    };
    settings.check_vector_type(state.version)?;
    settings.check_max_shard_documents(state.version)?;
    let mut shards = place_shards(state, &settings, get_condition);
    shards.iter_mut().for_each(|placement| placement.configuration_index = first_epoch << EPOCH_SHIFT);
    let mut collection = Collection {
        id,
        name: name.to_owned(),
        settings,
        first_group: 0,
        first_epoch,
        is_dropping: false,
        shards,
        shard_map: shard_map.into(),
        initial_shard_count: None,
        last_merge_index: None,
    };
    collection.set_initial_shard_count(state, initial_shards);
    Ok(collection)
}

impl Collection {
    /// Returns the shard count that a user has last asked for, without the splits since then.
    pub fn get_initial_shard_count(&self) -> u32 {
        // Each split adds two ids and one shard.
        self.initial_shard_count.unwrap_or((2 * self.settings.shards).saturating_sub(self.shards.len() as u32))
    }

    /// Lets a new generation keep the initial shard `count` of the one that it copies, if `state` can store that.
    pub fn set_initial_shard_count(&mut self, state: &ClusterState, count: Option<u32>) {
        self.initial_shard_count =
            count.filter(|&count| count != self.settings.shards && state.version >= FormatVersion::V5);
    }
}

impl ClusterState {
    /// Fails if a shard of the planned `collection` needs the vote of a disk that a forced recovery has named as lost,
    /// because it could never elect a leader.
    pub fn check_founders(&self, collection: &Collection) -> Result<()> {
        for founders in collection.shards.iter().map(|placement| &placement.target.voters) {
            let lost_nodes = Vec::from_iter(founders.iter().filter(|node| self.lost_nodes.contains(node)));
            if 2 * lost_nodes.len() >= founders.len() {
                let message = format!(
                    "a new shard of {} replicas has no majority without the nodes {lost_nodes:?}, which a forced recovery \
                     has named as lost; start them on empty directories, or add new nodes and drain them",
                    founders.len()
                );
                return Err(Error::new(ErrorCode::NoQuorum, message));
            }
        }
        Ok(())
    }

    /// Returns the log index at which the shards of `collection` began. Two restores of one backup begin in the same epoch,
    /// even in clusters that know nothing of each other, and so do their reindexes. From version 3 on, the collection's
    /// random id therefore selects an index in the first half of that epoch.
    pub fn compute_first_index(&self, collection: &Collection) -> LogIndex {
        let has_offset = self.get_initial_version(collection) >= FormatVersion::V3;
        let offset = if has_offset { compute_index_offset(collection.id, collection.first_epoch) } else { 0 };
        (collection.first_epoch << EPOCH_SHIFT) + offset
    }
}

/// Returns the offset of the first log index in each epoch of a generation that began at version 3 or later.
pub fn compute_index_offset(id: CollectionId, first_epoch: u64) -> LogIndex {
    if first_epoch > 0 { id % (1 << (EPOCH_SHIFT - 1)) } else { 0 }
}

/// Checks that `request` asks for `existing`. An omitted count matches any, because its default follows the node count.
/// The ranges are not compared, because a reindex changes them.
pub fn check_equal_settings(existing: &Collection, request: &CollectionRequest) -> Result<()> {
    let settings = &existing.settings;
    let describe = |value: &dyn std::fmt::Debug| format!("{value:?}").to_lowercase();
    // The request that created the collection still matches it after splits.
    let requested_shards = request.get_shard_count().filter(|&count| count != existing.get_initial_shard_count());
    let fields = [
        ("dimensions", describe(&settings.dimensions), describe(&request.dimensions)),
        ("vector_type", describe(&settings.vector_type), describe(&request.vector_type)),
        ("metric", describe(&settings.metric), describe(&request.metric)),
        ("shards", describe(&settings.shards), describe(&requested_shards.unwrap_or(settings.shards))),
        (
            "max_shard_documents",
            describe(&settings.max_shard_documents.unwrap_or(0)),
            describe(&request.max_shard_documents.or(settings.max_shard_documents).unwrap_or(0)),
        ),
        ("replicas", describe(&settings.replicas), describe(&request.replicas.unwrap_or(settings.replicas))),
        ("multi_tenant", describe(&settings.multi_tenant), describe(&request.multi_tenant)),
        ("routing", describe(&settings.routing), describe(&request.routing)),
        ("analyzer", describe(&settings.analyzer), describe(&request.analyzer)),
        ("field_weights", format!("{:?}", settings.field_weights), format!("{:?}", request.field_weights)),
    ];
    match fields.into_iter().find(|(_, actual, requested)| actual != requested) {
        None => Ok(()),
        Some((field, actual, requested)) => Err(Error::new(
            ErrorCode::AlreadyExists,
            format!("collection \"{}\" exists with `{field}` {actual}, but the request has {requested}", existing.name),
        )),
    }
}
