//! Blocks that the disk cannot read, and replicas that diverge.

use std::sync::Arc;
use std::time::Duration;

use raftsearch_metadata::MetadataReader;
use raftsearch_model::{Consistency, HealthCode, SearchRequest, WriteOptions};
use raftsearch_multiraft::{GroupId, ReplicaHandle};
use raftsearch_node::{Node, Tuning};
use raftsearch_shard::ShardReader;
use raftsearch_simulation::DiskOperation;
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::harness::{create_key, create_put, create_search, list_ids, run_scenario, run_scenario_on};

const SNAPSHOT_COUNTER: &str = "raftsearch_raft_snapshots_installed_total";

/// Makes the first block unreadable in each file whose path contains one of `substrings`.
fn make_unreadable(member: &SimulatedNode, substrings: &[&str]) {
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
fn replicas_that_differ_without_a_majority_stop_serving_until_one_is_erased() {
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
            harness.wait_for_health(&[HealthCode::NoLeader, HealthCode::ReplicasDiffer]).await;
            assert_eq!(harness.get_counter("raftsearch_diverged_replicas_total"), 0);
        }
        for member in harness.cluster.list_members() {
            assert!(harness.search(&member, create_search(Consistency::Local)).await.unwrap().is_err());
            assert!(harness.get_document(&member, create_key(10), Duration::from_secs(1)).await.unwrap().is_err());
            assert!(harness.write(&member, create_put(11, "open"), Default::default()).await.unwrap().is_err());
        }
        // The operator decides for the other replica.
        leader.host.cut_power();
        leader.host.get_disk().wipe();
        harness.assert_tickets(0..11).await;
    });
}

#[test]
fn replicas_whose_segments_differ_without_a_majority_serve_no_search() {
    run_scenario(0..3, (1, 2), async |harness| {
        let [leader, follower, _] = harness.list_roles().await;
        let handle = harness.cluster.get_multiraft(follower.id).unwrap().get_replica(GroupId(1)).unwrap();
        handle.get_reader().unwrap().downcast_ref::<ShardReader>().unwrap().simulate_segment_divergence();
        harness.commit(&leader, (0..30).map(|id| create_put(id, "open"))).await;
        harness.wait_for_health(&[HealthCode::NoLeader, HealthCode::ReplicasDiffer]).await;
        harness.sleep_millis(3000).await;
        assert!(harness.search(&follower, create_search(Consistency::Local)).await.unwrap().is_err());
        follower.host.cut_power();
        follower.host.get_disk().wipe();
        harness.assert_tickets(0..30).await;
    });
}

/// Makes the metadata of node 1 differ, and returns its replica.
fn simulate_metadata_divergence(cluster: &Cluster) -> Arc<ReplicaHandle> {
    let handle = cluster.get_multiraft(1).unwrap().get_replica(GroupId::METADATA).unwrap();
    handle.get_reader().unwrap().downcast_ref::<MetadataReader>().unwrap().simulate_divergence();
    handle
}

#[test]
fn nodes_whose_metadata_differs_refuse_requests_until_a_majority_decides() {
    run_scenario(0..3, (1, 3), async |harness| {
        let members = harness.cluster.list_members();
        harness.cluster.isolate_member(&members[2]);
        harness.sleep_millis(10_000).await;
        simulate_metadata_divergence(harness.cluster);
        harness.sleep_millis(4000).await;
        for member in &members[..2] {
            let search = |node: Node| async move { node.search("main", create_search(Consistency::Local)).await };
            let error = member.call(Duration::from_secs(30), search).await.unwrap().unwrap_err();
            assert!(error.message.contains("metadata differs"), "{error}");
            let health = member.call(Duration::from_secs(30), |node| async move { node.get_health().await }).await;
            assert!(health.unwrap().unwrap().reasons.iter().any(|reason| reason.code == HealthCode::ReplicasDiffer));
        }
        harness.cluster.simulation.get_network().heal();
        harness.sleep_millis(20_000).await;
        harness.commit(&members[0], [create_put(0, "open")]).await;
    });
}

#[test]
fn diverged_replica_of_the_metadata_is_rebuilt() {
    run_scenario(0..3, (1, 3), async |harness| {
        harness.sleep_millis(3000).await;
        let handle = simulate_metadata_divergence(harness.cluster);
        harness.sleep_millis(10_000).await;
        assert_eq!(harness.get_counter("raftsearch_diverged_replicas_total"), 1);
        assert!(handle.is_closed());
        harness.wait_for_health(&[]).await;
    });
}

