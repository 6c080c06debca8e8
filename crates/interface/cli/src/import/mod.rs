//! `raftsearch import`.
//!
//! One thread reads the file as [`source::Row`]s, maps them to bulk lines and forms batches. The main task uploads
//! several batches at once and records their outcomes in file order.

mod batch;
mod cell;
mod mapping;
mod report;
mod source;
mod table;
mod upload;

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use raftsearch_model::{WriteOptions, json};

use self::mapping::Mapping;
use self::report::{Report, ReportArguments};
use self::source::{Rows, SourceArguments};
use crate::connection::ConnectionArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The collection's name. It must exist.
    collection: String,
    /// The file, or - for the standard input.
    file: PathBuf,
    /// Print the bulk lines that would be sent, without contacting a cluster.
    #[arg(long)]
    dry_run: bool,
    /// The requests in progress at once.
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
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { collection, file, mapping, .. } = arguments;
    let (rows, progress_bar) = source::open_rows(&file, &arguments.source, &mapping)
        .with_context(|| format!("cannot read {}", file.display()))?;
    if arguments.dry_run {
        progress_bar.finish_and_clear();
        return print_lines(rows, &mapping);
    }
    // A wrong URL or name is reported at once, not after the retries that a running import deserves.
    arguments
        .connection
        .create_client(Duration::ZERO)?
        .open_collection(&collection)
        .write_bulk(&[], &WriteOptions::default())
        .await?;
    let client = arguments.connection.create_client(Duration::from_secs(arguments.retry_timeout.into()))?;
    let mut report = Report::open(arguments.report, &collection, &file, mapping.no_overwrite, progress_bar)?;
    let batches = batch::read_batches(rows, mapping, report.get_row_count(), arguments.batch_size as usize);
    let result =
        upload::upload_batches(client.open_collection(&collection), batches, arguments.concurrency.into(), &mut report)
            .await;
    report.finish(result)
}

fn print_lines(rows: Rows, mapping: &Mapping) -> Result<()> {
    let mut output = std::io::BufWriter::new(std::io::stdout());
    let mut rejected_count = 0;
    for row in rows {
        let (row, mut line) = (row?, Vec::new());
        match mapping.append_line(&row, &mut line).and_then(|_| Ok(json::decode_bulk_line(&line)?)) {
            Ok(operation) => {
                line.clear();
                json::encode_bulk_line(&operation, &mut line);
                output.write_all(&line)?;
            }
            Err(error) => {
                rejected_count += 1;
                eprintln!("{}", report::describe_rejection(row.line_number, &format!("{error:#}")));
            }
        }
    }
    output.flush()?;
    ensure!(rejected_count == 0, "{rejected_count} rows would be rejected");
    Ok(())
}
