//! What a forced recovery plans and reports.

use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all, join3};
use raftsearch_model::{
    CollectionRequest, ErrorCode, FormatVersion, NodeId, RecoveryCause, RecoveryReport, RecoveryRequest,
    ReindexRequest, Result, WriteOptions, get_epoch,
};
use raftsearch_multiraft::GroupId;
use raftsearch_node::{Node, Tuning};
use raftsearch_runtime::Pool;
use raftsearch_simulation::LinkConditions;
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::harness::*;
use crate::reindex::request_shards;

const TIMEOUT: Duration = Duration::from_secs(60);

pub async fn recover_groups(
    member: &SimulatedNode,
    lost_nodes: &[NodeId],
    accept_data_loss: bool,
) -> Result<RecoveryReport> {
    let request = RecoveryRequest { lost_nodes: lost_nodes.to_vec(), accept_data_loss, ..Default::default() };
    send_recovery_request(member, request).await
}

async fn send_recovery_request(member: &SimulatedNode, request: RecoveryRequest) -> Result<RecoveryReport> {
    member.call(TIMEOUT, |node: Node| async move { node.force_recovery(&request).await }).await.unwrap()
}

impl Harness<'_> {
    /// Sends the request while `member` waits for its peers.
    async fn restart_and_recover(&self, member: &SimulatedNode, lost_nodes: &[NodeId]) -> Result<RecoveryReport> {
        member.start();
        self.sleep_millis(1_000).await;
        recover_groups(member, lost_nodes, true).await
    }

    /// Isolates `absent`, and creates the collection "later" through node 1.
    async fn create_collection_without(&self, absent: &SimulatedNode, (shards, replicas): (u32, u32)) {
        self.cluster.isolate_member(absent);
        // The restart discards the frames that the partition holds.
        absent.start();
        self.sleep_millis(2_000).await;
        let request = CollectionRequest { shards: Some(shards), replicas: Some(replicas), ..CollectionRequest::new(2) };
        let create = |node: Node| async move { node.create_collection("later", request).await };
        self.cluster.get_member(1).call(TIMEOUT, create).await.unwrap().unwrap();
        self.sleep_millis(200).await;
    }

    /// Heals the network once the leaders without a majority have resigned.
    async fn reconnect_without_leader(&self) {
        self.sleep_millis(5_000).await;
        self.cluster.simulation.get_network().heal();
        self.sleep_millis(5_000).await;
    }

    /// Kills `members`, and keeps them stopped during `future`.
    pub async fn kill_during<T>(&self, members: [&SimulatedNode; 2], future: impl Future<Output = T>) -> T {
        members.iter().for_each(|member| member.host.kill());
        self.cluster.keep_stopped(members[0], self.cluster.keep_stopped(members[1], future)).await
    }
}

#[test]
fn starting_initial_member_waits_for_the_nodes_that_joined_it() {
    let create_cluster = |simulation| Cluster::new(simulation, 1, 0, Tuning::create_for_simulation());
    run_scenario_on(0..2, create_cluster, (1, 1), async |harness| {
        let (initial_member, joined) = (harness.cluster.get_member(1), [(); 2].map(|()| harness.cluster.join_node()));
        harness.converge().await;
        let result =
            harness.kill_during([&joined[0], &joined[1]], harness.restart_and_recover(&initial_member, &[])).await;
        let error = result.unwrap_err();
        assert!(error.code == ErrorCode::InvalidRequest && error.message.contains("[2, 3]"), "{error:?}");
    });
}

#[test]
fn starting_node_recovers_every_group() {
    run_scenario(0..2, (4, 3), async |harness| {
        let [survivor, second, third] = harness.list_roles().await;
        harness.sleep_millis(500).await;
        let lost_nodes = [second.id, third.id];
        let report = harness.kill_during([&second, &third], harness.restart_and_recover(&survivor, &lost_nodes)).await;
        assert_eq!(report.unwrap().groups.len(), 5);
    });
}

#[test]
fn report_does_not_count_an_uncommitted_tail_as_kept() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [leader, second, third] = harness.list_roles().await;
        let kept_token = harness.commit(&leader, [create_put(0, "open")]).await;
        harness.cluster.isolate_member(&leader);
        join_all((0..20).map(|id| harness.write(&leader, create_put(id, "open"), WriteOptions::default()))).await;
        let report = recover_groups(&leader, &[second.id, third.id], false).await.unwrap();
        assert_eq!(report.groups[1].last_kept_index, kept_token.index);
        harness.cluster.simulation.get_network().heal();
    });
}

