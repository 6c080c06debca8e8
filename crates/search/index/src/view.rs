//! Immutable states of an index.

use std::sync::Arc;

use arc_swap::ArcSwap;
use raftsearch_analyzer::Analyzer;
use raftsearch_blockfile::BlockFile;
use raftsearch_model::{Document, DocumentKey, FormatVersion, LogIndex};
use raftsearch_vector::VectorSpace;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Result;
use crate::files::Directory;
use crate::history::{History, Revision};
use crate::source::{Snapshot, read_live_row};

/// A row of one view. It has no meaning in another view, even at the same log index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowAddress {
    /// The memtable or segment.
    pub source: u32,
    /// The row in it.
    pub row: u32,
}

impl RowAddress {
    /// Stands for the row of a candidate that has to be found by its id, with [`crate::HitLocation`].
    pub const UNKNOWN: Self = Self { source: 0, row: u32::MAX };
}

/// The documents after one prefix of the log. Holding a view never blocks the writer.
#[repr(C)]
pub struct View {
    pub(crate) log_index: LogIndex,
    /// It is constant unless there is a `history`.
    pub(crate) revision: Revision,
    /// Ordered by age.
    pub(crate) snapshots: SmallVec<[Snapshot; 4]>,
    pub(crate) needs_compaction: bool,
    pub(crate) format_version: FormatVersion,
    pub(crate) outdated_segment_count: u32,
    pub(crate) last_bulk_index: LogIndex,
    pub(crate) space: VectorSpace,
    pub(crate) analyzer: Analyzer,
    pub(crate) has_pending_builds: bool,
    /// The garbage that the pending builds remove.
    pub(crate) planned_garbage_bytes: u64,
    pub(crate) is_adding_parity: bool,
    /// The rows of the inputs of unfinished builds.
    pub(crate) merging_row_count: u64,
    pub(crate) directory: Arc<Directory>,
    /// Only in a collection that may have a combined index.
    pub(crate) history: Option<Arc<History>>,
}

impl View {
    /// Returns the index of the last log entry that the view reflects.
    pub fn get_log_index(&self) -> LogIndex {
        self.log_index
    }

    /// Returns the index's format version.
    pub fn get_format_version(&self) -> FormatVersion {
        self.format_version
    }

    /// Returns the segments of earlier format versions whose rewrite the log has not called for.
    pub fn get_outdated_segment_count(&self) -> u32 {
        self.outdated_segment_count
    }

    /// Returns whether the view reads a segment below version 3. A search of such a segment can
    /// misread a time, and expose a hidden metadata key under another name.
    pub fn has_unsearchable_segments(&self) -> bool {
        let mut segments = self.snapshots.iter().filter_map(Snapshot::as_segment);
        segments.any(|segment| segment.format_version < FormatVersion::V3)
    }

    /// Returns whether a build that the log has called for has not finished.
    pub fn has_pending_builds(&self) -> bool {
        self.has_pending_builds
    }

    /// Returns whether a pending build replaces a file that lacks the parity which an only replica needs.
    pub fn is_adding_parity(&self) -> bool {
        self.is_adding_parity
    }

    /// Returns the live documents of all tenants.
    pub fn get_document_count(&self) -> u64 {
        self.snapshots.iter().map(Snapshot::count_live_rows).sum()
    }

    /// Returns whether bulk writes have left a layout that [`crate::Index::compact`] would make faster to search.
    pub fn needs_compaction(&self) -> bool {
        self.needs_compaction
    }

    /// Returns the index of the last entry that put several documents, or 0 if none has since the index was opened.
    pub fn get_last_bulk_index(&self) -> LogIndex {
        self.last_bulk_index
    }

    /// Returns whether the disk holds replaced data that a checkpoint of this view would not remove: the inputs of an
    /// unfinished build, the output of a cancelled one, or a temporary segment that an older view still uses.
    pub fn has_lingering_files(&self) -> bool {
        // A concurrent rename lowers both counts, so reading this one first never hides a file.
        let stored_count = self.directory.count_temporary_files();
        let segments = self.snapshots.iter().filter_map(Snapshot::as_segment);
        self.has_pending_builds || stored_count > segments.filter(|segment| segment.file.is_temporary()).count()
    }

