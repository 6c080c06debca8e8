//! Acknowledged writes survive, and deleted documents stay deleted.

use std::cell::Cell;
use std::time::Duration;

use raftsearch_model::{CollectionRequest, Consistency, ErrorCode, WriteOptions};
use raftsearch_simulation::Exit;

use crate::harness::*;

const SNAPSHOT_COUNTER: &str = "raftsearch_raft_snapshots_installed_total";
/// Enough writes to push a stopped follower's position out of the retained log.
const TRUNCATING_WRITE_COUNT: usize = 400;

/// <https://github.com/qdrant/qdrant/issues/4627>
#[test]
fn restarted_follower_never_returns_documents_that_were_deleted_meanwhile() {
    for needs_snapshot in [false, true] {
        run_scenario(0..3, (1, 3), async |harness| {
            let [leader, follower, _] = harness.list_roles().await;
            harness.commit(&leader, (0..20).map(|id| create_put(id, "open"))).await;
            harness.converge().await;
            follower.host.kill();
            let writes = async {
                harness.commit(&leader, (10..20).map(create_delete)).await;
                let write_count = if needs_snapshot { TRUNCATING_WRITE_COUNT } else { 1 };
                harness.commit(&leader, (0..write_count).map(|index| create_put(index % 10, "open"))).await;
                harness.sleep_millis(1000).await;
            };
            harness.cluster.keep_stopped(&follower, writes).await;
            let mut answer_count = 0;
            while answer_count < 20 {
                for consistency in [Consistency::Local, Consistency::Validated] {
                    if let Some(Ok(response)) = harness.search(&follower, create_search(consistency)).await {
                        assert_eq!(list_ids(&response.hits), Vec::from_iter(0..10));
                        answer_count += 1;
                    }
                }
                harness.sleep_millis(1).await;
            }
            harness.assert_tickets(0..10).await;
            assert_eq!(harness.get_counter(SNAPSHOT_COUNTER) > 0, needs_snapshot);
        });
    }
}

/// <https://github.com/elastic/elasticsearch/issues/20031>
#[test]
fn isolated_leader_neither_acknowledges_nor_shows_writes_and_then_refuses_them_at_once() {
    run_scenario(0..5, (1, 3), async |harness| {
        let [leader, follower, _] = harness.list_roles().await;
        let simulation = &harness.cluster.simulation;
        harness.commit(&leader, (0..10).map(|id| create_put(id, "open"))).await;
        harness.cluster.isolate_member(&leader);
        let options = WriteOptions { timeout: Duration::from_secs(2), idempotency_key: None };
        let error = harness.write(&leader, create_put(99, "open"), options.clone()).await.unwrap().unwrap_err();
        assert_eq!(error.code, ErrorCode::OutcomeUnknown);
        let hits = harness.find_hits(&leader, create_search(Consistency::Local)).await;
        assert_eq!(list_ids(&hits), Vec::from_iter(0..10));

        harness.sleep_millis(20).await;
        let start = simulation.get_elapsed();
        let error = harness.write(&leader, create_put(98, "open"), options).await.unwrap().unwrap_err();
        assert_eq!(error.code, ErrorCode::NoQuorum);
        assert!(simulation.get_elapsed() - start < Duration::from_millis(50), "the refusal was not immediate");

        harness.commit(&follower, (10..20).map(|id| create_put(id, "open"))).await;
        simulation.get_network().heal();
        harness.assert_tickets(0..20).await;
    });
}

/// <https://jepsen.io/analyses/nats-2.12.1>
#[test]
fn acknowledged_writes_survive_a_power_loss_of_all_nodes() {
    run_scenario(0..5, (2, 3), async |harness| {
        for round in 0..4 {
            let ids = round * 15..(round + 1) * 15;
            harness.commit(&harness.cluster.get_member(1), ids.clone().map(|id| create_put(id, "open"))).await;
            harness.cluster.list_hosts().iter().for_each(|host| host.cut_power());
            harness.assert_tickets(0..ids.end).await;
        }
    });
}

