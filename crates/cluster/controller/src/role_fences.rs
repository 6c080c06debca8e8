//! Makes shards refuse the writes of nodes that have missed a change of roles.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_context::{MemberContext, PROPOSAL_TIMEOUT};
use raftsearch_coordinator::is_lookup_outdated;
use raftsearch_metadata::{ClusterState, Command, RoleCommand};
use raftsearch_model::{Result, compute_tenant_digest};
use raftsearch_multiraft::GroupId;
use raftsearch_runtime::Instant;

/// The request that changes a role has this time to commit its fence, before the metadata leader does.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

fn iter_unfenced_names(state: &ClusterState) -> impl Iterator<Item = &String> {
    state.roles.iter().filter(|(_, records)| !records.pending_fences.is_empty()).map(|(name, _)| name)
}

/// Commits the fences whose requests have failed to.
pub(super) async fn commit_remaining_fences(member: &MemberContext) -> Infallible {
    loop {
        let state = member.catalog.get_state();
        if iter_unfenced_names(&state).next().is_none() {
            member.catalog.wait_until_applied(state.index + 1).await;
            continue;
        }
        member.runtime.sleep(RETRY_INTERVAL).await;
        if member.multiraft.get_replica(GroupId::METADATA).is_some_and(|handle| handle.is_leader()) {
            let (current, deadline) = (member.catalog.get_state(), member.runtime.now() + PROPOSAL_TIMEOUT);
            let is_overdue = |name: &&String| current.roles[*name].pending_fences.values().any(|&it| it <= state.index);
            let names = iter_unfenced_names(&current).filter(is_overdue);
            join_all(names.map(|name| commit_role_fence(member, name, None, deadline))).await;
        }
    }
}

/// Commits the catalog's role index in the shards of `tenant`, or in all, of the live collection `name`, and then records that.
///
/// A later generation needs no fence, because a node that writes to it has a later catalog.
pub async fn commit_role_fence(
    member: &MemberContext,
    name: &str,
    tenant: Option<&str>,
    deadline: Instant,
) -> Result<()> {
    loop {
        let snapshot = member.catalog.snapshot.load_full();
        let Some(entry) = snapshot.find_entry(name) else { return Ok(()) };
        let result = member.coordinator.fence_roles(&entry.routes, tenant, deadline).await;
        if is_lookup_outdated(&result) && member.runtime.now() < deadline {
            member.wait_for_metadata_change(snapshot.state.index, deadline).await;
            continue;
        }
        result?;
        let (collection, role_index) = (entry.routes.id, entry.routes.generation.roles.index);
        let command = RoleCommand::FinishFences { collection, scope: tenant.map(compute_tenant_digest), role_index };
        return member.propose_command(Command::Role(command), deadline).await.map(drop);
    }
}
