//! Reports the state of the local replicas of a collection.

use futures::future::try_join_all;
use raftsearch_coordinator::protocol::{ReplicaReport, Response};
use raftsearch_model::ShardId;
use raftsearch_runtime::Pool;

use super::{DroppedError, Service};
use crate::catalog::LocalReplica;

impl Service {
    pub(super) async fn describe_replicas(&self, collection: u64, with_digest: bool) -> Result<Response, DroppedError> {
        let replicas = self.get_replicas(collection)?;
        let reports = (0..)
            .zip(&replicas.by_shard)
            .filter_map(|(shard, replica)| Some(self.describe_replica(shard, replica.as_ref()?, with_digest)));
        Ok(Response::Describe(try_join_all(reports).await?))
    }

    async fn describe_replica(
        &self,
        shard: ShardId,
        replica: &LocalReplica,
        with_digest: bool,
    ) -> Result<ReplicaReport, DroppedError> {
        let view = replica.reader.get_view();
        if replica.reader.is_dropped() {
            return Err(DroppedError);
        }
        let mut report = ReplicaReport {
            shard,
            is_leader: replica.handle.is_leader(),
            is_ready: replica.is_ready() && replica.is_full_voter() && !replica.handle.is_cold(),
            applied_index: view.get_log_index(),
            document_count: view.get_document_count(),
            digest: None,
        };
        if with_digest {
            let digest = self.runtime.run_blocking(Pool::Background, move || view.compute_digest()).await;
            report.digest =
                digest.inspect_err(|error| replica.report_error(error)).ok().map(|hash| format!("{hash:032x}"));
            report.is_ready &= !replica.handle.is_damaged();
        }
        Ok(report)
    }
}
