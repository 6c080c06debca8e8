//! The ways in which a proposal or a read fails.

use raftsearch_model::NodeId;

/// Why a proposal has no result. Every variant but `Unknown` guarantees that the entry is never applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// This replica does not lead its group, or is closed.
    #[error("the replica is not the leader")]
    NotLeader {
        /// The probable leader; `None` during an election.
        hint: Option<NodeId>,
    },
    /// This replica has no contact with a majority of its group.
    #[error("the replica has no contact with a majority")]
    NoQuorum,
    /// Too many entries wait to be committed, applied or indexed.
    #[error("too many entries are pending")]
    Overloaded,
    /// No majority has space for the entry, or it is a large bulk write and any live replica has none.
    #[error("the disk is full")]
    DiskFull,
    /// The entry is empty or larger than [`crate::MAX_ENTRY_BYTES`].
    #[error("the entry is empty or too large")]
    InvalidSize,
    /// The entry was appended, but another leader's entry was committed in its position.
    #[error("the entry was replaced by another leader's entry")]
    Dropped,
    /// The entry was appended and may or may not be committed.
    #[error("the outcome of the proposal is unknown")]
    Unknown,
}

/// Why a ReadIndex request failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// This replica does not lead its group, or is closed.
    #[error("the replica is not the leader")]
    NotLeader {
        /// The probable leader; `None` during an election.
        hint: Option<NodeId>,
    },
    /// This replica has no contact with a majority of its group.
    #[error("the replica has no contact with a majority")]
    NoQuorum,
}

/// The replica is closed, damaged or halted, so its applied index no longer advances.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the replica is closed")]
pub struct ClosedError;

/// Why a forced recovery did not happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ForcedRecoveryError {
    /// This node has no replica of the group, or it was closed meanwhile.
    #[error("this node has no replica of the group")]
    NoReplica,
    /// The group cannot start empty, because this node has an intact replica.
    #[error("this node has a replica of the group")]
    ReplicaExists,
    /// The replica or its configuration is not the one that the recovery was planned for.
    #[error("the replica has changed since the plan")]
    ReplicaChanged,
    /// The replica's state machine is damaged.
    #[error("the replica is damaged")]
    Damaged,
    /// The state of the source group cannot be converted, or its files cannot be linked.
    #[error("the replica of the source group is unusable")]
    UnusableSource,
    /// The epoch is not above the replica's, or is too large.
    #[error("the epoch {epoch} cannot follow the replica's epoch {current_epoch}")]
    InvalidEpoch {
        /// The requested epoch.
        epoch: u64,
        /// The epoch of the replica's last entry.
        current_epoch: u64,
    },
}
