//! Routes of API keys.

use raftsearch_model::Error;
use raftsearch_model::json::{
    self, KeyExportJson, KeyExportRequestJson, KeyImportJson, KeyJson, KeyListJson, KeyRequestJson, SuccessJson,
};
use raftsearch_node::RequestScope;

use super::access::ClusterAdmin;
use super::idempotency::{IdempotencyHeader, Mutation};
use crate::authentication::generate_key;
use crate::authorization::Caller;
use crate::body::RequestBody;
use crate::config::Security;
use crate::extract::{PathParameters, check_empty_body};
use crate::response::{ApiResult, JsonBody};
use crate::state::ServerState;

/// Creates an API key. Only this response has its secret.
#[utoipa::path(post, path = "/v1/keys", tag = "keys", request_body = KeyRequestJson,
    responses((status = 200, description = "The key works on every node.", body = KeyJson)))]
pub(super) async fn create_key(ClusterAdmin(state): ClusterAdmin, caller: Caller, mut body: RequestBody) -> ApiResult {
    check_credentials(&state)?;
    let (key, secret) = generate_key(body.parse(&state.bodies, json::decode_grant).await?)?;
    // A retry could not return the first attempt's secret, so the request takes no idempotency key.
    let scope = RequestScope { request_id: None, api_key_id: caller.get_key_id().map(str::to_owned) };
    state.node.with_scope(scope).create_key(&key).await?;
    if let Caller::Admin { .. } = caller {
        // The metadata group checks only stored keys. A replaced admin key must not learn the new secret.
        caller.confirm_key(&state).await?;
    }
    Ok(JsonBody::encode(KeyJson::new(&key, Some(secret), Vec::new())))
}

/// Lists all API keys, without their secrets.
#[utoipa::path(get, path = "/v1/keys", tag = "keys",
    responses((status = 200, description = "The keys.", body = KeyListJson)))]
pub(super) async fn list_keys(ClusterAdmin(state): ClusterAdmin) -> ApiResult {
    let keys = state.node.list_keys().await?.into_iter();
    let keys = keys
        .map(|(key, causes)| KeyJson {
            is_copied: state.node.is_key_copied(&key.id),
            ..KeyJson::new(&key, None, causes)
        })
        .collect();
    Ok(JsonBody::encode(KeyListJson { keys }))
}

/// Confirms an API key that gets a 403 because it is `unconfirmed`. Any other key stays as it is.
#[utoipa::path(post, path = "/v1/keys/{id}/confirm", tag = "keys",
    params(("id" = String, Path, description = "The key's id."), IdempotencyHeader),
    responses((status = 200, description = "The key works on every node.", body = SuccessJson)))]
pub(super) async fn confirm_key(
    _: ClusterAdmin,
    PathParameters(id): PathParameters<String>,
    Mutation { node, body }: Mutation,
) -> ApiResult {
    check_empty_body(&body)?;
    node.confirm_key(&id).await?;
    Ok(JsonBody::encode_success())
}

/// Revokes an API key.
#[utoipa::path(delete, path = "/v1/keys/{id}", tag = "keys",
    params(("id" = String, Path, description = "The key's id."), IdempotencyHeader),
    responses((status = 200, description = "No node accepts the key any more.", body = SuccessJson)))]
pub(super) async fn revoke_key(
    _: ClusterAdmin,
    PathParameters(id): PathParameters<String>,
    Mutation { node, body }: Mutation,
) -> ApiResult {
    check_empty_body(&body)?;
    node.revoke_key(&id).await?;
    Ok(JsonBody::encode_success())
}

/// Returns a page of API keys with the hashes of their secrets, for another cluster to import. They count as copied from now on.
#[utoipa::path(post, path = "/v1/export_keys", tag = "keys", request_body = KeyExportRequestJson,
    responses((status = 200, description = "The page.", body = KeyExportJson)))]
pub(super) async fn export_keys(ClusterAdmin(state): ClusterAdmin, caller: Caller, mut body: RequestBody) -> ApiResult {
    let request = body.parse(&state.bodies, |bytes| json::decode(bytes)).await?;
    let page = state.node.export_keys(&request).await?;
    caller.confirm_key(&state).await?;
    Ok(JsonBody::encode(page))
}

/// Stores exported API keys, which get a 403 until they are confirmed.
#[utoipa::path(post, path = "/v1/import_keys", tag = "keys", params(IdempotencyHeader), request_body = KeyImportJson,
    responses((status = 200, description = "The keys are stored, and the confirmed ones work on every node.", body = SuccessJson)))]
pub(super) async fn import_keys(ClusterAdmin(state): ClusterAdmin, Mutation { node, mut body }: Mutation) -> ApiResult {
    check_credentials(&state)?;
    node.import_keys(body.parse(&state.bodies, |bytes| json::decode(bytes)).await?).await?;
    Ok(JsonBody::encode_success())
}

fn check_credentials(state: &ServerState) -> Result<(), Error> {
    match state.config.security {
        Security::Credentials { .. } => Ok(()),
        _ => Err(Error::invalid_request("the node runs without --credentials, so no key would be checked")),
    }
}
