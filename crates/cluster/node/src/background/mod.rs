//! The tasks that run as long as the node is a member. Each compares two states and acts on the difference, so none
//! keeps anything that a crash could lose.

mod controller;
mod maintenance;
mod reconciler;
mod registration;
mod scrub;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use raftsearch_multiraft::GroupId;

use crate::StopReason;
use crate::member::Member;

/// How long a background task waits for one proposal.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(2);
const READINESS_INTERVAL: Duration = Duration::from_millis(10);
/// How long a registered node delays its readiness for its replicas and the other founders.
const READINESS_GRACE: Duration = Duration::from_secs(3);

/// Runs every task until the node has to stop, and sets `is_ready` once it can coordinate requests.
pub(crate) async fn run_tasks(member: &Member, is_ready: &AtomicBool) -> StopReason {
    let endless_tasks = async {
        futures::join!(
            reconciler::follow_changes(member),
            controller::control_cluster(member),
            maintenance::report_configurations(member),
            maintenance::maintain_replicas(member),
            scrub::scrub_replicas(member),
            crate::revocation::keep_key_lease(member),
            async {
                wait_until_ready(member).await;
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

/// Returns whether an earlier disk of this node still counts in the metadata group's majority, so that an operator who
/// went on to replace another node's disk would lose that majority.
fn has_replaced_voter(member: &Member) -> bool {
    member.multiraft.get_replica(GroupId::METADATA).is_some_and(|handle| {
        let configuration = handle.get_configuration();
        configuration
            .iter_voters()
            .any(|voter| voter.node == member.config.id && voter.replica != handle.get_replica_id())
    })
}

async fn wait_until_ready(member: &Member) {
    let is_replica_ready = |group| member.multiraft.get_replica(group).is_some_and(|handle| handle.is_ready());
    let grace_end = member.runtime.now() + READINESS_GRACE;
    loop {
        let state = member.catalog.get_state();
        let is_settled = || {
            state.nodes.values().all(|record| record.is_registered)
                && is_replica_ready(GroupId::METADATA)
                && !has_replaced_voter(member)
                && member.multiraft.list_groups().into_iter().all(is_replica_ready)
        };
        if registration::is_registered(member, &state) && (member.runtime.now() >= grace_end || is_settled()) {
            return;
        }
        member.runtime.sleep(READINESS_INTERVAL).await;
    }
}