    /// Returns the version of the document with `key`.
    pub fn get_version(&self, key: &DocumentKey) -> Result<Option<LogIndex>> {
        read_live_row(&self.snapshots, key, Snapshot::read_version)
    }

    /// Returns the document with `key`.
    pub fn get_document(&self, key: &DocumentKey) -> Result<Option<Document>> {
        read_live_row(&self.snapshots, key, |snapshot, row| snapshot.read_document(row, true))
    }

    /// Verifies every byte of the view's segment files, whatever the cache holds of them. It blocks.
    pub fn scrub(&self) -> Result<()> {
        Ok(self.iterate_files().try_for_each(BlockFile::verify_all_blocks)?)
    }

    /// Returns the number of memtables, which are the active one and those that wait for their builds.
    pub fn count_memtables(&self) -> usize {
        self.snapshots.iter().filter_map(Snapshot::as_memtable).count()
    }

    /// Closes the view's files, so that their removal frees their space. Every later read that misses the cache fails, also
    /// in the other views of this index, except in a file that another shard of a split still uses. It blocks.
    pub fn close_files(&self) {
        self.snapshots.iter().filter_map(Snapshot::as_segment).for_each(|segment| segment.file.close());
    }

    /// Returns the names of the view's segment files that a checkpoint has named.
    pub fn list_named_files(&self) -> Vec<String> {
        let files = self.snapshots.iter().filter_map(Snapshot::as_segment).map(|segment| &segment.file);
        files.filter(|file| !file.is_temporary()).map(|file| file.get_name().to_owned()).collect()
    }

    /// Loads the view's segments into the cache, while it has spare capacity and `should_continue` returns true. It
    /// blocks.
    pub fn preload_segments(&self, mut should_continue: impl FnMut() -> bool) -> Result<()> {
        Ok(self.iterate_files().try_for_each(|file| file.preload_blocks(&mut should_continue))?)
    }

    /// Fails if any reader has found damage in one of the view's segments.
    pub fn check_reads(&self) -> Result<()> {
        Ok(self.iterate_files().try_for_each(BlockFile::check_reads)?)
    }

    pub(crate) fn iterate_files(&self) -> impl Iterator<Item = &BlockFile> {
        self.snapshots.iter().filter_map(Snapshot::as_segment).map(|segment| &segment.blocks)
    }

    /// Returns where the view's documents are stored. It depends on which background builds have finished.
    pub fn get_storage_summary(&self) -> StorageSummary {
        let mut summary = StorageSummary::default();
        for snapshot in &self.snapshots {
            summary.deleted_row_count += u64::from(snapshot.counts.deletions);
            match snapshot.as_segment() {
                Some(segment) => {
                    summary.segment_count += 1;
                    summary.segment_bytes += segment.blocks.get_length();
                }
                None => summary.memtable_row_count += u64::from(snapshot.counts.rows),
            }
        }
        summary
    }
}

/// The physical layout of a [`View`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StorageSummary {
    /// The segment files.
    pub segment_count: u64,
    /// Their total size.
    pub segment_bytes: u64,
    /// The rows of the active and the sealed memtables.
    pub memtable_row_count: u64,
    /// The deleted and superseded rows that are still stored.
    pub deleted_row_count: u64,
}

/// Hands out the latest view of an index. Cloning is cheap.
#[derive(Clone)]
pub struct IndexReader {
    pub(crate) view: Arc<ArcSwap<View>>,
}

impl IndexReader {
    /// Creates a reader of an empty view.
    pub(crate) fn new(space: VectorSpace, analyzer: Analyzer, directory: Arc<Directory>) -> Self {
        let view = View {
            log_index: 0,
            revision: 0,
            snapshots: SmallVec::new(),
            needs_compaction: false,
            format_version: FormatVersion::V1,
            outdated_segment_count: 0,
            last_bulk_index: 0,
            space,
            analyzer,
            has_pending_builds: false,
            planned_garbage_bytes: 0,
            is_adding_parity: false,
            merging_row_count: 0,
            directory,
            history: None,
        };
        Self { view: Arc::new(ArcSwap::from_pointee(view)) }
    }

    /// Returns the latest published view, without a lock.
    #[inline]
    pub fn get_view(&self) -> Arc<View> {
        self.view.load_full()
    }
}
