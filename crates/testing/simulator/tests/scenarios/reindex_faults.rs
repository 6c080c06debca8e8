//! Reindexes that meet a broken link or a forced recovery.
//!
//! The history checker allows no loss, so forced recoveries run on a cluster without it.

use std::rc::Rc;
use std::time::Duration;

use raftsearch_model::{
    CollectionRequest, Consistency, ErrorCode, NodeId, RecoveryRequest, ReindexPhase, Result, SearchRequest, Token,
    WriteOptions, get_epoch,
};
use raftsearch_multiraft::GroupId;
use raftsearch_node::{Node, Tuning};
use raftsearch_shard::{Command, Fence, ShardReader};
use raftsearch_simulation::{Simulation, initialize_logging};
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::forced_recovery::recover_groups;
use crate::harness::*;
use crate::reindex::{TIMEOUT, request_shards, request_slowly};

const COLLECTION: &str = "main";

/// Returns the metadata leader and the two other nodes.
fn list_metadata_roles(cluster: &Cluster) -> [Rc<SimulatedNode>; 3] {
    let leader = cluster.get_multiraft(1).unwrap().get_replica(GroupId::METADATA).unwrap().get_leader().unwrap();
    [0, 1, 2].map(|offset| cluster.get_member((leader + offset - 1) % 3 + 1))
}

fn cut_link(cluster: &Cluster, left: &SimulatedNode, right: &SimulatedNode) {
    cluster.simulation.get_network().partition(std::slice::from_ref(&left.host), std::slice::from_ref(&right.host));
}

#[test]
fn a_link_that_breaks_at_any_step_of_the_switch_blocks_no_write_through_the_third_node() {
    for delay_ms in 0..12 {
        run_scenario(0..1, (6, 3), async |harness| {
            let [leader, stale, third] = list_metadata_roles(harness.cluster);
            harness.begin_reindex(&request_shards(4)).await.unwrap();
            let metadata = harness.cluster.get_multiraft(stale.id).unwrap().get_replica(GroupId::METADATA).unwrap();
            let reader = metadata.get_reader().unwrap().downcast_ref::<raftsearch_metadata::MetadataReader>().unwrap();
            while reader.get_state().get_reindex_status(COLLECTION).is_none_or(|it| it.phase != ReindexPhase::Switching)
            {
                harness.cluster.simulation.sleep(Duration::from_micros(100)).await;
            }
            harness.sleep_millis(delay_ms).await;
            cut_link(harness.cluster, &leader, &stale);
            harness.sleep_millis(3000).await;
            harness.commit(&third, (0..30).map(|id| create_put(id, "open"))).await;
            harness.cluster.simulation.get_network().heal();
            harness.finish_reindex(&request_shards(4), TIMEOUT).await.unwrap();
            harness.assert_tickets(0..30).await;
        });
    }
}

/// Repeats `request` until it succeeds.
async fn retry_call<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    cluster: &Cluster,
    member: &SimulatedNode,
    request: impl Fn(Node) -> F,
) -> T {
    let call = async || member.call(TIMEOUT, &request).await.ok_or("no answer")?.map_err(|error| error.to_string());
    cluster.wait_until(TIMEOUT, call).await.unwrap()
}

/// Runs `scenario` with the tokens of 60 tickets in a collection of 1 shard.
fn run_recovery_scenario(replicas: u32, scenario: impl AsyncFn(&Cluster, Vec<Token>)) {
    run_tuned_recovery_scenario(replicas, &Tuning::create_for_simulation(), scenario);
}

fn run_tuned_recovery_scenario(replicas: u32, tuning: &Tuning, scenario: impl AsyncFn(&Cluster, Vec<Token>)) {
    initialize_logging();
    for seed in 0..3 {
        let cluster = Cluster::new(Simulation::new(seed), 3, 0, tuning.clone());
        cluster.run(async {
            let create = |node: Node| async move {
                let request =
                    CollectionRequest { shards: Some(1), replicas: Some(replicas), ..CollectionRequest::new(2) };
                node.create_collection(COLLECTION, request).await
            };
            retry_call(&cluster, &cluster.get_member(1), create).await;
            scenario(&cluster, write_tickets(&cluster).await).await;
        });
    }
}

