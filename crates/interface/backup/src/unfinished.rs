//! The records of unfinished restores, which keep an incomplete collection from becoming the newest backup.

use anyhow::{Context, Result};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use raftsearch_client::Client;
use raftsearch_client::model::{
    Change, CollectionId, CollectionInfo, DocumentKey, ErrorCode, Operation, Token, WriteOptions,
};
use serde::{Deserialize, Serialize};

use crate::repository::compute_checksum;
use crate::{Manifest, Repository};

pub(crate) const RESTORES: &str = "unfinished-restores";

/// A collection that a restore has begun to write and not completed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnfinishedRestore {
    /// The id of the backup.
    pub backup: String,
    /// The name of the collection in the cluster.
    pub name: String,
    /// The only tenant of the restore.
    pub tenant: Option<String>,
    /// Whether the restore was limited to this collection.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_single_collection: bool,
    /// See [`crate::RestoreOptions::excluded_digests`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub excluded_digests: Vec<u64>,
    /// Tells the collection from others of its name, in any cluster. It is known before the first document is written.
    pub(crate) token: Option<Token>,
    /// The name and a token of the collection that was backed up, unless it may exist beside the restored one.
    /// A cluster that has it cannot tell whether the restore was abandoned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) source: Option<(String, Token)>,
    /// Whether the collection had documents, so that its backups continue.
    pub had_documents: bool,
}

impl UnfinishedRestore {
    /// Returns the cluster's record of the collection `name`. A restore from a read-only repository has no other.
    pub async fn fetch_record(client: &Client, name: &str) -> Result<Option<Self>> {
        let status = find_collection(client, name).await?.and_then(|info| info.restore);
        let Some(status) = status.filter(|status| !status.is_finished) else { return Ok(None) };
        Ok(status.backup.map(|backup| Self {
            backup,
            name: name.to_owned(),
            tenant: status.tenant,
            is_single_collection: status.is_single_collection,
            excluded_digests: status.excluded_digests,
            token: None,
            source: None,
            had_documents: false,
        }))
    }

    /// Returns whether the restore wrote to the collection `name`, whose id since its last reindex is `id`, if known.
    pub(crate) async fn matches_collection(
        &self,
        client: &Client,
        name: &str,
        id: Option<CollectionId>,
        document_count: u64,
    ) -> Result<bool> {
        match self.token {
            None => Ok(self.name == name && document_count == 0),
            Some(token) if id.is_some_and(|id| token.is_from(id)) || self.name != name => {
                Ok(id.is_some_and(|id| token.is_from(id)))
            }
            Some(token) => has_issued_token(client, name, token).await,
        }
    }

    /// Returns whether the restore went from the cluster of `client` to another one, as far as that is known.
    pub(crate) async fn is_from_cluster(&self, client: &Client) -> bool {
        let Some((name, token)) = &self.source else { return false };
        let result = has_issued_token(client, name, *token).await;
        result.unwrap_or_else(|error| crate::get_error_code(&error) != Some(ErrorCode::CollectionNotFound))
    }

    /// Returns the path of the record in its repository.
    pub fn get_path(&self) -> Result<Path> {
        Ok(Path::from_iter([RESTORES, &compute_checksum(&serde_json::to_vec(self)?)]))
    }
}

impl Repository {
    /// Writes the record of a restore, which can do without. It waits for a slow upload, since nothing would clear
    /// a record that is stored after the restore has ended.
    pub(crate) async fn record_restore(&self, restore: &UnfinishedRestore) -> Result<()> {
        let (path, content) = (restore.get_path()?, serde_json::to_vec(restore)?);
        let Err(error) = self.short_retry_store.put(&path, content.clone().into()).await else { return Ok(()) };
        // A failed upload may have been stored.
        if self.read_file(&path).await?.is_some_and(|stored| stored == content) { Ok(()) } else { Err(error.into()) }
    }

