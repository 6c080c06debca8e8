//! Begins, publishes and cancels restore jobs.

use futures::future::try_join_all;
use raftsearch_metadata::{ClusterState, Command, RestoreCommand, create_invalidation_error, plan_restore};
use raftsearch_model::{CollectionRequest, FormatVersion, RestoreJobStatus, RestoreRequest, Result, get_epoch};

use super::requests::create_committed_error;
use super::{ADMINISTRATION_TIMEOUT, Access, Context, create_not_found_error};
use crate::Node;

const FEATURE: &str = "a restore job";

impl Node {
    /// Begins the restore job `id`, and returns once every shard of its collections accepts writes.
    pub async fn begin_restore(&self, id: &str, request: &RestoreRequest) -> Result<()> {
        request.check(id)?;
        let context @ Context { member, .. } = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let plan_generation = |state: &ClusterState, name: &str, settings: &CollectionRequest| {
            context.plan_generation(state, member.runtime.random.generate_u64(), name, settings)
        };
        let plan = |state: &ClusterState| {
            state.version.check_feature(FormatVersion::V4, FEATURE)?;
            Ok(Some(Command::Restore(plan_restore(state, id, request, plan_generation)?)))
        };
        context.commit_request(plan).await?;
        let snapshot = member.catalog.snapshot.load_full();
        let generations = request.collections.keys().filter_map(|name| snapshot.state.find_hidden_collection(name));
        let entries = Vec::from_iter(generations.filter_map(|generation| snapshot.find_by_id(generation.id)));
        let waits = Vec::from_iter(entries.into_iter().map(|entry| context.wait_for_leaders(entry)));
        try_join_all(waits).await.map(drop).map_err(create_committed_error)
    }

    /// Returns the unfinished restore jobs.
    pub async fn list_restores(&self) -> Result<Vec<RestoreJobStatus>> {
        let context = self.begin_request(Access::Read, ADMINISTRATION_TIMEOUT).await?;
        context.sync_catalog().await?;
        let state = context.member.catalog.get_state();
        state.version.check_feature(FormatVersion::V4, FEATURE).map(|()| state.list_restore_jobs())
    }

    /// Publishes the collections `names` of the restore job `id` at one instant. It fails with `version_conflict` if a
    /// forced recovery may have lost data that the job wrote.
    pub async fn publish_restore(&self, id: &str, names: &[String]) -> Result<()> {
        let context = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        context.sync_catalog().await?;
        let preparation = context.prepare_publication(id, names).await;
        let command = RestoreCommand::Publish { id: id.to_owned(), names: names.to_vec(), is_forced: false };
        context.commit_request(|_| preparation.clone().map(|()| Some(Command::Restore(command.clone())))).await
    }

    /// Ends the restore job `id`. Its hidden collections are dropped in the background.
    pub async fn cancel_restore(&self, id: &str) -> Result<()> {
        let context = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let plan = |state: &ClusterState| {
            state.get_restore_job(id).map(|_| Some(Command::Restore(RestoreCommand::Cancel(id.to_owned()))))
        };
        context.commit_request(plan).await
    }

    /// Accepts the collection `name` as its unfinished restore, if any, has left it.
    pub async fn finish_restore(&self, name: &str) -> Result<()> {
        let context = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let plan = |state: &ClusterState| {
            let collection = state.find_live_collection(name).or_else(|| state.find_hidden_collection(name));
            Ok(state.plan_restore_acceptance(collection.ok_or_else(|| create_not_found_error(name))?))
        };
        context.commit_request(plan).await
    }
}

impl Context<'_> {
    /// Fences the delayed writes of earlier jobs. Asks the leader of every shard for its epoch, because the metadata learns
    /// of a forced recovery only later.
    async fn prepare_publication(&self, id: &str, names: &[String]) -> Result<()> {
        let snapshot = self.member.catalog.snapshot.load_full();
        let job = snapshot.state.get_restore_job(id)?;
        for name in names {
            let target = job.targets.get(name).ok_or_else(|| create_not_found_error(name))?;
            let entry = snapshot.find_by_id(target.generation).ok_or_else(|| create_not_found_error(name))?;
            let indexes = self.member.coordinator.get_all_read_indexes(&entry.routes, self.deadline).await?;
            // A shard that has been split has no read index.
            let has_epoch = |shard| get_epoch(indexes[shard as usize]) == target.epochs[shard as usize];
            if indexes.len() != target.epochs.len() || !entry.routes.shard_map.iter_shards().all(has_epoch) {
                return Err(create_invalidation_error(name));
            }
            self.member.coordinator.fence_restore_writes(&entry.routes, snapshot.state.index, self.deadline).await?;
        }
        Ok(())
    }
}
