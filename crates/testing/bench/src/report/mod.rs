//! The report of a run. Its JSON form holds whole histograms, so the reports of several instances merge exactly.

mod checks;
mod classes;
mod latency;
mod phase;
mod profiles;
mod table;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use raftsearch_model::CollectionSettings;
use serde::{Deserialize, Serialize};

use crate::arguments::RunOptions;
pub(crate) use checks::Checks;
pub(crate) use classes::{ClassMinutes, ClassSlot};
use latency::Latency;
pub(crate) use phase::{CPU_METRIC, EventRecord, NodeMetrics, PhaseReport, RequestKind, STANDARD_METRICS, Second};

const FORMAT_VERSION: u32 = 1;

/// Adds another instance's measurements.
trait Merge {
    fn merge_from(&mut self, other: &Self);
}

impl Merge for u64 {
    fn merge_from(&mut self, other: &Self) {
        *self += other;
    }
}

impl<K: Ord + Clone, V: Merge + Default> Merge for BTreeMap<K, V> {
    fn merge_from(&mut self, other: &Self) {
        other.iter().for_each(|(key, value)| self.entry(key.clone()).or_default().merge_from(value));
    }
}

/// What was run.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Setup {
    workload: String,
    documents: u64,
    tenants: u32,
    dimensions: u32,
    seed: u64,
    shards: u32,
    #[serde(default)]
    routing: raftsearch_model::Routing,
    replicas: u32,
    write_ratio: f64,
    instance_count: u64,
    /// The instances that the report covers.
    instances: Vec<u64>,
}

impl Setup {
    pub fn new(options: &RunOptions, settings: &CollectionSettings) -> Self {
        let spec = options.corpus.to_spec();
        Self {
            workload: spec.kind.to_string(),
            documents: spec.document_count,
            tenants: spec.tenant_count,
            dimensions: settings.dimensions,
            seed: spec.seed,
            shards: settings.shards,
            routing: settings.routing,
            replicas: settings.replicas,
            write_ratio: options.traffic.write_ratio,
            instance_count: options.traffic.share.count,
            instances: vec![options.traffic.share.index],
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    format_version: u32,
    setup: Setup,
    /// The highest rate that `max-rate` held for the full duration.
    max_rate: Option<f64>,
    pub checks: Checks,
    #[serde(default)]
    pub classes: ClassMinutes,
    phases: Vec<PhaseReport>,
}

impl Report {
    pub fn new(setup: Setup, phases: Vec<PhaseReport>, max_rate: Option<f64>, checks: Checks) -> Self {
        Self { format_version: FORMAT_VERSION, setup, max_rate, checks, classes: ClassMinutes::default(), phases }
    }

    pub fn merge_files(paths: &[PathBuf]) -> Result<Self> {
        let describe = |path: &Path| format!("cannot merge {}", path.display());
        let (first, others) = paths.split_first().context("no report is given")?;
        let mut report = Self::read_file(first).with_context(|| describe(first))?;
        for path in others {
            Self::read_file(path).and_then(|other| report.add_instance(&other)).with_context(|| describe(path))?;
        }
        Ok(report)
    }

    pub fn write_file(&self, path: &Path) -> Result<()> {
        std::fs::write(path, serde_json::to_vec(self)?).with_context(|| format!("cannot write {}", path.display()))
    }

    fn read_file(path: &Path) -> Result<Self> {
        let json: serde_json::Value = serde_json::from_slice(&std::fs::read(path)?)?;
        let version = &json["format_version"];
        ensure!(*version == FORMAT_VERSION, "`format_version` is {version}, expected {FORMAT_VERSION}");
        Ok(serde_json::from_value(json)?)
    }

    fn list_phases(&self) -> Vec<(&str, Option<f64>)> {
        self.phases.iter().map(|phase| (phase.name.as_str(), phase.offered_rate)).collect()
    }

    fn add_instance(&mut self, other: &Self) -> Result<()> {
        let (phases, expected) = (other.list_phases(), self.list_phases());
        ensure!(phases == expected, "the phases are {phases:?}, expected {expected:?}");
        for instance in &other.setup.instances {
            ensure!(!self.setup.instances.contains(instance), "instance {instance} is given twice");
            self.setup.instances.push(*instance);
        }
        self.checks.merge_from(&other.checks);
        self.classes.merge_from(&other.classes);
        self.phases.iter_mut().zip(&other.phases).for_each(|(phase, other)| phase.merge_from(other));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn write_report(directory: &Path, instance: u64, latency_ms: u64, search_count: usize) -> PathBuf {
        let mut phase = PhaseReport { duration_seconds: 1.0, ..PhaseReport::default() };
        let second = phase.get_second(0);
        let searches = second.requests.entry(RequestKind::Search).or_default();
        (0..search_count).for_each(|_| searches.record(Duration::from_millis(latency_ms), None));
        second.nodes.insert("node".to_owned(), [(CPU_METRIC.to_owned(), 0.5)].into());
        let mut checks = Checks::default();
        checks.violations.entry("stale_hit".to_owned()).or_default().add("example".to_owned());
        let report = Report::new(Setup { instances: vec![instance], ..Setup::default() }, vec![phase], None, checks);
        let path = directory.join(instance.to_string());
        std::fs::write(&path, serde_json::to_vec(&report).unwrap()).unwrap();
        path
    }

    #[test]
    fn merged_reports_have_the_percentiles_of_all_requests_and_count_a_node_once() {
        let directory = tempfile::tempdir().unwrap();
        let paths = [write_report(directory.path(), 0, 1, 980), write_report(directory.path(), 1, 900, 20)];
        let report = Report::merge_files(&paths).unwrap();
        let summary = &report.phases[0].summary;
        let [median, p99, ..] = summary.requests[&RequestKind::Search].succeeded.get_percentiles_ms();
        assert!((1.0..1.01).contains(&median) && (900.0..909.0).contains(&p99), "{median} {p99}");
        assert_eq!((summary.operations_per_second, summary.server_cpu_us_per_operation), (1000.0, 500.0));
        assert_eq!(report.checks.list_failures(), ["2 stale_hit"]);
        assert!(Report::merge_files(&[paths[0].clone(), paths[0].clone()]).is_err());
    }
}
