//! Reports the members' versions, and raises the cluster version.
//!
//! The version rises in two steps. First every member marks its disk, which an earlier release then refuses to open.
//! Only then does the metadata log receive the entry. A node that is rolled back at any moment therefore either works or
//! does not start. The options are in `journal/design/rolling-upgrades.md`.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_metadata::{Command, Outcome};
use raftsearch_model::{
    Error, ErrorCode, FormatVersion, NodeId, NodeUpgradeStatus, NodeVersions, Result, UpgradeStatus,
};
use raftsearch_protocol::services::UPGRADE_SERVICE;
use raftsearch_protocol::{UpgradeCall, UpgradeReply};
use raftsearch_runtime::Instant;
use raftsearch_transport::Lane;

use crate::member::Member;

/// A node that does not answer within this time counts as down.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Why a cluster below [`FormatVersion::OLDEST_SERVED`] refuses a request.
pub(crate) const UPGRADE_REQUIRED_CAUSE: &str = "the cluster version is below 5, and rises only once every member runs \
    this release; `raftsearch upgrade` lists the members to start or drain";

/// Who asks for a higher cluster version.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Initiator {
    /// The metadata leader, which respects each node's held version.
    Controller,
    Operator,
}

/// Returns why an unfinished upgrade from below [`FormatVersion::OLDEST_SERVED`] keeps this node from serving, if it does.
pub(crate) fn find_upgrade_cause(member: &Member) -> Option<&'static str> {
    let rewrite_cause = "a replica of this node answers searches only once the upgrade has rewritten its segments of \
                         version 1 or 2, which needs free disk space";
    match member.serves_clients() {
        true => member.has_unsearchable_segments().then_some(rewrite_cause),
        false => Some(UPGRADE_REQUIRED_CAUSE),
    }
}

pub(crate) fn register_service(member: &Arc<Member>) {
    let weak_member = Arc::downgrade(member);
    member.multiraft.get_transport().register_service(UPGRADE_SERVICE, move |request| {
        let (Some(member), Ok(call)) = (weak_member.upgrade(), postcard::from_bytes(&request.payload)) else { return };
        member.runtime.clone().spawn(async move {
            if let Some(Ok(reply)) = member.handle_upgrade_call(call).await.as_ref().map(postcard::to_stdvec) {
                request.responder.respond(&reply);
            }
        });
    });
}

impl Member {
    /// Returns whether the cluster may have a later version than the catalog. Every disk is marked before the version rises.
    pub fn may_have_missed_version(&self) -> bool {
        let version = self.catalog.get_cluster_version();
        version < FormatVersion::LATEST && version < self.multiraft.get_identity().get_disk_version()
    }

    pub async fn get_upgrade_status(&self) -> UpgradeStatus {
        let cluster_version = self.catalog.get_cluster_version().into();
        let replies = self.call_members(UpgradeCall { disk_version: None }).await.into_iter();
        let nodes = replies.map(|(id, reply)| NodeUpgradeStatus { id, versions: reply.map(|reply| reply.versions) });
        UpgradeStatus { cluster_version, nodes: nodes.collect() }
    }

    /// Raises the cluster to the latest version, or names a node that prevents it. Each version from 3 on is a step of its
    /// own, so a node that runs or holds the previous version still allows that one.
    pub async fn raise_cluster_version(&self, initiator: Initiator, deadline: Instant) -> Result<()> {
        for version in FormatVersion::V3.iter_to_latest() {
            self.raise_to_version(version, initiator, deadline).await?;
        }
        Ok(())
    }

    async fn raise_to_version(&self, version: FormatVersion, initiator: Initiator, deadline: Instant) -> Result<()> {
        let check_members = async |disk_version| -> Result<Vec<_>> {
            let replies = self.call_members(UpgradeCall { disk_version }).await;
            replies
                .into_iter()
                .map(|(node, reply)| Ok((node, check_reply(node, reply, version.into(), initiator)?.disk)))
                .collect()
        };
        if self.catalog.get_state().version >= version {
            return Ok(());
        }
        check_members(None).await?;
        raftsearch_auth::store_missing_markers(self, deadline).await?;
        let prepared_nodes = check_members(Some(version)).await?;
        match self.propose_command(Command::RaiseVersion { version, prepared_nodes }, deadline).await? {
            Outcome::Done => Ok(()),
            _ => Err(Error::new(ErrorCode::NoQuorum, "the cluster version did not rise, because a node is joining")),
        }
    }

    async fn call_members(&self, call: UpgradeCall) -> Vec<(NodeId, Option<UpgradeReply>)> {
        let (state, deadline) = (self.catalog.get_state(), self.runtime.now() + CALL_TIMEOUT);
        join_all(state.nodes.keys().map(|&node| async move { (node, self.call_member(node, call, deadline).await) }))
            .await
    }

    async fn call_member(&self, node: NodeId, call: UpgradeCall, deadline: Instant) -> Option<UpgradeReply> {
        if node == self.config.id {
            return self.runtime.timeout_at(deadline, self.handle_upgrade_call(call)).await.ok()?;
        }
        if !self.multiraft.is_node_alive(node) {
            return None;
        }
        let identity = self.multiraft.get_identity();
        let payload = postcard::to_stdvec(&call).ok()?;
        let reply = identity.get_transport().call(node, Lane::Request, UPGRADE_SERVICE, &payload, deadline).await;
        postcard::from_bytes(&reply.ok()?).ok()
    }

    async fn handle_upgrade_call(&self, call: UpgradeCall) -> Option<UpgradeReply> {
        let identity = self.multiraft.get_identity();
        if let Some(version) = call.disk_version {
            identity.raise_disk_version(version).await.then_some(())?;
        }
        // The disk's version is ahead of this node's cluster version, so a lagging catalog hides no replica.
        let disk_version = identity.get_disk_version();
        let replicas = self.catalog.list_local_replicas().into_iter().filter(|replica| !replica.reader.is_dropped());
        let views = replicas.map(|replica| replica.reader.get_view());
        let outdated_views =
            views.filter(|view| view.get_format_version() < disk_version || view.get_outdated_segment_count() > 0);
        let versions = NodeVersions {
            supported_version: FormatVersion::LATEST.into(),
            disk_version: disk_version.into(),
            held_version: self.config.held_version.map(Into::into),
            outdated_replicas: outdated_views.count() as u32,
        };
        Some(UpgradeReply { disk: identity.get_disk_id(), versions })
    }
}

/// Fails unless `reply` shows that `node` allows `version`.
fn check_reply(node: NodeId, reply: Option<UpgradeReply>, version: u8, initiator: Initiator) -> Result<UpgradeReply> {
    let create_error = |code, cause: &str| {
        Error::new(code, format!("the cluster version cannot rise to {version}: node {node} {cause}"))
    };
    let reply = reply.ok_or_else(|| create_error(ErrorCode::NoQuorum, "does not answer; start it or drain it"))?;
    if reply.versions.supported_version < version {
        return Err(create_error(ErrorCode::InvalidRequest, "runs an earlier release"));
    }
    if initiator == Initiator::Controller && reply.versions.held_version.is_some_and(|held| held < version) {
        return Err(create_error(ErrorCode::InvalidRequest, "has --hold-cluster-version"));
    }
    Ok(reply)
}
