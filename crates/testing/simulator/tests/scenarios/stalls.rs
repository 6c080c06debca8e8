//! A shard whose replicas answer heartbeats, but store no entries.

use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use raftsearch_model::{
    Change, ChangesRequest, CollectionRequest, Consistency, Content, ErrorCode, HealthCode, HealthStatus, Operation,
    SearchRequest, SynonymSet, Text, WriteOptions,
};
use raftsearch_multiraft::GroupId;
use raftsearch_node::{Node, Tuning};
use raftsearch_runtime::Pool;
use raftsearch_simulation::LinkConditions;
use raftsearch_simulator::{Cluster, SimulatedNode};
use serde_json::json;

use crate::harness::*;

const TIMEOUT: Duration = Duration::from_secs(60);

#[test]
fn shard_that_cannot_commit_refuses_writes_and_is_red() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [leader, follower, isolated] = harness.list_roles().await;
        let network = harness.cluster.simulation.get_network();
        harness.cluster.isolate_member(&isolated);
        let conditions = LinkConditions { max_frame_bytes: Some(1_400), ..Default::default() };
        network.set_link_conditions(&leader.host, &follower.host, conditions);
        for expected_code in [ErrorCode::OutcomeUnknown, ErrorCode::NoQuorum] {
            let content = Content { text: Some(Text::Plain("refund ".repeat(300))), ..Content::default() };
            let operation = Operation { change: Change::Put(content), ..create_put(0, "open") };
            let error = harness.write(&leader, operation, WriteOptions::default()).await.unwrap().unwrap_err();
            assert_eq!(error.code, expected_code);
        }
        let health = leader.call(TIMEOUT, |node: Node| async move { node.get_health().await });
        assert_eq!(health.await.unwrap().unwrap().status, HealthStatus::Red);
        network.heal();
    });
}

#[test]
fn follower_that_receives_no_entries_leaves_default_searches_to_the_others() {
    for is_link_cut in [true, false] {
        run_scenario(0..1, (1, 3), async |harness| {
            let [leader, follower, _] = harness.list_roles().await;
            let network = harness.cluster.simulation.get_network();
            let set_log_latency = |latency: Duration| follower.host.set_pool_latency(Pool::Log, latency..=latency);
            if is_link_cut {
                network.block_link(&leader.host, &follower.host)
            } else {
                set_log_latency(TIMEOUT / 2)
            }
            harness.commit(&leader, (0..400).map(|id| create_put(id, "open"))).await;
            harness.sleep_millis(3_500).await;
            for _ in 0..20 {
                assert_eq!(harness.find_hits(&follower, create_search(Consistency::Validated)).await.len(), 400);
            }
            if !is_link_cut {
                // The leader keeps its log for the follower.
                harness
                    .wait_for_health(&[HealthCode::ReducedRedundancy, HealthCode::ApplyStalled, HealthCode::WalGrowing])
                    .await;
            }
            network.heal();
            set_log_latency(Duration::ZERO);
        });
    }
}

#[test]
fn write_that_a_stalled_shard_refuses_until_its_deadline_is_not_unknown() {
    run_scenario(0..4, (1, 3), async |harness| {
        let [leader, follower, healthy] = harness.list_roles().await;
        let set_log_latency =
            |latency| [&leader, &follower].map(|member| member.host.set_pool_latency(Pool::Log, latency..=latency));
        set_log_latency(Duration::from_secs(10));
        let write_after = async |delay_ms| {
            harness.sleep_millis(delay_ms).await;
            harness.write(&healthy, create_delete(0), WriteOptions::default()).await.unwrap().unwrap_err().code
        };
        let (_, codes) = futures::join!(write_after(0), join_all((2000..4000).step_by(7).map(write_after)));
        assert!(codes.iter().all(|&code| code == ErrorCode::NoQuorum), "{codes:?}");
        set_log_latency(Duration::from_millis(1));
    });
}

