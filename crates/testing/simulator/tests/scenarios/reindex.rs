//! Reindexes and changes of the replica count.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use raftsearch_model::{Consistency, Error, ErrorCode, Operation, ReindexRequest, SearchRequest, WriteOptions};
use raftsearch_multiraft::GroupId;
use raftsearch_node::{Node, Tuning};
use raftsearch_runtime::Pool;
use raftsearch_simulation::LinkConditions;
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::harness::*;
use crate::loading::call_node;

pub const TIMEOUT: Duration = Duration::from_secs(40);

pub fn request_shards(shard_count: u32) -> ReindexRequest {
    ReindexRequest { shards: Some(shard_count), ..ReindexRequest::default() }
}

pub fn request_slowly(shard_count: u32) -> ReindexRequest {
    ReindexRequest { max_documents_per_second: Some(10), ..request_shards(shard_count) }
}

impl Harness<'_> {
    pub async fn reindex(&self, request: &ReindexRequest) {
        self.begin_reindex(request).await.unwrap();
        self.finish_reindex(request, TIMEOUT).await.unwrap();
    }

    /// Waits until node 1 has the metadata group and `expected_count` other groups.
    async fn wait_for_groups(&self, expected_count: usize) {
        let check = async || match self.cluster.get_multiraft(1).unwrap().list_groups() {
            groups if groups.len() == expected_count + 1 => Ok(()),
            groups => Err(format!("{groups:?}")),
        };
        self.cluster.wait_until(TIMEOUT, check).await.unwrap();
    }
}

#[test]
fn no_request_fails_and_writes_pause_for_less_than_a_second_during_a_reindex() {
    run_scenario(0..3, (3, 3), async |harness| {
        let (members, is_running) = (harness.cluster.list_members(), Cell::new(true));
        harness.commit(&members[0], (0..60).map(|id| create_put(id, "open"))).await;
        let run_client = async |member: &SimulatedNode| {
            for round in (0..).take_while(|_| is_running.get()) {
                let (id, start) = (round % 20 * 3 + member.id as usize - 1, harness.cluster.simulation.get_elapsed());
                let operation = if round % 3 == 0 { create_delete(id) } else { create_put(id, "closed") };
                let options =
                    WriteOptions { idempotency_key: (round % 2 == 0).then(|| round.to_string()), ..Default::default() };
                let token = harness.write(member, operation, options).await.unwrap().unwrap().token;
                assert!(harness.cluster.simulation.get_elapsed() - start < Duration::from_secs(1));
                let request = SearchRequest { tokens: vec![token], ..create_search(Consistency::Validated) };
                assert_eq!(list_ids(&harness.find_hits(member, request).await).contains(&id), round % 3 != 0);
            }
        };
        let reindex = async {
            for shard_count in [4, 2] {
                harness.reindex(&request_shards(shard_count)).await;
            }
            is_running.set(false);
        };
        futures::join!(futures::future::join_all(members.iter().map(|member| run_client(member))), reindex);
    });
}

/// Reindexes under continuous writes, with syncs of `sync_ms` and a one-way latency of `latency_ms`.
fn reindex_on_slow_cluster(sync_ms: u64, latency_ms: u64) {
    run_scenario(0..2, (2, 3), async |harness| {
        harness.slow_down_nodes(&harness.cluster.list_members(), sync_ms, latency_ms);
        assert_eq!(harness.reindex_under_writes(TIMEOUT).await, [], "writes failed in a switch");
    });
}

