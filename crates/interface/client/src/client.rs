//! Calls that concern the cluster and whole collections.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use hyper::Method;
use percent_encoding::{NON_ALPHANUMERIC, PercentEncode, utf8_percent_encode};
use raftsearch_model::json::{
    self, AliasJson, AliasListJson, ClusterJson, CollectionJson, CollectionListJson, KeyJson, KeyListJson,
    ShardListJson, SuccessJson,
};
use raftsearch_model::{
    CollectionInfo, CollectionRequest, CollectionSettings, NodeId, NodeStatus, RecoveryReport, RecoveryRequest,
    ReindexRequest, ReindexStatus, RestoreJobList, RestoreJobStatus, RestorePublication, RestoreRequest,
    SettingsUpdate, ShardStatus, Token, UpgradeStatus,
};
use serde::de::DeserializeOwned;

use crate::retry::{generate_idempotency_key, send_idempotent, send_mutation};
use crate::transport::{Request, Transport};
use crate::{Collection, Result};

/// How long a node may work on a call that has no `timeout_ms`.
const ADMINISTRATION_TIMEOUT: Duration = Duration::from_secs(60);

/// The settings of a [`Client`].
#[derive(Clone)]
pub struct ClientOptions {
    /// How long a connection attempt to one node may take.
    pub connect_timeout: Duration,
    /// How long transient errors are retried. Even with zero, each other node is tried once if a node does not respond.
    pub retry_timeout: Duration,
    /// The API key of a cluster that has credentials.
    pub api_key: Option<String>,
    /// The PEM file of the authority that signed the nodes' certificates. By default the system's are trusted.
    pub ca_file: Option<PathBuf>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            connect_timeout: Duration::from_secs(1),
            retry_timeout: Duration::from_secs(10),
            api_key: None,
            ca_file: None,
        }
    }
}

/// A connection pool to a cluster, for use in a Tokio runtime. Requests go to its nodes in turn. Cloning is cheap.
#[derive(Clone)]
pub struct Client {
    transport: Arc<Transport>,
    pin: Option<Token>,
}

impl Client {
    /// Creates a client of the nodes at `urls`, such as `http://127.0.0.1:7701`. It connects on first use.
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self> {
        Self::with_options(urls, ClientOptions::default())
    }

    /// Creates a client with `options`.
    pub fn with_options(urls: impl IntoIterator<Item = impl AsRef<str>>, options: ClientOptions) -> Result<Self> {
        Ok(Self { transport: Arc::new(Transport::new(urls.into_iter(), options)?), pin: None })
    }

    /// Returns a client whose [`Client::get_collection`], [`Client::begin_reindex`] and [`Collection::list_tenants`]
    /// give `invalid_token` for a collection that has not issued `token`.
    pub fn pin_collection(&self, token: Option<Token>) -> Self {
        Self { pin: token, ..self.clone() }
    }

    /// Returns a client without retries for each node.
    pub fn split_by_node(&self) -> impl Iterator<Item = Self> {
        self.transport.split_by_node().map(|transport| Self { transport: Arc::new(transport), pin: self.pin })
    }

    /// Runs `calls` with the client of one node, and after a transient error with that of the next.
    pub async fn run_on_one_node<T>(&self, calls: impl AsyncFn(&Self) -> Result<T>) -> Result<T> {
        let deadline = std::time::Instant::now() + self.transport.options.retry_timeout;
        loop {
            let mut nodes = self.split_by_node().peekable();
            while let Some(node) = nodes.next() {
                let is_last = nodes.peek().is_none() && std::time::Instant::now() >= deadline;
                match calls(&node).await {
                    Err(error) if error.is_transient() && !is_last => {}
                    result => return result,
                }
            }
            tokio::time::sleep(crate::retry::MAX_DELAY).await;
        }
    }

    /// Returns a handle for the documents of the collection `name`, without checking that it exists.
    pub fn open_collection(&self, name: &str) -> Collection {
        Collection::new(self.transport.clone(), self.pin, format_collection_path(name))
    }

    /// Creates a collection and returns once every shard accepts writes. Repeating it with equal settings succeeds.
    pub async fn create_collection(&self, name: &str, request: &CollectionRequest) -> Result<CollectionSettings> {
        let created: CollectionJson =
            self.call(Method::PUT, format_collection_path(name), json::encode(request)).await?;
        Ok(created.settings)
    }

    /// Returns a collection's settings, its document count and the progress of a reindex.
    pub async fn get_collection(&self, name: &str) -> Result<CollectionInfo> {
        let CollectionJson {
            settings,
            initial_shards,
            document_count,
            reindex,
            reindex_error,
            reindex_recommendation,
            restore,
            restoring_backups,
            last_merge_index,
            role,
            ..
        } = self.get(format_collection_path(name)).await?;
        Ok(CollectionInfo {
            settings,
            initial_shards,
            document_count: document_count.unwrap_or(0),
            reindex,
            reindex_error,
            reindex_recommendation,
            restoring_backups,
            last_merge_index,
            role,
            restore,
        })
    }

