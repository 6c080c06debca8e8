//! Makes requests wait for the children of a split, which are in the shard map before they have been derived.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::try_join_all;
use raftsearch_model::{Error, ErrorCode, Result, ShardId};
use raftsearch_runtime::Instant;

use crate::protocol::LeaderAction;
use crate::{CollectionRoutes, Coordinator, GroupRoute};

/// A child that has no leader after this time is reported as having none. It affects no route and no wait of a request.
pub const EXPECTED_DERIVATION_TIME: Duration = Duration::from_secs(5);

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
