//! The single writer of an index.

mod builds;
mod checkpoint;
mod deferral;
mod limiter;
mod policy;
mod space;
mod state;
mod steps;

use std::borrow::Cow;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::{Mutex, MutexGuard};
use raftsearch_analyzer::Analyzer;
use raftsearch_blockfile::{Corruption, ReadScope};
use raftsearch_model::limits::MAX_TEXT_BYTES;
use raftsearch_model::{
    CollectionSettings, Content, Document, DocumentKey, FormatVersion, KeyRange, LogIndex, Metadata,
};
use raftsearch_routing::{KeyLayout, ShardMap};
use raftsearch_runtime::{MemoryUse, Runtime};
use raftsearch_vector::{MAX_DIMENSIONS, VectorSpace};

pub use checkpoint::{Checkpoint, CheckpointJob};
pub use limiter::BuildLimiter;
pub use policy::IndexOptions;
pub(crate) use policy::MAX_SMALL_SHARD_ROWS;

use crate::build::Builder;
use crate::files::Directory;
use crate::history::History;
use crate::routing_keys::SCOPE_ROW_COUNT;
use crate::segment::Segment;
use crate::source::{Snapshot, read_live_row};
use crate::{IndexError, IndexReader, Result};
use policy::Policy;
use state::{LogicalSegment, State};

/// [`Backlog::High`] begins when pending builds hold a quarter of the memtables' share of memory, or this much.
const MAX_HIGH_HEAP_BYTES: u64 = 512 << 20;

/// Whether background builds keep up with writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backlog {
    /// Builds keep up.
    Normal,
    /// Several sealed memtables wait: refuse new writes.
    High,
    /// Too many sealed memtables wait: stop applying.
    Full,
    /// The last build failed because the disk is full, and is being retried.
    DiskFull,
}

/// The single writer. Its reads see its unpublished changes. Dropping it cancels its builds.
pub struct Index {
    /// Background builds take the lock briefly to install their segments.
    state: Arc<Mutex<State>>,
}

impl Index {
    /// Opens the checkpoint whose manifest is `manifest` and whose files are in `directory`, or else an empty index.
    ///
    /// It reads no segment's content. The time is linear only in the memtable rows, deletions and patches.
    pub fn open(
        runtime: Runtime,
        directory: &Path,
        settings: &CollectionSettings,
        options: IndexOptions,
        manifest: Option<&[u8]>,
    ) -> Result<Self> {
        let dimensions = settings.dimensions as usize;
        if !(1..=MAX_DIMENSIONS).contains(&dimensions) {
            return Err(IndexError::InvalidArgument(format!(
                "`dimensions` is {dimensions}, not 1 to {MAX_DIMENSIONS}"
            )));
        }
        let builder = Builder {
            format_version: options.initial_version,
            has_directory_copy: options.initial_version >= FormatVersion::V5,
            analyzer: Analyzer::new(&settings.analyzer, settings.analyzer_version)
                .map_err(|error| IndexError::InvalidArgument(error.message))?,
            space: VectorSpace::new(dimensions, settings.metric).with_vector_type(settings.vector_type),
            directory: Directory::open(runtime, options.block_cache.clone(), options.open_files.clone(), directory)?,
            combined_shard_map: None,
            is_only_replica: settings.replicas == 1,
        };
        let index = Self::create_empty(builder, settings, options);
        {
            let mut state = index.state.lock();
            manifest.map_or(Ok(()), |manifest| state.restore_checkpoint(manifest))?;
            state.publish();
        }
        Ok(index)
    }

    pub(crate) fn create_empty(builder: Builder, settings: &CollectionSettings, options: IndexOptions) -> Self {
        let has_history = settings.shards >= options.min_combined_shards;
        let revision = if has_history { builder.directory.runtime.random.generate_u64() } else { 0 };
        let checkpoint_request = Arc::<AtomicBool>::default();
        let state = Arc::new_cyclic(|this| {
            Mutex::new(State {
                this: this.clone(),
                format_version: options.initial_version,
                reader: IndexReader::new(builder.space, builder.analyzer, builder.directory.clone()),
                history: has_history
                    .then(|| Arc::new(History::new(revision, settings.shards, &builder.directory.runtime.memory))),
                builder,
                policy: Policy::new(settings, &options),
                layout: Default::default(),
                snapshots: Vec::new(),
                log_index: 0,
                revision,
                buffers: Default::default(),
                is_entry_changed: false,
                entry_put_count: 0,
                last_bulk_index: 0,
                has_unpublished_changes: false,
                space_account: options.disk_budget.open_account(checkpoint_request.clone()),
                options,
                is_disk_full: false,
                obsolete_bytes: 0,
                expiring_bytes: 0,
                checkpoint_request,
                corruption: None,
            })
        });
        Self { state }
    }

