//! The writer's state and the changes that the log makes to it.
//!
//! The state has two levels. The [`Layout`] is logical: it lists the segments that the log has called for, and is equal
//! on every replica. The snapshots are physical: a segment whose build has not finished is represented by its inputs.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use raftsearch_blockfile::{Corruption, ReadScope};
use raftsearch_model::{Content, DocumentKey, FormatVersion, LogIndex, Metadata};
use raftsearch_routing::ShardMap;
use raftsearch_runtime::SpaceAccount;
use serde::{Deserialize, Serialize};

use super::policy::{MemtableUsage, MergeMode, Policy, Size};
use super::steps::lacks_parity;
use crate::build::Builder;
use crate::hashing::HashedKey;
use crate::history::{History, Revision};
use crate::memtable::{InsertBuffers, Memtable, SMALL_TABLE_ROWS};
use crate::segment::Segment;
use crate::source::{Counts, Snapshot, find_live_row};
use crate::{IndexOptions, IndexReader, Result, View};

/// A build that has not been installed.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PendingBuild {
    /// The state of each input when the log called for the build.
    pub input_counts: Vec<Counts>,
    pub compresses_text: bool,
    /// It also identifies the build.
    #[serde(skip)]
    pub is_cancelled: Arc<AtomicBool>,
    /// Whether the inputs are finished files that the memory budget does not allow to merge further.
    #[serde(skip)]
    pub is_settled: bool,
    /// Whether bulk writes called for the build, so that they wait if it falls behind.
    #[serde(skip)]
    pub is_bulk: bool,
    /// Whether only searches gain from the build, so that it may wait for the merge that replaces it.
    #[serde(skip)]
    pub is_deferrable: bool,
}

/// A segment that the log has called for.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct LogicalSegment {
    pub size: Size,
    pub build: Option<PendingBuild>,
    /// The index's version when the log called for the segment. A checkpoint has it in its extension.
    #[serde(skip)]
    pub format_version: FormatVersion,
}

impl LogicalSegment {
    pub fn get_snapshot_count(&self) -> usize {
        self.build.as_ref().map_or(1, |build| build.input_counts.len())
    }

    pub fn cancel_build(&self) {
        if let Some(build) = &self.build {
            build.is_cancelled.store(true, Ordering::Relaxed);
        }
    }
}

/// Everything that seals and merges are decided by.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Layout {
    /// Ordered by age.
    pub segments: Vec<LogicalSegment>,
    /// `None` until the first row after a seal.
    pub memtable: Option<MemtableUsage>,
    /// The last sealed memtable, unless a compaction followed it.
    pub previous_memtable: Option<MemtableUsage>,
}

pub(super) struct State {
    pub this: Weak<Mutex<State>>,
    /// The shard's version. `builder` has that of its new segments.
    pub format_version: FormatVersion,
    pub builder: Builder,
    pub policy: Policy,
    pub layout: Layout,
    /// The snapshots of each logical segment in turn, then that of the active memtable.
    pub snapshots: Vec<Snapshot>,
    pub reader: IndexReader,
    pub log_index: LogIndex,
    pub revision: Revision,
    pub history: Option<Arc<History>>,
    pub buffers: InsertBuffers,
    /// Whether the current entry has changed a document.
    pub is_entry_changed: bool,
    /// The documents that the current entry has put.
    pub entry_put_count: u32,
    /// See [`View::get_last_bulk_index`].
    pub last_bulk_index: LogIndex,
    pub has_unpublished_changes: bool,
    pub options: IndexOptions,
    /// Whether a build has failed for lack of disk space since the last one succeeded.
    pub is_disk_full: bool,
    /// The bytes of the last checkpoint that the state no longer needs.
    pub obsolete_bytes: u64,
    /// The obsolete bytes at the start of a checkpoint, until their files are removed.
    pub expiring_bytes: u64,
    pub space_account: SpaceAccount,
    /// See [`crate::Index::get_checkpoint_request`].
    pub checkpoint_request: Arc<AtomicBool>,
    /// Damage that a background build found.
    pub corruption: Option<Corruption>,
}

