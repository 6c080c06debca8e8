//! Disk identity, cluster bootstrap and rollback detection.
#![allow(unused, missing_docs)]
use bytes::Bytes;
use raftsearch_runtime::Runtime;
use raftsearch_transport::{NodeId, Transport};
use raftsearch_wal::*;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

/// Random, never 0.
pub type DiskId = u64;
pub type ClusterId = u64;
pub const WATERMARK_BYTES: usize = 24;
/// The WAL record kind that this crate uses. It is never among the replayed records.
pub const RESERVED_RECORD_KIND: u8 = 255;

#[derive(Clone, Debug, Default)]
pub struct RecoveryConfig {
    pub node_id: NodeId,
    pub data_directory: PathBuf,
    pub listen_address: String,
    /// Default: this node's entry of `initial_cluster`, else `listen_address`.
    pub advertise_address: Option<String>,
    pub initial_cluster: BTreeMap<NodeId, String>,
    pub join_addresses: Vec<String>,
    pub wal: WalConfig,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Founder {
    pub disk_id: DiskId,
    pub address: String,
}
/// Equal on every node of a cluster, forever.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Genesis {
    pub cluster_id: ClusterId,
    pub founders: BTreeMap<NodeId, Founder>,
}

#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error(transparent)]
    Wal(#[from] WalError),
}

pub struct Startup {}
impl Startup {
    /// Locks the directory, replays the WAL and listens. Does not wait for peers.
    pub async fn open(runtime: Runtime, config: RecoveryConfig) -> Result<Self, RecoveryError> {
        todo!()
    }
    pub fn get_transport(&self) -> &Transport {
        todo!()
    }
    /// Waits until the cluster is founded or joined and peers have checked this disk. Returns the replayed records
    /// (none on a new disk id). Dropping the future shuts everything down.
    pub async fn finish(self) -> Result<(Recovery, Vec<Record>), RecoveryError> {
        todo!()
    }
}

/// Cloning is cheap. The disk id and the genesis never change.
#[derive(Clone)]
pub struct Recovery {}
impl Recovery {
    pub fn get_disk_id(&self) -> DiskId {
        todo!()
    }
    pub fn get_genesis(&self) -> &Genesis {
        todo!()
    }
    pub fn get_advertise_address(&self) -> &str {
        todo!()
    }
    /// An existing directory that belongs to this disk id. Keep all replicas' files under it.
    pub fn get_directory(&self) -> &Path {
        todo!()
    }
    pub fn get_transport(&self) -> &Transport {
        todo!()
    }
    pub fn get_log(&self) -> &Log {
        todo!()
    }
    /// The disk id of `peer` at its last handshake with this process. It stays while the peer is down.
    pub fn get_peer_disk_id(&self, peer: NodeId) -> Option<DiskId> {
        todo!()
    }
    pub fn list_verified_peers(&self) -> Vec<(NodeId, DiskId)> {
        todo!()
    }
    /// `listener` runs after each handshake with a new process of a peer. It must not block.
    pub fn subscribe(&self, listener: impl Fn(NodeId, DiskId) + Send + Sync + 'static) {
        todo!()
    }
    /// The bytes to put in each Raft frame to `peer`, created when the frame is sent. `None`: send nothing.
    pub fn create_watermark(&self, peer: NodeId) -> Option<[u8; WATERMARK_BYTES]> {
        todo!()
    }
    /// Records the watermark of a Raft frame and returns the sender's disk id. `None`: drop the frame.
    pub fn accept_watermark(&self, peer: NodeId, watermark: &[u8; WATERMARK_BYTES]) -> Option<DiskId> {
        todo!()
    }
    /// Introduces a member that the metadata group lists. Cheap if it is known.
    pub fn add_peer(&self, peer: NodeId, address: &str) {
        todo!()
    }
    /// Stops dialing a node that left the cluster.
    pub fn remove_peer(&self, peer: NodeId) {
        todo!()
    }
    /// Completes when late evidence of a rollback has stopped all peer traffic. The process must stop serving and
    /// start again; it then gets a new disk id.
    pub async fn wait_until_disk_rejected(&self) {
        todo!()
    }
    /// Closes the transport, saves the watermarks and unlocks the directory.
    pub async fn shutdown(&self) {
        todo!()
    }
}

/// The node's WAL. Cloning is cheap.
#[derive(Clone)]
pub struct Log {}
impl Log {
    /// Starts one write and one fdatasync on `Pool::Log`; returns one location per record. Keep one append in flight.
    /// Any error but a full disk aborts the process.
    pub fn append(&self, batch: Batch) -> impl Future<Output = Result<Vec<RecordLocation>, DiskFull>> + Send + use<> {
        async { todo!() }
    }
    /// Reads and verifies a record's payload. Blocks: call it in a job of `Pool::Disk`.
    pub fn read_record(&self, location: RecordLocation) -> Result<Bytes, WalError> {
        todo!()
    }
    /// Recycles, in the background, the segments that hold only records below `sequence`. Cheap if there is none.
    /// Records below `sequence` may still be replayed; replay always yields a suffix of the log.
    pub fn release_below(&self, sequence: Sequence) {
        todo!()
    }
    /// Oldest first; the last one is being written.
    pub fn list_segments(&self) -> Vec<SegmentInfo> {
        todo!()
    }
    pub fn get_byte_count(&self) -> u64 {
        todo!()
    }
    /// The last durable record, or 0.
    pub fn get_synced_sequence(&self) -> Sequence {
        todo!()
    }
    /// True while space is low or appends fail: refuse proposals. Small appends (votes) usually still succeed.
    pub fn is_disk_full(&self) -> bool {
        todo!()
    }
}
