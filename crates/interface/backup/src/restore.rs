//! Restoring a collection or a tenant.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use raftsearch_client::model::{
    Change, CollectionRequest, CollectionSettings, Document, Error, ErrorCode, Operation, RestoreStatus, Token,
    WriteOptions, compute_tenant_digest, get_epoch, json,
};
use raftsearch_client::{Client, ClientError, Collection};

use crate::deleted_versions::restore_deleted_versions;
use crate::read::{read_collection, stores_tenant};
use crate::synonyms::{read_synonyms, restore_synonyms};
use crate::unfinished::{UnfinishedRestore, fetch_token};
use crate::{CollectionBackup, ExcludedTenants, Progress, Repository, list_aliases, run_blocking};

/// A bulk request ends before it would exceed this size, unless it has only one document.
const BULK_BYTES: usize = 4 << 20;
const BULK_TIMEOUT: Duration = Duration::from_secs(60);

/// How to restore a collection.
#[derive(Clone, Debug)]
pub struct RestoreOptions {
    /// The id of the backup.
    pub backup_id: String,
    /// Whether the restore is limited to one collection of the backup.
    pub is_single_collection: bool,
    /// The sorted digests of the tenants that the command excludes besides those of the repository.
    pub excluded_digests: Vec<u64>,
    /// The only tenant to restore.
    pub tenant: Option<String>,
    /// The tenants to leave out.
    pub excluded_tenants: ExcludedTenants,
    /// Those of `excluded_tenants` that every restore from the repository leaves out.
    pub erased_tenants: ExcludedTenants,
    /// The shard count of the new collection. By default that of the backup.
    pub shards: Option<u32>,
    /// Its replicas per shard. By default those of the backup, or the node count if that is smaller.
    pub replicas: Option<u32>,
    /// Whether the collection may exist. Its documents that the backup also has are replaced, and its others stay.
    pub may_merge: bool,
    /// The shards of the backup that are read at once.
    pub concurrency: usize,
}

impl RestoreOptions {
    /// Returns whether these options restore every tenant of `backup` that `tenant` and `excluded_digests` select.
    pub fn covers_tenants(&self, backup: &CollectionBackup, tenant: Option<&str>, excluded_digests: &[u64]) -> bool {
        match (self.tenant.as_deref(), tenant) {
            _ if !backup.settings.multi_tenant => true,
            (Some(own_tenant), _) => Some(own_tenant) == tenant,
            (None, Some(tenant)) => !self.excluded_digests.contains(&compute_tenant_digest(tenant)),
            (None, None) => {
                let mut omitted_digests = self.erased_tenants.list_digests();
                omitted_digests.extend(excluded_digests);
                self.excluded_digests.iter().all(|digest| omitted_digests.contains(digest))
            }
        }
    }
}

/// What the restore of a collection has done.
#[derive(Debug, Default)]
pub struct RestoreResult {
    /// The documents that were written.
    pub restored: u64,
    /// The documents of excluded tenants.
    pub excluded: u64,
    /// The synonym entries in which the collection's analyzer finds no word.
    pub omitted_synonym_count: usize,
    /// Why the repository did not record the restore, such as being read-only.
    pub record_error: Option<anyhow::Error>,
    /// The tokens of the written documents, for [`confirm_writes`].
    pub tokens: Vec<Token>,
}

