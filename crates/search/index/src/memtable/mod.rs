//! Recent rows, indexed by tenant, key and term.
//!
//! Everything is append-only and has a fixed address, so one writer and any number of readers need no lock. A reader
//! ignores the rows from its view's row count on.

mod distinct_sum;
mod postings;
mod tenant_rows;
mod vocabulary;

use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use bytemuck::zeroed_slice_box;
use compact_str::CompactString;
use raftsearch_analyzer::{Analyzer, Scratch};
use raftsearch_blockfile::{prefetch, prefetch_lines};
use raftsearch_columns::ParsedRow;
use raftsearch_model::{Content, LogIndex, Metadata};
use raftsearch_vector::{MemtableVectors, VectorSpace};

pub(crate) use postings::{PostingChains, get_posting_key};

use crate::chunk_vectors::MemtableChunkVectors;
use crate::chunked_array::ChunkedArray;
use crate::hashing::{HashedKey, HashedTenant, get_home_slot, hash_term, probe_slots, tagged_slot};
use crate::posting::{Posting, get_length_class};
use crate::text::TextLayout;
use distinct_sum::DistinctSum;
use tenant_rows::TenantRows;
use vocabulary::LazyVocabulary;

/// The first memtable of a shard has tables for only this many rows, until it exceeds them or this many bytes.
pub(crate) const SMALL_TABLE_ROWS: u32 = 16;
pub(crate) const SMALL_TABLE_BYTES: u64 = 32 << 10;
/// A row's slots, summary and tenant name, and its part of the tables of changes.
const TABLE_ROW_BYTES: usize = 80;
const MAX_POSTING_COUNT: u32 = 1 << 20;
const MAX_PARSED_BYTES: u64 = 8 << 20;
/// What a segment stores of each term of a tenant besides its characters, and of each column besides its values.
const TERM_BYTES: u64 = 23;
const COLUMN_BYTES: u64 = 56;
/// The tokens for which a shard keeps a buffer between rows.
const RETAINED_KEY_COUNT: usize = 2048;

/// A row as it was inserted.
pub(crate) struct MemtableRow {
    pub id: CompactString,
    pub tenant: u32,
    /// The previous row with the same key.
    previous_row: Option<u32>,
    /// The slots of the chunk vectors of this and all earlier rows.
    pub chunk_slot_end: u32,
    pub version: LogIndex,
    pub layout: TextLayout,
    pub text: String,
    pub metadata: Metadata,
    pub parsed: ParsedRow,
}

/// What a search reads of every row of its tenant.
#[derive(bytemuck::Zeroable)]
struct RowSummary {
    length: AtomicU32,
    length_class: AtomicU32,
    /// See [`ParsedRow::get_signature`].
    signature: AtomicU64,
}

/// The writer's reusable buffers.
#[derive(Default)]
pub(crate) struct InsertBuffers {
    analysis: Scratch,
    keys: Vec<u64>,
}

/// The fields that every search reads come first.
#[repr(C)]
pub(crate) struct Memtable {
    /// Tagged slots of tenant indexes.
    tenant_slots: Box<[AtomicU32]>,
    tenant_rows: TenantRows,
    summaries: Box<[RowSummary]>,
    tenant_names: Box<[OnceLock<CompactString>]>,
    pub postings: PostingChains,
    pub vectors: MemtableVectors,
    tenant_count: AtomicU32,
    byte_count: AtomicU64,
    /// See [`Self::get_content_totals`].
    content_bytes: AtomicU64,
    vector_count: AtomicU32,
    /// The heap bytes of the rows, without their postings and vectors.
    row_bytes: AtomicU64,
    /// The part of them that parsed metadata takes.
    parsed_bytes: AtomicU64,
    capacity: u32,
    /// Tagged slots of each key's latest row.
    key_slots: Box<[AtomicU32]>,
    rows: ChunkedArray<OnceLock<MemtableRow>, 5>,
    pub vocabulary: LazyVocabulary,
    pub chunk_vectors: OnceLock<Box<MemtableChunkVectors>>,
    /// The bytes of the distinct terms and columns in a segment.
    dictionary_bytes: DistinctSum,
    token_count: AtomicU64,
    /// The sum of [`MemtableRow::estimate_index_bytes`].
    assumed_index_bytes: AtomicU64,
}

