//! The replicated state of online reindexing. `journal/design/reindex.md` has the protocol's argument.
//!
//! A collection's shards form a *generation*, which is one [`Collection`] with its own id. A reindex fills a hidden
//! generation, and one entry of this log swaps the two. Hidden generations are placed and moved like any other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use raftsearch_model::{
    CollectionId, CollectionSettings, EPOCH_SHIFT, Error, FeedPosition, FormatVersion, History, LogIndex,
    MAX_FIRST_EPOCH, NodeId, ReindexPhase, ReindexRequest, ReindexStatus, Result, ShardId, get_epoch,
};
use raftsearch_routing::{ReplacedGeneration, ShardMap};
use serde::{Deserialize, Serialize};

use crate::job::Job;
use crate::placement::place_shards;
use crate::{ClusterState, Collection, Outcome, ShardPlacement};

/// The step of a [`Reindex`]. The numbers are indexes of this log, so they are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// The source accepts writes, and its changes are copied.
    Copying {
        /// The start of the reindex, or the last aborted switch.
        round: LogIndex,
    },
    /// The source's shards stop accepting writes, and their last changes are copied.
    Freezing {
        /// Identifies this attempt to switch.
        attempt: LogIndex,
    },
    /// The target has the name, but accepts no write until every shard of the source has stopped serving reads.
    Retiring,
}

/// How far one shard of the source has been copied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardProgress {
    /// The shard's log index when its copy began. It identifies the feed that `cursor` belongs to.
    pub start_index: LogIndex,
    /// The target has committed every change up to here.
    pub cursor: FeedPosition,
    /// It has also committed the external versions of the deletions through this log index.
    pub deleted_versions_index: LogIndex,
    /// The shard's documents at `start_index`.
    pub total_count: u64,
    /// How many of them are copied.
    pub copied_count: u64,
    /// The phase whose work the shard has finished, if that may be the current one.
    pub finished_phase: Option<Phase>,
}

/// A reindex in progress.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reindex {
    /// The generation that is copied.
    pub source: CollectionId,
    /// The generation that is filled.
    pub target: CollectionId,
    /// The current step.
    pub phase: Phase,
    /// Limits the copy of the existing documents.
    pub max_documents_per_second: Option<u32>,
    /// The progress of each shard of the source that has begun.
    pub shards: Vec<Option<ShardProgress>>,
    /// The recovery epoch of each shard of the source at the start.
    pub source_epochs: Vec<u64>,
    /// The last reported import of each shard of the target.
    pub import_indexes: Vec<LogIndex>,
    /// How many attempts to switch were aborted.
    pub aborted_count: u32,
    /// Whether the target may lack a change or hold a lost one, so that it has to be replaced by an empty one.
    pub needs_restart: bool,
    /// The history of each shard of the source that has been frozen.
    #[serde(default, with = "raftsearch_model::tagged")]
    pub source_histories: BTreeMap<ShardId, History>,
    /// The shards of the source that have been split, and so have nothing to copy, in ascending order.
    #[serde(default, with = "raftsearch_model::tagged")]
    pub split_shards: Vec<ShardId>,
    /// The shards of the source that had no idempotency key when they were last frozen. It needs version 6.
    #[serde(default, with = "raftsearch_model::tagged", skip_serializing_if = "BTreeSet::is_empty")]
    pub keyless_shards: BTreeSet<ShardId>,
}

impl Reindex {
    /// Returns whether every shard of the source has finished the work of the current phase.
    pub fn is_phase_finished(&self) -> bool {
        !self.needs_restart
            && self.iter_live_progress().all(|shard| shard.is_some_and(|it| it.finished_phase == Some(self.phase)))
    }

    /// Returns the progress of each live shard of the source.
    pub fn iter_live_progress(&self) -> impl Iterator<Item = Option<&ShardProgress>> {
        let live = (0..).zip(&self.shards).filter(|(shard, _)| self.split_shards.binary_search(shard).is_err());
        live.map(|(_, progress)| progress.as_ref())
    }
}

