//! The JSON forms of the responses that describe the cluster and its collections.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{CollectionSettings, NodeStatus, ReindexStatus, ShardStatus};

/// The members of the cluster.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = Cluster)]
pub struct ClusterJson {
    /// The nodes, in ascending order of id.
    pub nodes: Vec<NodeStatus>,
}

/// The names of all collections.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = CollectionList)]
pub struct CollectionListJson {
    /// The names, in ascending order.
    pub collections: Vec<String>,
    /// For an API key with `collections`, those of its names that are aliases of other collections than the listed ones.
    /// It is omitted if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub aliases: Vec<String>,
}

/// A collection.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = Collection)]
pub struct CollectionJson {
    /// The collection's name.
    pub name: String,
    /// The settings.
    #[serde(flatten)]
    pub settings: CollectionSettings,
    /// The shard count before the splits, with which a repeated creation also succeeds. It is omitted in the response to a change, and if it equals `shards`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub initial_shards: Option<u32>,
    /// The live documents of all tenants. The response to a change omits it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub document_count: Option<u64>,
    /// The reindex in progress. It is omitted if there is none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reindex: Option<ReindexStatus>,
    /// Why the cluster has cancelled the last reindex. It is omitted if it has not.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reindex_error: Option<String>,
    /// What searches miss until the collection is reindexed with the current analyzer version, and the request that does so.
    /// It is omitted if a reindex would improve nothing, and in the response to a change.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reindex_recommendation: Option<String>,
    /// The restore that created the collection. It is omitted if there was none, and in the response to a change.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restore: Option<crate::RestoreStatus>,
    /// The ids of the backups that unfinished restore jobs are writing to the collection. It is omitted if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub restoring_backups: Vec<String>,
    /// The position in the metadata's log at which the last `restore --merge` into the collection began. It is omitted if there was none since cluster version 5 and the last reindex.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_merge_index: Option<u64>,
    /// The role, and the progress of a follower. It is omitted if no role has ever been set, and in the response to a change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub role: Option<crate::RoleStatus>,
}

/// The shards of a collection.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = ShardList)]
pub struct ShardListJson {
    /// The shards, in ascending order.
    pub shards: Vec<ShardStatus>,
}

/// The response to a request that has no other result.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = Success)]
pub struct SuccessJson {
    /// Always true.
    pub ok: bool,
}
