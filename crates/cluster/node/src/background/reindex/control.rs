//! The metadata leader's decisions that depend on time: when to attempt, abort and restart, and when to drop old shards.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use raftsearch_metadata::{ClusterState, Command, Phase, Reindex, ReindexCommand, plan_reindex};
use raftsearch_model::CollectionId;
use raftsearch_multiraft::GroupId;
use raftsearch_runtime::Instant;

use super::wait_for_next_check;
use crate::background::PROPOSAL_TIMEOUT;
use crate::member::Member;

/// An attempt to switch is aborted after this time, so that writes pause for less than a second.
const FREEZE_TIMEOUT: Duration = Duration::from_millis(600);
/// The wait before the next attempt is this for each aborted one.
const SWITCH_BACKOFF: Duration = Duration::from_secs(1);
const MAX_SWITCH_BACKOFF: Duration = Duration::from_secs(30);

pub(super) async fn control_reindexes(member: &Member) -> Infallible {
    // When this leader first saw each target's phase and each retired generation. A new leader waits anew.
    let mut first_seen = BTreeMap::<CollectionId, (Option<Phase>, Instant)>::new();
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
            for reindex in state.extension.reindexes.values() {
                commands.extend(plan_step(member, &state, reindex, measure_age(reindex.target, Some(reindex.phase))));
            }
            let retired = state.extension.lineages.keys().flat_map(|name| state.iter_retired_generations(name));
            for generation in
                retired.filter(|it| state.extension.reindexes.values().all(|reindex| reindex.source != it.id))
            {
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

fn plan_step(member: &Member, state: &ClusterState, reindex: &Reindex, phase_age: Duration) -> Option<ReindexCommand> {
    match reindex.phase {
        Phase::Freezing { attempt } if phase_age >= FREEZE_TIMEOUT || reindex.needs_restart => {
            Some(ReindexCommand::AbortSwitch(reindex.target, attempt))
        }
        Phase::Copying { .. } if reindex.needs_restart => {
            let (source, settings) =
                (state.find_generation(reindex.source)?, &state.find_generation(reindex.target)?.settings);
            let (id, is_alive) = (member.runtime.random.generate_u64(), |node| member.multiraft.is_node_alive(node));
            Some(match plan_reindex(state, source, id, settings.clone(), is_alive) {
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
            (reindex.is_phase_finished() && phase_age >= backoff).then_some(ReindexCommand::Freeze(reindex.target))
        }
        Phase::Freezing { .. } | Phase::Retiring => None,
    }
}
