//! What health and readiness report while a node has a problem.

use std::time::Duration;

use raftsearch_model::{Change, Content, HealthCode, HealthStatus, Operation, Text};
use raftsearch_multiraft::GroupId;
use raftsearch_node::Tuning;
use raftsearch_runtime::Pool;
use raftsearch_simulation::{DiskOperation, LinkConditions};
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::harness::*;
use crate::loading::*;
use crate::reindex::request_shards;

async fn get_status(member: &SimulatedNode) -> Option<HealthStatus> {
    Some(member.call(TIMEOUT, |node| async move { node.get_health().await }).await?.ok()?.status)
}

pub async fn is_safe_to_stop(member: &SimulatedNode) -> bool {
    let id = member.id;
    member.call(TIMEOUT, |node| async move { node.get_stop_safety(id).await }).await.unwrap().unwrap().safe_to_stop
}

impl Harness<'_> {
    /// Waits until every node reports exactly the reasons `expected_codes`.
    pub async fn wait_for_health(&self, expected_codes: &[HealthCode]) {
        let check_nodes = async || {
            for member in self.cluster.list_members() {
                let health = member.call(TIMEOUT, |node| async move { node.get_health().await }).await;
                let health = health.and_then(Result::ok).ok_or(format!("node {} does not answer", member.id))?;
                let mut codes: Vec<_> = health.reasons.iter().map(|reason| reason.code).collect();
                codes.dedup();
                if codes != expected_codes || codes.is_empty() != (health.status == HealthStatus::Green) {
                    return Err(format!("node {} reports {health:?}, expected {expected_codes:?}", member.id));
                }
            }
            Ok(())
        };
        self.cluster.wait_until(2 * TIMEOUT, check_nodes).await.unwrap();
    }
}

/// Asserts green health on every node while the metadata leader's links have a round trip of `round_trip_ms`.
fn check_health_beside_distant_leader(round_trip_ms: u64) {
    run_scenario(0..1, (1, 3), async |harness| {
        let [leader, second, third] = harness.list_metadata_roles();
        // A sudden rise would look like a pause.
        for latency in (1..=10).map(|step| Duration::from_millis(round_trip_ms) * step / 20) {
            for (from, to) in [(&leader, &second), (&second, &leader), (&leader, &third), (&third, &leader)] {
                let conditions = LinkConditions { latency: latency..=latency, ..Default::default() };
                harness.cluster.simulation.get_network().set_link_conditions(&from.host, &to.host, conditions);
            }
            harness.sleep_millis(500).await;
        }
        for member in [&leader, &second, &third] {
            assert_eq!(get_status(member).await, Some(HealthStatus::Green), "health of node {}", member.id);
        }
    });
}

#[test]
fn health_is_green_beside_a_metadata_leader_with_a_round_trip_of_300_ms() {
    check_health_beside_distant_leader(300);
}

#[test]
fn health_is_green_beside_a_metadata_leader_with_a_round_trip_of_600_ms() {
    check_health_beside_distant_leader(600);
}

#[test]
fn health_waits_for_the_failover_of_a_leader_that_has_just_paused() {
    run_scenario(0..1, (6, 3), async |harness| {
        // The metadata read needs no election, so the survey begins before the pause is noticed.
        let [member, paused, _] = harness.list_metadata_roles();
        harness.sleep_millis(10_000).await;
        paused.host.pause();
        assert_eq!(get_status(&member).await, Some(HealthStatus::Yellow));
        paused.host.resume();
    });
}

#[test]
fn stalled_apply_of_a_follower_is_reported() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [leader, follower, _] = harness.list_roles().await;
        follower.host.set_pool_latency(Pool::Background, TIMEOUT..=TIMEOUT);
        harness.commit(&leader, (0..400).map(|id| create_put(id, "open"))).await;
        harness.wait_for_health(&[HealthCode::ApplyStalled]).await;
        follower.host.set_pool_latency(Pool::Background, Duration::ZERO..=Duration::from_millis(1));
        harness.wait_for_health(&[]).await;
    });
}

