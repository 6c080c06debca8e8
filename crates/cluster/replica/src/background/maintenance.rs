//! The periodic tasks of a node for its shards.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_context::{MemberContext, PROPOSAL_TIMEOUT};
use raftsearch_metadata::{Command, ConfigurationReport};
use raftsearch_model::FormatVersion;
use raftsearch_model::{LogIndex, NodeId};
use raftsearch_multiraft::GroupId;
use raftsearch_runtime::HashMap;

use crate::Service;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// A shard that applies nothing for this long is idle.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// A shard that applies only single writes for this many intervals has finished its bulk writes.
const SINGLE_WRITE_INTERVALS: u32 = 5;

/// What a shard had applied at the last maintenance.
#[derive(Clone, Copy, Default)]
struct Activity {
    applied_index: LogIndex,
    last_bulk_index: LogIndex,
    /// The intervals since `last_bulk_index` changed.
    interval_count: u32,
}

/// Tells the metadata group of each newer configuration of the shards that this node leads, and lets their moves
/// continue once it knows.
pub(super) async fn report_configurations(member: &MemberContext) -> Infallible {
    loop {
        member.runtime.sleep(REPORT_INTERVAL).await;
        let reports = collect_reports(member);
        if !reports.is_empty() {
            let deadline = member.runtime.now() + PROPOSAL_TIMEOUT;
            member.propose_command(Command::ReportConfigurations(reports), deadline).await.ok();
        }
    }
}

fn collect_reports(member: &MemberContext) -> Vec<ConfigurationReport> {
    let snapshot = member.catalog.snapshot.load();
    let mut reports = Vec::new();
    for collection in snapshot.state.collections.values() {
        let Some(entry) = snapshot.entries.get(&collection.first_group) else { continue };
        for ((group, placement), replica) in collection.iter_groups().zip(entry.replicas.load().by_shard.iter()) {
            let Some(replica) = replica.as_ref().filter(|replica| replica.handle.is_leader()) else { continue };
            let configuration = replica.handle.get_configuration();
            let nodes: BTreeSet<_> = configuration.iter_members().map(|member| member.node).collect();
            let is_version_5 = snapshot.state.version >= FormatVersion::V5;
            let is_learner = |&node: &NodeId| is_version_5 && configuration.iter_voters().all(|it| it.node != node);
            let learner_nodes = Vec::from_iter(nodes.iter().copied().filter(is_learner));
            let is_correctable = is_version_5 && configuration.index == placement.configuration_index;
            // The child of a split begins with the nodes that its parent has last reported, which may not be its founders.
            let has_other_founders =
                is_correctable && nodes != BTreeSet::from_iter(placement.current_nodes.iter().copied());
            // A report from before version 5 lacks the learners.
            let has_other_learners = is_correctable && learner_nodes != placement.learner_nodes;
            // A learner's node can leave the cluster before the report arrives.
            if !has_other_founders && placement.current_nodes.iter().all(|node| snapshot.state.nodes.contains_key(node))
            {
                replica.handle.mark_configuration_reported(placement.configuration_index);
            }
            // A report lets a drained node exit.
            if (configuration.index > placement.configuration_index || has_other_founders || has_other_learners)
                && replica.handle.is_configuration_durable(&configuration)
            {
                let (index, nodes) = (configuration.index, Vec::from_iter(nodes));
                reports.push(ConfigurationReport { group, index, nodes, learner_nodes });
            }
        }
    }
    reports
}

/// Releases expired pins and cached views, maintains the combined indexes, and compacts the shards that this node
/// leads once their bulk writes have ended. Replicas seal and merge by the log alone, so the decision that depends on time is made here and travels as an
/// entry.
pub(super) async fn maintain_replicas(member: &MemberContext, service: &Service) -> Infallible {
    let mut activities = HashMap::<GroupId, Activity>::default();
    loop {
        member.runtime.sleep(MAINTENANCE_INTERVAL).await;
        service.release_views();
        service.deleted_parents.remove_expired(member.runtime.now());
        let previous_activities = std::mem::take(&mut activities);
        let mut handles = Vec::new();
        for entry in member.catalog.snapshot.load().entries.values() {
            entry.replicas.load().views.store(Arc::default());
            entry.combined.start_maintenance(|| entry.replicas.load().list_ready_views());
            let replicas = entry.replicas.load();
            // A bulk request waits for its slowest shard, so one backlog makes all other shards idle in the middle of a load.
            let mut views = replicas.by_shard.iter().flatten().map(|replica| replica.reader.get_view());
            let has_bulk_builds = views.any(|view| view.needs_compaction() && view.has_pending_builds());
            for replica in replicas.by_shard.iter().flatten().filter(|replica| replica.handle.is_leader()) {
                let (group, view) = (replica.handle.get_group(), replica.reader.get_view());
                let (applied_index, last_bulk_index) = (replica.handle.get_applied_index(), view.get_last_bulk_index());
                let previous = previous_activities.get(&group).copied().unwrap_or_default();
                let interval_count = if previous.last_bulk_index == last_bulk_index {
                    previous.interval_count.saturating_add(1)
                } else {
                    0
                };
                activities.insert(group, Activity { applied_index, last_bulk_index, interval_count });
                let is_idle = previous.applied_index == applied_index && !has_bulk_builds;
                let has_ended = is_idle || interval_count >= SINGLE_WRITE_INTERVALS;
                if has_ended && view.needs_compaction() && replica.reader.get_split().is_none() {
                    handles.push(replica.handle.clone());
                }
            }
        }
        let entry = raftsearch_shard::Command::Compact.encode();
        let proposals = handles.iter().map(|handle| service.propose_entry(handle, entry.clone()));
        member.runtime.timeout_at(member.runtime.now() + PROPOSAL_TIMEOUT, join_all(proposals)).await.ok();
    }
}
