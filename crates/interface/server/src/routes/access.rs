//! Extractors that authorize the requests of several routes, before any body is read.

use std::sync::Arc;

use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use raftsearch_model::{Action, Result, SearchRequest, SearchResponse};

use super::collections::CollectionPath;
use crate::authentication::authenticate_header;
use crate::authorization::{Caller, INSPECTION};
use crate::body::RequestBody;
use crate::extract::PathParameters;
use crate::response::ApiError;
use crate::state::{ServerState, SharedState};

/// The server's state, for a caller who may change the whole cluster.
pub(super) struct ClusterAdmin(pub Arc<ServerState>);

/// The server's state, for a caller who may inspect the whole cluster.
pub(super) struct ClusterMonitor(pub Arc<ServerState>);

/// A request with a body, from a caller who may search the collection in its path.
pub(super) struct ReadCall {
    pub state: Arc<ServerState>,
    pub caller: Caller,
    pub collection: String,
    pub body: RequestBody,
}

impl FromRequestParts<Arc<ServerState>> for ClusterAdmin {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<ServerState>) -> Result<Self, ApiError> {
        Caller::from_request_parts(parts, state).await?.authorize_cluster(&[Action::Admin])?;
        Ok(Self(state.clone()))
    }
}

impl FromRequestParts<Arc<ServerState>> for ClusterMonitor {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<ServerState>) -> Result<Self, ApiError> {
        Caller::from_request_parts(parts, state).await?.authorize_cluster(INSPECTION)?;
        Ok(Self(state.clone()))
    }
}

impl FromRequest<Arc<ServerState>> for ReadCall {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &Arc<ServerState>) -> Result<Self, ApiError> {
        let (mut parts, body) = request.into_parts();
        let caller = Caller::from_request_parts(&mut parts, state).await?;
        let PathParameters(CollectionPath { collection }) =
            PathParameters::from_request_parts(&mut parts, state).await?;
        caller.authorize_collection(&[Action::Search], &collection)?;
        let body = RequestBody::from_request(Request::from_parts(parts, body), state).await?;
        Ok(Self { state: state.clone(), caller, collection, body })
    }
}

/// Authenticates a `GET` again before it reveals a result, which may be from after the revocation of its key.
pub(super) async fn confirm_reader(state: SharedState, request: Request, next: Next) -> Result<Response, ApiError> {
    let is_read = request.method().is_safe() && request.uri().path().starts_with("/v1/");
    let headers = is_read.then(|| request.headers().clone());
    let response = next.run(request).await;
    if let (Some(headers), StatusCode::OK | StatusCode::NOT_FOUND) = (headers, response.status()) {
        authenticate_header(&headers, &state).await?;
    }
    Ok(response)
}

impl ReadCall {
    /// Parses the body with `decode`, and restricts it to what the caller may see.
    pub async fn parse_search(&mut self, decode: fn(&[u8]) -> Result<SearchRequest>) -> Result<SearchRequest> {
        self.caller.restrict_search(self.body.parse(&self.state.bodies, decode).await?, &self.state.node)
    }

    pub async fn run_search(&self, request: SearchRequest) -> Result<SearchResponse> {
        let response = self.state.node.search(&self.collection, request).await?;
        self.caller.confirm_key(&self.state).await.map(|()| response)
    }
}