async fn write_tickets(cluster: &Cluster) -> Vec<Token> {
    let write = |node: Node| async move {
        let lines = (0..60).map(|id| create_put(id, "open")).collect();
        let results = node.write_bulk(COLLECTION, lines, WriteOptions::default()).await?;
        results.into_iter().map(|result| Ok(result?.token)).collect()
    };
    retry_call(cluster, &cluster.get_member(1), write).await
}

async fn finish_reindex(cluster: &Cluster, member: &SimulatedNode, shard_count: u32) {
    let reindex = |node: Node| async move { node.begin_reindex(COLLECTION, request_shards(shard_count)).await };
    let check =
        async || retry_call(cluster, member, reindex).await.1.map_or(Ok(()), |status| Err(format!("{status:?}")));
    cluster.wait_until(TIMEOUT, check).await.unwrap();
}

async fn begin_slow_reindex(cluster: &Cluster, member: &SimulatedNode) {
    retry_call(cluster, member, |node| async move { node.begin_reindex(COLLECTION, request_slowly(3)).await }).await;
    cluster.simulation.sleep(Duration::from_secs(1)).await;
}

/// Erases the disks of one or two `lost_nodes`, which start again only after the recovery.
async fn recover_from_loss(cluster: &Cluster, survivor: &SimulatedNode, lost_nodes: &[NodeId]) {
    let recover = async {
        for member in lost_nodes.iter().map(|&node| cluster.get_member(node)) {
            member.host.cut_power();
            member.host.get_disk().wipe();
        }
        cluster.simulation.get_network().heal();
        cluster.simulation.sleep(Duration::from_secs(3)).await;
        let send_request = async |accept_data_loss| {
            let request = RecoveryRequest { lost_nodes: lost_nodes.to_vec(), accept_data_loss, ..Default::default() };
            let force = |node: Node| {
                let request = request.clone();
                async move { node.force_recovery(&request).await }
            };
            retry_call(cluster, survivor, force).await
        };
        cluster.simulation.sleep(Duration::from_secs(send_request(false).await.wait_seconds)).await;
        send_request(true).await;
        cluster.simulation.sleep(Duration::from_secs(2)).await;
    };
    let [first, last] = [0, lost_nodes.len() - 1].map(|index| cluster.get_member(lost_nodes[index]));
    cluster.keep_stopped(&first, cluster.keep_stopped(&last, recover)).await;
}

async fn count_tickets(member: &SimulatedNode, tokens: Vec<Token>) -> Result<usize, ErrorCode> {
    let search = |node: Node| async move {
        let tokens = node.resolve_tokens(COLLECTION, tokens).await?;
        node.search(COLLECTION, SearchRequest { tokens, ..create_search(Consistency::Linearizable) }).await
    };
    member.call(TIMEOUT, search).await.unwrap().map(|response| response.hits.len()).map_err(|error| error.code)
}

#[test]
fn the_token_of_a_lost_write_stays_invalid_beside_later_tokens_and_after_a_reindex() {
    run_recovery_scenario(1, async |cluster, first_tokens| {
        let [member, lost, _] = list_metadata_roles(cluster);
        finish_reindex(cluster, &member, 6).await;
        let second_tokens = write_tickets(cluster).await;
        recover_from_loss(cluster, &member, &[lost.id]).await;
        let last_tokens = write_tickets(cluster).await;
        assert_eq!(
            count_tickets(&member, [second_tokens, last_tokens.clone()].concat()).await,
            Err(ErrorCode::InvalidToken)
        );
        finish_reindex(cluster, &member, 2).await;
        assert_eq!(count_tickets(&member, first_tokens).await, Err(ErrorCode::InvalidToken));
        assert_eq!(count_tickets(&member, last_tokens).await, Ok(60));
    });
}

#[test]
fn a_reindex_restarts_on_the_new_disks_after_a_forced_recovery() {
    run_recovery_scenario(3, async |cluster, _| {
        let survivor = cluster.get_member(1);
        begin_slow_reindex(cluster, &survivor).await;
        recover_from_loss(cluster, &survivor, &[2, 3]).await;
        finish_reindex(cluster, &survivor, 3).await;
        assert_eq!(count_tickets(&survivor, Vec::new()).await, Ok(60));
    });
}

#[test]
fn a_switch_that_a_forced_recovery_of_the_metadata_has_lost_is_repeated() {
    recover_after_missed_switch(true);
}

#[test]
fn a_reindex_that_the_recovered_metadata_never_knew_keeps_its_shards() {
    recover_after_missed_switch(false);
}

