//! The vectors of documents' chunks, which a source keeps in a second vector index.
//!
//! A *slot* is a row of that index. Slots have the order of their documents' rows, so those of a document are adjacent,
//! and in a segment so are those of a tenant. A source without such vectors stores nothing.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use raftsearch_blockfile::{BlockFile, Corruption, Priority, ReadScope, Section, load_in_batches};
use raftsearch_model::{Vector, VectorSlice};
use raftsearch_vector::{MemtableVectors, SegmentVectors, VectorSpace};
use xxhash_rust::xxh3::xxh3_64;

use crate::View;
use crate::chunked_array::ChunkedArray;
use crate::segment::format::section;
use crate::segment::vector_slots::SlotTable;
use crate::source::{Snapshot, Source};

/// Returns what a slot stores of its chunk's field. Stored data depends on it, so it never changes.
pub(crate) fn hash_field(name: &str) -> u64 {
    xxh3_64(name.as_bytes())
}

#[derive(Default)]
struct MemtableSlot {
    row: AtomicU32,
    field_hash: AtomicU64,
}

pub(crate) struct MemtableChunkVectors {
    pub vectors: MemtableVectors,
    slots: ChunkedArray<MemtableSlot, 7>,
    slot_count: AtomicU32,
}

impl MemtableChunkVectors {
    pub fn new(space: VectorSpace) -> Self {
        Self { vectors: MemtableVectors::new(space), slots: ChunkedArray::default(), slot_count: AtomicU32::new(0) }
    }

    /// Appends the `vector` of a chunk of `row` in `field`.
    pub fn push_slot(&self, row: u32, field: &str, vector: &Vector) {
        let index = self.vectors.push_row(Some(vector.as_slice()));
        self.slots.get(index).row.store(row, Relaxed);
        self.slots.get(index).field_hash.store(hash_field(field), Relaxed);
        self.slot_count.store(index + 1, Relaxed);
    }

    /// Returns the number of slots, including unpublished ones.
    pub fn get_slot_count(&self) -> u32 {
        self.slot_count.load(Relaxed)
    }

    pub fn get_heap_bytes(&self) -> usize {
        size_of::<Self>()
            + self.vectors.get_heap_size()
            + 2 * self.get_slot_count() as usize * size_of::<MemtableSlot>()
    }
}

pub(crate) struct SegmentChunkVectors {
    pub vectors: SegmentVectors,
    slots: SlotTable,
    field_hashes: Section,
}

impl SegmentChunkVectors {
    /// Returns `None` if no chunk of the segment has a vector.
    pub fn open(blocks: &BlockFile, space: VectorSpace) -> Result<Option<Box<Self>>, Corruption> {
        let Ok(vectors) = blocks.get_section(section::CHUNK_VECTORS) else { return Ok(None) };
        let vectors = SegmentVectors::open(space, vectors)?;
        let field_hashes = blocks.get_section(section::CHUNK_FIELDS)?;
        field_hashes.set_priority(Priority::Elevated);
        Ok(Some(Box::new(Self {
            slots: SlotTable::open(blocks, section::CHUNK_SLOTS, vectors.get_row_count())?,
            vectors,
            field_hashes,
        })))
    }
}

/// The chunk vectors of a memtable or a segment.
#[derive(Clone, Copy)]
pub(crate) enum ChunkVectors<'a> {
    Memtable(&'a crate::memtable::Memtable, &'a MemtableChunkVectors),
    Segment(&'a SegmentChunkVectors),
}

impl<'a> ChunkVectors<'a> {
    pub fn get_space(self) -> VectorSpace {
        match self {
            Self::Memtable(_, chunks) => chunks.vectors.get_space(),
            Self::Segment(chunks) => chunks.vectors.get_space(),
        }
    }

    /// Returns the slots of `rows`, which exist and are not empty.
    #[inline]
    pub fn find_slots(self, rows: Range<u32>) -> Result<Range<u32>, Corruption> {
        match self {
            Self::Memtable(memtable, _) => {
                let get_start = |row: u32| row.checked_sub(1).map_or(0, |row| memtable.get_row(row).chunk_slot_end);
                Ok(get_start(rows.start)..get_start(rows.end))
            }
            Self::Segment(chunks) => chunks.slots.find_slots(rows),
        }
    }

    /// Returns the row of the document of `slot`.
    pub fn read_row(self, slot: u32) -> Result<u32, Corruption> {
        match self {
            Self::Memtable(_, chunks) => Ok(chunks.slots.get(slot).row.load(Relaxed)),
            Self::Segment(chunks) => chunks.slots.rows.read_element(slot as usize),
        }
    }

    /// Returns the [`hash_field`] of the chunk of `slot`.
    pub fn read_field_hash(self, slot: u32) -> Result<u64, Corruption> {
        match self {
            Self::Memtable(_, chunks) => Ok(chunks.slots.get(slot).field_hash.load(Relaxed)),
            Self::Segment(chunks) => chunks.field_hashes.read_element(slot as usize),
        }
    }

    pub fn read_vector(self, slot: u32) -> Result<VectorSlice<'a>, Corruption> {
        let vector = match self {
            Self::Memtable(_, chunks) => chunks.vectors.get_vector(slot),
            Self::Segment(chunks) => chunks.vectors.get_vector(slot)?,
        };
        vector.ok_or_else(|| self.create_error(slot))
    }

    /// Returns the error of a `slot` that contradicts the source's other tables.
    pub fn create_error(self, slot: u32) -> Corruption {
        let message = format!("the chunk vector in slot {slot} is inconsistent");
        match self {
            Self::Memtable(..) => Corruption::new(message),
            Self::Segment(chunks) => chunks.slots.rows.create_error(message),
        }
    }
}

impl Snapshot {
    #[inline]
    pub fn get_chunk_vectors(&self) -> Option<ChunkVectors<'_>> {
        match &self.source {
            _ if self.chunk_slot_count == 0 => None,
            Source::Memtable(memtable) => {
                Some(ChunkVectors::Memtable(&memtable.rows, memtable.rows.chunk_vectors.get()?))
            }
            Source::Segment(segment) => segment.rows.chunk_vectors.as_deref().map(ChunkVectors::Segment),
        }
    }

    /// Returns `row_count` plus the slots that so many rows of the source have on average.
    #[inline]
    pub fn add_chunk_slots(&self, row_count: u64) -> u64 {
        match self.chunk_slot_count {
            0 => row_count,
            slot_count => row_count + row_count * u64::from(slot_count) / u64::from(self.counts.rows.max(1)),
        }
    }

    /// Returns the number of slots of `row`.
    pub fn count_row_slots(&self, row: u32) -> Result<u32, Corruption> {
        let Some(chunks) = self.get_chunk_vectors() else { return Ok(0) };
        ReadScope::run_step(|| Ok(chunks.find_slots(row..row + 1)?.len() as u32))
    }

    /// Returns the vectors of those chunks of `row` that have one.
    pub fn read_chunk_vectors(&self, row: u32) -> Result<Vec<Vector>, Corruption> {
        let Some(chunks) = self.get_chunk_vectors() else { return Ok(Vec::new()) };
        let slots = chunks.find_slots(row..row + 1)?;
        load_in_batches(|| slots.clone().for_each(|slot| _ = chunks.read_vector(slot)));
        slots.map(|slot| chunks.read_vector(slot).map(Vector::from)).collect()
    }
}

impl View {
    /// Returns whether a row, which may be deleted, has a chunk with a vector.
    pub fn has_chunk_vectors(&self) -> bool {
        self.snapshots.iter().any(|snapshot| snapshot.chunk_slot_count > 0)
    }
}
