//! Cache prefetching.
#![allow(unsafe_code)]

/// Starts loading the first `line_count` cache lines of `value`.
#[inline(always)]
pub fn prefetch_lines<T>(value: &T, line_count: usize) {
    (0..line_count).for_each(|line| prefetch(std::ptr::from_ref(value).wrapping_byte_add(line * 64)));
}

/// Starts loading `values`, up to 4 KiB of them. Returns the number of cache lines.
#[inline(always)]
pub fn prefetch_slice<T>(values: &[T]) -> usize {
    let line_count = (values.as_ptr().addr() % 64 + size_of_val(values).min(4096)).div_ceil(64);
    (0..line_count).for_each(|line| prefetch(values.as_ptr().wrapping_byte_add(line * 64)));
    line_count
}

/// Starts loading the cache line at `address`. Any address is allowed, because a prefetch never faults.
#[inline(always)]
pub fn prefetch<T: ?Sized>(address: *const T) {
    let address = address.cast::<i8>();
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 CPU has SSE, and the instruction has no architectural effect.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address);
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: the instruction has no architectural effect.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    let _ = address;
}
