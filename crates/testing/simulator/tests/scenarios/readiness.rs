//! A node is ready once it has rejoined its cluster.

use std::time::Duration;

use crate::harness::*;

#[test]
fn node_that_restarts_without_its_peers_is_not_ready() {
    run_scenario(0..2, (2, 3), async |harness| {
        let member = harness.cluster.get_member(1);
        harness.cluster.isolate_member(&member);
        member.host.kill();
        assert!(!harness.cluster.simulation.wait_until(Duration::from_secs(60), || member.is_ready()).await);
        harness.cluster.simulation.get_network().heal();
    });
}

#[test]
fn replacing_each_disk_as_soon_as_the_last_node_is_ready_loses_nothing() {
    run_scenario(0..4, (4, 3), async |harness| {
        harness.commit(&harness.cluster.get_member(1), (0..60).map(|id| create_put(id, "open"))).await;
        for member in harness.cluster.list_members() {
            member.host.kill();
            member.host.get_disk().wipe();
            assert!(harness.cluster.simulation.wait_until(Duration::from_secs(15), || member.is_ready()).await);
        }
        harness.assert_tickets(0..60).await;
    });
}