impl State {
    pub fn put(&mut self, key: HashedKey<'_>, content: Content, version: LogIndex) -> Result<bool> {
        let is_replacement = self.delete(key)?;
        self.entry_put_count += 1;
        self.record_change();
        if self.layout.memtable.is_none() {
            let row_count = self.snapshots.iter().map(Snapshot::count_live_rows).sum();
            let capacity = self.policy.get_next_capacity(self.layout.previous_memtable.as_ref(), row_count);
            let table_rows = if self.layout.previous_memtable.is_none() { SMALL_TABLE_ROWS } else { capacity };
            self.snapshots.push(Snapshot::from_memtable(Memtable::new(capacity, table_rows, self.builder.space)));
            self.layout.memtable = Some(MemtableUsage { capacity, ..MemtableUsage::default() });
        }
        if let Some(snapshot) = self.snapshots.last()
            && let Some(memtable) = snapshot.as_memtable()
            && memtable.needs_larger_tables(snapshot.counts.rows, content.get_byte_count())
        {
            self.enlarge_memtable()?;
        }
        let usage = self.layout.memtable.as_mut().expect("there is an active memtable");
        let snapshot = self.snapshots.last_mut().expect("the active memtable has a snapshot");
        let previous_slot_count = snapshot.chunk_slot_count;
        let length = snapshot.insert_row(key, content, version, self.builder.analyzer, &mut self.buffers);
        usage.size.live_slots += snapshot.chunk_slot_count - previous_slot_count;
        usage.row_count += 1;
        usage.byte_count = snapshot.as_memtable().map_or(0, Memtable::get_byte_count);
        usage.size.live_rows += 1;
        usage.size.live_tokens += u64::from(length);
        let has_too_many_entries = self.builder.format_version >= FormatVersion::V2
            && snapshot.as_memtable().is_some_and(Memtable::has_too_many_entries);
        if self.policy.is_full(usage) || has_too_many_entries {
            self.seal_memtable(None);
        }
        Ok(is_replacement)
    }

    pub fn delete(&mut self, key: HashedKey<'_>) -> Result<bool> {
        let Some((index, row)) = find_live_row(&self.snapshots, key)? else { return Ok(false) };
        self.delete_row(index, row)?;
        Ok(true)
    }

    pub fn delete_shards(&mut self, shard_map: &ShardMap, is_deleted: &[bool]) -> Result<(), Corruption> {
        for index in 0..self.snapshots.len() {
            let snapshot = self.snapshots[index].clone();
            let row_shards = snapshot.list_row_shards(shard_map)?;
            for ((row, is_live), &shard) in (0..).zip(snapshot.list_live_flags()).zip(row_shards.iter()) {
                if is_live && is_deleted[shard as usize] {
                    self.delete_row(index, row)?;
                }
            }
        }
        Ok(())
    }

    pub fn delete_row(&mut self, snapshot_index: usize, row: u32) -> Result<(), Corruption> {
        let slot_count = self.snapshots[snapshot_index].count_row_slots(row)?;
        let length = self.snapshots[snapshot_index].delete_row(row)?;
        self.get_size(snapshot_index).record_deletion(length, slot_count);
        self.record_change();
        Ok(())
    }

    /// Appends a coming change of `key` to the history.
    pub fn record_key(&mut self, key: &DocumentKey, is_patch: bool) {
        if let Some(history) = &self.history {
            self.revision = history.append_change(key, is_patch);
            self.has_unpublished_changes = true;
        }
    }

    /// Adds `segment` as the newest, because a small one before larger ones would cause a merge of them all.
    pub fn add_segment(&mut self, segment: Segment) -> Result<(), Corruption> {
        let _scope = ReadScope::enter();
        let lengths = segment.iterate_tenants().map(|partition| Ok(partition?.total_length));
        let live_tokens = lengths.sum::<Result<_, _>>()?;
        let snapshot = Snapshot::from_segment(segment);
        let size =
            Size { live_rows: snapshot.counts.rows, live_tokens, garbage: 0, live_slots: snapshot.chunk_slot_count };
        // A deleted row of the memtable would hide the segment's row of the same key from lookups.
        if self.layout.memtable.is_some_and(|usage| usage.size.live_rows < usage.row_count) {
            self.seal_memtable(None);
        }
        let snapshot_index = self.get_snapshot_range(0..self.layout.segments.len()).end;
        self.layout.segments.push(LogicalSegment { size, build: None, format_version: self.builder.format_version });
        self.snapshots.insert(snapshot_index, snapshot);
        Ok(())
    }

