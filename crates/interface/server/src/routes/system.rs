//! Routes that describe the process.

use std::sync::LazyLock;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use raftsearch_model::json::{self, SuccessJson};
use raftsearch_model::{Error, ErrorCode};
use raftsearch_runtime::Pool;

use super::access::ClusterMonitor;
use crate::response::{ApiError, ApiResult, JsonBody};
use crate::state::SharedState;

/// Succeeds while the process is up.
#[utoipa::path(get, path = "/health", tag = "system",
    responses((status = 200, description = "The process is up.", body = SuccessJson)))]
pub(super) async fn get_health() -> JsonBody {
    JsonBody::encode_success()
}

/// Succeeds once the node has joined its cluster and can coordinate requests; else fails with status 503.
#[utoipa::path(get, path = "/ready", tag = "system",
    responses((status = 200, description = "The node is ready.", body = SuccessJson)))]
pub(super) async fn get_readiness(State(state): SharedState) -> ApiResult {
    if !state.node.is_ready() {
        return Err(Error::new(ErrorCode::NoQuorum, "the node has not joined its cluster yet").into());
    }
    Ok(JsonBody::encode_success())
}

/// Returns the node's metrics in the Prometheus text format.
#[utoipa::path(get, path = "/metrics", tag = "system",
    responses((status = 200, description = "The metrics.", body = String, content_type = "text/plain")))]
pub(super) async fn get_metrics(ClusterMonitor(state): ClusterMonitor) -> Result<impl IntoResponse, ApiError> {
    let runtime = state.node.get_runtime().clone();
    let render = move || {
        state.node.record_health_metrics();
        state.recorder.render(&state.node.get_runtime().memory)
    };
    let text = runtime.run_blocking(Pool::Encoding, render).await;
    Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text))
}

/// Returns this OpenAPI document.
#[utoipa::path(get, path = "/openapi.json", tag = "system",
    responses((status = 200, description = "The document.", body = Object)))]
pub(super) async fn get_openapi() -> JsonBody {
    static DOCUMENT: LazyLock<Vec<u8>> = LazyLock::new(|| json::encode(&super::generate_openapi()));
    JsonBody::Encoded(DOCUMENT.clone())
}
