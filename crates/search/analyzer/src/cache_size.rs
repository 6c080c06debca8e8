//! The size of the stemmers' caches, which every thread that analyzes a text has for itself. It changes no term.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

const SMALL_CACHE_DIVISOR: usize = 16;

static HAS_SMALL_CACHES: AtomicBool = AtomicBool::new(false);

/// Makes the caches of threads that have analyzed no text yet take a sixteenth of their 4 MiB.
pub fn use_small_caches() {
    HAS_SMALL_CACHES.store(true, Relaxed);
}

/// Returns an empty cache of up to `max_slot_count` slots. Both are powers of two.
pub(crate) fn create_cache<T: Clone + Default>(max_slot_count: usize) -> Vec<T> {
    vec![
        T::default();
        if HAS_SMALL_CACHES.load(Relaxed) { max_slot_count / SMALL_CACHE_DIVISOR } else { max_slot_count }
    ]
}

/// Returns the slot of `hash` in a result of [`create_cache`].
#[inline(always)]
pub(crate) fn select_slot<T>(cache: &mut [T], hash: u64) -> &mut T {
    &mut cache[hash as usize & (cache.len() - 1)]
}
