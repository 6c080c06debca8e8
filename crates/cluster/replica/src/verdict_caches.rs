//! Keeps the verdicts of the recent text scans of a node's replicas, for the repetitions of deletions that timed out.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_index::{TextScanQuery, VerdictCache};
use raftsearch_model::{CollectionId, ShardId};
use raftsearch_runtime::{Instant, MemoryUse, Reservation, Runtime};
use raftsearch_shard::ShardReader;

const IDLE_TIMEOUT: Duration = Duration::from_secs(60 * 60);
/// All caches take at most the share of [`MemoryUse::Views`] divided by this.
const SHARE_DIVISOR: u64 = 4;
/// One cache takes at most the capacity of all divided by this.
const CACHE_DIVISOR: u64 = 16;
/// Each page of a scan visits all entries.
const MAX_ENTRY_COUNT: usize = 4096;
/// What an entry takes besides its tenant and the content of its cache.
const ENTRY_BYTES: usize = 4096;

/// The replica, the tenant and the selector.
type CacheKey = (CollectionId, ShardId, String, u128);

struct Entry {
    /// A replica that is opened again may have another history, so it begins with empty caches.
    reader: Weak<ShardReader>,
    cache: Arc<Mutex<VerdictCache>>,
    last_use: Instant,
    memory: Reservation,
}

pub(crate) struct VerdictCaches {
    runtime: Runtime,
    entries: Mutex<BTreeMap<CacheKey, Entry>>,
}

impl VerdictCaches {
    pub fn new(runtime: &Runtime) -> Self {
        Self { runtime: runtime.clone(), entries: Mutex::default() }
    }

    /// Runs `scan` with the cache of `query` on the replica of `reader`.
    pub fn use_cache<T>(
        &self,
        reader: &Arc<ShardReader>,
        query: &TextScanQuery,
        scan: impl FnOnce(&Mutex<VerdictCache>) -> T,
    ) -> T {
        let (memory, descriptor, reader) = (&self.runtime.memory, reader.get_descriptor(), Arc::downgrade(reader));
        let key = (descriptor.collection, descriptor.shard, query.tenant.clone(), query.selector.compute_cache_key());
        let capacity_bytes = memory.get_share_bytes(MemoryUse::Views) / SHARE_DIVISOR;
        let cache = self.entries.lock().get(&key).filter(|it| it.reader.ptr_eq(&reader)).map(|it| it.cache.clone());
        let cache =
            cache.unwrap_or_else(|| Arc::new(VerdictCache::new((capacity_bytes / CACHE_DIVISOR) as usize).into()));
        let output = scan(&cache);

        let byte_count = ENTRY_BYTES + query.tenant.len() + cache.lock().estimate_byte_count();
        let memory = memory.charge(MemoryUse::Views, byte_count as u64);
        let mut entries = self.entries.lock();
        entries.insert(key, Entry { reader, cache, last_use: self.runtime.now(), memory });
        let mut total_bytes: u64 = entries.values().map(|entry| entry.memory.get_byte_count()).sum();
        while total_bytes > capacity_bytes || entries.len() > MAX_ENTRY_COUNT {
            let oldest = entries.iter().min_by_key(|(_, entry)| entry.last_use).map(|(key, _)| key.clone());
            let Some(entry) = oldest.and_then(|key| entries.remove(&key)) else { break };
            total_bytes -= entry.memory.get_byte_count();
        }
        output
    }

    pub fn remove_expired(&self, now: Instant) {
        self.entries.lock().retain(|_, entry| entry.reader.strong_count() > 0 && now < entry.last_use + IDLE_TIMEOUT);
    }
}
