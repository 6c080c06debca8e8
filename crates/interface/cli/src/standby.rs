//! `raftsearch demote`.

use std::time::Duration;

use anyhow::{Context, Result};
use raftsearch_model::{Role, RoleRequest};

use crate::connection::ConnectionArguments;
use crate::output::print_line;

/// A change of roles outlasts the failure of a node.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("selection").required(true))]
pub struct DemotionArguments {
    /// The collections or aliases.
    #[arg(group = "selection")]
    collections: Vec<String>,
    /// Demote every collection.
    #[arg(long, group = "selection")]
    all: bool,
    /// Demote only this tenant.
    #[arg(long, conflicts_with = "all")]
    tenant: Option<String>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_demotion(DemotionArguments { collections, all, tenant, connection }: DemotionArguments) -> Result<()> {
    let client = connection.create_client(RETRY_TIMEOUT)?;
    for name in if all { client.list_collections().await? } else { collections } {
        let subject = describe_scope(&name, tenant.as_deref());
        let result = client.set_role(&name, tenant.as_deref(), &RoleRequest::new(Role::Standby)).await;
        result.with_context(|| format!("cannot demote {subject}"))?;
        print_line(format_args!("{subject} is a standby without a follower."))?;
    }
    Ok(())
}

fn describe_scope(name: &str, tenant: Option<&str>) -> String {
    tenant.map_or_else(|| name.to_owned(), |tenant| format!("tenant {tenant:?} of {name}"))
}
