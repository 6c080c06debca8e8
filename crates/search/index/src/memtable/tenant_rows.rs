//! For each tenant of a memtable, a bitmap of its rows.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;

use bytemuck::zeroed_slice_box;

/// Every row may have its own tenant, so all bitmaps would take 8 MiB in the largest memtable, however few rows it has.
const CHUNK_TENANT_COUNT: usize = 1024;

type Chunk = Box<[AtomicU64]>;

pub(super) struct TenantRows {
    /// It has no indirection, and is the only chunk of most memtables.
    first_chunk: Chunk,
    word_count: usize,
    /// They are allocated on first use.
    later_chunks: Box<[OnceLock<Chunk>]>,
}

impl TenantRows {
    pub fn new(row_capacity: usize) -> Self {
        let word_count = row_capacity.div_ceil(64);
        Self {
            first_chunk: zeroed_slice_box(row_capacity.min(CHUNK_TENANT_COUNT) * word_count),
            word_count,
            later_chunks: (1..row_capacity.div_ceil(CHUNK_TENANT_COUNT)).map(|_| OnceLock::new()).collect(),
        }
    }

    #[inline]
    pub fn get_words(&self, tenant: u32) -> &[AtomicU64] {
        let (chunk_index, index) = (tenant as usize / CHUNK_TENANT_COUNT, tenant as usize % CHUNK_TENANT_COUNT);
        let chunk = match chunk_index {
            0 => &self.first_chunk,
            _ => self.later_chunks[chunk_index - 1].get_or_init(|| zeroed_slice_box(self.first_chunk.len())),
        };
        &chunk[index * self.word_count..][..self.word_count]
    }

    pub fn get_heap_bytes(&self) -> usize {
        size_of_val(&*self.first_chunk) * (1 + self.later_chunks.iter().filter_map(OnceLock::get).count())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    #[test]
    fn bitmaps_are_disjoint_and_take_memory_only_for_the_tenants_in_use() {
        let rows = TenantRows::new(8192);
        assert_eq!(rows.get_heap_bytes(), 1 << 20);
        for tenant in 0..8192 {
            assert!(rows.get_words(tenant).iter().map(|word| word.swap(1, Relaxed)).eq([0; 128]), "tenant {tenant}");
        }
        assert_eq!(rows.get_heap_bytes(), 8 << 20);
    }
}
