//! Nodes that lose packets.

use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::WriteOptions;
use raftsearch_node::Node;
use raftsearch_simulation::LinkConditions;

use crate::harness::*;

impl Harness<'_> {
    /// Writes for `seconds`. Returns how many shards node 1 then leads, and the health's messages about packet loss.
    async fn write_and_observe(&self, seconds: u64) -> (usize, Vec<String>) {
        let member = self.cluster.get_member(2);
        let write = async |index: u64| {
            self.sleep_millis(index * 100).await;
            self.write(&member, create_put(index as usize % 20, "open"), WriteOptions::default()).await;
        };
        join_all((0..seconds * 10).map(write)).await;
        let get_health = |node: Node| async move { node.get_health().await };
        let health = member.call(Duration::from_secs(20), get_health).await.unwrap().unwrap();
        let reasons = health.reasons.into_iter().filter(|reason| reason.message.contains("lose packets"));
        let node = self.cluster.get_member(1).get_node().unwrap();
        let multiraft = node.get_multiraft().unwrap();
        let replicas =
            multiraft.list_groups().into_iter().filter(|it| it.0 > 0).filter_map(|it| multiraft.get_replica(it));
        (replicas.filter(|replica| replica.is_leader()).count(), reasons.map(|reason| reason.message).collect())
    }
}

#[test]
fn lossy_node_hands_over_its_leaderships_and_is_named_until_it_recovers() {
    for direction in ["outgoing", "incoming", "everywhere"] {
        run_scenario(0..1, (6, 3), async |harness| {
            let (hosts, network) = (harness.cluster.list_hosts(), harness.cluster.simulation.get_network());
            let set_loss = |loss_probability| {
                for (source, target) in (0..3).flat_map(|source| (0..3).map(move |target| (source, target))) {
                    if matches!(
                        (direction, source, target),
                        ("outgoing", 0, _) | ("incoming", _, 0) | ("everywhere", ..)
                    ) {
                        let conditions = LinkConditions { loss_probability, ..LinkConditions::default() };
                        network.set_link_conditions(&hosts[source], &hosts[target], conditions);
                    }
                }
            };
            set_loss(0.05);
            harness.write_and_observe(15).await;
            // The simulator does not retransmit, so the health's own calls could be lost.
            set_loss(0.0);
            let expected = match direction {
                "everywhere" => (2, vec![]),
                _ => (0, vec!["the nodes [1] lose packets on most of their links".to_owned()]),
            };
            assert_eq!(harness.write_and_observe(1).await, expected, "{direction}");
            harness.sleep_millis(35_000).await;
            assert_eq!(harness.write_and_observe(1).await, (2, vec![]), "{direction}");
        });
    }
}
