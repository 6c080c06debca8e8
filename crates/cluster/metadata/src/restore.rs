//! The replicated state of restores. A client writes the data, and [`crate::job`] has the transitions.
//!
//! Invariants:
//! - The name of a hidden target is that of no live or dropping collection, no alias and no other hidden target.
//! - A hidden target only ever receives the data of one `content_hash`.
//! - A job exists exactly as long as one of its targets is not published. From version 5 on, it is then listed as ending
//!   until its [`RestoreFence`]s are committed.

use std::collections::BTreeMap;
use std::sync::Arc;

use raftsearch_model::RestoreTargetState::{Hidden, Merging, Published};
use raftsearch_model::{
    CollectionId, CollectionRequest, Error, ErrorCode, FormatVersion, LogIndex, RestoreJobStatus, RestoreRequest,
    RestoreSelection, RestoreStatus, RestoreTargetState, Result, ShardId, get_epoch, parse_write_name,
};
use raftsearch_routing::ShardMap;
use serde::{Deserialize, Serialize};

use crate::job::Job;
use crate::{ClusterState, Collection, Command, Outcome, RestoreFence, check_equal_settings};

/// One collection of a [`RestoreJob`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestoreTarget {
    /// The generation that receives the writes.
    pub generation: CollectionId,
    /// The recovery epoch of each of its shards when the job began.
    pub epochs: Vec<u64>,
    state: RestoreTargetState,
    source: CollectionId,
    content_hash: String,
    aliases: Vec<String>,
    /// Whether the collection had no document before the restore.
    was_empty: bool,
}

impl Job for RestoreTarget {
    fn list_hidden_generations(&self) -> Vec<CollectionId> {
        Vec::from_iter((self.state == Hidden).then_some(self.generation))
    }

    fn list_expected_epochs(&self, state: &ClusterState) -> Vec<(CollectionId, Vec<u64>)> {
        let collection = state.find_generation(self.generation);
        Vec::from_iter(collection.map(|it| (self.generation, self.list_shard_epochs(&it.shard_map, state.version))))
    }
}

impl RestoreTarget {
    /// Returns the expected epoch of each shard of the generation's `shard_map`. A job can begin during a split, whose
    /// children then inherit the epoch of their parent.
    pub fn list_shard_epochs(&self, shard_map: &ShardMap, version: FormatVersion) -> Vec<u64> {
        let mut epochs = self.epochs.clone();
        for child in (epochs.len()..shard_map.get_id_limit()).filter(|_| version >= FormatVersion::V5) {
            let parent = shard_map.get_parent(child as ShardId);
            epochs.extend(parent.and_then(|parent| epochs.get(parent as usize).copied()));
        }
        epochs
    }
}

/// An unfinished restore.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestoreJob {
    backup: String,
    selection: RestoreSelection,
    /// The recovery epoch of the metadata, which stores the restored synonyms, when the job began.
    metadata_epoch: u64,
    /// The collections, by the name or alias in the request.
    pub targets: BTreeMap<String, RestoreTarget>,
}

/// A step of a restore.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RestoreCommand {
    /// Begins the job that [`plan_restore`] planned.
    Begin {
        /// The job's id.
        id: String,
        /// The job.
        job: Box<RestoreJob>,
        /// The job that ends. Those of its hidden targets that `job` lacks are dropped.
        replaces: Option<String>,
        /// The generations to create.
        generations: Vec<Collection>,
        /// The index of the state that was planned on.
        base_index: LogIndex,
    },
    /// Publishes targets of a job.
    Publish {
        /// The job's id.
        id: String,
        /// The names of the targets.
        names: Vec<String>,
        /// Whether an operator accepts them although they may be incomplete.
        is_forced: bool,
        /// By generation, the log index at which each shard had all restored data. It is empty below version 5.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        import_indexes: BTreeMap<CollectionId, Vec<LogIndex>>,
    },
    /// Ends the job with this id, and drops its hidden targets.
    Cancel(String),
    /// Removes the [`RestoreFence`] with this index, which every shard has committed. It needs version 5.
    FinishFence(LogIndex),
}

