//! Faults during a forced recovery.

use std::time::Duration;

use futures::future::join;
use raftsearch_model::{Consistency, ErrorCode, RecoveryCause, RecoveryRequest, get_epoch};
use raftsearch_multiraft::GroupId;
use raftsearch_node::{Node, RequestScope, Tuning};
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::access::create_api_key;
use crate::forced_recovery::recover_groups;
use crate::harness::*;

const TIMEOUT: Duration = Duration::from_secs(60);

/// Asks `source` to keep its own replicas after the loss of the nodes 2 and 3. Cuts its power `delay` after `group` has
/// begun its new epoch there.
async fn interrupt_recovery(harness: &Harness<'_>, source: &SimulatedNode, group: GroupId, delay: Duration) {
    let (simulation, source_node) = (&harness.cluster.simulation, Some(source.id));
    harness.sleep_millis(5_000).await;
    let request = RecoveryRequest { lost_nodes: vec![2, 3], source_node, accept_data_loss: true, ..Default::default() };
    let attempt = source.call(TIMEOUT, |node: Node| async move { node.force_recovery(&request).await });
    let cut_power = async {
        let find_replica = || source.get_node()?.get_multiraft()?.get_replica(group);
        while find_replica().is_none_or(|replica| get_epoch(replica.get_applied_index()) == 0) {
            simulation.sleep(Duration::from_micros(50)).await;
        }
        simulation.sleep(delay).await;
        source.host.cut_power();
    };
    harness.cluster.keep_stopped(source, join(attempt, cut_power)).await;
}

/// Runs `scenario` on four nodes that each have a replica, for interruptions after the metadata's step and the shard's.
fn run_interruptions(delays_ms: &[u64], scenario: impl AsyncFn(&Harness, GroupId, Duration)) {
    let create_cluster = |simulation| Cluster::new(simulation, 4, 0, Tuning::create_for_simulation());
    for (group, &delay_ms) in delays_ms.iter().flat_map(|delay| [(GroupId::METADATA, delay), (GroupId(1), delay)]) {
        run_scenario_on(delay_ms..delay_ms + 1, create_cluster, (1, 4), async |harness| {
            let lost = [2, 3].map(|id| harness.cluster.get_member(id));
            harness.commit(&lost[0], (0..50).map(|id| create_put(id, "open"))).await;
            harness.converge().await;
            harness.kill_during([&lost[0], &lost[1]], scenario(harness, group, Duration::from_millis(delay_ms))).await;
        });
    }
}

#[test]
fn loss_of_the_survivor_leaves_the_replicas_of_another_node() {
    run_interruptions(&[0, 2, 4, 8, 16, 32, 64, 128, 256], async |harness, group, delay| {
        let [source, other] = [1, 4].map(|id| harness.cluster.get_member(id));
        interrupt_recovery(harness, &source, group, delay).await;
        source.host.get_disk().wipe();
        let recover = async {
            harness.sleep_millis(5_000).await;
            let report = recover_groups(&other, &[1, 2, 3], true).await.unwrap();
            assert!(report.groups.iter().all(|group| group.cause != RecoveryCause::AllReplicasLost), "{report:?}");
            let response = harness.search(&other, create_search(Consistency::Linearizable)).await;
            assert_eq!(response.unwrap().unwrap().hits.len(), 50);
        };
        harness.cluster.keep_stopped(&source, recover).await;
    });
}

#[test]
fn repetition_on_another_node_reports_the_groups_of_the_interrupted_attempt() {
    run_interruptions(&[0, 8, 256], async |harness, group, delay| {
        let [source, other] = [1, 4].map(|id| harness.cluster.get_member(id));
        interrupt_recovery(harness, &source, group, delay).await;
        other.host.cut_power();
        harness.sleep_millis(15_000).await;
        for accept_data_loss in [false, true] {
            let report = recover_groups(&other, &[2, 3], accept_data_loss).await.unwrap();
            let shards = Vec::from_iter(report.groups.iter().chain(&report.previous_groups).map(|group| group.shard));
            assert_eq!(shards, [None, Some(0)], "{report:?}");
        }
        let report = recover_groups(&source, &[2, 3], true).await.unwrap();
        assert_eq!((report.groups.len(), report.previous_groups.len()), (0, 2));
    });
}

#[test]
fn report_lists_the_shards_that_all_earlier_recoveries_have_emptied() {
    for is_interrupted in [false, true] {
        run_scenario(0..1, (3, 1), async |harness| {
            let [coordinator, first, second] = [1, 2, 3].map(|id| harness.cluster.get_member(id));
            let wipe_disk = async |member: &SimulatedNode| {
                member.host.cut_power();
                member.host.get_disk().wipe();
                harness.sleep_millis(5_000).await;
                recover_groups(&coordinator, &[], false).await.unwrap().groups.remove(0)
            };
            let first_group = wipe_disk(&first).await;
            recover_groups(&coordinator, &[], true).await.unwrap();
            harness.converge().await;

            let second_group = wipe_disk(&second).await;
            let request = RecoveryRequest { accept_data_loss: true, ..Default::default() };
            let attempt = coordinator.call(TIMEOUT, |node: Node| async move { node.force_recovery(&request).await });
            let cut_power = async {
                let group = GroupId(1 + u64::from(second_group.shard.unwrap()));
                while second.get_node().unwrap().get_multiraft().unwrap().get_replica(group).is_none() {
                    harness.cluster.simulation.sleep(Duration::from_micros(50)).await;
                }
                if is_interrupted {
                    coordinator.host.cut_power();
                }
            };
            let (response, ()) = join(attempt, cut_power).await;
            assert_eq!(response.is_none(), is_interrupted);
            harness.sleep_millis(5_000).await;

            for accept_data_loss in [false, true, true] {
                let report = recover_groups(&coordinator, &[], accept_data_loss).await.unwrap();
                let groups = [report.previous_groups, report.groups].concat();
                assert!(
                    groups.len() == 2 && groups.contains(&first_group) && groups.contains(&second_group),
                    "{groups:?}"
                );
                assert!(groups.iter().all(|group| group.cause == RecoveryCause::AllReplicasLost));
            }
        });
    }
}

#[test]
fn key_is_refused_from_the_first_state_of_the_recovered_metadata_until_it_is_confirmed() {
    run_scenario(0..1, (1, 3), async |harness| {
        let [source, lost @ ..] = [1, 2, 3].map(|id| harness.cluster.get_member(id));
        create_api_key(&source, "a").await;
        let check_key = || source.get_node().unwrap().check_key("a").map_err(|error| error.code);
        let recover = async {
            interrupt_recovery(harness, &source, GroupId::METADATA, Duration::ZERO).await;
            harness.sleep_millis(15_000).await;
            assert_eq!(check_key(), Err(ErrorCode::Forbidden));
            recover_groups(&source, &[2, 3], true).await.unwrap();
            assert_eq!(check_key(), Err(ErrorCode::Forbidden));
            // This is a request that was authenticated before the recovery.
            let scope = RequestScope { request_id: None, api_key_id: Some("a".to_owned()) };
            let result = source.call(TIMEOUT, async |node| node.with_scope(scope).confirm_key("a").await).await;
            assert_eq!(result.unwrap().map_err(|error| error.code), Err(ErrorCode::Forbidden));
            source.call(TIMEOUT, |node| async move { node.confirm_key("a").await }).await.unwrap().unwrap();
            assert_eq!(check_key(), Ok(()));
        };
        harness.kill_during([&lost[0], &lost[1]], recover).await;
    });
}
