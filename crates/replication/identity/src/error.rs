//! Why a node cannot start.

use std::io;
use std::path::PathBuf;

use raftsearch_model::FormatVersion;
use raftsearch_transport::NodeId;
use raftsearch_wal::WalError;

use crate::ClusterId;

/// Why a node cannot start.
#[derive(Debug, thiserror::Error)]
pub enum IdentityError {
    /// The settings name no way into a cluster.
    #[error("node {node_id} is not in the initial cluster {initial_members:?} and has no address to join")]
    NotAnInitialMember {
        /// The configured id.
        node_id: NodeId,
        /// The ids of the initial cluster.
        initial_members: Vec<NodeId>,
    },
    /// The settings name no other node, but the cluster has members at these addresses.
    #[error(
        "the cluster has other members, but the settings name none, so this node would found a second cluster on an \
         empty directory; start it with --join {} instead of --initial-cluster",
        .0.join(",")
    )]
    StandaloneMember(Vec<String>),
    /// The directory cannot be adopted, because no member has used it, or its identity files are damaged.
    #[error("{0} is not the data directory of a cluster's member; an empty directory must exist, and needs --address")]
    NotAMember(PathBuf),
    /// The data directory is empty, and its volume could not hold the largest write with its checkpoint and its rewrite.
    #[error("the volume of data directory {directory} has {total_bytes} bytes, but a node needs at least {min_bytes}")]
    VolumeTooSmall {
        /// The data directory.
        directory: PathBuf,
        /// The size of its file system.
        total_bytes: u64,
        /// The smallest size.
        min_bytes: u64,
    },
    /// Another process has the data directory open.
    #[error("data directory {0} is in use by another process")]
    Locked(PathBuf),
    /// The data directory was created with another node id.
    #[error("the data directory belongs to node {stored}, not to node {configured}")]
    WrongNode {
        /// The id in the directory.
        stored: NodeId,
        /// The configured id.
        configured: NodeId,
    },
    /// The settings name the nodes of another cluster than that of the data directory.
    #[error("the data directory belongs to cluster {stored:016x}, but the node at {address} to {configured:016x}")]
    WrongCluster {
        /// The id in the directory.
        stored: ClusterId,
        /// The id of the cluster at `address`.
        configured: ClusterId,
        /// An address of the settings.
        address: String,
    },
    /// The data directory was written in another format.
    #[error("{path} has format version {version}, but this release supports versions up to {}", FormatVersion::LATEST)]
    UnsupportedVersion {
        /// The identity file.
        path: PathBuf,
        /// Its version.
        version: u32,
    },
    /// The data is damaged, and no other node exists to repair it from. Nothing has been changed.
    #[error("the data directory is damaged and no peer is known to repair it from: {0}")]
    Unrepairable(String),
    /// The peer address cannot be bound.
    #[error("cannot listen for peers on {address}: {error}")]
    Listen {
        /// The configured address.
        address: String,
        /// The cause.
        error: io::Error,
    },
    /// The log cannot be opened, for another reason than corruption.
    #[error(transparent)]
    Wal(#[from] WalError),
    /// The file system failed.
    #[error("cannot access the data directory: {0}")]
    Io(#[from] io::Error),
}
