//! Asks a peer for its health.

use std::time::Duration;

use raftsearch_model::NodeId;
use raftsearch_multiraft::NodeProblems;
use raftsearch_protocol::encode_control;
use raftsearch_protocol::health::{NodeReport, REQUEST, decode_reply};
use raftsearch_protocol::services::HEALTH_SERVICE;
use raftsearch_transport::Lane;

use crate::MemberContext;

/// A node that does not answer within this time counts as down. It exceeds the timeout of the node's probes.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

impl MemberContext {
    /// Makes `peer` probe its disk and its links, and returns its report, or `None` if it does not answer.
    pub async fn fetch_health_report(&self, peer: NodeId) -> Option<(NodeReport, NodeProblems)> {
        let request = encode_control(self.catalog.get_cluster_version(), &REQUEST);
        let deadline = self.runtime.now() + REPORT_TIMEOUT;
        let reply = self.multiraft.get_transport().call(peer, Lane::Request, HEALTH_SERVICE, &request, deadline).await;
        decode_reply(&reply.ok()?)
    }
}
