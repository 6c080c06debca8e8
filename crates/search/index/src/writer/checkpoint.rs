//! Saves and restores the writer's state.
//!
//! A checkpoint names the segment files and contains everything else: the layout with its pending builds, the rows of
//! the memtables, and the logs of deletions and patches.

use std::borrow::Cow;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use raftsearch_blockfile::{Corruption, FileLayout};
use raftsearch_model::{Content, Document, FormatVersion, LogIndex, Metadata, decode_extended, encode_extended};
use raftsearch_runtime::DiskBudget;
use serde::{Deserialize, Serialize, Serializer};

use super::check_content;
use super::state::{Layout, State};
use crate::Result;
use crate::files::{Directory, SegmentFile};
use crate::memtable::{Memtable, SMALL_TABLE_BYTES, SMALL_TABLE_ROWS};
use crate::posting::CHUNK_ROWS;
use crate::segment::Segment;
use crate::source::{Counts, Snapshot, Source};

/// A state up to this size is part of the manifest, which saves a file and its `fdatasync`.
const MAX_INLINE_STATE_BYTES: usize = 16 << 10;
const STATE_SECTION: &str = "state";

/// A durable state of an index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    /// The argument of [`crate::Index::open`].
    pub manifest: Vec<u8>,
    /// The immutable files that `manifest` needs. Files with equal names have equal content.
    pub files: Vec<String>,
}

/// It follows the format version.
#[derive(Serialize, Deserialize)]
enum Manifest {
    Inline(Vec<u8>),
    File(String),
}

/// What version 2 adds after the [`Manifest`]. It is never in a file, so it must be small.
#[derive(Default, Serialize, Deserialize)]
struct ManifestExtension {
    /// The format version of each logical segment.
    segment_versions: Vec<FormatVersion>,
}

#[derive(Serialize, Deserialize)]
struct SavedState<'a, Documents = Vec<Document>> {
    log_index: LogIndex,
    layout: Layout,
    sources: Vec<SavedSource<'a, Documents>>,
}

#[derive(Serialize, Deserialize)]
struct SavedSource<'a, Documents = Vec<Document>> {
    rows: SavedRows<Documents>,
    deletions: Vec<u32>,
    patches: Vec<(u32, LogIndex, Cow<'a, Metadata>)>,
}

#[derive(Serialize, Deserialize)]
enum SavedRows<Documents> {
    Segment { file_name: String },
    Memtable { capacity: u32, documents: Documents },
}

/// The rows of a memtable without their patches. They serialize as a `Vec<Document>` does, without a copy of them all.
struct MemtableDocuments {
    snapshot: Snapshot,
    /// The rows of this many deletions lose their content.
    omitted_count: u32,
}

impl MemtableDocuments {
    fn iterate_documents(&self) -> impl Iterator<Item = Document> {
        let counts = Counts { deletions: self.omitted_count, ..self.snapshot.counts };
        (0..).zip(Snapshot { counts, ..self.snapshot.clone() }.list_live_flags()).map(|(row, has_content)| {
            let document = self.snapshot.read_document(row, true).expect("a memtable reads no file");
            if has_content { document } else { Document { content: Content::default(), ..document } }
        })
    }
}

impl Serialize for MemtableDocuments {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iterate_documents())
    }
}

/// A captured state that is not durable yet.
pub struct CheckpointJob {
    format_version: FormatVersion,
    directory: Arc<Directory>,
    file_layout: FileLayout,
    disk_budget: DiskBudget,
    /// The bytes of the files that only earlier checkpoints need.
    freed_bytes: u64,
    state: Weak<Mutex<State>>,
    log_index: LogIndex,
    layout: Layout,
    snapshots: Vec<Snapshot>,
    /// The result of [`State::count_omitted_rows`] for each snapshot.
    omitted_counts: Vec<u32>,
    /// About the bytes of the memtables' rows in the state.
    memtable_bytes: u64,
    corruption: Option<Corruption>,
    /// The request that the job answers. A failure repeats it.
    request: Option<Arc<AtomicBool>>,
}

impl CheckpointJob {
    /// Makes the files and their directory entries durable. It blocks, and may run while the index is written.
    pub fn run(mut self) -> Result<Checkpoint> {
        let (request, state) = (self.request.take(), self.state.clone());
        self.write_files().inspect_err(|_| {
            request.iter().for_each(|request| request.store(true, Ordering::Relaxed));
            if let Some(state) = state.upgrade() {
                let state = &mut *state.lock();
                state.obsolete_bytes += std::mem::take(&mut state.expiring_bytes);
            }
        })
    }

