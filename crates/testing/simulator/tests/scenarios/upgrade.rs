//! Requests and reindexes across a rise of the cluster version.

use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{
    Change, ChangesRequest, Consistency, Content, ErrorCode, ExpectedVersion, FeedStart, FormatVersion, Operation,
    ReindexRequest, Result, SearchRequest, Syntax, Text, WriteOptions,
};
use raftsearch_node::{Node, SlotMode, Tuning};
use raftsearch_runtime::Pool;
use raftsearch_simulation::{LinkConditions, Simulation};
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::bulk::{COLLECTION, create_collection};
use crate::harness::*;

const TIMEOUT: Duration = Duration::from_secs(40);

fn create_held_cluster(simulation: Simulation) -> Cluster {
    Cluster::with_held_version(simulation, 3, 0, Tuning::create_for_simulation(), Some(FormatVersion::V5))
}

fn run_held_scenario(scenario: impl AsyncFn(&Harness)) {
    run_scenario_on(0..2, create_held_cluster, (1, 3), scenario);
}

/// Raises the cluster version, and cuts the link from the metadata `leader` to `stale` before the entry can cross it.
/// `stale` still reaches a shard that another node leads.
async fn upgrade_without(harness: &Harness<'_>, leader: &SimulatedNode, stale: &SimulatedNode) {
    let last_entry = get_metadata_replica(leader).get_last_term_and_index();
    let cut_link = async {
        while get_metadata_replica(leader).get_last_term_and_index() == last_entry {
            harness.cluster.simulation.sleep(Duration::from_micros(5)).await;
        }
        let network = harness.cluster.simulation.get_network();
        network.partition(std::slice::from_ref(&leader.host), std::slice::from_ref(&stale.host));
    };
    let upgrade = leader.call(TIMEOUT, async |node: Node| node.finish_upgrade().await);
    futures::join!(upgrade, cut_link).0.unwrap().unwrap();
}

/// Writes a ticket that [`count_notes`] finds.
async fn write_ticket_with_note(harness: &Harness<'_>, member: &SimulatedNode) {
    let text = Some(Text::Fields(vec![("note".into(), "open".into())]));
    let put = Operation { change: Change::Put(Content { text, ..Content::default() }), ..create_delete(1) };
    harness.commit(member, [create_put(0, "open"), put]).await;
    harness.converge().await;
}

/// Counts the hits of `note:*`. The history's oracle has no such syntax, so the search is not recorded.
async fn count_notes(member: &SimulatedNode, consistency: Consistency) -> Option<Result<usize>> {
    let mut request = SearchRequest { text: Some("note:*".into()), ..create_search(consistency) };
    request.text_options.syntax = Syntax::Query;
    member.call(TIMEOUT, async |node: Node| Ok(node.search("main", request).await?.hits.len())).await
}

#[test]
fn a_bulk_request_with_a_refused_line_keeps_its_results() {
    run_held_scenario(async |harness| {
        let [member, _] = create_collection(harness).await;
        let create_patch = || {
            let text = Some(Text::Fields(Vec::new()));
            Operation {
                change: Change::Patch(Content { text, vector: Some(vec![1.0; 2].into()), ..Content::default() }),
                ..create_delete(0)
            }
        };
        let write_bulk = move |node: Node| async move {
            let options = WriteOptions { idempotency_key: Some("key".into()), ..WriteOptions::default() };
            let lines = vec![
                Operation { change: Change::Put(Content::default()), ..create_delete(0) },
                create_patch(),
                create_put(1, "open"),
            ];
            let results = node.write_bulk(COLLECTION, lines, options).await.unwrap();
            Vec::from_iter(results.into_iter().map(|result| result.map_err(|error| error.code)))
        };
        let results = member.call(TIMEOUT, write_bulk).await.unwrap();
        assert!(matches!(results[..], [Ok(_), Err(ErrorCode::InvalidRequest), Ok(_)]), "{results:?}");
        harness.cluster.wait_until_upgraded().await.unwrap();
        assert_eq!(member.call(TIMEOUT, write_bulk).await.unwrap(), results);
    });
}

