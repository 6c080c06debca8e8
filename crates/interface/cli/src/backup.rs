//! `raftsearch backup`, `list-backups`, `check-backup`, `restore`, `cancel-restore` and `exclude-tenant`.

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::builder::NonEmptyStringValueParser;
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use raftsearch_backup::{
    BackupOptions, BackupResult, Manifest, Repository, RestoreOptions, RestoreResult, RestoredCollection,
    RetentionResult, check_backup, create_backup, restore_backup,
};

use crate::connection::ConnectionArguments;
use crate::output::{format_table, print_line};

/// Long enough for an election or a restart.
const RETRY_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct ListArguments {
    /// A directory, or s3://BUCKET/PREFIX with the AWS_* environment variables.
    location: String,
}

#[derive(clap::Args)]
struct TransferArguments {
    #[command(flatten)]
    repository: ListArguments,
    /// The shards that are transferred at once.
    #[arg(long, value_name = "COUNT", default_value = "4")]
    concurrency: NonZeroUsize,
}

#[derive(clap::Args)]
pub struct BackupArguments {
    #[command(flatten)]
    transfer: TransferArguments,
    /// The collections, separated by commas [default: all].
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    collection: Vec<String>,
    /// Store every document again instead of relying on earlier backups.
    #[arg(long)]
    full: bool,
    /// Afterwards, keep only this many of the newest backups of each collection that was backed up. The others
    /// are surplus, and are deleted after --grace-hours.
    #[arg(long, value_name = "COUNT")]
    keep: Option<NonZeroUsize>,
    /// How long a backup stays after it has become surplus, and after a restore has last used it.
    #[arg(long, value_name = "HOURS", default_value = "24", requires = "keep")]
    grace_hours: u32,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct CheckArguments {
    #[command(flatten)]
    transfer: TransferArguments,
    /// The backup's id or number [default: the newest; with --collection, the newest that holds it].
    #[arg(long, value_name = "ID")]
    backup: Option<String>,
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    #[command(flatten)]
    source: CheckArguments,
    /// The collection to restore [default: all].
    #[arg(long, value_name = "NAME")]
    collection: Option<String>,
    /// Restore the collection under this name.
    #[arg(long = "as", value_name = "NAME", requires = "collection")]
    new_name: Option<String>,
    /// Restore only this tenant of the collection.
    #[arg(long, requires = "collection")]
    tenant: Option<String>,
    /// Leave out this tenant, besides those of `raftsearch exclude-tenant`. It may be repeated.
    #[arg(long, value_name = "TENANT", conflicts_with = "tenant", value_parser = NonEmptyStringValueParser::new())]
    exclude_tenant: Vec<String>,
    /// The shard count [default: that of the backup].
    #[arg(long, value_name = "COUNT")]
    shards: Option<u32>,
    /// `hash` or `tenant`. Tenant ranges are cut from the restored documents [default: that of the backup].
    // `tenant` cut the CPU time of a search on 30 nodes from 6.4 to 3.7 ms. It is off because shards do not split as
    // tenants grow, and a busy tenant loads few nodes. Turn it on for many small tenants on more nodes than replicas.
    // See journal/design/tenant-ranges.md.
    #[arg(long)]
    routing: Option<raftsearch_model::Routing>,
    /// The replicas per shard [default: those of the backup, at most the node count].
    #[arg(long, value_name = "COUNT")]
    replicas: Option<u32>,
    /// Write into a collection that exists. Documents of the backup replace theirs, and the others stay.
    #[arg(long)]
    merge: bool,
    /// Also replace the documents that have had a higher external version than the backup's.
    #[arg(long, requires = "merge")]
    ignore_external_versions: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct CancellationArguments {
    /// The id of the restore job, which `raftsearch status` shows.
    id: String,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct ExclusionArguments {
    #[command(flatten)]
    repository: ListArguments,
    /// The tenant, in all collections and in earlier and later backups.
    #[arg(value_parser = NonEmptyStringValueParser::new())]
    tenant: String,
    /// Let restores write the tenant again.
    #[arg(long)]
    undo: bool,
}

pub async fn run_backup(arguments: BackupArguments) -> Result<()> {
    let BackupArguments { transfer, collection: collections, full: is_full, keep, grace_hours, connection } = arguments;
    let client = connection.create_client(RETRY_TIMEOUT)?;
    let repository = Repository::open(&transfer.repository.location, true).await?;
    let options = BackupOptions { collections, is_full, concurrency: transfer.concurrency.get() };
    let back_up = async {
        if keep.is_some() {
            // The location may be too full for the backup. A failure stops no backup, and retention reports its cause.
            repository.delete_unused_objects().await.ok();
        }
        let progress_bar = create_progress_bar()?;
        let BackupResult { manifest, restores } =
            create_backup(&client, &repository, &options, &|count| progress_bar.inc(count)).await?;
        drop(progress_bar);
        print_line(format_backups(&manifest))?;
        if let Some((manifest, kept_count)) = manifest.zip(keep) {
            let grace_period = Duration::from_secs(3600) * grace_hours;
            let RetentionResult { deleted_count, surplus_count, exempt_backups, keeps_deleted_files } =
                repository.delete_old_backups(&manifest, &restores, kept_count.get(), grace_period).await?;
            print_line(format_args!("Deleted {deleted_count} older backups."))?;
            if keeps_deleted_files {
                print_line(
                    "The bucket has versioning, so it still holds the content of all deleted backups, including erased \
                     tenants. Delete its noncurrent object versions, for example with a lifecycle rule.",
                )?;
            }
            if surplus_count > 0 {
                print_line(format_args!(
                    "{surplus_count} surplus backups are within their {grace_hours} grace hours."
                ))?;
            }
            for (name, ids) in exempt_backups {
                print_line(format_args!(
                    "Kept these backups of \"{name}\", which are outside the series of this backup or belong to an \
                     unfinished restore: {}",
                    ids.join(", ")
                ))?;
            }
        }
        let (names, merging_names) = (restores.omitted_collections, restores.merging_collections);
        let names = Vec::from_iter(names);
        ensure!(
            names.is_empty(),
            "left out the collections {names:?}, whose restore has not finished; wait for it, repeat its command with --merge, or drop them"
        );
        ensure!(
            merging_names.is_empty(),
            "the backup may hold the collections {:?} half merged, because their restore had not finished; wait for it, \
             repeat its command or cancel it, and take another backup",
            Vec::from_iter(merging_names)
        );
        Ok(())
    };
    repository.run_exclusively(back_up).await
}

pub async fn run_list(arguments: ListArguments) -> Result<()> {
    let repository = Repository::open(&arguments.location, false).await?;
    let (mut manifests, mut result) = (Vec::new(), Ok(()));
    for id in repository.list_backups().await? {
        match repository.read_manifest(&id).await {
            Ok(manifest) => manifests.push(manifest),
            Err(error) => result = Err(error),
        }
    }
    print_line(format_backups(&manifests))?;
    result
}

pub async fn run_check(arguments: CheckArguments) -> Result<()> {
    let repository = Repository::open(&arguments.transfer.repository.location, false).await?;
    let manifest = repository.find_backup(arguments.backup.as_deref(), None).await?;
    let progress_bar = create_progress_bar()?;
    check_backup(&repository, &manifest, arguments.transfer.concurrency.get(), &|count| progress_bar.inc(count))
        .await?;
    let document_count = progress_bar.position();
    drop(progress_bar);
    for (name, _) in manifest.collections.iter().filter(|(_, backup)| backup.is_half_merged) {
        print_line(format_args!("Collection \"{name}\" was stored during an unfinished merge."))?;
    }
    Ok(print_line(format_args!("Backup {} is intact and holds {document_count} documents.", manifest.id))?)
}

pub async fn run_restore(arguments: RestoreArguments) -> Result<()> {
    let CheckArguments { transfer, backup } = arguments.source;
    let repository = Repository::open(&transfer.repository.location, false).await?;
    let client = arguments.connection.create_client(RETRY_TIMEOUT)?;
    let options = RestoreOptions {
        backup,
        collection: arguments.collection,
        new_name: arguments.new_name,
        tenant: arguments.tenant,
        excluded_tenants: arguments.exclude_tenant,
        shards: arguments.shards,
        routing: arguments.routing,
        replicas: arguments.replicas,
        may_merge: arguments.merge,
        ignores_external_versions: arguments.ignore_external_versions,
        concurrency: transfer.concurrency.get(),
    };
    let progress_bar = create_progress_bar()?;
    let RestoreResult { backup_id, collections, dropped_names } =
        restore_backup(&client, &repository, &options, &|count| progress_bar.inc(count)).await?;
    drop(progress_bar);
    for name in dropped_names {
        print_line(format_args!("Left out collection \"{name}\", which was dropped during the restore."))?;
    }
    let mut errors = Vec::new();
    for (name, result) in collections {
        match result {
            Ok(restored) => report_collection(&backup_id, &name, &restored)?,
            Err(error) => {
                errors.push(crate::describe_error(&error.context(format!("cannot restore collection \"{name}\""))))
            }
        }
    }
    ensure!(
        errors.is_empty(),
        "{}\nThe restore has not finished. Repeat the command to continue it; `raftsearch status` shows how to cancel it.",
        errors.join("\n")
    );
    Ok(())
}

fn report_collection(backup_id: &str, name: &str, restored: &RestoredCollection) -> Result<()> {
    let RestoredCollection { document_count, excluded_count, outdated_count, omitted_synonym_count, .. } = *restored;
    print_line(format_args!("Restored {document_count} documents of backup {backup_id} to \"{name}\"."))?;
    if excluded_count > 0 {
        print_line(format_args!("Left out {excluded_count} documents of excluded tenants."))?;
    }
    if outdated_count > 0 {
        print_line(format_args!(
            "Left out {outdated_count} documents that have had a higher external version since the backup. Send them again \
             with `allow_equal_version`, or return to the backup's with --ignore-external-versions."
        ))?;
    }
    if omitted_synonym_count > 0 {
        print_line(format_args!("Left out {omitted_synonym_count} synonym entries without a searchable word."))?;
    }
    for alias in &restored.omitted_aliases {
        print_line(format_args!(
            "Alias \"{alias}\" was not restored: it names another collection, or the API key may not manage aliases."
        ))?;
    }
    Ok(())
}

pub async fn run_cancellation(arguments: CancellationArguments) -> Result<()> {
    arguments.connection.create_client(RETRY_TIMEOUT)?.cancel_restore(&arguments.id).await?;
    Ok(print_line("Cancelled the restore, and dropped its hidden collections. Other collections keep what it wrote.")?)
}

pub async fn run_exclusion(arguments: ExclusionArguments) -> Result<()> {
    let ExclusionArguments { repository: ListArguments { location }, tenant, undo } = arguments;
    let repository = Repository::open(&location, false).await?;
    // A mistyped location would record the exclusion where no restore reads it.
    ensure!(!repository.list_backups().await?.is_empty(), "{location} has no backup");
    if undo {
        ensure!(repository.include_tenant(&tenant).await?, "tenant \"{tenant}\" is not excluded in {location}");
        return Ok(print_line(format_args!("Restores from {location} write tenant \"{tenant}\" again."))?);
    }
    repository.exclude_tenant(&tenant).await?;
    Ok(print_line(format_args!("Restores from {location} leave out tenant \"{tenant}\". The backups still hold it."))?)
}

/// Returns a progress line that disappears when it is dropped.
fn create_progress_bar() -> Result<ProgressBar> {
    Ok(ProgressBar::new_spinner().with_style(ProgressStyle::with_template("{human_pos} documents, {elapsed}")?))
}

fn format_backups<'a>(manifests: impl IntoIterator<Item = &'a Manifest>) -> String {
    let rows = manifests.into_iter().map(|Manifest { id, added_bytes, collections, .. }| {
        [
            id.clone(),
            collections.keys().cloned().collect::<Vec<_>>().join(","),
            collections.values().map(|collection| collection.get_document_count()).sum::<u64>().to_string(),
            HumanBytes(collections.values().map(|collection| collection.get_byte_count()).sum()).to_string(),
            HumanBytes(*added_bytes).to_string(),
        ]
    });
    format_table(["BACKUP", "COLLECTIONS", "DOCUMENTS", "SIZE", "ADDED"], rows)
}
