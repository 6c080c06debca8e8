//! The views of many shards behind one reference count.

use std::sync::Arc;

use raftsearch_index::View;
use raftsearch_model::{LogIndex, ShardId};

/// Replacing a view copies its chunk and the list of chunks, so this is about the root of a large shard count.
const CHUNK_SHARDS: usize = 16;

type Chunk = [Option<(LogIndex, Arc<View>)>; CHUNK_SHARDS];

/// One view of each of some shards. A clone shares every chunk that it does not change.
#[derive(Clone, Default)]
pub struct ViewSet {
    chunks: Vec<Option<Arc<Chunk>>>,
}

impl ViewSet {
    /// Returns the view of `shard` and its log index, without touching the view's memory.
    pub fn get_view(&self, shard: ShardId) -> Option<(LogIndex, &View)> {
        let chunk = self.chunks.get(shard as usize / CHUNK_SHARDS)?.as_ref()?;
        chunk[shard as usize % CHUNK_SHARDS].as_ref().map(|(index, view)| (*index, view.as_ref()))
    }

    /// Iterates over the views in ascending shard order.
    pub fn iterate_views(&self) -> impl Iterator<Item = (ShardId, &View)> {
        (0..(self.chunks.len() * CHUNK_SHARDS) as ShardId).filter_map(|shard| Some((shard, self.get_view(shard)?.1)))
    }

    /// Adds or replaces the view of `shard`.
    pub fn set_view(&mut self, shard: ShardId, view: Arc<View>) {
        let chunk_index = shard as usize / CHUNK_SHARDS;
        self.chunks.resize(self.chunks.len().max(chunk_index + 1), None);
        let chunk = Arc::make_mut(self.chunks[chunk_index].get_or_insert_default());
        chunk[shard as usize % CHUNK_SHARDS] = Some((view.get_log_index(), view));
    }
}