/// Plans the job `id`. Its hidden targets get new shards, which no delayed write of the replaced job can reach.
///
/// After a forced recovery of the metadata, a hidden target may have been published and written to. It is then kept if it
/// has the requested content and settings.
///
/// `plan_generation` places each new collection, on a state that has the earlier ones of this plan.
pub fn plan_restore(
    state: &ClusterState,
    id: &str,
    request: &RestoreRequest,
    mut plan_generation: impl FnMut(&ClusterState, &str, &CollectionRequest) -> Result<Collection>,
) -> Result<RestoreCommand> {
    if state.restore_jobs.contains_key(id) || state.iter_restore_fences(id).next().is_some() {
        return Err(Error::new(ErrorCode::AlreadyExists, format!("the restore job `id` \"{id}\" exists")));
    }
    let replaced = request.replaces.as_deref().map(|id| state.get_restore_job(id)).transpose()?;
    let mut targets = replaced.map(|job| job.targets.clone()).unwrap_or_default();
    targets.retain(|name, target| match (target.state, request.collections.get(name)) {
        (Hidden, Some(requested)) => {
            let generation = state.find_generation(target.generation);
            replaced.is_some_and(|job| job.metadata_epoch != get_epoch(state.index))
                && target.content_hash == requested.content_hash
                && generation.is_some_and(|found| check_equal_settings(found, &requested.settings).is_ok())
        }
        (Merging, Some(_)) => state.is_named(target.generation, name),
        (Published, None) => true,
        _ => false,
    });
    let (mut planned_state, mut generations) = (state.clone(), Vec::new());
    planned_state.restore_jobs.retain(|id, _| Some(id) != request.replaces.as_ref());
    let earlier_targets = replaced.into_iter().flat_map(|job| &job.targets);
    for (_, dropped) in earlier_targets.filter(|(name, it)| it.state == Hidden && !targets.contains_key(*name)) {
        planned_state.collections.retain(|_, generation| generation.id != dropped.generation);
    }
    for (name, requested) in &request.collections {
        let earlier = targets.remove(name);
        let live = || Some((state.find_merge_target(name)?, Merging));
        let kept = earlier.as_ref().and_then(|it| Some((state.find_generation(it.generation)?, it.state)));
        let (generation, target_state) = match kept.or_else(live) {
            Some((_, Merging)) if !request.may_merge => {
                let message = format!("collection \"{name}\" exists, and `may_merge` is false");
                return Err(Error::new(ErrorCode::AlreadyExists, message));
            }
            Some((generation, target_state)) => (generation.clone(), target_state),
            // A node with older metadata can write to the dropping shards until each has its final entry.
            None if state.collections.contains_key(name) => {
                let message = format!(
                    "collection \"{name}\" is being dropped; if its shards have lost their majority for good, \
                     `raftsearch recover` lets the drop finish"
                );
                return Err(Error::new(ErrorCode::NoQuorum, message));
            }
            None => {
                let generation = plan_generation(&planned_state, name, &requested.settings)?;
                planned_state.collections.insert(name.clone(), Arc::new(generation.clone()));
                generations.push(generation.clone());
                (generation, Hidden)
            }
        };
        let target = RestoreTarget {
            generation: generation.id,
            epochs: generation.list_epochs(),
            state: target_state,
            source: requested.source,
            content_hash: requested.content_hash.clone(),
            aliases: requested.aliases.clone(),
            was_empty: requested.is_empty || earlier.is_some_and(|earlier| earlier.was_empty),
        };
        targets.insert(name.clone(), target);
    }
    let RestoreRequest { backup, selection, replaces, .. } = request.clone();
    let job = Box::new(RestoreJob { backup, selection, metadata_epoch: get_epoch(state.index), targets });
    Ok(RestoreCommand::Begin { id: id.to_owned(), job, replaces, generations, base_index: state.index })
}

/// Returns the refusal to publish the collection `name` after a forced recovery.
pub fn create_invalidation_error(name: &str) -> Error {
    let message = format!("a forced recovery may have lost restored data of collection \"{name}\"; repeat the restore");
    Error::new(ErrorCode::VersionConflict, message)
}