impl Memtable {
    /// Creates a memtable for at most `capacity` rows, which is at most [`crate::posting::CHUNK_ROWS`]. Its tables have room for
    /// `table_rows` of them.
    pub fn new(capacity: u32, table_rows: u32, space: VectorSpace) -> Self {
        let table_rows = table_rows.min(capacity);
        let row_capacity = table_rows as usize;
        Self {
            tenant_slots: zeroed_slice_box(row_capacity * 2),
            tenant_rows: TenantRows::new(row_capacity),
            summaries: zeroed_slice_box(row_capacity),
            tenant_names: (0..table_rows).map(|_| OnceLock::new()).collect(),
            postings: PostingChains::new(table_rows),
            vectors: MemtableVectors::new(space),
            tenant_count: AtomicU32::new(0),
            byte_count: AtomicU64::new(0),
            content_bytes: AtomicU64::new(0),
            vector_count: AtomicU32::new(0),
            row_bytes: AtomicU64::new(0),
            parsed_bytes: AtomicU64::new(0),
            capacity,
            key_slots: zeroed_slice_box(row_capacity * 2),
            rows: ChunkedArray::default(),
            vocabulary: LazyVocabulary::default(),
            chunk_vectors: OnceLock::new(),
            dictionary_bytes: DistinctSum::new(),
            token_count: AtomicU64::new(0),
            assumed_index_bytes: AtomicU64::new(0),
        }
    }

    pub fn get_capacity(&self) -> u32 {
        self.capacity
    }

    pub fn get_table_rows(&self) -> u32 {
        self.summaries.len() as u32
    }

    /// Returns whether the tables are too small for a row of `byte_count` bytes after `row_count` rows.
    pub fn needs_larger_tables(&self, row_count: u32, byte_count: usize) -> bool {
        self.get_table_rows() < self.capacity
            && (row_count == self.get_table_rows() || self.get_byte_count() + byte_count as u64 > SMALL_TABLE_BYTES)
    }

    /// Returns whether the postings or the metadata's values make the build as large as one may be. The result depends
    /// on the rows alone, and seals a memtable from format version 2 on.
    pub fn has_too_many_entries(&self) -> bool {
        self.postings.get_posting_count() >= MAX_POSTING_COUNT || self.parsed_bytes.load(Relaxed) >= MAX_PARSED_BYTES
    }

    /// Returns about how many bytes the memtable holds on the heap.
    pub fn get_heap_bytes(&self) -> u64 {
        let table_bytes = self.tenant_rows.get_heap_bytes()
            + self.postings.get_heap_bytes()
            + self.vectors.get_heap_size()
            + self.chunk_vectors.get().map_or(0, |chunks| chunks.get_heap_bytes())
            + self.vocabulary.get_heap_bytes()
            + self.summaries.len() * TABLE_ROW_BYTES;
        table_bytes as u64 + self.row_bytes.load(Relaxed)
    }

