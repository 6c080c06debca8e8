//! Blocks that the disk cannot read, and replicas that diverge.

use raftsearch_model::{Consistency, HealthCode};
use raftsearch_shard::ShardReader;
use raftsearch_simulator::Member;

use crate::harness::{create_put, create_search, list_ids, run_scenario};

const SNAPSHOT_COUNTER: &str = "raftsearch_raft_snapshots_installed_total";

/// Makes the first block unreadable in each file whose path contains one of `substrings`.
fn make_unreadable(member: &Member, substrings: &[&str]) {
    let mut files = member.host.get_disk().list_files();
    files.retain(|(path, _)| substrings.iter().any(|substring| path.to_string_lossy().contains(substring)));
    assert!(!files.is_empty(), "node {} has no file of {substrings:?}", member.id);
    files.iter().for_each(|(path, _)| member.host.get_disk().set_unreadable_offset(path, 100).unwrap());
}

#[test]
fn unreadable_segment_of_a_running_leader_is_repaired_from_peers() {
    run_scenario(0..4, (1, 3), async |harness| {
        let [leader, ..] = harness.list_roles().await;
        harness.commit(&leader, (0..20).map(|id| create_put(id, "open"))).await;
        harness.assert_tickets(0..20).await;
        let snapshot_count = harness.get_counter(SNAPSHOT_COUNTER);
        make_unreadable(&leader, &[".segment", ".building"]);
        leader.disable_block_cache();
        let hits = harness.find_hits(&leader, create_search(Consistency::Linearizable)).await;
        assert_eq!(list_ids(&hits), Vec::from_iter(0..20));
        harness.sleep_millis(2000).await;
        assert_eq!(harness.get_counter(SNAPSHOT_COUNTER), snapshot_count + 1);
        harness.commit(&leader, (10..30).map(|id| create_put(id, "closed"))).await;
        harness.assert_tickets(0..30).await;
    });
}

#[test]
fn unreadable_block_in_any_file_does_not_prevent_a_start() {
    for substring in [".segment", ".wal", "identity-a", "identity-b"] {
        run_scenario(0..2, (1, 3), async |harness| {
            let [leader, follower, _] = harness.list_roles().await;
            harness.commit(&leader, (0..100).map(|id| create_put(id, "open"))).await;
            harness.cluster.purge_collection(&leader).await.unwrap();
            follower.host.kill();
            make_unreadable(&follower, &[substring]);
            harness.commit(&leader, (100..110).map(|id| create_put(id, "open"))).await;
            harness.assert_tickets(0..110).await;
        });
    }
}

#[test]
fn diverged_replica_is_rebuilt_within_seconds_and_the_others_are_not() {
    for role in 0..2 {
        run_scenario(0..3, (1, 3), async |harness| {
            let members = harness.list_roles().await;
            harness.commit(&members[2], (0..10).map(|id| create_put(id, "open"))).await;
            let snapshot_count = harness.get_counter(SNAPSHOT_COUNTER);
            let node = members[role].get_node().unwrap();
            let multiraft = node.get_multiraft().unwrap();
            let handle = multiraft.get_replica(multiraft.list_groups().into_iter().max().unwrap()).unwrap();
            handle.get_reader().unwrap().downcast_ref::<ShardReader>().unwrap().simulate_divergence();
            harness.commit(&members[2], [create_put(10, "open")]).await;
            for milliseconds in [4000, 20_000] {
                harness.sleep_millis(milliseconds).await;
                assert_eq!(harness.get_counter("raftsearch_diverged_replicas_total"), 1);
                assert_eq!(harness.get_counter(SNAPSHOT_COUNTER), snapshot_count + 1);
                assert!(handle.is_damaged() && handle.is_closed());
            }
            harness.assert_tickets(0..11).await;
        });
    }
}

#[test]
fn replicas_that_differ_without_a_majority_are_reported_and_not_rebuilt() {
    run_scenario(0..3, (1, 2), async |harness| {
        let [leader, ..] = harness.list_roles().await;
        harness.commit(&leader, (0..10).map(|id| create_put(id, "open"))).await;
        harness.wait_for_health(&[]).await;
        let multiraft = leader.get_node().unwrap().get_multiraft().unwrap();
        let handle = multiraft.get_replica(multiraft.list_groups().into_iter().max().unwrap()).unwrap();
        handle.get_reader().unwrap().downcast_ref::<ShardReader>().unwrap().simulate_divergence();
        harness.commit(&leader, [create_put(10, "open")]).await;
        for milliseconds in [4000, 20_000] {
            harness.sleep_millis(milliseconds).await;
            harness.wait_for_health(&[HealthCode::ReplicasDiffer]).await;
            assert_eq!(harness.get_counter("raftsearch_diverged_replicas_total"), 0);
        }
    });
}