#[test]
fn one_of_two_replicas_is_repaired_from_the_other_whichever_file_is_damaged() {
    for (substring, is_leader, node_count) in [".segment", ".wal"].into_iter().flat_map(|substring| {
        [(substring, true, 2), (substring, false, 2), (substring, true, 3), (substring, false, 3)]
    }) {
        let create_cluster = |simulation| Cluster::new(simulation, node_count, 0, Tuning::create_for_simulation());
        run_scenario_on(0..3, create_cluster, (1, 2), async |harness| {
            let shard = harness.get_shards(&harness.cluster.get_member(1)).await.unwrap().remove(0);
            let replica = shard.replicas.iter().find(|replica| (Some(replica.node) == shard.leader) == is_leader);
            let member = harness.cluster.get_member(replica.unwrap().node);
            let token = harness.commit(&member, (0..100).map(|id| create_put(id, "open"))).await;
            harness.cluster.purge_collection(&member).await.unwrap();
            member.host.kill();
            make_unreadable(&member, &[substring]);
            harness.assert_tickets(0..100).await;
            let search = SearchRequest { tokens: vec![token], ..create_search(Consistency::Validated) };
            assert_eq!(list_ids(&harness.find_hits(&member, search).await), Vec::from_iter(0..100));
            harness.commit(&member, (100..110).map(|id| create_put(id, "open"))).await;
            harness.assert_tickets(0..110).await;
        });
    }
}

#[test]
fn two_replicas_survive_the_loss_of_each_disk_in_turn() {
    run_scenario(0..6, (1, 2), async |harness| {
        let shard = harness.get_shards(&harness.cluster.get_member(1)).await.unwrap().remove(0);
        let mut members: Vec<_> =
            shard.replicas.iter().map(|replica| harness.cluster.get_member(replica.node)).collect();
        harness.commit(&members[0], [create_put(0, "open")]).await;
        for id in 1..5 {
            members[0].host.cut_power();
            members[0].host.get_disk().wipe();
            let write = async || match harness.write(&members[1], create_put(id, "open"), WriteOptions::default()).await
            {
                Some(Ok(_)) => Ok(()),
                result => Err(format!("{result:?}")),
            };
            harness.cluster.wait_until(Duration::from_secs(60), write).await.unwrap();
            harness
                .cluster
                .wait_until(Duration::from_secs(10), async || harness.cluster.check_redundancy())
                .await
                .unwrap();
            members.reverse();
        }
        harness.assert_tickets(0..5).await;
    });
}

#[test]
fn only_replica_repairs_an_unreadable_block_of_each_file_from_parity() {
    for is_restarted in [false, true] {
        run_scenario(0..3, (1, 1), async |harness| {
            let [holder, ..] = harness.list_roles().await;
            harness.commit(&holder, (0..100).map(|id| create_put(id, "open"))).await;
            harness.cluster.purge_collection(&holder).await.unwrap();
            make_unreadable(&holder, &[".segment", ".state"]);
            if is_restarted {
                holder.host.kill();
            } else {
                holder.disable_block_cache();
            }
            harness.assert_tickets(0..100).await;
            harness.commit(&holder, (50..110).map(|id| create_put(id, "closed"))).await;
            harness.assert_tickets(0..110).await;
            assert!(harness.get_counter("raftsearch_parity_repairs_total") > 0);
            assert_eq!(harness.get_counter("raftsearch_raft_damaged_replicas_total"), 0);
        });
    }
}

#[test]
fn shard_resumes_after_reads_have_failed_on_all_of_its_replicas() {
    for replica_count in [1, 3] {
        run_scenario(0..3, (1, replica_count), async |harness| {
            let members = harness.list_roles().await;
            harness.commit(&members[0], (0..100).map(|id| create_put(id, "open"))).await;
            harness.assert_tickets(0..100).await;
            let replicas = Vec::from_iter(members.iter().flat_map(|member| harness.cluster.list_replicas(member)));
            for member in &members {
                member.disable_block_cache();
                member.host.get_disk().set_failing_paths("/groups");
                member.host.get_disk().set_failing_operation(Some(DiskOperation::Read));
            }
            for member in &members {
                harness.search(member, create_search(Consistency::Local)).await.unwrap().unwrap_err();
            }
            // The counter of damaged replicas would also count each failure after a reopening.
            let damaged_replicas = replicas.iter().filter(|replica| replica.is_damaged());
            let damaged_groups = Vec::from_iter(damaged_replicas.map(|replica| replica.get_group().0));
            assert_eq!(damaged_groups, vec![1; replica_count as usize]);
            harness.sleep_millis(3000).await;
            members.iter().for_each(|member| member.host.get_disk().set_failing_operation(None));
            harness.assert_tickets(0..100).await;
            harness.commit(&members[0], [create_put(100, "open")]).await;
        });
    }
}

#[test]
fn survivor_of_two_replicas_repairs_the_other_after_a_transient_read_error() {
    run_scenario(0..2, (1, 2), async |harness| {
        let [survivor, emptied, _] = harness.list_roles().await;
        harness.commit(&survivor, (0..20).map(|id| create_put(id, "open"))).await;
        emptied.host.kill();
        emptied.host.get_disk().wipe();
        harness.cluster.get_multiraft(survivor.id).unwrap().get_replica(GroupId(1)).unwrap().report_corruption();
        harness.cluster.keep_stopped(&emptied, harness.sleep_millis(2500)).await;
        harness.assert_tickets(0..20).await;
    });
}
