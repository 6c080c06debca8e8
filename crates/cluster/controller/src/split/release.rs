//! Empties the parent of a split below version 5, where its group has to remain.

use raftsearch_context::{LocalReplica, MemberContext, PROPOSAL_TIMEOUT};
use raftsearch_metadata::{Command as MetadataCommand, Split, SplitCommand};
use raftsearch_model::ReplicaState;
use raftsearch_replica::Service;
use raftsearch_shard::{Command, Fence};

use crate::reindex::commit_command;

/// Retires the parent. Below version 5, empties it once every replica of its children is ready.
pub(super) async fn release_parent(
    member: &MemberContext,
    service: &Service,
    replica: &LocalReplica,
    split: Split,
) -> Option<()> {
    // A forced recovery of the parent may have lost the split.
    let is_retired = replica.reader.get_fence() == Fence::Retired
        || commit_command(member, service, replica, Command::SetFence(Fence::Retired)).await;
    (is_retired && !member.catalog.get_state().removes_parents()).then_some(())?;
    let routes = member.catalog.snapshot.load().find_by_id(split.collection)?.routes.clone();
    if replica.reader.get_split().is_none_or(|record| !record.is_released) {
        let (span, deadline) =
            (routes.shard_map.find_shard_span(split.parent), member.runtime.now() + PROPOSAL_TIMEOUT);
        let children = member.coordinator.get_shards(&routes, span.get_shards(), false, deadline).await.ok()?;
        let are_ready = children
            .iter()
            .all(|it| it.leader.is_some() && it.replicas.iter().all(|replica| replica.state == ReplicaState::Ready));
        (are_ready && commit_command(member, service, replica, Command::Release).await).then_some(())?;
    }
    let command = MetadataCommand::Split(SplitCommand::Release(replica.handle.get_group()));
    member.propose_command(command, member.runtime.now() + PROPOSAL_TIMEOUT).await.ok().map(drop)
}
