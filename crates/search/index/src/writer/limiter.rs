//! Admits the large builds of all indexes of a node.
//!
//! Shards fill at the same rate, so they all reach their large merges at once. Run together, these would take every
//! core and twice the disk space of the data.

use std::sync::Arc;

use parking_lot::Mutex;
use raftsearch_runtime::DiskSpace;

/// One large build may run for each this many cores.
const CORES_PER_BUILD: usize = 4;
/// A large build leaves the capacity divided by this to the log, to seals and to checkpoints.
const RESERVE_DIVISOR: u64 = 32;
/// They need no more than this, however large a file system is, most of which may hold other data.
const MAX_RESERVE_BYTES: u64 = 1536 << 20;

/// Why a large build has to wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Refusal {
    Busy,
    /// Its output would not fit even if no other build ran.
    NoSpace,
}

/// The large builds that are running. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct BuildLimiter {
    /// Their count and the bytes of their outputs.
    running: Arc<Mutex<(usize, u64)>>,
}

impl BuildLimiter {
    /// Admits a build that writes about `byte_count` bytes, until the result is dropped.
    pub(super) fn admit_build(&self, byte_count: u64, space: DiskSpace, core_count: usize) -> Result<Permit, Refusal> {
        let (build_count, reserved_bytes) = &mut *self.running.lock();
        let reserve = (space.total_bytes / RESERVE_DIVISOR).min(MAX_RESERVE_BYTES);
        let fits = *reserved_bytes + byte_count + reserve <= space.available_bytes;
        if !fits || *build_count >= (core_count / CORES_PER_BUILD).max(1) {
            return Err(if *build_count == 0 { Refusal::NoSpace } else { Refusal::Busy });
        }
        *build_count += 1;
        *reserved_bytes += byte_count;
        Ok(Permit { limiter: self.clone(), byte_count })
    }
}

/// One running build.
pub(super) struct Permit {
    limiter: BuildLimiter,
    byte_count: u64,
}

impl Drop for Permit {
    fn drop(&mut self) {
        let (build_count, reserved_bytes) = &mut *self.limiter.running.lock();
        *build_count -= 1;
        *reserved_bytes -= self.byte_count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_builds_by_cores_and_by_space() {
        let limiter = BuildLimiter::default();
        let admit =
            |byte_count| limiter.admit_build(byte_count, DiskSpace { available_bytes: 200, total_bytes: 3200 }, 8);
        assert_eq!(admit(101).err(), Some(Refusal::NoSpace));
        let first = admit(60).unwrap();
        assert_eq!(admit(41).err(), Some(Refusal::Busy));
        let _second = admit(30).unwrap();
        assert_eq!(admit(1).err(), Some(Refusal::Busy));
        drop(first);
        assert!(admit(70).is_ok());
    }

    #[test]
    fn admits_a_build_on_a_large_file_system_that_is_nearly_full() {
        let space = DiskSpace { available_bytes: 4 << 30, total_bytes: 1 << 40 };
        assert!(BuildLimiter::default().admit_build(1 << 30, space, 8).is_ok());
    }
}
