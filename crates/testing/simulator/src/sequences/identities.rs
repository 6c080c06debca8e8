//! Sequences in which a process cannot prove that it is a member of the cluster.

use std::time::Duration;

use raftsearch_multiraft::DiskId;
use raftsearch_node::{NodeConfig, adopt_directory};

use crate::SimulatedNode;
use crate::workload::Workload;

/// It outlasts every timeout of a start.
const OBSERVATION_DURATION: Duration = Duration::from_secs(10);

fn set_address(config: &mut NodeConfig, address: &str) {
    address.clone_into(&mut config.peer_address);
    config.initial_cluster.entry(config.id).and_modify(|own_address| address.clone_into(own_address));
}

fn find_disk_id(member: &SimulatedNode) -> Option<DiskId> {
    Some(member.get_node()?.get_multiraft()?.get_identity().get_disk_id())
}

impl Workload<'_> {
    /// Grows the cluster of `only_member` to three replicas, and commits a write on them.
    pub(super) async fn grow_cluster(&self, only_member: &SimulatedNode) -> Result<(), String> {
        let (client, cluster) = (self.client, self.client.cluster);
        for _ in 0..2 {
            cluster.join_node();
            client.wait_until_converged().await?;
        }
        client.set_replica_count(3).await?;
        client.wait_until_converged().await?;
        self.write_until_acknowledged(only_member, self.client.get_first_shard()).await?;
        cluster.wait_until_healthy().await
    }

    /// Grows a cluster of one node, cuts that node off, and restarts it empty or as it was before the growth.
    pub(super) async fn isolate_after_growth(&self) -> Result<(), String> {
        let (cluster, member) = (self.client.cluster, self.client.cluster.choose_member());
        let image = member.host.get_disk().create_image();
        self.grow_cluster(&member).await?;
        cluster.isolate_member(&member);
        member.restore_disk(&image, cluster.sample_event(0.5));
        if cluster.sample_event(0.3) {
            member.host.get_disk().wipe();
        }
        self.check_start_waits(&member, "without the state of its grown cluster").await;
        cluster.simulation.get_network().heal();
        Ok(())
    }

    /// Stops a node, and runs its clone on another host, with the original's advertised address or with its own. The
    /// original must then return with its disk.
    pub(super) async fn clone_stopped_node(&self) -> Result<(), String> {
        let (cluster, original) = (self.client.cluster, self.client.cluster.choose_member());
        let mut config = original.config.borrow().clone();
        config.advertise_address = cluster.sample_event(0.5).then(|| config.peer_address.clone());
        set_address(&mut config, "clone:7801");
        let (clone, disk_id) =
            (SimulatedNode::new(cluster.simulation.add_host("clone"), config), find_disk_id(&original));
        original.host.kill();
        clone.restore_disk(&original.host.get_disk().create_image(), cluster.sample_event(0.5));
        clone.start();
        cluster.keep_stopped(&original, self.check_start_waits(&clone, "on a clone")).await;
        let result = self.check_disk_is_kept(&original, disk_id).await;
        clone.host.kill();
        result
    }

    /// Restarts a node at another address, which no peer's settings have. It must wait, and rejoin after its adoption.
    pub(super) async fn move_and_adopt_node(&self) -> Result<(), String> {
        let member = self.client.cluster.choose_member();
        let (address, disk_id) = (format!("{}:7802", member.host.get_name()), find_disk_id(&member));
        set_address(&mut member.config.borrow_mut(), &address);
        member.start();
        self.check_start_waits(&member, "at another address").await;
        let directory = member.config.borrow().data_directory.clone();
        adopt_directory(&member.host.start(), &directory, Some(&address)).map_err(|error| error.to_string())?;
        member.host.cut_power();
        self.check_disk_is_kept(&member, disk_id).await
    }

    async fn check_start_waits(&self, member: &SimulatedNode, situation: &str) {
        let cluster = self.client.cluster;
        if cluster.simulation.wait_until(OBSERVATION_DURATION, || find_disk_id(member).is_some()).await {
            cluster.report_violation("identity", format!("node {} has started {situation}", member.id));
        }
    }

    async fn check_disk_is_kept(&self, member: &SimulatedNode, expected_disk_id: Option<DiskId>) -> Result<(), String> {
        self.client.wait_until_converged().await?;
        if find_disk_id(member) != expected_disk_id {
            self.client.cluster.report_violation("identity", format!("node {} has lost its disk", member.id));
        }
        Ok(())
    }
}