#[test]
fn reads_of_a_shard_whose_hung_logs_prevent_an_election_are_no_overload() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [leader, hung, healthy] = harness.list_roles().await;
        harness.commit(&leader, [create_put(0, "open")]).await;
        let set_log_latency = |latency| hung.host.set_pool_latency(Pool::Log, latency..=latency);
        set_log_latency(Duration::from_secs(20));
        leader.host.kill();
        let read = async |index: u64| {
            harness.sleep_millis(2_000 + index).await;
            let timeout = Duration::from_secs(5);
            let read = async move |node: Node| match index % 2 {
                0 => node.get_document("main", create_key(0), timeout).await.map(drop),
                _ => node
                    .search("main", SearchRequest { timeout, ..create_search(Consistency::Linearizable) })
                    .await
                    .map(drop),
            };
            let start = harness.cluster.simulation.get_elapsed();
            let error = healthy.call(TIMEOUT, read).await.unwrap().unwrap_err();
            assert_eq!(error.code, ErrorCode::ShardsUnreachable, "{error}");
            // A read by id needs the leader, so it does not wait for an election that cannot end.
            let latency = harness.cluster.simulation.get_elapsed() - start;
            assert!(index % 2 == 1 || latency < Duration::from_secs(2), "read {index} took {latency:?}");
        };
        harness.cluster.keep_stopped(&leader, join_all((0..4000).map(read))).await;
        leader.start();
        set_log_latency(Duration::ZERO);
    });
}

#[test]
fn searches_that_wait_for_a_majority_with_hung_logs_are_no_overload() {
    run_scenario(0..1, (1, 3), async |harness| {
        let [leader, first, second] = harness.list_roles().await;
        harness.commit(&leader, [create_put(0, "open")]).await;
        let set_log_latency =
            |latency| [&leader, &first].map(|member| member.host.set_pool_latency(Pool::Log, latency..=latency));
        set_log_latency(Duration::from_secs(20));
        let write = harness.write(&leader, create_put(0, "closed"), WriteOptions::default());
        let search = async |index: u64| {
            harness.sleep_millis(3_000 + index).await;
            let request = SearchRequest { timeout: Duration::from_secs(5), ..create_search(Consistency::Validated) };
            let search = async move |node: Node| node.search("main", request).await;
            second.call(TIMEOUT, search).await.unwrap().err().map(|error| error.code)
        };
        let (_, codes) = join(write, join_all((0..2000).map(search))).await;
        let count_errors = |code| codes.iter().filter(|&&actual| actual == Some(code)).count();
        assert!(count_errors(ErrorCode::ShardsUnreachable) > 1000, "the searches have not waited");
        assert_eq!(count_errors(ErrorCode::Overloaded), 0);
        set_log_latency(Duration::ZERO);
    });
}

#[test]
fn short_deadline_on_a_healthy_cluster_names_no_missing_majority() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [leader, ..] = harness.list_roles().await;
        harness.commit(&leader, [create_put(0, "open")]).await;
        let (network, latency) = (harness.cluster.simulation.get_network(), Duration::from_millis(10));
        network.set_conditions(LinkConditions { latency: latency..=latency, ..Default::default() });
        let mut error_count = 0;
        for member in harness.cluster.list_members() {
            for timeout in (1..80).step_by(3).map(Duration::from_millis) {
                let send_requests = async move |node: Node| {
                    let text = Some("ticket".into());
                    let search = SearchRequest { text, timeout, ..create_search(Consistency::Linearizable) };
                    let options = WriteOptions { timeout, ..WriteOptions::default() };
                    [
                        node.search("main", search).await.err(),
                        node.get_document("unknown", create_key(0), timeout).await.err(),
                        node.write("main", create_put(1, "open"), options).await.err(),
                    ]
                };
                for error in member.call(TIMEOUT, send_requests).await.unwrap().into_iter().flatten() {
                    assert_ne!(error.code, ErrorCode::NoQuorum, "within {timeout:?}: {error}");
                    error_count += usize::from(error.code == ErrorCode::Overloaded);
                }
            }
        }
        assert!(error_count > 0);
        network.set_conditions(LinkConditions::default());
    });
}

