//! Concurrent searches that share their messages, views and votes.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{Consistency, SearchRequest, TextOptions, WriteOptions};
use raftsearch_node::{Node, SlotMode, Tuning};
use raftsearch_runtime::Pool;
use raftsearch_simulation::{LinkConditions, Simulation};
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::harness::*;

const TICKET_COUNT: usize = 12;
const SEARCH_COUNT: usize = 20;
const BATCHES: &str = "raftsearch_search_batches_total";
const BATCHED_CALLS: &str = "raftsearch_search_batched_calls_total";
const FORWARD_HEDGES: &str = "raftsearch_search_forward_hedges_total";
const MILLISECOND: Duration = Duration::from_millis(1);

fn create_cluster(node_count: u64, zone_count: u64) -> impl Fn(Simulation) -> Cluster {
    move |simulation| Cluster::new(simulation, node_count, zone_count, Tuning::default())
}

/// The order of tasks is random, so only a time slot makes sure that searches share a round.
fn create_slotted_cluster(simulation: Simulation) -> Cluster {
    Cluster::new(simulation, 12, 3, Tuning { slot_mode: SlotMode::Always, ..Tuning::default() })
}

fn create_link(latency: Duration) -> LinkConditions {
    LinkConditions { latency: latency..=latency, ..LinkConditions::default() }
}

impl Harness<'_> {
    async fn put_open_tickets(&self) -> Rc<SimulatedNode> {
        let member = self.cluster.get_member(1);
        self.commit(&member, (0..TICKET_COUNT).map(|id| create_put(id, "open"))).await;
        self.converge().await;
        member
    }

    /// Starts `SEARCH_COUNT` searches at once, and asserts that each finds every ticket. Returns how long they took.
    async fn search_concurrently(&self, member: &SimulatedNode) -> Duration {
        let start = self.cluster.simulation.get_elapsed();
        let searches = (0..SEARCH_COUNT).map(|_| self.find_hits(member, create_search(Consistency::Validated)));
        for hits in join_all(searches).await {
            assert_eq!(list_ids(&hits), Vec::from_iter(0..TICKET_COUNT));
        }
        self.cluster.simulation.get_elapsed() - start
    }

    /// Returns the batches that are sent during `requests`, and their calls.
    async fn count_batches<T>(&self, requests: impl Future<Output = T>) -> [u64; 2] {
        let initial_counts = [BATCHES, BATCHED_CALLS].map(|name| self.get_counter(name));
        requests.await;
        [self.get_counter(BATCHES) - initial_counts[0], self.get_counter(BATCHED_CALLS) - initial_counts[1]]
    }

    /// Returns the leader of the only shard, its followers, and a node without a replica.
    async fn list_nodes_by_role(&self) -> [Rc<SimulatedNode>; 4] {
        let shard = self.get_shards(&self.cluster.get_member(1)).await.unwrap().remove(0);
        let mut members = self.cluster.list_members();
        members.sort_by_key(|it| (shard.leader != Some(it.id), shard.replicas.iter().all(|other| other.node != it.id)));
        members.try_into().ok().unwrap()
    }

    fn set_one_way_latency(&self, source: &SimulatedNode, target: &SimulatedNode, latency: Duration) {
        self.cluster.simulation.get_network().set_link_conditions(&source.host, &target.host, create_link(latency));
    }
}

#[test]
fn searches_of_a_slot_send_no_more_batches_than_one_search() {
    run_scenario_on(0..3, create_slotted_cluster, (12, 3), async |harness| {
        let member = harness.put_open_tickets().await;
        harness.cluster.simulation.get_network().set_conditions(create_link(MILLISECOND / 10));
        let [batch_count, call_count] = harness.count_batches(harness.search_concurrently(&member)).await;
        assert_eq!(call_count, batch_count * SEARCH_COUNT as u64);
    });
}

#[test]
fn search_on_an_idle_cluster_waits_for_no_timer() {
    run_scenario_on(0..3, create_cluster(12, 3), (12, 3), async |harness| {
        let member = harness.put_open_tickets().await;
        harness.cluster.simulation.get_network().set_conditions(create_link(MILLISECOND / 10));
        let start = harness.cluster.simulation.get_elapsed();
        harness.find_hits(&member, create_search(Consistency::Validated)).await;
        let latency = harness.cluster.simulation.get_elapsed() - start;
        assert!(latency < MILLISECOND, "latency is {latency:?}");
    });
}

/// A search of a prefix runs on another pool, which is slow here.
#[test]
fn costly_search_holds_up_no_other_search_of_its_batch() {
    run_scenario_on(0..3, create_cluster(4, 1), (4, 1), async |harness| {
        let (member, pool_latency) = (harness.put_open_tickets().await, 300 * MILLISECOND);
        for host in harness.cluster.list_hosts() {
            host.set_pool_latency(Pool::Search, pool_latency..=pool_latency);
        }
        let text_options = TextOptions { prefix: true, ..TextOptions::default() };
        let request =
            SearchRequest { text: Some("tick".into()), text_options, ..create_search(Consistency::Validated) };
        let start = harness.cluster.simulation.get_elapsed();
        // The history's oracle knows no prefixes.
        let costly_search = member.call(1000 * MILLISECOND, async |node: Node| node.search("main", request).await);
        let (response, latency) = futures::join!(costly_search, harness.search_concurrently(&member));
        assert_eq!(response.unwrap().unwrap().hits.len(), TICKET_COUNT);
        assert!(harness.cluster.simulation.get_elapsed() - start >= pool_latency);
        assert!(latency < 10 * MILLISECOND, "latency is {latency:?}");
    });
}

