//! Discards the files and the log that precede a collection's purge entries.

use std::time::Duration;

use anyhow::{Context, anyhow};
use raftsearch_coordinator::protocol::Response;
use raftsearch_index::View;
use raftsearch_model::{LogIndex, ShardId};
use raftsearch_multiraft::GroupId;
use raftsearch_runtime::Instant;

use super::Service;
use crate::catalog::LocalReplica;

const BUILD_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// While the change feed has had a reader within [`FEED_ACTIVITY_WINDOW`], a purge leaves it this long to read the
/// deletions whose keys it then erases, but at most a third of its time.
const FEED_GRACE_PERIOD: Duration = Duration::from_secs(10);
const FEED_ACTIVITY_WINDOW: Duration = Duration::from_secs(60);

impl Service {
    /// `indexes` has the log index of each shard's purge entry.
    pub(super) async fn purge_replicas(
        &self,
        first_group: u64,
        indexes: &[LogIndex],
        is_final: bool,
        deadline: Instant,
    ) -> Response {
        let mut awaited = String::new();
        let start = self.runtime.now();
        let entry = self.catalog.snapshot.load().entries.get(&first_group).cloned();
        // The cursors of shards that a reindex has replaced have expired, so they have no reader to wait for.
        let entry = entry.filter(|entry| !entry.routes.generation.is_retired);
        let last_feed_read = entry.and_then(|entry| entry.routes.get_last_feed_read());
        if !is_final && last_feed_read.is_some_and(|time| time + FEED_ACTIVITY_WINDOW > start) {
            self.runtime.sleep(FEED_GRACE_PERIOD.min((deadline - start) / 3)).await;
        }
        let purge = async {
            for (shard, &index) in (0..).zip(indexes) {
                let group = GroupId(first_group + u64::from(shard));
                if let Some(handle) = self.multiraft.get_replica(group) {
                    awaited = format!("the purge entry of shard {shard}");
                    let result = handle.wait_until_applied(index).await;
                    result.ok().with_context(|| format!("the replica of group {group} was replaced"))?;
                    let replica = LocalReplica::new(handle).with_context(|| format!("group {group} is not open"))?;
                    awaited = format!("shard {shard} to rewrite its segments and remove the old files");
                    while !is_final && replica.reader.get_view().has_lingering_files() {
                        self.evict_older_views((first_group, shard), &replica.reader.get_view());
                        self.runtime.sleep(BUILD_POLL_INTERVAL).await;
                    }
                }
            }
            // Every view that a later combined index is built from follows the purge entries.
            let combined = self.get_replicas(first_group).ok().and_then(|replicas| replicas.combined.clone());
            if let Some(combined) = combined.filter(|_| !is_final) {
                awaited = "the removal of the combined index".into();
                let _suspension = combined.suspend();
                while combined.has_files() {
                    self.runtime.sleep(BUILD_POLL_INTERVAL).await;
                }
            }
            awaited = "the checkpoints that truncate the log".into();
            if is_final { self.multiraft.purge_log().await } else { Ok(()) }
        };
        let result = self.runtime.timeout_at(deadline, purge).await;
        let result = result.unwrap_or_else(|_| Err(anyhow!("the deadline passed while waiting for {awaited}")));
        Response::Purge(result.map_err(|error| format!("{error:#}")))
    }

    /// Ends the exports and evicts the pins that keep files of a shard on disk which its `current` view lacks.
    fn evict_older_views(&self, owner: (u64, ShardId), current: &View) {
        let is_evicted =
            |collection, shard, view: &View| (collection, shard) == owner && view.retains_replaced_files(current);
        self.exports.evict(is_evicted);
        self.pins.evict(self.runtime.now(), is_evicted);
    }
}
