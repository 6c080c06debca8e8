//! What a follower keeps across its restarts. It names no tenant and no document.

use std::collections::BTreeMap;

use raftsearch_model::{ShardCursor, ShardId, ShardPage, ShardRead, Token, TokenSet};
use serde::{Deserialize, Serialize};

/// Saves the checkpoints of one follower, which makes one call at a time.
#[expect(async_fn_in_trait, reason = "a follower runs on one thread")]
pub trait CheckpointStore {
    /// Replaces the saved checkpoint atomically and durably.
    async fn save_checkpoint(&self, checkpoint: &Checkpoint) -> anyhow::Result<()>;
}

/// The state of the follower of one collection. The default value is that of a first start.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Checkpoint {
    /// The ids of the latest sessions. The standby has one of them, and not always the last.
    pub(crate) follower_ids: Vec<String>,
    /// The live shards of the source. It is empty until the first copy begins.
    pub(crate) shards: BTreeMap<ShardId, ShardCheckpoint>,
    /// They cover all writes to the standby that the cursors have passed.
    pub(crate) standby_tokens: TokenSet,
    /// Whether the standby may need a reindex to match the source.
    pub(crate) needs_alignment: bool,
    /// The `last_purge_index` of the source that the standby's last purge has repeated.
    pub(crate) purge_index: Option<u64>,
    pub(crate) replicated_until: Option<u64>,
    pub(crate) purged_until: Option<u64>,
    pub(crate) repair_count: u64,
}

/// How far one shard of the source has been copied.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ShardCheckpoint {
    pub cursor: ShardCursor,
    /// That of a later read, whose documents the standby may have.
    pub token: Option<Token>,
    /// Whether the standby may differ in documents that have not changed since `cursor`.
    pub needs_comparison: bool,
}

impl ShardCheckpoint {
    /// An external version may be imported only once its document is gone, which a pending comparison leaves open.
    pub fn create_read(&self) -> ShardRead {
        ShardRead { token: self.token, include_deleted_versions: !self.needs_comparison, ..self.cursor.into() }
    }
}

impl Checkpoint {
    /// Returns the last [`raftsearch_model::FollowerProgress::replicated_until`]. The source has had the standby's history then.
    pub fn get_replicated_until(&self) -> Option<u64> {
        self.replicated_until
    }

    /// Replaces the cursors by those of `pages`.
    pub(crate) fn start_shards(&mut self, pages: &[ShardPage], needs_comparison: bool) {
        let create_shard = |page: &ShardPage| ShardCheckpoint { cursor: page.cursor, token: None, needs_comparison };
        self.shards = pages.iter().map(|page| (page.shard, create_shard(page))).collect();
    }

    /// Assumes nothing about the standby any more, but keeps checking the history of the source.
    pub(crate) fn forget_standby(&mut self) {
        for shard in self.shards.values_mut() {
            (shard.needs_comparison, shard.cursor.deleted_versions_index) = (true, 0);
        }
        (self.standby_tokens, self.needs_alignment) = (TokenSet::default(), true);
        (self.purge_index, self.replicated_until, self.purged_until) = (None, None, None);
    }
}
