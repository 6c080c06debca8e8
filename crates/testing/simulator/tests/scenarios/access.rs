//! API keys on nodes that cannot reach the metadata group.

use std::time::Duration;

use raftsearch_model::{Action, ApiKey, ErrorCode, Grant};
use raftsearch_simulator::Member;

use crate::harness::*;

const TIMEOUT: Duration = Duration::from_secs(60);

async fn create_api_key(member: &Member, id: &str) {
    let grant = Grant { actions: vec![Action::Search], ..Grant::default() };
    let key = ApiKey { id: id.to_owned(), secret_hash: [0; 32], grant };
    member.call(TIMEOUT, |node| async move { node.create_key(&key).await }).await.unwrap().unwrap();
}

async fn revoke_api_key(member: &Member, id: &'static str) {
    member.call(TIMEOUT, |node| async move { node.revoke_key(id).await }).await.unwrap().unwrap();
}

async fn is_key_accepted(member: &Member, id: &'static str) -> Result<bool, ErrorCode> {
    let key = member.call(TIMEOUT, |node| async move { node.find_key(id).await }).await.unwrap();
    key.map(|key| key.is_some()).map_err(|error| error.code)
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
        assert_eq!(is_key_accepted(&isolated, "a").await, Err(ErrorCode::ShardsUnreachable));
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
        let (founder, network) = (harness.cluster.get_member(1), harness.cluster.simulation.get_network());
        create_api_key(&founder, "kept").await;
        create_api_key(&founder, "revoked").await;
        harness.sleep_millis(2000).await;
        let [outdated, .., current] = &joiners[3..] else { unreachable!() };
        harness.cluster.isolate_member(outdated);
        revoke_api_key(&founder, "revoked").await;

        network.heal();
        let hosts = harness.cluster.list_hosts();
        network.partition(&hosts[..5], &hosts[5..]);
        harness.sleep_millis(10_000).await;
        assert_eq!(is_key_accepted(current, "kept").await, Ok(true));
        assert_eq!(is_key_accepted(outdated, "revoked").await, Err(ErrorCode::ShardsUnreachable));
        network.heal();
    });
}
