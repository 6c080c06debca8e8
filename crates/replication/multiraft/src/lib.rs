//! Drives many Raft groups over one WAL and one transport.
//!
//! One driver task owns the consensus state (`raft-rs`) of every group on the node. Each iteration takes all queued
//! proposals and peer frames, processes only the groups that they touched, and ends with one WAL batch and one frame
//! per peer and lane. One frame per peer and tick carries all heartbeats; idle groups take part in every fifth. Each
//! replica has an applier task that runs its [`StateMachine`], so the driver never waits for one. This crate knows
//! nothing of documents or search.
//!
//! Invariants:
//!
//! - A vote or an acknowledgement leaves the node only after the WAL batch that it depends on is durable.
//! - An entry is applied once it is committed, even if it is not yet durable on this node.
//! - A replica id is bound to one disk id and is never reused, not even on that disk. A replica that has lost its state
//!   returns as a new learner.
//! - A term has one leader even if a voter was rolled back, so an index and a term identify a log.
//! - A log that restarts from copied files skips the indexes that it may have lost.
//! - Every entry above the published applied index is in the replica's tail, from before it is acknowledged.
//! - The files of a checkpoint are durable before the WAL names it, and stay until a newer checkpoint is durable.
//! - A proposal fails with an error other than [`ProposeError::Unknown`] only if its entry is never applied.
//! - Timeouts affect only availability.

mod applier;
mod configuration;
#[cfg(test)]
mod decoding_tests;
mod driver;
mod error;
mod failure_detector;
mod group;
mod handle;
mod jump;
mod log;
mod log_reports;
mod log_writer;
mod membership;
mod multi_raft;
mod opening;
mod peers;
mod probes;
mod purge;
mod record;
#[cfg(test)]
mod record_version_1_tests;
mod replay;
mod shared;
mod snapshot;
mod state_machine;
mod subscription;
mod tail;
mod terms;
mod tuning;
mod verification;
#[cfg(test)]
mod version_1_tests;
mod wire;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use configuration::{Configuration, GroupMember, Target};
pub use driver::{Derivation, NodeProblems};
pub use error::{ClosedError, ForcedRecoveryError, ProposeError, ReadError};
pub use handle::{Applied, ReplicaHandle, TailSummary};
pub use multi_raft::{MultiRaft, MultiRaftConfig, NodeCondition, Startup};
pub use peers::PacketLoss;
pub use probes::ProbeResult;
pub use raftsearch_identity::{BootstrapRecord, DATA_NAME, DiskId, IdentityConfig, WaitCause, adopt_directory};
pub use shared::GROUPS_DIRECTORY;
pub use state_machine::{Checkpoint, EntryClass, EpochStart, Pressure, Reader, StateMachine, StateMachineFactory};
pub use subscription::{Changes, Subscription};
pub use terms::get_election_number;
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

impl fmt::Display for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