/// Hangs the logs of two replicas behind a write of `pending_bytes`. Each node must then refuse writes at once.
fn check_refusals_with_hung_logs(includes_leader: bool, pending_bytes: usize) {
    let create_cluster = |simulation| {
        let mut tuning = Tuning::create_for_simulation();
        (tuning.raft.max_group_unapplied_bytes, tuning.raft.max_reserve_file_bytes) = (2 << 10, 4 << 20);
        Cluster::new(simulation, 3, 0, tuning)
    };
    run_scenario_on(0..3, create_cluster, (1, 3), async |harness| {
        let members = harness.list_roles().await;
        let hung_members = if includes_leader { &members[..2] } else { &members[1..] };
        let set_log_latency = |latency| {
            for (member, pool) in hung_members.iter().flat_map(|it| [(it, Pool::Log), (it, Pool::Disk)]) {
                member.host.set_pool_latency(pool, latency..=latency);
            }
        };
        set_log_latency(Duration::from_secs(10));
        let content = Content { text: Some(Text::Plain("x ".repeat(pending_bytes / 2))), ..Content::default() };
        let pending_write = Operation { change: Change::Put(content), ..create_delete(0) };
        let check_refusal = async |member: &Rc<SimulatedNode>| {
            for delay_ms in [2000, 1000, 3000] {
                harness.sleep_millis(delay_ms).await;
                let start = harness.cluster.simulation.get_elapsed();
                let options = WriteOptions { timeout: TIMEOUT, ..WriteOptions::default() };
                let result = harness.write(member, create_put(1, "open"), options).await.unwrap();
                let latency = harness.cluster.simulation.get_elapsed() - start;
                assert_eq!(result.map(drop).map_err(|error| error.code), Err(ErrorCode::NoQuorum), "after {latency:?}");
                assert!(latency < Duration::from_millis(100), "node {} took {latency:?}", member.id);
            }
        };
        let write = harness.write(&members[0], pending_write, WriteOptions::default());
        join(write, join_all(members.iter().map(check_refusal))).await;
        set_log_latency(Duration::from_millis(1));
    });
}

#[test]
fn leader_whose_followers_hang_holds_no_write() {
    check_refusals_with_hung_logs(false, 100);
}

#[test]
fn election_that_hung_logs_prevent_holds_no_write() {
    check_refusals_with_hung_logs(true, 100);
}

#[test]
fn backlog_behind_hung_logs_is_no_overload() {
    check_refusals_with_hung_logs(false, 8 << 10);
}

#[test]
fn followers_that_hang_before_a_large_append_hold_no_write() {
    check_refusals_with_hung_logs(false, 900 << 10);
}

/// Stalls the link between the only two running voters with a large write through one of them. Then each of `members`, which
/// indexes the leader and the follower, must refuse a write within `max_latency`, before the connection has closed.
fn check_refusals_behind_stalled_link(sender: usize, members: &[usize], max_latency: Duration) {
    run_scenario(0..3, (1, 3), async |harness| {
        let (roles, simulation) = (harness.list_roles().await, &harness.cluster.simulation);
        harness.cluster.isolate_member(&roles[2]);
        harness.sleep_millis(5_000).await;
        for (from, to) in [(0, 1), (1, 0)] {
            let conditions =
                LinkConditions { max_frame_bytes: Some(1_400), stalls_after_large_frame: true, ..Default::default() };
            simulation.get_network().set_link_conditions(&roles[from].host, &roles[to].host, conditions);
        }
        let content = Content { text: Some(Text::Plain("refund ".repeat(300))), ..Content::default() };
        let large_write = Operation { change: Change::Put(content), ..create_delete(0) };
        let check_refusal = async |&index: &usize| {
            harness.sleep_millis(1_950).await;
            let start = simulation.get_elapsed();
            let result = harness.write(&roles[index], create_put(1, "open"), WriteOptions::default()).await;
            let latency = simulation.get_elapsed() - start;
            assert_eq!(result.unwrap().map(drop).map_err(|error| error.code), Err(ErrorCode::NoQuorum), "role {index}");
            assert!(latency < max_latency, "role {index} took {latency:?}");
        };
        let write = harness.write(&roles[sender], large_write, WriteOptions::default());
        join(write, join_all(members.iter().map(check_refusal))).await;
        simulation.get_network().heal();
    });
}

