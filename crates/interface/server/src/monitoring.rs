//! The Prometheus recorder, and the metrics of requests and of the process.

use std::fmt::Write;
use std::time::Duration;

use axum::http::{Method, StatusCode};
use metrics::{Counter, Histogram, counter, gauge, histogram};
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use raftsearch_model::SearchStage;
use raftsearch_runtime::system::{LogOutput, read_resident_bytes};
use raftsearch_runtime::{MemoryBudget, MemoryUse, Pool, Runtime};

/// How often recorded samples are folded into their histograms, which bounds their memory.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(1);
const DURATION_BUCKETS: [f64; 17] =
    [0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 60.0];

/// Collects the metrics of the whole process.
#[derive(Clone)]
pub struct MetricsRecorder(PrometheusHandle);

impl MetricsRecorder {
    /// Installs the process's recorder. Call it in a Tokio runtime, before any code creates a metric handle.
    pub fn install(runtime: Runtime) -> anyhow::Result<Self> {
        let size_buckets: Vec<f64> = (0..16).map(|exponent| 4_f64.powi(exponent)).collect();
        let handle = PrometheusBuilder::new()
            .set_buckets(&size_buckets)?
            .set_buckets_for_metric(Matcher::Suffix("_seconds".to_owned()), &DURATION_BUCKETS)?
            .install_recorder()?;
        // Prometheus's `increase` misses the first increment of a counter that was absent.
        counter!("raftsearch_parity_repairs_total").increment(0);
        let recorder = Self(handle.clone());
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(UPKEEP_INTERVAL).await;
                let handle = handle.clone();
                runtime.run_blocking(Pool::Encoding, move || handle.run_upkeep()).await;
            }
        });
        Ok(recorder)
    }

    /// Returns all metrics in the Prometheus text format.
    pub(crate) fn render(&self, memory: &MemoryBudget) -> String {
        record_memory(memory);
        let mut text = self.0.render();
        let process_metrics = [
            ("process_cpu_seconds_total", "counter", read_cpu_seconds()),
            ("process_resident_memory_bytes", "gauge", read_resident_bytes().map(|byte_count| byte_count as f64)),
            ("raftsearch_log_dropped_lines_total", "counter", Some(LogOutput::count_dropped_lines() as f64)),
        ];
        for (name, kind, value) in process_metrics {
            if let Some(value) = value {
                writeln!(text, "# TYPE {name} {kind}\n{name} {value}").expect("a string accepts every write");
            }
        }
        text
    }
}

fn record_memory(memory: &MemoryBudget) {
    gauge!("raftsearch_memory_limit_bytes").set(memory.get_limit_bytes() as f64);
    for memory_use in MemoryUse::ALL {
        let labels = [("use", memory_use.get_name())];
        gauge!("raftsearch_memory_share_bytes", &labels).set(memory.get_share_bytes(memory_use) as f64);
        gauge!("raftsearch_memory_reserved_bytes", &labels).set(memory.get_used_bytes(memory_use) as f64);
        counter!("raftsearch_memory_refusals_total", &labels).absolute(memory.get_refusal_count(memory_use));
    }
}

fn read_cpu_seconds() -> Option<f64> {
    let usage = getrusage(UsageWho::RUSAGE_SELF).ok()?;
    Some((usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6)
}

/// The handles of one `operation` label.
pub(crate) struct OperationMetrics {
    name: &'static str,
    duration: Histogram,
    successes: Counter,
}

impl OperationMetrics {
    fn new(name: &'static str) -> Self {
        let duration = histogram!("raftsearch_http_request_duration_seconds", "operation" => name);
        Self { name, duration, successes: create_response_counter(name, StatusCode::OK) }
    }

    pub fn record(&self, status: StatusCode, elapsed: Duration) {
        self.duration.record(elapsed);
        match status {
            StatusCode::OK => self.successes.increment(1),
            _ => create_response_counter(self.name, status).increment(1),
        }
    }
}

/// Counts a line of a bulk request that failed, which the request's own status does not show.
pub(crate) fn record_line_error(status: u16) {
    counter!("raftsearch_http_line_errors_total", "operation" => "bulk_line", "status" => status.to_string())
        .increment(1);
}

/// Counts the lines of a bulk request that were committed.
pub(crate) fn record_committed_lines(line_count: usize) {
    counter!("raftsearch_http_committed_lines_total", "operation" => "bulk_line", "status" => "200")
        .increment(line_count as u64);
}

fn create_response_counter(operation: &'static str, status: StatusCode) -> Counter {
    counter!("raftsearch_http_requests_total", "operation" => operation, "status" => status.as_str().to_owned())
}

/// The metrics of HTTP requests, by operation.
pub(crate) struct RequestMetrics {
    search: OperationMetrics,
    write: OperationMetrics,
    bulk: OperationMetrics,
    get: OperationMetrics,
    other: OperationMetrics,
}

impl RequestMetrics {
    pub fn new() -> Self {
        let [search, write, bulk, get, other] = ["search", "write", "bulk", "get", "other"].map(OperationMetrics::new);
        Self { search, write, bulk, get, other }
    }

    pub fn select_operation(&self, method: &Method, path: &str) -> &OperationMetrics {
        match path.strip_prefix("/v1/collections/").and_then(|rest| rest.split('/').nth(1)) {
            Some("search") => &self.search,
            Some("bulk") => &self.bulk,
            Some("documents") if method == Method::GET => &self.get,
            Some("documents") => &self.write,
            _ => &self.other,
        }
    }
}

/// The histogram of each stage of [`SearchStage::ALL`].
pub(crate) struct StageMetrics([Histogram; SearchStage::ALL.len()]);

impl StageMetrics {
    pub fn new() -> Self {
        Self(SearchStage::ALL.map(|stage| histogram!("raftsearch_search_stage_seconds", "stage" => stage.get_name())))
    }

    /// Records the stages that a search has entered. `durations` are those of all stages.
    pub fn record_stages(&self, durations: &[Duration]) {
        for (histogram, &duration) in self.0.iter().zip(durations).filter(|(_, duration)| !duration.is_zero()) {
            histogram.record(duration);
        }
    }
}