    /// Replaces the metadata of the document with `key` by what `compute_metadata` returns for its row.
    pub fn update_metadata(
        &mut self,
        key: HashedKey<'_>,
        version: LogIndex,
        compute_metadata: impl FnOnce(&Snapshot, u32) -> Result<Metadata, Corruption>,
    ) -> Result<bool> {
        let Some((index, row)) = find_live_row(&self.snapshots, key)? else { return Ok(false) };
        let metadata = compute_metadata(&self.snapshots[index], row)?;
        self.get_size(index).record_patch(metadata.as_json().len());
        self.snapshots[index].patch_row(row, metadata, version)?;
        self.record_change();
        Ok(true)
    }

    pub fn finish_entry(&mut self, log_index: LogIndex) {
        self.log_index = log_index;
        self.has_unpublished_changes = true;
        if std::mem::take(&mut self.entry_put_count) > 1 {
            self.last_bulk_index = log_index;
        }
        if !std::mem::take(&mut self.is_entry_changed) {
            return;
        }
        if let Some(usage) = &mut self.layout.memtable {
            usage.entry_count = usage.entry_count.saturating_add(1);
            if self.policy.needs_seal(usage) {
                self.seal_memtable(None);
            }
        }
        if self.builder.format_version >= FormatVersion::V2 {
            self.merge_garbage_segment();
        }
        self.rewrite_segments(Policy::needs_rewrite);
    }

    pub fn compact(&mut self) {
        self.has_unpublished_changes = true;
        if self.layout.memtable.is_some() {
            self.seal_memtable(Some(MergeMode::Compaction));
        } else {
            let range = self.select_merge(MergeMode::Compaction);
            if range.len() > 1 {
                self.merge_segments(range, MergeMode::Compaction);
            }
        }
        self.layout.previous_memtable = None;
        self.end_deferrals();
    }

    pub fn seal(&mut self) {
        if !self.layout.memtable.is_some_and(|usage| usage.is_bulk()) {
            return self.compact();
        }
        self.has_unpublished_changes = true;
        self.seal_memtable(None);
    }

    pub fn purge(&mut self) {
        self.has_unpublished_changes = true;
        if self.layout.memtable.is_some_and(|usage| usage.size.garbage > 0) {
            self.seal_memtable(None);
        }
        self.rewrite_segments(|_, size| size.garbage > 0);
        self.end_deferrals();
    }

    pub fn clear(&mut self) {
        self.has_unpublished_changes = true;
        std::mem::take(&mut self.layout).segments.iter().for_each(LogicalSegment::cancel_build);
        self.replace_snapshots(0..self.snapshots.len(), None);
        // The damaged data is gone, and no later write would report it for a repair.
        self.corruption = None;
        self.checkpoint_request.store(true, Ordering::Relaxed);
    }

    pub fn rewrite_outdated_segment(&mut self) {
        self.has_unpublished_changes = true;
        if let Some(index) = self.layout.segments.iter().position(|segment| self.is_outdated(segment)) {
            self.merge_segments(index..index + 1, MergeMode::Incremental);
        }
    }

    pub fn set_format_version(&mut self, version: FormatVersion) {
        self.format_version = version;
        self.builder.format_version = version;
        self.builder.has_directory_copy = version >= FormatVersion::V5;
    }

    fn is_outdated(&self, segment: &LogicalSegment) -> bool {
        segment.format_version < self.builder.format_version.get_min_segment_version()
    }

    /// Charges the growth of all snapshots to the node's budget, and returns their heap bytes.
    pub fn charge_memory(&self) -> u64 {
        self.snapshots.iter().map(|snapshot| snapshot.charge_memory(&self.builder.directory.runtime.memory)).sum()
    }

