//! Changes of a collection's settings while it serves. The JSON forms have the same fields.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::limits::{MAX_SHARDS, check_limit};
use crate::validation_options::check_field_weights;
use crate::{CollectionSettings, Error, FieldWeights, Result, Routing, VectorType};

/// A request to copy a collection into new shards. An omitted setting keeps its value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReindexRequest {
    /// The new shard count.
    pub shards: Option<u32>,
    /// The new routing. Every reindex to `tenant` cuts the ranges from the tenants' current sizes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub routing: Option<Routing>,
    /// The new analyzer's name. It selects the analyzer's latest version.
    pub analyzer: Option<String>,
    /// The new type of the vectors. The reindex fails if a stored value is outside its range.
    #[serde(default, with = "crate::tagged", skip_serializing_if = "Option::is_none")]
    pub vector_type: Option<VectorType>,
    /// Limits the copy of the existing documents. With or without it, the copy yields to searches.
    pub max_documents_per_second: Option<u32>,
}

/// The step that a reindex is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReindexPhase {
    /// The documents that existed at the start are being copied.
    Copying,
    /// Later changes are being copied, and the new shards finish their indexes.
    Following,
    /// Writes wait while the new shards take over.
    Switching,
}

/// The progress of a reindex.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReindexStatus {
    /// The current step.
    pub phase: ReindexPhase,
    /// The shard count after the switch.
    pub shards: u32,
    /// The routing after the switch.
    #[serde(default, with = "crate::tagged")]
    pub routing: Routing,
    /// The analyzer after the switch.
    pub analyzer: String,
    /// The analyzer's version after the switch.
    pub analyzer_version: Option<u32>,
    /// The type of the vectors after the switch.
    #[serde(default, with = "crate::tagged")]
    pub vector_type: VectorType,
    /// The limit of the request.
    pub max_documents_per_second: Option<u32>,
    /// How many of `total_documents` are copied.
    pub copied_documents: u64,
    /// The documents at the start of the copy, of the shards that have started.
    pub total_documents: u64,
    /// How often a switch took too long, so that writes continued on the old shards.
    pub aborted_switches: u32,
}

/// The settings that change in place. An omitted setting keeps its value.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SettingsUpdate {
    /// The replicas per shard.
    pub replicas: Option<u32>,
    /// Replaces all weights of named text fields, which a search may override.
    #[schema(value_type = Option<BTreeMap<String, f64>>)]
    pub field_weights: Option<FieldWeights>,
    /// A shard with more documents is split.
    #[serde(default, with = "crate::tagged", skip_serializing_if = "Option::is_none")]
    pub max_shard_documents: Option<u32>,
}

/// Fails if one of the named `counts` is 0.
pub(crate) fn check_positive_counts(counts: &[(&str, Option<u32>)]) -> Result<()> {
    match counts.iter().find(|(_, count)| *count == Some(0)) {
        Some((field, _)) => Err(Error::invalid_request(format!("`{field}` is 0, but it must be at least 1"))),
        None => Ok(()),
    }
}

impl ReindexRequest {
    /// Checks everything but the analyzer's name.
    pub fn check(&self) -> Result<()> {
        if self.routing.is_none() && self.shards.is_none() && self.analyzer.is_none() && self.vector_type.is_none() {
            return Err(Error::invalid_request("a reindex needs `routing`, `vector_type`, `shards` or `analyzer`"));
        }
        check_positive_counts(&[("shards", self.shards), ("max_documents_per_second", self.max_documents_per_second)])?;
        check_limit("`shards`", self.shards.unwrap_or(1) as usize, MAX_SHARDS)
    }
}

impl SettingsUpdate {
    /// Returns `settings` after the update.
    pub fn apply_to(&self, settings: &CollectionSettings) -> CollectionSettings {
        CollectionSettings {
            replicas: self.replicas.unwrap_or(settings.replicas),
            field_weights: self.field_weights.as_ref().unwrap_or(&settings.field_weights).clone(),
            max_shard_documents: self.max_shard_documents.or(settings.max_shard_documents),
            ..settings.clone()
        }
    }

    /// Checks everything that does not depend on the cluster's size.
    pub fn check(&self) -> Result<()> {
        if *self == Self::default() {
            return Err(Error::invalid_request(
                "an update of the settings needs `max_shard_documents`, `replicas` or `field_weights`",
            ));
        }
        check_positive_counts(&[("replicas", self.replicas), ("max_shard_documents", self.max_shard_documents)])?;
        self.field_weights.iter().try_for_each(check_field_weights)
    }
}
