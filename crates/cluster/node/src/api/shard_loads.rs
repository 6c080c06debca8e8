//! Adds sizes and loads to the status of shards.

use std::collections::BTreeSet;

use futures::future::join_all;
use raftsearch_context::MemberContext;
use raftsearch_coordinator::CollectionRoutes;
use raftsearch_model::{ReplicaState, ShardStatus};
use raftsearch_protocol::loads::LoadRequest;

/// Sets `documents`, `bytes` and `load` of `shards`, which are in ascending order, from the nodes with a ready replica.
pub(super) async fn add_shard_loads(member: &MemberContext, routes: &CollectionRoutes, shards: &mut [ShardStatus]) {
    let mut nodes = BTreeSet::new();
    for replica in shards.iter().flat_map(|shard| &shard.replicas) {
        nodes.extend((replica.state == ReplicaState::Ready).then_some(replica.node));
    }
    let request = LoadRequest { collection: Some(routes.first_group) };
    for report in join_all(nodes.into_iter().map(|node| member.fetch_loads(node, request))).await.concat() {
        let shard = routes.shard_map.find_group_shard(report.group.0);
        let Ok(index) = shards.binary_search_by_key(&shard, |status| Some(status.shard)) else { continue };
        let ShardStatus { documents, bytes, load, .. } = &mut shards[index];
        *documents = Some(report.document_count).max(*documents);
        *bytes = Some(report.byte_count).max(*bytes);
        *load = Some(((load.unwrap_or(0.0) + report.cores) * 1e6).round() / 1e6);
    }
}
