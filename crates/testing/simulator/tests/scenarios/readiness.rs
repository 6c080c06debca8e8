//! A node is ready once it has rejoined its cluster.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use raftsearch_model::{Consistency, HealthCode};
use raftsearch_multiraft::{GroupId, ReplicaHandle};
use raftsearch_node::Tuning;
use raftsearch_runtime::Pool;
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::forced_recovery::recover_groups;
use crate::harness::*;

#[test]
fn node_that_restarts_without_its_peers_is_not_ready() {
    run_scenario(0..2, (2, 3), async |harness| {
        let member = harness.cluster.get_member(1);
        harness.cluster.isolate_member(&member);
        member.host.kill();
        assert!(!harness.cluster.simulation.wait_until(Duration::from_secs(60), || member.is_ready()).await);
        harness.cluster.simulation.get_network().heal();
    });
}

#[test]
fn replacing_each_disk_as_soon_as_the_last_node_is_ready_loses_nothing() {
    run_scenario(0..4, (4, 3), async |harness| {
        harness.commit(&harness.cluster.get_member(1), (0..60).map(|id| create_put(id, "open"))).await;
        for member in harness.cluster.list_members() {
            member.host.kill();
            member.host.get_disk().wipe();
            assert!(harness.cluster.simulation.wait_until(Duration::from_secs(15), || member.is_ready()).await);
        }
        harness.assert_tickets(0..60).await;
    });
}

impl Harness<'_> {
    /// Restarts `members`, and returns when their shards have caught up. Their combined indexes then take 10 s.
    async fn restart_cold(&self, members: &[Rc<SimulatedNode>]) {
        for member in members {
            member.host.set_pool_latency(Pool::Disk, Duration::from_millis(200)..=Duration::from_millis(200));
            member.host.kill();
        }
        let delay_builds = async |member: &Rc<SimulatedNode>| {
            let is_ready = || self.list_shard_replicas(member).iter().filter(|replica| replica.is_ready()).count() == 8;
            assert!(self.cluster.simulation.wait_until(Duration::from_secs(15), is_ready).await);
            member.host.set_pool_latency(Pool::Background, Duration::from_secs(10)..=Duration::from_secs(10));
        };
        futures::future::join_all(members.iter().map(delay_builds)).await;
        for member in members {
            assert!(self.cluster.simulation.wait_until(Duration::from_secs(4), || member.is_ready()).await);
            assert!(self.list_shard_replicas(member).iter().all(|replica| replica.is_cold()));
        }
    }

    pub fn list_shard_replicas(&self, member: &SimulatedNode) -> Vec<Arc<ReplicaHandle>> {
        let Some(multiraft) = self.cluster.get_multiraft(member.id) else { return Vec::new() };
        let groups = multiraft.list_groups().into_iter().filter(|&group| group != GroupId::METADATA);
        groups.filter_map(|group| multiraft.get_replica(group)).collect()
    }
}

#[test]
fn cold_followers_leave_searches_and_leaderships_to_other_replicas_and_cold_leaders_serve() {
    for cold_count in [1, 3] {
        run_scenario(0..2, (8, 3), async |harness| {
            let members = harness.cluster.list_members();
            harness.commit(&members[0], (0..200).map(|id| create_put(id, "open"))).await;
            harness.sleep_millis(5000).await;
            harness.restart_cold(&members[..cold_count]).await;
            let count_combined_searches = || harness.get_counter("raftsearch_index_combined_searches_total");
            let previous_count = count_combined_searches();
            let hits = harness.find_hits(&members[0], create_search(Consistency::Validated)).await;
            assert_eq!(list_ids(&hits), Vec::from_iter(0..200));
            if cold_count == 1 {
                assert!(count_combined_searches() > previous_count, "no warm node has searched");
                assert!(!harness.list_shard_replicas(&members[0]).iter().any(|replica| replica.is_leader()));
            }
            harness.wait_for_health(&[HealthCode::ReducedRedundancy]).await;
            for (member, pool) in members.iter().flat_map(|member| [(member, Pool::Disk), (member, Pool::Background)]) {
                member.host.set_pool_latency(pool, Duration::ZERO..=Duration::from_millis(1));
            }
            harness.wait_for_health(&[]).await;
        });
    }
}

/// The node rejoins the metadata group, but cannot reach the shard's only replica.
#[test]
fn emptied_node_is_ready_only_with_its_replicas_after_a_forced_recovery() {
    let tuning = || Tuning { replacement_delay: Duration::from_secs(600), ..Tuning::create_for_simulation() };
    run_scenario_on(
        0..2,
        |simulation| Cluster::new(simulation, 5, 0, tuning()),
        (1, 3),
        async |harness| {
            let cluster = harness.cluster;
            let (mut owners, others): (Vec<_>, Vec<_>) =
                cluster.list_members().into_iter().partition(|member| !harness.list_shard_replicas(member).is_empty());
            owners.sort_by_key(|member| get_metadata_replica(member).is_leader());
            let [survivor, emptied, lost] = &owners[..] else { panic!("the shard has 3 replicas") };
            let recovery = async {
                [emptied, lost].iter().for_each(|member| member.host.get_disk().wipe());
                harness.sleep_millis(1500).await;
                recover_groups(survivor, &[emptied.id, lost.id], true).await.unwrap();
                harness.sleep_millis(3000).await;
                while !others.iter().any(|member| get_metadata_replica(member).is_leader()) {
                    survivor.host.kill();
                    harness.sleep_millis(5000).await;
                }
                cluster.simulation.get_network().block_link(&survivor.host, &emptied.host);
            };
            harness.kill_during([emptied, lost], recovery).await;
            let is_ready = cluster.simulation.wait_until(Duration::from_secs(15), || emptied.is_ready());
            assert!(!cluster.keep_stopped(lost, is_ready).await);
            assert!(get_metadata_replica(emptied).is_ready());
            cluster.simulation.get_network().heal();
        },
    );
}
