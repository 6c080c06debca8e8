//! Keeps the cache from evicting what a thread has borrowed.
//!
//! These are hazard pointers. Each extent has a slot, and each thread a bitmap of slots that only it writes. A reader
//! sets the bit and then tests that its blocks are loaded. An eviction marks the blocks as absent and then tests the bit
//! of every thread. A barrier lies between the two steps of each, so at least one side sees the other. Extents that share
//! a slot only delay each other's eviction.

use std::cell::{Cell, RefCell};
use std::marker::PhantomData;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, compiler_fence, fence};

use parking_lot::RwLock;
#[cfg(target_os = "linux")]
use rustix::thread::{MembarrierCommand, membarrier};

use crate::bypass::{count_runs, release_buffer, release_runs};

/// Identifies an extent in the bitmaps.
pub(crate) type ExtentIndex = u16;

#[repr(align(64))]
struct Bitmap {
    words: [AtomicU64; (1 << ExtentIndex::BITS) / 64],
    has_thread: AtomicBool,
}

impl Bitmap {
    const fn new() -> Self {
        Self { words: [const { AtomicU64::new(0) }; _], has_thread: AtomicBool::new(true) }
    }

    #[inline(always)]
    fn locate_slot(&self, slot: ExtentIndex) -> (&AtomicU64, u64) {
        (&self.words[usize::from(slot) / 64], 1 << (slot % 64))
    }
}

/// That of a thread that has never entered a scope.
static EMPTY_BITMAP: Bitmap = Bitmap::new();
/// A new thread takes over the bitmap of one that has ended.
static BITMAPS: RwLock<Vec<&'static Bitmap>> = RwLock::new(Vec::new());

/// Whether an eviction can run a barrier on all threads of the process. Readers then need none of their own.
pub(crate) static HAS_PROCESS_BARRIER: LazyLock<bool> = LazyLock::new(|| {
    cfg_select! {
        target_os = "linux" => membarrier(MembarrierCommand::RegisterPrivateExpedited).is_ok(),
        _ => false,
    }
});

struct ThreadPins {
    bitmap: &'static Bitmap,
    /// The set bits, in the order in which they were set.
    slots: Vec<ExtentIndex>,
    scope_count: usize,
    needs_barrier: bool,
}

thread_local! {
    /// It has no destructor and no initialization, so reading it takes one instruction.
    static BITMAP: Cell<&'static Bitmap> = const { Cell::new(&EMPTY_BITMAP) };
    static PINS: RefCell<ThreadPins> = RefCell::new(ThreadPins::new());
}

impl ThreadPins {
    fn new() -> Self {
        let mut bitmaps = BITMAPS.write();
        let unused = bitmaps.iter().copied().find(|bitmap| !bitmap.has_thread.swap(true, Acquire));
        let bitmap = unused.unwrap_or_else(|| {
            let bitmap = Box::leak(Box::new(Bitmap::new()));
            bitmaps.push(bitmap);
            bitmap
        });
        BITMAP.set(bitmap);
        Self { bitmap, slots: Vec::new(), scope_count: 0, needs_barrier: !*HAS_PROCESS_BARRIER }
    }

    fn release_slots(&mut self, retained_count: usize) {
        for slot in self.slots.drain(retained_count..) {
            let (word, bit) = self.bitmap.locate_slot(slot);
            word.store(word.load(Relaxed) & !bit, Release);
        }
    }
}

impl Drop for ThreadPins {
    fn drop(&mut self) {
        self.release_slots(0);
        BITMAP.set(&EMPTY_BITMAP);
        self.bitmap.has_thread.store(false, Release);
    }
}

/// Pins what its thread reads from a [`crate::Section`], until the thread's last scope is dropped.
///
/// The result of a read must not be used after that, because an eviction or another read replaces it. So a scope belongs
/// at the start of a function that returns owned values. A read outside of any scope pins its whole file for good.
pub struct ReadScope(PhantomData<*const ()>);

impl ReadScope {
    /// Begins a scope.
    #[inline]
    #[must_use]
    pub fn enter() -> Self {
        PINS.with_borrow_mut(|pins| pins.scope_count += 1);
        Self(PhantomData)
    }

    /// Runs one `step` of a scan, and releases what only it has pinned, even if other scopes are open. This lets a scan
    /// read more than fits into memory. `step` must not store the result of a read in anything that it captures.
    #[inline(always)]
    pub fn run_step<T: 'static>(step: impl FnOnce() -> T) -> T {
        let _scope = Self::enter();
        let retained_count = PINS.with_borrow(|pins| pins.slots.len());
        let run_count = count_runs();
        let output = step();
        release_runs(run_count);
        PINS.with_borrow_mut(|pins| pins.release_slots(retained_count));
        output
    }
}

impl Drop for ReadScope {
    #[inline]
    fn drop(&mut self) {
        PINS.with_borrow_mut(|pins| {
            pins.scope_count -= 1;
            if pins.scope_count == 0 {
                pins.release_slots(0);
                release_buffer();
            }
        });
    }
}

#[inline(always)]
pub(crate) fn is_pinned_by_this_thread(slot: ExtentIndex) -> bool {
    let (word, bit) = BITMAP.get().locate_slot(slot);
    word.load(Relaxed) & bit != 0
}

pub(crate) fn count_pinned_slots() -> usize {
    PINS.with_borrow(|pins| pins.slots.len())
}

pub(crate) fn is_pinned_by_any_thread(slot: ExtentIndex) -> bool {
    let is_pinned =
        || BITMAPS.read().iter().map(|bitmap| bitmap.locate_slot(slot)).any(|(word, bit)| word.load(SeqCst) & bit != 0);
    is_pinned() || !run_process_barrier() || is_pinned()
}

/// Returns whether every pin that was set before the call is visible to this thread.
fn run_process_barrier() -> bool {
    fence(SeqCst);
    #[cfg(target_os = "linux")]
    if *HAS_PROCESS_BARRIER {
        return membarrier(MembarrierCommand::PrivateExpedited).is_ok();
    }
    true
}

/// Pins `slot`, or returns false if the thread is in no scope.
#[inline]
pub(crate) fn try_pin_slot(slot: ExtentIndex) -> bool {
    is_pinned_by_this_thread(slot)
        || PINS.with_borrow_mut(|pins| {
            if pins.scope_count > 0 {
                let (word, bit) = pins.bitmap.locate_slot(slot);
                word.store(word.load(Relaxed) | bit, Release);
                if pins.needs_barrier {
                    fence(SeqCst)
                } else {
                    compiler_fence(SeqCst)
                }
                pins.slots.push(slot);
            }
            pins.scope_count > 0
        })
}
