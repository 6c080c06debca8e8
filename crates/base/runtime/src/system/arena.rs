//! An arena for mimalloc whose free ranges do not count toward `RLIMIT_DATA`. See `journal/design/memory-budget.md`.
//!
//! mimalloc frees the pages of its own arenas but leaves them writable. The limit would thus count the peak of the small
//! blocks in addition to the present large ones.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::ptr::null_mut;

type CommitFunction = unsafe extern "C" fn(bool, *mut c_void, usize, *mut bool, *mut c_void) -> bool;

unsafe extern "C" {
    /// It is in `mimalloc.h`, but not in the bindings.
    fn mi_manage_memory(
        start: *mut c_void,
        byte_count: usize,
        is_committed: bool,
        is_pinned: bool,
        is_zero: bool,
        numa_node: c_int,
        is_exclusive: bool,
        commit: CommitFunction,
        commit_argument: *mut c_void,
        arena_id: *mut *mut c_void,
    ) -> bool;
}

/// Gives mimalloc an arena of `byte_count` bytes for the rest of the process. Returns whether it has succeeded.
pub(super) fn add_arena(byte_count: usize) -> bool {
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    // SAFETY: the kernel chooses unused addresses, which only mimalloc then uses, after it has committed them.
    unsafe {
        let start = libc::mmap(null_mut(), byte_count, libc::PROT_NONE, flags, -1, 0);
        start != libc::MAP_FAILED
            && mi_manage_memory(start, byte_count, false, false, true, -1, false, set_committed, null_mut(), null_mut())
    }
}

/// Makes a range writable and returns whether that has succeeded, or frees it and returns that it needs a new commit.
///
/// # Safety
/// The range lies in the arena. Unless `is_committed`, it holds no block.
unsafe extern "C" fn set_committed(
    is_committed: bool,
    start: *mut c_void,
    byte_count: usize,
    _is_zero: *mut bool,
    _argument: *mut c_void,
) -> bool {
    // SAFETY: the caller guarantees it.
    unsafe {
        if is_committed {
            return libc::mprotect(start, byte_count, libc::PROT_READ | libc::PROT_WRITE) == 0;
        }
        libc::madvise(start, byte_count, libc::MADV_DONTNEED);
        libc::mprotect(start, byte_count, libc::PROT_NONE);
        // A failed call may have protected a part, and committing a writable range does no harm.
        true
    }
}
