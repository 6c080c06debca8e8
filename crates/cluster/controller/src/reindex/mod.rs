//! A node's tasks in online reindexing. `journal/design/reindex.md` has the protocol's argument.
//!
//! The leader of each shard of the source copies and fences that shard, and reports to the metadata group. The metadata
//! leader only decides when to attempt the switch. All of them resume from the metadata alone.

mod control;
mod copier;
mod latencies;
mod pacing;
mod pages;
mod reports;
mod retirement;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use raftsearch_context::{LocalReplica, MemberContext, PROPOSAL_TIMEOUT};
use raftsearch_coordinator::CollectionRoutes;
use raftsearch_metadata::{ClusterState, Phase};
use raftsearch_model::CollectionId;
use raftsearch_multiraft::GroupId;
use raftsearch_replica::Service;
use raftsearch_shard::{Command, Fence};

use self::copier::{Copier, CopyContext};
use self::latencies::CommitLatencies;
use self::pages::PageBudget;
use self::reports::Reports;

/// How often a node looks for shards that it has begun to lead. A change of the metadata is noticed at once.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The same while no collection is being reindexed. A new leader may still have to lift a fence then.
const IDLE_INTERVAL: Duration = Duration::from_millis(250);
/// A node empties one retired shard in this time. Freeing the memory and the files of all at once delays searches.
const CLEAR_INTERVAL: Duration = Duration::from_secs(1);

enum ReindexTask {
    Copy(CollectionId),
    SetFence(Fence),
    /// Removes the documents of a retired shard.
    Clear,
}

impl ReindexTask {
    /// Tasks with equal keys run one after another.
    fn get_key(&self, group: GroupId) -> (u8, Option<GroupId>) {
        match self {
            Self::Copy(_) => (0, Some(group)),
            Self::SetFence(_) => (1, Some(group)),
            Self::Clear => (2, None),
        }
    }
}

pub(super) async fn run_reindexes(member: &MemberContext, service: &Service) -> Infallible {
    let (reports, latencies) = (Reports::default(), CommitLatencies::default());
    let tasks = futures::join!(
        lead_shards(member, service, &reports),
        reports.send_reports(member),
        control::control_reindexes(member, &latencies),
        latencies.measure_latencies(member),
        retirement::retire_remaining_shards(member, &reports)
    );
    tasks.0
}

/// Returns when `state` has to be checked again. A cluster that has never changed a collection needs no timer.
async fn wait_for_next_check(member: &MemberContext, state: Arc<ClusterState>) {
    if state.last_settings_index == 0 {
        return member.catalog.wait_until_applied(state.index + 1).await;
    }
    let interval = if state.reindexes.is_empty() { IDLE_INTERVAL } else { CHECK_INTERVAL };
    member.wait_for_metadata_change(state.index, member.runtime.now() + interval).await;
}

/// Runs at most one copier and one cleanup at a time for each shard that this node leads. They are separate, so that a
/// slow import does not keep a fence in place.
async fn lead_shards(member: &MemberContext, service: &Service, reports: &Reports) -> Infallible {
    let context = CopyContext { member, service, reports, pages: &PageBudget::new(&member.runtime.memory) };
    let (mut tasks, mut running_tasks) = (FuturesUnordered::new(), BTreeSet::new());
    loop {
        let snapshot = member.catalog.snapshot.load_full();
        for entry in snapshot.entries.values() {
            let routes = &entry.routes;
            let reindex = snapshot.state.reindexes.get(&routes.name);
            let target = reindex.filter(|it| it.source == routes.id && !it.needs_restart).map(|reindex| reindex.target);
            for replica in entry.replicas.load().by_shard.iter().flatten().filter(|it| it.handle.is_leader()) {
                let cleanup = plan_cleanup(&snapshot.state, routes, replica);
                let target = target.filter(|_| routes.shard_map.has_shard(replica.reader.get_descriptor().shard));
                for task in target.map(ReindexTask::Copy).into_iter().chain(cleanup) {
                    let (key, replica) = (task.get_key(replica.handle.get_group()), replica.clone());
                    if running_tasks.insert(key) {
                        tasks.push(async move {
                            match task {
                                ReindexTask::Copy(target) => Copier::new(context, &replica, target).copy_shard().await,
                                ReindexTask::SetFence(fence) => {
                                    commit_command(member, service, &replica, Command::SetFence(fence)).await;
                                }
                                ReindexTask::Clear => {
                                    member.runtime.sleep(CLEAR_INTERVAL).await;
                                    commit_command(member, service, &replica, Command::Purge).await;
                                }
                            }
                            key
                        });
                    }
                }
            }
        }
        let mut wait = std::pin::pin!(wait_for_next_check(member, snapshot.state.clone()));
        drop(snapshot);
        loop {
            tokio::select! {
                biased;
                Some(key) = tasks.next() => drop(running_tasks.remove(&key)),
                () = &mut wait => break,
            }
        }
    }
}

/// Returns what a shard of `routes` needs after an attempt to switch has ended.
fn plan_cleanup(state: &ClusterState, routes: &CollectionRoutes, replica: &LocalReplica) -> Option<ReindexTask> {
    let (id, name) = (routes.id, &routes.name);
    let get_phase = || state.reindexes.get(name).filter(|it| it.source == id).map(|reindex| reindex.phase);
    match replica.reader.get_fence() {
        // A forced recovery may have lost the retirement.
        Fence::Lifted(_) | Fence::Frozen(_) if routes.generation.is_retired && get_phase().is_none() => {
            Some(ReindexTask::SetFence(Fence::Retired))
        }
        Fence::Lifted(_) => None,
        Fence::Frozen(attempt) => {
            let is_current = state.find_live_collection(name).is_some_and(|current| current.id == id);
            let has_ended = state.index >= attempt && get_phase() != Some(Phase::Freezing { attempt });
            (is_current && has_ended).then_some(ReindexTask::SetFence(Fence::Lifted(attempt)))
        }
        Fence::Retired => {
            (get_phase().is_none() && replica.reader.get_view().get_document_count() > 0).then_some(ReindexTask::Clear)
        }
    }
}

/// Returns whether the local leader has applied `command`.
pub(crate) async fn commit_command(
    member: &MemberContext,
    service: &Service,
    replica: &LocalReplica,
    command: Command,
) -> bool {
    let proposal = async {
        let reply = service.propose_entry(&replica.handle, command.encode()).await.ok()?;
        replica.handle.wait_until_applied(reply.index).await.ok()
    };
    matches!(member.runtime.timeout_at(member.runtime.now() + PROPOSAL_TIMEOUT, proposal).await, Ok(Some(())))
}
