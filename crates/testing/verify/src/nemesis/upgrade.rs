//! A rolling upgrade between two binaries, with faults in each of its stages.

use std::path::Path;

use anyhow::{Result, ensure};
use hyper::Method;
use raftsearch_launcher::NodeId;
use raftsearch_model::UpgradeStatus;

use super::{Fault, Nemesis};
use crate::health::{DAMAGED_REPLICAS, INSTALLED_SNAPSHOTS, QUARANTINED_DISKS};
use crate::http::Request;

const UPGRADE_PATH: &str = "/v1/cluster/upgrade";
/// The stages that share `--faults`: one new node, one old node, no old node, the switch, and the new version.
const STAGE_COUNT: u64 = 5;

impl Nemesis<'_> {
    /// Upgrades the nodes from `old_binary`, rolls all of them back, upgrades them again and raises the cluster version.
    pub(super) fn run_upgrade(&mut self, old_binary: &Path) -> Result<()> {
        self.sleep_millis(2000..4000);
        let first_node = self.generator.choose(&self.members);
        self.replace_binary(first_node, None)?;
        self.transfer_snapshots(first_node)?;
        self.run_stage()?;

        let last_node = self.generator.choose(&self.members);
        for node in self.members.clone() {
            self.replace_binary(node, (node == last_node).then_some(old_binary))?;
        }
        self.transfer_snapshots(last_node)?;
        self.run_stage()?;

        self.replace_all_binaries(None)?;
        self.run_stage()?;
        self.write_segments(self.members[0])?;
        self.replace_all_binaries(Some(old_binary))?;
        self.replace_all_binaries(None)?;

        self.write_log("raising the cluster version");
        let (url, request) = (self.nodes.get_url(self.members[0]), Request::new(Method::POST, UPGRADE_PATH, ""));
        self.wait_until(async |nemesis| nemesis.cluster.http.call::<UpgradeStatus>(&url, &request).await.map(drop))?;
        *self.cluster.is_upgrading.lock() = false;
        self.record_step("raised cluster version", "");
        self.check_rollback_is_refused(old_binary)?;
        self.run_stage()?;
        self.wait_until(async |nemesis| {
            let status: UpgradeStatus = nemesis.cluster.http.get(&nemesis.cluster.list_urls()[0], UPGRADE_PATH).await?;
            ensure!(status.is_complete(), "the upgrade is incomplete: {status:?}");
            Ok(())
        })?;
        self.record_step("completed upgrade", "");
        self.run_stage()
    }

    /// Kills a node, injects the stage's share of the faults, and waits until the cluster is healthy.
    fn run_stage(&mut self) -> Result<()> {
        let end_count = self.fault_count + self.arguments.faults.div_ceil(STAGE_COUNT);
        let repair = self.begin_transient_fault(Fault::Kill)?;
        self.sleep_millis(200..1500);
        repair.into_iter().try_for_each(|repair| self.apply_repair(repair))?;
        self.run_episodes(end_count)
    }

    fn runs_old_binary(&self, node: NodeId) -> bool {
        self.arguments.upgrade_from.as_deref() == Some(self.nodes.get_binary(node))
    }

    fn replace_all_binaries(&mut self, old_binary: Option<&Path>) -> Result<()> {
        self.members.clone().into_iter().try_for_each(|node| self.replace_binary(node, old_binary))
    }

    /// Restarts `node` with `old_binary`, or else with the new one. Fails if it cannot read what the other one wrote,
    /// which a repair from its peers would hide.
    fn replace_binary(&mut self, node: NodeId, old_binary: Option<&Path>) -> Result<()> {
        self.wait_until_healthy()?;
        if self.runs_old_binary(node) == old_binary.is_some() {
            return Ok(());
        }
        if self.latently_damaged_nodes.remove(&node) {
            self.nodes.stop_node(node)?;
            self.nodes.start_node(node)?;
            self.wait_until_responsive(node, "/ready")?;
            self.wait_until_healthy()?;
        }
        self.nodes.stop_node(node)?;
        self.nodes.set_binary(node, old_binary);
        self.nodes.start_node(node)?;
        self.record_step(if old_binary.is_some() { "rolled back node" } else { "upgraded node" }, node);
        self.wait_until_responsive(node, "/ready")?;
        self.wait_until_healthy()?;
        for counter in [DAMAGED_REPLICAS, QUARANTINED_DISKS] {
            let count = self.read_counter(node, counter);
            ensure!(count == 0, "{counter} of node {node} is {count} after its binary was replaced");
        }
        Ok(())
    }

    /// Restarts `node` on an empty directory, and checks that it receives snapshots.
    fn transfer_snapshots(&mut self, node: NodeId) -> Result<()> {
        self.write_segments(node)?;
        self.wait_until_healthy()?;
        self.nodes.kill_node(node)?;
        self.record_fault(Fault::Wipe, node);
        self.nodes.wipe_node(node)?;
        self.nodes.start_node(node)?;
        self.wait_until_responsive(node, "/ready")?;
        self.wait_until_healthy()?;
        let count = self.read_counter(node, INSTALLED_SNAPSHOTS);
        ensure!(count > 0, "node {node} has installed no snapshot on its empty directory");
        self.cluster.findings.lock().add_count("upgrade", "snapshots between the two binaries", count);
        Ok(())
    }

    fn check_rollback_is_refused(&mut self, old_binary: &Path) -> Result<()> {
        let node = self.generator.choose(&self.members);
        self.nodes.kill_node(node)?;
        self.nodes.set_binary(node, Some(old_binary));
        self.nodes.start_node(node)?;
        let output = self.nodes.wait_until_exited(node).err().map(|error| error.to_string()).unwrap_or_default();
        let reason = output.lines().last().unwrap_or_default();
        ensure!(
            reason.contains("has format version"),
            "the old binary did not refuse the disk of node {node}: {output}"
        );
        self.record_step("refused rollback", reason);
        self.nodes.set_binary(node, None);
        self.nodes.start_node(node)
    }

    fn read_counter(&self, node: NodeId, name: &'static str) -> u64 {
        self.runtime.block_on(self.cluster.read_counter(&self.nodes.get_url(node), name))
    }

    fn record_step(&mut self, name: &str, details: impl std::fmt::Display) {
        self.write_log(format!("{name} {details}"));
        self.cluster.findings.lock().add_count("upgrade", name, 1);
    }
}
