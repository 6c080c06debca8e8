//! Compares the replicas of each shard.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::{Result, ensure};
use raftsearch_model::{ReplicaState, ShardStatus};

use crate::administration::{CATCH_UP_TIMEOUT, POLL_INTERVAL};
use crate::driver::Driver;

impl Driver {
    /// Polls until the live replicas of every shard have been seen at one log index, and compares their digests there.
    pub(super) async fn compare_digests(&self) -> Result<()> {
        self.wait_until_replicated(false).await?;
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        let mut compared_shards = BTreeSet::new();
        loop {
            let shards = self.get_shards(true).await?;
            for shard in &shards {
                if let Some(digests) = list_comparable_digests(shard)
                    && compared_shards.insert(shard.shard)
                {
                    self.checks.lock().count("digests", digests.len() as u64);
                    if digests.iter().any(|digest| *digest != digests[0]) {
                        self.report_violation("unequal_digests", format!("{shard:?}"));
                    }
                }
            }
            if compared_shards.len() == shards.len() {
                return Ok(());
            }
            let remaining = shards.iter().find(|shard| !compared_shards.contains(&shard.shard));
            ensure!(Instant::now() < deadline, "the replicas reach no common log index: {remaining:?}");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

fn list_comparable_digests(shard: &ShardStatus) -> Option<Vec<&str>> {
    let live_replicas = shard.replicas.iter().filter(|replica| replica.state != ReplicaState::Down);
    let index = live_replicas.clone().next()?.applied_index;
    live_replicas.map(|replica| replica.digest.as_deref().filter(|_| replica.applied_index == index)).collect()
}
