//! Aliases, and the collections that they have left.
//!
//! The retry of a keyed write through an alias asks those collections for its first result. From version 4 on, a drop
//! therefore *retains* their generations: they stay under hidden keys, without documents, until the alias's move expires.

use std::sync::Arc;

use raftsearch_model::{CollectionId, FormatVersion, LogIndex, SettingsUpdate};

use crate::job::format_hidden_key;
use crate::{ClusterState, Collection, Outcome};

impl ClusterState {
    /// Returns the collections that `alias` has recently left, and the retained generations of the dropped ones, oldest first.
    pub fn iter_earlier_alias_targets(&self, alias: &str) -> impl Iterator<Item = &Collection> {
        self.iter_alias_moves(alias).map(|(_, generation)| generation)
    }

    /// Like [`Self::iter_earlier_alias_targets`], each with the log index at which `alias` has left it.
    pub fn iter_alias_moves(&self, alias: &str) -> impl Iterator<Item = (LogIndex, &Collection)> {
        let keys = self.alias_moves.get(alias).into_iter().flatten();
        keys.filter_map(|(index, key)| {
            // A generation keeps the key of its name until its drop has finished.
            let find_dropping = || self.collections.values().find(|it| it.is_dropping && format_hidden_key(it) == *key);
            Some((*index, self.collections.get(key).or_else(find_dropping)?.as_ref()))
        })
    }

    /// Returns whether `generation` belongs to a dropped collection, and remains only to answer retries through an alias.
    pub fn is_retained(&self, generation: &Collection) -> bool {
        let hidden_key = format_hidden_key(generation);
        self.alias_moves.values().flatten().any(|(_, key)| *key == hidden_key)
    }

    /// Returns the generation `id`, unless its drop has begun. A retained one is not `is_dropping` once that has finished.
    pub(crate) fn find_undropped_generation(&self, id: CollectionId) -> Option<&Arc<Collection>> {
        self.collections.values().find(|it| it.id == id && !it.is_dropping && !self.is_retained(it))
    }

    /// Lowers the replica count of each retained generation to `node_count`, so that none delays a drain.
    pub(crate) fn limit_retained_replicas(&mut self, node_count: u32) {
        let update = SettingsUpdate { replicas: Some(node_count), ..SettingsUpdate::default() };
        self.update_generations(&update, |state, it| it.settings.replicas > node_count && state.is_retained(it));
    }

    pub(crate) fn set_alias(
        &mut self,
        alias: String,
        id: Option<CollectionId>,
        base_index: LogIndex,
        index: LogIndex,
    ) -> Outcome {
        let target = id.and_then(|id| self.find_undropped_generation(id)).cloned();
        if base_index < self.alias_indexes.get_index(&alias, self.last_alias_index)
            || self.collections.contains_key(&alias)
            || self.find_hidden_collection(&alias).is_some()
            || target.is_some() != id.is_some()
        {
            return Outcome::Outdated;
        }
        if self.version >= FormatVersion::V3 {
            self.alias_indexes.record_change(&alias, index, self.last_alias_index);
            let mut moves = self.alias_moves.remove(&alias).unwrap_or_default();
            moves.extend(self.aliases.get(&alias).map(|earlier_target| (index, earlier_target.clone())));
            moves.retain(|(_, name)| target.as_ref().is_none_or(|target| target.name != *name));
            self.alias_moves.extend((!moves.is_empty()).then(|| (alias.clone(), moves)));
        }
        match target {
            Some(collection) => self.aliases.insert(alias, collection.name.clone()),
            None => self.aliases.remove(&alias),
        };
        self.last_alias_index = index;
        Outcome::Done
    }

    pub(crate) fn retain_alias_moves(&mut self, is_retained: impl Fn(LogIndex, &str) -> bool) {
        self.alias_moves.retain(|_, moves| {
            moves.retain(|(index, earlier_target)| is_retained(*index, earlier_target));
            !moves.is_empty()
        });
    }

    /// Forgets the moves through `last_index`, and drops the generations that were retained for them.
    pub(crate) fn expire_alias_moves(&mut self, last_index: LogIndex) {
        let retained_ids = Vec::from_iter(self.collections.values().filter(|it| self.is_retained(it)).map(|it| it.id));
        self.retain_alias_moves(|index, _| index > last_index);
        self.mark_dropping(|generation| retained_ids.contains(&generation.id));
    }

    /// Begins the drop of the collection that has or had the generation `id`. Its aliases leave it at `index`.
    pub(crate) fn drop_alias_target(&mut self, id: CollectionId, index: LogIndex) {
        let Some(collection) = self.find_successor(id).filter(|_| self.version >= FormatVersion::V4) else {
            return self.begin_drop(id);
        };
        let (name, mut alias_moves) = (&collection.name, self.alias_moves.clone());
        for (alias, _) in self.aliases.iter().filter(|(_, target)| *target == name) {
            alias_moves.entry(alias.clone()).or_default().push((index, name.clone()));
        }
        for moves in alias_moves.values_mut() {
            if let Some(position) = moves.iter().position(|(_, target)| target == name) {
                let (index, generations) = (moves[position].0, self.iter_retired_generations(name).chain([collection]));
                moves.splice(position..=position, generations.map(|it| (index, format_hidden_key(it))));
            }
        }
        self.begin_drop(id);
        self.alias_moves = alias_moves;
    }

    /// Frees the name of the generation `id`, and removes it unless it is retained.
    pub(crate) fn finish_drop(&mut self, id: CollectionId, index: LogIndex) {
        let retained = self.find_generation(id).filter(|generation| self.is_retained(generation)).cloned();
        self.collections.retain(|_, collection| collection.id != id);
        if let Some(generation) = retained {
            self.collections
                .insert(format_hidden_key(&generation), Arc::new(Collection { is_dropping: false, ..generation }));
        } else {
            self.founding_settings.remove(&id);
        }
        self.read_feeds.remove(&id);
        self.remove_obsolete_splits();
        self.last_drop_index = index;
    }
}

#[cfg(test)]
mod tests {
    use raftsearch_model::CollectionRequest;

    use super::*;
    use crate::{Command, SynonymChange, plan_collection};

    #[test]
    fn change_that_was_planned_before_a_drop_does_not_apply_to_its_retained_generation() {
        let mut state =
            ClusterState { version: FormatVersion::V4, ..ClusterState::create_initial([(1, String::new(), 1)]) };
        let collection = plan_collection(&state, 1, "tickets", CollectionRequest::new(1), 1, |_| true).unwrap();
        let set_alias = |alias: &str| Command::SetAlias { alias: alias.into(), collection: Some(1), base_index: 1 };
        let change = SynonymChange { collection: 1, tenant: String::new(), set: Arc::default(), base_index: 1 };
        state.apply_command(1, Command::CreateCollection { collection, base_index: 0 }).unwrap();
        for (index, command) in (2..).zip([set_alias("current"), Command::BeginDrop(1), Command::FinishDrop(1)]) {
            assert_eq!(state.apply_command(index, command), Ok(Outcome::Done));
        }
        assert!(state.is_retained(state.find_generation(1).unwrap()));
        let outcomes = [state.apply_command(5, set_alias("late")), state.set_synonyms(change, 6)];
        assert_eq!(outcomes, [Ok(Outcome::Outdated), Ok(Outcome::Outdated)]);
    }
}
