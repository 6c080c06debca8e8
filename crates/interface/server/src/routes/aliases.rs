//! Routes of collection aliases.

use axum::extract::State;
use raftsearch_model::json::{self, AliasJson, AliasListJson, SuccessJson};
use serde::Deserialize;
use utoipa::IntoParams;

use super::access::ClusterAdmin;
use super::idempotency::{IdempotencyHeader, Mutation};
use crate::authorization::{Caller, DESCRIPTION};
use crate::extract::{PathParameters, check_empty_body};
use crate::response::{ApiResult, JsonBody};
use crate::state::SharedState;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct AliasPath {
    /// The alias, which follows the rules of a collection's name.
    alias: String,
}

/// Lists all aliases.
#[utoipa::path(get, path = "/v1/aliases", tag = "aliases",
    responses((status = 200, description = "The aliases.", body = AliasListJson)))]
pub(super) async fn list_aliases(State(state): SharedState, caller: Caller) -> ApiResult {
    caller.authorize_cluster(DESCRIPTION)?;
    Ok(JsonBody::encode(AliasListJson { aliases: state.node.list_aliases().await? }))
}

/// Creates an alias, or moves it to another collection atomically.
#[utoipa::path(put, path = "/v1/aliases/{alias}", tag = "aliases",
    params(AliasPath, IdempotencyHeader), request_body = AliasJson,
    responses((status = 200, description = "Every node resolves the alias to the collection.", body = SuccessJson)))]
pub(super) async fn set_alias(
    ClusterAdmin(state): ClusterAdmin,
    PathParameters(AliasPath { alias }): PathParameters<AliasPath>,
    Mutation { node, mut body }: Mutation,
) -> ApiResult {
    let AliasJson { collection } = body.parse(&state.bodies, |bytes| json::decode(bytes)).await?;
    node.set_alias(&alias, &collection).await?;
    Ok(JsonBody::encode_success())
}

/// Removes an alias. Its collection stays.
#[utoipa::path(delete, path = "/v1/aliases/{alias}", tag = "aliases", params(AliasPath, IdempotencyHeader),
    responses((status = 200, description = "No node resolves the alias any more.", body = SuccessJson)))]
pub(super) async fn remove_alias(
    _: ClusterAdmin,
    PathParameters(AliasPath { alias }): PathParameters<AliasPath>,
    Mutation { node, body }: Mutation,
) -> ApiResult {
    check_empty_body(&body)?;
    node.remove_alias(&alias).await?;
    Ok(JsonBody::encode_success())
}
