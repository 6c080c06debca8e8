//! Selects the backup and the collections of a restore, and describes its job to the cluster.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use raftsearch_client::Client;
use raftsearch_client::model::{
    CollectionRequest, CollectionSettings, Document, ErrorCode, RestoreJobStatus, RestoreRequest, RestoreSelection,
    RestoreTargetRequest, RestoreTargetState, Routing, get_epoch,
};
use raftsearch_routing::TenantSizes;

use super::{RestoreOptions, TenantFilter, version_3};
use crate::read::{read_collection, stores_tenant};
use crate::repository::compute_checksum;
use crate::synonyms::read_synonyms;
use crate::{CollectionBackup, ExcludedTenants, Repository, find_collection, list_aliases};

/// What one `restore` command writes.
pub(super) struct Plan {
    pub backup_id: String,
    /// The collections by their names in the cluster, each with the aliases that it gets.
    pub collections: BTreeMap<String, CollectionBackup>,
    /// The collections that have been dropped from the job that the command continues.
    pub dropped_names: Vec<String>,
    pub filter: TenantFilter,
    /// The job that the command continues.
    pub unfinished_job_id: Option<String>,
}

impl Plan {
    /// `jobs` are the unfinished jobs of the cluster.
    pub async fn create(
        client: &Client,
        repository: &Repository,
        options: &RestoreOptions,
        jobs: &[RestoreJobStatus],
    ) -> Result<Self> {
        let mut excluded_tenants = repository.read_excluded_tenants().await?;
        let (job, collection) = (find_own_job(options, &excluded_tenants, jobs)?, options.collection.as_deref());
        let manifest = match (&options.backup, job) {
            (Some(backup), _) => repository.find_backup(Some(backup), collection).await?,
            (None, Some(job)) => repository.find_backup(Some(&job.backup), collection).await.context(job.describe())?,
            (None, None) if options.may_merge => version_3::find_merged_backup(client, repository, options).await?,
            (None, None) => repository.find_backup(None, collection).await?,
        };
        let backup_id = manifest.id;
        let mut collections = BTreeMap::new();
        for (name, mut backup) in manifest.collections {
            if options.new_name.is_some() || options.tenant.is_some() {
                backup.aliases.clear();
            }
            if collection.is_none_or(|selected| selected == name) {
                collections.insert(options.new_name.clone().unwrap_or(name), backup);
            }
        }
        // Only a merge of another backup asks for more in a published collection than the job has written.
        if let Some(job) = job.filter(|job| job.backup == backup_id || !options.may_merge) {
            collections.retain(|name, _| job.collections.get(name) != Some(&RestoreTargetState::Published));
        }
        // A collection of the job's backup that the job lacks has been dropped from it.
        let repeated_job = job.filter(|job| collection.is_none() && job.backup == backup_id);
        let is_dropped = |name: &String| repeated_job.is_some_and(|job| !job.collections.contains_key(name));
        let dropped_names = collections.extract_if(.., |name, _| is_dropped(name)).map(|(name, _)| name).collect();
        if let Some((name, _)) = collections.iter().find(|(_, backup)| backup.is_half_merged) {
            ensure!(
                options.backup.is_some() || job.is_some(),
                "backup {backup_id} was taken during an unfinished merge into \"{name}\"; name it or an earlier one with --backup"
            );
        }
        if let Some(job) = job.filter(|job| job.backup == backup_id || collections.is_empty())
            && let Some(name) = job.list_unfinished_names().into_iter().find(|name| !collections.contains_key(*name))
        {
            bail!("backup {backup_id} does not hold collection \"{name}\", and {}", job.describe());
        }
        ensure!(!collections.is_empty(), "backup {backup_id} holds no collection; select another with --backup");
        options.excluded_tenants.iter().for_each(|tenant| excluded_tenants.insert_tenant(tenant));
        if let Some((tenant, backup)) = options.tenant.as_deref().zip(collections.values().next()) {
            ensure!(backup.settings.multi_tenant, "--tenant is given, but the collection is not multi-tenant");
            ensure!(
                !excluded_tenants.contains_tenant(tenant),
                "tenant \"{tenant}\" is excluded from restores; `exclude-tenant --undo` allows it again"
            );
            // A mistyped tenant must not leave a job behind.
            ensure!(
                stores_tenant(repository, backup, tenant).await?
                    || read_synonyms(repository, backup).await?.contains_key(tenant),
                "the backup has no document of tenant \"{tenant}\""
            );
        }
        let filter = TenantFilter { tenant: options.tenant.clone(), excluded_tenants };
        Ok(Self { backup_id, collections, dropped_names, filter, unfinished_job_id: job.map(|job| job.id.clone()) })
    }

