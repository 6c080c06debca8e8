//! API keys on nodes that cannot reach the metadata group.

use std::time::Duration;

use raftsearch_model::{Action, ApiKey, ErrorCode, Grant, RecoveryRequest};
use raftsearch_node::{Node, Tuning};
use raftsearch_runtime::Pool;
use raftsearch_simulation::Simulation;
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::harness::*;

const TIMEOUT: Duration = Duration::from_secs(60);

pub async fn create_api_key(member: &SimulatedNode, id: &str) {
    let grant = Grant { actions: vec![Action::Search], ..Grant::default() };
    let key = ApiKey { id: id.to_owned(), secret_hash: [0; 32], grant };
    member.call(TIMEOUT, |node| async move { node.create_key(&key).await }).await.unwrap().unwrap();
}

async fn revoke_api_key(member: &SimulatedNode, id: &'static str) {
    member.call(TIMEOUT, |node| async move { node.revoke_key(id).await }).await.unwrap().unwrap();
}

async fn is_key_accepted(member: &SimulatedNode, id: &'static str) -> Result<bool, ErrorCode> {
    let key = member.call(TIMEOUT, |node| async move { node.find_key(id).await }).await.unwrap();
    key.map(|key| key.is_some()).map_err(|error| error.code)
}

/// Drains `removed` through `member`, and waits until it is no longer listed.
async fn remove_node(harness: &Harness<'_>, member: &SimulatedNode, removed: &SimulatedNode) {
    let count_nodes = async || member.call(TIMEOUT, async |node| node.get_nodes().await).await.unwrap().unwrap().len();
    let (id, initial_count) = (removed.id, count_nodes().await);
    member.call(TIMEOUT, async move |node| node.drain_node(id).await).await.unwrap().unwrap();
    while count_nodes().await == initial_count {
        harness.sleep_millis(10).await;
    }
}

#[test]
fn isolated_node_accepts_no_key_once_its_revocation_has_returned() {
    run_scenario(0..3, (1, 3), async |harness| {
        let [first, _, isolated] = harness.list_roles().await;
        create_api_key(&first, "a").await;
        harness.sleep_millis(2000).await;
        harness.cluster.isolate_member(&isolated);
        assert_eq!(is_key_accepted(&isolated, "a").await, Ok(true));
        revoke_api_key(&first, "a").await;
        assert_eq!(is_key_accepted(&isolated, "a").await, Err(ErrorCode::NoQuorum));
        harness.cluster.simulation.get_network().heal();
        harness.converge().await;
        assert_eq!(is_key_accepted(&isolated, "a").await, Ok(false));
    });
}

#[test]
fn keys_work_without_the_metadata_group_on_a_majority_of_nodes_that_missed_no_revocation() {
    run_scenario(0..2, (1, 3), async |harness| {
        let joiners = [(); 8].map(|()| harness.cluster.join_node());
        harness.converge().await;
        let (initial_member, network) = (harness.cluster.get_member(1), harness.cluster.simulation.get_network());
        create_api_key(&initial_member, "kept").await;
        create_api_key(&initial_member, "revoked").await;
        harness.sleep_millis(2000).await;
        let [outdated, .., current] = &joiners[3..] else { unreachable!() };
        harness.cluster.isolate_member(outdated);
        revoke_api_key(&initial_member, "revoked").await;

        network.heal();
        let hosts = harness.cluster.list_hosts();
        network.partition(&hosts[..5], &hosts[5..]);
        harness.sleep_millis(10_000).await;
        assert_eq!(is_key_accepted(current, "kept").await, Ok(true));
        assert_eq!(is_key_accepted(outdated, "revoked").await, Err(ErrorCode::NoQuorum));
        network.heal();
    });
}

#[test]
fn repeated_revocation_fails_only_once_no_node_accepts_the_key() {
    run_scenario(0..1, (1, 3), async |harness| {
        let [first, _, isolated] = [1, 2, 3].map(|node| harness.cluster.get_member(node));
        create_api_key(&first, "a").await;
        harness.sleep_millis(2000).await;
        harness.cluster.isolate_member(&isolated);
        let revoke = |node: Node| async move { node.revoke_key("a").await.map_err(|error| error.code) };
        assert_eq!(first.call(Duration::from_secs(2), revoke).await, None);
        assert_eq!(first.call(TIMEOUT, revoke).await, Some(Err(ErrorCode::NotFound)));
        assert_eq!(is_key_accepted(&isolated, "a").await, Err(ErrorCode::NoQuorum));
        harness.cluster.simulation.get_network().heal();
    });
}

