//! Moves the cluster toward what its metadata asks for: placement, node replacement, drops and reindexes.
//!
//! Each task compares two states and acts on the difference, so none keeps anything that a crash could lose.

mod expiry;
mod load_survey;
mod move_pace;
mod placement;
mod reindex;

use std::convert::Infallible;

use raftsearch_context::MemberContext;
use raftsearch_replica::Service;

/// Runs the tasks of the metadata leader, and this node's part of each reindex.
pub async fn run_controller(member: &MemberContext, service: &Service) -> Infallible {
    let history = parking_lot::Mutex::default();
    futures::join!(
        placement::control_cluster(member, &history),
        load_survey::survey_loads(member, &history),
        load_survey::update_local_rates(member),
        reindex::run_reindexes(member, service),
        expiry::expire_records(member),
    )
    .0
}
