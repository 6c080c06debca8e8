//! Taking a backup.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use raftsearch_client::Client;
use raftsearch_client::model::{CollectionId, CollectionSettings, ErrorCode, ExportPage, ShardId, Token, get_epoch};

use crate::deleted_versions::back_up_deleted_versions;
use crate::manifest::{ShardBackup, build_shard_map};
use crate::repository::create_backup_id;
use crate::selection::Listing;
use crate::shard_writer::{MAX_EXPORT_ATTEMPTS, Writer};
use crate::synonyms::export_synonyms;
use crate::{CollectionBackup, Manifest, Progress, Repository, UnfinishedRestores, get_error_code};

/// What to back up.
#[derive(Clone, Debug)]
pub struct BackupOptions {
    /// The collections. Empty for all.
    pub collections: Vec<String>,
    /// Whether to rely on nothing that the repository holds.
    pub is_full: bool,
    /// The shards that are read at once.
    pub concurrency: usize,
}

/// The result of [`create_backup`].
pub struct BackupResult {
    /// The new backup, unless every collection was left out.
    pub manifest: Option<Manifest>,
    /// What keeps the backup from being whole.
    pub restores: UnfinishedRestores,
}

/// The newest backup of a collection. Retention keeps it, so no deletion has named its objects. Any other object may
/// have a deletion in transit, and a new backup never refers to it.
struct Base {
    backup: CollectionBackup,
    is_reusable: bool,
}

impl Base {
    fn get_reusable_backup(&self) -> Option<&CollectionBackup> {
        self.is_reusable.then_some(&self.backup)
    }
}

/// Adds a backup to `repository`. Each shard is a prefix of its log with every write acknowledged before the call.
pub async fn create_backup(
    client: &Client,
    repository: &Repository,
    options: &BackupOptions,
    progress: Progress<'_>,
) -> Result<BackupResult> {
    let ids = repository.list_backups().await?;
    let manifest =
        Manifest { id: create_backup_id(&ids), added_bytes: 0, collections: BTreeMap::new(), is_unconfirmed: false };
    let mut run = BackupRun { client, repository, options, progress, ids, manifest, restores: Default::default() };
    let first_listing = Listing::fetch(client, &options.collections, &mut run.restores).await?;
    let mut names = first_listing.names.clone();
    for _ in 0..MAX_EXPORT_ATTEMPTS {
        run.add_collections(names).await?;
        let last_listing = Listing::fetch(client, &options.collections, &mut run.restores).await?;
        names = first_listing.list_missing_names(&last_listing, &run.manifest.collections);
        if names.is_empty() {
            first_listing.assign_aliases(&last_listing, &mut run.manifest.collections);
            return run.store_manifest().await;
        }
    }
    bail!("the collections {names:?} or their aliases were replaced {MAX_EXPORT_ATTEMPTS} times during the backup")
}

/// A backup in progress.
struct BackupRun<'a> {
    client: &'a Client,
    repository: &'a Repository,
    options: &'a BackupOptions,
    progress: Progress<'a>,
    /// The earlier backups.
    ids: Vec<String>,
    manifest: Manifest,
    restores: UnfinishedRestores,
}

impl BackupRun<'_> {
    /// Stores the objects of the collections `names`. Unless the options name it, it skips one that has been dropped.
    async fn add_collections(&mut self, names: Vec<String>) -> Result<()> {
        let Self { client, repository, options, progress, ref ids, ref mut manifest, ref mut restores } = *self;
        let bases = find_bases(repository, ids, &names, options.is_full).await?;
        let base_objects =
            bases.values().filter_map(Base::get_reusable_backup).flat_map(CollectionBackup::iter_objects);
        let writer = Writer {
            client,
            repository,
            reusable_objects: base_objects.map(|object| (object.get_checksum(), object)).collect(),
            object_suffix: repository.create_object_suffix(),
            added_bytes: 0.into(),
            progress,
            export_lock: ().into(),
        };
        for name in names {
            let base = bases.get(&name);
            let reusable_base = base.and_then(Base::get_reusable_backup);
            let backup = match back_up_collection(&writer, &name, reusable_base, options.concurrency, restores).await {
                Err(error)
                    if options.collections.is_empty()
                        && get_error_code(&error) == Some(ErrorCode::CollectionNotFound) =>
                {
                    continue;
                }
                result => result.with_context(|| format!("cannot back up collection \"{name}\""))?,
            };
            let Some(mut backup) = backup else {
                restores.omitted_collections.insert(name);
                continue;
            };
            if let Some(Base { backup: base, .. }) = base {
                let is_continued = match backup.restored_from {
                    Some(source) => {
                        base.restored_from == Some(source) || has_source(repository, ids, &name, base, source).await
                    }
                    None => continues_backup(client, &name, &backup, base).await?,
                };
                backup.first_backup = if is_continued { base.first_backup.clone() } else { Some(manifest.id.clone()) };
            }
            manifest.collections.insert(name, backup);
        }
        manifest.added_bytes += writer.added_bytes.into_inner();
        Ok(())
    }

    async fn store_manifest(self) -> Result<BackupResult> {
        let Self { repository, mut manifest, mut restores, .. } = self;
        restores.omitted_collections.retain(|name| !manifest.collections.contains_key(name));
        restores.merging_collections.retain(|name| manifest.collections.contains_key(name));
        for (name, backup) in &mut manifest.collections {
            backup.is_half_merged = restores.merging_collections.contains(name);
        }
        if manifest.collections.is_empty() && !restores.omitted_collections.is_empty() {
            return Ok(BackupResult { manifest: None, restores });
        }
        repository.add_manifest(&manifest).await?;
        Ok(BackupResult { manifest: Some(manifest), restores })
    }
}

