//! Serves the pages of the change feed and of deleted documents' versions. They hold no state on the node.

use std::sync::Arc;
use std::time::Duration;

use raftsearch_coordinator::protocol::{ChangesCall, Response};
use raftsearch_model::{FeedHistory, LogIndex, MAX_IMPORTED_VERSIONS, ShardChanges, ShardId};
use raftsearch_runtime::{Instant, Pool};
use raftsearch_shard::{DeletedVersion, ShardReader};

use super::{DroppedError, Service};

/// How long a call waits for a lagging replica before another replica is asked.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(500);

impl Service {
    pub(super) async fn read_changes(&self, call: ChangesCall, deadline: Instant) -> Result<Response, DroppedError> {
        let ChangesCall { collection, shard, minimum_index, query } = call;
        let read = move |reader: &ShardReader| reader.read_changes(&query);
        self.read_replica(collection, shard, minimum_index, deadline, read).await.map(Response::Changes)
    }

    pub(super) async fn read_changes_with_history(
        &self,
        ChangesCall { collection, shard, minimum_index, query }: ChangesCall,
        history_index: LogIndex,
        deadline: Instant,
    ) -> Result<Response, DroppedError> {
        let read = move |reader: &ShardReader| {
            let add_history = |reply: ShardChanges| {
                let view_index = if reply.is_complete { reply.next.version } else { reader.get_view().get_log_index() };
                let index_offset = view_index - reply.next.get_minimum_index();
                let history = FeedHistory { index_offset, hash: reader.compute_history_hash(view_index) };
                (reply, reader.compute_history_hash(history_index), history)
            };
            Ok(reader.read_changes(&query)?.map(|result| result.map(add_history)))
        };
        self.read_replica(collection, shard, minimum_index, deadline, read).await.map(Response::ChangesWithHistory)
    }

    pub(super) async fn list_deleted_versions(
        &self,
        collection: u64,
        shard: ShardId,
        minimum_index: LogIndex,
        after: LogIndex,
        deadline: Instant,
    ) -> Result<Response, DroppedError> {
        let read = move |reader: &ShardReader| {
            let versions = reader.list_deleted_versions(after, MAX_IMPORTED_VERSIONS)?;
            let mut last_index = versions.last().map_or(after, |last| last.log_index);
            if versions.len() < MAX_IMPORTED_VERSIONS {
                last_index = last_index.max(minimum_index);
            }
            Ok(Some((versions.into_iter().filter_map(DeletedVersion::to_exported).collect(), last_index)))
        };
        self.read_replica(collection, shard, minimum_index, deadline, read).await.map(Response::DeletedVersions)
    }

    /// Returns the result of `read`, or `None` unless the local replica applies `minimum_index` in time.
    pub(super) async fn read_replica<T: Send + 'static>(
        &self,
        collection: u64,
        shard: ShardId,
        minimum_index: LogIndex,
        deadline: Instant,
        read: impl FnOnce(&ShardReader) -> raftsearch_index::Result<Option<T>> + Send + 'static,
    ) -> Result<Option<T>, DroppedError> {
        self.read_replica_in_pool(Pool::Compute, collection, shard, minimum_index, deadline, |reader| read(reader))
            .await
    }

    /// Like [`Self::read_replica`], on a thread of `pool`.
    pub(super) async fn read_replica_in_pool<T: Send + 'static>(
        &self,
        pool: Pool,
        collection: u64,
        shard: ShardId,
        minimum_index: LogIndex,
        deadline: Instant,
        read: impl FnOnce(&Arc<ShardReader>) -> raftsearch_index::Result<Option<T>> + Send + 'static,
    ) -> Result<Option<T>, DroppedError> {
        let replicas = self.get_replicas(collection)?;
        let Some(replica) = crate::find_requested_replica(&replicas, shard)?.filter(|replica| replica.is_ready())
        else {
            return Ok(None);
        };
        let catch_up = replica.handle.wait_until_applied(minimum_index);
        let catch_up_deadline = deadline.min(self.runtime.now() + CATCH_UP_TIMEOUT);
        if !matches!(self.runtime.timeout_at(catch_up_deadline, catch_up).await, Ok(Ok(()))) {
            return Ok(None);
        }
        let (reader, runtime) = (replica.reader.clone(), self.runtime.clone());
        let read = move || if runtime.now() < deadline { read(&reader) } else { Ok(None) };
        let job = self.runtime.run_blocking(pool, read);
        let result = self.runtime.timeout_at(deadline, job).await.unwrap_or(Ok(None));
        if replica.reader.is_dropped() {
            return Err(DroppedError);
        }
        Ok(result.inspect_err(|error| replica.report_error(error)).ok().flatten())
    }
}
