//! `raftsearch reindex`.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use raftsearch_client::Client;
use raftsearch_model::{CollectionSettings, ReindexPhase, ReindexRequest, ReindexStatus, Routing, VectorType};

use crate::connection::{ConnectionArguments, fetch_initial_token, resolve_alias};
use crate::output::print_line;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The reindex outlasts the failure of a node, and so does the command.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").multiple(true))]
pub struct Arguments {
    /// The collection or alias. Without an option, the command shows the progress of its reindex.
    collection: String,
    /// The new shard count.
    #[arg(long, group = "change")]
    shards: Option<u32>,
    /// The new routing, `hash` or `tenant`. `tenant` also replaces ranges that no longer fit the tenants' sizes.
    // `tenant` cut the CPU time of a search on 30 nodes from 6.4 to 3.7 ms. It is off because shards do not split as
    // tenants grow, and a busy tenant loads few nodes. Turn it on for many small tenants on more nodes than replicas.
    // See journal/design/tenant-ranges.md.
    #[arg(long, group = "change")]
    routing: Option<Routing>,
    /// The new analyzer.
    #[arg(long, group = "change")]
    analyzer: Option<String>,
    /// The new type of the vectors: f32, f16 or int8.
    // At 768 dimensions, `f16` saves 30% and `int8` 45% of the segment bytes. They are off because `f16` rounds
    // irreversibly and `int8` takes only integers. Turn one on if memory or disk space is the limit, and the embeddings
    // fit the type. See journal/design/vector-types.md.
    #[arg(long, group = "change")]
    vector_type: Option<VectorType>,
    /// Limit the copy, which yields to searches in any case.
    #[arg(long, requires = "change")]
    max_documents_per_second: Option<u32>,
    /// Return once the reindex has begun. It also continues if the command is interrupted.
    #[arg(long, requires = "change")]
    no_wait: bool,
    /// Cancel the reindex in progress, and discard its copy.
    #[arg(long, conflicts_with = "change")]
    cancel: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        collection: name,
        shards,
        vector_type,
        routing,
        analyzer,
        max_documents_per_second,
        no_wait,
        cancel,
        connection,
    } = arguments;
    let client = connection.create_client(RETRY_TIMEOUT)?;
    if cancel {
        client.cancel_reindex(&name).await?;
        return Ok(print_line(format_args!("The reindex of {name} is cancelled."))?);
    }
    // An alias may move during the wait.
    let own_name = resolve_alias(&client, &name).await?;
    let initial_token = fetch_initial_token(&client, &own_name).await?;
    let client = client.pin_collection(initial_token);
    let has_change = shards.is_some() || routing.is_some() || vector_type.is_some() || analyzer.is_some();
    let status = match has_change {
        true => {
            client
                .begin_reindex(
                    &own_name,
                    &ReindexRequest { shards, routing, vector_type, analyzer, max_documents_per_second },
                )
                .await?
        }
        false => client.get_collection(&own_name).await?.reindex,
    };
    let CollectionSettings { shards, routing, analyzer, vector_type, .. } = match status {
        Some(_) if no_wait => return Ok(print_line(format_args!("The reindex of {name} has begun."))?),
        Some(status) => {
            let old_token = initial_token.filter(|_| status.phase != ReindexPhase::Switching);
            let settings = show_progress(&client, &own_name, status, old_token.is_some()).await?;
            // New ranges change no setting, so only the shards' identity shows whether they have taken over.
            let tokens = old_token.zip(fetch_initial_token(&client, &own_name).await?);
            ensure!(tokens.is_none_or(|(old, new)| old.issuer != new.issuer), "the reindex was cancelled");
            settings
        }
        None => {
            let collection = client.get_collection(&own_name).await?;
            if let Some(cause) = collection.reindex_error.filter(|_| !has_change) {
                bail!("the last reindex was cancelled: {cause}");
            }
            collection.settings
        }
    };
    let ranges = if routing == Routing::Tenant { " with tenant ranges" } else { "" };
    let vectors = if vector_type.is_f32() { String::new() } else { format!(", {vector_type} vectors") };
    Ok(print_line(format_args!("{name} has {shards} shards{ranges}{vectors} and the analyzer {analyzer}."))?)
}

/// Returns the settings after the switch. If the caller `checks_identity` of the shards, they may have been split since.
async fn show_progress(
    client: &Client,
    name: &str,
    mut status: ReindexStatus,
    checks_identity: bool,
) -> Result<CollectionSettings> {
    let template = "{wide_bar} {human_pos}/{human_len} documents, {elapsed}, {msg}";
    let progress_bar = ProgressBar::new(0).with_style(ProgressStyle::with_template(template)?);
    loop {
        progress_bar.set_length(status.total_documents);
        progress_bar.set_position(status.copied_documents);
        progress_bar.set_message(match status.phase {
            ReindexPhase::Copying => "copying",
            ReindexPhase::Following => "following changes",
            ReindexPhase::Switching => "switching",
        });
        tokio::time::sleep(POLL_INTERVAL).await;
        let collection =
            client.get_collection(name).await.context("the reindex has begun, but its status is unknown")?;
        let is_same = |next: &ReindexStatus| {
            (next.shards, &next.analyzer) == (status.shards, &status.analyzer) && next.vector_type == status.vector_type
        };
        let Some(next_status) = collection.reindex.filter(is_same) else {
            progress_bar.finish_and_clear();
            let settings = collection.settings;
            ensure!(
                (settings.shards == status.shards || checks_identity && settings.shards > status.shards)
                    && settings.analyzer == status.analyzer
                    && settings.vector_type == status.vector_type
                    && status.analyzer_version.is_none_or(|version| version == settings.analyzer_version),
                "the reindex was cancelled{}",
                collection.reindex_error.map(|cause| format!(": {cause}")).unwrap_or_default()
            );
            return Ok(settings);
        };
        status = next_status;
    }
}