impl Job for Reindex {
    fn list_hidden_generations(&self) -> Vec<CollectionId> {
        Vec::from_iter((self.phase != Phase::Retiring).then_some(self.target))
    }

    fn list_expected_epochs(&self, state: &ClusterState) -> Vec<(CollectionId, Vec<u64>)> {
        let target = state.find_generation(self.target).map(|it| (it.id, vec![it.first_epoch; it.shards.len()]));
        target.into_iter().chain([(self.source, self.source_epochs.clone())]).collect()
    }
}

/// What the leader of one shard of the source has done.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProgressReport {
    /// The reindex's target.
    pub target: CollectionId,
    /// The shard of the source.
    pub shard: ShardId,
    /// `None` if the shard's changes can no longer be read from the cursor.
    pub progress: Option<ShardProgress>,
    /// The log index of the leader's last import into each shard of the target.
    pub import_indexes: Vec<(ShardId, LogIndex)>,
    /// The shard's history, if it has finished [`Phase::Freezing`].
    #[serde(default, with = "raftsearch_model::tagged")]
    pub history: History,
    /// Whether the shard has finished [`Phase::Freezing`] without any idempotency key. It needs version 6.
    #[serde(default, with = "raftsearch_model::tagged", skip_serializing_if = "std::ops::Not::not")]
    pub is_keyless: bool,
}

/// A step of a reindex. Each names the target, so a late duplicate cannot affect a later reindex.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReindexCommand {
    /// Creates the hidden generation that [`plan_reindex`] placed, in place of a target that needs a restart.
    Begin {
        /// The current generation.
        source: CollectionId,
        /// The new generation.
        target: Collection,
        /// Limits the copy.
        max_documents_per_second: Option<u32>,
        /// The index of the state that was planned on.
        base_index: LogIndex,
    },
    /// Changes the limit of the copy.
    SetRate(CollectionId, Option<u32>),
    /// Records progress. The report that finishes `Freezing` switches, and the one that finishes `Retiring` ends the reindex.
    Report(Vec<ProgressReport>),
    /// Begins an attempt to switch, if every shard has caught up.
    Freeze(CollectionId),
    /// Ends this attempt to switch, unless it has succeeded.
    AbortSwitch(CollectionId, LogIndex),
    /// Drops the target, unless the switch has happened.
    Cancel(CollectionId),
    /// Drops a generation that a finished reindex has replaced.
    DropAncestor(CollectionId),
    /// Switches at once, because the source has been retired by a switch that a forced recovery has lost. It needs version 3.
    RepeatSwitch {
        /// The new generation.
        target: CollectionId,
        /// A current log index of each of its shards.
        import_indexes: Vec<LogIndex>,
        /// The history of each shard of the source that has answered.
        #[serde(default, with = "raftsearch_model::tagged")]
        source_histories: BTreeMap<ShardId, History>,
    },
    /// Gives the name of `source` to the target of a finished reindex that a forced recovery has lost. It needs version 3.
    RestoreGeneration {
        /// The retired generation, which is dropped.
        source: CollectionId,
        /// The new generation, with the groups that it already has.
        target: Collection,
    },
    /// Like `Cancel`, and records the cause. It needs version 3.
    Fail(CollectionId, String),
}

/// Returns the settings of `source` after `request`, whose analyzer has `analyzer_version`.
pub fn resolve_reindex_settings(
    source: &CollectionSettings,
    request: &ReindexRequest,
    analyzer_version: u32,
) -> CollectionSettings {
    let mut settings = CollectionSettings { shards: request.shards.unwrap_or(source.shards), ..source.clone() };
    settings.vector_type = request.vector_type.unwrap_or(source.vector_type);
    settings.routing = request.routing.unwrap_or(source.routing);
    if let Some(analyzer) = &request.analyzer {
        (settings.analyzer, settings.analyzer_version) = (analyzer.clone(), analyzer_version);
    }
    settings
}

