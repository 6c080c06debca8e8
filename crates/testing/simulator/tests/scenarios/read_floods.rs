//! Floods of reads by id. Slow links limit the cluster's capacity, because simulated CPU time is free.

use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::ErrorCode;
use raftsearch_node::Node;
use raftsearch_routing::ShardMap;
use raftsearch_runtime::MemoryUse;
use raftsearch_simulation::LinkConditions;

use crate::harness::*;

const TICKET_COUNT: usize = 100;
const SECOND: Duration = Duration::from_secs(1);
const READ_TIMEOUT: Duration = Duration::from_secs(5);

impl Harness<'_> {
    async fn load_tickets_and_limit_links(&self, bytes_per_second: u64) {
        self.commit(&self.cluster.get_member(1), (0..TICKET_COUNT).map(|id| create_put(id, "open"))).await;
        let conditions = LinkConditions { bytes_per_second: Some(bytes_per_second), ..LinkConditions::default() };
        self.cluster.simulation.get_network().set_conditions(conditions);
    }

    /// Reads the tickets `ids` through node 1, after `delay`.
    async fn send_mget(&self, ids: impl IntoIterator<Item = usize>, delay: Duration) -> Result<(), ErrorCode> {
        self.cluster.simulation.sleep(delay).await;
        let keys = Vec::from_iter(ids.into_iter().map(create_key));
        let read = async move |node: Node| node.get_documents("main", keys, |_| true, READ_TIMEOUT).await;
        self.cluster.get_member(1).call(READ_TIMEOUT, read).await.unwrap().map(drop).map_err(|error| error.code)
    }
}

#[test]
fn flood_of_mgets_is_served_at_the_capacity_and_otherwise_overloaded() {
    run_scenario(0..1, (6, 3), async |harness| {
        harness.load_tickets_and_limit_links(200_000).await;
        let measure_rate = async |count: u32, interval: Duration| {
            let start_time = harness.cluster.simulation.get_elapsed();
            let results = join_all((0..count).map(|index| harness.send_mget(0..TICKET_COUNT, interval * index))).await;
            assert_eq!(results.iter().find(|result| !matches!(result, Ok(()) | Err(ErrorCode::Overloaded))), None);
            results.iter().flatten().count() as f64
                / (harness.cluster.simulation.get_elapsed() - start_time).as_secs_f64()
        };
        let capacity = measure_rate(16, Duration::ZERO).await;
        let flood_rate = (10.0 * capacity) as u32;
        let served_rate = measure_rate(10 * flood_rate, SECOND / flood_rate).await;
        assert!(served_rate >= 0.8 * capacity, "{served_rate} of {capacity} requests/s were served");
    });
}

#[test]
fn reads_with_tokens_that_time_out_in_a_flood_are_overloaded() {
    run_scenario(0..1, (1, 3), async |harness| {
        harness.load_tickets_and_limit_links(200_000).await;
        let [_, follower, _] = harness.list_roles().await;
        let read = async |node: Node| node.get_document_and_token("main", create_key(0), SECOND / 2).await;
        let results = join_all((0..4000).map(|_| follower.call(SECOND, read))).await;
        let mut codes = Vec::from_iter(results.into_iter().filter_map(|result| Some(result.unwrap().err()?.code)));
        codes.dedup();
        assert_eq!(codes, [ErrorCode::Overloaded]);
    });
}

#[test]
fn large_result_waits_for_its_token_only_with_a_reservation() {
    run_scenario(0..1, (1, 3), async |harness| {
        let [leader, follower, _] = harness.list_roles().await;
        harness.commit(&leader, [create_put(0, &"x".repeat(200 << 10))]).await;
        let read = async |node: Node| {
            let memory = &node.get_runtime().memory;
            let other_searches = memory.charge(MemoryUse::Searches, 2 * memory.get_share_bytes(MemoryUse::Searches));
            let error = node.get_document_and_token("main", create_key(0), SECOND).await.err();
            drop(other_searches);
            (error.map(|it| it.code), node.get_document_and_token("main", create_key(0), SECOND).await.is_ok())
        };
        assert_eq!(follower.call(READ_TIMEOUT, read).await.unwrap(), (Some(ErrorCode::Overloaded), true));
    });
}

#[test]
fn mgets_of_an_unreachable_shard_get_no_other_mget_refused() {
    run_scenario(0..1, (3, 1), async |harness| {
        let shards = harness.get_shards(&harness.cluster.get_member(1)).await.unwrap();
        let local_id = (0..TICKET_COUNT)
            .find(|&id| shards[ShardMap::create_hashed(3).find_shard(&create_key(id)) as usize].leader == Some(1));
        harness.isolate_node(3);
        let send_mgets = async |index: u32| {
            let delay = SECOND * index / 80;
            futures::join!(harness.send_mget(0..TICKET_COUNT, delay), harness.send_mget([local_id.unwrap()], delay))
        };
        for results in join_all((0..500).map(send_mgets)).await {
            assert_eq!(results, (Err(ErrorCode::ShardsUnreachable), Ok(())));
        }
        harness.cluster.simulation.get_network().heal();
    });
}
