//! Scans a page of one replica's stored texts for a deletion. Any replica can continue a scan.

use std::sync::Arc;

use raftsearch_protocol::{Response, TextScanCall};
use raftsearch_runtime::{Instant, Interruption, JobLimits, Pool, WorkingMemory};
use raftsearch_shard::ShardReader;

use super::{DroppedError, Service, describe_execution_error};

impl Service {
    pub(super) async fn scan_text(&self, call: TextScanCall, deadline: Instant) -> Result<Response, DroppedError> {
        let TextScanCall { collection, shard, minimum_index, query, after, limit } = call;
        // The call holds `query` while it waits for the replica and for a thread.
        let (runtime, mut query_memory) = (self.runtime.clone(), WorkingMemory::default());
        if let Err(interruption) = query_memory.try_resize(&runtime.memory, query.estimate_byte_count()) {
            return Ok(describe_execution_error(interruption.into()));
        }
        let caches = self.verdict_caches.clone();
        let scan = move |reader: &Arc<ShardReader>| {
            let _query_memory = query_memory;
            let limits = JobLimits { deadline: Some(deadline), input_bytes: Some(0), ..JobLimits::default() };
            let result = caches.use_cache(reader, &query, |cache| {
                runtime.run_interruptible(limits, || reader.get_view().scan_text(&query, &after, limit, cache))
            });
            Ok(match result {
                Ok(page) => Some(Response::TextScan(Some(page?))),
                Err(Interruption::MemoryLimit) => Some(Response::TooLarge),
                Err(Interruption::MemoryExhausted) => Some(Response::Overloaded),
                Err(_) => None,
            })
        };
        // This pool has the priority of `Pool::Background`, where a page would wait for whole merges.
        let response = self.read_replica_in_pool(Pool::Bulk, collection, shard, minimum_index, deadline, scan).await?;
        Ok(response.unwrap_or(Response::TextScan(None)))
    }
}
