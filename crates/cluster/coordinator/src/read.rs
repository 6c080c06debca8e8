//! Linearizable reads through a shard's leader.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use raftsearch_model::limits::{MAX_RESPONSE_BYTES, create_response_size_error};
use raftsearch_model::{Document, DocumentKey, Error, ErrorCode, LogIndex, Result, ShardId, Token};
use raftsearch_runtime::{Instant, MemoryError, MemoryUse, Reservation};
use tokio::sync::SemaphorePermit;

use crate::protocol::LeaderAction;
use crate::{CollectionRoutes, Coordinator, LeaderFailure};

/// The reads that one request for many documents has in progress.
const MAX_CONCURRENT_READS: usize = 64;
/// The same for all such requests of a node. Without this limit, a flood's requests would advance together and all time out.
pub(crate) const MAX_CONCURRENT_NODE_READS: usize = 64 * MAX_CONCURRENT_READS;
/// A batch of reads that takes this long waits for a faulty shard, so it no longer counts toward the node's limit.
const STALLED_BATCH_DURATION: Duration = Duration::from_secs(1);
/// A smaller result counts toward the memory of its connection.
const UNRESERVED_BYTES: u64 = 64 << 10;

fn create_memory_error(error: MemoryError) -> Error {
    Error::new(ErrorCode::Overloaded, error.to_string())
}

pub(crate) fn create_absence_error(key: &DocumentKey) -> Error {
    Error::new(ErrorCode::NotFound, format!("document `id` \"{}\" does not exist", key.id))
}

impl Coordinator {
    /// Returns the current version of a document.
    pub async fn get_document(
        &self,
        routes: &CollectionRoutes,
        key: &DocumentKey,
        deadline: Instant,
    ) -> Result<Document> {
        Ok(self.read_document(routes, key, deadline).await?.0)
    }

    /// Like [`Self::get_document`], and also returns the position of the read.
    pub async fn get_document_and_token(
        &self,
        routes: &CollectionRoutes,
        key: &DocumentKey,
        deadline: Instant,
    ) -> Result<(Document, Token)> {
        let (document, read_index) = self.read_document(routes, key, deadline).await?;
        let _memory = self.reserve_result(document.estimate_byte_count())?;
        let index = (routes.shard_map.find_shard(key), read_index.max(document.version));
        Ok((document, self.issue_tokens(routes, vec![index], deadline).await?[0]))
    }

    /// Reserves the memory of a result that is held during a further call, for which any number of requests may wait.
    pub(crate) fn reserve_result(&self, byte_count: usize) -> Result<Option<Reservation>> {
        let reserve = || self.runtime.memory.try_reserve(MemoryUse::Searches, byte_count as u64);
        (byte_count as u64 > UNRESERVED_BYTES).then(reserve).transpose().map_err(create_memory_error)
    }

    /// Returns the document and the read index.
    async fn read_document(
        &self,
        routes: &CollectionRoutes,
        key: &DocumentKey,
        deadline: Instant,
    ) -> Result<(Document, LogIndex)> {
        let shard = routes.shard_map.find_shard(key);
        self.wait_for_children(routes, &[shard], deadline).await?;
        match self.call_leader_across_pause(routes.get_group(shard), LeaderAction::Get(key.clone()), deadline).await {
            Ok(reply) => Ok((*reply.document.ok_or_else(|| create_absence_error(key))?, reply.index)),
            Err(LeaderFailure::Dropped) => Err(routes.create_dropped_error()),
            Err(LeaderFailure::Overloaded) => {
                Err(Error::new(ErrorCode::Overloaded, format!("the leader of shard {shard} is overloaded")))
            }
            Err(_) => Err(routes.create_shard_error(ErrorCode::ShardsUnreachable, vec![shard])),
        }
    }