    /// Returns whether the last successful response has shown a cluster version of at least `version`.
    pub fn has_seen_version(&self, version: raftsearch_model::FormatVersion) -> bool {
        self.transport.has_seen_version(version)
    }

    /// Returns the unfinished restore jobs.
    pub async fn list_restores(&self) -> Result<Vec<RestoreJobStatus>> {
        Ok(self.get::<RestoreJobList>("/v1/restores".to_owned()).await?.restores)
    }

    /// Like [`Client::list_restores`], with the parts of other jobs that the API key may describe.
    pub async fn list_related_restores(&self) -> Result<Vec<RestoreJobStatus>> {
        let RestoreJobList { restores, partial_restores } = self.get("/v1/restores".to_owned()).await?;
        Ok([restores, partial_restores].concat())
    }

    /// Begins the restore job `id`, which writes to the names of [`raftsearch_model::format_write_name`].
    pub async fn begin_restore(&self, id: &str, request: &RestoreRequest) -> Result<()> {
        let target = format!("/v1/restores/{}", escape(id));
        self.call::<SuccessJson>(Method::PUT, target, json::encode(request)).await.map(drop)
    }

    /// Publishes `collections` of the restore job `id`. It fails with `version_conflict` after a forced recovery.
    pub async fn publish_restore(&self, id: &str, collections: Vec<String>) -> Result<()> {
        let target = format!("/v1/restores/{}/publish", escape(id));
        self.call::<SuccessJson>(Method::POST, target, json::encode(&RestorePublication { collections }))
            .await
            .map(drop)
    }

    /// Ends the restore job `id`, and drops its hidden collections.
    pub async fn cancel_restore(&self, id: &str) -> Result<()> {
        let target = format!("/v1/restores/{}/cancel", escape(id));
        self.call::<SuccessJson>(Method::POST, target, Vec::new()).await.map(drop)
    }

    /// Accepts a collection as its unfinished restore has left it.
    pub async fn finish_restore(&self, name: &str) -> Result<()> {
        let target = format!("{}/finish_restore", format_collection_path(name));
        self.call::<SuccessJson>(Method::POST, target, Vec::new()).await.map(drop)
    }

    /// Begins to change a collection's shard count or analyzer online. Returns the progress, or `None` if the collection
    /// has these settings. [`Client::get_collection`] shows the further progress.
    pub async fn begin_reindex(&self, name: &str, request: &ReindexRequest) -> Result<Option<ReindexStatus>> {
        let target = format!("{}/reindex", format_collection_path(name));
        Ok(self.call::<CollectionJson>(Method::POST, target, json::encode(request)).await?.reindex)
    }

    /// Splits `shard` online, and returns the two shards that replace it. Repeating it returns the same ones.
    pub async fn split_shard(&self, name: &str, shard: u32) -> Result<Vec<u32>> {
        let target = format!("{}/shards/{shard}/split", format_collection_path(name));
        Ok(self.call::<raftsearch_model::SplitResult>(Method::POST, target, Vec::new()).await?.shards)
    }

    /// Cancels a reindex. It fails with `not_found` if there is none, or it has switched.
    pub async fn cancel_reindex(&self, name: &str) -> Result<()> {
        let target = format!("{}/reindex/cancel", format_collection_path(name));
        self.call::<SuccessJson>(Method::POST, target, Vec::new()).await.map(drop)
    }

    /// Changes a collection's replica count or default field weights in place, and returns the new settings.
    pub async fn update_settings(&self, name: &str, update: &SettingsUpdate) -> Result<CollectionSettings> {
        Ok(self
            .call::<CollectionJson>(Method::PATCH, format_collection_path(name), json::encode(update))
            .await?
            .settings)
    }

    /// Returns the names of all collections.
    pub async fn list_collections(&self) -> Result<Vec<String>> {
        Ok(self.get::<CollectionListJson>("/v1/collections".to_owned()).await?.collections)
    }

    /// Like [`Client::list_collections`], with the aliases through which the API key reaches further collections.
    pub async fn list_reachable_names(&self) -> Result<Vec<String>> {
        let CollectionListJson { collections, aliases } = self.get("/v1/collections".to_owned()).await?;
        Ok([collections, aliases].concat())
    }

    /// Drops a collection with all its documents.
    pub async fn drop_collection(&self, name: &str) -> Result<()> {
        self.delete(format_collection_path(name)).await
    }