#[test]
fn majority_behind_a_stalled_link_refuses_writes_before_it_is_disconnected() {
    check_refusals_behind_stalled_link(0, &[0, 1], Duration::from_millis(50));
}

#[test]
fn follower_forwards_no_write_over_a_stalled_lane() {
    check_refusals_behind_stalled_link(1, &[1], Duration::from_secs(2));
}

#[test]
fn unresolved_write_outlasts_only_a_short_loss_of_the_majority() {
    for (outage_ms, expected_result) in [(3_000, Ok(())), (20_000, Err(ErrorCode::OutcomeUnknown))] {
        run_scenario(0..2, (1, 3), async |harness| {
            let ([_, follower, _], simulation) = (harness.list_roles().await, &harness.cluster.simulation);
            harness.isolate_node(follower.id as usize);
            let (start, options) = (simulation.get_elapsed(), WriteOptions { timeout: TIMEOUT, ..Default::default() });
            let write = async {
                let result = harness.write(&follower, create_put(0, "open"), options).await.unwrap();
                (result.map(drop).map_err(|error| error.code), simulation.get_elapsed() - start)
            };
            let heal = async {
                harness.sleep_millis(outage_ms).await;
                simulation.get_network().heal();
            };
            let ((result, latency), ()) = join(write, heal).await;
            assert_eq!(result, expected_result);
            assert!(latency < Duration::from_secs(7), "{latency:?}");
        });
    }
}

#[test]
fn write_behind_a_slow_transfer_is_not_refused_for_a_missing_majority() {
    run_scenario(0..2, (1, 3), async |harness| {
        let ([leader, ..], network) = (harness.list_roles().await, harness.cluster.simulation.get_network());
        network.set_conditions(LinkConditions { bytes_per_second: Some(20 << 10), ..Default::default() });
        let content = Content { text: Some(Text::Plain("refund ".repeat(16 << 10))), ..Content::default() };
        let large_write = Operation { change: Change::Put(content), ..create_delete(0) };
        let write_after = async |delay_ms, operation, timeout| {
            harness.sleep_millis(delay_ms).await;
            let result = harness.write(&leader, operation, WriteOptions { timeout, ..WriteOptions::default() }).await;
            result.unwrap().map(drop).map_err(|error| error.code)
        };
        let small_write = write_after(2500, create_put(1, "open"), Duration::from_millis(500));
        assert_eq!(
            join(write_after(0, large_write, TIMEOUT), small_write).await,
            (Ok(()), Err(ErrorCode::OutcomeUnknown))
        );
        network.set_conditions(LinkConditions::default());
    });
}

#[test]
fn linearizable_search_outlasts_a_short_pause_of_an_only_replica() {
    run_scenario(0..3, (1, 1), async |harness| {
        let [leader, coordinator, _] = harness.list_roles().await;
        harness.commit(&leader, [create_put(0, "open")]).await;
        leader.host.pause();
        let request = SearchRequest { timeout: TIMEOUT, ..create_search(Consistency::Linearizable) };
        let resume = async {
            harness.sleep_millis(1_500).await;
            leader.host.resume();
        };
        assert_eq!(join(harness.find_hits(&coordinator, request), resume).await.0.len(), 1);
    });
}

#[test]
fn requests_outlast_a_short_pause_of_a_needed_replica() {
    for replica_count in [1, 2] {
        run_scenario(0..3, (1, replica_count), async |harness| {
            let [leader, coordinator, _] = harness.list_roles().await;
            harness.commit(&leader, [create_put(0, "open")]).await;
            leader.host.pause();
            harness.sleep_millis(1_100).await;
            let write = harness.commit(&coordinator, [create_put(1, "open")]);
            let reads = coordinator.call(TIMEOUT, |node: Node| async move {
                let document = node.get_document("main", create_key(0), TIMEOUT);
                join(document, node.read_changes("main", ChangesRequest::default())).await
            });
            let resume = async {
                harness.sleep_millis(400).await;
                leader.host.resume();
            };
            let (document, page) = join(reads, join(write, resume)).await.0.unwrap();
            assert_eq!(document.unwrap().key, create_key(0));
            assert!(!page.unwrap().changes.is_empty());
        });
    }
}

