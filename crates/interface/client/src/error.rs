//! The errors of the client.

use raftsearch_model::{Error, ErrorCode, ErrorReason};

/// The result of a client call.
pub type Result<T, E = ClientError> = std::result::Result<T, E>;

/// A failed client call.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ClientError {
    /// The cluster refused the request, or the outcome of a write is unknown.
    #[error("{}: {}", .0.code, .0.message)]
    Api(Error),
    /// No connection could be opened, so the request was not sent.
    #[error("cannot connect to {url}: {reason}")]
    Connection {
        /// The node that was tried last.
        url: String,
        /// The cause.
        reason: String,
    },
    /// The request was sent, but no valid response arrived. For a write, this becomes `outcome_unknown`.
    #[error("no valid response from {url}: {reason}")]
    Response {
        /// The node that was tried last.
        url: String,
        /// The cause.
        reason: String,
    },
    /// An option or argument is invalid, so the request was not sent.
    #[error("{0}")]
    InvalidArgument(String),
}

impl ClientError {
    /// Returns the error code, if this is an [`ClientError::Api`] error.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api(error) => Some(error.code),
            _ => None,
        }
    }

    /// Returns the error's `reason`, if this is an [`ClientError::Api`] error that has one.
    pub fn get_reason(&self) -> Option<ErrorReason> {
        match self {
            Self::Api(error) => error.reason,
            _ => None,
        }
    }

    /// Returns whether this is a failed recovery that names recovered groups, which no later report does.
    pub fn has_recovered_groups(&self) -> bool {
        self.get_reason() == Some(ErrorReason::RecoveredGroups)
    }

    /// Returns whether the same request may succeed later or through another node.
    pub fn is_transient(&self) -> bool {
        use ErrorCode::*;
        match self {
            Self::Api(error) => matches!(
                error.code,
                Overloaded | NoQuorum | ShardsUnreachable | TokenNotReached | OutcomeUnknown | DiskFull
            ),
            Self::Connection { .. } | Self::Response { .. } => true,
            Self::InvalidArgument(_) => false,
        }
    }
}