impl Harness<'_> {
    fn slow_down_nodes(&self, members: &[Rc<SimulatedNode>], sync_ms: u64, latency_ms: u64) {
        let [sync_latency, latency] = [sync_ms, latency_ms].map(Duration::from_millis);
        for SimulatedNode { host, .. } in members.iter().map(Rc::as_ref) {
            host.set_pool_latency(Pool::Log, sync_latency..=sync_latency);
            for peer in &self.cluster.list_hosts() {
                for (source, target) in [(host, peer), (peer, host)] {
                    let conditions = LinkConditions { latency: latency..=latency, ..Default::default() };
                    self.cluster.simulation.get_network().set_link_conditions(source, target, conditions);
                }
            }
        }
    }

    /// Asserts that a reindex ends within `timeout`, and returns the errors of the writes meanwhile.
    async fn reindex_under_writes(&self, timeout: Duration) -> Vec<Error> {
        let (harness, cluster, is_running) = (self, self.cluster, Cell::new(true));
        let collect_write_errors = async {
            let (member, mut errors) = (cluster.get_member(1), Vec::new());
            while is_running.get() {
                errors.extend(
                    harness.write(&member, create_put(0, "open"), WriteOptions::default()).await.unwrap().err(),
                );
                harness.sleep_millis(20).await;
            }
            errors
        };
        let reindex = async {
            harness.begin_reindex(&request_shards(3)).await.unwrap();
            let result = harness.finish_reindex(&request_shards(3), timeout).await;
            // The timeout may elapse between two attempts to switch, or during one.
            let collection = call_node(harness, async |node| node.get_collection("main").await).await.unwrap();
            let status = collection.reindex.filter(|_| result.is_err());
            assert!(status.is_none_or(|status| status.aborted_switches == 0), "every switch was aborted: {result:?}");
            result.unwrap();
            is_running.set(false);
        };
        futures::join!(collect_write_errors, reindex).0
    }
}

#[test]
fn reindex_ends_under_writes_on_slow_disks_and_links() {
    for (sync_ms, latency_ms) in [(200, 0), (0, 75), (0, 125)] {
        reindex_on_slow_cluster(sync_ms, latency_ms);
    }
}

#[test]
#[should_panic(expected = "writes failed in a switch")]
fn reindex_ends_under_writes_with_syncs_of_500_ms() {
    reindex_on_slow_cluster(500, 0);
}

#[test]
fn reindex_ends_under_writes_although_its_switch_outlasts_their_timeout() {
    run_scenario(0..2, (2, 3), async |harness| {
        harness.slow_down_nodes(&harness.cluster.list_members(), 500, 0);
        harness.reindex_under_writes(4 * TIMEOUT).await;
        harness.slow_down_nodes(&harness.cluster.list_members(), 0, 0);
    });
}

#[test]
fn reindex_ends_under_writes_if_only_its_shards_have_slow_disks() {
    run_scenario(0..2, (6, 1), async |harness| {
        let [_, slow, _] = harness.list_metadata_roles();
        harness.slow_down_nodes(&[slow], 650, 0);
        // With such syncs, a write can reach its deadline during the switch.
        harness.reindex_under_writes(TIMEOUT).await;
    });
}

#[test]
fn reindex_ends_under_writes_beside_a_distant_leader() {
    run_scenario(0..2, (6, 3), async |harness| {
        harness.sleep_millis(5000).await;
        let [_, distant, _] = harness.list_metadata_roles();
        harness.slow_down_nodes(&[distant], 0, 125);
        assert_eq!(harness.reindex_under_writes(TIMEOUT).await, []);
    });
}

#[test]
fn reindex_ends_under_bulk_writes_that_outpace_its_copy() {
    run_scenario(0..2, (1, 3), async |harness| {
        let (member, is_running) = (harness.cluster.get_member(1), Cell::new(true));
        harness.slow_down_nodes(&harness.cluster.list_members(), 20, 0);
        let write_continuously = async {
            let mut count = 0;
            while is_running.get() {
                let lines = Vec::from_iter((count..count + 40).map(|id| create_put(id, "open")));
                let results = harness.write_bulk(&member, lines, WriteOptions::default()).await.unwrap().unwrap();
                count += results.iter().take_while(|result| result.is_ok()).count();
                harness.sleep_millis(100).await;
            }
        };
        let reindex = async {
            harness.begin_reindex(&request_shards(2)).await.unwrap();
            harness.finish_reindex(&request_shards(2), 3 * TIMEOUT).await.unwrap();
            is_running.set(false);
        };
        futures::join!(write_continuously, reindex);
    });
}

