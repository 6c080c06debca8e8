//! Discards the files and the log that precede a collection's purge entries.

use std::time::Duration;

use anyhow::Context;
use raftsearch_coordinator::protocol::Response;
use raftsearch_model::LogIndex;
use raftsearch_multiraft::GroupId;
use raftsearch_runtime::Instant;

use super::Service;
use crate::catalog::LocalReplica;

const BUILD_POLL_INTERVAL: Duration = Duration::from_millis(10);

impl Service {
    /// `indexes` has the log index of each shard's purge entry.
    pub(super) async fn purge_replicas(
        &self,
        first_group: u64,
        indexes: &[LogIndex],
        is_final: bool,
        deadline: Instant,
    ) -> Response {
        let purge = async {
            for (group, &index) in (first_group..).map(GroupId).zip(indexes) {
                if let Some(handle) = self.multiraft.get_replica(group) {
                    let result = handle.wait_until_applied(index).await;
                    result.ok().with_context(|| format!("the replica of group {group} was replaced"))?;
                    let replica = LocalReplica::new(handle).with_context(|| format!("group {group} is not open"))?;
                    while !is_final && replica.reader.get_view().has_lingering_files() {
                        self.runtime.sleep(BUILD_POLL_INTERVAL).await;
                    }
                }
            }
            // Every view that a later combined index is built from follows the purge entries.
            let combined = self.get_replicas(first_group).ok().and_then(|replicas| replicas.combined.clone());
            if let Some(combined) = combined.filter(|_| !is_final) {
                let _suspension = combined.suspend();
                while combined.has_files() {
                    self.runtime.sleep(BUILD_POLL_INTERVAL).await;
                }
            }
            if is_final { self.multiraft.purge_log().await } else { Ok(()) }
        };
        let result = self.runtime.timeout_at(deadline, purge).await.unwrap_or_else(|timeout| Err(timeout.into()));
        Response::Purge(result.map_err(|error| format!("{error:#}")))
    }
}
