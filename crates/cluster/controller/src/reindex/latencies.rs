//! Measures how long the groups of a reindex take to commit, after an attempt to switch was aborted.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_context::MemberContext;
use raftsearch_metadata::{Command, Phase, Reindex, ReindexCommand};
use raftsearch_model::CollectionId;
use raftsearch_multiraft::GroupId;

use super::wait_for_next_check;

const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// The shortest of these probes counts, so a fault that stalls one does not lengthen the pause of a fast cluster.
const PROBE_COUNT: usize = 2;

/// By target, the number of aborted attempts and the latency that was measured after the last one.
#[derive(Default)]
pub(super) struct CommitLatencies(Mutex<BTreeMap<CollectionId, (u32, Duration)>>);

impl CommitLatencies {
    /// Returns the latency of the slowest group for the next or current attempt, or `None` if that is not measured yet.
    /// The first attempt assumes a fast cluster.
    pub fn find_latency(&self, reindex: &Reindex) -> Option<Duration> {
        let (aborted_count, latency) = self.0.lock().get(&reindex.target).copied().unwrap_or_default();
        (aborted_count == reindex.aborted_count).then_some(latency)
    }

    /// On the metadata leader, measures each reindex that is ready for another attempt.
    pub async fn measure_latencies(&self, member: &MemberContext) -> Infallible {
        loop {
            let state = member.catalog.get_state();
            self.0.lock().retain(|&target, _| state.find_reindex(target).is_some());
            for reindex in state.reindexes.values() {
                if matches!(reindex.phase, Phase::Copying { .. })
                    && reindex.is_phase_finished()
                    && self.find_latency(reindex).is_none()
                    && member.multiraft.get_replica(GroupId::METADATA).is_some_and(|handle| handle.is_leader())
                {
                    let latency = measure_latency(member, reindex).await.unwrap_or_default();
                    self.0.lock().insert(reindex.target, (reindex.aborted_count, latency));
                }
            }
            wait_for_next_check(member, state).await;
        }
    }
}

/// Returns `None` if a group does not commit.
async fn measure_latency(member: &MemberContext, reindex: &Reindex) -> Option<Duration> {
    let find_routes = |id| Some(member.catalog.snapshot.load().find_by_id(id)?.routes.clone());
    let (source, target, mut latency) = (find_routes(reindex.source)?, find_routes(reindex.target)?, Duration::MAX);
    for _ in 0..PROBE_COUNT {
        let start = member.runtime.now();
        let (result, has_committed) = futures::join!(
            member.propose_command(Command::Reindex(ReindexCommand::Report(Vec::new())), start + PROBE_TIMEOUT),
            member.coordinator.probe_commits(&source, &target, start + PROBE_TIMEOUT)
        );
        result.ok().filter(|_| has_committed)?;
        latency = latency.min(member.runtime.now() - start);
    }
    Some(latency)
}
