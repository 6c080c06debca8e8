//! Fits a node's memory budget and its threads to what the operating system grants.

use std::num::NonZero;

use rustix::process::{Resource, getrlimit};

use super::memory::read_physical_limit;
use super::tasks::{count_cores, count_threads};

/// The least memory limit of a node.
pub const MIN_MEMORY_LIMIT_BYTES: u64 = 256 << 20;
/// The threads of a core keep freed blocks and read buffers outside the budget, so each core needs this much of the limit.
const BYTES_PER_CORE: u64 = 128 << 20;
/// `RLIMIT_DATA` counts the whole stack of each thread, although little of it is resident.
const STACK_BYTES: u64 = 2 << 20;
/// The block cache's untouched reserve, the program's own data, and the untouched parts of large blocks.
const FIXED_DATA_BYTES: u64 = 136 << 20;

/// A limit of the operating system that a node cannot keep.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MemoryLimitError {
    /// `RLIMIT_AS` is set.
    #[error(
        "the address space is limited to {0} MiB (`ulimit -v`), but a node needs `unlimited`, because it reserves \
         addresses for all of its data on disk; limit its memory with --memory-limit or a cgroup instead"
    )]
    AddressSpace(u64),
    /// `RLIMIT_DATA` is too low.
    #[error("the data segment is limited to {0} MiB (`ulimit -d`), but a node needs at least {1} MiB")]
    DataSegment(u64, u64),
    /// The machine or the cgroup is too small.
    #[error("the machine or the cgroup has {0} MiB of memory, but a node needs at least {1} MiB")]
    Physical(u64, u64),
}

/// What a node is sized for.
#[derive(Debug, PartialEq, Eq)]
pub struct MemoryPlan {
    /// The limit of the memory budget.
    pub limit_bytes: u64,
    /// The cores whose threads fit that limit, if they are fewer than the process has been sized for so far.
    pub lowered_core_count: Option<NonZero<usize>>,
}

impl MemoryPlan {
    /// Plans a node with the options `--memory-limit` and `--cores`.
    pub fn create(limit_bytes: Option<u64>, core_count: Option<usize>) -> Result<Self, MemoryLimitError> {
        if let Some(byte_count) = getrlimit(Resource::As).current {
            return Err(MemoryLimitError::AddressSpace(byte_count >> 20));
        }
        let limit_bytes = limit_bytes.into_iter().chain(read_physical_limit()).min().unwrap_or(u64::MAX);
        Self::fit_limits(limit_bytes, getrlimit(Resource::Data).current, core_count.unwrap_or_else(count_cores))
    }

    fn fit_limits(limit_bytes: u64, data_bytes: Option<u64>, core_count: usize) -> Result<Self, MemoryLimitError> {
        if limit_bytes < MIN_MEMORY_LIMIT_BYTES {
            return Err(MemoryLimitError::Physical(limit_bytes >> 20, MIN_MEMORY_LIMIT_BYTES >> 20));
        }
        let data_bytes = data_bytes.unwrap_or(u64::MAX);
        let compute_overhead = |core_count| FIXED_DATA_BYTES + count_threads(core_count) as u64 * STACK_BYTES;
        let min_core_count = core_count.min((MIN_MEMORY_LIMIT_BYTES / BYTES_PER_CORE) as usize);
        let create_plan = |count: usize| {
            let limit_bytes = limit_bytes.min(data_bytes.saturating_sub(compute_overhead(count)));
            (limit_bytes >= MIN_MEMORY_LIMIT_BYTES.max(count as u64 * BYTES_PER_CORE))
                .then(|| Self { limit_bytes, lowered_core_count: NonZero::new(count).filter(|_| count < core_count) })
        };
        (min_core_count..=core_count).rev().find_map(create_plan).ok_or_else(|| {
            let required_bytes = MIN_MEMORY_LIMIT_BYTES + compute_overhead(min_core_count);
            MemoryLimitError::DataSegment(data_bytes >> 20, required_bytes >> 20)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_are_lowered_only_below_their_memory() {
        let count_cores = |limit_bytes| MemoryPlan::fit_limits(limit_bytes, None, 16).unwrap().lowered_core_count;
        assert_eq!([256 << 20, 1 << 30, 2 << 30].map(count_cores), [2, 8, 0].map(NonZero::new));
        assert_eq!(MemoryPlan::fit_limits(200 << 20, None, 1), Err(MemoryLimitError::Physical(200, 256)));
    }

    #[test]
    fn limit_above_the_physical_memory_is_lowered() {
        assert!(MemoryPlan::create(Some(1 << 60), Some(1)).unwrap().limit_bytes <= read_physical_limit().unwrap());
    }

    #[test]
    fn data_limit_of_the_error_is_the_least_that_suffices() {
        for core_count in [1, 2, 64] {
            let fit = |data_mib: u64| MemoryPlan::fit_limits(8 << 30, Some(data_mib << 20), core_count);
            let Err(MemoryLimitError::DataSegment(100, required_mib)) = fit(100) else { panic!("{:?}", fit(100)) };
            assert_eq!(fit(required_mib).unwrap().limit_bytes, MIN_MEMORY_LIMIT_BYTES);
            assert!(fit(required_mib - 1).is_err());
        }
    }
}
