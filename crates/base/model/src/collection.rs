//! Collection settings.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use crate::{CollectionId, FieldWeights, ReindexStatus, Role, RoleStatus, Routing, RoutingKey, VectorType};

/// How vectors are compared. A higher score is always better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    /// Cosine similarity.
    #[default]
    Cosine,
    /// Dot product.
    Dot,
    /// Negated squared Euclidean distance.
    L2,
}

/// A request to create a collection. Its JSON form has the same fields.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CollectionRequest {
    /// The length of every vector.
    pub dimensions: u32,
    /// The type in which vectors are stored; by default `f32`.
    #[serde(default, deserialize_with = "deserialize_or_default", skip_serializing_if = "VectorType::is_f32")]
    pub vector_type: VectorType,
    /// How vectors are compared.
    #[serde(default, deserialize_with = "deserialize_or_default")]
    pub metric: Metric,
    /// The shard count; by default 4 per node.
    pub shards: Option<u32>,
    /// The replicas per shard; by default 3, or the node count if that is smaller.
    pub replicas: Option<u32>,
    /// Whether every document and search names a tenant.
    #[serde(default, deserialize_with = "deserialize_or_default")]
    pub multi_tenant: bool,
    /// How documents are assigned to shards; by default `hash`. `tenant` needs `multi_tenant`.
    #[serde(default, deserialize_with = "deserialize_or_default", skip_serializing_if = "Routing::is_hash")]
    pub routing: Routing,
    /// Under `tenant` routing, the expected document count of each tenant, from which the ranges are cut. By default the
    /// ranges have equal widths, and each tenant lies in one shard.
    #[serde(default, deserialize_with = "deserialize_or_default", skip_serializing_if = "BTreeMap::is_empty")]
    pub tenant_sizes: BTreeMap<String, u64>,
    /// In place of `tenant_sizes`, the first routing key of each shard but shard 0, in ascending order. A restore sets it.
    #[serde(default, deserialize_with = "deserialize_or_default", skip_serializing_if = "Vec::is_empty")]
    pub boundaries: Vec<RoutingKey>,
    /// A shard with more documents is split. By default the cluster chooses under `tenant` routing, and splits none under `hash`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_shard_documents: Option<u32>,
    /// The analyzer's name; by default `standard`.
    #[serde(default = "get_default_analyzer", deserialize_with = "deserialize_analyzer")]
    pub analyzer: String,
    /// Weights of named text fields, which a search may override.
    #[serde(default, deserialize_with = "deserialize_or_default")]
    #[schema(value_type = BTreeMap<String, f64>)]
    pub field_weights: FieldWeights,
    /// The recovery epoch in which the shards begin; by default 0. A restore raises it, so that no version is reused.
    #[serde(default, deserialize_with = "deserialize_or_default")]
    pub first_epoch: u64,
    /// The `initial_shards` of the collection that a restore copies. It needs cluster version 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub initial_shards: Option<u32>,
    /// The role with which a new collection begins; by default `primary`. A `standby` begins in an epoch above 0.
    #[serde(default, deserialize_with = "deserialize_or_default", skip_serializing_if = "Role::is_primary")]
    pub role: Role,
    /// The restore that creates the collection at cluster version 3, which has no restore jobs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restore: Option<RestoreStatus>,
}

/// The restore that created a collection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RestoreStatus {
    /// The id of the collection that was backed up, or a random one if the restore left out tenants.
    #[schema(value_type = u64)]
    pub source: CollectionId,
    /// The id of the backup, with which an interrupted restore continues.
    pub backup: Option<String>,
    /// Whether the restore was limited to this collection.
    #[serde(default)]
    pub is_single_collection: bool,
    /// The only tenant of the restore, until it has finished.
    pub tenant: Option<String>,
    /// The first 64 bits of the SHA-256 of each tenant that the command excludes, until the restore has finished.
    #[serde(default)]
    pub excluded_digests: Vec<u64>,
    /// Until it is true, backups leave the collection out.
    pub is_finished: bool,
}

impl CollectionRequest {
    /// Returns the shard count that `shards` or `boundaries` asks for.
    pub fn get_shard_count(&self) -> Option<u32> {
        self.shards.or((!self.boundaries.is_empty()).then_some(self.boundaries.len() as u32 + 1))
    }

    /// Creates a request with the default value of every other setting.
    pub fn new(dimensions: u32) -> Self {
        Self {
            dimensions,
            vector_type: VectorType::default(),
            metric: Metric::default(),
            shards: None,
            replicas: None,
            multi_tenant: false,
            routing: Routing::Hash,
            tenant_sizes: BTreeMap::new(),
            boundaries: Vec::new(),
            max_shard_documents: None,
            analyzer: get_default_analyzer(),
            field_weights: FieldWeights::new(),
            first_epoch: 0,
            initial_shards: None,
            role: Role::Primary,
            restore: None,
        }
    }
}

/// Reads `null` as an absent field.
fn deserialize_or_default<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Option::deserialize(deserializer).map(Option::unwrap_or_default)
}

fn deserialize_analyzer<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    Ok(Option::deserialize(deserializer)?.unwrap_or_else(get_default_analyzer))
}

fn get_default_analyzer() -> String {
    "standard".to_owned()
}

/// The settings of a collection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CollectionSettings {
    /// The length of every vector.
    pub dimensions: u32,
    /// The type in which vectors are stored.
    #[serde(default, with = "crate::tagged")]
    pub vector_type: VectorType,
    /// How vectors are compared.
    pub metric: Metric,
    /// The shard count.
    pub shards: u32,
    /// The replicas per shard.
    pub replicas: u32,
    /// Whether every document and search names a tenant.
    pub multi_tenant: bool,
    /// How documents are assigned to shards.
    #[serde(default, with = "crate::tagged")]
    pub routing: Routing,
    /// A shard with more documents is split. It is absent if the default applies.
    #[serde(default, with = "crate::tagged", skip_serializing_if = "Option::is_none")]
    pub max_shard_documents: Option<u32>,
    /// The analyzer's name.
    pub analyzer: String,
    /// The analyzer's version when the collection was created, or last reindexed with an analyzer.
    pub analyzer_version: u32,
    /// Weights of named text fields, which a search may override.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, f64>)]
    pub field_weights: FieldWeights,
}

/// A collection's settings and size.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CollectionInfo {
    /// The settings.
    pub settings: CollectionSettings,
    /// The shard count before the splits, with which a repeated creation also succeeds. It is absent if it equals `shards`.
    pub initial_shards: Option<u32>,
    /// The live documents of all tenants.
    pub document_count: u64,
    /// The reindex in progress.
    pub reindex: Option<ReindexStatus>,
    /// Why the cluster has cancelled the last reindex.
    pub reindex_error: Option<String>,
    /// What searches miss until the collection is reindexed with the current analyzer version, and the request that does so.
    pub reindex_recommendation: Option<String>,
    /// The ids of the backups that unfinished restore jobs are writing to the collection.
    pub restoring_backups: Vec<String>,
    /// The position in the metadata's log at which the last `restore --merge` into the collection began.
    pub last_merge_index: Option<u64>,
    /// The restore that created the collection.
    pub restore: Option<RestoreStatus>,
    /// The role, unless it has never been set.
    pub role: Option<RoleStatus>,
}
