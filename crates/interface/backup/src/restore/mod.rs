//! Runs a restore as one job in the metadata of the target cluster.
//!
//! The job fixes the backup and the selection, and hides the collections that it creates. This module writes the data,
//! and then asks the cluster to publish the complete collections. Each attempt writes all data of the collections that
//! are not published, so no other progress is recorded.

mod documents;
mod plan;
mod version_3;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use raftsearch_client::Client;
use raftsearch_client::model::{
    ErrorCode, RestoreJobStatus, RestoreRequest, RestoreSelection, Routing, compute_tenant_digest, format_write_name,
};

pub use self::documents::RestoredCollection;
use self::documents::{confirm_writes, write_collection};
use self::plan::Plan;
use crate::{ExcludedTenants, Progress, Repository, call_if_supported, get_error_code, list_aliases};

/// How often the data is written, if forced recoveries keep losing some of it.
const MAX_ATTEMPTS: u32 = 3;
/// Gives the recovered shards time to report their epochs to the metadata, from which the next job takes them.
const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);

/// What to restore, and how.
#[derive(Clone, Debug)]
pub struct RestoreOptions {
    /// The id or the number of the backup. By default that of the unfinished job, or else the newest.
    pub backup: Option<String>,
    /// The only collection to restore.
    pub collection: Option<String>,
    /// The name of `collection` in the cluster. By default its name in the backup.
    pub new_name: Option<String>,
    /// The only tenant to restore.
    pub tenant: Option<String>,
    /// The tenants to leave out, besides those that the repository excludes.
    pub excluded_tenants: Vec<String>,
    /// The shard count of a new collection. By default that of the backup.
    pub shards: Option<u32>,
    /// Its routing. By default that of the backup.
    pub routing: Option<Routing>,
    /// Its replicas per shard. By default those of the backup, or the node count if that is smaller.
    pub replicas: Option<u32>,
    /// Whether a collection may exist. Its documents that the backup also has are replaced, and its others stay.
    pub may_merge: bool,
    /// Whether a merge also replaces the documents that have had a higher external version than the backup's.
    pub ignores_external_versions: bool,
    /// The shards of the backup that are read at once.
    pub concurrency: usize,
}

impl RestoreOptions {
    /// Returns the name in the cluster of the only collection.
    fn get_target_name(&self) -> Option<&String> {
        self.new_name.as_ref().or(self.collection.as_ref())
    }

    fn create_selection(&self) -> RestoreSelection {
        let mut excluded_digests = Vec::from_iter(self.excluded_tenants.iter().map(|it| compute_tenant_digest(it)));
        excluded_digests.sort_unstable();
        excluded_digests.dedup();
        RestoreSelection { collection: self.collection.clone(), tenant: self.tenant.clone(), excluded_digests }
    }
}

/// The tenants that a restore writes.
pub(crate) struct TenantFilter {
    /// The only tenant.
    pub tenant: Option<String>,
    /// The exclusions of the command and of the repository.
    pub excluded_tenants: ExcludedTenants,
}

/// What [`restore_backup`] has done.
#[derive(Debug)]
pub struct RestoreResult {
    /// The id of the backup.
    pub backup_id: String,
    /// By its name in the cluster, each collection that was published, or the reason why its job is unfinished.
    pub collections: BTreeMap<String, Result<RestoredCollection>>,
    /// The collections that were left out, because they had been dropped from the job.
    pub dropped_names: Vec<String>,
}

/// Restores what `options` select, or continues the unfinished job that has this selection.
pub async fn restore_backup(
    client: &Client,
    repository: &Repository,
    options: &RestoreOptions,
    progress: Progress<'_>,
) -> Result<RestoreResult> {
    let jobs = list_jobs(client).await?;
    let plan = Plan::create(client, repository, options, &jobs).await?;
    let restore = Restore { client, repository, options, plan: &plan, progress };
    let mut collections = repository.run_with_lease(&plan.backup_id, restore.run_attempts()).await?;
    let alias_targets = list_aliases(client).await?.unwrap_or_default();
    for (name, outcome) in &mut collections {
        let Ok(restored) = outcome else { continue };
        let aliases = plan.collections[name].aliases.iter();
        restored.omitted_aliases = aliases.filter(|alias| alias_targets.get(*alias) != Some(name)).cloned().collect();
        if options.may_merge
            && let Err(error) = restore.finish_version_3_restore(name).await
        {
            *outcome = Err(error);
        }
    }
    Ok(RestoreResult { backup_id: plan.backup_id.clone(), collections, dropped_names: plan.dropped_names.clone() })
}

