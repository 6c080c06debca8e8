//! Decides when a node has rejoined its cluster, so that an operator may stop the next one.

use std::time::Duration;

use raftsearch_context::{LocalReplica, fetch_read_index};
use raftsearch_coordinator::LeaderFailure;
use raftsearch_coordinator::protocol::LeaderAction;
use raftsearch_metadata::{ClusterState, ShardPlacement};
use raftsearch_multiraft::GroupId;

use super::registration;
use crate::member::Member;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a node waits for the registration of the other founders.
const INITIAL_MEMBER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long after its start a node waits for cold replicas. It then coordinates searches through other nodes' replicas.
const WARMUP_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a node that follows the metadata waits for a shard that has no leader, or whose snapshot does not fit. That may
/// last for good, and must not keep a restarted node from serving the other collections.
const LEADER_TIMEOUT: Duration = Duration::from_secs(20);
/// How long after its start a node waits for the rewrite of unsearchable segments. That may need deletions to free space.
const REWRITE_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) async fn wait_until_rejoined(member: &Member) {
    let start_time = member.runtime.now();
    let mut leader_deadline = start_time + LEADER_TIMEOUT;
    loop {
        let (state, now) = (member.catalog.get_state(), member.runtime.now());
        let awaits_initial_members =
            now < start_time + INITIAL_MEMBER_TIMEOUT && !state.nodes.values().all(|record| record.is_registered);
        let awaits_warmup = now < start_time + WARMUP_TIMEOUT
            && member.catalog.list_local_replicas().iter().any(|replica| replica.handle.is_cold());
        let awaits_upgrade =
            !member.serves_clients() || (now < start_time + REWRITE_TIMEOUT && member.has_unsearchable_segments());
        if awaits_initial_members || awaits_warmup || awaits_upgrade || !has_rejoined_metadata_group(member, &state) {
            leader_deadline = now + LEADER_TIMEOUT;
        } else {
            let shards = list_recovering_shards(member, &state);
            if shards.is_empty() {
                return;
            }
            if now >= leader_deadline {
                let shards = shards.into_iter().filter(|&(group, _)| !lacks_snapshot_space(member, group));
                let checks = shards.map(|(group, placement)| is_leaderless(member, group, placement));
                if !futures::future::join_all(checks).await.contains(&false) {
                    return;
                }
                leader_deadline = now + LEADER_TIMEOUT;
            }
        }
        member.runtime.sleep(POLL_INTERVAL).await;
    }
}

/// While an earlier disk of this node still counts in the group's majority, replacing another node's disk would lose
/// that majority.
fn has_rejoined_metadata_group(member: &Member, state: &ClusterState) -> bool {
    let Some(handle) = member.multiraft.get_replica(GroupId::METADATA) else { return false };
    let configuration = handle.get_configuration();
    let mut own_voters = configuration.iter_voters().filter(|voter| voter.node == member.config.id);
    handle.is_ready()
        && state.index >= handle.get_applied_index()
        && registration::is_registered(member, state)
        && own_voters.all(|voter| voter.replica == handle.get_replica_id())
}

/// Returns the shards that count on a replica of this node which is not a ready voter yet.
fn list_recovering_shards<'a>(member: &Member, state: &'a ClusterState) -> Vec<(GroupId, &'a ShardPlacement)> {
    let collections = state.collections.values().filter(|collection| !collection.is_dropping);
    let is_recovering = |&(group, placement): &(GroupId, &ShardPlacement)| {
        let replica = member.multiraft.get_replica(group).and_then(LocalReplica::new);
        let (nodes, voters) = (&placement.current_nodes, &placement.target.voters);
        // After a forced recovery, a shard lacks replicas on nodes that its configuration no longer lists.
        let is_needed =
            nodes.contains(&member.config.id) || (voters.contains(&member.config.id) && nodes.len() < voters.len());
        is_needed && !replica.is_some_and(|replica| replica.is_ready() && replica.is_full_voter())
    };
    collections.flat_map(|collection| collection.iter_live_groups()).filter(is_recovering).collect()
}

/// Returns whether the local replica of `group` needs a snapshot that does not fit on the disk. A learner that replaces a
/// voter of this node does not count, because the group's majority depends on it.
fn lacks_snapshot_space(member: &Member, group: GroupId) -> bool {
    let multiraft = &member.multiraft;
    let is_voter =
        multiraft.get_replica(group).is_some_and(|handle| handle.get_configuration().is_voter(handle.get_replica_id()));
    multiraft.is_blocked_without_lost_voter(group)
        || (is_voter && multiraft.find_blocked_snapshot_index(group).is_some())
}

async fn is_leaderless(member: &Member, group: GroupId, placement: &ShardPlacement) -> bool {
    matches!(fetch_read_index(member, group, placement, LeaderAction::ReadIndex).await, Err(LeaderFailure::NoQuorum))
}
