//! The address space that holds the loaded blocks of one file, each at its offset in the file.
#![allow(unsafe_code)]

use std::alloc::{Layout, handle_alloc_error};
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::sync::LazyLock;

use crate::format::EXTENT_BYTES;

/// The size of the smallest page.
// SAFETY: the call has no precondition.
pub(crate) static PAGE_BYTES: LazyLock<usize> = LazyLock::new(|| unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize);

/// Anonymous pages, which take memory only once they are filled. They are read-only except during a fill, so the
/// kernel does not account the whole range as committed memory, and a file may be larger than the memory.
pub(crate) struct Region {
    mapping: *mut c_void,
    mapping_bytes: usize,
    /// It is aligned for huge pages.
    start: *mut u8,
}

// SAFETY: the region owns its mapping, and the methods that change its content are unsafe.
unsafe impl Send for Region {}
// SAFETY: as above.
unsafe impl Sync for Region {}

impl Region {
    pub fn new(extent_count: usize) -> Self {
        let (mapping_bytes, flags) =
            ((extent_count + 1) * EXTENT_BYTES, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE);
        // SAFETY: the kernel chooses unused addresses.
        let mapping = unsafe { libc::mmap(std::ptr::null_mut(), mapping_bytes, libc::PROT_READ, flags, -1, 0) };
        check_allocation(mapping != libc::MAP_FAILED);
        let start = mapping.cast::<u8>().map_addr(|address| address.next_multiple_of(EXTENT_BYTES));
        let region = Self { mapping, mapping_bytes, start };
        // Otherwise the kernel may extend a single loaded block to a huge page.
        #[cfg(target_os = "linux")]
        // SAFETY: the advice changes no content.
        unsafe {
            libc::madvise(mapping, mapping_bytes, libc::MADV_NOHUGEPAGE)
        };
        region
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
            check_allocation(libc::mprotect(address.cast(), range.len(), libc::PROT_READ | libc::PROT_WRITE) == 0);
            let output = fill(std::slice::from_raw_parts_mut(address, range.len()));
            check_allocation(libc::mprotect(address.cast(), range.len(), libc::PROT_READ) == 0);
            output
        }
    }

    /// Frees the memory of `extent`, which then reads as zeros.
    ///
    /// # Safety
    /// `extent` lies in the region, and nothing else uses it.
    pub unsafe fn clear_extent(&self, extent: usize) {
        // SAFETY: the caller guarantees it.
        unsafe { self.advise_extent(extent, libc::MADV_DONTNEED) }
    }

    /// Runs `fill`, which completes `extent`. If it succeeds, the extent is on a huge page, provided that the kernel has
    /// one.
    pub fn fill_huge_page<E>(&self, extent: usize, fill: impl FnOnce() -> Result<(), E>) -> Result<(), E> {
        #[cfg(not(target_os = "linux"))]
        return (extent, fill()).1;
        #[cfg(target_os = "linux")]
        // SAFETY: none of this advice changes any content.
        unsafe {
            /// The bindings have it only for glibc.
            const MADV_COLLAPSE: c_int = 25;
            self.advise_extent(extent, libc::MADV_HUGEPAGE);
            let result = fill().inspect(|()| self.advise_extent(extent, MADV_COLLAPSE));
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
        // SAFETY: every section that points into the mapping keeps the region alive.
        unsafe { libc::munmap(self.mapping, self.mapping_bytes) };
    }
}

/// Treats a failure like that of any other allocation.
fn check_allocation(has_succeeded: bool) {
    if !has_succeeded {
        handle_alloc_error(Layout::new::<[u8; EXTENT_BYTES]>());
    }
}
