//! The change feed across replicas that are at different log indexes.

use std::collections::BTreeSet;
use std::time::Duration;

use raftsearch_model::{Change, ChangesPage, ChangesRequest, Content, ErrorCode, FeedStart, Operation, Result, Text};
use raftsearch_routing::ShardMap;
use raftsearch_runtime::Pool;
use raftsearch_simulator::SimulatedNode;

use crate::harness::*;

async fn read_changes(member: &SimulatedNode, start: FeedStart) -> Result<ChangesPage> {
    let request = ChangesRequest { start, limit: 40, ..ChangesRequest::default() };
    member.call(2 * request.timeout, |node| async move { node.read_changes("main", request).await }).await.unwrap()
}

/// Returns a put that is applied on [`Pool::Compute`].
fn create_large_put(id: usize) -> Operation {
    let content = Content { text: Some(Text::Plain(" ".repeat(256 << 10))), ..Content::default() };
    Operation { change: Change::Put(content), ..create_delete(id) }
}

#[test]
fn a_last_page_has_every_document_although_a_lagging_replica_serves_a_part() {
    run_scenario(0..1, (2, 3), async |harness| {
        let [leader, follower, third] = harness.list_roles().await;
        // One shard has more than its half of the page, so it is called twice.
        let ids =
            Vec::from_iter((0..).filter(|&id| ShardMap::create_hashed(2).find_shard(&create_key(id)) == 0).take(30));
        harness.commit(&leader, ids[..29].iter().map(|&id| create_put(id, "open"))).await;
        // The first call waits 500 ms for the follower, and then takes until 700 ms on another replica.
        let delay = Duration::from_millis(550);
        follower.host.set_pool_latency(Pool::Compute, delay..=delay);
        harness.commit(&leader, [create_large_put(ids[29])]).await;
        let replace_first = async {
            harness.sleep_millis(300).await;
            harness.commit(&leader, [create_large_put(ids[0])]).await;
            let read_delay = Duration::from_millis(200);
            [&leader, &third]
                .iter()
                .for_each(|member| member.host.set_pool_latency(Pool::Compute, read_delay..=read_delay));
            // The follower begins to apply this entry after the first delay, and only that job stays slow.
            follower.host.set_pool_latency(Pool::Compute, 4 * delay..=4 * delay);
            harness.sleep_millis(300).await;
            follower.host.set_pool_latency(Pool::Compute, Duration::ZERO..=Duration::ZERO);
        };
        let page = futures::join!(read_changes(&follower, FeedStart::default()), replace_first).0.unwrap();
        let keys = BTreeSet::from_iter(page.changes.iter().map(|change| change.get_key()));
        assert_eq!((keys.len(), page.has_more), (30, false));
    });
}

#[test]
fn a_cursor_ahead_of_the_log_has_expired() {
    run_scenario(0..1, (1, 3), async |harness| {
        let member = harness.cluster.get_member(1);
        let mut cursor = read_changes(&member, FeedStart::Now).await.unwrap().cursor;
        cursor.positions[0].version += 10;
        assert_eq!(read_changes(&member, FeedStart::Cursor(cursor)).await.unwrap_err().code, ErrorCode::CursorExpired);
    });
}

#[test]
fn purge_after_a_restart_leaves_a_feed_reader_time() {
    run_scenario(0..2, (1, 3), async |harness| {
        let member = harness.cluster.get_member(1);
        let cursor = read_changes(&member, FeedStart::Now).await.unwrap().cursor;
        harness.commit(&member, [create_put(0, "open"), create_delete(0)]).await;
        member.host.kill();
        harness.converge().await;
        let read_deletion = async {
            harness.sleep_millis(700).await;
            assert_eq!(read_changes(&member, FeedStart::Cursor(cursor)).await.unwrap().changes.len(), 1);
        };
        futures::join!(harness.cluster.purge_collection(&member), read_deletion).0.unwrap();
    });
}
