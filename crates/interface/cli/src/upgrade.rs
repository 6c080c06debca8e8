//! `raftsearch upgrade`.

use anyhow::Result;
use raftsearch_model::NodeUpgradeStatus;

use crate::connection::{ConnectionArguments, INTERACTIVE_RETRY_TIMEOUT};
use crate::output::{format_table, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// Raise the cluster version although nodes have --hold-cluster-version. No node can be rolled back afterwards.
    #[arg(long)]
    finish: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let client = arguments.connection.create_client(INTERACTIVE_RETRY_TIMEOUT)?;
    let result = if arguments.finish { client.finish_upgrade().await } else { client.get_upgrade_status().await };
    let status = result?;
    let header = ["NODE", "SUPPORTED VERSION", "DISK VERSION", "HELD VERSION", "OUTDATED REPLICAS"];
    print_line(format_table(header, status.nodes.iter().map(format_row)))?;
    Ok(print_line(format_args!("\nThe cluster is at version {}.", status.cluster_version))?)
}

fn format_row(node: &NodeUpgradeStatus) -> [String; 5] {
    let Some(versions) = node.versions else {
        return [&node.id.to_string(), "no answer", "-", "-", "-"].map(str::to_owned);
    };
    [
        node.id.to_string(),
        versions.supported_version.to_string(),
        versions.disk_version.to_string(),
        versions.held_version.map_or_else(|| "-".to_owned(), |version| version.to_string()),
        versions.outdated_replicas.to_string(),
    ]
}
