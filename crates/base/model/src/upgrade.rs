//! The progress of a rolling upgrade. Versions are numbers here, because a later release has unknown ones.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::NodeId;

/// The versions of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeVersions {
    /// The newest cluster version that the node's release supports.
    pub supported_version: u8,
    /// The version that a release must support to open the node's data directory.
    pub disk_version: u8,
    /// The node's `--hold-cluster-version`.
    pub held_version: Option<u8>,
    /// The node's replicas that have yet to switch to the cluster version, or to start the rewrite of a segment.
    pub outdated_replicas: u32,
}

/// One member in an [`UpgradeStatus`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeUpgradeStatus {
    /// The node's id.
    #[schema(value_type = u64)]
    pub id: NodeId,
    /// Its versions, or null if it does not answer.
    pub versions: Option<NodeVersions>,
}

/// The versions of a cluster and of its members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UpgradeStatus {
    /// The version of the formats that the nodes write.
    pub cluster_version: u8,
    /// The members, in ascending order of id.
    pub nodes: Vec<NodeUpgradeStatus>,
}

impl UpgradeStatus {
    /// Returns whether every node answers, supports no later version than the cluster's and has no outdated replica.
    pub fn is_complete(&self) -> bool {
        let is_current =
            |node: NodeVersions| node.supported_version == self.cluster_version && node.outdated_replicas == 0;
        self.nodes.iter().all(|node| node.versions.is_some_and(is_current))
    }
}
