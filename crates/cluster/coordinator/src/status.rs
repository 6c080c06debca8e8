//! The state of a collection's replicas.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{ErrorCode, NodeId, ReplicaState, ReplicaStatus, Result, ShardId, ShardStatus};
use raftsearch_runtime::Instant;

use crate::protocol::{ReplicaReport, Request, Response};
use crate::{CollectionRoutes, Coordinator};

const APPLY_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Coordinator {
    /// Returns the leader and the replicas of each of `shards`, which ascend. The replicas of a node that does not answer by
    /// `deadline` are down.
    pub async fn get_shards(
        &self,
        routes: &CollectionRoutes,
        shards: &[ShardId],
        with_digest: bool,
        deadline: Instant,
    ) -> Result<Vec<ShardStatus>> {
        let (responders, reports) = self.collect_reports(routes, shards, with_digest, deadline).await?;
        let shards = shards.iter().map(|&shard| {
            let reports = &reports[shard as usize];
            let leaders = reports.iter().filter(|(_, report)| report.is_leader);
            let leader = leaders.max_by_key(|(_, report)| report.applied_index).map(|&(node, _)| node);
            let mut nodes = routes.get_group(shard).get_placement().nodes.clone();
            nodes.sort_unstable();
            let replicas = nodes.into_iter().map(|node| {
                let report = reports.iter().find(|(source, _)| *source == node).map(|(_, report)| report);
                let state = match report {
                    Some(report) if report.is_ready => ReplicaState::Ready,
                    _ if responders.contains(&node) => ReplicaState::Recovering,
                    _ => ReplicaState::Down,
                };
                let applied_index = report.map_or(0, |report| report.applied_index);
                ReplicaStatus { node, state, applied_index, digest: report.and_then(|report| report.digest.clone()) }
            });
            ShardStatus {
                shard,
                range: Some(routes.shard_map.get_range(shard)),
                leader,
                replicas: replicas.collect(),
                transition: None,
                documents: None,
                bytes: None,
                load: None,
            }
        });
        Ok(shards.collect())
    }

    /// Counts the documents of each shard in a replica that has applied every write, or drop, that was acknowledged
    /// before this call. Neither a replica's role nor a majority of reports proves that, so it takes read indexes.
    pub async fn count_documents(&self, routes: &CollectionRoutes, deadline: Instant) -> Result<u64> {
        let span = routes.shard_map.get_full_span();
        let read_indexes = self.get_read_indexes_across_pause(routes, span.get_shards(), deadline).await?;
        loop {
            let (_, reports) = self.collect_reports(routes, span.get_shards(), false, deadline).await?;
            let mut document_count = 0;
            let mut unreachable_shards = Vec::new();
            for (&shard, read_index) in span.get_shards().iter().zip(&read_indexes) {
                let reports = &reports[shard as usize];
                match (reports.iter().map(|(_, report)| report).max_by_key(|report| report.applied_index), read_index) {
                    (Some(report), Some(index)) if report.applied_index >= *index => {
                        document_count += report.document_count;
                    }
                    _ => unreachable_shards.push(shard),
                }
            }
            if unreachable_shards.is_empty() {
                return Ok(document_count);
            }
            if read_indexes.contains(&None) || self.runtime.now() + APPLY_POLL_INTERVAL >= deadline {
                return Err(routes.create_shard_error(ErrorCode::ShardsUnreachable, unreachable_shards));
            }
            // No replica reports a shard that has been split meanwhile, and its read index fails as fenced.
            unreachable_shards.retain(|&shard| reports[shard as usize].is_empty());
            if !unreachable_shards.is_empty() {
                self.get_read_indexes(routes, &unreachable_shards, deadline).await?;
            }
            self.runtime.sleep(APPLY_POLL_INTERVAL).await;
        }
    }

    /// Returns the nodes that answered, and their reports by shard.
    async fn collect_reports(
        &self,
        routes: &CollectionRoutes,
        shards: &[ShardId],
        with_digest: bool,
        deadline: Instant,
    ) -> Result<(BTreeSet<NodeId>, Vec<Vec<(NodeId, ReplicaReport)>>)> {
        let nodes: BTreeSet<_> =
            shards.iter().flat_map(|&shard| routes.get_group(shard).get_placement().nodes.clone()).collect();
        let is_partial = shards.len() < routes.shard_map.count_shards() as usize;
        let request = &match is_partial && !with_digest {
            true => Request::DescribeShards { collection: routes.first_group, shards: shards.to_vec() },
            false => Request::Describe { collection: routes.first_group, with_digest },
        };
        let calls = nodes
            .into_iter()
            .filter(|&node| self.cluster.is_node_alive(node))
            .map(|node| async move { (node, self.supervise_call(node, request.clone(), deadline, || false).await) });
        let mut responders = BTreeSet::new();
        let mut reports_by_shard = vec![Vec::new(); routes.shards.len()];
        for (node, response) in join_all(calls).await {
            match response {
                Ok(Response::Dropped) => return Err(routes.create_dropped_error()),
                Ok(Response::Describe(reports)) => {
                    responders.insert(node);
                    for report in reports {
                        if let Some(reports) = reports_by_shard.get_mut(report.shard as usize) {
                            reports.push((node, report));
                        }
                    }
                }
                _ => {}
            }
        }
        Ok((responders, reports_by_shard))
    }
}
