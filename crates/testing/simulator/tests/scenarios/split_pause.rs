//! The steps of a split for which its requests wait.

use std::time::Duration;

use raftsearch_runtime::Pool;

use crate::harness::*;
use crate::split_support::*;

#[test]
fn children_elect_their_leaders_at_the_first_attempt_on_slow_logs() {
    run_scenario(0..8, (1, 3), async |harness| {
        harness.create_tenant_collection(1, 3).await;
        let (hosts, member) = (harness.cluster.list_hosts(), harness.cluster.get_member(1));
        let latency = Duration::from_millis(40);
        hosts.iter().for_each(|host| host.set_pool_latency(Pool::Log, latency..=latency));
        let node = member.get_node().unwrap();
        let multiraft = node.get_multiraft().unwrap();
        let earlier_groups = multiraft.list_groups();
        split_shard(&member, 0).await;
        let children = multiraft.list_groups().into_iter().filter(|group| !earlier_groups.contains(group));
        let terms = children.map(|group| multiraft.get_replica(group).unwrap().get_last_term_and_index().0);
        assert_eq!(Vec::from_iter(terms.map(raftsearch_multiraft::get_election_number)), [1, 1]);
    });
}
