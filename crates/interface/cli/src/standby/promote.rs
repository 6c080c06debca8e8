//! `raftsearch promote`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use raftsearch_client::Client;
use raftsearch_follower::{Promotion, promote_with_loss};
use raftsearch_model::FollowerProgress;
use raftsearch_model::json::{KeyExportRequestJson, KeyImportJson};

use super::api::RemoteCollection;
use super::metadata::{copy_aliases, copy_keys, ignore_forbidden, list_imported_keys};
use super::{RETRY_TIMEOUT, SourceArguments, describe_scope, select_collections};
use crate::connection::ConnectionArguments;
use crate::output::print_line;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("kind").required(true).args(["from", "accept_data_loss"]))]
pub struct Arguments {
    /// The collections or aliases [default: all that have a follower].
    collections: Vec<String>,
    /// Promote only this tenant.
    #[arg(long, requires = "collections")]
    tenant: Option<String>,
    /// Promote without the source, and print from when its writes may be missing.
    #[arg(long)]
    accept_data_loss: bool,
    /// Let the imported API keys work, although the source may have revoked some in its last seconds.
    #[arg(long, conflicts_with = "from")]
    confirm_keys: bool,
    /// How long the source may refuse writes. If the follower needs longer, the source becomes a primary again.
    #[arg(long, value_name = "SECONDS", default_value_t = 30, conflicts_with = "accept_data_loss")]
    timeout: u32,
    #[command(flatten)]
    source: SourceArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let (target, tenant) = (arguments.connection.create_client(RETRY_TIMEOUT)?, arguments.tenant.as_deref());
    let mut names = select_collections(&target, &arguments.collections).await?;
    if arguments.collections.is_empty() {
        let statuses = try_join_all(names.iter().map(|name| target.get_role(name, None))).await?;
        // A promoted collection keeps its progress, so a repeated command finds it.
        let mut is_followed = statuses.iter().map(|status| status.follower.is_some() || status.progress.is_some());
        names.retain(|_| is_followed.next() == Some(true));
        ensure!(!names.is_empty(), "no collection has a follower; name the collections to promote");
    }
    if arguments.accept_data_loss {
        let result = force_promotions(&target, &names, tenant).await;
        return result.and(finish_imported_keys(&target, arguments.confirm_keys).await);
    }
    let source = arguments.source.create_client(RETRY_TIMEOUT)?;
    let collections = names
        .iter()
        .map(|name| (name.as_str(), RemoteCollection::new(&source, name), RemoteCollection::new(&target, name)));
    let (runtime, timeout) =
        (&raftsearch_runtime::system::create_runtime(), Duration::from_secs(arguments.timeout.into()));
    let has_promoted = Promotion { runtime, collections: &Vec::from_iter(collections), tenant, timeout }.run().await?;
    for name in &names {
        print_line(format_args!(
            "{} is a primary with all writes of its source, which is a standby.",
            describe_scope(name, tenant)
        ))?;
    }
    // After an earlier run, this cluster may have changed aliases and revoked keys.
    if has_promoted {
        let result = copy_final_metadata(&arguments, &source, &target, names).await;
        result.context("cannot copy the aliases and API keys; `promote --accept-data-loss --confirm-keys` accepts the follower's copies")?;
    }
    Ok(())
}

/// Copies the aliases of the collections `names`, and the API keys that reach nothing else than what has been promoted.
async fn copy_final_metadata(
    arguments: &Arguments,
    source: &Client,
    target: &Client,
    mut names: Vec<String>,
) -> Result<()> {
    let mut selection = KeyExportRequestJson { tenant: arguments.tenant.clone(), ..Default::default() };
    if selection.tenant.is_none() {
        let aliases = ignore_forbidden(copy_aliases(source, target, &names).await)?;
        names.extend(aliases.into_iter().flatten());
        selection.collections = (!arguments.collections.is_empty()).then_some(names);
    }
    match ignore_forbidden(copy_keys(source, target, selection, true).await)? {
        None => print_line("No alias or API key was copied, which needs `admin` on both clusters.")?,
        Some(ids) if !ids.is_empty() => {
            print_line(format_args!("The API keys {ids:?} cannot be copied; create new ones."))?
        }
        Some(_) => {}
    }
    Ok(())
}

/// Confirms the imported API keys, or says that they do not work.
async fn finish_imported_keys(target: &Client, confirms: bool) -> Result<()> {
    let result = list_imported_keys(target).await;
    let ids = if confirms { result? } else { ignore_forbidden(result)?.unwrap_or_default() };
    let count = ids.len();
    if confirms {
        target
            .import_keys(KeyImportJson { confirm: ids, ..Default::default() })
            .await
            .context("cannot confirm the API keys")?;
        print_line(format_args!("{count} imported API keys are confirmed. Repeat the source's last revocations."))?;
    } else if count > 0 {
        print_line(format_args!(
            "{count} imported API keys are refused until they are confirmed, as --confirm-keys does."
        ))?;
    }
    Ok(())
}

/// Promotes each of `names` that can be, since the others are no reason to prolong an outage.
async fn force_promotions(target: &Client, names: &[String], tenant: Option<&str>) -> Result<()> {
    let promotions =
        names.iter().map(async |name| promote_with_loss(&RemoteCollection::new(target, name), tenant).await);
    let mut errors = Vec::new();
    for (name, result) in names.iter().zip(join_all(promotions).await) {
        let subject = describe_scope(name, tenant);
        match result {
            Ok(Some(FollowerProgress { replicated_until: Some(time), purged_until, .. })) => {
                let (replicated_until, purged_until) =
                    (format_time(time), purged_until.map_or("none".into(), format_time));
                print_line(format_args!(
                    "{subject} is a primary. It may lack the writes and deletions after replicated_until {replicated_until}, and \
                     the purges after purged_until {purged_until}."
                ))?;
            }
            Ok(_) => {
                print_line(format_args!("{subject} is a primary. It has had no follower since its last demotion."))?
            }
            Err(error) => errors.push(format!("cannot promote {subject}: {error:#}")),
        }
    }
    ensure!(errors.is_empty(), errors.join("; "));
    Ok(())
}

fn format_time(unix_time_ms: u64) -> String {
    let time = i64::try_from(unix_time_ms).ok().and_then(|time| jiff::Timestamp::from_millisecond(time).ok());
    time.map_or_else(|| unix_time_ms.to_string(), |time| time.to_string())
}
