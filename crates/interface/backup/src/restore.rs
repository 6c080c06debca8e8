//! Restoring a collection or a tenant.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use raftsearch_client::model::{
    Change, CollectionRequest, CollectionSettings, Document, ErrorCode, Operation, WriteOptions, get_epoch, json,
};
use raftsearch_client::{Client, Collection};

use crate::read::read_collection;
use crate::synonyms::restore_synonyms;
use crate::{CollectionBackup, ExcludedTenants, Progress, Repository, list_aliases, run_blocking};

/// A bulk request ends before it would exceed this size, unless it has only one document.
const BULK_BYTES: usize = 4 << 20;
const BULK_TIMEOUT: Duration = Duration::from_secs(60);

/// How to restore a collection.
#[derive(Clone, Debug)]
pub struct RestoreOptions {
    /// The only tenant to restore.
    pub tenant: Option<String>,
    /// The tenants to leave out.
    pub excluded_tenants: ExcludedTenants,
    /// The shard count of the new collection. By default that of the backup.
    pub shards: Option<u32>,
    /// Its replicas per shard. By default those of the backup, or the node count if that is smaller.
    pub replicas: Option<u32>,
    /// Whether the collection may exist. Its documents that the backup also has are replaced, and its others stay.
    pub may_merge: bool,
    /// The shards of the backup that are read at once.
    pub concurrency: usize,
}

/// The documents of a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestoreCounts {
    /// Those that were written.
    pub restored: u64,
    /// Those of excluded tenants.
    pub excluded: u64,
}

/// Writes the documents and synonyms of `backup` to the collection `name`, which is created in a later epoch than the
/// backup's, and counts the documents. After an error the collection may hold some of them.
pub async fn restore_collection(
    client: &Client,
    repository: &Repository,
    backup: &CollectionBackup,
    name: &str,
    options: &RestoreOptions,
    progress: Progress<'_>,
) -> Result<RestoreCounts> {
    let tenant = options.tenant.as_deref();
    ensure!(tenant.is_none() || backup.settings.multi_tenant, "the collection is not multi-tenant");
    if let Some(tenant) = tenant.filter(|tenant| options.excluded_tenants.contains_tenant(tenant)) {
        bail!("tenant \"{tenant}\" is excluded from restores; `exclude-tenant --undo` allows it again");
    }
    match client.get_collection(name).await {
        Ok(_) if !options.may_merge => bail!("it exists; drop it, restore under another name, or pass --merge"),
        Ok(existing) => {
            let get_shape = |settings: &CollectionSettings| (settings.dimensions, settings.multi_tenant);
            ensure!(
                get_shape(&existing.settings) == get_shape(&backup.settings),
                "it exists with other `dimensions` or `multi_tenant` than the backup's {:?}",
                get_shape(&backup.settings),
            );
            for (option, requested, actual) in [
                ("shards", options.shards, existing.settings.shards),
                ("replicas", options.replicas, existing.settings.replicas),
            ] {
                if let Some(requested) = requested.filter(|&requested| requested != actual) {
                    bail!(
                        "it exists with {actual} {option}, which --{option} {requested} cannot change; restore under another name"
                    );
                }
            }
        }
        Err(error) if error.get_code() == Some(ErrorCode::CollectionNotFound) => {
            client.create_collection(name, &create_request(client, backup, options).await?).await?;
        }
        Err(error) => return Err(error.into()),
    }
    let collection = client.open_collection(name);
    let excluded_count = AtomicU64::new(0);
    let write = async |mut documents: Vec<Document>| {
        let excluded = options.excluded_tenants.select_tenants(documents.iter().map(|document| &document.key.tenant));
        let removed = documents.extract_if(.., |document| excluded.contains(&document.key.tenant));
        excluded_count.fetch_add(removed.count() as u64, Ordering::Relaxed);
        write_documents(&collection, documents, progress).await
    };
    let result = read_collection(repository, backup, tenant, options.concurrency, write).await;
    let document_count = result.context("the collection is incomplete; drop it, or continue with --merge")?;
    if let Some(tenant) = tenant {
        ensure!(document_count > 0, "the backup has no document of tenant \"{tenant}\"");
    }
    let result = restore_synonyms(&collection, repository, backup, options).await;
    result.context("the documents are complete, but not the synonyms")?;
    let excluded = excluded_count.into_inner();
    Ok(RestoreCounts { restored: document_count - excluded, excluded })
}

/// Points the aliases of `backup` to the collection `name`. Returns those that it left alone, because they name
/// another collection now or the API key may not manage aliases.
pub async fn restore_aliases<'a>(client: &Client, backup: &'a CollectionBackup, name: &str) -> Result<Vec<&'a String>> {
    let Some(targets) = list_aliases(client).await? else { return Ok(backup.aliases.iter().collect()) };
    let collections = client.list_collections().await?;
    let is_taken =
        |alias: &&String| collections.contains(alias) || targets.get(*alias).is_some_and(|target| target != name);
    let (taken, available): (Vec<_>, Vec<_>) = backup.aliases.iter().partition(is_taken);
    for alias in available {
        client.set_alias(alias, name).await.with_context(|| format!("cannot restore alias \"{alias}\""))?;
    }
    Ok(taken)
}

async fn create_request(
    client: &Client,
    backup: &CollectionBackup,
    options: &RestoreOptions,
) -> Result<CollectionRequest> {
    let CollectionSettings { dimensions, metric, shards, replicas, multi_tenant, analyzer, field_weights, .. } =
        backup.settings.clone();
    let node_count = client.get_nodes().await?.len() as u32;
    let last_epoch = backup.shards.iter().map(|shard| get_epoch(shard.position.index)).max().unwrap_or(0);
    Ok(CollectionRequest {
        dimensions,
        metric,
        shards: options.shards.or(Some(shards)),
        replicas: options.replicas.or(Some(replicas.min(node_count))),
        multi_tenant,
        analyzer,
        field_weights,
        first_epoch: last_epoch + 1,
    })
}

async fn write_documents(collection: &Collection, documents: Vec<Document>, progress: Progress<'_>) -> Result<()> {
    let options = WriteOptions { timeout: BULK_TIMEOUT, idempotency_key: None };
    // Nodes of the first release refuse the parameter, so it is sent only where it is needed.
    let has_dot_segments = documents.iter().any(|document| document.key.find_dot_segment().is_some());
    let collection = if has_dot_segments { &collection.allow_dot_segments() } else { collection };
    for body in run_blocking(|| Ok(encode_bulk_bodies(documents))).await? {
        let outcomes = collection.write_bulk_lines(body.into(), &options).await?;
        progress(outcomes.into_iter().collect::<Result<Vec<_>, _>>()?.len() as u64);
    }
    Ok(())
}

fn encode_bulk_bodies(documents: Vec<Document>) -> Vec<Vec<u8>> {
    let mut bodies: Vec<Vec<u8>> = Vec::new();
    let mut line = Vec::new();
    for Document { key, content, .. } in documents {
        line.clear();
        json::encode_bulk_line(&Operation { key, change: Change::Put(content), if_version: None }, &mut line);
        match bodies.last_mut().filter(|body| body.len() + line.len() <= BULK_BYTES) {
            Some(body) => body.extend_from_slice(&line),
            None => bodies.push(line.clone()),
        }
    }
    bodies
}
