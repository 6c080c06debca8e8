//! Searches that the owner of a time slot coordinates, and the work that a slow node gives up.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{Consistency, DeletionRequest, Filter, SearchRequest};
use raftsearch_node::{Node, RequestScope, SlotMode, Tuning};
use raftsearch_simulation::{LinkConditions, Simulation};
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::harness::*;

const TICKET_COUNT: usize = 4;
const FORWARDED: &str = "raftsearch_search_forwarded_total";
const DIVERTED: &str = "raftsearch_search_diverted_requests_total";
const LATE: &str = "raftsearch_search_late_total";
const FORWARD_HEDGES: &str = "raftsearch_search_forward_hedges_total";

fn create_cluster(node_count: u64, zone_count: u64, slot_mode: SlotMode) -> impl Fn(Simulation) -> Cluster {
    move |simulation| Cluster::new(simulation, node_count, zone_count, Tuning { slot_mode, ..Tuning::default() })
}

fn create_link(latency_us: u64) -> LinkConditions {
    let latency = Duration::from_micros(latency_us);
    LinkConditions { latency: latency..=latency * 5 / 4, ..LinkConditions::default() }
}

impl Harness<'_> {
    async fn load_tickets(&self) {
        self.commit(&self.cluster.get_member(1), (0..TICKET_COUNT).map(|id| create_put(id, "open"))).await;
        self.converge().await;
    }

    /// Starts `count` searches through `members` in turn, one per `interval_us`, and asserts that each finds every ticket.
    /// Returns by how much the counter `name` has risen.
    async fn offer_searches(&self, members: &[Rc<SimulatedNode>], count: u64, interval_us: u64, name: &str) -> u64 {
        let initial_value = self.get_counter(name);
        let search = async |index: u64| {
            self.cluster.simulation.sleep(Duration::from_micros(index * interval_us)).await;
            let request = SearchRequest { limit: 10, ..create_search(Consistency::Validated) };
            let hits = self.find_hits(&members[index as usize % members.len()], request).await;
            assert_eq!(list_ids(&hits), Vec::from_iter(0..TICKET_COUNT));
        };
        join_all((0..count).map(search)).await;
        self.get_counter(name) - initial_value
    }
}

#[test]
fn owner_that_is_paused_dead_or_cut_off_from_the_replicas_fails_no_search() {
    for fault in ["pause", "kill", "partition"] {
        run_scenario_on(0..2, create_cluster(6, 3, SlotMode::Always), (6, 3), async |harness| {
            harness.load_tickets().await;
            let (members, network) = (harness.cluster.list_members(), harness.cluster.simulation.get_network());
            let (entry, owner) = (&members[..1], &members[5]);
            assert!(harness.offer_searches(entry, 50, 1000, FORWARDED).await > 25);
            match fault {
                "pause" => owner.host.pause(),
                "kill" => owner.host.kill(),
                _ => network.partition(std::slice::from_ref(&owner.host), &harness.cluster.list_hosts()[1..5]),
            }
            let hedge_count = harness.offer_searches(entry, 200, 1000, FORWARD_HEDGES).await;
            assert!(hedge_count > 0 || fault != "pause", "no search was sent to the paused owner");
            owner.host.resume();
            network.heal();
        });
    }
}

#[test]
fn retry_of_a_mass_deletion_succeeds_if_the_owner_learns_of_a_split_first() {
    const TIMEOUT: Duration = Duration::from_secs(20);
    run_scenario_on(0..3, create_cluster(6, 3, SlotMode::Always), (2, 3), async |harness| {
        let members = harness.cluster.list_members();
        let delete_all = async |index: u64| {
            harness.sleep_millis(index).await;
            let selection =
                SearchRequest { filter: Some(Filter::And(Vec::new())), timeout: TIMEOUT, ..Default::default() };
            let request = DeletionRequest { selection, is_dry_run: false };
            let scope = RequestScope { request_id: Some([1; 16]), api_key_id: None };
            let delete = async |node: Node| node.with_scope(scope).delete_by_query("main", request).await;
            members[index as usize % members.len()].call(TIMEOUT, delete).await.unwrap().map(|it| it.deleted_count)
        };
        assert_eq!(delete_all(0).await, Ok(0));
        harness.load_tickets().await;
        harness.cluster.simulation.get_network().set_conditions(create_link(2000));
        let split = async {
            harness.sleep_millis(20).await;
            harness.split_shard(0, TIMEOUT).await.unwrap();
        };
        let (results, ()) = futures::join!(join_all((0..200).map(delete_all)), split);
        assert!(results.iter().all(|result| *result == Ok(0)), "{:?}", results.iter().find(|it| **it != Ok(0)));
        harness.assert_tickets(0..TICKET_COUNT).await;
    });
}

