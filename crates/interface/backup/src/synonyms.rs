//! The synonyms of a collection's tenants, which are one JSON object of a backup.

use anyhow::{Result, bail};
use raftsearch_client::Collection;
use raftsearch_client::model::{ErrorCode, TenantSynonyms};

use crate::chunk::EncodedObject;
use crate::{CollectionBackup, Repository, RestoreOptions};

/// Returns `None` if no tenant has synonyms.
pub(crate) async fn export_synonyms(collection: &Collection) -> Result<Option<EncodedObject>> {
    let synonyms = match collection.export_synonyms().await {
        // A node of the first release lacks the route, and its cluster has no synonyms.
        Err(error) if error.get_code() == Some(ErrorCode::NotFound) => return Ok(None),
        result => result?,
    };
    Ok((!synonyms.is_empty()).then(|| serde_json::to_vec(&synonyms)).transpose()?.map(EncodedObject::new))
}

pub(crate) async fn read_synonyms(repository: &Repository, backup: &CollectionBackup) -> Result<TenantSynonyms> {
    let Some(object) = &backup.synonyms else { return Ok(TenantSynonyms::new()) };
    Ok(serde_json::from_slice(&repository.read_object(object).await?)?)
}

/// Replaces the synonyms of each restored tenant that has any in `backup`. An invalid set does not stop the others.
pub(crate) async fn restore_synonyms(
    collection: &Collection,
    repository: &Repository,
    backup: &CollectionBackup,
    options: &RestoreOptions,
) -> Result<()> {
    let mut synonyms = read_synonyms(repository, backup).await?;
    synonyms.retain(|tenant, _| {
        options.tenant.as_ref().is_none_or(|only| only == tenant) && !options.excluded_tenants.contains_tenant(tenant)
    });
    let mut refusals = Vec::new();
    for (tenant, set) in &synonyms {
        match collection.set_synonyms(tenant, set).await {
            Err(error) if error.get_code() == Some(ErrorCode::InvalidRequest) => refusals.push((tenant, error)),
            result => result?,
        }
    }
    if let Some((tenant, error)) = refusals.first() {
        bail!("those of {} tenants were refused, first of tenant \"{tenant}\": {error}", refusals.len());
    }
    Ok(())
}
