//! Repairs the documents whose changes the source no longer lists.
//!
//! The listings only select the keys. Each document is then read again like a change, so a repair has a current state from a
//! checked history. A document that changes during a listing follows the shard's cursor, and arrives with a later page.

use std::collections::{BTreeMap, VecDeque};

use raftsearch_model::{
    DocumentKey, Error, MAX_READ_KEYS, MAX_SHARD_CURSORS, Result, ShardChangesRequest, ShardPage, ShardRange,
    ShardRead, ShardStart,
};

use crate::session::{Failure, Session, StepResult};
use crate::{CheckpointStore, CollectionApi};

impl<Api: CollectionApi, Store: CheckpointStore> Session<'_, Api, Store> {
    /// Compares the shard of `page`, which the calling task owns. If that is split meanwhile, its children begin again.
    pub async fn compare_shard(&self, &ShardPage { shard, range, .. }: &ShardPage) -> StepResult {
        let (source, standby) = (self.follower.source, self.follower.standby);
        let listings = futures::try_join!(self.list_hashes(source, range), self.list_hashes(standby, range));
        let (expected, mut actual) = listings
            .map_err(|error| Failure::Other(anyhow::anyhow!("cannot list the hashes of shard {shard}: {error}")))?;
        let changed = expected.into_iter().filter(|(key, hash)| actual.remove(key) != Some(*hash));
        let mut keys = VecDeque::from_iter(changed.map(|(key, _)| key));
        keys.extend(actual.into_keys());
        let mut batch_size = self.follower.pace.page_limit.min(MAX_READ_KEYS);
        while !keys.is_empty() {
            let read = self.state.borrow_mut().get_shard_mut(shard).create_read();
            let batch = take_batch(&keys, batch_size);
            let mut pages = self.read_source(vec![ShardRead { keys: batch, ..read }]).await?;
            let change_count = pages[0].changes.len();
            self.write_pages(&mut pages).await?;
            let page = pages.remove(0);
            page.error.map_or(Ok(()), |error| Err(Failure::from_source(error)))?;
            if !page.children.is_empty() {
                return Ok(());
            }
            // Large documents fill a page early, and the other keys would be sent again and again.
            batch_size = (2 * change_count).clamp(1, self.follower.pace.page_limit.min(MAX_READ_KEYS));
            keys.drain(..change_count);
            self.state.borrow_mut().checkpoint.repair_count += change_count as u64;
        }
        self.state.borrow_mut().get_shard_mut(shard).needs_comparison = false;
        Ok(())
    }

    /// Returns the hash of each document of `collection` in `range`.
    async fn list_hashes(&self, collection: &Api, range: Option<ShardRange>) -> Result<BTreeMap<DocumentKey, u64>> {
        let request = ShardChangesRequest { lists_hashes: true, range, ..self.follower.create_read_request() };
        let start = ShardChangesRequest { start: Some(ShardStart::Beginning), ..request.clone() };
        let mut cursors =
            VecDeque::from_iter(collection.read_shard_changes(start).await?.iter().map(|page| page.cursor));
        let mut hashes = BTreeMap::new();
        while !cursors.is_empty() {
            let shards = Vec::from_iter(cursors.drain(..cursors.len().min(MAX_SHARD_CURSORS)).map(ShardRead::from));
            let read_pages = async || {
                let pages = collection
                    .read_shard_changes(ShardChangesRequest { shards: shards.clone(), ..request.clone() })
                    .await?;
                pages.iter().find_map(|page| page.error.clone()).map_or(Ok(pages), Err::<_, Error>)
            };
            for page in self.follower.retry_outages("list hashes", read_pages).await? {
                hashes.extend(page.hashes);
                cursors.extend((page.has_more && page.children.is_empty()).then_some(page.cursor));
                cursors.extend(page.children);
            }
        }
        Ok(hashes)
    }
}

/// Returns up to `max_count` of the first `keys`, whose JSON fits a request even if each byte needs an escape.
fn take_batch(keys: &VecDeque<DocumentKey>, max_count: usize) -> Vec<DocumentKey> {
    const MAX_KEY_BYTES: usize = 4 << 20;
    let mut byte_count = 0;
    let fits = |key: &&DocumentKey| {
        byte_count += key.tenant.len() + key.id.len();
        byte_count <= MAX_KEY_BYTES
    };
    keys.iter().take(max_count).take_while(fits).cloned().collect()
}
