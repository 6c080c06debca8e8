//! Charges the memory of searches to the budget.
//!
//! What a search allocates depends on the data in too many places to declare, so the allocator measures it.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use crate::{Interruption, MemoryBudget, MemoryUse, Reservation};

/// A search that needs no more than this reserves nothing.
const UNRESERVED_BYTES: usize = 64 << 10;

thread_local! {
    /// The wrapping difference between the bytes that the thread has allocated and freed.
    static ALLOCATED_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Returns a wrapping count that grows with the calling thread's allocations and shrinks with its deallocations. It is
/// constant unless the global allocator is a [`MeteredAllocator`].
pub(crate) fn get_allocated_bytes() -> usize {
    ALLOCATED_BYTES.get()
}

#[inline(always)]
fn record_resize(old_bytes: usize, new_bytes: usize) {
    ALLOCATED_BYTES.set(ALLOCATED_BYTES.get().wrapping_sub(old_bytes).wrapping_add(new_bytes));
}

/// Counts each thread's use of another allocator.
pub struct MeteredAllocator<A>(pub A);

// SAFETY: each method passes its arguments to the same method of `A`, and returns its result.
unsafe impl<A: GlobalAlloc> GlobalAlloc for MeteredAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        record_resize(0, layout.size());
        // SAFETY: the caller upholds the same contract.
        unsafe { self.0.alloc(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        record_resize(layout.size(), 0);
        // SAFETY: the caller upholds the same contract.
        unsafe { self.0.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        record_resize(0, layout.size());
        // SAFETY: the caller upholds the same contract.
        unsafe { self.0.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        record_resize(layout.size(), new_size);
        // SAFETY: the caller upholds the same contract.
        unsafe { self.0.realloc(block, layout, new_size) }
    }
}

/// The memory of one search, which is charged to [`MemoryUse::Searches`] until this is dropped.
#[derive(Default)]
pub struct WorkingMemory {
    byte_count: usize,
    reservation: Option<Reservation>,
}

impl WorkingMemory {
    /// Returns the most that one search may use, which it gets only on a node without other large searches.
    pub fn get_limit_bytes(budget: &MemoryBudget) -> u64 {
        2 * budget.get_share_bytes(MemoryUse::Searches)
    }

    /// Returns the size.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Sets the size to `byte_count`, if `budget` has room for it.
    pub fn try_resize(&mut self, budget: &MemoryBudget, byte_count: usize) -> Result<(), Interruption> {
        if byte_count <= UNRESERVED_BYTES {
            self.reservation = None;
        } else if byte_count as u64 > Self::get_limit_bytes(budget) {
            return Err(Interruption::MemoryLimit);
        } else {
            let reservation = self.reservation.get_or_insert_with(|| budget.charge(MemoryUse::Searches, 0));
            reservation.try_resize(byte_count as u64).map_err(|_| Interruption::MemoryExhausted)?;
        }
        self.byte_count = byte_count;
        Ok(())
    }
}
