//! A crash at every disk operation of a checkpoint and of a snapshot's installation.

use raftsearch_multiraft::Tuning;
use raftsearch_simulation::Exit;

use crate::harness::{Cluster, GROUP, run_cluster};

/// Runs `scenario` with node 3 crashing at each of its operations on paths that contain `path_substring`, until a run
/// has no further operation. Returns the number of crash points.
fn crash_at_every_operation(path_substring: &str, scenario: impl AsyncFn(&Cluster, &dyn Fn())) -> u64 {
    for operation_count in 0.. {
        let mut has_crashed = false;
        for exit in [Exit::PowerLoss, Exit::Killed] {
            run_cluster(operation_count, 3, Tuning::create_for_small_logs(), async |cluster| {
                cluster.create_group(GROUP, &[1, 2, 3], 1);
                cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
                let host = cluster.get_host(3);
                let schedule_crash = || host.get_disk().schedule_crash(operation_count, path_substring, exit.clone());
                scenario(cluster, &schedule_crash).await;
                cluster.sleep(1_000).await;
                has_crashed |= !host.is_running();
                host.get_disk().cancel_crash();
                check_restart(cluster).await;
                // What the killed process left unsynced must have been synced or ignored.
                host.cut_power();
                check_restart(cluster).await;
            });
        }
        if !has_crashed {
            return operation_count;
        }
    }
    unreachable!("a scenario has a finite number of operations")
}

/// Checks that node 3 recovers with its own disk and its own files, not through a repair.
async fn check_restart(cluster: &Cluster) {
    let initial_member_disk =
        cluster.find_node(1).unwrap().get_identity().get_bootstrap_record().initial_members[&3].disk_id;
    cluster.start(3);
    let is_ready = || {
        let replica = cluster.find_replica(3, GROUP);
        replica.inspect(|replica| assert!(!replica.is_damaged())).is_some_and(|replica| replica.is_ready())
    };
    cluster.wait_until("node 3 is ready", is_ready).await;
    cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
    assert_eq!(cluster.find_node(3).unwrap().get_identity().get_disk_id(), initial_member_disk);
}

async fn write_large_commands(cluster: &Cluster, count: usize) {
    for _ in 0..count {
        futures::future::join_all((0..4).map(|_| cluster.write_through(&[1, 2], GROUP, 600))).await;
        cluster.sleep(30).await;
    }
}

/// <https://github.com/etcd-io/etcd/issues/13766>
#[test]
fn a_crash_at_every_step_of_checkpoints_and_wal_releases_leaves_equal_replicas() {
    let point_count = crash_at_every_operation("", async |cluster, schedule_crash| {
        schedule_crash();
        write_large_commands(cluster, 20).await;
    });
    assert!(point_count > 100, "{point_count}");
}

#[test]
fn a_crash_at_every_step_of_a_snapshot_leaves_equal_replicas() {
    let point_count = crash_at_every_operation("/data/data", async |cluster, schedule_crash| {
        write_large_commands(cluster, 10).await;
        cluster.get_host(3).kill();
        write_large_commands(cluster, 25).await;
        schedule_crash();
        cluster.start(3);
        cluster.sleep(1_000).await;
    });
    assert!(point_count > 50, "{point_count}");
}