    /// Returns the leader and the replicas of each shard of a collection.
    pub async fn get_shards(&self, name: &str, with_digest: bool) -> Result<Vec<ShardStatus>> {
        let target = format!("{}/shards?digest={with_digest}", format_collection_path(name));
        Ok(self.get::<ShardListJson>(target).await?.shards)
    }

    /// Like [`Self::get_shards`], for only the shards that can hold `tenant`.
    pub async fn get_tenant_shards(&self, name: &str, tenant: &str) -> Result<Vec<ShardStatus>> {
        let target = format!("{}/shards?tenant={}", format_collection_path(name), escape(tenant));
        Ok(self.get::<ShardListJson>(target).await?.shards)
    }

    /// Creates the alias `alias`, or moves it to `collection` atomically.
    pub async fn set_alias(&self, alias: &str, collection: &str) -> Result<()> {
        let body = json::encode(&AliasJson { collection: collection.to_owned() });
        self.call::<SuccessJson>(Method::PUT, format!("/v1/aliases/{}", escape(alias)), body).await.map(drop)
    }

    /// Returns the collection of each alias.
    pub async fn list_aliases(&self) -> Result<BTreeMap<String, String>> {
        Ok(self.get::<AliasListJson>("/v1/aliases".to_owned()).await?.aliases)
    }

    /// Removes an alias. Its collection stays.
    pub async fn remove_alias(&self, alias: &str) -> Result<()> {
        self.delete(format!("/v1/aliases/{}", escape(alias))).await
    }

    /// Returns all API keys, without their secrets.
    pub async fn list_keys(&self) -> Result<Vec<KeyJson>> {
        Ok(self.get::<KeyListJson>("/v1/keys".to_owned()).await?.keys)
    }

    /// Lets an [unconfirmed](KeyJson::unconfirmed) API key work again.
    pub async fn confirm_key(&self, id: &str) -> Result<()> {
        self.call::<SuccessJson>(Method::POST, format!("/v1/keys/{}/confirm", escape(id)), Vec::new()).await.map(drop)
    }

    /// Revokes an API key, and returns once no node accepts it.
    pub async fn revoke_key(&self, id: &str) -> Result<()> {
        self.delete(format!("/v1/keys/{}", escape(id))).await
    }

    /// Returns the members of the cluster.
    pub async fn get_nodes(&self) -> Result<Vec<NodeStatus>> {
        Ok(self.get::<ClusterJson>("/v1/cluster".to_owned()).await?.nodes)
    }

    /// Starts moving a node's replicas to other nodes. The node leaves the cluster once it holds none.
    pub async fn drain_node(&self, id: NodeId) -> Result<()> {
        self.delete(format!("/v1/cluster/nodes/{id}")).await
    }

    /// Recovers the groups that have lost their majority for good or have diverged, or only reports what that would do.
    /// An error that [has recovered groups](crate::ClientError::has_recovered_groups) is not retried.
    pub async fn force_recovery(&self, request: &RecoveryRequest) -> Result<RecoveryReport> {
        self.call(Method::POST, "/v1/cluster/recovery".to_owned(), json::encode(request)).await
    }

    /// Returns the cluster version, and the versions of each node.
    pub async fn get_upgrade_status(&self) -> Result<UpgradeStatus> {
        self.get("/v1/cluster/upgrade".to_owned()).await
    }

    /// Raises the cluster version although nodes hold it. No node can be rolled back afterwards.
    pub async fn finish_upgrade(&self) -> Result<UpgradeStatus> {
        self.call(Method::POST, "/v1/cluster/upgrade".to_owned(), Vec::new()).await
    }

    pub(crate) async fn get<T: DeserializeOwned>(&self, target: String) -> Result<T> {
        self.call(Method::GET, target, Vec::new()).await
    }

    async fn delete(&self, target: String) -> Result<()> {
        self.call::<SuccessJson>(Method::DELETE, target, Vec::new()).await.map(drop)
    }

    pub(crate) async fn call<T: DeserializeOwned>(&self, method: Method, target: String, body: Vec<u8>) -> Result<T> {
        // A recovery or an upgrade runs while the metadata group cannot record results.
        let has_key = method != Method::GET && !["/v1/cluster/recovery", "/v1/cluster/upgrade"].contains(&&*target);
        let idempotency_key = has_key.then(generate_idempotency_key);
        let request =
            Request { idempotency_key, pin: self.pin, ..Request::new(method, target, body, ADMINISTRATION_TIMEOUT) };
        match request.method {
            Method::GET => send_idempotent(&self.transport, &request, |body| json::decode(body)).await,
            _ => send_mutation(&self.transport, &request, |body| json::decode(body)).await,
        }
    }
}

pub(crate) fn format_collection_path(name: &str) -> String {
    format!("/v1/collections/{}", escape(name))
}

/// Percent-encodes a path segment or a query value.
pub(crate) fn escape(text: &str) -> PercentEncode<'_> {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}