/// Writes the documents and synonyms of `backup` to the collection `name`, which is created in a later epoch than the
/// backup's, and counts the documents. After an error the collection may hold some of them.
pub async fn restore_collection(
    client: &Client,
    repository: &Repository,
    (source_name, backup): (&str, &CollectionBackup),
    name: &str,
    options: &RestoreOptions,
    progress: Progress<'_>,
) -> Result<RestoreResult> {
    let tenant = options.tenant.as_deref();
    ensure!(tenant.is_none() || backup.settings.multi_tenant, "the collection is not multi-tenant");
    if let Some(tenant) = tenant.filter(|tenant| options.excluded_tenants.contains_tenant(tenant)) {
        bail!("tenant \"{tenant}\" is excluded from restores; `exclude-tenant --undo` allows it again");
    }
    // No later restore would finish the record of a mistyped tenant.
    if let Some(tenant) = tenant {
        require_tenant(repository, backup, tenant, stores_tenant(repository, backup, tenant).await?).await?;
    }
    let may_have_source = source_name != name
        && client.list_collections().await.is_ok_and(|names| names.iter().any(|listed| listed == source_name));
    let source = (!may_have_source).then(|| (source_name.to_owned(), backup.shards[0].position));
    let (record, mut record_error) = (create_record(name, source, options), None);
    let mut unrecovered_epoch = 0;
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
            match fetch_token(client, name, existing.settings.multi_tenant).await {
                // An API key that is limited to tenants cannot identify the collection.
                Err(error) if crate::get_error_code(&error) == Some(ErrorCode::Forbidden) => {}
                token => {
                    let record =
                        UnfinishedRestore { token: Some(token?), had_documents: existing.document_count > 0, ..record };
                    record_error = repository.record_restore(&record).await.err();
                    if record_error.is_none() {
                        clear_creation_records(repository, backup, &record, options).await?;
                    }
                }
            }
        }
        Err(error) if error.get_code() == Some(ErrorCode::CollectionNotFound) => {
            record_error = create_collection(client, repository, backup, record, options).await?;
            unrecovered_epoch = compute_first_epoch(backup);
        }
        Err(error) => return Err(error.into()),
    }
    let mut versions_result = restore_deleted_versions(client, name, repository, backup, options).await;
    let (excluded_count, refused_count, first_refusal) = (AtomicU64::new(0), AtomicU64::new(0), OnceLock::new());
    let session = client.open_collection(name).start_session();
    let write = async |mut documents: Vec<Document>| {
        let excluded = options.excluded_tenants.select_tenants(documents.iter().map(|document| &document.key.tenant));
        let removed = documents.extract_if(.., |document| excluded.contains(&document.key.tenant));
        excluded_count.fetch_add(removed.count() as u64, Ordering::Relaxed);
        for refusal in write_documents(client, name, &session, documents, progress).await? {
            refused_count.fetch_add(1, Ordering::Relaxed);
            first_refusal.get_or_init(|| refusal);
        }
        Ok(())
    };
    let result = read_collection(repository, backup, tenant, options.concurrency, write).await;
    let document_count = result.context("the collection is incomplete; drop it, or continue with --merge")?;
    // The import of versions yields no token, and a forced recovery may have preceded a shard's first document.
    let tokens = session.get_tokens();
    if tokens.iter().any(|token| get_epoch(token.index) != unrecovered_epoch) {
        versions_result = restore_deleted_versions(client, name, repository, backup, options).await;
    }
    confirm_writes(client, name, &tokens)
        .await
        .context("the collection may be incomplete; repeat the command with --merge")?;
    if let Some(tenant) = tenant {
        require_tenant(repository, backup, tenant, document_count > 0).await?;
    }
    let result = restore_synonyms(client, name, repository, backup, options).await;
    if let Some(refusal) = first_refusal.get() {
        bail!("all but {} documents were restored; the cluster refused {refusal}", refused_count.into_inner());
    }
    let omitted_synonym_count = result.context("the documents are complete, but not the synonyms")?;
    versions_result.context("the documents are complete, but not the external versions of deleted ones")?;
    let excluded = excluded_count.into_inner();
    Ok(RestoreResult { restored: document_count - excluded, excluded, omitted_synonym_count, record_error, tokens })
}

/// Fails if a write of `tokens` precedes a forced recovery or a rollback, or went to another collection than `name`.
pub async fn confirm_writes(client: &Client, name: &str, tokens: &[Token]) -> Result<()> {
    for tokens in tokens.chunk_by(|left, right| left.is_from(right.get_collection_tag())) {
        match client.open_collection(name).resolve_tokens(tokens).await {
            // Nodes of format version 1 lack that route.
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => {}
            result => ensure!(!result?.is_empty(), "its alias has moved during the restore"),
        }
    }
    Ok(())
}