    /// Adds the rows of `segment`, none of whose keys is live in the index.
    pub(crate) fn add_segment(&mut self, segment: Segment) -> Result<()> {
        Ok(self.lock_intact_state()?.add_segment(segment)?)
    }

    /// Deletes the documents of the shards that are true in `is_deleted`, which has a flag for each of the collection's.
    pub(crate) fn delete_shards(&mut self, shard_map: &ShardMap, is_deleted: &[bool]) -> Result<()> {
        Ok(self.lock_intact_state()?.delete_shards(shard_map, is_deleted)?)
    }

    /// Deletes the documents whose routing keys are outside `range`. It does not record the deletions in the history, so no
    /// combined index may have followed this index before.
    pub fn retain_range(&mut self, layout: KeyLayout, range: KeyRange) -> Result<()> {
        let mut state = self.lock_intact_state()?;
        for index in 0..state.snapshots.len() {
            let rows = state.snapshots[index].list_rows_outside(layout, range, &state.options.routing_key_cache)?;
            if let Some(segment) = state.snapshots[index].as_segment().filter(|_| !rows.is_empty()) {
                segment.file.is_inherited.store(true, std::sync::atomic::Ordering::Relaxed);
            }
            for rows in rows.chunks(SCOPE_ROW_COUNT) {
                let _scope = ReadScope::enter();
                rows.iter().try_for_each(|&row| state.delete_row(index, row))?;
            }
        }
        Ok(())
    }

    /// Replaces the metadata of the document with `key`, if it exists, and sets its version to 0.
    pub(crate) fn replace_metadata(&mut self, key: &DocumentKey, metadata: Metadata) -> Result<()> {
        self.lock_intact_state()?.update_metadata(key.into(), 0, |_, _| Ok(metadata)).map(drop)
    }

    /// Returns the version of the document with `key`.
    pub fn get_version(&self, key: &DocumentKey) -> Result<Option<LogIndex>> {
        read_live_row(&self.state.lock().snapshots, key, Snapshot::read_version)
    }

    /// Returns the document with `key`.
    pub fn get_document(&self, key: &DocumentKey) -> Result<Option<Document>> {
        read_live_row(&self.state.lock().snapshots, key, |snapshot, row| snapshot.read_document(row, true))
    }

    /// Returns whether the document with `key` exists and has chunks.
    pub fn has_chunks(&self, key: &DocumentKey) -> Result<bool> {
        let read =
            |snapshot: &Snapshot, row| Ok(matches!(*snapshot.read_layout(row)?, crate::text::TextLayout::Chunked(_)));
        Ok(read_live_row(&self.state.lock().snapshots, key, read)?.unwrap_or(false))
    }

    /// Returns the metadata of the document with `key`.
    pub fn get_metadata(&self, key: &DocumentKey) -> Result<Option<Metadata>> {
        read_live_row(&self.state.lock().snapshots, key, |snapshot, row| {
            snapshot.read_metadata(row).map(Cow::into_owned)
        })
    }

    /// Creates or replaces the document with `key`. Returns whether a document was replaced.
    pub fn put(&mut self, key: &DocumentKey, content: Content, version: LogIndex) -> Result<bool> {
        let mut state = self.lock_intact_state()?;
        check_content(&content, &state.builder.space)?;
        state.record_key(key, false);
        state.put(key.into(), content, version)
    }

    /// Merges `patch` as [`Metadata::merge_patch`] does, through [`Index::set_metadata`]. Returns whether the document exists.
    pub fn patch_metadata(&mut self, key: &DocumentKey, patch: &Metadata, version: LogIndex) -> Result<bool> {
        let Some(metadata) = self.get_metadata(key)? else { return Ok(false) };
        let merged = metadata.try_merge_patch(patch);
        let merged = merged.map_err(|error| Corruption::new(format!("the metadata is malformed: {error}")))?;
        self.set_metadata(key, merged, version)
    }

