//! The tasks that run as long as the node is a member. Each compares two states and acts on the difference, so none
//! keeps anything that a crash could lose.

mod alias_moves;
mod cache;
mod comparison;
mod controller;
mod formats;
mod maintenance;
mod memory;
mod move_pace;
mod quarantine;
mod readiness;
mod reclamation;
mod reconciler;
mod registration;
mod reindex;
mod scrub;
mod warmup;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crate::StopReason;
use crate::member::Member;

/// How long a background task waits for one proposal.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(2);

/// Runs every task until the node has to stop, and sets `is_ready` once it has rejoined.
pub(crate) async fn run_tasks(member: &Member, is_ready: &AtomicBool) -> StopReason {
    let endless_tasks = async {
        futures::join!(
            reconciler::follow_changes(member),
            controller::control_cluster(member),
            maintenance::report_configurations(member),
            maintenance::maintain_replicas(member),
            memory::reclaim_memtables(member),
            memory::expire_records(member),
            formats::follow_cluster_version(member),
            formats::upgrade_shards(member),
            reclamation::reclaim_space(member),
            quarantine::reclaim_quarantines(member),
            reindex::run_reindexes(member),
            alias_moves::expire_alias_moves(member),
            scrub::scrub_replicas(member),
            cache::maintain_block_cache(member),
            warmup::warm_up_replicas(member),
            comparison::compare_replicas(member),
            crate::recovery::follow_epochs(member),
            crate::revocation::keep_key_lease(member),
            crate::revocation::clear_member_lists(member),
            async {
                readiness::wait_until_rejoined(member).await;
                is_ready.store(true, Ordering::Relaxed);
            },
        )
    };
    tokio::select! {
        biased;
        () = member.multiraft.get_recovery().wait_until_disk_rejected() => StopReason::DiskRejected,
        (never, ..) = endless_tasks => match never {},
        () = registration::stay_registered(member) => StopReason::Removed,
    }
}
