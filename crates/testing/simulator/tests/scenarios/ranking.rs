//! Every replica gives the same ranking.

use std::time::Duration;

use raftsearch_model::{Change, Consistency, Content, Hit, Operation, SearchRequest, Text, Token};
use raftsearch_node::{Node, Tuning};
use raftsearch_runtime::Pool;
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::harness::*;

/// Returns the hits of a hybrid search, after asserting that every node's own replicas give the same ones.
async fn find_hits_on_every_replica(harness: &Harness<'_>, token: Token) -> Vec<Hit> {
    // Every replica has applied the write by then, so no node turns to another.
    harness.sleep_millis(200).await;
    let request = SearchRequest {
        text: Some("ticket closed".into()),
        vector: Some(vec![1.0, 0.0].into()),
        tokens: vec![token],
        ..create_search(Consistency::Local)
    };
    let hits = harness.find_hits(&harness.cluster.get_member(1), request.clone()).await;
    for node in [2, 3] {
        assert_eq!(harness.find_hits(&harness.cluster.get_member(node), request.clone()).await, hits);
    }
    hits
}

/// <https://github.com/elastic/elasticsearch/issues/90967>
#[test]
fn scores_are_equal_whether_or_not_a_replica_has_merged() {
    run_scenario(0..3, (1, 3), async |harness| {
        let [leader, follower, _] = harness.list_roles().await;
        harness.commit(&leader, (0..20).map(|id| create_put(id, "open"))).await;
        let stall = Duration::from_secs(3);
        follower.host.set_pool_latency(Pool::Background, stall..=stall);
        let token = harness.commit(&leader, (0..15).map(|index| create_put(index % 5, "closed"))).await;
        let hits = find_hits_on_every_replica(harness, token).await;
        assert!(hits[0].keyword_score > hits[19].keyword_score);

        follower.host.set_pool_latency(Pool::Background, Duration::ZERO..=Duration::ZERO);
        harness.cluster.simulation.sleep(stall).await;
        assert_eq!(find_hits_on_every_replica(harness, token).await, hits);
    });
}

/// <https://github.com/elastic/elasticsearch/issues/101232>
#[test]
fn tied_hits_are_ordered_by_id_on_every_replica_and_after_a_restart() {
    run_scenario(0..3, (3, 3), async |harness| {
        let puts = (0..40).map(|index| create_put(index * 17 % 40, "open"));
        let token = harness.commit(&harness.cluster.get_member(1), puts).await;
        let hits = find_hits_on_every_replica(harness, token).await;
        assert_eq!(list_ids(&hits), Vec::from_iter(0..40));
        harness.cluster.list_hosts().iter().for_each(|host| host.kill());
        harness.converge().await;
        assert_eq!(find_hits_on_every_replica(harness, token).await, hits);
    });
}

#[test]
fn hybrid_pages_continue_past_the_rank_window_after_a_node_is_killed() {
    for kill_page in [1, 4] {
        run_scenario(0..3, (3, 3), async |harness| {
            let [leader, followers @ ..] = harness.list_roles().await;
            harness
                .commit(&leader, (0..40).map(|id| create_put(id, if id % 3 == 0 { "closed" } else { "open" })))
                .await;
            let first_request = SearchRequest {
                text: Some("ticket closed".into()),
                vector: Some(vec![1.0, 0.0].into()),
                limit: 6,
                rank_window: 8,
                ..create_search(Consistency::Linearizable)
            };
            let collect_ids = async |kill_page: Option<usize>| {
                let (mut request, mut ids) = (first_request.clone(), Vec::new());
                for page in 0..7 {
                    if kill_page == Some(page) {
                        leader.host.kill();
                    }
                    let hits = harness.find_hits(&followers[page % 2], request.clone()).await;
                    ids.extend(list_ids(&hits));
                    request.offset += request.limit;
                }
                ids
            };
            let mut expected_ids = collect_ids(None).await;
            assert_eq!(collect_ids(Some(kill_page)).await, expected_ids);
            expected_ids.sort_unstable();
            assert_eq!(expected_ids, Vec::from_iter(0..40));
        });
    }
}

