//! Reactions to slowness stay within their budgets, so that a cluster recovers while its load continues.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{Change, Consistency, Content, Error, ErrorCode, Operation, SearchRequest, Text, WriteOptions};
use raftsearch_node::{Node, Tuning};
use raftsearch_simulation::{LinkConditions, NetworkCapacity, Simulation};
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::harness::*;
use crate::split_support;

const NODE_COUNT: u64 = 36;
const COLLECTION: (u32, u32) = (NODE_COUNT as u32, 3);
const TICKET_COUNT: usize = 10;
const REQUESTS_PER_SECOND: u32 = 400;
/// One of this many requests is a write.
const WRITE_INTERVAL: usize = 5;
const SECOND: Duration = Duration::from_secs(1);

/// The latency of a request that has succeeded, or its error.
type Outcome = Result<Duration, ErrorCode>;

fn create_cluster(simulation: Simulation) -> Cluster {
    Cluster::new(simulation, NODE_COUNT, 3, Tuning::default())
}

fn select_seconds(outcomes: &[Outcome], seconds: Range<usize>) -> &[Outcome] {
    &outcomes[seconds.start * REQUESTS_PER_SECOND as usize..seconds.end * REQUESTS_PER_SECOND as usize]
}

impl Harness<'_> {
    /// Starts searches and writes at a fixed rate through all nodes, and returns their outcomes in that order.
    async fn offer_load(&self, second_count: u32) -> Vec<Outcome> {
        let (members, simulation) = (self.cluster.list_members(), &self.cluster.simulation);
        let send_request = async |index: usize| {
            simulation.sleep(SECOND * index as u32 / REQUESTS_PER_SECOND).await;
            let (member, start_time) = (&members[index % members.len()], simulation.get_elapsed());
            let result = if index.is_multiple_of(WRITE_INTERVAL) {
                // The searches find none of these documents, so they cost the same throughout.
                let content = Content { text: Some(Text::Plain("note".into())), ..Content::default() };
                let operation = Operation { change: Change::Put(content), ..create_delete(TICKET_COUNT + index) };
                self.write(member, operation, WriteOptions::default()).await.unwrap().map(drop)
            } else {
                let request = SearchRequest { limit: 10, ..create_search(Consistency::Validated) };
                self.search(member, request).await.unwrap().map(drop)
            };
            result.map(|()| simulation.get_elapsed() - start_time).map_err(|error| error.code)
        };
        join_all((0..(second_count * REQUESTS_PER_SECOND) as usize).map(send_request)).await
    }

    /// Measures the frame rate for a second. Then sets the capacity to each multiple of that rate in turn, for a second.
    async fn limit_capacity(&self, multiples: &[f64], max_queue_delay: Duration) {
        let network = self.cluster.simulation.get_network();
        let initial_count = network.get_sent_frame_count();
        self.sleep_millis(1000).await;
        let steady_rate = (network.get_sent_frame_count() - initial_count) as f64;
        for multiple in multiples {
            network.set_capacity(Some(NetworkCapacity { frames_per_second: multiple * steady_rate, max_queue_delay }));
            self.sleep_millis(1000).await;
        }
    }
}

/// For one second the network carries 0.3 times the steady frame rate, and then twice that rate. Five seconds later, 99% of
/// the requests must succeed within 100 ms.
fn check_recovery(max_queue_delay: Duration) {
    run_scenario_on(0..1, create_cluster, COLLECTION, async |harness| {
        harness.commit(&harness.cluster.get_member(1), (0..TICKET_COUNT).map(|id| create_put(id, "open"))).await;
        harness.sleep_millis(2000).await;
        let (outcomes, ()) =
            futures::join!(harness.offer_load(9), harness.limit_capacity(&[0.3, 2.0], max_queue_delay));
        let outcomes = select_seconds(&outcomes, 7..9);
        let timely_count = outcomes.iter().flatten().filter(|&&latency| latency < SECOND / 10).count();
        assert!(timely_count * 100 >= outcomes.len() * 99, "{timely_count} of {} requests are timely", outcomes.len());
        harness.cluster.simulation.get_network().set_capacity(None);
    });
}

#[test]
fn cluster_recovers_under_load_from_congestion_that_drops_frames() {
    check_recovery(Duration::from_millis(15));
}

#[test]
fn cluster_recovers_under_load_from_congestion_that_delays_frames() {
    check_recovery(Duration::from_millis(500));
}