#[test]
fn pair_that_repairs_itself_keeps_its_epoch() {
    run_scenario(0..2, (1, 2), async |harness| {
        let [emptied, other, _] = harness.list_roles().await;
        emptied.host.kill();
        emptied.host.get_disk().wipe();
        emptied.host.set_pool_latency(Pool::Disk, Duration::from_secs(1)..=Duration::from_secs(1));
        let recover = async || recover_groups(&other, &[], true).await.map_err(|error| error.to_string());
        assert_eq!(harness.cluster.wait_until(TIMEOUT, recover).await.unwrap().groups, []);
        emptied.host.set_pool_latency(Pool::Disk, Duration::ZERO..=Duration::ZERO);
        harness.converge().await;
        assert_eq!(get_epoch(harness.commit(&other, [create_put(0, "open")]).await.index), 0);
    });
}

#[test]
fn pair_whose_survivor_restarted_is_recovered() {
    run_scenario(0..2, (1, 2), async |harness| {
        let [emptied, other, _] = harness.list_roles().await;
        harness.cluster.list_hosts().iter().for_each(|host| host.kill());
        emptied.host.get_disk().wipe();
        harness.sleep_millis(10_000).await;
        assert_eq!(recover_groups(&other, &[], true).await.unwrap().groups.len(), 1);
    });
}

#[test]
fn voter_whose_replica_has_moved_away_is_no_part_of_a_majority() {
    let create_cluster = |simulation| Cluster::new(simulation, 4, 0, Tuning::create_for_simulation());
    run_scenario_on(0..2, create_cluster, (1, 3), async |harness| {
        let cluster = harness.cluster;
        let find_replica = |node| cluster.get_multiraft(node).unwrap().get_replica(GroupId(1));
        let mut members = cluster.list_members();
        members.sort_by_key(|member| find_replica(member.id).is_none());
        let [outdated, removed, lost, added] = &members[..] else { unreachable!() };
        cluster.isolate_member(outdated);
        let voters = vec![outdated.id, lost.id, added.id];
        let target = raftsearch_multiraft::Target { version: 1, voters, ..Default::default() };
        [removed, lost]
            .into_iter()
            .for_each(|member| cluster.get_multiraft(member.id).unwrap().set_target(GroupId(1), target.clone()));
        assert!(cluster.simulation.wait_until(TIMEOUT, || find_replica(removed.id).is_none()).await);
        harness.sleep_millis(5_000).await;
        let plan = async {
            cluster.simulation.get_network().heal();
            harness.sleep_millis(3_000).await;
            recover_groups(removed, &[lost.id, added.id], true).await.unwrap()
        };
        assert!(harness.kill_during([lost, added], plan).await.groups.iter().any(|group| group.shard == Some(0)));
    });
}

#[test]
fn removed_replica_is_kept_only_on_request() {
    let create_cluster = |simulation| Cluster::new(simulation, 4, 0, Tuning::create_for_simulation());
    for is_kept in [false, true] {
        run_scenario_on(0..2, create_cluster, (1, 3), async |harness| {
            let cluster = harness.cluster;
            let mut members = cluster.list_members();
            members.sort_by_key(|member| cluster.get_multiraft(member.id).unwrap().get_replica(GroupId(1)).is_none());
            let [removed, first, second, third] = &members[..] else { unreachable!() };
            cluster.isolate_member(removed);
            harness.sleep_millis(15_000).await;
            // This node's metadata knows of the removal.
            let joined = cluster.join_node();
            cluster.isolate_member(removed);
            assert!(cluster.simulation.wait_until(TIMEOUT, || joined.is_ready()).await);
            let recover = async {
                cluster.simulation.get_network().heal();
                harness.sleep_millis(5_000).await;
                let mut lost_nodes = vec![first.id, second.id, third.id];
                let report = recover_groups(&joined, &lost_nodes, true).await.unwrap();
                assert!(matches!(&report.skipped[..], [message] if message.contains("removed")), "{report:?}");
                lost_nodes.extend((!is_kept).then_some(removed.id));
                let source_node = is_kept.then_some(removed.id);
                let request = RecoveryRequest { lost_nodes, accept_data_loss: true, source_node, ..Default::default() };
                let report = send_recovery_request(&joined, request).await.unwrap();
                let expected_cause = if is_kept { RecoveryCause::MajorityLost } else { RecoveryCause::AllReplicasLost };
                assert_eq!(report.groups[0].cause, expected_cause);
            };
            third.host.kill();
            cluster.keep_stopped(third, harness.kill_during([first, second], recover)).await;
        });
    }
}