#[test]
fn a_later_hybrid_page_reuses_the_grouping_of_another_node_and_outlives_it() {
    run_scenario(0..3, (3, 3), async |harness| {
        let [leader, first, second] = harness.list_roles().await;
        harness.commit(&leader, (0..40).map(|id| create_put(id, "open"))).await;
        let create_page = |text: &str, offset| SearchRequest {
            text: Some(text.into()),
            vector: Some(vec![1.0, 0.0].into()),
            exact: false,
            limit: 10,
            offset,
            ..create_search(Consistency::Linearizable)
        };
        let count_reuses = || harness.get_counter("raftsearch_search_reused_groupings_total");
        let mut ids = list_ids(&harness.find_hits(&first, create_page("ticket", 0)).await);
        harness.find_hits(&second, create_page("another ticket", 10)).await;
        let filter = raftsearch_model::json::decode_filter(r#"{"status": "open"}"#).ok();
        harness.find_hits(&second, SearchRequest { filter, ..create_page("ticket", 10) }).await;
        assert_eq!(count_reuses(), 0);
        ids.extend(list_ids(&harness.find_hits(&second, create_page("ticket", 10)).await));
        assert_eq!(count_reuses(), 1);
        first.host.kill();
        for offset in [20, 30] {
            ids.extend(list_ids(&harness.find_hits(&leader, create_page("ticket", offset)).await));
        }
        ids.sort_unstable();
        assert_eq!(ids, Vec::from_iter(0..40));
    });
}

#[test]
fn the_document_with_an_identifier_stays_first_if_a_replica_dies_during_its_lookup() {
    const WORDS: &str = "refund parcel delayed courier warehouse invoice damaged replacement";
    let create_cluster = |simulation| Cluster::new(simulation, 4, 0, Tuning::create_for_simulation());
    run_scenario_on(0..2, create_cluster, (1, 3), async |harness| {
        let puts = (0..40).map(|id| {
            let (text, vector) = match id {
                0 => ("a question about 48213 with many more words than others", [-1.0, 0.0]),
                1..8 => (WORDS, [1.0, 0.0]),
                _ => ("password reset", [1.0, 1.0]),
            };
            let content = Content {
                text: Some(Text::Plain(text.into())),
                vector: Some(vector.into_iter().collect()),
                ..Content::default()
            };
            Operation { key: create_key(id), change: Change::Put(content), if_version: None }
        });
        harness.commit(&harness.cluster.get_member(1), puts).await;
        let request = SearchRequest {
            text: Some(format!("{WORDS} 48213")),
            vector: Some(vec![1.0, 0.0].into()),
            limit: 3,
            rank_window: 3,
            ..create_search(Consistency::Local)
        };
        for (round, victim) in (0..64).zip(harness.cluster.list_members().iter().cycle()) {
            harness.converge().await;
            let search_repeatedly = async |member: &SimulatedNode| {
                for _ in 0..10 {
                    assert_eq!(list_ids(&harness.find_hits(member, request.clone()).await)[0], 0);
                }
            };
            let members = harness.cluster.list_members();
            let searches =
                members.iter().filter(|member| member.id != victim.id).map(|member| search_repeatedly(member));
            let kill = async {
                harness.cluster.simulation.sleep(Duration::from_micros(20 * round)).await;
                victim.host.kill();
            };
            futures::future::join(futures::future::join_all(searches), kill).await;
        }
    });
}

#[test]
fn without_leaders_a_read_lists_all_shards_and_a_local_search_finds_similar_documents() {
    run_scenario(0..1, (3, 3), async |harness| {
        let member = harness.cluster.get_member(1);
        harness.commit(&member, (0..3).map(|id| create_put(id, "open"))).await;
        harness.converge().await;
        harness.isolate_node(1);
        let read = async |node: Node| {
            let search = |consistency| {
                node.search("main", SearchRequest { similar_to: Some("000".into()), consistency, ..Default::default() })
            };
            assert_eq!(list_ids(&search(Consistency::Local).await.unwrap().hits), [1, 2]);
            assert_eq!(search(Consistency::Linearizable).await.unwrap_err().unreachable_shards, [0, 1, 2]);
            let documents =
                node.get_documents("main", (0..100).map(create_key).collect(), |_| true, Duration::from_secs(1)).await;
            assert_eq!(documents.unwrap_err().unreachable_shards, [0, 1, 2]);
        };
        member.call(Duration::from_secs(10), read).await.unwrap();
        harness.cluster.simulation.get_network().heal();
    });
}
