//! Lists, assesses and drains nodes.

use std::pin::pin;
use std::time::Duration;

use raftsearch_metadata::Command;
use raftsearch_model::{
    ClusterHealth, Error, ErrorCode, HealthCode, NodeId, NodeState, NodeStatus, RecoveryReport, RecoveryRequest,
    Result, StopSafety,
};

use super::{ADMINISTRATION_TIMEOUT, Access};
use crate::Node;
use crate::health::HealthSnapshot;

/// How long health waits for a leader. A new group, or one that transfers its leadership, has none without any fault.
const ELECTION_WAIT: Duration = Duration::from_secs(1);
/// How long it waits for a metadata leader that has a majority, and may be distant.
const LEADER_ANSWER_WAIT: Duration = Duration::from_secs(4);
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(100);

impl Node {
    /// Returns the members of the cluster, with their liveness as this node sees it.
    pub async fn get_nodes(&self) -> Result<Vec<NodeStatus>> {
        let context = self.begin_cluster_request(Access::Read, ADMINISTRATION_TIMEOUT).await?;
        context.try_sync_catalog().await;
        let state = context.member.catalog.get_state();
        let nodes = state.nodes.iter().map(|(&id, record)| {
            let state = match (record.is_draining, context.member.multiraft.is_node_alive(id)) {
                (true, _) => NodeState::Draining,
                (false, true) => NodeState::Up,
                (false, false) => NodeState::Down,
            };
            NodeStatus { id, zone: record.zone.clone(), state }
        });
        Ok(nodes.collect())
    }

    /// Returns the cluster's status with its reasons.
    pub async fn get_health(&self) -> Result<ClusterHealth> {
        let runtime = self.get_runtime();
        let deadline = runtime.now() + ELECTION_WAIT;
        loop {
            let snapshot = self.collect_health_snapshot().await?;
            let health = snapshot.assess_cluster();
            // A snapshot that has waited for a paused node has the other nodes' reports from before the failover.
            if snapshot.start_time >= deadline
                || health.reasons.iter().all(|reason| reason.code != HealthCode::NoLeader)
            {
                return Ok(health);
            }
            runtime.sleep(SNAPSHOT_INTERVAL).await;
        }
    }

    /// Returns whether every group keeps a ready majority if node `id` stops now.
    pub async fn get_stop_safety(&self, id: NodeId) -> Result<StopSafety> {
        let snapshot = self.collect_health_snapshot().await?;
        let safety = snapshot.has_node(id).then(|| snapshot.assess_stop(id));
        safety.ok_or_else(|| Error::new(ErrorCode::NotFound, format!("node {id} is not a member of the cluster")))
    }

    async fn collect_health_snapshot(&self) -> Result<HealthSnapshot> {
        let context = self.begin_cluster_request(Access::Read, ADMINISTRATION_TIMEOUT).await?;
        let (member, start_time) = (context.member, context.member.runtime.now());
        // It takes two round trips, and a timeout counts as a metadata group without a leader.
        let mut sync = pin!(member.sync_catalog(start_time + LEADER_ANSWER_WAIT));
        let is_synced = match member.runtime.timeout_at(start_time + ELECTION_WAIT, &mut sync).await {
            Ok(is_synced) => is_synced,
            Err(_) => context.has_metadata_leader() && sync.await,
        };
        Ok(HealthSnapshot::collect(member, is_synced).await)
    }

    /// Recovers the groups that have lost their majority for good or have diverged, or only reports what that would do.
    pub async fn force_recovery(&self, request: &RecoveryRequest) -> Result<RecoveryReport> {
        let context = self.begin_cluster_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        raftsearch_forced_recovery::recover_groups(&context.member.recovery, request, context.deadline).await
    }

    /// Starts moving a node's replicas to other nodes. The node leaves the cluster once it has none.
    pub async fn drain_node(&self, id: NodeId) -> Result<()> {
        let context = self.begin_cluster_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        if !context.member.serves_clients() {
            // A lost member keeps the version from rising. Such metadata records no requests, and a drain is idempotent.
            return context.member.propose_command(Command::DrainNode(id), context.deadline).await.map(drop);
        }
        context.commit_request(|_| Ok(Some(Command::DrainNode(id)))).await
    }
}