#[test]
fn node_that_forgot_a_revocation_in_a_restart_renews_no_lease() {
    for loses_disk in [false, true] {
        run_scenario(0..3, (1, 3), async |harness| {
            let [first, restarted, outdated] = [1, 2, 3].map(|node| harness.cluster.get_member(node));
            let network = harness.cluster.simulation.get_network();
            create_api_key(&first, "a").await;
            harness.sleep_millis(2000).await;
            if loses_disk {
                harness.cluster.isolate_member(&outdated);
            }
            revoke_api_key(&first, "a").await;
            restarted.host.kill();
            if loses_disk {
                restarted.host.get_disk().wipe()
            } else {
                outdated.host.kill()
            }
            network.heal();
            harness.cluster.isolate_member(&first);
            for _ in 0..1000 {
                harness.sleep_millis(10).await;
                let key = outdated.call(TIMEOUT, |node| async move { node.find_key("a").await }).await;
                assert!(!matches!(key, Some(Ok(Some(_)))), "loses_disk is {loses_disk}");
            }
            network.heal();
        });
    }
}

#[test]
fn revocation_waits_for_a_majority_of_a_member_list_that_is_still_in_use() {
    run_scenario(0..1, (1, 3), async |harness| {
        let [.., outdated] = [(); 4].map(|()| harness.cluster.join_node());
        harness.converge().await;
        let (initial_member, network) = (harness.cluster.get_member(1), harness.cluster.simulation.get_network());
        create_api_key(&initial_member, "a").await;
        harness.sleep_millis(3000).await;
        let outdated_hosts = harness.cluster.list_hosts().split_off(3);
        let mut hosts = harness.cluster.list_hosts()[..3].to_vec();
        hosts.extend([(); 2].map(|()| harness.cluster.join_node().host.clone()));
        network.partition(&hosts, &outdated_hosts);
        harness.sleep_millis(10_000).await;
        // 5 of 9 nodes apply the revocation, while the others are 4 of the 7 that they know.
        let revoke = |node: Node| async move { node.revoke_key("a").await.map_err(|error| error.code) };
        let result = initial_member.call(TIMEOUT, revoke).await.unwrap();
        assert_eq!((result, is_key_accepted(&outdated, "a").await), (Err(ErrorCode::OutcomeUnknown), Ok(true)));
        network.heal();
        assert_eq!(initial_member.call(TIMEOUT, revoke).await.unwrap(), Err(ErrorCode::NotFound));
        assert_eq!(is_key_accepted(&outdated, "a").await, Ok(false));

        harness.converge().await;
        create_api_key(&initial_member, "b").await;
        harness.sleep_millis(3000).await;
        [2, 3].into_iter().for_each(|node| harness.cluster.isolate_member(&harness.cluster.get_member(node)));
        revoke_api_key(&initial_member, "b").await;
        network.heal();
    });
}

#[test]
fn revocation_waits_for_the_lease_of_a_node_that_was_just_removed() {
    run_scenario(0..1, (1, 3), async |harness| {
        let (initial_member, removed) = (harness.cluster.get_member(1), harness.cluster.join_node());
        harness.converge().await;
        create_api_key(&initial_member, "a").await;
        harness.sleep_millis(7000).await;
        harness.cluster.isolate_member(&removed);
        remove_node(harness, &initial_member, &removed).await;
        revoke_api_key(&initial_member, "a").await;
        assert_eq!(is_key_accepted(&removed, "a").await, Err(ErrorCode::NoQuorum));
        harness.cluster.drain_member(&removed).await.ok();
        harness.cluster.simulation.get_network().heal();
    });
}

#[test]
fn revocation_waits_for_the_lease_of_a_node_that_is_removed_meanwhile() {
    run_scenario(0..2, (1, 3), async |harness| {
        let (initial_member, removed) = (harness.cluster.get_member(1), harness.cluster.join_node());
        harness.converge().await;
        create_api_key(&initial_member, "a").await;
        harness.sleep_millis(7000).await;
        harness.cluster.isolate_member(&removed);
        futures::join!(revoke_api_key(&initial_member, "a"), async {
            harness.sleep_millis(500).await;
            remove_node(harness, &initial_member, &removed).await;
        });
        assert_eq!(is_key_accepted(&removed, "a").await, Err(ErrorCode::NoQuorum));
        harness.cluster.drain_member(&removed).await.ok();
        harness.cluster.simulation.get_network().heal();
    });
}

#[test]
fn revocation_waits_for_a_lease_that_a_node_renewed_after_its_removal() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [.., removed] = [(); 4].map(|()| harness.cluster.join_node());
        harness.converge().await;
        let (initial_member, network) = (harness.cluster.get_member(1), harness.cluster.simulation.get_network());
        create_api_key(&initial_member, "a").await;
        harness.sleep_millis(7000).await;
        let hosts = harness.cluster.list_hosts();
        network.partition(&hosts[..3], &hosts[3..]);
        remove_node(harness, &initial_member, &removed).await;
        // 4 of 7 nodes miss the removal, and renew each other's leases.
        harness.sleep_millis(10_000).await;
        assert_eq!(is_key_accepted(&removed, "a").await, Ok(true));
        network.heal();
        harness.cluster.isolate_member(&removed);
        revoke_api_key(&initial_member, "a").await;
        assert_eq!(is_key_accepted(&removed, "a").await, Err(ErrorCode::NoQuorum));
        harness.cluster.drain_member(&removed).await.ok();
        network.heal();
    });
}

