//! Has deleted and replaced documents removed early while the disk of a replica is short of space, and whenever they are
//! most of a shard.
//!
//! Replicas rewrite their segments by the log alone, so the node proposes a purge entry, whether or not it leads.

use std::convert::Infallible;
use std::time::Duration;

use raftsearch_context::{LocalReplica, MemberContext, PROPOSAL_TIMEOUT};
use raftsearch_coordinator::GroupRoute;
use raftsearch_coordinator::protocol::LeaderAction;
use raftsearch_index::View;
use raftsearch_multiraft::GroupMember;
use raftsearch_runtime::SpaceLevel;
use raftsearch_shard::{Command, MIN_RECLAIMED_BYTES};

const IDLE_INTERVAL: Duration = Duration::from_millis(250);
const BUILD_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A shard is rewritten once its garbage exceeds its size divided by this, which bounds the write amplification. A
/// full node also removes less, if that ends its state.
pub(crate) const GARBAGE_DIVISOR: u64 = 32;
/// A memtable is sealed early once it exceeds the disk's margin divided by this.
const MEMTABLE_DIVISOR: u64 = 16;

pub(super) async fn reclaim_space(member: &MemberContext) -> Infallible {
    let budget = &member.config.tuning.index.disk_budget;
    loop {
        let (space, full_peers) = (budget.get_status(), member.multiraft.list_full_peers());
        // A full follower may store no more deletions. It then waits for a snapshot that is smaller than its files. So does
        // a replica whose disk is too small for the present one.
        let declined_groups = member.multiraft.list_declined_groups();
        let has_short_peer = !full_peers.is_empty() || !declined_groups.is_empty();
        if has_short_peer {
            budget.request_checkpoints();
        }
        let serves_short_peer = |replica: &LocalReplica| {
            let is_full = |member: &GroupMember| full_peers.contains(&member.node);
            declined_groups.contains(&replica.handle.get_group())
                || (replica.handle.is_leader() && replica.handle.get_configuration().iter_members().any(is_full))
        };
        let mut rewrite = None;
        if space.needs_rewrites() || has_short_peer {
            let is_candidate = |replica: &LocalReplica| space.needs_rewrites() || serves_short_peer(replica);
            rewrite = select_replica(member, is_candidate, count_excess_garbage).zip(Some(Command::Purge));
        }
        if rewrite.is_none() && space.level >= SpaceLevel::Full && space.has_headroom_without(sum_garbage_bytes(member))
        {
            let count_bytes = |view: &View| Some(view.estimate_unplanned_garbage_bytes()).filter(|&bytes| bytes > 0);
            rewrite = select_replica(member, |_| true, count_bytes).zip(Some(Command::Purge));
        }
        // The merge policy counts rows and tokens, so it misses the garbage of a few large documents.
        if rewrite.is_none() {
            let count_bytes = |view: &View| {
                let (garbage_bytes, total_bytes) = (view.estimate_unplanned_garbage_bytes(), view.estimate_garbage().1);
                (garbage_bytes > space.margin_bytes.max(total_bytes / 3 * 2)).then_some(garbage_bytes)
            };
            rewrite =
                select_replica(member, |replica| replica.handle.is_leader(), count_bytes).zip(Some(Command::Purge));
        }
        // The budget assumes that a memtable's segment is of the largest kind, and only the build corrects that.
        if rewrite.is_none() && space.needs_rewrites() && space.level < SpaceLevel::Full {
            let min_bytes = MIN_RECLAIMED_BYTES.max(space.margin_bytes / MEMTABLE_DIVISOR);
            let count_bytes = |view: &View| Some(view.count_memtable_bytes()).filter(|&bytes| bytes >= min_bytes);
            rewrite = select_replica(member, |_| true, count_bytes).zip(Some(Command::Compact));
        }
        match rewrite {
            Some((replica, command)) if rewrite_shard(member, &replica, &command).await.is_some() => {}
            _ => member.runtime.sleep(IDLE_INTERVAL).await,
        }
    }
}

/// Returns the bytes of garbage in `view`, if they are worth a rewrite.
fn count_excess_garbage(view: &View) -> Option<u64> {
    Some(view.estimate_unplanned_garbage_bytes()).filter(|&bytes| bytes > view.estimate_garbage().1 / GARBAGE_DIVISOR)
}

fn sum_garbage_bytes(member: &MemberContext) -> u64 {
    member.catalog.list_local_replicas().iter().map(|replica| replica.reader.get_view().estimate_garbage().0).sum()
}

/// Returns the ready candidate for which `count_bytes` is highest, unless it is `None` for all.
///
/// It has no pending builds, unless those do not fit. A purge then plans them again without the later deletions.
fn select_replica(
    member: &MemberContext,
    is_candidate: impl Fn(&LocalReplica) -> bool,
    count_bytes: impl Fn(&View) -> Option<u64>,
) -> Option<LocalReplica> {
    let are_builds_blocked = member.config.tuning.index.disk_budget.are_builds_blocked();
    let replicas = member.catalog.list_local_replicas().into_iter().filter(LocalReplica::is_ready);
    let candidates = replicas.filter(is_candidate).filter_map(|replica| {
        let view = replica.reader.get_view();
        let accepts_rewrites = !replica.reader.is_dropped() && replica.reader.get_split().is_none();
        ((are_builds_blocked || !view.has_pending_builds()) && accepts_rewrites)
            .then_some((count_bytes(&view)?, replica))
    });
    candidates.max_by_key(|(byte_count, _)| *byte_count).map(|(_, replica)| replica)
}

/// Returns `None` unless the rewrite ends within the timeout. One shard at a time lets the others gather more garbage
/// for each byte that is rewritten.
async fn rewrite_shard(member: &MemberContext, replica: &LocalReplica, command: &Command) -> Option<()> {
    let deadline = member.runtime.now() + PROPOSAL_TIMEOUT;
    let route = GroupRoute::new(replica.handle.get_group().0);
    let action = LeaderAction::Propose(command.encode());
    let index = member.coordinator.call_leader(&route, action, deadline).await.ok()?.index;
    while member.runtime.now() < deadline {
        member.runtime.sleep(BUILD_POLL_INTERVAL).await;
        if replica.handle.get_applied_index() >= index && !replica.reader.get_view().has_pending_builds() {
            return Some(());
        }
    }
    None
}
