//! The messages of [`crate::services::HEALTH_SERVICE`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use raftsearch_model::{FormatVersion, NodeId};
use raftsearch_multiraft::{Configuration, GroupId, NodeProblems, ReplicaId};
use serde::{Deserialize, Serialize};

/// Asks for [`NodeProblems`] after the [`NodeReport`]. A node of version 1 ignores the request's content.
pub const PROBLEMS_REQUEST: &[u8] = &[1];
/// Also asks for [`NodeReport::live_peers`] and [`NodeReport::relayed_peers`] after the [`NodeProblems`].
/// It needs version 3.
const PEERS_REQUEST: &[u8] = &[2];

/// Returns the request for all that every member of a cluster at `version` reports.
pub fn get_request(version: FormatVersion) -> &'static [u8] {
    if version >= FormatVersion::V3 { PEERS_REQUEST } else { PROBLEMS_REQUEST }
}

/// The health of one replica.
#[derive(Serialize, Deserialize)]
pub struct ReplicaHealth {
    /// The replica's id.
    pub replica: ReplicaId,
    /// Whether the replica serves requests and knows a leader. A leader must also have confirmed its last repair.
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
    /// The peers with which the node exchanges frames, or `None` below version 3.
    #[serde(skip)]
    pub live_peers: Option<BTreeSet<NodeId>>,
    /// The peers that the node has dialed through a relay.
    #[serde(skip)]
    pub relayed_peers: BTreeSet<NodeId>,
}

/// Returns the response to `request`.
pub fn encode_reply(request: &[u8], report: &NodeReport, problems: &NodeProblems) -> postcard::Result<Vec<u8>> {
    let reply = postcard::to_stdvec(report)?;
    match request {
        PROBLEMS_REQUEST => postcard::to_extend(problems, reply),
        PEERS_REQUEST => postcard::to_extend(&(problems, &report.live_peers, &report.relayed_peers), reply),
        _ => Ok(reply),
    }
}

/// Decodes the result of [`encode_reply`]. A node of version 1 reports no problems.
pub fn decode_reply(reply: &[u8]) -> postcard::Result<(NodeReport, NodeProblems)> {
    match postcard::take_from_bytes(reply)? {
        (report, []) => Ok((report, NodeProblems::default())),
        (report, remainder) => match postcard::take_from_bytes(remainder)? {
            (problems, []) => Ok((report, problems)),
            (problems, peers) => {
                let (live_peers, relayed_peers) = postcard::from_bytes(peers)?;
                Ok((NodeReport { live_peers, relayed_peers, ..report }, problems))
            }
        },
    }
}
