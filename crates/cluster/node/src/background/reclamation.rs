//! Has deleted and replaced documents removed early while this node's disk is short of space.
//!
//! Replicas rewrite their segments by the log alone, so the node proposes a purge entry, whether or not it leads.

use std::convert::Infallible;
use std::time::Duration;

use raftsearch_coordinator::GroupRoute;
use raftsearch_coordinator::protocol::LeaderAction;

use super::PROPOSAL_TIMEOUT;
use crate::catalog::LocalReplica;
use crate::member::Member;

const IDLE_INTERVAL: Duration = Duration::from_millis(250);
const BUILD_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A shard is rewritten once its garbage exceeds its size divided by this, which bounds the write amplification.
const GARBAGE_DIVISOR: u64 = 32;

pub(super) async fn reclaim_space(member: &Member) -> Infallible {
    loop {
        let is_low = member.config.tuning.index.disk_budget.get_status().needs_rewrites();
        match is_low.then(|| select_replica(member)).flatten() {
            Some(replica) if rewrite_shard(member, &replica).await.is_some() => {}
            _ => member.runtime.sleep(IDLE_INTERVAL).await,
        }
    }
}

/// Returns the replica with the most garbage, among those that are worth a rewrite.
fn select_replica(member: &Member) -> Option<LocalReplica> {
    let candidates =
        member.catalog.list_local_replicas().into_iter().filter(LocalReplica::is_ready).filter_map(|replica| {
            let view = replica.reader.get_view();
            let (garbage_bytes, total_bytes) = view.estimate_garbage();
            (garbage_bytes > total_bytes / GARBAGE_DIVISOR
                && !view.has_pending_builds()
                && !replica.reader.is_dropped())
            .then_some((garbage_bytes, replica))
        });
    candidates.max_by_key(|(garbage_bytes, _)| *garbage_bytes).map(|(_, replica)| replica)
}

/// Returns `None` unless the rewrite ends within the timeout. One shard at a time lets the others gather more garbage
/// for each byte that is rewritten.
async fn rewrite_shard(member: &Member, replica: &LocalReplica) -> Option<()> {
    let deadline = member.runtime.now() + PROPOSAL_TIMEOUT;
    let route = GroupRoute::new(replica.handle.get_group().0);
    let action = LeaderAction::Propose(raftsearch_shard::Command::Purge.encode());
    let index = member.coordinator.call_leader(&route, action, deadline).await.ok()?.index;
    while member.runtime.now() < deadline {
        member.runtime.sleep(BUILD_POLL_INTERVAL).await;
        if replica.handle.get_applied_index() >= index && !replica.reader.get_view().has_pending_builds() {
            return Some(());
        }
    }
    None
}
