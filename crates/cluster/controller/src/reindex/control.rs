//! The metadata leader's decisions that depend on time: when to attempt, abort and restart, and when to drop old shards.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_context::{MemberContext, PROPOSAL_TIMEOUT};
use raftsearch_metadata::{ClusterState, Collection, Command, Phase, Reindex, ReindexCommand, plan_reindex};
use raftsearch_model::{CollectionId, get_epoch};
use raftsearch_multiraft::GroupId;
use raftsearch_runtime::Instant;

use super::latencies::CommitLatencies;
use super::wait_for_next_check;

/// An attempt to switch is aborted after this time, so that writes pause for less than a second.
const FREEZE_TIMEOUT: Duration = Duration::from_millis(600);
/// A switch takes several commits in a row, so a repeated attempt may last this many times as long as a commit of its slowest
/// group.
const FREEZE_TIMEOUT_COMMITS: u32 = 8;
const MAX_FREEZE_TIMEOUT: Duration = Duration::from_secs(20);
const HISTORY_TIMEOUT: Duration = Duration::from_secs(3);
/// The wait before the next attempt is this for each aborted one.
const SWITCH_BACKOFF: Duration = Duration::from_secs(1);
const MAX_SWITCH_BACKOFF: Duration = Duration::from_secs(30);

pub(super) async fn control_reindexes(member: &MemberContext, latencies: &CommitLatencies) -> Infallible {
    // When this leader first saw each target's phase and each retired generation. A new leader waits anew.
    let mut first_seen = BTreeMap::<CollectionId, (Option<Phase>, Instant)>::new();
    // The targets, each with an epoch of the metadata, whose sources are known not to be retired.
    let mut unswitched = BTreeSet::new();
    loop {
        let (state, now) = (member.catalog.get_state(), member.runtime.now());
        let previous = std::mem::take(&mut first_seen);
        let mut measure_age = |id, phase| {
            let seen = previous.get(&id).copied().filter(|seen| seen.0 == phase).unwrap_or((phase, now));
            first_seen.insert(id, seen);
            now - seen.1
        };
        let mut commands = Vec::new();
        if member.multiraft.get_replica(GroupId::METADATA).is_some_and(|handle| handle.is_leader()) {
            for reindex in state.reindexes.values() {
                let phase_age = measure_age(reindex.target, Some(reindex.phase));
                let key = (reindex.target, get_epoch(state.index));
                if may_have_lost_switch(&state, reindex) && !unswitched.contains(&key) {
                    match find_lost_switch(member, reindex).await {
                        Some(None) => drop(unswitched.insert(key)),
                        result => commands.extend(result.flatten()),
                    }
                } else {
                    commands.extend(plan_step(member, &state, reindex, phase_age, latencies.find_latency(reindex)));
                }
            }
            let retired = state.lineages.keys().flat_map(|name| state.iter_retired_generations(name));
            for generation in retired.filter(|it| state.reindexes.values().all(|reindex| reindex.source != it.id)) {
                if measure_age(generation.id, None) >= member.config.tuning.retired_shard_retention {
                    commands.push(ReindexCommand::DropAncestor(generation.id));
                }
            }
        }
        for command in commands {
            // A failed proposal is planned again from the state that follows it.
            member.propose_command(Command::Reindex(command), member.runtime.now() + PROPOSAL_TIMEOUT).await.ok();
        }
        wait_for_next_check(member, state).await;
    }
}

fn may_have_lost_switch(state: &ClusterState, reindex: &Reindex) -> bool {
    matches!(reindex.phase, Phase::Copying { round: index } | Phase::Freezing { attempt: index }
        if get_epoch(index) < get_epoch(state.index))
}

/// Returns the command that repeats a switch which a forced recovery of the metadata has lost, if a shard of the source is
/// retired. Only the target has the documents then. Returns `None` if the shards do not answer.
async fn find_lost_switch(member: &MemberContext, reindex: &Reindex) -> Option<Option<ReindexCommand>> {
    let (snapshot, deadline) = (member.catalog.snapshot.load_full(), member.runtime.now() + FREEZE_TIMEOUT);
    let (source, target) = (snapshot.find_by_id(reindex.source)?, snapshot.find_by_id(reindex.target)?);
    if !member.coordinator.has_retired_shard(&source.routes, deadline).await? {
        return Some(None);
    }
    let import_indexes = member.coordinator.get_all_read_indexes(&target.routes, deadline).await.ok()?;
    // The tokens of a shard that does not answer become invalid, since it may be lost for good.
    let deadline = member.runtime.now() + HISTORY_TIMEOUT;
    let fetch_history = |shard| async move {
        Some((shard, member.coordinator.fetch_history(&source.routes, shard, 0, deadline).await.ok()?.history))
    };
    let source_histories =
        join_all(source.routes.shard_map.iter_shards().map(fetch_history)).await.into_iter().flatten().collect();
    Some(Some(ReindexCommand::RepeatSwitch { target: reindex.target, import_indexes, source_histories }))
}

/// Returns whether each shard of `target` would begin with a majority. After a forced recovery, the metadata names the lost
/// disks until their nodes have joined again.
fn has_majorities(member: &MemberContext, target: &Collection) -> bool {
    let recovery = member.multiraft.get_identity();
    let is_up = |&&(node, disk): &&_| {
        node == member.config.id
            || (member.multiraft.is_node_alive(node) && recovery.get_peer_disk_id(node) == Some(disk))
    };
    target
        .shards
        .iter()
        .map(|it| &it.initial_members)
        .all(|members| 2 * members.iter().filter(is_up).count() > members.len())
}

fn plan_step(
    member: &MemberContext,
    state: &ClusterState,
    reindex: &Reindex,
    phase_age: Duration,
    commit_latency: Option<Duration>,
) -> Option<ReindexCommand> {
    let timeout =
        (commit_latency.unwrap_or_default() * FREEZE_TIMEOUT_COMMITS).clamp(FREEZE_TIMEOUT, MAX_FREEZE_TIMEOUT);
    match reindex.phase {
        Phase::Freezing { attempt } if phase_age >= timeout || reindex.needs_restart => {
            Some(ReindexCommand::AbortSwitch(reindex.target, attempt))
        }
        Phase::Copying { .. } if reindex.needs_restart => {
            let (source, Collection { settings, shard_map, .. }) =
                (state.find_generation(reindex.source)?, state.find_generation(reindex.target)?);
            let (id, get_condition) =
                (member.runtime.random.generate_u64(), |node| member.multiraft.get_node_condition(node));
            Some(match plan_reindex(state, source, id, settings.clone(), shard_map.clone(), get_condition) {
                Ok(target) if !has_majorities(member, &target) => return None,
                Ok(target) => ReindexCommand::Begin {
                    source: source.id,
                    target,
                    max_documents_per_second: reindex.max_documents_per_second,
                    base_index: state.index,
                },
                Err(error) => {
                    tracing::error!("the reindex is cancelled, because it cannot restart: {error}");
                    ReindexCommand::Cancel(reindex.target)
                }
            })
        }
        Phase::Copying { .. } => {
            let backoff = MAX_SWITCH_BACKOFF.min(SWITCH_BACKOFF * reindex.aborted_count);
            (reindex.is_phase_finished() && phase_age >= backoff && commit_latency.is_some())
                .then_some(ReindexCommand::Freeze(reindex.target))
        }
        Phase::Freezing { .. } | Phase::Retiring => None,
    }
}
