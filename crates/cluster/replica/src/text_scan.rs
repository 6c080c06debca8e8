//! Scans a page of one replica's stored texts for a deletion. It holds no state on the node.

use raftsearch_protocol::{Response, TextScanCall};
use raftsearch_runtime::{Instant, Interruption, JobLimits, Pool};
use raftsearch_shard::ShardReader;

use super::{DroppedError, Service};

impl Service {
    pub(super) async fn scan_text(&self, call: TextScanCall, deadline: Instant) -> Result<Response, DroppedError> {
        let TextScanCall { collection, shard, minimum_index, query, after, limit } = call;
        let runtime = self.runtime.clone();
        let scan = move |reader: &ShardReader| {
            let limits = JobLimits { deadline: Some(deadline), input_bytes: Some(0), ..JobLimits::default() };
            Ok(match runtime.run_interruptible(limits, || reader.get_view().scan_text(&query, &after, limit)) {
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
