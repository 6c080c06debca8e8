//! What searches and conditional writes see.

use std::time::Duration;

use raftsearch_model::{Change, Consistency, ErrorCode, Operation, SearchRequest, WriteOptions};
use raftsearch_routing::ShardMap;
use raftsearch_runtime::Pool;

use crate::harness::*;

/// <https://github.com/elastic/elasticsearch/issues/1063>
#[test]
fn search_with_a_token_reflects_the_write_or_fails() {
    run_scenario(0..3, (1, 3), async |harness| {
        let [leader, follower, _] = harness.list_roles().await;
        let create_request = |token| SearchRequest { tokens: vec![token], ..create_search(Consistency::Local) };
        let stall = Duration::from_secs(5);
        follower.host.set_pool_latency(Pool::Background, stall..=stall);
        for id in 0..15 {
            let token = harness.commit(&leader, [create_put(id, "open")]).await;
            assert_eq!(list_ids(&harness.find_hits(&follower, create_request(token)).await), Vec::from_iter(0..=id));
        }
        follower.host.set_pool_latency(Pool::Background, Duration::ZERO..=Duration::ZERO);

        harness.cluster.isolate_member(&follower);
        let token = harness.commit(&leader, [create_put(15, "open")]).await;
        let error = harness.search(&follower, create_request(token)).await.unwrap().unwrap_err();
        assert_eq!((error.code, error.unreachable_shards), (ErrorCode::TokenNotReached, vec![0]));
        harness.cluster.simulation.get_network().heal();
        assert_eq!(harness.find_hits(&follower, create_request(token)).await.len(), 16);
    });
}

/// <https://github.com/milvus-io/milvus/issues/38947>
#[test]
fn tickets_that_are_closed_and_reopened_appear_once_and_in_one_version() {
    run_scenario(0..1, (2, 3), async |harness| {
        let members = harness.cluster.list_members();
        for (round, status) in ["open", "closed"].into_iter().cycle().take(6).enumerate() {
            let mut tokens = Vec::new();
            for id in 0..200 {
                tokens.push(harness.commit(&members[id % 3], [create_put(id, status)]).await);
            }
            let request =
                SearchRequest { vector: Some(vec![1.0, 0.0].into()), tokens, ..create_search(Consistency::Validated) };
            let hits = harness.find_hits(&members[round % 3], request).await;
            assert_eq!(list_ids(&hits), Vec::from_iter(0..200));
            let expected = create_put(0, status).change;
            assert!(hits.into_iter().all(|hit| Change::Put(hit.document.content) == expected));
        }
    });
}

/// <https://github.com/qdrant/qdrant/issues/2749>
#[test]
fn exactly_one_of_two_writes_with_the_same_expected_version_succeeds_across_a_leader_change() {
    run_scenario(0..2, (1, 3), async |harness| {
        for crash_delay_us in (0..3000).step_by(250) {
            let [leader, first, second] = harness.list_roles().await;
            let version = harness.commit(&leader, [create_put(0, "open")]).await.index;
            let write = async |member, status: &str| {
                let operation = Operation { if_version: Some(version.into()), ..create_put(0, status) };
                harness.write(member, operation, WriteOptions::default()).await.unwrap().map_err(|error| error.code)
            };
            let crash = async {
                harness.cluster.simulation.sleep(Duration::from_micros(crash_delay_us)).await;
                leader.host.cut_power();
            };
            let (first_result, second_result, ()) =
                futures::join!(write(&first, "open"), write(&second, "closed"), crash);
            let errors: Vec<_> = [first_result, second_result].into_iter().filter_map(Result::err).collect();
            assert_eq!(errors, [ErrorCode::VersionConflict]);
            harness.converge().await;
        }
    });
}

/// <https://github.com/elastic/elasticsearch/issues/27435>
#[test]
fn search_names_the_shard_whose_replicas_are_all_stopped() {
    run_scenario(0..3, (3, 1), async |harness| {
        let [owner, other, _] = harness.list_roles().await;
        harness.commit(&other, (0..30).map(|id| create_put(id, "open"))).await;
        owner.host.kill();
        let searches = async {
            let error = harness.search(&other, create_search(Consistency::Validated)).await.unwrap().unwrap_err();
            assert_eq!((error.code, error.unreachable_shards), (ErrorCode::ShardsUnreachable, vec![0]));
            let request = SearchRequest { allow_partial: true, ..create_search(Consistency::Validated) };
            let response = harness.search(&other, request).await.unwrap().unwrap();
            assert_eq!(response.unreachable_shards, [0]);
            let expected_ids = (0..30).filter(|&id| ShardMap::create_hashed(3).find_shard(&create_key(id)) != 0);
            assert_eq!(list_ids(&response.hits), Vec::from_iter(expected_ids));
        };
        harness.cluster.keep_stopped(&owner, searches).await;
        harness.assert_tickets(0..30).await;
    });
}
