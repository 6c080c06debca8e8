//! Shows and finishes a rolling upgrade.

use raftsearch_model::{Result, UpgradeStatus};

use super::{ADMINISTRATION_TIMEOUT, Access};
use crate::Node;
use crate::upgrade::Initiator;

impl Node {
    /// Returns the versions of the cluster and of its members.
    pub async fn get_upgrade_status(&self) -> Result<UpgradeStatus> {
        let context = self.begin_cluster_request(Access::Read, ADMINISTRATION_TIMEOUT).await?;
        context.try_sync_catalog().await;
        Ok(context.member.get_upgrade_status().await)
    }

    /// Raises the cluster to the latest version, even if nodes hold an earlier one. No node can be rolled back after it.
    pub async fn finish_upgrade(&self) -> Result<UpgradeStatus> {
        let context = self.begin_cluster_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        context.sync_catalog().await?;
        context.member.raise_cluster_version(Initiator::Operator, context.deadline).await?;
        Ok(context.member.get_upgrade_status().await)
    }
}
