//! The report as text.

use std::collections::BTreeMap;
use std::fmt;

use comfy_table::{CellAlignment, Table, presets};

use super::checks::Recall;
use super::phase::Second;
use super::{Latency, PhaseReport, Report, RequestKind, Setup};

const RANKINGS: [&str; 3] = ["vector", "hybrid", "keyword"];

pub(super) fn write_table(formatter: &mut fmt::Formatter<'_>, header: &[&str], rows: Vec<Vec<String>>) -> fmt::Result {
    if rows.is_empty() {
        return Ok(());
    }
    let mut table = Table::new();
    table.load_preset(presets::ASCII_MARKDOWN).set_header(header).add_rows(rows);
    table.column_iter_mut().skip(1).for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    writeln!(formatter, "\n{table}")
}

fn format_kind(kind: RequestKind) -> String {
    format!("{kind:?}").to_lowercase()
}

fn format_percentiles(latency: &Latency) -> [String; 4] {
    latency.get_percentiles_ms().map(|milliseconds| format!("{milliseconds:.2}"))
}

fn format_counts(counts: &BTreeMap<String, u64>) -> String {
    counts.iter().map(|(name, count)| format!("{count} {name}")).collect::<Vec<_>>().join(", ")
}

pub(super) fn format_recall(recall: Option<&Recall>) -> String {
    let recall = recall.filter(|recall| recall.count > 0);
    recall.map(|recall| format!("{:.3} ({})", recall.get_mean(), recall.count)).unwrap_or_default()
}

impl Second {
    pub fn format_requests(&self) -> String {
        let parts = self.requests.iter().map(|(&kind, outcomes)| {
            let (count, p99) = (outcomes.succeeded.get_count(), outcomes.succeeded.get_quantile_ms(0.99));
            format!("{} {count}/s, p99 {p99:.1} ms, {} failed", format_kind(kind), outcomes.failed.get_count())
        });
        parts.collect::<Vec<_>>().join("; ")
    }
}

impl PhaseReport {
    pub(super) fn format_title(&self) -> String {
        self.offered_rate.map_or_else(|| self.name.clone(), |rate| format!("{} {rate}/s", self.name))
    }

    /// Returns the line that is printed when the phase ends.
    pub fn format_line(&self) -> String {
        let summary = &self.summary;
        let p99 = summary.requests.values().next().map_or(0.0, |outcomes| outcomes.succeeded.get_quantile_ms(0.99));
        let failed_count: u64 = summary.requests.values().map(|outcomes| outcomes.failed.get_count()).sum();
        let (title, rate, cores) = (self.format_title(), summary.operations_per_second, summary.server_cores);
        format!("{title}: {rate:.0}/s, p99 {p99:.1} ms, {failed_count} failed, {cores:.1} server cores")
    }

    fn list_latency_rows(&self) -> impl Iterator<Item = Vec<String>> {
        self.summary.requests.iter().map(|(kind, outcomes)| {
            let rate = outcomes.succeeded.get_count() as f64 / self.duration_seconds;
            let mut row = vec![self.format_title(), format_kind(*kind), format!("{rate:.0}")];
            row.extend(format_percentiles(&outcomes.succeeded));
            row.push(self.summary.worst_second_p99_ms.get(kind).map(|p99| format!("{p99:.2}")).unwrap_or_default());
            row.push(format_counts(&outcomes.errors));
            row
        })
    }

    fn format_cost_row(&self) -> Vec<String> {
        vec![
            self.format_title(),
            format!("{:.1}", self.duration_seconds),
            format!("{:.0}", self.summary.operations_per_second),
            format!("{:.1}", self.summary.server_cpu_us_per_operation),
            format!("{:.2}", self.summary.server_cores),
            format!("{:.0}", self.summary.server_memory_bytes / f64::from(1 << 20)),
            format!("{:.2}", self.driver_cpu_seconds / self.duration_seconds),
            format!("{:.2}", self.send_delay.get_quantile_ms(0.99)),
            format!("{:.0} ({:.0})", self.summary.election_count, self.summary.failover_count),
            format_counts(&self.retries),
        ]
    }
}

