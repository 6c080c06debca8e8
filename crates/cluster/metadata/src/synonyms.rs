//! Stores the synonyms of each collection's tenants.

use std::collections::BTreeMap;
use std::sync::Arc;

use raftsearch_model::limits::{MAX_CLUSTER_SYNONYM_BYTES, check_limit};
use raftsearch_model::{CollectionId, FormatVersion, LogIndex, Result, SynonymSet, TenantSynonyms};
use serde::{Deserialize, Serialize};

use crate::{ClusterState, Outcome};

/// All synonyms of a cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SynonymStore {
    /// By the collection's name, which outlives a reindex.
    pub collections: BTreeMap<String, Arc<TenantSynonyms>>,
    byte_count: usize,
    /// The log index of the last change.
    pub last_index: LogIndex,
}

/// Replaces the synonyms of one tenant.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SynonymChange {
    /// The collection.
    pub collection: CollectionId,
    /// The tenant, or the empty string in a collection that has none.
    pub tenant: String,
    /// The new synonyms.
    pub set: Arc<SynonymSet>,
    /// The index of the state that was planned on. A late duplicate must not undo a later change.
    pub base_index: LogIndex,
}

fn count_bytes(tenant: &str, set: &SynonymSet) -> usize {
    if set.rules.is_empty() { 0 } else { tenant.len() + set.get_byte_count() }
}

impl SynonymStore {
    /// Returns the synonyms of `tenant` in the collection called `name`, if it has any.
    pub fn find_set(&self, name: &str, tenant: &str) -> Option<&Arc<SynonymSet>> {
        self.collections.get(name)?.get(tenant)
    }

    pub(crate) fn remove_collection(&mut self, name: &str) {
        let tenants = self.collections.remove(name).unwrap_or_default();
        self.byte_count -= tenants.iter().map(|(tenant, set)| count_bytes(tenant, set)).sum::<usize>();
    }
}

impl ClusterState {
    /// Returns an index after which the synonyms of `tenant` have changed in no live collection. A drop removes them too.
    pub fn get_synonyms_index(&self, tenant: &str) -> LogIndex {
        let change_index = self.synonym_indexes.get_index(tenant, self.synonyms.last_index);
        change_index.max(self.last_drop_index)
    }

    pub(crate) fn set_synonyms(&mut self, change: SynonymChange, index: LogIndex) -> Result<Outcome> {
        let SynonymChange { collection: id, tenant, set, base_index } = change;
        let collection = self.find_undropped_generation(id).cloned();
        // Its proposer has checked the roles.
        let role_index = collection.as_ref().map_or(0, |collection| self.get_role_index(&collection.name));
        let store = &mut self.synonyms;
        let last_index = self.synonym_indexes.get_index(&tenant, store.last_index);
        // The change may be that of a restore job that has ended, or whose alias has moved.
        let job_index =
            if self.version >= FormatVersion::V5 { self.last_settings_index.max(self.last_alias_index) } else { 0 };
        let Some(collection) = collection.filter(|_| base_index >= last_index.max(job_index).max(role_index)) else {
            return Ok(Outcome::Outdated);
        };
        let old_bytes = store.find_set(&collection.name, &tenant).map_or(0, |old| count_bytes(&tenant, old));
        let byte_count = store.byte_count - old_bytes + count_bytes(&tenant, &set);
        check_limit("the byte size of the cluster's synonyms", byte_count, MAX_CLUSTER_SYNONYM_BYTES)?;
        if self.version >= FormatVersion::V3 {
            self.synonym_indexes.record_change(&tenant, index, store.last_index);
        }
        (store.byte_count, store.last_index) = (byte_count, index);
        let tenants = Arc::make_mut(store.collections.entry(collection.name.clone()).or_default());
        match set.rules.is_empty() {
            true => tenants.remove(&tenant),
            false => tenants.insert(tenant, set),
        };
        Ok(Outcome::Done)
    }
}

#[cfg(test)]
mod tests {
    use raftsearch_model::{CollectionRequest, RestoreRequest, RestoreTargetRequest};

    use super::*;
    use crate::{Command, RestoreCommand, plan_collection, plan_restore};

    #[test]
    fn change_is_outdated_by_the_end_of_a_restore_job() {
        let mut state =
            ClusterState { version: FormatVersion::V5, ..ClusterState::create_initial([(1, String::new(), 1)]) };
        let collection = plan_collection(&state, 1, "tickets", CollectionRequest::new(1), 1, |_| true).unwrap();
        state.apply_command(1, Command::CreateCollection { collection, base_index: 0 }).unwrap();
        state.index = 1;
        let target = RestoreTargetRequest {
            settings: CollectionRequest::new(1),
            source: 0,
            content_hash: String::new(),
            aliases: Vec::new(),
            is_empty: false,
        };
        let request =
            RestoreRequest { collections: [("tickets".into(), target)].into(), may_merge: true, ..Default::default() };
        let begin = plan_restore(&state, "job", &request, |_, _, _| unreachable!()).unwrap();
        assert_eq!(state.apply_command(2, Command::Restore(begin)), Ok(Outcome::Done));
        assert_eq!(state.apply_command(3, Command::Restore(RestoreCommand::Cancel("job".into()))), Ok(Outcome::Done));
        for (base_index, expected) in [(2, Outcome::Outdated), (3, Outcome::Done)] {
            let change = SynonymChange { collection: 1, tenant: String::new(), set: Arc::default(), base_index };
            assert_eq!(state.set_synonyms(change, 4), Ok(expected));
        }
    }

    #[test]
    fn change_is_outdated_only_by_its_own_tenant() {
        let mut state =
            ClusterState { version: FormatVersion::V3, ..ClusterState::create_initial([(1, String::new(), 1)]) };
        let collection = plan_collection(&state, 1, "tickets", CollectionRequest::new(1), 1, |_| true).unwrap();
        state.apply_command(1, Command::CreateCollection { collection, base_index: 0 }).unwrap();
        for (index, tenant, expected) in
            [(2, "acme", Outcome::Done), (3, "globex", Outcome::Done), (4, "acme", Outcome::Outdated)]
        {
            let change = SynonymChange { collection: 1, tenant: tenant.into(), set: Arc::default(), base_index: 1 };
            assert_eq!(state.set_synonyms(change, index), Ok(expected));
            let alias_change = Command::SetAlias { alias: tenant.into(), collection: Some(1), base_index: 1 };
            assert_eq!(state.apply_command(index, alias_change), Ok(expected));
            state = ClusterState::decode(&state.encode()).unwrap();
        }
    }
}
