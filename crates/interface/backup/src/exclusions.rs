//! The tenants that no restore from a repository writes.
//!
//! Each is an empty file, named by a hash, so that the repository need not keep the tenant's name.

use std::collections::{BTreeSet, HashSet};

use anyhow::Result;
use object_store::ObjectStoreExt;
use object_store::path::Path;

use crate::Repository;
use crate::repository::compute_checksum;

const EXCLUSIONS: &str = "excluded-tenants";

/// The tenants to leave out of one restore.
#[derive(Clone, Debug, Default)]
pub struct ExcludedTenants(HashSet<String>);

impl ExcludedTenants {
    /// Adds `tenant`.
    pub fn insert_tenant(&mut self, tenant: &str) {
        self.0.insert(compute_checksum(tenant.as_bytes()));
    }

    pub(crate) fn contains_tenant(&self, tenant: &str) -> bool {
        !self.0.is_empty() && self.0.contains(&compute_checksum(tenant.as_bytes()))
    }

    /// Returns the [`raftsearch_client::model::compute_tenant_digest`] of each tenant.
    pub(crate) fn list_digests(&self) -> BTreeSet<u64> {
        self.0.iter().filter_map(|checksum| u64::from_str_radix(checksum.get(..16)?, 16).ok()).collect()
    }

    /// Returns those of `tenants` that are excluded.
    pub(crate) fn select_tenants<'a>(&self, tenants: impl Iterator<Item = &'a String>) -> BTreeSet<String> {
        BTreeSet::from_iter(tenants).into_iter().filter(|tenant| self.contains_tenant(tenant)).cloned().collect()
    }
}

impl Repository {
    /// Makes every later restore leave out `tenant`, from all collections and backups.
    pub async fn exclude_tenant(&self, tenant: &str) -> Result<()> {
        self.write_file(&get_exclusion_path(tenant), Vec::new()).await
    }

    /// Undoes [`Repository::exclude_tenant`]. Returns whether `tenant` was excluded.
    pub async fn include_tenant(&self, tenant: &str) -> Result<bool> {
        let (path, mut was_excluded) = (get_exclusion_path(tenant), false);
        for series in self.iterate_series() {
            if series.list_directory(EXCLUSIONS).await?.contains(&compute_checksum(tenant.as_bytes())) {
                series.retry_request(|| series.store.delete(&path)).await?;
                was_excluded = true;
            }
        }
        Ok(was_excluded)
    }

    /// Returns the tenants of [`Repository::exclude_tenant`].
    pub async fn read_excluded_tenants(&self) -> Result<ExcludedTenants> {
        let mut excluded = ExcludedTenants::default();
        for series in self.iterate_series() {
            excluded.0.extend(series.list_directory(EXCLUSIONS).await?);
        }
        Ok(excluded)
    }

    fn iterate_series(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(self.other_series.as_deref())
    }
}

fn get_exclusion_path(tenant: &str) -> Path {
    Path::from_iter([EXCLUSIONS, &compute_checksum(tenant.as_bytes())])
}
