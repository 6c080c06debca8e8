//! The change feed.

use axum::extract::State;
use raftsearch_model::json::{self, ChangesPageJson, ChangesRequestJson, ShardChangesRequestJson, ShardPageListJson};
use raftsearch_model::{Action, ChangesRequest};

use super::access::ReadCall;
use super::collections::CollectionPath;
use crate::authorization::Caller;
use crate::body::RequestBody;
use crate::extract::{PathParameters, QueryParameters};
use crate::response::ApiResult;
use crate::state::{ServerState, SharedState};

/// Returns the documents that were written or deleted after a cursor, in order for each document.
///
/// A cursor that cannot be continued without omitting a change is a 410.
#[utoipa::path(get, path = "/v1/collections/{collection}/changes", tag = "documents",
    params(CollectionPath, ChangesRequestJson),
    responses((status = 200, description = "The page.", body = ChangesPageJson)))]
pub(super) async fn get_changes(
    State(state): SharedState,
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    QueryParameters(query): QueryParameters<ChangesRequestJson>,
) -> ApiResult {
    caller.authorize_collection(&[Action::Search], &collection)?;
    read_changes(&state, &caller, &collection, query.try_into()?).await
}

/// Returns the same page as the `GET`, for a cursor that is too long for a URL.
#[utoipa::path(post, path = "/v1/collections/{collection}/changes", tag = "documents",
    params(CollectionPath), request_body = ChangesRequestJson,
    responses((status = 200, description = "The page.", body = ChangesPageJson)))]
pub(super) async fn post_changes(ReadCall { state, caller, collection, mut body }: ReadCall) -> ApiResult {
    let request = body.parse(&state.bodies, json::decode_changes_request).await?;
    read_changes(&state, &caller, &collection, request).await
}

/// Returns the changes, the hashes or some documents of up to 256 shards, each with its own cursor and result.
///
/// It needs the action `backup` and cluster version 6, and also works in a standby.
#[utoipa::path(post, path = "/v1/collections/{collection}/shard_changes", tag = "documents",
    params(CollectionPath), request_body = ShardChangesRequestJson,
    responses((status = 200, description = "The pages, each of which may have an `error`.", body = ShardPageListJson)))]
pub(super) async fn post_shard_changes(
    State(state): SharedState,
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    mut body: RequestBody,
) -> ApiResult {
    super::export::authorize_export(&caller, &collection)?;
    let request = body.parse(&state.bodies, json::decode_shard_changes_request).await?;
    let encoding = request.vector_encoding;
    let pages = state.node.read_shard_changes(&collection, request).await?;
    caller.confirm_key(&state).await?;
    Ok(json::split_shard_pages(pages).with_vector_encoding(encoding).into())
}

async fn read_changes(state: &ServerState, caller: &Caller, collection: &str, request: ChangesRequest) -> ApiResult {
    let request = caller.restrict_changes(request, &state.node)?;
    let encoding = request.vector_encoding;
    let page = state.node.read_changes(collection, request).await?;
    caller.confirm_key(state).await?;
    Ok(json::split_changes_page(page).with_vector_encoding(encoding).into())
}
