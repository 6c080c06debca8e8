//! The steps from the `Split` entry until the children serve.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_runtime::Pool;

use crate::harness::*;
use crate::split_support::*;

impl Harness<'_> {
    fn set_disk_latency(&self, max_latency: Duration) {
        let hosts = self.cluster.list_hosts();
        hosts.iter().for_each(|host| host.set_pool_latency(Pool::Disk, max_latency / 2..=max_latency));
    }
}

/// The writes that reach the parent after its split put the nodes' checkpoints at different indexes.
#[test]
fn children_of_a_split_under_writes_have_equal_input_hashes() {
    run_scenario(0..6, (1, 3), async |harness| {
        let is_finished = Cell::new(false);
        harness.set_disk_latency(Duration::from_millis(4));
        let write = async |id: usize| {
            while !is_finished.get() {
                harness.commit(&harness.cluster.get_member(id as u64 % 3 + 1), [create_put(id, "open")]).await;
            }
        };
        let split = async {
            for shard in [0, 1] {
                harness.split_shard(shard, TIMEOUT).await.unwrap();
            }
            is_finished.set(true);
        };
        futures::join!(split, join_all((0..12).map(write)));
    });
}
