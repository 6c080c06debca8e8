//! The requests of a follower.

use std::sync::Arc;

use raftsearch_model::{
    CollectionInfo, CollectionRequest, ExportedVersion, FollowerProgress, Operation, ReindexRequest, Result,
    RoleRequest, RoleStatus, SettingsUpdate, ShardChangesRequest, ShardPage, SynonymSet, TenantSynonyms, Token,
    WriteResult,
};

/// One collection of a cluster. Each method is the request of the same name, and a `follower` is the id in its name. A failure
/// of the network has the code `no_quorum` or `outcome_unknown`.
#[expect(async_fn_in_trait, reason = "a follower runs on one thread")]
pub trait CollectionApi {
    /// Returns the settings and the document count.
    async fn get_collection(&self) -> Result<CollectionInfo>;
    /// Creates the collection.
    async fn create_collection(&self, request: CollectionRequest) -> Result<()>;
    /// Changes settings in place.
    async fn update_settings(&self, update: SettingsUpdate) -> Result<()>;
    /// Begins a reindex.
    async fn begin_reindex(&self, request: ReindexRequest) -> Result<()>;
    /// Returns the role.
    async fn get_role(&self, tenant: Option<&str>) -> Result<RoleStatus>;
    /// Sets the role. All attempts must have one idempotency key.
    async fn set_role(&self, tenant: Option<&str>, request: RoleRequest) -> Result<RoleStatus>;
    /// Stores the progress.
    async fn report_progress(&self, progress: FollowerProgress) -> Result<()>;
    /// Reads shards.
    async fn read_shard_changes(&self, request: ShardChangesRequest) -> Result<Vec<ShardPage>>;
    /// Writes documents.
    async fn write_bulk(
        &self,
        follower: &str,
        operations: Arc<[Operation]>,
        idempotency_key: &str,
    ) -> Result<Vec<Result<WriteResult>>>;
    /// Stores the external versions of deleted documents, in any number.
    async fn import_deleted_versions(&self, follower: &str, versions: &[ExportedVersion]) -> Result<()>;
    /// Fails with `invalid_token` unless the collection has each of `tokens`, and returns some that stand for them.
    async fn resolve_tokens(&self, tokens: &[Token]) -> Result<Vec<Token>>;
    /// Returns the synonyms of all tenants.
    async fn export_synonyms(&self) -> Result<TenantSynonyms>;
    /// Replaces the synonyms of `tenant`.
    async fn set_synonyms(&self, follower: &str, tenant: &str, synonyms: &SynonymSet) -> Result<()>;
    /// Removes deleted documents from all disks.
    async fn purge(&self) -> Result<()>;
}
