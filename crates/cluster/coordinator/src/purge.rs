//! Removes deleted documents from every node's disk.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use raftsearch_model::{Error, ErrorCode, LogIndex, NodeId, Result, ShardId};
use raftsearch_runtime::Instant;
use raftsearch_shard::{Command, decode_output};

use crate::protocol::{LeaderAction, Request, Response};
use crate::{CollectionRoutes, Coordinator, LeaderFailure, is_fenced};

/// How long a purge waits for a node that does not answer. A restart takes a few seconds.
const RESTART_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_BACKOFF: Duration = Duration::from_millis(100);

/// What the attempts of one purge have done in one generation. An attempt ends as fenced when it meets a split, and the next
/// one continues with the children.
#[derive(Default)]
pub struct PurgeProgress {
    rewrites: PurgeRound,
    erasures: PurgeRound,
}

#[derive(Default)]
struct PurgeRound {
    /// The log index of each committed entry, by shard.
    indexes: Mutex<BTreeMap<ShardId, LogIndex>>,
    is_finished: Mutex<bool>,
}

impl PurgeRound {
    /// Returns the log index of the entry of `shard`. A child's log begins with that of its parent.
    fn find_index(&self, routes: &CollectionRoutes, shard: ShardId) -> Option<LogIndex> {
        let indexes = self.indexes.lock();
        routes.shard_map.iter_ancestry(shard).find_map(|(ancestor, _)| indexes.get(&ancestor).copied())
    }
}

impl Coordinator {
    /// Commits a purge in every shard, then has each of `nodes` discard its older files and log. These are all nodes
    /// of the cluster, because one whose replica has moved away may still hold the shard's entries. It skips what `progress` has.
    pub async fn purge(
        &self,
        routes: &CollectionRoutes,
        nodes: &[NodeId],
        progress: &PurgeProgress,
        deadline: Instant,
    ) -> Result<()> {
        // A checkpoint that is taken before the rewrites finish still names the old files. The entries of the second
        // round follow the rewrites, so the checkpoints that cover them do not.
        let run_round = async |routes: &CollectionRoutes, round: &PurgeRound| {
            self.run_purge_round(routes, nodes, round, |_| Command::Purge, false, deadline).await
        };
        // The final round truncates the log of all groups, so it serves the shards that a reindex has replaced too.
        let retired_rounds = routes.generation.retired_routes.iter().map(async |retired| {
            run_round(retired, &PurgeRound::default()).await?;
            run_round(retired, &PurgeRound::default()).await
        });
        let (result, retired_results) = futures::join!(run_round(routes, &progress.rewrites), join_all(retired_rounds));
        retired_results.into_iter().filter(|result| !is_fenced(result)).try_for_each(|result| result)?;
        result?;
        // Readers of the change feed have had the first round to read the deletions that precede it.
        let create_command =
            |shard| Command::EraseKeys { last_version: progress.rewrites.find_index(routes, shard).unwrap_or(0) };
        self.run_purge_round(routes, nodes, &progress.erasures, create_command, true, deadline).await
    }

    async fn run_purge_round(
        &self,
        routes: &CollectionRoutes,
        nodes: &[NodeId],
        round: &PurgeRound,
        create_command: impl Fn(ShardId) -> Command,
        is_final: bool,
        deadline: Instant,
    ) -> Result<()> {
        if *round.is_finished.lock() {
            return Ok(());
        }
        self.commit_purge_entries(routes, round, create_command, deadline).await?;
        let shards = 0..routes.shard_map.get_id_limit() as ShardId;
        let indexes = shards.map(|shard| round.find_index(routes, shard).unwrap_or(0)).collect();
        let request = Request::Purge { collection: routes.first_group, indexes, is_final };
        let calls = nodes.iter().map(|&node| self.call_until_answered(node, &request, deadline));
        for (node, response) in nodes.iter().zip(join_all(calls).await) {
            let cause = match response {
                Some(Response::Purge(Ok(()))) => continue,
                Some(Response::Purge(Err(cause))) => cause,
                Some(Response::Dropped) => return Err(routes.create_dropped_error()),
                _ => "it is down or has not answered, and a purge needs every node".to_owned(),
            };
            let message = format!("node {node} may still hold deleted documents, so repeat the purge: {cause}");
            return Err(Error::new(ErrorCode::OutcomeUnknown, message));
        }
        *round.is_finished.lock() = true;
        Ok(())
    }

    /// Sends `request` to `node` again while that does not answer, as during its restart. Returns `None` at `deadline`, or
    /// once the node has been unreachable for [`RESTART_TIMEOUT`].
    async fn call_until_answered(&self, node: NodeId, request: &Request, deadline: Instant) -> Option<Response> {
        let mut failure_start = None;
        loop {
            let start = self.runtime.now();
            if let Ok(response @ (Response::Purge(_) | Response::Dropped)) =
                self.supervise_call(node, request.clone(), deadline, || false).await
            {
                return Some(response);
            }
            let now = self.runtime.now();
            failure_start = failure_start.filter(|_| now - start < RESTART_TIMEOUT);
            if now + RETRY_BACKOFF >= deadline.min(*failure_start.get_or_insert(now) + RESTART_TIMEOUT) {
                return None;
            }
            self.runtime.sleep(RETRY_BACKOFF).await;
        }
    }

    /// Commits an entry in each shard that has none in `round`, and records its index there.
    async fn commit_purge_entries(
        &self,
        routes: &CollectionRoutes,
        round: &PurgeRound,
        create_command: impl Fn(ShardId) -> Command,
        deadline: Instant,
    ) -> Result<()> {
        let shards =
            Vec::from_iter(routes.shard_map.iter_shards().filter(|&it| round.find_index(routes, it).is_none()));
        let proposals = shards.iter().map(|&shard| {
            let action = LeaderAction::Propose(create_command(shard).encode());
            self.offer_to_leader(routes.get_group(shard), action, deadline, deadline)
        });
        let (mut has_fence, mut open_shards) = (false, Vec::new());
        for (&shard, result) in shards.iter().zip(join_all(proposals).await) {
            // An entry that follows a split is in no child's log.
            let may_split = routes.shard_map.has_shard(shard) && !routes.generation.is_retired;
            match result {
                Ok(reply) if may_split && is_fenced(&decode_output(&reply.output)) => has_fence = true,
                Ok(reply) => _ = round.indexes.lock().insert(shard, reply.index),
                Err(LeaderFailure::Dropped) => has_fence = true,
                Err(_) => open_shards.push(shard),
            }
        }
        match (has_fence, open_shards.is_empty()) {
            (true, _) => Err(routes.create_dropped_error()),
            (false, false) => Err(routes.create_shard_error(ErrorCode::ShardsUnreachable, open_shards)),
            (false, true) => Ok(()),
        }
    }
}