#[test]
fn failing_checkpoints_and_the_growing_wal_are_reported() {
    run_scenario(0..2, (1, 3), async |harness| {
        create_load_collection(harness, 2).await;
        let member = harness.cluster.get_member(3);
        member.host.get_disk().set_failing_paths("/groups");
        member.host.get_disk().set_failing_operation(Some(DiskOperation::Write));
        for batch in 0..4 {
            load_batch(harness, batch).await.unwrap();
            harness.sleep_millis(500).await;
        }
        harness.wait_for_health(&[HealthCode::CheckpointFailing, HealthCode::WalGrowing]).await;
        member.host.get_disk().set_failing_operation(None);
        harness.wait_for_health(&[]).await;
    });
}

#[test]
fn damaged_replica_is_reported_until_it_is_rebuilt() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [leader, follower, _] = harness.list_roles().await;
        harness.commit(&leader, (0..20).map(|id| create_put(id, "open"))).await;
        follower.host.get_disk().set_failing_paths("/incoming");
        follower.host.get_disk().set_failing_operation(Some(DiskOperation::Write));
        let multiraft = follower.get_node().unwrap().get_multiraft().unwrap();
        multiraft.get_replica(multiraft.list_groups()[1]).unwrap().report_corruption();
        harness.wait_for_health(&[HealthCode::ReducedRedundancy, HealthCode::ReplicaDamaged]).await;
        follower.host.get_disk().set_failing_operation(None);
        harness.wait_for_health(&[]).await;
    });
}

#[test]
fn shard_whose_only_replica_is_damaged_is_red() {
    run_scenario(0..2, (1, 1), async |harness| {
        let [owner, ..] = harness.list_roles().await;
        // Without a file that cannot be read, the replica would reopen in the next tick.
        harness.commit(&owner, (0..10).map(|id| create_put(id, "open"))).await;
        harness.cluster.purge_collection(&owner).await.unwrap();
        owner.host.get_disk().set_failing_paths("/groups/1");
        owner.host.get_disk().set_failing_operation(Some(DiskOperation::Read));
        harness.cluster.get_multiraft(owner.id).unwrap().get_replica(GroupId(1)).unwrap().report_corruption();
        assert_eq!(get_status(&owner).await, Some(HealthStatus::Red));
        owner.host.get_disk().set_failing_operation(None);
        owner.host.kill();
    });
}

/// The followers' slow logs delay their durable knowledge of the repaired configuration.
#[test]
fn leader_may_lose_its_disk_as_soon_as_a_repair_is_reported() {
    for uses_health in [true, false] {
        run_scenario(0..6, (1, 3), async |harness| {
            let [leader, follower, replaced] = harness.list_roles().await;
            harness.commit(&leader, (0..10).map(|id| create_put(id, "open"))).await;
            let latency = Duration::from_millis(80);
            for member in [&follower, &replaced] {
                member.host.set_pool_latency(Pool::Log, latency..=latency);
            }
            replaced.host.kill();
            replaced.host.get_disk().wipe();
            while !match uses_health {
                true => get_status(&leader).await == Some(HealthStatus::Green),
                false => is_safe_to_stop(&leader).await,
            } {
                harness.sleep_millis(1).await;
            }
            for member in [&leader, &follower, &replaced] {
                member.host.cut_power();
                member.host.set_pool_latency(Pool::Log, Duration::ZERO..=Duration::ZERO);
            }
            leader.host.get_disk().wipe();
            harness.assert_tickets(0..10).await;
        });
    }
}

#[test]
fn only_node_that_connects_the_others_is_not_safe_to_stop() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [leader, first, second] = harness.list_roles().await;
        let network = harness.cluster.simulation.get_network();
        network.block_link(&first.host, &second.host);
        harness.sleep_millis(2000).await;
        assert!(!is_safe_to_stop(&leader).await);
        network.heal();
        harness.sleep_millis(20_000).await;
        assert!(is_safe_to_stop(&leader).await);
    });
}

