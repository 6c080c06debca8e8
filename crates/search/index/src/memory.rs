//! The heap memory of memtables and patches, which is what the budget counts of an index.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use raftsearch_blockfile::ReadScope;
use raftsearch_runtime::{MemoryBudget, MemoryUse, Reservation};

use crate::View;
use crate::hashing::{HashedKey, HashedTenant};
use crate::memtable::Memtable;
use crate::source::{Snapshot, Source};

/// A charge grows in steps of this size, so that most writes do not touch the node's budget.
const CHARGE_STEP_BYTES: u64 = 8 << 10;

/// What the budget counts of one source. It lives as long as the memory does, so a replaced source still counts while a
/// build, a checkpoint or a view holds it.
#[derive(Default)]
pub(crate) struct MemoryCharge {
    byte_count: AtomicU64,
    reservation: Mutex<Option<Reservation>>,
}

impl Snapshot {
    /// Charges the growth of the source to `budget`, and returns its heap bytes.
    pub fn charge_memory(&self, budget: &MemoryBudget) -> u64 {
        let (charge, heap_bytes) = (self.get_charge(), self.count_heap_bytes());
        if heap_bytes > charge.byte_count.load(Relaxed) {
            let byte_count = heap_bytes.next_multiple_of(CHARGE_STEP_BYTES);
            charge.byte_count.store(byte_count, Relaxed);
            charge.reservation.lock().get_or_insert_with(|| budget.charge(MemoryUse::Memtables, 0)).resize(byte_count);
        }
        heap_bytes
    }

    /// Charges what a search has added to the source, which may get no further write.
    pub fn extend_charge(&self) {
        if let Some(reservation) = &mut *self.get_charge().reservation.lock() {
            reservation.resize(self.count_heap_bytes().max(reservation.get_byte_count()));
        }
    }

    /// Moves the charge of a source that has left its index to [`MemoryUse::Views`], so that its holders delay no write.
    pub fn charge_as_replaced(&self, budget: &MemoryBudget) {
        if let Some(reservation) = &mut *self.get_charge().reservation.lock() {
            *reservation = budget.charge(MemoryUse::Views, reservation.get_byte_count());
        }
    }

    /// Returns the bytes of a memtable's rows and of any source's patches, later ones included.
    pub fn count_heap_bytes(&self) -> u64 {
        self.as_memtable().map_or(0, Memtable::get_heap_bytes) + self.get_changes().get_patch_bytes()
    }

    /// Returns the stored size of the row that probably has the key with `key_hash`.
    pub fn estimate_document_bytes(&self, key_hash: u64) -> Option<u64> {
        let _scope = ReadScope::enter();
        let row = self.guess_row(HashedKey { tenant: HashedTenant::new(""), id: "", hash: key_hash })?;
        let row_bytes = match &self.source {
            Source::Memtable(memtable) => {
                let row = memtable.rows.get_row(row);
                row.text.len() + row.layout.count_heap_bytes() + row.metadata.as_json().len()
            }
            Source::Segment(segment) => segment.rows.read_record_range(row).ok()?.1,
        };
        let chunk_bytes = match self.get_chunk_vectors() {
            Some(chunks) => chunks.find_slots(row..row + 1).ok()?.len() * chunks.get_space().get_stored_bytes(),
            None => 0,
        };
        Some((row_bytes + chunk_bytes + self.get_patch(row).map_or(0, |patch| patch.metadata.as_json().len())) as u64)
    }
}

/// Returns about the stored size of the document with `key_hash` among `snapshots`, which are ordered by age.
pub(crate) fn estimate_document_bytes(snapshots: &[Snapshot], key_hash: u64) -> u64 {
    snapshots.iter().rev().find_map(|snapshot| snapshot.estimate_document_bytes(key_hash)).unwrap_or(0)
}

impl View {
    /// Returns about the stored size of the document whose key has `key_hash`.
    pub fn estimate_document_bytes(&self, key_hash: u64) -> u64 {
        estimate_document_bytes(&self.snapshots, key_hash)
    }

    /// Returns the heap bytes of the memtables, which a compaction frees.
    pub fn count_memtable_bytes(&self) -> u64 {
        self.snapshots.iter().filter(|snapshot| snapshot.as_memtable().is_some()).map(Snapshot::count_heap_bytes).sum()
    }

    /// Returns the heap bytes of the segments' patches, which a purge frees.
    pub fn count_patch_bytes(&self) -> u64 {
        self.snapshots.iter().filter(|snapshot| snapshot.as_segment().is_some()).map(Snapshot::count_heap_bytes).sum()
    }
}