    fn write_files(self) -> Result<Checkpoint> {
        self.corruption.map_or(Ok(()), Err)?;
        let mut files = Vec::new();
        for segment in self.snapshots.iter().filter_map(Snapshot::as_segment) {
            segment.file.persist()?;
            files.push(segment.file.get_name().to_owned());
        }
        let heap_bytes: u64 = self.snapshots.iter().map(Snapshot::count_heap_bytes).sum();
        let _memory = self.directory.runtime.memory.charge(raftsearch_runtime::MemoryUse::Builds, heap_bytes);
        let sources = self.snapshots.iter().zip(self.omitted_counts);
        let sources = sources.map(|(snapshot, count)| save_source(snapshot, count, |documents| documents)).collect();
        let segment_versions = self.layout.segments.iter().map(|segment| segment.format_version).collect();
        let extension = ManifestExtension { segment_versions };
        let state = SavedState { log_index: self.log_index, layout: self.layout, sources };
        let buffer = Vec::with_capacity(self.memtable_bytes as usize / 8 * 9);
        let state = postcard::to_io(&state, buffer).map_err(io::Error::other)?;
        let manifest = if state.len() <= MAX_INLINE_STATE_BYTES {
            Manifest::Inline(state)
        } else {
            let file_bytes = self.file_layout.compute_max_file_bytes(state.len() as u64);
            if !self.disk_budget.claim_checkpoint_space(file_bytes, self.freed_bytes, self.directory.get_space()?) {
                let message = format!("a state file of {file_bytes} bytes would leave no disk space for the log");
                return Err(io::Error::other(message).into());
            }
            let name = self.directory.write_state_file(STATE_SECTION, &state, self.file_layout)?;
            files.push(name.clone());
            Manifest::File(name)
        };
        if !files.is_empty() {
            self.directory.sync()?;
        }
        files.sort_unstable();
        files.dedup();
        Ok(Checkpoint { manifest: encode_extended(self.format_version, &manifest, &extension), files })
    }
}

fn save_source<Documents>(
    snapshot: &Snapshot,
    omitted_count: u32,
    convert_documents: impl FnOnce(MemtableDocuments) -> Documents,
) -> SavedSource<'_, Documents> {
    let rows = match &snapshot.source {
        Source::Segment(segment) => SavedRows::Segment { file_name: segment.rows.file.get_name().to_owned() },
        Source::Memtable(memtable) => {
            let unpatched = Snapshot { counts: Counts { patches: 0, ..snapshot.counts }, ..snapshot.clone() };
            SavedRows::Memtable {
                capacity: memtable.rows.get_capacity(),
                documents: convert_documents(MemtableDocuments { snapshot: unpatched, omitted_count }),
            }
        }
    };
    let (deletions, patches) = snapshot.get_changes_since(Counts::default());
    let patches = snapshot.get_changes().iterate_patches(patches);
    SavedSource {
        rows,
        deletions: snapshot.get_changes().iterate_deletions(deletions).collect(),
        patches: patches.map(|patch| (patch.row, patch.version, Cow::Borrowed(&patch.metadata))).collect(),
    }
}

impl State {
    /// A state file is read only once, so padding gains nothing. Files of equal names must be equal on all replicas, so
    /// the versions before 5 keep it.
    pub(super) fn get_state_file_layout(&self) -> FileLayout {
        let is_version_5 = self.format_version >= FormatVersion::V5;
        FileLayout {
            has_parity: self.builder.needs_parity(),
            has_directory_copy: is_version_5,
            has_padding: !is_version_5,
        }
    }

    /// Returns how many of the first deletions of `snapshot` have rows that a state file stores without their content.
    /// `input_counts` are those of its pending build, which reads none of these rows. The active memtable keeps all of its
    /// rows, because their bytes decide when it is sealed.
    pub(super) fn count_omitted_rows(&self, snapshot: &Snapshot, input_counts: Option<Counts>) -> u32 {
        let may_omit = snapshot.as_memtable().is_some() && self.format_version >= FormatVersion::V5;
        input_counts.filter(|_| may_omit).map_or(0, |counts| counts.deletions)
    }

    pub(super) fn begin_checkpoint(&mut self) -> CheckpointJob {
        self.expiring_bytes += std::mem::take(&mut self.obsolete_bytes);
        let freed_bytes = self.expiring_bytes + self.sum_saved_memtable_bytes();
        let omitted_counts = Vec::from_iter(
            self.iterate_input_counts().map(|(snapshot, counts)| self.count_omitted_rows(snapshot, counts)),
        );
        for (snapshot, &omitted_count) in self.snapshots.iter().zip(&omitted_counts) {
            snapshot.mark_checkpointed(snapshot.estimate_remaining_bytes(omitted_count));
        }
        self.report_space_usage();
        CheckpointJob {
            format_version: self.format_version,
            request: self.checkpoint_request.swap(false, Ordering::Relaxed).then(|| self.checkpoint_request.clone()),
            directory: self.builder.directory.clone(),
            freed_bytes,
            state: self.this.clone(),
            disk_budget: self.options.disk_budget.clone(),
            log_index: self.log_index,
            file_layout: self.get_state_file_layout(),
            layout: self.layout.clone(),
            snapshots: self.snapshots.clone(),
            omitted_counts,
            memtable_bytes: self.sum_saved_memtable_bytes(),
            corruption: self.corruption.clone(),
        }
    }

