//! Restore jobs. The JSON form of each type has the same fields.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::limits::{MAX_TENANT_BYTES, check_limit};
use crate::{CollectionId, CollectionRequest, Error, RestoreStatus, Result, check_collection_name};

/// Bounds the metadata of an unfinished restore.
pub(crate) const MAX_EXCLUSIONS: usize = 16_384;
/// A backup's id is part of a file name.
pub(crate) const MAX_BACKUP_ID_BYTES: usize = 255;
const MAX_CONTENT_HASH_BYTES: usize = 64;
const MAX_JOB_ID_BYTES: usize = 32;
/// No name of a collection or an alias has this character.
const JOB_SEPARATOR: char = '@';

/// Returns the name under which the restore job or follower `job_id` writes to the collection `name`.
pub fn format_write_name(name: &str, job_id: &str) -> String {
    format!("{name}{JOB_SEPARATOR}{job_id}")
}

/// Returns the arguments of [`format_write_name`], or `None` for any other name.
pub fn parse_write_name(write_name: &str) -> Option<(&str, &str)> {
    write_name.split_once(JOB_SEPARATOR)
}

/// Checks the `id` of a restore job or a follower, which messages call `name`.
pub(crate) fn check_writer_id(name: &str, id: &str) -> Result<()> {
    check_limit(format_args!("the byte length of {name}"), id.len(), MAX_JOB_ID_BYTES)?;
    if id.is_empty() || !id.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
        return Err(Error::invalid_request(format!("{name} is {id:?}, but must consist of ASCII letters and digits")));
    }
    Ok(())
}

/// The part of a backup that a restore was asked for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RestoreSelection {
    /// The only collection, by its name in the backup.
    pub collection: Option<String>,
    /// The only tenant.
    pub tenant: Option<String>,
    /// The first 64 bits of the SHA-256 of each tenant that the command excludes, in ascending order.
    #[serde(default)]
    pub excluded_digests: Vec<u64>,
}

impl RestoreSelection {
    /// Returns the status of a collection during this restore from the collection `source` of `backup`.
    pub fn create_status(&self, backup: &str, source: CollectionId) -> RestoreStatus {
        RestoreStatus {
            source,
            backup: Some(backup.to_owned()),
            is_single_collection: self.collection.is_some(),
            tenant: self.tenant.clone(),
            excluded_digests: self.excluded_digests.clone(),
            is_finished: false,
        }
    }
}

/// One collection of a restore request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestoreTargetRequest {
    /// The settings with which the collection is created, unless it exists.
    pub settings: CollectionRequest,
    /// The id of the collection that was backed up, or a random one if the restore leaves out tenants.
    #[schema(value_type = u64)]
    pub source: CollectionId,
    /// Identifies the data that the job writes. A hidden collection of the replaced job is kept only if it is equal.
    pub content_hash: String,
    /// The aliases that the collection gets when it is published, unless their names are in use.
    #[serde(default)]
    pub aliases: Vec<String>,
    /// Whether the collection exists without a document. Backups then leave it out until it is published.
    #[serde(default)]
    pub is_empty: bool,
}

/// A request to begin a restore job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestoreRequest {
    /// The id of the backup.
    pub backup: String,
    /// The part of the backup.
    pub selection: RestoreSelection,
    /// The collections to write, by their names in the cluster.
    pub collections: BTreeMap<String, RestoreTargetRequest>,
    /// Whether a collection may exist. The job then writes to it while it serves requests.
    #[serde(default)]
    pub may_merge: bool,
    /// The id of the unfinished job that this one continues. That job ends.
    pub replaces: Option<String>,
}

impl RestoreRequest {
    /// Checks the request of the job `job_id`, as far as that does not depend on the cluster.
    pub fn check(&self, job_id: &str) -> Result<()> {
        check_writer_id("the restore job's `id`", job_id)?;
        if self.collections.is_empty() {
            return Err(Error::invalid_request("`collections` is empty"));
        }
        let RestoreSelection { collection, tenant, excluded_digests } = &self.selection;
        check_limit("the byte length of `backup`", self.backup.len(), MAX_BACKUP_ID_BYTES)?;
        check_limit("the byte length of `selection.tenant`", tenant.as_ref().map_or(0, String::len), MAX_TENANT_BYTES)?;
        check_limit("the length of `selection.excluded_digests`", excluded_digests.len(), MAX_EXCLUSIONS)?;
        for (name, target) in &self.collections {
            target.aliases.iter().chain([name]).chain(collection).try_for_each(|name| check_collection_name(name))?;
            check_limit("the byte length of `content_hash`", target.content_hash.len(), MAX_CONTENT_HASH_BYTES)?;
            target.settings.check()?;
        }
        Ok(())
    }
}

/// The state of one collection of a restore job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RestoreTargetState {
    /// The job has created the collection, and no request finds it by its name.
    Hidden,
    /// The collection existed, and serves requests while the job writes to it.
    Merging,
    /// The collection is complete.
    Published,
}

/// An unfinished restore job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RestoreJobStatus {
    /// The job's id.
    pub id: String,
    /// The id of the backup.
    pub backup: String,
    /// The part of the backup.
    pub selection: RestoreSelection,
    /// The state of each collection, by its name in the cluster.
    pub collections: BTreeMap<String, RestoreTargetState>,
    /// Whether the job accepts no more requests, but its earlier ones may still write to `collections`. The cluster
    /// ends such a job by itself, once their shards are available.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_ending: bool,
}

impl RestoreJobStatus {
    /// Returns the names of the collections that are not published.
    pub fn list_unfinished_names(&self) -> Vec<&String> {
        let unfinished = self.collections.iter().filter(|(_, state)| **state != RestoreTargetState::Published);
        unfinished.map(|(name, _)| name).collect()
    }

    /// Returns a message that names the job and the ways to end it.
    pub fn describe(&self) -> String {
        if self.is_ending {
            let names = self.list_unfinished_names();
            return format!("the restore job {} ends once each shard of {names:?} accepts writes", self.id);
        }
        format!(
            "the restore of backup {} to the collections {:?} has not finished; if its command has stopped, repeat that \
             or run `raftsearch cancel-restore {}`",
            self.backup,
            self.list_unfinished_names(),
            self.id
        )
    }
}

/// The unfinished restore jobs of a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RestoreJobList {
    /// The jobs.
    pub restores: Vec<RestoreJobStatus>,
    /// The other jobs that read or write a collection of the API key, with only its collections and no selection. It is omitted if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub partial_restores: Vec<RestoreJobStatus>,
}

/// A request to publish collections of a restore job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestorePublication {
    /// The names of the collections that the job has written completely.
    pub collections: Vec<String>,
}
