//! Memtables and segments as of one log index.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use raftsearch_analyzer::Analyzer;
use raftsearch_blockfile::{Corruption, ReadScope, prefetch, prefetch_lines};
use raftsearch_columns::ParsedRow;
use raftsearch_model::{Content, Document, DocumentKey, LogIndex, Metadata, ShardId, Vector, VectorSlice};
use raftsearch_routing::ShardMap;
use serde::{Deserialize, Serialize};

use crate::DocumentParts;
use crate::changes::{Changes, Patch};
use crate::hashing::{HashedKey, HashedTenant};
use crate::memory::MemoryCharge;
use crate::memtable::{InsertBuffers, Memtable};
use crate::segment::Segment;
use crate::text::TextLayout;

/// Immutable rows and their later changes. The alignment keeps reference counts out of the cache lines of searches.
#[repr(C, align(64))]
pub(crate) struct Shared<T> {
    pub rows: T,
    pub changes: Changes,
    /// The bytes that the rows take in the last checkpoint, or 0 if it lacks them.
    saved_bytes: AtomicU64,
    charge: MemoryCharge,
}

impl<T> Shared<T> {
    fn new(rows: T, changes: Changes) -> Arc<Self> {
        Arc::new(Self { rows, changes, saved_bytes: 0.into(), charge: MemoryCharge::default() })
    }
}

/// A memtable or a segment.
#[derive(Clone)]
pub(crate) enum Source {
    Memtable(Arc<Shared<Memtable>>),
    Segment(Arc<Shared<Segment>>),
}

/// The lengths of a source's append-only logs.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Counts {
    pub rows: u32,
    pub deletions: u32,
    pub patches: u32,
}

/// An immutable prefix of a source. The writer's own snapshot is the whole source.
#[derive(Clone)]
pub(crate) struct Snapshot {
    pub source: Source,
    pub counts: Counts,
    /// At least the chunk vectors of the rows. A search of a source without any reads nothing else about them.
    pub chunk_slot_count: u32,
}

/// The result of a key lookup in one snapshot.
pub(crate) enum Lookup {
    /// An older source may have the key.
    Absent,
    /// The key's latest row is deleted, and so is every older one.
    Deleted,
    Live(u32),
}

/// A row without its vector.
pub(crate) struct StoredRow<'a> {
    pub id: Cow<'a, str>,
    pub version: LogIndex,
    /// The text's tokens.
    pub length: u32,
    pub metadata: Cow<'a, Metadata>,
    pub layout: Cow<'a, TextLayout>,
    pub text: Cow<'a, str>,
}

impl Snapshot {
    pub fn from_memtable(memtable: Memtable) -> Self {
        let changes = Changes::new(memtable.get_table_rows(), 1);
        Self {
            source: Source::Memtable(Shared::new(memtable, changes)),
            counts: Counts::default(),
            chunk_slot_count: 0,
        }
    }

    pub fn from_segment(segment: Segment) -> Self {
        let changes = Changes::new(segment.get_row_count(), segment.get_partition_count());
        let counts = Counts { rows: segment.get_row_count(), ..Counts::default() };
        let chunk_slot_count = segment.chunk_vectors.as_ref().map_or(0, |chunks| chunks.vectors.get_row_count());
        Self { source: Source::Segment(Shared::new(segment, changes)), counts, chunk_slot_count }
    }

    pub fn get_charge(&self) -> &MemoryCharge {
        match &self.source {
            Source::Memtable(memtable) => &memtable.charge,
            Source::Segment(segment) => &segment.charge,
        }
    }

    #[inline]
    pub fn get_changes(&self) -> &Changes {
        match &self.source {
            Source::Memtable(memtable) => &memtable.changes,
            Source::Segment(segment) => &segment.changes,
        }
    }

    pub fn as_segment(&self) -> Option<&Segment> {
        if let Source::Segment(segment) = &self.source { Some(&segment.rows) } else { None }
    }

    pub fn as_memtable(&self) -> Option<&Memtable> {
        if let Source::Memtable(memtable) = &self.source { Some(&memtable.rows) } else { None }
    }

    /// Returns the bytes of a segment's file or of a memtable's documents.
    pub fn get_byte_count(&self) -> u64 {
        match &self.source {
            Source::Memtable(memtable) => memtable.rows.get_byte_count(),
            Source::Segment(segment) => segment.rows.blocks.get_length(),
        }
    }

    pub fn is_checkpointed(&self) -> bool {
        self.get_saved_bytes() > 0
    }

