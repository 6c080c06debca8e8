//! What all parts of a cluster member share: its settings, its copy of the metadata, and its way to the metadata leader.

mod catalog;
mod config;
mod early_routes;
mod health;
mod loads;
mod metadata_client;
mod read_index;
mod replica_memory;
mod split_readiness;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use raftsearch_admission::Admission;
use raftsearch_coordinator::{Coordinator, GroupRoute};
use raftsearch_metadata::ClusterState;
use raftsearch_model::{FormatVersion, LogIndex};
use raftsearch_multiraft::MultiRaft;
use raftsearch_runtime::Runtime;

pub use crate::catalog::*;
pub use crate::config::{NodeConfig, Tuning};
pub use crate::early_routes::{EarlyRoutes, create_split_route};
pub use crate::read_index::{create_document_probe, fetch_read_index};
pub use crate::replica_memory::{check_replica_memory, check_replica_share};
pub use crate::split_readiness::{SplitPreparations, combine_split_refusals};

/// How long a background task waits for one proposal.
pub const PROPOSAL_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);

/// The shared state of a node that has founded or joined its cluster.
pub struct MemberContext {
    /// The outside world.
    pub runtime: Runtime,
    /// The node's settings.
    pub config: NodeConfig,
    /// The node's Raft groups.
    pub multiraft: MultiRaft,
    /// The applied metadata, with routes and local replicas.
    pub catalog: Arc<Catalog>,
    /// Sends requests to shards.
    pub coordinator: Coordinator,
    /// Where the metadata group is.
    pub metadata_route: GroupRoute,
    /// Admits or refuses clients' requests.
    pub admission: Admission,
    /// How far this node is with the splits that have begun.
    pub split_preparations: SplitPreparations,
    /// Whether the local metadata differs from a voter's, and no majority confirms either.
    pub is_metadata_disputed: AtomicBool,
    /// The metadata before its first entry, which stands in until the local replica has more.
    pub initial_state: Arc<ClusterState>,
    /// The commit index of the local metadata at the start. It covers every change that this node has acknowledged.
    pub replay_index: LogIndex,
}

impl MemberContext {
    /// Returns whether the cluster is known to have reached [`FormatVersion::OLDEST_SERVED`].
    pub fn serves_clients(&self) -> bool {
        self.catalog.get_cluster_version() >= FormatVersion::OLDEST_SERVED
    }

    /// Returns whether a local replica answers no search until the upgrade has rewritten its segments.
    pub fn has_unsearchable_segments(&self) -> bool {
        let mut replicas = self.catalog.list_local_replicas().into_iter();
        replicas.any(|it| it.is_ready() && !it.reader.is_dropped() && it.reader.get_view().has_unsearchable_segments())
    }
}