#[test]
fn tokens_versions_and_idempotency_keys_keep_their_meaning_through_two_reindexes() {
    run_scenario(0..2, (2, 3), async |harness| {
        let member = harness.cluster.get_member(1);
        let create_options = |key: &str| WriteOptions { idempotency_key: Some(key.into()), ..WriteOptions::default() };
        let lines = Vec::from_iter((1..20).map(|id| create_put(id, "open")));
        let single = harness.write(&member, create_put(0, "open"), create_options("single")).await.unwrap();
        let bulk = harness.write_bulk(&member, lines.clone(), create_options("bulk")).await.unwrap();
        let deletion = harness.commit(&member, [create_delete(1)]).await;
        for shard_count in [3, 5] {
            harness.reindex(&request_shards(shard_count)).await;
            assert_eq!(harness.write(&member, create_put(0, "open"), create_options("single")).await.unwrap(), single);
            assert_eq!(harness.write_bulk(&member, lines.clone(), create_options("bulk")).await.unwrap(), bulk);
            let conflict = harness.write(&member, create_put(0, "closed"), create_options("single")).await.unwrap();
            assert_eq!(conflict.unwrap_err().code, ErrorCode::IdempotencyConflict);
            let request = SearchRequest { tokens: vec![deletion], ..create_search(Consistency::Local) };
            assert_eq!(
                list_ids(&harness.find_hits(&member, request).await),
                Vec::from_iter([0].into_iter().chain(2..20))
            );
        }
        let conditional = Operation { if_version: Some(single.unwrap().token.index.into()), ..create_put(0, "closed") };
        harness.commit(&member, [conditional.clone()]).await;
        let repetition = harness.write(&member, conditional, WriteOptions::default()).await.unwrap();
        assert_eq!(repetition.unwrap_err().code, ErrorCode::VersionConflict);
    });
}

#[test]
fn a_node_that_missed_the_switch_neither_reads_nor_writes_the_old_shards() {
    run_scenario(0..3, (1, 3), async |harness| {
        let leader =
            harness.cluster.get_multiraft(1).unwrap().get_replica(GroupId::METADATA).unwrap().get_leader().unwrap();
        let [_, followers @ ..] = harness.list_roles().await;
        let stale = followers.into_iter().find(|follower| follower.id != leader).unwrap();
        let [leader, current] = [leader, 1 + 2 + 3 - leader - stale.id].map(|id| harness.cluster.get_member(id));
        harness.commit(&stale, (0..10).map(|id| create_put(id, "open"))).await;
        // The node still reaches a majority of every shard, but no longer learns of the metadata.
        harness
            .cluster
            .simulation
            .get_network()
            .partition(std::slice::from_ref(&leader.host), std::slice::from_ref(&stale.host));
        harness.reindex(&request_shards(3)).await;
        harness.commit(&current, [create_delete(9)]).await;
        assert!(harness.search(&stale, create_search(Consistency::Validated)).await.unwrap().is_err());
        assert!(harness.get_document(&stale, create_key(9), Duration::from_secs(1)).await.unwrap().is_err());
        assert!(harness.write(&stale, create_put(10, "open"), WriteOptions::default()).await.unwrap().is_err());
        harness.cluster.simulation.get_network().heal();
        harness.assert_tickets(0..9).await;
    });
}

#[test]
fn a_reindex_resumes_after_a_power_loss_of_all_nodes() {
    run_scenario(0..2, (2, 3), async |harness| {
        let member = harness.cluster.get_member(1);
        harness.commit(&member, (0..60).map(|id| create_put(id, "open"))).await;
        harness.begin_reindex(&request_slowly(3)).await.unwrap();
        let get_copied_count = async || {
            let collection = member.call(TIMEOUT, |node: Node| async move { node.get_collection("main").await }).await;
            collection.unwrap().unwrap().reindex.unwrap().copied_documents
        };
        harness.sleep_millis(3000).await;
        let copied_count = get_copied_count().await;
        assert!((10..45).contains(&copied_count), "{copied_count}");
        harness.commit(&member, (0..10).map(create_delete)).await;
        harness.cluster.list_hosts().iter().for_each(|host| host.cut_power());
        harness.converge().await;
        assert!(get_copied_count().await >= copied_count);
        harness.finish_reindex(&request_shards(3), TIMEOUT).await.unwrap();
        harness.assert_tickets(10..60).await;
    });
}

#[test]
fn a_cancellation_a_drop_and_the_end_of_the_retention_remove_the_hidden_shards() {
    let tuning = Tuning { retired_shard_retention: Duration::from_secs(5), ..Tuning::create_for_simulation() };
    run_scenario_on(
        0..2,
        |simulation| Cluster::new(simulation, 3, 0, tuning.clone()),
        (2, 3),
        async |harness| {
            let member = harness.cluster.get_member(1);
            harness.commit(&member, (0..60).map(|id| create_put(id, "open"))).await;
            harness.begin_reindex(&request_slowly(5)).await.unwrap();
            harness.wait_for_groups(7).await;
            member.call(TIMEOUT, |node: Node| async move { node.cancel_reindex("main").await }).await.unwrap().unwrap();
            harness.wait_for_groups(2).await;
            harness.finish_reindex(&request_shards(5), TIMEOUT).await.unwrap();
            harness.wait_for_groups(5).await;

            let drop_during_reindex = |node: Node| async move {
                node.create_collection("other", raftsearch_model::CollectionRequest::new(2)).await?;
                node.begin_reindex("other", request_shards(3)).await?;
                node.drop_collection("other").await?;
                node.list_collections().await
            };
            assert_eq!(member.call(TIMEOUT, drop_during_reindex).await.unwrap().unwrap(), ["main"]);
            harness.wait_for_groups(5).await;
            harness.assert_tickets(0..60).await;
        },
    );
}

