//! The rounds of nodes on which writes compete with reads. All durations are simulated time.

use std::cell::RefCell;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_multiraft::{GroupId, Tuning};

use crate::harness::{Cluster, milliseconds, run_cluster};

const NODES: [u64; 3] = [1, 2, 3];
const ROUND: Duration = Duration::from_millis(20);

/// Runs `test` on three busy nodes, of which each leads the group of its number.
fn run_busy_cluster(test: impl AsyncFnOnce(&Cluster)) {
    run_cluster(1, 3, Tuning { max_batch_interval: ROUND, ..Tuning::default() }, async |cluster| {
        NODES.into_iter().for_each(|node| cluster.create_group(GroupId(node), &NODES, node));
        let wait_until_converged = || join_all(NODES.map(|node| cluster.wait_until_converged(GroupId(node), &NODES)));
        wait_until_converged().await;
        offer_load(cluster, &NODES, 1000).await;
        test(cluster).await;
        wait_until_converged().await;
    });
}

/// Gives each of `nodes` a write and 4 reads per millisecond. Returns the mean latency of the writes, which must succeed.
async fn offer_load(cluster: &Cluster, nodes: &[u64], duration_ms: u64) -> Duration {
    let latencies = RefCell::new(Vec::new());
    let write = async |delay_ms, node| {
        cluster.sleep(delay_ms).await;
        (0..4).for_each(|_| cluster.find_node(node).unwrap().record_read());
        let start = cluster.simulation.get_elapsed();
        cluster.propose(node, GroupId(node), 8).await.unwrap();
        latencies.borrow_mut().push(cluster.simulation.get_elapsed() - start);
    };
    let write = &write;
    join_all((0..duration_ms).flat_map(|delay_ms| nodes.iter().map(move |&node| write(delay_ms, node)))).await;
    let latencies = latencies.into_inner();
    latencies.iter().sum::<Duration>() / latencies.len() as u32
}

#[test]
fn write_waits_for_one_round() {
    run_busy_cluster(async |cluster| {
        let sync_count = cluster.get_host(2).get_disk().get_sync_count();
        let latency = offer_load(cluster, &NODES, 1000).await;
        assert!((ROUND / 4..ROUND / 2 + milliseconds(5)).contains(&latency), "{latency:?}");
        let sync_count = cluster.get_host(2).get_disk().get_sync_count() - sync_count;
        assert!(sync_count <= 3 * 1000 / ROUND.as_millis() as u64, "{sync_count} syncs");
    });
}

#[test]
fn paused_peer_delays_no_round() {
    run_busy_cluster(async |cluster| {
        cluster.get_host(3).pause();
        let latency = offer_load(cluster, &[1, 2], 1000).await;
        assert!(latency < ROUND / 2 + milliseconds(5), "{latency:?}");
        cluster.get_host(3).resume();
    });
}

#[test]
fn rounds_end_with_the_writes() {
    run_busy_cluster(async |cluster| {
        let count_frames = async || {
            let frame_count = cluster.simulation.get_network().get_sent_frame_count();
            cluster.sleep(50).await;
            cluster.simulation.get_network().get_sent_frame_count() - frame_count
        };
        // The last commit indexes are announced and stored within three ticks. The nodes count as busy for longer.
        cluster.sleep(165).await;
        let early_count = count_frames().await;
        cluster.sleep(2000).await;
        let idle_count = count_frames().await;
        assert_eq!(early_count, idle_count);
        let start = cluster.simulation.get_elapsed();
        cluster.propose(1, GroupId(1), 8).await.unwrap();
        assert!(cluster.simulation.get_elapsed() - start < milliseconds(6));
    });
}
