//! Moves the cluster toward what its metadata asks for: placement, node replacement, drops, reindexes and splits.
//!
//! Each task compares two states and acts on the difference, so none keeps anything that a crash could lose.

mod blocked_moves;
mod expiry;
mod load_survey;
mod move_pace;
mod placement;
mod reindex;
mod removal_probes;
mod restore_fences;
mod role_fences;
mod split;
mod split_policy;

use std::convert::Infallible;

use raftsearch_context::MemberContext;
use raftsearch_replica::Service;
use tokio::sync::Notify;

pub use self::restore_fences::commit_restore_fence;
pub use self::role_fences::commit_role_fence;

/// Runs the tasks of the metadata leader, and this node's part of each reindex and split.
pub async fn run_controller(member: &MemberContext, service: &Service) -> Infallible {
    let history = parking_lot::Mutex::default();
    let blocked_moves = blocked_moves::BlockedMoves::default();
    // Splits have no timer of their own, so a node without any does not wake for them.
    let (split_signal, size_signal, removal_signal) = (Notify::new(), Notify::new(), Notify::new());
    let check_splits = || {
        if split::list_parents(member).next().is_some() {
            split_signal.notify_one();
        }
        if !split::list_pending_parents(member, &member.catalog.get_committed_state()).is_empty() {
            removal_signal.notify_one();
        }
        if !split_policy::plan_splits(member).is_empty() {
            size_signal.notify_one();
        }
    };
    futures::join!(
        placement::control_cluster(member, &history, &blocked_moves),
        blocked_moves.survey_nodes(member),
        load_survey::survey_loads(member, &history),
        load_survey::update_local_rates(member, check_splits),
        reindex::run_reindexes(member, service),
        split::run_splits(member, service, &split_signal),
        split::remove_parents(member, service, &removal_signal),
        split_policy::split_large_shards(member, &size_signal),
        expiry::expire_records(member),
        restore_fences::commit_remaining_fences(member),
        role_fences::commit_remaining_fences(member),
    )
    .0
}
