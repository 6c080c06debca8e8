//! What health and readiness report while a node has a problem.

use std::time::Duration;

use raftsearch_model::{HealthCode, HealthStatus};
use raftsearch_runtime::Pool;
use raftsearch_simulation::DiskOperation;

use crate::harness::*;
use crate::loading::*;

impl Harness<'_> {
    /// Waits until every node reports exactly the reasons `expected_codes`.
    pub async fn wait_for_health(&self, expected_codes: &[HealthCode]) {
        let check_nodes = async || {
            for member in self.cluster.list_members() {
                let health = member.call(TIMEOUT, |node| async move { node.get_health().await }).await;
                let health = health.and_then(Result::ok).ok_or(format!("node {} does not answer", member.id))?;
                let mut codes: Vec<_> = health.reasons.iter().map(|reason| reason.code).collect();
                codes.dedup();
                if codes != expected_codes || codes.is_empty() != (health.status == HealthStatus::Green) {
                    return Err(format!("node {} reports {health:?}, expected {expected_codes:?}", member.id));
                }
            }
            Ok(())
        };
        self.cluster.wait_until(2 * TIMEOUT, check_nodes).await.unwrap();
    }
}

#[test]
fn stalled_apply_of_a_follower_is_reported() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [leader, follower, _] = harness.list_roles().await;
        follower.host.set_pool_latency(Pool::Background, TIMEOUT..=TIMEOUT);
        harness.commit(&leader, (0..400).map(|id| create_put(id, "open"))).await;
        harness.wait_for_health(&[HealthCode::ApplyStalled]).await;
        follower.host.set_pool_latency(Pool::Background, Duration::ZERO..=Duration::from_millis(1));
        harness.wait_for_health(&[]).await;
    });
}

#[test]
fn failing_checkpoints_and_the_growing_wal_are_reported() {
    run_scenario(0..2, (1, 3), async |harness| {
        create_load_collection(harness, 2).await;
        let member = harness.cluster.get_member(3);
        member.host.get_disk().set_failing_paths("/groups");
        member.host.get_disk().set_failing_operation(Some(DiskOperation::Write));
        for batch in 0..4 {
            load_batch(harness, batch).await.unwrap();
            harness.sleep_millis(500).await;
        }
        harness.wait_for_health(&[HealthCode::CheckpointFailing, HealthCode::WalGrowing]).await;
        member.host.get_disk().set_failing_operation(None);
        harness.wait_for_health(&[]).await;
    });
}

#[test]
fn damaged_replica_is_reported_until_it_is_rebuilt() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [leader, follower, _] = harness.list_roles().await;
        harness.commit(&leader, (0..20).map(|id| create_put(id, "open"))).await;
        follower.host.get_disk().set_failing_paths("/incoming");
        follower.host.get_disk().set_failing_operation(Some(DiskOperation::Write));
        let multiraft = follower.get_node().unwrap().get_multiraft().unwrap();
        multiraft.get_replica(multiraft.list_groups()[1]).unwrap().report_corruption();
        harness.wait_for_health(&[HealthCode::ReducedRedundancy, HealthCode::ReplicaDamaged]).await;
        follower.host.get_disk().set_failing_operation(None);
        harness.wait_for_health(&[]).await;
    });
}
