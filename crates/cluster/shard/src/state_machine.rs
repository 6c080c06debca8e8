//! Applies a shard's log to its index.

mod conversions;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use anyhow::Context;
use bytes::Bytes;
use metrics::{Counter, counter};
use parking_lot::Mutex;
use raftsearch_index::{Backlog, Index, IndexOptions, IndexReader, ReplicaChecksum, View};
use raftsearch_model::{
    ChangeQuery, CollectionSettings, Content, DocumentChange, DocumentKey, FeedExpiry, FormatVersion, History,
    HistoryHash, LogIndex, Operation, Position, ShardChanges, SplitId, Token,
};
use raftsearch_multiraft::{Checkpoint, EntryClass, Pressure, Reader, StateMachine};
use raftsearch_routing::KeyLayout;
use raftsearch_runtime::{BoxFuture, CpuMeter, MemoryBudget, MemoryUse, Pool, Reservation, Runtime};

pub use self::conversions::{
    inherit_checkpoint, is_split_checkpoint, reactivate_checkpoint, retire_checkpoint, retire_reindexed_checkpoint,
};
use crate::attempts::AttemptState;
use crate::checkpoint::{CheckpointData, Manifest, ManifestExtension, StoredHistories, TaggedState};
use crate::chunk::{Chunk, convert_load_error};
use crate::command::{DecodedWrite, EncodedWrite, Entry, get_clock_id, get_stamp_bytes};
use crate::deduplication::DeduplicationTables;
use crate::deletions::{self, DeletionLog, DeletionManifest};
use crate::entry_class::{classify_entry, has_idempotency_key, has_versioned_deletion};
use crate::external_versions::{self, DeletedVersion, DeletedVersions, compute_retention};
use crate::idempotency::{self, Retention, TableManifest};
use crate::key_table::KeyTable;
use crate::operation::{AppliedOperations, EntryWriter, MAX_ENTRY_WORK_BYTES, count_work_bytes};
use crate::output::Output;
use crate::recent_writes::RecentWrites;
use crate::reindex::{Fence, ReindexState};
use crate::running_hash::RunningHash;
use crate::shared_history::SharedHistory;
use crate::split::{OwnedKeys, SplitPlan, SplitRecord};
use crate::version_3_history::Version3History;
use crate::{DescriptorExtension, ShardDescriptor, feed};

/// A replica whose memtables and patches are smaller than this is neither sealed nor refused writes for lack of memory.
pub const MIN_RECLAIMED_BYTES: u64 = 128 << 10;

const KEY_MEMORY_STEP_BYTES: u64 = 4 << 10;

/// Of the entries below [`MIN_TIMED_ENTRY_BYTES`], one in this many is timed, and stands for the others.
const TIMING_INTERVAL: u32 = 7;
const MIN_TIMED_ENTRY_BYTES: usize = 16 << 10;

/// Returns the memory of a nearly empty replica: its Raft group, its index and, unless it `is_dropped`, the first 64
/// vectors of a memtable.
pub fn estimate_replica_bytes(settings: &CollectionSettings, is_dropped: bool) -> u64 {
    (64 << 10) + if is_dropped { 0 } else { 64 * 5 * u64::from(settings.dimensions) }
}

/// The read side of a replica, which any thread may use without blocking the writer.
pub struct ShardReader {
    descriptor: ShardDescriptor,
    index: IndexReader,
    is_dropped: AtomicBool,
    has_drop_entry: AtomicBool,
    is_disputed: AtomicBool,
    simulates_segment_divergence: AtomicBool,
    recent_writes: Mutex<RecentWrites>,
    /// It covers the entries since the switch to version 2.
    running_hash: Mutex<RunningHash>,
    /// It also covers only those entries, and may be ahead of the published view.
    deletions: Mutex<DeletionLog>,
    deleted_versions: Mutex<DeletedVersions>,
    history: SharedHistory,
    version_3_history: Mutex<Version3History>,
    /// It is never ahead of the published view.
    fence: Mutex<Fence>,
    /// It is set before `is_dropped`, and may be ahead of the published view.
    split: Mutex<Option<Arc<SplitRecord>>>,
    owned_keys: OwnedKeys,
    /// They may be ahead of the published view.
    pub(crate) tables: Mutex<DeduplicationTables>,
    /// The highest role index of the applied entries. It may be ahead of the published view.
    role_index: AtomicU64,
    has_key_memory: AtomicBool,
    cpu_meter: Arc<CpuMeter>,
}

impl ShardReader {
    /// Returns the state after the last published entry.
    pub fn get_view(&self) -> Arc<View> {
        self.index.get_view()
    }

    /// Returns the meter of the replica's searches, applies and builds.
    pub fn get_cpu_meter(&self) -> &CpuMeter {
        &self.cpu_meter
    }

    /// Returns whether a drop or a retirement is published. Call it after [`ShardReader::get_view`]: it is true if
    /// that view includes the drop.
    pub fn is_dropped(&self) -> bool {
        self.is_dropped.load(Ordering::Acquire)
    }

