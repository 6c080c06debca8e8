//! Routes that change a collection while it serves.

use axum::extract::State;
use axum::http::HeaderMap;
use raftsearch_model::json::{self, CollectionJson, SuccessJson, TokenListJson};
use raftsearch_model::{Action, CollectionSettings, ReindexRequest, ReindexStatus, SettingsUpdate};
use serde::Deserialize;
use utoipa::IntoParams;

use super::collections::CollectionPath;
use super::idempotency::{IdempotencyHeader, Mutation};
use super::pin_header::{PinHeader, resolve_pinned_name};
use crate::authorization::{Caller, INSPECTION};
use crate::body::RequestBody;
use crate::extract::{PathParameters, QueryParameters, check_empty_body};
use crate::response::{ApiResult, JsonBody};
use crate::state::SharedState;

fn encode_settings(name: String, settings: CollectionSettings, reindex: Option<ReindexStatus>) -> JsonBody {
    JsonBody::encode(CollectionJson {
        name,
        settings,
        initial_shards: None,
        document_count: None,
        reindex,
        reindex_error: None,
        reindex_recommendation: None,
        restoring_backups: Vec::new(),
        last_merge_index: None,
        role: None,
        restore: None,
    })
}

/// Begins to change the shard count or the analyzer online. Repeating it succeeds, and may change the rate limit.
#[utoipa::path(post, path = "/v1/collections/{collection}/reindex", tag = "collections",
    params(CollectionPath, PinHeader, IdempotencyHeader), request_body = ReindexRequest,
    responses((status = 200, body = CollectionJson,
        description = "The current settings and the progress, which is omitted if the settings are as requested.")))]
pub(super) async fn begin_reindex(
    State(state): SharedState,
    caller: Caller,
    headers: HeaderMap,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    Mutation { node, mut body }: Mutation,
) -> ApiResult {
    caller.authorize_collection(&[Action::Admin], &collection)?;
    let request: ReindexRequest = body.parse(&state.bodies, |bytes| json::decode(bytes)).await?;
    let name = resolve_pinned_name(&state.node, &collection, &headers).await?;
    let (settings, reindex) = node.begin_reindex(&name, request).await?;
    Ok(encode_settings(collection, settings, reindex))
}

/// Cancels a reindex that has not switched yet, and discards its copy.
#[utoipa::path(post, path = "/v1/collections/{collection}/reindex/cancel", tag = "collections",
    params(CollectionPath, IdempotencyHeader),
    responses((status = 200, description = "The collection keeps its settings.", body = SuccessJson)))]
pub(super) async fn cancel_reindex(
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    Mutation { node, body }: Mutation,
) -> ApiResult {
    caller.authorize_collection(&[Action::Admin], &collection)?;
    check_empty_body(&body)?;
    node.cancel_reindex(&collection).await?;
    Ok(JsonBody::encode_success())
}

/// Changes the replica count or the default field weights in place. Replicas are added and removed in the background.
#[utoipa::path(patch, path = "/v1/collections/{collection}", tag = "collections",
    params(CollectionPath, IdempotencyHeader), request_body = SettingsUpdate,
    responses((status = 200, description = "The new settings.", body = CollectionJson)))]
pub(super) async fn update_settings(
    State(state): SharedState,
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    Mutation { node, mut body }: Mutation,
) -> ApiResult {
    caller.authorize_collection(&[Action::Admin], &collection)?;
    let update: SettingsUpdate = body.parse(&state.bodies, |bytes| json::decode(bytes)).await?;
    let (settings, reindex) = node.update_settings(&collection, update).await?;
    Ok(encode_settings(collection, settings, reindex))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct TokenResolutionQuery {
    /// Whether an empty result gets a token that stands for no write, and that any other collection refuses.
    #[serde(default)]
    pin_collection: bool,
}

/// Returns at most one token for each current shard, which together stand for the given ones. Through an alias, the
/// tokens of other collections are left out, so that a session continues after the alias has moved.
#[utoipa::path(post, path = "/v1/collections/{collection}/resolve_tokens", tag = "search",
    params(CollectionPath, TokenResolutionQuery), request_body = TokenListJson,
    responses((status = 200, description = "The tokens.", body = TokenListJson)))]
pub(super) async fn resolve_tokens(
    State(state): SharedState,
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    QueryParameters(query): QueryParameters<TokenResolutionQuery>,
    mut body: RequestBody,
) -> ApiResult {
    let pin_actions = if query.pin_collection { INSPECTION } else { &[] };
    caller.authorize_restore_request(
        &[&[Action::Search, Action::Write, Action::Backup], pin_actions].concat(),
        &collection,
    )?;
    let (tokens, hashed_tokens) = body.parse(&state.bodies, json::decode_token_lists).await?;
    let mut tokens = state.node.resolve_tokens(&collection, tokens).await?;
    if tokens.is_empty() && query.pin_collection {
        tokens.push(state.node.create_initial_token(&collection).await?);
    }
    let mut response = TokenListJson::new(&tokens);
    if let Some(expected) = hashed_tokens {
        response = response.with_hashed_tokens(&state.node.hash_tokens(&collection, &tokens, &expected).await?);
    }
    Ok(JsonBody::encode(response))
}
