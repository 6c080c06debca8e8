//! The lag of standbys, from their followers' reports and this node's clock.

use metrics::{counter, gauge};
use raftsearch_metadata::ClusterState;
use raftsearch_model::{FollowerProgress, FollowerState, HealthCode, HealthReason};

const MAX_HEALTHY_LAG_SECONDS: f64 = 10.0;

/// Returns the name and the last report of each collection or tenant that has a follower.
fn iter_reports(state: &ClusterState) -> impl Iterator<Item = (&String, Option<&FollowerProgress>)> {
    state.roles.iter().flat_map(|(name, records)| {
        let followed = records.roles.standbys.iter().filter(|(_, standby)| standby.follower.is_some());
        followed.map(move |(scope, _)| (name, records.progress.get(scope)))
    })
}

/// Returns infinity during a first copy.
fn compute_lag_seconds(progress: Option<&FollowerProgress>, unix_time_ms: u64) -> f64 {
    let replicated_until = progress.and_then(|progress| progress.replicated_until);
    replicated_until.map_or(f64::INFINITY, |time| unix_time_ms.saturating_sub(time) as f64 / 1000.0)
}

pub(crate) fn list_standby_reasons(state: &ClusterState, unix_time_ms: u64) -> impl Iterator<Item = HealthReason> {
    iter_reports(state).filter_map(move |(name, progress)| {
        let cause = match compute_lag_seconds(progress, unix_time_ms) {
            _ if progress.is_some_and(|it| it.state == FollowerState::Diverged) => {
                "has diverged from its source".to_owned()
            }
            f64::INFINITY => "has not finished its first copy".to_owned(),
            lag if lag > MAX_HEALTHY_LAG_SECONDS => format!("is {lag:.0} s behind its source"),
            _ => return None,
        };
        let message = format!("the standby of collection \"{name}\" {cause}");
        Some(HealthReason { code: HealthCode::StandbyLagging, message })
    })
}

pub(crate) fn record_standby_metrics(state: &ClusterState, unix_time_ms: u64) {
    let lags = iter_reports(state).map(|(_, progress)| compute_lag_seconds(progress, unix_time_ms));
    gauge!("raftsearch_standby_lag_seconds").set(lags.fold(0.0, f64::max));
    let repair_counts = iter_reports(state).filter_map(|(_, progress)| Some(progress?.repair_count));
    counter!("raftsearch_standby_repairs_total").absolute(repair_counts.fold(0, u64::saturating_add));
}
