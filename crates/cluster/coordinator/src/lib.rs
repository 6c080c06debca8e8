//! Routes writes and reads; scatters, hedges, merges, fuses, fetches and validates searches.
//!
//! The coordinator keeps no durable state and reaches every replica, local ones included, through [`Cluster`].
//!
//! Invariants:
//! - A write is reported as refused only if no attempt of it can have reached a log.
//! - A search takes each shard from exactly one view, and names every shard that it does not cover.
//! - Routes, leader hints, node health and time slots only decide whom to ask, and when. No answer depends on their being right.

mod attempts;
mod bulk;
mod changes;
mod children;
mod cover;
mod delays;
mod deleted_versions;
mod deletion;
mod export;
mod forward;
mod generation;
mod history;
mod leader;
mod page_groupings;
mod probes;
mod purge;
mod quantile;
mod read;
mod read_indexes;
mod roles;
mod rounds;
mod routes;
mod search;
mod shard_changes;
mod shared_rounds;
mod slots;
mod stages;
mod status;
mod synonyms;
mod timer;
mod version_3_cursors;
mod write;

use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use raftsearch_admission::{NodeHealth, PageLimiter, SearchExecutor};
use raftsearch_model::{CollectionId, FormatVersion, LogIndex, NodeId, ShardId};
use raftsearch_runtime::{BoxFuture, Instant, MemoryUse, Runtime, WorkBudget};

pub use children::EXPECTED_DERIVATION_TIME;
pub use deletion::{DeletionProgress, DeletionRecords};
pub use generation::{Generation, is_fenced};
pub use leader::{GroupRoute, LeaderFailure};
pub use probes::AppliedIndexes;
pub use purge::PurgeProgress;
pub use raftsearch_protocol::{self as protocol, ViewSet};
pub use roles::RoleView;
pub use routes::{CollectionRoutes, Placement};
pub use slots::SlotMode;
pub use stages::StageRecorder;
pub use write::{RequestKey, is_lookup_outdated};

use crate::protocol::{BatchCall, BatchEncoder, Reply, ReplyPart, Request, Response};

/// Why a call has no response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallError {
    /// The request certainly did not reach the node.
    NotSent,
    /// The request may have reached the node.
    NoResponse,
}

/// The coordinator's access to the nodes of its cluster.
pub trait Cluster: Send + Sync {
    /// Sends `request` to `node`, which may be this node, and waits for the response until `deadline`.
    fn call(&self, node: NodeId, request: Request, deadline: Instant) -> BoxFuture<'_, Result<Response, CallError>>;

    /// Sends `calls` to another node. The stream has one reply to each of them, and no timeout. Dropping it cancels the
    /// calls. A batch `is_slotted` if its searches share a time slot.
    fn send_batch(
        &self,
        node: NodeId,
        calls: Vec<BatchCall>,
        is_slotted: bool,
        encoder: &mut BatchEncoder,
    ) -> BoxStream<'static, ReplyPart>;

    /// Answers `call` from this node's replicas.
    fn answer_locally(&self, call: BatchCall) -> BoxFuture<'_, Reply>;

    /// Returns the applied index of this node's replica of each of `shards` that has one.
    fn list_applied_indexes(&self, collection: u64, shards: &[ShardId]) -> AppliedIndexes;

    /// Returns how many search requests this node's replicas have received, from any coordinator.
    fn count_search_calls(&self) -> u64;

    /// Returns a version that every member supports. It never falls.
    fn get_version(&self) -> FormatVersion;

    /// Returns the metadata index of the last change of synonyms that this node has applied.
    fn get_synonym_index(&self) -> LogIndex;

    /// Returns a metadata index through which every attempt to switch from the generation `id` was aborted, unless this node
    /// knows of one that was not.
    fn get_last_aborted_switch(&self, id: CollectionId) -> Option<LogIndex>;

    /// Returns this node's threads for searches.
    fn get_executor(&self) -> &SearchExecutor;

    /// Returns whether the failure detector considers `node` alive.
    fn is_node_alive(&self, node: NodeId) -> bool;

    /// Returns whether `node` is alive, but stores no entries, because its disk hangs.
    fn has_hung_disk(&self, node: NodeId) -> bool;

    /// Returns for how long `node` has been silent, if it is not alive but still connected, as in a short pause.
    fn get_silence_duration(&self, node: NodeId) -> Option<Duration>;

    /// Has the failure detector check `node` soon, because a call to it is late.
    fn probe_node(&self, node: NodeId);

    /// Returns whether this node has just resumed from a pause or an isolation, so that live nodes may look dead to it.
    fn is_resuming(&self) -> bool {
        false
    }

    /// Returns the leader of `group` according to this node's replica, if it has one.
    fn get_known_leader(&self, group: u64) -> Option<NodeId>;
}

/// The burst lets 512 requests retry every 20 ms during an election of 80 ms.
const MAX_RETRY_BURST: i64 = 512 * 4;
const RETRIES_PER_SECOND: u32 = 200;

/// One node's coordinator.
pub struct Coordinator {
    runtime: Runtime,
    cluster: Arc<dyn Cluster>,
    node_id: NodeId,
    /// Tells this process's write attempts apart from those of the node's earlier processes.
    session: u64,
    attempt_sequence: attempts::Sequence,
    health: Arc<NodeHealth>,
    rounds: Arc<rounds::Rounds>,
    tenant_latencies: raftsearch_admission::TenantLatencies,
    /// Keeps the backoff short for requests whose replicas have all failed.
    retry_budget: WorkBudget,
    slots: slots::TimeSlots,
    forwarding: forward::Forwarding,
    page_groupings: page_groupings::PageGroupings,
    synonym_cache: parking_lot::Mutex<synonyms::SynonymCache>,
    search_metrics: search::SearchMetrics,
    metadata_rounds: shared_rounds::SharedRounds<LogIndex>,
    export_limiter: PageLimiter,
    feed_permits: tokio::sync::Semaphore,
    read_permits: tokio::sync::Semaphore,
}

impl Coordinator {
    /// Creates the coordinator of node `node_id`.
    pub fn new(runtime: Runtime, cluster: Arc<dyn Cluster>, node_id: NodeId, slot_mode: SlotMode) -> Self {
        let health = Arc::new(NodeHealth::default());
        Self {
            rounds: rounds::Rounds::new(runtime.clone(), cluster.clone(), health.clone()),
            session: runtime.random.generate_u64(),
            retry_budget: WorkBudget::with_refill(MAX_RETRY_BURST, RETRIES_PER_SECOND, &runtime.clock),
            export_limiter: PageLimiter::new(runtime.clone(), MemoryUse::Requests),
            runtime,
            cluster,
            node_id,
            attempt_sequence: attempts::Sequence::default(),
            health,
            tenant_latencies: Default::default(),
            slots: slots::TimeSlots::new(slot_mode),
            forwarding: forward::Forwarding::new(),
            page_groupings: page_groupings::PageGroupings::new(),
            synonym_cache: Default::default(),
            search_metrics: search::SearchMetrics::new(),
            metadata_rounds: Default::default(),
            feed_permits: tokio::sync::Semaphore::new(changes::MAX_CONCURRENT_PAGES),
            read_permits: tokio::sync::Semaphore::new(read::MAX_CONCURRENT_NODE_READS),
        }
    }

    /// Returns the cluster version, which never falls. It costs one atomic load.
    pub fn get_cluster_version(&self) -> FormatVersion {
        self.cluster.get_version()
    }
}
