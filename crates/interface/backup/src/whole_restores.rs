//! The records of restores of a whole backup that have not created every collection.
//!
//! A record cannot identify its cluster, so it never selects a backup. It only makes `--merge` ask for one.

use anyhow::{Result, ensure};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use raftsearch_client::Client;

use crate::unfinished::{RESTORES, find_collection};
use crate::{Manifest, Repository};

pub(crate) const FILE_PREFIX: &str = "backup-";

impl Repository {
    /// Records that all collections of `manifest` are being restored, if the repository is writable.
    pub async fn record_whole_restore(&self, manifest: &Manifest) {
        self.short_retry_store.put(&get_record_path(&manifest.id), manifest.id.clone().into()).await.ok();
    }

    /// Fails if merging `selected` may be meant to continue the restore of another backup, which has not created
    /// every collection.
    pub async fn check_whole_restores(&self, client: &Client, selected: &Manifest) -> Result<()> {
        for manifest in self.read_whole_restores().await?.iter().filter(|manifest| manifest.id != selected.id) {
            let names = list_missing_collections(client, manifest).await?;
            ensure!(
                names.is_empty()
                    || list_missing_collections(client, selected).await?.len() == selected.collections.len(),
                "a restore of backup {} has not created the collections {names:?}; select that or another backup with --backup",
                manifest.id
            );
        }
        Ok(())
    }

    /// Clears the records whose collections all exist, or with `is_superseded` all records.
    pub async fn finish_whole_restores(&self, client: &Client, is_superseded: bool) -> Result<()> {
        for manifest in self.read_whole_restores().await? {
            if is_superseded || list_missing_collections(client, &manifest).await?.is_empty() {
                self.short_retry_store.put(&get_record_path(&manifest.id), Vec::new().into()).await?;
            }
        }
        Ok(())
    }

    /// Returns the recorded backups that still exist.
    async fn read_whole_restores(&self) -> Result<Vec<Manifest>> {
        let (ids, mut manifests) = (self.list_backups().await?, Vec::new());
        for id in self.list_directory(RESTORES).await?.iter().filter_map(|name| name.strip_prefix(FILE_PREFIX)) {
            if ids.iter().any(|listed| listed == id)
                && self.read_file(&get_record_path(id)).await?.is_some_and(|content| !content.is_empty())
            {
                manifests.push(self.read_manifest(id).await?);
            }
        }
        Ok(manifests)
    }
}

async fn list_missing_collections<'a>(client: &Client, manifest: &'a Manifest) -> Result<Vec<&'a String>> {
    let mut names = Vec::new();
    for name in manifest.collections.keys() {
        names.extend(find_collection(client, name).await?.is_none().then_some(name));
    }
    Ok(names)
}

fn get_record_path(id: &str) -> Path {
    Path::from_iter([RESTORES, &format!("{FILE_PREFIX}{id}")])
}
