//! Makes shards refuse the delayed writes of the restore jobs that their collections have left.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use raftsearch_context::{MemberContext, PROPOSAL_TIMEOUT};
use raftsearch_coordinator::is_lookup_outdated;
use raftsearch_metadata::{Command, RestoreCommand, RestoreFence};
use raftsearch_model::{CollectionId, LogIndex, Result};
use raftsearch_multiraft::GroupId;
use raftsearch_runtime::Instant;

/// The request that ends a job has this time to commit its fence, before the metadata leader does.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Commits the fences whose requests have failed to.
pub(super) async fn commit_remaining_fences(member: &MemberContext) -> Infallible {
    loop {
        let state = member.catalog.get_state();
        if state.restore_fences.is_empty() {
            member.catalog.wait_until_applied(state.index + 1).await;
            continue;
        }
        member.runtime.sleep(RETRY_INTERVAL).await;
        if member.multiraft.get_replica(GroupId::METADATA).is_some_and(|handle| handle.is_leader()) {
            let (current, deadline) = (member.catalog.get_state(), member.runtime.now() + PROPOSAL_TIMEOUT);
            let fences = current.restore_fences.iter().filter(|fence| fence.index <= state.index);
            join_all(fences.map(|fence| commit_restore_fence(member, fence, deadline))).await;
        }
    }
}

/// Commits `fence` in its shards, and then removes it from the metadata.
pub async fn commit_restore_fence(member: &MemberContext, fence: &RestoreFence, deadline: Instant) -> Result<()> {
    fence_generations(member, fence.generations.values().copied().collect(), fence.index, deadline).await?;
    member.propose_command(Command::Restore(RestoreCommand::FinishFence(fence.index)), deadline).await.map(drop)
}

/// Fences the writes that found their job before `metadata_index`, in each live collection that has or had one of
/// the generations `ids`.
async fn fence_generations(
    member: &MemberContext,
    ids: Vec<CollectionId>,
    metadata_index: LogIndex,
    deadline: Instant,
) -> Result<()> {
    loop {
        let snapshot = member.catalog.snapshot.load_full();
        let mut fences = Vec::new();
        for &id in &ids {
            let entry = snapshot.state.find_successor(id).and_then(|current| snapshot.find_by_id(current.id));
            fences
                .extend(entry.map(|it| member.coordinator.fence_restore_writes(&it.routes, metadata_index, deadline)));
        }
        let result = try_join_all(fences).await.map(drop);
        if !is_lookup_outdated(&result) || member.runtime.now() >= deadline {
            return result;
        }
        member.wait_for_metadata_change(snapshot.state.index, deadline).await;
    }
}
