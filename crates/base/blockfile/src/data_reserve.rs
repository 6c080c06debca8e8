//! Keeps room below `RLIMIT_DATA` for the pages that a fill makes writable.
//!
//! The allocator's arenas count toward that limit even where they are free, so a process can be at the limit with much
//! unused memory. The allocator then reuses its arenas, which a fill cannot. See `journal/design/memory-budget.md`.
#![allow(unsafe_code)]

use std::ffi::c_void;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;

use crate::format::EXTENT_BYTES;

const PLACEHOLDER_COUNT: usize = 16;
/// How often and how long a fill waits for other fills to return their placeholders.
const MAX_WAIT_COUNT: usize = 10_000;
const WAIT_INTERVAL: Duration = Duration::from_millis(1);

static PLACEHOLDERS: Mutex<Vec<Placeholder>> = Mutex::new(Vec::new());
/// It changes only under the lock of `PLACEHOLDERS`, and saves most fills that lock.
static IS_COMPLETE: AtomicBool = AtomicBool::new(false);

/// A writable mapping of one extent's size. It is never touched, so it takes no memory.
struct Placeholder(*mut c_void);

// SAFETY: the placeholder owns its mapping.
unsafe impl Send for Placeholder {}

impl Placeholder {
    fn try_new() -> Option<Self> {
        let (protection, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        // SAFETY: the kernel chooses unused addresses.
        let mapping = unsafe { libc::mmap(std::ptr::null_mut(), EXTENT_BYTES, protection, flags, -1, 0) };
        (mapping != libc::MAP_FAILED).then(|| Self(mapping))
    }
}

impl Drop for Placeholder {
    fn drop(&mut self) {
        // SAFETY: nothing points into the mapping.
        unsafe { libc::munmap(self.0, EXTENT_BYTES) };
    }
}

/// Calls `attempt` until it succeeds, and releases a placeholder after each failure. Returns false if it never does.
pub(crate) fn retry_with_reserve(attempt: impl Fn() -> bool) -> bool {
    (0..MAX_WAIT_COUNT).any(|_| {
        let has_succeeded = attempt();
        if !has_succeeded && take_placeholder().is_none() {
            std::thread::sleep(WAIT_INTERVAL);
        }
        has_succeeded
    })
}

fn take_placeholder() -> Option<Placeholder> {
    let mut placeholders = PLACEHOLDERS.lock();
    IS_COMPLETE.store(false, Relaxed);
    placeholders.pop()
}

/// Maps the missing placeholders, as far as the limit allows.
pub(crate) fn replenish_reserve() {
    if IS_COMPLETE.load(Relaxed) {
        return;
    }
    let mut placeholders = PLACEHOLDERS.lock();
    let missing_count = PLACEHOLDER_COUNT - placeholders.len();
    placeholders.extend(std::iter::from_fn(Placeholder::try_new).take(missing_count));
    IS_COMPLETE.store(placeholders.len() == PLACEHOLDER_COUNT, Relaxed);
}
