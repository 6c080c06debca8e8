//! `raftsearch recover`.

use std::time::Duration;

use anyhow::{Result, ensure};
use raftsearch_model::{GroupRecovery, NodeId, RecoveryCause, RecoveryReport, RecoveryRequest};

use crate::connection::{ConnectionArguments, INTERACTIVE_RETRY_TIMEOUT};
use crate::output::{format_table, print_line};

const HEADER: [&str; 6] = ["COLLECTION", "SHARD", "CAUSE", "KEPT ON NODE", "MAY BE LOST", "NEW EPOCH"];

#[derive(clap::Args)]
pub struct Arguments {
    /// The nodes whose disks never return, separated by commas. Every other node must be running.
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    lost_nodes: Vec<NodeId>,
    /// The running nodes whose damaged and removed replicas are given up. Their other replicas are kept.
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    damaged_nodes: Vec<NodeId>,
    /// Keep this node's copies of the shards that would be skipped, and of diverged groups. If it has no copy of a skipped
    /// shard, keep its current replicas instead of those with the newest logs.
    #[arg(long, value_name = "ID")]
    source_node: Option<NodeId>,
    /// Carry out the recovery. Without this, only show what would be done and what may be lost.
    #[arg(long)]
    accept_data_loss: bool,
    /// Do not wait for the expiry of the idempotency keys that the recovery loses. The retry of a write from before a
    /// reindex or the move of an alias may then apply again.
    #[arg(long)]
    accept_repeated_writes: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { lost_nodes, damaged_nodes, source_node, accept_data_loss, accept_repeated_writes, connection } =
        arguments;
    let client = connection.create_client(INTERACTIVE_RETRY_TIMEOUT)?;
    let request = RecoveryRequest { lost_nodes, damaged_nodes, accept_data_loss, accept_repeated_writes, source_node };
    let report = loop {
        match client.force_recovery(&request).await {
            Err(error) if error.has_recovered_groups() => print_line(format_args!("{error}\nRepeating the request."))?,
            Err(error) if accept_data_loss && !accept_repeated_writes => {
                let plan = client.force_recovery(&RecoveryRequest { accept_data_loss: false, ..request.clone() }).await;
                let Some(plan) = plan.ok().filter(|plan| plan.wait_seconds > 0) else { return Err(error.into()) };
                print_wait(&plan)?;
                tokio::time::sleep(Duration::from_secs(plan.wait_seconds)).await;
            }
            result => break result?,
        }
    };
    if !report.previous_groups.is_empty() {
        let table = format_table(HEADER, report.previous_groups.iter().map(format_row));
        print_line(format_args!("Earlier recoveries have finished, and recovered these groups:\n{table}\n"))?;
    }
    for name in &report.previous_deleted_collections {
        print_line(format_args!("An earlier recovery deleted the collection {name}."))?;
    }
    for name in &report.deleted_collections {
        print_line(format_args!("The recovery deletes the collection {name}, which the kept metadata does not know."))?;
    }
    if !report.groups.is_empty() {
        print_groups(&report)?;
    } else if report.skipped.is_empty() {
        print_line("No group needs a forced recovery.")?;
    }
    if report.wait_seconds > 0 {
        print_wait(&report)?;
    }
    ensure!(report.skipped.is_empty(), "{}", report.skipped.join("\n"));
    Ok(())
}

fn print_wait(plan: &RecoveryReport) -> Result<()> {
    Ok(print_line(format_args!(
        "The recovery waits {} s, until the idempotency keys from before a reindex or the move of an alias have expired. \
         To skip that, stop the clients that still retry writes, and add --accept-repeated-writes.",
        plan.wait_seconds
    ))?)
}

fn print_groups(report: &RecoveryReport) -> Result<()> {
    print_line(format_table(HEADER, report.groups.iter().map(format_row)))?;
    if report.groups.iter().any(|group| group.collection.is_none()) {
        print_line(
            "\nThe kept metadata may lack revocations of API keys. After the recovery, list them with the admin key \
             (GET /v1/keys), and confirm each that is `unconfirmed` and still valid (POST /v1/keys/ID/confirm).",
        )?;
    }
    let conclusion = if report.executed {
        "These groups are recovered, and their earlier tokens are invalid. Each has one replica until it is copied again."
    } else {
        "Nothing was changed. To recover these groups, repeat the command with --accept-data-loss."
    };
    Ok(print_line(format_args!("\n{conclusion}"))?)
}

fn format_row(group: &GroupRecovery) -> [String; 6] {
    let later_writes = format!("versions above {}", group.last_kept_index);
    let (cause, loss) = match group.cause {
        RecoveryCause::MajorityLost => ("majority lost", later_writes),
        RecoveryCause::Diverged => ("diverged", "writes of the other replicas' branch".to_owned()),
        RecoveryCause::AllReplicasLost => ("all replicas lost", "all documents".to_owned()),
    };
    [
        group.collection.clone().unwrap_or_else(|| "(metadata)".to_owned()),
        group.shard.map_or_else(|| "-".to_owned(), |shard| shard.to_string()),
        cause.to_owned(),
        group.node.to_string(),
        loss,
        group.epoch.to_string(),
    ]
}
