//! Finds the children of a split, and makes requests wait for them, since they are routed to before they have been derived.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use raftsearch_model::{Error, ErrorCode, Result, ShardId};
use raftsearch_runtime::Instant;

use crate::protocol::{LeaderAction, Request, Response, SplitRoute};
use crate::{CollectionRoutes, Coordinator, GroupRoute};

/// A child that has no leader after this time is reported as having none. It affects no route and no wait of a request.
pub const EXPECTED_DERIVATION_TIME: Duration = Duration::from_secs(5);
/// How long a question about splits waits for the slowest node.
const SPLIT_QUERY_TIMEOUT: Duration = Duration::from_millis(200);

/// What a coordinator knows about the start of a child.
#[derive(Default)]
pub(crate) struct ChildStart {
    /// When the child entered this node's shard map.
    time: OnceLock<Instant>,
    has_served: AtomicBool,
    /// Held by the one request that polls the child's nodes. The others wait for it.
    poll_lock: tokio::sync::Mutex<()>,
    /// The number of polls that have found no majority.
    refusal_count: AtomicU64,
}

impl CollectionRoutes {
    /// Starts the [`EXPECTED_DERIVATION_TIME`] of each of `generation.new_children` that has not begun it.
    pub fn record_new_children(&self, now: Instant) {
        for &shard in &self.generation.new_children {
            self.shards[shard as usize].start.time.get_or_init(|| now);
        }
    }

    /// Returns the groups of the children that are within their [`EXPECTED_DERIVATION_TIME`], each with its parent's group.
    pub fn iter_starting_groups(&self, now: Instant) -> impl Iterator<Item = (u64, u64)> {
        self.generation.new_children.iter().filter_map(move |&shard| {
            let (time, parent) = (*self.shards[shard as usize].start.time.get()?, self.shard_map.get_parent(shard)?);
            let groups = (self.shard_map.get_group(shard), self.shard_map.get_group(parent));
            (now < time + EXPECTED_DERIVATION_TIME).then_some(groups)
        })
    }
}

impl Coordinator {
    /// Asks the nodes of `routes` for its new children and all later ones. Each split comes with the epoch of its node's metadata.
    pub async fn fetch_split_routes(&self, routes: &CollectionRoutes, deadline: Instant) -> Vec<(u64, SplitRoute)> {
        let round = Box::pin(async {
            let min_shard =
                routes.generation.new_children.iter().copied().fold(routes.shards.len() as ShardId, ShardId::min);
            let placements = routes.shard_map.iter_shards().map(|shard| routes.get_group(shard).get_placement());
            let nodes = BTreeSet::from_iter(placements.flat_map(|placement| placement.nodes.clone()));
            let deadline = deadline.min(self.runtime.now() + SPLIT_QUERY_TIMEOUT);
            let calls = nodes.into_iter().filter(|&node| self.cluster.is_node_alive(node)).map(async |node| {
                let request = Request::ListSplits { collection: routes.first_group, min_shard };
                match self.supervise_call(node, request, deadline, || false).await {
                    Ok(Response::Splits(epoch, splits)) => splits.into_iter().map(|split| (epoch, split)).collect(),
                    _ => Vec::new(),
                }
            });
            Ok::<_, Infallible>(join_all(calls).await.concat())
        });
        let Ok(splits) = routes.split_rounds.join_round(&self.runtime, deadline, round, |_| true).await;
        splits
    }

    /// Waits until each new child among the ascending `shards` has served or lacks a majority. It fails only at `deadline`.
    pub async fn wait_for_children(
        &self,
        routes: &CollectionRoutes,
        shards: &[ShardId],
        deadline: Instant,
    ) -> Result<()> {
        let is_awaited = |shard: &&ShardId| {
            shards.binary_search(shard).is_ok() && !routes.shards[**shard as usize].start.has_served.load(Relaxed)
        };
        let mut children = routes.generation.new_children.iter().filter(is_awaited).peekable();
        if children.peek().is_none() {
            return Ok(());
        }
        let waits = children.map(|&shard| async move {
            let route = &routes.shards[shard as usize];
            if self.wait_for_child(&route.group, &route.start, deadline).await {
                return Ok(());
            }
            let (parent, name) = (routes.shard_map.get_parent(shard).unwrap_or(shard), &routes.name);
            let message = format!("shard {parent} of collection \"{name}\" has not finished its split by the deadline");
            Err(Error::new(ErrorCode::NoQuorum, message))
        });
        Box::pin(try_join_all(waits)).await.map(drop)
    }

    /// Returns false at `deadline`.
    async fn wait_for_child(&self, route: &GroupRoute, start: &ChildStart, deadline: Instant) -> bool {
        let refusal_count = start.refusal_count.load(Relaxed);
        let Ok(_guard) = self.runtime.timeout_at(deadline, start.poll_lock.lock()).await else { return false };
        if start.has_served.load(Relaxed) || start.refusal_count.load(Relaxed) != refusal_count {
            return true;
        }
        match self.call_leader(route, LeaderAction::ReadIndex, deadline).await {
            Ok(_) => start.has_served.store(true, Relaxed),
            Err(_) if self.runtime.now() >= deadline => return false,
            Err(_) => _ = start.refusal_count.fetch_add(1, Relaxed),
        }
        true
    }
}
