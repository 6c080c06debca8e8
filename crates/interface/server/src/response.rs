//! JSON responses.

use axum::body::Body;
use axum::http::header::{CONNECTION, CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use raftsearch_model::json::{self, ErrorResponseJson, SuccessJson};
use raftsearch_model::{Error, ErrorCode};
use serde::Serialize;

use crate::request_log::LogEntry;

/// What a handler returns.
pub(crate) type ApiResult<B = Vec<u8>> = Result<JsonBody<B>, ApiError>;

/// A response with status 200 and encoded JSON.
pub(crate) struct JsonBody<B = Vec<u8>>(pub B);

impl JsonBody {
    pub fn encode(value: &impl Serialize) -> Self {
        Self(json::encode(value))
    }

    pub fn encode_success() -> Self {
        Self::encode(&SuccessJson { ok: true })
    }
}

impl<B: Into<Body>> IntoResponse for JsonBody<B> {
    fn into_response(self) -> Response {
        let mut response = Response::new(self.0.into());
        response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        response
    }
}

/// An error response.
pub(crate) struct ApiError {
    error: Error,
    closes_connection: bool,
}

impl ApiError {
    /// Creates the error of a request whose body was not read to its end, so that its connection cannot be reused.
    pub fn with_unread_body(error: Error) -> Self {
        Self { error, closes_connection: true }
    }
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        Self { error, closes_connection: false }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let code = self.error.code;
        let log_entry = (code.get_http_status() >= 500).then(|| LogEntry::Failure(format!("{code}: {}", self.error)));
        let mut response = JsonBody::encode(&ErrorResponseJson::from(self.error)).into_response();
        *response.status_mut() = StatusCode::from_u16(code.get_http_status()).expect("each code has a valid status");
        if code == ErrorCode::Overloaded {
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
        }
        if code == ErrorCode::Unauthenticated {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        if let Some(entry) = log_entry {
            response.extensions_mut().insert(entry);
        }
        if self.closes_connection {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }
}
