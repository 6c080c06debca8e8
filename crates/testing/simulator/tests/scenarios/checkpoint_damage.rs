//! Damage to files that no request reads, and to those of an only replica.

use std::path::PathBuf;
use std::time::Duration;

use raftsearch_blockfile::locate_parts;
use raftsearch_multiraft::GroupId;
use raftsearch_runtime::Pool;
use raftsearch_simulation::DiskOperation;
use raftsearch_simulator::SimulatedNode;

use crate::harness::{Harness, create_put, run_scenario};

const DAMAGE_COUNTER: &str = "raftsearch_raft_damaged_replicas_total";

fn list_files(member: &SimulatedNode, extension: &str) -> Vec<PathBuf> {
    let paths = member.host.get_disk().list_files().into_iter().map(|(path, _)| path);
    let paths = Vec::from_iter(paths.filter(|path| path.extension().is_some_and(|found| found == extension)));
    assert!(!paths.is_empty(), "node {} has no {extension} file", member.id);
    paths
}

/// Flips a bit at `get_offset(content)` in each file with `extension`.
fn flip_bits(member: &SimulatedNode, extension: &str, get_offset: fn(&[u8]) -> usize) {
    for path in list_files(member, extension) {
        let offset = get_offset(&member.host.get_disk().read_file(&path).unwrap());
        member.host.get_disk().modify_file(&path, |content| content[offset] ^= 1).unwrap();
    }
}

impl Harness<'_> {
    /// Writes the tickets 0 to 19, and a checkpoint with segments and a state file.
    async fn write_checkpoint(&self) {
        let member = self.cluster.get_member(1);
        self.commit(&member, (0..19).map(|id| create_put(id, "open"))).await;
        self.commit(&member, [create_put(19, &"a ".repeat(5000))]).await;
        self.cluster.purge_collection(&member).await.unwrap();
    }
}

#[test]
fn digest_and_scrub_repair_the_state_file_of_the_last_checkpoint() {
    for uses_digest in [true, false] {
        run_scenario(0..2, (1, 3), async |harness| {
            harness.write_checkpoint().await;
            for member in harness.cluster.list_members() {
                flip_bits(&member, "state", |_| 100);
                if uses_digest {
                    harness.get_shards(&member).await.unwrap();
                }
                harness.sleep_millis(if uses_digest { 500 } else { 11_000 }).await;
            }
            harness.cluster.list_hosts().iter().for_each(|host| host.kill());
            harness.assert_tickets(0..20).await;
        });
    }
}

#[test]
fn replica_with_a_missing_temporary_segment_is_repaired() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [leader, follower, _] = harness.list_roles().await;
        harness.commit(&leader, (0..6).map(|id| create_put(id, "open"))).await;
        harness.sleep_millis(20).await;
        let disk = follower.get_node().unwrap().get_runtime().disk.clone();
        list_files(&follower, "building").iter().for_each(|path| disk.remove_file(path).unwrap());
        let purge = async || harness.cluster.purge_collection(&leader).await;
        harness.cluster.wait_until(Duration::from_secs(10), purge).await.unwrap();
        harness.assert_tickets(0..6).await;
    });
}

#[test]
fn files_have_parity_after_a_change_to_one_replica() {
    run_scenario(0..2, (1, 3), async |harness| {
        harness.set_replica_count(1).await.unwrap();
        harness.converge().await;
        harness.write_checkpoint().await;
        let [holder, ..] = harness.list_roles().await;
        holder.host.kill();
        ["segment", "state"].iter().for_each(|extension| flip_bits(&holder, extension, |_| 100));
        harness.assert_tickets(0..20).await;
        harness.set_replica_count(3).await.unwrap();
        harness.sleep_millis(5000).await;
        harness.wait_for_health(&[]).await;
        assert_eq!(harness.get_counter(DAMAGE_COUNTER), 0);
    });
}

#[test]
fn earlier_files_get_parity_after_a_change_to_one_replica() {
    run_scenario(0..4, (1, 3), async |harness| {
        harness.write_checkpoint().await;
        harness.commit(&harness.cluster.get_member(1), [create_put(0, "closed")]).await;
        harness.set_replica_count(1).await.unwrap();
        harness.converge().await;
        harness.sleep_millis(3000).await;
        let [holder, ..] = harness.list_roles().await;
        holder.host.kill();
        ["segment", "state"].iter().for_each(|extension| flip_bits(&holder, extension, |_| 100));
        harness.assert_tickets(0..20).await;
        assert_eq!(harness.get_counter(DAMAGE_COUNTER), 0);
    });
}