/// Overwrites the segment files of shard 0 on `member`, which notices that only when it reads them from its disk.
fn damage_first_shard(member: &SimulatedNode) {
    let mut files = member.host.get_disk().list_files();
    files.retain(|(path, _)| path.starts_with("/node/data/groups/1") && path.to_string_lossy().ends_with(".segment"));
    assert!(!files.is_empty());
    files.iter().for_each(|(path, _)| member.host.get_disk().modify_file(path, |bytes| bytes.fill(7)).unwrap());
}

#[test]
fn replica_with_unnoticed_damage_is_not_kept_in_place_of_an_intact_one() {
    let create_cluster = |simulation| Cluster::new(simulation, 4, 0, Tuning::create_for_simulation());
    for damaged_node in [1, 2] {
        run_scenario_on(0..1, create_cluster, (1, 4), async |harness| {
            let members = harness.cluster.list_members();
            harness.commit(&members[0], (0..50).map(|id| create_put(id, "open"))).await;
            harness.cluster.purge_collection(&members[0]).await.unwrap();
            harness.converge().await;
            damage_first_shard(&harness.cluster.get_member(damaged_node));
            let report = harness.kill_during([&members[2], &members[3]], recover_groups(&members[0], &[3, 4], true));
            assert_eq!(report.await.unwrap().groups.last().unwrap().node, 3 - damaged_node);
            harness.converge().await;
            assert_eq!(harness.get_shards(&members[0]).await.unwrap()[0].replicas.len(), 4);
        });
    }
}

#[test]
fn damaged_shard_blocks_no_other_group_and_is_emptied_only_on_request() {
    run_scenario(0..2, (2, 3), async |harness| {
        let [survivor, second, third] = harness.list_roles().await;
        harness.commit(&survivor, (0..50).map(|id| create_put(id, "open"))).await;
        harness.cluster.purge_collection(&survivor).await.unwrap();
        harness.converge().await;
        damage_first_shard(&survivor);
        let recover = async {
            let report = recover_groups(&survivor, &[second.id, third.id], true).await.unwrap();
            assert_eq!(Vec::from_iter(report.groups.iter().map(|group| group.shard)), [None, Some(1)]);
            assert!(matches!(&report.skipped[..], [message] if message.contains("shard 0")), "{report:?}");
            let report = recover_groups(&survivor, &[1, 2, 3], true).await.unwrap();
            let causes = Vec::from_iter(report.groups.iter().map(|group| (group.shard, group.cause)));
            assert_eq!(causes, [(Some(0), RecoveryCause::AllReplicasLost)]);
        };
        harness.kill_during([&second, &third], recover).await;
    });
}

#[test]
fn report_counts_nothing_as_kept_by_a_replica_that_missed_the_end_of_a_reindex() {
    let tuning = Tuning { replacement_delay: TIMEOUT, ..Tuning::create_for_simulation() };
    let create_cluster = |simulation| Cluster::new(simulation, 5, 0, tuning.clone());
    run_scenario_on(0..1, create_cluster, (1, 3), async |harness| {
        let cluster = harness.cluster;
        harness.commit(&cluster.get_member(1), (0..50).map(|id| create_put(id, "open"))).await;
        let request =
            ReindexRequest { shards: Some(2), max_documents_per_second: Some(10), ..ReindexRequest::default() };
        harness.begin_reindex(&request).await.unwrap();
        harness.sleep_millis(1_500).await;
        let mut members = cluster.list_members();
        members.retain(|member| cluster.get_multiraft(member.id).unwrap().get_replica(GroupId(2)).is_some());
        let [lagging, second, third] = &members[..] else { panic!("the new shard has {} replicas", members.len()) };
        lagging.host.kill();
        cluster.keep_stopped(lagging, harness.sleep_millis(20_000)).await;
        let plan = async {
            harness.sleep_millis(5_000).await;
            recover_groups(lagging, &[second.id, third.id], false).await.unwrap()
        };
        let groups = harness.kill_during([second, third], plan).await.groups;
        let group = groups.iter().find(|group| group.collection.as_deref() == Some("main")).unwrap();
        assert_eq!((group.epoch, group.last_kept_index), (2, 0));
    });
}

