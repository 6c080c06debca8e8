//! Copies of deleted documents that a purge must remove or report.

use std::path::{Path, PathBuf};
use std::time::Duration;

use raftsearch_model::ReindexRequest;
use raftsearch_multiraft::GroupId;
use raftsearch_node::Node;
use raftsearch_runtime::Pool;
use raftsearch_simulation::DiskOperation;
use raftsearch_simulator::SimulatedNode;

use crate::harness::{Harness, create_delete, create_put, run_scenario};

const TIMEOUT: Duration = Duration::from_secs(20);
const SECRET_COUNT: usize = 9;
/// The status of the first [`SECRET_COUNT`] tickets.
const SECRET: &str = "passport7f3a9c";

fn list_files_with_secret(member: &SimulatedNode) -> Vec<PathBuf> {
    let disk = member.host.get_disk();
    let paths = disk.list_files().into_iter().map(|(path, _)| path);
    paths.filter(|path| String::from_utf8_lossy(&disk.read_file(path).unwrap()).contains(SECRET)).collect()
}

fn delay_builds(member: &SimulatedNode, milliseconds: u64) {
    let latency = Duration::from_millis(milliseconds);
    member.host.set_pool_latency(Pool::Background, latency..=latency);
}

impl Harness<'_> {
    async fn write_secret(&self, other_count: usize) {
        let puts =
            (0..SECRET_COUNT + other_count).map(|id| create_put(id, if id < SECRET_COUNT { SECRET } else { "open" }));
        self.commit(&self.cluster.get_member(1), puts).await;
        self.cluster.purge_collection(&self.cluster.get_member(1)).await.unwrap();
        assert!(self.cluster.list_members().iter().any(|member| !list_files_with_secret(member).is_empty()));
    }

    /// Deletes the tickets with [`SECRET`] and purges. After a success, no file may hold it.
    async fn purge_secret(&self, member: &SimulatedNode) -> Result<(), String> {
        self.commit(member, (0..SECRET_COUNT).map(create_delete)).await;
        let purge = |node: Node| async move { node.purge("main", TIMEOUT).await };
        member.call(2 * TIMEOUT, purge).await.unwrap().map_err(|error| error.message)?;
        for member in self.cluster.list_members() {
            assert_eq!(list_files_with_secret(&member), [""; 0].map(PathBuf::from), "node {}", member.id);
        }
        Ok(())
    }
}

#[test]
fn purge_removes_a_document_of_an_earlier_inline_checkpoint() {
    run_scenario(0..4, (1, 3), async |harness| {
        harness.write_secret(0).await;
        harness.purge_secret(&harness.cluster.get_member(1)).await.unwrap();
    });
}

#[test]
fn purge_removes_an_abandoned_snapshot_with_or_without_a_local_replica() {
    run_scenario(0..2, (1, 2), async |harness| {
        harness.write_secret(50).await;
        for member in harness.cluster.list_members() {
            let disk = member.get_node().unwrap().get_runtime().disk.clone();
            let directory = Path::new("/node/data/incoming/1");
            disk.create_directory(directory).unwrap();
            disk.create_file(&directory.join("0.segment.partial")).unwrap().write_all_at(SECRET.as_bytes(), 0).unwrap();
        }
        harness.purge_secret(&harness.cluster.get_member(1)).await.unwrap();
    });
}

#[test]
fn purge_covers_a_cancelled_reindex_on_a_node_with_old_metadata() {
    run_scenario(0..3, (1, 1), async |harness| {
        harness.write_secret(100).await;
        let (shards, max_documents_per_second) = (Some(3), Some(10));
        let request = ReindexRequest { shards, max_documents_per_second, ..ReindexRequest::default() };
        harness.begin_reindex(&request).await.unwrap();
        harness.sleep_millis(2000).await;
        let [_, second, third] = harness.list_roles().await;
        let metadata = harness.cluster.get_multiraft(1).unwrap().get_replica(GroupId::METADATA).unwrap();
        let leader = harness.cluster.get_member(metadata.get_leader().unwrap());
        let outdated = if second.id == leader.id { third } else { second };
        let coordinator = harness.cluster.get_member(6 - leader.id - outdated.id);
        assert!(!list_files_with_secret(&outdated).is_empty());
        harness.cluster.simulation.get_network().block_link(&leader.host, &outdated.host);
        let cancel = |node: Node| async move { node.cancel_reindex("main").await };
        coordinator.call(TIMEOUT, cancel).await.unwrap().unwrap();
        harness.purge_secret(&coordinator).await.ok();
        harness.cluster.simulation.get_network().heal();
        harness.converge().await;
        harness.purge_secret(&coordinator).await.unwrap();
    });
}

