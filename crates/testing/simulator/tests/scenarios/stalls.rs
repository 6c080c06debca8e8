//! A shard whose replicas answer heartbeats, but cannot commit.

use raftsearch_model::{Change, Content, ErrorCode, HealthStatus, Operation, Text, WriteOptions};
use raftsearch_node::Node;
use raftsearch_simulation::LinkConditions;

use crate::harness::*;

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
        let health =
            leader.call(std::time::Duration::from_secs(60), |node: Node| async move { node.get_health().await });
        assert_eq!(health.await.unwrap().unwrap().status, HealthStatus::Red);
        network.heal();
    });
}