    /// Returns whether a change of a document's metadata can change its language.
    pub fn is_multilingual(&self) -> bool {
        self.state.lock().builder.analyzer.is_multilingual()
    }

    /// Replaces the metadata. Only a change of the language indexes the text and the vector again. Returns whether the document exists.
    pub fn set_metadata(&mut self, key: &DocumentKey, metadata: Metadata, version: LogIndex) -> Result<bool> {
        let analyzer = self.state.lock().builder.analyzer;
        let find_language = |metadata: &Metadata| analyzer.find_document_language(metadata).map(|found| found.term);
        if analyzer.is_multilingual()
            && self.get_metadata(key)?.is_some_and(|old| find_language(&old) != find_language(&metadata))
            && let Some(document) = self.get_document(key)?
        {
            return self.put(key, Content { metadata, ..document.content }, version);
        }
        let mut state = self.lock_intact_state()?;
        state.record_key(key, true);
        state.update_metadata(key.into(), version, |_, _| Ok(metadata))
    }

    /// Returns about how many bytes the document with the [`DocumentKey::compute_hash`] `key_hash` is stored in. Replicas
    /// may differ in the result.
    pub fn estimate_document_bytes(&self, key_hash: u64) -> u64 {
        crate::memory::estimate_document_bytes(&self.state.lock().snapshots, key_hash)
    }

    /// Deletes the document with `key` in constant time. Returns whether it existed.
    pub fn delete(&mut self, key: &DocumentKey) -> Result<bool> {
        let mut state = self.lock_intact_state()?;
        state.record_key(key, false);
        state.delete(key.into())
    }

    /// Seals the memtable and merges the segments that are not much larger than the newer ones.
    pub fn compact(&mut self) {
        self.state.lock().compact();
    }

    /// Like [`Self::compact`], but a memtable of bulk writes is merged as if it were full. A node with little memory
    /// frees its memtables often, and would otherwise rewrite the newer segments each time.
    pub fn seal(&mut self) {
        self.state.lock().seal();
    }

    /// Rewrites every memtable and segment that holds a deleted or superseded document or superseded metadata.
    pub fn purge(&mut self) {
        self.state.lock().purge();
    }

    /// Removes every document at once, and asks for the checkpoint that frees their files. It does not record the removals
    /// in the history, so no combined index may follow this index afterwards.
    pub fn clear(&mut self) {
        self.state.lock().clear();
    }

    /// Returns the version of the checkpoints, which determines that of the segments that the log calls for from now on.
    pub fn get_format_version(&self) -> FormatVersion {
        self.state.lock().format_version
    }

    /// Raises the format version to `version`. The builds that the log has already called for keep theirs.
    pub fn raise_format_version(&mut self, version: FormatVersion) {
        let mut state = self.state.lock();
        state.has_unpublished_changes = true;
        let version = state.format_version.max(version);
        state.set_format_version(version);
    }

    /// Rewrites the oldest segment of an earlier format version, if there is one.
    pub fn rewrite_outdated_segment(&mut self) {
        self.state.lock().rewrite_outdated_segment();
    }

    /// Ends the entry at `log_index`, and starts the builds that it calls for. It may be skipped for an entry that
    /// changed nothing.
    pub fn finish_entry(&mut self, log_index: LogIndex) {
        self.state.lock().finish_entry(log_index);
    }

    /// Makes all finished entries visible, as the view at `log_index`. No entry may be in progress.
    pub fn publish(&mut self, log_index: LogIndex) {
        let mut state = self.state.lock();
        state.log_index = log_index;
        state.publish();
    }

    /// Charges the unpublished changes to the node's budget, and returns the heap bytes of the memtables and patches.
    pub(crate) fn charge_memory(&self) -> u64 {
        self.state.lock().charge_memory()
    }

    /// Returns the read side.
    pub fn get_reader(&self) -> IndexReader {
        self.state.lock().reader.clone()
    }