/// Places the generation `id` that replaces `source`. It begins in a later recovery epoch, so its versions exceed all
/// that the copied documents keep.
pub fn plan_reindex<Condition: Ord>(
    state: &ClusterState,
    source: &Collection,
    id: CollectionId,
    settings: CollectionSettings,
    shard_map: Arc<ShardMap>,
    get_condition: impl Fn(NodeId) -> Condition,
) -> Result<Collection> {
    let first_epoch = source.shards.iter().map(ShardPlacement::get_epoch).max().unwrap_or(0) + 1;
    if first_epoch > MAX_FIRST_EPOCH {
        return Err(Error::invalid_request(format!(
            "collection \"{}\" has reached the limit of {MAX_FIRST_EPOCH} reindexes, restores and forced recoveries",
            source.name
        )));
    }
    state.check_replica_count(settings.replicas)?;
    let mut shards = place_shards(state, &settings, get_condition);
    shards.iter_mut().for_each(|placement| placement.configuration_index = first_epoch << EPOCH_SHIFT);
    let name = source.name.clone();
    let mut target = Collection {
        id,
        name,
        settings,
        first_group: 0,
        first_epoch,
        is_dropping: false,
        shards,
        shard_map,
        initial_shard_count: None,
        last_merge_index: None,
    };
    target.assign_groups(0);
    Ok(target)
}

impl ClusterState {
    /// Returns the generation `id`, which may be hidden or dropping.
    pub fn find_generation(&self, id: CollectionId) -> Option<&Collection> {
        self.collections.values().map(Arc::as_ref).find(|collection| collection.id == id)
    }

    /// Returns the key of `generation` in [`ClusterState::collections`].
    pub fn get_key<'a>(&'a self, generation: &'a Collection) -> &'a str {
        self.collections.iter().find(|(_, found)| found.id == generation.id).map_or(&generation.name, |(key, _)| key)
    }

    /// Returns the reindex that fills `target`.
    pub fn find_reindex(&self, target: CollectionId) -> Option<&Reindex> {
        self.reindexes.values().map(Arc::as_ref).find(|reindex| reindex.target == target)
    }

    /// Returns the earlier generations of the collection called `name` that still answer retries, oldest first.
    pub fn iter_retired_generations(&self, name: &str) -> impl Iterator<Item = &Collection> {
        let ancestors = self.lineages.get(name).into_iter().flat_map(|lineage| &lineage.ancestors);
        ancestors.filter_map(|ancestor| self.find_generation(ancestor.id)).filter(|found| !found.is_dropping)
    }

    /// Returns the progress of the reindex of the collection called `name`.
    pub fn get_reindex_status(&self, name: &str) -> Option<ReindexStatus> {
        let reindex = self.reindexes.get(name)?;
        let settings = &self.find_generation(reindex.target)?.settings;
        let sum = |get_count: fn(&ShardProgress) -> u64| reindex.shards.iter().flatten().map(get_count).sum();
        let (copied_documents, total_documents) = (sum(|shard| shard.copied_count), sum(|shard| shard.total_count));
        let phase = match reindex.phase {
            Phase::Copying { .. }
                if copied_documents < total_documents || reindex.iter_live_progress().any(|it| it.is_none()) =>
            {
                ReindexPhase::Copying
            }
            Phase::Copying { .. } => ReindexPhase::Following,
            Phase::Freezing { .. } | Phase::Retiring => ReindexPhase::Switching,
        };
        Some(ReindexStatus {
            phase,
            shards: settings.shards,
            routing: settings.routing,
            analyzer: settings.analyzer.clone(),
            analyzer_version: Some(settings.analyzer_version),
            vector_type: settings.vector_type,
            max_documents_per_second: reindex.max_documents_per_second,
            copied_documents,
            total_documents,
            aborted_switches: reindex.aborted_count,
        })
    }

