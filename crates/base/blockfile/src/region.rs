//! The address space that holds the loaded blocks of one file, each at its offset in the file.
#![allow(unsafe_code)]

use std::alloc::{Layout, handle_alloc_error};
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::data_reserve::{replenish_reserve, retry_with_reserve};
use crate::format::EXTENT_BYTES;

/// The size of the smallest page.
// SAFETY: the call has no precondition.
pub(crate) static PAGE_BYTES: LazyLock<usize> = LazyLock::new(|| unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize);

/// Each moved page is a mapping of its own, and Linux allows a process 65,530 by default.
const MAX_MOVED_PAGES: usize = 8192;
/// The pages in all regions that were moved there.
static MOVED_PAGE_COUNT: AtomicUsize = AtomicUsize::new(0);

/// The read-only memory of one extent, which belongs to no region. Its content is arbitrary.
pub(crate) struct HugePage(*mut c_void);

// SAFETY: the page owns its mapping.
unsafe impl Send for HugePage {}

impl Drop for HugePage {
    fn drop(&mut self) {
        // SAFETY: nothing points into the page.
        unsafe { libc::munmap(self.0, EXTENT_BYTES) };
    }
}

/// Anonymous pages, which take memory only once they are filled. They are read-only except during a fill, so the
/// kernel does not account the whole range as committed memory, and a file may be larger than the memory.
pub(crate) struct Region {
    mapping: *mut c_void,
    mapping_bytes: usize,
    /// It is aligned for huge pages.
    start: *mut u8,
    moved_page_count: AtomicUsize,
    /// See [`crate::BlockCache::create_with_strict_commit`].
    has_strict_commit: bool,
}

// SAFETY: the region owns its mapping, and the methods that change its content are unsafe.
unsafe impl Send for Region {}
// SAFETY: as above.
unsafe impl Sync for Region {}

impl Region {
    pub fn new(extent_count: usize, has_strict_commit: bool) -> Self {
        let (mapping_bytes, flags) =
            ((extent_count + 1) * EXTENT_BYTES, if has_strict_commit { 0 } else { libc::MAP_NORESERVE });
        // SAFETY: the kernel chooses unused addresses.
        let mapping = unsafe { map_pages(std::ptr::null_mut(), mapping_bytes, flags) };
        let start = mapping.cast::<u8>().map_addr(|address| address.next_multiple_of(EXTENT_BYTES));
        Self { mapping, mapping_bytes, start, moved_page_count: AtomicUsize::new(0), has_strict_commit }
    }

    pub fn get_address(&self, offset: usize) -> *const u8 {
        self.start.wrapping_add(offset)
    }

    /// Lets `fill` write the bytes of `range`, which starts at a page.
    ///
    /// # Safety
    /// `range` lies in the region, and nothing else uses its pages.
    pub unsafe fn fill_range<T>(&self, range: Range<usize>, fill: impl FnOnce(&mut [u8]) -> T) -> T {
        let address = self.start.wrapping_add(range.start);
        // SAFETY: the caller guarantees exclusive access to these pages.
        unsafe {
            let protect = |protection| libc::mprotect(address.cast(), range.len(), protection) == 0;
            check_allocation(retry_with_reserve(|| protect(libc::PROT_READ | libc::PROT_WRITE)));
            let output = fill(std::slice::from_raw_parts_mut(address, range.len()));
            check_allocation(protect(libc::PROT_READ));
            replenish_reserve();
            output
        }
    }

    /// Frees the memory of `extent`, which then reads as zeros.
    ///
    /// # Safety
    /// `extent` lies in the region, and nothing else uses it.
    pub unsafe fn clear_extent(&self, extent: usize) {
        // SAFETY: the caller guarantees it.
        unsafe {
            match self.has_strict_commit {
                // Only a new mapping returns the committed memory and merges the mappings of the fills.
                true => {
                    _ = map_pages(self.start.wrapping_add(extent * EXTENT_BYTES).cast(), EXTENT_BYTES, libc::MAP_FIXED)
                }
                false => self.advise_extent(extent, libc::MADV_DONTNEED),
            }
        }
    }

