//! Writes the content of one collection of a backup to a cluster.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use raftsearch_client::model::{
    Change, Document, DocumentKey, Error, ErrorCode, Operation, Token, VectorEncoding, WriteOptions, json,
};
use raftsearch_client::{Client, ClientError, Collection};

use super::Restore;
use crate::deleted_versions::restore_deleted_versions;
use crate::read::read_collection;
use crate::synonyms::{remove_synonyms, restore_synonyms};
use crate::{Progress, run_blocking};

/// A bulk request ends before it would exceed this size, unless it has only one document.
const BULK_BYTES: usize = 4 << 20;
const BULK_TIMEOUT: Duration = Duration::from_secs(60);

/// What the restore of a collection has done.
#[derive(Debug)]
pub struct RestoredCollection {
    /// The documents that were written.
    pub document_count: u64,
    /// The documents of excluded tenants.
    pub excluded_count: u64,
    /// The documents that were left out, because the collection has had a higher external version of them.
    pub outdated_count: u64,
    /// The synonym entries in which the collection's analyzer finds no word.
    pub omitted_synonym_count: usize,
    /// The aliases that name another collection now, or that the API key may not manage.
    pub omitted_aliases: Vec<String>,
    tokens: Vec<Token>,
}

/// Writes the documents, the synonyms and the deleted documents' external versions of the plan's `collection`, through `name`.
/// If `is_ordered`, no document replaces one with a higher external version.
pub(super) async fn write_collection(
    restore: &Restore<'_>,
    collection: &str,
    name: &str,
    is_ordered: bool,
) -> Result<RestoredCollection> {
    let Restore { client, repository, options, plan, progress } = *restore;
    let backup = &plan.collections[collection];
    // The only tenant of a collection without tenants is restored even if it has no document.
    let tenants = RefCell::new(BTreeSet::from_iter((!backup.settings.multi_tenant).then(String::new)));
    let (filter, tenant) = (&plan.filter, plan.filter.tenant.as_deref());
    let versions_result = restore_deleted_versions(client, name, repository, backup, filter).await;
    let (excluded_count, refused_count, first_refusal) = (AtomicU64::new(0), AtomicU64::new(0), OnceLock::new());
    let outdated_count = AtomicU64::new(0);
    let session = client.open_collection(name).allow_dot_segments().start_session();
    let write = async |mut documents: Vec<Document>| {
        let excluded = filter.excluded_tenants.select_tenants(documents.iter().map(|document| &document.key.tenant));
        let removed = documents.extract_if(.., |document| excluded.contains(&document.key.tenant));
        excluded_count.fetch_add(removed.count() as u64, Ordering::Relaxed);
        if options.may_merge {
            tenants.borrow_mut().extend(documents.iter().map(|document| document.key.tenant.clone()));
        }
        for (key, error) in write_documents(&session, documents, is_ordered, progress).await? {
            if error.code == ErrorCode::VersionConflict && is_ordered {
                outdated_count.fetch_add(1, Ordering::Relaxed);
            } else {
                refused_count.fetch_add(1, Ordering::Relaxed);
                first_refusal.get_or_init(|| format!("id {:?} of tenant {:?}: {error}", key.id, key.tenant));
            }
        }
        Ok(())
    };
    let read_count = read_collection(repository, backup, tenant, options.concurrency, write).await?;
    let replace_synonyms = async {
        if options.may_merge {
            remove_synonyms(client, collection, name, repository, backup, tenants.take()).await?;
        }
        restore_synonyms(client, name, repository, backup, filter).await
    };
    let synonyms_result = replace_synonyms.await;
    if let Some(refusal) = first_refusal.get() {
        bail!("all but {} documents were written; the cluster refused {refusal}", refused_count.into_inner());
    }
    let omitted_synonym_count = synonyms_result.context("the documents are complete, but not the synonyms")?;
    versions_result.context("the documents are complete, but not the external versions of deleted ones")?;
    let (excluded_count, outdated_count) = (excluded_count.into_inner(), outdated_count.into_inner());
    Ok(RestoredCollection {
        document_count: read_count - excluded_count - outdated_count,
        excluded_count,
        outdated_count,
        omitted_synonym_count,
        omitted_aliases: Vec::new(),
        tokens: session.get_tokens(),
    })
}

/// Fails with `invalid_token` if a forced recovery or a return to older disks may have lost a document of `restored`.
pub(super) async fn confirm_writes(client: &Client, name: &str, restored: &RestoredCollection) -> Result<()> {
    if restored.tokens.is_empty() {
        client.get_collection(name).await?;
    }
    for tokens in restored.tokens.chunk_by(|left, right| left.is_from(right.get_collection_tag())) {
        let current_tokens = client.open_collection(name).resolve_tokens(tokens).await?;
        ensure!(!current_tokens.is_empty(), "its alias has moved during the restore");
    }
    Ok(())
}

/// Returns the key and the error of each document that the cluster refuses for good. Adds the others' tokens to `session`.
async fn write_documents(
    session: &Collection,
    documents: Vec<Document>,
    is_ordered: bool,
    progress: Progress<'_>,
) -> Result<Vec<(DocumentKey, Error)>> {
    let mut keys = Vec::from_iter(documents.iter().map(|document| document.key.clone())).into_iter();
    let (mut refusals, encoding) = (Vec::new(), session.get_vector_encoding());
    for body in
        run_blocking(move || encode_bulk_bodies(documents, is_ordered, encoding)).await?.into_iter().map(Bytes::from)
    {
        let options = WriteOptions { timeout: BULK_TIMEOUT, idempotency_key: Some(rand::random::<u128>().to_string()) };
        let outcomes = require_final_outcomes(session.write_bulk_lines(body, &options).await?)?;
        progress(outcomes.len() as u64);
        for (outcome, key) in outcomes.into_iter().zip(keys.by_ref()) {
            refusals.extend(outcome.err().map(|error| (key, error)));
        }
    }
    Ok(refusals)
}

fn require_final_outcomes<T>(outcomes: Vec<Result<T, Error>>) -> Result<Vec<Result<T, Error>>, ClientError> {
    let errors = outcomes.iter().filter_map(|outcome| outcome.as_ref().err().cloned());
    errors.map(ClientError::Api).find(ClientError::is_transient).map_or(Ok(outcomes), Err)
}

fn encode_bulk_bodies(documents: Vec<Document>, is_ordered: bool, encoding: VectorEncoding) -> Result<Vec<Vec<u8>>> {
    let mut bodies: Vec<Vec<u8>> = Vec::new();
    let mut line = Vec::new();
    for Document { key, content, .. } in documents {
        line.clear();
        let version = if is_ordered { content.metadata.find_external_version()? } else { None };
        let change = Change::Put(content).with_external_version(version, version.is_some())?;
        json::encode_bulk_line_as(&Operation { key, change, if_version: None }, encoding, &mut line);
        match bodies.last_mut().filter(|body| body.len() + line.len() <= BULK_BYTES) {
            Some(body) => body.extend_from_slice(&line),
            None => bodies.push(line.clone()),
        }
    }
    Ok(bodies)
}
