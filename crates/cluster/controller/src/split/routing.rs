//! Puts the children of a committed split into the shard map.

use raftsearch_context::{LocalReplica, MemberContext, PROPOSAL_TIMEOUT};
use raftsearch_metadata::{Command as MetadataCommand, Split, SplitCommand};
use raftsearch_model::get_epoch;
use raftsearch_multiraft::GroupId;
use raftsearch_shard::{ShardDescriptor, SplitPlan, SplitRecord};

/// Puts the children into the shard map.
pub(super) async fn route_to_children(
    member: &MemberContext,
    replica: &LocalReplica,
    split: Split,
    record: &SplitRecord,
) -> Option<()> {
    let SplitRecord { index, plan: SplitPlan { cut, children, .. }, .. } = record;
    let is_serving = |(group, _): &(GroupId, _)| {
        member.multiraft.get_replica(*group).is_some_and(|it| it.get_applied_index() > *index)
    };
    // Release 0.4.0 does not wait for children, and drops their parent with them.
    let must_wait = member.coordinator.has_earlier_release()
        && !replica.handle.lacks_majority()
        && !children.iter().all(is_serving);
    // A forced recovery halts the replica, and then applies its uncommitted entries too.
    (!must_wait && !replica.handle.is_halted()).then_some(())?;
    let (GroupId(first_group), first_shard) = (children[0].0, ShardDescriptor::decode(&children[0].1).ok()?.shard);
    let command = SplitCommand::Finish {
        collection: split.collection,
        first_shard,
        first_group,
        cut: *cut,
        epoch: get_epoch(*index),
        split_id: record.plan.get_split_id(),
        index: Some(*index).filter(|_| !record.plan.get_split_id().is_absent()),
    };
    member
        .propose_command(MetadataCommand::Split(command), member.runtime.now() + PROPOSAL_TIMEOUT)
        .await
        .ok()
        .map(drop)
}
