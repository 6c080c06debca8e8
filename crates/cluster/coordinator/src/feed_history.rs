//! Expires a feed cursor whose changes came from log entries that the shards no longer have.

use futures::future::try_join_all;
use raftsearch_model::{ChangeQuery, FeedCursor, FeedHistory, HistoryHash, LogIndex, Result, ShardChanges, ShardId};
use raftsearch_runtime::Instant;

use crate::changes::{MAX_CONCURRENT_CALLS, create_empty_query, create_expiry_error};
use crate::protocol::{ChangesCall, Request, Response};
use crate::{CollectionRoutes, Coordinator};

impl Coordinator {
    /// Like [`Coordinator::read_shard_changes`], but checks the position's `history` if it has one, and returns the next.
    pub(crate) async fn continue_history(
        &self,
        routes: &CollectionRoutes,
        shard: ShardId,
        query: ChangeQuery,
        history: Option<FeedHistory>,
        minimum_index: LogIndex,
        deadline: Instant,
    ) -> Result<(ShardChanges, FeedHistory)> {
        let Some(history) = history else {
            return Ok((
                self.read_shard_changes(routes, shard, query, minimum_index, deadline).await?,
                FeedHistory::default(),
            ));
        };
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
        if histories.is_empty() {
            return Ok(());
        }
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
