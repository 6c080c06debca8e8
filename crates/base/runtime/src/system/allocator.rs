//! The process's allocator: mimalloc behind a per-thread stack of freed blocks.
//!
//! mimalloc hands out every free block of a page before it reuses one that was just freed. Between two requests the
//! index evicts those blocks from the CPU's caches, so nearly every allocation is a cache miss on the free list's link. A
//! stack returns the block that the thread has freed last, and touches no block. See `journal/design/allocator.md`.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;
use std::time::Duration;

use mimalloc::MiMalloc;

use super::large_blocks::{LargeBlocks, MIN_MAPPED_BYTES};

/// The alignment of every block of a size class, and the step between the smallest classes.
const BLOCK_ALIGNMENT: usize = 16;
/// Above this size there are four classes for each doubling, as in mimalloc, so rounding up wastes no further memory.
const MAX_LINEAR_BYTES: usize = 128;
const MAX_BLOCK_BYTES: usize = 64 << 10;
const CLASS_COUNT: usize = SizeClass::from_size(MAX_BLOCK_BYTES).index + 1;
/// A stack holds at most this many bytes and blocks, which is under 6 MiB for all stacks of a thread.
const MAX_STACK_BYTES: usize = 256 << 10;
const MAX_STACK_BLOCKS: usize = 128;
/// A refused allocation is retried this often before the process aborts.
const MAX_RETRY_COUNT: usize = 1000;
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

#[inline(always)]
fn select_backend(size: usize) -> &'static dyn GlobalAlloc {
    if size < MIN_MAPPED_BYTES { &MiMalloc } else { &LargeBlocks }
}

/// Calls `allocate` until it succeeds, for a limited time. At `RLIMIT_DATA`, other threads' work soon frees memory.
#[inline(always)]
fn retry_allocation(allocate: impl Fn() -> *mut u8) -> *mut u8 {
    #[cold]
    fn wait_for_memory(allocate: &dyn Fn() -> *mut u8) -> *mut u8 {
        let attempt = |_| {
            std::thread::sleep(RETRY_INTERVAL);
            release_free_memory(true);
            allocate()
        };
        (0..MAX_RETRY_COUNT).map(attempt).find(|block| !block.is_null()).unwrap_or(null_mut())
    }
    let block = allocate();
    if block.is_null() { wait_for_memory(&allocate) } else { block }
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct SizeClass {
    index: usize,
    block_bytes: usize,
}

impl SizeClass {
    /// Returns `None` for a layout that goes to mimalloc unchanged.
    #[inline(always)]
    fn from_layout(layout: Layout) -> Option<Self> {
        let is_cached = layout.size().wrapping_sub(1) < MAX_BLOCK_BYTES && layout.align() <= BLOCK_ALIGNMENT;
        is_cached.then(|| Self::from_size(layout.size()))
    }

    /// `size` is from 1 to [`MAX_BLOCK_BYTES`].
    #[inline(always)]
    const fn from_size(size: usize) -> Self {
        let step_bits = ((size - 1) | (MAX_LINEAR_BYTES / 2)).ilog2() - 2;
        let step_count = (size - 1) >> step_bits;
        let index = (step_bits - BLOCK_ALIGNMENT.ilog2()) as usize * 4 + step_count;
        Self { index, block_bytes: (step_count + 1) << step_bits }
    }

    fn iter_all() -> impl Iterator<Item = Self> {
        let get_next = |class: &Self| Self::from_layout(Layout::array::<u8>(class.block_bytes + 1).ok()?);
        std::iter::successors(Some(Self::from_size(1)), get_next)
    }

    #[inline(always)]
    fn get_layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is at most `MAX_BLOCK_BYTES`.
        unsafe { Layout::from_size_align_unchecked(self.block_bytes, BLOCK_ALIGNMENT) }
    }
}

/// A thread's free blocks of each size class. The stacks are arrays, because a link in a block would be a cache miss.
struct Stacks {
    lengths: [Cell<u8>; CLASS_COUNT],
    capacities: [Cell<u8>; CLASS_COUNT],
    blocks: [[Cell<*mut u8>; MAX_STACK_BLOCKS]; CLASS_COUNT],
}

