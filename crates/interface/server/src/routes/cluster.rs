//! Routes of the cluster's membership.

use raftsearch_model::json::{self, ClusterJson, SuccessJson};
use raftsearch_model::{ClusterHealth, RecoveryReport, RecoveryRequest, StopSafety};

use super::access::{ClusterAdmin, ClusterMonitor};
use super::idempotency::{IdempotencyHeader, Mutation};
use crate::body::RequestBody;
use crate::extract::{PathParameters, check_empty_body};
use crate::response::{ApiResult, JsonBody};

/// Lists the nodes with their zones and states.
#[utoipa::path(get, path = "/v1/cluster", tag = "cluster",
    responses((status = 200, description = "The nodes.", body = ClusterJson)))]
pub(super) async fn get_cluster(ClusterMonitor(state): ClusterMonitor) -> ApiResult {
    Ok(JsonBody::encode(ClusterJson { nodes: state.node.get_nodes().await? }))
}

/// Returns the cluster's status with its reasons. The HTTP status is 200 whatever the cluster's is.
#[utoipa::path(get, path = "/v1/cluster/health", tag = "cluster",
    responses((status = 200, description = "The status.", body = ClusterHealth)))]
pub(super) async fn get_cluster_health(ClusterMonitor(state): ClusterMonitor) -> ApiResult {
    Ok(JsonBody::encode(state.node.get_health().await?))
}

/// Returns whether every shard and the metadata group keep a ready majority if this one node stops now.
#[utoipa::path(get, path = "/v1/cluster/nodes/{id}/safe_to_stop", tag = "cluster",
    params(("id" = u64, Path, description = "The node's id.")),
    responses((status = 200, description = "The answer, with the groups that need the node.", body = StopSafety)))]
pub(super) async fn get_stop_safety(
    ClusterMonitor(state): ClusterMonitor,
    PathParameters(id): PathParameters<u64>,
) -> ApiResult {
    Ok(JsonBody::encode(state.node.get_stop_safety(id).await?))
}

/// Starts draining a node. It leaves the cluster and exits once it holds no replica.
#[utoipa::path(delete, path = "/v1/cluster/nodes/{id}", tag = "cluster",
    params(("id" = u64, Path, description = "The node's id."), IdempotencyHeader),
    responses((status = 200, description = "The node is draining.", body = SuccessJson)))]
pub(super) async fn drain_node(
    _: ClusterAdmin,
    PathParameters(id): PathParameters<u64>,
    Mutation { node, body }: Mutation,
) -> ApiResult {
    check_empty_body(&body)?;
    node.drain_node(id).await?;
    Ok(JsonBody::encode_success())
}

/// Recovers the shards and the metadata group that have lost their majority for good, or whose replicas have diverged.
#[utoipa::path(post, path = "/v1/cluster/recovery", tag = "cluster", request_body = RecoveryRequest,
    responses((status = 200, description = "The affected groups, and what each may lose.", body = RecoveryReport)))]
pub(super) async fn force_recovery(ClusterAdmin(state): ClusterAdmin, mut body: RequestBody) -> ApiResult {
    let request: RecoveryRequest = body.parse(&state.bodies, |bytes| json::decode(bytes)).await?;
    Ok(JsonBody::encode(state.node.force_recovery(&request).await?))
}