impl ClusterState {
    /// Returns the restore job `id`.
    pub fn get_restore_job(&self, id: &str) -> Result<&RestoreJob> {
        self.restore_jobs.get(id).map(Arc::as_ref).ok_or_else(|| {
            let message = format!("the restore job `id` \"{id:.64}\" has finished, or was cancelled or repeated");
            Error::new(ErrorCode::NotFound, message)
        })
    }

    /// Returns the status of each restore job.
    pub fn list_restore_jobs(&self) -> Vec<RestoreJobStatus> {
        let describe = |(id, job): (&String, &Arc<RestoreJob>)| RestoreJobStatus {
            id: id.clone(),
            backup: job.backup.clone(),
            selection: job.selection.clone(),
            collections: job.targets.iter().map(|(name, target)| (name.clone(), target.state)).collect(),
            is_ending: false,
        };
        self.restore_jobs.iter().map(describe).chain(self.list_ending_jobs()).collect()
    }

    /// Returns the generation that a restore job writes to under `write_name`, until that is published or the alias
    /// of a merge leaves it. The name may also be that of a follower.
    pub fn find_by_write_name(&self, write_name: &str) -> Option<&Collection> {
        let (name, id) = parse_write_name(write_name)?;
        if self.find_follower_scope(name, id).is_some() {
            return self.find_live_collection(name);
        }
        let target = self.restore_jobs.get(id)?.targets.get(name)?;
        let is_open = target.state == Hidden || target.state == Merging && self.is_named(target.generation, name);
        self.find_generation(target.generation).filter(|_| is_open)
    }

    /// Returns the hidden generation that a restore will publish as `name`.
    pub fn find_hidden_collection(&self, name: &str) -> Option<&Collection> {
        let mut targets = self.restore_jobs.values().filter_map(|job| job.targets.get(name));
        self.find_generation(targets.find(|target| target.state == Hidden)?.generation)
    }

    /// Fails if a restore will publish a collection as `name`.
    pub fn check_name_unreserved(&self, name: &str) -> Result<()> {
        match self.list_restore_jobs().iter().find(|job| job.collections.get(name) == Some(&Hidden)) {
            Some(job) => Err(Error::new(ErrorCode::AlreadyExists, format!("\"{name}\" is in use: {}", job.describe()))),
            None => Ok(()),
        }
    }

    /// Returns the unfinished restore that found the live `collection` empty, or else the restore that created it.
    pub fn get_restore_status(&self, collection: &Collection) -> Option<RestoreStatus> {
        let mut targets = self.iter_unfinished_targets(collection.id);
        match targets.find(|(.., target)| target.was_empty) {
            Some((_, job, _, target)) => Some(job.selection.create_status(&job.backup, target.source)),
            None => self.restores.get(&collection.name).cloned(),
        }
    }

    /// Returns the backup of each unfinished job that has not published `collection`.
    pub fn list_restoring_backups(&self, collection: &Collection) -> Vec<String> {
        self.iter_unfinished_targets(collection.id).map(|(_, job, ..)| job.backup.clone()).collect()
    }

    /// Returns the ids of the jobs that may still write to `collection`.
    pub fn list_writing_jobs(&self, collection: &Collection) -> Vec<String> {
        let is_match = |&id: &CollectionId| self.find_successor(id).is_some_and(|found| found.id == collection.id);
        let fences = self.restore_fences.iter().filter(|fence| fence.generations.values().any(is_match));
        let ids = self.iter_unfinished_targets(collection.id).map(|(id, ..)| id);
        ids.chain(fences.map(|fence| &fence.job_id)).cloned().collect()
    }

    /// Returns the command that accepts `collection` as an unfinished restore has left it, if there is one.
    /// `import_indexes` are those of [`RestoreCommand::Publish`].
    pub fn plan_restore_acceptance(
        &self,
        collection: &Collection,
        import_indexes: BTreeMap<CollectionId, Vec<LogIndex>>,
    ) -> Option<Command> {
        if self.restores.get(&collection.name).is_some_and(|status| !status.is_finished) {
            return Some(Command::FinishRestore(collection.id));
        }
        let (id, _, name, _) = self.iter_unfinished_targets(collection.id).next()?;
        let (id, names) = (id.clone(), vec![name.clone()]);
        Some(Command::Restore(RestoreCommand::Publish { id, names, is_forced: true, import_indexes }))
    }

