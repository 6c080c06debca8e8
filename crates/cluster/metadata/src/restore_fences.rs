//! The restore jobs that are ending.
//!
//! A node resolves a job's name once, and then commits the parts of a bulk request for up to its timeout. So the entry
//! that takes a surviving collection out of a job records a fence, which stays until each shard has committed it.

use std::collections::BTreeMap;

use raftsearch_model::{CollectionId, LogIndex, RestoreJobStatus, RestoreSelection, RestoreTargetState};
use serde::{Deserialize, Serialize};

use crate::ClusterState;

/// Collections whose shards do not yet refuse the writes of a job that they have left.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestoreFence {
    /// The index of the entry that took them out of the job.
    pub index: LogIndex,
    /// The job's id.
    pub job_id: String,
    pub(crate) backup: String,
    pub(crate) selection: RestoreSelection,
    /// The generation that each of the job's names stood for.
    pub generations: BTreeMap<String, CollectionId>,
}

impl ClusterState {
    /// Returns the fences of the job `id` that some shard may lack.
    pub fn iter_restore_fences(&self, id: &str) -> impl Iterator<Item = &RestoreFence> {
        self.restore_fences.iter().filter(move |fence| fence.job_id == id)
    }

    /// Returns the status of each job of which only fences remain.
    pub(crate) fn list_ending_jobs(&self) -> impl Iterator<Item = RestoreJobStatus> {
        let mut jobs = BTreeMap::new();
        for fence in self.restore_fences.iter().filter(|fence| !self.restore_jobs.contains_key(&fence.job_id)) {
            let job = jobs.entry(&fence.job_id).or_insert_with(|| RestoreJobStatus {
                id: fence.job_id.clone(),
                backup: fence.backup.clone(),
                selection: fence.selection.clone(),
                collections: BTreeMap::new(),
                is_ending: true,
            });
            job.collections.extend(fence.generations.keys().map(|name| (name.clone(), RestoreTargetState::Merging)));
        }
        jobs.into_values()
    }
}