    /// Returns the request that begins a job, and the names of its collections that exist. Fails if a collection exists that `options` may not write to.
    pub async fn create_request(
        &self,
        client: &Client,
        repository: &Repository,
        options: &RestoreOptions,
    ) -> Result<(RestoreRequest, BTreeSet<String>)> {
        let node_count = match client.get_nodes().await {
            Err(error) if error.get_code() == Some(ErrorCode::Forbidden) => u32::MAX,
            result => result?.len() as u32,
        };
        let may_set_aliases = list_aliases(client).await?.is_some();
        let is_partial = options.tenant.is_some() || !options.excluded_tenants.is_empty();
        let (mut collections, mut existing_names) = (BTreeMap::new(), BTreeSet::new());
        for (name, backup) in &self.collections {
            let existing = find_collection(client, name).await?;
            if let Some(existing) = &existing {
                existing_names.insert(name.clone());
                let result = check_merge(&existing.settings, &backup.settings, options);
                result.with_context(|| format!("cannot restore collection \"{name}\""))?;
            }
            let object_names = Vec::from_iter(backup.iter_objects().map(|object| &object.name));
            let content = (object_names, &self.filter.tenant, self.filter.excluded_tenants.list_digests());
            let mut settings = create_collection_request(backup, options, node_count);
            settings.initial_shards = options.shards.is_none().then(|| backup.get_initial_shard_count());
            if settings.routing == Routing::Tenant && existing.is_none() {
                settings.check().with_context(|| format!("cannot restore collection \"{name}\""))?;
                // A damaged collection gets equal ranges. Writing it reports the damage, and stops no other collection.
                if let Ok(sizes) = self.count_tenant_documents(repository, backup, options.concurrency).await {
                    settings.boundaries = sizes.compute_boundaries(options.shards.unwrap_or(backup.settings.shards));
                }
            }
            let target = RestoreTargetRequest {
                settings,
                source: if is_partial { rand::random() } else { backup.get_collection_id() },
                content_hash: compute_checksum(&serde_json::to_vec(&content)?),
                aliases: if may_set_aliases { backup.aliases.clone() } else { Vec::new() },
                is_empty: existing.is_some_and(|existing| existing.document_count == 0),
            };
            collections.insert(name.clone(), target);
        }
        let (backup, selection) = (self.backup_id.clone(), options.create_selection());
        let request = RestoreRequest { backup, selection, collections, may_merge: options.may_merge, replaces: None };
        Ok((request, existing_names))
    }

    /// Reads all of `backup`, and counts the documents that the restore writes.
    async fn count_tenant_documents(
        &self,
        repository: &Repository,
        backup: &CollectionBackup,
        concurrency: usize,
    ) -> Result<TenantSizes> {
        let counts = RefCell::new(BTreeMap::<String, u64>::new());
        let count_documents = async |documents: Vec<Document>| {
            let mut counts = counts.borrow_mut();
            documents.into_iter().for_each(|document| *counts.entry(document.key.tenant).or_default() += 1);
            Ok(())
        };
        read_collection(repository, backup, self.filter.tenant.as_deref(), concurrency, count_documents).await?;
        Ok(counts
            .into_inner()
            .into_iter()
            .filter(|(tenant, _)| !self.filter.excluded_tenants.contains_tenant(tenant))
            .collect())
    }
}

