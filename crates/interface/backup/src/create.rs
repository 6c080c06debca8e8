//! Taking a backup.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use raftsearch_client::model::{CollectionSettings, ErrorCode, ShardId};
use raftsearch_client::{Client, ClientError, Collection};

use crate::chunk::{ChunkBuilder, EncodedObject, encode_fingerprints, get_fingerprint};
use crate::manifest::{Chunk, ObjectReference, ShardBackup};
use crate::repository::create_backup_id;
use crate::synonyms::export_synonyms;
use crate::{CollectionBackup, Manifest, Progress, Repository, list_aliases, run_blocking};

/// How often a shard's export starts again because its node has failed.
const MAX_EXPORT_ATTEMPTS: u32 = 5;
/// An idle export expires, so a page is requested again at this interval while a slow upload lasts.
const EXPORT_RENEWAL_INTERVAL: Duration = Duration::from_secs(20);
/// A shard is stored anew once its chunks hold this many times its live documents.
const MAX_STORED_PER_LIVE_DOCUMENT: u64 = 2;
/// It is also stored anew once it has this many chunks more than one per thousand documents.
const MAX_SMALL_CHUNKS: u64 = 100;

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

struct Writer<'a> {
    repository: &'a Repository,
    /// The size of each object that need not be written again.
    existing_objects: HashMap<String, u64>,
    added_bytes: AtomicU64,
    progress: Progress<'a>,
}

/// Adds a backup to `repository`. Each shard is a prefix of its log with every write acknowledged before the call.
pub async fn create_backup(
    client: &Client,
    repository: &Repository,
    options: &BackupOptions,
    progress: Progress<'_>,
) -> Result<Manifest> {
    let ids = repository.list_backups().await?;
    let id = create_backup_id(&ids);
    let names =
        if options.collections.is_empty() { client.list_collections().await? } else { options.collections.clone() };
    let (bases, existing_objects) = match options.is_full {
        true => Default::default(),
        false => (find_bases(repository, &ids, &names).await?, repository.list_objects().await?),
    };
    let writer = Writer { repository, existing_objects, added_bytes: AtomicU64::new(0), progress };
    let mut collections = BTreeMap::new();
    for name in names {
        let backup = writer.back_up_collection(client, &name, bases.get(&name), options.concurrency).await;
        collections.insert(name.clone(), backup.with_context(|| format!("cannot back up collection \"{name}\""))?);
    }
    let manifest = Manifest { id, added_bytes: writer.added_bytes.into_inner(), collections };
    repository.write_manifest(&manifest).await?;
    Ok(manifest)
}

/// Returns the newest backup of each of `names` that has one.
async fn find_bases(
    repository: &Repository,
    ids: &[String],
    names: &[String],
) -> Result<BTreeMap<String, CollectionBackup>> {
    let mut bases = BTreeMap::new();
    for id in ids.iter().rev() {
        if names.iter().all(|name| bases.contains_key(name)) {
            break;
        }
        let manifest = repository.read_manifest(id).await.context("only a full backup is possible")?;
        for (name, backup) in manifest.collections {
            bases.entry(name).or_insert(backup);
        }
    }
    Ok(bases)
}

