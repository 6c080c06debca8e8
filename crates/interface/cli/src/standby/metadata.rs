//! Copies what belongs to no single collection: aliases and API keys.
//!
//! The caller must know that `source` is the cluster whose history the standbys have.

use std::collections::{BTreeMap, BTreeSet};

use raftsearch_client::{Client, Result};
use raftsearch_model::json::{KeyExportRequestJson, KeyImportJson};
use raftsearch_model::{ErrorCode, UnconfirmedCause};

/// Returns `None` if the API key does not allow the request of `result`.
pub fn ignore_forbidden<T>(result: Result<T>) -> Result<Option<T>> {
    result.map(Some).or_else(|error| if error.get_code() == Some(ErrorCode::Forbidden) { Ok(None) } else { Err(error) })
}

/// Gives the collections `names` of `target` the aliases that they have in `source`, and returns those. No alias leaves another
/// collection that is a primary.
pub async fn copy_aliases(source: &Client, target: &Client, names: &[String]) -> Result<Vec<String>> {
    let (expected, actual) = futures::try_join!(source.list_aliases(), target.list_aliases())?;
    for (alias, _) in actual.iter().filter(|(alias, name)| names.contains(name) && !expected.contains_key(*alias)) {
        target.remove_alias(alias).await?;
    }
    let mut aliases = Vec::new();
    for (alias, name) in expected.into_iter().filter(|(_, name)| names.contains(name)) {
        match actual.get(&alias) {
            Some(old_name) if *old_name == name => {}
            Some(old_name) if !names.contains(old_name) && target.get_role(old_name, None).await?.role.is_primary() => {
                continue;
            }
            _ => target.set_alias(&alias, &name).await?,
        }
        aliases.push(alias);
    }
    Ok(aliases)
}

/// Imports the keys of `source` that `selection` names, and confirms them if `confirms`. If it names all, the copied keys that
/// `source` no longer has are revoked. Returns the ids of the keys that cannot be copied.
pub async fn copy_keys(
    source: &Client,
    target: &Client,
    selection: KeyExportRequestJson,
    confirms: bool,
) -> Result<Vec<String>> {
    let is_complete = selection.tenant.is_none() && selection.collections.is_none();
    let actual = BTreeMap::from_iter(target.list_keys().await?.into_iter().map(|key| (key.id.clone(), key)));
    let mut export = source.export_keys(selection).await?;
    let is_unconfirmed = |id: &&String| confirms && actual.get(*id).is_none_or(|key| !key.unconfirmed.is_empty());
    let confirm = export.keys.iter().map(|key| &key.id).filter(is_unconfirmed).cloned().collect();
    let expected_ids = BTreeSet::from_iter(export.keys.iter().map(|key| &key.id).chain(&export.omitted));
    for key in actual.values().filter(|key| is_complete && key.is_copied && !expected_ids.contains(&key.id)) {
        target.revoke_key(&key.id).await?;
    }
    export.keys.retain(|key| actual.get(&key.id).is_none_or(|key| !key.is_copied));
    target.import_keys(KeyImportJson { keys: export.keys, confirm }).await?;
    Ok(export.omitted)
}

/// Returns the ids of the imported keys of `target` that nobody has confirmed.
pub async fn list_imported_keys(target: &Client) -> Result<Vec<String>> {
    let keys = target.list_keys().await?.into_iter();
    Ok(keys.filter(|key| key.unconfirmed.contains(&UnconfirmedCause::Imported)).map(|key| key.id).collect())
}
