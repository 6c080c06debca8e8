//! Divides the process's limit of open files, so that no use takes the descriptors that stored data and peers need.

use std::os::fd::AsRawFd;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rustix::process::{Resource, getrlimit};

/// The limit divided by this is the share of each use that a node can do without.
const SHARE_DIVISOR: usize = 16;
/// The limit divided by this is reserved for the files of the data directory and the connections to peers.
const RESERVE_DIVISOR: usize = 8;

fn get_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |count| count as usize)
}

/// Returns how many descriptors one optional use may have open.
pub(super) fn get_descriptor_share() -> usize {
    (get_file_limit() / SHARE_DIVISOR).max(1)
}

/// Returns whether `descriptor` belongs to the reserve. The system assigns the lowest free number, so the reserve is the
/// highest numbers, and is reached only when all others are in use.
pub fn is_reserved_descriptor(descriptor: &impl AsRawFd) -> bool {
    let limit = get_file_limit();
    descriptor.as_raw_fd() as usize >= limit - limit / RESERVE_DIVISOR
}

/// Returns the limit of open files under which `descriptor_count` descriptors leave the reserve free.
pub fn compute_required_file_limit(descriptor_count: usize) -> usize {
    (descriptor_count * RESERVE_DIVISOR).div_ceil(RESERVE_DIVISOR - 1)
}

/// Counts the descriptors of one optional use.
pub(super) struct DescriptorShare(AtomicUsize);

/// A value with one descriptor, which counts toward a share until it is dropped.
pub(super) struct Counted<T> {
    pub value: T,
    _slot: Slot,
}

struct Slot(&'static DescriptorShare);

#[cfg_attr(not(target_os = "linux"), expect(dead_code))]
impl DescriptorShare {
    pub const fn new() -> Self {
        Self(AtomicUsize::new(0))
    }

    /// Returns the result of `open`, unless the share is exhausted or the descriptor is a reserved one.
    pub fn try_open<T: AsRawFd>(&'static self, open: impl FnOnce() -> Option<T>) -> Option<Counted<T>> {
        let share = get_descriptor_share();
        self.0.fetch_update(Relaxed, Relaxed, |count| (count < share).then_some(count + 1)).ok()?;
        let _slot = Slot(self);
        open().filter(|value| !is_reserved_descriptor(value)).map(|value| Counted { value, _slot })
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}
