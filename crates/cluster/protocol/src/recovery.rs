//! The messages of [`crate::services::RECOVERY_SERVICE`], which have not changed since version 1.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use raftsearch_metadata::ClusterState;
use raftsearch_model::LogIndex;
use raftsearch_multiraft::{Configuration, DiskId, GroupId, ReplicaId, Target};
use serde::{Deserialize, Serialize};

/// The state of one replica's log.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReplicaInventory {
    /// The replica's id.
    pub replica: ReplicaId,
    /// The replica's configuration.
    pub configuration: Arc<Configuration>,
    /// The term of the last entry.
    pub last_term: u64,
    /// The index of the last entry.
    pub last_index: LogIndex,
    /// Whether the group's replicas were found to have diverged.
    pub is_halted: bool,
    /// Whether the replica's state machine is damaged.
    pub is_damaged: bool,
}

/// Everything that one node holds.
#[derive(Serialize, Deserialize)]
pub struct Inventory {
    /// The node's disk.
    pub disk: DiskId,
    /// The fields of version 1 of the node's metadata. The API keys may be left out.
    pub state: Arc<ClusterState>,
    /// The node's replicas.
    pub replicas: BTreeMap<GroupId, ReplicaInventory>,
}

/// A request to one node.
#[derive(Clone, Serialize, Deserialize)]
pub enum Call {
    /// Returns an [`Inventory`].
    GetInventory,
    /// Makes the node's replica the only voter.
    Recover {
        /// The group.
        group: GroupId,
        /// The new recovery epoch.
        epoch: u64,
    },
    /// Creates an empty replica as the only voter.
    Recreate {
        /// The group.
        group: GroupId,
        /// The new recovery epoch.
        epoch: u64,
        /// The group's descriptor.
        descriptor: Bytes,
        /// The membership that the group then moves to.
        target: Target,
    },
}

/// The response to a [`Call`].
#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// The response to [`Call::GetInventory`].
    Inventory(Inventory),
    /// The last index that was kept, or the reason of a failure.
    Recovered(Result<LogIndex, String>),
}
