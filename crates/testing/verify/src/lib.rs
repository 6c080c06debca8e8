//! `raftsearch verify`: the fault test on real processes.
//!
//! Concurrent clients send requests over HTTP through every node, while a seeded nemesis kills, pauses, partitions and
//! damages the nodes. Afterwards the cluster must converge, every document is read back, and
//! [`raftsearch_oracle::check_history`] judges the record. With `--urls` the same runs against an existing cluster,
//! without the nemesis.
//!
//! Invariants:
//!
//! - The test knows the product only through its command line, its HTTP interface and the nodes' files.
//! - Every attempt of a request is sent once and recorded; nothing is retried out of sight.
//! - Faults stay within the documented fault model: a disk is damaged only while all other replicas are ready.
//! - The only limit in time is `--recovery-timeout`.

mod arguments;
mod background;
mod backup_checks;
mod data_checks;
mod data_client;
mod edit_checks;
mod feed;
mod findings;
mod generator;
mod health;
mod history_file;
mod http;
mod nemesis;
mod probing;
mod recorder;
mod reindexing;
mod round;
mod splitting;
mod workload;

use std::io::Write;

use anyhow::{Context, Result, ensure};

pub use arguments::Arguments;
use findings::Findings;

/// Runs the command. It blocks and creates its own runtime, so it must not be called from an asynchronous task.
pub fn run(arguments: &Arguments) -> Result<()> {
    // A limit that cannot be raised shows as connection errors in the counts.
    let _ = raftsearch_launcher::raise_file_limit();
    let output_directory = match &arguments.output_dir {
        Some(directory) => directory.clone(),
        None => tempfile::Builder::new().prefix("raftsearch-verify-").tempdir()?.keep(),
    };
    let mut total = Findings::default();
    for seed in (arguments.seed..).take(arguments.rounds) {
        let directory = output_directory.join(format!("seed-{seed}"));
        let findings = round::run_round(arguments, seed, &directory)
            .with_context(|| format!("cannot run the round in {}", directory.display()))?;
        eprintln!("seed {seed}: {} violations", findings.violations.len());
        total.merge(findings);
        total.write_json(&output_directory.join("verdict.json"))?;
    }
    let print_result = writeln!(std::io::stdout(), "{total}");
    let (count, path) = (total.violations.len(), output_directory.display());
    ensure!(count == 0, "there are {count} violations; the histories and logs are in {path}");
    Ok(print_result?)
}