    /// Removes the record of `restore`.
    pub async fn finish_restore(&self, restore: &UnfinishedRestore) -> Result<()> {
        let path = restore.get_path()?;
        self.store.put(&path, Vec::new().into()).await.with_context(|| format!("cannot clear {path}"))?;
        Ok(())
    }

    /// Returns the records, and the paths of the cleared ones. A restore needs no permission to delete.
    pub(crate) async fn read_restores(&self) -> Result<(Vec<UnfinishedRestore>, Vec<Path>)> {
        let (mut restores, mut cleared_paths) = (Vec::new(), Vec::new());
        for name in self.list_directory(RESTORES).await? {
            let path = Path::from_iter([RESTORES, &name]);
            match self.read_file(&path).await?.filter(|content| !content.is_empty()) {
                Some(_) if name.starts_with(crate::whole_restores::FILE_PREFIX) => {}
                Some(content) => {
                    restores.push(serde_json::from_slice(&content).with_context(|| format!("{path} is damaged"))?)
                }
                None => cleared_paths.push(path),
            }
        }
        Ok((restores, cleared_paths))
    }

    /// Returns the unfinished restores into the cluster of `client`, or only those of its collection `name`.
    pub async fn find_restores(&self, client: &Client, name: Option<&str>) -> Result<Vec<UnfinishedRestore>> {
        let mut found = Vec::new();
        for restore in self.read_restores().await?.0 {
            if name.is_some_and(|name| name != restore.name) {
                continue;
            }
            let Some(info) = find_collection(client, &restore.name).await? else { continue };
            let id = fetch_token(client, &restore.name, info.settings.multi_tenant).await?.get_collection_tag();
            if restore.matches_collection(client, &restore.name, Some(id), info.document_count).await? {
                found.push(restore);
            }
        }
        Ok(found)
    }

    /// Returns the cluster's records of the restores from this repository whose collections `newest` has left out.
    pub async fn fetch_omitted_restores(&self, client: &Client, newest: &Manifest) -> Result<Vec<UnfinishedRestore>> {
        let (ids, mut names, mut found) = (self.list_backups().await?, client.list_collections().await?, Vec::new());
        names.retain(|name| !newest.collections.contains_key(name));
        // A collection that no backup holds is not requested, since it may be unavailable.
        for id in ids.iter().rev() {
            if names.is_empty() {
                break;
            }
            let Ok(manifest) = self.read_manifest(id).await else { continue };
            for name in names.extract_if(.., |name| manifest.collections.contains_key(name)) {
                let record = UnfinishedRestore::fetch_record(client, &name).await?;
                found.extend(record.filter(|record| ids.contains(&record.backup)));
            }
        }
        Ok(found)
    }
}

async fn has_issued_token(client: &Client, name: &str, token: Token) -> Result<bool> {
    match client.open_collection(name).resolve_tokens(&[token]).await {
        // Nodes of format version 1 have neither that route nor reindexes.
        Err(error) if matches!(error.get_code(), Some(ErrorCode::InvalidToken | ErrorCode::NotFound)) => Ok(false),
        // An alias leaves out another collection's token.
        result => Ok(!result?.is_empty()),
    }
}

/// Returns `None` if the collection `name` does not exist, or the API key does not allow it.
pub(crate) async fn find_collection(client: &Client, name: &str) -> Result<Option<CollectionInfo>> {
    match client.get_collection(name).await {
        Err(error) if matches!(error.get_code(), Some(ErrorCode::CollectionNotFound | ErrorCode::Forbidden)) => {
            Ok(None)
        }
        result => Ok(Some(result?)),
    }
}

/// Returns the token of a write that changes nothing. The key of a restore may not read.
pub(crate) async fn fetch_token(client: &Client, name: &str, is_multi_tenant: bool) -> Result<Token> {
    let absent_id = format!("{:032x}", rand::random::<u128>());
    let key = DocumentKey::new(if is_multi_tenant { absent_id.as_str() } else { "" }, absent_id.as_str());
    let operation = Operation { key, change: Change::Delete, if_version: Some(0.into()) };
    Ok(client.open_collection(name).write(&operation, &WriteOptions::default()).await?.token)
}