    pub(crate) fn apply_reindex_command(&mut self, index: LogIndex, command: ReindexCommand) -> Outcome {
        if self.version >= FormatVersion::V3
            && let ReindexCommand::SetRate(target, _) | ReindexCommand::Cancel(target) = command
        {
            let is_cancellation = matches!(command, ReindexCommand::Cancel(_));
            if self.find_reindex(target).is_none_or(|reindex| is_cancellation && reindex.phase == Phase::Retiring) {
                return Outcome::Outdated;
            }
            // A restart that was planned earlier would undo the command.
            self.last_settings_index = index;
        }
        match command {
            ReindexCommand::Begin { source, target, max_documents_per_second, base_index } => {
                return self.begin_reindex(source, target, max_documents_per_second, base_index, index);
            }
            ReindexCommand::SetRate(target, rate) => {
                self.find_reindex_mut(target).into_iter().for_each(|reindex| reindex.max_documents_per_second = rate);
            }
            ReindexCommand::Report(reports) => reports.into_iter().for_each(|report| self.record_progress(report)),
            ReindexCommand::Freeze(target) => {
                if let Some(reindex) = self.find_reindex_mut(target)
                    && matches!(reindex.phase, Phase::Copying { .. })
                    && reindex.is_phase_finished()
                {
                    reindex.phase = Phase::Freezing { attempt: index };
                }
            }
            ReindexCommand::AbortSwitch(target, attempt) => {
                if let Some(reindex) = self.find_reindex_mut(target)
                    && reindex.phase == (Phase::Freezing { attempt })
                {
                    reindex.phase = Phase::Copying { round: index };
                    reindex.aborted_count = reindex.aborted_count.saturating_add(1);
                }
            }
            ReindexCommand::Cancel(target) => self.cancel_reindex(target),
            ReindexCommand::Fail(target, cause) => {
                let mut reindexes = self.reindexes.iter();
                if let Some((name, _)) = reindexes.find(|(_, it)| it.target == target && it.phase != Phase::Retiring) {
                    self.reindex_errors.insert(name.clone(), cause);
                }
                self.cancel_reindex(target);
            }
            ReindexCommand::RepeatSwitch { target, import_indexes, source_histories } => {
                if let Some(reindex) = self.find_reindex_mut(target).filter(|it| it.phase != Phase::Retiring) {
                    reindex.source_histories.extend(source_histories);
                    reindex.keyless_shards.clear();
                    // A recovered shard keeps an index of its earlier epoch, which refuses the source's tokens.
                    let pairs = reindex.import_indexes.iter_mut().zip(import_indexes);
                    pairs
                        .filter(|(last, index)| get_epoch(**last) == get_epoch(*index))
                        .for_each(|(last, index)| *last = index);
                    self.switch_generations(target);
                    self.reindexes.retain(|_, reindex| reindex.target != target);
                }
            }
            ReindexCommand::RestoreGeneration { source, target } => return self.restore_generation(source, target),
            ReindexCommand::DropAncestor(id) => {
                let mut ancestors = self.lineages.values().flat_map(|lineage| &lineage.ancestors);
                if ancestors.any(|ancestor| ancestor.id == id)
                    && self.reindexes.values().all(|reindex| reindex.source != id)
                {
                    self.mark_dropping(|generation| generation.id == id);
                }
            }
        }
        Outcome::Done
    }

    /// Returns the current generation of the collection that has or had the generation `id`, unless it is being dropped.
    pub fn find_successor(&self, id: CollectionId) -> Option<&Collection> {
        let has_id = |collection: &&Collection| {
            let lineage = self.lineages.get(&collection.name);
            collection.id == id || lineage.is_some_and(|it| it.ancestors.iter().any(|ancestor| ancestor.id == id))
        };
        self.collections.keys().filter_map(|key| self.find_live_collection(key)).find(has_id)
    }

