//! What other tasks ask of the driver.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use raftsearch_model::{LogIndex, NodeId};
use tokio::sync::{mpsc, oneshot};

use crate::log::LogEntry;
use crate::log_reports::{LogQuery, LogReport};
use crate::record::StoredCheckpoint;
use crate::shared::Reservation;
use crate::snapshot::{Fetch, Snapshot};
use crate::tail::ProposalSender;
use crate::{
    Configuration, EpochStart, ForcedRecoveryError, GroupId, GroupMember, ReadError, ReplicaHandle, ReplicaId, Target,
};

pub(crate) type ReadSender = oneshot::Sender<Result<LogIndex, ReadError>>;
pub(crate) type ForcedRecoverySender = oneshot::Sender<Result<LogIndex, ForcedRecoveryError>>;

/// Proposals have a queue of their own, so that they need not wake the driver during a round.
pub(crate) struct Inbox {
    pub commands: mpsc::UnboundedReceiver<Command>,
    pub proposals: mpsc::UnboundedReceiver<Proposal>,
}

pub(crate) struct Proposal {
    pub group: GroupId,
    pub data: Bytes,
    pub is_exempt: bool,
    pub sender: ProposalSender,
    pub _reservation: Reservation,
}

/// Entries that were read from the WAL for `replica`: a follower of the leader of `term`, or the reader itself.
pub(crate) struct WalRead {
    pub group: GroupId,
    pub term: u64,
    pub replica: ReplicaId,
    pub first_index: LogIndex,
    /// Empty if the first entry is unreadable.
    pub entries: Vec<LogEntry>,
}

pub(crate) enum Command {
    ReadIndex(GroupId, ReadSender),
    PersistCommitIndex(GroupId, u64, oneshot::Sender<()>),
    ReceiveFrame {
        node: NodeId,
        frame: Bytes,
        _reservation: Reservation,
    },
    PeerConnected(NodeId),
    PeerDisconnected(NodeId),
    ReportLogs(Vec<LogQuery>, oneshot::Sender<Vec<LogReport>>),
    /// The answers to the queries of `tick`.
    ReceiveLogReports {
        tick: u64,
        reports: Vec<(LogQuery, LogReport)>,
    },
    CreateGroup {
        group: GroupId,
        descriptor: Bytes,
        configuration: Arc<Configuration>,
    },
    /// Answers with the receiver of the group's next checkpoint.
    CheckpointGroup(GroupId, oneshot::Sender<oneshot::Receiver<()>>),
    PrepareDerivation {
        parent: GroupId,
        child: GroupId,
        sender: oneshot::Sender<io::Result<()>>,
    },
    /// The sender is dropped once the attempt has ended.
    DeriveGroup(Box<super::Derivation>, oneshot::Sender<()>),
    /// `snapshot` is `None` if its files could not be linked.
    FinishDerivation {
        group: GroupId,
        replica: ReplicaId,
        snapshot: Option<Snapshot>,
        log_proof: Option<crate::group::LogProof>,
        is_parent_cold: bool,
        _sender: oneshot::Sender<()>,
    },
    DestroyGroup(GroupId),
    DeleteReplica(GroupId, ReplicaId),
    ListTombstones(oneshot::Sender<BTreeMap<GroupId, ReplicaId>>),
    HaltSupersededReplica(GroupId, ReplicaId),
    SetTarget(GroupId, Box<Target>),
    ForceRecovery {
        group: GroupId,
        start: EpochStart,
        sender: ForcedRecoverySender,
    },
    RecreateGroup(Box<super::Recreation>, super::RecreationStage),
    /// `None` if the checkpoint failed.
    FinishCheckpoint(Arc<ReplicaHandle>, Option<Arc<StoredCheckpoint>>),
    FinishWalRead(WalRead),
    LeaseSnapshot {
        group: GroupId,
        recipient: GroupMember,
        min_index: LogIndex,
        sender: oneshot::Sender<Snapshot>,
    },
    /// Answers with the replica if `file` is leased to `replica`.
    RenewLease {
        group: GroupId,
        replica: ReplicaId,
        file: String,
        sender: oneshot::Sender<Arc<ReplicaHandle>>,
    },
    /// `None` if the fetch failed.
    FinishFetch(Box<Fetch>, Option<Snapshot>),
    /// See [`crate::MultiRaft::discard_unused_files`].
    DiscardFiles {
        group: GroupId,
        min_index: LogIndex,
        sender: oneshot::Sender<io::Result<()>>,
    },
    FinishDiscard(GroupId),
    /// Checkpoints the groups of the range and all that have applied entries since their last checkpoint. Answers with
    /// one receiver for each checkpoint.
    CheckpointGroups(Range<GroupId>, oneshot::Sender<Vec<oneshot::Receiver<()>>>),
    /// Answers once every record that was written so far is durable.
    SyncLog(oneshot::Sender<()>),
    /// Like [`Self::SyncLog`], after it has written a record that changes nothing.
    ProbeLog(oneshot::Sender<()>),
    /// Checkpoints and compacts everything below a WAL position, and ends the leases on older checkpoints.
    PurgeBelow(u64, oneshot::Sender<()>),
    /// The sender is dropped once the driver has stopped.
    Shutdown(oneshot::Sender<()>),
}