fn recover_after_missed_switch(knows_reindex: bool) {
    run_recovery_scenario(3, async |cluster, _| {
        let [leader, survivor, third] = list_metadata_roles(cluster);
        // Each node leads some of these shards.
        finish_reindex(cluster, &leader, 6).await;
        if knows_reindex {
            begin_slow_reindex(cluster, &leader).await;
        }
        survivor.host.kill();
        cluster.keep_stopped(&survivor, finish_reindex(cluster, &leader, 3)).await;
        cut_link(cluster, &leader, &survivor);
        cluster.simulation.sleep(Duration::from_secs(10)).await;
        recover_from_loss(cluster, &survivor, &[leader.id, third.id]).await;
        finish_reindex(cluster, &survivor, 3).await;
        // The survivor has the new shards that the third node led.
        assert!(count_tickets(&survivor, Vec::new()).await.unwrap() >= 20);
        assert_eq!(count_tickets(&survivor, write_tickets(cluster).await).await, Ok(60));
    });
}

#[test]
fn retired_shards_without_a_surviving_successor_are_kept_or_emptied_on_request() {
    for (source_node, damaged_nodes, expected_count) in [(Some(1), vec![], 60), (None, vec![1], 0)] {
        run_recovery_scenario(3, async |cluster, tokens| {
            let survivor = cluster.get_member(1);
            let leader = cluster.get_multiraft(1).unwrap().get_replica(GroupId(1)).unwrap().get_leader().unwrap();
            let handle = cluster.get_multiraft(leader).unwrap().get_replica(GroupId(1)).unwrap();
            handle.propose(Command::SetFence(Fence::Retired).encode()).await.unwrap();
            cluster.simulation.sleep(Duration::from_millis(100)).await;
            recover_from_loss(cluster, &survivor, &[2, 3]).await;
            cluster.simulation.sleep(Duration::from_secs(10)).await;
            assert_eq!(recover_groups(&survivor, &[], true).await.unwrap().skipped.len(), 1);
            let damaged_nodes = damaged_nodes.clone();
            let request = RecoveryRequest { source_node, damaged_nodes, accept_data_loss: true, ..Default::default() };
            let force = |node: Node| {
                let request = request.clone();
                async move { node.force_recovery(&request).await }
            };
            assert_eq!(retry_call(cluster, &survivor, force).await.skipped, [""; 0]);
            assert_eq!(count_tickets(&survivor, Vec::new()).await, Ok(expected_count));
            assert_eq!(count_tickets(&survivor, tokens).await, Err(ErrorCode::InvalidToken));
            assert_eq!(count_tickets(&survivor, write_tickets(cluster).await).await, Ok(60));
        });
    }
}

/// Puts ticket 0 with `idempotency_key`, and returns its version.
async fn put_keyed_ticket(member: &SimulatedNode, idempotency_key: &str) -> Result<u64> {
    let options = WriteOptions { idempotency_key: Some(idempotency_key.into()), ..WriteOptions::default() };
    let write = async |node: Node| node.write(COLLECTION, create_put(0, "open"), options).await;
    Ok(member.call(TIMEOUT, write).await.unwrap()?.token.index)
}

#[test]
fn recovery_waits_only_if_it_loses_keys_from_before_a_switch_and_then_refuses_no_keyed_write() {
    for (replicas, has_keyed_write) in [(1, true), (1, false), (3, true)] {
        run_recovery_scenario(replicas, async |cluster, _| {
            let [lost, survivor, third] = list_replica_roles(cluster);
            let version = match has_keyed_write {
                true => Some(put_keyed_ticket(&survivor, "first").await.unwrap()),
                false => None,
            };
            finish_reindex(cluster, &survivor, 3).await;
            let switch_time = cluster.simulation.get_elapsed();
            cluster.simulation.sleep(Duration::from_secs(60)).await;
            let lost_nodes = if replicas == 1 { vec![lost.id] } else { vec![lost.id, third.id] };
            recover_from_loss(cluster, &survivor, &lost_nodes).await;
            let seconds = (cluster.simulation.get_elapsed() - switch_time).as_secs();
            let expected_seconds = if replicas == 1 && has_keyed_write { 595..620 } else { 60..80 };
            assert!(expected_seconds.contains(&seconds), "{seconds} s with {replicas} replicas");
            write_tickets(cluster).await;
            put_keyed_ticket(&survivor, "new").await.unwrap();
            if replicas == 3 {
                assert_eq!(put_keyed_ticket(&survivor, "first").await.ok(), version);
            }
        });
    }
}