/// Returns the job that has the selection of `options`. Fails if `options` name no backup and another job writes some
/// of the same documents, because the newest backup could then be mixed with that job's by mistake.
fn find_own_job<'a>(
    options: &RestoreOptions,
    erased_tenants: &ExcludedTenants,
    jobs: &'a [RestoreJobStatus],
) -> Result<Option<&'a RestoreJobStatus>> {
    let (selection, name) = (options.create_selection(), options.get_target_name());
    let overlapping_jobs = Vec::from_iter(jobs.iter().filter(|job| {
        name.is_none_or(|name| job.list_unfinished_names().contains(&name))
            && job.selection.tenant.as_ref().zip(selection.tenant.as_ref()).is_none_or(|(left, right)| left == right)
    }));
    // It makes no difference whether a command names a tenant that the repository excludes.
    let erased_digests = erased_tenants.list_digests();
    let normalize = |selection: &RestoreSelection| {
        let mut selection = selection.clone();
        selection.excluded_digests.retain(|digest| !erased_digests.contains(digest));
        selection
    };
    match (
        overlapping_jobs.iter().find(|job| normalize(&job.selection) == normalize(&selection)),
        overlapping_jobs.first(),
    ) {
        (None, Some(other)) if options.backup.is_none() => {
            bail!("{}. A command with another selection of the same data needs --backup", other.describe())
        }
        (own_job, _) => Ok(own_job.copied()),
    }
}

fn check_merge(existing: &CollectionSettings, stored: &CollectionSettings, options: &RestoreOptions) -> Result<()> {
    ensure!(options.may_merge, "it exists; drop it, restore under another name, or pass --merge");
    let get_shape = |settings: &CollectionSettings| (settings.dimensions, settings.multi_tenant);
    ensure!(
        get_shape(existing) == get_shape(stored),
        "it exists with other `dimensions` or `multi_tenant` than the backup's {:?}",
        get_shape(stored),
    );
    ensure!(
        existing.vector_type.get_component_bytes() >= stored.vector_type.get_component_bytes(),
        "its `vector_type` {} cannot hold the backup's {} values; restore under another name",
        existing.vector_type,
        stored.vector_type,
    );
    if let Some(requested) = options.routing.filter(|&requested| requested != existing.routing) {
        let actual = existing.routing;
        bail!("it exists with {actual} routing, which --routing {requested} cannot change; restore under another name");
    }
    for (option, requested, actual) in
        [("shards", options.shards, existing.shards), ("replicas", options.replicas, existing.replicas)]
    {
        if let Some(requested) = requested.filter(|&requested| requested != actual) {
            bail!(
                "it exists with {actual} {option}, which --{option} {requested} cannot change; restore under another name"
            );
        }
    }
    Ok(())
}

/// The collection begins in a later epoch than the backup's, so that it reuses no version.
fn create_collection_request(
    backup: &CollectionBackup,
    options: &RestoreOptions,
    node_count: u32,
) -> CollectionRequest {
    let CollectionSettings { dimensions, metric, shards, replicas, multi_tenant, analyzer, field_weights, .. } =
        backup.settings.clone();
    CollectionRequest {
        dimensions,
        vector_type: backup.settings.vector_type,
        metric,
        shards: options.shards.or(Some(shards)),
        replicas: options.replicas.or(Some(replicas.min(node_count))),
        multi_tenant,
        analyzer,
        field_weights,
        first_epoch: backup.shards.iter().map(|shard| get_epoch(shard.position.index)).max().unwrap_or(0) + 1,
        routing: options.routing.unwrap_or(backup.settings.routing),
        max_shard_documents: backup.settings.max_shard_documents,
        ..CollectionRequest::new(dimensions)
    }
}