#[test]
fn files_have_parity_before_the_other_replicas_are_removed() {
    run_scenario(0..4, (1, 3), async |harness| {
        harness.write_checkpoint().await;
        harness.commit(&harness.cluster.get_member(1), [create_put(0, "closed")]).await;
        let set_build_delay = |delay: Duration| {
            harness.cluster.list_hosts().iter().for_each(|host| host.set_pool_latency(Pool::Background, delay..=delay))
        };
        set_build_delay(Duration::from_secs(2));
        harness.set_replica_count(1).await.unwrap();
        let is_only_replica = |member: &SimulatedNode| {
            let replica = member.get_node().unwrap().get_multiraft().unwrap().get_replica(GroupId(1));
            replica
                .is_some_and(|replica| replica.is_leader() && replica.get_configuration().iter_members().count() == 1)
        };
        let find_holder = async || {
            let mut members = harness.cluster.list_members().into_iter();
            members.find(|member| is_only_replica(member)).ok_or("replicas remain".into())
        };
        let holder = harness.cluster.wait_until(Duration::from_secs(60), find_holder).await.unwrap();
        holder.host.kill();
        set_build_delay(Duration::from_millis(1));
        ["segment", "state"].iter().for_each(|extension| flip_bits(&holder, extension, |_| 100));
        harness.assert_tickets(0..20).await;
        assert_eq!(harness.get_counter(DAMAGE_COUNTER), 0);
    });
}

#[test]
fn only_replica_repairs_its_files_when_it_is_moved() {
    for is_unreadable in [false, true] {
        run_scenario(0..2, (1, 1), async |harness| {
            harness.write_checkpoint().await;
            let [holder, ..] = harness.list_roles().await;
            if is_unreadable {
                holder.host.get_disk().set_unreadable_offset(&list_files(&holder, "segment")[0], 100).unwrap();
            } else {
                flip_bits(&holder, "segment", |content| locate_parts(content).last().unwrap().1.start);
            }
            harness.set_replica_count(2).await.unwrap();
            harness.sleep_millis(2000).await;
            assert_eq!(harness.get_counter(DAMAGE_COUNTER), 0);
            harness.assert_tickets(0..20).await;
        });
    }
}

#[test]
fn checkpoints_resume_after_reads_of_new_segments_have_failed() {
    run_scenario(0..4, (1, 3), async |harness| {
        let [leader, follower, _] = harness.list_roles().await;
        follower.host.get_disk().set_failing_paths("/groups");
        follower.host.get_disk().set_failing_operation(Some(DiskOperation::Read));
        harness.commit(&leader, (0..6).map(|id| create_put(id, "open"))).await;
        harness.cluster.purge_collection(&leader).await.ok();
        follower.host.get_disk().set_failing_operation(None);
        let purge = async || harness.cluster.purge_collection(&leader).await;
        harness.cluster.wait_until(Duration::from_secs(40), purge).await.unwrap();
    });
}

#[test]
fn failed_sync_of_a_segment_reopens_the_replica_instead_of_ending_the_node() {
    for (replicas, awaits_checkpoint) in [(1, false), (1, true), (3, false), (3, true)] {
        // The seed decides which writes a failed sync loses, and whether they stay readable until the power loss.
        run_scenario(0..6, (1, replicas), async |harness| {
            let ([leader, ..], hosts) = (harness.list_roles().await, harness.cluster.list_hosts());
            harness.commit(&leader, (0..6).map(|id| create_put(id, "open"))).await;
            harness.commit(&leader, [create_put(0, "closed")]).await;
            let runtime = leader.get_node().unwrap().get_runtime().clone();
            for host in &hosts {
                host.get_disk().set_failing_paths(".building");
                host.get_disk().set_failing_operation(Some(DiskOperation::Sync));
            }
            harness.cluster.purge_collection(&leader).await.unwrap_err();
            assert!(harness.get_counter(DAMAGE_COUNTER) >= u64::from(replicas));
            hosts.iter().for_each(|host| host.get_disk().set_failing_operation(None));
            if awaits_checkpoint {
                let purge = async || harness.cluster.purge_collection(&leader).await;
                harness.cluster.wait_until(Duration::from_secs(40), purge).await.unwrap();
            }
            runtime.disk.get_space("/node".as_ref()).expect("the first process still runs");
            let damage_count = harness.get_counter(DAMAGE_COUNTER);
            hosts.iter().for_each(|host| host.cut_power());
            harness.assert_tickets(0..6).await;
            assert_eq!(harness.get_counter(DAMAGE_COUNTER), damage_count);
        });
    }
}
