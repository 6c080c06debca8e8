//! Elections after a restart, beside a voter that runs but cannot vote.

use futures::future::join_all;
use raftsearch_multiraft::{GroupId, Tuning};
use raftsearch_runtime::Pool;
use raftsearch_simulation::{DiskImage, LinkConditions};

use crate::harness::{Cluster, GROUP, TIMEOUT, milliseconds, run_cluster, run_group};

/// Their reports fill several messages.
const GROUP_COUNT: u64 = 100;

fn hang_log(cluster: &Cluster, node: u64) {
    cluster.get_host(node).set_pool_latency(Pool::Log, 10 * TIMEOUT..=10 * TIMEOUT);
}

/// Limits the frames between node 1 and `peer`.
fn limit_frames(cluster: &Cluster, peer: u64, max_frame_bytes: usize) {
    for (from, to) in [(1, peer), (peer, 1)] {
        let conditions = LinkConditions { max_frame_bytes: Some(max_frame_bytes), ..LinkConditions::default() };
        cluster.simulation.get_network().set_link_conditions(cluster.get_host(from), cluster.get_host(to), conditions);
    }
}

fn drop_large_frames(cluster: &Cluster) {
    [2, 3].into_iter().for_each(|peer| limit_frames(cluster, peer, 536));
    cluster.get_host(1).reset_connections();
}

async fn write_to_all_groups(cluster: &Cluster, nodes: &[u64]) {
    join_all((1..=GROUP_COUNT).map(|group| cluster.write_through(nodes, GroupId(group), 8))).await;
}

/// Checks that all groups commit soon after `restarted_nodes` have restarted beside node 1, which `fail` has made faulty.
fn check_restart(restarted_nodes: &[u64], fail: impl Fn(&Cluster)) {
    run_cluster(1, 3, Tuning::default(), async |cluster| {
        (1..=GROUP_COUNT).for_each(|group| cluster.create_group(GroupId(group), &[1, 2, 3], group % 3 + 1));
        write_to_all_groups(cluster, &[1, 2, 3]).await;
        cluster.sleep(1_000).await;
        fail(cluster);
        // A hung disk is noticed at its next write.
        drop(cluster.propose(1, GroupId(3), 8));
        cluster.sleep(5_000).await;
        write_to_all_groups(cluster, &[2, 3]).await;
        restarted_nodes.iter().for_each(|&node| cluster.get_host(node).kill());
        cluster.sleep(3_000).await;
        restarted_nodes.iter().for_each(|&node| cluster.start(node));
        let start_time = cluster.simulation.get_elapsed();
        write_to_all_groups(cluster, &[2, 3]).await;
        let duration = cluster.simulation.get_elapsed() - start_time;
        assert!(duration < milliseconds(5_000), "{duration:?}");
    });
}

#[test]
fn restarted_voters_do_not_wait_for_an_older_log_on_a_hung_disk() {
    for restarted_nodes in [&[2][..], &[2, 3]] {
        check_restart(restarted_nodes, |cluster| hang_log(cluster, 1));
    }
}

#[test]
fn restarted_voters_do_not_wait_for_an_older_log_behind_links_that_drop_large_frames() {
    for restarted_nodes in [&[2][..], &[1, 2, 3]] {
        check_restart(restarted_nodes, drop_large_frames);
    }
}

#[test]
fn restarted_voters_do_not_wait_for_a_voter_whose_start_hangs() {
    for pool in [Pool::Disk, Pool::Log] {
        run_group(Tuning::default(), async |cluster| {
            cluster.get_host(1).kill();
            cluster.write_through(&[2, 3], GROUP, 8).await;
            cluster.get_host(2).kill();
            start_and_hang(cluster, pool).await;
            // Node 3 steps down, if it leads.
            cluster.sleep(3_000).await;
            cluster.start(2);
            cluster.write_through(&[2, 3], GROUP, 8).await;
        });
    }
}

/// Starts node 1, and hangs its `pool` once it listens. With a peer down, its start-up has not finished by then.
async fn start_and_hang(cluster: &Cluster, pool: Pool) {
    cluster.start(1);
    if pool == Pool::Log {
        cluster.sleep(100).await;
    }
    cluster.get_host(1).set_pool_latency(pool, 10 * TIMEOUT..=10 * TIMEOUT);
}

