//! A node's tasks in the split of a shard. `journal/design/online-splits.md` has the protocol's argument.
//!
//! The parent's leader commits the split and later the release. Every replica derives the children and reports the split to
//! the metadata group. All of them resume from the metadata and the parent's state alone.

mod admission;
mod fence;
mod preparation;
mod release;
mod removal;
mod routing;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures::future::{join_all, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use raftsearch_context::{LocalReplica, MemberContext, PROPOSAL_TIMEOUT};
use raftsearch_metadata::{Split, SplitCommand};
use raftsearch_model::{LogIndex, get_epoch};
use raftsearch_multiraft::GroupId;
use raftsearch_replica::Service;
use raftsearch_shard::{ShardDescriptor, SplitRecord};
use tokio::sync::Notify;

use self::admission::admit_split;
use self::fence::commit_split;
use self::preparation::{may_derive, run_prepared_split};
use self::release::release_parent;
pub(super) use self::removal::{list_pending_parents, remove_parents};
use self::routing::{propose_step, report_split};

/// The longest time between two steps.
const STEP_INTERVAL: Duration = Duration::from_millis(100);

/// Runs one task for each local replica whose split has begun and not ended. `signal` reports a split that the local
/// metadata may lack.
pub(super) async fn run_splits(member: &MemberContext, service: &Service, signal: &Notify) -> Infallible {
    let (mut tasks, mut running_groups) = (FuturesUnordered::new(), BTreeSet::new());
    loop {
        let index = member.catalog.get_state().index;
        for group in list_parents(member) {
            if running_groups.insert(group) {
                tasks.push(async move {
                    run_prepared_split(member, service, group).await;
                    group
                });
            }
        }
        tokio::select! {
            biased;
            Some(group) = tasks.next() => drop(running_groups.remove(&group)),
            () = member.catalog.wait_until_applied(index + 1) => {}
            () = signal.notified() => {}
        }
    }
}

/// Returns the groups of the local replicas that have an unfinished split.
pub(super) fn list_parents(member: &MemberContext) -> impl Iterator<Item = GroupId> {
    let is_parent =
        |&group: &GroupId| find_parent(member, group).is_some() || member.find_announced_split(group).is_some();
    member.multiraft.list_groups().into_iter().filter(is_parent)
}

/// Returns the local replica of `group` and the metadata's record of its split, if either has an unfinished one.
fn find_parent(member: &MemberContext, group: GroupId) -> Option<(LocalReplica, Option<Split>)> {
    let replica = LocalReplica::new(member.multiraft.get_replica(group)?).filter(|it| !it.reader.has_drop_entry())?;
    let split = member.catalog.snapshot.load().committed_state.splits.get(&group.0).copied();
    (split.is_some() || replica.reader.get_split().is_some_and(|it| !it.is_released)).then_some((replica, split))
}

async fn run_split(member: &MemberContext, service: &Service, group: GroupId) {
    let (runtime, mut derivation_time) = (&member.runtime, member.runtime.now());
    while let Some((replica, split)) = find_parent(member, group) {
        let state = member.catalog.get_committed_state();
        // `find_parent` may have read an earlier state.
        let split = split.and(state.splits.get(&group.0).copied());
        let collection = state.find_generation(replica.reader.get_descriptor().collection);
        // A record with other children is that of a split which a forced recovery has lost or restarted.
        let is_current = |record: &SplitRecord| {
            split.is_none_or(|it| GroupId(it.first_group) == record.plan.children[0].0)
                && collection.is_none_or(|it| !record.contradicts(&it.shard_map))
        };
        let record = replica.reader.get_split();
        let split_index = record.as_ref().map(|record| record.index);
        let record = record.filter(|record| is_current(record) && !replica.reader.is_disputed());
        let is_due = runtime.now() >= derivation_time;
        if let Some(record) = record.as_ref().filter(|it| !it.is_released && is_due && may_derive(member, it)) {
            derivation_time = runtime.now() + STEP_INTERVAL;
            let derivations = record.list_derivations(group).map(|it| member.multiraft.derive_group(it));
            // The first poll starts them, and no step waits for their end.
            join_all(derivations).now_or_never();
        }
        let ShardDescriptor { collection: id, shard, .. } = *replica.reader.get_descriptor();
        let is_in_map = state.find_live_generation(id).is_some_and(|it| it.shard_map.has_shard(shard));
        if let Some(route) = replica.find_early_route(&state).filter(|_| is_in_map) {
            member.catalog.early_routes.add_route(get_epoch(state.index), route);
        }
        let (is_leader, epoch) = (replica.handle.is_leader(), get_epoch(replica.handle.get_applied_index()));
        match (split, record) {
            // The recovery decides which children exist, and whether they need the parent's documents.
            _ if state.is_recovering() => {}
            (Some(split), Some(record)) if !split.is_routed || split.decision.is_some() => {
                _ = report_split(member, &state, &replica, split, &record).await
            }
            (Some(split @ Split { decision: Some(decision), .. }), None) if is_leader && decision.epoch == epoch => {
                _ = commit_split(member, service, &replica, split).await
            }
            // A forced recovery of the parent has missed the decision. A split in its epoch would supersede the children.
            (Some(split), None) if is_leader && split.decision.is_some() && !split.is_routed => {
                _ = propose_step(member, SplitCommand::Route(split.collection)).await
            }
            (Some(split), _) if split.is_routed && is_leader => {
                _ = release_parent(member, service, &replica, split).await
            }
            (Some(split), None) if is_leader && admit_split(member, &replica, split).await => {
                _ = commit_split(member, service, &replica, split).await
            }
            (None, _) if is_leader && !replica.reader.is_disputed() => {
                _ = repeat_lost_step(member, service, &replica).await
            }
            _ => {}
        }
        // Requests wait from the `Split` entry on, so the next step follows that entry at once.
        let is_changed = async {
            select(
                pin!(wait_for_split_entry(&replica, split_index)),
                pin!(member.catalog.wait_until_applied(state.index + 1)),
            )
            .await;
        };
        runtime.timeout_at(runtime.now() + STEP_INTERVAL, is_changed).await.ok();
    }
}

/// Waits until `replica` has applied a split other than that at `known_index`.
async fn wait_for_split_entry(replica: &LocalReplica, known_index: Option<LogIndex>) {
    loop {
        let applied_index = replica.handle.get_applied_index();
        if replica.reader.get_split().map(|record| record.index) != known_index {
            return;
        }
        if replica.handle.wait_until_applied(applied_index + 1).await.is_err() {
            return std::future::pending().await;
        }
    }
}

/// Continues with a retired parent whose split the current metadata lacks. If that routes to its children, a forced recovery
/// of the parent has lost the release. Otherwise one of the metadata has lost the split, and nothing else would serve its range.
async fn repeat_lost_step(member: &MemberContext, service: &Service, replica: &LocalReplica) -> Option<()> {
    let deadline = member.runtime.now() + PROPOSAL_TIMEOUT;
    member.sync_catalog(deadline).await.then_some(())?;
    let (state, &ShardDescriptor { collection, shard: parent, .. }) =
        (member.catalog.get_committed_state(), replica.reader.get_descriptor());
    let generation = state.find_live_generation(collection)?;
    if let Some([first_shard, _]) = generation.shard_map.find_children(parent) {
        let first_group = generation.shard_map.get_group(first_shard);
        let split = Split { collection, parent, first_group, is_routed: true, ..Split::default() };
        return release_parent(member, service, replica, split).await;
    }
    state.check_split(generation, parent).is_ok_and(|it| it.is_none()).then_some(())?;
    propose_step(member, SplitCommand::Begin { collection, parent }).await
}
