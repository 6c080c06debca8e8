//! The messages of [`crate::services::HEALTH_SERVICE`].

use std::collections::BTreeMap;
use std::sync::Arc;

use raftsearch_multiraft::{Configuration, GroupId, NodeProblems, ReplicaId};
use serde::{Deserialize, Serialize};

/// Asks for [`NodeProblems`] after the [`NodeReport`]. A node of version 1 ignores the request's content.
pub const PROBLEMS_REQUEST: &[u8] = &[1];

/// The health of one replica.
#[derive(Serialize, Deserialize)]
pub struct ReplicaHealth {
    /// The replica's id.
    pub replica: ReplicaId,
    /// Whether the replica serves requests and knows a leader.
    pub is_ready: bool,
    /// Whether the group's replicas were found to have diverged.
    pub is_halted: bool,
    /// Present if the replica leads with a majority.
    pub led_configuration: Option<Arc<Configuration>>,
}

/// The health of one node.
#[derive(Serialize, Deserialize)]
pub struct NodeReport {
    /// Whether the node's disk is full.
    pub is_disk_full: bool,
    /// The node's replicas.
    pub replicas: BTreeMap<GroupId, ReplicaHealth>,
}

/// Returns the response to `request`.
pub fn encode_reply(request: &[u8], report: &NodeReport, problems: &NodeProblems) -> postcard::Result<Vec<u8>> {
    let reply = postcard::to_stdvec(report)?;
    if request == PROBLEMS_REQUEST { postcard::to_extend(problems, reply) } else { Ok(reply) }
}

/// Decodes the result of [`encode_reply`]. A node of version 1 reports no problems.
pub fn decode_reply(reply: &[u8]) -> postcard::Result<(NodeReport, NodeProblems)> {
    match postcard::take_from_bytes(reply)? {
        (report, []) => Ok((report, NodeProblems::default())),
        (report, remainder) => Ok((report, postcard::from_bytes(remainder)?)),
    }
}
