//! Entries and votes on disks that another program has filled.

use std::cell::RefCell;
use std::collections::BTreeSet;

use raftsearch_multiraft::{Tuning, get_election_number};
use raftsearch_runtime::Pool;
use raftsearch_simulation::LinkConditions;

use crate::harness::{Cluster, GROUP, milliseconds, run_cluster, run_group};
use crate::list_machine::{DELETION_PREFIX, DROP_COMMAND};

/// Takes all free space of `nodes` for `duration_ms`.
async fn fill_disks(cluster: &Cluster, nodes: &[u64], duration_ms: u64) {
    for _ in 0..duration_ms / 10 {
        nodes.iter().for_each(|&node| cluster.get_host(node).get_disk().set_available_bytes(Some(0)));
        cluster.sleep(10).await;
    }
}

/// Returns whether `node` commits `command` within 1 s.
async fn try_commit(cluster: &Cluster, node: u64, command: &[u8]) -> bool {
    tokio::select! {
        biased;
        result = cluster.get_replica(node, GROUP).propose(command.to_vec().into()) => result.is_ok(),
        () = cluster.sleep(1000) => false,
    }
}

/// Returns whether any leader commits `command` in 5 attempts.
async fn commit_with_retries(cluster: &Cluster, command: &[u8]) -> bool {
    for _ in 0..5 {
        if let Some(&leader) = cluster.list_leaders(GROUP).first()
            && try_commit(cluster, leader, command).await
        {
            return true;
        }
        cluster.sleep(1000).await;
    }
    false
}

fn create_deletion(size: usize) -> Vec<u8> {
    [DELETION_PREFIX, &vec![0; size]].concat()
}

/// Leaves node 1 with a deletion in its log that would take the vote reserve of its followers.
async fn exhaust_followers(cluster: &Cluster) {
    fill_disks(cluster, &[2, 3], 1000).await;
    while try_commit(cluster, 1, &create_deletion(100 << 10)).await {}
}

async fn restart_nodes(cluster: &Cluster) {
    cluster.list_nodes().for_each(|node| cluster.get_host(node).kill());
    cluster.list_nodes().for_each(|node| cluster.start(node));
    cluster.sleep(5000).await;
}

async fn serves_reads(cluster: &Cluster) -> bool {
    let Some(&leader) = cluster.list_leaders(GROUP).first() else { return false };
    tokio::select! {
        biased;
        result = cluster.get_replica(leader, GROUP).read_index() => result.is_ok(),
        () = cluster.sleep(1000) => false,
    }
}

#[test]
fn an_entry_that_full_followers_refuse_blocks_no_read_after_a_restart() {
    run_group(Tuning::default(), async |cluster| {
        exhaust_followers(cluster).await;
        restart_nodes(cluster).await;
        assert!(serves_reads(cluster).await);
    });
}

#[test]
fn full_followers_do_not_discard_an_entry_that_a_rolled_back_one_has_acknowledged() {
    run_group(Tuning::default(), async |cluster| {
        cluster.get_host(3).kill();
        cluster.sleep(2000).await;
        let image = cluster.get_host(2).get_disk().create_image();
        cluster.write_through(&[1], GROUP, 4 << 20).await;
        cluster.list_nodes().for_each(|node| cluster.get_host(node).kill());
        cluster.get_host(2).get_disk().restore_image(&image);
        cluster.list_nodes().for_each(|node| cluster.start(node));
        fill_disks(cluster, &[2, 3], 10_000).await;
        [2, 3].into_iter().for_each(|node| cluster.get_host(node).get_disk().set_available_bytes(None));
        cluster.wait_until_placed(GROUP, &[1, 2, 3], &[]).await;
    });
}

#[test]
fn a_deletion_that_full_followers_refuse_causes_no_election_and_blocks_no_drop() {
    run_group(Tuning::default(), async |cluster| {
        exhaust_followers(cluster).await;
        cluster.sleep(30_000).await;
        assert_eq!(get_election_number(cluster.get_replica(1, GROUP).get_durable_vote().0), 1);
        assert!(commit_with_retries(cluster, DROP_COMMAND).await);
    });
}

