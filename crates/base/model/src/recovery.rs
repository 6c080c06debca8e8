//! Forced recovery after the permanent loss of a majority. These types serialize to the JSON of the public interface.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{LogIndex, NodeId, ShardId};

/// An operator's request to recover every Raft group that cannot recover by itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RecoveryRequest {
    /// The nodes whose disks never return. Every other node must be running.
    #[schema(value_type = Vec<u64>)]
    pub lost_nodes: Vec<NodeId>,
    /// The running nodes whose damaged and removed replicas are given up. Their other replicas are kept.
    #[schema(value_type = Vec<u64>)]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub damaged_nodes: Vec<NodeId>,
    /// Whether to carry out the recovery. Without it, the response only describes what would be done.
    pub accept_data_loss: bool,
    /// Whether to carry it out before `wait_seconds` have passed, so that the retry of a write may apply again.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub accept_repeated_writes: bool,
    /// Keeps this node's copies of the shards that would be skipped, and of diverged groups. If it has no copy of a skipped
    /// shard, keeps its current replicas instead of those with the newest logs.
    #[schema(value_type = Option<u64>)]
    pub source_node: Option<NodeId>,
}

/// Why a group cannot recover by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RecoveryCause {
    /// The remaining replicas are no majority.
    MajorityLost,
    /// The replicas have diverged and are halted.
    Diverged,
    /// No usable replica remains, so the shard starts empty.
    AllReplicasLost,
}

/// The forced recovery of one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupRecovery {
    /// The shard's collection; null for the metadata group.
    pub collection: Option<String>,
    /// The shard; null for the metadata group.
    #[schema(value_type = Option<u32>)]
    pub shard: Option<ShardId>,
    /// Why the group needs it.
    pub cause: RecoveryCause,
    /// The node whose replica is kept.
    #[schema(value_type = u64)]
    pub node: NodeId,
    /// Every acknowledged write up to this version is kept. Any write with a higher version may be lost.
    #[schema(value_type = u64)]
    pub last_kept_index: LogIndex,
    /// The new recovery epoch. Tokens of earlier epochs become invalid.
    pub epoch: u64,
}

/// The groups that were recovered, or would be.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecoveryReport {
    /// False if the request did not accept data loss.
    pub executed: bool,
    /// The affected groups, including those that an interrupted attempt has recovered already.
    pub groups: Vec<GroupRecovery>,
    /// The time until the idempotency keys that the recovery would lose have expired. Until then it is refused.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub wait_seconds: u64,
    /// One message for each shard that is left as it is, because only damaged or removed replicas have its data.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skipped: Vec<String>,
    /// The collections that are deleted with all their documents, because the kept metadata does not know them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub deleted_collections: Vec<String>,
    /// The `groups` of all earlier, finished recoveries, whose responses may have been lost. Dropped shards are left out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub previous_groups: Vec<GroupRecovery>,
    /// The `deleted_collections` of those recoveries.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub previous_deleted_collections: Vec<String>,
}

fn is_zero(value: &u64) -> bool {
    *value == 0
}
