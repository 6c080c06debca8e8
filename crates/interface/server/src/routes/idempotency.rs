//! The `Idempotency-Key` of changes of the metadata and of mass deletions.

use std::sync::{Arc, OnceLock};

use axum::extract::{FromRequest, FromRequestParts, Request, State};
use axum::http::HeaderValue;
use axum::middleware::Next;
use axum::response::Response;
use percent_encoding::percent_decode_str;
use raftsearch_node::{Node, RequestId, RequestScope};
use ring::digest::{Context, SHA256};
use utoipa::IntoParams;

use crate::authorization::Caller;
use crate::body::RequestBody;
use crate::extract::parse_write_options;
use crate::response::ApiError;
use crate::state::{ServerState, SharedState};

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code, reason = "it only describes the header in the OpenAPI document")]
pub(super) struct IdempotencyHeader {
    /// Makes a retry return the first attempt's result instead of applying the write again.
    #[param(rename = "Idempotency-Key")]
    idempotency_key: Option<String>,
}

/// The body of a request, and the handle through which the request takes effect at most once.
pub(super) struct Mutation {
    pub node: Node,
    pub body: RequestBody,
}

/// Passes the id from [`Mutation`] to [`mark_recorded_response`].
type RequestIdSlot = Arc<OnceLock<RequestId>>;

impl FromRequest<Arc<ServerState>> for Mutation {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &Arc<ServerState>) -> Result<Self, ApiError> {
        let (mut parts, body) = request.into_parts();
        let api_key_id = Caller::from_request_parts(&mut parts, state).await?.get_key_id().map(str::to_owned);
        let options = parse_write_options(None, &parts.headers);
        let body = RequestBody::receive(parts.headers, body, state).await?;
        // The id covers the tenant, so no caller can read or block the result of another's request.
        let request_id = options?.idempotency_key.map(|key| {
            let path = Vec::from_iter(percent_decode_str(parts.uri.path()));
            let mut pairs = form_urlencoded::parse(parts.uri.query().unwrap_or_default().as_bytes());
            let (_, tenant) = pairs.find(|(name, _)| name == "tenant").unwrap_or_default();
            hash_fields([key.as_bytes(), parts.method.as_str().as_bytes(), &path, tenant.as_bytes(), body.get_bytes()])
        });
        if let (Some(slot), Some(id)) = (parts.extensions.get::<RequestIdSlot>(), request_id) {
            slot.get_or_init(|| id);
        }
        Ok(Self { node: state.node.with_scope(RequestScope { request_id, api_key_id }), body })
    }
}

fn hash_fields(fields: [&[u8]; 5]) -> RequestId {
    let mut context = Context::new(&SHA256);
    for field in fields {
        context.update(&(field.len() as u64).to_le_bytes());
        context.update(field);
    }
    *context.finish().as_ref().first_chunk().expect("SHA-256 is longer than an id")
}

/// Tells the client if the response is the result of every attempt of its request, delayed ones included.
pub(super) async fn mark_recorded_response(State(state): SharedState, mut request: Request, next: Next) -> Response {
    let slot = RequestIdSlot::default();
    request.extensions_mut().insert(slot.clone());
    let mut response = next.run(request).await;
    if let Some(result) = slot.get().and_then(|id| state.node.find_request_result(id))
        && response.status() == result.map_or_else(|error| error.code.get_http_status(), |_| 200)
    {
        response.headers_mut().insert("raftsearch-recorded", HeaderValue::from_static("true"));
    }
    response
}
