//! The routes of roles.

use axum::extract::State;
use raftsearch_model::json::{self, SuccessJson};
use raftsearch_model::{Action, FollowerProgress, Result, RoleRequest, RoleStatus};
use serde::Deserialize;
use utoipa::IntoParams;

use super::collections::CollectionPath;
use super::idempotency::{IdempotencyHeader, Mutation};
use crate::authorization::{Caller, DESCRIPTION};
use crate::body::RequestBody;
use crate::extract::{PathParameters, QueryParameters};
use crate::response::{ApiResult, JsonBody};
use crate::state::SharedState;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct RoleQuery {
    /// Selects one tenant instead of the whole collection.
    tenant: Option<String>,
}

impl RoleQuery {
    /// An empty `tenant` is an error, and never stands for the whole collection. No key with `tenants` has an action of these routes.
    fn parse_tenant(self) -> Result<Option<String>> {
        self.tenant.map(|tenant| json::parse_tenant(Some(tenant))).transpose()
    }
}

/// Returns the role of a collection or a tenant, and the progress of its follower. It is linearizable.
#[utoipa::path(get, path = "/v1/collections/{collection}/role", tag = "collections", params(CollectionPath, RoleQuery),
    responses((status = 200, description = "The role.", body = RoleStatus)))]
pub(super) async fn get_role(
    State(state): SharedState,
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    QueryParameters(query): QueryParameters<RoleQuery>,
) -> ApiResult {
    caller.authorize_collection(DESCRIPTION, &collection)?;
    let tenant = query.parse_tenant()?;
    Ok(JsonBody::encode(state.node.get_role(&collection, tenant.as_deref()).await?))
}

/// Makes a collection or a tenant a primary or a standby, or replaces its follower.
#[utoipa::path(put, path = "/v1/collections/{collection}/role", tag = "collections",
    params(CollectionPath, RoleQuery, IdempotencyHeader), request_body = RoleRequest,
    responses((status = 200, description = "No write that the role rules out can be applied any more.", body = RoleStatus)))]
pub(super) async fn set_role(
    State(state): SharedState,
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    QueryParameters(query): QueryParameters<RoleQuery>,
    Mutation { node, mut body }: Mutation,
) -> ApiResult {
    caller.authorize_collection(&[Action::Admin], &collection)?;
    let tenant = query.parse_tenant()?;
    let request = body.parse(&state.bodies, |bytes| json::decode(bytes)).await?;
    Ok(JsonBody::encode(node.set_role(&collection, tenant.as_deref(), request).await?))
}

/// Stores how far a follower has got. The report of a follower that has been replaced is a `version_conflict`.
#[utoipa::path(put, path = "/v1/collections/{collection}/role/progress", tag = "collections",
    params(CollectionPath), request_body = FollowerProgress,
    responses((status = 200, description = "The report is committed.", body = SuccessJson)))]
pub(super) async fn report_progress(
    State(state): SharedState,
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    mut body: RequestBody,
) -> ApiResult {
    caller.authorize_collection(&[Action::Admin], &collection)?;
    let progress = body.parse(&state.bodies, |bytes| json::decode(bytes)).await?;
    state.node.report_progress(&collection, progress).await?;
    Ok(JsonBody::encode_success())
}