#[test]
fn a_newer_or_deleted_log_of_a_voter_whose_start_hangs_is_awaited() {
    for is_deleted in [false, true] {
        run_group(Tuning::default(), async |cluster| {
            cluster.get_host(3).kill();
            cluster.sleep(2_000).await;
            let image = cluster.get_host(2).get_disk().create_image();
            cluster.write_many(GROUP, 1).await;
            if is_deleted {
                cluster.find_node(1).unwrap().destroy_group(GROUP);
                cluster.sleep(100).await;
            }
            [1, 2].into_iter().for_each(|node| cluster.get_host(node).kill());
            start_and_hang(cluster, Pool::Log).await;
            assert_wait_for_hung_disk(cluster, &image).await;
        });
    }
}

/// Leaves node 1 with a write that it could not replicate while node 2 was down, and then restarts `restarted_nodes`.
fn check_restart_beside_abandoned_write(restarted_nodes: &[u64]) {
    run_group(Tuning::default(), async |cluster| {
        cluster.get_host(2).kill();
        cluster.write_through(&[1], GROUP, 8).await;
        [2, 3].into_iter().for_each(|peer| limit_frames(cluster, peer, 536));
        drop(cluster.propose(1, GROUP, 3_000));
        cluster.sleep(1_000).await;
        cluster.get_host(1).reset_connections();
        cluster.sleep(3_000).await;
        restarted_nodes.iter().for_each(|&node| cluster.start(node));
        cluster.write_through(&[2, 3], GROUP, 8).await;
    });
}

#[test]
fn a_restarted_voter_does_not_wait_for_a_write_that_its_leader_has_abandoned() {
    check_restart_beside_abandoned_write(&[2]);
}

#[test]
#[should_panic(expected = "timeout until a write")]
fn known_issue_a_restarted_majority_does_not_wait_for_an_uncommitted_write() {
    check_restart_beside_abandoned_write(&[2, 3]);
}

#[test]
fn a_committed_write_before_an_abandoned_one_is_awaited() {
    run_group(Tuning::default(), async |cluster| {
        cluster.sleep(2_000).await;
        let image = cluster.get_host(2).get_disk().create_image();
        limit_frames(cluster, 3, 536);
        cluster.write_through(&[1], GROUP, 3_000).await;
        cluster.get_host(2).kill();
        drop(cluster.propose(1, GROUP, 3_000));
        cluster.get_host(2).get_disk().restore_image(&image);
        cluster.get_host(1).reset_connections();
        cluster.sleep(3_000).await;
        // A handshake with node 1 would expose the rollback.
        limit_frames(cluster, 2, 0);
        cluster.start(2);
        cluster.sleep(20_000).await;
        assert_node_1_is_awaited(cluster);
    });
}

#[test]
fn an_abandoned_write_that_a_later_leader_has_committed_on_rolled_back_disks_is_awaited() {
    run_group(Tuning::default(), async |cluster| {
        cluster.sleep(2_000).await;
        let images = [2, 3].map(|node| cluster.get_host(node).get_disk().create_image());
        let network = cluster.simulation.get_network();
        // The followers store the write, but node 1 gets no acknowledgement.
        [2, 3].into_iter().for_each(|node| network.block_link(cluster.get_host(node), cluster.get_host(1)));
        drop(cluster.propose(1, GROUP, 8));
        cluster.sleep(20).await;
        cluster.isolate(1);
        cluster.write_through(&[2, 3], GROUP, 8).await;
        [2, 3].into_iter().for_each(|node| cluster.get_host(node).kill());
        cluster.sleep(5_000).await;
        cluster.heal();
        cluster.get_host(3).get_disk().restore_image(&images[1]);
        assert_wait_for_hung_disk(cluster, &images[0]).await;
    });
}

#[test]
fn a_leader_with_a_hung_disk_serves_reads_until_a_restarted_voter_can_replace_it() {
    run_group(Tuning::default(), async |cluster| {
        cluster.get_host(2).kill();
        hang_log(cluster, 1);
        drop(cluster.propose(1, GROUP, 8));
        cluster.sleep(5_000).await;
        cluster.get_replica(1, GROUP).read_index().await.unwrap();
        cluster.start(2);
        let start_time = cluster.simulation.get_elapsed();
        cluster.write_through(&[2, 3], GROUP, 8).await;
        let duration = cluster.simulation.get_elapsed() - start_time;
        assert!(duration < milliseconds(5_000), "{duration:?}");
    });
}

