//! The messages of [`crate::services::LOAD_SERVICE`], in the encoding of [`crate::encode_control`].

use raftsearch_multiraft::GroupId;
use serde::{Deserialize, Serialize};

/// Asks for a [`ReplicaLoad`] of each of the node's replicas that serves.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct LoadRequest {
    /// The first group of the only collection to report.
    pub collection: Option<u64>,
}

/// The size and the CPU use of one replica.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReplicaLoad {
    /// The shard's group.
    pub group: GroupId,
    /// The live documents.
    pub document_count: u64,
    /// The bytes of the segments and memtables.
    pub byte_count: u64,
    /// The recent CPU time per second.
    pub cores: f64,
    /// Whether the replica has served long enough for `cores` to be representative.
    pub is_settled: bool,
}
