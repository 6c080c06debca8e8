//! Raises the version of a cluster whose nodes hold an earlier one, and checks the result.

use std::collections::{BTreeMap, BTreeSet};

use raftsearch_node::Node;

use crate::client::{ADMINISTRATION_TIMEOUT, require_success};
use crate::convergence::PROGRESS_TIMEOUT;
use crate::{Cluster, SimulatedNode};

impl Cluster {
    /// Asks a random node to raise the cluster version.
    pub async fn finish_upgrade(&self) -> Result<(), String> {
        let request = |node: Node| async move { node.finish_upgrade().await };
        require_success(self.choose_member().call(ADMINISTRATION_TIMEOUT, request).await)?;
        Ok(())
    }

    /// Waits until every segment has the latest version, and the replicas of each shard hold equal segment files.
    /// A member that is lost for good keeps the version from rising, so it is drained first, as an operator must.
    pub async fn wait_until_upgraded(&self) -> Result<(), String> {
        let check = async || {
            for member in self.list_all_members().iter().filter(|member| member.is_retired.get()) {
                self.drain_member(member).await?;
            }
            self.finish_upgrade().await?;
            let request = |node: Node| async move { node.get_upgrade_status().await };
            let status = require_success(self.choose_member().call(ADMINISTRATION_TIMEOUT, request).await)?;
            if !status.is_complete() {
                return Err(format!("the upgrade is incomplete: {status:?}"));
            }
            self.list_members().iter().for_each(|member| member.remove_quarantines());
            // A purge checkpoints every replica, which names each segment file after its content.
            self.purge_collection(&self.choose_member()).await?;
            let mut files_by_group = BTreeMap::new();
            for (group, files) in self.list_members().iter().flat_map(|member| self.list_segment_files(member)) {
                if let Some(other_files) = files_by_group.insert(group, files.clone()).filter(|other| *other != files) {
                    return Err(format!("replicas of group {group} have the segments {files:?} and {other_files:?}"));
                }
            }
            Ok(())
        };
        self.wait_until(PROGRESS_TIMEOUT, check).await
    }

    fn list_segment_files(&self, member: &SimulatedNode) -> Vec<(u64, BTreeSet<String>)> {
        let Some(node) = member.get_node() else { return Vec::new() };
        let list_files = |group: u64| {
            let directory = member.config.borrow().data_directory.join(format!("data/groups/{group}"));
            let names = node.get_runtime().disk.list_directory(&directory).unwrap_or_default();
            (group, names.into_iter().filter(|name| name.ends_with(".segment")).collect())
        };
        self.list_replicas(member).iter().map(|replica| list_files(replica.get_group().0)).collect()
    }
}
