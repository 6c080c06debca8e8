//! A node that reaches a majority of a shard, but not its leader.

use raftsearch_model::Consistency;

use crate::harness::*;

#[test]
fn follower_relays_writes_and_read_indexes_around_a_cut_link() {
    run_scenario(0..3, (1, 3), async |harness| {
        let [leader, member, _] = harness.list_roles().await;
        let network = harness.cluster.simulation.get_network();
        network.block_link(&member.host, &leader.host);
        network.block_link(&leader.host, &member.host);
        harness.sleep_millis(3000).await;
        harness.commit(&member, (0..5).map(|id| create_put(id, "open"))).await;
        let hits = harness.find_hits(&member, create_search(Consistency::Linearizable)).await;
        assert_eq!(list_ids(&hits), Vec::from_iter(0..5));
        network.heal();
    });
}
