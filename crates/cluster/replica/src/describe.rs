//! Reports the state of the local replicas of a collection.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use raftsearch_context::LocalReplica;
use raftsearch_coordinator::protocol::{ReplicaReport, Response};
use raftsearch_index::View;
use raftsearch_model::{ShardId, get_epoch};
use raftsearch_runtime::Pool;
use tokio::sync::oneshot;

use super::{DroppedError, Service};

/// A leader without a majority steps down within this time.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

impl Service {
    /// Without `shards`, it describes all.
    pub(super) async fn describe_replicas(
        &self,
        collection: u64,
        shards: Option<Vec<ShardId>>,
        with_digest: bool,
    ) -> Result<Response, DroppedError> {
        let replicas = self.get_replicas(collection)?;
        let shards = shards.unwrap_or_else(|| (0..replicas.by_shard.len() as ShardId).collect());
        let reports = shards
            .into_iter()
            .filter_map(|shard| Some(self.describe_replica(shard, replicas.find_replica(shard)?, with_digest)));
        Ok(Response::Describe(try_join_all(reports).await?.into_iter().flatten().collect()))
    }

    /// Returns whether a majority still follows `replica`, which a deposed leader cannot know by itself. It also lets
    /// the replica apply what is committed, which may be a drop.
    async fn confirm_leadership(&self, replica: &LocalReplica) -> bool {
        let deadline = self.runtime.now() + CONFIRMATION_TIMEOUT;
        let Ok(Ok(index)) = self.runtime.timeout_at(deadline, replica.handle.read_index()).await else { return false };
        self.runtime.timeout_at(deadline, replica.handle.wait_until_applied(index)).await.ok();
        true
    }

    /// Returns `None` for a shard that has been split.
    async fn describe_replica(
        &self,
        shard: ShardId,
        replica: &LocalReplica,
        with_digest: bool,
    ) -> Result<Option<ReplicaReport>, DroppedError> {
        let is_leader = replica.handle.is_leader() && self.confirm_leadership(replica).await;
        let view = replica.reader.get_view();
        if replica.reader.is_dropped() {
            // A forced recovery may have retired a parent that had lost its split.
            let is_split = replica.reader.get_split().is_some() || self.is_split_in_catalog(replica);
            return if is_split && !replica.reader.has_drop_entry() { Ok(None) } else { Err(DroppedError) };
        }
        let mut report = ReplicaReport {
            shard,
            is_leader,
            is_ready: replica.is_ready() && replica.is_full_voter() && !replica.handle.is_cold(),
            applied_index: view.get_log_index(),
            document_count: view.get_document_count(),
            digest: None,
        };
        if with_digest {
            let verified_files = view.list_named_files();
            let digest = self.compute_digest(view).await.inspect_err(|error| replica.report_error(error));
            report.digest = digest.ok().flatten().map(|hash| format!("{hash:032x}"));
            self.multiraft.verify_checkpoint(&replica.handle, verified_files).await;
            report.is_ready &= !replica.handle.is_damaged();
        }
        Ok(Some(report))
    }

    /// Computes the digest of `view` in the time that searches leave. Dropping the future stops the computation.
    async fn compute_digest(&self, view: Arc<View>) -> raftsearch_index::Result<Option<u128>> {
        let permit = self.digest_permits.clone().acquire_owned().await;
        let (tasks, (caller, _receiver)) = (self.runtime.tasks.clone(), oneshot::channel::<()>());
        let compute = move || {
            let _permit = permit;
            let digest = view.compute_cancellable_digest(&|| {
                tasks.pause_for_searches();
                caller.is_closed()
            });
            let outcome = if matches!(digest, Ok(None)) { "cancelled" } else { "finished" };
            metrics::counter!("raftsearch_digests_total", "outcome" => outcome).increment(1);
            digest
        };
        self.runtime.run_blocking(Pool::Background, compute).await
    }

    /// Answers from the catalog and from the local parents, whose splits reach the catalog a moment later.
    pub(super) fn list_splits(&self, collection: u64, min_shard: ShardId) -> Response {
        let (snapshot, mut splits) = (self.catalog.snapshot.load(), Vec::new());
        if let Some(entry) = snapshot.entries.get(&collection) {
            splits = snapshot.state.list_split_routes(entry.routes.id, min_shard);
            let replicas = entry.replicas.load();
            let applied_splits =
                replicas.by_shard.iter().flatten().filter_map(|it| it.find_early_route(&snapshot.committed_state));
            splits.extend(applied_splits.filter(|split| split.first_shard >= min_shard));
        }
        Response::Splits(get_epoch(snapshot.state.index), splits)
    }

    fn is_split_in_catalog(&self, replica: &LocalReplica) -> bool {
        let (state, descriptor) = (self.catalog.get_state(), replica.reader.get_descriptor());
        state.find_generation(descriptor.collection).is_some_and(|it| !it.shard_map.has_shard(descriptor.shard))
    }
}
