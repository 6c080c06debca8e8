//! Copies aliases to a standby cluster.

use std::collections::BTreeSet;

use raftsearch_client::{Client, ClientError, Result};
use raftsearch_model::{ErrorCode, FollowerState, RoleStatus};

/// Gives the standbys among the collections `names` the aliases that they have in `source`. An alias waits for the first copy
/// of its collection, and never leaves a primary, or a standby that has diverged. Keys with `collections` copy none.
pub async fn copy_aliases(source: &Client, target: &Client, names: &[String]) -> Result<()> {
    let (expected, actual) = match futures::try_join!(source.list_aliases(), target.list_aliases()) {
        Err(error) if error.get_code() == Some(ErrorCode::Forbidden) => return Ok(()),
        aliases => aliases?,
    };
    let is_current = async |name: Option<&String>| {
        let Some(name) = name else { return Ok(true) };
        if !names.contains(name) {
            return Ok(false);
        }
        // A dropped source has no aliases, which says nothing about its standby.
        let (RoleStatus { role, progress, .. }, _) =
            match futures::try_join!(target.get_role(name, None), source.get_role(name, None)) {
                Err(error) if error.get_code() == Some(ErrorCode::CollectionNotFound) => return Ok(false),
                statuses => statuses?,
            };
        let is_complete =
            progress.is_some_and(|it| matches!(it.state, FollowerState::Following | FollowerState::Comparing));
        Ok::<_, ClientError>(!role.is_primary() && is_complete)
    };
    for alias in BTreeSet::from_iter(expected.keys().chain(actual.keys())) {
        let (new_name, old_name) = (expected.get(alias), actual.get(alias));
        let may_leave = async || {
            Ok::<_, ClientError>(match (old_name, new_name) {
                (Some(old_name), Some(_)) => !target.get_role(old_name, None).await?.role.is_primary(),
                _ => is_current(old_name).await?,
            })
        };
        if new_name != old_name && is_current(new_name).await? && may_leave().await? {
            match new_name {
                Some(name) => target.set_alias(alias, name).await?,
                None => target.remove_alias(alias).await?,
            }
        }
    }
    Ok(())
}
