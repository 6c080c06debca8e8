//! Puts the children of a split into the shard map.

use raftsearch_context::{LocalReplica, MemberContext, PROPOSAL_TIMEOUT, create_split_route};
use raftsearch_metadata::{ClusterState, Command as MetadataCommand, Split, SplitCommand};
use raftsearch_model::get_epoch;
use raftsearch_multiraft::GroupId;
use raftsearch_shard::SplitRecord;

/// Makes one attempt to commit `command` in the metadata.
pub(super) async fn propose_step(member: &MemberContext, command: SplitCommand) -> Option<()> {
    member
        .propose_command(MetadataCommand::Split(command), member.runtime.now() + PROPOSAL_TIMEOUT)
        .await
        .ok()
        .map(drop)
}

/// Reports to the metadata that the parent has committed `record`. Restarts an undecided split whose children cannot serve.
pub(super) async fn report_split(
    member: &MemberContext,
    state: &ClusterState,
    replica: &LocalReplica,
    split: Split,
    record: &SplitRecord,
) -> Option<()> {
    // A forced recovery halts the replica, and then applies its uncommitted entries too.
    let route = create_split_route(record).filter(|_| !replica.handle.is_halted())?;
    if split.decision.is_none() {
        // After a forced recovery of the parent, the founding voters are lost. After one of the metadata, which has lost the
        // decision, another split may have the children's ids.
        let id_limit = state.find_generation(split.collection)?.shards.len();
        if route.decision.epoch < get_epoch(replica.handle.get_applied_index())
            || (route.first_shard as usize) < id_limit
            || state.find_decided_route(split.collection).is_some()
        {
            return propose_step(member, SplitCommand::Restart(GroupId(split.first_group))).await;
        }
    }
    propose_step(member, route.create_finish_command()).await
}
