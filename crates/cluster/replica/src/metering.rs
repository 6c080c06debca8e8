//! Charges the CPU time of searches to their shards.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use raftsearch_context::LocalReplicas;
use raftsearch_model::ShardId;
use raftsearch_runtime::{CpuTimer, Runtime};

/// An estimate of what a call costs outside its timer: its messages, its task, and the fetch of its hits.
const CALL_OVERHEAD: Duration = Duration::from_micros(60);
/// 2^32 divided by the golden ratio. Its multiples are evenly spread, also if only every nth of them is taken.
const GOLDEN_STEP: u32 = 0x9E37_79B9;

/// Times a search of `shards`. They are searched together, so they take turns to be charged for a whole call.
pub(crate) fn start_search_timer<'a>(
    runtime: &'a Runtime,
    replicas: &'a LocalReplicas,
    shards: &[ShardId],
) -> Option<CpuTimer<'a>> {
    let fraction = if shards.len() > 1 { replicas.metering_sequence.fetch_add(GOLDEN_STEP, Relaxed) } else { 0 };
    let shard = *shards.get(((u64::from(fraction) * shards.len() as u64) >> u32::BITS) as usize)?;
    let meter = replicas.find_replica(shard)?.reader.get_cpu_meter();
    meter.add_time(CALL_OVERHEAD);
    Some(meter.start_timer(&*runtime.clock, 1))
}
