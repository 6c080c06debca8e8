//! Linearizable searches on a node that has missed a change of the synonyms, and cannot reach the metadata group.

use std::time::Duration;

use raftsearch_model::{Consistency, ErrorCode, SearchRequest};
use raftsearch_node::Tuning;
use raftsearch_simulator::{Cluster, SimulatedNode};
use serde_json::json;

use crate::harness::*;

const TIMEOUT: Duration = Duration::from_secs(60);

async fn set_synonyms(member: &SimulatedNode) {
    let set = serde_json::from_value(json!({"rules": [{"terms": ["issue", "ticket"]}]})).unwrap();
    member.call(TIMEOUT, async |node| node.set_synonyms("main", "", set).await).await.unwrap().unwrap();
}

async fn count_synonym_hits(member: &SimulatedNode) -> Result<usize, ErrorCode> {
    let (text, timeout) = (Some("issue".into()), Duration::from_secs(20));
    let request = SearchRequest { text, timeout, ..create_search(Consistency::Linearizable) };
    let result = member.call(TIMEOUT, async |node| node.search("main", request).await).await.unwrap();
    result.map(|response| response.hits.len()).map_err(|error| error.code)
}

#[test]
fn search_that_outlasts_a_pause_of_the_only_replica_uses_no_replaced_synonyms() {
    let create_cluster = |simulation| Cluster::new(simulation, 5, 0, Tuning::create_for_simulation());
    for has_changed in [false, true] {
        run_scenario_on(0..2, create_cluster, (1, 1), async |harness| {
            let (cluster, network) = (harness.cluster, harness.cluster.simulation.get_network());
            let replica_node = harness.get_shards(&cluster.get_member(1)).await.unwrap()[0].leader.unwrap();
            let members = [0, 1, 2, 3, 4].map(|offset| cluster.get_member((replica_node + offset - 1) % 5 + 1));
            let ([replica, coordinator, ..], hosts) = (&members, members.each_ref().map(|it| it.host.clone()));
            harness.commit(replica, [create_put(0, "open")]).await;
            cluster.isolate_member(coordinator);
            harness.sleep_millis(5000).await;
            if has_changed {
                set_synonyms(replica).await;
            }
            // A replica that leads the metadata group steps down, and so does not send the change to the coordinator.
            cluster.isolate_member(replica);
            harness.sleep_millis(5000).await;
            network.heal();
            network.partition(&hosts[..2], &hosts[2..]);
            harness.sleep_millis(10_000).await;
            replica.host.pause();
            let resume = async {
                harness.sleep_millis(700).await;
                replica.host.resume();
            };
            let (count, ()) = futures::join!(count_synonym_hits(coordinator), resume);
            assert_eq!(count, if has_changed { Err(ErrorCode::Overloaded) } else { Ok(0) });
            network.heal();
        });
    }
}

#[test]
fn only_replica_keeps_synonyms_through_a_power_loss() {
    run_scenario(0..4, (1, 1), async |harness| {
        let [replica, coordinator, _] = harness.list_roles().await;
        harness.commit(&replica, [create_put(0, "open")]).await;
        set_synonyms(&coordinator).await;
        harness.cluster.isolate_member(&replica);
        replica.host.cut_power();
        replica.start();
        harness.sleep_millis(10_000).await;
        assert_eq!(count_synonym_hits(&replica).await, Ok(1));
        harness.cluster.simulation.get_network().heal();
    });
}