    /// Like [`ShardReader::is_dropped`], but a retirement does not count.
    pub fn has_drop_entry(&self) -> bool {
        self.has_drop_entry.load(Ordering::Acquire)
    }

    /// Returns the fence. A view that is taken afterwards includes the entry that set it.
    pub fn get_fence(&self) -> Fence {
        *self.fence.lock()
    }

    /// Returns whether the shard has applied an entry with a higher role index than that of `write`.
    pub(crate) fn has_later_role(&self, write: &EncodedWrite<'_>) -> bool {
        write.role_index < self.role_index.load(Ordering::Relaxed)
    }

    /// Only the state machine calls it. The load spares most writes a store to a cache line that searches read.
    fn raise_role_index(&self, write: &EncodedWrite<'_>) {
        if write.role_index > self.role_index.load(Ordering::Relaxed) {
            self.role_index.store(write.role_index, Ordering::Relaxed);
        }
    }

    /// Returns the shard's split, if it has applied one.
    pub fn get_split(&self) -> Option<Arc<SplitRecord>> {
        self.is_dropped().then(|| self.split.lock().clone())?
    }

    /// Returns false only if no published write after `position` has a document whose key hash is in `key_hashes`.
    pub fn may_have_written(&self, position: LogIndex, key_hashes: &[u64]) -> bool {
        self.recent_writes.lock().may_have_write(position, |hash| key_hashes.contains(&hash))
    }

    /// Adds the log index and the key hash of each published write after `position` to `writes`, or returns false.
    pub fn copy_recent_writes(&self, position: LogIndex, writes: &mut impl Extend<(LogIndex, u64)>) -> bool {
        self.recent_writes.lock().iter_writes(position).map(|recent_writes| writes.extend(recent_writes)).is_some()
    }

    /// Returns the next changes of the published view, or `None` if that precedes `query.after` or the shard's switch to
    /// version 2. It may block.
    pub fn read_changes(
        &self,
        query: &ChangeQuery,
    ) -> raftsearch_index::Result<Option<Result<ShardChanges, FeedExpiry>>> {
        self.read_view_changes(&self.get_view(), query)
    }

