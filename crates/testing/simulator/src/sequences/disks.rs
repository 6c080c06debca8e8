//! Sequences of disk faults.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_runtime::Pool;
use raftsearch_simulation::{DiskOperation, Exit, Host, LinkConditions};
use rand::seq::SliceRandom;

use crate::cluster::POLL_INTERVAL;
use crate::convergence::{PROGRESS_TIMEOUT, REQUEST_TIMEOUT};
use crate::faults::FaultInjector;
use crate::scenario::choose;
use crate::workload::Workload;
use crate::{SimulatedNode, convert_millis};

/// A failed sync leaves lost sectors readable in only a part of the cases, and only a majority's loss shows.
const FAILED_SYNC_ROUND_COUNT: usize = 5;
/// It outlasts the start of a node that knows no peer.
const START_DURATION: Duration = Duration::from_secs(3);
/// The end of the name of a segment that is being received.
const PARTIAL_SUFFIX: &str = ".segment.partial";
/// A part of the paths of both identity files.
const IDENTITY_SUBSTRING: &str = "/identity-";
/// A start writes and syncs each identity file twice.
const IDENTITY_OPERATION_COUNT: u64 = 8;

impl Workload<'_> {
    /// Fails the syncs of all nodes during a write, and kills them. They restart on their page caches,
    /// acknowledge further writes, and lose power.
    pub(super) async fn fail_syncs_before_power_loss(&self) -> Result<(), String> {
        let cluster = self.client.cluster;
        let fail_syncs = async |member: Rc<SimulatedNode>| {
            let disk = member.host.get_disk();
            disk.set_failing_paths("");
            disk.set_failing_operation(Some(DiskOperation::Sync));
            let sync_count = disk.get_sync_count();
            let failure = cluster.simulation.wait_until(POLL_INTERVAL, || disk.get_sync_count() > sync_count);
            cluster.keep_stopped(&member, member.disk_faults.count_during(failure)).await;
            member.host.kill();
            disk.set_failing_operation(None);
        };
        for _ in 0..FAILED_SYNC_ROUND_COUNT {
            let (member, failures) = (cluster.choose_member(), cluster.list_members().into_iter().map(fail_syncs));
            futures::join!(join_all(failures), self.write_to_shard(&member, self.client.get_first_shard()));
            self.write_until_acknowledged(&member, self.client.get_first_shard()).await?;
            cluster.list_hosts().iter().for_each(Host::cut_power);
            self.read_document(&self.find_key(self.client.get_first_shard())).await?;
        }
        Ok(())
    }

    /// Fails a sync of a node's identity files, and cuts its power before each of their syncs in the next start. That may
    /// change only one of the files. They are compared directly, because two changed files are rarely both torn.
    pub(super) async fn fail_identity_syncs(&self) -> Result<(), String> {
        let (cluster, member) = (self.client.cluster, self.client.cluster.choose_member());
        let disk = member.host.get_disk();
        let read_files = || {
            ["identity-a", "identity-b"].map(|name| {
                disk.read_file(&member.config.borrow().data_directory.join(name)).expect("the node has started before")
            })
        };
        let wait_for_exit = async || cluster.simulation.wait_until(START_DURATION, || !member.host.is_running()).await;
        let crash_after_failed_sync = async |operation_count| {
            disk.set_failing_paths(IDENTITY_SUBSTRING);
            disk.set_failing_operation(Some(DiskOperation::Sync));
            // A running node saves its identity only for new watermarks of its peers.
            if !wait_for_exit().await {
                member.start();
                wait_for_exit().await;
            }
            disk.set_failing_operation(None);
            disk.schedule_crash(operation_count, IDENTITY_SUBSTRING, Exit::Killed);
            member.start();
            wait_for_exit().await;
            disk.cancel_crash();
            let cached_files = read_files();
            member.host.cut_power();
            if read_files().iter().zip(&cached_files).all(|(stored, cached)| stored != cached) {
                let message = format!("a power loss changed both identity files of node {}", member.id);
                cluster.report_violation("durability", message);
            }
        };
        for operation_count in (0..FAILED_SYNC_ROUND_COUNT).flat_map(|_| (1..IDENTITY_OPERATION_COUNT).step_by(2)) {
            let get_node = async || member.get_node().ok_or_else(|| format!("node {} has not started", member.id));
            cluster.wait_until(PROGRESS_TIMEOUT, get_node).await?;
            cluster
                .keep_stopped(&member, member.disk_faults.count_during(crash_after_failed_sync(operation_count)))
                .await;
        }
        Ok(())
    }

    /// Refills an empty disk while the syncs of its received files fail at first. Its segments must survive a power loss.
    /// They are compared directly, because a repair from the peers would hide their loss from the history.
    pub(super) async fn fail_snapshot_syncs(&self) -> Result<(), String> {
        let (cluster, member) = (self.client.cluster, self.client.cluster.choose_member());
        let disk = member.host.get_disk();
        member.host.cut_power();
        disk.wipe();
        disk.set_failing_paths(PARTIAL_SUFFIX);
        disk.set_failing_operation(Some(DiskOperation::Sync));
        let has_partial_file =
            || disk.list_files().iter().any(|(path, _)| path.to_string_lossy().ends_with(PARTIAL_SUFFIX));
        if cluster.simulation.wait_until(2 * START_DURATION, has_partial_file).await {
            cluster.sleep_millis(0..=100).await;
        }
        disk.set_failing_operation(None);
        self.client.wait_until_converged().await?;
        let paths = disk.list_files().into_iter().map(|(path, _)| path);
        let paths = paths.filter(|path| path.extension().is_some_and(|extension| extension == "segment"));
        let segments =
            Vec::from_iter(paths.map(|path| (disk.read_file(&path).expect("the file was just listed"), path)));
        member.host.cut_power();
        for (expected, path) in segments {
            if disk.read_file(&path).is_ok_and(|content| content != expected) {
                cluster.report_violation("durability", format!("a power loss changed {path:?} of node {}", member.id));
            }
        }
        Ok(())
    }

    /// Commits a write while one replica is down, kills all nodes, and rolls another replica back to before the write.
    /// The others answer handshakes at once, but open their replicas last. Their larger frames may be lost for a while.
    pub(super) async fn roll_back_after_crash(&self, injector: &FaultInjector<'_>) -> Result<(), String> {
        let cluster = self.client.cluster;
        let get_shards = async || self.client.get_shards(&cluster.choose_member()).await;
        let mut replicas = cluster.wait_until(PROGRESS_TIMEOUT, get_shards).await?.swap_remove(0).replicas;
        replicas.shuffle(&mut *cluster.get_generator());
        let [lagging, rolled_back] = [0, 1].map(|index| cluster.get_member(replicas[index].node));
        lagging.host.kill();
        let write = async {
            cluster.sleep_millis(1000..=2000).await;
            let image = rolled_back.host.get_disk().create_image();
            self.write_until_acknowledged(&rolled_back, self.client.get_first_shard()).await.map(|_| image)
        };
        let image = cluster.keep_stopped(&lagging, write).await?;
        cluster.list_hosts().iter().for_each(Host::kill);
        rolled_back.restore_disk(&image, cluster.sample_event(0.5));
        // Only pings pass the lower limit.
        let max_frame_bytes = choose(&mut cluster.get_generator(), &[None, None, Some(20), Some(1400)]);
        let network = cluster.simulation.get_network();
        for member in cluster.list_members().iter().filter(|member| ![lagging.id, rolled_back.id].contains(&member.id))
        {
            member.host.set_pool_latency(Pool::Disk, convert_millis(0..=300));
            for host in cluster.list_hosts() {
                network.set_link_conditions(
                    &member.host,
                    &host,
                    LinkConditions { max_frame_bytes, ..Default::default() },
                );
            }
        }
        let restart = async {
            cluster.simulation.sleep(Duration::from_secs(1)).await;
            cluster.list_members().iter().for_each(|member| injector.reset_pool_latencies(member));
            if max_frame_bytes.is_some() {
                cluster.sleep_millis(5000..=15_000).await;
                self.client.get_document(&lagging, self.find_key(self.client.get_first_shard()), REQUEST_TIMEOUT).await;
            }
            network.heal();
            self.read_document(&self.find_key(self.client.get_first_shard())).await?;
            cluster.wait_until_healthy().await
        };
        rolled_back.disk_faults.count_during(restart).await
    }

    /// Grows a cluster of one node to three replicas, rolls that node back to when it was alone, and reads through it.
    pub(super) async fn roll_back_before_growth(&self) -> Result<(), String> {
        let (client, cluster) = (self.client, self.client.cluster);
        let initial_member = cluster.choose_member();
        let image = initial_member.host.get_disk().create_image();
        self.grow_cluster(&initial_member).await?;
        initial_member.restore_disk(&image, cluster.sample_event(0.5));
        cluster.keep_stopped(&initial_member, cluster.sleep_millis(0..=2000)).await;
        let end = cluster.simulation.get_elapsed() + START_DURATION;
        let read_during_start = async {
            while cluster.simulation.get_elapsed() < end {
                client
                    .get_document(&initial_member, self.find_key(self.client.get_first_shard()), REQUEST_TIMEOUT)
                    .await;
                cluster.simulation.sleep(POLL_INTERVAL / 5).await;
            }
        };
        initial_member.disk_faults.count_during(read_during_start).await;
        Ok(())
    }
}