fn assert_deletion_succeeds_behind_large_write(node_count: u64, full_nodes: &[u64]) {
    run_cluster(1, node_count, Tuning::default(), async |cluster| {
        let nodes = Vec::from_iter(cluster.list_nodes());
        cluster.create_group(GROUP, &nodes, 1);
        cluster.wait_until_converged(GROUP, &nodes).await;
        fill_disks(cluster, full_nodes, 10).await;
        assert!(!try_commit(cluster, 1, &vec![0; 4 << 20]).await);
        let (term, index) = cluster.get_replica(1, GROUP).get_last_term_and_index();
        assert_eq!((get_election_number(term), index), (1, 2));
        assert!(commit_with_retries(cluster, DELETION_PREFIX).await, "the deletion is blocked");
        cluster.wait_until_converged(GROUP, &nodes).await;
    });
}

#[test]
fn a_write_that_no_majority_can_store_blocks_no_deletion() {
    assert_deletion_succeeds_behind_large_write(3, &[2, 3]);
    assert_deletion_succeeds_behind_large_write(5, &[3, 4, 5]);
}

#[test]
fn a_follower_without_space_for_its_next_entry_reports_a_full_disk() {
    run_group(Tuning::default(), async |cluster| {
        cluster.get_host(3).get_disk().set_capacity(4 << 20);
        cluster.sleep(1000).await;
        cluster.write_through(&[1], GROUP, 5 << 20).await;
        cluster.wait_until("node 3 is full", || cluster.find_node(1).unwrap().list_full_peers().contains(&3)).await;
        cluster.get_host(3).get_disk().set_capacity(1 << 30);
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
    });
}

#[test]
fn a_restarted_follower_votes_on_hits_once_it_hears_from_its_leader_although_it_cannot_catch_up() {
    run_group(Tuning::default(), async |cluster| {
        cluster.get_host(3).get_disk().set_capacity(4 << 20);
        cluster.sleep(1000).await;
        cluster.write_through(&[1], GROUP, 5 << 20).await;
        let hosts = [1, 2, 3].map(|node| cluster.get_host(node).clone());
        cluster.simulation.get_network().partition(&hosts[..1], &hosts[2..]);
        cluster.get_host(3).kill();
        cluster.start(3);
        let is_open = || cluster.find_replica(3, GROUP).is_some_and(|replica| replica.get_reader().is_some());
        cluster.wait_until("node 3 opens its replica", is_open).await;
        let follower = cluster.get_replica(3, GROUP);
        let can_vote = || follower.inspect_tail(0, |_, _| {}).is_some();
        assert!(!can_vote());
        cluster.heal();
        cluster.wait_until("node 3 votes", can_vote).await;
        assert!(!follower.is_ready());
        cluster.get_host(3).get_disk().set_capacity(1 << 30);
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
    });
}

#[test]
fn a_follower_becomes_ready_after_it_refuses_an_append_that_a_snapshot_has_overtaken() {
    let (max_reorder_delay, mut refusal_count) = (milliseconds(30_000), 0);
    // The delay of the append is random, and must outlast the snapshot.
    for seed in 1..=4 {
        run_cluster(seed, 3, Tuning::create_for_small_logs(), async |cluster| {
            cluster.create_group(GROUP, &[1, 2, 3], 1);
            cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
            let conditions = LinkConditions { reorder_probability: 1.0, max_reorder_delay, ..Default::default() };
            cluster.simulation.get_network().set_link_conditions(cluster.get_host(1), cluster.get_host(3), conditions);
            // The leader discards an entry of this size from its log, and a full follower refuses it.
            let index = cluster.write_through(&[1], GROUP, 2 << 20).await;
            cluster.sleep(2000).await;
            cluster.heal();
            cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;

            let (follower, disk) = (cluster.get_replica(3, GROUP), cluster.get_host(3).get_disk());
            disk.set_available_bytes(Some(0));
            refusal_count += u32::from(cluster.simulation.wait_until(max_reorder_delay, || !follower.is_ready()).await);
            disk.set_available_bytes(None);
            cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
            assert_eq!(follower.get_commit_index(), index, "a later append has ended the refusal");
        });
    }
    assert!(refusal_count > 0, "no append arrived after the snapshot");
}

