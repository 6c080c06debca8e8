//! The tuned constants of load control, by the module that uses them. No guarantee depends on them.
//!
//! The measurements are in `journal/design/admission.md`, `journal/design/hedging.md` and `journal/design/search-interruption.md`.

use std::time::Duration;

pub(crate) mod requests {
    pub const MAX_BULK_REQUESTS: usize = 64;
    /// A faster search is far from the wait at which replicas refuse.
    pub const FAST_SEARCH_LATENCY: super::Duration = super::Duration::from_millis(25);
    /// A search is slow if it takes this long while searches wait for the cores.
    pub const SLOW_SEARCH_LATENCY: super::Duration = super::Duration::from_millis(150);
    /// A request that times out sooner had a short `timeout_ms`, and says nothing of the load.
    pub const MIN_OVERLOAD_TIMEOUT: super::Duration = super::Duration::from_millis(400);
}

pub(crate) mod controller {
    use super::Duration;

    /// The requests in progress that one tenant may always have, so that a client that waits for its responses on this many
    /// connections is not refused.
    pub const TENANT_LIMIT: u32 = 512;
    /// A tenant's own requests count toward the limit once more, divided by this, which leaves room for the others.
    pub const TENANT_WEIGHT_DIVISOR: u32 = 4;
    pub const DEFAULT_LIMIT: u32 = TENANT_LIMIT + TENANT_LIMIT / TENANT_WEIGHT_DIVISOR;
    /// The limit that also holds during a burst.
    pub const MAX_LIMIT: u32 = 16384;
    /// The lowest value to which timeouts and refusals by replicas reduce a limit.
    pub const MIN_REDUCED_LIMIT: u32 = 16;
    /// The same on a congested network, which a few searches of each node can fill in a large cluster.
    pub const MIN_CONGESTED_LIMIT: u32 = 2;
    /// For this long after such a reduction, slow searches reduce the limit too.
    pub const OVERLOAD_MEMORY_TIME: Duration = Duration::from_secs(10);
    /// Timeouts are exceptions while more than this many requests end for each of them.
    pub const MAX_REQUESTS_PER_TIMEOUT: u32 = 8;
    /// How long the limit may be exceeded before requests are refused, so that a stall, an election or a burst fails none.
    pub const BURST_TIME: Duration = Duration::from_millis(500);
    /// An excess has ended when no request has met the limit for this long.
    pub const RECOVERY_TIME: Duration = Duration::from_millis(100);
    /// The half-life of a `RecentCount`, and the shortest time between two reductions of the limit.
    pub const EPOCH: Duration = Duration::from_millis(50);
    /// A tenant floods the node if it has this many requests in progress and three fifths of the arrivals.
    pub const FLOOD_REQUEST_COUNT: u32 = 32;
    /// With this many it needs no share of the arrivals, because each of its requests is costly.
    pub const COSTLY_FLOOD_REQUEST_COUNT: u32 = 256;
    /// A flood lasts while it has this many, because a client that waits for its responses arrives less once throttled.
    pub const THROTTLED_FLOOD_REQUEST_COUNT: u32 = 128;
    /// The requests that may wait for the throttle while a flood is being refused.
    pub const SHORT_QUEUE_LENGTH: u32 = 8;
    /// How long a tenant stays throttled after its flood.
    pub const FLOOD_TIME: Duration = Duration::from_millis(250);
    /// The recent arrivals from other tenants without which a flood harms nobody.
    pub const MIN_OTHER_ARRIVALS: u32 = 2;
    /// Tenants are counted by hash, so two may share a count.
    pub const TENANT_BUCKET_COUNT: usize = 16384;
}

pub(crate) mod write_limiter {
    use super::Duration;