/// <https://jepsen.io/analyses/nats-2.12.1>
#[test]
fn acknowledged_writes_survive_a_corrupt_log_on_one_of_their_two_replicas() {
    run_scenario(0..5, (1, 3), async |harness| {
        let [leader, follower, lagging] = harness.list_roles().await;
        lagging.host.kill();
        let writes = harness.commit(&leader, (0..20).map(|id| create_put(id, "open")));
        harness.cluster.keep_stopped(&lagging, writes).await;
        leader.host.cut_power();
        follower.host.cut_power();
        let disk = follower.host.get_disk();
        for (path, _) in disk.list_files().iter().filter(|(path, _)| path.starts_with("/node/data/wal")) {
            disk.modify_file(path, |bytes| bytes.iter_mut().skip(700).step_by(700).for_each(|byte| *byte ^= 1))
                .unwrap();
        }
        // The damaged and the lagging node are a majority, and must not elect a leader.
        harness.cluster.keep_stopped(&leader, harness.sleep_millis(2500)).await;
        harness.assert_tickets(0..20).await;
    });
}

/// <https://github.com/etcd-io/etcd/issues/13766>
#[test]
fn follower_recovers_from_a_crash_at_every_file_operation_of_a_snapshot_a_merge_and_a_checkpoint() {
    let has_crashed = Cell::new(true);
    let mut operation_count = 0;
    while has_crashed.get() {
        run_scenario(0..1, (1, 3), async |harness| {
            let [leader, follower, _] = harness.list_roles().await;
            let write_bulk = async |count: usize| {
                for first in (0..count).step_by(20) {
                    let operations = (first..first + 20).map(|index| create_put(index % 20, "open")).collect();
                    harness.write_bulk(&leader, operations, WriteOptions::default()).await.unwrap().unwrap();
                }
            };
            follower.host.kill();
            let truncate_log = async {
                write_bulk(3 * TRUNCATING_WRITE_COUNT).await;
                harness.sleep_millis(500).await;
            };
            harness.cluster.keep_stopped(&follower, truncate_log).await;
            let exit = if operation_count % 2 == 0 { Exit::PowerLoss } else { Exit::Killed };
            follower.host.get_disk().schedule_crash(operation_count, "/groups", exit);
            harness.converge().await;
            write_bulk(TRUNCATING_WRITE_COUNT).await;
            harness.converge().await;
            // A crash during the searches would end one without a response.
            has_crashed.set(!follower.host.get_disk().cancel_crash());
            harness.assert_tickets(0..20).await;
            assert!(harness.get_counter(SNAPSHOT_COUNTER) > 0);
        });
        operation_count += 1;
    }
    assert!(operation_count > 20, "only {operation_count} operations were tried");
}

#[test]
fn isolated_leader_does_not_describe_a_dropped_collection() {
    run_scenario(0..10, (1, 3), async |harness| {
        let [leader, follower, _] = harness.list_roles().await;
        let timeout = Duration::from_secs(60);
        harness.cluster.isolate_member(&leader);
        let drop_result = follower.call(timeout, async |node| node.drop_collection("main").await).await;
        assert_eq!(drop_result, Some(Ok(())));
        let description = leader.call(timeout, async |node| node.get_collection("main").await).await;
        assert_eq!(description.unwrap().unwrap_err().code, ErrorCode::ShardsUnreachable);
        harness.cluster.simulation.get_network().heal();
        let request = CollectionRequest::new(2);
        follower.call(timeout, async |node| node.create_collection("main", request).await).await.unwrap().unwrap();
    });
}

#[test]
fn isolated_leader_reports_neither_an_old_count_nor_its_leadership() {
    for is_count in [true, false] {
        run_scenario(0..10, (4, 3), async |harness| {
            let [leader, follower, _] = harness.list_roles().await;
            let timeout = Duration::from_secs(60);
            harness.cluster.isolate_member(&leader);
            harness.commit(&follower, (0..8).map(|id| create_put(id, "open"))).await;
            if is_count {
                let description = leader.call(timeout, async |node| node.get_collection("main").await).await;
                let error = description.unwrap().unwrap_err();
                assert_eq!(error.unreachable_shards, [0, 1, 2, 3]);
            } else {
                let shards = leader.call(timeout, async |node| node.get_shards("main", false).await).await;
                assert!(shards.unwrap().unwrap().iter().all(|shard| shard.leader.is_none()));
            }
            harness.cluster.simulation.get_network().heal();
            harness.converge().await;
            let description = leader.call(timeout, async |node| node.get_collection("main").await).await;
            assert_eq!(description.unwrap().unwrap().document_count, 8);
        });
    }
}
