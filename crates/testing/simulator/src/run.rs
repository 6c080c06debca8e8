//! One run: bootstrap, requests under faults, and the final checks.

use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{FormatVersion, Routing, VectorType};
use raftsearch_simulation::Simulation;

use crate::collections::CollectionChurn;
use crate::faults::{Fault, FaultInjector};
use crate::growth::GrowingCollection;
use crate::workload::Workload;
use crate::{Client, Cluster, RestoreClient, RunOptions, Scenario, Violation};

const BOOTSTRAP_FAULT_DURATION: Duration = Duration::from_secs(2);
const FAULT_FREE_DURATION: Duration = Duration::from_secs(3);
/// The probability that a client disconnects right after sending a request.
const CANCEL_PROBABILITY: f64 = 0.02;
/// From this length of the vectors on, a node whose segments exceed its memory searches their 2-bit codes.
const MIN_CODE_DIMENSIONS: u32 = 129;

/// The result of one run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The broken promises, in order of detection.
    pub violations: Vec<Violation>,
    /// The virtual duration.
    pub duration: Duration,
    /// The number of polls and blocking jobs.
    pub step_count: u64,
    /// A hash of every step, frame and disk write.
    pub trace_hash: u64,
}

/// Runs the scenario of `seed`.
///
/// # Panics
///
/// Panics if a node does.
pub fn run_seed(seed: u64) -> Report {
    run_seed_with(seed, RunOptions::default())
}

/// Like [`run_seed`], but the cluster begins at version 5, and an operator raises its version during the faults.
pub fn run_upgrade_seed(seed: u64) -> Report {
    run_seed_with(seed, RunOptions { has_upgrade: true, ..RunOptions::default() })
}

/// Like [`run_seed`], but the collection is reindexed again and again during the faults.
pub fn run_reindex_seed(seed: u64) -> Report {
    run_seed_with(seed, RunOptions { has_reindexes: true, ..RunOptions::default() })
}

/// Like [`run_upgrade_seed`], but the collection is reindexed again and again once the version has risen.
pub fn run_upgrade_and_reindex_seed(seed: u64) -> Report {
    run_seed_with(seed, RunOptions { has_upgrade: true, has_reindexes: true, ..RunOptions::default() })
}

/// Like [`run_seed`], with `options`.
pub fn run_seed_with(seed: u64, options: RunOptions) -> Report {
    let RunOptions { has_upgrade, has_reindexes, has_splits, routing, has_chunks, .. } = options;
    let held_version = has_upgrade.then_some(FormatVersion::OLDEST_SERVED);
    let simulation = Simulation::new(seed);
    let mut scenario =
        Scenario { has_reindexes, has_splits, has_chunks, ..Scenario::sample(&mut simulation.create_generator()) };
    if routing == Routing::Tenant {
        scenario.add_tenant_routing(&mut simulation.create_generator(), has_upgrade && !has_chunks);
    }
    (scenario.has_small_memory, scenario.has_busy_nodes) = (options.has_small_memory, options.has_busy_nodes);
    scenario.has_standbys = options.has_standbys;
    scenario.collection.vector_type = options.vector_type;
    if options.has_small_memory {
        scenario.collection.dimensions = MIN_CODE_DIMENSIONS;
    }
    tracing::info!(seed, ?options, ?scenario);
    run_simulation(simulation, &scenario, held_version)
}

fn run_simulation(simulation: Simulation, scenario: &Scenario, held_version: Option<FormatVersion>) -> Report {
    let cluster = Cluster::with_held_version(
        simulation,
        scenario.initial_member_count,
        scenario.zone_count,
        scenario.tuning.clone(),
        held_version,
    );
    cluster.has_small_memory.set(scenario.has_small_memory);
    cluster.has_busy_nodes.set(scenario.has_busy_nodes);
    if let Err(problem) = cluster.run(run_scenario(&cluster, scenario)) {
        cluster.report_violation("progress", format!("{problem}\n{}", cluster.describe()));
    }
    Report {
        violations: cluster.list_violations(),
        duration: cluster.simulation.get_elapsed(),
        step_count: cluster.simulation.get_step_count(),
        trace_hash: cluster.simulation.get_trace_hash(),
    }
}

