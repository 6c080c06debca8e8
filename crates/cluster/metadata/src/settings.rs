//! Changes the settings that no shard's state depends on.

use std::sync::Arc;

use raftsearch_model::{CollectionId, CollectionSettings, Error, LogIndex, Result, SettingsUpdate};

use crate::{ClusterState, Collection, Outcome};

impl ClusterState {
    /// Returns the settings in the descriptors of the shards of `collection`, which never change.
    pub fn get_founding_settings<'a>(&'a self, collection: &'a Collection) -> &'a CollectionSettings {
        self.founding_settings.get(&collection.id).map_or(&collection.settings, Arc::as_ref)
    }

    pub(crate) fn check_replica_count(&self, replicas: u32) -> Result<()> {
        let node_count = self.count_active_nodes();
        if replicas as usize > node_count {
            let message = format!("`replicas` is {replicas}, but the cluster's node count is {node_count}");
            return Err(Error::invalid_request(message));
        }
        Ok(())
    }

    /// Applies `update` to every generation of the collection whose current one is `id`.
    pub(crate) fn update_settings(
        &mut self,
        id: CollectionId,
        update: &SettingsUpdate,
        base_index: LogIndex,
        index: LogIndex,
    ) -> Result<Outcome> {
        let current = self.find_generation(id).and_then(|found| self.find_live_collection(&found.name));
        let name = match current {
            Some(current) if current.id == id && base_index >= self.last_settings_index => current.name.clone(),
            _ => return Ok(Outcome::Outdated),
        };
        update.replicas.map_or(Ok(()), |replicas| self.check_replica_count(replicas))?;
        self.update_generations(update, |_, generation| generation.name == name);
        self.last_settings_index = index;
        Ok(Outcome::Done)
    }

    pub(crate) fn update_generations(
        &mut self,
        update: &SettingsUpdate,
        is_match: impl Fn(&Self, &Collection) -> bool,
    ) {
        let ids = Vec::from_iter(self.collections.values().filter(|it| is_match(self, it)).map(|it| it.id));
        for generation in self.collections.values_mut().filter(|generation| ids.contains(&generation.id)) {
            let Collection { id, settings, .. } = Arc::make_mut(generation);
            self.founding_settings.entry(*id).or_insert_with(|| Arc::new(settings.clone()));
            *settings = update.apply_to(settings);
        }
    }
}
