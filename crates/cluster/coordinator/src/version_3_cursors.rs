//! The feed cursors and hashed tokens of cluster version 3, which identify each shard's log by a hash.

use futures::future::try_join_all;
use raftsearch_model::{FeedCursor, FeedPosition, HashedToken, HistoryHash, LogIndex, Result, ShardId};
use raftsearch_runtime::Instant;

use crate::changes::{MAX_CONCURRENT_CALLS, convert_expiry, create_empty_query};
use crate::history::create_loss_error;
use crate::protocol::{ChangesCall, Request, Response};
use crate::{CollectionRoutes, Coordinator};

impl Coordinator {
    /// Checks the hashes that `cursor` had at `previous_positions`.
    pub(crate) async fn check_hashes(
        &self,
        routes: &CollectionRoutes,
        cursor: &FeedCursor,
        previous_positions: &[FeedPosition],
        deadline: Instant,
    ) -> Result<()> {
        let read_indexes = &self.get_all_read_indexes(routes, deadline).await?;
        let check_hash = |shard: ShardId| async move {
            let previous = cursor.version_3_hashes.get(shard as usize).copied().unwrap_or_default();
            let index = previous_positions[shard as usize].get_minimum_index().saturating_add(previous.index_offset);
            let minimum_index = read_indexes[shard as usize];
            let hash = self.fetch_hash(routes, shard, index, minimum_index, deadline).await?;
            if index > minimum_index || previous.hash.contradicts(hash) {
                return Err(create_loss_error());
            }
            Ok(())
        };
        for shards in Vec::from_iter(routes.shard_map.iter_shards()).chunks(MAX_CONCURRENT_CALLS) {
            try_join_all(shards.iter().copied().map(check_hash)).await?;
        }
        Ok(())
    }

    /// Checks the hashes of `tokens`, which [`Self::resolve_tokens`] has accepted, and completes the unknown ones.
    /// Only a token of the current shards without a leadership has a hash.
    pub async fn hash_tokens(
        &self,
        routes: &CollectionRoutes,
        tokens: &[HashedToken],
        deadline: Instant,
    ) -> Result<Vec<HashedToken>> {
        let hash_token = |expected @ HashedToken { token, .. }| async move {
            if token.issuer != routes.id || !routes.shard_map.has_shard(token.shard) {
                return Ok(expected);
            }
            let hash = self.fetch_hash(routes, token.shard, token.index, token.index, deadline).await?;
            if expected.hash.contradicts(hash) {
                Err(token.create_loss_error())
            } else {
                Ok(HashedToken { token, hash })
            }
        };
        let mut hashed_tokens = Vec::new();
        for chunk in tokens.chunks(MAX_CONCURRENT_CALLS) {
            hashed_tokens.extend(try_join_all(chunk.iter().copied().map(hash_token)).await?);
        }
        Ok(hashed_tokens)
    }

    /// Returns the hash of the log through `index`, from a replica that has applied `minimum_index`.
    async fn fetch_hash(
        &self,
        routes: &CollectionRoutes,
        shard: ShardId,
        index: LogIndex,
        minimum_index: LogIndex,
        deadline: Instant,
    ) -> Result<HistoryHash> {
        let query = create_empty_query(FeedPosition::after_version(minimum_index));
        let call = ChangesCall { collection: routes.first_group, shard, minimum_index, query };
        let select = |response| if let Response::ChangesWithHistory(reply) = response { reply } else { None };
        let reply = self.call_any_replica(routes, shard, Request::ChangesWithHistory(call, index), select, deadline);
        reply.await?.map(|(_, hash, _)| hash).map_err(convert_expiry)
    }
}