/// The network drops the frames above a rate that searches in time slots stay far below, but searches without them exceed.
#[test]
#[should_panic(expected = "searches have failed")]
fn known_issue_sudden_start_on_a_network_that_drops_frames_fails_no_search() {
    const SEARCH_COUNT: u32 = 12_000;
    const INTERVAL: Duration = Duration::from_micros(125);
    run_scenario_on(
        0..1,
        |it| Cluster::new(it, 24, 2, Tuning::default()),
        (24, 2),
        async |harness| {
            harness.commit(&harness.cluster.get_member(1), (0..TICKET_COUNT).map(|id| create_put(id, "open"))).await;
            let (simulation, network) = (&harness.cluster.simulation, harness.cluster.simulation.get_network());
            network
                .set_conditions(LinkConditions { latency: SECOND / 2000..=SECOND / 500, ..LinkConditions::default() });
            network.set_capacity(Some(NetworkCapacity { frames_per_second: 60_000.0, max_queue_delay: SECOND / 200 }));
            harness.sleep_millis(2000).await;
            let zone = Vec::from_iter(harness.cluster.list_members().into_iter().step_by(2));
            let search = async |index: u32| {
                simulation.sleep(INTERVAL * index).await;
                let request = SearchRequest { limit: 10, ..create_search(Consistency::Validated) };
                harness.search(&zone[index as usize % zone.len()], request).await.unwrap().err()
            };
            let initial_count = network.get_sent_frame_count();
            let errors = Vec::from_iter(join_all((0..SEARCH_COUNT).map(search)).await.into_iter().flatten());
            let frame_count = network.get_sent_frame_count() - initial_count;
            assert!(
                errors.is_empty(),
                "searches have failed: {} with {frame_count} frames, such as {:?}",
                errors.len(),
                [&errors[0], &errors[errors.len() / 2]]
            );
            network.set_capacity(None);
        },
    );
}

#[test]
fn dead_zone_is_dialed_within_the_budget_and_reconnects_at_once() {
    run_scenario_on(0..1, create_cluster, (3, 3), async |harness| {
        let (members, network) = (harness.cluster.list_members(), harness.cluster.simulation.get_network());
        let zone = Vec::from_iter(members.iter().step_by(3));
        zone.iter().for_each(|member| member.host.kill());
        let outage =
            join_all(zone.iter().map(|member| harness.cluster.keep_stopped(member, harness.sleep_millis(5000))));
        let count_attempts = async {
            harness.sleep_millis(4000).await;
            let initial_count = network.get_connection_attempt_count();
            harness.sleep_millis(1000).await;
            (network.get_connection_attempt_count() - initial_count) / (members.len() - zone.len()) as u64
        };
        let (_, attempt_count) = futures::join!(outage, count_attempts);
        assert!(attempt_count <= 60, "each live node made {attempt_count} connection attempts in a second");
        harness.sleep_millis(500).await;
        for member in &members {
            let node = member.get_node().unwrap();
            let peers = node.get_multiraft().unwrap().get_transport().list_connected_peers();
            assert_eq!(peers.len(), members.len() - 1, "node {} is connected to {peers:?}", member.id);
        }
    });
}

#[test]
fn isolated_node_reports_no_overload_under_ordinary_load() {
    run_scenario(0..1, (1, 3), async |harness| {
        let member = harness.cluster.get_member(1);
        harness.commit(&member, [create_put(0, "open")]).await;
        harness.isolate_node(1);
        let send_search = async |index: u64| {
            harness.sleep_millis(index).await;
            harness.search(&member, create_search(Consistency::Linearizable)).await.unwrap().unwrap_err().code
        };
        let codes = join_all((0..2000).map(send_search)).await;
        let refusal_count = codes.iter().filter(|&&code| code == ErrorCode::Overloaded).count();
        assert_eq!(refusal_count, 0, "{refusal_count} searches are overloaded");
        harness.cluster.simulation.get_network().heal();
    });
}

