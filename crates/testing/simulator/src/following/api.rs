//! A follower's requests to a simulated cluster. Some are abandoned while they run, and some arrive again much later.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use raftsearch_follower::{Checkpoint, CheckpointStore, CollectionApi};
use raftsearch_model::{
    CollectionInfo, CollectionRequest, Error, ErrorCode, ExportedVersion, FollowerProgress, MAX_IMPORTED_VERSIONS,
    Operation, ReindexRequest, Result, RoleRequest, RoleStatus, SettingsUpdate, ShardChangesRequest, ShardPage,
    SynonymSet, TenantSynonyms, Token, WriteOptions, WriteResult, format_write_name,
};
use raftsearch_node::Node;

use crate::Cluster;
use crate::convergence::{PROGRESS_TIMEOUT, REQUEST_TIMEOUT};

/// A purge waits for the feed's readers for a third of it.
pub(super) const PURGE_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy)]
pub(super) struct SimulatedCollection<'a> {
    pub cluster: &'a Cluster,
    pub name: &'static str,
    /// A new collection must outlast the same faults as the others.
    pub replicas: Option<u32>,
}

fn create_silence_error() -> Error {
    Error::new(ErrorCode::OutcomeUnknown, "the node has not answered")
}

impl SimulatedCollection<'_> {
    /// Sends `request` to any node, where it keeps running after `timeout`.
    async fn call_within<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        timeout: Duration,
        request: impl FnOnce(Node, &'static str) -> F,
    ) -> Result<T> {
        let (runtime, member) = (self.cluster.simulation.get_runtime(), self.cluster.choose_member());
        let call = member.call(PROGRESS_TIMEOUT, |node| request(node, self.name));
        runtime
            .timeout_at(runtime.now() + timeout, call)
            .await
            .ok()
            .flatten()
            .unwrap_or_else(|| Err(create_silence_error()))
    }

    async fn call<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        request: impl FnOnce(Node, &'static str) -> F,
    ) -> Result<T> {
        let timeout =
            if self.cluster.sample_event(0.02) { self.cluster.sample_millis(0..=5) } else { 2 * REQUEST_TIMEOUT };
        self.call_within(timeout, request).await
    }
}

impl CollectionApi for SimulatedCollection<'_> {
    async fn get_collection(&self) -> Result<CollectionInfo> {
        self.call(async |node, name| node.get_collection(name).await).await
    }

    async fn create_collection(&self, request: CollectionRequest) -> Result<()> {
        let request = CollectionRequest { replicas: self.replicas, ..request };
        let create = async |node: Node, (name, request): (&'static str, _)| {
            node.create_collection(name, request).await.map(drop)
        };
        self.cluster.repeat_request((self.name, request), create).await.unwrap_or_else(|_| Err(create_silence_error()))
    }

    async fn update_settings(&self, update: SettingsUpdate) -> Result<()> {
        self.call(async move |node, name| node.update_settings(name, update).await.map(drop)).await
    }

    async fn begin_reindex(&self, request: ReindexRequest) -> Result<()> {
        self.call(async move |node, name| node.begin_reindex(name, request).await.map(drop)).await
    }

    async fn get_role(&self, tenant: Option<&str>) -> Result<RoleStatus> {
        let get_role = async |node: Node, (name, tenant): (&'static str, Option<String>)| {
            node.get_role(name, tenant.as_deref()).await
        };
        let result = self.cluster.repeat_request((self.name, tenant.map(str::to_owned)), get_role).await;
        result.unwrap_or_else(|_| Err(create_silence_error()))
    }

    async fn set_role(&self, tenant: Option<&str>, request: RoleRequest) -> Result<RoleStatus> {
        self.cluster.set_side_role(self.name, tenant, request).await.unwrap_or_else(|_| Err(create_silence_error()))
    }

    async fn report_progress(&self, progress: FollowerProgress) -> Result<()> {
        self.call(async move |node, name| node.report_progress(name, progress).await).await
    }

    async fn read_shard_changes(&self, request: ShardChangesRequest) -> Result<Vec<ShardPage>> {
        let request = ShardChangesRequest { timeout: REQUEST_TIMEOUT, ..request };
        self.call(async move |node, name| node.read_shard_changes(name, request).await).await
    }

    async fn write_bulk(
        &self,
        follower: &str,
        operations: Arc<[Operation]>,
        idempotency_key: &str,
    ) -> Result<Vec<Result<WriteResult>>> {
        let options = WriteOptions { timeout: REQUEST_TIMEOUT, idempotency_key: Some(idempotency_key.to_owned()) };
        let (runtime, name) = (self.cluster.simulation.get_runtime(), format_write_name(self.name, follower));
        let write_after = |delay| {
            let (runtime, name, operations, options) =
                (runtime.clone(), name.clone(), operations.to_vec(), options.clone());
            async move |node: Node, _| {
                runtime.sleep(delay).await;
                node.write_bulk(&name, operations, options).await
            }
        };
        if self.cluster.sample_event(0.2) {
            self.call_within(Duration::from_millis(1), write_after(self.cluster.sample_millis(0..=2000))).await.ok();
        }
        self.call(write_after(Duration::ZERO)).await
    }

    async fn import_deleted_versions(&self, follower: &str, versions: &[ExportedVersion]) -> Result<()> {
        for batch in versions.chunks(MAX_IMPORTED_VERSIONS).map(<[_]>::to_vec) {
            let name = format_write_name(self.name, follower);
            self.call(async move |node, _| node.import_deleted_versions(&name, &batch).await).await?;
        }
        Ok(())
    }

    async fn resolve_tokens(&self, tokens: &[Token]) -> Result<Vec<Token>> {
        let tokens = tokens.to_vec();
        self.call(async move |node, name| node.resolve_tokens(name, tokens).await).await
    }

    async fn export_synonyms(&self) -> Result<TenantSynonyms> {
        let page = self.call(async |node, name| node.export_synonyms(name, None).await).await?;
        Ok(page.tenants.into_iter().map(|(tenant, set)| (tenant, set.into())).collect())
    }

    async fn set_synonyms(&self, follower: &str, tenant: &str, synonyms: &SynonymSet) -> Result<()> {
        let (name, tenant, synonyms) = (format_write_name(self.name, follower), tenant.to_owned(), synonyms.clone());
        self.call(async move |node, _| node.set_synonyms(&name, &tenant, synonyms).await).await
    }

    async fn purge(&self) -> Result<()> {
        self.call(async |node, name| node.purge(name, PURGE_TIMEOUT).await).await
    }
}

/// A checkpoint whose saves take time, so that a crash can precede them.
pub(super) struct SimulatedStore<'a> {
    pub cluster: &'a Cluster,
    pub checkpoint: RefCell<Checkpoint>,
}

impl CheckpointStore for SimulatedStore<'_> {
    async fn save_checkpoint(&self, checkpoint: &Checkpoint) -> anyhow::Result<()> {
        self.cluster.sleep_millis(0..=5).await;
        self.checkpoint.replace(checkpoint.clone());
        self.cluster.sleep_millis(0..=5).await;
        Ok(())
    }
}
