//! Stores the synonyms of each collection's tenants.

use std::collections::BTreeMap;
use std::sync::Arc;

use raftsearch_model::limits::{MAX_CLUSTER_SYNONYM_BYTES, check_limit};
use raftsearch_model::{CollectionId, LogIndex, Result, SynonymSet, TenantSynonyms};
use serde::{Deserialize, Serialize};

use crate::{ClusterState, Outcome};

/// All synonyms of a cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SynonymStore {
    /// By the collection's name, which outlives a reindex.
    pub collections: BTreeMap<String, Arc<TenantSynonyms>>,
    byte_count: usize,
    /// The log index of the last change.
    last_index: LogIndex,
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
    pub(crate) fn set_synonyms(&mut self, change: SynonymChange, index: LogIndex) -> Result<Outcome> {
        let SynonymChange { collection: id, tenant, set, base_index } = change;
        let store = &mut self.extension.synonyms;
        let collection = self.collections.values().find(|collection| collection.id == id && !collection.is_dropping);
        let Some(collection) = collection.filter(|_| base_index >= store.last_index) else {
            return Ok(Outcome::Outdated);
        };
        let old_bytes = store.find_set(&collection.name, &tenant).map_or(0, |old| count_bytes(&tenant, old));
        let byte_count = store.byte_count - old_bytes + count_bytes(&tenant, &set);
        check_limit("the byte size of the cluster's synonyms", byte_count, MAX_CLUSTER_SYNONYM_BYTES)?;
        (store.byte_count, store.last_index) = (byte_count, index);
        let tenants = Arc::make_mut(store.collections.entry(collection.name.clone()).or_default());
        match set.rules.is_empty() {
            true => tenants.remove(&tenant),
            false => tenants.insert(tenant, set),
        };
        Ok(Outcome::Done)
    }
}
