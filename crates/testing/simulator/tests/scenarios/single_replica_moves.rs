//! Searches of shards whose only replica moves to another node.

use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{Consistency, Error, SearchRequest, ShardId};
use raftsearch_multiraft::GroupId;
use raftsearch_node::Tuning;
use raftsearch_runtime::Pool;
use raftsearch_simulation::{LinkConditions, Simulation};
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::harness::*;

const SHARD_COUNT: u32 = 24;
const METADATA_DELAY: Duration = Duration::from_millis(300);

/// Returns the errors of 4 clients that each send `search_count` searches through `member`.
async fn list_search_errors(
    harness: &Harness<'_>,
    member: &SimulatedNode,
    search_count: usize,
    timeout: Duration,
) -> Vec<Error> {
    let run_client = async |_| {
        let mut errors = Vec::new();
        for _ in 0..search_count {
            let request = SearchRequest { timeout, ..create_search(Consistency::Validated) };
            errors.extend(harness.search(member, request).await.unwrap().err());
            harness.sleep_millis(5).await;
        }
        errors
    };
    join_all((0..4).map(run_client)).await.concat()
}

fn has_replica(member: &SimulatedNode, shard: ShardId) -> bool {
    member.get_node().unwrap().get_multiraft().unwrap().get_replica(GroupId(u64::from(shard) + 1)).is_some()
}

/// Drains a node beside searches through a node that the metadata leader reaches late. Returns the errors, and the shards
/// that have moved to that leader.
async fn search_during_drain(harness: &Harness<'_>, timeout: Duration) -> (Vec<Error>, Vec<ShardId>) {
    let (cluster, entry) = (harness.cluster, harness.cluster.get_member(6));
    harness.commit(&entry, (0..48).map(|id| create_put(id, "open"))).await;
    let leader = cluster.get_member(get_metadata_replica(&entry).get_leader().unwrap());
    let conditions = LinkConditions { latency: METADATA_DELAY..=METADATA_DELAY, ..Default::default() };
    cluster.simulation.get_network().set_link_conditions(&leader.host, &entry.host, conditions);
    assert_eq!(list_search_errors(harness, &entry, 10, timeout).await, []);

    let other_shards = Vec::from_iter((0..SHARD_COUNT).filter(|&shard| !has_replica(&leader, shard)));
    cluster.drain_member(&cluster.get_member(4)).await.unwrap();
    let errors = list_search_errors(harness, &entry, 30, timeout).await;
    cluster.simulation.get_network().heal();
    (errors, other_shards.into_iter().filter(|&shard| has_replica(&leader, shard)).collect())
}

fn create_cluster(simulation: Simulation) -> Cluster {
    Cluster::new(simulation, 6, 0, Tuning::create_for_simulation())
}

#[test]
fn node_with_late_metadata_finds_the_moved_only_replica() {
    run_scenario_on(0..16, create_cluster, (SHARD_COUNT, 1), async |harness| {
        assert_eq!(search_during_drain(harness, 10 * METADATA_DELAY).await.0, []);
    });
}

/// A search that a move interrupts repeats its calls, and the default timeout has room for three over the slow link.
#[test]
fn default_timeout_suffices_unless_the_only_replica_moves_behind_the_slow_link() {
    run_scenario_on(0..16, create_cluster, (SHARD_COUNT, 1), async |harness| {
        let (mut errors, slow_shards) = search_during_drain(harness, SearchRequest::default().timeout).await;
        errors.retain(|error| !error.unreachable_shards.iter().any(|shard| slow_shards.contains(shard)));
        assert_eq!(errors, []);
    });
}

#[test]
fn previous_node_of_an_only_replica_names_its_successor() {
    run_scenario_on(0..2, create_cluster, (SHARD_COUNT, 1), async |harness| {
        let (cluster, entry) = (harness.cluster, harness.cluster.get_member(6));
        harness.commit(&entry, (0..48).map(|id| create_put(id, "open"))).await;
        // A node applies no metadata while its disk hangs. The balancer meanwhile moves replicas to a new node.
        let hang_duration = Duration::from_secs(8);
        entry.host.set_pool_latency(Pool::Log, hang_duration..=hang_duration);
        cluster.join_node();
        harness.sleep_millis(4000).await;
        let read_document = |id| harness.get_document(&entry, create_put(id, "open").key, METADATA_DELAY);
        let results = join_all((0..48).map(read_document)).await;
        let mut errors = Vec::from_iter(results.into_iter().filter_map(|result| result.unwrap().err()));
        errors.retain(|error| !error.unreachable_shards.iter().any(|&shard| has_replica(&entry, shard)));
        assert_eq!(errors, []);
        entry.host.set_pool_latency(Pool::Log, Duration::ZERO..=Duration::ZERO);
    });
}

#[test]
#[should_panic(expected = "searches have failed during the moves")]
fn known_issue_default_timeout_suffices_while_the_only_replica_moves_behind_a_slow_link() {
    run_scenario_on(0..16, create_cluster, (SHARD_COUNT, 1), async |harness| {
        let (errors, _) = search_during_drain(harness, SearchRequest::default().timeout).await;
        assert!(errors.is_empty(), "{} searches have failed during the moves: {:?}", errors.len(), errors[0]);
    });
}
