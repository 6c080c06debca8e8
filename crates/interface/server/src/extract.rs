//! Extractors whose failures are JSON errors.

use axum::extract::{FromRequestParts, Path, Query};
use axum::http::HeaderMap;
use axum::http::request::Parts;
use percent_encoding::percent_decode_str;
use raftsearch_model::limits::{MAX_IDEMPOTENCY_KEY_BYTES, check_limit};
use raftsearch_model::{Error, Result, WriteOptions, json};
use raftsearch_node::RequestProgress;
use serde::de::DeserializeOwned;
use utoipa::openapi::{Object, ObjectBuilder, Type};

use crate::body::RequestBody;
use crate::response::ApiError;

/// The percent-decoded parameters of the route's path.
pub(crate) struct PathParameters<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for PathParameters<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        match Path::from_request_parts(parts, state).await {
            Ok(Path(parameters)) => Ok(Self(parameters)),
            Err(rejection) => {
                let (path, reason) = (parts.uri.path(), rejection.body_text());
                Err(Error::invalid_request(format!("the path {path:.200} is invalid: {reason:.200}")).into())
            }
        }
    }
}

/// Returns the schema of an id or tenant in a path. Generated clients that validate it send no `.` or `..` segment.
pub(crate) fn describe_path_segment() -> Object {
    let segment = r"((\.\.?)?[^./\\][^/\\]*|\.\.\.[^/\\]*)?";
    ObjectBuilder::new().schema_type(Type::String).pattern(Some(format!(r"^{segment}([/\\]{segment})*$"))).build()
}

/// The parameters of the query string.
pub(crate) struct QueryParameters<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for QueryParameters<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _state: &S) -> Result<Self, ApiError> {
        let query = parts.uri.query().unwrap_or_default();
        // `Query` replaces invalid bytes with U+FFFD, which would make different tenants equal.
        if percent_decode_str(query).decode_utf8().is_err() {
            let message = format!("the query string `{query:.200}` is not percent-encoded UTF-8");
            return Err(Error::invalid_request(message).into());
        }
        match Query::try_from_uri(&parts.uri) {
            Ok(Query(parameters)) => Ok(Self(parameters)),
            Err(rejection) => {
                let reason = std::error::Error::source(&rejection).map(ToString::to_string).unwrap_or_default();
                Err(Error::invalid_request(format!("the query string `{query:.200}` is invalid: {reason:.300}")).into())
            }
        }
    }
}

/// Refuses the body of a request that takes none, because it may be meant to narrow a deletion.
pub(crate) fn check_empty_body(body: &RequestBody) -> Result<()> {
    match body.get_bytes().trim_ascii() {
        b"" | b"{}" | b"null" => Ok(()),
        bytes => {
            Err(Error::invalid_request(format!("the request has a body of {} bytes, but takes none", bytes.len())))
        }
    }
}

/// Combines the `timeout_ms` parameter and the `Idempotency-Key` header of a write.
pub(crate) fn parse_write_options(timeout_ms: Option<u64>, headers: &HeaderMap) -> Result<WriteOptions> {
    let mut options = WriteOptions::default();
    if let Some(timeout_ms) = timeout_ms {
        options.timeout = json::parse_timeout(timeout_ms)?;
    }
    RequestProgress::set_timeout(options.timeout);
    if let Some(value) = headers.get("idempotency-key") {
        check_limit("the byte length of `Idempotency-Key`", value.len(), MAX_IDEMPOTENCY_KEY_BYTES)?;
        let key = str::from_utf8(value.as_bytes()).ok().filter(|key| !key.is_empty()).ok_or_else(|| {
            Error::invalid_request(format!("`Idempotency-Key` is {value:?}, but it must be non-empty UTF-8"))
        })?;
        options.idempotency_key = Some(key.to_owned());
    }
    Ok(options)
}
