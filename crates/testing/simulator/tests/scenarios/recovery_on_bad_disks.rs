//! Forced recoveries whose survivors have hung, failing or full disks.

use std::rc::Rc;
use std::time::Duration;

use raftsearch_model::NodeId;
use raftsearch_node::Tuning;
use raftsearch_runtime::Pool;
use raftsearch_simulation::DiskOperation;
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::forced_recovery::recover_groups;
use crate::harness::*;
use crate::loading::{create_load_collection, load_batch};
use crate::stalls::{restart_with_slow_replay, set_synonyms_after_checkpoint};

const LOST_NODES: [NodeId; 2] = [2, 3];

/// Runs `scenario` with the nodes 1 and 4 of 4, while the others are lost.
async fn lose_majority(harness: &Harness<'_>, scenario: impl AsyncFnOnce([Rc<SimulatedNode>; 2])) {
    harness.commit(&harness.cluster.get_member(1), [create_put(0, "open")]).await;
    harness.sleep_millis(2_000).await;
    let lost = LOST_NODES.map(|id| harness.cluster.get_member(id));
    let run = async {
        lost.iter().for_each(|member| member.host.get_disk().wipe());
        harness.sleep_millis(5_000).await;
        scenario([1, 4].map(|id| harness.cluster.get_member(id))).await;
    };
    harness.kill_during([&lost[0], &lost[1]], run).await;
}

fn run_on_four_nodes(scenario: impl AsyncFn(&Harness)) {
    let create_cluster = |simulation| Cluster::new(simulation, 4, 0, Tuning::create_for_simulation());
    run_scenario_on(0..2, create_cluster, (1, 4), scenario);
}

#[test]
fn no_group_is_recovered_until_every_survivor_has_stored_the_plan() {
    for is_hung in [false, true] {
        run_on_four_nodes(async |harness| {
            let scenario = async |[coordinator, other]: [Rc<SimulatedNode>; 2]| {
                let set_fault = |is_faulty: bool| {
                    let latency = Duration::from_secs(if is_faulty && is_hung { 20 } else { 0 });
                    other.host.set_pool_latency(Pool::Disk, latency..=latency);
                    other.host.get_disk().set_failing_paths("recovery-record");
                    other
                        .host
                        .get_disk()
                        .set_failing_operation((is_faulty && !is_hung).then_some(DiskOperation::Write));
                };
                set_fault(true);
                let error = recover_groups(&coordinator, &LOST_NODES, true).await.unwrap_err();
                assert!(error.message.contains("node 4 cannot store the plan"), "{error:?}");
                assert!([&coordinator, &other].iter().all(|member| !get_metadata_replica(member).is_halted()));
                set_fault(false);
                harness.sleep_millis(20_000).await;
                assert_eq!(recover_groups(&coordinator, &LOST_NODES, true).await.unwrap().groups.len(), 2);
            };
            lose_majority(harness, scenario).await;
        });
    }
}

#[test]
fn survivor_with_a_full_disk_stores_the_plan_and_is_not_preferred() {
    run_on_four_nodes(async |harness| {
        let scenario = async |[other, full]: [Rc<SimulatedNode>; 2]| {
            full.host.get_disk().set_available_bytes(Some(0));
            harness.sleep_millis(5_000).await;
            full.host.get_disk().set_available_bytes(Some(0));
            let report = recover_groups(&other, &LOST_NODES, true).await.unwrap();
            assert_eq!(Vec::from_iter(report.groups.iter().map(|group| group.node)), [other.id; 2]);
            assert!(full.host.get_disk().list_files().iter().any(|(path, _)| path.ends_with("recovery-record")));
            full.host.get_disk().set_available_bytes(None);
        };
        lose_majority(harness, scenario).await;
    });
}

#[test]
fn step_names_a_disk_that_is_too_full_for_its_checkpoint() {
    run_scenario(0..8, (1, 3), async |harness| {
        let (survivor, lost) = (harness.cluster.get_member(1), LOST_NODES.map(|id| harness.cluster.get_member(id)));
        create_load_collection(harness, 1).await;
        survivor.host.get_disk().set_capacity(32 << 20);
        harness.sleep_millis(500).await;
        for batch in 0..29 {
            load_batch(harness, batch).await.unwrap();
        }
        // The merges end first, because they would free space on the full disk.
        harness.sleep_millis(5_000).await;
        // A checkpoint or a build of the last batch that ends before the disk fills would leave the recovery no file to write.
        let set_latency = |latency| {
            [Pool::Disk, Pool::Background]
                .into_iter()
                .for_each(|it| survivor.host.set_pool_latency(it, latency..=latency));
        };
        set_latency(Duration::from_secs(1));
        load_batch(harness, 29).await.unwrap();
        // An append that met the full disk would release the reserve, which the plan needs, to the other program.
        harness.sleep_millis(100).await;
        let recover = async {
            lost.iter().for_each(|member| member.host.get_disk().wipe());
            set_latency(Duration::ZERO);
            // Another program also takes the space that the node frees.
            for _ in 0..5_000 {
                survivor.host.get_disk().set_available_bytes(Some(0));
                harness.sleep_millis(1).await;
            }
            let error = recover_groups(&survivor, &LOST_NODES, true).await.unwrap_err();
            assert!(error.message.contains("node 1: its disk is too full"), "{error:?}");
            survivor.host.get_disk().set_available_bytes(None);
            recover_groups(&survivor, &LOST_NODES, true).await.unwrap();
        };
        harness.kill_during([&lost[0], &lost[1]], recover).await;
    });
}

#[test]
fn timeout_names_the_node_that_has_not_reported_its_replicas() {
    run_scenario(0..1, (1, 3), async |harness| {
        let slow = set_synonyms_after_checkpoint(harness).await;
        let coordinator = harness.cluster.get_member(slow.id % 3 + 1);
        restart_with_slow_replay(harness, &slow, Duration::from_secs(40)).await;
        let error = recover_groups(&coordinator, &[], false).await.unwrap_err();
        assert!(error.message.contains(&format!("nodes [{}] have not reported", slow.id)), "{error:?}");
        harness.sleep_millis(40_000).await;
    });
}
