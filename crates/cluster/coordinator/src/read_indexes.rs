//! Gets the read indexes of linearizable searches. Concurrent searches share one round of calls to the leaders.

use std::sync::atomic::{AtomicU64, Ordering};

use futures::future::join_all;
use raftsearch_model::{LogIndex, Result, ShardId};
use raftsearch_runtime::Instant;
use tokio::sync::Mutex;

use crate::protocol::{LeaderAction, LeaderReply};
use crate::{CollectionRoutes, Coordinator, LeaderFailure};

/// A search waits for the rounds of others for at most this part of its remaining time. A round that waits for a
/// leaderless shard lasts until the deadline of its own search, which may be much later.
const SHARING_TIME_DIVISOR: u32 = 8;

/// The rounds that ask for all shards of one collection. One runs at a time.
#[derive(Default)]
pub(crate) struct ReadIndexRounds {
    started_count: AtomicU64,
    /// The number, from 1, and the result of the last round in which every shard answered.
    last_round: Mutex<(u64, Vec<Option<LogIndex>>)>,
}

impl Coordinator {
    /// Returns, for each of `shards`, a log index that covers every write acknowledged before this call, or `None` if
    /// the shard has no leader with a majority.
    pub async fn get_read_indexes(
        &self,
        routes: &CollectionRoutes,
        shards: &[ShardId],
        deadline: Instant,
    ) -> Result<Vec<Option<LogIndex>>> {
        let rounds = &routes.read_index_rounds;
        // A round that has already started may miss a write that was acknowledged since.
        let stale_count = rounds.started_count.load(Ordering::SeqCst);
        let now = self.runtime.now();
        let sharing_deadline = now + (deadline - now) / SHARING_TIME_DIVISOR;
        if shards.iter().copied().eq(routes.shard_map.iter_shards())
            && let Ok(mut last_round) = self.runtime.timeout_at(sharing_deadline, rounds.last_round.lock()).await
        {
            if last_round.0 > stale_count {
                return Ok(last_round.1.clone());
            }
            let number = rounds.started_count.fetch_add(1, Ordering::SeqCst) + 1;
            let indexes = self.ask_leaders(routes, shards, deadline).await?;
            if indexes.iter().all(Option::is_some) {
                *last_round = (number, indexes.clone());
            }
            return Ok(indexes);
        }
        self.ask_leaders(routes, shards, deadline).await
    }

    /// Like [`Self::get_read_indexes`], for a request that fails without any of `shards`. It outlasts a short pause.
    pub(crate) async fn get_read_indexes_across_pause(
        &self,
        routes: &CollectionRoutes,
        shards: &[ShardId],
        deadline: Instant,
    ) -> Result<Vec<Option<LogIndex>>> {
        let indexes = self.get_read_indexes(routes, shards, deadline).await?;
        let calls = shards.iter().zip(indexes).map(|(&shard, index)| async move {
            if index.is_some() {
                return Ok(index);
            }
            let call = self.call_leader_across_pause(routes.get_group(shard), LeaderAction::ReadIndex, deadline);
            extract_read_index(routes, Box::pin(call).await)
        });
        join_all(calls).await.into_iter().collect()
    }

    async fn ask_leaders(
        &self,
        routes: &CollectionRoutes,
        shards: &[ShardId],
        deadline: Instant,
    ) -> Result<Vec<Option<LogIndex>>> {
        let calls =
            shards.iter().map(|&shard| self.call_leader(routes.get_group(shard), LeaderAction::ReadIndex, deadline));
        join_all(calls).await.into_iter().map(|result| extract_read_index(routes, result)).collect()
    }
}

fn extract_read_index(
    routes: &CollectionRoutes,
    result: Result<LeaderReply, LeaderFailure>,
) -> Result<Option<LogIndex>> {
    match result {
        Err(LeaderFailure::Dropped) => Err(routes.create_dropped_error()),
        result => Ok(result.ok().map(|reply| reply.index)),
    }
}
