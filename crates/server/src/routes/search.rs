//! The search route.

use std::time::Instant;

use axum::extract::State;
use raftsearch_model::json::{self, SearchRequestJson, SearchResponseJson};
use serde::Deserialize;

use super::collections::CollectionPath;
use crate::body::RequestBody;
use crate::extract::{PathParameters, QueryParameters};
use crate::response::{ApiResult, JsonBody};
use crate::state::SharedState;

/// Refuses every query parameter, so that an option that belongs in the body is not ignored.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct EmptyQuery {}

/// Runs a keyword, vector or hybrid search over all shards.
#[utoipa::path(post, path = "/v1/collections/{collection}/search", tag = "search",
    params(CollectionPath), request_body = SearchRequestJson,
    responses((status = 200, description = "The hits.", body = SearchResponseJson)))]
pub(super) async fn search_documents(
    State(state): SharedState,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    _: QueryParameters<EmptyQuery>,
    mut body: RequestBody,
) -> ApiResult {
    let start = Instant::now();
    let request = body.parse(&state.bodies, json::decode_search_request).await?;
    let response = state.node.search(&collection, request).await?;
    Ok(JsonBody(json::encode_search_response(&response, start.elapsed())))
}
