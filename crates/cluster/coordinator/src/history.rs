//! Gives clients positions with the ids of their leaderships, and checks those against the shards' histories.

use std::cmp::Reverse;
use std::time::Duration;

use futures::future::try_join_all;
use raftsearch_model::{
    Error, ErrorCode, ErrorReason, FeedCursor, FeedPosition, History, LogIndex, Position, Result, ShardId, Token,
    get_epoch,
};
use raftsearch_runtime::Instant;

use crate::changes::create_expiry_error;
use crate::protocol::LeaderAction;
use crate::{CollectionRoutes, Coordinator, LeaderFailure};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the error of a cursor whose position is not in its shard's history.
pub(crate) fn create_loss_error() -> Error {
    create_expiry_error(
        ErrorReason::LostHistory,
        "a forced recovery or a rollback may have lost changes that it has returned",
    )
}

/// What a shard's leader knows of its log.
pub struct LogSummary {
    /// A log index that covers every write acknowledged so far.
    pub read_index: LogIndex,
    /// The history, from the requested position on.
    pub history: History,
}

impl LogSummary {
    pub(crate) fn contains(&self, position: Position) -> bool {
        self.history.contains(position, self.read_index)
    }
}

impl Coordinator {
    /// Returns the history of `shard` from `first_index` on, or `shards_unreachable` if it has no leader with a majority.
    pub async fn fetch_history(
        &self,
        routes: &CollectionRoutes,
        shard: ShardId,
        first_index: LogIndex,
        deadline: Instant,
    ) -> Result<LogSummary> {
        let action = LeaderAction::ReadHistory(first_index);
        match Box::pin(self.call_leader_across_pause(routes.get_group(shard), action, deadline)).await {
            Ok(reply) => {
                let history = postcard::from_bytes(&reply.output).unwrap_or_default();
                Ok(LogSummary { read_index: reply.index, history })
            }
            Err(LeaderFailure::Dropped) => Err(routes.create_dropped_error()),
            Err(_) => Err(routes.create_shard_error(ErrorCode::ShardsUnreachable, vec![shard])),
        }
    }

    /// Returns the token of each of `indexes`, which their shards have committed.
    pub async fn issue_tokens(
        &self,
        routes: &CollectionRoutes,
        indexes: Vec<(ShardId, LogIndex)>,
        deadline: Instant,
    ) -> Result<Vec<Token>> {
        let issue_token = |(shard, index): (ShardId, LogIndex)| async move {
            let history = self.fetch_history(routes, shard, index, deadline).await?.history;
            Ok(routes.create_token(shard, history.find_position(index)))
        };
        try_join_all(indexes.into_iter().map(issue_token)).await
    }

    /// Returns at most one token for each shard of `routes`, which together stand for `tokens`. It fails unless the
    /// collection has the position of each, and waits until `deadline` for the leaders that decide this.
    pub async fn resolve_tokens(
        &self,
        routes: &CollectionRoutes,
        tokens: &[Token],
        deadline: Instant,
    ) -> Result<Vec<Token>> {
        let mut translated = routes.get_translator().translate_tokens(tokens)?;
        translated.sort_unstable_by_key(|token| (token.shard, Reverse(token.index)));
        let resolve = async |shard_tokens: &[Token]| {
            let summary = self.wait_for_history(routes, shard_tokens, deadline).await?;
            let Token { shard, index, .. } = shard_tokens[0];
            match shard_tokens.iter().find(|token| !summary.contains(token.get_position(routes.id))) {
                Some(lost) => Err(lost.create_loss_error()),
                None => Ok(routes.create_token(shard, summary.history.find_position(index))),
            }
        };
        let mut resolutions = Vec::new();
        for shard_tokens in translated.chunk_by(|left, right| left.shard == right.shard) {
            resolutions.push(resolve(shard_tokens));
        }
        try_join_all(resolutions).await
    }