#[test]
fn a_candidate_that_does_not_reach_a_faulty_voter_relies_on_the_report_to_another_voter() {
    run_group(Tuning::default(), async |cluster| {
        drop_large_frames(cluster);
        limit_frames(cluster, 2, 0);
        cluster.set_target(GROUP, &[2, 1, 3], &[]);
        cluster.wait_until("node 2 leads", || cluster.list_leaders(GROUP) == [2]).await;
        cluster.write_through(&[2], GROUP, 8).await;
        cluster.get_host(3).kill();
        // Only node 2 has this entry, so node 3 cannot win.
        drop(cluster.propose(2, GROUP, 8));
        cluster.sleep(3_000).await;
        cluster.start(3);
        cluster.write_through(&[2, 3], GROUP, 8).await;
    });
}

/// Rolls node 2 back to `image`, hangs the log of node 1, and starts nodes 2 and 3. They must wait for node 1.
async fn assert_wait_for_hung_disk(cluster: &Cluster, image: &DiskImage) {
    cluster.get_host(2).kill();
    cluster.get_host(2).get_disk().restore_image(image);
    cluster.get_host(1).set_pool_latency(Pool::Log, milliseconds(30_000)..=milliseconds(30_000));
    // Node 1 cannot store this boot, and so sends no further handshake, whose watermarks would expose the rollback.
    cluster.start(3);
    cluster.sleep(1_000).await;
    cluster.start(2);
    cluster.sleep(20_000).await;
    assert_node_1_is_awaited(cluster);
}

fn assert_node_1_is_awaited(cluster: &Cluster) {
    assert_eq!(cluster.list_leaders(GROUP), [0; 0]);
    let is_awaited = |node| cluster.find_node(node).unwrap().get_problems().awaited_nodes.contains_key(&1);
    assert!(is_awaited(2) || is_awaited(3));
}

/// Like [`assert_wait_for_hung_disk`] after a write, which only node 1 then has, and which must survive.
async fn check_wait_for_hung_disk(cluster: &Cluster, image: &DiskImage) {
    cluster.write_many(GROUP, 1).await;
    assert_wait_for_hung_disk(cluster, image).await;
    cluster.get_host(1).set_pool_latency(Pool::Log, milliseconds(1)..=milliseconds(1));
    cluster.wait_until("the rollback is exposed", || !cluster.get_host(2).is_running()).await;
    cluster.start(2);
    cluster.wait_until_placed(GROUP, &[1, 2, 3], &[]).await;
}

#[test]
fn a_newer_log_on_a_hung_disk_is_awaited_and_reported() {
    run_group(Tuning::default(), async |cluster| {
        cluster.get_host(3).kill();
        cluster.sleep(2_000).await;
        check_wait_for_hung_disk(cluster, &cluster.get_host(2).get_disk().create_image()).await;
    });
}

#[test]
fn a_deleted_replica_on_a_hung_disk_counts_as_newer() {
    run_group(Tuning::default(), async |cluster| {
        cluster.get_host(3).kill();
        cluster.sleep(2_000).await;
        let image = cluster.get_host(2).get_disk().create_image();
        cluster.write_many(GROUP, 1).await;
        cluster.find_node(1).unwrap().destroy_group(GROUP);
        cluster.sleep(100).await;
        assert_wait_for_hung_disk(cluster, &image).await;
    });
}

#[test]
fn a_first_election_waits_for_a_running_voter_that_has_entries() {
    run_cluster(1, 3, Tuning::default(), async |cluster| {
        cluster.sleep(2_000).await;
        let image = cluster.get_host(2).get_disk().create_image();
        cluster.get_host(3).pause();
        cluster.create_group(GROUP, &[1, 2, 3], 1);
        cluster.get_host(3).kill();
        check_wait_for_hung_disk(cluster, &image).await;
    });
}

#[test]
fn a_first_election_ends_beside_a_faulty_or_starting_voter() {
    let start_slowly = |cluster: &Cluster| {
        cluster.get_host(1).set_pool_latency(Pool::Disk, TIMEOUT..=TIMEOUT);
        cluster.start(1);
    };
    for fail in [|cluster: &Cluster| hang_log(cluster, 1), drop_large_frames, start_slowly] {
        run_cluster(1, 3, Tuning::default(), async |cluster| {
            cluster.sleep(1_000).await;
            cluster.create_group(GROUP, &[1, 2, 3], 2);
            fail(cluster);
            let duration = cluster.wait_until("node 2 leads", || cluster.list_leaders(GROUP) == [2]).await;
            assert!(duration < milliseconds(500), "{duration:?}");
        });
    }
}
