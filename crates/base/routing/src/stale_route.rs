//! The error of a request whose shards do not own its keys.

use raftsearch_model::{Error, ErrorCode, RoutingKey, ShardId};

/// The shards that a request has asked are not the owners of its keys. The request has had no effect on them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StaleRoute {
    /// A shard is dropped, frozen or replaced. The request is repeated on the collection's current shards.
    #[error("was dropped")]
    Fenced,
    /// An answer is from a shard that is not live.
    #[error("has no shard {0}")]
    UnknownShard(ShardId),
    /// Two answers are from one shard.
    #[error("has answered twice for shard {0}")]
    RepeatedShard(ShardId),
    /// No answer is from the shard of this key.
    #[error("has no answer for the routing key {0}")]
    UncoveredKey(RoutingKey),
}

impl StaleRoute {
    /// Returns the error for a request to the collection called `name`.
    pub fn into_error(self, name: &str) -> Error {
        let code = if self == Self::Fenced { ErrorCode::CollectionNotFound } else { ErrorCode::ShardsUnreachable };
        Error::new(code, format!("collection \"{name}\" {self}"))
    }

    /// Returns whether `error` stands for [`Self::Fenced`]. Peer messages and the outputs of entries carry only its code.
    pub fn is_fence(error: &Error) -> bool {
        error.code == ErrorCode::CollectionNotFound
    }
}
