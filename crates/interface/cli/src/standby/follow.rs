//! `raftsearch follow`.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use raftsearch_client::Client;
use raftsearch_follower::{Follower, Pace};
use raftsearch_runtime::Runtime;
use tracing::Instrument;

use super::api::RemoteCollection;
use super::checkpoint_file::{CheckpointFile, CollectionStore};
use super::metadata::{copy_aliases, copy_keys, ignore_forbidden};
use super::{SourceArguments, describe_scope, select_collections};
use crate::connection::ConnectionArguments;
use crate::node::logging::{LogFormat, initialize_logging};
use crate::signals::StopSignals;

/// The follower repeats failed requests itself, and logs each failure.
const RETRY_TIMEOUT: Duration = Duration::from_secs(2);
/// How often new collections, aliases and API keys are looked for.
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(mut_arg("from", |argument| argument.required(true)))]
pub struct Arguments {
    /// The collections or aliases of the source [default: all, and those that are created later].
    collections: Vec<String>,
    /// The file in which the command keeps its position. Without that file, it can continue only after `demote`.
    #[arg(long, value_name = "FILE")]
    checkpoint: PathBuf,
    /// Follow only this tenant, which must have been demoted in this cluster.
    #[arg(long, requires = "collections")]
    tenant: Option<String>,
    /// The format of the log.
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
    #[command(flatten)]
    source: SourceArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    initialize_logging(arguments.log_format);
    let mut signals = StopSignals::install()?;
    let path = &arguments.checkpoint;
    let file = CheckpointFile::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (source, target) =
        (arguments.source.create_client(RETRY_TIMEOUT)?, arguments.connection.create_client(RETRY_TIMEOUT)?);
    tokio::select! {
        result = follow_collections(&arguments, &source, &target, &file) => result,
        () = signals.wait() => Ok(()),
    }
}

/// Returns once the followers of all collections have ended. One that fails stops no other.
async fn follow_collections(
    arguments: &Arguments,
    source: &Client,
    target: &Client,
    file: &Arc<CheckpointFile>,
) -> Result<()> {
    let (runtime, tenant) = (&raftsearch_runtime::system::create_runtime(), arguments.tenant.as_deref());
    let follow_collection = async |name: String| {
        let (source, standby) = (&RemoteCollection::new(source, &name), &RemoteCollection::new(target, &name));
        let follower = Follower {
            runtime,
            source,
            standby,
            tenant,
            store: &CollectionStore { file, name: &name },
            pace: Pace::default(),
        };
        let checkpoint = file.checkpoints.lock().get(&name).cloned().unwrap_or_default();
        let subject = describe_scope(&name, tenant);
        tracing::info!("following {subject}");
        let result = follower.run(checkpoint).instrument(tracing::info_span!("follow", collection = name)).await;
        match &result {
            Ok(()) => tracing::info!("{subject} has been promoted"),
            Err(error) => tracing::error!("cannot follow {subject}: {error:#}"),
        }
        result.with_context(|| format!("cannot follow {subject}"))
    };
    let (sender, mut new_names) = futures::channel::mpsc::unbounded();
    let discover = async {
        let mut names = BTreeSet::new();
        loop {
            if names.is_empty() || arguments.collections.is_empty() {
                match list_followed_names(arguments, source, target, file).await {
                    Ok(found) => sender
                        .unbounded_send(Vec::from_iter(found.into_iter().filter(|it| names.insert(it.clone()))))?,
                    Err(error) if error.is_transient() || !names.is_empty() => {
                        tracing::warn!("cannot list the collections: {error}")
                    }
                    Err(error) => return Err::<Infallible, _>(error).context("cannot list the collections"),
                }
            }
            tokio::time::sleep(DISCOVERY_INTERVAL).await;
        }
    };
    let follow_all = async {
        let (mut followers, mut errors) = (FuturesUnordered::new(), Vec::new());
        loop {
            tokio::select! {
                Some(names) = new_names.next() => followers.extend(names.into_iter().map(&follow_collection)),
                Some(result) = followers.next() => {
                    errors.extend(result.err().map(|error| format!("{error:#}")));
                    if followers.is_empty() {
                        ensure!(errors.is_empty(), errors.join("; "));
                        return Ok(());
                    }
                }
            }
        }
    };
    tokio::select! {
        Err(error) = discover => Err(error),
        never = follow_metadata(arguments, source, target, file, runtime), if tenant.is_none() => match never {},
        result = follow_all => result,
    }
}

/// Copies the aliases, and without a selection the API keys. Only a follower's progress since the last round shows that the
/// source is the right cluster, and that a collection's first copy is complete.
async fn follow_metadata(
    arguments: &Arguments,
    source: &Client,
    target: &Client,
    file: &CheckpointFile,
    runtime: &Runtime,
) -> Infallible {
    let (mut last_round_time, mut last_notice) = (runtime.clock.get_unix_time_ms(), None);
    loop {
        tokio::time::sleep(DISCOVERY_INTERVAL).await;
        let list_current_names = || {
            let checkpoints = file.checkpoints.lock();
            let current = checkpoints.iter().filter(|(_, it)| it.get_replicated_until() >= Some(last_round_time));
            Vec::from_iter(current.map(|(name, _)| name.clone()))
        };
        let names = list_current_names();
        if names.is_empty() {
            continue;
        }
        last_round_time = runtime.clock.get_unix_time_ms();
        let aliases = ignore_forbidden(copy_aliases(source, target, &names).await);
        let omitted_ids = match arguments.collections.is_empty() {
            true => ignore_forbidden(copy_keys(source, target, Default::default(), false).await),
            false => Ok(Some(Vec::new())),
        };
        let notice = match (aliases, omitted_ids) {
            (Err(error), _) => Some(format!("cannot copy the aliases: {error}")),
            (_, Err(error)) => Some(format!("cannot copy the API keys: {error}")),
            (Ok(None), _) | (_, Ok(None)) => {
                Some("aliases and API keys are copied only with `admin` on both clusters".to_owned())
            }
            (_, Ok(Some(ids))) => (!ids.is_empty()).then(|| format!("the API keys {ids:?} cannot be copied")),
        };
        if let Some(notice) = notice.as_ref().filter(|_| notice != last_notice) {
            tracing::warn!("{notice}");
        }
        last_notice = notice;
    }
}

/// Returns the selected collections of the source. Without a selection, it adds the standbys whose source has been dropped, so
/// that their divergence is reported.
async fn list_followed_names(
    arguments: &Arguments,
    source: &Client,
    target: &Client,
    file: &CheckpointFile,
) -> raftsearch_client::Result<Vec<String>> {
    let mut names = select_collections(source, &arguments.collections).await?;
    if arguments.collections.is_empty() {
        let existing_names = target.list_collections().await?;
        names.extend(existing_names.into_iter().filter(|name| file.checkpoints.lock().contains_key(name)));
    }
    Ok(names)
}