/// Returns whether the collection of `backup` is that of `earlier`, or can have replaced it by a reindex or a restore.
async fn continues_backup(
    client: &Client,
    name: &str,
    backup: &CollectionBackup,
    earlier: &CollectionBackup,
) -> Result<bool> {
    let (position, earlier) = (backup.shards[0].position, earlier.shards[0].position);
    // Earlier releases lack `is_since_unrelated`, but a collection in epoch 0 has replaced none.
    Ok(position.issuer == earlier.issuer
        || (get_epoch(position.index) > 0
            && !export_first_page(client, name, position.shard, earlier).await?.is_since_unrelated))
}

/// Returns the first page of `shard` after `since`, or that of a descendant if `shard` has been split.
async fn export_first_page(client: &Client, name: &str, mut shard: ShardId, since: Token) -> Result<ExportPage> {
    loop {
        let result = client.open_collection(name).export_shard(shard, Some(since), None).await.map_err(Into::into);
        let Some([child, _]) = find_children(&result) else { return result };
        shard = child;
    }
}

/// Returns whether a readable backup of the collection `name`, whose newest one is `base`, is of the collection `source`.
async fn has_source(
    repository: &Repository,
    ids: &[String],
    name: &str,
    base: &CollectionBackup,
    source: CollectionId,
) -> bool {
    for id in ids.iter().rev().filter(|&id| Some(id) >= base.first_backup.as_ref()) {
        let backup = repository.read_manifest(id).await.ok().and_then(|mut manifest| manifest.collections.remove(name));
        if backup.is_some_and(|backup| backup.get_collection_id() == source) {
            return true;
        }
    }
    false
}

/// Returns the newest backup of each of `names` that has one.
async fn find_bases(
    repository: &Repository,
    ids: &[String],
    names: &[String],
    is_full: bool,
) -> Result<BTreeMap<String, Base>> {
    let mut bases = BTreeMap::new();
    for id in ids.iter().rev() {
        if names.iter().all(|name| bases.contains_key(name)) {
            break;
        }
        let manifest = match repository.read_manifest(id).await {
            Err(_) if is_full => continue,
            result => result.context("only a full backup is possible")?,
        };
        for (name, backup) in manifest.collections {
            bases.entry(name).or_insert(Base { backup, is_reusable: !is_full && !manifest.is_unconfirmed });
        }
    }
    Ok(bases)
}

/// Returns the children of the shard whose export has failed with `result`, if a split is the cause.
fn find_children<T>(result: &Result<T>) -> Option<[ShardId; 2]> {
    match result.as_ref().err()?.downcast_ref()? {
        raftsearch_client::ClientError::Api(error) => error.get_children(),
        _ => None,
    }
}

/// Adds the first `shard_count` shards to `backups`, unless they are there. A shard that has been split gets `None`, and
/// its children are added.
async fn back_up_shards(
    writer: &Writer<'_>,
    name: &str,
    shard_count: u32,
    base: Option<&CollectionBackup>,
    concurrency: usize,
    backups: &mut BTreeMap<ShardId, Option<ShardBackup>>,
) -> Result<()> {
    let back_up = |shard| async move {
        let earlier = base.and_then(|base| base.shards.iter().find(|earlier| earlier.position.shard == shard));
        let result = writer.back_up_shard(name, shard, earlier).await;
        match find_children(&result) {
            Some(children) => Ok((shard, None, children.to_vec())),
            None => result.map(|backup| (shard, Some(backup), Vec::new())),
        }
    };
    let mut pending = Vec::from_iter(0..shard_count);
    while !pending.is_empty() {
        pending.retain(|shard| !backups.contains_key(shard));
        let results = stream::iter(std::mem::take(&mut pending)).map(back_up).buffered(concurrency);
        for (shard, backup, children) in results.try_collect::<Vec<_>>().await? {
            backups.insert(shard, backup);
            pending.extend(children);
        }
    }
    Ok(())
}

