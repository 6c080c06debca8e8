//! The steps from the `Split` entry until the children serve.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use raftsearch_model::{CollectionRequest, Consistency, ErrorCode, NodeId, Operation, ShardId, WriteOptions};
use raftsearch_node::Tuning;
use raftsearch_runtime::Pool;
use raftsearch_simulator::{Cluster, SimulatedNode, SplitStep};

use crate::harness::*;
use crate::split_support::*;

impl Harness<'_> {
    fn set_disk_latency(&self, max_latency: Duration) {
        let hosts = self.cluster.list_hosts();
        hosts.iter().for_each(|host| host.set_pool_latency(Pool::Disk, max_latency / 2..=max_latency));
    }

    async fn list_shard_nodes(&self, member: &SimulatedNode, shard: ShardId) -> Vec<NodeId> {
        let status = list_shards(member).await.into_iter().find(|status| status.shard == shard).unwrap();
        status.replicas.iter().map(|replica| replica.node).collect()
    }

    /// Kills `nodes`, and keeps them stopped during `scenario`.
    async fn kill_nodes(&self, nodes: &[NodeId], scenario: impl Future<Output = ()>) {
        let members = Vec::from_iter(nodes.iter().map(|&node| self.cluster.get_member(node)));
        members.iter().for_each(|member| member.host.kill());
        let scenario = scenario.shared();
        join_all(members.iter().map(|member| self.cluster.keep_stopped(member, scenario.clone()))).await;
    }
}

fn run_on_seven_nodes(scenario: impl AsyncFn(&Harness)) {
    run_scenario_on(
        0..2,
        |simulation| Cluster::new(simulation, 7, 0, Tuning::create_for_simulation()),
        (1, 3),
        scenario,
    );
}

/// Closes every ticket with one keyed request, and returns the versions.
async fn close_tickets_once(member: &SimulatedNode) -> Vec<u64> {
    let lines = (0..TENANT_COUNT).map(|id| Operation { key: create_tenant_key(id), ..create_put(id, "closed") });
    let (lines, options) =
        (lines.collect(), WriteOptions { idempotency_key: Some("close".into()), ..Default::default() });
    let results = call_node(member, async |node| node.write_bulk(NAME, lines, options).await).await.unwrap();
    results.into_iter().map(|result| result.unwrap().token.index).collect()
}

/// With `is_behind`, the node without a replica has also missed an earlier split, and all of this one.
fn check_split_without_metadata(step: SplitStep, is_behind: bool) {
    run_on_seven_nodes(async |harness| {
        harness.create_tenant_collection(1, 3).await;
        let shard_nodes = harness.list_shard_nodes(&harness.cluster.get_member(1), 0).await;
        let member = harness.cluster.get_member(shard_nodes[0]);
        let voters = Vec::from_iter(get_metadata_replica(&member).get_configuration().iter_voters().map(|it| it.node));
        let lost_nodes = Vec::from_iter(voters.iter().copied().filter(|node| !shard_nodes.contains(node)));
        assert!(2 * lost_nodes.len() > voters.len(), "{voters:?} {shard_nodes:?}");
        let mut survivors: Vec<Rc<SimulatedNode>> = harness.cluster.list_members();
        survivors.retain(|member| !lost_nodes.contains(&member.id));
        survivors.sort_by_key(|member| shard_nodes.contains(&member.id));
        let (outsider, versions) = (&survivors[0], close_tickets_once(&member).await);
        assert!(!shard_nodes.contains(&outsider.id));
        let mut parent = 0;
        if is_behind {
            harness.cluster.isolate_member(outsider);
            [parent, _] = split_shard(&member, 0).await;
        }
        harness.begin_split_until(&member, parent, step).await;
        let scenario = async {
            outsider.host.reset_connections();
            harness.cluster.simulation.get_network().heal();
            harness.sleep_millis(2_000).await;
            for (writer, reader) in survivors.iter().rev().zip(&survivors) {
                for (id, token) in put_tickets(writer, 0..TENANT_COUNT, "open").await.into_iter().enumerate() {
                    assert_eq!(count_hits(reader, id, "open", vec![token]).await, Ok(1), "{step:?}");
                }
                assert_eq!(close_tickets_once(reader).await, versions);
            }
        };
        harness.kill_nodes(&lost_nodes, scenario).await;
        harness.converge().await;
        assert_eq!(harness.list_tenants(outsider, 0..TENANT_COUNT, "open").await.len(), TENANT_COUNT);
    });
}

#[test]
fn shard_serves_without_a_metadata_majority_from_each_step_of_its_split() {
    SplitStep::ALL.into_iter().for_each(|step| check_split_without_metadata(step, false));
}

