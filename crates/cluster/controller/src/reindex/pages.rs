//! Bounds the memory of the pages that all copiers of a node hold.

use raftsearch_runtime::{MemoryBudget, MemoryUse, Reservation};
use tokio::sync::{Semaphore, SemaphorePermit};

pub(super) const MAX_PAGE_BYTES: usize = 4 << 20;
/// The pages take at most the share of requests divided by this, or one full page.
const SHARE_DIVISOR: u64 = 8;
/// A page exists as documents, as entries, and as their stamped copies.
const COPY_COUNT: u64 = 3;

pub(super) struct PageBudget {
    memory: MemoryBudget,
    bytes: Semaphore,
}

/// The memory of one page.
pub(super) struct PagePermit<'a> {
    bytes: SemaphorePermit<'a>,
    reservation: Reservation,
}

impl PageBudget {
    pub fn new(memory: &MemoryBudget) -> Self {
        let byte_count = (memory.get_share_bytes(MemoryUse::Requests) / SHARE_DIVISOR) as usize;
        Self { memory: memory.clone(), bytes: Semaphore::new(byte_count.max(MAX_PAGE_BYTES)) }
    }

    /// Waits until a page of [`MAX_PAGE_BYTES`] fits.
    pub async fn acquire_permit(&self) -> PagePermit<'_> {
        let bytes = self.bytes.acquire_many(MAX_PAGE_BYTES as u32).await.expect("the semaphore is never closed");
        PagePermit { bytes, reservation: self.memory.charge(MemoryUse::Requests, 0) }
    }
}

impl PagePermit<'_> {
    /// Charges a page of `byte_count` bytes, and releases the rest, so that the small pages of a switch commit together.
    pub fn set_byte_count(&mut self, byte_count: usize) {
        drop(self.bytes.split(MAX_PAGE_BYTES.saturating_sub(byte_count)));
        self.reservation.resize(byte_count as u64 * COPY_COUNT);
    }
}
