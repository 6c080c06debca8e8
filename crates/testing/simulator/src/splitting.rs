//! Splits shards while faults strike.

use std::time::Duration;

use raftsearch_model::{DocumentKey, ShardId};
use raftsearch_node::Node;
use raftsearch_oracle::Condition;

use crate::Client;
use crate::client::{ADMINISTRATION_TIMEOUT, COLLECTION_NAME, require_success};
use crate::convergence::PROGRESS_TIMEOUT;
use crate::scenario::choose;

/// The most splits of a run without reindexes. The workload has few keys, so further children would be empty.
const MAX_SPLIT_COUNT: usize = 6;

impl Client<'_> {
    /// Returns the live shards after the last reindex and split.
    pub fn list_shards(&self) -> Vec<ShardId> {
        self.history.borrow().list_live_shards()
    }

    /// Returns the lowest of [`Self::list_shards`].
    pub(crate) fn get_first_shard(&self) -> ShardId {
        self.list_shards()[0]
    }

    /// Returns the parent and the children of a requested split that the history has not learned of yet.
    fn find_pending_split(&self) -> Option<(ShardId, [ShardId; 2])> {
        let first_child = self.list_shards().last().map_or(0, |last| last + 1);
        self.splitting_shard.get().map(|parent| (parent, [first_child, first_child + 1]))
    }

    /// Returns whether a generation from `first_generation` on has split `shard` into `children`, or without those lacks it.
    pub(crate) fn may_lack_shard(
        &self,
        shard: ShardId,
        children: Option<[ShardId; 2]>,
        first_generation: usize,
    ) -> bool {
        let history = self.history.borrow();
        let mut generations = first_generation..=history.reindexes.len();
        let Some(children) = children else {
            return generations.any(|generation| shard >= history.count_shard_ids(generation));
        };
        let find_children = |generation| Some(history.find_children(generation, shard)?.map(|(child, _)| child));
        generations.any(|generation| find_children(generation) == Some(children))
            || self.find_pending_split() == Some((shard, children))
    }

    /// Returns whether `key` may belong to `shard`, which may be a child that the history has not learned of yet.
    pub(crate) fn may_own_key(&self, shard: ShardId, key: &DocumentKey) -> bool {
        let parent =
            self.find_pending_split().filter(|(_, children)| children.contains(&shard)).map(|(parent, _)| parent);
        [shard].into_iter().chain(parent).any(|shard| self.history.borrow().is_key_in_shard(key, shard))
    }

    /// Splits `shard` through any node that can, and tells the history of its children.
    pub async fn split_shard(&self, shard: ShardId, timeout: Duration) -> Result<[ShardId; 2], String> {
        let split = async || {
            let call = move |node: Node| async move {
                Ok::<_, raftsearch_model::Error>((
                    node.split_shard(COLLECTION_NAME, shard).await?,
                    node.get_shards(COLLECTION_NAME, false).await?,
                ))
            };
            let (children, shards) =
                require_success(self.cluster.choose_member().call(2 * ADMINISTRATION_TIMEOUT, call).await)?;
            let is_listed = self.history.borrow_mut().record_split(shard, children, &shards);
            is_listed.then_some(children).ok_or_else(|| format!("{shards:?} lack the children {children:?}"))
        };
        let condition = Condition::Split { generation: self.history.borrow().reindexes.len(), parent: shard };
        self.begin_period(condition);
        self.splitting_shard.set(Some(shard));
        let children = self.cluster.wait_until(timeout, split).await?;
        self.splitting_shard.set(None);
        self.end_period(condition);
        metrics::counter!("simulator_splits_total").increment(1);
        Ok(children)
    }

    /// Splits a random shard. The faults stop at `end`.
    pub(crate) async fn split_random_shard(&self, end: Duration) -> Result<(), String> {
        let shard = choose(&mut self.cluster.get_generator(), &self.list_shards());
        self.split_shard(shard, end.saturating_sub(self.cluster.simulation.get_elapsed()) + PROGRESS_TIMEOUT).await?;
        Ok(())
    }

    /// Runs one split after another until `end`.
    pub(crate) async fn run_splits(&self, end: Duration) -> Result<(), String> {
        let max_shard_count = self.list_shards().len() + MAX_SPLIT_COUNT;
        loop {
            self.cluster.sleep_millis(0..=2000).await;
            if self.cluster.simulation.get_elapsed() >= end || self.list_shards().len() == max_shard_count {
                return Ok(());
            }
            self.split_random_shard(end).await?;
        }
    }
}
