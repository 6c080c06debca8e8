//! Routes of rolling upgrades.

use raftsearch_model::UpgradeStatus;

use super::access::{ClusterAdmin, ClusterMonitor};
use crate::body::RequestBody;
use crate::extract::check_empty_body;
use crate::response::{ApiResult, JsonBody};

/// Returns the cluster version, and the versions of each node.
#[utoipa::path(get, path = "/v1/cluster/upgrade", tag = "cluster",
    responses((status = 200, description = "The versions.", body = UpgradeStatus)))]
pub(super) async fn get_upgrade_status(ClusterMonitor(state): ClusterMonitor) -> ApiResult {
    Ok(JsonBody::encode(state.node.get_upgrade_status().await?))
}

/// Raises the cluster version although nodes hold it. Every node must run this release, and none can be rolled back afterwards.
#[utoipa::path(post, path = "/v1/cluster/upgrade", tag = "cluster",
    responses((status = 200, description = "The versions after the change.", body = UpgradeStatus)))]
pub(super) async fn finish_upgrade(ClusterAdmin(state): ClusterAdmin, body: RequestBody) -> ApiResult {
    check_empty_body(&body)?;
    Ok(JsonBody::encode(state.node.finish_upgrade().await?))
}