impl Report {
    fn write_phases(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header = ["Phase", "Request", "Per s", "p50 ms", "p99", "p99.9", "Max", "Worst 1 s p99", "Failed"];
        write_table(formatter, &header, self.phases.iter().flat_map(PhaseReport::list_latency_rows).collect())?;
        let header = [
            "Phase",
            "Seconds",
            "Operations/s",
            "CPU us each",
            "Cores",
            "MiB",
            "Driver cores",
            "Send delay p99",
            "Elections (failovers)",
            "Retried",
        ];
        write_table(formatter, &header, self.phases.iter().map(PhaseReport::format_cost_row).collect())?;
        let events = self.phases.iter().flat_map(|phase| &phase.events).map(|event| {
            vec![event.name.clone(), format!("{:.2}", event.start_seconds), format!("{:.2}", event.end_seconds)]
        });
        write_table(formatter, &["Event", "Start s", "End s"], events.collect())
    }

    /// Writes the stages of the last phase that has profiled searches.
    fn write_stages(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(phase) = self.phases.iter().rfind(|phase| phase.profiles.total.get_count() > 0) else { return Ok(()) };
        let rows = phase.profiles.list_times().into_iter().map(|(name, latency)| {
            let times = [latency.get_mean_ms(), latency.get_quantile_ms(0.5), latency.get_quantile_ms(0.99)];
            [name].into_iter().chain(times.map(|milliseconds| format!("{milliseconds:.3}"))).collect()
        });
        let title = format!("Stages of {} searches of {}", phase.profiles.total.get_count(), phase.format_title());
        write_table(formatter, &[&title, "Mean ms", "p50", "p99"], rows.collect())
    }

    /// Writes the latency of the last phase with searches, and the recall of all phases.
    fn write_tenant_sizes(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let last_phase = self.phases.iter().rfind(|phase| !phase.searches_by_tenant_size.is_empty());
        let rows = last_phase.into_iter().flat_map(|phase| &phase.searches_by_tenant_size).map(|(size, latency)| {
            let mut row =
                vec![format!("{size}-{}", size.saturating_mul(10).saturating_sub(1)), latency.get_count().to_string()];
            row.extend(format_percentiles(latency));
            row.extend(
                RANKINGS
                    .map(|ranking| format_recall(self.checks.recall.get(ranking).and_then(|sizes| sizes.get(size)))),
            );
            row
        });
        let header = ["Tenant size", "Searches", "p50 ms", "p99", "p99.9", "Max", "Vector recall", "Hybrid", "Keyword"];
        write_table(formatter, &header, rows.collect())
    }

    fn write_checks(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter)?;
        let examples: BTreeMap<_, _> = self.phases.iter().flat_map(|phase| &phase.error_examples).collect();
        examples.iter().try_for_each(|(name, example)| writeln!(formatter, "Example of {name}: {example}"))?;
        if let Some(rate) = self.max_rate {
            writeln!(formatter, "Highest sustained rate: {rate} searches/s")?;
        }
        if !self.checks.recall.is_empty() {
            let recalls =
                RANKINGS.map(|ranking| format!("{ranking} {}", format_recall(Some(&self.checks.sum_recall(ranking)))));
            writeln!(formatter, "Recall@10 (samples): {}", recalls.join(", "))?;
        }
        writeln!(formatter, "Checked: {}", format_counts(&self.checks.counts))?;
        for (name, violations) in &self.checks.violations {
            violations.examples.iter().try_for_each(|example| writeln!(formatter, "{name}: {example}"))?;
        }
        let failures = self.checks.list_failures();
        write!(
            formatter,
            "Wrong answers: {}",
            if failures.is_empty() { "none".to_owned() } else { failures.join(", ") }
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Setup {
            workload,
            documents,
            tenants,
            dimensions,
            shards,
            routing,
            replicas,
            instance_count,
            instances,
            ..
        } = &self.setup;
        writeln!(
            formatter,
            "{workload}: {documents} documents, {tenants} tenants, {dimensions} dimensions, {shards} shards x {replicas} \
             replicas, {routing} routing, {} of {instance_count} driver instances",
            instances.len()
        )?;
        self.write_phases(formatter)?;
        self.write_stages(formatter)?;
        self.write_tenant_sizes(formatter)?;
        self.write_classes(formatter)?;
        self.write_checks(formatter)
    }
}
