//! The `reindex` event, and the shards before and after it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use hyper::Method;
use parking_lot::RwLock;
use raftsearch_model::json::{self, CollectionJson};
use raftsearch_model::{CollectionSettings, DocumentKey, LogIndex, ReindexRequest, Token, get_epoch};
use raftsearch_routing::{KeyLayout, ShardMap};

use crate::driver::Driver;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The shards of each generation in this run, by its first epoch. Tenant ranges are unknown until their reindex has ended.
#[derive(Default)]
pub(crate) struct Generations(RwLock<BTreeMap<u64, Option<Arc<ShardMap>>>>);

impl Generations {
    pub fn set_generation(&self, first_epoch: u64, shard_map: Option<ShardMap>) {
        self.0.write().insert(first_epoch, shard_map.map(Arc::new));
    }

    /// Returns whether `shard_count` shards can hold `tenant` in some generation.
    pub fn has_span_size(&self, tenant: &str, shard_count: u64) -> bool {
        let has_size = |map: &Arc<ShardMap>| map.find_span([tenant]).get_shards().len() as u64 == shard_count;
        self.0.read().values().any(|map| map.as_ref().is_none_or(has_size))
    }

    /// Returns the shards whose logs have `index`.
    pub fn find_shard_map(&self, index: LogIndex) -> Option<Arc<ShardMap>> {
        self.0.read().range(..=get_epoch(index)).next_back()?.1.clone()
    }

    /// Returns whether `token` is known to be of the shard that had `key` when it was issued.
    pub fn has_key(&self, token: &Token, key: &DocumentKey) -> bool {
        self.find_shard_map(token.index).is_some_and(|map| map.is_key_in_shard(key, token.shard))
    }
}

impl Driver {
    /// Returns the current shards of the collection, which has `settings`.
    pub async fn fetch_shard_map(&self, settings: &CollectionSettings) -> Result<ShardMap> {
        if settings.routing.is_hash() {
            return Ok(ShardMap::create_hashed(settings.shards));
        }
        let ranges = self.get_shards(false).await?.into_iter().filter_map(|shard| shard.range);
        Ok(ShardMap::from_ranges(KeyLayout::Tenant, ranges)?)
    }

    /// Returns once the collection has switched to `shard_count` shards.
    pub async fn reindex_collection(&self, shard_count: u32) -> Result<()> {
        let replicas = self.get_shards(false).await?.into_iter().flat_map(|shard| shard.replicas);
        let epoch = replicas.map(|replica| get_epoch(replica.applied_index)).max().unwrap_or(0);
        let request = json::encode(&ReindexRequest { shards: Some(shard_count), ..ReindexRequest::default() });
        let old_settings = self.get_collection().await?.settings;
        let is_change = old_settings.shards != shard_count && shard_count > 0;
        if is_change {
            self.generations.set_generation(
                epoch + 1,
                old_settings.routing.is_hash().then(|| ShardMap::create_hashed(shard_count)),
            );
        }
        let mut collection: CollectionJson = self.send_administrative(Method::POST, "/reindex", request).await?;
        while collection.reindex.is_some() {
            tokio::time::sleep(POLL_INTERVAL).await;
            collection = self.get_collection().await?;
        }
        ensure!(collection.settings.shards == shard_count, "the reindex was cancelled");
        if is_change {
            self.generations.set_generation(epoch + 1, Some(self.fetch_shard_map(&collection.settings).await?));
        }
        Ok(())
    }
}