    pub fn publish(&mut self) {
        let Layout { memtable, previous_memtable, .. } = &self.layout;
        let needs_compaction = previous_memtable.is_some_and(|usage| usage.is_bulk())
            || memtable.is_some_and(|usage| self.policy.needs_compaction(&usage));
        self.charge_memory();
        let snapshots = self.snapshots.iter().cloned().collect();
        let view = View {
            log_index: self.log_index,
            revision: self.revision,
            snapshots,
            needs_compaction,
            format_version: self.format_version,
            outdated_segment_count: self.layout.segments.iter().filter(|segment| self.is_outdated(segment)).count()
                as u32,
            last_bulk_index: self.last_bulk_index,
            space: self.builder.space,
            analyzer: self.builder.analyzer,
            has_pending_builds: self.has_pending_builds(),
            planned_garbage_bytes: self.estimate_planned_garbage_bytes(),
            is_adding_parity: self.builder.needs_parity() && self.iterate_pending_inputs().any(lacks_parity),
            merging_row_count: self.iterate_pending_inputs().map(|input| u64::from(input.counts.rows)).sum(),
            directory: self.builder.directory.clone(),
            history: self.history.clone(),
        };
        self.reader.view.store(Arc::new(view));
        self.report_space_usage();
        self.has_unpublished_changes = false;
    }

    /// Returns the indexes of the snapshots of the logical `segments`.
    pub fn get_snapshot_range(&self, segments: Range<usize>) -> Range<usize> {
        let count_snapshots = |end| self.layout.segments[..end].iter().map(LogicalSegment::get_snapshot_count).sum();
        count_snapshots(segments.start)..count_snapshots(segments.end)
    }

    /// Returns the heap bytes that the pending builds will free.
    pub fn count_pending_heap_bytes(&self) -> u64 {
        self.iterate_pending_inputs().map(Snapshot::count_heap_bytes).sum()
    }

    pub(super) fn iterate_pending_inputs(&self) -> impl Iterator<Item = &Snapshot> {
        self.iterate_input_counts().filter_map(|(snapshot, counts)| counts.map(|_| snapshot))
    }

    /// Returns each snapshot with its state when the log called for the pending build that reads it, if there is one.
    pub(super) fn iterate_input_counts(&self) -> impl Iterator<Item = (&Snapshot, Option<Counts>)> {
        let counts = self.layout.segments.iter().flat_map(|segment| {
            let build = segment.build.as_ref().filter(|build| !build.is_settled);
            (0..segment.get_snapshot_count()).map(move |index| build.map(|build| build.input_counts[index]))
        });
        self.snapshots.iter().zip(counts.chain([None]))
    }

    pub fn has_pending_builds(&self) -> bool {
        self.layout.segments.iter().any(|segment| segment.build.as_ref().is_some_and(|build| !build.is_settled))
    }

    /// Replaces the snapshots at `indexes`, and asks for a checkpoint once that would free much disk space.
    pub fn replace_snapshots(&mut self, indexes: Range<usize>, replacement: impl IntoIterator<Item = Snapshot>) {
        let budget = &self.builder.directory.runtime.memory;
        self.snapshots[indexes.clone()].iter().for_each(|snapshot| snapshot.charge_as_replaced(budget));
        for replaced in self.snapshots.splice(indexes, replacement).filter(Snapshot::is_checkpointed) {
            match replaced.as_segment().is_some_and(|segment| segment.file.check_links()) {
                // This link frees nothing, but keeps the last one from freeing the file.
                true => self.checkpoint_request.store(true, Ordering::Relaxed),
                false => self.obsolete_bytes += replaced.get_saved_bytes(),
            }
        }
        let needed_bytes: u64 = self.snapshots.iter().map(Snapshot::get_byte_count).sum();
        // A small shard may never write enough for another checkpoint after deletions have shrunk it.
        let has_shrunk = self.obsolete_bytes >= (2 * needed_bytes).max(self.options.large_build_bytes / 64);
        if has_shrunk || self.obsolete_bytes >= self.options.large_build_bytes.max(needed_bytes / 16) {
            self.checkpoint_request.store(true, Ordering::Relaxed);
        }
    }