#[test]
fn a_deletion_is_accepted_while_a_write_takes_the_reserve_file() {
    for delay_ms in (10..200).step_by(20) {
        run_cluster(1, 1, Tuning::default(), async |cluster| {
            cluster.create_group(GROUP, &[1], 1);
            cluster.write_through(&[1], GROUP, 4 << 20).await;
            cluster.get_host(1).set_pool_latency(Pool::Log, milliseconds(40)..=milliseconds(40));
            cluster.get_host(1).get_disk().set_available_bytes(Some(0));
            let write = cluster.propose(1, GROUP, 4 << 20);
            cluster.sleep(delay_ms).await;
            assert!(try_commit(cluster, 1, DELETION_PREFIX).await, "delay_ms is {delay_ms}");
            write.await.unwrap();
        });
    }
}

#[test]
fn a_write_that_one_of_two_replicas_cannot_store_blocks_no_deletion() {
    assert_deletion_succeeds_behind_large_write(2, &[2]);
}

#[test]
fn an_entry_that_the_only_live_follower_cannot_store_blocks_no_deletion_and_no_read() {
    for entry in [vec![0; 4 << 20], create_deletion(4 << 20)] {
        run_group(Tuning::default(), async |cluster| {
            cluster.get_host(3).kill();
            fill_disks(cluster, &[2], 10).await;
            // The retries cause no further election.
            for _ in 0..10 {
                assert!(!try_commit(cluster, 1, &entry).await);
                cluster.sleep(1000).await;
            }
            assert_eq!(get_election_number(cluster.get_replica(1, GROUP).get_durable_vote().0), 2);
            assert!(commit_with_retries(cluster, DELETION_PREFIX).await, "the deletion is blocked");
            [1, 2].into_iter().for_each(|node| cluster.get_host(node).kill());
            [1, 2].into_iter().for_each(|node| cluster.start(node));
            cluster.sleep(5000).await;
            assert!(serves_reads(cluster).await);
            cluster.start(3);
            cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
        });
    }
}

#[test]
#[should_panic(expected = "the read is blocked")]
fn known_issue_a_restart_before_the_withdrawal_blocks_no_read() {
    run_group(Tuning::default(), async |cluster| {
        cluster.get_host(3).kill();
        fill_disks(cluster, &[2], 10).await;
        try_commit(cluster, 1, &vec![0; 4 << 20]).await;
        cluster.get_host(1).kill();
        cluster.start(1);
        cluster.sleep(10_000).await;
        assert!(serves_reads(cluster).await, "the read is blocked");
    });
}

#[test]
#[should_panic(expected = "the read is blocked")]
fn known_issue_a_transfer_before_the_withdrawal_blocks_no_read() {
    run_cluster(1, 4, Tuning::default(), async |cluster| {
        cluster.create_group(GROUP, &[1, 2, 3, 4], 1);
        cluster.wait_until_converged(GROUP, &[1, 2, 3, 4]).await;
        fill_disks(cluster, &[3, 4], 10).await;
        try_commit(cluster, 1, &vec![0; 4 << 20]).await;
        // A full leader transfers the leadership to node 2, which has the entry.
        fill_disks(cluster, &[1, 3, 4], 10_000).await;
        assert_eq!(cluster.list_leaders(GROUP), [2]);
        assert!(serves_reads(cluster).await, "the read is blocked");
    });
}

