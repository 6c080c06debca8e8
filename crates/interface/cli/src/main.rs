//! The `raftsearch` command: a node, a local cluster, a demo, and tools that talk to a running cluster.

mod adopt;
mod backup;
mod connection;
mod credentials;
mod demo;
mod export;
mod import;
mod local_cluster;
mod node;
mod output;
mod recover;
mod reindex;
mod search;
mod signals;
mod standby;
mod status;
mod upgrade;

use std::io::{ErrorKind, Write};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use raftsearch_runtime::MeteredAllocator;
use raftsearch_runtime::system::{Allocator, LogOutput, create_tokio_runtime};
use tokio::runtime::{Builder, Runtime};

#[global_allocator]
static ALLOCATOR: MeteredAllocator<Allocator> = MeteredAllocator(Allocator);

/// A sharded, replicated document store for hybrid keyword and vector search.
#[derive(Parser)]
#[command(name = "raftsearch", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run one node of a cluster.
    Node(node::Arguments),
    /// Run a cluster on this machine, with one process per node, until Ctrl-C.
    LocalCluster(local_cluster::Arguments),
    /// Start three nodes, load sample tickets, search them, and kill a node.
    Demo,
    /// Create or renew the certificates and keys of a cluster.
    CreateCredentials(credentials::Arguments),
    /// Replace the admin key in two steps, without a restart.
    RotateAdminKey(credentials::RotationArguments),
    /// Print the OpenAPI document of the HTTP interface.
    Openapi,
    /// Show the nodes and collections of a cluster.
    Status(status::Arguments),
    /// Show the progress of a rolling upgrade, or finish it.
    Upgrade(upgrade::Arguments),
    /// Declare a copied, moved or empty data directory to be its node's current one.
    Adopt(adopt::Arguments),
    /// Recover the shards that have lost a majority of their replicas for good. It may lose acknowledged writes.
    Recover(recover::Arguments),
    /// Change the shard count or the analyzer of a collection while it serves.
    Reindex(reindex::Arguments),
    /// Make collections, or one tenant, a standby, which refuses the writes of clients.
    Demote(standby::DemotionArguments),
    /// Keep the collections of this cluster, or one tenant, equal to those of another, until they are promoted.
    Follow(standby::follow::Arguments),
    /// Make standbys primaries: without a loss if their source is available, or else with that of the last writes.
    Promote(standby::promote::Arguments),
    /// Search a collection.
    Search(search::Arguments),
    /// Load a synthetic corpus, drive it over HTTP, check the answers, and report latency and throughput.
    Bench(Box<raftsearch_bench::Arguments>),
    /// Record requests while nodes fail, and check the record against every guarantee.
    Verify(raftsearch_verify::Arguments),
    /// Load a JSON, JSON Lines, CSV or Parquet file into a collection.
    Import(import::Arguments),
    /// Back up collections to a directory or to S3, storing only what has changed since the last backup there.
    Backup(backup::BackupArguments),
    /// List the backups in a directory or in S3.
    ListBackups(backup::ListArguments),
    /// Read a backup and check that it can be restored.
    CheckBackup(backup::CheckArguments),
    /// Restore collections, or one tenant, from a backup.
    Restore(backup::RestoreArguments),
    /// End an unfinished restore, and drop the collections that it has not published.
    CancelRestore(backup::CancellationArguments),
    /// Make every later restore from a directory or S3 leave out a tenant.
    ExcludeTenant(backup::ExclusionArguments),
    /// Write a collection's documents as JSON Lines, which `import` reads.
    Export(export::Arguments),
}

fn main() -> ExitCode {
    let exit_code = match run_command() {
        Ok(()) => ExitCode::SUCCESS,
        // The status of a process that SIGPIPE has ended.
        Err(error) if is_closed_output(&error) => ExitCode::from(141),
        Err(error) => {
            LogOutput::open().write_line(format!("error: {}\n", describe_error(&error)).into());
            ExitCode::FAILURE
        }
    };
    LogOutput::drain_queue();
    exit_code
}

