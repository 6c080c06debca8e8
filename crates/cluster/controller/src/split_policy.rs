//! Begins the splits that no client has asked for.

use std::convert::Infallible;

use raftsearch_context::{MemberContext, PROPOSAL_TIMEOUT, Snapshot};
use raftsearch_metadata::{Command, SplitCommand};
use tokio::sync::Notify;

/// Proposes the result of [`plan_splits`] after each `signal`.
pub(super) async fn split_large_shards(member: &MemberContext, signal: &Notify) -> Infallible {
    loop {
        signal.notified().await;
        for command in plan_splits(member) {
            member.propose_command(Command::Split(command), member.runtime.now() + PROPOSAL_TIMEOUT).await.ok();
        }
    }
}

/// Selects for each collection the largest shard that this node leads and that exceeds `max_shard_documents`.
pub(super) fn plan_splits(member: &MemberContext) -> Vec<SplitCommand> {
    let snapshot = member.catalog.snapshot.load();
    snapshot.state.collections.keys().filter_map(|name| plan_split(member, &snapshot, name)).collect()
}

/// The children rewrite the shard, so all its nodes must be healthy, and this one must have space for another copy.
fn plan_split(member: &MemberContext, snapshot: &Snapshot, name: &str) -> Option<SplitCommand> {
    let collection = snapshot.state.find_live_collection(name)?;
    let max_count = u64::from(collection.settings.resolve_max_shard_documents()?);
    let replicas = snapshot.find_entry(name)?.replicas.load_full();
    let is_healthy =
        |node| member.multiraft.is_node_alive(node) && !member.multiraft.list_degraded_nodes().contains(&node);
    let candidates = collection.shard_map.iter_shards().filter_map(|shard| {
        let view = replicas.find_replica(shard).filter(|it| it.handle.is_leader())?.reader.get_view();
        let is_due = view.get_document_count() > max_count
            && snapshot.state.check_split(collection, shard) == Ok(None)
            && collection.shards[shard as usize].iter_nodes().all(is_healthy)
            && view.estimate_garbage().1 <= member.config.tuning.index.disk_budget.get_status().get_spare_bytes();
        is_due.then(|| (view.get_document_count(), shard))
    });
    candidates.max().map(|(_, parent)| SplitCommand::Begin { collection: collection.id, parent })
}