    /// Marks every generation of the collection that has or had the generation `id` as dropping.
    pub(crate) fn begin_drop(&mut self, id: CollectionId) {
        let current_id = self.find_successor(id).map_or(id, |collection| collection.id);
        self.cancel_restore_targets(|_, target| target.generation == current_id);
        let Some(name) = self.find_successor(id).map(|collection| collection.name.clone()) else { return };
        self.record_dropped_generations(&name);
        self.aliases.retain(|_, target| *target != name);
        self.retain_alias_moves(|_, target| target != name);
        self.synonyms.remove_collection(&name);
        self.lineages.remove(&name);
        self.reindex_errors.remove(&name);
        self.restores.remove(&name);
        self.roles.remove(&name);
        self.reindexes.remove(&name);
        self.mark_dropping(|generation| generation.name == name);
    }

    /// A forced recovery loses entries that the other generation's state may depend on.
    pub(crate) fn detect_recovered_reindexes(&mut self) {
        let has_recovered = |reindex: &&Arc<Reindex>| self.is_job_invalidated(reindex.as_ref());
        let targets = Vec::from_iter(self.reindexes.values().filter(has_recovered).map(|it| it.target));
        targets.into_iter().for_each(|target| self.require_restart(target));
    }

    fn require_restart(&mut self, target: CollectionId) {
        if let Some(reindex) = self.find_reindex_mut(target).filter(|reindex| reindex.phase != Phase::Retiring) {
            reindex.needs_restart = true;
        }
    }

    fn find_reindex_mut(&mut self, target: CollectionId) -> Option<&mut Reindex> {
        self.reindexes.values_mut().find(|reindex| reindex.target == target).map(Arc::make_mut)
    }

    /// Skips the generations that an earlier drop has retained, which may have the name of a later collection.
    pub(crate) fn mark_dropping(&mut self, is_match: impl Fn(&Collection) -> bool) {
        let ids = Vec::from_iter(
            self.collections.values().filter(|it| is_match(it) && !self.is_retained(it)).map(|it| it.id),
        );
        for generation in self.collections.values_mut().filter(|generation| ids.contains(&generation.id)) {
            Arc::make_mut(generation).is_dropping = true;
        }
    }

    fn cancel_reindex(&mut self, target: CollectionId) {
        if let Some(reindex) = self.find_reindex(target).filter(|reindex| reindex.phase != Phase::Retiring).cloned() {
            self.reindexes.retain(|_, reindex| reindex.target != target);
            self.cancel_job(&reindex);
        }
    }

    fn begin_reindex(
        &mut self,
        source: CollectionId,
        target: Collection,
        max_documents_per_second: Option<u32>,
        base_index: LogIndex,
        index: LogIndex,
    ) -> Outcome {
        let running = self.reindexes.get(&target.name);
        let source = self.find_live_collection(&target.name).filter(|found| found.id == source);
        let Some(source) = source.filter(|source| source.shards.iter().all(|it| it.get_epoch() < target.first_epoch))
        else {
            return Outcome::Outdated;
        };
        if running.is_some_and(|it| !it.needs_restart) || self.iter_splits(source.id).next().is_some() {
            return Outcome::Outdated;
        }
        let reindex = Reindex {
            source: source.id,
            target: target.id,
            phase: Phase::Copying { round: index },
            max_documents_per_second,
            shards: vec![None; source.shards.len()],
            source_epochs: source.list_epochs(),
            import_indexes: vec![target.first_epoch << EPOCH_SHIFT; target.shards.len()],
            aborted_count: 0,
            needs_restart: false,
            source_histories: BTreeMap::new(),
            keyless_shards: BTreeSet::new(),
            split_shards: (0..source.shards.len() as ShardId).filter(|&it| !source.shard_map.has_shard(it)).collect(),
        };
        let (name, failed_target) = (target.name.clone(), running.map(|reindex| reindex.target));
        if !self.begin_job(vec![target], base_index, index) {
            return Outcome::Outdated;
        }
        failed_target.into_iter().for_each(|target| self.cancel_reindex(target));
        self.reindex_errors.remove(&name);
        self.reindexes.insert(name, Arc::new(reindex));
        Outcome::Done
    }

