//! Keeps the views of searches and exports within the budgets of memory and disk.

use std::sync::Weak;

use raftsearch_index::View;
use raftsearch_runtime::{HashSet, MemoryUse, SpaceLevel};

use super::Service;
use crate::background::GARBAGE_DIVISOR;

impl Service {
    /// Removes the expired pins and exports. Evicts the others whose replaced sources do not fit into the share of
    /// [`MemoryUse::Views`], unless they are the first.
    pub fn release_views(&self) {
        let now = self.runtime.now();
        self.pins.remove_expired(now);
        self.exports.remove_expired(now);
        self.verdict_caches.remove_expired(now);
        self.evict_exports_of_deleted_data();

        let list_current_sources = || {
            let mut sources = HashSet::default();
            for replica in self.catalog.list_local_replicas() {
                sources.extend(replica.reader.get_view().iterate_source_sizes().map(|(source, _)| source));
            }
            sources
        };
        let share_bytes = self.runtime.memory.get_share_bytes(MemoryUse::Views);
        let (mut counted_sources, mut total_bytes) = (None, 0);
        let mut is_evicted = |_, _, view: &View| {
            let counted_sources = counted_sources.get_or_insert_with(list_current_sources);
            let new_sources = view.iterate_source_sizes().filter(|(source, _)| !counted_sources.contains(source));
            let byte_count: u64 = new_sources.map(|(_, byte_count)| byte_count).sum();
            let fits = byte_count == 0 || total_bytes == 0 || total_bytes + byte_count <= share_bytes;
            if fits {
                total_bytes += byte_count;
                counted_sources.extend(view.iterate_source_sizes().map(|(source, _)| source));
            }
            !fits
        };
        // Exports come first, because a search repeats on new views without its client.
        self.exports.evict(&mut is_evicted);
        self.pins.evict(now, &mut is_evicted);
        metrics::gauge!("raftsearch_search_pins").set(self.pins.count_pins() as f64);
    }

    /// While the disk is full, ends the exports whose shards have shrunk, because they keep the files that the deletions
    /// are meant to free. Overwrites end none, or no backup of a busy shard could finish.
    fn evict_exports_of_deleted_data(&self) {
        let Some(member) = self.member.get().and_then(Weak::upgrade) else { return };
        if member.config.tuning.index.disk_budget.get_status().level < SpaceLevel::Full {
            return;
        }
        let count_live_bytes = |view: &View| {
            let (garbage_bytes, total_bytes) = view.estimate_garbage();
            total_bytes.saturating_sub(garbage_bytes)
        };
        self.exports.evict(|collection, shard, view| {
            let Ok(replicas) = self.get_replicas(collection) else { return true };
            replicas.find_replica(shard).is_none_or(|replica| {
                let (current, exported_bytes) = (replica.reader.get_view(), count_live_bytes(view));
                current.get_document_count() < view.get_document_count()
                    && count_live_bytes(&current) < exported_bytes - exported_bytes / GARBAGE_DIVISOR
            })
        });
    }
}