#[test]
fn retired_shards_do_not_delay_the_end_of_an_upgrade() {
    run_held_scenario(async |harness| {
        harness.commit(&harness.cluster.get_member(1), (0..10).map(|id| create_put(id, "open"))).await;
        let request = ReindexRequest { shards: Some(2), ..ReindexRequest::default() };
        harness.begin_reindex(&request).await.unwrap();
        harness.finish_reindex(&request, TIMEOUT).await.unwrap();
        harness.cluster.wait_until_upgraded().await.unwrap();
        harness.assert_tickets(0..10).await;
    });
}

#[test]
fn a_feed_cursor_from_right_after_the_upgrade_does_not_expire() {
    run_held_scenario(async |harness| {
        let [member, _] = create_collection(harness).await;
        let read_changes = |node: Node, start| async move {
            node.read_changes(COLLECTION, ChangesRequest { start, ..ChangesRequest::default() }).await.unwrap().cursor
        };
        let upgrade = move |node: Node| async move {
            node.finish_upgrade().await.unwrap();
            read_changes(node, FeedStart::Now).await
        };
        let cursor = member.call(TIMEOUT, upgrade).await.unwrap();
        // The next leader appends an entry.
        harness.cluster.list_hosts().iter().for_each(|host| host.cut_power());
        harness.converge().await;
        member.call(TIMEOUT, |node| read_changes(node, FeedStart::Cursor(cursor))).await.unwrap();
    });
}

#[test]
fn a_node_that_missed_the_upgrade_accepts_a_conditional_write() {
    for shard_count in 1..6 {
        run_scenario_on(0..1, create_held_cluster, (shard_count, 3), async |harness| {
            let [leader, stale, _] = harness.list_metadata_roles();
            let delete = |node: Node, if_version| async move {
                node.write("main", Operation { if_version, ..create_delete(0) }, WriteOptions::default()).await
            };
            let token = harness.commit(&leader, [create_put(0, "open")]).await;
            upgrade_without(harness, &leader, &stale).await;
            let result = stale.call(TIMEOUT, |node| delete(node, Some(ExpectedVersion::Token(token)))).await;
            result.unwrap().unwrap();
            harness.cluster.simulation.get_network().heal();
        });
    }
}

#[test]
fn a_node_that_lags_behind_the_rise_from_version_4_refuses_no_request_for_its_version() {
    for seed in 0..3 {
        let tuning = Tuning::create_for_simulation();
        let cluster = Cluster::with_held_version(Simulation::new(seed), 3, 0, tuning, Some(FormatVersion::V4));
        cluster.run(async {
            cluster.simulation.sleep(Duration::from_secs(3)).await;
            let leader = get_metadata_replica(&cluster.get_member(1)).get_leader().unwrap();
            let [leader, lagging] = [leader, leader % 3 + 1].map(|id| cluster.get_member(id));
            let list_collections = async |node: Node| node.list_collections().await;
            let error = lagging.call(TIMEOUT, list_collections).await.unwrap().unwrap_err();
            assert!(error.message.contains("version"), "{error:?}");

            let latency = Duration::from_millis(50);
            let conditions = LinkConditions { latency: latency..=latency, ..LinkConditions::default() };
            cluster.simulation.get_network().set_link_conditions(&leader.host, &lagging.host, conditions);
            let get_version = |member: &SimulatedNode| member.get_node().unwrap().get_cluster_version().unwrap();
            let list_after_rise = async {
                while get_version(&leader) == FormatVersion::V4 {
                    cluster.simulation.sleep(Duration::from_millis(1)).await;
                }
                assert_eq!(get_version(&lagging), FormatVersion::V4);
                lagging.call(TIMEOUT, list_collections).await.unwrap()
            };
            let upgrade = leader.call(TIMEOUT, async |node: Node| node.finish_upgrade().await);
            assert_eq!(futures::join!(list_after_rise, upgrade).0, Ok(Vec::new()));
        });
        assert_eq!(cluster.list_violations(), []);
    }
}