    /// Returns whether background builds keep up.
    pub fn get_backlog(&self) -> Backlog {
        let state = self.state.lock();
        let high_heap_bytes = state.builder.directory.runtime.memory.get_share_bytes(MemoryUse::Memtables) / 4;
        let heap_level = state.count_pending_heap_bytes() / high_heap_bytes.clamp(1, MAX_HIGH_HEAP_BYTES);
        match state
            .policy
            .compute_backlog_level(state.snapshots.iter().filter_map(Snapshot::as_memtable))
            .max(heap_level)
        {
            // The next write must run, because it reports the damage.
            _ if state.corruption.is_some() => Backlog::Normal,
            2.. => Backlog::Full,
            _ if state.is_disk_full && state.has_pending_builds() => Backlog::DiskFull,
            1 => Backlog::High,
            0 => Backlog::Normal,
        }
    }

    /// Gives all files parity blocks, or later files none. Initially they have them if the settings have one replica.
    pub fn set_only_replica(&mut self, is_only_replica: bool) {
        let mut state = self.state.lock();
        let was_only_replica = std::mem::replace(&mut state.builder.is_only_replica, is_only_replica);
        if is_only_replica && !was_only_replica && state.log_index > 0 {
            state.add_missing_parity();
            state.publish_between_entries();
            state.checkpoint_request.store(true, std::sync::atomic::Ordering::Relaxed);
        }
    }

    /// Returns whether new files get parity blocks.
    pub fn needs_parity(&self) -> bool {
        self.state.lock().builder.needs_parity()
    }

    /// Returns whether a seal or a merge that the log has called for has not finished.
    pub fn has_pending_builds(&self) -> bool {
        self.state.lock().has_pending_builds()
    }

    /// Returns a flag that is set while a checkpoint would free much disk space, even if no entry follows the last one.
    pub fn get_checkpoint_request(&self) -> Arc<AtomicBool> {
        self.state.lock().checkpoint_request.clone()
    }

    /// Captures the state after the last finished entry, without any I/O. No entry may be in progress.
    pub fn begin_checkpoint(&mut self) -> CheckpointJob {
        self.state.lock().begin_checkpoint()
    }

    /// Removes the files of earlier checkpoints that neither the current state nor `retained_files` needs. No
    /// [`CheckpointJob`] may be running. It blocks.
    pub fn remove_unused_files(&mut self, retained_files: &[String]) -> Result<()> {
        let (directory, snapshots) = {
            let mut state = self.state.lock();
            state.expiring_bytes = 0;
            state.report_space_usage();
            (state.builder.directory.clone(), state.snapshots.clone())
        };
        let segment_files = snapshots.iter().filter_map(Snapshot::as_segment).map(|segment| segment.file.get_name());
        Ok(directory.remove_unused_files(&segment_files.chain(retained_files.iter().map(String::as_str)).collect())?)
    }

    /// Fails if a background build has found damage.
    fn lock_intact_state(&self) -> Result<MutexGuard<'_, State>> {
        let state = self.state.lock();
        state.corruption.clone().map_or(Ok(state), |corruption| Err(corruption.into()))
    }
}

impl Drop for Index {
    fn drop(&mut self) {
        let state = self.state.lock();
        state.layout.segments.iter().for_each(LogicalSegment::cancel_build);
        state
            .snapshots
            .iter()
            .for_each(|snapshot| snapshot.charge_as_replaced(&state.builder.directory.runtime.memory));
    }
}

fn check_content(content: &Content, space: &VectorSpace) -> Result<()> {
    let text_bytes = content.count_text_bytes();
    if text_bytes > MAX_TEXT_BYTES {
        return Err(IndexError::InvalidArgument(format!("`text` has {text_bytes} bytes, more than {MAX_TEXT_BYTES}")));
    }
    let mut vectors = content.iterate_vectors().map(|vector| vector.as_slice());
    match vectors.find(|&vector| !space.has_shape_of(vector) || !vector.is_finite()) {
        Some(vector) => Err(IndexError::InvalidArgument(format!(
            "`vector` has {} components of {}, but needs {} finite ones of the collection's type",
            vector.get_dimensions(),
            vector.get_type(),
            space.get_dimensions()
        ))),
        _ => Ok(()),
    }
}

/// Fails unless `vector` has `dimensions` finite components.
pub(crate) fn check_vector(vector: &[f32], dimensions: usize) -> Result<()> {
    if vector.len() != dimensions || !vector.iter().fold(true, |are_finite, value| are_finite & value.is_finite()) {
        let length = vector.len();
        return Err(IndexError::InvalidArgument(format!(
            "`vector` has {length} components, but needs {dimensions} finite ones"
        )));
    }
    Ok(())
}