#[test]
fn write_waits_less_than_two_seconds_for_a_paused_only_replica() {
    run_scenario(0..3, (1, 1), async |harness| {
        let [leader, coordinator, _] = harness.list_roles().await;
        leader.host.pause();
        harness.sleep_millis(600).await;
        let write = harness.write(&coordinator, create_put(0, "open"), WriteOptions::default());
        let resume = async {
            harness.sleep_millis(1_400).await;
            leader.host.resume();
        };
        assert_eq!(join(write, resume).await.0.unwrap().unwrap_err().code, ErrorCode::NoQuorum);
    });
}

#[test]
fn node_without_a_replica_holds_no_write_two_seconds_after_a_pause() {
    let create_cluster = |simulation| Cluster::new(simulation, 7, 0, Tuning::create_for_simulation());
    run_scenario_on(0..4, create_cluster, (7, 1), async |harness| {
        // The node is no voter of the metadata group. Nodes that share no group soon exchange few frames.
        let (cluster, paused) = (harness.cluster, harness.cluster.get_member(7));
        harness.sleep_millis(10_000).await;
        paused.host.pause();
        harness.sleep_millis(2000).await;
        let (start, members) = (cluster.simulation.get_elapsed(), cluster.list_members());
        let targets = members[..6].iter().flat_map(|member| (0..20).map(move |id| (member, id)));
        let writes = targets.map(|(member, id)| harness.write(member, create_put(id, "open"), WriteOptions::default()));
        let errors = Vec::from_iter(join_all(writes).await.into_iter().filter_map(|result| result.unwrap().err()));
        assert!(!errors.is_empty() && errors.iter().all(|error| error.code == ErrorCode::NoQuorum), "{errors:?}");
        let latency = cluster.simulation.get_elapsed() - start;
        assert!(latency < Duration::from_millis(100), "{latency:?}");
        paused.host.resume();
    });
}

fn create_synonyms(term: &str) -> SynonymSet {
    serde_json::from_value(json!({"rules": [{"terms": ["refund", term]}]})).unwrap()
}

/// Returns a node that has acknowledged synonyms after its last checkpoint of the metadata.
pub async fn set_synonyms_after_checkpoint(harness: &Harness<'_>) -> Rc<SimulatedNode> {
    let [leader, member, _] = harness.list_roles().await;
    harness.commit(&leader, [create_put(0, "open")]).await;
    // The purge writes a checkpoint of the metadata. The later entries are too large to be applied inline.
    harness.cluster.purge_collection(&leader).await.unwrap();
    let large_sets = (0..10).map(|set_index| {
        let create_rule = |index| json!({"terms": [format!("first{index}"), format!("second{set_index}x{index}")]});
        serde_json::from_value(json!({"rules": Vec::from_iter((0..300).map(create_rule))})).unwrap()
    });
    for synonyms in large_sets.chain([create_synonyms("ticket")]) {
        let set = |node: Node| async move { node.set_synonyms("main", "", synonyms).await };
        member.call(TIMEOUT, set).await.unwrap().unwrap();
    }
    member
}

/// Restarts `member` so that its replay of the metadata takes at least `replay_duration`.
pub async fn restart_with_slow_replay(harness: &Harness<'_>, member: &Rc<SimulatedNode>, replay_duration: Duration) {
    let set_latency = |latency| member.host.set_pool_latency(Pool::Compute, latency..=latency);
    set_latency(replay_duration);
    member.start();
    harness.sleep_millis(1_000).await;
    set_latency(Duration::ZERO);
}