async fn require_tenant(
    repository: &Repository,
    backup: &CollectionBackup,
    tenant: &str,
    has_documents: bool,
) -> Result<()> {
    let is_present = has_documents || read_synonyms(repository, backup).await?.contains_key(tenant);
    ensure!(is_present, "the backup has no document of tenant \"{tenant}\"");
    Ok(())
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

fn create_record(name: &str, source: Option<(String, Token)>, options: &RestoreOptions) -> UnfinishedRestore {
    UnfinishedRestore {
        backup: options.backup_id.clone(),
        name: name.to_owned(),
        tenant: options.tenant.clone(),
        is_single_collection: options.is_single_collection,
        excluded_digests: options.excluded_digests.clone(),
        token: None,
        source,
        had_documents: false,
    }
}

/// Creates the collection under a record of the unfinished restore. Returns the error of a repository that refuses that.
async fn create_collection(
    client: &Client,
    repository: &Repository,
    backup: &CollectionBackup,
    record: UnfinishedRestore,
    options: &RestoreOptions,
) -> Result<Option<anyhow::Error>> {
    let request = create_request(client, backup, options).await?;
    let name = &record.name;
    let mut record_error = repository.record_restore(&record).await.err();
    let creation = match client.create_collection(name, &request).await {
        // Nodes of earlier releases refuse the field `restore`.
        Err(error) if error.get_code() == Some(ErrorCode::InvalidRequest) => {
            client.create_collection(name, &CollectionRequest { restore: None, ..request.clone() }).await
        }
        result => result,
    };
    if record_error.is_none() && !creation.as_ref().is_err_and(|error| error.is_transient()) {
        if creation.is_ok() {
            let token = Some(fetch_token(client, name, request.multi_tenant).await?);
            record_error = repository.record_restore(&UnfinishedRestore { token, ..record.clone() }).await.err();
        }
        repository.finish_restore(&record).await?;
    }
    Ok(creation.map(|_| record_error)?)
}

/// Clears the records that an interrupted [`create_collection`] has left and `record` replaces. They have no token,
/// and would match every later empty collection of their name.
async fn clear_creation_records(
    repository: &Repository,
    backup: &CollectionBackup,
    record: &UnfinishedRestore,
    options: &RestoreOptions,
) -> Result<()> {
    for earlier in repository.read_restores().await?.0 {
        if earlier.token.is_none()
            && earlier.name == record.name
            && (earlier.backup == record.backup || !record.had_documents)
            && options.covers_tenants(backup, earlier.tenant.as_deref(), &earlier.excluded_digests)
        {
            repository.finish_restore(&earlier).await?;
        }
    }
    Ok(())
}

fn compute_first_epoch(backup: &CollectionBackup) -> u64 {
    backup.shards.iter().map(|shard| get_epoch(shard.position.index)).max().unwrap_or(0) + 1
}

async fn create_request(
    client: &Client,
    backup: &CollectionBackup,
    options: &RestoreOptions,
) -> Result<CollectionRequest> {
    let CollectionSettings { dimensions, metric, shards, replicas, multi_tenant, analyzer, field_weights, .. } =
        backup.settings.clone();
    let node_count = match client.get_nodes().await {
        Err(error) if error.get_code() == Some(ErrorCode::Forbidden) => replicas,
        result => result?.len() as u32,
    };
    let is_partial = options.tenant.is_some() || !options.excluded_digests.is_empty();
    Ok(CollectionRequest {
        dimensions,
        metric,
        shards: options.shards.or(Some(shards)),
        replicas: options.replicas.or(Some(replicas.min(node_count))),
        multi_tenant,
        analyzer,
        field_weights,
        first_epoch: compute_first_epoch(backup),
        restore: Some(RestoreStatus {
            source: if is_partial { rand::random() } else { backup.get_collection_id() },
            backup: Some(options.backup_id.clone()),
            is_single_collection: options.is_single_collection,
            tenant: options.tenant.clone(),
            excluded_digests: options.excluded_digests.clone(),
            is_finished: false,
        }),
    })
}

/// Returns a description of each document that the cluster refuses for good. Adds the others' tokens to `session`.
async fn write_documents(
    client: &Client,
    name: &str,
    session: &Collection,
    documents: Vec<Document>,
    progress: Progress<'_>,
) -> Result<Vec<String>> {
    let has_dot_segments = documents.iter().any(|document| document.key.find_dot_segment().is_some());
    let mut keys = Vec::from_iter(documents.iter().map(|document| document.key.clone())).into_iter();
    let mut refusals = Vec::new();
    for body in run_blocking(|| Ok(encode_bulk_bodies(documents))).await?.into_iter().map(Bytes::from) {
        let options = WriteOptions { timeout: BULK_TIMEOUT, idempotency_key: Some(rand::random::<u128>().to_string()) };
        // Later releases need the parameter `allow_dot_segments`, which the first one refuses.
        let write_dot_segments = async |node: &Client| {
            let collection = node.open_collection(name);
            match collection.allow_dot_segments().write_bulk_lines(body.clone(), &options).await {
                Err(error) if error.get_code() == Some(ErrorCode::InvalidRequest) => {
                    collection.write_bulk_lines(body.clone(), &options).await
                }
                result => result,
            }
            .and_then(require_final_outcomes)
        };
        let outcomes = match has_dot_segments {
            true => client.run_on_one_node(write_dot_segments).await?,
            false => {
                require_final_outcomes(client.open_collection(name).write_bulk_lines(body.clone(), &options).await?)?
            }
        };
        progress(outcomes.len() as u64);
        session.add_tokens(outcomes.iter().flatten().map(|result| result.token));
        for (outcome, key) in outcomes.into_iter().zip(keys.by_ref()) {
            refusals.extend(outcome.err().map(|error| format!("id {:?} of tenant {:?}: {error}", key.id, key.tenant)));
        }
    }
    Ok(refusals)
}

fn require_final_outcomes<T>(outcomes: Vec<Result<T, Error>>) -> Result<Vec<Result<T, Error>>, ClientError> {
    let errors = outcomes.iter().filter_map(|outcome| outcome.as_ref().err().cloned());
    errors.map(ClientError::Api).find(ClientError::is_transient).map_or(Ok(outcomes), Err)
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
