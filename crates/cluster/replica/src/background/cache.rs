//! Sizes the block cache, and reports the damage that its reads have found.

use std::convert::Infallible;
use std::time::Duration;

use metrics::{counter, gauge};
use raftsearch_context::MemberContext;
use raftsearch_runtime::Pool;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
const MONITOR_INTERVAL: Duration = Duration::from_millis(250);

pub(super) async fn maintain_block_cache(member: &MemberContext) -> Infallible {
    let (runtime, cache) = (&member.runtime, &member.config.tuning.index.block_cache);
    let release_page_cache = async {
        loop {
            runtime.sleep(MAINTENANCE_INTERVAL).await;
            let released = cache.clone();
            runtime.run_blocking(Pool::Background, move || released.release_page_cache()).await;
        }
    };
    let update_hot_set = async {
        loop {
            runtime.sleep(MAINTENANCE_INTERVAL).await;
            let updated = cache.clone();
            runtime.run_blocking(Pool::Disk, move || updated.update_hot_set()).await;
        }
    };
    cache.set_memory_bytes(runtime.memory.get_limit_bytes());
    futures::join!(monitor_block_cache(member), release_page_cache, update_hot_set).0
}

/// It is separate from the release of the page cache, whose jobs wait behind merges.
async fn monitor_block_cache(member: &MemberContext) -> Infallible {
    let (runtime, cache) = (&member.runtime, &member.config.tuning.index.block_cache);
    loop {
        let (statistics, capacity_bytes) = (cache.get_statistics(), runtime.memory.get_cache_bytes());
        if statistics.used_bytes + statistics.spare_bytes <= capacity_bytes {
            cache.set_capacity(capacity_bytes);
        } else {
            let cache = cache.clone();
            runtime.run_blocking(Pool::Disk, move || cache.set_capacity(capacity_bytes)).await;
        }
        gauge!("raftsearch_block_cache_capacity_bytes").set(statistics.capacity_bytes as f64);
        gauge!("raftsearch_block_cache_used_bytes").set(statistics.used_bytes as f64);
        gauge!("raftsearch_block_cache_index_bytes").set(statistics.index_bytes as f64);
        counter!("raftsearch_block_cache_loaded_bytes_total").absolute(statistics.loaded_bytes);
        counter!("raftsearch_block_cache_misses_total").absolute(statistics.miss_count);
        counter!("raftsearch_block_cache_batches_total").absolute(statistics.batch_count);
        counter!("raftsearch_block_cache_failed_reads_total").absolute(statistics.failed_read_count);
        // A preload, a merge or a combined index has no way to tell the replica whose segment it has read.
        if statistics.failed_read_count > 0 {
            for replica in member.catalog.list_local_replicas().iter().filter(|replica| !replica.handle.is_damaged()) {
                replica.reader.get_view().check_reads().unwrap_or_else(|error| replica.report_error(&error));
            }
        }
        runtime.sleep(MONITOR_INTERVAL).await;
    }
}
