//! A fixed set of seeds. The `raftsearch-simulator` binary runs any other.

use std::ops::Range;
use std::panic::catch_unwind;

use parking_lot::Mutex;
use raftsearch_model::Routing;
use raftsearch_simulation::initialize_logging;
use raftsearch_simulator::{
    Counters, Report, RunOptions, run_reindex_seed, run_seed, run_seed_with, run_upgrade_and_reindex_seed,
    run_upgrade_seed,
};

/// For each test, several of which run at once.
const MAX_THREAD_COUNT: usize = 16;

/// Runs `seeds` on several threads, and returns the sums of their counters.
fn check_seeds(seeds: Range<u64>, run_seed: fn(u64) -> Report) -> Counters {
    initialize_logging();
    let (counters, remaining_seeds) = (Counters::default(), Mutex::new(seeds));
    let take_seed = || remaining_seeds.lock().next();
    let run_worker = || {
        let _recorder = metrics::set_default_local_recorder(&counters);
        while let Some(seed) = take_seed() {
            let report = catch_unwind(|| run_seed(seed)).unwrap_or_else(|_| panic!("seed {seed} has panicked"));
            let violations: Vec<_> = report.violations.iter().map(ToString::to_string).collect();
            assert!(violations.is_empty(), "seed {seed}: {}", violations.join("\n"));
        }
    };
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(MAX_THREAD_COUNT));
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_worker))));
    counters
}

fn assert_counted(counters: &Counters, names: &[&str]) {
    let values = counters.get_values();
    for name in names {
        assert!(values.iter().any(|(counter, &value)| counter.contains(name) && value > 0), "no run had {name}");
    }
}

#[test]
fn seeds_200_to_319_keep_every_promise_with_combined_features() {
    let counters = check_seeds(200..320, |seed| run_seed_with(seed, RunOptions::sample(seed)));
    assert_counted(
        &counters,
        &[
            "simulator_automatic_splits",
            "raftsearch_index_deferred_builds",
            "raftsearch_index_code_searches",
            "raftsearch_block_cache_misses",
            "simulator_text_deletions",
            "simulator_ended_merges",
            "simulator_demotions",
            "simulator_promotions",
            "simulator_standby_repairs",
            "simulator_splits_during_merges",
            "simulator_rollbacks_during_splits",
            "simulator_interrupted_splits",
            "simulator_fault_free_phases",
            "simulator_diverged_logs",
            "RollbackBesidePausedLeader",
        ],
    );
}

#[test]
fn seeds_0_to_39_keep_every_promise() {
    check_seeds(0..40, run_seed);
}

#[test]
fn seeds_40_to_79_keep_every_promise() {
    check_seeds(40..80, run_seed);
}

#[test]
fn seeds_80_to_99_keep_every_promise_during_an_upgrade() {
    check_seeds(80..100, run_upgrade_seed);
}

#[test]
fn seeds_100_to_129_keep_every_promise_during_reindexes() {
    check_seeds(100..130, run_reindex_seed);
}

#[test]
fn seeds_130_to_139_keep_every_promise_during_reindexes_of_upgraded_data() {
    check_seeds(130..140, run_upgrade_and_reindex_seed);
}

#[test]
fn seeds_140_to_159_keep_every_promise_under_tenant_routing() {
    check_seeds(140..160, |seed| {
        run_seed_with(
            seed,
            RunOptions {
                has_upgrade: seed >= 157,
                has_reindexes: seed >= 150,
                routing: Routing::Tenant,
                ..RunOptions::default()
            },
        )
    });
}

#[test]
fn seeds_160_to_175_keep_every_promise_during_splits() {
    let counters = check_seeds(160..176, |seed| {
        let routing = if seed % 2 == 0 { Routing::Hash } else { Routing::Tenant };
        run_seed_with(
            seed,
            RunOptions {
                has_upgrade: seed >= 174,
                has_reindexes: seed >= 170,
                has_splits: true,
                routing,
                has_chunks: seed % 4 == 1,
                ..RunOptions::default()
            },
        )
    });
    let names = ["automatic_splits", "SlowSyncs", "FullDiskDuringSplit", "DelayedMetadata", "LostMetadataMajority"];
    assert_counted(&counters, &names);
}

#[test]
fn seeds_160_to_179_keep_every_promise_with_chunks() {
    check_seeds(160..180, |seed| {
        run_seed_with(seed, RunOptions { has_chunks: true, has_reindexes: seed >= 175, ..RunOptions::default() })
    });
}

#[test]
fn two_runs_of_a_seed_are_identical() {
    let reports: Vec<_> = (0..4).map(run_seed).collect();
    // Another thread has other addresses, thread-local values and hash keys.
    let repeated: Vec<_> = std::thread::spawn(|| (0..4).map(run_seed).collect()).join().unwrap();
    assert_eq!(reports, repeated);
    assert_ne!(reports[0].trace_hash, reports[1].trace_hash);
}

#[test]
fn seeds_180_to_191_keep_every_promise_during_an_upgrade_from_version_5() {
    check_seeds(180..192, |seed| {
        let routing = if seed % 2 == 0 { Routing::Hash } else { Routing::Tenant };
        let (has_splits, has_reindexes) = (seed % 3 != 0, seed >= 188);
        run_seed_with(
            seed,
            RunOptions {
                has_upgrade: true,
                has_chunks: true,
                has_splits,
                has_reindexes,
                routing,
                ..RunOptions::default()
            },
        )
    });
}
