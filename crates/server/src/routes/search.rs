//! The search route.

use std::time::Instant;

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use raftsearch_model::json::{self, SearchRequestJson, SearchResponseJson};
use raftsearch_model::{Action, Consistency, SearchRequest};
use serde::Deserialize;

use super::collections::CollectionPath;
use crate::authorization::Caller;
use crate::body::RequestBody;
use crate::extract::{PathParameters, QueryParameters};
use crate::request_log::LogEntry;
use crate::response::ApiError;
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
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    _: QueryParameters<EmptyQuery>,
    mut body: RequestBody,
) -> Result<Response, ApiError> {
    let start = Instant::now();
    caller.authorize_collection(&[Action::Search], &collection)?;
    let request = caller.restrict_search(body.parse(&state.bodies, json::decode_search_request).await?)?;
    let (tenant, shape) = (request.tenant.clone(), SearchShape::new(&request));
    let result = state.node.search(&collection, request).await;
    let elapsed = start.elapsed();
    let result = result.map(|response| json::encode_search_response(&response, elapsed)).map_err(ApiError::from);
    let mut response = result.and_then(|json| state.bodies.reserve_response(json)).into_response();
    if elapsed >= state.config.slow_search_threshold {
        response.extensions_mut().insert(LogEntry::SlowSearch { tenant, description: format!("{shape:?}") });
    }
    Ok(response)
}

/// What the log says about a slow search. It leaves out the text, which may be personal data.
#[derive(Debug)]
#[expect(dead_code, reason = "the fields are read through `Debug`")]
struct SearchShape {
    text_bytes: usize,
    has_vector: bool,
    has_filter: bool,
    exact: bool,
    page_end: usize,
    token_count: usize,
    consistency: Consistency,
}

impl SearchShape {
    fn new(request: &SearchRequest) -> Self {
        Self {
            text_bytes: request.text.as_ref().map_or(0, String::len),
            has_vector: request.vector.is_some(),
            has_filter: request.filter.is_some(),
            exact: request.exact,
            page_end: request.offset.saturating_add(request.limit),
            token_count: request.tokens.len(),
            consistency: request.consistency,
        }
    }
}