    /// Writes are limited for this long after a search has met a backlog.
    pub const BACKLOG_MEMORY_TIME: Duration = Duration::from_millis(20);
    /// While reads are refused, which is for this long after each refusal, a backlog counts for [`OVERLOAD_MEMORY_TIME`].
    /// Otherwise writes would take the CPU time that those refusals free.
    pub const READ_REFUSAL_MEMORY_TIME: Duration = Duration::from_millis(500);
    pub use super::controller::OVERLOAD_MEMORY_TIME;
    /// Each read earns one credit, and a write that pays this many is never limited.
    pub const WRITE_COST: i64 = 2;
    pub const MAX_CREDITS: i64 = 64 * WRITE_COST + RESERVED_CREDITS;
    /// The credits that a tenant with much of the load leaves to the others.
    pub const RESERVED_CREDITS: i64 = 32 * WRITE_COST;
    /// The first waiting write starts after this time even without credits.
    pub const WRITE_INTERVAL: Duration = Duration::from_millis(4);
    /// The same while reads are refused.
    pub const OVERLOAD_WRITE_INTERVAL: Duration = Duration::from_millis(40);
    /// The longest wait, and the most writes that wait.
    pub const MAX_WAIT: Duration = Duration::from_millis(400);
    pub const MAX_WAITERS: usize = 512;
    /// For this long after a refusal, only one write waits.
    pub const OVERFLOW_TIME: Duration = Duration::from_millis(500);
}

pub(crate) mod write_quotas {
    pub const TENANT_BYTES_PER_SECOND: u64 = 128 << 10;
    /// It is far below what one core indexes, so a backlog still shrinks.
    pub const NODE_BYTES_PER_SECOND: u64 = 1 << 20;
    /// The time for which an unused quota accumulates.
    pub const BURST_TIME: super::Duration = super::Duration::from_secs(2);
    pub use super::controller::TENANT_BUCKET_COUNT;
}

pub(crate) mod throttle {
    use super::Duration;

    /// The time for which an unused budget accumulates, which makes up for the resolution of timers.
    pub const MAX_CREDIT_TIME: Duration = Duration::from_millis(2);
    /// The longest pause that pays for earlier requests.
    pub const MAX_DEBT_TIME: Duration = Duration::from_millis(500);
    /// Work that follows a pause of this length starts with the smallest budget again.
    pub const RESTART_TIME: Duration = Duration::from_secs(1);
}

pub(crate) mod budget {
    use super::Duration;

    /// A window of latency samples ends when it has this length and [`MIN_SAMPLE_COUNT`] samples.
    pub const WINDOW: Duration = Duration::from_millis(50);
    pub const MIN_SAMPLE_COUNT: usize = 8;
    pub const MAX_SAMPLE_COUNT: usize = 4096;
    /// Without a complete window for this long, there are too few searches to protect and nothing is throttled.
    pub const IDLE_TIME: Duration = Duration::from_millis(500);
    /// The quantile that stands for a window's latency.
    pub const TAIL_QUANTILE: f64 = 0.95;
    /// A window is late if its latency exceeds the baseline times this factor, plus [`LATENCY_SLACK`].
    pub const LATENCY_FACTOR: f64 = 1.25;
    pub const LATENCY_SLACK: Duration = Duration::from_micros(500);
    /// The factors on the baseline latency after a slower and after a faster window. It follows a low quantile of the windows,
    /// rises too slowly to learn much from an overload, and forgets that quickly.
    pub const BASELINE_INCREASE_FACTOR: f64 = 1.01;
    pub const BASELINE_DECREASE_FACTOR: f64 = 0.97;
    /// The baseline latency is at most this multiple of the latest one, so it forgets a cold start at once.
    pub const MAX_BASELINE_RATIO: f64 = 2.0;
    /// The factors on the concurrency after a late window, after another one, and after one before the first late one.
    pub const DECREASE_FACTOR: f64 = 0.7;
    pub const INCREASE_FACTOR: f64 = 1.05;
    pub const START_FACTOR: f64 = 1.5;
    /// Throttled work keeps at least this fraction of the concurrency of the protected searches.
    pub const MIN_SHARE: f64 = 0.125;
    pub const MIN_CONCURRENCY: f64 = 0.02;
}

pub(crate) mod scheduler {
    /// A queue that has been non-empty for this long is a backlog.
    pub const MIN_BACKLOG_TIME: super::Duration = super::Duration::from_millis(10);
    /// A queue refuses searches only after it has been non-empty for this multiple of its wait limit, so that a stall of
    /// the machine or a burst fails nothing.
    pub const BURST_FACTOR: u32 = 10;
    /// A tenant may hold the inverse of this as its share of the rotation. With one entry each, a tenant that sends a tenth of
    /// all searches would fall behind for as long as more than ten tenants wait, and would decide the p99 of the whole node.
    pub const ROTATION_SHARE_DIVISOR: usize = 4;
}

pub(crate) mod executor {
    use super::Duration;

