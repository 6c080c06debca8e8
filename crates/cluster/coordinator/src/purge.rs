//! Removes deleted documents from every node's disk.

use futures::future::join_all;
use raftsearch_model::{Error, ErrorCode, LogIndex, NodeId, Result};
use raftsearch_runtime::Instant;
use raftsearch_shard::Command;

use crate::protocol::{LeaderAction, Request, Response};
use crate::{CollectionRoutes, Coordinator, LeaderFailure, is_fenced};

impl Coordinator {
    /// Commits a purge in every shard, then has each of `nodes` discard its older files and log. These are all nodes
    /// of the cluster, because one whose replica has moved away may still hold the shard's entries.
    pub async fn purge(&self, routes: &CollectionRoutes, nodes: &[NodeId], deadline: Instant) -> Result<()> {
        // A checkpoint that is taken before the rewrites finish still names the old files. The entries of the second
        // round follow the rewrites, so the checkpoints that cover them do not.
        let run_round = |routes| self.run_purge_round(routes, nodes, |_| Command::Purge, false, deadline);
        // The final round truncates the log of all groups, so it serves the shards that a reindex has replaced too.
        let retired_rounds = routes.generation.retired_routes.iter().map(async |retired| {
            run_round(retired).await?;
            run_round(retired).await
        });
        let (indexes, retired_results) = futures::join!(run_round(routes), join_all(retired_rounds));
        retired_results.into_iter().filter(|result| !is_fenced(result)).try_for_each(|result| result.map(drop))?;
        let indexes = indexes?;
        // Readers of the change feed have had the first round to read the deletions that precede it.
        let create_command = |shard: usize| Command::EraseKeys { last_version: indexes[shard] };
        self.run_purge_round(routes, nodes, create_command, true, deadline).await.map(drop)
    }

    /// Returns the log index of each shard's entry.
    async fn run_purge_round(
        &self,
        routes: &CollectionRoutes,
        nodes: &[NodeId],
        create_command: impl Fn(usize) -> Command,
        is_final: bool,
        deadline: Instant,
    ) -> Result<Vec<LogIndex>> {
        let proposals = routes.shards.iter().enumerate().map(|(shard, route)| {
            self.offer_to_leader(
                &route.group,
                LeaderAction::Propose(create_command(shard).encode()),
                deadline,
                deadline,
            )
        });
        let (mut indexes, mut open_shards) = (Vec::new(), Vec::new());
        for (shard, result) in (0..).zip(join_all(proposals).await) {
            match result {
                Ok(reply) => indexes.push(reply.index),
                Err(LeaderFailure::Dropped) => return Err(routes.create_dropped_error()),
                Err(_) => open_shards.push(shard),
            }
        }
        if !open_shards.is_empty() {
            return Err(routes.create_shard_error(ErrorCode::ShardsUnreachable, open_shards));
        }
        let request = Request::Purge { collection: routes.first_group, indexes: indexes.clone(), is_final };
        let calls = nodes.iter().map(|&node| self.supervise_call(node, request.clone(), deadline, || false));
        for (node, response) in nodes.iter().zip(join_all(calls).await) {
            let cause = match response {
                Ok(Response::Purge(Ok(()))) => continue,
                Ok(Response::Purge(Err(cause))) => cause,
                Ok(Response::Dropped) => return Err(routes.create_dropped_error()),
                _ => "it did not answer by the deadline".to_owned(),
            };
            let message = format!("node {node} may still hold deleted documents, so repeat the purge: {cause}");
            return Err(Error::new(ErrorCode::OutcomeUnknown, message));
        }
        Ok(indexes)
    }
}
