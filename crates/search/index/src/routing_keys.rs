//! The routing keys of rows, by which a shard is split.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use raftsearch_blockfile::{Corruption, ReadScope};
use raftsearch_model::{KeyRange, RoutingKey, compute_tenant_digest};
use raftsearch_routing::KeyLayout;
use raftsearch_runtime::{MemoryUse, Reservation};

use crate::hashing::{HashedKey, HashedTenant};
use crate::source::Snapshot;
use crate::{Result, View};

/// The rows that one [`ReadScope`] covers.
pub(crate) const SCOPE_ROW_COUNT: usize = 256;
/// The cached keys of a shard take at most the builds' share of memory divided by this, so that any build can still start.
const MEMORY_SHARE_DIVISOR: u64 = 4;

/// The routing key of each row of a segment file, deleted or not. A [`RoutingKeyCache`] has them while this is referenced.
pub struct SegmentRoutingKeys {
    file_name: String,
    layout: KeyLayout,
    keys: Vec<RoutingKey>,
    _memory: Reservation,
}

/// Passes routing keys from the parent of a split to its children, for whose opening requests wait. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct RoutingKeyCache(Arc<Mutex<Vec<Weak<SegmentRoutingKeys>>>>);

impl RoutingKeyCache {
    fn find_keys(&self, snapshot: &Snapshot, layout: KeyLayout) -> Option<Arc<SegmentRoutingKeys>> {
        let file_name = snapshot.as_segment()?.file.get_name();
        self.0.lock().iter().filter_map(Weak::upgrade).find(|it| it.file_name == file_name && it.layout == layout)
    }

    fn insert_keys(&self, keys: &Arc<SegmentRoutingKeys>) {
        let mut entries = self.0.lock();
        entries.retain(|entry| entry.strong_count() > 0);
        entries.push(Arc::downgrade(keys));
    }
}

impl Snapshot {
    fn iterate_live_rows(&self) -> impl Iterator<Item = u32> {
        (0..).zip(self.list_live_flags()).filter_map(|(row, is_live)| is_live.then_some(row))
    }

    /// Returns the live rows whose routing keys are outside `range`, in ascending order.
    pub fn list_rows_outside(
        &self,
        layout: KeyLayout,
        range: KeyRange,
        cache: &RoutingKeyCache,
    ) -> Result<Vec<u32>, Corruption> {
        let mut rows = Vec::from_iter(self.iterate_live_rows());
        match cache.find_keys(self, layout) {
            Some(cached) => rows.retain(|&row| !range.contains(cached.keys[row as usize])),
            None => {
                let mut keys = self.compute_routing_keys(layout, &rows)?.into_iter();
                rows.retain(|_| keys.next().is_some_and(|key| !range.contains(key)));
            }
        }
        Ok(rows)
    }

    /// Returns the routing key of each of `rows`.
    fn compute_routing_keys(&self, layout: KeyLayout, rows: &[u32]) -> Result<Vec<RoutingKey>, Corruption> {
        let mut keys = Vec::with_capacity(rows.len());
        for rows in rows.chunks(SCOPE_ROW_COUNT) {
            let _scope = ReadScope::enter();
            let mut previous: Option<(HashedTenant<'_>, u64)> = None;
            for &row in rows {
                let name = self.read_tenant(row)?;
                previous.take_if(|(tenant, _)| tenant.name != name);
                let (tenant, digest) =
                    *previous.get_or_insert_with(|| (HashedTenant::new(name), compute_tenant_digest(name)));
                let key_hash = HashedKey::new(tenant, &self.read_id_and_length(row)?.0).hash;
                keys.push(layout.compute_key(Some(digest), key_hash).expect("the tenant's digest is present"));
            }
        }
        Ok(keys)
    }
}

impl View {
    /// Returns the routing keys of about `sample_size` evenly spaced documents, or of all if there are fewer. It may block.
    pub fn sample_routing_keys(&self, layout: KeyLayout, sample_size: u64) -> Result<Vec<RoutingKey>> {
        let (step, mut keys) = ((self.get_document_count() / sample_size).max(1) as usize, Vec::new());
        for snapshot in &self.snapshots {
            keys.extend(
                snapshot.compute_routing_keys(layout, &Vec::from_iter(snapshot.iterate_live_rows().step_by(step)))?,
            );
        }
        Ok(keys)
    }

    /// Puts the routing keys of the view's segments into `cache`, as far as the node has memory for them. It may block.
    pub fn cache_routing_keys(
        &self,
        layout: KeyLayout,
        cache: &RoutingKeyCache,
    ) -> Result<Vec<Arc<SegmentRoutingKeys>>> {
        let (runtime, mut entries) = (&self.directory.runtime, Vec::new());
        let mut available_bytes = runtime.memory.get_share_bytes(MemoryUse::Builds) / MEMORY_SHARE_DIVISOR;
        for snapshot in &self.snapshots {
            let Some(segment) = snapshot.as_segment() else { continue };
            let byte_count = u64::from(snapshot.counts.rows) * size_of::<RoutingKey>() as u64;
            let Some(remaining_bytes) = available_bytes.checked_sub(byte_count) else { continue };
            available_bytes = remaining_bytes;
            if let Some(entry) = cache.find_keys(snapshot, layout) {
                entries.push(entry);
                continue;
            }
            let Ok(memory) = runtime.memory.try_reserve(MemoryUse::Builds, byte_count) else { continue };
            let keys = snapshot.compute_routing_keys(layout, &Vec::from_iter(0..snapshot.counts.rows))?;
            let file_name = segment.file.get_name().to_owned();
            let entry = Arc::new(SegmentRoutingKeys { file_name, layout, keys, _memory: memory });
            cache.insert_keys(&entry);
            entries.push(entry);
        }
        Ok(entries)
    }
}
