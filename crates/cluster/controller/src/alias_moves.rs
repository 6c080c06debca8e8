//! Ends the lookups of idempotency keys in the collections that aliases have left.

use std::convert::Infallible;

use raftsearch_context::{MemberContext, PROPOSAL_TIMEOUT};
use raftsearch_metadata::{ClusterState, Command};
use raftsearch_model::LogIndex;

fn iterate_move_indexes(state: &ClusterState) -> impl Iterator<Item = LogIndex> {
    state.alias_moves.values().flatten().map(|&(index, _)| index)
}

/// Every node measures the retention on its own monotonic clock, and the first to finish proposes the expiry.
pub(super) async fn expire_alias_moves(member: &MemberContext) -> Infallible {
    loop {
        let state = member.catalog.get_state();
        let (applied_index, last_index) = (state.index, iterate_move_indexes(&state).max());
        drop(state);
        let Some(last_index) = last_index else {
            member.catalog.wait_until_applied(applied_index + 1).await;
            continue;
        };
        member.runtime.sleep(member.config.tuning.retired_shard_retention).await;
        while iterate_move_indexes(&member.catalog.get_state()).any(|index| index <= last_index) {
            let deadline = member.runtime.now() + PROPOSAL_TIMEOUT;
            member.propose_command(Command::ExpireAliasMoves(last_index), deadline).await.ok();
            member.runtime.clock.sleep_until(deadline).await;
        }
    }
}
