//! The records that groups store in the WAL. The WAL's own version covers their format.

use std::sync::Arc;

use anyhow::{bail, ensure};
use bytes::Bytes;
use raftsearch_identity::Log;
use raftsearch_model::LogIndex;
use raftsearch_wal::{Batch, RecordLocation};
use serde::{Deserialize, Serialize};

use crate::log::LogEntry;
use crate::terms::TermHistory;
use crate::wire::Position;
use crate::{Checkpoint, Configuration, GroupId, ReplicaId};

const ENTRY_KIND: u8 = 1;
const HARD_STATE_KIND: u8 = 2;
const REPLICA_KIND: u8 = 3;
const TOMBSTONES_KIND: u8 = 4;
const REFUSED_TERM_KIND: u8 = 5;

/// The longest encoding of an [`EntryHeader`].
const MAX_ENTRY_HEADER_BYTES: usize = 41;

/// A state machine's checkpoint with its position in the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredCheckpoint {
    pub index: LogIndex,
    pub term: u64,
    /// The configuration at `index`.
    pub configuration: Arc<Configuration>,
    /// `None` for the empty state.
    pub state: Option<Checkpoint>,
    /// It is empty below cluster version 6. Otherwise it follows the record or the message that has the checkpoint.
    #[serde(skip)]
    pub term_history: TermHistory,
}

impl StoredCheckpoint {
    /// Returns a checkpoint at which a log begins.
    pub fn create_initial(position: Position, configuration: Arc<Configuration>, state: Option<Checkpoint>) -> Self {
        Self { index: position.index, term: position.term, configuration, state, term_history: TermHistory::default() }
    }

    /// Returns whether the log of this checkpoint is known to have another entry than that at `committed`.
    pub fn contradicts(&self, committed: Position) -> bool {
        committed.index <= self.index
            && (committed.term > self.term
                || self.term_history.find_term(committed.index).is_some_and(|term| term != committed.term))
    }

    /// Returns the bytes that follow the record or the message that has this checkpoint.
    pub fn encode_extension(&self) -> Vec<u8> {
        if self.term_history.is_empty() { Vec::new() } else { encode_value(&self.term_history) }
    }

    pub fn decode_extension(self: &mut Arc<Self>, extension: &[u8]) -> postcard::Result<()> {
        if !extension.is_empty() {
            Arc::make_mut(self).term_history = postcard::from_bytes(extension)?;
        }
        Ok(())
    }

    pub fn get_files(&self) -> &[String] {
        self.state.as_ref().map_or(&[], |state| &state.files)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub term: u64,
    pub vote: ReplicaId,
    /// A lower bound of the commit index.
    pub commit_index: LogIndex,
}

/// Everything about a replica except its log entries. The newest one supersedes all earlier ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReplicaRecord {
    pub group: GroupId,
    pub replica: ReplicaId,
    pub descriptor: Bytes,
    pub hard_state: HardState,
    pub checkpoint: Arc<StoredCheckpoint>,
    /// Whether the group's earlier entry records are void.
    pub resets_log: bool,
    /// Whether the group's replicas were found to have diverged.
    pub is_halted: bool,
}

/// The part of an entry record before the entry's data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EntryHeader {
    pub group: GroupId,
    pub index: LogIndex,
    pub term: u64,
    /// A lower bound of the commit index, at most `index`.
    pub commit_index: LogIndex,
    pub is_configuration: bool,
}

impl EntryHeader {
    pub fn create_entry(&self, data: Bytes) -> LogEntry {
        LogEntry { term: self.term, is_configuration: self.is_configuration, data }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum WalRecord {
    Entry(EntryHeader, Bytes),
    HardState(GroupId, HardState),
    Replica(ReplicaRecord),
    /// For each group, the highest replica id that must never again exist on this disk.
    Tombstones(Vec<(GroupId, ReplicaId)>),
    /// The term in which this replica leads and commits no further entry, until a record with `None` is durable. It
    /// follows a hard state with the exact commit index, and needs version 4.
    RefusedTerm(GroupId, Option<u64>),
}

/// Encodes a value of this crate with `postcard`.
pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the types of this crate can be encoded")
}

impl WalRecord {
    pub fn encode_into(&self, batch: &mut Batch) {
        self.encode(|kind, parts| batch.push(kind, parts));
    }

    /// Passes the record's kind and the parts of its payload to `consume`.
    pub fn encode<T>(&self, consume: impl FnOnce(u8, &[&[u8]]) -> T) -> T {
        match self {
            Self::Entry(header, data) => {
                let mut buffer = [0; MAX_ENTRY_HEADER_BYTES];
                let header = postcard::to_slice(header, &mut buffer).expect("the buffer holds the longest header");
                consume(ENTRY_KIND, &[header, data])
            }
            Self::HardState(group, state) => consume(HARD_STATE_KIND, &[&encode_value(&(group, state))]),
            Self::RefusedTerm(group, term) => consume(REFUSED_TERM_KIND, &[&encode_value(&(group, term))]),
            Self::Replica(record) => {
                consume(REPLICA_KIND, &[&encode_value(record), &record.checkpoint.encode_extension()])
            }
            Self::Tombstones(tombstones) => consume(TOMBSTONES_KIND, &[&encode_value(tombstones)]),
        }
    }

    pub fn decode(kind: u8, payload: &Bytes) -> anyhow::Result<Self> {
        Ok(match kind {
            ENTRY_KIND => {
                let (header, data) = decode_entry(payload)?;
                Self::Entry(header, data)
            }
            HARD_STATE_KIND => {
                let (group, state) = postcard::from_bytes(payload)?;
                Self::HardState(group, state)
            }
            REPLICA_KIND => {
                let (mut record, extension) = postcard::take_from_bytes::<ReplicaRecord>(payload)?;
                record.checkpoint.decode_extension(extension)?;
                Self::Replica(record)
            }
            TOMBSTONES_KIND => Self::Tombstones(postcard::from_bytes(payload)?),
            REFUSED_TERM_KIND => {
                let (group, term) = postcard::from_bytes(payload)?;
                Self::RefusedTerm(group, term)
            }
            _ => bail!("the record kind {kind} is unknown"),
        })
    }
}

/// Decodes the payload of an entry record.
pub(crate) fn decode_entry(payload: &Bytes) -> anyhow::Result<(EntryHeader, Bytes)> {
    let (header, data) = postcard::take_from_bytes(payload)?;
    Ok((header, payload.slice_ref(data)))
}

/// Reads the entry of `group` at `index` from `location`. It blocks.
pub(crate) fn read_entry(
    wal: &Log,
    group: GroupId,
    index: LogIndex,
    location: RecordLocation,
) -> anyhow::Result<LogEntry> {
    let (header, data) = decode_entry(&wal.read_record(location)?)?;
    ensure!((header.group, header.index) == (group, index), "the record at {location:?} is {header:?}");
    Ok(header.create_entry(data))
}
