//! `raftsearch bench`: loads a synthetic corpus, drives it over HTTP, checks the answers and reports.
//!
//! Invariants:
//!
//! - Load is open-loop, and latency counts from the scheduled send time, so a stall cannot hide its own cost.
//! - Each tenant is written by one instance only. That instance records every acknowledged write, so it can check its
//!   own searches without the other instances.
//! - A write with an unknown outcome is retried under its idempotency key until the outcome is known.
//! - A failed request is counted and reported. A wrong answer, a lost write or unequal digests also fail the command.

mod administration;
mod arguments;
mod connections;
mod driver;
mod event;
mod export;
mod history;
mod http;
mod impairment;
mod load;
mod monitor;
mod phases;
mod profiling;
mod recorder;
mod reindexing;
mod report;
mod scenario;
mod traffic;
mod verification;
mod write_log;

use std::io::Write;
use std::path::Path;

use anyhow::{Result, ensure};
use raftsearch_launcher::{ClusterConfig, LocalCluster, parse_cpu_list, raise_file_limit};

pub use arguments::Arguments;
use arguments::{ClusterOptions, Command, RunOptions};
use impairment::ImpairedCluster;
use report::Report;

/// The distance between a local node's HTTP port and its peer port when `--first-port` is given.
const PEER_PORT_OFFSET: u16 = 500;

/// Runs the command. It blocks and creates its own runtime, so it must not be called from an asynchronous task.
pub fn run(arguments: Arguments) -> Result<()> {
    match arguments.command {
        Some(Command::Merge { reports, json }) => publish_report(&Report::merge_files(&reports)?, json.as_deref()),
        Some(Command::Export(options)) => export::export_workload(&options),
        None => run_benchmark(arguments.run),
    }
}

fn run_benchmark(mut options: RunOptions) -> Result<()> {
    options.check()?;
    // A limit that cannot be raised shows as connection errors in the report.
    let _ = raise_file_limit();
    let json_path = options.json.clone();
    if !options.cluster.urls.is_empty() {
        return publish_report(&phases::run_phases(options, None)?, json_path.as_deref());
    }
    let temporary_directory = tempfile::Builder::new().prefix("raftsearch-bench-").tempdir()?;
    let data_directory = options.cluster.data_dir.as_deref().unwrap_or(temporary_directory.path());
    let mut cluster =
        ImpairedCluster::start(create_cluster(&options.cluster, data_directory)?, &options.traffic.events)?;
    options.history.get_or_insert(data_directory.join(format!("{}.history", options.collection.collection)));
    options.cluster.urls = cluster.nodes.list_urls();
    let report = phases::run_phases(options, Some(&mut cluster));
    let result = report.and_then(|report| publish_report(&report, json_path.as_deref()));
    // A crashed node explains other failures, so its error comes first.
    cluster
        .nodes
        .check_processes()
        .and_then(|()| cluster.heal_all())
        .and_then(|()| cluster.nodes.stop_all())
        .and(result)
}

fn create_cluster(options: &ClusterOptions, data_directory: &Path) -> Result<LocalCluster> {
    let binary = options.node_binary.clone().map_or_else(std::env::current_exe, Ok)?;
    eprintln!("Starting {} nodes in {}", options.nodes, data_directory.display());
    LocalCluster::create(ClusterConfig {
        first_ports: options.first_port.map(|port| (port, port.saturating_add(PEER_PORT_OFFSET))),
        cpus: options.cpus.as_deref().map(parse_cpu_list).transpose()?,
        cpus_per_node: options.cpus_per_node,
        zones: options.zones.clone(),
        node_arguments: options.node_argument.clone(),
        ..ClusterConfig::new(binary, data_directory, options.nodes)
    })
}

fn publish_report(report: &Report, json_path: Option<&Path>) -> Result<()> {
    // A closed output must hide neither the JSON report nor a failed check.
    let print_result = writeln!(std::io::stdout(), "{report}");
    if let Some(path) = json_path {
        report.write_file(path)?;
    }
    let failures = report.checks.list_failures();
    ensure!(failures.is_empty(), "checks failed: {}", failures.join(", "));
    Ok(print_result?)
}
