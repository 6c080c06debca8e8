//! Retires the old shards whose leaders do not, because they have not learned of the switch.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_context::{MemberContext, PROPOSAL_TIMEOUT, Snapshot};
use raftsearch_metadata::{Phase, ProgressReport, Reindex, ShardProgress};
use raftsearch_shard::{Command, Fence};

use super::reports::Reports;

/// How long the shards' own leaders have. Afterwards every node tries, because any link may be the broken one.
const LEADER_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) async fn retire_remaining_shards(member: &MemberContext, reports: &Reports) -> Infallible {
    loop {
        let state = member.catalog.get_state();
        let retiring = state.reindexes.values().filter(|reindex| reindex.phase == Phase::Retiring);
        let targets = Vec::from_iter(retiring.map(|reindex| reindex.target));
        if targets.is_empty() {
            member.catalog.wait_until_applied(state.index + 1).await;
            continue;
        }
        member.runtime.sleep(LEADER_TIMEOUT).await;
        let snapshot = member.catalog.snapshot.load_full();
        let reindexes = targets.into_iter().filter_map(|target| snapshot.state.find_reindex(target));
        let reindexes = reindexes.filter(|reindex| reindex.phase == Phase::Retiring);
        join_all(reindexes.map(|reindex| retire_shards(member, reports, &snapshot, reindex))).await;
    }
}

async fn retire_shards(member: &MemberContext, reports: &Reports, snapshot: &Snapshot, reindex: &Reindex) {
    let Some(source) = snapshot.find_by_id(reindex.source) else { return };
    let (command, deadline) = (&Command::SetFence(Fence::Retired), member.runtime.now() + PROPOSAL_TIMEOUT);
    let finished_phase = Some(Phase::Retiring);
    let retirements = (0..).zip(&reindex.shards).map(|(shard, progress)| async move {
        let progress = progress.clone().filter(|progress| progress.finished_phase != finished_phase)?;
        member.coordinator.commit_command(&source.routes, shard, command, deadline).await.ok()?;
        let progress = Some(ShardProgress { finished_phase, ..progress });
        reports.submit_report(
            ProgressReport {
                target: reindex.target,
                shard,
                progress,
                import_indexes: Vec::new(),
                history: Default::default(),
                is_keyless: false,
            },
            true,
        );
        Some(())
    });
    join_all(retirements).await;
}
