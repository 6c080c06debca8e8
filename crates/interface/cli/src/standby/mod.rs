//! `raftsearch demote`, `follow` and `promote`.

mod api;
mod checkpoint_file;
pub mod follow;
mod metadata;
pub mod promote;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use raftsearch_client::Client;
use raftsearch_model::{Role, RoleRequest};

use crate::connection::{ConnectionArguments, create_client, resolve_alias};
use crate::output::print_line;

/// A change of roles outlasts the failure of a node.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);

/// The credentials of the two clusters are apart, so that neither receives the other's key.
#[derive(clap::Args)]
#[command(next_help_heading = "Source")]
struct SourceArguments {
    /// The URLs of one or more nodes of the source, separated by commas.
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    from: Vec<String>,
    /// A file that holds the source's API key [default: the key in RAFTSEARCH_FROM_API_KEY].
    #[arg(long, env = "RAFTSEARCH_FROM_API_KEY_FILE", value_name = "FILE")]
    from_api_key_file: Option<PathBuf>,
    /// The certificate of the authority that signed the source's certificates [default: the system's authorities].
    #[arg(long, env = "RAFTSEARCH_FROM_CA_FILE", value_name = "FILE")]
    from_ca_file: Option<PathBuf>,
}

impl SourceArguments {
    fn create_client(&self, retry_timeout: Duration) -> Result<Client> {
        let (key_file, ca_file) = (self.from_api_key_file.as_deref(), self.from_ca_file.clone());
        create_client(&self.from, key_file, "RAFTSEARCH_FROM_API_KEY", ca_file, retry_timeout)
    }
}

/// Returns the collections of `client` that `names` stand for, or all of them without any.
async fn select_collections(client: &Client, names: &[String]) -> raftsearch_client::Result<Vec<String>> {
    if names.is_empty() {
        return client.list_collections().await;
    }
    let mut names = futures::future::try_join_all(names.iter().map(|name| resolve_alias(client, name))).await?;
    names.sort_unstable();
    names.dedup();
    Ok(names)
}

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