impl Writer<'_> {
    async fn back_up_collection(
        &self,
        client: &Client,
        name: &str,
        base: Option<&CollectionBackup>,
        concurrency: usize,
    ) -> Result<CollectionBackup> {
        let mut settings = client.get_collection(name).await?.settings;
        // After the switch of a reindex, the shards that were read and those that remain no longer fit together.
        for _ in 0..MAX_EXPORT_ATTEMPTS {
            let result = self.back_up_shards(client, name, &settings, base, concurrency).await;
            let expected = std::mem::replace(&mut settings, client.get_collection(name).await?.settings);
            if settings == expected {
                let aliases = list_aliases(client).await?.into_iter().flatten().filter(|(_, target)| target == name);
                let (aliases, shards) = (aliases.map(|(alias, _)| alias).collect(), result?);
                let synonyms = match export_synonyms(&client.open_collection(name)).await? {
                    Some(object) => Some(self.write_object(object).await?),
                    None => None,
                };
                return Ok(CollectionBackup { settings, aliases, synonyms, shards });
            }
        }
        anyhow::bail!("the collection's settings have changed {MAX_EXPORT_ATTEMPTS} times during the backup")
    }

    async fn back_up_shards(
        &self,
        client: &Client,
        name: &str,
        settings: &CollectionSettings,
        base: Option<&CollectionBackup>,
        concurrency: usize,
    ) -> Result<Vec<ShardBackup>> {
        let collection = &client.open_collection(name);
        let back_up = |shard: ShardId| {
            let base = base.and_then(|base| base.shards.get(shard as usize)).filter(|base| self.is_usable_base(base));
            self.back_up_shard(collection, shard, base)
        };
        let shards: Vec<_> = stream::iter(0..settings.shards).map(back_up).buffered(concurrency).try_collect().await?;
        let is_same_collection = shards.iter().all(|shard| shard.position.collection == shards[0].position.collection);
        ensure!(is_same_collection, "the name has passed to another collection during the backup");
        Ok(shards)
    }

    fn is_usable_base(&self, base: &ShardBackup) -> bool {
        let stored_count: u64 = base.chunks.iter().map(|chunk| chunk.document_count).sum();
        stored_count <= MAX_STORED_PER_LIVE_DOCUMENT * base.document_count
            && base.chunks.len() as u64 <= MAX_SMALL_CHUNKS + stored_count / 1000
            && base.chunks.iter().all(|chunk| self.has_object(&chunk.object))
    }

    fn has_object(&self, object: &ObjectReference) -> bool {
        self.existing_objects.get(&object.name) == Some(&object.byte_count)
    }

    async fn back_up_shard(
        &self,
        collection: &Collection,
        shard: ShardId,
        base: Option<&ShardBackup>,
    ) -> Result<ShardBackup> {
        let has_expired = |error: &anyhow::Error| {
            error.downcast_ref::<ClientError>().is_some_and(|error| error.get_code() == Some(ErrorCode::NotFound))
        };
        for _ in 1..MAX_EXPORT_ATTEMPTS {
            match self.export_shard(collection, shard, base).await {
                Err(error) if has_expired(&error) => {}
                result => return result,
            }
        }
        self.export_shard(collection, shard, base).await
    }

    async fn export_shard(
        &self,
        collection: &Collection,
        shard: ShardId,
        base: Option<&ShardBackup>,
    ) -> Result<ShardBackup> {
        let since = base.map(|base| base.position);
        let (mut chunks, mut fingerprints, mut builder) = (Vec::new(), Vec::new(), ChunkBuilder::default());
        let mut needs_base = false;
        let mut cursor = None;
        let (position, document_count) = loop {
            let page = collection.export_shard(shard, since, cursor.as_deref()).await?;
            let (changed, unchanged) = (page.documents.changed, page.documents.unchanged);
            (self.progress)((changed.len() + unchanged.len()) as u64);
            needs_base |= !unchanged.is_empty();
            fingerprints.extend(unchanged.into_iter().chain(changed.iter().map(get_fingerprint)));
            builder = run_blocking(move || {
                changed.iter().for_each(|document| builder.push_document(document));
                Ok(builder)
            })
            .await?;
            if builder.is_full() || page.next.is_none() {
                let mut upload = std::pin::pin!(self.write_chunk(std::mem::take(&mut builder)));
                let chunk = loop {
                    if let Ok(chunk) = tokio::time::timeout(EXPORT_RENEWAL_INTERVAL, &mut upload).await {
                        break chunk?;
                    }
                    if cursor.is_some() && page.next.is_some() {
                        collection.export_shard(shard, since, cursor.as_deref()).await?;
                    }
                };
                chunks.extend(chunk);
            }
            cursor = page.next;
            if cursor.is_none() {
                break (page.position, page.document_count);
            }
        };
        let listed_count = fingerprints.len() as u64;
        ensure!(
            listed_count == document_count,
            "shard {shard} has {document_count} documents, but listed {listed_count}"
        );
        if let Some(base) = base.filter(|_| needs_base) {
            chunks.splice(0..0, base.chunks.iter().cloned());
        }
        let fingerprints = self.write_object(run_blocking(|| Ok(encode_fingerprints(fingerprints))).await?).await?;
        Ok(ShardBackup { position, document_count, fingerprints, chunks })
    }

    async fn write_chunk(&self, mut builder: ChunkBuilder) -> Result<Option<Chunk>> {
        let (Some(tenants), document_count) = (builder.tenants.take(), builder.document_count) else { return Ok(None) };
        let object = self.write_object(run_blocking(move || builder.encode()).await?).await?;
        Ok(Some(Chunk { object, document_count, tenants }))
    }

    async fn write_object(&self, EncodedObject { reference, content }: EncodedObject) -> Result<ObjectReference> {
        if !self.has_object(&reference) {
            self.repository.write_object(&reference.name, content).await?;
            self.added_bytes.fetch_add(reference.byte_count, Ordering::Relaxed);
        }
        Ok(reference)
    }
}
