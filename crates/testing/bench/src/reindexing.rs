//! The `reindex` event, and the shard counts before and after it.

use std::time::Duration;

use anyhow::{Result, ensure};
use hyper::Method;
use parking_lot::RwLock;
use raftsearch_model::json::{self, CollectionJson};
use raftsearch_model::{DocumentKey, LogIndex, ReindexRequest, Token, get_epoch};

use crate::driver::Driver;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The first epoch and the shard count of each generation of shards in this run, oldest first.
#[derive(Default)]
pub(crate) struct ShardCounts(RwLock<Vec<(u64, u32)>>);

impl ShardCounts {
    pub fn add_generation(&self, first_epoch: u64, shard_count: u32) {
        self.0.write().push((first_epoch, shard_count));
    }

    pub fn contains_count(&self, shard_count: u64) -> bool {
        self.0.read().iter().any(|&(_, known)| u64::from(known) == shard_count)
    }

    /// Returns the count of the shards whose logs have `index`.
    pub fn get_count(&self, index: LogIndex) -> u32 {
        self.0.read().iter().rfind(|&&(epoch, _)| epoch <= get_epoch(index)).expect("a generation has epoch 0").1
    }

    /// Returns whether `token` is of the shard that had `key` when it was issued.
    pub fn has_key(&self, token: &Token, key: &DocumentKey) -> bool {
        key.compute_shard(self.get_count(token.index)) == token.shard
    }
}

impl Driver {
    /// Returns once the collection has switched to `shard_count` shards.
    pub async fn reindex_collection(&self, shard_count: u32) -> Result<()> {
        let replicas = self.get_shards(false).await?.into_iter().flat_map(|shard| shard.replicas);
        let epoch = replicas.map(|replica| get_epoch(replica.applied_index)).max().unwrap_or(0);
        let request = json::encode(&ReindexRequest { shards: Some(shard_count), ..ReindexRequest::default() });
        if self.get_collection().await?.settings.shards != shard_count {
            self.shard_counts.add_generation(epoch + 1, shard_count);
        }
        let mut collection: CollectionJson = self.send_administrative(Method::POST, "/reindex", request).await?;
        while collection.reindex.is_some() {
            tokio::time::sleep(POLL_INTERVAL).await;
            collection = self.get_collection().await?;
        }
        ensure!(collection.settings.shards == shard_count, "the reindex was cancelled");
        Ok(())
    }
}