thread_local! {
    /// Has no destructor, so it is usable at any point of a thread's life.
    static STACKS: Stacks = const {
        Stacks {
            lengths: [const { Cell::new(0) }; _],
            capacities: [const { Cell::new(0) }; _],
            blocks: [const { [const { Cell::new(null_mut()) }; _] }; _],
        }
    };
}

#[inline(always)]
fn pop_block(class: SizeClass) -> Option<*mut u8> {
    STACKS.with(|stacks| {
        let length = stacks.lengths[class.index].get().checked_sub(1)?;
        stacks.lengths[class.index].set(length);
        Some(stacks.blocks[class.index][usize::from(length) % MAX_STACK_BLOCKS].get())
    })
}

/// Returns false, and leaves `block` to the caller, if the stack is full.
///
/// # Safety
///
/// `block` is an unused allocation of mimalloc with the layout of `class`.
#[inline(always)]
unsafe fn push_block(class: SizeClass, block: *mut u8) -> bool {
    STACKS.with(|stacks| {
        let length = stacks.lengths[class.index].get();
        let has_room = length < stacks.capacities[class.index].get();
        if has_room {
            stacks.blocks[class.index][usize::from(length) % MAX_STACK_BLOCKS].set(block);
            stacks.lengths[class.index].set(length + 1);
        }
        has_room
    })
}

/// Returns the thread's blocks to mimalloc, and sets the capacity of each stack.
fn reset_stacks(get_capacity: fn(SizeClass) -> usize) {
    for class in SizeClass::iter_all() {
        while let Some(block) = pop_block(class) {
            // SAFETY: the block came from mimalloc with this layout, and has left the stack.
            unsafe { MiMalloc.dealloc(block, class.get_layout()) };
        }
        STACKS.with(|stacks| stacks.capacities[class.index].set(get_capacity(class) as u8));
    }
}

/// Makes the calling thread keep the blocks that it frees. It calls [`disable_thread_cache`] before it ends.
pub(super) fn enable_thread_cache() {
    reset_stacks(|class| MAX_STACK_BLOCKS.min(MAX_STACK_BYTES / class.block_bytes));
}

/// Releases the blocks of the calling thread, and makes it keep no more.
pub(super) fn disable_thread_cache() {
    reset_stacks(|_| 0);
}

/// Gives the calling thread's empty pages to other threads. If `is_process_idle`, it also returns all memory that no
/// thread uses to the operating system.
pub(super) fn release_free_memory(is_process_idle: bool) {
    // SAFETY: the function has no precondition.
    unsafe { libmimalloc_sys::mi_collect(is_process_idle) };
}

/// The global allocator of a process that serves requests. Only the threads of executors keep freed blocks.
pub struct Allocator;

