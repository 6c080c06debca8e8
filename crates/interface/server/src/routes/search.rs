//! The search route.

use std::sync::Arc;

use axum::extract::{FromRequestParts, State};
use axum::http::{Method, Request, Uri};
use axum::response::{IntoResponse, Response};
use raftsearch_model::json::{self, SearchRequestJson, SearchResponseJson};
use raftsearch_model::{Action, SearchRequest, SearchStage};
use raftsearch_node::{Access, RequestProgress, StageRecorder};

use super::collections::CollectionPath;
use crate::authorization::Caller;
use crate::body::{RequestBody, RequestStream, peek_timeout};
use crate::extract::PathParameters;
use crate::request_log::LogEntry;
use crate::response::{ApiError, JsonBody};
use crate::slow_search::{SearchShape, SlowSearch};
use crate::state::{ServerState, SharedState};

/// Runs a keyword, vector or hybrid search over all shards that can hold its tenants.
#[utoipa::path(post, path = "/v1/collections/{collection}/search", tag = "search",
    params(CollectionPath), request_body = SearchRequestJson,
    responses((status = 200, description = "The hits.", body = SearchResponseJson)))]
pub(super) async fn search_documents(
    State(state): SharedState,
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    body: RequestBody,
) -> Result<Response, ApiError> {
    run_search(&state, caller, &collection, body).await
}

/// Returns the collection of a search whose URI needs no decoding. Such a request skips the router, which costs as much
/// as parsing its JSON.
pub(crate) fn match_plain_search<'a>(method: &Method, uri: &'a Uri) -> Option<&'a str> {
    let collection = uri.path().strip_prefix("/v1/collections/")?.strip_suffix("/search")?;
    let is_plain = !collection.is_empty() && !collection.contains(['/', '%']) && uri.query().is_none();
    (is_plain && method == Method::POST).then_some(collection)
}

/// Answers a request that [`match_plain_search`] has accepted, exactly as [`search_documents`] would.
pub(crate) async fn serve_plain_search(
    state: &Arc<ServerState>,
    collection: &str,
    request: Request<impl RequestStream>,
) -> Result<Response, ApiError> {
    let (mut parts, body) = request.into_parts();
    let caller = Caller::from_request_parts(&mut parts, state).await?;
    let headers = { parts }.headers;
    run_search(state, caller, collection, RequestBody::receive(headers, body, state).await?).await
}

fn run_search(
    state: &ServerState,
    caller: Caller,
    collection: &str,
    body: RequestBody,
) -> impl Future<Output = Result<Response, ApiError>> {
    let start = state.node.get_runtime().now();
    StageRecorder::run_search(SearchStage::Parse, start, run_recorded_search(state, caller, collection, body))
}

async fn run_recorded_search(
    state: &ServerState,
    caller: Caller,
    collection: &str,
    mut body: RequestBody,
) -> Result<Response, ApiError> {
    caller.authorize_collection(&[Action::Search], collection)?;
    if let Some(tenant) = json::peek_search_tenant(body.get_bytes()) {
        caller.authorize_read(tenant)?;
        state.node.check_admission(collection, tenant, Access::Read).inspect_err(|_| {
            if state.refusals.is_delaying() {
                RequestProgress::set_timeout(SearchRequest::default().timeout);
                peek_timeout(body.get_bytes());
            }
        })?;
    }
    let request = caller.restrict_search(body.parse(&state.bodies, json::decode_search_request).await?, &state.node)?;
    let (tenant, shape) = (request.tenant.clone(), SearchShape::new(&request));
    let (encoding, has_profile, runtime) = (request.vector_encoding, request.profile, state.node.get_runtime());
    StageRecorder::enter_stage(runtime, SearchStage::Admission);
    let result = state.node.search(collection, request).await;
    caller.confirm_key(state).await?;
    let trace = StageRecorder::take_trace(runtime);
    state.stage_metrics.record_stages(&trace.durations);
    let elapsed = trace.sum_durations();
    let mut response = match result {
        Ok(mut response) => {
            response.profile = has_profile.then(|| Box::new(trace.to_profile()));
            JsonBody::from(json::split_search_response(response, elapsed).with_vector_encoding(encoding))
                .into_response()
        }
        Err(error) => ApiError::from(error).into_response(),
    };
    if elapsed >= state.config.slow_search_threshold {
        response.extensions_mut().insert(LogEntry::SlowSearch(SlowSearch::new(tenant, &shape, &trace.to_profile())));
    }
    Ok(response)
}
