//! The periodic work of a node on its own replicas.

mod cache;
mod comparison;
mod maintenance;
mod memory;
mod quarantine;
mod reclamation;
mod scrub;
mod unused_files;
mod warmup;

use std::convert::Infallible;

use raftsearch_context::MemberContext;

pub use self::quarantine::remove_redundant_quarantines;
pub(crate) use self::reclamation::GARBAGE_DIVISOR;
pub(crate) use self::unused_files::remove_dropped_groups;
use crate::Service;

/// Compacts, verifies, compares and warms up the local replicas, and keeps them within the budgets of memory and disk.
pub async fn run_maintenance(member: &MemberContext, service: &Service) -> Infallible {
    futures::join!(
        maintenance::report_configurations(member),
        maintenance::maintain_replicas(member, service),
        memory::reclaim_memtables(member),
        memory::expire_records(member),
        reclamation::reclaim_space(member),
        quarantine::reclaim_quarantines(member),
        unused_files::remove_unused_files(member),
        scrub::scrub_replicas(member),
        cache::maintain_block_cache(member),
        warmup::warm_up_replicas(member),
        comparison::compare_replicas(member),
    )
    .0
}
