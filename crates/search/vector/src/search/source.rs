//! Uniform access to segments and memtables.

use std::fmt;
use std::ops::Range;

use raftsearch_blockfile::Corruption;

use super::VectorReader;
use crate::kernels::{BLOCK_ROWS, CodeWidth, Line};
use crate::memtable::MemtableVectors;
use crate::segment::SegmentVectors;

/// A source of a search is damaged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SourceCorruption {
    /// The tag with which the source was added.
    pub source: u32,
    /// The defect.
    pub corruption: Corruption,
}

impl fmt::Display for SourceCorruption {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.corruption.fmt(formatter)
    }
}

impl std::error::Error for SourceCorruption {}

#[derive(Clone, Copy)]
pub(super) enum Storage<'a> {
    Segment(&'a SegmentVectors),
    Memtable(&'a MemtableVectors),
    /// [`crate::TenantVectors`], whose own stage reads everything but the vectors.
    Tenant(VectorReader<'a>),
}

/// A segment or memtable of a search. Its methods return references without loading their targets from memory.
#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    pub storage: Storage<'a>,
    /// The caller's name for it.
    pub tag: u32,
    /// Its index among the sources of the search.
    pub index: u32,
    /// Whether it is a segment in a pass of a [`super::DocumentRanking`].
    pub avoids_byte_rows: bool,
}

impl<'a> Source<'a> {
    #[inline(always)]
    pub fn read_stored_vector(&self, row: u32) -> Result<&'a [u8], SourceCorruption> {
        self.tag_error(match self.storage {
            Storage::Segment(segment) => segment.read_stored_vector(row),
            Storage::Memtable(memtable) => memtable.read_stored_vector(row),
            Storage::Tenant(read_vector) => read_vector(row),
        })
    }

    #[inline(always)]
    pub fn read_byte_row(&self, row: u32) -> Result<&'a [u8], SourceCorruption> {
        self.tag_error(match self.storage {
            Storage::Segment(segment) => segment.read_byte_row(row),
            Storage::Memtable(memtable) => memtable.read_byte_row(row),
            Storage::Tenant(_) => unreachable!("a tenant has its own stage"),
        })
    }

    /// `blocks` lie in one group.
    #[inline(always)]
    pub fn read_codes(&self, width: CodeWidth, blocks: &Range<usize>) -> Result<&'a [Line], SourceCorruption> {
        self.tag_error(match self.storage {
            Storage::Segment(segment) => segment.read_codes(width, blocks),
            Storage::Memtable(memtable) => memtable.read_codes(width, blocks),
            Storage::Tenant(_) => unreachable!("a tenant has its own stage"),
        })
    }

    /// In a memtable, `blocks` lie in one group.
    #[inline(always)]
    pub fn read_norms(&self, blocks: &Range<usize>) -> Result<&'a [[f32; BLOCK_ROWS]], SourceCorruption> {
        self.tag_error(match self.storage {
            Storage::Segment(segment) => segment.read_norms(blocks),
            Storage::Memtable(memtable) => memtable.read_norms(blocks),
            Storage::Tenant(_) => unreachable!("a tenant has its own stage"),
        })
    }

    #[inline(always)]
    pub fn tag_error<T>(&self, result: Result<T, Corruption>) -> Result<T, SourceCorruption> {
        result.map_err(|corruption| SourceCorruption { source: self.tag, corruption })
    }
}
