//! Stores the documents of one shard that its previous backup lacks.
//!
//! Contents are compared, because log positions and versions repeat after a cluster has returned to a copy of its disks.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::Either;
use raftsearch_client::model::{ErrorCode, ExportPage, Fingerprint, ShardId};
use raftsearch_client::{Client, ClientError};

use crate::chunk::{ChunkBuilder, EncodedObject, compute_content_hash, encode_fingerprints, get_fingerprint};
use crate::manifest::{Chunk, ObjectReference, ShardBackup};
use crate::read::read_chunk;
use crate::{Progress, Repository, get_error_code, run_blocking};

/// How often an export starts again because its node has failed, or its collection was replaced.
pub(crate) const MAX_EXPORT_ATTEMPTS: u32 = 5;
/// An idle export expires, so a page is requested again at this interval while a slow upload lasts.
const EXPORT_RENEWAL_INTERVAL: Duration = Duration::from_secs(20);
/// A shard is stored anew once its chunks hold this many times its live documents.
const MAX_STORED_PER_LIVE_DOCUMENT: u64 = 2;
/// It is also stored anew once it has this many chunks more than one per thousand documents.
const MAX_SMALL_CHUNKS: u64 = 100;

pub(crate) struct Writer<'a> {
    pub client: &'a Client,
    pub repository: &'a Repository,
    /// By checksum, the objects that need not be written again if they are intact.
    pub reusable_objects: HashMap<&'a str, &'a ObjectReference>,
    pub object_suffix: String,
    pub added_bytes: AtomicU64,
    pub progress: Progress<'a>,
    /// A repeated export holds it exclusively, because a node ends concurrent exports that retain too much memory.
    pub export_lock: tokio::sync::RwLock<()>,
}

/// Verified chunks of an earlier backup, and the content hash of each version in them.
#[derive(Default)]
struct Base {
    chunks: Vec<Chunk>,
    content_hashes: HashMap<Fingerprint, u64>,
}