fn run_command() -> Result<()> {
    let matches = node::apply_settings_file(Arguments::command())?.get_matches();
    match Arguments::from_arg_matches(&matches)?.command {
        // A node has workers of its own, and needs this runtime only to accept connections and signals.
        Command::Node(arguments) => run_on_this_thread(node::run(arguments)),
        Command::LocalCluster(arguments) => run_async(local_cluster::run(arguments)),
        Command::Bench(arguments) => ignore_closed_output(raftsearch_bench::run(*arguments)),
        Command::Verify(arguments) => ignore_closed_output(raftsearch_verify::run(&arguments)),
        Command::Demo => run_async(demo::run()),
        Command::CreateCredentials(arguments) => credentials::run(arguments),
        Command::Openapi => {
            writeln!(std::io::stdout(), "{:#}", raftsearch_server::generate_openapi()).map_err(Into::into)
        }
        Command::RotateAdminKey(arguments) => credentials::run_rotation(arguments),
        Command::ExcludeTenant(arguments) => run_async(backup::run_exclusion(arguments)),
        Command::Status(arguments) => run_async(status::run(arguments)),
        Command::Upgrade(arguments) => run_async(upgrade::run(arguments)),
        Command::Adopt(arguments) => run_on_this_thread(adopt::run(arguments)),
        Command::Recover(arguments) => run_async(recover::run(arguments)),
        Command::Reindex(arguments) => run_async(reindex::run(arguments)),
        Command::Demote(arguments) => run_async(standby::run_demotion(arguments)),
        Command::Follow(arguments) => run_async(standby::follow::run(arguments)),
        Command::Promote(arguments) => run_async(standby::promote::run(arguments)),
        Command::Search(arguments) => run_on_this_thread(search::run(arguments)),
        Command::Export(arguments) => run_async(export::run(arguments)),
        Command::Backup(arguments) => run_async(backup::run_backup(arguments)),
        Command::ListBackups(arguments) => run_async(backup::run_list(arguments)),
        Command::CheckBackup(arguments) => run_async(backup::run_check(arguments)),
        Command::Restore(arguments) => run_async(backup::run_restore(arguments)),
        Command::CancelRestore(arguments) => run_async(backup::run_cancellation(arguments)),
        Command::Import(arguments) => run_async(import::run(arguments)),
    }
}

/// Runs `command` on the main thread, which may block, with a multi-threaded Tokio runtime for its tasks.
fn run_async(command: impl Future<Output = Result<()>>) -> Result<()> {
    run_on_runtime(create_tokio_runtime(None), command)
}

fn run_on_this_thread(command: impl Future<Output = Result<()>>) -> Result<()> {
    run_on_runtime(Builder::new_current_thread().enable_all().build(), command)
}

fn run_on_runtime(runtime: std::io::Result<Runtime>, command: impl Future<Output = Result<()>>) -> Result<()> {
    // The process exits right after the command. A shutdown would cancel tasks that other threads still wait for.
    let runtime = std::mem::ManuallyDrop::new(runtime.context("cannot start the worker threads")?);
    runtime.block_on(command)
}

/// Joins the causes of `error`, except those that an earlier message repeats, as the errors of `object_store` do.
fn describe_error(error: &anyhow::Error) -> String {
    let causes = error.chain().skip(1).map(ToString::to_string);
    causes.fold(error.to_string(), |text, cause| if text.ends_with(&cause) { text } else { format!("{text}: {cause}") })
}

/// For a command that reports a closed output only after it has otherwise succeeded.
fn ignore_closed_output(result: Result<()>) -> Result<()> {
    result.or_else(|error| if is_closed_output(&error) { Ok(()) } else { Err(error) })
}

/// Returns whether the reader of the standard output has stopped reading, as `head` does.
fn is_closed_output(error: &anyhow::Error) -> bool {
    error.chain().next().and_then(|cause| cause.downcast_ref::<std::io::Error>()).map(std::io::Error::kind)
        == Some(ErrorKind::BrokenPipe)
}
