//! Calls that serve several shards or requests: probes, read indexes, and the resolution of aliases.

use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{CollectionRequest, Consistency, ErrorCode, WriteOptions};
use raftsearch_simulation::LinkConditions;
use raftsearch_simulator::SimulatedNode;

use crate::harness::*;

const REQUEST_MESSAGES: &str = "raftsearch_transport_sent_messages_total{request}";

impl Harness<'_> {
    fn set_link_latency(&self, source: &SimulatedNode, target: &SimulatedNode, latency_us: u64) {
        let latency = Duration::from_micros(latency_us);
        let conditions = LinkConditions { latency: latency..=latency, ..LinkConditions::default() };
        self.cluster.simulation.get_network().set_link_conditions(&source.host, &target.host, conditions);
    }

    /// Lets a probe of `coordinator` reach its peer before `follower` learns of a commit, and `coordinator` of the entry.
    fn delay_replication(&self, leader: &SimulatedNode, follower: &SimulatedNode, coordinator: &SimulatedNode) {
        self.set_link_latency(leader, coordinator, 40_000);
        self.set_link_latency(follower, coordinator, 40_000);
        self.set_link_latency(leader, follower, 3000);
        self.set_link_latency(coordinator, follower, 100);
    }

    async fn count_request_messages<T>(&self, requests: impl Future<Output = T>) -> u64 {
        let initial_count = self.get_counter(REQUEST_MESSAGES);
        requests.await;
        self.get_counter(REQUEST_MESSAGES) - initial_count
    }
}

/// The probed node has the deletion in its unapplied log or among its applied writes, alone or in an entry that is too
/// large to list. An earlier search may have a probe in flight, whose reply lacks the deletion.
#[test]
fn probe_confirms_no_hit_whose_deletion_the_coordinator_has_yet_to_receive() {
    for (operation_count, has_earlier_search) in [(1, false), (1, true), (100, false)] {
        run_scenario(0..2, (1, 3), async |harness| {
            let [leader, first, second] = harness.list_roles().await;
            for (coordinator, follower) in [(&first, &second), (&second, &first)] {
                harness.commit(&leader, [create_put(0, "open"), create_put(1, "open")]).await;
                harness.converge().await;
                harness.delay_replication(&leader, follower, coordinator);
                let search = || harness.find_hits(coordinator, create_search(Consistency::Validated));
                let delete_and_search = async {
                    harness.sleep_millis(2).await;
                    let puts = (1..operation_count).map(|id| create_put(1000 * coordinator.id as usize + id, "open"));
                    let operations = [create_delete(0)].into_iter().chain(puts).collect();
                    harness.write_bulk(&leader, operations, WriteOptions::default()).await.unwrap().unwrap();
                    assert!(!list_ids(&search().await).contains(&0));
                };
                futures::join!(join_all(has_earlier_search.then(search)), delete_and_search);
            }
            assert!(harness.get_counter("raftsearch_search_inconclusive_probes_total") >= 2);
        });
    }
}

/// The probed node has the drop in its unapplied log or in its state, and its metadata may not show that yet.
#[test]
fn probe_confirms_no_hit_of_a_collection_whose_drop_the_coordinator_has_yet_to_receive() {
    for is_swapped in [false, true] {
        run_scenario(0..4, (1, 3), async |harness| {
            let ([leader, first, second], timeout) = (harness.list_metadata_roles(), Duration::from_secs(60));
            let (coordinator, follower) = if is_swapped { (&second, &first) } else { (&first, &second) };
            // Only a drop for which the coordinator leads no group can return before the coordinator has it.
            let mut name = String::new();
            for index in 0..6 {
                name = format!("other{index}");
                let name = name.clone();
                let create = leader.call(timeout, async move |node| {
                    node.create_collection(&name, CollectionRequest { shards: Some(1), ..CollectionRequest::new(2) })
                        .await?;
                    node.write(&name, create_put(0, "open"), WriteOptions::default()).await?;
                    node.get_shards(&name, false).await
                });
                let shards = create.await.unwrap().unwrap();
                harness.sleep_millis(1000).await;
                if shards[0].leader == Some(leader.id) {
                    break;
                }
            }
            harness.delay_replication(&leader, follower, coordinator);
            let dropped_name = name.clone();
            leader.call(timeout, async move |node| node.drop_collection(&dropped_name).await).await.unwrap().unwrap();
            let search = coordinator
                .call(timeout, async move |node| node.search(&name, create_search(Consistency::Validated)).await);
            assert_eq!(search.await.unwrap().unwrap_err().code, ErrorCode::CollectionNotFound);
        });
    }
}

#[test]
fn concurrent_searches_share_probes_and_send_no_other_call() {
    run_scenario(0..2, (12, 3), async |harness| {
        let member = harness.cluster.get_member(1);
        harness.commit(&member, (0..30).map(|id| create_put(id, "open"))).await;
        harness.converge().await;
        let searches = member.call(Duration::from_secs(5), async |node| {
            let responses = join_all((0..20).map(|_| node.search("main", create_search(Consistency::Validated)))).await;
            assert!(responses.into_iter().all(|response| response.unwrap().hits.len() == 30));
        });
        let message_count = harness.count_request_messages(searches).await;
        assert!((2..=10).contains(&message_count), "message_count is {message_count}");
    });
}

#[test]
fn linearizable_search_calls_each_node_once_and_survives_the_loss_of_one() {
    run_scenario(0..2, (48, 3), async |harness| {
        let member = harness.cluster.get_member(1);
        harness.commit(&member, (0..30).map(|id| create_put(id, "open"))).await;
        harness.converge().await;
        let search = || harness.find_hits(&member, create_search(Consistency::Linearizable));
        let message_count = harness.count_request_messages(search()).await;
        assert!((4..=10).contains(&message_count), "message_count is {message_count}");
        harness.cluster.get_member(2).host.kill();
        assert_eq!(search().await.len(), 30);
    });
}

#[test]
fn requests_through_an_alias_share_only_a_call_that_is_not_sent_yet() {
    run_scenario(0..2, (1, 3), async |harness| {
        let ([leader, follower, _], timeout) = (harness.list_metadata_roles(), Duration::from_secs(60));
        harness.commit(&leader, [create_put(0, "open")]).await;
        let create =
            leader.call(timeout, async |node| node.create_collection("empty", CollectionRequest::new(2)).await);
        create.await.unwrap().unwrap();
        let set_alias = async |collection: &'static str| {
            leader.call(timeout, async move |node| node.set_alias("alias", collection).await).await.unwrap().unwrap();
        };
        let count_hits = async || {
            let search =
                follower.call(timeout, async |node| node.search("alias", create_search(Consistency::Local)).await);
            search.await.unwrap().unwrap().hits.len()
        };
        set_alias("main").await;
        harness.converge().await;
        harness.set_link_latency(&leader, &follower, 40_000);
        let message_count = harness.count_request_messages(join_all((0..20).map(|_| count_hits()))).await;
        assert!((2..=10).contains(&message_count), "message_count is {message_count}");
        let move_and_search = async {
            harness.sleep_millis(10).await;
            set_alias("empty").await;
            assert_eq!(count_hits().await, 0);
        };
        futures::join!(count_hits(), move_and_search);
    });
}
