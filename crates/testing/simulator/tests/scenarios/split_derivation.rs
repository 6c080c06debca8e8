//! What a retired parent and the derivation of its children must not do.

use std::sync::Arc;
use std::time::Duration;

use raftsearch_multiraft::{GroupId, ReplicaHandle};
use raftsearch_simulation::DiskOperation;
use raftsearch_simulator::{SimulatedNode, SplitStep};

use crate::harness::*;
use crate::split_support::*;

fn find_newest_replica(harness: &Harness, member: &SimulatedNode) -> Arc<ReplicaHandle> {
    harness.cluster.list_replicas(member).into_iter().max_by_key(|replica| replica.get_group()).unwrap()
}

#[test]
fn links_of_a_child_survive_a_power_loss_before_it_opens() {
    run_scenario(0..6, (1, 3), async |harness| {
        let member = harness.cluster.get_member(1);
        harness.create_tenant_collection(1, 3).await;
        let hosts = harness.cluster.list_hosts();
        // The log gets the lower child, whose files cannot leave the incoming directory.
        let GroupId(parent) = find_newest_replica(harness, &member).get_group();
        for host in &hosts {
            host.get_disk().set_failing_paths(&format!("/node/data/groups/{}", parent + 1));
            host.get_disk().set_failing_operation(Some(DiskOperation::Write));
        }
        harness.begin_split_until(&member, 0, SplitStep::Derived).await;
        harness.sleep_millis(20).await;
        hosts.iter().for_each(|host| host.cut_power());
        hosts.iter().for_each(|host| host.get_disk().set_failing_operation(None));
        harness.cluster.list_members().iter().for_each(|member| member.start());
        harness.sleep_millis(5_000).await;
        assert_eq!(harness.list_tenants(&member, 0..TENANT_COUNT, "open").await.len(), TENANT_COUNT);
        assert_eq!(harness.get_counter("raftsearch_raft_damaged_replicas_total"), 0);
    });
}

#[test]
fn new_disk_of_a_founding_node_does_not_take_over_its_replica_of_a_child() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [first, second, wiped] = [1, 2, 3].map(|id| harness.cluster.get_member(id));
        harness.create_tenant_collection(1, 3).await;
        let parent = find_newest_replica(harness, &wiped);
        harness.begin_split_until(&first, 0, SplitStep::Fenced).await;
        // Without children on the other nodes, the parent stays and is repaired.
        for member in [&first, &second] {
            member.host.get_disk().set_failing_paths("incoming");
            member.host.get_disk().set_failing_operation(Some(DiskOperation::Sync));
        }
        wiped.host.cut_power();
        wiped.host.get_disk().wipe();
        wiped.start();
        harness.sleep_millis(10_000).await;
        let replicas = harness.cluster.list_replicas(&wiped);
        let list_ids = |is_match: &dyn Fn(GroupId) -> bool| {
            Vec::from_iter(replicas.iter().filter(|it| is_match(it.get_group())).map(|it| it.get_replica_id()))
        };
        assert_eq!(list_ids(&|group| group == parent.get_group()).len(), 1, "{}", harness.cluster.describe());
        assert!(!list_ids(&|group| group > parent.get_group()).contains(&parent.get_replica_id()));
        [first, second].iter().for_each(|member| member.host.get_disk().set_failing_operation(None));
    });
}

/// The link from the metadata leader to the reading node is cut.
#[test]
fn parent_answers_no_get_after_its_split() {
    run_scenario(0..4, (2, 3), async |harness| {
        let ([leader, _, stale], network) = (harness.list_metadata_roles(), harness.cluster.simulation.get_network());
        harness.commit(&leader, (0..10).map(|id| create_put(id, "open"))).await;
        network.partition(std::slice::from_ref(&leader.host), std::slice::from_ref(&stale.host));
        for shard in 0..2 {
            call_node(&leader, async move |node| node.split_shard("main", shard).await).await.unwrap();
        }
        harness.commit(&leader, (0..10).map(|id| create_put(id, "closed"))).await;
        // The history's check finds a stale document.
        let reads = (0..10).map(|id| harness.get_document(&stale, create_key(id), Duration::from_secs(2)));
        futures::future::join_all(reads).await;
        network.heal();
        for shard in 0..2 {
            harness.split_shard(shard, TIMEOUT).await.unwrap();
        }
    });
}

#[test]
fn purge_does_not_return_while_a_node_has_files_of_the_parent() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [first, faulty] = [1, 3].map(|id| harness.cluster.get_member(id));
        harness.create_tenant_collection(1, 3).await;
        let (parent, disk) = (find_newest_replica(harness, &faulty).get_group(), faulty.host.get_disk());
        let directory = format!("/node/data/groups/{parent}/");
        let has_files = || disk.list_files().iter().any(|(path, _)| path.starts_with(&directory));
        harness.begin_split_until(&first, 0, SplitStep::Fenced).await;
        while harness.cluster.list_replicas(&faulty).iter().all(|it| it.get_group() <= parent) {
            harness.cluster.simulation.sleep(Duration::from_micros(50)).await;
        }
        disk.set_failing_paths(directory.trim_end_matches('/'));
        disk.set_failing_operation(Some(DiskOperation::Write));
        harness.sleep_millis(1_000).await;
        let purge = async |timeout| call_node(&first, async move |node| node.purge(NAME, timeout).await).await;
        let result = purge(Duration::from_secs(5)).await;
        assert!(has_files(), "{:?}", disk.list_files());
        result.unwrap_err();
        disk.set_failing_operation(None);
        purge(TIMEOUT / 2).await.unwrap();
        assert!(!has_files());
    });
}

#[test]
fn purge_waits_for_the_parent_of_a_node_that_lacks_the_children() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [first, faulty] = [1, 3].map(|id| harness.cluster.get_member(id));
        harness.create_tenant_collection(1, 3).await;
        let (parent, disk) = (find_newest_replica(harness, &faulty), faulty.host.get_disk());
        harness.begin_split_until(&first, 0, SplitStep::Fenced).await;
        disk.set_failing_paths("incoming/");
        disk.set_failing_operation(Some(DiskOperation::Sync));
        harness.sleep_millis(1_000).await;
        let purge = async |timeout| call_node(&first, async move |node| node.purge(NAME, timeout).await).await;
        let result = purge(Duration::from_secs(5)).await;
        assert!(!parent.is_closed());
        result.unwrap_err();
        disk.set_failing_operation(None);
        purge(TIMEOUT / 2).await.unwrap();
        assert!(parent.is_closed());
    });
}
