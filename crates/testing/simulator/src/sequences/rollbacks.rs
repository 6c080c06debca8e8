//! Rollbacks of one disk in place that no watermark exposes, because the former leader has missed the lost writes.

use std::rc::Rc;
use std::time::Duration;

use raftsearch_multiraft::GroupId;
use raftsearch_simulation::LinkConditions;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::SimulatedNode;
use crate::cluster::POLL_INTERVAL;
use crate::convergence::{PROGRESS_TIMEOUT, REQUEST_TIMEOUT};
use crate::workload::Workload;

/// It outlasts the start of a node whose peers do not answer.
const START_DURATION: Duration = Duration::from_secs(5);
/// Only pings fit into a frame of this size.
const PING_FRAME_BYTES: usize = 20;

impl Workload<'_> {
    /// Returns the group of the first shard, and the nodes of its three replicas, beginning with the leader.
    async fn list_first_shard_nodes(&self) -> Result<(GroupId, [Rc<SimulatedNode>; 3]), String> {
        let cluster = self.client.cluster;
        let find_nodes = async || {
            let collection = cluster.find_collection().ok_or("no node knows the collection")?;
            let group = GroupId(collection.shard_map.get_group(self.client.get_first_shard()));
            let mut members = cluster.list_members();
            members.retain(|member| cluster.find_replica(member.id, group).is_some());
            members.shuffle(&mut *cluster.get_generator());
            let is_leader = |node| cluster.find_replica(node, group).is_some_and(|replica| replica.is_leader());
            members.sort_by_key(|member| !is_leader(member.id));
            let members = <[_; 3]>::try_from(members).ok().filter(|members| is_leader(members[0].id));
            Ok((group, members.ok_or("the first shard lacks a leader or 3 replicas")?))
        };
        cluster.wait_until(PROGRESS_TIMEOUT, find_nodes).await
    }

    /// Pauses a leader, commits a write without it, and rolls a follower back to before that write. The leader resumes while
    /// the node with the write answers only pings. Reads and writes through the leader must not ignore that node.
    pub(super) async fn roll_back_beside_paused_leader(&self) -> Result<(), String> {
        let (client, cluster, shard) = (self.client, self.client.cluster, self.client.get_first_shard());
        let (_, [leader, rolled_back, witness]) = self.list_first_shard_nodes().await?;
        let network = cluster.simulation.get_network();
        let run_faults = async {
            leader.host.pause();
            // A partition would hold the frames, whose term would later depose the leader.
            for host in cluster.list_hosts() {
                let conditions = LinkConditions { loss_probability: 1.0, ..Default::default() };
                network.set_link_conditions(&host, &leader.host, conditions);
            }
            let image = rolled_back.host.get_disk().create_image();
            self.write_until_acknowledged(&witness, shard).await?;
            cluster.list_members().iter().filter(|it| it.id != leader.id).for_each(|member| member.host.cut_power());
            rolled_back.restore_disk(&image, true);
            let limit_frames = || {
                let conditions = LinkConditions { max_frame_bytes: Some(PING_FRAME_BYTES), ..Default::default() };
                for member in cluster.list_members().iter().filter(|it| ![leader.id, rolled_back.id].contains(&it.id)) {
                    for target in [&leader, &rolled_back] {
                        network.set_link_conditions(&member.host, &target.host, conditions.clone());
                    }
                }
            };
            limit_frames();
            cluster.simulation.sleep(START_DURATION).await;
            network.heal();
            limit_frames();
            leader.host.resume();
            let end = cluster.simulation.get_elapsed() + START_DURATION;
            while cluster.simulation.get_elapsed() < end {
                client.get_document(&leader, self.find_key(shard), REQUEST_TIMEOUT).await;
                cluster.simulation.sleep(POLL_INTERVAL).await;
            }
            self.write_to_shard(&leader, shard).await;
            network.heal();
            self.read_document(&self.find_key(shard)).await?;
            cluster.wait_until_healthy().await
        };
        rolled_back.disk_faults.count_during(leader.stalls.count_during(run_faults)).await
    }

    /// Lets the logs of a shard diverge: a follower is rolled back while the only other node with some writes is down, and
    /// the former leader continues with it. The shard must halt when that node returns, before its replica is ready.
    pub async fn check_diverged_logs(&self) -> Result<(), String> {
        let (client, cluster, shard) = (self.client, self.client.cluster, self.client.get_first_shard());
        if cluster.list_members().len() != 3 || client.replica_count.get() != 3 || cluster.has_damaged_member() {
            return Ok(());
        }
        client.wait_until_converged().await?;
        let (group, [leader, rolled_back, witness]) = self.list_first_shard_nodes().await?;
        let write_many = async |member: &SimulatedNode, max_count: usize| {
            let write_count = cluster.get_generator().random_range(1..=max_count);
            for _ in 0..write_count {
                self.write_until_acknowledged(member, shard).await?;
            }
            // An idle replica stores its commit index.
            cluster.simulation.sleep(Duration::from_secs(1)).await;
            Ok::<_, String>(())
        };
        leader.host.kill();
        let image = rolled_back.host.get_disk().create_image();
        cluster.keep_stopped(&leader, write_many(&witness, 10)).await?;
        witness.host.kill();
        rolled_back.restore_disk(&image, true);
        rolled_back.is_damaged.set(true);
        // The longer of these logs are compacted beyond the end of the witness's.
        let max_count = if cluster.sample_event(0.3) { 500 } else { 20 };
        cluster.keep_stopped(&witness, write_many(&leader, max_count)).await?;
        let has_stopped_or_resumed =
            || cluster.find_replica(witness.id, group).is_some_and(|replica| replica.is_halted() || replica.is_ready());
        if !cluster.simulation.wait_until(PROGRESS_TIMEOUT, has_stopped_or_resumed).await
            || !cluster.find_replica(witness.id, group).is_some_and(|replica| replica.is_halted())
        {
            cluster.report_violation("divergence", format!("group {group} has not halted on node {}", witness.id));
        }
        metrics::counter!("simulator_diverged_logs_total").increment(1);
        Ok(())
    }
}
