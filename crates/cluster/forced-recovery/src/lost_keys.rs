//! Delays a recovery that loses the idempotency keys of writes which survive in another generation or collection.
//!
//! After a reindex or the move of an alias, only the old shards recognize the retry of an earlier write. If they lose its key,
//! the retry applies again. So such a recovery waits until the promised lifetime of those keys has ended.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use raftsearch_metadata::{ClusterState, Collection, Command, ReindexCommand};
use raftsearch_model::{CollectionId, Error, LogIndex, NodeId, RecoveryRequest, Result, ShardId};
use raftsearch_protocol::recovery::{Call, Progress};

use crate::RecoveryService;
use crate::generations::is_replaced;
use crate::plan::Plan;

/// For how long clients may rely on a key.
const KEY_LIFETIME: Duration = Duration::from_secs(10 * 60);
const OBSERVATION_INTERVAL: Duration = Duration::from_secs(5);

/// The event after which a generation has got no write whose retry reaches another one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Handover {
    /// A reindex has replaced the generation.
    Reindex(CollectionId),
    /// An alias has left its collection at this index of the metadata log.
    AliasMove(LogIndex),
}

/// Returns the handovers of `state`, each with a generation that answers retries from before it.
fn list_handovers(state: &ClusterState) -> Vec<(Handover, &Collection)> {
    let retired_generations = state.lineages.keys().flat_map(|name| state.iter_retired_generations(name));
    let mut handovers = Vec::from_iter(retired_generations.map(|it| (Handover::Reindex(it.id), it)));
    for alias in state.alias_moves.keys() {
        handovers.extend(state.iter_alias_moves(alias).map(|(index, it)| (Handover::AliasMove(index), it)));
    }
    handovers
}

/// Returns the handovers from before which `plan` loses keys. `state` is the kept metadata after the plan's commands.
pub(crate) fn list_lost_handovers(
    state: &ClusterState,
    plan: &Plan,
    progresses: &BTreeMap<NodeId, Progress>,
) -> BTreeSet<Handover> {
    let mut handovers = list_handovers(state);
    // The kept metadata may have missed the switch of a running reindex.
    let has_retired_replica = |source: &&Collection| {
        let list_replicas = |(group, _)| progresses.values().filter_map(move |it| it.replicas.get(&group));
        source.iter_live_groups().flat_map(list_replicas).any(is_replaced)
    };
    let sources = state.reindexes.values().filter_map(|reindex| state.find_generation(reindex.source));
    handovers.extend(sources.filter(has_retired_replica).map(|source| (Handover::Reindex(source.id), source)));
    let loses_keys = |generation: &Collection| {
        plan.shard_steps.iter().any(|step| {
            let keeps_final_state = matches!(step.call, Call::Recover { .. })
                && progresses[&step.description.node].replicas.get(&step.group).is_some_and(|it| it.is_dropped);
            let shard = generation.shard_map.find_group_shard(step.group.0);
            !keeps_final_state && shard.is_some_and(|shard| may_have_keys(state, generation, shard))
        })
    };
    let lost_handovers = handovers.into_iter().filter(|(_, generation)| loses_keys(generation));
    let dropped_sources = plan.commands.iter().filter_map(|command| match command {
        Command::Reindex(ReindexCommand::RestoreGeneration { source, .. }) => Some(Handover::Reindex(*source)),
        _ => None,
    });
    lost_handovers.map(|(handover, _)| handover).chain(dropped_sources).collect()
}

/// The children of a split have the keys of their parent.
fn may_have_keys(state: &ClusterState, generation: &Collection, shard: ShardId) -> bool {
    let mut ancestors = state.lineages.values().flat_map(|lineage| &lineage.ancestors);
    generation.shard_map.has_shard(shard)
        && !ancestors.any(|ancestor| ancestor.id == generation.id && ancestor.keyless_shards.contains(&shard))
}

/// Records when this node first knows of each handover. No clock of another node is needed, and a restart only waits longer.
pub async fn observe_handovers(service: &RecoveryService) -> Infallible {
    loop {
        let (state, now) = (service.member.catalog.get_state(), service.member.runtime.now());
        for (handover, _) in list_handovers(&state) {
            service.handover_times.lock().entry(handover).or_insert(now);
        }
        service.member.runtime.sleep(OBSERVATION_INTERVAL).await;
    }
}

/// Returns for how many more seconds a retry may arrive whose key `plan` loses.
pub(crate) fn compute_wait_seconds(service: &RecoveryService, plan: &Plan) -> u64 {
    let (mut times, now) = (service.handover_times.lock(), service.member.runtime.now());
    let newest_time = plan.lost_handovers.iter().map(|&handover| *times.entry(handover).or_insert(now)).max();
    newest_time.map_or(0, |time| KEY_LIFETIME.saturating_sub(now - time).as_secs_f64().ceil() as u64)
}

/// Fails if `plan` must wait, and `request` does not accept the consequence.
pub(crate) fn check_wait(service: &RecoveryService, request: &RecoveryRequest, plan: &Plan) -> Result<()> {
    match compute_wait_seconds(service, plan) {
        seconds if seconds > 0 && !request.accept_repeated_writes => Err(Error::invalid_request(format!(
            "the recovery loses the idempotency keys of writes from before a reindex or the move of an alias, so their \
             retries would apply again; those keys expire in {seconds} s, so wait, or stop the clients that still retry and \
             set `accept_repeated_writes`"
        ))),
        _ => Ok(()),
    }
}
