//! Answers the requests of coordinators from the local replicas, and maintains those replicas.

mod background;
mod batch;
mod changes;
mod confirm;
mod copy_pacing;
mod deleted_parents;
mod describe;
mod export;
mod leader;
mod metering;
mod pins;
mod probe;
mod purge;
mod replies;
mod retention;
mod search;
mod text_scan;
mod verdict_caches;
mod views;

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use parking_lot::Mutex;
use raftsearch_admission::{ExecutionError, PageLimiter, SearchExecutor, WriteQuotas};
use raftsearch_context::{Catalog, LocalReplica, LocalReplicas, MemberContext};
use raftsearch_coordinator::protocol::{Failure, Request, Response};
use raftsearch_metadata::ClusterState;
use raftsearch_model::ShardId;
use raftsearch_multiraft::{GroupId, MultiRaft, ReplicaHandle};
use raftsearch_runtime::{HashMap, Instant, MemoryUse, Runtime};
use raftsearch_shard::Stamper;
use tokio::sync::Semaphore;

pub use self::background::{remove_redundant_quarantines, run_maintenance};
use self::batch::MeanRunTime;
pub use self::copy_pacing::CopyPacing;
use self::deleted_parents::DeletedParents;
use self::export::ExportTable;
use self::metering::SearchMeter;
use self::pins::PinTable;
pub use self::replies::{MAX_INLINE_RESPONSE_BYTES, ReplyRoute};
use crate::replies::ReplyLocks;
use crate::verdict_caches::VerdictCaches;

/// Where a request comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    /// This node's coordinator.
    Local,
    /// A peer.
    Remote,
}

/// Answers requests from the replicas of one node.
pub struct Service {
    /// The outside world.
    pub runtime: Runtime,
    /// The node's Raft groups.
    pub multiraft: MultiRaft,
    pins: Arc<PinTable>,
    exports: ExportTable,
    verdict_caches: Arc<VerdictCaches>,
    /// Limits the pages of exports that are read for peers.
    export_limiter: PageLimiter,
    /// Limits the digests that are computed at once, so that builds keep half of their threads.
    digest_permits: Arc<Semaphore>,
    deleted_parents: DeletedParents,
    reply_locks: ReplyLocks,
    stamper: Stamper,
    /// The local replicas, by collection.
    pub catalog: Arc<Catalog>,
    /// Runs the steps of searches.
    pub executor: SearchExecutor,
    /// How many search calls have arrived.
    pub search_call_count: AtomicU64,
    mean_run_time: MeanRunTime,
    search_meter: SearchMeter,
    core_count: usize,
    write_quotas: WriteQuotas,
    /// The limits that reindexes put on bulk writes.
    pub copy_pacing: CopyPacing,
    start_time: Instant,
    /// The owner of this service, through which a purge reaches the metadata leader.
    pub member: OnceLock<Weak<MemberContext>>,
    /// The metadata that a peer has reported, while it is newer than that of `catalog`.
    pub peer_state: ArcSwapOption<ClusterState>,
    /// The replicas that have finished the rewrites of a purge whose final round has yet to come.
    rewritten_replicas: Mutex<HashMap<GroupId, Weak<ReplicaHandle>>>,
}

/// The collection of a request was dropped.
struct DroppedError;

impl From<DroppedError> for Failure {
    fn from(_: DroppedError) -> Self {
        Self::Dropped
    }
}

/// Returns the local replica of `shard`. It fails if the node has none because `shard` has been split, as that replica would.
fn find_requested_replica(replicas: &LocalReplicas, shard: ShardId) -> Result<Option<&LocalReplica>, DroppedError> {
    match replicas.find_replica(shard).filter(|replica| !replica.handle.is_closed()) {
        None if replicas.is_split(shard) => Err(DroppedError),
        replica => Ok(replica),
    }
}

/// Returns the response to a call whose step was refused or interrupted.
fn describe_execution_error(error: ExecutionError) -> Response {
    convert_execution_error(error).into()
}

fn convert_execution_error(error: ExecutionError) -> Failure {
    match error {
        // The coordinator's own deadline tells these apart.
        ExecutionError::Overloaded | ExecutionError::Deadline => Failure::Overloaded,
        ExecutionError::MemoryLimit => Failure::TooLarge,
    }
}

impl Service {
    /// Creates the service. Purges also need [`Service::member`] to be set.
    pub fn new(runtime: Runtime, multiraft: MultiRaft, catalog: Arc<Catalog>, executor: SearchExecutor) -> Self {
        Self {
            pins: PinTable::new(&runtime),
            exports: ExportTable::default(),
            verdict_caches: Arc::new(VerdictCaches::new(&runtime)),
            export_limiter: PageLimiter::new(runtime.clone(), MemoryUse::Searches),
            digest_permits: Arc::new(Semaphore::new(runtime.tasks.get_parallelism().div_ceil(2))),
            deleted_parents: DeletedParents::default(),
            reply_locks: ReplyLocks::default(),
            stamper: Stamper::new(&runtime),
            executor,
            write_quotas: WriteQuotas::default(),
            copy_pacing: CopyPacing::default(),
            start_time: runtime.now(),
            search_call_count: AtomicU64::new(0),
            mean_run_time: MeanRunTime::default(),
            search_meter: SearchMeter::default(),
            core_count: runtime.tasks.get_parallelism(),
            member: OnceLock::new(),
            peer_state: ArcSwapOption::empty(),
            rewritten_replicas: Mutex::default(),
            runtime,
            multiraft,
            catalog,
        }
    }

