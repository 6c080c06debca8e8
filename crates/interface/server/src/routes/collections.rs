//! Routes of whole collections.

use axum::extract::State;
use axum::http::HeaderMap;
use raftsearch_model::json::{self, CollectionJson, CollectionListJson, ShardListJson, SuccessJson};
use raftsearch_model::{Action, CollectionInfo, CollectionRequest, check_collection_name};
use serde::Deserialize;
use utoipa::IntoParams;

use super::idempotency::{IdempotencyHeader, Mutation};
use super::pin_header::{PinHeader, resolve_pinned_name};
use crate::authorization::{Caller, DESCRIPTION, INSPECTION};
use crate::extract::{PathParameters, QueryParameters, check_empty_body};
use crate::response::{ApiResult, JsonBody};
use crate::state::SharedState;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct CollectionPath {
    /// The collection's name.
    pub collection: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ShardsQuery {
    /// Whether each live replica adds a hash over its documents and indexes.
    #[serde(default)]
    digest: bool,
    /// Lists only the shards that can hold this tenant.
    tenant: Option<String>,
}

/// Lists the names of all collections.
#[utoipa::path(get, path = "/v1/collections", tag = "collections",
    responses((status = 200, description = "The names.", body = CollectionListJson)))]
pub(super) async fn list_collections(State(state): SharedState, caller: Caller) -> ApiResult {
    let mut collections = state.node.list_collections().await?;
    collections.retain(|name| caller.may_list_collection(name));
    let mut aliases = if caller.get_collections().is_some() { state.node.list_aliases().await? } else { [].into() };
    aliases.retain(|alias, target| caller.may_list_collection(alias) && !collections.contains(target));
    Ok(JsonBody::encode(CollectionListJson { collections, aliases: aliases.into_keys().collect() }))
}

/// Creates a collection, and returns once every shard accepts writes. Repeating it with equal settings succeeds.
#[utoipa::path(put, path = "/v1/collections/{collection}", tag = "collections",
    params(CollectionPath, IdempotencyHeader), request_body = CollectionRequest,
    responses((status = 200, description = "The settings, with all defaults resolved.", body = CollectionJson)))]
pub(super) async fn create_collection(
    State(state): SharedState,
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    Mutation { node, mut body }: Mutation,
) -> ApiResult {
    caller.check_actions(&[Action::Admin])?;
    check_collection_name(&collection)?;
    caller.authorize_collection(&[Action::Admin], &collection)?;
    let request: CollectionRequest = body.parse(&state.bodies, |bytes| json::decode(bytes)).await?;
    request.check()?;
    let settings = node.create_collection(&collection, request).await?;
    Ok(JsonBody::encode(CollectionJson {
        name: collection,
        settings,
        initial_shards: None,
        document_count: None,
        reindex: None,
        reindex_error: None,
        reindex_recommendation: None,
        restoring_backups: Vec::new(),
        last_merge_index: None,
        role: None,
        restore: None,
    }))
}

/// Returns a collection's settings, its document count and the progress of a reindex.
#[utoipa::path(get, path = "/v1/collections/{collection}", tag = "collections", params(CollectionPath, PinHeader),
    responses((status = 200, description = "The collection.", body = CollectionJson)))]
pub(super) async fn get_collection(
    State(state): SharedState,
    caller: Caller,
    headers: HeaderMap,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
) -> ApiResult {
    caller.authorize_restore_request(DESCRIPTION, &collection)?;
    let name = resolve_pinned_name(&state.node, &collection, &headers).await?;
    let CollectionInfo {
        settings,
        initial_shards,
        document_count,
        reindex,
        reindex_error,
        reindex_recommendation,
        restore,
        restoring_backups,
        last_merge_index,
        role,
    } = state.node.get_collection(&name).await?;
    Ok(JsonBody::encode(CollectionJson {
        name: collection,
        settings,
        initial_shards,
        document_count: Some(document_count),
        reindex,
        reindex_error,
        reindex_recommendation,
        restoring_backups,
        last_merge_index,
        role,
        restore,
    }))
}

/// Drops a collection with all its documents.
#[utoipa::path(delete, path = "/v1/collections/{collection}", tag = "collections",
    params(CollectionPath, IdempotencyHeader),
    responses((status = 200, description = "No node serves the collection any more.", body = SuccessJson)))]
pub(super) async fn drop_collection(
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    Mutation { node, body }: Mutation,
) -> ApiResult {
    caller.authorize_collection(&[Action::Admin], &collection)?;
    check_empty_body(&body)?;
    node.drop_collection(&collection).await?;
    Ok(JsonBody::encode_success())
}

/// Returns the leader, the replicas, the size and the load of each shard.
#[utoipa::path(get, path = "/v1/collections/{collection}/shards", tag = "collections",
    params(CollectionPath, ShardsQuery),
    responses((status = 200, description = "The shards.", body = ShardListJson)))]
pub(super) async fn get_shards(
    State(state): SharedState,
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    QueryParameters(query): QueryParameters<ShardsQuery>,
) -> ApiResult {
    caller.authorize_collection(INSPECTION, &collection)?;
    let tenant = query.tenant.map(|tenant| json::parse_tenant(Some(tenant))).transpose()?;
    let mut shards = state.node.get_tenant_shards(&collection, tenant.as_deref(), query.digest).await?;
    if !caller.may_read_sizes() {
        shards.iter_mut().for_each(|shard| (shard.documents, shard.bytes, shard.load) = (None, None, None));
    }
    Ok(JsonBody::encode(ShardListJson { shards }))
}

/// Accepts a collection as its unfinished restore has left it, so that requests and backups find it.
#[utoipa::path(post, path = "/v1/collections/{collection}/finish_restore", tag = "collections",
    params(CollectionPath, IdempotencyHeader),
    responses((status = 200, description = "The collection has no unfinished restore.", body = SuccessJson)))]
pub(super) async fn finish_restore(
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    Mutation { node, body }: Mutation,
) -> ApiResult {
    caller.authorize_collection(&[Action::Admin], &collection)?;
    check_empty_body(&body)?;
    node.finish_restore(&collection).await?;
    Ok(JsonBody::encode_success())
}
