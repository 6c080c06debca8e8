//! Decides which names a backup must hold, while collections, aliases and restore jobs change.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use raftsearch_client::Client;
use raftsearch_client::model::RestoreTargetState;

use crate::{CollectionBackup, call_if_supported, list_aliases};

/// The restores that were unfinished at some time during a backup.
#[derive(Debug, Default)]
pub struct UnfinishedRestores {
    /// The selected collections that were left out, because they have only a part of a restore.
    pub omitted_collections: BTreeSet<String>,
    /// The collections that were stored during a merge.
    pub merging_collections: BTreeSet<String>,
    /// The backups of the cluster's jobs.
    pub backup_ids: BTreeSet<String>,
}

/// The names of a cluster at about one time.
pub(crate) struct Listing {
    /// The selected names, without those of hidden collections.
    pub names: Vec<String>,
    /// It is empty unless `may_list_aliases`.
    aliases: BTreeMap<String, String>,
    may_list_aliases: bool,
}

impl Listing {
    /// Lists `selected_names`, or all names if that is empty, and adds the cluster's jobs to `restores`.
    pub async fn fetch(client: &Client, selected_names: &[String], restores: &mut UnfinishedRestores) -> Result<Self> {
        // The jobs are read first, so that a collection which is published meanwhile is in one of the two lists.
        let jobs = call_if_supported(client, async |node| node.list_related_restores().await).await?;
        let jobs = Vec::from_iter(jobs.into_iter().flatten().filter(|job| !job.is_ending));
        let is_all = selected_names.is_empty();
        let mut names = if is_all { client.list_reachable_names().await? } else { selected_names.to_vec() };
        let aliases = list_aliases(client).await?;
        ensure!(
            !names.is_empty() || !jobs.is_empty() || aliases.is_some(),
            "the API key allows no existing collection; name an alias with --collection"
        );
        let (may_list_aliases, aliases) = (aliases.is_some(), aliases.unwrap_or_default());
        let resolve_name = |name| aliases.get(name).unwrap_or(name);
        for (target, state) in jobs.iter().flat_map(|job| &job.collections) {
            match state {
                RestoreTargetState::Hidden if is_all || names.contains(target) => {
                    restores.omitted_collections.insert(target.clone());
                }
                // A node of release 0.4.0 omits `restoring_backups` from a collection's description.
                RestoreTargetState::Merging => {
                    let merging = names.iter().filter(|name| resolve_name(name) == resolve_name(target));
                    restores.merging_collections.extend(merging.cloned());
                }
                _ => {}
            }
        }
        restores.backup_ids.extend(jobs.iter().map(|job| job.backup.clone()));
        names.retain(|name| !restores.omitted_collections.contains(name));
        Ok(Self { names, aliases, may_list_aliases })
    }

    /// Returns the names that `collections` lacks, although this listing and `last` both have them, or both have an alias
    /// that has moved there from a collection which `collections` lacks too.
    pub fn list_missing_names(&self, last: &Self, collections: &BTreeMap<String, CollectionBackup>) -> Vec<String> {
        let lost_aliases = self.aliases.iter().filter(|(_, target)| !collections.contains_key(*target));
        let new_targets = lost_aliases.filter_map(|(alias, _)| last.aliases.get(alias));
        let expected = BTreeSet::from_iter(self.names.iter().chain(new_targets));
        // Any new name may be an alias that has left a dropped collection.
        let is_any_expected = !self.may_list_aliases && self.names.iter().any(|name| !collections.contains_key(name));
        let is_missing =
            |name: &&String| (is_any_expected || expected.contains(name)) && !collections.contains_key(*name);
        last.names.iter().filter(is_missing).cloned().collect()
    }

    /// Gives each alias to its collection in this listing, or to that in `last` if `collections` lacks the first.
    pub fn assign_aliases(&self, last: &Self, collections: &mut BTreeMap<String, CollectionBackup>) {
        let all_aliases = last.aliases.iter().chain(&self.aliases);
        let targets = BTreeMap::from_iter(all_aliases.filter(|(_, target)| collections.contains_key(*target)));
        for (alias, target) in targets {
            // A dropped collection's name may have become an alias.
            if !collections.contains_key(alias) {
                collections.entry(target.clone()).and_modify(|backup| backup.aliases.push(alias.clone()));
            }
        }
    }
}
