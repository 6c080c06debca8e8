//! The process's allocator: mimalloc, and [`LargeBlocks`] for large sizes. See `journal/allocator.md`.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};

use mimalloc::MiMalloc;

use super::large_blocks::{LargeBlocks, MIN_MAPPED_BYTES};

#[inline(always)]
fn select_backend(size: usize) -> &'static dyn GlobalAlloc {
    if size < MIN_MAPPED_BYTES { &MiMalloc } else { &LargeBlocks }
}

/// Gives the calling thread's empty pages to other threads. If `is_process_idle`, it also returns all memory that no
/// thread uses to the operating system.
pub(super) fn release_free_memory(is_process_idle: bool) {
    // SAFETY: the function has no precondition.
    unsafe { libmimalloc_sys::mi_collect(is_process_idle) };
}

/// The global allocator of a process that serves requests.
pub struct Allocator;

// SAFETY: a block's backend depends only on its size, which callers pass unchanged until they free or reallocate it.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller upholds the same contract.
        unsafe { select_backend(layout.size()).alloc(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller upholds the same contract.
        unsafe { select_backend(layout.size()).dealloc(block, layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller upholds the same contract.
        unsafe { select_backend(layout.size()).alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` makes a valid layout, and that `block` has `layout`. Both blocks
        // hold the copied bytes.
        unsafe {
            if (layout.size() < MIN_MAPPED_BYTES) == (new_size < MIN_MAPPED_BYTES) {
                return select_backend(new_size).realloc(block, layout, new_size);
            }
            let new_block = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_keeps_its_content_between_backends() {
        let mut layout = Layout::new::<u8>();
        // SAFETY: the block has at least one byte, and is passed with its current layout.
        unsafe {
            let mut block = Allocator.alloc(layout);
            block.write(7);
            for size in [1 << 17, MIN_MAPPED_BYTES, 32 << 20, 64 << 20, MIN_MAPPED_BYTES, MIN_MAPPED_BYTES - 1, 8] {
                (block, layout) = (Allocator.realloc(block, layout, size), Layout::array::<u8>(size).unwrap());
                block.add(size - 1).write(1);
                assert_eq!(block.read(), 7);
            }
            Allocator.dealloc(block, layout);
        }
    }
}