    /// How long one step of a search may occupy a worker that serves connections.
    pub const TIME_SLICE: Duration = Duration::from_millis(4);
    /// The waits beyond which cheap and costly searches are refused.
    pub const MAX_INLINE_WAIT: Duration = Duration::from_millis(50);
    pub const MAX_OFFLOADED_WAIT: Duration = Duration::from_millis(500);
    /// With one slot per core, the searches of a backlog would reach the workers one at a time instead of in batches.
    pub const INLINE_SLOTS_PER_CORE: usize = 8;
    /// The cheap searches that may always wait.
    pub const MIN_REFUSING_INLINE_LENGTH: usize = 256;
}

/// The cost estimate that spares a search the time slice that it would use up. Its unit is one quantized vector.
pub mod search_cost {
    /// A search of a higher cost, which is about 2 ms, is offloaded at once.
    pub const MAX_INLINE_COST: u64 = 8_000_000;
    /// The cost of selecting one candidate.
    pub const CANDIDATE_COST: u64 = 1000;
    /// The cost of one row for each facet, and for a sort.
    pub const COLLECTED_ROW_COST: u64 = 50;
    /// The dimensions that an exact comparison handles per unit.
    pub const EXACT_DIMENSIONS_PER_UNIT: u64 = 2;
}

pub(crate) mod node_health {
    use super::Duration;

    /// The shortest and the longest wait before a request is hedged.
    pub const MIN_HEDGE_DELAY: Duration = Duration::from_millis(6);
    pub const MAX_HEDGE_DELAY: Duration = Duration::from_millis(40);
    /// A request is late after this multiple of the mean latency.
    pub const HEDGE_LATENCY_FACTOR: u64 = 2;
    /// A node is not silent or slow by less than this.
    pub const MIN_FAULT_LATENCY: Duration = Duration::from_millis(10);
    /// The weight of a new sample in the mean latency is one over this.
    pub const LATENCY_SMOOTHING: u64 = 64;
    /// Each response earns one credit, and a hedge costs this many, so hedges add at most 5% to the load.
    pub const HEDGE_COST: i64 = 20;
    /// While calls are so slow that the hedge delay is at its limit, the cluster is busy, and a hedge costs this many.
    pub const BUSY_HEDGE_COST: i64 = 10 * HEDGE_COST;
    /// The credits that can be saved for a burst of hedges.
    pub const MAX_CREDITS: i64 = 1000 * HEDGE_COST;
    /// Searching a whole collection earns this many credits of work. Repeating it while its node still answers other
    /// calls costs this multiple, so such hedges add at most 2% to the work, after 20 searches that can be saved.
    pub const WORK_CREDITS_PER_SEARCH: f64 = 65536.0;
    pub const REPEATED_WORK_COST: f64 = 50.0;
    pub const MAX_WORK_CREDITS: i64 = (20.0 * REPEATED_WORK_COST * WORK_CREDITS_PER_SEARCH) as i64;
    /// Each successful search earns one credit, and the retry of a refused call costs this many. It repeats no work, so it
    /// has a larger budget than hedges, which cannot use it up.
    pub const RETRY_COST: i64 = 8;
    pub const MAX_RETRY_CREDITS: i64 = 500 * RETRY_COST;
    /// A node whose mean latency is this multiple of the overall mean is persistently slow.
    pub const SLOW_LATENCY_FACTOR: u64 = 3;
    /// Nodes whose ids are equal modulo this share their observations, which can only misdirect a request.
    pub const NODE_SLOT_COUNT: usize = 1024;
}

pub(crate) mod hedging {
    use super::Duration;

    /// How often a late call that is no exception is examined again.
    pub const RECHECK_INTERVAL: Duration = Duration::from_millis(3);
}

pub(crate) mod penalty {
    use super::Duration;

    pub const FIRST_DURATION: Duration = Duration::from_millis(200);
    pub const MAX_DURATION: Duration = Duration::from_millis(3200);
    /// A fault within this time after the end of a penalty is the same fault.
    pub const RECURRENCE_INTERVAL: Duration = Duration::from_millis(200);
}

pub(crate) mod tenant_latencies {
    use super::Duration;

    pub const ENTRY_COUNT: usize = 4096;
    /// The weight of a new sample is one over this. A coordinator sees few searches of most tenants.
    pub const SMOOTHING: u32 = 4;
    /// A sample counts as at most this, which bounds the wait for a node that has stalled.
    pub const MAX_LATENCY: Duration = Duration::from_millis(100);
}