    /// Returns the bytes of the rows' keys, text, vectors and metadata.
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count.load(Relaxed)
    }

    /// Returns the sum of [`MemtableRow::estimate_content_bytes`], and the number of rows with an own vector.
    pub fn get_content_totals(&self) -> (u64, u32) {
        (self.content_bytes.load(Relaxed), self.vector_count.load(Relaxed))
    }

    /// Returns about how much the rows' terms, postings and columns exceed what [`Self::get_content_totals`] assumes.
    pub fn estimate_excess_index_bytes(&self) -> u64 {
        let posting_bytes = u64::from(self.postings.get_posting_count()) * size_of::<Posting>() as u64;
        let position_bytes = self.token_count.load(Relaxed) * 3 / 2;
        let index_bytes =
            self.dictionary_bytes.get_sum() + posting_bytes + position_bytes + self.parsed_bytes.load(Relaxed);
        index_bytes.saturating_sub(self.assumed_index_bytes.load(Relaxed))
    }

    /// Appends `row`, which is the number of earlier rows, to a memtable that is not full. Returns its length in tokens.
    pub fn insert_row(
        &self,
        row: u32,
        key: HashedKey<'_>,
        content: Content,
        version: LogIndex,
        analyzer: Analyzer,
        buffers: &mut InsertBuffers,
    ) -> u32 {
        let byte_count = key.tenant.name.len() + key.id.len() + content.get_byte_count();
        for (chunk, vector) in content.chunks.iter().filter_map(|chunk| Some((chunk, chunk.vector.as_ref()?))) {
            let create_vectors = || Box::new(MemtableChunkVectors::new(self.vectors.get_space()));
            self.chunk_vectors.get_or_init(create_vectors).push_slot(row, &chunk.field, vector);
        }
        let (mut layout, text) = TextLayout::split_text(content.text, content.chunks);
        self.byte_count.store(self.get_byte_count() + byte_count as u64, Relaxed);
        buffers.keys.clear();
        let length = layout.analyze(analyzer, &text, &content.metadata, &mut buffers.analysis, |term, _| {
            let posting_key = get_posting_key(key.tenant, hash_term(term));
            self.postings.prefetch_head(posting_key);
            self.dictionary_bytes.insert_key(posting_key, TERM_BYTES + term.len() as u64);
            buffers.keys.push(posting_key);
        });
        self.vectors.push_row(content.vector.as_ref().map(|vector| vector.as_slice()));
        let parsed = ParsedRow::new(&content.metadata);
        parsed.iterate_column_hashes().for_each(|hash| self.dictionary_bytes.insert_key(hash, COLUMN_BYTES));
        self.token_count.fetch_add(buffers.keys.len() as u64, Relaxed);
        let row_bytes = size_of::<MemtableRow>() * 3 / 2
            + key.id.len()
            + text.len()
            + content.metadata.as_json().len()
            + layout.count_heap_bytes()
            + parsed.get_heap_bytes();
        self.parsed_bytes.store(self.parsed_bytes.load(Relaxed) + parsed.get_heap_bytes() as u64, Relaxed);
        self.row_bytes.store(self.row_bytes.load(Relaxed) + row_bytes as u64, Relaxed);
        let summary = &self.summaries[row as usize];
        summary.length.store(length, Relaxed);
        summary.length_class.store(get_length_class(length), Relaxed);
        summary.signature.store(parsed.get_signature(), Relaxed);

        let tenant = self.find_or_insert_tenant(key.tenant);
        let (key_slot, previous_row) = self.find_key_slot(key);
        let metadata = content.metadata;
        let (id, chunk_slot_end) = (key.id.into(), self.count_chunk_slots());
        self.rows.set_value(
            row,
            MemtableRow { id, tenant, previous_row, chunk_slot_end, version, layout, text, metadata, parsed },
        );
        let (content_bytes, vector_count) = self.get_content_totals();
        self.content_bytes.store(content_bytes + self.get_row(row).estimate_content_bytes(), Relaxed);
        self.assumed_index_bytes.fetch_add(self.get_row(row).estimate_index_bytes(), Relaxed);
        self.vector_count.store(vector_count + u32::from(content.vector.is_some()), Relaxed);
        key_slot.store(tagged_slot::encode(key.mix_hash(), row), Release);
        let word = &self.tenant_rows.get_words(tenant)[row as usize / 64];
        word.store(word.load(Relaxed) | 1 << (row % 64), Relaxed);
        self.postings.insert_row(row, &mut buffers.keys);
        if buffers.keys.len().max(byte_count / 8) > RETAINED_KEY_COUNT {
            *buffers = InsertBuffers::default();
        }
        length
    }

    /// Returns the number of chunk vectors, including unpublished ones.
    pub fn count_chunk_slots(&self) -> u32 {
        self.chunk_vectors.get().map_or(0, |chunks| chunks.get_slot_count())
    }

    /// Returns the latest row of `key` among the first `row_count`.
    pub fn find_row(&self, key: HashedKey<'_>, row_count: u32) -> Option<u32> {
        let mut row = self.find_key_slot(key).1?;
        while row >= row_count {
            row = self.get_row(row).previous_row?;
        }
        Some(row)
    }

    #[inline]
    pub fn get_row(&self, row: u32) -> &MemtableRow {
        self.rows.get_value(row)
    }

    #[inline]
    pub fn get_length(&self, row: u32) -> u32 {
        self.summaries[row as usize].length.load(Relaxed)
    }

    #[inline]
    pub fn get_length_class(&self, row: u32) -> u32 {
        self.summaries[row as usize].length_class.load(Relaxed)
    }

    #[inline]
    pub fn get_signature(&self, row: u32) -> u64 {
        self.summaries[row as usize].signature.load(Relaxed)
    }

    /// Returns the index of `tenant`, which may have only unpublished rows.
    #[inline]
    pub fn find_tenant(&self, tenant: HashedTenant<'_>) -> Option<u32> {
        find_slot(&self.tenant_slots, tenant.hash, |index| self.get_tenant_name(index) == tenant.name).1
    }

    #[inline]
    pub fn get_tenant_name(&self, tenant: u32) -> &str {
        self.tenant_names[tenant as usize].get().expect("a tenant's name is stored before its index is published")
    }

    /// Clears the rows of other tenants in `mask`.
    #[inline]
    pub fn retain_tenant_rows(&self, tenant: u32, mask: &mut [u64]) {
        mask.iter_mut().zip(self.tenant_rows.get_words(tenant)).for_each(|(word, rows)| *word &= rows.load(Relaxed));
    }

    /// Returns the rows of `tenant`, including deleted and unpublished ones.
    pub fn count_tenant_rows(&self, tenant: u32) -> u32 {
        self.tenant_rows.get_words(tenant).iter().map(|rows| rows.load(Relaxed).count_ones()).sum()
    }

    /// Starts loading the fields that a search reads once it has found its tenant.
    #[inline]
    pub fn prefetch_fields(&self) {
        prefetch_lines(&self.postings, 3);
        prefetch_lines(&self.vectors, 3);
    }

    #[inline]
    pub fn prefetch_summary(&self, row: u32) {
        prefetch(self.summaries.as_ptr().wrapping_add(row as usize));
    }

    #[inline]
    pub fn prefetch_tenant_slot(&self, tenant: HashedTenant<'_>) {
        prefetch(&self.tenant_slots[get_home_slot(tenant.hash, self.tenant_slots.len())]);
    }

    /// Returns false if `tenant` is absent. Otherwise starts loading its name and its bitmap.
    #[inline]
    pub fn prefetch_tenant(&self, tenant: HashedTenant<'_>) -> bool {
        let Some(index) = find_slot(&self.tenant_slots, tenant.hash, |_| true).1 else { return false };
        prefetch(&self.tenant_names[index as usize]);
        self.tenant_rows.get_words(index).iter().step_by(7).take(4).for_each(|word| prefetch(word));
        true
    }

    #[inline]
    pub fn prefetch_key_fields(&self) {
        prefetch(&self.key_slots);
    }

    /// Returns the first row whose slot has the tag of `key`.
    #[inline]
    pub fn guess_row(&self, key: HashedKey<'_>) -> Option<u32> {
        find_slot(&self.key_slots, key.mix_hash(), |_| true).1
    }

    #[inline]
    pub fn prefetch_key_slot(&self, key: HashedKey<'_>) {
        prefetch(&self.key_slots[get_home_slot(key.mix_hash(), self.key_slots.len())]);
    }

    #[inline]
    pub fn prefetch_row(&self, row: u32) {
        prefetch_lines(self.rows.get(row), size_of::<MemtableRow>().div_ceil(64) + 1);
    }

    /// Starts loading the first cache lines of the text and the metadata of `row`.
    #[inline]
    pub fn prefetch_content(&self, row: u32) {
        let row = self.get_row(row);
        row.text.as_bytes().iter().step_by(64).take(16).for_each(|byte| prefetch(byte));
        prefetch(row.metadata.as_json());
    }

    fn find_or_insert_tenant(&self, tenant: HashedTenant<'_>) -> u32 {
        let (slot, index) =
            find_slot(&self.tenant_slots, tenant.hash, |index| self.get_tenant_name(index) == tenant.name);
        index.unwrap_or_else(|| {
            let index = self.tenant_count.load(Relaxed);
            self.tenant_count.store(index + 1, Relaxed);
            self.tenant_names[index as usize].get_or_init(|| tenant.name.into());
            slot.store(tagged_slot::encode(tenant.hash, index), Release);
            index
        })
    }

    fn find_key_slot(&self, key: HashedKey<'_>) -> (&AtomicU32, Option<u32>) {
        find_slot(&self.key_slots, key.mix_hash(), |row| {
            let row = self.get_row(row);
            row.id == key.id && self.get_tenant_name(row.tenant) == key.tenant.name
        })
    }
}