#[test]
fn health_is_green_only_once_the_raised_replicas_vote() {
    run_scenario(0..2, (6, 1), async |harness| {
        let member = harness.cluster.get_member(1);
        harness.set_replica_count(3).await.unwrap();
        while get_status(&member).await != Some(HealthStatus::Green) {
            harness.sleep_millis(1).await;
        }
        let multiraft = harness.cluster.get_multiraft(1).unwrap();
        let count_voters = |group| Some(multiraft.get_replica(GroupId(group))?.get_configuration().voters.len());
        assert_eq!(Vec::from_iter((1..=6).map(count_voters)), [Some(3); 6]);
    });
}

#[test]
fn node_is_not_safe_to_stop_once_its_shards_are_to_lose_their_redundancy() {
    run_scenario(0..2, (12, 3), async |harness| {
        harness.set_replica_count(2).await.unwrap();
        assert!(!is_safe_to_stop(&harness.cluster.get_member(1)).await);
    });
}

#[test]
fn voter_whose_disk_stores_nothing_in_time_does_not_count() {
    for (latency, has_writes) in [(TIMEOUT, false), (Duration::from_secs(3), true)] {
        run_scenario(0..2, (1, 3), async |harness| {
            harness.sleep_millis(10_000).await;
            let [leader, follower, slow] = harness.list_roles().await;
            slow.host.set_pool_latency(Pool::Log, latency..=latency);
            if has_writes {
                harness.commit(&leader, [create_put(0, "open")]).await;
            }
            assert!(!is_safe_to_stop(&follower).await);
            harness.wait_for_health(&[HealthCode::ReducedRedundancy]).await;
            assert!(is_safe_to_stop(&slow).await);
            slow.host.set_pool_latency(Pool::Log, Duration::ZERO..=Duration::ZERO);
            harness.wait_for_health(&[]).await;
        });
    }
}

#[test]
fn slow_disks_that_store_writes_in_time_are_healthy() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [leader, follower, _] = harness.list_roles().await;
        let set_latency = |latency| {
            harness.cluster.list_hosts().iter().for_each(|host| host.set_pool_latency(Pool::Log, latency..=latency))
        };
        set_latency(Duration::from_millis(300));
        for id in 0..20 {
            harness.commit(&leader, [create_put(id, "open")]).await;
        }
        assert_eq!(get_status(&leader).await, Some(HealthStatus::Green));
        assert!(is_safe_to_stop(&follower).await);
        set_latency(Duration::ZERO);
    });
}

#[test]
fn idle_link_that_drops_large_frames_is_reported() {
    for uses_health in [true, false] {
        run_scenario(0..2, (1, 3), async |harness| {
            harness.sleep_millis(10_000).await;
            let [leader, first, second] = harness.list_roles().await;
            let network = harness.cluster.simulation.get_network();
            let set_limit = |max_frame_bytes| {
                let conditions = LinkConditions { max_frame_bytes, ..Default::default() };
                network.set_link_conditions(&first.host, &second.host, conditions);
            };
            set_limit(Some(1400));
            match uses_health {
                true => assert_eq!(get_status(&leader).await, Some(HealthStatus::Yellow)),
                false => assert!(!is_safe_to_stop(&leader).await),
            }
            set_limit(None);
            harness.wait_for_health(&[]).await;
        });
    }
}

#[test]
fn reindex_without_a_fault_is_never_red() {
    run_scenario(0..3, (4, 3), async |harness| {
        let (member, request) = (harness.cluster.get_member(1), request_shards(8));
        let poll_health = async {
            while get_status(&member).await != Some(HealthStatus::Red) {
                harness.sleep_millis(1).await;
            }
        };
        let result = futures::future::select(Box::pin(harness.reindex(&request)), Box::pin(poll_health)).await;
        assert!(matches!(result, futures::future::Either::Left(_)), "health was red");
    });
}

#[test]
fn grown_cluster_is_green_only_once_its_metadata_has_three_voters() {
    let create_cluster = |simulation| Cluster::new(simulation, 1, 0, Tuning::create_for_simulation());
    run_scenario_on(0..8, create_cluster, (1, 1), async |harness| {
        let joined = [(); 2].map(|()| harness.cluster.join_node());
        assert!(harness.cluster.simulation.wait_until(TIMEOUT, || joined.iter().all(|it| it.is_ready())).await);
        while get_status(&joined[0]).await != Some(HealthStatus::Green) {
            harness.sleep_millis(1).await;
        }
        let metadata = harness.cluster.get_multiraft(1).unwrap().get_replica(GroupId::METADATA).unwrap();
        assert!(metadata.get_configuration().has_quorum(|voter| voter.node != 1));
        assert!(metadata.is_configuration_durable(&metadata.get_configuration()));
    });
}

