//! A shard's part in a split: the parent retires and keeps its state, and each child begins with a checkpoint of that state.

use std::sync::Arc;

use bytes::Bytes;
use raftsearch_model::{DocumentKey, KeyRange, LogIndex, RoutingKey, ShardId, SplitId, compute_tenant_digest};
use raftsearch_multiraft::{Configuration, Derivation, GroupId};
use raftsearch_routing::{KeyLayout, ShardMap};
use serde::{Deserialize, Serialize};

use crate::ShardDescriptor;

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

impl SplitPlan {
    /// Returns the id in the children's descriptors.
    pub fn get_split_id(&self) -> SplitId {
        ShardDescriptor::decode_extended(&self.children[0].1).map(|(_, it)| it.get_split_id()).unwrap_or_default()
    }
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

    /// Returns whether `shard_map` has other children of the parent. A forced recovery can apply an uncommitted split, in
    /// whose place the lost replicas have committed another.
    pub fn contradicts(&self, shard_map: &ShardMap) -> bool {
        let SplitPlan { cut, children: [_, (GroupId(group), _)], .. } = self.plan;
        shard_map.find_children(self.parent).is_some_and(|[_, upper]| {
            (shard_map.get_group(upper), shard_map.get_range(upper).first, shard_map.get_split_id(upper))
                != (group, cut, self.plan.get_split_id())
        })
    }

    /// Returns the record by which a descendant recognizes the state of any ancestor as inherited at `index`.
    pub(crate) fn create_inherited(index: LogIndex) -> Self {
        let children = [(); 2].map(|()| (GroupId::METADATA, Bytes::new()));
        let plan = SplitPlan { cut: RoutingKey(0), children, configuration: Configuration::default() };
        Self { parent: ShardId::MAX, index, plan, is_released: false }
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
