//! Requests that must succeed at their first attempt, within their default timeout.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{Change, CollectionRequest, Consistency, Content, Operation, SearchRequest, Text, WriteOptions};
use raftsearch_node::{Node, Tuning};
use raftsearch_simulation::{LinkConditions, Simulation};
use raftsearch_simulator::Cluster;
use rand::seq::IndexedRandom;

use crate::harness::*;
use crate::loading::call_node;

fn create_default_cluster(simulation: Simulation) -> Cluster {
    Cluster::new(simulation, 3, 0, Tuning::default())
}

#[test]
fn requests_through_other_nodes_succeed_while_one_flaps() {
    for resets_connections in [false, true] {
        run_scenario(0..3, (12, 3), async |harness| {
            let (cluster, is_flapping) = (harness.cluster, Cell::new(true));
            let (network, hosts) = (cluster.simulation.get_network(), cluster.list_hosts());
            let mut generator = cluster.simulation.create_generator();
            let toggle_links = async {
                for is_isolated in [true, false].repeat(14) {
                    match (is_isolated, resets_connections) {
                        (false, _) => network.heal(),
                        (true, false) => harness.isolate_node(1),
                        // New connections open, but their handshakes time out.
                        (true, true) => {
                            for host in &hosts[1..] {
                                let conditions = LinkConditions { max_frame_bytes: Some(0), ..Default::default() };
                                network.set_link_conditions(&hosts[0], host, conditions);
                            }
                            hosts[0].reset_connections();
                        }
                    }
                    harness.sleep_millis(*[50, 300, 600, 1200, 2500].choose(&mut generator).unwrap()).await;
                }
                is_flapping.set(false);
            };
            let send_requests = async |id: usize| {
                let member = cluster.get_member(2 + id as u64 % 2);
                while is_flapping.get() {
                    if id < 2 {
                        let search = create_search(Consistency::Linearizable);
                        harness.find_hits(&member, SearchRequest { track_total_hits: true, ..search }).await;
                    } else {
                        harness.commit(&member, [create_put(id, "open")]).await;
                    }
                    harness.sleep_millis(100).await;
                }
            };
            futures::join!(toggle_links, join_all((0..14).map(send_requests)));
        });
    }
}

#[test]
fn keyed_writes_through_an_alias_succeed_while_its_old_collection_is_dropped() {
    run_scenario(0..6, (4, 3), async |harness| {
        let move_alias = async |node: Node| {
            let request = CollectionRequest::new(2);
            node.create_collection("other", CollectionRequest { shards: Some(4), ..request }).await?;
            node.set_alias("alias", "other").await?;
            node.create_collection("new", CollectionRequest::new(2)).await?;
            node.set_alias("alias", "new").await
        };
        call_node(harness, move_alias).await.unwrap();
        // Lookups are then in flight while the shards are destroyed.
        let (network, hosts) = (harness.cluster.simulation.get_network(), harness.cluster.list_hosts());
        let [.., distant] = harness.list_metadata_roles();
        for host in &hosts {
            let latency = Duration::from_millis(30)..=Duration::from_millis(40);
            network.set_link_conditions(&distant.host, host, LinkConditions { latency, ..Default::default() });
        }
        let write_tickets = async |index: u32| {
            harness.cluster.simulation.sleep(Duration::from_millis(1) * index).await;
            let options = WriteOptions { idempotency_key: Some(index.to_string()), ..WriteOptions::default() };
            let operations = (0..9).map(|id| create_put(id, "open")).collect();
            let write = async move |node: Node| node.write_bulk("alias", operations, options).await;
            let member = harness.cluster.get_member(1 + u64::from(index) % 3);
            let results = member.call(Duration::from_secs(60), write).await.unwrap().unwrap();
            assert!(results.iter().all(Result::is_ok), "write {index}: {results:?}");
        };
        let drop_collection = async {
            harness.sleep_millis(100).await;
            call_node(harness, async |node: Node| node.drop_collection("other").await).await.unwrap();
        };
        futures::join!(drop_collection, join_all((0..200).map(write_tickets)));
    });
}

#[test]
fn delete_succeeds_behind_a_large_write_that_full_followers_refuse() {
    run_scenario_on(0..2, create_default_cluster, (1, 3), async |harness| {
        let [leader, followers @ ..] = harness.list_roles().await;
        harness.commit(&leader, [create_put(0, "open")]).await;
        followers.iter().for_each(|member| member.host.get_disk().set_available_bytes(Some(0)));
        let content =
            Content { text: Some(Text::Plain("refund".to_owned() + &" ".repeat(4_000_000))), ..Content::default() };
        let operation = Operation { change: Change::Put(content), ..create_put(1, "open") };
        let options = WriteOptions { timeout: Duration::from_secs(1), ..WriteOptions::default() };
        assert!(harness.write(&leader, operation, options).await.unwrap().is_err());
        harness.commit(&leader, [create_delete(0)]).await;
        followers.iter().for_each(|member| member.host.get_disk().set_available_bytes(None));
    });
}