    fn restore_generation(&mut self, source: CollectionId, target: Collection) -> Outcome {
        // Lower groups count as dropped, so their replicas may be gone.
        if target.first_group < self.next_group
            || self.find_live_collection(&target.name).is_none_or(|live| live.id != source)
        {
            return Outcome::Outdated;
        }
        // Nothing shows at which indexes the imports ended, so no token of an earlier generation stays valid.
        self.lineages.remove(&target.name);
        self.reindexes.remove(&target.name);
        self.mark_dropping(|generation| generation.name == target.name);
        self.replace_generation(Arc::new(target));
        Outcome::Done
    }

    fn record_progress(&mut self, report: ProgressReport) {
        let ProgressReport { target, shard, progress, import_indexes, history, is_keyless } = report;
        let Some(first_epoch) = self.find_generation(target).map(|target| target.first_epoch) else { return };
        let Some(reindex) = self.find_reindex_mut(target) else { return };
        let (Some(stored), Some(&source_epoch)) =
            (reindex.shards.get_mut(shard as usize), reindex.source_epochs.get(shard as usize))
        else {
            return;
        };
        let is_usable = |progress: &ShardProgress| {
            get_epoch(progress.start_index) == source_epoch
                && import_indexes.iter().all(|&(_, index)| get_epoch(index) == first_epoch)
        };
        let Some(mut progress) = progress.filter(is_usable) else { return self.require_restart(target) };
        if progress.finished_phase == Some(reindex.phase) && history != History::default() {
            reindex.source_histories.insert(shard, history);
        }
        if progress.finished_phase == Some(reindex.phase) && matches!(reindex.phase, Phase::Freezing { .. }) {
            reindex.keyless_shards.remove(&shard);
            reindex.keyless_shards.extend(is_keyless.then_some(shard));
        }
        // All leaders of a shard follow the feed of the first report, which has every deletion of a copied document.
        if let Some(stored) = stored {
            if stored.start_index != progress.start_index {
                return;
            }
            if !matches!(reindex.phase, Phase::Copying { .. }) && stored.finished_phase == Some(reindex.phase) {
                progress.finished_phase = stored.finished_phase;
            }
        }
        *stored = Some(progress);
        for (shard, index) in import_indexes {
            reindex.import_indexes.get_mut(shard as usize).into_iter().for_each(|last| *last = index.max(*last));
        }
        match reindex.phase {
            Phase::Freezing { .. } if reindex.is_phase_finished() => self.switch_generations(target),
            Phase::Retiring if reindex.is_phase_finished() => {
                self.reindexes.retain(|_, reindex| reindex.target != target);
            }
            _ => {}
        }
    }

    fn switch_generations(&mut self, target: CollectionId) {
        let Some(name) = self.find_generation(target).map(|target| target.name.clone()) else { return };
        let Some(mut reindex) = self.reindexes.remove(&name).map(Arc::unwrap_or_clone) else { return };
        let source = self.find_generation(reindex.source);
        let shard_map = source.map(|it| ShardMap::clone(&it.shard_map).with_first_group(0));
        let shard_map = shard_map.unwrap_or_else(|| ShardMap::create_hashed(reindex.shards.len() as u32)).into();
        self.publish_job(&reindex);
        reindex.phase = Phase::Retiring;
        let lineage = Arc::make_mut(self.lineages.entry(name.clone()).or_default());
        let (epochs, histories) = (reindex.source_epochs.clone(), std::mem::take(&mut reindex.source_histories));
        let keyless_shards = std::mem::take(&mut reindex.keyless_shards);
        lineage.add_ancestor(ReplacedGeneration { id: reindex.source, epochs, histories, shard_map, keyless_shards });
        lineage.import_indexes = reindex.import_indexes.clone();
        self.reindexes.insert(name, Arc::new(reindex));
    }
}
