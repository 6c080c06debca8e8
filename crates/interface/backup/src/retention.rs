//! Deletes old backups, from the content of the repository alone.
//!
//! A collection's backup is *surplus* once enough newer ones exist. It expires when a grace period has passed both since
//! retention first found it surplus, and since a restore last renewed the *lease* of its manifest. The backup of an
//! unfinished restore job of the cluster is never surplus.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use anyhow::Result;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use serde::de::DeserializeOwned;

use crate::repository::{get_manifest_path, get_object_path};
use crate::{Manifest, Repository, UnfinishedRestores};

const SURPLUS_FILE: &str = "surplus.json";
const LEASES: &str = "leases";
const LEASE_RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
/// A restore waits no longer for the upload of a file that it does not need.
const OPTIONAL_UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// By backup id and collection, the Unix time in seconds at which retention first found it surplus.
type SurplusTimes = BTreeMap<String, BTreeMap<String, i64>>;

/// What [`Repository::delete_old_backups`] has done.
#[derive(Debug)]
pub struct RetentionResult {
    /// The backups that were deleted.
    pub deleted_count: usize,
    /// The backups with a surplus collection that has not expired.
    pub surplus_count: usize,
    /// By collection, the ids of the older backups that retention has not counted, newest first. They are outside the
    /// series of the new backup, or an unfinished restore may need them.
    pub exempt_backups: BTreeMap<String, Vec<String>>,
    /// Whether the bucket has versioning, and so keeps the content of a deleted file.
    pub keeps_deleted_files: bool,
}

impl Repository {
    /// Deletes the objects that no manifest needs.
    pub async fn delete_unused_objects(&self) -> Result<()> {
        let mut unused_names = BTreeSet::from_iter(self.list_objects().await?);
        for id in self.list_backups().await? {
            self.read_manifest(&id).await?.iter_objects().for_each(|object| _ = unused_names.remove(&object.name));
        }
        self.delete_objects(&unused_names).await
    }

    async fn delete_objects(&self, names: &BTreeSet<String>) -> Result<()> {
        self.delete_temporary_files()?;
        self.delete_paths(names.iter().map(|name| get_object_path(name)).collect()).await
    }

