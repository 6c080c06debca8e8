//! What shards retain of past writes stays within the memory budget.

use std::rc::Rc;
use std::time::Duration;

use raftsearch_model::{Change, DocumentKey, ErrorCode, Operation, WriteOptions};
use raftsearch_node::Node;
use raftsearch_runtime::{MemoryBudget, MemoryUse, Pool, Reservation};
use raftsearch_simulator::SimulatedNode;

use crate::bulk::{COLLECTION, create_collection};
use crate::harness::*;

fn get_budget(member: &SimulatedNode) -> MemoryBudget {
    member.get_node().unwrap().get_runtime().memory.clone()
}

/// Leaves `free_bytes` of each node's share, as other collections would.
fn fill_share(harness: &Harness<'_>, memory_use: MemoryUse, free_bytes: u64) -> Vec<Reservation> {
    let reserve = |member: &Rc<SimulatedNode>| {
        let memory = get_budget(member);
        memory.charge(memory_use, memory.get_share_bytes(memory_use) - memory.get_used_bytes(memory_use) - free_bytes)
    };
    harness.cluster.list_members().iter().map(reserve).collect()
}

async fn write_lines(member: &SimulatedNode, operations: Vec<Operation>, key: Option<usize>) -> Result<(), ErrorCode> {
    let options = WriteOptions { idempotency_key: key.map(|key| key.to_string()), ..WriteOptions::default() };
    let timeout = 2 * options.timeout;
    let request = move |node: Node| async move { node.write_bulk(COLLECTION, operations, options).await };
    let results = member.call(timeout, request).await.unwrap().unwrap();
    results.into_iter().try_for_each(|result| result.map(drop).map_err(|error| error.code))
}

#[test]
fn keyed_writes_are_refused_past_their_memory_until_the_keys_expire() {
    run_scenario(0..1, (1, 3), async |harness| {
        let [member, _] = create_collection(harness).await;
        let write = async |key| write_lines(&member, vec![create_put(0, "open")], key).await;
        let _reservations = fill_share(harness, MemoryUse::IdempotencyKeys, 8 << 10);
        let mut key = 0;
        while write(Some(key)).await.is_ok() {
            key += 1;
            assert!(key < 200, "no write was refused");
        }
        assert!(key > 50 && write(None).await.is_ok(), "{key}");
        harness.sleep_millis(14 * 60_000).await;
        assert_eq!(write(Some(key)).await, Err(ErrorCode::Overloaded));
        harness.sleep_millis(2 * 60_000).await;
        assert_eq!(write(Some(key)).await, Ok(()));
    });
}

#[test]
fn retained_deletions_move_to_files_and_external_versions_refused_past_their_memory() {
    run_scenario(0..1, (1, 3), async |harness| {
        let [member, _] = create_collection(harness).await;
        harness.cluster.simulation.set_time_limit(Duration::from_secs(2 * 3600));
        let is_exceeded = || get_budget(&member).is_exceeded(MemoryUse::Replicas);
        let _reservations = fill_share(harness, MemoryUse::Replicas, 150 << 10);
        for number in 0..200 {
            let key = DocumentKey::new("", format!("{number:01000}"));
            let operations = [create_put(0, "open"), create_delete(0)];
            let operations = operations.map(|operation| Operation { key: key.clone(), ..operation });
            assert_eq!(write_lines(&member, operations.into(), None).await, Ok(()));
        }
        harness.sleep_millis(6000).await;
        assert!(!is_exceeded());

        let change = Change::Versioned { external_version: 1, content: None };
        let create_deletion = |id| Operation { change: change.clone(), ..create_delete(id) };
        assert_eq!(write_lines(&member, (1..2000).map(create_deletion).collect(), None).await, Ok(()));
        harness.sleep_millis(6000).await;
        assert!(!is_exceeded());
        assert_eq!(write_lines(&member, (2000..22_000).map(create_deletion).collect(), None).await, Ok(()));
        assert_eq!(write_lines(&member, vec![create_put(0, "open"), create_delete(0)], None).await, Ok(()));
        harness.sleep_millis(61 * 60_000).await;
        assert_eq!(write_lines(&member, vec![create_deletion(0)], None).await, Err(ErrorCode::Overloaded));
        let change = create_put(1, "open").change.with_external_version(Some(1), false).unwrap();
        let late_put = Operation { change, ..create_delete(1) };
        assert_eq!(write_lines(&member, vec![late_put], None).await, Err(ErrorCode::VersionConflict));
    });
}

#[test]
fn deletes_are_accepted_while_the_memtables_exceed_their_share() {
    run_scenario(0..2, (1, 3), async |harness| {
        let member = harness.cluster.get_member(1);
        harness.commit(&member, (0..3).map(|id| create_put(id, &"a".repeat(50_000)))).await;
        let latency = Duration::from_secs(20);
        let hosts = harness.cluster.list_hosts();
        // As on a full disk, no build frees the memtables.
        hosts.iter().for_each(|host| host.set_pool_latency(Pool::Background, latency..=latency));
        let _reservations = fill_share(harness, MemoryUse::Memtables, 0);
        let members = harness.cluster.list_members();
        let _excess = Vec::from_iter(members.iter().map(|member| get_budget(member).charge(MemoryUse::Memtables, 1)));
        // It exceeds the quota that is exempt from backpressure.
        let large_put = create_put(3, &"a".repeat(300_000));
        let refusal = harness.write(&member, large_put, WriteOptions::default()).await.unwrap().unwrap_err();
        assert_eq!(refusal.code, ErrorCode::Overloaded);
        harness.commit(&member, [create_put(4, "open")]).await;
        // Only a delete is accepted beyond twice the share.
        let charge_share =
            |budget: &MemoryBudget| budget.charge(MemoryUse::Memtables, budget.get_share_bytes(MemoryUse::Memtables));
        let _second_share = Vec::from_iter(members.iter().map(|member| charge_share(&get_budget(member))));
        let refusal =
            harness.write(&member, create_put(3, "open"), WriteOptions::default()).await.unwrap().unwrap_err();
        assert_eq!(refusal.code, ErrorCode::Overloaded);
        harness.commit(&member, [create_delete(0)]).await;
        hosts.iter().for_each(|host| host.set_pool_latency(Pool::Background, Duration::ZERO..=Duration::ZERO));
    });
}
