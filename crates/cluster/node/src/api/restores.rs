//! Begins, publishes and cancels restore jobs.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use raftsearch_controller::commit_restore_fence;
use raftsearch_metadata::{ClusterState, Collection, Command, RestoreCommand, create_invalidation_error, plan_restore};
use raftsearch_model::{
    CollectionId, CollectionRequest, LogIndex, RestoreJobStatus, RestoreRequest, Result, get_epoch,
};

use super::requests::create_committed_error;
use super::{ADMINISTRATION_TIMEOUT, Access, Context, create_not_found_error};
use crate::Node;

/// See [`RestoreCommand::Publish`].
type ImportIndexes = BTreeMap<CollectionId, Vec<LogIndex>>;

impl Node {
    /// Begins the restore job `id`, and returns once every shard of its collections accepts writes.
    pub async fn begin_restore(&self, id: &str, request: &RestoreRequest) -> Result<()> {
        request.check(id)?;
        let context @ Context { member, .. } = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let plan_generation = |state: &ClusterState, name: &str, settings: &CollectionRequest| {
            context.plan_generation(state, member.runtime.random.generate_u64(), name, settings)
        };
        let plan =
            |state: &ClusterState| Ok(Some(Command::Restore(plan_restore(state, id, request, plan_generation)?)));
        context.commit_job_end(request.replaces.as_slice(), plan).await?;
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
        Ok(context.member.catalog.get_state().list_restore_jobs())
    }

    /// Publishes the collections `names` of the restore job `id` at one instant. It fails with `version_conflict` if a
    /// forced recovery may have lost data that the job wrote.
    pub async fn publish_restore(&self, id: &str, names: &[String]) -> Result<()> {
        let context = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        context.sync_catalog().await?;
        let preparation = context.prepare_publication(id, names).await;
        let plan = |_: &ClusterState| {
            let (id, names, import_indexes) = (id.to_owned(), names.to_vec(), preparation.clone()?);
            Ok(Some(Command::Restore(RestoreCommand::Publish { id, names, is_forced: false, import_indexes })))
        };
        context.commit_job_end(&[id.to_owned()], plan).await
    }

    /// Ends the restore job `id`, and returns once none of its writes can apply. Its hidden collections are dropped in the background.
    pub async fn cancel_restore(&self, id: &str) -> Result<()> {
        let context = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let plan = |state: &ClusterState| {
            let command = state.get_restore_job(id).map(|_| Command::Restore(RestoreCommand::Cancel(id.to_owned())));
            if state.iter_restore_fences(id).next().is_some() { Ok(command.ok()) } else { command.map(Some) }
        };
        context.commit_job_end(&[id.to_owned()], plan).await
    }

    /// Accepts the collection `name` as its unfinished restore, if any, has left it.
    pub async fn finish_restore(&self, name: &str) -> Result<()> {
        let context = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        context.sync_catalog().await?;
        let snapshot = context.member.catalog.snapshot.load_full();
        let (mut job_ids, mut import_indexes) = (Vec::new(), ImportIndexes::new());
        if let Ok(collection) = find_restored_collection(&snapshot.state, name) {
            job_ids = snapshot.state.list_writing_jobs(collection);
            if let Some(entry) = snapshot.find_by_id(collection.id).filter(|_| !job_ids.is_empty()) {
                let indexes = context.member.coordinator.get_all_read_indexes(&entry.routes, context.deadline).await?;
                import_indexes.insert(collection.id, indexes);
            }
        }
        let plan = |state: &ClusterState| {
            Ok(state.plan_restore_acceptance(find_restored_collection(state, name)?, import_indexes.clone()))
        };
        context.commit_request(plan).await?;
        context.commit_fences(&job_ids).await
    }
}

fn find_restored_collection<'a>(state: &'a ClusterState, name: &str) -> Result<&'a Collection> {
    let collection = state.find_live_collection(name).or_else(|| state.find_hidden_collection(name));
    collection.ok_or_else(|| create_not_found_error(name))
}

impl Context<'_> {
    /// Commits the command of `plan`, which ends the jobs `ids`, and fences their writes.
    async fn commit_job_end(
        &self,
        ids: &[String],
        plan: impl FnMut(&ClusterState) -> Result<Option<Command>>,
    ) -> Result<()> {
        self.sync_catalog().await?;
        self.commit_request(plan).await?;
        self.commit_fences(ids).await
    }

    /// Commits the recorded fences of the jobs `ids`.
    async fn commit_fences(&self, ids: &[String]) -> Result<()> {
        let (Self { member, deadline, .. }, state) = (*self, self.member.catalog.get_state());
        for fence in state.restore_fences.iter().filter(|fence| ids.contains(&fence.job_id)).collect::<Vec<_>>() {
            commit_restore_fence(member, fence, deadline).await.map_err(create_committed_error)?;
        }
        Ok(())
    }

    /// Fences the delayed writes of earlier jobs. Asks the leader of every shard for its epoch, because the metadata learns
    /// of a forced recovery only later.
    async fn prepare_publication(&self, id: &str, names: &[String]) -> Result<ImportIndexes> {
        let (snapshot, mut import_indexes) = (self.member.catalog.snapshot.load_full(), ImportIndexes::new());
        let job = snapshot.state.get_restore_job(id)?;
        for name in names {
            let target = job.targets.get(name).ok_or_else(|| create_not_found_error(name))?;
            let entry = snapshot.find_by_id(target.generation).ok_or_else(|| create_not_found_error(name))?;
            let indexes = self.member.coordinator.get_all_read_indexes(&entry.routes, self.deadline).await?;
            // A shard that has been split has no read index.
            let epochs = target.list_shard_epochs(&entry.routes.shard_map, snapshot.state.version);
            let has_epoch = |shard| get_epoch(indexes[shard as usize]) == epochs[shard as usize];
            if indexes.len() != epochs.len() || !entry.routes.shard_map.iter_shards().all(has_epoch) {
                return Err(create_invalidation_error(name));
            }
            self.member.coordinator.fence_restore_writes(&entry.routes, snapshot.state.index, self.deadline).await?;
            import_indexes.insert(target.generation, indexes);
        }
        Ok(import_indexes)
    }
}
