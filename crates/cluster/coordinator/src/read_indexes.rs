//! Gets read indexes with one call to each leader's node. Concurrent requests share a round of those calls.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{LogIndex, NodeId, Result, ShardId};
use raftsearch_runtime::Instant;

use crate::protocol::{LeaderAction, LeaderReply, Request, Response};
use crate::{CollectionRoutes, Coordinator, GroupRoute, LeaderFailure};

/// After this time, or half of the remaining one, the shards of a node's call look for their leaders one by one.
const MAX_BATCH_TIMEOUT: Duration = Duration::from_secs(1);

impl Coordinator {
    /// Returns, for each of `shards`, a log index that covers every write acknowledged before this call, or `None` if
    /// the shard has no leader with a majority.
    pub async fn get_read_indexes(
        &self,
        routes: &CollectionRoutes,
        shards: &[ShardId],
        deadline: Instant,
    ) -> Result<Vec<Option<LogIndex>>> {
        let round = Box::pin(self.ask_leaders(routes, shards, deadline));
        if !shards.iter().copied().eq(routes.shard_map.iter_shards()) {
            return round.await;
        }
        let is_complete = |indexes: &Vec<_>| indexes.iter().all(Option::is_some);
        routes.read_index_rounds.join_round(&self.runtime, deadline, round, is_complete).await
    }

    /// Returns a log index of the metadata group at `route` that covers every change that was committed before this call.
    pub async fn get_metadata_read_index(
        &self,
        route: &GroupRoute,
        deadline: Instant,
    ) -> Result<LogIndex, LeaderFailure> {
        let round = Box::pin(async { Ok(self.call_leader(route, LeaderAction::ReadIndex, deadline).await?.index) });
        self.metadata_rounds.join_round(&self.runtime, deadline, round, |_| true).await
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
        let mut batches = BTreeMap::<_, Vec<usize>>::new();
        for (index, &shard) in shards.iter().enumerate() {
            batches.entry(self.choose_leader(routes.get_group(shard), None, &[])).or_default().push(index);
        }
        let calls = batches.iter().map(|(&node, batch)| async move {
            let groups = Vec::from_iter(batch.iter().map(|&index| routes.shard_map.get_group(shards[index])));
            let read_indexes = self.ask_node(node, &groups, deadline).await.unwrap_or_else(|| vec![None; batch.len()]);
            let calls = batch.iter().zip(read_indexes).map(|(&index, read_index)| async move {
                if read_index.is_some() {
                    return Ok(read_index);
                }
                let call = self.call_leader(routes.get_group(shards[index]), LeaderAction::ReadIndex, deadline);
                extract_read_index(routes, Box::pin(call).await)
            });
            join_all(calls).await
        });
        let results = join_all(calls).await;
        let mut read_indexes = vec![None; shards.len()];
        for (&index, result) in batches.values().flatten().zip(results.into_iter().flatten()) {
            read_indexes[index] = result?;
        }
        Ok(read_indexes)
    }

    /// Makes one attempt to get the read indexes of `groups`, if there are several, from their probable leader `node`.
    async fn ask_node(&self, node: Option<NodeId>, groups: &[u64], deadline: Instant) -> Option<Vec<Option<LogIndex>>> {
        let node = node.filter(|_| groups.len() > 1)?;
        let now = self.runtime.now();
        let deadline = now + MAX_BATCH_TIMEOUT.min((deadline - now) / 2);
        match self.supervise_call(node, Request::ReadIndexes(groups.to_vec()), deadline, || false).await {
            Ok(Response::ReadIndexes(indexes)) if indexes.len() == groups.len() => Some(indexes),
            _ => None,
        }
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
