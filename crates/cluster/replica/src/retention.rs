//! Keeps the views of searches and exports within the memory budget.

use raftsearch_index::View;
use raftsearch_runtime::{HashSet, MemoryUse};

use super::Service;

impl Service {
    /// Removes the expired pins and exports. Evicts the others whose replaced sources do not fit into the share of
    /// [`MemoryUse::Views`], unless they are the first.
    pub fn release_views(&self) {
        let now = self.runtime.now();
        self.pins.remove_expired(now);
        self.exports.remove_expired(now);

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
}
