//! Runs a range of seeds on many cores.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::num::NonZero;
use std::panic::catch_unwind;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use clap::Parser;
use parking_lot::Mutex;
use raftsearch_simulator::{Counters, Report, RunOptions, Violation, run_seed_with};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The number of seeds between two lines of progress.
const PROGRESS_INTERVAL: u64 = 5000;
/// The length at which a violation is cut when more than one seed runs.
const MAX_SUMMARY_CHARACTERS: usize = 240;

thread_local! {
    static LAST_PANIC: Cell<String> = const { Cell::new(String::new()) };
}

/// Runs simulated clusters under faults and checks every promise. RUST_LOG selects the nodes' log output.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of threads; by default one per core.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Stops after this many seeds have failed.
    #[arg(long, default_value_t = 20)]
    max_failures: u64,
    /// Runs each seed twice and compares the runs.
    #[arg(long)]
    check_determinism: bool,
    /// Founds each cluster at version 5, and raises its version during the faults.
    #[arg(long)]
    upgrade: bool,
    /// Reindexes the collection again and again during the faults; with --upgrade, once the version has risen.
    #[arg(long)]
    reindex: bool,
    /// Splits shards during the faults; with --reindex, one before each reindex.
    #[arg(long)]
    split: bool,
    /// The collection's routing, `hash` or `tenant`. With `tenant`, --reindex converts between the two.
    // `tenant` adds tenant ranges to the simulated code. It is off because `hash` is a collection's default. Turn it on
    // after a change to routing or reindexing. See journal/design/tenant-ranges.md.
    #[arg(long, default_value_t)]
    routing: raftsearch_model::Routing,
    /// Gives documents chunks, and patches them, also during deletions by text.
    #[arg(long)]
    chunks: bool,
    /// Lets each seed choose those options, and also the vector type, small memory and busy nodes.
    #[arg(long, conflicts_with_all = ["upgrade", "reindex", "split", "routing", "chunks"])]
    combine: bool,
    /// Demotes, follows and promotes other collections during the faults; with --combine, in every seed.
    #[arg(long)]
    follow: bool,
    /// Prints the sums of the nodes' counters and of the injected faults.
    #[arg(long)]
    counters: bool,
}

#[derive(Default)]
struct Totals {
    seed_count: u64,
    failure_count: u64,
    step_count: u64,
    virtual_duration: Duration,
    counters: BTreeMap<String, u64>,
}

/// Runs `seed`, and reports a panic as a violation.
fn check_seed(seed: u64, arguments: &Arguments) -> Report {
    let options = RunOptions {
        has_chunks: arguments.chunks,
        has_upgrade: arguments.upgrade,
        has_reindexes: arguments.reindex,
        has_splits: arguments.split,
        routing: arguments.routing,
        ..RunOptions::default()
    };
    let mut options = if arguments.combine { RunOptions::sample(seed) } else { options };
    options.has_standbys |= arguments.follow;
    let run_seed = |seed| run_seed_with(seed, options);
    let run = || {
        let mut report = run_seed(seed);
        if arguments.check_determinism && run_seed(seed) != report {
            report.violations.push(Violation { check: "determinism".into(), message: "two runs differ".into() });
        }
        report
    };
    catch_unwind(run).unwrap_or_else(|_| Report {
        violations: vec![Violation { check: "panic".into(), message: LAST_PANIC.take() }],
        ..Report::default()
    })
}

fn print_violations(seed: u64, violations: &[Violation], is_detailed: bool) {
    match violations {
        [first, ..] if !is_detailed => {
            let first = first.to_string();
            println!("seed {seed}: {:.MAX_SUMMARY_CHARACTERS$}", first.lines().next().unwrap_or_default());
        }
        _ => violations.iter().for_each(|violation| println!("seed {seed}: {violation}")),
    }
}

fn run_worker(arguments: &Arguments, next_offset: &AtomicU64, totals: &Mutex<Totals>) {
    let counters = Counters::default();
    let _recorder = metrics::set_default_local_recorder(&counters);
    while totals.lock().failure_count < arguments.max_failures {
        let offset = next_offset.fetch_add(1, Ordering::Relaxed);
        if offset >= arguments.count {
            break;
        }
        let seed = arguments.seed.wrapping_add(offset);
        let report = check_seed(seed, arguments);
        print_violations(seed, &report.violations, arguments.count == 1);
        let mut totals = totals.lock();
        totals.seed_count += 1;
        totals.failure_count += u64::from(!report.violations.is_empty());
        totals.step_count += report.step_count;
        totals.virtual_duration += report.duration;
        if totals.seed_count.is_multiple_of(PROGRESS_INTERVAL) {
            eprintln!("{} of {} seeds, {} failed", totals.seed_count, arguments.count, totals.failure_count);
        }
    }
    for (name, value) in counters.get_values() {
        *totals.lock().counters.entry(name).or_default() += value;
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    raftsearch_simulation::initialize_logging();
    let (default_hook, is_detailed) = (std::panic::take_hook(), arguments.count == 1 || cfg!(panic = "abort"));
    std::panic::set_hook(Box::new(move |information| {
        LAST_PANIC.set(information.to_string().replace('\n', " "));
        if is_detailed {
            default_hook(information);
        }
    }));

    let thread_count = arguments.threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let (start, next_offset, totals) = (Instant::now(), AtomicU64::new(0), Mutex::default());
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| run_worker(&arguments, &next_offset, &totals));
        }
    });

    let Totals { seed_count, failure_count, step_count, virtual_duration, counters } = totals.into_inner();
    if arguments.counters {
        counters.iter().for_each(|(name, value)| println!("{value:>14} {name}"));
    }
    println!(
        "{seed_count} seeds, {failure_count} failed; {step_count} steps and {:.0} s of virtual time in {:.1} s",
        virtual_duration.as_secs_f64(),
        start.elapsed().as_secs_f64(),
    );
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
