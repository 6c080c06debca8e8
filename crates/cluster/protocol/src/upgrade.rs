//! The messages of [`crate::services::UPGRADE_SERVICE`]. Every later release must understand them.

use raftsearch_model::{FormatVersion, NodeVersions};
use serde::{Deserialize, Serialize};

/// Asks for a node's versions.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct UpgradeCall {
    /// The node first raises its disk to this version.
    pub disk_version: Option<FormatVersion>,
}

/// The response to an [`UpgradeCall`], which is sent only once the requested disk version is durable.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct UpgradeReply {
    /// The id of the node's disk.
    pub disk: u64,
    /// The node's versions.
    pub versions: NodeVersions,
}