#[test]
fn balancing_moves_no_replica_back_to_a_slow_disk() {
    run_scenario(0..1, (6, 3), async |harness| {
        let [_, slow, _] = harness.list_metadata_roles();
        let set_log_latency = |latency| slow.host.set_pool_latency(Pool::Log, latency..=latency);
        set_log_latency(Duration::from_secs(2));
        harness.set_replica_count(2).await.unwrap();
        harness.sleep_millis(40_000).await;
        assert!(!harness.has_shard_voter(&[slow.id]));
        set_log_latency(Duration::ZERO);
        harness.sleep_millis(20_000).await;
        assert!(harness.has_shard_voter(&[slow.id]));
    });
}

#[test]
fn follower_far_behind_on_a_slow_link_does_not_count() {
    run_scenario(0..1, (1, 3), async |harness| {
        let ([leader, follower, slow], network) =
            (harness.list_roles().await, harness.cluster.simulation.get_network());
        for member in [&leader, &follower] {
            let conditions = LinkConditions { bytes_per_second: Some(50_000), ..Default::default() };
            network.set_link_conditions(&member.host, &slow.host, conditions);
        }
        let content = Content { text: Some(Text::Plain("refund ".repeat(3000))), ..Content::default() };
        harness
            .commit(&leader, (0..60).map(|id| Operation { change: Change::Put(content.clone()), ..create_delete(id) }))
            .await;
        harness.sleep_millis(4000).await;
        assert!(!is_safe_to_stop(&follower).await);
        assert_eq!(get_status(&leader).await, Some(HealthStatus::Yellow));
        network.heal();
        harness.wait_for_health(&[]).await;
    });
}

#[test]
fn node_is_not_safe_to_stop_during_the_removals_of_an_undone_lower_replica_count() {
    run_scenario(0..2, (3, 3), async |harness| {
        let members = harness.cluster.list_members();
        let set_log_latency =
            |latency| members.iter().for_each(|it| it.host.set_pool_latency(Pool::Log, latency..=latency));
        let has_pair = || {
            let replicas = members.iter().flat_map(|member| harness.cluster.list_replicas(member));
            replicas.filter(|it| it.is_leader()).any(|it| it.get_configuration().voters.len() < 3)
        };
        for delay_ms in (0..1200).step_by(40) {
            set_log_latency(Duration::from_millis(200));
            harness.set_replica_count(2).await.unwrap();
            harness.sleep_millis(delay_ms).await;
            harness.set_replica_count(3).await.unwrap();
            let is_safe = futures::future::join_all(members.iter().map(|member| is_safe_to_stop(member))).await;
            let loses_voter = harness.cluster.simulation.wait_until(Duration::from_secs(2), has_pair).await;
            assert!(!loses_voter || is_safe.contains(&false), "after {delay_ms} ms");
            set_log_latency(Duration::ZERO);
            harness.sleep_millis(12_000).await;
            harness.wait_for_health(&[]).await;
        }
    });
}

#[test]
fn health_names_a_forced_recovery_that_has_not_finished() {
    run_scenario(0..1, (1, 3), async |harness| {
        let [member, ..] = harness.list_metadata_roles();
        let multiraft = member.get_node().unwrap().get_multiraft().unwrap();
        member
            .host
            .run(async move { multiraft.force_recovery(GroupId::METADATA, 1.into()).await })
            .await
            .unwrap()
            .unwrap();
        harness.sleep_millis(20_000).await;
        let health = call_node(harness, async |node| node.get_health().await).await.unwrap();
        assert_eq!(health.status, HealthStatus::Yellow, "{health:?}");
        assert!(
            health.reasons.iter().all(|reason| reason.message.contains("repeat `raftsearch recover`")),
            "{health:?}"
        );
        crate::forced_recovery::recover_groups(&member, &[], true).await.unwrap();
        harness.wait_for_health(&[]).await;
    });
}
