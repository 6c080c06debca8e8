//! Finds the collection that has issued a token. A token that none is known to have issued is from lost metadata.

use std::collections::VecDeque;
use std::sync::Arc;

use raftsearch_model::{CollectionId, FormatVersion, Token};
use serde::{Deserialize, Serialize};

use crate::{ClusterState, Collection};

const MAX_DROPPED_GENERATIONS: usize = 1 << 14;

/// The ids of the generations that dropped collections have had, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DroppedGenerations(Arc<VecDeque<CollectionId>>);

impl DroppedGenerations {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl ClusterState {
    /// Returns the ids of the generation `collection`, and of those that it has replaced.
    fn iter_generation_ids(&self, collection: &Collection) -> impl Iterator<Item = CollectionId> {
        let ancestors = self.lineages.get(&collection.name).into_iter().flat_map(|lineage| &lineage.ancestors);
        ancestors.map(|ancestor| ancestor.id).chain([collection.id])
    }

    /// Records the generations of the collection `name`, whose drop begins.
    pub(crate) fn record_dropped_generations(&mut self, name: &str) {
        let Some(collection) = self.find_live_collection(name).filter(|_| self.version >= FormatVersion::V5) else {
            return;
        };
        let new_ids = Vec::from_iter(self.iter_generation_ids(collection));
        let ids = Arc::make_mut(&mut self.dropped_generations.0);
        ids.extend(new_ids);
        ids.drain(..ids.len().saturating_sub(MAX_DROPPED_GENERATIONS));
    }

    /// Returns the live collection that has issued `token`.
    pub fn find_token_issuer(&self, token: &Token) -> Option<&Collection> {
        let mut collections = self.collections.keys().filter_map(|name| self.find_live_collection(name));
        collections.find(|collection| self.iter_generation_ids(collection).any(|id| token.is_from(id)))
    }

    /// Returns whether `token` may be from a collection that has been dropped. Below version 5, nothing rules that out.
    pub fn may_have_dropped_issuer(&self, token: &Token) -> bool {
        let ids = self.dropped_generations.0.iter().copied();
        self.version < FormatVersion::V5
            || ids.chain(self.collections.values().map(|it| it.id)).any(|id| token.is_from(id))
    }
}
