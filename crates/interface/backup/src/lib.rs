//! Incremental backups of collections to a directory or S3, and their restoration.
//!
//! A backup holds documents, not index files, so it fits any shard count and any later release. For each shard it names
//! chunks of documents and the fingerprints of the versions that were live at one log position. An incremental backup
//! names the previous backup's chunks and adds the documents that they lack; a restore skips every stored version that
//! is not live.
//!
//! ```text
//! manifests/<id>.json       one backup
//! objects/<SHA-256>         gzipped JSON Lines of documents or deleted versions, sorted fingerprints, or synonyms
//! excluded-tenants/<SHA-256> a tenant that restores leave out
//! surplus.json              when retention first found each backup surplus
//! leases/<id>               when a restore last used a backup
//! lock                      held by the running backup
//! ```
//!
//! Invariants:
//!
//! - A manifest is written after all of its objects, so an interrupted backup does not exist.
//! - A manifest names every object that it needs, so any other manifest can be deleted.
//! - Nothing is used before its checksum has been verified, and a shard is complete only if each live fingerprint
//!   matched exactly one document.
//!
//! The crate reaches a cluster only through the public HTTP interface.

mod chunk;
mod create;
mod deleted_versions;
mod exclusions;
mod lock;
mod manifest;
mod read;
mod repository;
mod restore;
mod retention;
mod retry;
mod selection;
mod shard_writer;
mod synonyms;

use std::collections::BTreeMap;

use raftsearch_client::model::{CollectionInfo, ErrorCode};
use raftsearch_client::{Client, ClientError};

pub use create::{BackupOptions, BackupResult, create_backup};
pub use exclusions::ExcludedTenants;
pub use manifest::{CollectionBackup, Manifest};
pub use read::check_backup;
pub use repository::Repository;
pub use restore::{RestoreOptions, RestoreResult, RestoredCollection, restore_backup};
pub use retention::RetentionResult;
pub use selection::UnfinishedRestores;

/// Receives the number of documents that have just been processed.
pub type Progress<'a> = &'a (dyn Fn(u64) + Sync);

/// Runs `job` on a thread that may block, because compression and JSON would stall the transfers.
async fn run_blocking<T: Send + 'static>(
    job: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    tokio::task::spawn_blocking(job).await?
}

/// Returns the collection of each alias, or `None` if the API key is limited to some collections and so sees no alias.
async fn list_aliases(client: &Client) -> anyhow::Result<Option<BTreeMap<String, String>>> {
    match client.list_aliases().await {
        Err(error) if error.get_code() == Some(ErrorCode::Forbidden) => Ok(None),
        result => Ok(Some(result?)),
    }
}

/// Returns `None` if no collection or alias has the name `name`.
async fn find_collection(client: &Client, name: &str) -> anyhow::Result<Option<CollectionInfo>> {
    match client.get_collection(name).await {
        Err(error) if error.get_code() == Some(ErrorCode::CollectionNotFound) => Ok(None),
        result => Ok(Some(result?)),
    }
}

fn get_error_code(error: &anyhow::Error) -> Option<ErrorCode> {
    error.downcast_ref::<raftsearch_client::ClientError>()?.get_code()
}

/// Returns the result of `call` on any node, or `None` if the cluster's version lacks it. A refusal shows that only on
/// a node that serves requests: the cluster may have refused another for its old release.
async fn call_if_supported<T>(
    client: &Client,
    call: impl AsyncFn(&Client) -> Result<T, ClientError>,
) -> Result<Option<T>, ClientError> {
    // `client` comes first, because it avoids the nodes that have not responded.
    for node in std::iter::once(client.clone()).chain(client.split_by_node()) {
        if let Ok(result) = call(&node).await {
            return Ok(Some(result));
        }
    }
    let call_member = async |node: &Client| {
        node.list_collections().await?;
        match call(node).await {
            Err(error) if matches!(error.get_code(), Some(ErrorCode::NotFound | ErrorCode::InvalidRequest)) => Ok(None),
            result => result.map(Some),
        }
    };
    client.run_on_one_node(call_member).await
}
