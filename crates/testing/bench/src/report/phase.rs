//! The measurements of one phase.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::profiles::Profiles;
use super::{Latency, Merge};

pub(crate) const CPU_METRIC: &str = "process_cpu_seconds_total";
const MEMORY_METRIC: &str = "process_resident_memory_bytes";

const ELECTION_METRIC: &str = "raftsearch_raft_elections_won_total";
const FAILOVER_METRIC: &str = "raftsearch_raft_failovers_total";
/// The metrics that every timeline has.
pub(crate) const STANDARD_METRICS: [&str; 4] = [CPU_METRIC, MEMORY_METRIC, ELECTION_METRIC, FAILOVER_METRIC];

/// For each node's address, the value of each metric.
pub(crate) type NodeMetrics = BTreeMap<String, BTreeMap<String, f64>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum RequestKind {
    Search,
    Write,
    Bulk,
    /// A search of the flooding tenant.
    Flood,
    /// A write, and the searches until one finds it.
    Visibility,
}

/// The outcomes of requests of one kind.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outcomes {
    pub succeeded: Latency,
    pub failed: Latency,
    pub errors: BTreeMap<String, u64>,
}

impl Outcomes {
    pub fn record(&mut self, latency: Duration, error_name: Option<String>) {
        let Some(name) = error_name else { return self.succeeded.record(latency) };
        self.failed.record(latency);
        *self.errors.entry(name).or_default() += 1;
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Second {
    /// The requests that were due in this second.
    pub requests: BTreeMap<RequestKind, Outcomes>,
    /// The documents that bulk requests had acknowledged in this second.
    pub loaded_count: u64,
    /// Gauges at the end of the second, and the increase of counters.
    pub nodes: NodeMetrics,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct EventRecord {
    pub name: String,
    pub start_seconds: f64,
    pub end_seconds: f64,
}

/// The figures that follow from a timeline.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub requests: BTreeMap<RequestKind, Outcomes>,
    pub worst_second_p99_ms: BTreeMap<RequestKind, f64>,
    /// Searches, or in a phase without any, documents or writes.
    pub operations_per_second: f64,
    /// All CPU time of the nodes, writes and background work included, divided by those operations.
    pub server_cpu_us_per_operation: f64,
    pub server_cores: f64,
    /// The highest sum of the nodes' resident memory.
    pub server_memory_bytes: f64,
    /// All changes of leader, including transfers.
    pub election_count: f64,
    /// The elections that followed the suspected failure of a leader.
    pub failover_count: f64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct PhaseReport {
    pub name: String,
    pub offered_rate: Option<f64>,
    /// Unix time.
    pub start_time: f64,
    pub duration_seconds: f64,
    pub summary: Summary,
    /// The key is the power of ten at or below the tenant's document count.
    pub searches_by_tenant_size: BTreeMap<u64, Latency>,
    /// The searches that had `profile`.
    #[serde(default)]
    pub profiles: Profiles,
    /// How late the driver started requests. It is part of their latency.
    pub send_delay: Latency,
    pub driver_cpu_seconds: f64,
    /// The failed attempts that were repeated, by cause.
    pub retries: BTreeMap<String, u64>,
    pub error_examples: BTreeMap<String, String>,
    pub events: Vec<EventRecord>,
    pub timeline: Vec<Second>,
}

impl PhaseReport {
    pub fn get_second(&mut self, index: usize) -> &mut Second {
        if self.timeline.len() <= index {
            self.timeline.resize_with(index + 1, Second::default);
        }
        &mut self.timeline[index]
    }

    pub fn summarize(&mut self) {
        let mut summary = Summary::default();
        let (mut cpu_seconds, mut loaded_count) = (0.0, 0);
        for second in &self.timeline {
            summary.requests.merge_from(&second.requests);
            for (kind, outcomes) in &second.requests {
                let worst = summary.worst_second_p99_ms.entry(*kind).or_default();
                *worst = worst.max(outcomes.succeeded.get_quantile_ms(0.99));
            }
            let sum_metric = |name| second.nodes.values().filter_map(|metrics| metrics.get(name)).sum::<f64>();
            cpu_seconds += sum_metric(CPU_METRIC);
            summary.election_count += sum_metric(ELECTION_METRIC);
            summary.failover_count += sum_metric(FAILOVER_METRIC);
            summary.server_memory_bytes = summary.server_memory_bytes.max(sum_metric(MEMORY_METRIC));
            loaded_count += second.loaded_count;
        }
        let operation_count = match summary.requests.first_key_value() {
            None | Some((RequestKind::Bulk, _)) => loaded_count,
            Some((_, outcomes)) => outcomes.succeeded.get_count(),
        };
        summary.operations_per_second = operation_count as f64 / self.duration_seconds;
        if operation_count > 0 {
            summary.server_cpu_us_per_operation = cpu_seconds * 1e6 / operation_count as f64;
        }
        summary.server_cores = cpu_seconds / self.duration_seconds;
        self.summary = summary;
    }

    /// Returns whether no request failed and the search p99 is at most `p99_ms`.
    pub fn is_sustained(&self, p99_ms: f64) -> bool {
        let requests = &self.summary.requests;
        requests.values().all(|outcomes| outcomes.errors.is_empty())
            && requests
                .get(&RequestKind::Search)
                .is_some_and(|searches| searches.succeeded.get_quantile_ms(0.99) <= p99_ms)
    }
}

impl Merge for Outcomes {
    fn merge_from(&mut self, other: &Self) {
        self.succeeded.merge_from(&other.succeeded);
        self.failed.merge_from(&other.failed);
        self.errors.merge_from(&other.errors);
    }
}

impl Merge for PhaseReport {
    fn merge_from(&mut self, other: &Self) {
        self.duration_seconds = self.duration_seconds.max(other.duration_seconds);
        self.searches_by_tenant_size.merge_from(&other.searches_by_tenant_size);
        self.profiles.merge_from(&other.profiles);
        self.send_delay.merge_from(&other.send_delay);
        self.driver_cpu_seconds += other.driver_cpu_seconds;
        self.retries.merge_from(&other.retries);
        self.error_examples.extend(other.error_examples.clone());
        self.events.extend_from_slice(&other.events);
        for (index, other) in other.timeline.iter().enumerate() {
            let second = self.get_second(index);
            second.requests.merge_from(&other.requests);
            second.loaded_count += other.loaded_count;
            // Instances that sample the same node saw the same work, so it is counted once.
            second.nodes.extend(other.nodes.clone());
        }
        self.summarize();
    }
}
