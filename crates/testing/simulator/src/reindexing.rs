//! Reindexes and changes of the replica count while faults strike.

use std::time::Duration;

use raftsearch_analyzer::Analyzer;
use raftsearch_model::{CollectionSettings, ErrorCode, ReindexRequest, Routing, SettingsUpdate, VectorType};
use raftsearch_node::Node;
use raftsearch_oracle::Condition;

use crate::Client;
use crate::client::{ADMINISTRATION_TIMEOUT, COLLECTION_NAME, require_success};
use crate::convergence::PROGRESS_TIMEOUT;
use crate::scenario::choose;

impl Client<'_> {
    /// Returns the settings after the last reindex, which may not have switched yet.
    pub fn get_settings(&self) -> CollectionSettings {
        let history = self.history.borrow();
        CollectionSettings { replicas: self.replica_count.get(), ..history.get_settings(u64::MAX).clone() }
    }

    /// Tells the history of `request`, and begins its reindex through any node that can.
    pub async fn begin_reindex(&self, request: &ReindexRequest) -> Result<(), String> {
        let mut settings = self.get_settings();
        settings.shards = request.shards.unwrap_or(settings.shards);
        settings.vector_type = request.vector_type.unwrap_or(settings.vector_type);
        settings.routing = request.routing.unwrap_or(settings.routing);
        if let Some(analyzer) = &request.analyzer {
            settings.analyzer.clone_from(analyzer);
            settings.analyzer_version = Analyzer::CURRENT_VERSION;
        }
        self.history.borrow_mut().reindexes.push(settings);
        self.begin_period(self.create_reindex_condition());
        self.cluster.wait_until(PROGRESS_TIMEOUT, async || self.send_reindex_request(request).await.map(drop)).await
    }

    /// Repeats `request` until the collection has its settings, so that it also begins again after a cancellation.
    pub async fn finish_reindex(&self, request: &ReindexRequest, timeout: Duration) -> Result<(), String> {
        let check = async || match self.send_reindex_request(request).await? {
            None => Ok(()),
            Some(status) => Err(format!("the reindex is at {status}")),
        };
        self.cluster.wait_until(timeout, check).await?;
        self.end_period(self.create_reindex_condition());
        metrics::counter!("simulator_reindexes_total").increment(1);
        self.record_ranges().await
    }

    fn create_reindex_condition(&self) -> Condition {
        Condition::Reindex { generation: self.history.borrow().reindexes.len() }
    }

    /// Returns the status of the reindex, unless it has ended.
    async fn send_reindex_request(&self, request: &ReindexRequest) -> Result<Option<String>, String> {
        let request = request.clone();
        let call = |node: Node| async move { node.begin_reindex(COLLECTION_NAME, request).await };
        let (_, status) = require_success(self.cluster.choose_member().call(ADMINISTRATION_TIMEOUT, call).await)?;
        Ok(status.map(|status| format!("{status:?}")))
    }

    /// Changes the replica count through any node that can. Does nothing if the cluster has too few nodes.
    pub async fn set_replica_count(&self, replicas: u32) -> Result<(), String> {
        let update = async || {
            let update = SettingsUpdate { replicas: Some(replicas), ..SettingsUpdate::default() };
            let call = |node: Node| async move { node.update_settings(COLLECTION_NAME, update).await };
            match self.cluster.choose_member().call(ADMINISTRATION_TIMEOUT, call).await {
                Some(Err(error)) if error.code == ErrorCode::InvalidRequest => Ok(()),
                result => require_success(result).map(|_| self.replica_count.set(replicas)),
            }
        };
        self.cluster.wait_until(PROGRESS_TIMEOUT, update).await
    }

    /// Runs one reindex after another until `end`, and cancels some of them on the way.
    pub(crate) async fn run_reindexes(
        &self,
        end: Duration,
        changes_routing: bool,
        has_splits: bool,
    ) -> Result<(), String> {
        let (cluster, mut generator) = (self.cluster, self.cluster.simulation.create_generator());
        cluster.sleep_millis(0..=1500).await;
        while cluster.simulation.get_elapsed() < end {
            if has_splits {
                self.split_random_shard(end).await?;
            }
            let settings = self.get_settings();
            let shards = choose(&mut generator, &[1, 2, 3, 4, 6]);
            let analyzer = if settings.analyzer == "standard" { "english" } else { "standard" };
            let request = ReindexRequest {
                shards: Some(shards),
                // Every type holds the small integers of the workload exactly.
                vector_type: Some(VectorType::ALL[shards as usize % 3]),
                routing: changes_routing
                    .then(|| choose(&mut generator, &[Routing::Hash, Routing::Tenant, Routing::Tenant])),
                analyzer: (shards as usize == self.list_shards().len() || cluster.sample_event(0.3))
                    .then(|| analyzer.to_owned()),
                max_documents_per_second: choose(&mut generator, &[None, None, Some(20)]),
            };
            self.begin_reindex(&request).await?;
            if cluster.sample_event(0.3) {
                cluster.sleep_millis(0..=400).await;
                let cancel = |node: Node| async move { node.cancel_reindex(COLLECTION_NAME).await };
                let is_cancelled =
                    matches!(cluster.choose_member().call(ADMINISTRATION_TIMEOUT, cancel).await, Some(Ok(())));
                metrics::counter!("simulator_cancelled_reindexes_total").increment(is_cancelled.into());
            }
            self.finish_reindex(&request, end.saturating_sub(cluster.simulation.get_elapsed()) + PROGRESS_TIMEOUT)
                .await?;
            cluster.sleep_millis(0..=1500).await;
        }
        Ok(())
    }
}
