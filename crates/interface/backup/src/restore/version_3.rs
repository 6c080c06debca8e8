//! Ends the restores that were left unfinished at cluster version 3, which had no jobs.
//!
//! Such a restore created visible collections, each with a [`RestoreStatus`] that names the backup.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use object_store::path::Path;
use raftsearch_client::Client;
use raftsearch_client::model::RestoreStatus;

use super::{Restore, RestoreOptions};
use crate::{Manifest, Repository, find_collection};

/// The directory of the records of restores at version 3. A record contains its backup's id, and is empty once cleared.
const RECORDS: &str = "unfinished-restores";

/// Returns the backup of a merge that names none and continues no job: that of an unfinished restore of version 3, or
/// else the newest.
pub(super) async fn find_merged_backup(
    client: &Client,
    repository: &Repository,
    options: &RestoreOptions,
) -> Result<Manifest> {
    let names = match options.get_target_name() {
        Some(name) => vec![name.clone()],
        None => client.list_collections().await?,
    };
    let mut backup_ids = BTreeSet::new();
    for name in &names {
        let status = find_unfinished_status(client, name).await;
        let status =
            status.with_context(|| format!("cannot read the state of \"{name}\"; select a backup with --backup"))?;
        let Some(RestoreStatus { backup: Some(id), is_single_collection, .. }) = status else { continue };
        backup_ids.insert(id.clone());
        ensure!(
            backup_ids.len() == 1 && (options.collection.is_some() || !is_single_collection),
            "the restore of backup {id} to \"{name}\" has not finished; select that or another backup with --backup"
        );
    }
    let manifest =
        repository.find_backup(backup_ids.first().map(String::as_str), options.collection.as_deref()).await?;
    if backup_ids.is_empty() {
        check_records(repository, &manifest.id).await?;
    }
    Ok(manifest)
}

/// Fails if a record in `repository` names another existing backup than `selected_id`. It may be of any cluster.
async fn check_records(repository: &Repository, selected_id: &str) -> Result<()> {
    let ids = repository.list_backups().await?;
    for name in repository.list_directory(RECORDS).await? {
        let path = Path::from_iter([RECORDS, &name]);
        let content = repository.read_file(&path).await?.unwrap_or_default();
        let content = String::from_utf8_lossy(&content);
        if let Some(id) = ids.iter().find(|id| *id != selected_id && content.contains(*id)) {
            bail!(
                "the location records an unfinished restore of backup {id}; select that or another backup \
                 with --backup, and delete {path} once that restore has ended"
            );
        }
    }
    Ok(())
}

async fn find_unfinished_status(client: &Client, name: &str) -> Result<Option<RestoreStatus>> {
    Ok(find_collection(client, name).await?.and_then(|info| info.restore).filter(|status| !status.is_finished))
}

impl Restore<'_> {
    /// Ends the unfinished restore of version 3 of the collection `name`, if this restore has written all its tenants.
    pub(super) async fn finish_version_3_restore(&self, name: &str) -> Result<()> {
        let Some(status) = find_unfinished_status(self.client, name).await? else { return Ok(()) };
        let selection = self.options.create_selection();
        // The status may be that of another command's job.
        let jobs = super::list_jobs(self.client).await?;
        if jobs.iter().flat_map(|job| job.list_unfinished_names()).all(|other| other != name)
            && (selection.tenant.is_none() || selection.tenant == status.tenant)
            && selection.excluded_digests.iter().all(|digest| status.excluded_digests.contains(digest))
        {
            self.client.finish_restore(name).await?;
        }
        Ok(())
    }
}
