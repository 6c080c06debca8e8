//! Probes the nodes before a lower replica count removes replicas, so that shards keep those of the healthy nodes.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_context::MemberContext;
use raftsearch_metadata::{ClusterState, Liveness};
use raftsearch_model::NodeId;
use raftsearch_runtime::Instant;

/// The removals of many shards take several plans, which share one result for this long.
const MAX_RESULT_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct RemovalProbes {
    end_time: Option<Instant>,
    failed_nodes: BTreeSet<NodeId>,
}

impl RemovalProbes {
    /// Adds to the degraded nodes of `liveness` those that may lose a replica next, and fail a probe.
    pub async fn add_failed_nodes(&mut self, member: &MemberContext, state: &ClusterState, liveness: &mut Liveness) {
        let mut nodes = list_surplus_voters(state);
        nodes.retain(|node| !liveness.down_nodes.contains(node));
        if nodes.is_empty() {
            return;
        }
        if self.end_time.is_none_or(|time| member.runtime.now() > time + MAX_RESULT_AGE) {
            self.failed_nodes = find_failed_nodes(member, nodes).await;
            self.end_time = Some(member.runtime.now());
        }
        liveness.degraded_nodes.extend(&self.failed_nodes);
    }
}

/// Returns the voters of the shards that have more than their collection's `replicas`, and no move or a learner.
fn list_surplus_voters(state: &ClusterState) -> BTreeSet<NodeId> {
    let collections = state.collections.values().filter(|collection| !collection.is_dropping);
    let placements = collections.flat_map(|collection| {
        let replica_count = collection.settings.replicas as usize;
        let placements = state.iter_placed_shards(collection).map(|(.., placement)| placement);
        placements.filter(move |it| {
            it.target.voters.len() > replica_count && (!it.is_moving() || !it.learner_nodes.is_empty())
        })
    });
    placements.flat_map(|placement| &placement.target.voters).copied().collect()
}

async fn find_failed_nodes(member: &MemberContext, nodes: BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let fetch_reports = join_all(nodes.iter().filter(|&&node| node != member.config.id).map(|&peer| async move {
        member.fetch_health_report(peer).await.is_none_or(|(report, _)| report.is_disk_stalled).then_some(peer)
    }));
    let (own_result, failed_peers) =
        futures::join!(member.multiraft.probe_disk_and_links(nodes.clone()), fetch_reports);
    let mut failed_nodes = own_result.stalled_peers;
    failed_nodes.extend(failed_peers.into_iter().flatten());
    failed_nodes.extend(own_result.is_disk_stalled.then_some(member.config.id));
    // Below version 5, a node reports a stalled disk only in its heartbeats.
    failed_nodes.extend(member.multiraft.list_degraded_nodes());
    failed_nodes
}
