//! The errors of the public interface.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ShardId, Token};

/// The result of a request.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The machine-readable cause of an [`Error`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The request is malformed or does not fit the collection.
    InvalidRequest,
    /// A token is damaged, or belongs to another collection or recovery epoch.
    InvalidToken,
    /// Credentials are missing or unknown.
    Unauthenticated,
    /// The credentials do not allow the request.
    Forbidden,
    /// The document, node or route does not exist.
    NotFound,
    /// The collection does not exist.
    CollectionNotFound,
    /// `if_version` differs from the document's version, or `external_version` is not above its external version.
    VersionConflict,
    /// The collection exists with other settings.
    AlreadyExists,
    /// The idempotency key was used with another body.
    IdempotencyConflict,
    /// The request exceeds a documented limit.
    TooLarge,
    /// The request was refused because of load. It was not applied, and never will be.
    Overloaded,
    /// The write was refused because its group has no majority. It was not applied, and never will be. A read gets it
    /// if it needs the metadata group.
    NoQuorum,
    /// A search or read could not reach some shards.
    ShardsUnreachable,
    /// No replica reached a token by the deadline.
    TokenNotReached,
    /// The write was proposed and may or may not commit.
    OutcomeUnknown,
    /// The write was refused because a disk is full. It was not applied.
    DiskFull,
    /// The change feed cannot continue from a cursor without omitting a change.
    CursorExpired,
    /// The collection or the tenant is a standby. The request was not applied.
    NotPrimary,
}

impl ErrorCode {
    /// Returns the HTTP status of a response that carries this code.
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::InvalidRequest | Self::InvalidToken => 400,
            Self::Unauthenticated => 401,
            Self::Forbidden => 403,
            Self::NotFound | Self::CollectionNotFound => 404,
            Self::VersionConflict | Self::AlreadyExists | Self::IdempotencyConflict | Self::NotPrimary => 409,
            Self::CursorExpired => 410,
            Self::TooLarge => 413,
            Self::Overloaded => 429,
            Self::NoQuorum | Self::ShardsUnreachable => 503,
            Self::TokenNotReached | Self::OutcomeUnknown => 504,
            Self::DiskFull => 507,
        }
    }
}

impl fmt::Display for ErrorCode {
    /// Writes the code as it appears in JSON, such as `no_quorum`.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// Which of the causes of its [`ErrorCode`] an [`Error`] has. Later releases may add reasons.
// Clients of release 0.5.0 read most of these from the message, so those messages keep their wording.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorReason {
    /// For `cursor_expired`: the shard no longer lists some deletions after the cursor.
    Deletions,
    /// For `cursor_expired`: a reindex has replaced the cursor's shards.
    Generation,
    /// For `cursor_expired`: the collection may lack changes that the cursor has passed, or is another collection. For
    /// `invalid_token`: a forced recovery or a rollback has lost the token's write.
    LostHistory,
    /// For `invalid_token`: the token is from another collection, such as an earlier one of the alias.
    OtherCollection,
    /// For `not_found`: no route has the path.
    UnknownRoute,
    /// For a write that is invalid: it does not fit the alias's current collection. An earlier attempt may have fit another.
    AliasTarget,
    /// For `version_conflict`: the `source_version` in `stored` was already copied.
    AlreadyCopied,
    /// For `version_conflict`: the later `copy_generation` in `stored` has begun.
    CopyGeneration,
    /// For the `invalid_request` of an export: the shard has been split into `children`.
    ShardSplit,
    /// For the `outcome_unknown` of a forced recovery: the message names recovered groups, which a later report may omit.
    RecoveredGroups,
    /// For `shards_unreachable`: a node was still searching when `timeout_ms` passed.
    SearchTimeout,
    /// A reason of a later release. No node sends it.
    #[serde(other)]
    Unknown,
}

/// The value that belongs to an [`ErrorReason`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorDetail {
    /// The stored number that a write has conflicted with.
    Stored(u64),
    /// The shards into which a shard has been split.
    Children([ShardId; 2]),
}

/// A failed request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// The cause.
    pub code: ErrorCode,
    /// A description that names the field and the value.
    pub message: String,
    /// The affected shards, in ascending order, for `ShardsUnreachable` and `TokenNotReached`.
    pub unreachable_shards: Vec<ShardId>,
    /// The position at which a shard has evaluated and refused a write. No peer message has it.
    #[serde(skip)]
    pub token: Option<Box<Token>>,
    /// The cause, where `code` has several. No peer message has it.
    #[serde(skip)]
    pub reason: Option<ErrorReason>,
    /// The value that belongs to `reason`. No peer message has it.
    #[serde(skip)]
    pub detail: Option<Box<ErrorDetail>>,
}

impl Error {
    /// Creates an error that names no shards.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), unreachable_shards: Vec::new(), token: None, reason: None, detail: None }
    }

    /// Returns the error with `reason`.
    pub fn with_reason(self, reason: ErrorReason) -> Self {
        Self { reason: Some(reason), ..self }
    }

    /// Returns the error with `reason`, and the `detail` that belongs to it.
    pub fn with_detail(self, reason: ErrorReason, detail: ErrorDetail) -> Self {
        Self { reason: Some(reason), detail: Some(Box::new(detail)), ..self }
    }

    /// Returns the children of the shard whose export has failed, if a split is the cause.
    pub fn get_children(&self) -> Option<[ShardId; 2]> {
        if let ErrorDetail::Children(children) = **self.detail.as_ref()? { Some(children) } else { None }
    }

    /// Creates an [`ErrorCode::InvalidRequest`] error.
    pub fn invalid_request(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::InvalidRequest, message)
    }
}