/// Leaves out the descendants of each shard that was split after its export.
fn select_disjoint_shards(backups: BTreeMap<ShardId, Option<ShardBackup>>) -> Vec<ShardBackup> {
    let mut shards = Vec::<ShardBackup>::new();
    for backup in backups.into_values().flatten() {
        let is_ancestor = |other: &ShardBackup| {
            other.position.issuer == backup.position.issuer
                && other.range.zip(backup.range).is_some_and(|(other, range)| other.contains(range.first))
        };
        if !shards.iter().any(is_ancestor) {
            shards.push(backup);
        }
    }
    shards
}

/// Returns `None` if the cluster records an unfinished restore that found the collection empty. Adds any merge to `restores`.
async fn back_up_collection(
    writer: &Writer<'_>,
    name: &str,
    base: Option<&CollectionBackup>,
    concurrency: usize,
    restores: &mut UnfinishedRestores,
) -> Result<Option<CollectionBackup>> {
    let client = writer.client;
    let mut fetch_info = async || {
        let info = client.get_collection(name).await?;
        restores.merging_collections.extend((!info.restoring_backups.is_empty()).then(|| name.to_owned()));
        restores.backup_ids.extend(info.restoring_backups.iter().cloned());
        anyhow::Ok(info)
    };
    let mut info = fetch_info().await?;
    // After the switch of a reindex, a drop, the move of an alias or a merge, the parts that were read no longer fit together.
    for _ in 0..MAX_EXPORT_ATTEMPTS {
        if info.restore.as_ref().is_some_and(|restore| !restore.is_finished) {
            return Ok(None);
        }
        let (mut backups, last_merge_index) = (BTreeMap::new(), info.last_merge_index);
        let (result, has_changed) = loop {
            let result = back_up_shards(writer, name, info.settings.shards, base, concurrency, &mut backups).await;
            let expected = std::mem::replace(&mut info, fetch_info().await?);
            // A split keeps the finished exports valid. A reindex to more shards shows in the issuers.
            let has_grown = result.is_ok() && info.settings.shards > expected.settings.shards;
            let shards = if has_grown { info.settings.shards } else { expected.settings.shards };
            let has_changed =
                info.settings != CollectionSettings { shards, ..expected.settings } || info.restore != expected.restore;
            if has_changed || !has_grown {
                break (result, has_changed);
            }
        };
        if has_changed {
            continue;
        }
        let shards = result.map(|()| select_disjoint_shards(backups))?;
        let settings = CollectionSettings { shards: shards.len() as u32, ..info.settings.clone() };
        if shards.iter().any(|shard| shard.position.issuer != shards[0].position.issuer) {
            continue;
        }
        // Two reindexes may have restored the settings, so that the shards are those of the generation in between.
        let Ok(shard_map) = build_shard_map(&settings, &shards) else { continue };
        let synonyms = match export_synonyms(client, name).await? {
            Some(object) => Some(writer.write_object(object).await?),
            None => None,
        };
        let deleted_versions = match back_up_deleted_versions(writer, name, &shard_map, &shards).await {
            Err(error) if get_error_code(&error) == Some(ErrorCode::CursorExpired) => continue,
            result => result?,
        };
        let current = export_first_page(client, name, shards[0].position.shard, shards[0].position).await?.position;
        let (initial_shards, restored_from) = (info.initial_shards, info.restore.map(|restore| restore.source));
        info = fetch_info().await?;
        // A merge that is still running is reported instead.
        let has_missed_merge = info.last_merge_index != last_merge_index && info.restoring_backups.is_empty();
        if shards[0].position.issuer == current.issuer && !has_missed_merge {
            return Ok(Some(CollectionBackup {
                settings,
                initial_shards,
                aliases: Vec::new(),
                synonyms,
                deleted_versions,
                shards,
                first_backup: None,
                is_half_merged: false,
                restored_from,
            }));
        }
    }
    bail!("the collection or its settings were replaced {MAX_EXPORT_ATTEMPTS} times during the backup")
}
