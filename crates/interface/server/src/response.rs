//! JSON responses.

use axum::http::header::{CONNECTION, CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use raftsearch_model::json::{self, ErrorResponseJson, JsonChunks, SuccessJson};
use raftsearch_model::{Error, ErrorCode};
use serde::Serialize;

use crate::body::SMALL_BODY_BYTES;
use crate::delivery::LargeBody;
use crate::request_log::LogEntry;

/// A response up to this size is encoded on the async worker, in about 0.1 ms, or 2 ms if it consists of vectors.
const MAX_INLINE_BYTES: usize = 256 << 10;

/// What a handler returns.
pub(crate) type ApiResult = Result<JsonBody, ApiError>;

/// A response with status 200 and JSON.
pub(crate) enum JsonBody {
    Encoded(Vec<u8>),
    Pending(JsonChunks),
}

impl JsonBody {
    pub fn encode(value: impl Serialize + Send + 'static) -> Self {
        let json = json::encode_within(&value, MAX_INLINE_BYTES);
        json.map_or_else(|| Self::Pending(JsonChunks::from_value(value, MAX_INLINE_BYTES)), Self::Encoded)
    }

    pub fn encode_success() -> Self {
        Self::encode(SuccessJson { ok: true })
    }
}

impl From<JsonChunks> for JsonBody {
    fn from(mut chunks: JsonChunks) -> Self {
        match chunks.get_source_bytes() {
            ..=MAX_INLINE_BYTES => Self::Encoded(chunks.encode_chunk(usize::MAX)),
            _ => Self::Pending(chunks),
        }
    }
}

impl IntoResponse for JsonBody {
    fn into_response(self) -> Response {
        let mut response = Response::default();
        match self {
            Self::Encoded(json) if json.len() <= SMALL_BODY_BYTES => *response.body_mut() = json.into(),
            body => drop(response.extensions_mut().insert(LargeBody(Mutex::new(Some(body)).into()))),
        }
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
        let mut response = JsonBody::encode(ErrorResponseJson::from(self.error)).into_response();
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