    /// Returns the history that decides on `tokens`, which are of one shard, by descending index.
    async fn wait_for_history(
        &self,
        routes: &CollectionRoutes,
        tokens: &[Token],
        deadline: Instant,
    ) -> Result<LogSummary> {
        let oldest = &tokens[tokens.len() - 1];
        loop {
            if routes.get_group(oldest.shard).get_placement().epoch > get_epoch(oldest.index) {
                return Err(oldest.create_loss_error());
            }
            match self.fetch_history(routes, oldest.shard, oldest.index, deadline).await {
                // A call fails at once while a recovered shard's placement names only lost nodes.
                Err(error)
                    if error.code == ErrorCode::ShardsUnreachable && self.runtime.now() + RETRY_INTERVAL < deadline =>
                {
                    self.runtime.sleep(RETRY_INTERVAL).await
                }
                result => return result,
            }
        }
    }

    /// Ends a page that began at `previous_positions` and `read_indexes`. It checks the last entries of `cursor`, and
    /// replaces them by some that cover the page. A shard that the page has not reached is left to a later one. The read
    /// index 0 marks a shard outside the span of the cursor's tenant.
    pub(crate) async fn advance_last_entries(
        &self,
        routes: &CollectionRoutes,
        cursor: &mut FeedCursor,
        previous_positions: &[FeedPosition],
        read_indexes: &[LogIndex],
        deadline: Instant,
    ) -> Result<()> {
        let FeedCursor { positions, last_entries, .. } = &*cursor;
        let advance_entry = |shard: usize| async move {
            let (previous, position, entry) =
                (previous_positions[shard], positions[shard], last_entries.get(shard).copied().flatten());
            if read_indexes[shard] == 0 || (position == previous && position.is_behind(read_indexes[shard])) {
                return Ok(entry);
            }
            let shard_id = shard as ShardId;
            if let Some(entry) = routes.find_cached_entry(shard_id, entry, position) {
                return Ok(Some(entry));
            }
            self.fetch_last_entry(routes, shard_id, entry, previous, read_indexes[shard], deadline).await.map(Some)
        };
        cursor.last_entries = try_join_all((0..positions.len()).map(advance_entry)).await?;
        Ok(())
    }

    /// Returns an entry that covers every earlier read of `shard`. It fails unless the shard has the last `entry` of a reader
    /// that has reached the position `previous`. A reader without one has begun at `read_index`.
    pub(crate) async fn fetch_last_entry(
        &self,
        routes: &CollectionRoutes,
        shard: ShardId,
        entry: Option<Position>,
        previous: FeedPosition,
        read_index: LogIndex,
        deadline: Instant,
    ) -> Result<Position> {
        // The reader may also have passed entries of Raft's own, whose indexes a rollback can give to writes.
        let passed_index = entry.map_or(read_index, |it| it.index.max(previous.get_minimum_index()));
        let summary = self.fetch_history(routes, shard, passed_index, deadline).await?;
        if entry.is_some_and(|it| !summary.contains(it) || summary.history.find_position(passed_index) != it) {
            return Err(create_loss_error());
        }
        let last_entry = summary.history.find_position(summary.read_index);
        *routes.shards[shard as usize].last_entry.lock() = Some((summary.read_index, last_entry));
        Ok(last_entry)
    }
}

impl CollectionRoutes {
    /// Returns what [`Coordinator::fetch_last_entry`] has returned at `position`, unless that differs from the reader's `entry`.
    pub(crate) fn find_cached_entry(
        &self,
        shard: ShardId,
        entry: Option<Position>,
        position: FeedPosition,
    ) -> Option<Position> {
        let (read_index, cached_entry) = (*self.shards[shard as usize].last_entry.lock())?;
        let is_current =
            position == FeedPosition::after_version(read_index) && entry.is_none_or(|it| it == cached_entry);
        is_current.then_some(cached_entry)
    }
}
