//! `raftsearch local-cluster`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use raftsearch_launcher::{ClusterConfig, LocalCluster};

use crate::output::{format_table, print_line};
use crate::signals::StopSignals;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of nodes.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=100))]
    nodes: u8,
    /// The directory for each node's data and log. Running the command again with it restarts the cluster.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The HTTP port of node 1. Further nodes count up from it.
    #[arg(long, value_name = "PORT", default_value_t = 7701)]
    http_port: u16,
    /// The peer port of node 1. Further nodes count up from it.
    #[arg(long, value_name = "PORT", default_value_t = 7801)]
    peer_port: u16,
    /// Zones, separated by commas, that are assigned to the nodes in turn.
    #[arg(long, value_delimiter = ',')]
    zones: Vec<String>,
}

/// Returns the configuration of a cluster whose nodes run this executable.
pub fn create_config(data_directory: PathBuf, node_count: usize) -> Result<ClusterConfig> {
    let binary = std::env::current_exe().context("cannot find the path of this executable")?;
    Ok(ClusterConfig::new(binary, data_directory, node_count))
}

/// Formats one row for each node.
pub fn format_nodes(cluster: &LocalCluster) -> String {
    let rows = cluster.list_nodes().into_iter().map(|id| {
        let process_id = cluster.get_process_id(id).map(|id| id.to_string()).unwrap_or_default();
        [id.to_string(), cluster.get_url(id), process_id, cluster.get_log_path(id).display().to_string()]
    });
    format_table(["NODE", "URL", "PID", "LOG"], rows)
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let mut cluster = LocalCluster::start(ClusterConfig {
        first_ports: Some((arguments.http_port, arguments.peer_port)),
        zones: arguments.zones,
        ..create_config(arguments.data_dir, arguments.nodes.into())?
    })?;
    let mut signals = StopSignals::install()?;
    print_line(format_args!("{}\nThe cluster is ready. Press Ctrl-C to stop it.", format_nodes(&cluster)))?;
    while tokio::time::timeout(POLL_INTERVAL, signals.wait()).await.is_err() {
        report_exits(&mut cluster)?;
    }
    cluster.stop_all()
}

/// Reports nodes that have exited. The others keep running, so that a user can try out a failure.
fn report_exits(cluster: &mut LocalCluster) -> Result<()> {
    for id in cluster.list_nodes() {
        if let Some(status) = cluster.poll_exit(id)? {
            raftsearch_import::print_notice(format_args!(
                "node {id} ended with {status}; its log is {}",
                cluster.get_log_path(id).display()
            ));
        }
    }
    ensure!(cluster.list_nodes().into_iter().any(|id| cluster.get_process_id(id).is_some()), "all nodes have ended");
    Ok(())
}