    /// Waits for half of the remaining time until the node may start the reads of `keys`. A request that needs a shard
    /// without a live majority takes no permits, so that it delays no other.
    async fn acquire_read_permits(
        &self,
        routes: &CollectionRoutes,
        keys: &[DocumentKey],
        shards: &BTreeSet<ShardId>,
        deadline: Instant,
    ) -> Result<Option<SemaphorePermit<'_>>> {
        if !shards.iter().all(|&shard| self.has_live_majority(routes.get_group(shard))) {
            return Ok(None);
        }
        let (now, count) = (self.runtime.now(), keys.len().min(MAX_CONCURRENT_READS) as u32);
        match self.runtime.timeout_at(now + (deadline - now) / 2, self.read_permits.acquire_many(count)).await {
            Ok(permits) => Ok(permits.ok()),
            Err(_) => Err(Error::new(ErrorCode::Overloaded, "the node has too many reads of `mget` in progress")),
        }
    }

    /// Returns the current version of each document that exists and that `restrict_document` accepts. The limits count
    /// only what that leaves of a document, so they reveal nothing hidden.
    pub async fn get_documents(
        &self,
        routes: &CollectionRoutes,
        keys: &[DocumentKey],
        restrict_document: impl Fn(&mut Document) -> bool,
        deadline: Instant,
    ) -> Result<Vec<Option<Document>>> {
        let (mut documents, mut byte_count, mut shards) = (vec![None; keys.len()], 0, BTreeSet::new());
        let mut memory = self.runtime.memory.charge(MemoryUse::Searches, 0);
        // The first reads cover each shard once, so that an error lists all unreachable ones.
        let (mut indexes, mut later_indexes): (Vec<_>, Vec<_>) = (0..keys.len()).partition(|&index| {
            shards.insert(routes.shard_map.find_shard(&keys[index])) || keys.len() <= MAX_CONCURRENT_READS
        });
        let (mut memory_bytes, mut concurrency) = (0, MAX_CONCURRENT_READS);
        let mut permits = self.acquire_read_permits(routes, keys, &shards, deadline).await?;
        while !indexes.is_empty() {
            let mut stall_timer = self.runtime.sleep(STALLED_BATCH_DURATION);
            let read = |index| async move { (index, self.get_document(routes, &keys[index], deadline).await) };
            let mut reads = FuturesUnordered::from_iter(indexes.iter().copied().map(read));
            let (mut unreachable_shards, mut refusal_count) = (BTreeSet::new(), 0);
            while !reads.is_empty() {
                let (index, result) = tokio::select! {
                    biased;
                    Some(outcome) = reads.next() => outcome,
                    () = &mut stall_timer, if permits.is_some() => {
                        permits = None;
                        continue;
                    }
                };
                match result {
                    Err(error) if error.code == ErrorCode::NotFound => {}
                    Err(error) if error.code == ErrorCode::ShardsUnreachable => {
                        unreachable_shards.extend(error.unreachable_shards)
                    }
                    // The request's own reads of large documents may be what overloads a leader.
                    Err(error) if error.code == ErrorCode::Overloaded && refusal_count + 1 < indexes.len() => {
                        refusal_count += 1;
                        concurrency = concurrency.min(indexes.len() - refusal_count);
                        later_indexes.push(index);
                    }
                    result => {
                        let mut document = result?;
                        if restrict_document(&mut document) {
                            byte_count += document.content.get_byte_count();
                            memory_bytes += document.estimate_byte_count() as u64;
                            documents[index] = Some(document);
                        }
                    }
                }
                if byte_count > MAX_RESPONSE_BYTES {
                    return Err(create_response_size_error());
                }
                if memory_bytes > UNRESERVED_BYTES {
                    memory.resize_or_release(memory_bytes).map_err(create_memory_error)?;
                }
            }
            if !unreachable_shards.is_empty() {
                return Err(routes.create_shard_error(ErrorCode::ShardsUnreachable, Vec::from_iter(unreachable_shards)));
            }
            indexes = later_indexes.drain(..concurrency.min(later_indexes.len())).collect();
        }
        Ok(documents)
    }
}
