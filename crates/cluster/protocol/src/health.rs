//! The messages of [`crate::services::HEALTH_SERVICE`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use raftsearch_model::{FormatVersion, NodeId};
use raftsearch_multiraft::{Configuration, GroupId, NodeProblems, ReplicaId};
use serde::{Deserialize, Serialize};

use crate::{decode_control, encode_control};

/// The only request, before [`encode_control`]. Release 0.3.0 answers any other with a shorter reply.
pub const REQUEST: u8 = 2;

/// Tells a peer that the link to it loses packets. It is the message of [`crate::services::LOSS_SERVICE`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossNotice {
    /// Whether the sender's own packets are lost. Otherwise it only answers the recipient's notice.
    pub is_measured: bool,
    /// Whether the sender has at least as many intact links as lossy ones, so that the fault is the recipient's.
    pub blames_recipient: bool,
}

/// The health of one replica.
#[derive(Serialize, Deserialize)]
pub struct ReplicaHealth {
    /// The replica's id.
    pub replica: ReplicaId,
    /// Whether the replica serves requests, knows a leader and can store entries. A leader must also have confirmed its last repair.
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
    /// Whether the node's log has not synced a record in time. It is false below version 5.
    #[serde(default, skip_serializing_if = "std::ops::Not::not", with = "raftsearch_model::tagged")]
    pub is_disk_stalled: bool,
    /// The peers with which the node exchanges frames, also large ones if both vote in a group. It is never `None`, which only the encoding has.
    #[serde(skip)]
    pub live_peers: Option<BTreeSet<NodeId>>,
    /// The peers that the node has dialed through a relay.
    #[serde(skip)]
    pub relayed_peers: BTreeSet<NodeId>,
}

/// Returns the response to [`REQUEST`].
pub fn encode_reply(version: FormatVersion, report: &NodeReport, problems: &NodeProblems) -> Vec<u8> {
    encode_control(version, &(report, problems, &report.live_peers, &report.relayed_peers))
}

/// Decodes the result of [`encode_reply`].
pub fn decode_reply(reply: &[u8]) -> Option<(NodeReport, NodeProblems)> {
    let (_, (report, problems, live_peers, relayed_peers)) = decode_control(reply)?;
    Some((NodeReport { live_peers, relayed_peers, ..report }, problems))
}
