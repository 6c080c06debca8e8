//! A deterministic simulator of a whole cluster under faults.
//!
//! [`run_seed`] runs the production [`raftsearch_node::Node`] on simulated hosts. The seed chooses the cluster's shape,
//! its thresholds, the clients' requests, the faults and the order of all tasks, so a failure replays from its seed.
//! [`Cluster`] and [`Client`] also serve scripted scenarios.
//!
//! A run checks that:
//!
//! - the clients' history keeps every promise, according to the checker of `raftsearch-oracle`;
//! - replicas have equal digests at equal log indexes;
//! - no node panics, stops without a disk fault, or misses a deadline while it is scheduled;
//! - no node denies a created collection or serves a dropped one;
//! - once the faults stop, all replicas converge, drains finish, and every request succeeds through every node.
//!
//! Losses of disks may overlap. If they take a group's majority, the run ends with the check of the history.

mod causes;
mod client;
mod cluster;
mod cluster_rollback;
mod collections;
mod convergence;
mod counters;
mod deleting;
mod demoting;
mod faults;
mod following;
mod forced_recovery;
mod growth;
mod inspection;
mod majority_loss;
mod member;
mod merging;
mod options;
mod parents;
mod purging;
mod reindexing;
mod restoring;
mod run;
mod scenario;
mod sequences;
mod side_collections;
mod split_steps;
mod splitting;
mod upgrade;
mod votes;
mod workload;

use std::ops::RangeInclusive;
use std::time::Duration;

pub use client::Client;
pub use cluster::Cluster;
pub use counters::Counters;
pub use member::SimulatedNode;
pub use options::RunOptions;
pub use restoring::RestoreClient;
pub use run::{Report, run_reindex_seed, run_seed, run_seed_with, run_upgrade_and_reindex_seed, run_upgrade_seed};
pub use scenario::Scenario;
pub use split_steps::SplitStep;

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The name of the check that failed.
    pub check: String,
    /// What the check observed.
    pub message: String,
}

impl std::fmt::Display for Violation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "[{}] {}", self.check, self.message)
    }
}

/// Converts a range of milliseconds.
fn convert_millis(range: RangeInclusive<u64>) -> RangeInclusive<Duration> {
    Duration::from_millis(*range.start())..=Duration::from_millis(*range.end())
}
