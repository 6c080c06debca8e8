//! Refuses a feed cursor or a hashed token that came from log entries that the shards no longer have.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use raftsearch_model::{
    ChangeQuery, FeedCursor, FeedHistory, FeedPosition, HashedToken, HistoryHash, LogIndex, Result, ShardChanges,
    ShardId, Token,
};
use raftsearch_runtime::Instant;

use crate::changes::{MAX_CONCURRENT_CALLS, create_empty_query, create_expiry_error};
use crate::generation::create_recovery_error;
use crate::protocol::{ChangesCall, Request, Response};
use crate::{CollectionRoutes, Coordinator};

impl Coordinator {
    /// Like [`Coordinator::read_shard_changes`], but checks the position's `history` if it has one, and returns the next.
    pub(crate) async fn continue_history(
        &self,
        routes: &CollectionRoutes,
        shard: ShardId,
        query: ChangeQuery,
        history: FeedHistory,
        minimum_index: LogIndex,
        deadline: Instant,
    ) -> Result<(ShardChanges, FeedHistory)> {
        let history_index = query.after.get_minimum_index().saturating_add(history.index_offset);
        let minimum_index = minimum_index.max(history_index);
        let call = ChangesCall { collection: routes.first_group, shard, minimum_index, query };
        let (changes, hash, next_history) = self.read_history(routes, call, history_index, deadline).await?;
        check_history(history, hash).map(|()| (changes, next_history))
    }

    /// Checks and completes the histories of `shards`, whose positions are at their read indexes. The node caches each
    /// shard's hash, so that polling an idle shard needs no call. A return to a copy restarts the node.
    pub(crate) async fn check_current_histories(
        &self,
        routes: &CollectionRoutes,
        cursor: &mut FeedCursor,
        shards: Vec<ShardId>,
        deadline: Instant,
    ) -> Result<()> {
        let FeedCursor { positions, histories, .. } = cursor;
        let find_hash = async |shard: ShardId| -> Result<HistoryHash> {
            let (position, cache) = (positions[shard as usize], &routes.shards[shard as usize].history_hash);
            let (index, cached) = (position.version, *cache.lock());
            if let Some((_, hash)) = cached.filter(|&(cached_index, _)| cached_index == index) {
                return Ok(hash);
            }
            let query = create_empty_query(position);
            let call = ChangesCall { collection: routes.first_group, shard, minimum_index: index, query };
            let (_, hash, _) = self.read_history(routes, call, index, deadline).await?;
            *cache.lock() = Some((index, hash));
            Ok(hash)
        };
        for shards in shards.chunks(MAX_CONCURRENT_CALLS) {
            for (&shard, hash) in shards.iter().zip(try_join_all(shards.iter().map(|&shard| find_hash(shard))).await?) {
                check_history(histories[shard as usize], hash)?;
                histories[shard as usize].hash = hash;
            }
        }
        Ok(())
    }

    /// Returns `tokens` with their hashes, unless a shard's log contradicts one of `expected` or `routes` has not issued
    /// it. In both lists, it skips the tokens of replaced shards.
    pub async fn hash_tokens(
        &self,
        routes: &CollectionRoutes,
        tokens: &[Token],
        expected: &[HashedToken],
        deadline: Instant,
    ) -> Result<Vec<HashedToken>> {
        if let Some(unknown) = expected.iter().find(|it| !routes.has_issued(&it.token)) {
            return Err(create_recovery_error(&unknown.token));
        }
        let is_current = |token: &Token| token.collection == routes.id && token.shard < routes.settings.shards;
        let tokens = Vec::from_iter(tokens.iter().copied().filter(is_current));
        let unknown = tokens.iter().map(|&token| HashedToken { token, hash: HistoryHash::default() });
        let requested = Vec::from_iter(unknown.chain(expected.iter().copied().filter(|it| is_current(&it.token))));
        let shards = Vec::from_iter(BTreeSet::from_iter(requested.iter().map(|it| it.token.shard)));
        let read_indexes = BTreeMap::from_iter(self.require_read_indexes(routes, shards, deadline).await?);
        let check_hash = async |HashedToken { token, hash: expected_hash }| -> Result<HashedToken> {
            let (shard, minimum_index) = (token.shard, read_indexes[&token.shard]);
            if token.index > minimum_index {
                return Err(create_recovery_error(&token));
            }
            let query = create_empty_query(FeedPosition::after_version(minimum_index));
            let call = ChangesCall { collection: routes.first_group, shard, minimum_index, query };
            let (_, hash, _) = self.read_history(routes, call, token.index, deadline).await?;
            match expected_hash.contradicts(hash) {
                true => Err(create_recovery_error(&token)),
                false => Ok(HashedToken { token, hash }),
            }
        };
        let mut hashed_tokens = Vec::new();
        for chunk in requested.chunks(MAX_CONCURRENT_CALLS) {
            hashed_tokens.extend(try_join_all(chunk.iter().map(|&item| check_hash(item))).await?);
        }
        hashed_tokens.truncate(tokens.len());
        Ok(hashed_tokens)
    }

    async fn read_history(
        &self,
        routes: &CollectionRoutes,
        call: ChangesCall,
        history_index: LogIndex,
        deadline: Instant,
    ) -> Result<(ShardChanges, HistoryHash, FeedHistory)> {
        let (shard, request) = (call.shard, Request::ChangesWithHistory(call, history_index));
        let select = |response| if let Response::ChangesWithHistory(reply) = response { reply } else { None };
        self.call_any_replica(routes, shard, request, select, deadline).await?.map_err(create_expiry_error)
    }
}

fn check_history(history: FeedHistory, actual_hash: HistoryHash) -> Result<()> {
    match history.hash.contradicts(actual_hash) {
        true => Err(create_expiry_error("a shard's log has returned to an earlier state")),
        false => Ok(()),
    }
}
