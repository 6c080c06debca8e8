//! The synonyms of a collection's tenants, which are one JSON object of a backup.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use raftsearch_analyzer::Analyzer;
use raftsearch_client::Client;
use raftsearch_client::model::{ErrorCode, SynonymRule, SynonymSet, TenantSynonyms};
use raftsearch_textquery::SynonymMap;

use crate::chunk::EncodedObject;
use crate::restore::TenantFilter;
use crate::{CollectionBackup, Repository, call_if_supported};

const CONCURRENT_REMOVALS: usize = 16;

/// Returns `None` if no tenant has synonyms.
pub(crate) async fn export_synonyms(client: &Client, name: &str) -> Result<Option<EncodedObject>> {
    let export = async |node: &Client| node.open_collection(name).export_synonyms().await;
    let synonyms = call_if_supported(client, export).await?.unwrap_or_default();
    Ok((!synonyms.is_empty()).then(|| serde_json::to_vec(&synonyms)).transpose()?.map(EncodedObject::new))
}

pub(crate) async fn read_synonyms(repository: &Repository, backup: &CollectionBackup) -> Result<TenantSynonyms> {
    let Some(object) = &backup.synonyms else { return Ok(TenantSynonyms::new()) };
    Ok(serde_json::from_slice(&repository.read_object(object).await?)?)
}

/// Removes the synonyms of those `tenants` that have none in `backup` from `collection`, through `write_name`.
pub(crate) async fn remove_synonyms(
    client: &Client,
    collection: &str,
    write_name: &str,
    repository: &Repository,
    backup: &CollectionBackup,
    mut tenants: BTreeSet<String>,
) -> Result<()> {
    let stored = read_synonyms(repository, backup).await?;
    tenants.retain(|tenant| !stored.contains_key(tenant));
    // The listing only saves requests. An API key without `search` may not read it, and a hidden collection has none.
    match client.open_collection(collection).export_synonyms().await {
        Ok(current) => tenants.retain(|tenant| current.contains_key(tenant)),
        Err(_) if crate::find_collection(client, collection).await?.is_none() => return Ok(()),
        Err(_) => {}
    }
    let (target, empty_set) = (client.open_collection(write_name), SynonymSet::default());
    let removals = stream::iter(&tenants).map(|tenant| target.set_synonyms(tenant, &empty_set));
    Ok(removals.buffer_unordered(CONCURRENT_REMOVALS).try_collect().await?)
}

/// Replaces the synonyms of each restored tenant that has any in `backup`. An invalid set does not stop the others.
/// Returns the number of entries that were left out because the collection's analyzer finds no word in them.
pub(crate) async fn restore_synonyms(
    client: &Client,
    name: &str,
    repository: &Repository,
    backup: &CollectionBackup,
    filter: &TenantFilter,
) -> Result<usize> {
    let mut synonyms = read_synonyms(repository, backup).await?;
    synonyms.retain(|tenant, _| {
        filter.tenant.as_ref().is_none_or(|only| only == tenant) && !filter.excluded_tenants.contains_tenant(tenant)
    });
    let settings = client.get_collection(name).await?.settings;
    let analyzer = Analyzer::new(&settings.analyzer, settings.analyzer_version)?;
    let (mut refusals, mut omitted_count) = (Vec::new(), 0);
    for (tenant, set) in &synonyms {
        let mut set = SynonymSet::clone(set);
        for entries in set.rules.iter_mut().flat_map(|rule| [&mut rule.terms, &mut rule.also_finds]) {
            omitted_count += entries.extract_if(.., |entry| !is_accepted(analyzer, entry)).count();
        }
        set.rules.retain(|rule| !rule.terms.is_empty() && rule.iterate_entries().count() > 1);
        match client.open_collection(name).set_synonyms(tenant, &set).await {
            Err(error) if error.get_code() == Some(ErrorCode::InvalidRequest) => refusals.push((tenant, error)),
            result => result?,
        }
    }
    if let Some((tenant, error)) = refusals.first() {
        bail!("those of {} tenants were refused, first of tenant \"{tenant}\": {error}", refusals.len());
    }
    Ok(omitted_count)
}

fn is_accepted(analyzer: Analyzer, entry: &str) -> bool {
    let rule = SynonymRule { terms: vec![entry.to_owned()], also_finds: Vec::new() };
    SynonymMap::check_entries(analyzer, &SynonymSet { rules: vec![rule] }).is_ok()
}