/// Returns the restore jobs that are neither finished nor ending.
async fn list_jobs(client: &Client) -> Result<Vec<RestoreJobStatus>> {
    let jobs = call_if_supported(client, async |node| node.list_restores().await).await?;
    let jobs =
        jobs.context("a restore needs cluster version 4; upgrade the cluster, or use the command of its release")?;
    Ok(jobs.into_iter().filter(|job| !job.is_ending).collect())
}

type Outcomes = BTreeMap<String, Result<RestoredCollection>>;

struct Restore<'a> {
    client: &'a Client,
    repository: &'a Repository,
    options: &'a RestoreOptions,
    plan: &'a Plan,
    progress: Progress<'a>,
}

impl Restore<'_> {
    async fn run_attempts(&self) -> Result<Outcomes> {
        let (mut replaces, mut attempt_count) = (self.plan.unfinished_job_id.clone(), 0);
        loop {
            // The new id makes the cluster refuse the writes and the publication of every earlier attempt.
            let id = format!("{:016x}", rand::random::<u64>());
            let (request, existing_names) =
                self.plan.create_request(self.client, self.repository, self.options).await?;
            let mut request = RestoreRequest { replaces, ..request };
            let jobs = if attempt_count > 0 { list_jobs(self.client).await? } else { Vec::new() };
            if let Some(job) = jobs.iter().find(|job| Some(&job.id) == request.replaces.as_ref()) {
                // An operator may have dropped or accepted a collection during the last attempt.
                request.collections.retain(|name, _| job.list_unfinished_names().contains(&name));
            }
            self.client.begin_restore(&id, &request).await?;
            (replaces, attempt_count) = (Some(id.clone()), attempt_count + 1);
            match self.run_job(&id, &request, &existing_names).await {
                Err(error) if may_have_lost_writes(&error) && attempt_count < MAX_ATTEMPTS => {}
                result => return result.context("the restore has not finished; repeat the command"),
            }
            tokio::time::sleep(ATTEMPT_INTERVAL).await;
        }
    }

    async fn run_job(&self, id: &str, request: &RestoreRequest, existing_names: &BTreeSet<String>) -> Result<Outcomes> {
        let get_write_name = &|name: &str| format_write_name(name, id);
        let mut outcomes = self.write_collections(request, existing_names, get_write_name).await?;
        loop {
            let names = list_complete_names(&outcomes);
            if names.is_empty() {
                return Ok(outcomes);
            }
            let Err(error) = self.client.publish_restore(id, names.clone()).await else { return Ok(outcomes) };
            // A collection that was dropped, or left by its alias, does not keep the others from being published.
            if error.get_code() == Some(ErrorCode::CollectionNotFound) {
                self.confirm_collections(&mut outcomes, get_write_name).await?;
            }
            if list_complete_names(&outcomes) == names {
                return Err(error.into());
            }
        }
    }

    /// Writes each collection of `request`, whether or not another one fails. Fails if the cluster has lost an
    /// acknowledged write.
    async fn write_collections(
        &self,
        request: &RestoreRequest,
        existing_names: &BTreeSet<String>,
        get_write_name: &impl Fn(&str) -> String,
    ) -> Result<Outcomes> {
        let mut outcomes = Outcomes::new();
        for name in request.collections.keys() {
            // A new collection must get every document, even one whose version a write without one has lowered.
            let is_ordered = !self.options.ignores_external_versions && existing_names.contains(name);
            outcomes.insert(name.clone(), write_collection(self, name, &get_write_name(name), is_ordered).await);
        }
        self.confirm_collections(&mut outcomes, get_write_name).await.map(|()| outcomes)
    }

    /// Makes the outcome of each collection whose writes the cluster does not confirm an error. Fails if it has lost any.
    async fn confirm_collections(
        &self,
        outcomes: &mut Outcomes,
        get_write_name: &impl Fn(&str) -> String,
    ) -> Result<()> {
        for (name, outcome) in outcomes {
            let Ok(restored) = outcome else { continue };
            let result = confirm_writes(self.client, &get_write_name(name), restored).await;
            match result.with_context(|| format!("collection \"{name}\" may be incomplete")) {
                Err(error) if may_have_lost_writes(&error) => return Err(error),
                Err(error) => *outcome = Err(error),
                Ok(()) => {}
            }
        }
        Ok(())
    }
}

fn list_complete_names(outcomes: &Outcomes) -> Vec<String> {
    outcomes.iter().filter(|(_, outcome)| outcome.is_ok()).map(|(name, _)| name.clone()).collect()
}

fn may_have_lost_writes(error: &anyhow::Error) -> bool {
    matches!(get_error_code(error), Some(ErrorCode::InvalidToken | ErrorCode::VersionConflict))
}
