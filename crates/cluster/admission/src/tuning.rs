//! The tuned constants of load control, by the module that uses them. No guarantee depends on them.
//!
//! The measurements are in `journal/design/fair-queuing.md`, `journal/design/hedging.md` and `journal/design/search-interruption.md`.

use std::time::Duration;

pub(crate) mod requests {
    pub const MAX_BULK_REQUESTS: usize = 64;
    /// A request that times out sooner had a short `timeout_ms`, and says nothing of the load.
    pub const MIN_OVERLOAD_TIMEOUT: super::Duration = super::Duration::from_millis(400);
}

/// Costs are in seconds of all cores of the node, and shares in fractions of those cores.
pub(crate) mod queue {
    use super::Duration;

    /// While nothing waits, a tenant is within its share up to this.
    pub const IDLE_SHARE: f64 = 0.25;
    /// Beside other tenants, one that is over its share runs only while the node is less busy than this.
    pub const MAX_UTILIZATION: f64 = 0.85;
    /// It gets this much even then, unless the others need it.
    pub const MIN_SHARE: f64 = 0.125;
    /// The cost by which a tenant may be ahead of its share, and the most that is remembered.
    pub const BURST_COST: f64 = 0.02;
    pub const MAX_DEBT: f64 = 0.1;
    /// Beside other tenants, one that is over its share may have work of this expected cost in progress in each lane.
    pub const MAX_STARTED_COST: f64 = 0.005;
    /// The expected cost keeps this fraction of its value after cheaper work.
    pub const COST_DECAY: f64 = 0.9;
    /// Fewer requests than this in [`BURST_TIME`] need no headroom.
    pub const MIN_PROTECTED_COUNT: usize = 8;
    /// The intervals between two reads of the process's CPU time, and between two checks of the tenants' budgets.
    pub const USAGE_INTERVAL: Duration = Duration::from_millis(10);
    pub const POLL_INTERVAL: Duration = Duration::from_millis(2);
    /// Idle accounts are kept up to this number.
    pub const MIN_EVICTION_COUNT: usize = 16384;

    /// With one slot per core, the searches of a backlog would reach the workers one at a time instead of in batches.
    pub const WORKER_SLOTS_PER_CORE: usize = 8;
    /// While the calls of started searches wait for longer, new requests wait too.
    pub const MAX_CALL_DELAY: Duration = Duration::from_millis(25);
    /// While both wait, one write starts after this many reads.
    pub const READS_PER_WRITE: usize = 3;
    /// A tenant over its share gets a turn after this many of the others, so that its started searches end.
    pub const MAX_SHARED_GRANTS: usize = 7;

    /// A flow overflows only after it has had waiters for this long, so that a stall or a burst fails nothing.
    pub const BURST_TIME: Duration = Duration::from_millis(500);
    /// The wait in a flow that has overflowed.
    pub const TARGET_DELAY: Duration = Duration::from_millis(50);
    /// The waiters that a flow may always have before an overflow, and after it. So a client that waits for its responses
    /// on 512 connections is not refused.
    pub const MIN_WAITERS: usize = 512;
    pub const MIN_OVERFLOW_WAITERS: usize = 4;

    /// The bounds of a window. On a congested network, a few searches of each node can be too many.
    pub const MIN_WINDOW: usize = 2;
    pub const MAX_REQUESTS: usize = 16384;
    /// Fewer requests in progress do not time out because the nodes are overloaded.
    pub const MIN_OVERLOAD_REQUESTS: usize = 16;
    /// Timeouts are exceptions while more than this many requests end for each of them.
    pub const MAX_REQUESTS_PER_TIMEOUT: usize = 8;
}

pub(crate) mod executor {
    use super::Duration;

    /// How long one step of a search may occupy a worker that serves connections.
    pub const TIME_SLICE: Duration = Duration::from_millis(4);
    /// A flow that has lacked slots for this long is a backlog.
    pub const MIN_BACKLOG_TIME: Duration = Duration::from_millis(10);
    /// The estimated CPU time of writing a document of up to 1 KiB on all of its replicas.
    pub const WRITE_TIME_PER_KIB: Duration = Duration::from_micros(64);
}

pub(crate) mod write_quotas {
    pub const TENANT_BYTES_PER_SECOND: u64 = 128 << 10;
    /// It is far below what one core indexes, so a backlog still shrinks.
    pub const NODE_BYTES_PER_SECOND: u64 = 1 << 20;
    /// The time for which an unused quota accumulates.
    pub const BURST_TIME: super::Duration = super::Duration::from_secs(2);
    /// Tenants are counted by hash, so two may share a quota.
    pub const TENANT_BUCKET_COUNT: usize = 16384;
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

pub(crate) mod node_delays {
    use super::Duration;

    /// A node is slow if its delay exceeds this multiple of the usual one by the margin.
    pub const SLOW_FACTOR: u32 = 2;
    pub const SLOW_MARGIN: Duration = Duration::from_millis(10);
    /// It is busy if its delay exceeds one and a half times the usual one by this.
    pub const BUSY_MARGIN: Duration = Duration::from_millis(2);
    /// The weight of a batch in the usual delay is one over this.
    pub const SMOOTHING: u32 = 64;
    /// An older observation is ignored. The owners of a zone of 30 nodes observe each peer every 120 ms.
    pub const MAX_AGE: Duration = Duration::from_millis(200);
    /// The delay of an avoided node is measured when it has this age. No reply within the timeout is a stall.
    pub const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(10);
    pub const MEASUREMENT_TIMEOUT: Duration = Duration::from_millis(150);
    /// A node that finds more than the inverse of this share of its peers slow tells nobody.
    pub const MAX_SHARED_DIVISOR: usize = 6;
    pub use super::node_health::NODE_SLOT_COUNT as ENTRY_COUNT;
}

pub(crate) mod node_health {
    use super::Duration;

    /// The shortest and the longest wait before a request is hedged.
    pub const MIN_HEDGE_DELAY: Duration = Duration::from_millis(6);
    pub const MAX_HEDGE_DELAY: Duration = Duration::from_millis(40);
    /// A request is late after this multiple of the mean latency.
    pub const HEDGE_LATENCY_FACTOR: u64 = 2;
    /// A node is not silent by less than this.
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