async fn search_synonym(member: &SimulatedNode, timeout: Duration) -> raftsearch_model::Result<Vec<usize>> {
    let request = SearchRequest { text: Some("refund".into()), timeout, ..create_search(Consistency::Linearizable) };
    let search = |node: Node| async move { node.search("main", request).await };
    member.call(timeout, search).await.unwrap().map(|response| list_ids(&response.hits))
}

fn search_during_slow_replay(replay_duration: Duration) {
    run_scenario(0..2, (1, 3), async |harness| {
        let member = set_synonyms_after_checkpoint(harness).await;
        restart_with_slow_replay(harness, &member, replay_duration).await;
        assert_eq!(search_synonym(&member, TIMEOUT).await.unwrap(), [0], "the search lacks acknowledged synonyms");
    });
}

#[test]
fn long_replay_of_the_metadata_fails_only_searches_that_depend_on_it() {
    run_scenario(0..2, (1, 3), async |harness| {
        // A checkpoint that follows the synonyms leaves nothing to replay, so the set-up is then repeated.
        let member = loop {
            let member = set_synonyms_after_checkpoint(harness).await;
            let applied_index = get_metadata_replica(&member).get_applied_index();
            restart_with_slow_replay(harness, &member, Duration::from_secs(8)).await;
            let replica = harness.cluster.get_multiraft(member.id).and_then(|it| it.get_replica(GroupId::METADATA));
            if replica.is_none_or(|replica| replica.get_applied_index() < applied_index) {
                break member;
            }
            harness.converge().await;
        };
        let filter = Some(raftsearch_model::Filter::And(Vec::new()));
        let listing =
            SearchRequest { text: None, filter, timeout: TIMEOUT, ..create_search(Consistency::Linearizable) };
        // The history's checker knows no search without a ranking.
        let response = member.call(TIMEOUT, |node: Node| async move { node.search("main", listing).await }).await;
        assert_eq!(list_ids(&response.unwrap().unwrap().hits), [0]);
        let error = search_synonym(&member, Duration::from_secs(1)).await.unwrap_err();
        assert!(error.code == ErrorCode::Overloaded && error.message.contains("replaying its metadata"), "{error}");
    });
}

#[test]
fn restarted_node_searches_with_the_synonyms_of_its_halted_metadata() {
    run_scenario(0..2, (1, 3), async |harness| {
        let member = set_synonyms_after_checkpoint(harness).await;
        // A forced recovery halts the group, and then waits for a checkpoint.
        member.host.set_pool_latency(Pool::Disk, TIMEOUT..=TIMEOUT);
        let multiraft = member.get_node().unwrap().get_multiraft().unwrap();
        let recovery = member.host.run(async move { multiraft.force_recovery(GroupId::METADATA, 1.into()).await });
        let restart = async {
            harness.sleep_millis(500).await;
            member.host.set_pool_latency(Pool::Disk, Duration::ZERO..=Duration::ZERO);
            restart_with_slow_replay(harness, &member, Duration::from_secs(8)).await;
        };
        futures::future::join(recovery, restart).await;
        assert_eq!(search_synonym(&member, TIMEOUT).await.unwrap(), [0]);
        assert!(get_metadata_replica(&member).is_halted());
        crate::forced_recovery::recover_groups(&member, &[], true).await.unwrap();
    });
}

#[test]
fn restarted_node_searches_with_its_synonyms_although_its_replay_is_slow() {
    search_during_slow_replay(Duration::from_secs(2));
}

#[test]
fn restarted_node_searches_with_its_synonyms_although_its_replay_takes_8_s() {
    search_during_slow_replay(Duration::from_secs(8));
}

