//! The state of nodes and replicas. These types serialize to the JSON of the public interface.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{LogIndex, NodeId, ShardId};

/// A node's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// The node responds.
    Up,
    /// The node does not respond.
    Down,
    /// The node's replicas are moving to other nodes.
    Draining,
}

/// A member of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// The node's id.
    #[schema(value_type = u64)]
    pub id: NodeId,
    /// The node's zone, if it was given one.
    pub zone: Option<String>,
    /// The node's state.
    pub state: NodeState,
}

/// A replica's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    /// The replica serves searches.
    Ready,
    /// The replica is catching up.
    Recovering,
    /// The replica's node does not respond.
    Down,
}

/// One replica of a shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaStatus {
    /// The node that holds the replica.
    #[schema(value_type = u64)]
    pub node: NodeId,
    /// The replica's state.
    pub state: ReplicaState,
    /// The last log index that the replica has applied; 0 if it is down.
    #[schema(value_type = u64)]
    pub applied_index: LogIndex,
    /// On request, a hash over the replica's documents and indexes at `applied_index`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub digest: Option<String>,
}

/// A planned change, during which some of a shard's replicas are not ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ShardTransition {
    /// A split has just created the shard, which may not have elected its first leader.
    Splitting,
    /// A node is receiving or giving up a replica.
    Moving,
}

/// One shard of a collection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ShardStatus {
    /// The shard's number.
    #[schema(value_type = u32)]
    pub shard: ShardId,
    /// The routing keys of its documents. It is omitted for an API key that does not see all documents.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub range: Option<crate::KeyRange>,
    /// The node that leads the shard's group, if any.
    #[schema(value_type = Option<u64>)]
    pub leader: Option<NodeId>,
    /// The replicas.
    pub replicas: Vec<ReplicaStatus>,
    /// Absent unless the shard is moving, or a split has just created it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transition: Option<ShardTransition>,
    /// The number of documents. This, `bytes` and `load` are absent if no replica is ready, below cluster version 4, and
    /// for an API key with `filter` or `hidden_fields`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub documents: Option<u64>,
    /// The size of the largest replica: its segment files and memtables.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bytes: Option<u64>,
    /// The CPU cores that searches, writes and index builds use, summed over the replicas and averaged over about 10 s.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub load: Option<f64>,
}

/// How well a cluster is, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HealthStatus {
    /// Every node answers and every voting replica is ready.
    Green,
    /// Every shard serves, but some redundancy is missing or a node has a problem.
    Yellow,
    /// Some shard, or the metadata group, accepts no writes.
    Red,
}

/// The kind of a [`HealthReason`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HealthCode {
    /// A group's replicas have diverged. It needs a forced recovery.
    Halted,
    /// A group has no leader with a majority.
    NoLeader,
    /// A majority of a group's replicas cannot store writes.
    NoWritableMajority,
    /// A group has fewer ready voters than it should have.
    ReducedRedundancy,
    /// A group would have no ready majority without the node that is to stop.
    NeededForMajority,
    /// A node does not answer.
    NodeDown,
    /// A node refuses writes for lack of space.
    DiskFull,
    /// A replica has stopped applying its log.
    ApplyStalled,
    /// A replica cannot write checkpoints, so its log is not truncated.
    CheckpointFailing,
    /// A replica is damaged or has diverged, and waits to be rebuilt from a peer.
    ReplicaDamaged,
    /// Replicas differ, and no majority shows which one is right.
    ReplicasDiffer,
    /// A node's write-ahead log is not being truncated.
    WalGrowing,
    /// Requests fail until the upgrade from a cluster version below 3 has finished.
    UpgradeRequired,
    /// A restore job is running, or its command has stopped.
    RestoreUnfinished,
    /// A standby is more than 10 s behind its source, is in its first copy, or has diverged.
    StandbyLagging,
}

/// One cause of a cluster's status, or of a refusal to stop a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HealthReason {
    /// The kind of the cause.
    pub code: HealthCode,
    /// Names the nodes or shards.
    pub message: String,
}

/// A cluster's health, as the answering node sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterHealth {
    /// The worst status among the reasons.
    pub status: HealthStatus,
    /// Empty exactly if the status is green.
    pub reasons: Vec<HealthReason>,
}

/// Whether one node can stop now without stopping any shard or the metadata group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StopSafety {
    /// True exactly if there is no reason.
    pub safe_to_stop: bool,
    /// The groups that need the node.
    pub reasons: Vec<HealthReason>,
}