    /// Answers `request`, or reports in the response why it cannot by `deadline`.
    pub async fn handle_request(&self, request: Request, origin: Origin, deadline: Instant) -> Response {
        // The futures are boxed, because each call would otherwise copy the largest of them.
        let response = match request {
            Request::MeasureDelay => {
                let slot = self.executor.acquire_batch_slot(deadline).await;
                Ok(slot.map_or_else(describe_execution_error, |_| Response::MeasureDelay))
            }
            Request::Probe(call) => Ok(self.answer_probe(&call)),
            Request::ReadIndexes(groups) => Ok(Box::pin(self.list_read_indexes(groups, deadline)).await),
            Request::Leader { group, action } => {
                Box::pin(self.handle_leader_request(GroupId(group), action, deadline)).await
            }
            Request::Purge { collection, indexes, is_final } => {
                let response = Box::pin(self.purge_replicas(collection, &indexes, is_final, deadline)).await;
                // A shutdown fails the steps of a purge, so the coordinator has to ask again after the restart.
                Ok(if self.multiraft.is_stopping() { Response::Overloaded } else { response })
            }
            Request::Export(call) => Box::pin(self.export_page(call, origin, deadline)).await,
            Request::Changes(call) => Box::pin(self.read_changes(call, deadline)).await,
            Request::ChangesWithHistory(call, index) => {
                Box::pin(self.read_changes_with_history(call, index, deadline)).await
            }
            Request::DeletedVersions { collection, shard, minimum_index, after } => {
                Box::pin(self.list_deleted_versions(collection, shard, minimum_index, after, deadline)).await
            }
            Request::Page { collection, shard, minimum_index, query } => {
                let read = move |reader: &raftsearch_shard::ShardReader| reader.read_page(&query);
                Box::pin(self.read_replica(collection, shard, minimum_index, deadline, read)).await.map(Response::Page)
            }
            Request::TextScan(call) => Box::pin(self.scan_text(call, deadline)).await,
            Request::Describe { collection, with_digest } => {
                Box::pin(self.describe_replicas(collection, None, with_digest)).await
            }
            Request::DescribeShards { collection, shards } => {
                Box::pin(self.describe_replicas(collection, Some(shards), false)).await
            }
            Request::ListSplits { collection, min_shard } => Ok(self.list_splits(collection, min_shard)),
            Request::Search(_) | Request::Confirm(_) => unreachable!("the calls of searches go to `answer_call`"),
            // The coordinator answers these, except the forwarded searches of cluster version 3, which their sender then runs.
            Request::Forward(_)
            | Request::ForwardAfter(..)
            | Request::ForwardAtVersion(..)
            | Request::ForwardWithDelays { .. }
            | Request::FindGrouping(_)
            | Request::Relay { .. } => Ok(Response::Overloaded),
        };
        response.unwrap_or(Response::Dropped)
    }

    /// Waits briefly until this node learns of the switch of a reindex, which the caller's coordinator has seen.
    async fn wait_for_switch(&self, collection: u64, deadline: Instant) -> Result<Arc<LocalReplicas>, DroppedError> {
        const TIMEOUT: Duration = Duration::from_millis(50);
        let deadline = deadline.min(self.runtime.now() + TIMEOUT);
        loop {
            let replacement = self.catalog.replaced.listen();
            let replicas = self.get_replicas(collection)?;
            if !replicas.is_importing || self.runtime.timeout_at(deadline, replacement).await.is_err() {
                return Ok(replicas);
            }
        }
    }

    /// Returns whether metadata that this node has yet to apply has dropped `group`. A replica that a forced recovery has
    /// replaced never receives the shard's final entry.
    fn is_dropped_by_peer(&self, group: GroupId) -> bool {
        self.peer_state.load().as_ref().is_some_and(|state| state.is_group_dropped(group))
    }

    /// Returns the local replicas of the collection whose first group is `collection`. There are none if this node has
    /// not learned of the collection yet.
    fn get_replicas(&self, collection: u64) -> Result<Arc<LocalReplicas>, DroppedError> {
        let snapshot = self.catalog.snapshot.load();
        match snapshot.entries.get(&collection) {
            _ if self.is_dropped_by_peer(GroupId(collection)) => Err(DroppedError),
            Some(entry) => Ok(entry.replicas.load_full()),
            None if snapshot.state.is_group_dropped(GroupId(collection)) => Err(DroppedError),
            None => Ok(Arc::default()),
        }
    }
}