// SAFETY: a block's backend and layout depend only on the caller's layout, and the block is at least as large and
// as aligned. A block is on one thread's stack only between its deallocation and its next allocation.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::from_layout(layout);
        // SAFETY: neither layout has the size zero.
        class.and_then(pop_block).unwrap_or_else(|| unsafe {
            retry_allocation(|| select_backend(layout.size()).alloc(class.map_or(layout, SizeClass::get_layout)))
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = SizeClass::from_layout(layout);
        // SAFETY: the caller gives up the block, which was allocated with the layout of `class`, or else with `layout`.
        unsafe {
            if !class.is_some_and(|class| push_block(class, block)) {
                select_backend(layout.size()).dealloc(block, class.map_or(layout, SizeClass::get_layout));
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::from_layout(layout);
        // SAFETY: a block of the class has at least `layout.size()` bytes, and neither layout has the size zero.
        unsafe {
            let block = class.and_then(pop_block).inspect(|block| block.write_bytes(0, layout.size()));
            block.unwrap_or_else(|| {
                retry_allocation(|| {
                    select_backend(layout.size()).alloc_zeroed(class.map_or(layout, SizeClass::get_layout))
                })
            })
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` makes a valid layout, and that `block` has `layout`. Both blocks
        // hold the copied bytes.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (SizeClass::from_layout(layout), SizeClass::from_layout(new_layout)) {
                (None, None) if (layout.size() < MIN_MAPPED_BYTES) == (new_size < MIN_MAPPED_BYTES) => {
                    retry_allocation(|| select_backend(new_size).realloc(block, layout, new_size))
                }
                (Some(class), Some(new_class)) if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;
    use std::sync::atomic::AtomicPtr;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn each_size_has_the_smallest_class_that_holds_it() {
        let classes: Vec<_> = SizeClass::iter_all().collect();
        assert!(classes.iter().map(|class| class.index).eq(0..CLASS_COUNT));
        assert!(classes.iter().all(|class| class.block_bytes % BLOCK_ALIGNMENT == 0));
        for size in 1..=MAX_BLOCK_BYTES {
            assert!(Some(&SizeClass::from_size(size)) == classes.iter().find(|class| class.block_bytes >= size));
        }
    }

    #[test]
    fn last_freed_block_is_reused_until_the_cache_is_disabled() {
        let layout = Layout::new::<[u64; 5]>();
        let class = SizeClass::from_layout(layout).unwrap();
        enable_thread_cache();
        // SAFETY: each block is freed once, with its layout.
        unsafe {
            let blocks: Vec<_> = (0..2 * MAX_STACK_BLOCKS).map(|_| Allocator.alloc(layout)).collect();
            blocks.iter().for_each(|&block| Allocator.dealloc(block, layout));
            let block = Allocator.alloc(layout);
            assert_eq!(block, blocks[MAX_STACK_BLOCKS - 1]);
            disable_thread_cache();
            Allocator.dealloc(block, layout);
        }
        assert_eq!(pop_block(class), None);
    }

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

    #[test]
    fn blocks_that_move_between_threads_stay_aligned_and_disjoint() {
        let blocks = Mutex::new(Vec::new());
        std::thread::scope(|scope| {
            for seed in 0..4 {
                let blocks = &blocks;
                scope.spawn(move || {
                    if seed > 0 {
                        enable_thread_cache();
                    }
                    run_random_operations(StdRng::seed_from_u64(seed), blocks);
                    disable_thread_cache();
                });
            }
        });
    }

    /// Allocates, reallocates and frees. Each of the shared `blocks` is filled with its byte.
    fn run_random_operations(mut random: StdRng, blocks: &Mutex<Vec<(AtomicPtr<u8>, Layout, u8)>>) {
        for step in 0..20_000 {
            let mut list = blocks.lock().unwrap();
            let taken = (list.len() >= 50).then(|| list.swap_remove(random.random_range(0..50)));
            drop(list);
            let max_size = 1 << random.random_range(0..18);
            let size = random.random_range(1..=max_size);
            // SAFETY: a block is accessed only within its current layout, and not after it is freed or reallocated.
            unsafe {
                let is_filled = |block, size, value| std::slice::from_raw_parts(block, size) == vec![value; size];
                let (block, alignment) = if let Some((block, layout, value)) = taken {
                    let block = block.into_inner();
                    assert!(is_filled(block, layout.size(), value));
                    if random.random() {
                        Allocator.dealloc(block, layout);
                        continue;
                    }
                    let block = Allocator.realloc(block, layout, size);
                    assert!(is_filled(block, size.min(layout.size()), value));
                    (block, layout.align())
                } else {
                    let layout = Layout::from_size_align(size, 1 << random.random_range(0..7)).unwrap();
                    let block = if step % 2 == 0 { Allocator.alloc_zeroed(layout) } else { Allocator.alloc(layout) };
                    assert!(step % 2 != 0 || is_filled(block, size, 0));
                    (block, layout.align())
                };
                assert_eq!(block.addr() % alignment, 0);
                block.write_bytes(step as u8, size);
                blocks.lock().unwrap().push((
                    block.into(),
                    Layout::from_size_align(size, alignment).unwrap(),
                    step as u8,
                ));
            }
        }
    }
}
