//! The routing keys of rows, by which a shard is split.

use raftsearch_blockfile::{Corruption, ReadScope};
use raftsearch_model::{RoutingKey, compute_tenant_digest};
use raftsearch_routing::KeyLayout;

use crate::hashing::{HashedKey, HashedTenant};
use crate::source::Snapshot;
use crate::{Result, View};

/// The rows that one [`ReadScope`] covers.
const SCOPE_ROW_COUNT: usize = 256;

impl Snapshot {
    /// Returns one in `step` live rows, with its routing key.
    pub fn list_routing_keys(&self, layout: KeyLayout, step: usize) -> Result<Vec<(u32, RoutingKey)>, Corruption> {
        let live_rows = (0..).zip(self.list_live_flags()).filter_map(|(row, is_live)| is_live.then_some(row));
        let rows = Vec::from_iter(live_rows.step_by(step));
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
                keys.extend(layout.compute_key(Some(digest), key_hash).map(|key| (row, key)));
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
            keys.extend(snapshot.list_routing_keys(layout, step)?.into_iter().map(|(_, key)| key));
        }
        Ok(keys)
    }
}