    /// Returns about how many bytes the rows take in the last checkpoint.
    pub fn get_saved_bytes(&self) -> u64 {
        self.get_saved_counter().load(Ordering::Relaxed)
    }

    pub fn mark_checkpointed(&self, saved_bytes: u64) {
        self.get_saved_counter().store(saved_bytes.max(1), Ordering::Relaxed);
    }

    fn get_saved_counter(&self) -> &AtomicU64 {
        match &self.source {
            Source::Memtable(memtable) => &memtable.saved_bytes,
            Source::Segment(segment) => &segment.saved_bytes,
        }
    }

    pub fn count_live_rows(&self) -> u64 {
        (self.counts.rows - self.counts.deletions).into()
    }

    /// Starts loading the fields that a tenant lookup reads.
    #[inline]
    pub fn prefetch_fields(&self) {
        match &self.source {
            Source::Memtable(memtable) => prefetch(Arc::as_ptr(memtable)),
            Source::Segment(segment) => prefetch_lines(&**segment, 2),
        }
    }

    /// Starts loading the fields that a search reads once it has found its tenant.
    #[inline]
    pub fn prefetch_later_fields(&self) {
        match &self.source {
            Source::Memtable(memtable) => memtable.rows.prefetch_fields(),
            Source::Segment(segment) => segment.rows.prefetch_fields(),
        }
        prefetch_lines(self.get_changes(), 2);
    }

    #[inline]
    pub fn prefetch_key(&self, key: HashedKey<'_>) {
        match &self.source {
            Source::Memtable(memtable) => memtable.rows.prefetch_key_slot(key),
            Source::Segment(segment) => segment.rows.prefetch_key_slot(key),
        }
    }

    /// Starts loading the fields that a key lookup and a read of a document use.
    #[inline]
    pub fn prefetch_key_fields(&self) {
        match &self.source {
            Source::Memtable(memtable) => memtable.rows.prefetch_key_fields(),
            Source::Segment(segment) => segment.rows.prefetch_key_fields(),
        }
        prefetch_lines(self.get_changes(), 2);
    }

    /// Returns the row that probably has `key`. It reads only what [`Snapshot::prefetch_key`] loads.
    #[inline]
    pub fn guess_row(&self, key: HashedKey<'_>) -> Option<u32> {
        let row = match &self.source {
            Source::Memtable(memtable) => memtable.rows.guess_row(key),
            Source::Segment(segment) => segment.rows.guess_row(key),
        };
        row.filter(|&row| row < self.counts.rows)
    }

    pub fn find_key(&self, key: HashedKey<'_>) -> Result<Lookup, Corruption> {
        let found = match &self.source {
            Source::Memtable(memtable) => memtable.rows.find_row(key, self.counts.rows).map(|row| (row, 0)),
            Source::Segment(segment) => segment.rows.find_row(key)?.map(|(row, header)| (row, header.get_partition())),
        };
        Ok(match found {
            None => Lookup::Absent,
            Some((row, partition)) if self.get_changes().is_deleted(row, partition, self.counts.deletions) => {
                Lookup::Deleted
            }
            Some((row, _)) => Lookup::Live(row),
        })
    }

