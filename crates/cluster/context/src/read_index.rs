//! Asks a group's leader how far its log is committed.

use raftsearch_coordinator::protocol::LeaderAction;
use raftsearch_coordinator::{GroupRoute, LeaderFailure, Placement};
use raftsearch_metadata::ShardPlacement;
use raftsearch_model::{DocumentKey, LogIndex};
use raftsearch_multiraft::GroupId;

use crate::{MemberContext, PROPOSAL_TIMEOUT};

/// Returns a read whose reply has a read index and proves that the leader has the shard's documents. A damaged replica
/// can lead, and gives a plain read index without them.
pub fn create_document_probe() -> LeaderAction {
    LeaderAction::Get(DocumentKey::new("", ""))
}

/// Sends the read `action` to the leader of `group`, and returns the log index of its reply.
pub async fn fetch_read_index(
    member: &MemberContext,
    group: GroupId,
    placement: &ShardPlacement,
    action: LeaderAction,
) -> Result<LogIndex, LeaderFailure> {
    let route = GroupRoute::new(group.0);
    route.set_placement(Placement { nodes: placement.iter_nodes().collect(), ..Placement::default() });
    let deadline = member.runtime.now() + PROPOSAL_TIMEOUT;
    let result = member.coordinator.call_leader(&route, action, deadline).await;
    result.map(|reply| reply.index)
}
