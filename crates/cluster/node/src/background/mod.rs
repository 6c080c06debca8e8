//! The tasks that run as long as the node is a member. Each compares two states and acts on the difference, so none
//! keeps anything that a crash could lose.

mod formats;
mod links;
mod packet_loss;
mod readiness;
mod reconciler;
mod registration;

use std::sync::atomic::{AtomicBool, Ordering};

use crate::StopReason;
use crate::member::Member;

/// Runs every task until the node has to stop, and sets `is_ready` once it has rejoined.
pub(crate) async fn run_tasks(member: &Member, is_ready: &AtomicBool) -> StopReason {
    let endless_tasks = async {
        futures::join!(
            reconciler::follow_changes(member),
            raftsearch_controller::run_controller(member, &member.service),
            raftsearch_replica::run_maintenance(member, &member.service),
            formats::follow_cluster_version(member),
            formats::upgrade_shards(member),
            links::monitor_links(member),
            raftsearch_forced_recovery::follow_epochs(&member.recovery),
            raftsearch_forced_recovery::observe_handovers(&member.recovery),
            raftsearch_auth::keep_key_lease(&member.key_lease),
            raftsearch_auth::clear_member_lists(&member.key_lease),
            raftsearch_auth::maintain_markers(member),
            async {
                readiness::wait_until_rejoined(member).await;
                is_ready.store(true, Ordering::Relaxed);
            },
        )
    };
    tokio::select! {
        biased;
        () = member.multiraft.get_identity().wait_until_disk_rejected() => StopReason::DiskRejected,
        (never, ..) = endless_tasks => match never {},
        () = registration::maintain_registration(member) => StopReason::Removed,
    }
}