    pub(crate) fn read_view_changes(
        &self,
        view: &View,
        query: &ChangeQuery,
    ) -> raftsearch_index::Result<Option<Result<ShardChanges, FeedExpiry>>> {
        if view.get_format_version() < FormatVersion::V2 || view.get_log_index() < query.after.get_minimum_index() {
            return Ok(None);
        }
        let deletions = self.deletions.lock().copy_suffix(feed::get_deletion_start(query.after, view).0);
        match feed::read_changes(view, &deletions, self.owned_keys, query) {
            Err(_) if !self.deletions.lock().retains_chunks(&deletions) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns whether the log through the applied `log_index` includes `position`.
    pub fn has_position(&self, position: Position, log_index: LogIndex) -> bool {
        self.history.contains(position, log_index)
    }

    /// Returns the history from `first_index` on. It may be ahead of the published view.
    pub fn copy_history(&self, first_index: LogIndex) -> History {
        self.history.copy_suffix(first_index)
    }

    /// Returns what identifies the log through the applied `log_index` in a feed cursor of cluster version 3.
    pub fn compute_history_hash(&self, log_index: LogIndex) -> HistoryHash {
        self.version_3_history.lock().compute_hash(log_index)
    }

    /// Returns the external versions of the documents that were deleted after `log_index`, in log order: all that
    /// are published, or at least `limit` and every one of the last entry. It may block.
    pub fn list_deleted_versions(
        &self,
        log_index: LogIndex,
        limit: usize,
    ) -> raftsearch_index::Result<Vec<DeletedVersion>> {
        let applied_index = self.get_view().get_log_index();
        self.deleted_versions.lock().list_versions(log_index, applied_index, limit).map_err(convert_load_error)
    }

    /// Returns the checksums of the applied entries and of the current segments. It may block.
    pub fn list_checksums(&self) -> raftsearch_index::Result<Vec<ReplicaChecksum>> {
        let mut checksums = self.get_view().list_segment_checksums(self.descriptor.settings.replicas == 1)?;
        if self.simulates_segment_divergence.load(Ordering::Relaxed) {
            checksums.iter_mut().for_each(|item| item.output_hash ^= 1);
        }
        checksums.extend(self.running_hash.lock().iterate_checksums());
        Ok(checksums)
    }

    /// Returns the hash of the applied entries. Only replicas that agree on it can compare their results.
    pub fn get_input_hash(&self) -> u64 {
        self.running_hash.lock().last.input_hash
    }

    /// Returns whether the replica differs from another and no majority confirms it, so that it must not serve.
    pub fn is_disputed(&self) -> bool {
        self.is_disputed.load(Ordering::Relaxed)
    }

    /// Sets [`ShardReader::is_disputed`].
    pub fn set_disputed(&self, is_disputed: bool) {
        self.is_disputed.store(is_disputed, Ordering::Relaxed);
    }

    /// Returns whether the leader must refuse `entry`: it would add to a use of `memory` that exceeds its share, and of
    /// which this replica can free some. If `is_exempt`, the memtables may take twice their share.
    pub fn lacks_memory(&self, entry: &[u8], is_exempt: bool, memory: &MemoryBudget) -> bool {
        let lacks = |memory_use, is_affected: &dyn Fn() -> bool| {
            memory.is_exceeded(memory_use) && is_affected() && memory.try_reserve(memory_use, 1).is_err()
        };
        let fills_memtables = || {
            let view = self.get_view();
            classify_entry(entry) != EntryClass::Maintenance
                && view.count_memtable_bytes() + view.count_patch_bytes() >= MIN_RECLAIMED_BYTES
        };
        let has_many_versions = || self.deleted_versions.lock().0.estimate_byte_count() >= MIN_RECLAIMED_BYTES;
        let has_headroom =
            || memory.get_used_bytes(MemoryUse::Memtables) <= 2 * memory.get_share_bytes(MemoryUse::Memtables);
        lacks(MemoryUse::Memtables, &|| !(is_exempt && has_headroom()) && fills_memtables())
            || lacks(MemoryUse::IdempotencyKeys, &|| self.has_key_memory() && has_idempotency_key(entry))
            || lacks(MemoryUse::Replicas, &|| has_many_versions() && has_versioned_deletion(entry))
    }

    /// If `entry` writes the documents of one tenant, returns that and about the bytes that applying it handles.
    pub fn estimate_tenant_work(&self, entry: &[u8]) -> Option<(String, u64)> {
        let (_, Entry::Write(write)) = Entry::parse(entry)? else { return None };
        let (operations, view) = (write.decode().ok()?.operations, self.get_view());
        let tenant = &operations.first()?.key.tenant;
        let estimate_bytes = |operation: &Operation| {
            let read_bytes =
                operation.change.is_patch().then(|| view.estimate_document_bytes(operation.key.compute_hash()));
            let work_bytes = count_work_bytes(operation, self.descriptor.settings.dimensions) as u64;
            (operation.key.tenant == *tenant).then_some(work_bytes + read_bytes.unwrap_or(0))
        };
        let byte_count = operations.iter().map(estimate_bytes).sum::<Option<u64>>()?;
        Some((tenant.clone(), byte_count.max(entry.len() as u64)))
    }

    /// Returns the memory of the deletions that the change feed and external versions retain.
    pub fn count_deletion_bytes(&self) -> u64 {
        let log_bytes = self.deletions.lock().get_byte_count() as u64;
        log_bytes + self.deleted_versions.lock().0.estimate_byte_count()
    }

    /// Returns whether the expiry of this replica's idempotency keys would free memory.
    pub fn has_key_memory(&self) -> bool {
        self.has_key_memory.load(Ordering::Relaxed)
    }

    /// Makes the hashes of all later entries differ, as a wrong result would. It is for tests, because no damage of a
    /// file can make a replica diverge.
    #[doc(hidden)]
    pub fn simulate_divergence(&self) {
        self.running_hash.lock().last.output_hash ^= 1;
    }

    /// Like [`ShardReader::simulate_divergence`], for the hashes of the segments.
    #[doc(hidden)]
    pub fn simulate_segment_divergence(&self) {
        self.simulates_segment_divergence.store(true, Ordering::Relaxed);
    }

    /// Returns the shard's identity and settings.
    pub fn get_descriptor(&self) -> &ShardDescriptor {
        &self.descriptor
    }
}

/// The state of one replica of a shard.
pub struct ShardStateMachine {
    /// The highest version of the descriptor and the applied entries. It selects the rules by which entries are applied.
    format_version: FormatVersion,
    split_id: SplitId,
    runtime: Runtime,
    directory: PathBuf,
    index: Index,
    key_memory: Reservation,
    is_dropped: bool,
    reindex: ReindexState,
    reader: Arc<ShardReader>,
    unpublished_work_bytes: usize,
    is_only_replica: bool,
    replica_memory: Reservation,
    deletion_memory: Reservation,
    /// The hash of what the current entry has stored.
    content_hash: u64,
    applied_operations: Counter,
    deduplicated_writes: Counter,
}

impl ShardStateMachine {
    /// Opens the replica of the encoded `descriptor` in `directory`, at `checkpoint` or empty. It blocks. All replicas
    /// of a shard must use equal `options`.
    pub fn open(
        runtime: &Runtime,
        descriptor: &[u8],
        directory: &Path,
        options: IndexOptions,
        checkpoint: Option<&Checkpoint>,
    ) -> anyhow::Result<Self> {
        let (descriptor, descriptor_extension @ DescriptorExtension { range, .. }) =
            ShardDescriptor::decode_extended(descriptor).context("cannot decode the shard descriptor")?;
        let owned_keys = OwnedKeys { layout: KeyLayout::from_settings(&descriptor.settings), range };
        let CheckpointData { version: format_version, manifest, extension, histories, tagged } = match checkpoint {
            Some(checkpoint) => {
                CheckpointData::decode(&checkpoint.data).context("cannot decode the shard checkpoint")?
            }
            None => CheckpointData { version: descriptor.initial_version, ..CheckpointData::default() },
        };
        let ManifestExtension { running_hash, deletions, deleted_versions, mut reindex, front_offset } = extension;
        let mut split = histories.split;
        let parent_split = split.take_if(|split| split.parent != descriptor.shard);
        let cpu_meter = Arc::<CpuMeter>::default();
        let added_shard_count = descriptor_extension.count_added_shards(&descriptor);
        let options = IndexOptions {
            initial_version: format_version,
            added_shard_count,
            cpu_meter: cpu_meter.clone(),
            ..options
        };
        let mut index =
            Index::open(runtime.clone(), directory, &descriptor.settings, options, manifest.index.as_deref())?;
        if let Some(parent_split) = parent_split {
            // A child keeps its parent's history and tables, so positions and idempotency keys stay valid in it.
            reindex.fence = Fence::default();
            index.retain_range(owned_keys.layout, range.context("the descriptor of a child has no range")?)?;
            index.finish_entry(parent_split.index);
            index.get_checkpoint_request().store(true, Ordering::Relaxed);
        }
        let replica_memory = runtime
            .memory
            .charge(MemoryUse::Replicas, estimate_replica_bytes(&descriptor.settings, manifest.is_dropped));
        let deletions =
            DeletionLog::load(runtime, directory, descriptor.settings.shards, deletions, histories.deletion_overflow)?;
        let retention = compute_retention(format_version, descriptor.settings.shards);
        let deleted_versions =
            DeletedVersions::load(runtime, directory, retention, deleted_versions, front_offset.unwrap_or(0))?;
        let reader = ShardReader {
            descriptor,
            index: index.get_reader(),
            is_dropped: (manifest.is_dropped || reindex.fence == Fence::Retired).into(),
            has_drop_entry: manifest.is_dropped.into(),
            is_disputed: AtomicBool::new(false),
            simulates_segment_divergence: AtomicBool::new(false),
            recent_writes: Mutex::default(),
            running_hash: Mutex::new(running_hash),
            deletions: Mutex::new(deletions),
            deleted_versions: Mutex::new(deleted_versions),
            history: SharedHistory::new(histories.current.unwrap_or_default()),
            version_3_history: Mutex::new(histories.version_3),
            fence: Mutex::new(reindex.fence),
            split: Mutex::new(split.map(Arc::new)),
            owned_keys,
            tables: Mutex::new(DeduplicationTables {
                attempts: manifest.attempts,
                idempotency: KeyTable::load(runtime, directory, Retention::default(), manifest.idempotency)?,
                has_lost_keys: histories.lost_keys.is_some(),
            }),
            role_index: tagged.role_index.into(),
            has_key_memory: AtomicBool::new(false),
            cpu_meter,
        };
        let mut machine = Self {
            reindex,
            format_version,
            split_id: descriptor_extension.get_split_id(),
            runtime: runtime.clone(),
            directory: directory.to_owned(),
            index,
            key_memory: runtime.memory.charge(MemoryUse::IdempotencyKeys, 0),
            is_dropped: manifest.is_dropped,
            reader: Arc::new(reader),
            unpublished_work_bytes: 0,
            is_only_replica: false,
            replica_memory,
            deletion_memory: runtime.memory.charge(MemoryUse::Replicas, 0),
            content_hash: 0,
            applied_operations: counter!("raftsearch_shard_applied_operations_total"),
            deduplicated_writes: counter!("raftsearch_shard_deduplicated_writes_total"),
        };
        machine.charge_key_memory();
        machine.charge_deletion_memory();
        Ok(machine)
    }

    /// Runs at the same log index on every replica.
    fn switch_format(&mut self, version: FormatVersion, log_index: LogIndex) -> anyhow::Result<()> {
        if self.format_version == FormatVersion::V1 {
            self.reader.deletions.lock().set_floor(log_index - 1);
        }
        self.format_version = version;
        self.index.raise_format_version(version);
        self.set_only_replica(self.is_only_replica);
        // This also restores the trimmed versions that the release of version 2 has restored on only some replicas.
        let retention = compute_retention(version, self.reader.descriptor.settings.shards);
        self.reader.deleted_versions.lock().0.recent.set_retention(retention)
    }

    /// A retry gets the output of its first attempt even after a drop, because that attempt did take effect.
    fn apply_write(&mut self, log_index: LogIndex, write: &EncodedWrite<'_>) -> anyhow::Result<Bytes> {
        if self.reindex.fence == Fence::Retired {
            let Ok(decoded) = write.decode() else { return Ok(Output::Malformed.encode()) };
            return Ok(self.reader.tables.lock().answer_write(&decoded)?.output);
        }
        self.reader.raise_role_index(write);
        self.reader.recent_writes.lock().record_entry(log_index, write.iter_key_hashes());
        self.reader.tables.lock().idempotency.advance_time(write.stamp);
        let Ok(decoded) = write.decode() else { return Ok(Output::Malformed.encode()) };
        let attempt = decoded.attempt;
        let state = self.reader.tables.lock().attempts.open_session(&attempt).get_state(attempt.sequence);
        match state {
            AttemptState::Applied(output) => {
                self.deduplicated_writes.increment(1);
                Ok(output)
            }
            AttemptState::Abandoned => Ok(Output::Abandoned.encode()),
            AttemptState::New
                if self.is_dropped && !(decoded.is_lookup() && self.format_version >= FormatVersion::V4) =>
            {
                Ok(Output::Dropped.encode())
            }
            AttemptState::New => {
                let output = self.apply_first_attempt(log_index, write, decoded)?.encode();
                self.reader
                    .tables
                    .lock()
                    .attempts
                    .open_session(&attempt)
                    .record_output(attempt.sequence, output.clone());
                Ok(output)
            }
        }
    }

    fn apply_first_attempt(
        &mut self,
        log_index: LogIndex,
        entry: &EncodedWrite<'_>,
        mut write: DecodedWrite,
    ) -> anyhow::Result<Output> {
        let mut tables = self.reader.tables.lock();
        let earlier = write.find_earlier_results(&tables.idempotency)?;
        if write.is_lookup() {
            write.origin.fence_earlier_attempts(&mut tables.idempotency)?;
            return Ok(earlier.into_output().unwrap_or(Output::Dropped));
        }
        if let Some(output) = earlier.find_final_output(&write.operations) {
            // A fenced attempt may have lines that another collection has applied.
            if output == Output::IdempotencyConflict && write.origin.is_fenced(&tables.idempotency)? {
                return Ok(Output::Dropped);
            }
            self.deduplicated_writes.increment(1);
            write.record_name(&mut tables.idempotency, earlier);
            return Ok(output);
        }
        if matches!(self.reindex.fence, Fence::Frozen(_))
            || self.reader.has_later_role(entry)
            || write.origin.is_fenced(&tables.idempotency)?
        {
            return Ok(Output::Dropped);
        }
        drop(tables);
        self.reindex.has_writes = true;
        let records = write.prepare_records(&earlier);
        earlier.retain_new_operations(&mut write.operations);
        if write.lacks_operations() {
            return Ok(Output::KeyExpired);
        }
        let output = earlier.merge_output(self.apply_operations(log_index, entry, write.operations)?);
        records.iter().for_each(|record| record.insert(&mut self.reader.tables.lock().idempotency, &output));
        Ok(output)
    }

    fn apply_import(&mut self, log_index: LogIndex, entry: &EncodedWrite<'_>) -> anyhow::Result<Bytes> {
        let settings = &self.reader.descriptor.settings;
        let is_valid = |change: &DocumentChange| match change {
            DocumentChange::Written(document) => has_valid_vector(Some(&document.content), settings),
            DocumentChange::Deleted { .. } => true,
        };
        let import = entry.decode_import().ok();
        let Some(import) = import.filter(|import| import.changes.iter().all(is_valid)) else {
            return Ok(Output::Malformed.encode());
        };
        self.reader.recent_writes.lock().record_entry(log_index, entry.iter_key_hashes());
        self.unpublished_work_bytes += self.reindex.apply_import(
            &mut self.index,
            &self.reader.deleted_versions,
            log_index,
            import,
            self.format_version,
        )?;
        self.record_deletions(log_index, &[]);
        Ok(Output::Done.encode())
    }

    fn raise_versions(&mut self, log_index: LogIndex, entry: &EncodedWrite<'_>) -> anyhow::Result<Output> {
        if self.is_dropped || !matches!(self.reindex.fence, Fence::Lifted(_)) {
            return Ok(Output::Dropped);
        }
        let Ok((import, origin)) = entry.decode_import_with_origin() else { return Ok(Output::Malformed) };
        if self.reader.has_later_role(entry) || origin.is_fenced(&self.reader.tables.lock().idempotency)? {
            return Ok(Output::Dropped);
        }
        self.reader.raise_role_index(entry);
        let mut versions = self.reader.deleted_versions.lock();
        versions.0.advance_time(entry.stamp);
        for version in import.deleted_versions {
            versions.raise_version(DeletedVersion { log_index, ..version })?;
        }
        Ok(Output::Done)
    }

    fn apply_split(&mut self, index: LogIndex, plan: SplitPlan) -> Output {
        let is_accepted = match &*self.reader.split.lock() {
            Some(record) => record.is_superseded_by(plan.children[0].0),
            None => matches!(self.reindex.fence, Fence::Lifted(_)),
        };
        if self.is_dropped || !is_accepted {
            return Output::Dropped;
        }
        let record = SplitRecord { parent: self.reader.descriptor.shard, index, plan, is_released: false };
        *self.reader.split.lock() = Some(Arc::new(record));
        self.reindex.advance_fence(Fence::Retired);
        Output::Done
    }

    fn apply_release(&mut self) -> anyhow::Result<Output> {
        if self.reindex.fence != Fence::Retired {
            return Ok(Output::Malformed);
        }
        if let Some(record) = &mut *self.reader.split.lock() {
            Arc::make_mut(record).is_released = true;
        }
        self.clear_retired_shard()?;
        Ok(Output::Done)
    }

    /// Returns whether replicas may still derive children from this state, so that no entry may change it.
    fn awaits_release(&self) -> bool {
        !self.is_dropped && self.reader.split.lock().as_ref().is_some_and(|record| !record.is_released)
    }

    /// Removes the documents of a retired or dropped shard, and the keys of its deletions.
    fn clear_retired_shard(&mut self) -> anyhow::Result<()> {
        // A finished build publishes a view too, and no reader may take the empty one for current.
        self.reader.is_dropped.store(true, Ordering::Release);
        self.index.clear();
        let Self { runtime, directory, reader, .. } = self;
        *reader.deletions.lock() = DeletionLog::load(runtime, directory, 1, DeletionManifest::default(), None)?;
        reader.deleted_versions.lock().0 =
            KeyTable::load(runtime, directory, Retention::default(), TableManifest::default())?;
        Ok(())
    }

    fn apply_operations(
        &mut self,
        log_index: LogIndex,
        entry: &EncodedWrite<'_>,
        operations: Vec<Operation>,
    ) -> anyhow::Result<Output> {
        let descriptor = &self.reader.descriptor;
        // Coordinators check operations too. One that the index rejects would otherwise stop every replica.
        if !operations.iter().all(|operation| has_valid_vector(operation.change.get_content(), &descriptor.settings)) {
            return Ok(Output::Malformed);
        }
        self.reader.deleted_versions.lock().0.advance_time(entry.stamp);
        let writer = EntryWriter::new(
            &mut self.index,
            &self.reader.deleted_versions,
            entry,
            self.format_version,
            log_index,
            &mut self.content_hash,
        );
        // A coordinator proposes the token of another collection id only if a reindex has inherited its position.
        let has_token = |token: Token| {
            !token.is_from(descriptor.collection)
                || self.reader.has_position(token.get_position(descriptor.collection), log_index - 1)
        };
        let AppliedOperations { outcomes, work_bytes, deleted_keys } =
            writer.apply_operations(operations, descriptor.settings.dimensions, has_token)?;
        self.unpublished_work_bytes += work_bytes;
        self.applied_operations.increment(outcomes.len() as u64);
        let position = Position { index: log_index, ..self.reader.history.get_last_position() };
        let token = Token { split_id: self.split_id, ..Token::new(descriptor.collection, descriptor.shard, position) };
        self.record_deletions(log_index, &deleted_keys);
        Ok(Output::Applied { token, outcomes })
    }

    fn record_deletions(&mut self, log_index: LogIndex, keys: &[DocumentKey]) {
        if self.format_version < FormatVersion::V2 {
            return;
        }
        let time_ms = self.reader.tables.lock().idempotency.get_time_ms();
        let mut deletions = self.reader.deletions.lock();
        keys.iter().for_each(|key| deletions.record_deletion(key, log_index, time_ms));
        deletions.remove_expired_chunks(time_ms);
    }

    fn charge_deletion_memory(&mut self) {
        let byte_count = self.reader.count_deletion_bytes();
        if byte_count != self.deletion_memory.get_byte_count() {
            self.deletion_memory.resize(byte_count);
        }
    }

    /// Returns whether a checkpoint would free memory of the retained deletions.
    fn has_resident_deletions(&self) -> bool {
        self.reader.deletions.lock().has_resident_chunks()
            || (self.format_version >= FormatVersion::V3
                && !self.reader.deleted_versions.lock().0.recent.get_full_chunks().is_empty())
    }

    /// Rounds down, so that few writes touch the node's counter.
    fn charge_key_memory(&mut self) {
        let byte_count =
            self.reader.tables.lock().idempotency.estimate_byte_count() / KEY_MEMORY_STEP_BYTES * KEY_MEMORY_STEP_BYTES;
        if byte_count != self.key_memory.get_byte_count() {
            self.key_memory.resize(byte_count);
            self.reader.has_key_memory.store(byte_count > 0, Ordering::Relaxed);
        }
    }

    /// Returns the chunks that a checkpoint stores as files.
    fn list_chunks(&self) -> Vec<Arc<Chunk>> {
        let mut chunks: Vec<_> = self.reader.tables.lock().idempotency.iterate_chunks().cloned().collect();
        chunks.extend(self.reader.deletions.lock().iterate_chunks().cloned());
        chunks.extend(self.reader.deleted_versions.lock().0.iterate_chunks().cloned());
        chunks
    }

    fn try_remove_unused_files(&mut self, retained_files: &[String]) -> anyhow::Result<()> {
        let chunk_files = self.list_chunks().into_iter().map(|chunk| chunk.get_file_name().to_owned());
        let mut retained_files: Vec<_> = chunk_files.chain(retained_files.iter().cloned()).collect();
        retained_files.sort_unstable();
        let disk = &self.runtime.disk;
        let mut unused_files = disk.list_directory(&self.directory)?;
        let is_chunk = |name: &str| {
            [idempotency::FILE_PREFIX, deletions::FILE_PREFIX, external_versions::FILE_PREFIX]
                .iter()
                .any(|prefix| name.starts_with(prefix))
        };
        unused_files.retain(|name| is_chunk(name) && retained_files.binary_search(name).is_err());
        if !unused_files.is_empty() {
            unused_files.iter().try_for_each(|name| disk.remove_file(&self.directory.join(name)))?;
            disk.sync_directory(&self.directory)?;
        }
        Ok(self.index.remove_unused_files(&retained_files)?)
    }
}

fn has_valid_vector(content: Option<&Content>, settings: &CollectionSettings) -> bool {
    content.into_iter().flat_map(Content::iterate_vectors).map(|vector| vector.as_slice()).all(|vector| {
        vector.get_type() == settings.vector_type && vector.get_dimensions() == settings.dimensions as usize
    })
}

impl StateMachine for ShardStateMachine {
    fn apply(&mut self, log_index: LogIndex, data: &Bytes) -> anyhow::Result<Bytes> {
        let entry_count = if data.len() < MIN_TIMED_ENTRY_BYTES { TIMING_INTERVAL } else { 1 };
        let is_timed = log_index.is_multiple_of(entry_count.into());
        let timing = is_timed.then(|| (self.reader.cpu_meter.clone(), self.runtime.clock.clone()));
        let _timer = timing.as_ref().map(|(meter, clock)| meter.start_timer(&**clock, entry_count));
        let (version, entry) = Entry::parse(data).with_context(|| {
            format!("entry {log_index} has an unknown format (version and kind {:?})", data.get(..2))
        })?;
        // Each node derives the children from its own checkpoint, which may be at any index from the split on.
        let is_split = self.reindex.fence == Fence::Retired && self.awaits_release();
        if version > self.format_version && !(is_split && version >= FormatVersion::V5) {
            self.switch_format(version, log_index)?;
        }
        // No entry changes a document of a frozen shard, so the history that a reindex inherits is final.
        if self.format_version >= FormatVersion::V4 && matches!(self.reindex.fence, Fence::Lifted(_)) {
            self.reader.history.record_entry(log_index, get_stamp_bytes(data));
        } else if self.format_version == FormatVersion::V3 {
            self.reader.version_3_history.lock().record_entry(log_index, get_clock_id(data));
        }
        let output = match entry {
            Entry::Write(write) => self.apply_write(log_index, &write)?,
            Entry::Import(_) if self.is_dropped || self.reindex.fence == Fence::Retired => Output::Dropped.encode(),
            Entry::Import(import) => self.apply_import(log_index, &import)?,
            Entry::RaiseVersions(entry) => self.raise_versions(log_index, &entry)?.encode(),
            Entry::SetFence(fence) => {
                self.reindex.advance_fence(fence);
                Output::Done.encode()
            }
            Entry::Split(plan) => self.apply_split(log_index, *plan).encode(),
            Entry::Release => self.apply_release()?.encode(),
            Entry::Compact | Entry::Seal | Entry::Purge | Entry::RewriteSegment | Entry::EraseKeys(_)
                if self.awaits_release() =>
            {
                Output::Dropped.encode()
            }
            Entry::Purge | Entry::EraseKeys(_) if self.reindex.fence == Fence::Retired => {
                self.clear_retired_shard()?;
                Output::Done.encode()
            }
            Entry::Drop => {
                self.is_dropped = true;
                if version >= FormatVersion::V4 {
                    self.clear_retired_shard()?;
                    self.replica_memory.resize(estimate_replica_bytes(&self.reader.descriptor.settings, true));
                }
                Output::Done.encode()
            }
            // The drop ends only once the other shards are open, and they may be waiting for this memory.
            Entry::Compact | Entry::Seal if self.is_dropped && self.format_version >= FormatVersion::V3 => {
                self.index.compact();
                Output::Dropped.encode()
            }
            Entry::Compact | Entry::Purge | Entry::RewriteSegment | Entry::EraseKeys(_) if self.is_dropped => {
                Output::Dropped.encode()
            }
            Entry::SwitchFormat => Output::Done.encode(),
            Entry::TrimDeletions if self.format_version >= FormatVersion::V3 => Output::Done.encode(),
            Entry::TrimDeletions => {
                self.reader.deletions.lock().trim_chunks();
                self.reader.deleted_versions.lock().0.recent.trim_records();
                self.record_deletions(log_index, &[]);
                Output::Done.encode()
            }
            Entry::RewriteSegment => {
                self.index.rewrite_outdated_segment();
                Output::Done.encode()
            }
            Entry::Seal => {
                self.index.seal();
                Output::Done.encode()
            }
            Entry::Compact => {
                self.index.compact();
                Output::Done.encode()
            }
            Entry::EraseKeys(last_version) => {
                // The child of a split of version 4 keeps its sibling's deletions, as its replicas of release 0.4.0 do.
                let is_owned =
                    |tenant: &str, id: &str| self.split_id.is_absent() || self.reader.owned_keys.has_key(tenant, id);
                self.reader.deletions.lock().erase_keys(last_version, is_owned)?;
                self.index.purge();
                Output::Done.encode()
            }
            Entry::Purge => {
                self.index.purge();
                Output::Done.encode()
            }
        };
        self.index.finish_entry(log_index);
        let content_hash = std::mem::take(&mut self.content_hash);
        if self.format_version >= FormatVersion::V2 && !(is_split && self.format_version >= FormatVersion::V5) {
            self.reader.running_hash.lock().record_entry(log_index, data, &output, content_hash);
        }
        Ok(output)
    }

    fn estimate_cost(&self, data: &Bytes) -> u64 {
        let Some((_, Entry::Write(write))) = Entry::parse(data) else { return 0 };
        write.iter_key_hashes().map(|key_hash| self.index.estimate_document_bytes(key_hash)).sum()
    }

    fn is_batch_full(&self) -> bool {
        self.unpublished_work_bytes >= MAX_ENTRY_WORK_BYTES / 2
    }

    fn publish(&mut self, applied_index: LogIndex) {
        self.unpublished_work_bytes = 0;
        if self.is_dropped || self.reindex.fence == Fence::Retired {
            self.reader.is_dropped.store(true, Ordering::Release);
            self.reader.has_drop_entry.store(self.is_dropped, Ordering::Release);
        }
        self.index.publish(applied_index);
        self.charge_key_memory();
        self.charge_deletion_memory();
        if self.runtime.memory.is_exceeded(MemoryUse::Replicas) && self.has_resident_deletions() {
            self.index.get_checkpoint_request().store(true, Ordering::Relaxed);
        }
        *self.reader.fence.lock() = self.reindex.fence;
    }

    fn begin_checkpoint(&mut self) -> BoxFuture<'static, anyhow::Result<Checkpoint>> {
        let (runtime, directory) = (self.runtime.clone(), self.directory.clone());
        let index_job = self.index.begin_checkpoint();
        let chunks = self.list_chunks();
        let format_version = self.format_version;
        let has_parity = self.index.needs_parity();
        let front_offset = self.reader.deleted_versions.lock().0.recent.get_front_offset();
        let extension = ManifestExtension {
            front_offset: match format_version >= FormatVersion::V3 {
                true => Some(0),
                false => (front_offset > 0).then_some(front_offset),
            },
            running_hash: self.reader.running_hash.lock().clone(),
            deletions: self.reader.deletions.lock().create_manifest(),
            deleted_versions: self.reader.deleted_versions.lock().0.create_manifest(),
            reindex: self.reindex.clone(),
        };
        let attempts = self.reader.tables.lock().attempts.clone();
        let histories = StoredHistories {
            version_3: self.reader.version_3_history.lock().clone(),
            current: (format_version >= FormatVersion::V4).then(|| self.reader.copy_history(0)),
            split: self.reader.split.lock().as_deref().cloned(),
            deletion_overflow: self
                .reader
                .deletions
                .lock()
                .copy_overflow()
                .filter(|_| format_version >= FormatVersion::V5),
            lost_keys: self.reader.tables.lock().has_lost_keys.then_some(()),
        };
        let tagged = TaggedState { role_index: self.reader.role_index.load(Ordering::Relaxed) };
        let mut manifest = Manifest {
            is_dropped: self.is_dropped,
            attempts,
            idempotency: self.reader.tables.lock().idempotency.create_manifest(),
            index: None,
        };
        Box::pin(self.runtime.run_blocking(Pool::Disk, move || {
            let raftsearch_index::Checkpoint { manifest: index_manifest, mut files } =
                index_job.run().map_err(|error| match error {
                    raftsearch_index::IndexError::Corruption(cause) => {
                        std::io::Error::new(std::io::ErrorKind::InvalidData, cause).into()
                    }
                    error => error,
                })?;
            manifest.index = Some(index_manifest);
            Chunk::store_all(&runtime, &directory, chunks.iter().map(Arc::as_ref), has_parity)?;
            files.extend(chunks.iter().map(|chunk| chunk.get_file_name().to_owned()));
            let data = CheckpointData { version: format_version, manifest, extension, histories, tagged };
            Ok(Checkpoint { data: data.encode().into(), files })
        }))
    }

    fn remove_unused_files(&mut self, retained_files: &[String]) -> anyhow::Result<()> {
        self.reader.tables.lock().idempotency.release_durable_records();
        self.reader.deletions.lock().release_durable_records();
        if self.format_version >= FormatVersion::V3 {
            self.reader.deleted_versions.lock().0.release_durable_records();
        }
        self.charge_deletion_memory();
        self.charge_key_memory();
        self.try_remove_unused_files(retained_files)
    }

    fn set_only_replica(&mut self, is_only_replica: bool) {
        self.is_only_replica = is_only_replica;
        let has_become_only_replica = is_only_replica && self.format_version >= FormatVersion::V3;
        self.index.set_only_replica(has_become_only_replica || self.reader.descriptor.settings.replicas == 1);
    }

    fn get_pressure(&self) -> Pressure {
        match self.index.get_backlog() {
            Backlog::Normal => Pressure::Normal,
            Backlog::High | Backlog::DiskFull => Pressure::RefuseProposals,
            Backlog::Full => Pressure::PauseApply,
        }
    }

    fn get_derivation_index(&self) -> Option<LogIndex> {
        self.reader.get_split().map(|record| record.index)
    }

    fn get_checkpoint_request(&self) -> Option<Arc<AtomicBool>> {
        Some(self.index.get_checkpoint_request())
    }

    fn get_reader(&self) -> Reader {
        self.reader.clone()
    }
}