/// Stores synonyms, and then runs `test` on a node whose disk hangs and that has applied a later change of the metadata.
fn run_with_hung_disk(test: impl AsyncFn(&SimulatedNode)) {
    run_scenario(0..1, (1, 3), async |harness| {
        let [leader, hung, _] = harness.list_metadata_roles();
        let set = |node: Node| async move { node.set_synonyms("main", "", create_synonyms("repayment")).await };
        leader.call(TIMEOUT, set).await.unwrap().unwrap();
        harness.sleep_millis(2_000).await;
        hung.host.set_pool_latency(Pool::Log, TIMEOUT..=TIMEOUT);
        let create = |node: Node| async move { node.create_collection("later", CollectionRequest::new(2)).await };
        leader.call(TIMEOUT, create).await.unwrap().unwrap();
        test(&hung).await;
        hung.host.set_pool_latency(Pool::Log, Duration::ZERO..=Duration::ZERO);
        harness.sleep_millis(TIMEOUT.as_millis() as u64).await;
    });
}

#[test]
fn node_with_a_hung_disk_returns_and_confirms_unchanged_synonyms() {
    run_with_hung_disk(async |hung| {
        let requests = |node: Node| async move {
            node.set_synonyms("main", "", create_synonyms("repayment")).await?;
            node.get_synonyms("main", "").await
        };
        let set = hung.call(Duration::from_secs(2), requests).await.unwrap().unwrap();
        assert_eq!(*set, create_synonyms("repayment"));
    });
}

#[test]
#[should_panic(expected = "the node's disk has not stored the committed metadata")]
fn node_with_a_hung_disk_changes_synonyms() {
    run_with_hung_disk(async |hung| {
        let set = |node: Node| async move { node.set_synonyms("main", "", create_synonyms("rebate")).await };
        hung.call(TIMEOUT, set).await.unwrap().unwrap();
    });
}

/// Gives a follower's log `latency`, and kills the leader after `earlier_write_count` writes, one each second.
fn check_failover_beside_slow_disk(latency: Duration, earlier_write_count: usize) {
    run_scenario(0..8, (1, 3), async |harness| {
        let [leader, slow, follower] = harness.list_roles().await;
        slow.host.set_pool_latency(Pool::Log, latency..=latency);
        for _ in 0..earlier_write_count {
            harness.commit(&leader, [create_put(0, "open")]).await;
            harness.sleep_millis(1_000).await;
        }
        let write = async |index: usize| {
            harness.sleep_millis(100 * index as u64).await;
            let options = WriteOptions { timeout: TIMEOUT / 2, ..WriteOptions::default() };
            let result = harness.write(&follower, create_put(index, "open"), options).await.unwrap();
            assert!(result.is_ok(), "a write was refused: {result:?}");
        };
        leader.host.kill();
        harness.cluster.keep_stopped(&leader, join_all((1..60).map(write))).await;
        leader.start();
        slow.host.set_pool_latency(Pool::Log, Duration::ZERO..=Duration::ZERO);
    });
}

#[test]
fn failover_beside_a_slow_disk_refuses_no_write() {
    check_failover_beside_slow_disk(Duration::from_secs(1), 0);
}

#[test]
#[should_panic(expected = "a write was refused: Err(Error { code: NoQuorum")]
fn known_issue_failover_beside_a_disk_with_earlier_syncs_of_3_s_refuses_no_write() {
    check_failover_beside_slow_disk(Duration::from_secs(3), 4);
}

#[test]
fn registrations_end_and_synonyms_change_although_every_sync_is_slow() {
    run_scenario(0..3, (1, 3), async |harness| {
        let members = harness.list_metadata_roles();
        let set_log_latency =
            |latency| members.iter().for_each(|member| member.host.set_pool_latency(Pool::Log, latency..=latency));
        set_log_latency(Duration::from_millis(1_200));
        members[0].host.pause();
        harness.sleep_millis(3_000).await;
        members[0].host.resume();
        harness.sleep_millis(60_000).await;
        let index = get_metadata_replica(&members[1]).get_commit_index();
        harness.sleep_millis(10_000).await;
        assert_eq!(get_metadata_replica(&members[1]).get_commit_index(), index);
        let set = |node: Node| async move { node.set_synonyms("main", "", create_synonyms("rebate")).await };
        members[1].call(TIMEOUT, set).await.unwrap().unwrap();
        set_log_latency(Duration::ZERO);
    });
}
