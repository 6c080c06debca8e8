//! Ends the parent of a split.

use raftsearch_context::{LocalReplica, MemberContext, PROPOSAL_TIMEOUT};
use raftsearch_metadata::{Command as MetadataCommand, Split, SplitCommand};
use raftsearch_model::ReplicaState;
use raftsearch_replica::Service;
use raftsearch_shard::{Command, Fence};

use crate::reindex::commit_command;

/// Empties the parent once every replica of its children is ready, so that none needs its files any more.
pub(super) async fn release_parent(
    member: &MemberContext,
    service: &Service,
    replica: &LocalReplica,
    split: Split,
) -> Option<()> {
    let routes = member.catalog.snapshot.load().find_by_id(split.collection)?.routes.clone();
    if replica.reader.get_split().is_none_or(|record| !record.is_released) {
        let (span, deadline) =
            (routes.shard_map.find_shard_span(split.parent), member.runtime.now() + PROPOSAL_TIMEOUT);
        let children = member.coordinator.get_shards(&routes, &span, false, deadline).await.ok()?;
        let are_ready = children
            .iter()
            .all(|it| it.leader.is_some() && it.replicas.iter().all(|replica| replica.state == ReplicaState::Ready));
        // A forced recovery of the parent may have lost the split.
        let is_retired = replica.reader.get_fence() == Fence::Retired
            || commit_command(member, service, replica, Command::SetFence(Fence::Retired)).await;
        (is_retired && are_ready && commit_command(member, service, replica, Command::Release).await).then_some(())?;
    }
    let command = MetadataCommand::Split(SplitCommand::Release(replica.handle.get_group()));
    member.propose_command(command, member.runtime.now() + PROPOSAL_TIMEOUT).await.ok().map(drop)
}
