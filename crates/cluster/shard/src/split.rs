//! A shard's part in a split: the parent retires and keeps its state, and each child begins with a checkpoint of that state.

use std::sync::Arc;

use bytes::Bytes;
use raftsearch_model::{DocumentKey, KeyRange, LogIndex, RoutingKey, ShardId, compute_tenant_digest};
use raftsearch_multiraft::{Configuration, Derivation, GroupId};
use raftsearch_routing::KeyLayout;
use serde::{Deserialize, Serialize};

/// Everything that a replica needs to found the children without the metadata group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SplitPlan {
    /// The first routing key of the upper child.
    pub cut: RoutingKey,
    /// The group and the descriptor of the lower and the upper child.
    pub children: [(GroupId, Bytes); 2],
    /// The founding members of both children. Its index is ignored.
    pub configuration: Configuration,
}

/// The replicated state of a shard that has been split.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SplitRecord {
    /// The shard that was split. Any other shard that finds the record in its checkpoint is a child.
    pub parent: ShardId,
    /// The log index of the split, after which the children's logs continue.
    pub index: LogIndex,
    /// The plan of that entry.
    pub plan: SplitPlan,
    /// Whether the parent has removed its documents.
    pub is_released: bool,
}

impl SplitRecord {
    /// Returns whether a split into `first_group` and its successor may replace this one. The metadata reserves groups twice
    /// for one parent only after a forced recovery that has found no replica of the first split's children.
    pub fn is_superseded_by(&self, first_group: GroupId) -> bool {
        !self.is_released && self.plan.children[0].0 < first_group
    }

    /// Returns the derivation of each child from the Raft group `parent`.
    pub fn list_derivations(&self, parent: GroupId) -> [Derivation; 2] {
        let configuration = Arc::new(Configuration { index: self.index, ..self.plan.configuration.clone() });
        self.plan.children.clone().map(|(group, descriptor)| Derivation {
            parent,
            group,
            descriptor,
            configuration: configuration.clone(),
            is_usable: crate::is_split_checkpoint,
        })
    }
}

/// The routing keys of a shard. One without a `range` predates format version 4, and so has no parent.
#[derive(Clone, Copy)]
pub(crate) struct OwnedKeys {
    pub layout: KeyLayout,
    pub range: Option<KeyRange>,
}

impl OwnedKeys {
    /// Returns false for the key of a record that the shard has inherited, and that belongs to another descendant.
    pub fn has_key(self, tenant: &str, id: &str) -> bool {
        self.range.is_none_or(|range| {
            let digest = (self.layout == KeyLayout::Tenant).then(|| compute_tenant_digest(tenant));
            let is_whole_prefix = digest.is_none() && range == KeyRange::from_prefix(range.first.get_halves().0);
            is_whole_prefix
                || self
                    .layout
                    .compute_key(digest, DocumentKey::hash_parts(tenant, id))
                    .is_some_and(|key| range.contains(key))
        })
    }
}