    /// Returns the shard of each row.
    pub fn list_row_shards(&self, shard_map: &ShardMap) -> Result<Cow<'_, [ShardId]>, Corruption> {
        match &self.source {
            Source::Segment(segment) => segment.rows.load_row_shards(shard_map).map(Cow::Borrowed),
            Source::Memtable(memtable) => {
                let compute_shard = |row| {
                    let row = memtable.rows.get_row(row);
                    let tenant = HashedTenant::new(memtable.rows.get_tenant_name(row.tenant));
                    shard_map.select_tenant(tenant.name).find_shard(HashedKey::new(tenant, &row.id).hash)
                };
                Ok((0..self.counts.rows).map(compute_shard).collect())
            }
        }
    }

    /// Returns for each row whether it is live.
    pub fn list_live_flags(&self) -> Vec<bool> {
        let mut flags = vec![true; self.counts.rows as usize];
        self.get_changes().iterate_deletions(0..self.counts.deletions).for_each(|row| flags[row as usize] = false);
        flags
    }

    #[inline]
    pub fn get_patch(&self, row: u32) -> Option<&Patch> {
        self.get_changes().get_patch(row, self.counts.patches)
    }

    /// Returns the parsed metadata of a patched row or a memtable row.
    #[inline]
    pub fn get_parsed_metadata(&self, row: u32) -> Option<&ParsedRow> {
        self.get_patch(row).map(|patch| &patch.parsed).or_else(|| Some(&self.as_memtable()?.get_row(row).parsed))
    }

    pub fn read_version(&self, row: u32) -> Result<LogIndex, Corruption> {
        let _scope = ReadScope::enter();
        Ok(match (self.get_patch(row), &self.source) {
            (Some(patch), _) => patch.version,
            (None, Source::Memtable(memtable)) => memtable.rows.get_row(row).version,
            (None, Source::Segment(segment)) => segment.rows.read_row_header(row)?.version,
        })
    }

    pub fn read_metadata(&self, row: u32) -> Result<Cow<'_, Metadata>, Corruption> {
        Ok(match (self.get_patch(row), &self.source) {
            (Some(patch), _) => Cow::Borrowed(&patch.metadata),
            (None, Source::Memtable(memtable)) => Cow::Borrowed(&memtable.rows.get_row(row).metadata),
            (None, Source::Segment(segment)) => {
                Cow::Owned(ReadScope::run_step(|| segment.rows.decode_metadata(&segment.rows.read_record(row)?))?)
            }
        })
    }

    #[inline]
    pub fn prefetch_id(&self, row: u32) {
        match &self.source {
            Source::Memtable(memtable) => memtable.rows.prefetch_row(row),
            Source::Segment(segment) => segment.rows.prefetch_row_header(row),
        }
    }

    /// Starts loading the text and the metadata of `row`. It reads what [`Snapshot::prefetch_id`] loads.
    #[inline]
    pub fn prefetch_content(&self, row: u32) {
        match &self.source {
            Source::Memtable(memtable) => memtable.rows.prefetch_content(row),
            Source::Segment(segment) => segment.rows.prefetch_record(row),
        }
    }

    /// Returns the id of `row` and its length in tokens.
    #[inline]
    pub fn read_id_and_length(&self, row: u32) -> Result<(Cow<'_, str>, u32), Corruption> {
        match &self.source {
            Source::Memtable(memtable) => {
                Ok((Cow::Borrowed(&memtable.rows.get_row(row).id), memtable.rows.get_length(row)))
            }
            Source::Segment(segment) => {
                let header = segment.rows.read_row_header(row)?;
                Ok((segment.rows.read_id(row, header)?, header.length))
            }
        }
    }

    /// Returns the length of `row` in tokens.
    #[inline]
    pub fn read_length(&self, row: u32) -> Result<u32, Corruption> {
        match &self.source {
            Source::Memtable(memtable) => Ok(memtable.rows.get_length(row)),
            Source::Segment(segment) => Ok(segment.rows.read_row_header(row)?.length),
        }
    }

    pub fn read_layout(&self, row: u32) -> Result<Cow<'_, TextLayout>, Corruption> {
        match &self.source {
            Source::Memtable(memtable) => Ok(Cow::Borrowed(&memtable.rows.get_row(row).layout)),
            Source::Segment(segment) => {
                ReadScope::run_step(|| Ok(segment.rows.read_record(row)?.header.layout.into_owned())).map(Cow::Owned)
            }
        }
    }

    pub fn read_tenant(&self, row: u32) -> Result<&str, Corruption> {
        match &self.source {
            Source::Memtable(memtable) => Ok(memtable.rows.get_tenant_name(memtable.rows.get_row(row).tenant)),
            Source::Segment(segment) => {
                let segment = &segment.rows;
                segment.read_tenant_name(segment.read_partition(segment.read_row_header(row)?.get_partition())?)
            }
        }
    }

    pub fn read_vector(&self, row: u32) -> Result<Option<VectorSlice<'_>>, Corruption> {
        match &self.source {
            Source::Memtable(memtable) => Ok(memtable.rows.vectors.get_vector(row)),
            Source::Segment(segment) => segment.rows.read_vector(row),
        }
    }

    /// Returns `row` with its latest patch applied.
    pub fn read_row(&self, row: u32) -> Result<StoredRow<'_>, Corruption> {
        let (id, length) = self.read_id_and_length(row)?;
        let (version, metadata, layout, text) = match &self.source {
            Source::Memtable(memtable) => {
                let row = memtable.rows.get_row(row);
                (
                    row.version,
                    Cow::Borrowed(&row.metadata),
                    Cow::Borrowed(&row.layout),
                    Cow::Borrowed(row.text.as_str()),
                )
            }
            Source::Segment(segment) => {
                let record = segment.rows.read_record(row)?;
                let (metadata, text) = (segment.rows.decode_metadata(&record)?, segment.rows.decode_text(&record)?);
                (segment.rows.read_row_header(row)?.version, Cow::Owned(metadata), record.header.layout, text)
            }
        };
        let (version, metadata) =
            self.get_patch(row).map_or((version, metadata), |patch| (patch.version, Cow::Borrowed(&patch.metadata)));
        Ok(StoredRow { id, version, length, metadata, layout, text })
    }

    pub fn read_document(&self, row: u32, include_vector: bool) -> Result<Document, Corruption> {
        self.read_parts(row, &DocumentParts::new(include_vector, true))
    }

    pub fn read_parts(&self, row: u32, parts: &DocumentParts) -> Result<Document, Corruption> {
        let _scope = ReadScope::enter();
        self.prefetch_content(row);
        let tenant = self.read_tenant(row)?;
        let stored = self.read_row(row)?;
        let vector = if parts.has_vectors() { self.read_vector(row)? } else { None };
        let chunk_vectors =
            if parts.has_vectors() && parts.has_chunks() { self.read_chunk_vectors(row)? } else { Vec::new() };
        let (text, chunks) = stored.layout.join_text(stored.text, parts.has_chunks().then_some(chunk_vectors));
        let content =
            Content { text, chunks, vector: vector.map(Vector::from), metadata: stored.metadata.into_owned() };
        Ok(Document { key: DocumentKey::new(tenant, stored.id), version: stored.version, content })
    }

    /// Appends a row through the writer's snapshot of a memtable that is not full. Returns its length in tokens.
    pub fn insert_row(
        &mut self,
        key: HashedKey<'_>,
        content: Content,
        version: LogIndex,
        analyzer: Analyzer,
        buffers: &mut InsertBuffers,
    ) -> u32 {
        let memtable = self.as_memtable().expect("only a memtable receives rows");
        let length = memtable.insert_row(self.counts.rows, key, content, version, analyzer, buffers);
        self.chunk_slot_count = memtable.count_chunk_slots();
        self.counts.rows += 1;
        length
    }

    /// Deletes the live `row` through the writer's snapshot. Returns its length in tokens.
    pub fn delete_row(&mut self, row: u32) -> Result<u32, Corruption> {
        let _scope = ReadScope::enter();
        let (partition, length) = match &self.source {
            Source::Memtable(memtable) => (0, memtable.rows.get_length(row)),
            Source::Segment(segment) => {
                segment.rows.read_row_header(row).map(|header| (header.get_partition(), header.length))?
            }
        };
        self.get_changes().append_deletion(self.counts.deletions, row, partition, length, self.measure_row(row)?);
        self.counts.deletions += 1;
        Ok(length)
    }

    /// Replaces the metadata and the version of `row` through the writer's snapshot.
    pub fn patch_row(&mut self, row: u32, metadata: Metadata, version: LogIndex) -> Result<(), Corruption> {
        let replaced_bytes = ReadScope::run_step(|| self.estimate_metadata_bytes(row))?;
        self.get_changes().append_patch(self.counts.patches, row, metadata, version, replaced_bytes);
        self.counts.patches += 1;
        Ok(())
    }

    /// Returns the indexes of the deletions and of the patches that followed `earlier`.
    pub fn get_changes_since(&self, earlier: Counts) -> (Range<u32>, Range<u32>) {
        (earlier.deletions..self.counts.deletions, earlier.patches..self.counts.patches)
    }
}

/// Returns the index among `snapshots`, which are ordered by age, and the row of the live document with `key`.
#[inline]
pub(crate) fn find_live_row(snapshots: &[Snapshot], key: HashedKey<'_>) -> Result<Option<(usize, u32)>, Corruption> {
    let _scope = ReadScope::enter();
    snapshots.iter().for_each(|snapshot| snapshot.prefetch_key(key));
    for (index, snapshot) in snapshots.iter().enumerate().rev() {
        match snapshot.find_key(key)? {
            Lookup::Absent => {}
            Lookup::Deleted => break,
            Lookup::Live(row) => return Ok(Some((index, row))),
        }
    }
    Ok(None)
}

/// Applies `read` to the live row of `key` among `snapshots`, which are ordered by age. Its result must not borrow from a
/// segment.
#[inline]
pub(crate) fn read_live_row<'a, T>(
    snapshots: &'a [Snapshot],
    key: &DocumentKey,
    read: impl FnOnce(&'a Snapshot, u32) -> Result<T, Corruption>,
) -> crate::Result<Option<T>> {
    let _scope = ReadScope::enter();
    Ok(find_live_row(snapshots, key.into())?.map(|(index, row)| read(&snapshots[index], row)).transpose()?)
}