    /// Loads `manifest` into an empty state and restarts its pending builds.
    pub(super) fn restore_checkpoint(&mut self, manifest: &[u8]) -> Result<()> {
        let (version, manifest, extension): (_, _, ManifestExtension) =
            decode_extended(manifest).map_err(create_error)?;
        self.set_format_version(version);
        let state: SavedState<'_> = match manifest {
            Manifest::Inline(state) => postcard::from_bytes(&state),
            Manifest::File(name) => {
                postcard::from_bytes(&self.builder.directory.open_file(&name)?.read_section(STATE_SECTION)?)
            }
        }
        .map_err(create_error)?;

        for source in state.sources {
            let snapshot = self.restore_source(source, SMALL_TABLE_ROWS)?;
            snapshot.mark_checkpointed(snapshot.get_byte_count());
            self.snapshots.push(snapshot);
        }
        (self.log_index, self.layout) = (state.log_index, state.layout);
        for (segment, version) in self.layout.segments.iter_mut().zip(extension.segment_versions) {
            segment.format_version = version;
        }
        if !self.is_layout_consistent() {
            return Err(create_error("its layout does not match its memtables and segments").into());
        }
        for index in 0..self.snapshots.len() {
            self.get_size(index).live_slots += self.snapshots[index].get_live_sizes().chunk_vector_count;
        }
        self.restart_builds();
        Ok(())
    }

    /// Replaces the active memtable by a copy with tables for its whole capacity.
    pub(super) fn enlarge_memtable(&mut self) -> Result<()> {
        let index = self.snapshots.len() - 1;
        let snapshot = self.snapshots[index].clone();
        let source = save_source(&snapshot, 0, |documents| documents.iterate_documents().collect());
        self.snapshots[index] = self.restore_source(source, u32::MAX)?;
        if snapshot.is_checkpointed() {
            self.snapshots[index].mark_checkpointed(snapshot.get_saved_bytes());
        }
        Ok(())
    }

    /// A memtable gets tables for `table_rows` rows if those suffice.
    fn restore_source(&mut self, source: SavedSource<'_>, table_rows: u32) -> Result<Snapshot> {
        let mut snapshot = match source.rows {
            SavedRows::Segment { file_name } => Snapshot::from_segment(Segment::open(
                SegmentFile::open(&self.builder.directory, file_name)?,
                self.builder.space,
            )?),
            SavedRows::Memtable { capacity, documents } => {
                if !(documents.len().max(1)..=CHUNK_ROWS as usize).contains(&(capacity as usize)) {
                    return Err(create_error(format_args!("a memtable has capacity {capacity}")).into());
                }
                let byte_count: usize = documents.iter().map(|document| document.content.get_byte_count()).sum();
                let is_small = documents.len() <= table_rows as usize && byte_count as u64 <= SMALL_TABLE_BYTES;
                let table_rows = if is_small { table_rows } else { capacity };
                let mut snapshot = Snapshot::from_memtable(Memtable::new(capacity, table_rows, self.builder.space));
                for Document { key, version, content } in documents {
                    check_content(&content, &self.builder.space).map_err(create_error)?;
                    snapshot.insert_row((&key).into(), content, version, self.builder.analyzer, &mut self.buffers);
                }
                snapshot
            }
        };
        let mut live_flags = snapshot.list_live_flags();
        for (row, version, metadata) in source.patches {
            live_flags
                .get(row as usize)
                .ok_or_else(|| create_error(format_args!("patched row {row} does not exist")))?;
            snapshot.patch_row(row, metadata.into_owned(), version)?;
        }
        for row in source.deletions {
            if !live_flags.get_mut(row as usize).is_some_and(std::mem::take) {
                return Err(create_error(format_args!("deleted row {row} is not live")).into());
            }
            snapshot.delete_row(row)?;
        }
        Ok(snapshot)
    }

    fn is_layout_consistent(&self) -> bool {
        let count_live_rows = |snapshots: &[Snapshot]| snapshots.iter().map(Snapshot::count_live_rows).sum::<u64>();
        let mut remaining = self.snapshots.as_slice();
        for segment in &self.layout.segments {
            let Some(snapshots) = remaining.split_off(..segment.get_snapshot_count()) else { return false };
            let mut inputs = segment.build.iter().flat_map(|build| &build.input_counts).zip(snapshots);
            let are_inputs_prefixes = inputs.all(|(input, Snapshot { counts, .. })| {
                input.rows == counts.rows && input.deletions <= counts.deletions && input.patches <= counts.patches
            });
            if !are_inputs_prefixes || count_live_rows(snapshots) != u64::from(segment.size.live_rows) {
                return false;
            }
        }
        match (&self.layout.memtable, remaining) {
            (None, []) => true,
            (Some(usage), [snapshot]) => {
                snapshot.as_memtable().is_some_and(|memtable| memtable.get_capacity() == usage.capacity)
                    && (usage.row_count, u64::from(usage.size.live_rows))
                        == (snapshot.counts.rows, snapshot.count_live_rows())
                    && !self.policy.is_full(usage)
            }
            _ => false,
        }
    }
}

fn create_error(defect: impl std::fmt::Display) -> Corruption {
    Corruption::new(format!("the index checkpoint is malformed: {defect}"))
}
