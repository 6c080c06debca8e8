//! `raftsearch backup`, `list-backups`, `check-backup`, `restore` and `exclude-tenant`.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::builder::NonEmptyStringValueParser;
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use raftsearch_backup::{
    BackupOptions, BackupResult, CollectionBackup, Manifest, Repository, RestoreOptions, UnfinishedRestore,
    check_backup, confirm_writes, create_backup, restore_aliases, restore_collection,
};
use raftsearch_client::Client;
use raftsearch_client::model::{Token, compute_tenant_digest};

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
    /// Afterwards, keep only this many of the newest backups of each collection that was backed up.
    #[arg(long, value_name = "COUNT")]
    keep: Option<NonZeroUsize>,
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
    /// The replicas per shard [default: those of the backup, at most the node count].
    #[arg(long, value_name = "COUNT")]
    replicas: Option<u32>,
    /// Write into a collection that exists. Documents of the backup replace theirs, and the others stay.
    #[arg(long)]
    merge: bool,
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
    let BackupArguments { transfer, collection: collections, full: is_full, keep, connection } = arguments;
    let client = connection.create_client(RETRY_TIMEOUT)?;
    let repository = Repository::open(&transfer.repository.location, true).await?;
    let options = BackupOptions { collections, is_full, concurrency: transfer.concurrency.get() };
    let back_up = async {
        let progress_bar = create_progress_bar()?;
        let BackupResult { manifest, omitted_collections: names, unfinished_restores } =
            create_backup(&client, &repository, &options, &|count| progress_bar.inc(count)).await?;
        drop(progress_bar);
        print_line(format_backups(&manifest))?;
        let mut reported_paths = BTreeSet::new();
        for restore @ UnfinishedRestore { name, backup: id, .. } in &unfinished_restores {
            let path = restore.get_path()?;
            if reported_paths.insert(path.clone()) {
                print_line(format_args!("Backup {id} is retained for an unfinished restore to \"{name}\" ({path})."))?;
            }
        }
        if let Some((manifest, kept_count)) = manifest.zip(keep) {
            let deleted_count =
                repository.delete_old_backups(&manifest, kept_count.get(), &unfinished_restores).await?;
            print_line(format_args!("Deleted {deleted_count} older backups."))?;
        }
        ensure!(
            names.is_empty(),
            "left out the collections {names:?}, whose restore has not finished; repeat its command with --merge, or drop them"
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
    Ok(print_line(format_args!("Backup {} is intact and holds {document_count} documents.", manifest.id))?)
}

pub async fn run_restore(arguments: RestoreArguments) -> Result<()> {
    let RestoreArguments {
        source,
        collection,
        new_name,
        tenant,
        exclude_tenant,
        shards,
        replicas,
        merge: may_merge,
        connection,
    } = arguments;
    let repository = Repository::open(&source.transfer.repository.location, false).await?;
    let client = connection.create_client(RETRY_TIMEOUT)?;
    let target_name = new_name.as_deref().or(collection.as_deref());
    let excluded_digests = BTreeSet::from_iter(exclude_tenant.iter().map(|tenant| compute_tenant_digest(tenant)));
    let (mut selection, excluded_digests) = (source.backup, Vec::from_iter(excluded_digests));
    if may_merge && selection.is_none() {
        let mut restores = repository.find_restores(&client, target_name).await?;
        let names = match target_name {
            Some(name) => vec![name.to_owned()],
            None if restores.iter().any(|restore| !restore.is_single_collection) => Vec::new(),
            None => {
                let newest = repository.find_backup(None, None).await?;
                restores.extend(repository.fetch_omitted_restores(&client, &newest).await?);
                newest.collections.into_keys().collect()
            }
        };
        for name in names {
            if restores.iter().all(|restore| restore.name != name) {
                restores.extend(UnfinishedRestore::fetch_record(&client, &name).await?);
            }
        }
        // An interrupted restore continues with its own backup, whichever were added since. A wider one is no continuation.
        for restore in restores {
            if (target_name.is_some() || !restore.is_single_collection)
                && (restore.tenant.is_none() || restore.tenant == tenant)
            {
                // A merge into a collection in use may have been abandoned long ago.
                let has_same_scope = restore.tenant == tenant
                    && restore.is_single_collection == collection.is_some()
                    && restore.excluded_digests == excluded_digests;
                ensure!(
                    has_same_scope || !restore.had_documents,
                    "a wider or narrower restore of backup {} to \"{}\" has not finished; select that or another backup with --backup",
                    restore.backup,
                    restore.name
                );
                selection = selection.max(Some(restore.backup));
            }
        }
    }
    let mut manifest = repository.find_backup(selection.as_deref(), collection.as_deref()).await?;
    ensure!(
        !manifest.collections.is_empty(),
        "backup {} holds no collection; select another with --backup",
        manifest.id
    );
    let is_whole = collection.is_none();
    if is_whole && may_merge && selection.is_none() {
        repository.check_whole_restores(&client, &manifest).await?;
    }
    manifest.collections.retain(|name, _| collection.as_ref().is_none_or(|selected| selected == name));
    let erased_tenants = repository.read_excluded_tenants().await?;
    let mut excluded_tenants = erased_tenants.clone();
    exclude_tenant.iter().for_each(|tenant| excluded_tenants.insert_tenant(tenant));
    let options = RestoreOptions {
        backup_id: manifest.id.clone(),
        is_single_collection: collection.is_some(),
        excluded_digests,
        tenant,
        excluded_tenants,
        erased_tenants,
        shards,
        replicas,
        may_merge,
        concurrency: source.transfer.concurrency.get(),
    };
    // Between two collections, neither has a record.
    if manifest.collections.len() > 1 {
        repository.record_whole_restore(&manifest).await;
    }
    let (mut errors, mut restored_collections) = (Vec::new(), Vec::new());
    for (source_name, backup) in &manifest.collections {
        let (name, has_own_name) = (new_name.as_ref().unwrap_or(source_name), new_name.is_none());
        let result =
            restore_and_report(&client, &repository, (source_name, backup), name, has_own_name, &options).await;
        match result {
            Ok(tokens) => restored_collections.push((name, tokens)),
            Err(error) => errors.push(error.context(format!("cannot restore collection \"{name}\""))),
        }
    }
    if is_whole && manifest.collections.len() == 1 && !errors.is_empty() {
        repository.record_whole_restore(&manifest).await;
    }
    // The location may be read-only. A record that stays only makes a later `--merge` ask for `--backup`.
    repository.finish_whole_restores(&client, is_whole && errors.is_empty()).await.ok();
    if !errors.is_empty() {
        bail!(Vec::from_iter(errors.iter().map(crate::describe_error)).join("\n"));
    }
    // A forced recovery during one collection's restore can lose documents of the earlier ones, which have no record now.
    restored_collections.pop();
    for (name, tokens) in restored_collections {
        confirm_writes(&client, name, &tokens).await.with_context(|| {
            format!("collection \"{name}\" may be incomplete; repeat the command with --merge --backup {}", manifest.id)
        })?;
    }
    Ok(())
}

async fn restore_and_report(
    client: &Client,
    repository: &Repository,
    (source_name, backup): (&str, &CollectionBackup),
    name: &str,
    has_own_name: bool,
    options: &RestoreOptions,
) -> Result<Vec<Token>> {
    let progress_bar = create_progress_bar()?;
    let result =
        restore_collection(client, repository, (source_name, backup), name, options, &|count| progress_bar.inc(count))
            .await?;
    drop(progress_bar);
    print_line(format_args!("Restored {} documents of backup {} to \"{name}\".", result.restored, options.backup_id))?;
    if result.excluded > 0 {
        print_line(format_args!("Left out {} documents of excluded tenants.", result.excluded))?;
    }
    if result.omitted_synonym_count > 0 {
        print_line(format_args!(
            "Left out {} synonym entries without a searchable word.",
            result.omitted_synonym_count
        ))?;
    }
    if has_own_name && options.tenant.is_none() {
        for alias in restore_aliases(client, backup, name).await? {
            print_line(format_args!(
                "Alias \"{alias}\" was not restored: it names another collection, or the API key may not manage aliases."
            ))?;
        }
    }
    let status = client.get_collection(name).await?.restore;
    if let Some(error) = result.record_error.filter(|_| status.is_none()) {
        print_line(format_args!(
            "A backup that ran meanwhile may be incomplete, since the location is not writable: {error}"
        ))?;
    }
    let mut has_wider_restore = false;
    if let Some(status) = status.filter(|status| !status.is_finished) {
        match options.covers_tenants(backup, status.tenant.as_deref(), &status.excluded_digests) {
            true => client.finish_restore(name).await?,
            false => has_wider_restore = true,
        }
    }
    for restore in repository.find_restores(client, Some(name)).await? {
        match options.covers_tenants(backup, restore.tenant.as_deref(), &restore.excluded_digests) {
            true => repository.finish_restore(&restore).await?,
            false => has_wider_restore = true,
        }
    }
    if has_wider_restore {
        print_line(format_args!("An earlier restore of other tenants to \"{name}\" has not finished."))?;
    }
    Ok(result.tokens)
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
    let rows = manifests.into_iter().map(|Manifest { id, added_bytes, collections }| {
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
