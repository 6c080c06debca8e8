//! Reading the live documents of a backup.

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use raftsearch_client::model::{Document, Fingerprint};

use crate::chunk::{decode_chunk, get_fingerprint};
use crate::deleted_versions::read_deleted_versions;
use crate::manifest::{Chunk, ShardBackup, build_shard_map};
use crate::synonyms::read_synonyms;
use crate::{CollectionBackup, Manifest, Progress, Repository, run_blocking};

/// The chunks of one shard that are read while an earlier one is consumed.
const CONCURRENT_CHUNKS: usize = 2;

/// Reads every object of `manifest`, and checks that each live document is stored exactly once.
pub async fn check_backup(
    repository: &Repository,
    manifest: &Manifest,
    concurrency: usize,
    progress: Progress<'_>,
) -> Result<()> {
    for (name, collection) in &manifest.collections {
        let count_documents = async |documents: Vec<Document>| {
            progress(documents.len() as u64);
            Ok(())
        };
        let result = read_collection(repository, collection, None, concurrency, count_documents).await;
        let result = result.and(read_synonyms(repository, collection).await);
        let read_versions = async |object| read_deleted_versions(repository, object).await.map(drop);
        let result = result.and(stream::iter(&collection.deleted_versions).map(Ok).try_for_each(&read_versions).await);
        result.with_context(|| format!("cannot read collection \"{name}\" of backup {}", manifest.id))?;
    }
    Ok(())
}

/// Passes the live documents of `collection`, or of its `tenant`, to `consume`, and returns their number.
pub(crate) async fn read_collection(
    repository: &Repository,
    collection: &CollectionBackup,
    tenant: Option<&str>,
    concurrency: usize,
    consume: impl AsyncFn(Vec<Document>) -> Result<()>,
) -> Result<u64> {
    build_shard_map(&collection.settings, &collection.shards).context("the backup is damaged")?;
    let counts = stream::iter(&collection.shards).map(|shard| read_shard(repository, shard, tenant, &consume));
    counts.buffer_unordered(concurrency).try_fold(0, async |total, count| Ok(total + count)).await
}

/// Returns whether `collection` has a live document of `tenant`.
pub(crate) async fn stores_tenant(
    repository: &Repository,
    collection: &CollectionBackup,
    tenant: &str,
) -> Result<bool> {
    for shard in &collection.shards {
        let content = repository.read_object(&shard.fingerprints).await?;
        let fingerprints: &[Fingerprint] = content.as_chunks().0;
        let is_match = |document: &Document| {
            document.key.tenant == tenant && fingerprints.binary_search(&get_fingerprint(document)).is_ok()
        };
        for chunk in &shard.chunks {
            if read_chunk(repository, chunk).await?.iter().any(is_match) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

async fn read_shard(
    repository: &Repository,
    shard: &ShardBackup,
    tenant: Option<&str>,
    consume: &impl AsyncFn(Vec<Document>) -> Result<()>,
) -> Result<u64> {
    let content = repository.read_object(&shard.fingerprints).await?;
    let fingerprints: &[Fingerprint] = content.as_chunks().0;
    let mut is_found = vec![false; fingerprints.len()];
    let read_chunk = |chunk| read_chunk(repository, chunk);
    let mut chunks = std::pin::pin!(stream::iter(&shard.chunks).map(read_chunk).buffered(CONCURRENT_CHUNKS));
    let (mut document_count, mut selected_count) = (0, 0);
    while let Some(mut documents) = chunks.try_next().await? {
        documents.retain(|document| mark_fingerprint(fingerprints, &mut is_found, get_fingerprint(document)));
        document_count += documents.len() as u64;
        documents.retain(|document| tenant.is_none_or(|tenant| document.key.tenant == tenant));
        selected_count += documents.len() as u64;
        consume(documents).await?;
    }
    ensure!(
        document_count == shard.document_count && is_found.iter().all(|&is_found| is_found),
        "the backup is damaged: shard {} does not hold exactly its {} live documents",
        shard.position.shard,
        shard.document_count,
    );
    Ok(selected_count)
}

/// Marks the first copy of `fingerprint` in the sorted `fingerprints` that is not found yet. Returns whether there is any copy.
fn mark_fingerprint(fingerprints: &[Fingerprint], is_found: &mut [bool], fingerprint: Fingerprint) -> bool {
    let start = fingerprints.partition_point(|other| *other < fingerprint);
    let copy_count = fingerprints[start..].iter().take_while(|other| **other == fingerprint).count();
    if let Some(flag) = is_found[start..][..copy_count].iter_mut().find(|flag| !**flag) {
        *flag = true;
    }
    copy_count > 0
}

pub(crate) async fn read_chunk(repository: &Repository, chunk: &Chunk) -> Result<Vec<Document>> {
    let content = repository.read_object(&chunk.object).await?;
    run_blocking(move || decode_chunk(&content)).await
}