#[test]
fn the_replica_count_changes_in_place_and_a_removal_takes_the_replica_of_a_down_node() {
    run_scenario(0..3, (4, 1), async |harness| {
        let [member, stopped] = [1, 3].map(|id| harness.cluster.get_member(id));
        harness.commit(&member, (0..30).map(|id| create_put(id, "open"))).await;
        harness.set_replica_count(3).await.unwrap();
        harness.assert_tickets(0..30).await;
        let shrink = async {
            harness.sleep_millis(2000).await;
            harness.set_replica_count(2).await.unwrap();
            harness.sleep_millis(2000).await;
            harness.commit(&member, (30..60).map(|id| create_put(id, "open"))).await;
        };
        harness.cluster.keep_stopped(&stopped, shrink).await;
        harness.assert_tickets(0..60).await;
    });
}

#[test]
fn a_reindex_does_not_switch_while_a_new_shard_has_no_majority() {
    run_scenario(0..3, (1, 1), async |harness| {
        let [member, stopped, _] = harness.list_roles().await;
        // An empty collection causes no import, which would notice the lost shard.
        harness.begin_reindex(&request_shards(3)).await.unwrap();
        let check_source = async {
            stopped.host.kill();
            harness.sleep_millis(10_000).await;
            assert_eq!(harness.find_hits(&member, create_search(Consistency::Linearizable)).await, []);
            harness.commit(&member, (0..10).map(|id| create_put(id, "open"))).await;
        };
        harness.cluster.keep_stopped(&stopped, check_source).await;
        harness.finish_reindex(&request_shards(3), TIMEOUT).await.unwrap();
        harness.assert_tickets(0..10).await;
    });
}

#[test]
fn a_retired_shard_of_a_dropped_collection_acknowledges_no_write() {
    run_scenario(0..3, (1, 3), async |harness| {
        use crate::bulk::{COLLECTION, create_collection};
        let [member, stale] = create_collection(harness).await;
        let write = |node: Node| async move {
            let options = WriteOptions { idempotency_key: Some("row".into()), ..WriteOptions::default() };
            node.write(COLLECTION, create_put(0, "open"), options).await
        };
        let first_result = stale.call(TIMEOUT, write).await.unwrap().unwrap();
        let reindex = |node: Node| async move { node.begin_reindex(COLLECTION, request_shards(2)).await };
        member.call(TIMEOUT, reindex).await.unwrap().unwrap();
        harness.sleep_millis(10_000).await;
        assert_eq!(member.call(TIMEOUT, reindex).await.unwrap().unwrap().1, None);
        assert_eq!(stale.call(TIMEOUT, write).await.unwrap(), Ok(first_result));
        harness.cluster.isolate_member(&stale);
        harness.sleep_millis(3000).await;
        member
            .call(TIMEOUT, |node: Node| async move { node.drop_collection(COLLECTION).await })
            .await
            .unwrap()
            .unwrap();
        assert_eq!(stale.call(TIMEOUT, write).await.unwrap().unwrap_err().code, ErrorCode::NoQuorum);
        harness.cluster.simulation.get_network().heal();
    });
}

#[test]
fn a_raised_rate_shortens_the_current_pause() {
    run_scenario(0..1, (16, 3), async |harness| {
        harness.commit(&harness.cluster.get_member(1), (0..60).map(|id| create_put(id, "open"))).await;
        let create_request = |rate| ReindexRequest { max_documents_per_second: Some(rate), ..request_shards(2) };
        harness.begin_reindex(&create_request(1)).await.unwrap();
        harness.sleep_millis(1000).await;
        harness.finish_reindex(&create_request(1000), Duration::from_secs(5)).await.unwrap();
    });
}