/// Fails with a description of the state in which the cluster stopped making progress.
async fn run_scenario(cluster: &Cluster, scenario: &Scenario) -> Result<(), String> {
    let injector = FaultInjector::new(cluster, scenario);
    let bootstrap_end = if scenario.has_bootstrap_faults { BOOTSTRAP_FAULT_DURATION } else { Duration::ZERO };
    let (client, bootstrap_result) =
        futures::join!(Client::create_collection(cluster, &scenario.collection), injector.run_until(bootstrap_end));
    let client = bootstrap_result.and(client)?;
    client.has_chunks.set(scenario.has_chunks);
    client.sends_inexact_vectors.set(scenario.collection.vector_type == VectorType::F16 && !scenario.has_reindexes);
    injector.allow_lasting_faults();
    if scenario.expects_availability || scenario.has_fault_free_phase {
        cluster.wait_until_healthy().await?;
    }

    let workload = Workload::new(&client, scenario);
    let result = tokio::select! {
        biased;
        result = run_workload(&workload, &injector, scenario) => result,
        result = workload.recover_stopped_pairs() => match result {
            Ok(()) => {
                workload.check_stopped_cluster().await;
                return Ok(());
            }
            error => error,
        },
    };
    // The next steps may lose writes, so the history ends before them.
    client.check_history();
    result?;
    if scenario.has_forced_recovery {
        workload.check_forced_recovery().await?;
    } else if scenario.has_wipe_with_rollback {
        workload.check_wipe_with_rollback().await?;
    } else if scenario.has_cluster_rollback {
        workload.check_cluster_rollback().await?;
    } else if scenario.has_diverged_logs {
        workload.check_diverged_logs().await?;
    }
    Ok(())
}

/// Runs the clients, and the reindexes or splits of their collection, until the virtual time `end`.
async fn run_main_collection(workload: &Workload<'_>, scenario: &Scenario, end: Duration) -> Result<(), String> {
    let cluster = workload.client.cluster;
    let run_client = async |_| {
        while cluster.simulation.get_elapsed() < end {
            workload.send_request().await;
            // Bursts make requests race with each other.
            cluster.sleep_millis(0..=if cluster.sample_event(0.3) { 1 } else { scenario.max_think_time_ms }).await;
        }
    };
    let run_reindexes = async {
        if scenario.has_reindexes {
            workload.client.run_reindexes(end, scenario.changes_routing, scenario.has_splits).await
        } else if scenario.has_splits {
            workload.client.run_splits(end).await
        } else {
            Ok(())
        }
    };
    futures::join!(join_all((0..scenario.client_count).map(run_client)), run_reindexes).1
}

