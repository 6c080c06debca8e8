//! Drives many Raft groups over one WAL and one transport.
#![allow(unused, missing_docs)]

mod configuration;
mod error;
mod state_machine;
mod tuning;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use raftsearch_model::{LogIndex, NodeId};
use raftsearch_recovery::Recovery;
use raftsearch_runtime::Runtime;
use raftsearch_transport::Transport;
use serde::{Deserialize, Serialize};

pub use configuration::{Configuration, Member, Target};
pub use error::{ClosedError, ProposeError, ReadError};
pub use raftsearch_recovery::{DiskId, Genesis};
pub use state_machine::{Checkpoint, Pressure, Reader, StateMachine, StateMachineFactory};
pub use tuning::Tuning;

/// A replica's id within its group. It is never 0 and never reused.
pub type ReplicaId = u64;

/// The largest entry that can be proposed.
pub const MAX_ENTRY_BYTES: usize = 64 << 20;

/// A Raft group's id. It is never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u64);

impl GroupId {
    /// The metadata group.
    pub const METADATA: Self = Self(0);
}

impl std::fmt::Display for GroupId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Clone, Debug, Default)]
pub struct MultiRaftConfig {
    pub node_id: NodeId,
    pub data_directory: PathBuf,
    pub listen_address: String,
    pub advertise_address: Option<String>,
    pub initial_cluster: BTreeMap<NodeId, String>,
    pub join_addresses: Vec<String>,
    pub tuning: Tuning,
}

/// A node that has locked its directory and listens, but has not joined its cluster yet.
pub struct Startup {}
impl Startup {
    /// Locks the data directory, replays the WAL and listens. It does not wait for peers.
    pub async fn open(runtime: Runtime, config: MultiRaftConfig) -> anyhow::Result<Self> {
        todo!()
    }
    pub fn get_transport(&self) -> &Transport {
        todo!()
    }
    /// Waits until the cluster is founded or joined, then starts the replicas that are on the disk.
    pub async fn finish(self, factory: Arc<dyn StateMachineFactory>) -> anyhow::Result<MultiRaft> {
        todo!()
    }
}

/// All replicas of one node. Cloning is cheap.
#[derive(Clone)]
pub struct MultiRaft {}
impl MultiRaft {
    /// `Startup::open` followed by `Startup::finish`.
    pub async fn start(
        runtime: Runtime,
        config: MultiRaftConfig,
        factory: Arc<dyn StateMachineFactory>,
    ) -> anyhow::Result<Self> {
        todo!()
    }
    pub fn get_node_id(&self) -> NodeId {
        todo!()
    }
    pub fn get_transport(&self) -> &Transport {
        todo!()
    }
    /// Gives the genesis, disk ids, `add_peer`, `remove_peer` and `wait_until_disk_rejected`.
    pub fn get_recovery(&self) -> &Recovery {
        todo!()
    }
    /// True for this node, and for a connected peer whose heartbeats arrive. Lock-free.
    pub fn is_node_alive(&self, node: NodeId) -> bool {
        todo!()
    }
    /// Enqueues the creation. Idempotent; does nothing unless this disk is among `members`, or after a destruction.
    pub fn create_group(
        &self,
        group: GroupId,
        descriptor: Bytes,
        members: &[(NodeId, DiskId)],
        preferred_leader: Option<NodeId>,
    ) {
        todo!()
    }
    /// Enqueues the permanent removal of the local replica and its files.
    pub fn destroy_group(&self, group: GroupId) {
        todo!()
    }
    /// Call it on every node that holds a replica, again after a restart and when a replica appears.
    pub fn set_target(&self, group: GroupId, target: Target) {
        todo!()
    }
    pub fn list_groups(&self) -> Vec<GroupId> {
        todo!()
    }
    /// Lock-free. A handle may be cached until `is_closed()`; a snapshot replaces the handle.
    pub fn get_replica(&self, group: GroupId) -> Option<Arc<ReplicaHandle>> {
        todo!()
    }
    pub fn subscribe(&self) -> Subscription {
        todo!()
    }
    /// Transfers leaderships, then stops everything and unlocks the directory.
    pub async fn shutdown(&self) {
        todo!()
    }
}

/// The changes since the last call, coalesced.
#[derive(Debug, Default)]
pub struct Changes {
    /// Groups whose replica was added, replaced or removed, or changed its leader, configuration, readiness or quorum contact.
    pub groups: std::collections::BTreeSet<GroupId>,
    /// Whether some node's liveness changed.
    pub has_liveness_changed: bool,
}
pub struct Subscription {}
impl Subscription {
    /// Waits for at least one change. Dropping the future loses nothing.
    pub async fn wait_for_changes(&mut self) -> Changes {
        todo!()
    }
}

/// A committed and published proposal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied {
    pub index: LogIndex,
    pub output: Bytes,
}

/// What a voter reports along with its tail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TailSummary {
    pub replica: ReplicaId,
    /// The index of the newest configuration entry, applied or in the tail.
    pub configuration_index: LogIndex,
    /// The index and term of the last entry of the log.
    pub last_index: LogIndex,
    pub last_term: u64,
}

pub struct ReplicaHandle {}
impl ReplicaHandle {
    pub fn get_group(&self) -> GroupId {
        todo!()
    }
    pub fn get_replica_id(&self) -> ReplicaId {
        todo!()
    }
    pub fn get_descriptor(&self) -> &Bytes {
        todo!()
    }
    /// `None` until the state machine is open; always `Some` once `is_ready()` or `wait_until_applied` succeeded. It never changes.
    pub fn get_reader(&self) -> Option<&Reader> {
        todo!()
    }
    pub fn get_leader(&self) -> Option<NodeId> {
        todo!()
    }
    pub fn is_leader(&self) -> bool {
        todo!()
    }
    pub fn get_applied_index(&self) -> LogIndex {
        todo!()
    }
    pub fn get_commit_index(&self) -> LogIndex {
        todo!()
    }
    pub fn is_ready(&self) -> bool {
        todo!()
    }
    pub fn has_quorum_contact(&self) -> bool {
        todo!()
    }
    pub fn is_closed(&self) -> bool {
        todo!()
    }
    pub fn get_configuration(&self) -> Arc<Configuration> {
        todo!()
    }
    pub async fn wait_until_applied(&self, index: LogIndex) -> Result<(), ClosedError> {
        todo!()
    }
    /// Waits until the applied entry has at least `index` or a term above `term`.
    pub async fn wait_until_barrier(&self, term: u64, index: LogIndex) -> Result<(), ClosedError> {
        todo!()
    }
    /// Enqueues at once, before the future is polled. Dropping the future leaves the outcome unknown.
    pub fn propose(&self, data: Bytes) -> impl Future<Output = Result<Applied, ProposeError>> + Send + use<> {
        async { todo!() }
    }
    /// Returns an index that covers every write acknowledged before the call. The caller waits until it is applied.
    pub fn read_index(&self) -> impl Future<Output = Result<LogIndex, ReadError>> + Send + use<> {
        async { todo!() }
    }
    pub fn report_corruption(&self) {
        todo!()
    }
    /// Take the state machine's view AFTER this call: an entry leaves the tail only once it is published. `None`: abstain.
    pub fn inspect_tail(&self, visit: impl FnMut(LogIndex, &Bytes)) -> Option<TailSummary> {
        todo!()
    }
}
