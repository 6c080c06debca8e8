//! The state machine of every long operation that fills hidden shards and then publishes them: a reindex or a restore.
//!
//! | Transition | Effect |
//! |---|---|
//! | Begin | Creates the hidden generations, unless the plan is outdated |
//! | Invalidate | A forced recovery changes the epoch of a shard that the job depends on. The job must begin again |
//! | Publish | Gives each hidden generation its name, in one entry |
//! | Cancel | Drops the hidden generations |
//!
//! Each kind of job stores its own progress, decides when its work is complete, and describes itself as a [`Job`].

use std::sync::Arc;

use raftsearch_model::{CollectionId, LogIndex};

use crate::{ClusterState, Collection, ShardPlacement};

/// The generations that a job concerns.
pub(crate) trait Job {
    /// Returns the generations that the job has created and not published.
    fn list_hidden_generations(&self) -> Vec<CollectionId>;

    /// Returns each generation whose logs the job's work depends on, with the recovery epochs of its shards at the start.
    fn list_expected_epochs(&self, state: &ClusterState) -> Vec<(CollectionId, Vec<u64>)>;
}

impl Collection {
    /// Returns the recovery epoch of each shard.
    pub(crate) fn list_epochs(&self) -> Vec<u64> {
        self.shards.iter().map(ShardPlacement::get_epoch).collect()
    }
}

/// Returns a key of [`ClusterState::collections`] that is no valid name. Reports of health and recovery show it.
pub(crate) fn format_hidden_key(generation: &Collection) -> String {
    format!("{} (generation {:016x})", generation.name, generation.id)
}

impl ClusterState {
    /// Creates `generations` as hidden, by the entry at `index`. Returns `false` and changes nothing if their plan, which
    /// was made on the state at `base_index`, is outdated.
    pub(crate) fn begin_job(&mut self, generations: Vec<Collection>, base_index: LogIndex, index: LogIndex) -> bool {
        if base_index < self.last_settings_index.max(self.last_drop_index)
            || !generations.iter().all(|generation| self.can_place(generation))
        {
            return false;
        }
        self.last_settings_index = index;
        for generation in generations {
            self.insert_collection(format_hidden_key(&generation), generation, index);
        }
        true
    }

    /// Returns whether a forced recovery may have lost work of `job`, as far as the shards have reported their epochs.
    pub(crate) fn is_job_invalidated(&self, job: &impl Job) -> bool {
        let mut expected = job.list_expected_epochs(self).into_iter();
        expected.any(|(id, epochs)| self.find_generation(id).is_some_and(|found| found.list_epochs() != epochs))
    }

    /// Gives each hidden generation of `job` its name.
    pub(crate) fn publish_job(&mut self, job: &impl Job) {
        for id in job.list_hidden_generations() {
            let hidden_key = self.find_generation(id).map(format_hidden_key);
            if let Some(generation) = hidden_key.and_then(|key| self.collections.remove(&key)) {
                self.replace_generation(generation);
            }
        }
    }

    /// Drops the hidden generations of `job`.
    pub(crate) fn cancel_job(&mut self, job: &impl Job) {
        let ids = job.list_hidden_generations();
        self.mark_dropping(|generation| ids.contains(&generation.id));
    }

    /// Gives `target` its name, and hides the generation that had it.
    pub(crate) fn replace_generation(&mut self, target: Arc<Collection>) {
        if let Some(source) = self.collections.insert(target.name.clone(), target.clone()) {
            self.redirect_restores(&source, &target);
            self.collections.insert(format_hidden_key(&source), source);
            self.remove_obsolete_splits();
        }
    }
}
