//! The interface between a group's log and the state that is built from it.

use std::any::Any;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use raftsearch_model::LogIndex;
use raftsearch_runtime::BoxFuture;
use serde::{Deserialize, Serialize};

use crate::GroupId;

/// A state machine's read side, which callers downcast to its concrete type.
pub type Reader = Arc<dyn Any + Send + Sync>;

/// Everything that is needed to open a state machine at one log index, on any node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Opaque state. It is stored in the WAL and kept in memory, so it should be small and must be below 32 MiB.
    pub data: Bytes,
    /// The names of immutable files in the replica's directory. A name never gets different content, on any node.
    pub files: Vec<String>,
}

/// How a forced recovery begins its epoch.
#[derive(Clone, Copy)]
pub struct EpochStart {
    /// An epoch that the group has never had.
    pub epoch: u64,
    /// The offset of the first log index in the epoch.
    pub index_offset: LogIndex,
    /// Returns the epoch's first state for the one that is kept, and the epoch's first log index.
    pub convert_state: fn(Option<Checkpoint>, LogIndex) -> Option<Checkpoint>,
}

impl From<u64> for EpochStart {
    fn from(epoch: u64) -> Self {
        Self { epoch, index_offset: 0, convert_state: |state, _| state }
    }
}

/// Whether a state machine's background work keeps up with its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Pressure {
    /// Proposals are accepted.
    #[default]
    Normal,
    /// A leader refuses proposals as overloaded, except for a few of quiet tenants. Committed entries are still applied.
    RefuseProposals,
    /// In addition, no entry is applied until the pressure falls. This bounds a follower's memory.
    PauseApply,
}

/// How an entry is treated while disk space is short.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryClass {
    /// It adds no data, and may free space, so a full disk accepts it.
    Maintenance,
    /// A write of one item, which needs space on a majority only.
    Write,
    /// A write of several items, which waits for every live replica.
    BulkWrite,
}

/// The deterministic state of one replica.
///
/// All calls come from one task at a time, never from the driver. After a state machine is dropped, its background work
/// must not remove or change any named file, because a successor may have opened the directory.
pub trait StateMachine: Send {
    /// Applies the committed entry at `index`, and returns the output for its proposer. Indexes increase and may skip
    /// any distance. An error means that the local state is damaged: the replica is then rebuilt from a peer.
    fn apply(&mut self, index: LogIndex, data: &Bytes) -> anyhow::Result<Bytes>;

    /// Returns about how many bytes of state applying `data` would read. A costly batch leaves the shared workers.
    fn estimate_cost(&self, _data: &Bytes) -> u64 {
        0
    }

    /// Returns whether the current batch has done so much work that it should be published, and the pressure be read.
    fn is_batch_full(&self) -> bool {
        false
    }

    /// Makes all entries through `applied_index` visible to the reader. It ends each batch, including a batch that has
    /// only entries of Raft's own.
    fn publish(&mut self, applied_index: LogIndex);

    /// Captures the state at the last published index. The call must be cheap. The future runs while further entries
    /// are applied, and completes once the files and their directory entries are durable. At most one is in flight. A
    /// failed checkpoint is retried later.
    fn begin_checkpoint(&mut self) -> BoxFuture<'static, anyhow::Result<Checkpoint>>;

    /// Allows the removal of every file that neither the current state nor `retained_files` needs. Until the next call,
    /// `retained_files` and the files of later checkpoints must stay; before the first call, those of the opened
    /// checkpoint. It is never called while a checkpoint is in flight, and it runs on `Pool::Disk`.
    fn remove_unused_files(&mut self, _retained_files: &[String]) -> anyhow::Result<()> {
        Ok(())
    }

    /// Tells whether the group is meant to have no other replica that could repair this one's files. It is called after
    /// opening and after each change of the configuration.
    fn set_only_replica(&mut self, _is_only_replica: bool) {}

    /// Returns the back pressure. It is read after each batch, and polled while it is not [`Pressure::Normal`].
    fn get_pressure(&self) -> Pressure {
        Pressure::Normal
    }

    /// Returns the log index at which other groups are derived from this one, once that entry is applied.
    fn get_derivation_index(&self) -> Option<LogIndex> {
        None
    }

    /// Returns a flag by which the state machine asks for a checkpoint, possibly at the index of the last one. It clears
    /// the flag in [`StateMachine::begin_checkpoint`]. This is called once, after opening.
    fn get_checkpoint_request(&self) -> Option<Arc<AtomicBool>> {
        None
    }

    /// Returns the read side. It is called once, after opening.
    fn get_reader(&self) -> Reader;
}

/// Opens the state machines of all groups. The methods that take a path run in blocking jobs.
pub trait StateMachineFactory: Send + Sync {
    /// Opens a state machine at `checkpoint`, or an empty one. `publish` follows at once, with the checkpoint's index.
    ///
    /// `directory` exists and may contain leftover files. Opening an empty state machine should not sync anything,
    /// because hundreds are created at once. An error means that the local files are damaged.
    fn open(
        &self,
        group: GroupId,
        descriptor: &Bytes,
        directory: &Path,
        checkpoint: Option<&Checkpoint>,
    ) -> anyhow::Result<Box<dyn StateMachine>>;

    /// Returns whether a replica of `group` that opens at a checkpoint is cold until [`crate::ReplicaHandle::mark_warm`].
    fn needs_warmup(&self, _group: GroupId) -> bool {
        false
    }

    /// Returns whether [`Self::open`] keeps the content of the checkpoint file `name` in memtables.
    fn is_loaded_file(&self, _name: &str) -> bool {
        false
    }

    /// Returns whether the checkpoint file `name` has the same content in every group, which [`Self::verify_file`] checks.
    fn is_shareable_file(&self, _name: &str) -> bool {
        false
    }

    /// Returns the bytes of memory that a replica may take for each byte that an entry has or reads, if that is unusually many.
    fn get_expansion_factor(&self, _group: GroupId, _descriptor: &Bytes) -> Option<u64> {
        None
    }

    /// Returns the class of the entry `data`. The driver calls it while disk space is short.
    fn classify_entry(&self, _data: &[u8]) -> EntryClass {
        EntryClass::Write
    }

    /// Returns a hash of the tenant that the write `data` belongs to, which is equal in all of its groups.
    fn hash_tenant(&self, _descriptor: &Bytes, _data: &[u8]) -> u64 {
        0
    }

    /// Returns whether the entry `data` removes all data of its group. It may take the last space of a full disk.
    fn is_drop_entry(&self, _data: &[u8]) -> bool {
        false
    }

    /// Returns whether the state machine of `reader` is still rewriting files after [`StateMachine::set_only_replica`].
    fn is_adding_parity(&self, _reader: &Reader) -> bool {
        false
    }

    /// Verifies the files that the state machine of `reader` has open, and repairs what their redundancy allows. It blocks.
    fn repair_open_files(&self, _reader: &Reader) {}

    /// Closes the files that the discarded state machine of `reader` has open, so that their removal frees space. It blocks.
    fn close_open_files(&self, _reader: &Reader) {}

    /// Verifies every checksum of the checkpoint file at `path`, whose file name may differ from the checkpoint's. It is
    /// called for each received file, and for the local files of a damaged replica.
    fn verify_file(&self, _group: GroupId, _path: &Path) -> anyhow::Result<()> {
        Ok(())
    }
}