#[test]
fn nodes_join_after_a_recovery_from_older_metadata_whose_lost_nodes_have_returned() {
    run_scenario(0..2, (1, 3), async |harness| {
        let (cluster, [outdated, second, third]) = (harness.cluster, harness.list_roles().await);
        outdated.host.kill();
        let join_and_drain = async {
            for _ in 0..3 {
                let joined = cluster.join_node();
                assert!(cluster.simulation.wait_until(TIMEOUT, || joined.is_ready()).await);
                cluster.wait_until(TIMEOUT, async || cluster.drain_member(&joined).await).await.unwrap();
                assert!(cluster.simulation.wait_until(TIMEOUT, || cluster.list_members().len() == 3).await);
            }
        };
        cluster.keep_stopped(&outdated, join_and_drain).await;
        let lost_nodes = [second.id, third.id];
        harness.kill_during([&second, &third], harness.restart_and_recover(&outdated, &lost_nodes)).await.unwrap();
        harness.converge().await;
        outdated.host.kill();
        cluster.keep_stopped(&outdated, harness.sleep_millis(1_000)).await;
        cluster.join_node();
    });
}

#[test]
fn plan_and_report_name_a_collection_that_the_kept_metadata_lacks() {
    let create_cluster = |simulation| Cluster::new(simulation, 5, 0, Tuning::create_for_simulation());
    run_scenario_on(0..2, create_cluster, (1, 5), async |harness| {
        let (cluster, members) = (harness.cluster, harness.cluster.list_members());
        harness.create_collection_without(&members[1], (1, 5)).await;
        let recover = async {
            harness.reconnect_without_leader().await;
            for accept_data_loss in [false, true] {
                let request = RecoveryRequest {
                    lost_nodes: vec![3, 4, 5],
                    accept_data_loss,
                    source_node: Some(2),
                    ..Default::default()
                };
                let report = send_recovery_request(&members[0], request).await.unwrap();
                assert_eq!(report.deleted_collections, ["later"]);
                assert!(report.groups.iter().all(|group| group.collection.as_deref() != Some("later")));
            }
        };
        members[2].host.kill();
        cluster.keep_stopped(&members[2], harness.kill_during([&members[3], &members[4]], recover)).await;
    });
}

#[test]
fn restored_collection_is_not_taken_for_a_reindex_of_a_dropped_one() {
    let create_cluster = |simulation| Cluster::new(simulation, 7, 0, Tuning::create_for_simulation());
    run_scenario_on(0..2, create_cluster, (1, 7), async |harness| {
        let cluster = harness.cluster;
        let voters = get_metadata_replica(&cluster.get_member(1)).get_configuration().voters.clone();
        let is_voter = |member: &Rc<SimulatedNode>| voters.iter().any(|voter| voter.node == member.id);
        let (voters, learners): (Vec<_>, Vec<_>) = cluster.list_members().into_iter().partition(is_voter);
        let (source, interrupted, current) = (&voters[1], &learners[0], &learners[1]);
        let create = |first_epoch| {
            let request =
                CollectionRequest { shards: Some(1), replicas: Some(7), first_epoch, ..CollectionRequest::new(2) };
            current.call(TIMEOUT, |node: Node| async move { node.create_collection("later", request).await })
        };
        create(0).await.unwrap().unwrap();
        harness.sleep_millis(3_000).await;
        cluster.isolate_member(source);
        source.start();
        harness.sleep_millis(2_000).await;
        let replica = interrupted.get_node().unwrap().get_multiraft().unwrap().get_replica(GroupId(2)).unwrap();
        let applied_index = replica.get_applied_index();
        let isolate_after_drop_entry = async {
            while replica.get_commit_index() == applied_index {
                cluster.simulation.sleep(Duration::from_micros(50)).await;
            }
            cluster.isolate_member(interrupted);
            harness.sleep_millis(2_000).await;
            interrupted.start();
        };
        let request = current.call(TIMEOUT, |node: Node| async move { node.drop_collection("later").await });
        join(request, isolate_after_drop_entry).await.0.unwrap().unwrap();
        create(1).await.unwrap().unwrap();
        harness.sleep_millis(2_000).await;

        let mut lost = cluster.list_members();
        lost.retain(|member| ![source.id, interrupted.id, current.id].contains(&member.id));
        let lost_nodes = Vec::from_iter(lost.iter().map(|member| member.id));
        let plan = async {
            harness.reconnect_without_leader().await;
            let request = RecoveryRequest { lost_nodes, source_node: Some(source.id), ..Default::default() };
            let report = send_recovery_request(current, request).await.unwrap();
            let group = report.groups.iter().find(|group| group.collection.as_deref() == Some("later"));
            assert_eq!(group.map(|group| group.node), Some(source.id), "{report:?}");
            assert_eq!(report.deleted_collections.len(), 1, "{report:?}");
        };
        harness.kill_during([&lost[0], &lost[1]], harness.kill_during([&lost[2], &lost[3]], plan)).await;
    });
}