impl Writer<'_> {
    pub async fn back_up_shard(
        &self,
        name: &str,
        shard: ShardId,
        earlier: Option<&ShardBackup>,
    ) -> Result<ShardBackup> {
        let mut base = Arc::new(self.read_base(earlier).await.unwrap_or_default());
        for attempt_number in 1..=MAX_EXPORT_ATTEMPTS {
            let _guard = match attempt_number {
                1 => Either::Left(self.export_lock.read().await),
                _ => Either::Right(self.export_lock.write().await),
            };
            match self.export_shard(name, shard, &base).await {
                Ok(Some(backup)) => return Ok(backup),
                Ok(None) => base = Arc::default(),
                Err(error)
                    if get_error_code(&error) == Some(ErrorCode::NotFound) && attempt_number < MAX_EXPORT_ATTEMPTS => {}
                Err(error) => return Err(error),
            }
        }
        bail!("shard {shard} was read {MAX_EXPORT_ATTEMPTS} times without success")
    }

    /// Returns `None` if `earlier` is too wasteful to build on, or cannot be read.
    async fn read_base(&self, earlier: Option<&ShardBackup>) -> Option<Base> {
        let ShardBackup { chunks, document_count, .. } = earlier?;
        let stored_count: u64 = chunks.iter().map(|chunk| chunk.document_count).sum();
        if stored_count > MAX_STORED_PER_LIVE_DOCUMENT * document_count
            || chunks.len() as u64 > MAX_SMALL_CHUNKS + stored_count / 1000
        {
            return None;
        }
        let mut content_hashes = HashMap::new();
        for chunk in chunks {
            let documents = read_chunk(self.repository, chunk).await.ok()?;
            let add_hashes = move || {
                content_hashes
                    .extend(documents.iter().map(|stored| (get_fingerprint(stored), compute_content_hash(stored))));
                Ok(content_hashes)
            };
            content_hashes = run_blocking(add_hashes).await.ok()?;
        }
        (content_hashes.len() as u64 == stored_count).then(|| Base { chunks: chunks.clone(), content_hashes })
    }

    /// Returns `None` if `base` has another content under the version of a live document.
    async fn export_shard(&self, name: &str, shard: ShardId, base: &Arc<Base>) -> Result<Option<ShardBackup>> {
        let (mut chunks, mut fingerprints, mut builder) = (Vec::<Chunk>::new(), Vec::new(), ChunkBuilder::default());
        let mut page = self.client.open_collection(name).export_shard(shard, None, None).await?;
        let (position, range, document_count) = (page.position, page.range, page.document_count);
        loop {
            let (documents, cursor, base) = (page.documents.changed, page.next, base.clone());
            (self.progress)(documents.len() as u64);
            fingerprints.extend(documents.iter().map(get_fingerprint));
            let encoding = self.client.open_collection(name).get_vector_encoding();
            let add_documents = move || {
                let mut full_builders = Vec::new();
                for document in &documents {
                    match base.content_hashes.get(&get_fingerprint(document)) {
                        Some(&hash) if hash == compute_content_hash(document) => {}
                        Some(_) => return Ok(None),
                        None => builder.push_document(document, encoding),
                    }
                    full_builders.extend(builder.is_full().then(|| std::mem::take(&mut builder)));
                }
                Ok(Some((full_builders, builder)))
            };
            let Some((mut full_builders, open_builder)) = run_blocking(add_documents).await? else { return Ok(None) };
            let Some(cursor) = cursor else {
                full_builders.push(open_builder);
                self.write_chunks(full_builders, &mut chunks).await?;
                break;
            };
            let upload = self.write_chunks(full_builders, &mut chunks);
            (page, builder) = (self.read_page_during(upload, name, shard, &cursor).await?, open_builder);
        }
        let listed_count = fingerprints.len() as u64;
        ensure!(
            listed_count == document_count,
            "shard {shard} has {document_count} documents, but listed {listed_count}"
        );
        if chunks.iter().map(|chunk| chunk.document_count).sum::<u64>() < document_count {
            chunks.splice(0..0, base.chunks.iter().cloned());
        }
        let fingerprints = self.write_object(run_blocking(|| Ok(encode_fingerprints(fingerprints))).await?).await?;
        Ok(Some(ShardBackup { position, range, document_count, fingerprints, chunks }))
    }

    /// Returns the page at `cursor` once `upload` has finished, and keeps the export from expiring meanwhile.
    async fn read_page_during(
        &self,
        upload: impl Future<Output = Result<()>>,
        name: &str,
        shard: ShardId,
        cursor: &str,
    ) -> Result<ExportPage> {
        let (page, mut upload) = (self.read_page(name, shard, cursor).await?, std::pin::pin!(upload));
        loop {
            match tokio::time::timeout(EXPORT_RENEWAL_INTERVAL, &mut upload).await {
                Ok(result) => return result.map(|()| page),
                Err(_) if page.next.is_some() => _ = self.read_page(name, shard, cursor).await?,
                Err(_) => {}
            }
        }
    }

    /// A node that cannot reach the export's node also answers `not_found`, so every node is asked.
    async fn read_page(&self, name: &str, shard: ShardId, cursor: &str) -> Result<ExportPage, ClientError> {
        let read = async |client: &Client| client.open_collection(name).export_shard(shard, None, Some(cursor)).await;
        let result = read(self.client).await;
        if result.as_ref().is_err_and(|error| error.get_code() == Some(ErrorCode::NotFound)) {
            for client in self.client.split_by_node() {
                if let Ok(page) = read(&client).await {
                    return Ok(page);
                }
            }
        }
        result
    }

    async fn write_chunks(&self, builders: Vec<ChunkBuilder>, chunks: &mut Vec<Chunk>) -> Result<()> {
        for mut builder in builders {
            let (Some(tenants), document_count) = (builder.tenants.take(), builder.document_count) else { continue };
            let needs_version_4 = builder.needs_version_4;
            let object = self.write_object(run_blocking(move || builder.encode()).await?).await?;
            chunks.push(Chunk { object, document_count, tenants, needs_version_4 });
        }
        Ok(())
    }

    pub async fn write_object(&self, EncodedObject { reference, content }: EncodedObject) -> Result<ObjectReference> {
        if let Some(&existing) = self.reusable_objects.get(reference.get_checksum())
            && self.repository.read_object(existing).await.is_ok()
        {
            return Ok(existing.clone());
        }
        let reference = ObjectReference { name: reference.name + &self.object_suffix, ..reference };
        self.repository.write_object(&reference.name, content).await?;
        self.added_bytes.fetch_add(reference.byte_count, Ordering::Relaxed);
        Ok(reference)
    }
}
