//! Keeps one tenant's mass deletion from expiring the feed cursors of the other tenants of a shard.
//!
//! The records that exceed the capacity of the deletion log move here. When this is full too, the tenants with the most
//! bytes lose their records. Each tenant has a floor: the last version of which it has lost a record.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use raftsearch_model::LogIndex;
use serde::{Deserialize, Serialize};

use crate::deletions::{append_record, iterate_records};

const MAX_TENANT_FLOORS: usize = 256;

/// Checkpoints have it from format version 5 on.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct DeletionOverflow {
    /// They ascend by version, and precede those of the log.
    pub records: Vec<u8>,
    /// No tenant's floor is lower.
    min_floor: LogIndex,
    /// The higher floors, by the hash of the tenant.
    floors: BTreeMap<u64, LogIndex>,
}

impl DeletionOverflow {
    /// Returns the overflow of a log that has discarded all deletions through `floor`.
    pub fn new(floor: LogIndex) -> Self {
        Self { min_floor: floor, ..Self::default() }
    }

    pub fn get_min_floor(&self) -> LogIndex {
        self.min_floor
    }

    /// Returns the version after which no deletion of the tenant is lost.
    pub fn get_floor(&self, tenant_hash: u64) -> LogIndex {
        self.floors.get(&tenant_hash).copied().unwrap_or(self.min_floor)
    }

    /// Adds `records`. If the result exceeds `capacity_bytes`, at most half of that remains.
    pub fn append_records(&mut self, records: &[u8], capacity_bytes: usize) {
        self.records.extend_from_slice(records);
        if self.records.len() <= capacity_bytes {
            return;
        }
        let mut sizes = BTreeMap::<u64, usize>::new();
        for record @ (_, key) in iterate_records(&self.records) {
            let byte_count = postcard::experimental::serialized_size(&record).expect("a record has a known length");
            *sizes.entry(key.compute_tenant_hash()).or_default() += byte_count;
        }
        let mut sizes = Vec::from_iter(sizes);
        sizes.sort_by_key(|&(_, byte_count)| Reverse(byte_count));
        let (mut kept_tenants, mut kept_bytes) = (BTreeSet::new(), 0);
        while let Some((hash, byte_count)) =
            sizes.pop_if(|(_, byte_count)| kept_bytes + *byte_count <= capacity_bytes / 2)
        {
            kept_tenants.insert(hash);
            kept_bytes += byte_count;
        }
        for (version, key) in iterate_records(&std::mem::take(&mut self.records)) {
            match key.compute_tenant_hash() {
                _ if version <= self.min_floor => {}
                hash if kept_tenants.contains(&hash) => append_record(&mut self.records, version, key),
                hash => drop(self.floors.insert(hash, version)),
            }
        }
        if self.floors.len() > MAX_TENANT_FLOORS {
            let mut floors = Vec::from_iter(self.floors.values().copied().map(Reverse));
            self.min_floor = floors.select_nth_unstable(MAX_TENANT_FLOORS).1.0;
            self.floors.retain(|_, floor| *floor > self.min_floor);
        }
    }
}
