//! Routes of the cluster's membership.

use axum::extract::State;
use raftsearch_model::Action;
use raftsearch_model::json::{ClusterJson, SuccessJson};

use crate::authorization::{Caller, INSPECTION};
use crate::extract::PathParameters;
use crate::response::{ApiResult, JsonBody};
use crate::state::SharedState;

/// Lists the nodes with their zones and states.
#[utoipa::path(get, path = "/v1/cluster", tag = "cluster",
    responses((status = 200, description = "The nodes.", body = ClusterJson)))]
pub(super) async fn get_cluster(State(state): SharedState, caller: Caller) -> ApiResult {
    caller.authorize_cluster(INSPECTION)?;
    Ok(JsonBody::encode(&ClusterJson { nodes: state.node.get_nodes().await? }))
}

/// Starts draining a node. It leaves the cluster and exits once it holds no replica.
#[utoipa::path(delete, path = "/v1/cluster/nodes/{id}", tag = "cluster",
    params(("id" = u64, Path, description = "The node's id.")),
    responses((status = 200, description = "The node is draining.", body = SuccessJson)))]
pub(super) async fn drain_node(
    State(state): SharedState,
    caller: Caller,
    PathParameters(id): PathParameters<u64>,
) -> ApiResult {
    caller.authorize_cluster(&[Action::Admin])?;
    state.node.drain_node(id).await?;
    Ok(JsonBody::encode_success())
}