#[test]
fn slots_are_used_only_at_a_high_rate_and_then_save_frames() {
    run_scenario_on(0..1, create_cluster(12, 1, SlotMode::Automatic), (12, 1), async |harness| {
        harness.load_tickets().await;
        let (members, network) = (harness.cluster.list_members(), harness.cluster.simulation.get_network());
        let mut frames_per_search = Vec::new();
        for (latency_us, interval_us, is_expected) in
            [(100, 2000, false), (100, 300, true), (2000, 300, true), (2000, 4000, false)]
        {
            network.set_conditions(create_link(latency_us));
            harness.offer_searches(&members, 1_600_000 / interval_us, interval_us, FORWARDED).await;
            let frame_count = network.get_sent_frame_count();
            let forwarded_count = harness.offer_searches(&members, 200, interval_us, FORWARDED).await;
            assert_eq!(forwarded_count > 0, is_expected, "latency_us is {latency_us} and interval_us is {interval_us}");
            frames_per_search.push((network.get_sent_frame_count() - frame_count) / 200);
        }
        assert!(frames_per_search[2] * 2 < frames_per_search[0], "frames_per_search is {frames_per_search:?}");
    });
}

#[test]
fn sudden_delay_of_all_searches_causes_few_hedges() {
    run_scenario_on(0..1, create_cluster(12, 1, SlotMode::Always), (12, 1), async |harness| {
        harness.load_tickets().await;
        let entry = &harness.cluster.list_members()[..1];
        harness.offer_searches(entry, 100, 1000, FORWARDED).await;
        harness.cluster.simulation.get_network().set_conditions(create_link(30_000));
        let hedge_count = harness.offer_searches(entry, 400, 50, FORWARD_HEDGES).await;
        assert!(hedge_count < 100, "hedge_count is {hedge_count}");
        harness.cluster.simulation.get_network().set_conditions(create_link(100));
    });
}

#[test]
fn stall_beyond_half_of_the_timeout_does_not_double_the_searches() {
    run_scenario_on(0..4, create_cluster(12, 1, SlotMode::Always), (12, 1), async |harness| {
        harness.load_tickets().await;
        let entry = &harness.cluster.list_members()[..1];
        harness.offer_searches(entry, 100, 1000, FORWARDED).await;
        harness.cluster.simulation.get_network().set_conditions(create_link(85_000));
        let hedge_count = harness.offer_searches(entry, 400, 50, FORWARD_HEDGES).await;
        assert!(hedge_count < 200, "hedge_count is {hedge_count}");
        harness.cluster.simulation.get_network().set_conditions(create_link(100));
    });
}

#[test]
fn search_whose_response_is_too_large_to_pass_on_succeeds() {
    run_scenario_on(0..1, create_cluster(3, 0, SlotMode::Always), (2, 3), async |harness| {
        let entry = &harness.cluster.list_members()[..1];
        let status = "-".repeat(700_000);
        harness.commit(&entry[0], (0..TICKET_COUNT).map(|id| create_put(id, &status))).await;
        harness.converge().await;
        assert!(harness.offer_searches(entry, 6, 4000, FORWARDED).await > 0);
    });
}

#[test]
fn small_zone_uses_no_slots() {
    run_scenario_on(0..1, create_cluster(4, 1, SlotMode::Automatic), (4, 1), async |harness| {
        harness.load_tickets().await;
        harness.cluster.simulation.get_network().set_conditions(create_link(2000));
        assert_eq!(harness.offer_searches(&harness.cluster.list_members(), 2500, 300, FORWARDED).await, 0);
    });
}

#[test]
fn searches_are_diverted_from_a_node_only_while_it_is_slow() {
    run_scenario_on(0..1, create_cluster(16, 2, SlotMode::Never), (16, 2), async |harness| {
        harness.load_tickets().await;
        let (members, network) = (harness.cluster.list_members(), harness.cluster.simulation.get_network());
        network.set_conditions(create_link(100));
        for (latency_us, expected_counts) in [(100, 0..1), (4000, 0..1), (15_000, 90..101), (100, 0..1)] {
            network.set_link_conditions(&members[2].host, &members[0].host, create_link(latency_us));
            // A recovery is measured, and needs no observation to expire.
            harness.offer_searches(&members[..1], 20, 5000, DIVERTED).await;
            let diverted_count = harness.offer_searches(&members[..1], 100, 5000, DIVERTED).await;
            assert!(expected_counts.contains(&diverted_count), "{diverted_count} are diverted at {latency_us} us");
        }
    });
}

