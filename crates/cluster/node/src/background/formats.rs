//! Brings the cluster, then each shard, then each segment to the latest format version.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_context::{LocalReplica, PROPOSAL_TIMEOUT};
use raftsearch_model::FormatVersion;
use raftsearch_multiraft::GroupId;
use raftsearch_shard::Command;

use crate::member::Member;
use crate::upgrade::Initiator;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const BUILD_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A shard whose builds do not end, as during a bulk load, delays the other shards' rewrites for this long.
const BUILD_TIMEOUT: Duration = Duration::from_secs(300);
/// The pause after a rewrite, as a multiple of its duration. A node also follows twice as many shards as it leads, so
/// rewrites take less than one of its cores.
const REWRITE_PAUSE_FACTOR: u32 = 3;

/// Records the cluster version on the disk and, on the metadata leader, raises it once every member allows that.
pub(super) async fn follow_cluster_version(member: &Member) -> Infallible {
    futures::join!(record_cluster_version(member), raise_cluster_version(member)).0
}

/// Records each version as soon as the catalog has it, because handshakes tell it to the nodes that have missed the rise.
async fn record_cluster_version(member: &Member) -> Infallible {
    let (identity, mut recorded_version) = (member.multiraft.get_identity(), None);
    loop {
        let replacement = member.catalog.replaced.listen();
        let version = member.catalog.get_cluster_version();
        metrics::gauge!("raftsearch_cluster_version").set(u8::from(version));
        if version >= FormatVersion::V3 && member.config.tuning.uses_relays {
            member.multiraft.get_transport().enable_relays();
        }
        if recorded_version != Some(version) && identity.raise_cluster_version(version).await {
            tracing::info!("the cluster is at version {version}");
            recorded_version = Some(version);
        }
        member.runtime.timeout_at(member.runtime.now() + CHECK_INTERVAL, replacement).await.ok();
    }
}

async fn raise_cluster_version(member: &Member) -> Infallible {
    let mut last_result = Ok(());
    loop {
        member.runtime.sleep(CHECK_INTERVAL).await;
        if member.multiraft.get_replica(GroupId::METADATA).is_some_and(|handle| handle.is_leader()) {
            let deadline = member.runtime.now() + PROPOSAL_TIMEOUT;
            let result = member.raise_cluster_version(Initiator::Controller, deadline).await;
            if let (Err(error), true) = (&result, result != last_result) {
                tracing::info!("{error}");
            }
            last_result = result;
        }
    }
}

/// Switches the shards that this node leads to the cluster version, and rewrites segments one at a time. Two releases
/// may have sealed different segments, so a follower also asks for its own, after those of the local leaders.
pub(super) async fn upgrade_shards(member: &Member) -> Infallible {
    let mut pause = CHECK_INTERVAL;
    loop {
        member.runtime.sleep(std::mem::replace(&mut pause, CHECK_INTERVAL)).await;
        let version = member.catalog.get_cluster_version();
        let mut replicas = member.catalog.list_local_replicas();
        replicas.retain(|replica| replica.is_ready() && !replica.reader.is_dropped());
        let unswitched = replicas
            .iter()
            .filter(|replica| replica.handle.is_leader() && replica.reader.get_view().get_format_version() < version);
        join_all(unswitched.map(|replica| propose_command(member, replica, Command::SwitchFormat(version)))).await;

        replicas.retain(|replica| replica.reader.get_view().get_outdated_segment_count() > 0);
        if replicas.iter().any(|replica| replica.handle.is_leader()) {
            replicas.retain(|replica| replica.handle.is_leader());
        }
        // The choice is random, so that a shard that refuses proposals does not hold up the others.
        if !replicas.is_empty() {
            let replica = replicas.swap_remove(member.runtime.random.generate_u64() as usize % replicas.len());
            drop(replicas);
            let start = member.runtime.now();
            member.runtime.timeout_at(start + BUILD_TIMEOUT, rewrite_segment(member, &replica)).await.ok();
            pause = match member.has_unsearchable_segments() {
                true => BUILD_POLL_INTERVAL,
                false => (member.runtime.now() - start).max(BUILD_POLL_INTERVAL) * REWRITE_PAUSE_FACTOR,
            };
        }
    }
}

async fn rewrite_segment(member: &Member, replica: &LocalReplica) {
    propose_command(member, replica, Command::RewriteSegment).await;
    while replica.is_ready() && replica.reader.get_view().has_pending_builds() {
        member.runtime.sleep(BUILD_POLL_INTERVAL).await;
    }
}

/// A failed proposal is repeated as long as the replica's view calls for it.
async fn propose_command(member: &Member, replica: &LocalReplica, command: Command) {
    let (snapshot, descriptor) = (member.catalog.snapshot.load_full(), replica.reader.get_descriptor());
    if let Some(entry) = snapshot.find_by_id(descriptor.collection) {
        let deadline = member.runtime.now() + PROPOSAL_TIMEOUT;
        member.coordinator.commit_command(&entry.routes, descriptor.shard, &command, deadline).await.ok();
    }
}
