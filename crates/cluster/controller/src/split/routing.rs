//! Puts the children of a committed split into the shard map.

use raftsearch_context::{MemberContext, PROPOSAL_TIMEOUT};
use raftsearch_metadata::{Command as MetadataCommand, Split, SplitCommand};
use raftsearch_model::get_epoch;
use raftsearch_multiraft::GroupId;
use raftsearch_runtime::Instant;
use raftsearch_shard::{ShardDescriptor, SplitPlan, SplitRecord};

/// Puts the children into the shard map once their local replicas are open and have leaders, or at `election_deadline`.
pub(super) async fn route_to_children(
    member: &MemberContext,
    split: Split,
    record: &SplitRecord,
    election_deadline: Instant,
) -> Option<()> {
    let SplitRecord { index, plan: SplitPlan { cut, children, .. }, .. } = record;
    let is_serving = |(group, _): &(GroupId, _)| {
        member.multiraft.get_replica(*group).is_some_and(|it| it.get_applied_index() > *index)
    };
    let now = member.runtime.now();
    (now >= election_deadline || children.iter().all(is_serving)).then_some(())?;
    let (GroupId(first_group), first_shard) = (children[0].0, ShardDescriptor::decode(&children[0].1).ok()?.shard);
    let command = SplitCommand::Finish {
        collection: split.collection,
        first_shard,
        first_group,
        cut: *cut,
        epoch: get_epoch(*index),
        split_id: record.plan.get_split_id(),
    };
    member.propose_command(MetadataCommand::Split(command), now + PROPOSAL_TIMEOUT).await.ok().map(drop)
}
