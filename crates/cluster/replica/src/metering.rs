//! Charges the CPU time of searches to their shards.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use raftsearch_context::LocalReplicas;
use raftsearch_model::ShardId;
use raftsearch_runtime::{CpuTimer, Runtime};
use xxhash_rust::xxh3::xxh3_64;

/// An estimate of what a call costs outside its timer: its messages, its task, and the fetch of its hits.
const CALL_OVERHEAD: Duration = Duration::from_micros(60);
/// 2^32 divided by the golden ratio. Its multiples are evenly spread, also if only every nth of them is taken.
const GOLDEN_STEP: u32 = 0x9E37_79B9;
/// One in this many short searches is timed, because a timer makes two system calls.
const SAMPLING_INTERVAL: u32 = 16;

/// Whether a search ends within a time slice.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum JobLength {
    Short,
    Long,
}

/// Times a search of `shards`, if it is long or in the sample. They are searched together, so they take turns to be
/// charged for a whole call.
pub(crate) fn start_search_timer<'a>(
    runtime: &'a Runtime,
    replicas: &'a LocalReplicas,
    shards: &[ShardId],
    length: JobLength,
) -> Option<CpuTimer<'a>> {
    let fraction = replicas.metering_sequence.fetch_add(GOLDEN_STEP, Relaxed);
    let job_count = if length == JobLength::Short { SAMPLING_INTERVAL } else { 1 };
    // A hash chooses the sample, which would otherwise follow any period of the traffic.
    if !xxh3_64(&fraction.to_le_bytes()).is_multiple_of(job_count.into()) {
        return None;
    }
    let shard = *shards.get(((u64::from(fraction) * shards.len() as u64) >> u32::BITS) as usize)?;
    let meter = replicas.find_replica(shard)?.reader.get_cpu_meter();
    meter.add_time(CALL_OVERHEAD * job_count);
    Some(meter.start_timer(&*runtime.clock, job_count))
}
