//! Finds the moves whose destinations have no disk space for their snapshots, or a full or hung disk.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use raftsearch_context::MemberContext;
use raftsearch_metadata::ShardPlacement;
use raftsearch_model::NodeId;
use raftsearch_multiraft::{GroupId, NodeCondition};
use raftsearch_runtime::Instant;

const SURVEY_INTERVAL: Duration = Duration::from_secs(2);
/// A learner's disk must be full or hung in this many surveys. One that is merely slow finishes its transfer.
const CONFIRMING_SURVEY_COUNT: u32 = 5;
/// For this long after its last report, the node is the shard's last choice. The next move would otherwise choose it again.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(600);

/// By shard and node, the time of the last report that the replica cannot be stored.
#[derive(Default)]
pub(super) struct BlockedMoves(Mutex<BTreeMap<(GroupId, NodeId), Instant>>);

impl BlockedMoves {
    pub fn list_replicas(&self) -> BTreeSet<(GroupId, NodeId)> {
        self.0.lock().keys().copied().collect()
    }

    /// While this node leads the metadata group, asks the nodes of the moves that outlast an interval.
    pub async fn survey_nodes(&self, member: &MemberContext) -> Infallible {
        let mut previous_groups = BTreeSet::new();
        // By shard and learner, the consecutive surveys in which its disk was full or hung.
        let mut blocked_learners = BTreeMap::<(GroupId, NodeId), u32>::new();
        loop {
            member.runtime.sleep(SURVEY_INTERVAL).await;
            let is_leader = member.multiraft.get_replica(GroupId::METADATA).is_some_and(|handle| handle.is_leader());
            let state = member.catalog.get_state();
            let groups = state.collections.values().filter(|_| is_leader).flat_map(|it| it.iter_groups());
            let moves = BTreeMap::from_iter(groups.filter(|(_, placement)| placement.is_moving()));
            let slow_moves = moves.iter().filter(|(group, _)| previous_groups.contains(*group));
            let nodes = BTreeSet::from_iter(slow_moves.flat_map(|(_, placement)| &placement.target.voters).copied());
            let reports = join_all(nodes.into_iter().map(|node| async move {
                let problems = match node == member.config.id {
                    true => member.multiraft.get_problems(),
                    false => member.fetch_health_report(node).await?.1,
                };
                Some((node, problems.blocked_snapshot_groups))
            }))
            .await;
            let (mut times, now) = (self.0.lock(), member.runtime.now());
            times.retain(|(group, node), time| {
                let has_arrived =
                    |placement: &ShardPlacement| !placement.is_moving() && placement.current_nodes.contains(node);
                now < *time + AVOIDANCE_DURATION && state.find_placement(*group).is_some_and(|it| !has_arrived(it))
            });
            for (node, groups) in reports.into_iter().flatten() {
                times.extend(groups.into_iter().filter(|it| moves.contains_key(it)).map(|group| ((group, node), now)));
            }
            let learners =
                moves.iter().flat_map(|(&group, it)| it.learner_nodes.iter().map(move |&node| (group, node)));
            blocked_learners = learners
                .filter(|&(_, node)| member.multiraft.get_node_condition(node) == NodeCondition::DiskBlocked)
                .map(|learner| (learner, blocked_learners.get(&learner).map_or(1, |count| count + 1)))
                .collect();
            let confirmed_learners = blocked_learners.iter().filter(|&(_, &count)| count >= CONFIRMING_SURVEY_COUNT);
            times.extend(confirmed_learners.map(|(&learner, _)| (learner, now)));
            previous_groups = moves.into_keys().collect();
        }
    }
}