#[test]
fn purge_fails_with_the_name_of_a_quarantine_until_that_is_deleted() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [leader, follower, _] = harness.list_roles().await;
        harness.write_secret(50).await;
        let image = follower.host.get_disk().create_image();
        harness.commit(&leader, (1..20).map(|id| create_put(id, "closed"))).await;
        harness.sleep_millis(1000).await;
        follower.host.kill();
        follower.host.get_disk().restore_image(&image);
        harness.converge().await;
        let error = harness.purge_secret(&leader).await.unwrap_err();
        assert!(error.contains("/node/quarantine-"), "{error}");
        follower.remove_quarantines();
        harness.purge_secret(&leader).await.unwrap();
    });
}

#[test]
fn purge_waits_for_the_rewrites_of_a_node_that_restarts_between_its_rounds() {
    run_scenario(0..3, (1, 3), async |harness| {
        let [leader, follower, _] = harness.list_roles().await;
        harness.write_secret(50).await;
        delay_builds(&leader, 1500);
        let restart = async {
            harness.sleep_millis(500).await;
            follower.host.kill();
            delay_builds(&follower, 1000);
        };
        futures::join!(harness.purge_secret(&leader), restart).0.unwrap();
        [leader, follower].iter().for_each(|member| delay_builds(member, 0));
    });
}

#[test]
fn purge_waits_for_a_node_that_is_restarting() {
    run_scenario(0..3, (2, 3), async |harness| {
        let [leader, follower, _] = harness.list_roles().await;
        harness.commit(&leader, [create_put(0, "open"), create_delete(0)]).await;
        follower.host.kill();
        harness.cluster.purge_collection(&leader).await.unwrap();
    });
}

#[test]
fn purge_continues_with_a_replica_that_a_snapshot_replaces_after_a_restart() {
    for delay_millis in (0..80).step_by(4) {
        run_scenario(0..1, (6, 3), async |harness| {
            let [leader, follower, _] = harness.list_roles().await;
            harness.write_secret(20).await;
            for member in harness.cluster.list_members() {
                member.host.set_pool_latency(Pool::Disk, Duration::ZERO..=Duration::ZERO);
            }
            let restart = async {
                harness.sleep_millis(delay_millis).await;
                follower.call(TIMEOUT, |node: Node| async move { node.shutdown().await }).await;
                follower.host.kill();
            };
            assert_eq!(futures::join!(harness.purge_secret(&leader), restart).0, Ok(()), "after {delay_millis} ms");
        });
    }
}

#[test]
fn purge_covers_a_node_that_joins_during_it() {
    run_scenario(0..2, (4, 3), async |harness| {
        harness.write_secret(50).await;
        let member = harness.cluster.get_member(1);
        delay_builds(&member, 3000);
        let join = async {
            harness.sleep_millis(100).await;
            delay_builds(&harness.cluster.join_node(), 1000);
        };
        futures::join!(harness.purge_secret(&member), join).0.unwrap();
        harness.cluster.list_members().iter().for_each(|member| delay_builds(member, 0));
    });
}

#[test]
fn purge_fails_while_an_old_file_cannot_be_removed() {
    for is_checkpointed in [true, false] {
        run_scenario(0..2, (1, 3), async |harness| {
            let member = harness.cluster.get_member(1);
            if is_checkpointed {
                harness.write_secret(0).await;
            } else {
                harness.commit(&member, (0..6).map(|id| create_put(id, SECRET))).await;
                harness.sleep_millis(20).await;
            }
            let path = list_files_with_secret(&member).remove(0);
            assert_eq!(path.extension().unwrap(), if is_checkpointed { "segment" } else { "building" });
            member.host.get_disk().set_failing_paths(&path.to_string_lossy());
            member.host.get_disk().set_failing_operation(Some(DiskOperation::Write));
            harness.purge_secret(&member).await.unwrap_err();
            member.host.get_disk().set_failing_operation(None);
            harness.purge_secret(&member).await.unwrap();
        });
    }
}