    /// Takes all but the newest `kept_count` backups of each collection of `newest` as surplus, and removes those whose
    /// `grace_period` has passed. Then deletes the manifests that hold nothing and the objects that no manifest needs.
    pub async fn delete_old_backups(
        &self,
        newest: &Manifest,
        restores: &UnfinishedRestores,
        kept_count: usize,
        grace_period: Duration,
    ) -> Result<RetentionResult> {
        let now = jiff::Timestamp::now().as_second();
        let has_expired = |time: i64| u64::try_from(now.saturating_sub(time)).unwrap_or(0) >= grace_period.as_secs();
        let earlier_times: SurplusTimes = self.read_json(&SURPLUS_FILE.into()).await?.unwrap_or_default();
        let mut unused_names = BTreeSet::from_iter(self.list_objects().await?);
        let mut backup_counts: HashMap<&String, usize> = newest.collections.keys().map(|name| (name, 0)).collect();
        // A half-merged backup displaces no whole one.
        backup_counts.retain(|name, _| !restores.merging_collections.contains(*name));
        let mut exempt_backups = BTreeMap::<String, Vec<String>>::new();
        let (mut surplus_times, mut reduced_manifests, mut empty_ids) = (SurplusTimes::new(), Vec::new(), Vec::new());
        for id in self.list_backups().await?.into_iter().rev() {
            let mut manifest = self.read_manifest(&id).await?;
            let lease_time: i64 = self.read_json(&get_lease_path(&id)).await?.unwrap_or(0);
            let collection_count = manifest.collections.len();
            // A backup that has lost the lock deletes its unconfirmed manifest when it reconnects.
            let is_counted = !manifest.is_unconfirmed || id == newest.id;
            manifest.collections.retain(|name, backup| {
                let earlier_time = earlier_times.get(&id).and_then(|times| times.get(name)).copied();
                let mut record_time = |time| surplus_times.entry(id.clone()).or_default().insert(name.clone(), time);
                let mut record_exemption = || exempt_backups.entry(name.clone()).or_default().push(id.clone());
                let Some(count) = backup_counts.get_mut(name) else {
                    // The next backup of that collection decides, and needs the time.
                    earlier_time.map(record_time);
                    if id != newest.id {
                        record_exemption();
                    }
                    return true;
                };
                let newer_count = *count;
                *count += usize::from(is_counted && !backup.is_half_merged);
                let is_in_series = Some(&id) >= newest.collections[name].first_backup.as_ref();
                if is_in_series && newer_count < kept_count {
                    return true;
                }
                if !is_in_series || restores.backup_ids.contains(&id) {
                    record_exemption();
                    return true;
                }
                let surplus_time = earlier_time.unwrap_or(now);
                if has_expired(surplus_time.max(lease_time)) {
                    return false;
                }
                record_time(surplus_time);
                true
            });
            manifest.iter_objects().for_each(|object| _ = unused_names.remove(&object.name));
            if manifest.collections.is_empty() && id != newest.id {
                empty_ids.push(id);
            } else if manifest.collections.len() < collection_count {
                reduced_manifests.push(manifest);
            }
        }
        // While versioning is suspended, only the older files have a version.
        let mut keeps_deleted_files = false;
        for id in empty_ids.last().into_iter().chain([&newest.id]) {
            keeps_deleted_files |= self.has_version_id(&get_manifest_path(id)).await?;
        }
        if surplus_times != earlier_times {
            self.write_file(&SURPLUS_FILE.into(), serde_json::to_vec(&surplus_times)?).await?;
        }
        for manifest in &reduced_manifests {
            self.replace_manifest(manifest).await?;
        }
        self.delete_paths(empty_ids.iter().map(|id| get_manifest_path(id)).collect()).await?;
        // The directory of the leases belongs to the user who ran the first restore.
        self.delete_paths(empty_ids.iter().map(|id| get_lease_path(id)).collect()).await.ok();
        self.delete_objects(&unused_names).await?;
        Ok(RetentionResult {
            deleted_count: empty_ids.len(),
            surplus_count: surplus_times.len(),
            exempt_backups,
            keeps_deleted_files,
        })
    }

    /// Runs `task`, and meanwhile keeps the backup `id` from expiring if the repository is writable.
    pub(crate) async fn run_with_lease<T>(&self, id: &str, task: impl Future<Output = T>) -> T {
        let renew_lease = async || {
            self.try_write_file(&get_lease_path(id), jiff::Timestamp::now().as_second().to_string()).await;
        };
        renew_lease().await;
        let renew_periodically = async {
            loop {
                tokio::time::sleep(LEASE_RENEWAL_INTERVAL).await;
                renew_lease().await;
            }
        };
        tokio::select! { result = task => result, result = renew_periodically => result }
    }

    /// S3 reports the version id `null` for a file that was written without versioning.
    async fn has_version_id(&self, path: &Path) -> Result<bool> {
        let file = self.retry_request(|| self.store.get(path)).await?;
        Ok(file.meta.version.is_some_and(|id| id != "null"))
    }

    /// Writes a file, unless the repository is read-only, full or slow. Returns whether it did.
    async fn try_write_file(&self, path: &Path, content: String) -> bool {
        matches!(tokio::time::timeout(OPTIONAL_UPLOAD_TIMEOUT, self.store.put(path, content.into())).await, Ok(Ok(_)))
    }

    /// Returns `None` if the file is missing or damaged.
    async fn read_json<T: DeserializeOwned>(&self, path: &Path) -> Result<Option<T>> {
        Ok(self.read_file(path).await?.and_then(|content| serde_json::from_slice(&content).ok()))
    }
}

fn get_lease_path(id: &str) -> Path {
    Path::from_iter([LEASES, id])
}
