//! Gets the peers' votes while this node searches, if it has all shards of the search.

use raftsearch_admission::NodeLoad;
use raftsearch_model::{Consistency, DocumentKey, NodeId, resolve_hit_id};
use smallvec::SmallVec;

use super::Search;
use super::fusion::PageEntry;

/// A probe examines every shard of its searches. With more of them, asking about the shards of the hits is cheaper.
const MAX_PROBED_SHARDS: usize = 32;

impl Search<'_> {
    /// Joins a probe of each node that completes a majority with this one. Call it before the views are taken.
    pub(super) fn join_probes(&mut self) {
        let Self { coordinator, routes, deadline, .. } = *self;
        let shards = self.span.get_shards();
        if self.request.consistency != Consistency::Validated || shards.len() > MAX_PROBED_SHARDS {
            return;
        }
        let now = coordinator.runtime.now();
        let (cover, mut nodes) = (routes.get_cover(now), SmallVec::<[NodeId; 2]>::new());
        for &shard in shards {
            let peers = match cover.replicas.get(shard as usize).and_then(|replicas| replicas.split_first()) {
                Some((&nearest_node, peers)) if nearest_node == coordinator.node_id => peers,
                _ => return,
            };
            let probed_count = peers.iter().filter(|node| nodes.contains(node)).count();
            for _ in probed_count..peers.len().div_ceil(2) {
                let candidates =
                    peers.iter().filter(|&&node| !nodes.contains(&node) && coordinator.cluster.is_node_alive(node));
                let node = candidates.min_by_key(|&&node| coordinator.check_load(node, now) == NodeLoad::Slow);
                nodes.extend(node.copied());
            }
        }
        if !nodes.is_empty() {
            let positions = coordinator.cluster.list_applied_indexes(routes.first_group, shards);
            self.probes =
                nodes.iter().map(|&node| coordinator.join_probe(routes, node, &positions, deadline)).collect();
        }
    }

    pub(super) fn compute_key_hash(&self, entry: &PageEntry) -> u64 {
        let (tenant, id) = resolve_hit_id(&self.request.tenant, self.request.shared_tenant.as_deref(), &entry.id);
        DocumentKey::hash_parts(tenant, id)
    }
}
