//! Reads the documents of a search's hits.

use raftsearch_blockfile::{ReadScope, load_in_batches, prefetch_lines};
use raftsearch_model::Document;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::hashing::{HashedKey, HashedTenant};
use crate::source::{Snapshot, find_live_row};
use crate::{ChunkSelection, IndexError, Result, RowAddress, View};

/// The hits whose cache misses overlap. Their cache lines must stay in the L2 cache until they are read.
const MAX_PREFETCHED_HITS: usize = 128;

/// The parts of a document that a read returns. By position, the first two variants have the bytes of a `bool`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DocumentParts {
    /// No vector, of the document or of a chunk.
    WithoutVectors,
    /// The whole document.
    All,
    /// No chunk. In a message, it needs version 4.
    WithoutChunks,
    /// Neither a vector nor a chunk. In a message, it needs version 4.
    WithoutVectorsAndChunks,
    /// What the selection leaves. In a message, it needs version 4.
    Selected(Box<ChunkSelection>),
}

impl DocumentParts {
    /// Returns the variant with the given parts.
    pub fn new(has_vectors: bool, has_chunks: bool) -> Self {
        match (has_vectors, has_chunks) {
            (false, true) => Self::WithoutVectors,
            (true, true) => Self::All,
            (true, false) => Self::WithoutChunks,
            (false, false) => Self::WithoutVectorsAndChunks,
        }
    }

    pub(crate) fn has_vectors(&self) -> bool {
        match self {
            Self::Selected(selection) => selection.include_vector || selection.vector.is_some(),
            _ => matches!(self, Self::All | Self::WithoutChunks),
        }
    }

    pub(crate) fn has_chunks(&self) -> bool {
        matches!(self, Self::All | Self::WithoutVectors | Self::Selected(_))
    }
}

/// A document to read.
#[derive(Clone, Copy)]
pub struct HitLocation<'a> {
    /// The view that has the document.
    pub view: &'a View,
    /// The row that a search of `view` returned, or [`RowAddress::UNKNOWN`].
    pub row: RowAddress,
    /// The id, by which an unknown row is found.
    pub id: &'a str,
}

impl HitLocation<'_> {
    /// Returns the document, or `None` if its row is unknown and `tenant` has no document with its id.
    pub fn fetch_document(&self, tenant: &str, parts: &DocumentParts) -> Result<Option<Document>> {
        let mut document = ReadScope::run_step(|| self.read_document(tenant, parts))?;
        if let (Some(document), DocumentParts::Selected(selection)) = (&mut document, parts) {
            selection.apply_to(&mut document.content, self.view)?;
        }
        Ok(document)
    }

    fn read_document(&self, tenant: &str, parts: &DocumentParts) -> Result<Option<Document>> {
        if self.row != RowAddress::UNKNOWN {
            return self.view.fetch_parts(self.row, parts).map(Some);
        }
        let snapshots = &self.view.snapshots;
        let found = find_live_row(snapshots, HashedKey::new(HashedTenant::new(tenant), self.id))?;
        Ok(found.map(|(source, row)| snapshots[source].read_parts(row, parts)).transpose()?)
    }
}

impl View {
    /// Returns the document at an `address` of this view.
    pub fn fetch_document(&self, address: RowAddress, include_vector: bool) -> Result<Document> {
        self.fetch_parts(address, &DocumentParts::new(include_vector, true))
    }

    fn fetch_parts(&self, address: RowAddress, parts: &DocumentParts) -> Result<Document> {
        let create_error = || IndexError::InvalidArgument(format!("{address:?} is not a row of the view"));
        Ok(self.get_snapshot(address).ok_or_else(create_error)?.read_parts(address.row, parts)?)
    }

    fn get_snapshot(&self, address: RowAddress) -> Option<&Snapshot> {
        self.snapshots.get(address.source as usize).filter(|snapshot| address.row < snapshot.counts.rows)
    }
}

/// Starts loading what [`HitLocation::fetch_document`] reads for `hits`, which belong to `tenant`. Each read depends on
/// the previous one, so each step runs over all hits. What it reads from the disk lasts as long as the result.
pub fn prefetch_hits<'a>(tenant: &str, hits: impl Iterator<Item = HitLocation<'a>>) -> ReadScope {
    let scope = ReadScope::enter();
    let tenant = HashedTenant::new(tenant);
    let mut rows = SmallVec::<[(&Snapshot, u32); 16]>::new();
    let mut keys = SmallVec::<[(&View, HashedKey<'_>); 16]>::new();
    for hit in hits.take(MAX_PREFETCHED_HITS) {
        if hit.row == RowAddress::UNKNOWN {
            prefetch_lines(hit.view, 2);
            keys.push((hit.view, HashedKey::new(tenant, hit.id)));
        } else {
            rows.extend(hit.view.get_snapshot(hit.row).map(|snapshot| (snapshot, hit.row.row)));
        }
    }
    let iterate_snapshots =
        || keys.iter().flat_map(|(view, key)| view.snapshots.iter().map(|snapshot| (snapshot, *key)));
    iterate_snapshots().for_each(|(snapshot, _)| snapshot.prefetch_key_fields());
    iterate_snapshots().for_each(|(snapshot, key)| snapshot.prefetch_key(key));
    load_in_batches(|| iterate_snapshots().for_each(|(snapshot, key)| _ = snapshot.guess_row(key)));
    for (view, key) in &keys {
        rows.extend(view.snapshots.iter().rev().find_map(|snapshot| Some((snapshot, snapshot.guess_row(*key)?))));
    }
    for &(snapshot, row) in &rows {
        snapshot.prefetch_id(row);
        snapshot.get_changes().prefetch_deletions(&(row..row + 1), 0);
        snapshot.get_changes().prefetch_patches(row);
    }
    rows.iter().for_each(|&(snapshot, row)| snapshot.prefetch_content(row));
    load_in_batches(|| {
        for &(snapshot, row) in &rows {
            snapshot.as_segment().inspect(|segment| _ = segment.read_record(row));
        }
    });
    scope
}