#[test]
fn a_slot_owner_that_missed_the_upgrade_scores_no_search_of_an_upgraded_node() {
    let create_cluster = |simulation| {
        let tuning = Tuning { slot_mode: SlotMode::Always, ..Tuning::create_for_simulation() };
        Cluster::with_held_version(simulation, 3, 0, tuning, Some(FormatVersion::V5))
    };
    run_scenario_on(0..1, create_cluster, (3, 3), async |harness| {
        let [leader, entry, stale] = harness.list_metadata_roles();
        write_ticket_with_note(harness, &leader).await;
        upgrade_without(harness, &leader, &stale).await;
        harness.sleep_millis(100).await;
        let mut hit_counts = Vec::new();
        for _ in 0..30 {
            hit_counts.push(count_notes(&entry, Consistency::Local).await.unwrap().unwrap());
            harness.sleep_millis(1).await;
        }
        let versions = [&entry, &stale].map(|member| member.get_node().unwrap().get_cluster_version().unwrap());
        assert_eq!(versions, [FormatVersion::LATEST, FormatVersion::V5]);
        assert_eq!(hit_counts, [1; 30]);
        harness.cluster.simulation.get_network().heal();
    });
}

#[test]
fn a_node_that_missed_the_upgrade_ranks_no_search_by_the_previous_version() {
    run_held_scenario(async |harness| {
        let [leader, _, stale] = harness.list_metadata_roles();
        write_ticket_with_note(harness, &leader).await;
        let count_hits = async |member| count_notes(member, Consistency::Local).await.unwrap().unwrap();
        assert_eq!(count_hits(&stale).await, 1);
        upgrade_without(harness, &leader, &stale).await;
        let error = count_notes(&stale, Consistency::Local).await.unwrap().unwrap_err();
        assert_eq!(error.code, ErrorCode::NoQuorum);
        assert!(error.message.contains("whether the cluster version has risen"), "{error:?}");
        // Any other search has the same result at both versions.
        assert_eq!(list_ids(&harness.find_hits(&stale, create_search(Consistency::Local)).await), [0]);
        harness.cluster.simulation.get_network().heal();
        assert_eq!([count_hits(&stale).await, count_hits(&leader).await], [1, 1]);
    });
}

#[test]
fn a_drained_node_that_missed_the_upgrade_ranks_no_search_by_the_previous_version() {
    let create_cluster = |simulation| {
        Cluster::with_held_version(simulation, 4, 0, Tuning::create_for_simulation(), Some(FormatVersion::V5))
    };
    run_scenario_on(0..4, create_cluster, (2, 3), async |harness| {
        let (cluster, [member, drained]) = (harness.cluster, [1, 4].map(|node| harness.cluster.get_member(node)));
        write_ticket_with_note(harness, &member).await;
        // The node stores its metadata, so that it can search right after its restart.
        harness.sleep_millis(2000).await;
        drained.host.kill();
        let drain_and_upgrade = async {
            cluster.wait_until(TIMEOUT, async || cluster.drain_member(&drained).await).await.unwrap();
            // The rise falls between two of the members' periodic checks of the version.
            harness.sleep_millis(1900).await;
            let upgrade = async || {
                let result = member.call(TIMEOUT, async |node| node.finish_upgrade().await).await.unwrap();
                result.map_err(|error| error.message)
            };
            cluster.wait_until(TIMEOUT, upgrade).await.unwrap();
        };
        cluster.keep_stopped(&drained, drain_and_upgrade).await;
        // The node exits once the metadata group has committed the refusal of its registration.
        let set_log_latency = |latency| {
            (1..4).for_each(|node| cluster.get_member(node).host.set_pool_latency(Pool::Log, latency..=latency));
        };
        set_log_latency(Duration::from_millis(20));
        drained.start();
        let searches = join_all((0..300).map(async |index| {
            cluster.simulation.sleep(index * Duration::from_millis(1)).await;
            count_notes(&drained, Consistency::Validated).await
        }));
        let hit_counts = Vec::from_iter(searches.await.into_iter().flatten().flatten());
        set_log_latency(Duration::ZERO);
        assert_eq!(count_notes(&member, Consistency::Validated).await.unwrap().unwrap(), 1);
        assert!(hit_counts.iter().all(|&count| count == 1), "{hit_counts:?}");
    });
}