    fn record_change(&mut self) {
        self.is_entry_changed = true;
        self.has_unpublished_changes = true;
    }

    /// Returns the size of the logical segment or memtable that the snapshot at `snapshot_index` belongs to.
    pub fn get_size(&mut self, snapshot_index: usize) -> &mut Size {
        let mut end = 0;
        for segment in &mut self.layout.segments {
            end += segment.get_snapshot_count();
            if snapshot_index < end {
                return &mut segment.size;
            }
        }
        &mut self.layout.memtable.as_mut().expect("the last snapshot is the active memtable").size
    }

    /// Turns the active memtable into a segment, together with the segments that `mode` selects. By default the mode
    /// follows from the memtable's writes.
    fn seal_memtable(&mut self, mode: Option<MergeMode>) {
        let Some(usage) = self.layout.memtable.take() else { return };
        self.layout.previous_memtable = Some(usage);
        self.layout.segments.push(LogicalSegment {
            size: usage.size,
            build: None,
            format_version: self.builder.format_version,
        });
        let default_mode = if usage.is_bulk() { MergeMode::Bulk } else { MergeMode::Incremental };
        let mode = mode.unwrap_or(default_mode);
        let segments = self.select_merge(mode);
        let replaces_urgent_build = self.layout.segments[segments.clone()]
            .iter()
            .any(|segment| segment.build.as_ref().is_some_and(|build| !build.is_deferrable));
        self.merge_segments(segments.clone(), mode);
        if !matches!(mode, MergeMode::Incremental) || !self.has_capacity_for_deferral() {
            self.end_deferrals();
        } else if let Some(LogicalSegment { build: Some(build), .. }) = self.layout.segments.get_mut(segments.start) {
            build.is_deferrable = !replaces_urgent_build;
        }
    }

    fn select_merge(&self, mode: MergeMode) -> Range<usize> {
        self.policy.select_merge(&self.list_sizes(), mode, self.builder.format_version)
    }

    fn list_sizes(&self) -> Vec<Size> {
        self.layout.segments.iter().map(|segment| segment.size).collect()
    }

    /// Rewrites the oldest segment that has too much garbage, together with the small segments after it.
    fn merge_garbage_segment(&mut self) {
        let is_due = |size| self.policy.needs_rewrite(size) || self.policy.draws_early_rewrite(size);
        if let Some(index) = self.layout.segments.iter().position(|segment| is_due(&segment.size)) {
            self.merge_segments(self.policy.select_rewrite(&self.list_sizes(), index), MergeMode::Incremental);
        }
    }

    fn rewrite_segments(&mut self, needs_rewrite: impl Fn(&Policy, &Size) -> bool) {
        for index in (0..self.layout.segments.len()).rev() {
            if needs_rewrite(&self.policy, &self.layout.segments[index].size) {
                self.merge_segments(index..index + 1, MergeMode::Incremental);
            }
        }
    }

    /// Replaces the logical `segments` by one of their live rows. Their unfinished builds are no longer needed.
    fn merge_segments(&mut self, segments: Range<usize>, mode: MergeMode) {
        let snapshots = self.get_snapshot_range(segments.clone());
        let replaced = self.layout.segments.drain(segments.clone()).inspect(LogicalSegment::cancel_build);
        let size = replaced.fold(Size::default(), |size, segment| size.merge(segment.size));
        if size.live_rows == 0 {
            self.replace_snapshots(snapshots, None);
            return;
        }
        let build = PendingBuild {
            input_counts: self.snapshots[snapshots].iter().map(|snapshot| snapshot.counts).collect(),
            compresses_text: self.policy.compresses_text(&size),
            is_cancelled: Arc::default(),
            is_settled: false,
            is_bulk: matches!(mode, MergeMode::Bulk),
            is_deferrable: false,
        };
        self.start_build(&build);
        self.layout.segments.insert(
            segments.start,
            LogicalSegment { size, build: Some(build), format_version: self.builder.format_version },
        );
    }
}