/// Returns the slot whose index `is_match` accepts, with that index, or else the empty slot for `hash`.
#[inline]
fn find_slot(slots: &[AtomicU32], hash: u64, is_match: impl Fn(u32) -> bool) -> (&AtomicU32, Option<u32>) {
    for slot in probe_slots(hash, slots.len()).map(|index| &slots[index]) {
        let value = slot.load(Acquire);
        let index = tagged_slot::decode(value, hash).filter(|&index| is_match(index));
        if value == 0 || index.is_some() {
            return (slot, index);
        }
    }
    unreachable!("a memtable's hash tables are at most half full")
}

#[cfg(test)]
mod tests {
    use raftsearch_model::{DocumentKey, Metric};

    use super::*;

    #[test]
    fn keys_with_adjacent_hashes_form_no_cluster() {
        let memtable = Memtable::new(1000, 1000, VectorSpace::new(1, Metric::Dot));
        let (analyzer, mut buffers) = (Analyzer::new("standard", 1).unwrap(), InsertBuffers::default());
        let keys = (0..).map(|id| DocumentKey::new("", id.to_string())).filter(|key| key.compute_hash() >> 60 == 0);
        for (row, key) in (0..1000).zip(keys) {
            memtable.insert_row(row, (&key).into(), Content::default(), 1, analyzer, &mut buffers);
        }
        let longest_cluster = memtable.key_slots.split(|slot| slot.load(Relaxed) == 0).map(<[_]>::len).max().unwrap();
        assert!(longest_cluster < 100, "{longest_cluster}");
    }
}