    /// Returns the memory of `extent`, and unmaps everything before it.
    ///
    /// # Safety
    /// Nothing reads or fills the region any more. `extent` lies in it, after those of earlier calls, and was filled by
    /// one call of [`Self::fill_range`].
    pub unsafe fn split_off_page(&mut self, extent: usize) -> HugePage {
        let page = HugePage(self.start.wrapping_add(extent * EXTENT_BYTES).cast());
        let skipped_bytes = page.0.addr() - self.mapping.addr();
        if skipped_bytes > 0 {
            // SAFETY: the caller guarantees that the range is unused.
            unsafe { libc::munmap(self.mapping, skipped_bytes) };
        }
        self.mapping = page.0.wrapping_byte_add(EXTENT_BYTES);
        self.mapping_bytes -= skipped_bytes + EXTENT_BYTES;
        page
    }

    /// Returns whether [`Self::install_page`] is available, and the process may have a further mapping.
    pub fn can_install_page() -> bool {
        cfg!(target_os = "linux") && MOVED_PAGE_COUNT.load(Relaxed) < MAX_MOVED_PAGES
    }

    /// Replaces the memory of `extent` by `page`. A concurrent read sees either, because its page fault waits for the move.
    ///
    /// # Safety
    /// `extent` lies in the region, nothing fills it, and `page` equals every part of it that is in use.
    #[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
    pub unsafe fn install_page(&self, extent: usize, page: HugePage) {
        MOVED_PAGE_COUNT.fetch_add(1, Relaxed);
        self.moved_page_count.fetch_add(1, Relaxed);
        #[cfg(target_os = "linux")]
        {
            let (page, flags) = (std::mem::ManuallyDrop::new(page), libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED);
            let target: *mut c_void = self.start.wrapping_add(extent * EXTENT_BYTES).cast();
            // SAFETY: `page` owns the source, and the caller guarantees that no reader of the target sees a change.
            check_allocation(unsafe { libc::mremap(page.0, EXTENT_BYTES, EXTENT_BYTES, flags, target) } == target);
        }
    }

    /// Runs `fill`, which completes `extent`. If it succeeds, the extent is on a huge page, provided that the kernel has
    /// one. `has_small_pages` tells whether a part of it was filled before.
    pub fn fill_huge_page<E>(
        &self,
        extent: usize,
        has_small_pages: bool,
        fill: impl FnOnce() -> Result<(), E>,
    ) -> Result<(), E> {
        #[cfg(not(target_os = "linux"))]
        return (extent, has_small_pages, fill()).2;
        #[cfg(target_os = "linux")]
        // SAFETY: none of this advice changes any content.
        unsafe {
            /// The bindings have it only for glibc.
            const MADV_COLLAPSE: c_int = 25;
            self.advise_extent(extent, libc::MADV_HUGEPAGE);
            let result = fill();
            // A collapse waits for work on every CPU, even if it has nothing to do.
            if has_small_pages && result.is_ok() {
                self.advise_extent(extent, MADV_COLLAPSE);
            }
            // The page stays, and the kernel merges the extent with its neighbors into one mapping again.
            self.advise_extent(extent, libc::MADV_NOHUGEPAGE);
            result
        }
    }

    /// # Safety
    /// If `advice` changes the content, nothing else uses `extent`.
    unsafe fn advise_extent(&self, extent: usize, advice: c_int) {
        // SAFETY: the caller guarantees it.
        unsafe { libc::madvise(self.start.wrapping_add(extent * EXTENT_BYTES).cast(), EXTENT_BYTES, advice) };
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        MOVED_PAGE_COUNT.fetch_sub(*self.moved_page_count.get_mut(), Relaxed);
        // SAFETY: every section that points into the mapping keeps the region alive.
        unsafe { libc::munmap(self.mapping, self.mapping_bytes) };
    }
}

/// Maps `byte_count` read-only zeros, and returns their address.
///
/// # Safety
/// If `flags` has `MAP_FIXED`, nothing uses the range at `address`.
unsafe fn map_pages(address: *mut c_void, byte_count: usize, flags: c_int) -> *mut c_void {
    let flags = flags | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
    // SAFETY: the range is unused, and the advice changes no content.
    unsafe {
        let mapping = libc::mmap(address, byte_count, libc::PROT_READ, flags, -1, 0);
        check_allocation(mapping != libc::MAP_FAILED);
        // Otherwise the kernel may extend a single loaded block to a huge page.
        #[cfg(target_os = "linux")]
        libc::madvise(mapping, byte_count, libc::MADV_NOHUGEPAGE);
        mapping
    }
}

/// Treats a failure like that of any other allocation.
fn check_allocation(has_succeeded: bool) {
    if !has_succeeded {
        handle_alloc_error(Layout::new::<[u8; EXTENT_BYTES]>());
    }
}
