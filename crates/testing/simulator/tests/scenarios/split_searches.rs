//! Searches keep their capacity and their deadlines while shards split.

use std::time::Duration;

use raftsearch_model::{CollectionRequest, Consistency, SettingsUpdate};
use raftsearch_runtime::Pool;

use crate::harness::*;
use crate::split_support::*;

fn slow_down_disks(harness: &Harness<'_>) {
    let latency = Duration::from_millis(5)..=Duration::from_millis(20);
    harness.cluster.list_hosts().iter().for_each(|host| host.set_pool_latency(Pool::Disk, latency.clone()));
}

#[test]
fn every_founder_of_a_child_takes_searches_at_once() {
    run_scenario(0..2, (1, 3), async |harness| {
        let members = harness.cluster.list_members();
        harness.create_tenant_collection(1, 3).await;
        slow_down_disks(harness);
        let split = call_node(&members[0], async |node| node.split_shard(NAME, 0).await);
        let is_any_cold = || members.iter().flat_map(|it| harness.list_shard_replicas(it)).any(|it| it.is_cold());
        let (result, was_cold) =
            futures::join!(split, harness.cluster.simulation.wait_until(Duration::from_secs(5), is_any_cold));
        assert_eq!((result, was_cold), (Ok([1, 2]), false));
    });
}

#[test]
fn searches_succeed_while_all_shards_split_by_themselves() {
    const SHARD_COUNT: u32 = 96;
    run_scenario(0..1, (1, 3), async |harness| {
        let member = harness.cluster.get_member(1);
        let request = CollectionRequest { shards: Some(SHARD_COUNT), ..CollectionRequest::new(2) };
        call_node(&member, async |node| node.create_collection(NAME, request).await).await.unwrap();
        let lines = (0..960).map(|id| create_put(id, "open")).collect();
        call_node(&member, async |node| node.write_bulk(NAME, lines, Default::default()).await).await.unwrap();
        harness.sleep_millis(3000).await;
        slow_down_disks(harness);
        let update = SettingsUpdate { max_shard_documents: Some(7), ..SettingsUpdate::default() };
        call_node(&member, async move |node| node.update_settings(NAME, update).await).await.unwrap();
        for _ in 0..40 {
            let search =
                async |node: raftsearch_node::Node| node.search(NAME, create_search(Consistency::Validated)).await;
            assert_eq!(call_node(&member, search).await.unwrap().hits.len(), 960);
            harness.sleep_millis(100).await;
        }
        let info = call_node(&member, async |node| node.get_collection(NAME).await).await.unwrap();
        assert!(info.settings.shards > SHARD_COUNT + 6, "{}", info.settings.shards);
        call_node(&member, async |node| node.drop_collection(NAME).await).await.unwrap();
    });
}
