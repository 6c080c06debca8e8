//! The JSON form of an error.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Error, ErrorCode, ErrorDetail, ErrorReason};

/// The body of every failed request.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = ErrorResponse)]
pub struct ErrorResponseJson {
    /// The error.
    pub error: ErrorJson,
}

/// An error.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = Error)]
pub struct ErrorJson {
    code: ErrorCode,
    /// A stable string that tells the causes of `code` apart, where it has several.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<ErrorReason>,
    /// A description that names the field and the value.
    message: String,
    /// All affected shards, for `shards_unreachable` and `token_not_reached`, and for a `no_quorum` of a search that could not confirm its synonyms.
    #[serde(skip_serializing_if = "Option::is_none")]
    unreachable_shards: Option<Vec<u32>>,
    /// The log position at which a shard has refused a write, as for a `version_conflict`. A search that carries this token
    /// reflects the state that the write has met.
    #[serde(skip_serializing_if = "Option::is_none")]
    token: Option<String>,
    /// For the reason `already_copied`, the copied source version. For `copy_generation`, the generation that has begun.
    #[serde(skip_serializing_if = "Option::is_none")]
    stored: Option<u64>,
    /// For the reason `shard_split`, the two new shards.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<u32>>)]
    children: Option<[u32; 2]>,
}

impl From<Error> for ErrorResponseJson {
    fn from(Error { code, message, unreachable_shards, token, reason, detail }: Error) -> Self {
        let names_shards = matches!(code, ErrorCode::ShardsUnreachable | ErrorCode::TokenNotReached);
        let unreachable_shards = names_shards.then_some(unreachable_shards);
        let (stored, children) = match detail.as_deref() {
            Some(&ErrorDetail::Stored(stored)) => (Some(stored), None),
            Some(&ErrorDetail::Children(children)) => (None, Some(children)),
            None => (None, None),
        };
        let token = token.map(|token| token.to_string());
        Self { error: ErrorJson { code, reason, message, unreachable_shards, token, stored, children } }
    }
}

impl From<ErrorResponseJson> for Error {
    fn from(ErrorResponseJson { error }: ErrorResponseJson) -> Self {
        let unreachable_shards = error.unreachable_shards.unwrap_or_default();
        let token = error.token.and_then(|token| token.parse().ok()).map(Box::new);
        let detail = error.stored.map(ErrorDetail::Stored).or(error.children.map(ErrorDetail::Children)).map(Box::new);
        Self { code: error.code, message: error.message, unreachable_shards, token, reason: error.reason, detail }
    }
}
