//! Charges the CPU time of searches to their shards.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use raftsearch_context::LocalReplicas;
use raftsearch_model::ShardId;
use raftsearch_runtime::{CpuTimer, Instant, Runtime};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// An estimate of what a call costs outside its timer: its messages, its task, and the fetch of its hits.
const CALL_OVERHEAD: Duration = Duration::from_micros(60);
/// 2^32 divided by the golden ratio. Its multiples are evenly spread, also if only every nth of them is taken.
const GOLDEN_STEP: u32 = 0x9E37_79B9;
/// A timer makes two system calls, so a busy node times only some searches. The interval of that sample grows by one
/// for each this many searches of a window, up to the maximum.
const SEARCHES_PER_STEP: u32 = 16;
const MAX_SAMPLING_INTERVAL: u32 = 16;
const WINDOW: Duration = Duration::from_millis(100);

/// Chooses the short searches that are timed. Concurrent updates may miscount, which biases nothing.
#[derive(Default)]
pub(crate) struct SearchMeter {
    window_number: AtomicU64,
    search_count: AtomicU32,
}

impl SearchMeter {
    /// Returns how many searches the one at `now` stands for, or 0 if it is not timed.
    pub fn sample_search(&self, now: Instant) -> u32 {
        let window_number = now.as_nanos() / WINDOW.as_nanos() as u64;
        if self.window_number.load(Relaxed) != window_number {
            self.window_number.store(window_number, Relaxed);
            self.search_count.store(0, Relaxed);
        }
        let index = self.search_count.fetch_add(1, Relaxed);
        let interval = (1 + index / SEARCHES_PER_STEP).min(MAX_SAMPLING_INTERVAL);
        // A hash chooses the sample, which would otherwise follow any period of the traffic.
        let is_timed = xxh3_64_with_seed(&index.to_le_bytes(), window_number).is_multiple_of(interval.into());
        if is_timed { interval } else { 0 }
    }
}

/// Times a search of `shards` that stands for `search_count` searches. The shards are searched together, so they take
/// turns to be charged for a whole call.
pub(crate) fn start_search_timer<'a>(
    runtime: &'a Runtime,
    replicas: &'a LocalReplicas,
    shards: &[ShardId],
    search_count: u32,
) -> Option<CpuTimer<'a>> {
    if search_count == 0 {
        return None;
    }
    let fraction = if shards.len() > 1 { replicas.metering_sequence.fetch_add(GOLDEN_STEP, Relaxed) } else { 0 };
    let shard = *shards.get(((u64::from(fraction) * shards.len() as u64) >> u32::BITS) as usize)?;
    let meter = replicas.find_replica(shard)?.reader.get_cpu_meter();
    meter.add_time(CALL_OVERHEAD * search_count);
    Some(meter.start_timer(&*runtime.clock, search_count))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_search_is_timed_at_a_low_rate_and_an_unbiased_sample_at_a_high_one() {
        for (interval_us, timed_counts) in [(10_000, 100_000..=100_000), (100, 8_000..=13_000)] {
            let meter = SearchMeter::default();
            let sample = |index: u64| meter.sample_search(Instant::from_nanos(index * interval_us * 1000));
            let counts = Vec::from_iter((0..100_000).map(sample).filter(|&count| count > 0));
            assert!(timed_counts.contains(&counts.len()), "{} searches are timed", counts.len());
            assert!((97_000..103_000).contains(&counts.iter().sum::<u32>()));
        }
    }
}
