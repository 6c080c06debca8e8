//! `raftsearch import`.
//!
//! One thread reads the file as [`source::Row`]s, maps them to bulk lines and forms batches. The main task uploads
//! several batches at once and records their outcomes in file order.

mod batch;
mod cell;
mod checkpoint;
mod date;
mod dialect;
mod inference;
mod input;
mod json_file;
mod mapping;
mod number;
mod object;
mod parquet_file;
mod parquet_index;
mod parquet_pages;
mod parquet_types;
mod private_comments;
mod records;
mod report;
mod source;
mod table;
mod text_column;
mod upload;
mod vectors;

use std::io::Write;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use raftsearch_client::Collection;
use raftsearch_model::{VectorEncoding, json};
use regex::Regex;

use self::mapping::Mapping;
use self::report::{Report, ReportArguments};
use self::source::{Source, SourceArguments};

/// The options of an import, apart from those of the connection.
#[derive(clap::Args)]
pub struct ImportArguments {
    /// The collection's name. It must exist.
    collection: String,
    /// The file, or - for the standard input.
    file: PathBuf,
    /// Print the bulk lines that would be sent, without contacting a cluster.
    #[arg(long)]
    dry_run: bool,
    /// Accept ids and tenants that have the path segment . or .., as an export of an older collection may.
    #[arg(long)]
    allow_dot_segments: bool,
    /// The most requests in progress at once.
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u8).range(1..))]
    concurrency: u8,
    /// The most rows in one request.
    #[arg(long, value_name = "ROWS", default_value_t = 4000, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    batch_size: u32,
    /// How long a request is retried while the cluster is overloaded or unavailable.
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    retry_timeout: u32,
    #[command(flatten)]
    report: ReportArguments,
    #[command(flatten)]
    mapping: Mapping,
    #[command(flatten)]
    source: SourceArguments,
}

/// Imports a file. Unless it is a dry run, `open_collection` gets the collection's name and the retry timeout.
pub async fn import_file(
    arguments: ImportArguments,
    open_collection: impl AsyncFnOnce(&str, Duration) -> Result<Collection>,
) -> Result<()> {
    let ImportArguments { collection: name, file, mut mapping, .. } = arguments;
    // A wrong URL or name is reported before the file is read.
    let collection = match arguments.dry_run {
        true => None,
        false => Some(open_collection(&name, Duration::from_secs(arguments.retry_timeout.into())).await?),
    };
    let source = Source::open(&file, &arguments.source, &mut mapping)
        .with_context(|| format!("cannot read {}", file.display()))?;
    let progress_bar = source.get_progress_bar();
    let Some(collection) = collection else {
        progress_bar.finish_and_clear();
        return print_lines(source, &mapping);
    };
    let options =
        format!("{:?}", (&name, &mapping, &arguments.source, arguments.batch_size, arguments.allow_dot_segments));
    // The checkpoints of earlier releases lack these options.
    let defaults = [
        ", header_line: None",
        ", chunks_as_metadata: false",
        ", private_comments: None",
        ", ignore_external_versions: false",
    ];
    let options = defaults.iter().fold(options, |options, default| options.replace(default, ""));
    let report =
        Report::open(arguments.report, &collection, &file, &options, mapping.no_overwrite, progress_bar).await?;
    let batches = batch::read_batches(source, mapping, &report.checkpoint, arguments.batch_size as usize)?;
    let collection = if arguments.allow_dot_segments { collection.allow_dot_segments() } else { collection };
    let report = Arc::new(Mutex::new(report));
    let result = upload::upload_batches(collection.clone(), batches, arguments.concurrency.into(), &report).await;
    let tokens = report.lock().checkpoint.tokens.clone();
    // The checkpoint outlasts a failure of this check, because another import would repeat appends.
    let result = match result {
        Ok(()) => checkpoint::has_positions(&collection, &tokens).await,
        Err(error) => Err(error),
    };
    let is_split = matches!(result, Ok(false));
    let result = report.lock().finish(result.map(drop));
    ensure!(
        !is_split,
        "some rows went to another collection of that name, because it was replaced during the import, or precede a \
         forced recovery or a rollback; import the file again"
    );
    result
}

fn print_lines(source: Source, mapping: &Mapping) -> Result<()> {
    let mut output = std::io::BufWriter::new(std::io::stdout());
    let (mut row_count, mut rejected_count, mut write_result) = (0, 0, Ok(()));
    source.read_rows(&mut |row| {
        let mut line = Vec::new();
        let result = mapping.append_line(&row, row_count, &mut line);
        let decode_line = |_| Ok(json::decode_bulk_line(&vectors::encode_vectors(&line, VectorEncoding::Array))?);
        match result.and_then(decode_line) {
            Ok(operation) => {
                line.clear();
                json::encode_bulk_line(&operation, &mut line);
                write_result = output.write_all(&line);
            }
            Err(error) => {
                rejected_count += 1;
                print_notice(report::describe_rejection(row.line_number, &format!("{error:#}")));
            }
        }
        row_count += 1;
        if write_result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    write_result.and_then(|()| output.flush())?;
    ensure!(rejected_count == 0, "{rejected_count} rows would be rejected");
    Ok(())
}

/// Prints `text` and a line break to the standard error. A failure must not end a command, as it does with `eprintln!`.
pub fn print_notice(text: impl std::fmt::Display) {
    writeln!(std::io::stderr(), "{text}").ok();
}

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(&pattern.replace(r"\d", "[0-9]")).expect("the pattern is valid")
}
