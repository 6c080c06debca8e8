//! How much freed memory the process keeps. See `journal/design/memory-budget.md`.
//!
//! mimalloc never unmaps an arena, and `RLIMIT_DATA` counts all of it. Large blocks therefore have mappings of their own.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::c_long;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use libmimalloc_sys::mi_option_t;
use mimalloc::MiMalloc;

/// Up to this limit, a process has no room to keep the memory that large requests have freed.
const MAX_SMALL_LIMIT_BYTES: u64 = 4 << 30;
/// Below this limit, a process frees pages at once, and uses no huge ones, of which one touched byte makes 2 MiB resident.
pub const MIN_RETAINING_LIMIT_BYTES: u64 = 1 << 30;
/// The size from which a process with a small limit maps a block.
const SMALL_LIMIT_MAPPED_BYTES: usize = 1 << 20;
/// The same below [`MIN_RETAINING_LIMIT_BYTES`]. Each thread would keep larger blocks in pages of 4 MiB, which one live
/// block keeps resident.
pub(super) const MIN_MAPPED_BYTES: usize = 80 << 10;
/// The size from which this process does.
static MAPPING_THRESHOLD: AtomicUsize = AtomicUsize::new(32 << 20);

/// `mi_option_purge_delay` in milliseconds and `mi_option_arena_reserve` in KiB, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const ARENA_SIZE_OPTION: mi_option_t = 23;

/// The first arena is mapped before `main`, when the limit is not known yet.
#[cfg(target_os = "linux")]
#[used]
#[unsafe(link_section = ".init_array")]
static SHRINK_FIRST_ARENA: extern "C" fn() = {
    extern "C" fn shrink_first_arena() {
        set_option(ARENA_SIZE_OPTION, 64 << 10);
    }
    shrink_first_arena
};

/// Adapts the allocator to a process that may use `limit_bytes`.
pub(super) fn configure_retention(limit_bytes: u64) {
    if limit_bytes > MAX_SMALL_LIMIT_BYTES {
        // With mimalloc's own delay of 1 s, each memtable and each segment build pays for page faults and zeroing again.
        set_option(PURGE_DELAY_OPTION, 10_000);
        return set_option(ARENA_SIZE_OPTION, 1 << 20);
    }
    let is_minimal = limit_bytes < MIN_RETAINING_LIMIT_BYTES;
    set_option(PURGE_DELAY_OPTION, if is_minimal { 0 } else { 10 });
    #[cfg(target_os = "linux")]
    if is_minimal {
        rustix::thread::disable_transparent_huge_pages(true).ok();
    }
    let threshold = if is_minimal { MIN_MAPPED_BYTES } else { SMALL_LIMIT_MAPPED_BYTES };
    if MAPPING_THRESHOLD.swap(threshold, Relaxed) <= SMALL_LIMIT_MAPPED_BYTES {
        return;
    }
    #[cfg(target_os = "linux")]
    if super::arena::add_arena(limit_bytes as usize) {
        set_option(ARENA_SIZE_OPTION, 0);
    }
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: the function has no precondition.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, threshold as i32);
    }
}

/// The environment's `MIMALLOC_` variables take precedence.
fn set_option(option: mi_option_t, value: c_long) {
    // SAFETY: the option exists. mimalloc reads it without synchronization, and accepts either value.
    unsafe { libmimalloc_sys::mi_option_set_default(option, value) };
}

/// Allocates blocks from [`MIN_MAPPED_BYTES`] on. If a mapping is refused, mimalloc's arenas may still have room.
pub(super) struct LargeBlocks;

fn is_mapped(block: *mut u8) -> bool {
    // SAFETY: the function accepts any address.
    !unsafe { libmimalloc_sys::mi_is_in_heap_region(block.cast()) }
}

fn allocate_block(size: usize, allocate: impl Fn(&dyn GlobalAlloc) -> *mut u8) -> *mut u8 {
    let mapping = (size >= MAPPING_THRESHOLD.load(Relaxed)).then(|| allocate(&System));
    mapping.filter(|block| !block.is_null()).unwrap_or_else(|| allocate(&MiMalloc))
}

// SAFETY: the callers' guarantees are passed on, and a block returns to the allocator that it came from.
unsafe impl GlobalAlloc for LargeBlocks {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the size is not zero.
        allocate_block(layout.size(), |allocator| unsafe { allocator.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the size is not zero.
        allocate_block(layout.size(), |allocator| unsafe { allocator.alloc_zeroed(layout) })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: that allocator returned `block` for `layout`.
        unsafe { if is_mapped(block) { System.dealloc(block, layout) } else { MiMalloc.dealloc(block, layout) } }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: each allocator gets its own block, and the caller guarantees that `new_size` is valid. A refused
        // reallocation leaves `block` intact, and both blocks hold the copied bytes.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            let threshold = MAPPING_THRESHOLD.load(Relaxed);
            let new_block = if is_mapped(block) {
                let new_block = System.realloc(block, layout, new_size);
                if !new_block.is_null() {
                    return new_block;
                }
                MiMalloc.alloc(new_layout)
            } else if layout.size() < threshold.min(SMALL_LIMIT_MAPPED_BYTES) && new_size >= threshold {
                self.alloc(new_layout)
            } else {
                return MiMalloc.realloc(block, layout, new_size);
            };
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}
