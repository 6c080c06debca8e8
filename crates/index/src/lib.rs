//! One replica's documents and its keyword, vector and metadata indexes.
#![allow(unused_variables, dead_code)]

mod error;
mod search;

use std::path::Path;
use std::sync::Arc;

pub use error::{IndexError, Result};
use raftsearch_model::{CollectionSettings, Content, Document, DocumentKey, LogIndex, Metadata};
use raftsearch_runtime::Runtime;
pub use search::{Bm25, Candidate, Candidates, KeywordCandidate, KeywordQuery, Query, Statistics, VectorQuery};

/// When memtables are sealed and segments merged. All replicas of a shard must use equal options.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexOptions {
    /// A memtable is sealed at this many rows at the latest. Tests set it to a few.
    pub max_memtable_rows: u32,
}

impl Default for IndexOptions {
    fn default() -> Self {
        Self { max_memtable_rows: 8192 }
    }
}

/// A row of one view. It has no meaning in another view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct RowAddress {
    /// The memtable or segment.
    pub source: u32,
    /// The row in it.
    pub row: u32,
}

/// What keeps background builds from finishing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backlog {
    /// Builds keep up.
    Normal,
    /// Several sealed memtables wait: refuse new bulk writes.
    High,
    /// Too many sealed memtables wait: stop applying.
    Full,
    /// The last build failed because the disk is full, and is being retried.
    DiskFull,
}

/// A durable state of an index.
pub struct Checkpoint {
    /// The argument of [`Index::open`].
    pub manifest: Vec<u8>,
    /// The immutable files that `manifest` needs.
    pub files: Vec<String>,
}

/// Writes a checkpoint.
pub struct CheckpointJob;

impl CheckpointJob {
    /// Writes and syncs the files. It blocks.
    pub fn run(self) -> Result<Checkpoint> {
        todo!()
    }
}

/// Verifies every checksum of a checkpoint's file.
pub fn verify_file(runtime: &Runtime, path: &Path) -> Result<()> {
    todo!()
}

/// The single writer. Its reads see its unpublished changes.
pub struct Index;

#[allow(missing_docs)]
impl Index {
    pub fn open(
        runtime: Runtime,
        directory: &Path,
        settings: &CollectionSettings,
        options: IndexOptions,
        manifest: Option<&[u8]>,
    ) -> Result<Self> {
        todo!()
    }
    pub fn get_version(&self, key: &DocumentKey) -> Result<Option<LogIndex>> {
        todo!()
    }
    pub fn get_document(&self, key: &DocumentKey) -> Result<Option<Document>> {
        todo!()
    }
    /// Returns whether a document was replaced.
    pub fn put(&mut self, key: &DocumentKey, content: Content, version: LogIndex) -> Result<bool> {
        todo!()
    }
    /// Merges `patch` as `Metadata::merge_patch` does. Returns whether the document exists.
    pub fn patch_metadata(&mut self, key: &DocumentKey, patch: &Metadata, version: LogIndex) -> Result<bool> {
        todo!()
    }
    /// Returns the metadata of a document.
    pub fn get_metadata(&self, key: &DocumentKey) -> Result<Option<Metadata>> {
        todo!()
    }
    /// Returns whether the document existed.
    pub fn delete(&mut self, key: &DocumentKey) -> Result<bool> {
        todo!()
    }
    /// Seals the memtable and merges segments for the fastest searches.
    pub fn compact(&mut self) {
        todo!()
    }
    /// Rewrites everything that holds a deleted or superseded document.
    pub fn purge(&mut self) {
        todo!()
    }
    /// Ends one log entry. An entry that changed nothing may be skipped.
    pub fn finish_entry(&mut self, log_index: LogIndex) {
        todo!()
    }
    /// Makes all changes visible, as the view at `log_index`.
    pub fn publish(&mut self, log_index: LogIndex) {
        todo!()
    }
    pub fn get_reader(&self) -> IndexReader {
        todo!()
    }
    pub fn get_backlog(&self) -> Backlog {
        todo!()
    }
    /// Captures the state after the last `finish_entry` or `publish`.
    pub fn begin_checkpoint(&mut self) -> CheckpointJob {
        todo!()
    }
    pub fn remove_unused_files(&mut self, retained_files: &[String]) -> Result<()> {
        todo!()
    }
}

/// Hands out the latest view.
#[derive(Clone)]
pub struct IndexReader;

impl IndexReader {
    /// Returns the latest view, without a lock.
    pub fn get_view(&self) -> Arc<View> {
        todo!()
    }
}

/// An immutable state of an index.
pub struct View;

#[allow(missing_docs)]
impl View {
    pub fn get_log_index(&self) -> LogIndex {
        todo!()
    }
    pub fn get_document_count(&self) -> u64 {
        todo!()
    }
    /// Returns whether `Index::compact` would speed up searches.
    pub fn needs_compaction(&self) -> bool {
        todo!()
    }
    pub fn get_version(&self, key: &DocumentKey) -> Result<Option<LogIndex>> {
        todo!()
    }
    pub fn get_document(&self, key: &DocumentKey) -> Result<Option<Document>> {
        todo!()
    }
    pub fn fetch_document(&self, address: RowAddress, include_vector: bool) -> Result<Document> {
        todo!()
    }
    pub fn compute_digest(&self) -> Result<u128> {
        todo!()
    }
    /// Verifies every checksum again.
    pub fn scrub(&self) -> Result<()> {
        todo!()
    }
}

/// A search whose tenant is located.
pub struct SearchPlan<'a>(&'a Query);

#[allow(missing_docs)]
impl<'a> SearchPlan<'a> {
    pub fn new(views: &[&'a View], query: &'a Query) -> Result<Self> {
        todo!()
    }
    pub fn get_row_count(&self) -> u64 {
        todo!()
    }
    pub fn execute(self) -> Result<Candidates> {
        todo!()
    }
}