async fn run_workload(
    workload: &Workload<'_>,
    injector: &FaultInjector<'_>,
    scenario: &Scenario,
) -> Result<(), String> {
    let cluster = workload.client.cluster;
    if scenario.has_fault_free_phase {
        let end = cluster.simulation.get_elapsed() + FAULT_FREE_DURATION;
        workload.run_without_faults(run_main_collection(workload, scenario, end)).await?;
    }
    let end = cluster.simulation.get_elapsed() + scenario.duration;
    let is_running = || cluster.simulation.get_elapsed() < end;
    let run_churn = async {
        let mut churn = CollectionChurn::new(cluster, &scenario.collection);
        while scenario.has_collection_churn && is_running() {
            churn.run_cycle().await?;
            cluster.sleep_millis(0..=1500).await;
            churn.check_removals().await;
        }
        Ok(())
    };
    let run_restores = async {
        let mut client = RestoreClient::new(cluster, scenario.collection.replicas);
        if scenario.has_collection_churn { client.run_restores(end).await } else { Ok(()) }
    };
    let run_merges = async {
        let has_merges = (scenario.has_collection_churn || scenario.has_splits) && cluster.sample_event(0.3);
        if has_merges { cluster.run_merges(scenario, injector, end).await } else { Ok(()) }
    };
    let run_deletions = async {
        let has_deletions = scenario.has_chunks && cluster.sample_event(0.5);
        if has_deletions { cluster.run_deletions(scenario, end).await } else { Ok(()) }
    };
    let run_standbys = async {
        match scenario.has_standbys.then(|| cluster.sample_event(0.6)) {
            Some(true) => cluster.run_follower(scenario, end).await,
            Some(false) => cluster.run_demotions(scenario, injector, end).await,
            None => Ok(()),
        }
    };
    let run_churn =
        async { futures::try_join!(run_churn, run_restores, run_merges, run_deletions, run_standbys).map(drop) };
    let run_upgrade = async {
        if cluster.held_version.is_some() {
            cluster.sleep_millis(0..=scenario.duration.as_millis() as u64 * 2 / 3).await;
            while is_running() && cluster.finish_upgrade().await.is_err() {
                cluster.sleep_millis(10..=200).await;
            }
        }
    };
    workload.client.cancel_probability.set(CANCEL_PROBABILITY);
    let run_growth = async {
        match scenario.has_splits && cluster.sample_event(0.5) {
            true => GrowingCollection::fill(cluster, scenario.collection.replicas, end).await,
            false => Ok(None),
        }
    };
    let (reindex_result, growth_result, churn_result, fault_result, (), ()) = futures::join!(
        run_main_collection(workload, scenario, end),
        run_growth,
        run_churn,
        injector.run_until(end),
        injector.aim_at_splits(end),
        run_upgrade
    );
    workload.client.cancel_probability.set(0.0);
    tracing::info!("the faults have stopped");
    fault_result.and(churn_result).and(reindex_result)?;
    if let Some(collection) = growth_result? {
        collection.check_and_drop().await?;
    }

    injector.finish_drains().await?;
    workload.check_progress().await?;
    if cluster.held_version.is_some() {
        // The version rightly does not rise while a member does not answer.
        injector.drain_destroyed_nodes().await?;
        workload.expect_purges();
        cluster.wait_until_upgraded().await?;
        workload.check_progress().await?;
    }
    if scenario.faults.contains(&Fault::Purge) {
        // A purge rightly fails while a silent member may hold deleted documents.
        injector.drain_destroyed_nodes().await?;
        workload.check_purge().await?;
    }
    if scenario.has_majority_loss {
        workload.check_majority_loss(injector).await?;
    }
    if let Some(sequence) = scenario.fault_sequence {
        workload.check_fault_sequence(sequence, injector).await?;
    }
    if scenario.has_final_power_loss {
        tracing::info!("all nodes lose power");
        cluster.list_hosts().iter().for_each(|host| host.cut_power());
        workload.check_progress().await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Counters;

    /// Runs seeds with wipes and restarts until one increments `counter_name`, and returns that run's counters.
    fn run_until_counted(replica_count: u32, has_overlapping_losses: bool, counter_name: &str) -> Counters {
        let run_seed = |seed| {
            let (simulation, counters) = (Simulation::new(seed), Counters::default());
            let mut scenario = Scenario {
                initial_member_count: 3,
                faults: vec![Fault::Wipe, Fault::InstantRestart],
                concurrent_fault_count: 3,
                expects_availability: false,
                has_majority_loss: true,
                has_overlapping_losses,
                ..Scenario::sample(&mut simulation.create_generator())
            };
            scenario.collection.replicas = Some(replica_count);
            let report = metrics::with_local_recorder(&counters, || run_simulation(simulation, &scenario, None));
            assert_eq!(report.violations, [], "seed {seed}");
            counters
        };
        let counters = (0..40).map(run_seed).find(|counters| counters.get_values().contains_key(counter_name));
        counters.unwrap_or_else(|| panic!("no run increments {counter_name}"))
    }

    #[test]
    fn final_checks_follow_the_recovery_of_a_stopped_pair() {
        let counters = run_until_counted(2, false, "simulator_stopped_pairs_total");
        assert_eq!(counters.get_values().get("simulator_majority_losses_total"), Some(&1));
    }

    #[test]
    fn stopped_nodes_with_intact_disks_are_no_lost_majority() {
        let cluster = Cluster::new(Simulation::new(0), 3, 0, Default::default());
        cluster.run(async {
            cluster.wait_until_healthy().await.unwrap();
            cluster.may_have_lost_majority.set(true);
            assert!(!cluster.has_lost_majority());
            cluster.list_hosts()[..2].iter().for_each(|host| host.kill());
            assert!(!cluster.has_lost_majority());
        });
    }

    #[test]
    fn new_disk_ids_are_a_lost_majority_only_after_a_fault() {
        let cluster = Cluster::new(Simulation::new(0), 3, 0, Default::default());
        cluster.run(async {
            cluster.wait_until_healthy().await.unwrap();
            cluster.may_have_lost_majority.set(true);
            let members = &cluster.list_members()[..2];
            for member in members {
                member.host.cut_power();
                member.host.get_disk().wipe();
            }
            cluster.simulation.sleep(Duration::from_secs(5)).await;
            assert!(!cluster.has_lost_majority());
            members.iter().for_each(|member| member.record_disk_loss());
            assert!(cluster.has_lost_majority());
        });
    }

    #[test]
    fn overlapping_wipes_stop_a_group_without_a_silent_loss() {
        run_until_counted(3, true, "simulator_stopped_clusters_total");
    }
}
