//! Searches of shards whose only replica moves to another node.

use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{Consistency, Error};
use raftsearch_node::Tuning;
use raftsearch_simulation::LinkConditions;
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::harness::*;

const METADATA_DELAY: Duration = Duration::from_millis(300);

/// Returns the errors of 4 clients that each send `search_count` searches through `member`.
async fn list_search_errors(harness: &Harness<'_>, member: &SimulatedNode, search_count: usize) -> Vec<Error> {
    let run_client = async |_| {
        let mut errors = Vec::new();
        for _ in 0..search_count {
            errors.extend(harness.search(member, create_search(Consistency::Validated)).await.unwrap().err());
            harness.sleep_millis(5).await;
        }
        errors
    };
    join_all((0..4).map(run_client)).await.concat()
}

#[test]
#[should_panic(expected = "searches have failed during the moves")]
fn known_issue_a_node_with_late_metadata_finds_the_moved_only_replica() {
    let create_cluster = |simulation| Cluster::new(simulation, 6, 0, Tuning::create_for_simulation());
    run_scenario_on(0..16, create_cluster, (24, 1), async |harness| {
        let (cluster, entry) = (harness.cluster, harness.cluster.get_member(6));
        harness.commit(&entry, (0..48).map(|id| create_put(id, "open"))).await;
        let leader = cluster.get_member(get_metadata_replica(&entry).get_leader().unwrap());
        let conditions = LinkConditions { latency: METADATA_DELAY..=METADATA_DELAY, ..Default::default() };
        cluster.simulation.get_network().set_link_conditions(&leader.host, &entry.host, conditions);
        assert_eq!(list_search_errors(harness, &entry, 10).await, []);

        cluster.drain_member(&cluster.get_member(4)).await.unwrap();
        let errors = list_search_errors(harness, &entry, 30).await;
        assert!(errors.is_empty(), "{} searches have failed during the moves: {:?}", errors.len(), errors[0]);
        cluster.simulation.get_network().heal();
    });
}
