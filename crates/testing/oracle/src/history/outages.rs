//! The errors with which a fault may end a read.

use itertools::Itertools;
use raftsearch_model::{Error, ErrorCode, ShardId};

/// The messages of a node that does not know which shards a collection has.
const NO_METADATA_CAUSES: [&str; 2] = ["majority of the metadata group", "has not joined its cluster"];
const UNFINISHED_SWITCH_CAUSE: &str = "has not finished the switch of its reindex";

/// Returns whether `error` names at least one shard, each once, and only shards that satisfy `needs_shard`.
pub(super) fn has_shard_list(error: &Error, needs_shard: impl Fn(ShardId) -> bool) -> bool {
    let shards = &error.unreachable_shards;
    !shards.is_empty() && shards.iter().all_unique() && shards.iter().copied().all(needs_shard)
}

/// Returns whether a fault can explain `error` as the response to a read of the shards that satisfy `needs_shard`.
/// [`super::check_history`] also checks that the named cause held.
pub fn is_read_outage(error: &Error, needs_shard: impl Fn(ShardId) -> bool) -> bool {
    match error.code {
        ErrorCode::Overloaded => true,
        ErrorCode::ShardsUnreachable => has_shard_list(error, needs_shard),
        ErrorCode::NoQuorum => {
            lacks_metadata(error) || blames_switch(error) || parse_splitting_shard(error).is_some_and(needs_shard)
        }
        _ => false,
    }
}

/// Returns the shard whose unfinished split `error` names as its cause.
pub(super) fn parse_splitting_shard(error: &Error) -> Option<ShardId> {
    let (shard, cause) = error.message.strip_prefix("shard ")?.split_once(' ')?;
    shard.parse().ok().filter(|_| cause.contains("has not finished its split"))
}

pub(super) fn blames_switch(error: &Error) -> bool {
    error.message.contains(UNFINISHED_SWITCH_CAUSE)
}

pub(super) fn lacks_metadata(error: &Error) -> bool {
    NO_METADATA_CAUSES.iter().any(|cause| error.message.contains(cause))
}
