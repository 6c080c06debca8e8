//! Bulk writes that are split into parts because searches are running.
//!
//! The history checker expects one entry per shard and request, so these writes go to a collection of their own.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::select;
use raftsearch_model::{Change, CollectionRequest, Consistency, ErrorCode, Operation, SearchRequest, WriteOptions};
use raftsearch_multiraft::GroupId;
use raftsearch_node::Node;
use raftsearch_shard::{Command, Fence};
use raftsearch_simulator::SimulatedNode;

use crate::harness::*;

pub const COLLECTION: &str = "bulk";
const LINE_COUNT: usize = 100;
const TIMEOUT: Duration = Duration::from_secs(60);

/// Returns a node that will serve searches, and one that will not.
pub async fn create_collection(harness: &Harness<'_>) -> [Rc<SimulatedNode>; 2] {
    let [_, busy, idle] = harness.list_roles().await;
    let request = CollectionRequest { shards: Some(1), ..CollectionRequest::new(2) };
    idle.call(TIMEOUT, |node| async move { node.create_collection(COLLECTION, request).await }).await.unwrap().unwrap();
    [busy, idle]
}

async fn list_tickets(member: &SimulatedNode) -> Vec<usize> {
    let request = create_search(Consistency::Linearizable);
    let response = member.call(TIMEOUT, |node| async move { node.search(COLLECTION, request).await }).await;
    list_ids(&response.unwrap().unwrap().hits)
}

/// Returns each line's version or error. A line fails if it is applied twice.
async fn insert_tickets(member: &SimulatedNode, first_id: usize, status: &str) -> Vec<Result<u64, ErrorCode>> {
    let create_insert = |id| Operation { if_version: Some(0.into()), ..create_put(id, status) };
    let operations = (first_id..first_id + LINE_COUNT).map(create_insert).collect();
    let options = WriteOptions { idempotency_key: Some(first_id.to_string()), timeout: Duration::from_secs(5) };
    let results = member
        .call(TIMEOUT, |node| async move { node.write_bulk(COLLECTION, operations, options).await })
        .await
        .unwrap()
        .unwrap();
    results.into_iter().map(|result| result.map(|result| result.token.index).map_err(|error| error.code)).collect()
}

/// Runs `action` while `member` serves enough searches to throttle its bulk writes.
async fn run_beside_searches<T>(harness: &Harness<'_>, member: &SimulatedNode, action: impl Future<Output = T>) -> T {
    let searches = async {
        loop {
            harness.search(member, SearchRequest { limit: 1, ..create_search(Consistency::Local) }).await;
            harness.sleep_millis(10).await;
        }
    };
    let action = async {
        harness.sleep_millis(1500).await;
        action.await
    };
    select(Box::pin(searches), Box::pin(action)).await.factor_first().0
}

fn count_entries(results: &[Result<u64, ErrorCode>]) -> usize {
    results.iter().flatten().collect::<BTreeSet<_>>().len()
}

#[test]
fn retry_returns_the_first_results_whichever_attempt_is_split() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [busy, idle] = create_collection(harness).await;
        let split = run_beside_searches(harness, &busy, insert_tickets(&busy, 0, "open")).await;
        assert!(
            count_entries(&split) == 4 && split.iter().all(Result::is_ok) && split.iter().flatten().is_sorted(),
            "{split:?}"
        );
        assert_eq!(insert_tickets(&idle, 0, "open").await, split);

        let whole = insert_tickets(&idle, LINE_COUNT, "open").await;
        assert_eq!(count_entries(&whole), 1);
        assert_eq!(run_beside_searches(harness, &busy, insert_tickets(&busy, LINE_COUNT, "open")).await, whole);

        let conflicts = [Err(ErrorCode::IdempotencyConflict); LINE_COUNT];
        assert_eq!(insert_tickets(&idle, 0, "closed").await, conflicts);
        assert_eq!(run_beside_searches(harness, &busy, insert_tickets(&busy, 0, "closed")).await, conflicts);
        assert_eq!(list_tickets(&idle).await, Vec::from_iter(0..2 * LINE_COUNT));
    });
}

#[test]
fn retry_completes_a_split_write_that_lost_its_majority() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [busy, idle] = create_collection(harness).await;
        let isolate_after_first_part = async {
            while list_tickets(&idle).await.is_empty() {}
            harness.cluster.isolate_member(&busy);
        };
        let write = async { futures::join!(insert_tickets(&busy, 0, "open"), isolate_after_first_part).0 };
        let first = run_beside_searches(harness, &busy, write).await;
        let applied_count = first.iter().take_while(|result| result.is_ok()).count();
        assert!(applied_count < LINE_COUNT && first[applied_count..].iter().all(Result::is_err), "{first:?}");

        harness.cluster.simulation.get_network().heal();
        harness.converge().await;
        let second = insert_tickets(&idle, 0, "open").await;
        assert!(second.iter().all(Result::is_ok) && second.starts_with(&first[..applied_count]), "{second:?}");
        assert_eq!(count_entries(&second), 4);
        assert_eq!(list_tickets(&idle).await, Vec::from_iter(0..LINE_COUNT));
    });
}

/// The first part of the retry has one line with a result, and meets a frozen shard. The freeze ends before the second part.
#[test]
fn lines_of_a_retry_apply_in_order_although_a_switch_is_aborted_between_its_parts() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [member, _] = create_collection(harness).await;
        let create_patch = |id| Operation { change: Change::Patch(Default::default()), ..create_delete(id) };
        let mut operations = vec![create_put(0, "open"), create_put(1, "open")];
        operations.extend((2..2100).map(create_patch).chain([create_put(1, "closed")]));
        let write_lines = async |line_count: usize| {
            let (operations, line_numbers) = (operations.clone(), Vec::from_iter(0..line_count));
            let options = WriteOptions { idempotency_key: Some("key".into()), timeout: Duration::from_secs(5) };
            let write = async move |node: Node| node.write_lines(COLLECTION, &operations, &line_numbers, options).await;
            member.call(TIMEOUT, write).await.unwrap().unwrap()
        };
        write_lines(1).await;
        let replicas =
            (1..=3).map(|node| harness.cluster.get_multiraft(node).unwrap().get_replica(GroupId(2)).unwrap());
        let leader = replicas.into_iter().find(|replica| replica.is_leader()).unwrap();
        let freeze_index = leader.propose(Command::SetFence(Fence::Frozen(1)).encode()).await.unwrap().index;
        let lift_fence = async {
            while leader.get_last_term_and_index().1 == freeze_index {
                harness.cluster.simulation.sleep(Duration::from_micros(10)).await;
            }
            leader.propose(Command::SetFence(Fence::Lifted(1)).encode()).await.unwrap();
        };
        let (results, ()) = futures::join!(write_lines(operations.len()), lift_fence);
        let [first, last] = [1, operations.len() - 1].map(|line| results[line].clone().unwrap().token.index);
        assert!(first <= last, "line 1 has the version {first}, and the last line {last}");
    });
}
