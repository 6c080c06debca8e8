//! Stores the markers of API keys that nodes of earlier releases omit. See [`ClusterState::plan_missing_markers`].
//!
//! [`ClusterState::plan_missing_markers`]: raftsearch_metadata::ClusterState::plan_missing_markers

use std::convert::Infallible;
use std::time::Duration;

use raftsearch_context::MemberContext;
use raftsearch_model::{FormatVersion, Result};
use raftsearch_runtime::Instant;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Commits the markers that this node's catalog lacks.
pub async fn store_missing_markers(member: &MemberContext, deadline: Instant) -> Result<()> {
    for command in member.catalog.get_state().plan_missing_markers() {
        member.propose_command(command, deadline).await?;
    }
    Ok(())
}

/// Stores the missing markers after each change of the metadata below version 4. Every node does so, because the
/// metadata leader may run an earlier release.
pub async fn maintain_markers(member: &MemberContext) -> Infallible {
    while member.catalog.get_state().version < FormatVersion::V4 {
        let index = member.catalog.get_state().index;
        match store_missing_markers(member, member.runtime.now() + ATTEMPT_TIMEOUT).await {
            Ok(()) => member.catalog.wait_until_applied(index + 1).await,
            Err(_) => member.runtime.sleep(RETRY_INTERVAL).await,
        }
    }
    std::future::pending().await
}