    /// Returns the live collection that has the name or the alias `name`.
    fn find_merge_target(&self, name: &str) -> Option<&Collection> {
        self.find_live_collection(self.aliases.get(name).map_or(name, String::as_str))
    }

    /// Returns whether requests for the collection or alias `name` reach `generation`.
    fn is_named(&self, generation: CollectionId, name: &str) -> bool {
        self.find_merge_target(name).is_some_and(|live| live.id == generation)
    }

    /// Returns each unpublished target of `generation`, after its job's id, its job and its name.
    fn iter_unfinished_targets(
        &self,
        generation: CollectionId,
    ) -> impl Iterator<Item = (&String, &RestoreJob, &String, &RestoreTarget)> {
        let jobs = self.restore_jobs.iter();
        let targets = jobs.flat_map(|(id, job)| job.targets.iter().map(move |(name, it)| (id, &**job, name, it)));
        targets.filter(move |(.., target)| target.generation == generation && target.state != Published)
    }

    pub(crate) fn apply_restore_command(&mut self, index: LogIndex, command: RestoreCommand) -> Result<Outcome> {
        match command {
            RestoreCommand::Begin { id, job, replaces, generations, base_index } => {
                // The other changes that outdate a plan advance one of the indexes that `begin_job` compares.
                let is_available = |(name, target): (&String, &RestoreTarget)| {
                    let generation = self.find_generation(target.generation);
                    if target.state != Hidden {
                        let live = generation.and_then(|generation| self.find_live_collection(&generation.name));
                        return live.is_some_and(|live| live.id == target.generation);
                    }
                    generation.is_none_or(|generation| !generation.is_dropping)
                        && !self.collections.contains_key(name)
                        && !self.aliases.contains_key(name)
                };
                if !job.targets.iter().all(is_available) || !self.begin_job(generations, base_index, index) {
                    return Ok(Outcome::Outdated);
                }
                if let Some(replaced_id) = &replaces {
                    self.record_fence(replaced_id, index, |_, target| target.state == Merging);
                    let is_kept = |id| job.targets.values().any(|target| target.generation == id);
                    self.cancel_restore_targets(|id, target| id == replaced_id && !is_kept(target.generation));
                    self.restore_jobs.remove(replaced_id);
                }
                self.record_merges(&job, index);
                self.restore_jobs.insert(id, job.into());
            }
            RestoreCommand::Publish { id, names, is_forced, import_indexes } => {
                self.publish_restore(&id, &names, is_forced, index)?;
                import_indexes.into_iter().for_each(|(id, indexes)| self.raise_restore_indexes(id, indexes));
            }
            RestoreCommand::FinishFence(fence_index) => {
                self.restore_fences.retain(|fence| fence.index != fence_index);
                return Ok(Outcome::Done);
            }
            RestoreCommand::Cancel(cancelled_id) => {
                self.get_restore_job(&cancelled_id)?;
                self.record_fence(&cancelled_id, index, |_, target| target.state == Merging);
                self.cancel_restore_targets(|id, _| *id == cancelled_id);
            }
        }
        self.last_settings_index = index;
        Ok(Outcome::Done)
    }

    fn publish_restore(&mut self, id: &str, names: &[String], is_forced: bool, index: LogIndex) -> Result<()> {
        let mut job = self.get_restore_job(id)?.clone();
        for name in names {
            let target = job.targets.get(name).ok_or_else(|| {
                Error::new(ErrorCode::CollectionNotFound, format!("the restore job has no collection \"{name:.128}\""))
            })?;
            if !is_forced && (self.is_job_invalidated(target) || job.metadata_epoch != get_epoch(index)) {
                return Err(create_invalidation_error(name));
            }
            if !is_forced && target.state == Merging && !self.is_named(target.generation, name) {
                let message =
                    format!("alias \"{name}\" no longer names the collection that the restore has written to");
                return Err(Error::new(ErrorCode::CollectionNotFound, message));
            }
        }
        self.record_fence(id, index, |name, target| names.contains(name) && target.state != Published);
        let targets = job.targets.iter_mut().filter(|(name, target)| names.contains(name) && target.state != Published);
        for (name, target) in targets {
            self.publish_job(target);
            if target.state == Hidden {
                // The metadata does not keep the names of tenants, which may be erased later.
                let status = job.selection.create_status(&job.backup, target.source);
                let status = RestoreStatus { tenant: None, excluded_digests: Vec::new(), is_finished: true, ..status };
                self.restores.insert(name.clone(), status);
            }
            target.state = Published;
            for alias in std::mem::take(&mut target.aliases) {
                if !self.aliases.contains_key(&alias) {
                    self.set_alias(alias, Some(target.generation), index, index);
                }
            }
        }
        self.store_restore_job(id.to_owned(), job);
        Ok(())
    }

