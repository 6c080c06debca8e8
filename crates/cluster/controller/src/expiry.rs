//! Ends the results of metadata requests, and the lookups of idempotency keys in the collections that aliases have left.

use std::collections::VecDeque;
use std::convert::Infallible;

use raftsearch_context::{MemberContext, PROPOSAL_TIMEOUT};
use raftsearch_metadata::Command;

/// How often the metadata index is sampled during one retention.
const SAMPLE_COUNT: u32 = 15;

/// Every node measures the retention on its own monotonic clock, and the first to finish proposes the expiry.
pub(super) async fn expire_records(member: &MemberContext) -> Infallible {
    let mut indexes = VecDeque::from(vec![0; SAMPLE_COUNT as usize]);
    loop {
        member.runtime.sleep(member.config.tuning.retired_shard_retention / SAMPLE_COUNT).await;
        let state = member.catalog.get_state();
        indexes.push_back(state.index);
        let move_indexes = state.alias_moves.values().flatten().map(|&(index, _)| index);
        let first_index = move_indexes.chain(state.request_log.get_first_expiry_index()).min();
        if let Some(last_index) = indexes.pop_front().filter(|&last| first_index.is_some_and(|first| first <= last)) {
            member
                .propose_command(Command::ExpireRecords(last_index), member.runtime.now() + PROPOSAL_TIMEOUT)
                .await
                .ok();
        }
    }
}