/// Each owner would need a hedge to find that out by itself, and again whenever its observation has expired.
#[test]
fn owners_learn_from_each_other_that_a_node_is_slow() {
    run_scenario_on(0..2, create_cluster(36, 3, SlotMode::Automatic), (36, 3), async |harness| {
        harness.load_tickets().await;
        let (members, network) = (harness.cluster.list_members(), harness.cluster.simulation.get_network());
        let zone = Vec::from_iter(members.iter().step_by(3).cloned());
        let (slow_node, entry_nodes) = zone.split_last().unwrap();
        network.set_conditions(create_link(100));
        harness.offer_searches(entry_nodes, 300, 300, FORWARDED).await;
        slow_node.host.pause();
        // Each of the 11 other owners has two turns, with 13 searches each.
        let hedge_count = harness.offer_searches(entry_nodes, 320, 300, "raftsearch_search_hedges_total").await;
        assert!((1..11 * 13).contains(&hedge_count), "hedge_count is {hedge_count}");
        slow_node.host.resume();
    });
}

#[test]
fn searches_that_miss_their_slot_join_that_of_another_owner() {
    run_scenario_on(0..2, create_cluster(12, 1, SlotMode::Automatic), (12, 1), async |harness| {
        harness.load_tickets().await;
        let (members, network) = (harness.cluster.list_members(), harness.cluster.simulation.get_network());
        let latency = Duration::from_micros(200)..=Duration::from_micros(2000);
        network.set_conditions(LinkConditions { latency, ..LinkConditions::default() });
        harness.offer_searches(&members, 3000, 100, FORWARDED).await;
        let late_count = harness.get_counter(LATE);
        let batch_count = harness.offer_searches(&members, 4000, 100, "raftsearch_search_batches_total").await;
        assert!(harness.get_counter(LATE) - late_count > 100);
        // Each of the 100 slots has two rounds, to 11 peers and to the nodes of the 4 hits.
        assert!(batch_count < 100 * (11 + 4) * 5 / 4, "batch_count is {batch_count}");
    });
}

#[test]
fn owners_that_stay_cut_off_from_the_replicas_fail_no_search() {
    run_scenario_on(0..1, create_cluster(6, 3, SlotMode::Always), (6, 3), async |harness| {
        harness.load_tickets().await;
        let (hosts, network) = (harness.cluster.list_hosts(), harness.cluster.simulation.get_network());
        network.partition(&[2, 5].map(|index| hosts[index].clone()), &[1, 3, 4].map(|index| hosts[index].clone()));
        harness.sleep_millis(5000).await;
        harness.offer_searches(&harness.cluster.list_members()[..1], 4000, 1000, FORWARDED).await;
        network.heal();
    });
}

#[test]
fn a_forwarded_search_names_only_the_unreachable_shard() {
    run_scenario_on(0..1, create_cluster(6, 1, SlotMode::Always), (6, 1), async |harness| {
        harness.load_tickets().await;
        harness.isolate_node(6);
        let search = async |index: u64| {
            harness.sleep_millis(3 * index).await;
            let result = harness.search(&harness.cluster.get_member(1), create_search(Consistency::Validated)).await;
            assert_eq!(result.unwrap().unwrap_err().unreachable_shards.len(), 1);
        };
        join_all((0..1500).map(search)).await;
        harness.cluster.simulation.get_network().heal();
    });
}

#[test]
fn a_local_page_reuses_the_grouping_of_a_forwarded_one() {
    run_scenario_on(0..1, create_cluster(3, 0, SlotMode::Always), (3, 3), async |harness| {
        harness.load_tickets().await;
        let member = harness.cluster.get_member(1);
        for index in 0..20 {
            let request = SearchRequest {
                text: Some(format!("ticket {index}")),
                vector: Some(vec![1.0, 0.0].into()),
                exact: false,
                limit: 2,
                ..create_search(Consistency::Local)
            };
            harness.find_hits(&member, request.clone()).await;
            // A search with less than 200 ms is never forwarded.
            let timeout = Duration::from_millis(190);
            harness.find_hits(&member, SearchRequest { offset: 2, timeout, ..request }).await;
        }
        assert!(harness.get_counter(FORWARDED) > 0);
        assert_eq!(harness.get_counter("raftsearch_search_reused_groupings_total"), 20);
    });
}
