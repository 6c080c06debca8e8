//! The errors of reads that meet a split.

use std::cell::Cell;
use std::time::Duration;

use raftsearch_model::{Consistency, ErrorCode, SearchRequest};
use raftsearch_node::Tuning;
use raftsearch_runtime::Pool;
use raftsearch_simulator::Cluster;

use crate::harness::*;

const TIMEOUT: Duration = Duration::from_secs(60);

#[test]
fn read_that_a_slow_split_delays_names_the_split() {
    run_scenario(0..2, (1, 3), async |harness| {
        let (member, is_finished) = (harness.cluster.get_member(1), Cell::new(false));
        harness.commit(&member, (0..10).map(|id| create_put(id, "open"))).await;
        let set_disk_latency = |latency| {
            harness.cluster.list_hosts().iter().for_each(|host| host.set_pool_latency(Pool::Disk, latency..=latency))
        };
        set_disk_latency(Duration::from_millis(200));
        let split = async {
            harness.split_shard(0, TIMEOUT).await.unwrap();
            is_finished.set(true);
        };
        let collect_messages = async {
            let mut messages = Vec::new();
            while !is_finished.get() {
                let timeout = Duration::from_millis(150);
                let request = SearchRequest { timeout, ..create_search(Consistency::Linearizable) };
                let error = harness.search(&member, request).await.unwrap().err();
                messages.extend(error.filter(|error| error.code == ErrorCode::NoQuorum).map(|error| error.message));
                harness.sleep_millis(10).await;
            }
            messages
        };
        let ((), messages) = futures::join!(split, collect_messages);
        set_disk_latency(Duration::ZERO);
        assert!(!messages.is_empty() && messages.iter().all(|it| it.contains("its split")), "{messages:?}");
    });
}

#[test]
fn node_that_missed_a_split_does_not_deny_the_export_of_a_child() {
    // The shard that confirms a collection's settings is not split in one of the runs.
    for parent in 0..2 {
        let create_cluster = |simulation| Cluster::new(simulation, 3, 0, Tuning::create_for_simulation());
        run_scenario_on(0..1, create_cluster, (2, 3), async |harness| {
            let ([leader, _, stale], network) =
                (harness.list_metadata_roles(), harness.cluster.simulation.get_network());
            harness.commit(&leader, (0..10).map(|id| create_put(id, "open"))).await;
            network.partition(std::slice::from_ref(&leader.host), std::slice::from_ref(&stale.host));
            let [child, _] = harness.split_shard(parent, TIMEOUT).await.unwrap();
            let export = stale.call(TIMEOUT, async move |node| node.export_shard("main", child, None, None).await);
            let code = export.await.unwrap().err().map(|error| error.code);
            assert_ne!(code, Some(ErrorCode::InvalidRequest));
            network.heal();
        });
    }
}
