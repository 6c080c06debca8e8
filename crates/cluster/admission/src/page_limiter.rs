//! Limits the pages of documents that a node reads at once, since a page's size is known only after its read.

use std::time::Duration;

use raftsearch_runtime::{Instant, MemoryUse, Runtime};
use tokio::sync::{Semaphore, SemaphorePermit};

/// A page that crosses the network exists as documents and as a message.
const COPY_COUNT: usize = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Admits pages whose greatest sizes together fit one share of the memory. Those sizes are not reserved, because most
/// pages are far smaller, and would get other work refused. The caller charges the actual size.
pub struct PageLimiter {
    runtime: Runtime,
    memory_use: MemoryUse,
    capacity_kib: u32,
    free_kib: Semaphore,
}

impl PageLimiter {
    /// Creates the limiter of pages that are charged to `memory_use`.
    pub fn new(runtime: Runtime, memory_use: MemoryUse) -> Self {
        let capacity_kib = (runtime.memory.get_share_bytes(memory_use) >> 10).clamp(1, u32::MAX.into()) as u32;
        Self { runtime, memory_use, capacity_kib, free_kib: Semaphore::new(capacity_kib as usize) }
    }

    /// Waits until a page of up to `max_bytes` may be read, and the pages that wait to be sent are within the share.
    /// Returns `None` at `deadline`. One page is admitted whatever its size.
    pub async fn acquire_permit(&self, max_bytes: usize, deadline: Instant) -> Option<SemaphorePermit<'_>> {
        let page_kib = (COPY_COUNT * max_bytes).div_ceil(1 << 10).min(self.capacity_kib as usize) as u32;
        let acquire = async {
            let permit = self.free_kib.acquire_many(page_kib).await.ok()?;
            while self.runtime.memory.is_exceeded(self.memory_use) {
                self.runtime.sleep(POLL_INTERVAL).await;
            }
            Some(permit)
        };
        self.runtime.timeout_at(deadline, acquire).await.ok().flatten()
    }
}

#[cfg(test)]
mod tests {
    use raftsearch_simulation::Simulation;

    use super::*;

    #[test]
    fn page_waits_for_other_pages_and_for_unsent_ones() {
        let simulation = Simulation::new(1);
        let runtime = simulation.add_host("node").start();
        let limiter = PageLimiter::new(runtime.clone(), MemoryUse::Requests);
        let share_bytes = runtime.memory.get_share_bytes(MemoryUse::Requests);
        let acquire = |byte_count: u64| {
            simulation.block_on(limiter.acquire_permit(byte_count as usize, runtime.now() + Duration::from_secs(1)))
        };
        let permit = acquire(share_bytes);
        assert!(permit.is_some() && acquire(1).is_none());
        drop(permit);
        let unsent_page = runtime.memory.charge(MemoryUse::Requests, share_bytes + 1);
        assert!(acquire(1).is_none());
        drop(unsent_page);
        assert!(acquire(1).is_some());
    }
}