/// Both followers lack the write. The searches without its token may share their views, but the others must not.
#[test]
fn search_with_a_token_gets_no_views_of_its_batch_that_lack_the_write() {
    run_scenario_on(0..8, create_cluster(4, 0), (1, 3), async |harness| {
        harness.put_open_tickets().await;
        let [leader, first, second, coordinator] = harness.list_nodes_by_role().await;
        for (id, (early, late)) in [(&first, &second), (&second, &first)].into_iter().enumerate() {
            harness.set_one_way_latency(&leader, early, 20 * MILLISECOND);
            harness.set_one_way_latency(&leader, late, 60 * MILLISECOND);
            let token = harness.commit(&leader, [create_delete(id)]).await;
            let search = async |index: usize| {
                let tokens = Vec::from_iter((index % 2 == 1).then_some(token));
                let hits =
                    harness.find_hits(&coordinator, SearchRequest { tokens, ..create_search(Consistency::Local) });
                assert!(!list_ids(&hits.await).contains(&id) || index.is_multiple_of(2));
            };
            join_all((0..SEARCH_COUNT).map(search)).await;
        }
    });
}

/// One follower has the deletion only in its log, and the other lacks it. Their votes must form no majority.
#[test]
fn searched_replica_confirms_no_hit_whose_deletion_it_has_only_logged() {
    run_scenario_on(0..8, create_cluster(4, 0), (1, 3), async |harness| {
        harness.put_open_tickets().await;
        let [leader, first, second, coordinator] = harness.list_nodes_by_role().await;
        // The late leader is then neither searched nor asked for a vote.
        harness.set_one_way_latency(&leader, &coordinator, 45 * MILLISECOND);
        for (id, (early, late)) in [(&first, &second), (&second, &first)].into_iter().enumerate() {
            harness.set_one_way_latency(&leader, early, 60 * MILLISECOND);
            harness.set_one_way_latency(&leader, late, 140 * MILLISECOND);
            let search = || harness.find_hits(&coordinator, create_search(Consistency::Validated));
            futures::join!(search(), harness.write(&leader, create_delete(id), WriteOptions::default()))
                .1
                .unwrap()
                .unwrap();
            for hits in join_all((0..SEARCH_COUNT).map(|_| search())).await {
                assert_eq!(list_ids(&hits), Vec::from_iter(id + 1..TICKET_COUNT));
            }
            harness.converge().await;
        }
    });
}

#[test]
fn late_node_costs_one_hedge_for_all_searches_of_a_round() {
    run_scenario_on(0..3, create_slotted_cluster, (12, 3), async |harness| {
        let member = harness.put_open_tickets().await;
        harness.cluster.simulation.get_network().set_conditions(create_link(MILLISECOND / 10));
        let late_node = harness.cluster.get_member(4);
        for _ in 0..12 {
            let forward_hedge_count = harness.get_counter(FORWARD_HEDGES);
            late_node.host.pause();
            let [batch_count, call_count] = harness.count_batches(harness.search_concurrently(&member)).await;
            late_node.host.resume();
            // If the late node owns the slot, the searches are hedged outside it.
            assert!(
                batch_count * 10 <= call_count || harness.get_counter(FORWARD_HEDGES) > forward_hedge_count,
                "{call_count} calls took {batch_count} batches"
            );
            harness.sleep_millis(300).await;
        }
        assert!(harness.get_counter("raftsearch_search_hedges_total") >= SEARCH_COUNT as u64);
    });
}

/// A hop takes 1 ms, so the faults strike before, between and after the two round trips.
#[test]
fn fault_at_any_step_of_a_round_fails_no_search() {
    for (fault, node) in ["kill", "pause", "reset", "isolate"].into_iter().flat_map(|it| [(it, 4), (it, 2)]) {
        run_scenario_on(0..1, create_cluster(6, 3), (6, 3), async |harness| {
            let (member, network) = (harness.put_open_tickets().await, harness.cluster.simulation.get_network());
            network.set_conditions(create_link(MILLISECOND));
            for delay_us in [0, 500, 1500, 2500, 3500] {
                let victim = harness.cluster.get_member(node);
                let inject_fault = async {
                    harness.cluster.simulation.sleep(Duration::from_micros(delay_us)).await;
                    match fault {
                        "kill" => victim.host.kill(),
                        "pause" => victim.host.pause(),
                        "reset" => victim.host.reset_connections(),
                        _ => harness.isolate_node(node as usize),
                    }
                };
                futures::join!(harness.search_concurrently(&member), inject_fault);
                victim.host.resume();
                network.heal();
                network.set_conditions(create_link(MILLISECOND));
                harness.converge().await;
                // The penalties end, so that the victim is asked again.
                harness.sleep_millis(4000).await;
            }
        });
    }
}