#[test]
fn node_that_missed_two_splits_follows_them_without_a_metadata_majority() {
    [SplitStep::Fenced, SplitStep::Elected].into_iter().for_each(|step| check_split_without_metadata(step, true));
}

#[test]
fn split_that_loses_its_majority_refuses_writes_and_blocks_no_other() {
    for step in SplitStep::ALL {
        run_on_seven_nodes(async |harness| {
            let (tokens, first_member) = (harness.create_tenant_collection(2, 3).await, harness.cluster.get_member(1));
            let (stuck_shard, other_shard) = (tokens[0].shard, 1 - tokens[0].shard);
            let other_nodes = harness.list_shard_nodes(&first_member, other_shard).await;
            let mut lost_nodes = harness.list_shard_nodes(&first_member, stuck_shard).await;
            lost_nodes.retain(|node| !other_nodes.contains(node));
            let (member, clock) = (harness.cluster.get_member(other_nodes[0]), &harness.cluster.simulation);
            harness.begin_split_until(&member, stuck_shard, step).await;
            let scenario = async {
                let (start, operation) =
                    (clock.get_elapsed(), Operation { key: create_tenant_key(0), ..create_put(0, "open") });
                let options = WriteOptions { timeout: TIMEOUT / 2, ..Default::default() };
                harness.sleep_millis(300).await;
                let result = call_node(&member, async |node| node.write(NAME, operation, options).await).await;
                assert_eq!(result.unwrap_err().code, ErrorCode::NoQuorum, "{step:?}");
                assert!(clock.get_elapsed() < start + Duration::from_secs(2), "{step:?}");
                split_shard(&member, other_shard).await;
                put_tickets(&member, (0..TENANT_COUNT).filter(|&id| tokens[id].shard == other_shard), "open").await;
            };
            harness.kill_nodes(&lost_nodes[..2], scenario).await;
            harness.converge().await;
            let children = split_shard(&member, stuck_shard).await;
            assert!(children.contains(&put_tickets(&member, [0], "open").await[0].shard));
            assert_eq!(
                harness.list_tenants(&member, 0..TENANT_COUNT, "open").await,
                BTreeSet::from_iter(0..TENANT_COUNT)
            );
        });
    }
}

#[test]
fn drop_finishes_from_each_step_of_a_slow_split() {
    for step in SplitStep::ALL {
        run_scenario(0..2, (1, 3), async |harness| {
            let member = harness.cluster.get_member(1);
            harness.create_tenant_collection(1, 3).await;
            harness.set_disk_latency(Duration::from_millis(400));
            harness.begin_split_until(&member, 0, step).await;
            // The restart interrupts the derivations, which a dropped parent would not begin again.
            member.call(Duration::from_millis(300), async |node| node.drop_collection(NAME).await).await;
            harness.cluster.list_members().iter().for_each(|member| member.start());
            harness.set_disk_latency(Duration::ZERO);
            harness.sleep_millis(10_000).await;
            // The metadata group and the checked collection remain.
            assert!(harness.cluster.list_members().iter().all(|it| harness.cluster.list_replicas(it).len() == 2));
        });
    }
}

#[test]
fn requests_wait_for_children_whose_derivation_takes_many_seconds() {
    run_scenario(0..2, (1, 3), async |harness| {
        let (member, clock) = (harness.cluster.get_member(1), &harness.cluster.simulation);
        harness.create_tenant_collection(1, 3).await;
        harness.begin_split_until(&member, 0, SplitStep::Fenced).await;
        let start = clock.get_elapsed();
        harness.set_disk_latency(Duration::from_secs(4));
        let operation = Operation { key: create_tenant_key(0), ..create_put(0, "closed") };
        let options = WriteOptions { timeout: TIMEOUT, ..Default::default() };
        call_node(&member, async |node| node.write(NAME, operation, options).await).await.unwrap();
        assert!(clock.get_elapsed() > start + Duration::from_secs(5));
        harness.set_disk_latency(Duration::ZERO);
    });
}

#[test]
fn local_search_of_a_new_child_needs_no_leader() {
    run_scenario(0..2, (1, 3), async |harness| {
        let ([leader, follower, _], clock) = (harness.list_roles().await, &harness.cluster.simulation);
        harness.commit(&leader, (0..10).map(|id| create_put(id, "open"))).await;
        let isolate_follower = async {
            let parent = harness.cluster.wait_for_split_step(SplitStep::Elected).await;
            let list_children =
                || harness.cluster.list_replicas(&follower).into_iter().filter(|it| it.get_group() > parent);
            while list_children().filter(|child| child.is_ready()).count() < 2 {
                clock.sleep(Duration::from_micros(50)).await;
            }
            harness.cluster.isolate_member(&follower);
        };
        join(isolate_follower, call_node(&leader, async |node| node.split_shard("main", 0).await)).await.1.unwrap();
        let start = clock.get_elapsed();
        assert_eq!(harness.find_hits(&follower, create_search(Consistency::Local)).await.len(), 10);
        assert!(clock.get_elapsed() < start + Duration::from_millis(100));
        clock.get_network().heal();
        harness.split_shard(0, TIMEOUT).await.unwrap();
    });
}