#[test]
fn revocation_waits_until_a_drained_majority_is_heard_or_named_as_lost() {
    for is_lost in [false, true] {
        run_scenario(0..1, (1, 3), async |harness| {
            let removed_nodes = [(); 4].map(|()| harness.cluster.join_node());
            harness.converge().await;
            let (member, network) = (harness.cluster.get_member(1), harness.cluster.simulation.get_network());
            create_api_key(&member, "a").await;
            harness.sleep_millis(7000).await;
            let hosts = harness.cluster.list_hosts();
            network.partition(&hosts[..3], &hosts[3..]);
            for removed in &removed_nodes {
                remove_node(harness, &member, removed).await;
            }
            harness.sleep_millis(7000).await;
            let result = member.call(TIMEOUT, async |node| node.revoke_key("a").await).await.unwrap();
            assert!(result.unwrap_err().message.contains("the nodes [4, 5, 6, 7] have not confirmed it"));
            if is_lost {
                removed_nodes.iter().for_each(|removed| harness.cluster.isolate_member(removed));
                let request =
                    RecoveryRequest { lost_nodes: vec![4, 5, 6, 7], accept_data_loss: true, ..Default::default() };
                member.call(TIMEOUT, async move |node| node.force_recovery(&request).await).await.unwrap().unwrap();
            } else {
                network.heal();
            }
            for removed in &removed_nodes {
                harness.cluster.drain_member(removed).await.ok();
            }
            let result = member.call(TIMEOUT, async |node| node.revoke_key("a").await).await.unwrap();
            assert_eq!(result.unwrap_err().code, ErrorCode::NotFound);
            network.heal();
        });
    }
}

#[test]
#[should_panic(expected = "the nodes [4, 5, 6, 7, 8] have not confirmed it")]
fn known_issue_revocation_needs_no_drained_node_that_has_exited_while_a_member_was_down() {
    run_scenario(0..1, (1, 3), async |harness| {
        let joined_nodes = [(); 6].map(|()| harness.cluster.join_node());
        harness.converge().await;
        let (member, network) = (harness.cluster.get_member(1), harness.cluster.simulation.get_network());
        create_api_key(&member, "a").await;
        harness.sleep_millis(7000).await;
        let hosts = harness.cluster.list_hosts();
        network.partition(&hosts[..3], &hosts[3..]);
        for removed in &joined_nodes[..5] {
            remove_node(harness, &member, removed).await;
            harness.cluster.drain_member(removed).await.ok();
        }
        network.heal();
        harness.cluster.isolate_member(&joined_nodes[5]);
        harness.sleep_millis(10_000).await;
        assert!(joined_nodes[..5].iter().all(|removed| !removed.host.is_running()), "a removed node still runs");
        network.heal();
        harness.sleep_millis(7000).await;
        revoke_api_key(&member, "a").await;
    });
}

#[test]
fn removed_node_that_keeps_running_renews_no_lease() {
    run_scenario(0..2, (1, 3), async |harness| {
        let (initial_member, removed) = (harness.cluster.get_member(1), harness.cluster.join_node());
        harness.converge().await;
        create_api_key(&initial_member, "a").await;
        harness.sleep_millis(7000).await;
        // The node exits only after it has stored its removal marker.
        let latency = Duration::from_secs(15);
        removed.host.set_pool_latency(Pool::Disk, latency..=latency);
        remove_node(harness, &initial_member, &removed).await;
        harness.sleep_millis(10_000).await;
        revoke_api_key(&initial_member, "a").await;
        assert_eq!(is_key_accepted(&removed, "a").await, Err(ErrorCode::NoQuorum));
        removed.host.set_pool_latency(Pool::Disk, Duration::ZERO..=Duration::ZERO);
        harness.cluster.drain_member(&removed).await.ok();
    });
}

#[test]
fn revocation_needs_no_drained_node_while_a_member_is_down() {
    for node_count in [4, 6] {
        let cluster = Cluster::new(Simulation::new(0), node_count, 0, Tuning::create_for_simulation());
        cluster.run(async {
            let members = cluster.list_members();
            assert!(cluster.simulation.wait_until(TIMEOUT, || members.iter().all(|member| member.is_ready())).await);
            create_api_key(&members[0], "a").await;
            cluster.isolate_member(&members[2]);
            cluster.simulation.sleep(Duration::from_secs(5)).await;
            for id in 4..=node_count {
                members[0].call(TIMEOUT, async move |node| node.drain_node(id).await).await.unwrap().unwrap();
            }
            assert!(cluster.simulation.wait_until(TIMEOUT, || cluster.list_members().len() == 3).await);
            revoke_api_key(&members[0], "a").await;
        });
    }
}