impl Harness<'_> {
    async fn restart_after_power_loss(&self, members: &[&Rc<SimulatedNode>]) {
        members.iter().for_each(|member| member.host.cut_power());
        members.iter().for_each(|member| member.start());
        self.sleep_millis(10_000).await;
    }
}

/// The source node misses two reindexes, and a second survivor misses the later one. Only the metadata of a third shows
/// that the first one's shards were replaced.
fn recover_after_two_missed_reindexes(is_interrupted: bool) {
    let tuning = Tuning { replacement_delay: 2 * TIMEOUT, ..Tuning::create_for_simulation() };
    let create_cluster = |simulation| Cluster::new(simulation, 7, 0, tuning.clone());
    run_scenario_on(0..1, create_cluster, (7, 3), async |harness| {
        let (cluster, source) = (harness.cluster, harness.cluster.get_member(7));
        let reindex_without = async |absent: &SimulatedNode, shard_count| {
            cluster.isolate_member(absent);
            absent.start();
            harness.sleep_millis(5_000).await;
            let member = cluster.get_member(if absent.id == 1 { 2 } else { 1 });
            let begin = |node: Node| async move { node.begin_reindex("main", request_shards(shard_count)).await };
            member.call(TIMEOUT, begin).await.unwrap().unwrap();
            harness.sleep_millis(3_000).await;
            let shards = harness.get_shards(&member).await.unwrap();
            assert_eq!(shards.len(), shard_count as usize);
            Vec::from_iter(shards.iter().flat_map(|shard| &shard.replicas).map(|replica| replica.node))
        };
        let first_holders = reindex_without(&source, 1).await;
        let outdated = cluster.get_member(*first_holders.iter().max().unwrap());
        let second_holders = reindex_without(&outdated, 2).await;
        let current = cluster.get_member(second_holders.into_iter().find(|it| !first_holders.contains(it)).unwrap());

        let mut lost = cluster.list_members();
        lost.retain(|member| ![source.id, outdated.id, current.id].contains(&member.id));
        let lost_nodes = Vec::from_iter(lost.iter().map(|member| member.id));
        let request = RecoveryRequest {
            lost_nodes,
            source_node: Some(7),
            accept_data_loss: true,
            accept_repeated_writes: true,
            ..Default::default()
        };
        let recover = async {
            harness.reconnect_without_leader().await;
            // The recovered metadata then reaches `current` before the request's second plan.
            let latency = Duration::from_millis(200);
            for peer in [&source, &current] {
                let conditions = LinkConditions { latency: latency..=latency, ..Default::default() };
                cluster.simulation.get_network().set_link_conditions(&outdated.host, &peer.host, conditions);
            }
            harness.sleep_millis(2_000).await;
            if is_interrupted {
                let first_request = request.clone();
                let attempt =
                    outdated.call(TIMEOUT, |node: Node| async move { node.force_recovery(&first_request).await });
                let restart_in_new_epoch = async {
                    let find_replica = || source.get_node()?.get_multiraft()?.get_replica(GroupId::METADATA);
                    while find_replica().is_none_or(|replica| get_epoch(replica.get_applied_index()) == 0) {
                        harness.sleep_millis(1).await;
                    }
                    outdated.start();
                    harness.sleep_millis(10_000).await;
                };
                join(attempt, restart_in_new_epoch).await;
                harness.restart_after_power_loss(&[&source, &outdated, &current]).await;
            }
            let report = send_recovery_request(&outdated, request).await.unwrap();
            let shard_count = report.groups.iter().filter(|group| group.collection.as_deref() == Some("main")).count();
            assert_eq!(shard_count, 2, "the recovery has kept a replaced generation: {report:?}");
        };
        harness.kill_during([&lost[0], &lost[1]], harness.kill_during([&lost[2], &lost[3]], recover)).await;
        lost.iter().for_each(|member| member.host.get_disk().wipe());
    });
}