#[test]
fn founder_that_missed_the_split_gets_no_majority_for_the_parent() {
    run_scenario(0..6, (1, 3), async |harness| {
        let [leader, _, founder] = harness.list_roles().await;
        harness.commit(&leader, (0..10).map(|id| create_put(id, "open"))).await;
        harness.sleep_millis(100).await;
        let isolate_founder = async {
            harness.cluster.wait_for_split_step(SplitStep::Begun).await;
            harness.cluster.isolate_member(&founder);
        };
        join(isolate_founder, call_node(&leader, async |node| node.split_shard("main", 0).await)).await.1.unwrap();
        harness.commit(&leader, (0..10).map(create_delete)).await;
        harness.sleep_millis(3_000).await;
        founder.host.reset_connections();
        harness.cluster.simulation.get_network().heal();
        for _ in 0..50 {
            let response = harness.search(&founder, create_search(Consistency::Validated)).await.unwrap();
            assert!(response.iter().all(|response| response.hits.is_empty()));
        }
        harness.split_shard(0, TIMEOUT).await.unwrap();
    });
}

/// The writes that reach the parent after its split put the nodes' checkpoints at different indexes.
#[test]
fn children_of_a_split_under_writes_have_equal_input_hashes() {
    run_scenario(0..6, (1, 3), async |harness| {
        let is_finished = Cell::new(false);
        harness.set_disk_latency(Duration::from_millis(4));
        let write = async |id: usize| {
            while !is_finished.get() {
                harness.commit(&harness.cluster.get_member(id as u64 % 3 + 1), [create_put(id, "open")]).await;
            }
        };
        let split = async {
            for shard in [0, 1] {
                harness.split_shard(shard, TIMEOUT).await.unwrap();
            }
            is_finished.set(true);
        };
        futures::join!(split, join_all((0..12).map(write)));
    });
}

/// The coordinator resolves the alias, and is paused until the collection that the alias has left has deleted a parent.
#[test]
fn retry_through_a_moved_alias_follows_a_split_of_the_earlier_collection() {
    let create_cluster = |simulation| Cluster::new(simulation, 5, 0, Tuning::create_for_simulation());
    run_scenario_on(0..3, create_cluster, (1, 3), async |harness| {
        harness.create_tenant_collection(1, 3).await;
        let nodes = harness.list_shard_nodes(&harness.cluster.get_member(1), 0).await;
        let (member, clock) = (harness.cluster.get_member(nodes[0]), &harness.cluster.simulation);
        let is_outsider = |it: &Rc<SimulatedNode>| !nodes.contains(&it.id) && !get_metadata_replica(it).is_leader();
        let outsider = harness.cluster.list_members().into_iter().find(is_outsider).unwrap();
        let write = async |id: usize| {
            let operation = Operation { key: create_tenant_key(id), ..create_put(id, "closed") };
            let options = WriteOptions { timeout: TIMEOUT / 2, idempotency_key: Some(id.to_string()) };
            let result = match id % 2 {
                0 => call_node(&outsider, async |node| node.write("alias", operation, options).await).await,
                _ => {
                    call_node(&outsider, async |node| {
                        node.write_bulk("alias", vec![operation], options).await?.remove(0)
                    })
                    .await
                }
            };
            result.unwrap().token
        };
        call_node(&member, async |node| node.set_alias("alias", NAME).await).await.unwrap();
        let tokens = join_all((0..TENANT_COUNT).map(write)).await;
        let request = CollectionRequest { multi_tenant: true, shards: Some(1), ..CollectionRequest::new(2) };
        call_node(&member, async |node| node.create_collection("new", request).await).await.unwrap();
        call_node(&member, async |node| node.set_alias("alias", "new").await).await.unwrap();
        let retry = async |id: usize| {
            clock.sleep(Duration::from_micros(100) * id as u32).await;
            write(id).await
        };
        let split = async {
            clock.sleep(Duration::from_micros(100) * TENANT_COUNT as u32).await;
            outsider.host.pause();
            split_shard(&member, 0).await;
            harness.sleep_millis(200).await;
            outsider.host.resume();
        };
        assert_eq!(join(join_all((0..TENANT_COUNT).map(retry)), split).await.0, tokens);
    });
}