#[test]
#[should_panic(expected = "the deletion is blocked")]
fn known_issue_a_hung_follower_does_not_prevent_a_withdrawal() {
    run_group(Tuning::default(), async |cluster| {
        cluster.get_host(3).set_pool_latency(Pool::Log, milliseconds(600_000)..=milliseconds(600_000));
        assert!(try_commit(cluster, 1, b"small").await);
        cluster.sleep(5000).await;
        fill_disks(cluster, &[2], 10).await;
        try_commit(cluster, 1, &vec![0; 4 << 20]).await;
        cluster.sleep(10_000).await;
        assert!(commit_with_retries(cluster, DELETION_PREFIX).await, "the deletion is blocked");
    });
}

#[test]
fn a_leader_keeps_its_term_and_its_reads_if_its_full_follower_lacks_committed_entries() {
    run_group(Tuning::default(), async |cluster| {
        fill_disks(cluster, &[2], 1000).await;
        cluster.write_through(&[1], GROUP, 4 << 20).await;
        cluster.get_host(3).kill();
        assert!(!try_commit(cluster, 1, &create_deletion(8 << 10)).await);
        cluster.sleep(5000).await;
        assert!(serves_reads(cluster).await);
    });
}

#[test]
fn a_crash_during_a_withdrawal_loses_no_committed_entry() {
    let last_terms = RefCell::new(BTreeSet::new());
    for delay_ms in (0..120).step_by(6) {
        run_cluster(delay_ms, 3, Tuning::default(), async |cluster| {
            cluster.create_group(GROUP, &[1, 2, 3], 1);
            cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
            cluster.write_through(&[1], GROUP, 100).await;
            fill_disks(cluster, &[2], 10).await;
            // Node 3 may store the entry, but the leader does not learn that.
            let conditions = LinkConditions { latency: milliseconds(5000)..=milliseconds(5000), ..Default::default() };
            cluster.simulation.get_network().set_link_conditions(cluster.get_host(3), cluster.get_host(1), conditions);
            cluster.get_host(1).set_pool_latency(Pool::Log, milliseconds(20)..=milliseconds(20));
            let _write = cluster.propose(1, GROUP, 2 << 20);
            cluster.wait_until("node 1 campaigns", || !cluster.get_replica(1, GROUP).is_leader()).await;
            cluster.sleep(delay_ms).await;
            let (term, _) = cluster.get_replica(1, GROUP).get_last_term_and_index();
            last_terms.borrow_mut().insert(get_election_number(term));
            cluster.get_host(1).kill();
            cluster.get_host(2).get_disk().set_available_bytes(None);
            cluster.heal();
            cluster.start(1);
            cluster.write_through(&[1, 2, 3], GROUP, 100).await;
            cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
        });
    }
    assert_eq!(last_terms.into_inner(), BTreeSet::from([1, 2]), "the crashes must precede and follow the withdrawal");
}

#[test]
fn a_deletion_above_the_reserve_of_full_followers_blocks_no_smaller_deletion() {
    run_group(Tuning::default(), async |cluster| {
        fill_disks(cluster, &[2, 3], 1000).await;
        assert!(try_commit(cluster, 1, DELETION_PREFIX).await);
        assert!(!try_commit(cluster, 1, &create_deletion(4 << 20)).await);
        assert!(commit_with_retries(cluster, DELETION_PREFIX).await, "the deletion is blocked");
    });
}

#[test]
fn a_deletion_above_the_rest_of_the_reserve_blocks_no_smaller_deletion() {
    run_group(Tuning::default(), async |cluster| {
        fill_disks(cluster, &[2, 3], 1000).await;
        while try_commit(cluster, 1, &create_deletion(600 << 10)).await {}
        assert!(commit_with_retries(cluster, DELETION_PREFIX).await, "the deletion is blocked");
    });
}

#[test]
#[should_panic(expected = "no leader after restart")]
fn known_issue_elections_continue_on_disks_that_stay_full() {
    run_group(Tuning::default(), async |cluster| {
        exhaust_followers(cluster).await;
        for restart_count in 1..=200 {
            restart_nodes(cluster).await;
            assert!(serves_reads(cluster).await, "no leader after restart {restart_count}");
        }
    });
}