    /// Records that the entry at `index` takes the targets for which `is_match` holds, given their names, out of job `id`.
    fn record_fence(&mut self, id: &str, index: LogIndex, is_match: impl Fn(&String, &RestoreTarget) -> bool) {
        let Some(job) = self.restore_jobs.get(id).filter(|_| self.version >= FormatVersion::V5) else { return };
        let targets = job.targets.iter().filter(|(name, target)| is_match(name, target));
        let generations = BTreeMap::from_iter(targets.map(|(name, target)| (name.clone(), target.generation)));
        if !generations.is_empty() {
            let (backup, selection) = (job.backup.clone(), job.selection.clone());
            self.restore_fences.push(RestoreFence { index, job_id: id.to_owned(), backup, selection, generations });
        }
    }

    /// Lets a backup see that `job` has begun at `index`, even after its end.
    fn record_merges(&mut self, job: &RestoreJob, index: LogIndex) {
        for collection in self.collections.values_mut().filter(|_| self.version >= FormatVersion::V5) {
            if job.targets.values().any(|target| target.state == Merging && target.generation == collection.id) {
                Arc::make_mut(collection).last_merge_index = Some(index);
            }
        }
    }

    /// Keeps each shard of the live generation `id` from answering searches below its element of `indexes`.
    pub(crate) fn raise_restore_indexes(&mut self, id: CollectionId, mut indexes: Vec<LogIndex>) {
        let Some(collection) = self.find_successor(id).filter(|found| found.id == id) else { return };
        indexes.resize(collection.shards.len(), 0);
        let lineage = Arc::make_mut(self.lineages.entry(collection.name.clone()).or_default());
        indexes.iter_mut().zip(&lineage.restore_indexes).for_each(|(new, old)| *new = *old.max(new));
        lineage.restore_indexes = indexes;
    }

    /// Removes each target for which `is_match` holds, given its job's id. Drops the hidden ones with their synonyms.
    pub(crate) fn cancel_restore_targets(&mut self, is_match: impl Fn(&String, &RestoreTarget) -> bool) {
        for (id, job) in self.restore_jobs.clone() {
            let mut job = Arc::unwrap_or_clone(job);
            for (name, target) in job.targets.iter().filter(|(_, it)| it.state == Hidden && is_match(&id, it)) {
                self.cancel_job(target);
                self.synonyms.remove_collection(name);
            }
            job.targets.retain(|_, target| !is_match(&id, target));
            self.store_restore_job(id, job);
        }
    }

    /// Makes the jobs that write to `source` write to `successor`, to which a reindex has copied all its documents.
    pub(crate) fn redirect_restores(&mut self, source: &Collection, successor: &Collection) {
        let targets = self.restore_jobs.values_mut().flat_map(|job| Arc::make_mut(job).targets.values_mut());
        for target in targets.filter(|target| target.generation == source.id) {
            // An invalidated target keeps its epochs, which are below all of the successor's.
            if target.list_shard_epochs(&source.shard_map, self.version) == source.list_epochs() {
                target.epochs = vec![successor.first_epoch; successor.shards.len()];
            }
            target.generation = successor.id;
        }
    }

    fn store_restore_job(&mut self, id: String, job: RestoreJob) {
        match job.targets.values().all(|target| target.state == Published) {
            true => self.restore_jobs.remove(&id),
            false => self.restore_jobs.insert(id, Arc::new(job)),
        };
    }
}
