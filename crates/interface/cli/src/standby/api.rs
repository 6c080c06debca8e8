//! The requests of a follower, over HTTP.

use std::sync::Arc;
use std::time::Duration;

use raftsearch_client::{Client, ClientError, Collection};
use raftsearch_follower::CollectionApi;
use raftsearch_model::{
    CollectionInfo, CollectionRequest, Error, ErrorCode, ExportedVersion, FollowerProgress, Operation, ReindexRequest,
    Result, RoleRequest, RoleStatus, SettingsUpdate, ShardChangesRequest, ShardPage, SynonymSet, TenantSynonyms, Token,
    WriteOptions, WriteResult, format_write_name,
};

const BULK_TIMEOUT: Duration = Duration::from_secs(30);
/// A purge rewrites files on every node, and a repeated one begins again.
const PURGE_TIMEOUT: Duration = Duration::from_secs(3600);

/// A collection by its own name. An alias would hide the loss of tokens.
pub struct RemoteCollection {
    client: Client,
    name: String,
}

fn convert_error(error: ClientError) -> Error {
    match error {
        ClientError::Api(error) => error,
        ClientError::Connection { .. } => Error::new(ErrorCode::NoQuorum, error.to_string()),
        ClientError::Response { .. } => Error::new(ErrorCode::OutcomeUnknown, error.to_string()),
        ClientError::InvalidArgument(message) => Error::invalid_request(message),
    }
}

/// Runs `call` on a worker thread, so that the pages of several shards are encoded and decoded in parallel.
async fn run_in_parallel<T: Send + 'static>(
    call: impl Future<Output = raftsearch_client::Result<T>> + Send + 'static,
) -> Result<T> {
    let mut task = tokio::task::JoinSet::new();
    task.spawn(call);
    task.join_all().await.remove(0).map_err(convert_error)
}

impl RemoteCollection {
    pub fn new(client: &Client, name: &str) -> Self {
        Self { client: client.clone(), name: name.to_owned() }
    }

    fn open_collection(&self) -> Collection {
        self.client.open_collection(&self.name)
    }

    fn open_as_follower(&self, follower: &str) -> Collection {
        self.client.open_collection(&format_write_name(&self.name, follower)).allow_dot_segments()
    }
}

impl CollectionApi for RemoteCollection {
    async fn get_collection(&self) -> Result<CollectionInfo> {
        self.client.get_collection(&self.name).await.map_err(convert_error)
    }

    async fn create_collection(&self, request: CollectionRequest) -> Result<()> {
        self.client.create_collection(&self.name, &request).await.map(drop).map_err(convert_error)
    }

    async fn update_settings(&self, update: SettingsUpdate) -> Result<()> {
        self.client.update_settings(&self.name, &update).await.map(drop).map_err(convert_error)
    }

    async fn begin_reindex(&self, request: ReindexRequest) -> Result<()> {
        self.client.begin_reindex(&self.name, &request).await.map(drop).map_err(convert_error)
    }

    async fn get_role(&self, tenant: Option<&str>) -> Result<RoleStatus> {
        self.client.get_role(&self.name, tenant).await.map_err(convert_error)
    }

    async fn set_role(&self, tenant: Option<&str>, request: RoleRequest) -> Result<RoleStatus> {
        self.client.set_role(&self.name, tenant, &request).await.map_err(convert_error)
    }

    async fn report_progress(&self, progress: FollowerProgress) -> Result<()> {
        self.client.report_progress(&self.name, &progress).await.map_err(convert_error)
    }

    async fn read_shard_changes(&self, request: ShardChangesRequest) -> Result<Vec<ShardPage>> {
        let collection = self.open_collection();
        run_in_parallel(async move { collection.read_shard_changes(request).await }).await
    }

    async fn write_bulk(
        &self,
        follower: &str,
        operations: Arc<[Operation]>,
        idempotency_key: &str,
    ) -> Result<Vec<Result<WriteResult>>> {
        let collection = self.open_as_follower(follower);
        let options = WriteOptions { timeout: BULK_TIMEOUT, idempotency_key: Some(idempotency_key.to_owned()) };
        run_in_parallel(async move { collection.write_bulk(&operations, &options).await }).await
    }

    async fn import_deleted_versions(&self, follower: &str, versions: &[ExportedVersion]) -> Result<()> {
        self.open_as_follower(follower).import_deleted_versions(versions).await.map_err(convert_error)
    }

    async fn resolve_tokens(&self, tokens: &[Token]) -> Result<Vec<Token>> {
        self.open_collection().resolve_tokens(tokens).await.map_err(convert_error)
    }

    async fn export_synonyms(&self) -> Result<TenantSynonyms> {
        self.open_collection().export_synonyms().await.map_err(convert_error)
    }

    async fn set_synonyms(&self, follower: &str, tenant: &str, synonyms: &SynonymSet) -> Result<()> {
        self.open_as_follower(follower).set_synonyms(tenant, synonyms).await.map_err(convert_error)
    }

    async fn purge(&self) -> Result<()> {
        self.open_collection().purge_within(PURGE_TIMEOUT).await.map_err(convert_error)
    }
}