#[test]
fn recovery_keeps_the_generation_that_its_first_plan_chose() {
    recover_after_two_missed_reindexes(false);
}

#[test]
fn repeated_recovery_keeps_the_generation_that_its_first_attempt_chose() {
    recover_after_two_missed_reindexes(true);
}

#[test]
fn recovery_begins_a_new_epoch_if_the_survivor_was_lost_during_the_previous_one() {
    let create_cluster = |simulation| Cluster::new(simulation, 5, 0, Tuning::create_for_simulation());
    run_scenario_on(0..1, create_cluster, (1, 2), async |harness| {
        let cluster = harness.cluster;
        let find_replica = |member: &SimulatedNode| member.get_node()?.get_multiraft()?.get_replica(GroupId(1));
        let (holders, others): (Vec<_>, Vec<_>) =
            cluster.list_members().into_iter().partition(|member| find_replica(member).is_some());
        let (survivor, lost, observer) = (&holders[0], &holders[1], &others[0]);
        cluster.isolate_member(lost);
        harness.sleep_millis(5_000).await;
        let isolate_in_new_epoch = async {
            while find_replica(survivor).is_none_or(|replica| get_epoch(replica.get_applied_index()) == 0) {
                cluster.simulation.sleep(Duration::from_micros(50)).await;
            }
            cluster.isolate_member(survivor);
            harness.sleep_millis(1_000).await;
            harness.commit(survivor, [create_put(0, "open")]).await
        };
        let (_, token) = join(recover_groups(survivor, &[lost.id], true), isolate_in_new_epoch).await;
        let lost_nodes = [survivor.id, lost.id];
        let report = harness.kill_during([survivor, lost], recover_groups(observer, &lost_nodes, false)).await.unwrap();
        let shard = report.groups.iter().find(|group| group.shard.is_some()).unwrap();
        assert!(shard.epoch > get_epoch(token.index), "the second recovery reuses the epoch {}", shard.epoch);
        cluster.simulation.get_network().heal();
    });
}

/// Loses the survivor before another node has its metadata, restarts the last node, and recovers that one.
fn recover_after_loss_of_recovered_metadata(version: FormatVersion) {
    let create_cluster =
        |simulation| Cluster::with_held_version(simulation, 4, 0, Tuning::create_for_simulation(), Some(version));
    run_scenario_on(0..1, create_cluster, (1, 3), async |harness| {
        let cluster = harness.cluster;
        let [survivor, lost @ .., observer] = [1, 2, 3, 4].map(|id| cluster.get_member(id));
        let recover_twice = async {
            harness.sleep_millis(5_000).await;
            let isolate_in_new_epoch = async {
                while get_epoch(get_metadata_replica(&survivor).get_applied_index()) == 0 {
                    cluster.simulation.sleep(Duration::from_micros(50)).await;
                }
                cluster.isolate_member(&survivor);
            };
            let (lost_nodes, source_node) = (vec![2, 3], Some(survivor.id));
            let request = RecoveryRequest { lost_nodes, source_node, accept_data_loss: true, ..Default::default() };
            join(send_recovery_request(&survivor, request), isolate_in_new_epoch).await.0.unwrap_err();
            let recover = async {
                harness.restart_after_power_loss(&[&observer]).await;
                recover_groups(&observer, &[1, 2, 3], true).await.unwrap()
            };
            survivor.host.kill();
            let report = cluster.keep_stopped(&survivor, recover).await;
            let metadata = report.groups.iter().find(|group| group.shard.is_none()).unwrap();
            assert_eq!(metadata.epoch, 2, "the second recovery reuses the epoch of the metadata");
        };
        harness.kill_during([&lost[0], &lost[1]], recover_twice).await;
        cluster.simulation.get_network().heal();
    });
}