/// Returns the node of the only replica, and the two other nodes.
fn list_replica_roles(cluster: &Cluster) -> [Rc<SimulatedNode>; 3] {
    let mut members = [1, 2, 3].map(|node| cluster.get_member(node));
    members.sort_by_key(|member| cluster.get_multiraft(member.id).unwrap().get_replica(GroupId(1)).is_none());
    members
}

/// Returns the recovery epoch of the first write that `member` acknowledges.
async fn get_write_epoch(cluster: &Cluster, member: &SimulatedNode) -> u64 {
    let write = |node: Node| async move {
        node.write_bulk(COLLECTION, vec![create_put(0, "open")], WriteOptions::default()).await?.remove(0)
    };
    get_epoch(retry_call(cluster, member, write).await.token.index)
}

#[test]
fn a_lost_node_that_restarts_beside_a_peer_acknowledges_no_write_of_its_old_epoch() {
    run_recovery_scenario(1, async |cluster, _| {
        let [lost, survivor, _] = list_replica_roles(cluster);
        cluster.simulation.sleep(Duration::from_secs(1)).await;
        lost.host.kill();
        let recover = async {
            cluster.simulation.sleep(Duration::from_secs(1)).await;
            recover_groups(&survivor, &[lost.id], true).await.unwrap();
            cluster.simulation.sleep(Duration::from_secs(10)).await;
        };
        cluster.keep_stopped(&lost, recover).await;
        assert_eq!(get_write_epoch(cluster, &lost).await, 1);
    });
}

#[test]
fn a_lost_node_that_reconnects_halts_a_replica_that_the_new_epoch_never_contacts() {
    run_recovery_scenario(1, async |cluster, _| {
        let [lost, survivor, _] = list_replica_roles(cluster);
        cluster.isolate_member(&lost);
        cluster.simulation.sleep(Duration::from_secs(5)).await;
        recover_groups(&survivor, &[lost.id], true).await.unwrap();
        cluster.simulation.sleep(Duration::from_secs(10)).await;
        let has_replica =
            |member: &SimulatedNode| cluster.get_multiraft(member.id).unwrap().get_replica(GroupId(1)).is_some();
        let holder = cluster.list_members().into_iter().find(|it| it.id != lost.id && has_replica(it)).unwrap();
        cluster.simulation.get_network().heal();
        cut_link(cluster, &lost, &holder);
        cluster.simulation.sleep(Duration::from_secs(10)).await;
        assert!(cluster.get_multiraft(lost.id).unwrap().get_replica(GroupId(1)).unwrap().is_halted());
        cluster.simulation.get_network().heal();
        assert_eq!(get_write_epoch(cluster, &lost).await, 1);
        assert!(cluster.simulation.wait_until(Duration::from_secs(10), || !has_replica(&lost)).await);
    });
}

#[test]
fn a_retired_shard_that_a_forced_recovery_recreates_never_serves() {
    run_recovery_scenario(1, async |cluster, _| {
        let [lost, survivor, _] = list_replica_roles(cluster);
        finish_reindex(cluster, &survivor, 3).await;
        lost.host.kill();
        let get_leader_fence = |member: &Rc<SimulatedNode>| {
            let replica = cluster
                .get_multiraft(member.id)?
                .get_replica(GroupId(1))
                .filter(|it| it.is_leader() && it.is_ready())?;
            Some(replica.get_reader()?.downcast_ref::<ShardReader>()?.get_fence())
        };
        let recover = async {
            cluster.simulation.sleep(Duration::from_secs(1)).await;
            recover_groups(&survivor, &[lost.id], true).await.unwrap();
        };
        let read_first_fence = async {
            let deadline = cluster.simulation.get_elapsed() + TIMEOUT;
            loop {
                if let Some(fence) = cluster.list_members().iter().find_map(get_leader_fence) {
                    return fence;
                }
                assert!(cluster.simulation.get_elapsed() < deadline, "the shard was not recreated");
                cluster.simulation.sleep(Duration::from_micros(100)).await;
            }
        };
        let ((), fence) = cluster.keep_stopped(&lost, futures::future::join(recover, read_first_fence)).await;
        assert_eq!(fence, Fence::Retired, "the recreated shard leads without its fence");
    });
}