/// Sends 1,500 requests/s to a node that is in a minority of two for `outage_ms`, and for 1 s afterward.
fn check_minority_reports_no_overload(outage_ms: u64, send_request: impl AsyncFn(&SimulatedNode) -> Option<Error>) {
    let create_cluster = |simulation| Cluster::new(simulation, 5, 0, Tuning::create_for_simulation());
    run_scenario_on(0..1, create_cluster, (3, 5), async |harness| {
        let (member, hosts) = (harness.cluster.get_member(1), harness.cluster.list_hosts());
        harness.commit(&member, [create_put(0, "open")]).await;
        harness.cluster.simulation.get_network().partition(&hosts[..2], &hosts[2..]);
        let send_at = async |index: u64| {
            harness.sleep_millis(index * 2 / 3).await;
            send_request(&member).await.filter(|error| error.code == ErrorCode::Overloaded).map(|error| (index, error))
        };
        let heal = async {
            harness.sleep_millis(outage_ms).await;
            harness.cluster.simulation.get_network().heal();
        };
        let (refusals, ()) = futures::join!(join_all((0..(outage_ms + 1000) * 3 / 2).map(send_at)), heal);
        let refusals = Vec::from_iter(refusals.into_iter().flatten());
        assert!(refusals.is_empty(), "{} refusals, the first {:?}", refusals.len(), refusals[0]);
    });
}

#[test]
fn searches_that_time_out_after_a_reconnection_are_no_overload() {
    for consistency in [Consistency::Validated, Consistency::Linearizable] {
        check_minority_reports_no_overload(2_500, async |member| {
            let search = async move |node: Node| node.search("main", create_search(consistency)).await;
            split_support::call_node(member, search).await.err()
        });
    }
}

#[test]
fn writes_that_wait_for_a_majority_get_no_other_write_refused() {
    check_minority_reports_no_overload(2_500, async |member| {
        let write = async |node: Node| node.write("main", create_delete(1), WriteOptions::default()).await;
        split_support::call_node(member, write).await.err()
    });
}

#[test]
fn reads_of_a_lost_shard_get_no_request_of_another_shard_refused() {
    run_scenario(0..1, (1, 3), async |harness| {
        harness.create_tenant_collection(3, 1).await;
        // With few tenants, the fairness between them would hide the waiting reads.
        let member = harness.cluster.get_member(1);
        let tokens = split_support::put_tickets(&member, 0..2000, "open").await;
        let shards = split_support::list_shards(&member).await;
        let lost_shard = shards.iter().find(|shard| shard.replicas[0].node == 3).unwrap().shard;
        harness.isolate_node(3);
        harness.sleep_millis(3000).await;
        let read = async |index: usize| {
            harness.sleep_millis(index as u64).await;
            let id = index % tokens.len();
            let (key, timeout) = (split_support::create_tenant_key(id), Duration::from_secs(10));
            let read = async move |node: Node| match index % 3 {
                0 => node.get_document(split_support::NAME, key, timeout).await.map(drop),
                _ => {
                    let request =
                        SearchRequest { tenant: key.tenant, timeout, ..create_search(Consistency::Validated) };
                    node.search(split_support::NAME, request).await.map(drop)
                }
            };
            let result = split_support::call_node(&member, read).await;
            assert_eq!(result.is_ok(), tokens[id].shard != lost_shard, "{result:?}");
        };
        join_all((0..6000).map(read)).await;
        harness.cluster.simulation.get_network().heal();
    });
}

/// One of three zones is lost, and node 2 has too little CPU time to search for all of its clients. Node 3 has enough.
#[test]
fn slow_survivor_of_a_zone_loss_leaves_searches_to_the_other_zone() {
    let create_cluster = |simulation| Cluster::new(simulation, 3, 3, Tuning::default());
    run_scenario_on(0..1, create_cluster, (3, 3), async |harness| {
        let [lost, slow, healthy] = [1, 2, 3].map(|node| harness.cluster.get_member(node));
        harness.commit(&healthy, [create_put(0, "open")]).await;
        lost.host.kill();
        let offer_searches = async {
            harness.sleep_millis(2000).await;
            slow.host.set_task_delay(0.5, Duration::from_millis(40));
            for member in [&healthy, &slow] {
                let send_search = async |index: u64| {
                    harness.sleep_millis(index * 2 / 3).await;
                    harness.search(member, create_search(Consistency::Validated)).await
                };
                let results = join_all((0..6000).map(send_search)).await;
                let refusal_count = results.iter().filter(|result| !matches!(result, Some(Ok(_)))).count();
                assert_eq!(refusal_count, 0, "{refusal_count} searches through node {} are overloaded", member.id);
            }
            slow.host.set_task_delay(0.0, Duration::ZERO);
        };
        harness.cluster.keep_stopped(&lost, offer_searches).await;
    });
}