#[test]
fn recovery_begins_new_epochs_if_the_only_replica_of_the_recovered_metadata_was_lost() {
    [FormatVersion::V5, FormatVersion::LATEST].into_iter().for_each(recover_after_loss_of_recovered_metadata);
}

#[test]
fn damaged_replica_beside_a_lagging_one_is_reported_and_can_be_given_up() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [damaged, lagging, lost] = harness.list_roles().await;
        harness.cluster.isolate_member(&lagging);
        for _ in 0..200 {
            harness.commit(&damaged, (0..30).map(|id| create_put(id, "open"))).await;
        }
        harness.sleep_millis(3_000).await;
        [&damaged, &lost].iter().for_each(|member| member.host.kill());
        damage_first_shard(&damaged);
        let plan = async {
            harness.cluster.simulation.get_network().heal();
            harness.sleep_millis(20_000).await;
            let report = recover_groups(&lagging, &[lost.id], false).await.unwrap();
            assert!(report.groups.is_empty() && report.skipped.len() == 1, "{report:?}");
            let request =
                RecoveryRequest { lost_nodes: vec![lost.id], damaged_nodes: vec![damaged.id], ..Default::default() };
            let report = send_recovery_request(&lagging, request).await.unwrap();
            assert_eq!(Vec::from_iter(report.groups.iter().map(|group| group.node)), [lagging.id]);
        };
        harness.cluster.keep_stopped(&lost, plan).await;
    });
}

#[test]
fn listed_node_that_stalls_keeps_its_intact_shard() {
    run_scenario(0..2, (1, 1), async |harness| {
        let [stalled, other, _] = harness.list_roles().await;
        harness.cluster.isolate_member(&stalled);
        harness.sleep_millis(1_000).await;
        let resume = async {
            harness.sleep_millis(1_000).await;
            harness.cluster.simulation.get_network().heal();
        };
        let (report, ()) = futures::future::join(recover_groups(&other, &[stalled.id], true), resume).await;
        assert_eq!(report.unwrap().groups, []);
    });
}

#[test]
fn shard_whose_only_remaining_initial_member_never_created_it_is_reported_as_lost() {
    let create_cluster = |simulation| Cluster::new(simulation, 4, 3, Tuning::create_for_simulation());
    run_scenario_on(0..2, create_cluster, (1, 3), async |harness| {
        // The nodes 1 and 4 share a zone, so each shard is on one of them, and on the nodes 2 and 3.
        let members = harness.cluster.list_members();
        harness.create_collection_without(&members[1], (4, 3)).await;
        let plan = async {
            harness.reconnect_without_leader().await;
            recover_groups(&members[3], &[1, 3], false).await.unwrap().groups
        };
        let groups = harness.kill_during([&members[0], &members[2]], plan).await;
        assert_eq!(
            groups.iter().filter(|group| group.cause == RecoveryCause::AllReplicasLost).count(),
            2,
            "{groups:?}"
        );
    });
}

#[test]
fn last_step_waits_for_a_metadata_leader() {
    run_scenario(0..3, (1, 1), async |harness| {
        let [lost, second, third] = harness.list_roles().await;
        lost.host.kill();
        lost.host.get_disk().wipe();
        let recover = async {
            harness.sleep_millis(1_000).await;
            let planned_node = recover_groups(&second, &[lost.id], false).await.unwrap().groups[0].node;
            let (asked, stalled) = if planned_node == second.id { (&second, &third) } else { (&third, &second) };
            // An entry that no majority stores keeps the last step out of the log, so that it is refused after the crash.
            stalled.host.set_pool_latency(Pool::Log, TIMEOUT..=TIMEOUT);
            let create = |node: Node| async move { node.create_collection("later", CollectionRequest::new(2)).await };
            let recover = async {
                harness.sleep_millis(3_000).await;
                recover_groups(asked, &[lost.id], true).await
            };
            let crash = async {
                harness.sleep_millis(3_500).await;
                stalled.host.kill();
                stalled.host.set_pool_latency(Pool::Log, Duration::ZERO..=Duration::ZERO);
                harness.cluster.keep_stopped(stalled, harness.sleep_millis(1_000)).await;
            };
            join3(asked.call(TIMEOUT, create), recover, crash).await.1
        };
        assert_eq!(harness.cluster.keep_stopped(&lost, recover).await.unwrap().groups.len(), 1);
    });
}
